//! The two ends of the *catch-up stream*, which carries a long catch-up from a parent to the children that have requested it.
//!
//! In the stream to all children it would be repaired for the worst of them, and each loss in it would hold back their live messages.

use std::collections::BTreeMap;

use super::outbound::Outbound;
use super::stream::StreamReceiver;
use super::{NetEvent, StreamId, StreamSource, list_stations};
use crate::message::NetId;
use crate::time::Instant;
use crate::wire::net_frame::{Acknowledgement, Direction, NetFrame};

/// A child that has lost the last frames does not know it, so it reports this often without having received anything.
const MAX_IDLE_REPORTS: u32 = 4;

struct Member {
    entry: u32,
    has_confirmed: bool,
    /// Once it has no requests left: the number of symbols after which the stream has nothing for it.
    needed_count: Option<u64>,
}

/// A parent's end.
#[derive(Default)]
pub struct CatchUpSender {
    /// Exists while there are members.
    pub outbound: Option<Outbound>,
    members: BTreeMap<usize, Member>,
    /// The bit set of the stations that still acknowledge a stream which they have left.
    former_stations: u32,
}

impl CatchUpSender {
    /// Admits those of the bit set `children` that `source` has a long catch-up for.
    pub fn admit_members(
        &mut self,
        net: NetId,
        children: u32,
        source: &mut dyn StreamSource,
        create_stream: impl FnOnce(StreamId) -> Outbound,
    ) {
        let id = StreamId { net, direction: Direction::CatchUp };
        let members = self.members.keys().fold(0, |stations, station| stations | 1 << station);
        let stations = source.choose_catch_up_stations(net, children, members);
        if stations & !members != 0 {
            let sender = &mut self.outbound.get_or_insert_with(|| create_stream(id)).sender;
            sender.append_bits(&source.restart_stream(id));
            for station in list_stations(stations & !members) {
                let member = Member { entry: sender.add_receiver(station), has_confirmed: false, needed_count: None };
                self.members.insert(station, member);
            }
        }
        let Some(outbound) = &self.outbound else { return };
        for (station, member) in &mut self.members {
            let needed_count = member.needed_count.unwrap_or(outbound.sender.count_appended());
            member.needed_count = (stations >> station & 1 == 0).then_some(needed_count);
        }
    }

    pub fn count_members(&self) -> usize {
        self.members.len()
    }

    pub fn remove_member(&mut self, station: usize) {
        self.members.remove(&station);
        self.outbound.iter_mut().for_each(|outbound| outbound.sender.remove_receiver(station));
        self.outbound.take_if(|_| self.members.is_empty());
    }

    /// Returns each station that does not know yet where it enters the stream, or that it has left.
    pub fn take_notices(&mut self, limit: usize) -> Vec<(usize, Option<u32>)> {
        let entering = self.members.iter().filter(|(_, member)| !member.has_confirmed);
        let leaving = list_stations(self.former_stations).filter(|station| !self.members.contains_key(station));
        let notices = entering.map(|(&station, member)| (station, Some(member.entry)));
        let notices = Vec::from_iter(notices.chain(leaving.map(|station| (station, None))).take(limit));
        notices.iter().for_each(|(station, _)| self.former_stations &= !(1 << station));
        notices
    }

    pub fn handle_acknowledgement(
        &mut self,
        station: usize,
        acknowledgement: Acknowledgement,
        settled_at: Instant,
        events: &mut Vec<NetEvent>,
    ) {
        let (Some(member), Some(outbound)) = (self.members.get_mut(&station), &mut self.outbound) else {
            self.former_stations |= 1 << station;
            return;
        };
        if let Some(symbols) = outbound.sender.handle_acknowledgement(station, acknowledgement, settled_at) {
            member.has_confirmed = true;
            let is_finished = member.needed_count.is_some_and(|count| count <= symbols.end);
            events.push(NetEvent::Acknowledged { stream: outbound.id, station, symbols });
            if is_finished {
                self.remove_member(station);
                self.former_stations |= 1 << station;
            }
        }
    }
}

/// A child's end.
#[derive(Default)]
pub struct CatchUpReceiver {
    /// The stream, and the position at which this station has entered it.
    inbound: Option<(StreamReceiver, u32)>,
    /// The number of reports since a frame of the stream has arrived.
    report_count: u32,
}

impl CatchUpReceiver {
    pub fn get_acknowledgement(&self) -> Option<Acknowledgement> {
        self.inbound.as_ref().map(|(inbound, _)| inbound.get_acknowledgement())
    }

    pub fn is_report_due(&self) -> bool {
        self.get_acknowledgement().is_some_and(|state| state.deficit > 0 || self.report_count < MAX_IDLE_REPORTS)
    }

    pub fn record_report(&mut self) {
        self.report_count = self.report_count.saturating_add(1);
    }

    /// Handles the notice for station `own` in the parent's newest `frame`.
    pub fn handle_notices(&mut self, net: NetId, own: usize, frame: &NetFrame, events: &mut Vec<NetEvent>) {
        if let Some(&(_, entry)) = frame.catch_up_notices.iter().find(|(station, _)| *station == own)
            && entry != self.inbound.as_ref().map(|&(_, entry)| entry)
        {
            *self = Self { inbound: entry.map(|entry| (StreamReceiver::new(entry), entry)), report_count: 0 };
            events.push(NetEvent::CatchUpRestarted { net });
        }
    }

    pub fn handle_segment(&mut self, net: NetId, frame: &NetFrame, events: &mut Vec<NetEvent>) {
        if let (Some((inbound, _)), Some(segment)) = (&mut self.inbound, &frame.catch_up_segment)
            && let Some(bytes) = inbound.handle_segment(frame.time, segment)
        {
            self.report_count = 0;
            let stream = StreamId { net, direction: Direction::CatchUp };
            events.extend((!bytes.is_empty()).then_some(NetEvent::Received { stream, station: frame.sender, bytes }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn child_stops_reporting_stream_that_has_ended_although_it_misses_notice() {
        let mut receiver = CatchUpReceiver { inbound: Some((StreamReceiver::new(7), 7)), report_count: 0 };
        for _ in 0..MAX_IDLE_REPORTS {
            assert!(receiver.is_report_due());
            receiver.record_report();
        }
        assert!(!receiver.is_report_due());
    }
}
