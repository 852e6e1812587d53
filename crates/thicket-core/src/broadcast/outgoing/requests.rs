//! Keeps each station's requests apart, and answers the stations in turn, so that a long catch-up does not delay a short one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::{FindRooms, Outgoing, Transfer};
use crate::broadcast::answers::{LiveRange, find_requested_answer};
use crate::broadcast::tuning::*;
use crate::config::MAX_NET_STATIONS;
use crate::log::LogIndex;
use crate::message::Message;
use crate::net::{find_next_station, list_stations};
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::View;

/// Whose requests one stream answers.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    station: usize,
    /// The bits of this turn so far, and the number of turns.
    bit_count: usize,
    count: usize,
    /// The station that has had the last of the turns that go round.
    round_station: usize,
}

/// What receivers have requested of one log.
#[derive(Default)]
pub struct Request {
    /// A parent's requests are those of station 0.
    by_station: BTreeMap<usize, RangeSet>,
    /// The union of all stations' requests.
    pub sequences: RangeSet,
    /// The bit set of the requesting stations, or 0 for a parent.
    pub audience: u32,
    /// The bit set of the stations for which an answer may be possible.
    pub(super) ready_stations: u32,
    /// The log's length at the first scan after the last open request. Later messages are new to the receivers, and not catch-up.
    pub(super) open_start: Option<u32>,
    /// The numbers that have been searched for urgent messages, and those that were found and are not sent yet.
    pub(super) scanned: RangeSet,
    pub(super) urgent: RangeSet,
    /// The requested messages other than lineage records that the search has found, each with the minute at which it was sent.
    pub(super) messages: BTreeMap<u32, u32>,
}

impl Request {
    pub fn get_sequences(&self, station: usize) -> Option<&RangeSet> {
        self.by_station.get(&station)
    }

    /// Lists the minutes of the messages that `station` has requested.
    fn list_minutes(&self, station: usize) -> impl Iterator<Item = u32> {
        let ranges = self.get_sequences(station).into_iter().flat_map(RangeSet::iter);
        ranges.flat_map(|range| self.messages.range(range)).map(|(_, &minute)| minute)
    }

    fn get_stations(&self) -> u32 {
        self.by_station.keys().fold(0, |stations, station| stations | 1 << station)
    }

    /// Removes `sequences` from the requests of the bit set `stations`. Returns whether any request remains.
    fn remove_sequences(&mut self, stations: u32, sequences: Range<u32>) -> bool {
        self.sequences = RangeSet::default();
        self.by_station.retain(|station, requested| {
            if stations >> station & 1 == 1 {
                requested.remove(sequences.clone());
            }
            self.sequences.union_with(requested);
            !requested.is_empty()
        });
        self.audience &= self.get_stations();
        self.ready_stations &= self.get_stations();
        !self.by_station.is_empty()
    }
}

impl Outgoing {
    /// `audience` is the bit set of the requesting children, or 0 for a parent.
    pub fn add_request(&mut self, log: LogIndex, sequences: &RangeSet, audience: u32) {
        let request = self.requests.entry(log).or_default();
        request.sequences.union_with(sequences);
        list_stations(audience.max(1))
            .for_each(|station| request.by_station.entry(station).or_default().union_with(sequences));
        // Another station has other rooms, and may ask for messages that were sent before.
        (request.audience, request.scanned) = (request.audience | audience, RangeSet::default());
        request.open_start.take_if(|_| sequences.is_open());
        self.reported_unavailable.entry(log).and_modify(|reported| reported.subtract(sequences));
        if let Some(live) = self.live.get_mut(&log) {
            live.flush_requested(sequences);
            live.has_new_open_request |= sequences.is_open();
            self.due_logs.insert(log);
        }
        self.schedule_request(log);
    }

    pub fn schedule_request(&mut self, log: LogIndex) {
        if let Some(request) = self.requests.get_mut(&log) {
            request.ready_stations = request.get_stations();
            self.requested_logs.insert(log);
            self.unscanned_logs.insert(log);
        }
    }

    pub fn remove_requests_of_station(&mut self, station: usize) {
        self.requests.retain(|_, request| request.remove_sequences(1 << station, 0..OPEN_END));
    }

    /// Records that the bit set `stations` no longer needs `sequences`.
    pub(super) fn remove_requested(&mut self, log: LogIndex, stations: u32, sequences: Range<u32>) {
        if self.requests.get_mut(&log).is_some_and(|request| !request.remove_sequences(stations, sequences)) {
            self.requests.remove(&log);
        }
    }

    /// Returns the requested numbers that no live answer will cover.
    pub fn find_requested(&self, log: LogIndex) -> Option<(RangeSet, u32)> {
        let request = self.requests.get(&log)?;
        let pending = self.live.get(&log).map(LiveRange::get_pending).unwrap_or_default();
        Some((request.sequences.get_difference(&pending), request.audience))
    }

    /// Writes one answer for the station whose turn it is. Returns `false` if no station can get any.
    pub(super) fn write_requested(&mut self, view: &View, find_rooms: FindRooms) -> bool {
        let get_ready = |log: &LogIndex| self.requests.get(log).map_or(0, |request| request.ready_stations);
        self.requested_logs.retain(|log| get_ready(log) != 0);
        let stations =
            self.requested_logs.iter().fold(0, |stations, log| stations | get_ready(log)) & self.get_served_stations();
        if stations == 0 {
            return false;
        }
        let position = self.writer.get_position();
        let station = self.choose_station(view, stations);
        if !self.write_requested_urgent(view, find_rooms, Some(station))
            && let Some(log) = self.choose_oldest_log(station).or_else(|| self.choose_requested_log(view, station))
        {
            self.write_next_answer(view, find_rooms, log, 1 << station);
        }
        self.turns[usize::from(self.bulk.is_writing)].bit_count += (self.writer.get_position() - position) as usize;
        true
    }

    /// Returns whose turn it is among the bit set `stations`. Most turns go to one that lacks urgent messages, or else to the one
    /// that lacks least, whose answers mostly serve the others too. The rest go round.
    fn choose_station(&mut self, view: &View, stations: u32) -> usize {
        let mut turn = self.turns[usize::from(self.bulk.is_writing)];
        if turn.bit_count >= STATION_TURN_BITS || stations >> turn.station & 1 == 0 {
            (turn.count, turn.bit_count) = (turn.count + 1, 0);
            if turn.count.is_multiple_of(ROUND_TURN_INTERVAL) {
                turn.station = find_next_station(stations, turn.round_station + 1);
                turn.round_station = turn.station;
            } else {
                let counts = self.count_requested_sequences(view);
                let get_rank =
                    |&station: &usize| (self.find_requested_urgent(Some(station)).is_none(), counts[station]);
                turn.station = list_stations(stations).min_by_key(get_rank).unwrap_or_default();
            }
        }
        self.turns[usize::from(self.bulk.is_writing)] = turn;
        turn.station
    }

    /// Returns for each station how many sequence numbers it has requested that may have an answer.
    pub(super) fn count_requested_sequences(&self, view: &View) -> [u32; MAX_NET_STATIONS] {
        let mut counts = [0u32; MAX_NET_STATIONS];
        for (&log, request) in self.requested_logs.iter().filter_map(|log| Some((log, self.requests.get(log)?))) {
            for station in list_stations(request.ready_stations) {
                let sequences = request.get_sequences(station).into_iter();
                let count: u32 = sequences.map(|sequences| sequences.count_below(view.logs[log].state.known_end)).sum();
                counts[station] = counts[station].saturating_add(count);
            }
        }
        counts
    }

    /// Returns the log with the oldest message that `station` has requested, during the first part of its catch-up. Those were on
    /// their way when it left, and have waited longest.
    fn choose_oldest_log(&mut self, station: usize) -> Option<LogIndex> {
        let requests = self.requested_logs.iter().filter_map(|&log| Some((log, self.requests.get(&log)?)));
        let ready = requests.filter(|(_, request)| request.ready_stations >> station & 1 == 1);
        let answer_count = self.oldest_answer_counts[station];
        if answer_count >= MAX_OLDEST_ANSWERS {
            return None;
        }
        let counts = ready.clone().map(|(_, request)| request.list_minutes(station).take(MAX_OLDEST_ANSWERS).count());
        if (answer_count + 1) * MESSAGES_PER_OLDEST_ANSWER > counts.sum() {
            return None;
        }
        self.oldest_answer_counts[station] += 1;
        ready.filter_map(|(log, request)| Some((request.list_minutes(station).next()?, log))).min().map(|(_, log)| log)
    }

    /// A receiver shows an origin's new messages only after all older ones, so one log is finished before the next. The origins that
    /// hold back a live message go first, and those without a message last. Within each class the shortest log goes first.
    fn choose_requested_log(&self, view: &View, station: usize) -> Option<LogIndex> {
        let has_messages =
            |log| self.requests.get(log).is_some_and(|request| request.list_minutes(station).next().is_some());
        let get_rank = |&log: &LogIndex| {
            let request = self.requests.get(&log).filter(|request| request.ready_stations >> station & 1 == 1)?;
            let (sequences, origin) = (request.get_sequences(station)?, view.logs[log].id.origin);
            let is_holding = self.held_stations.get(&origin).is_some_and(|stations| stations >> station & 1 == 1);
            let is_empty = !is_holding && !view.logs.list_origin_logs(origin).iter().any(has_messages);
            Some((!is_holding, is_empty, sequences.count_below(view.logs[log].state.known_end), log))
        };
        self.requested_logs.iter().filter_map(get_rank).min().map(|(.., log)| log)
    }

    /// Writes an answer for one of the bit set `stations`, or else stops trying until the log changes.
    pub(super) fn write_next_answer(&mut self, view: &View, find_rooms: FindRooms, log: LogIndex, stations: u32) {
        if !self.answer_request(view, find_rooms, log, stations, 0..OPEN_END) {
            let request = self.requests.get_mut(&log);
            request.into_iter().for_each(|request| request.ready_stations &= !stations);
            if self.requests.get(&log).is_none_or(|request| request.ready_stations == 0) {
                self.requested_logs.remove(&log);
            }
        }
    }

    /// Writes the lowest answer within `window` for one of the bit set `stations`. Returns `false` if this node can give none.
    pub(super) fn answer_request(
        &mut self,
        view: &View,
        find_rooms: FindRooms,
        log: LogIndex,
        stations: u32,
        window: Range<u32>,
    ) -> bool {
        let find_answer = |station| self.find_shared_answer(view, find_rooms, log, station, window.clone());
        let Some((mut sequences, mut message, audience)) = list_stations(stations).find_map(find_answer) else {
            return false;
        };
        if let Some(message) = message.take_if(|message| message.payload.bit_count > PART_BITS) {
            sequences.end -= 1;
            let is_new = self.find_new_start(log).is_some_and(|start| start <= sequences.end);
            self.remove_requested(log, u32::MAX, sequences.end..sequences.end + 1);
            self.add_transfer(Transfer::new(log, message, false, is_new));
        }
        if !sequences.is_empty() {
            self.write_answer(view, log, sequences, message.as_deref(), Some(audience));
        }
        true
    }

    /// Returns the lowest answer within `window` for `station`, and its audience: all stations that have requested either end of it.
    fn find_shared_answer(
        &self,
        view: &View,
        find_rooms: FindRooms,
        log: LogIndex,
        station: usize,
        window: Range<u32>,
    ) -> Option<(Range<u32>, Option<Arc<Message>>, u32)> {
        let (request, (unanswered, audience)) = self.requests.get(&log).zip(self.find_requested(log))?;
        let mut requested =
            request.get_sequences(station)?.get_intersection(&unanswered).get_intersection(&window.into());
        let own_audience = audience & 1 << station;
        let (sequences, message) = find_requested_answer(view, log, &find_rooms(own_audience, log), &requested)?;
        // The stations may have had different filtered numbers before the same message.
        let (mut shared_audience, last) = (0, sequences.end - 1);
        requested.remove(0..sequences.start);
        // Only the main stream reaches all stations.
        let receivers = if self.bulk.is_writing { self.bulk.stations } else { u32::MAX };
        for (other, ranges) in request.by_station.iter().filter(|&(other, _)| receivers >> other & 1 == 1) {
            if let Some(range) = ranges.find_range(last).or(ranges.find_range(sequences.start)) {
                shared_audience |= audience & 1 << other;
                requested.remove(range.end..OPEN_END);
            }
        }
        let shared = (shared_audience != own_audience)
            .then(|| find_requested_answer(view, log, &find_rooms(shared_audience, log), &requested))
            .flatten();
        Some(
            shared.map_or((sequences, message, own_audience), |(sequences, message)| {
                (sequences, message, shared_audience)
            }),
        )
    }
}
