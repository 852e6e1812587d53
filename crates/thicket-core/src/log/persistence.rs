//! Saves and loads the state of the logs and the server's run-time rooms.

use std::sync::Arc;

use super::{LogIndex, LogState, Logs};
use crate::config::Config;
use crate::message::{LogId, RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::{StateKey, StorageError, Store, StoredState, describe_damage};
use crate::time::Instant;

/// Checks the bounds on which the arithmetic with the log's sequence numbers relies.
fn check_log_state(id: LogId, state: LogState) -> Result<LogState, StorageError> {
    let ends = [state.shown_end, state.expired_end, state.ordered_end, state.forwarded_end, state.backfill.end];
    let mut ends = ends.into_iter().chain(state.declared_end).chain(state.gaps.iter().map(|gap| gap.end));
    if state.known_end == OPEN_END || ends.any(|end| end > state.known_end) {
        return Err(describe_damage(format!("{id:?} has a sequence number out of range in {state:?}")));
    }
    Ok(state)
}

impl Logs {
    /// Loads the stored state, and starts a log with the first value of `draw_incarnation` that is not in use.
    pub fn load(
        now: Instant,
        config: &Config,
        stored: &StoredState,
        store: &mut Store,
        draw_incarnation: impl FnMut() -> u32,
    ) -> Result<Self, StorageError> {
        let mut configured_rooms = config.federation.get_configured_rooms(config.server).cloned().unwrap_or_default();
        configured_rooms.insert_server(config.server);
        let configured_rooms = Arc::new(configured_rooms);
        let mut logs = Self {
            server: config.server,
            federation: config.federation.clone(),
            logs: Vec::new(),
            by_origin: Default::default(),
            current: 0,
            last_header_incarnation: None,
            own_rooms: configured_rooms.clone(),
            configured_rooms,
            joined_rooms: Default::default(),
            have_rooms_changed: false,
            undeclared_gaps: Vec::new(),
            gap_timer: Default::default(),
            aged_at: now,
            retirement: Default::default(),
            changed: Vec::new(),
            unsaved: Vec::new(),
            events: Vec::new(),
        };
        for key in stored.list_keys() {
            if let StateKey::Log(id) = key {
                logs.restore_log(id, check_log_state(id, stored.get_value(key)?.unwrap_or_default())?);
            }
        }
        logs.joined_rooms = stored.get_value(StateKey::JoinedRooms)?.unwrap_or_default();
        logs.retirement.servers = stored.get_value(StateKey::RetiredServers)?.unwrap_or_default();
        logs.last_header_incarnation = stored.get_value(StateKey::LastHeaderIncarnation)?.flatten();
        if let Some(room) = logs.joined_rooms.iter().find(|room| !room.is_created()) {
            return Err(describe_damage(format!("joined room {} was not created at run time", room.0)));
        }
        logs.rebuild_own_rooms();
        logs.start_own_log(store, config.text_model, draw_incarnation);
        Ok(logs)
    }

    fn restore_log(&mut self, id: LogId, state: LogState) {
        let index = self.find_or_add_log(id, state.text_model);
        let mut covered = RangeSet::from(0..state.shown_end);
        state.gaps.iter().for_each(|gap| covered.remove(gap.clone()));
        // The server has always been in its configured rooms, but may have joined the others at any point of the log.
        covered.iter().for_each(|range| self.logs[index].coverage.insert(range, &self.configured_rooms));
        self.logs[index].state = state;
        self.cover_expired_range(index);
    }

    pub(super) fn record_header(&mut self, store: &mut Store, index: LogIndex) {
        self.last_header_incarnation = Some(self[index].id.incarnation);
        store.put_value(StateKey::LastHeaderIncarnation, &self.last_header_incarnation);
    }

    /// Writes the changed state into the open transaction.
    pub fn save(&mut self, store: &mut Store) {
        for index in self.unsaved.drain(..) {
            store.put_value(StateKey::Log(self.logs[index].id), &self.logs[index].state);
        }
    }

    /// Joins or leaves a room that was created at run time.
    pub fn set_membership(&mut self, store: &mut Store, room: RoomId, is_member: bool) {
        if self.store_membership(store, room, is_member) {
            (0..self.logs.len()).for_each(|index| self.show_messages(store, index, None));
        }
    }

    /// Returns whether the membership changed.
    pub(super) fn store_membership(&mut self, store: &mut Store, room: RoomId, is_member: bool) -> bool {
        let is_changed = room.is_created()
            && if is_member { self.joined_rooms.insert(room) } else { self.joined_rooms.remove(&room) };
        if is_changed {
            store.put_value(StateKey::JoinedRooms, &self.joined_rooms);
            self.rebuild_own_rooms();
            self.have_rooms_changed = true;
            (0..self.logs.len()).for_each(|index| self.mark_changed(index));
        }
        is_changed
    }

    pub fn retire_server(&mut self, store: &mut Store, server: ServerId) {
        if server != self.server && self.retirement.servers.insert(server) {
            store.put_value(StateKey::RetiredServers, &self.retirement.servers);
        }
    }

    fn rebuild_own_rooms(&mut self) {
        self.own_rooms = self.configured_rooms.clone();
        for &room in &self.joined_rooms {
            Arc::make_mut(&mut self.own_rooms).insert(self.federation.resolve_room_alias(room));
        }
    }
}
