//! Connects the repair among siblings to the frames that this station receives and sends.

use super::NetStation;
use crate::net::peers::OverheardSegment;
use crate::net::tuning::*;
use crate::net::{NetEvent, list_stations};
use crate::time::Instant;
use crate::wire::net_frame::{Direction, NetFrame, Segment, SessionState};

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
            && self.election.schedule.as_ref().is_some_and(|schedule| schedule.is_planned(self.turn))
    }

    pub(super) fn start_peer_turn(&mut self, now: Instant) {
        let siblings = self.find_listening_siblings(now, self.neighbors.own);
        let sibling_count = if self.repairs_peers() { siblings.count_ones() } else { 0 };
        self.parent.iter_mut().for_each(|session| session.start_turn(sibling_count));
    }

    /// Returns whether this station has the next slot among the siblings that may just have received a frame of `station`.
    fn is_forwarder(&self, now: Instant, station: usize) -> bool {
        let Some(schedule) = &self.election.schedule else { return false };
        // All siblings derive the same time from the sender's slot, unlike from the arrival of its frame.
        let sent_s = self.election.clock.get_time_s(now) - self.medium.get_transit_s() - self.medium.get_slot_s(0);
        let arrived_s = schedule.find_turn(station, sent_s).end_s + self.medium.latency_s + self.medium.jitter_s / 2.0;
        let get_start_s = |station| {
            let start_s = schedule.find_turn(station, arrived_s).start_s;
            if start_s < arrived_s { start_s + schedule.cycle_s } else { start_s }
        };
        let mut siblings = list_stations(
            self.find_listening_siblings(now, station) & !(1 << station | schedule.layout.skipped_stations),
        );
        siblings.all(|sibling| get_start_s(sibling) > get_start_s(self.neighbors.own))
    }

    /// Handles what `frame`, which took `airtime_s`, has for the other children of this station's parent.
    pub(super) fn handle_sibling_frame(
        &mut self,
        now: Instant,
        frame: &NetFrame,
        airtime_s: f64,
        events: &mut Vec<NetEvent>,
    ) {
        let Some(own_parent) = self.parent.as_ref().map(|session| session.parent) else { return };
        let clock = &self.election.clock;
        let sent_s = clock.expand_timestamp(now, frame.time);
        let built_at = clock.to_instant(sent_s - airtime_s - self.medium.preamble_s.max(MAX_LEAD_S));
        let is_sibling = frame.session.is_some_and(|(parent, _)| parent == own_parent);
        let segment = frame
            .segment
            .as_ref()
            .filter(|(direction, segment)| is_sibling && *direction == Direction::Up && !segment.source.is_empty());
        let overheard = segment.filter(|_| self.medium.config.budget.is_none()).map(|(_, segment)| OverheardSegment {
            station: frame.sender,
            segment: Segment { window_length: 0, repairs: Vec::new(), ..segment.clone() },
            arrives_at: clock.to_instant(sent_s + self.medium.get_transit_s()),
            expires_at: now.add_seconds(self.election.get_cycle_s() * FORWARD_CYCLES),
            is_next: self.is_forwarder(now, frame.sender),
            is_lost: false,
        });
        let Some(session) = &mut self.parent else { return };
        if frame.sender == own_parent {
            session.peers.record_parent_frame(built_at);
        }
        overheard.into_iter().for_each(|overheard| session.peers.record_sibling_segment(overheard));
        if is_sibling && let Some((_, SessionState::Joined(acknowledgement))) = frame.session {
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
