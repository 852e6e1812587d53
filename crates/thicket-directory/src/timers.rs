//! Runs the directory's deferred work.

use super::Directory;
use super::record::Record;
use thicket_base::message::Priority;
use thicket_base::storage::Store;
use thicket_base::time::Instant;

impl Directory {
    /// Returns when to call [`Self::handle_timeout`].
    pub fn get_timeout(&self) -> Instant {
        let deadlines = self.deadlines.first().into_iter().chain(self.history_checks.front());
        let comparison_at = self.comparisons.front().map(|&(deadline, ..)| deadline);
        deadlines.map(|&(deadline, _)| deadline).chain(comparison_at).fold(self.key_request_at, Instant::min)
    }

    /// `is_backfilling` is whether the logs still lack part of any [backfill](super::Action::Backfill).
    pub fn handle_timeout(&mut self, now: Instant, store: &mut Store, is_backfilling: impl Fn() -> bool) {
        while let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            self.deadlines.pop_first();
            let mut room = self.copy_room(id);
            if !self.table.is_closed(&room) {
                self.accept_overdue_exits(now, &mut room);
                self.send_deferred_records(&mut room, Priority::Normal);
                self.send_query_and_requests(now, store, &mut room);
                self.send_confirmations(store, &mut room);
                self.save_room(now, store, room);
            }
        }
        while let Some((_, id)) = self.history_checks.pop_front_if(|(deadline, _)| *deadline <= now) {
            let mut room = self.copy_room(id);
            room.local.has_history |= !is_backfilling();
            self.schedule_history_check(now, &room);
            self.save_room(now, store, room);
        }
        self.send_due_digests(now, store);
        if self.key_request_at <= now {
            self.request_keys(now, store);
        }
        self.retry_pending_messages(now, store, |_| false);
    }

    pub(super) fn send_due_digests(&mut self, now: Instant, store: &mut Store) {
        while let Some((_, id, digest)) = self.comparisons.pop_front_if(|(deadline, ..)| *deadline <= now) {
            let mut room = self.copy_room(id);
            if room.compute_digest() != digest || !room.local.is_comparison_due {
                continue;
            } else if self.table.are_private_rooms_closed || self.table.is_closed(&room) {
                self.resume_comparison(now, &room);
                continue;
            }
            let mut servers = room.list_servers();
            servers.remove(&self.server);
            if let Some(&next_server) = servers.range(self.server..).next().or(servers.first()) {
                self.send_comparison_record(next_server, &Record::StateDigest(digest));
            }
            room.local.is_comparison_due = false;
            self.save_room(now, store, room);
        }
    }
}
