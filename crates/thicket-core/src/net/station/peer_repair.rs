//! Connects the repair among siblings to the frames that this station receives and sends.

use super::NetStation;
use crate::net::tuning::FORWARD_CYCLES;
use crate::net::{NetEvent, list_stations};
use crate::time::Instant;
use crate::wire::net_frame::{Direction, NetFrame, SessionState};

impl NetStation {
    /// Returns the bit set of the other children of this station's parent that hear `station`.
    fn find_listening_siblings(&self, now: Instant, station: usize) -> u32 {
        let Some(session) = &self.parent else { return 0 };
        let siblings = self.neighbors.list_present(now, &self.medium);
        siblings
            .filter(|(_, neighbor)| neighbor.parent == Some(session.parent) && neighbor.may_hear(station))
            .fold(0, |stations, (sibling, _)| stations | 1 << sibling)
    }

    /// A station with a budget spends it on its own traffic only. One that repeats an earlier plan may have missed the current one,
    /// so its slot may not be free.
    pub(super) fn repairs_peers(&self) -> bool {
        self.medium.config.budget.is_none()
            && self
                .election
                .schedule
                .as_ref()
                .is_some_and(|schedule| (schedule.start_s - self.turn.cycle_start_s).abs() < 0.1)
    }

    pub(super) fn start_peer_turn(&mut self, now: Instant) {
        let siblings = self.find_listening_siblings(now, self.neighbors.own);
        let sibling_count = if self.repairs_peers() { siblings.count_ones() } else { 0 };
        self.parent.iter_mut().for_each(|session| session.start_turn(sibling_count));
    }

    /// Returns whether this station has the next slot among the siblings that may just have received a frame of `station`.
    fn is_forwarder(&self, now: Instant, station: usize) -> bool {
        let Some(schedule) = self.election.schedule.as_ref().filter(|_| self.medium.config.budget.is_none()) else {
            return false;
        };
        // All siblings derive the same time from the sender's slot, unlike from the arrival of its frame.
        let sent_s = self.election.clock.get_time_s(now) - self.medium.get_transit_s() - self.medium.get_slot_s(0);
        let arrived_s = schedule.find_turn(station, sent_s).end_s + self.medium.latency_s + self.medium.jitter_s / 2.0;
        let get_start_s = |station| {
            let start_s = schedule.find_turn(station, arrived_s).start_s;
            if start_s < arrived_s { start_s + schedule.cycle_s } else { start_s }
        };
        let mut siblings = list_stations(self.find_listening_siblings(now, station) & !(1 << station));
        siblings.all(|sibling| get_start_s(sibling) > get_start_s(self.neighbors.own))
    }

    /// Handles what `frame` has for the other children of its sender's parent.
    pub(super) fn handle_sibling_frame(&mut self, now: Instant, frame: &NetFrame, events: &mut Vec<NetEvent>) {
        let Some((parent, state)) = frame.session else { return };
        if self.parent.as_ref().is_none_or(|session| session.parent != parent) {
            return;
        }
        let segment = frame.segment.as_ref().filter(|(direction, segment)| {
            *direction == Direction::Up && !segment.source.is_empty() && self.is_forwarder(now, frame.sender)
        });
        let expires_at = now.add_seconds(self.election.get_cycle_s() * FORWARD_CYCLES);
        let Some(session) = &mut self.parent else { return };
        if let Some((_, segment)) = segment {
            session.peers.record_sibling_segment(frame.sender, segment, expires_at);
        }
        if let SessionState::Joined(acknowledgement) = state {
            session.handle_sibling_state(frame, acknowledgement, events);
        }
    }

    /// Handles what the child that has sent `frame` does for its siblings.
    pub(super) fn handle_peer_repair(&mut self, now: Instant, frame: &NetFrame, events: &mut Vec<NetEvent>) {
        if let Some((station, segment)) = &frame.forwarded {
            self.children.handle_forwarded_segment(*station, segment, events);
        }
        if let (Some(parity), Some(outbound), Some((_, SessionState::Joined(acknowledgement)))) =
            (&frame.peer_parity, &mut self.children.outbound, frame.session)
        {
            let hears_sender = |station| self.neighbors.get(station).is_some_and(|other| other.may_hear(frame.sender));
            outbound.sender.record_peer_parity(acknowledgement.next, parity, hears_sender);
            outbound.record_peer_parity(now, parity.repairs.len());
        }
    }
}
