//! Collects a node's [`Status`] from the parts of the protocol.

use super::Engine;
use super::recovery::Recovery;
use crate::admission::Admission;
use crate::config::Config;
use crate::durability::Durability;
use crate::log::Logs;
use crate::message::{LinkId, RoomId};
use crate::status::{LinkState, LinkStatus, NodeCounters, Status};
use crate::storage::{StorageError, Store, StoredState};
use crate::time::Instant;

const BUSIEST_ROOM_COUNT: usize = 3;

impl Status {
    /// Returns the status of a node that `error` has stopped. The counts are read from `store`, which is rolled back,
    /// because the engine's memory includes the failed transaction.
    pub(crate) fn load_stopped(now: Instant, config: &Config, store: &mut Store, error: &StorageError) -> Self {
        // The latched error makes `store` skip the writes with which `Logs::load` starts a log.
        store.error = Some(error.clone());
        let mut incarnations = 0..;
        let state = StoredState::load(store)
            .and_then(|stored| {
                Ok((Logs::load(config, &stored, store, || incarnations.next().unwrap_or_default())?, stored))
            })
            .ok();
        store.error = None;
        let counts = state.as_ref().and_then(|(logs, stored)| {
            let unforwarded_count = Admission::load(now, config, logs, store).backlog.count_messages();
            let unsafe_count = Durability::count_stored_unsent(config, stored, logs, store).ok()?;
            let min_count = u64::from(Recovery::load(store).may_owe_gap_declaration(config, logs));
            Some((unforwarded_count, unforwarded_count.max(unsafe_count).max(min_count)))
        });
        let (unforwarded_count, unsent_count) = counts.filter(|_| store.error.take().is_none()).unzip();
        store.error = None;
        Self {
            is_catching_up: true,
            missing_count: state.map_or(0, |(logs, _)| logs.count_missing()),
            unsent_count,
            unforwarded_count,
            storage_error: Some(error.to_string()),
            ..Self::default()
        }
    }
}

impl Engine {
    /// Returns whether the node is recovering from its start, or receiving a long backlog.
    pub fn is_catching_up(&self) -> bool {
        !self.start_recovery.is_finished() && self.config.links.len() + self.config.nets.len() > 0
            || self.catch_up.is_active()
    }

    pub fn get_status(&self, now: Instant) -> Status {
        let (missing_count, lag) = (self.count_missing(now), self.get_lag(now));
        let [up_to_date_age_s, all_up_to_date_age_s] = self.freshness.claims.get_ages_s(now);
        let min_unsent_count = u64::from(self.recovery.may_owe_gap_declaration(&self.config, &self.logs));
        Status {
            links: (0..self.config.links.len()).map(|index| self.get_link_status(now, LinkId(index))).collect(),
            nets: self.nets.get_status(now, |stream| self.broadcaster.get_queue_delay_s(now, stream)),
            trees: self.forest.get_status(),
            is_connected: self.is_connected(now),
            unreachable_servers: self.reachability.list_unreachable_servers(),
            lag,
            urgent_only_rooms: self.logs.get_own_rooms().iter().filter_map(RoomId::get_urgent_index).collect(),
            busiest_rooms: lag.map(|_| self.list_busiest_rooms()).unwrap_or_default(),
            is_catching_up: self.is_history_incomplete(now),
            up_to_date_age_s,
            all_up_to_date_age_s,
            rarely_heard_servers: self.list_rarely_heard_servers(),
            missing_count,
            catch_up_remaining_s: self.catch_up.estimate_remaining_s(),
            unsent_count: Some(
                self.admission.backlog.count_messages().max(self.durability.count_unsent()).max(min_unsent_count),
            ),
            unforwarded_count: Some(self.admission.backlog.count_messages()),
            is_shedding: self.hints.is_shedding,
            storage_error: None,
            counters: NodeCounters {
                repairs: self.forest.repair_count,
                moves: self.forest.move_count,
                duplicate_messages: self.duplicate_count,
                silence_reports: self.freshness.sent_count,
                dropped_hints: self.hints.dropped_count,
                refused_sends: self.admission.refused_count,
            },
        }
    }

    fn list_busiest_rooms(&self) -> Vec<usize> {
        let mut rooms = Vec::from_iter(self.logs.get_own_rooms().iter());
        rooms.sort_by(|&x, &y| self.forest.get_room_bps(y).total_cmp(&self.forest.get_room_bps(x)));
        rooms.into_iter().filter_map(RoomId::get_seed_index).take(BUSIEST_ROOM_COUNT).collect()
    }

    fn get_link_status(&self, now: Instant, id: LinkId) -> LinkStatus {
        let (link, is_neighbor) = (&self.links[id], self.forest.has_neighbor(id));
        let state = match &link.incompatibility {
            Some(reason) => LinkState::Incompatible(reason.clone()),
            None if self.is_link_up(now, id) => LinkState::Up,
            None if is_neighbor => LinkState::Unresponsive,
            None if self.links.get_active().contains(&id) => LinkState::Connecting,
            None => LinkState::Standby,
        };
        LinkStatus {
            peer: self.config.links[id.0].peer,
            state,
            measured_bps: link.path.bps,
            round_trip_s: link.path.round_trip_s,
            loss: link.path.get_loss(),
            goodput_bps: link.path.get_sustained_bps(),
            max_frame_bytes: link.path.get_max_frame_bytes(),
            is_alternating: link.is_alternating(now),
            last_heard_s: link.heard_at.map(|time| now.get_seconds_since(time)),
            silence_s: if self.links.get_active().contains(&id) { link.get_silence_s(now) } else { 0.0 },
            disconnected_s: link.get_disconnected_s(now),
            availability: 1.0 - link.path.outages.get_share(now),
            outage_count: link.path.outages.get_count(now),
            remaining_budget_bytes: self.links.get_remaining_budget_bytes(id),
            mean_outage_s: link.path.outages.get_mean_s(),
            queue_delay_s: self.get_queue_delay_s(now, id),
            backlog: if is_neighbor { self.replicator.count_backlog(&self.logs, id) } else { 0 },
            counters: link.counters,
        }
    }
}
