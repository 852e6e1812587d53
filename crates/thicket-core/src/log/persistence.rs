//! Saves and loads the state of the logs and the server's run-time rooms.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::carried::CarriedCoverage;
use super::{LogExtension, LogIndex, LogState, Logs, StateRepair, take_sorted};
use crate::config::Config;
use crate::message::{LogId, RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::room_set::RoomSet;
use crate::storage::{StateKey, StorageError, Store, StoredState, describe_damage};
use crate::wire::descriptor::LogDescriptor;

/// The last range of a log that was covered for the rooms with this digest. It is stored after the log's state.
#[derive(Serialize, Deserialize)]
struct RelayCoverage {
    digest: [u8; 8],
    sequences: Range<u32>,
}

impl Logs {
    /// Loads the stored state, and starts a log with the first value of `draw_incarnation` that is not in use.
    pub fn load(
        config: &Config,
        stored: &StoredState,
        store: &mut Store,
        draw_incarnation: impl FnMut() -> u32,
    ) -> Result<Self, StorageError> {
        let mut configured_rooms = config.federation.build_room_set([config.server].into_iter(), &BTreeSet::new());
        let urgent_only_overrides: BTreeMap<u16, bool> =
            stored.get_value(StateKey::UrgentOnlyOverrides)?.unwrap_or_default();
        urgent_only_overrides.keys().for_each(|&index| configured_rooms.restrict_to_urgent(index.into()));
        let configured_rooms = Arc::new(configured_rooms);
        let is_new = usize::from(config.server.0) >= config.federation.get_founder_count()
            && !stored.list_keys().any(|key| matches!(key, StateKey::Log(_)));
        let join_minute: Option<u32> = stored.get_value(StateKey::JoinMinute)?;
        let mut logs = Self {
            server: config.server,
            federation: config.federation.clone(),
            logs: Vec::new(),
            by_id: Default::default(),
            by_origin: Vec::new(),
            origin_counts: Default::default(),
            pinned_origins: BTreeSet::new(),
            stranger_histories: Default::default(),
            by_tree: vec![Vec::new(); config.federation.tree_count],
            incomplete: BTreeSet::new(),
            writer: Default::default(),
            repaired: Default::default(),
            carried: CarriedCoverage::load(config, stored, store)?,
            own_rooms: configured_rooms.clone(),
            configured_rooms,
            joined_rooms: stored.get_value(StateKey::JoinedRooms)?.unwrap_or_default(),
            urgent_only_overrides,
            have_rooms_changed: false,
            retired_servers: stored.get_value(StateKey::RetiredServers)?.unwrap_or_default(),
            is_joining: is_new || join_minute.is_some(),
            join_minute,
            has_restarted_join: join_minute.is_some(),
            clock_offsets: Default::default(),
            undeclared_gaps: BTreeMap::new(),
            unaged_s: stored.get_value(StateKey::UnagedTime)?.unwrap_or_default(),
            ready: Vec::new(),
            releases: Default::default(),
            lost_headers: Default::default(),
            changed: Vec::new(),
            unsaved: Vec::new(),
            send_order: None,
            room_digests: Default::default(),
        };
        logs.origin_counts.followed_count = logs.count_followed_founders();
        logs.writer.last_header_incarnation = stored.get_value(StateKey::LastHeaderIncarnation)?.flatten();
        logs.writer.checkpoints = stored.get_value(StateKey::Checkpoints)?.unwrap_or_default();
        for key in stored.list_keys() {
            if let StateKey::Log(id) = key {
                let extension = stored.get_value(StateKey::LogExtension(id))?.unwrap_or_default();
                logs.restore_log(id, stored.get_value(key)?.unwrap_or_default(), extension)?;
            } else if let StateKey::PinnedOrigin(origin) = key {
                logs.pinned_origins.insert(origin);
            } else if let StateKey::StrangerHistory(origin) = key {
                logs.stranger_histories.by_origin.insert(origin, stored.get_value(key)?.unwrap_or_default());
                logs.stranger_histories.mark_stale(origin);
            } else if let StateKey::UndeclaredGaps(id) = key {
                let ranges: Vec<_> = stored.get_value(key)?.unwrap_or_default();
                logs.undeclared_gaps.insert(id, RangeSet::from_ranges(&ranges));
            }
        }
        if let Some(room) = logs.joined_rooms.iter().find(|room| !room.is_created()) {
            return Err(describe_damage(format!("joined room {} was not created at run time", room.0)));
        }
        logs.rebuild_own_rooms();
        logs.apply_state_repair(stored, store)?;
        // After a power failure the subtree returns at once, and its requests need not pass each relay in turn.
        for log in logs.logs.iter_mut().filter(|log| !log.is_followed && !log.is_settled()) {
            log.relay_start = log.state.known_end;
        }
        let descriptor = LogDescriptor { text_model: config.text_model, ..LogDescriptor::default() };
        logs.start_log(store, descriptor.with_audience(logs.choose_first_audience()), draw_incarnation);
        logs.finish_interrupted_log(store);
        Ok(logs)
    }

    /// Fails if a value is outside the bounds on which the arithmetic with sequence numbers and stripes relies.
    pub(super) fn restore_log(
        &mut self,
        id: LogId,
        state: LogState,
        extension: LogExtension,
    ) -> Result<LogIndex, StorageError> {
        let ends = [state.shown_end, state.expired_end, state.ordered_end, state.forwarded_end, state.backfill.end];
        let ranges = state.gaps.iter().chain(&extension.unavailable);
        let mut ends = ends.into_iter().chain(state.declared_end).chain(ranges.map(|range| range.end));
        if state.known_end == OPEN_END || ends.any(|end| end > state.known_end) || !extension.placement.is_valid() {
            return Err(describe_damage(format!("{id:?} has a value out of range in {state:?} or {extension:?}")));
        }
        let index = self.add_log(id, LogDescriptor { placement: extension.placement, ..LogDescriptor::default() });
        let log = &mut self.logs[index];
        (log.state, log.extension) = (state, extension);
        self.incomplete.extend((log.count_missing() > 0).then_some(index));
        log.was_announced_at_start = log.needs_announcement();
        // The server has always been in its configured rooms, but may have joined the others at any point of the log.
        let covered =
            RangeSet::from(0..log.state.shown_end * u32::from(log.is_followed)).get_difference(&log.get_gaps());
        covered.iter().for_each(|range| log.coverage.insert(range, &self.configured_rooms));
        self.cover_expired_range(index);
        self.restore_carried_coverage(index);
        self.mark_ready(index);
        Ok(index)
    }

    /// Restores the coverage for the rooms of a subtree, if they are those of `tree_rooms` for the log's first tree. Without it,
    /// the node would have to request the end of each log again for its children.
    pub fn restore_relay_coverage(&mut self, stored: &StoredState, tree_rooms: &[Arc<RoomSet>]) {
        if stored
            .get_value(StateKey::Repair)
            .is_ok_and(|repair| repair.is_some_and(|repair: StateRepair| repair.needs_refetch))
        {
            return;
        }
        let digests = Vec::from_iter(tree_rooms.iter().map(|rooms| rooms.compute_digest()));
        for log in &mut self.logs {
            let tree = log.get_tree(&self.federation, 0);
            // State version 3 has no such field.
            if let Ok(Some((_, RelayCoverage { digest, sequences }))) =
                stored.get_value::<(LogState, _)>(StateKey::Log(log.id))
                && digest == digests[tree]
                && sequences.start < sequences.end
                && sequences.end <= log.state.known_end
            {
                log.coverage.insert(sequences, &tree_rooms[tree]);
            }
        }
    }

    /// Writes the changed state into the open transaction. `get_tree_rooms` returns the rooms of this node's subtree in a tree.
    pub fn save<'a>(&mut self, store: &mut Store, get_tree_rooms: impl Fn(usize) -> &'a Arc<RoomSet>) {
        for index in take_sorted(&mut self.unsaved) {
            self.save_carried_end(store, index);
            let log = &mut self.logs[index];
            if log.count_missing() == 0 {
                self.incomplete.remove(&index);
            }
            let tree = log.get_tree(&self.federation, 0);
            let (rooms, (digested_rooms, digest)) = (get_tree_rooms(tree), self.room_digests.entry(tree).or_default());
            if !Arc::ptr_eq(rooms, digested_rooms) {
                (*digested_rooms, *digest) = (rooms.clone(), rooms.compute_digest());
            }
            let coverage = RelayCoverage { digest: *digest, sequences: log.coverage.find_last_covered(rooms) };
            store.put_value(StateKey::Log(log.id), &(&log.state, coverage));
            log.is_archived = false;
            if !std::mem::replace(&mut log.is_saved, true) && log.extension != LogExtension::default() {
                self.save_extension(store, index);
            }
        }
    }

    pub(super) fn save_extension(&self, store: &mut Store, index: LogIndex) {
        store.put_value(StateKey::LogExtension(self[index].id), &self[index].extension);
    }

    /// Joins or leaves a room that was created at run time.
    pub fn set_membership(&mut self, store: &mut Store, room: RoomId, is_member: bool) {
        let is_changed = room.is_created()
            && if is_member { self.joined_rooms.insert(room) } else { self.joined_rooms.remove(&room) };
        if is_changed {
            store.put_value(StateKey::JoinedRooms, &self.joined_rooms);
            self.apply_room_change();
        }
    }

    /// Follows only the urgent messages of the room at `index` in the roster, or all of them.
    pub fn set_urgent_only(&mut self, store: &mut Store, index: u16, is_urgent_only: bool) {
        if self.is_urgent_only(index.into()) != is_urgent_only {
            self.urgent_only_overrides.insert(index, is_urgent_only);
            store.put_value(StateKey::UrgentOnlyOverrides, &self.urgent_only_overrides);
            self.apply_room_change();
        }
    }

    /// Returns whether the server follows only the urgent messages of the room at `index` in the roster.
    fn is_urgent_only(&self, index: usize) -> bool {
        let room = self.federation.resolve_room_alias(RoomId::from_seed_index(index));
        self.own_rooms.contains_urgent(room) && !self.own_rooms.contains(room)
    }

    /// Returns how the server's subscriptions differ from its configured rooms; see
    /// [`Federation::build_room_set`](crate::Federation::build_room_set).
    pub fn list_room_changes(&self) -> BTreeSet<RoomId> {
        let mut changes = self.joined_rooms.clone();
        let configured_rooms = self.federation.get_configured_rooms(self.server);
        let is_configured = |room| configured_rooms.is_some_and(|rooms| rooms.contains(room));
        for (&index, &is_urgent_only) in &self.urgent_only_overrides {
            let (whole, urgent) = (RoomId::from_seed_index(index.into()), RoomId::from_urgent_index(index.into()));
            let change = match (is_configured(RoomId::from_configured_index(index.into())), is_urgent_only) {
                (true, true) => Some(RoomId::from_opt_out(self.server, index)),
                (true, false) => None,
                (false, true) => changes.remove(&whole).then_some(urgent),
                (false, false) => is_configured(urgent).then_some(whole),
            };
            changes.extend(change);
        }
        changes
    }

    fn apply_room_change(&mut self) {
        self.rebuild_own_rooms();
        self.have_rooms_changed = true;
        self.changed.extend(0..self.logs.len());
        self.ready.extend(0..self.logs.len());
    }

    pub fn retire_server(&mut self, store: &mut Store, server: ServerId) {
        if server != self.server && self.retired_servers.insert(server) {
            store.put_value(StateKey::RetiredServers, &self.retired_servers);
            self.changed.extend(self.list_origin_logs(server).to_vec());
        }
    }

    fn rebuild_own_rooms(&mut self) {
        self.own_rooms = Arc::new(self.federation.build_room_set([self.server].into_iter(), &self.list_room_changes()));
    }
}
