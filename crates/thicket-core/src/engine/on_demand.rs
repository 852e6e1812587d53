//! Builds the datagrams of on-demand links when their driver asks for them.

use super::{Engine, Transmit};
use crate::link::Demand;
use crate::message::LinkId;
use crate::storage::Store;
use crate::time::Instant;

impl Engine {
    /// Returns when the frames of `link` are due.
    fn get_frame_demand(&mut self, now: Instant, store: &mut Store, link: LinkId) -> Demand {
        self.end_failed_session(now, link);
        self.call_replicator(now, store, |replicator, view| replicator.discard_exhausted_scans(view, link));
        let (data_at, urgent_at) =
            (self.replicator.get_waiting_time(link), self.replicator.get_urgent_waiting_time(link));
        self.links.get_demand(now, link, data_at.min(self.files.get_due_time(link)), urgent_at)
    }

    /// Also has the reasons for a call that make no frame due.
    pub fn get_demand(&mut self, now: Instant, store: &mut Store, link: LinkId) -> Demand {
        let mut demand = self.get_frame_demand(now, store, link);
        // A server that is cut off has left its trees, so no request queues its messages for the link.
        if !self.links[link].is_reachable() && self.admission.backlog.has_urgent_messages() && !self.is_connected(now) {
            demand.urgent_at = self.own_urgent_at;
        }
        demand
    }

    pub fn poll_link_transmit(&mut self, now: Instant, store: &mut Store, link: LinkId) -> Option<Transmit> {
        let is_due = self.get_frame_demand(now, store, link).get_earliest_time() <= now;
        is_due.then(|| self.build_transmit(now, store, link))?
    }

    pub fn set_link_reachable(&mut self, now: Instant, link: LinkId, is_reachable: bool) {
        self.links[link].set_reachable(now, is_reachable);
        self.report_silence(now, link);
    }
}
