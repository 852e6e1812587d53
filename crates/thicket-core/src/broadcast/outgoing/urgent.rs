//! Finds the requested messages that go before the others: urgent ones, and new ones of a log that is only announced.

use super::{FindRooms, Outgoing, Transfer};
use crate::broadcast::answers::{list_sequences, scan_window};
use crate::broadcast::tuning::*;
use crate::log::LogIndex;
use crate::message::{Message, MessageKind, Priority};
use crate::range_set::OPEN_END;
use crate::replication::View;

/// Returns the minute of this server's wall clock at which `message` was sent.
fn estimate_send_minute(view: &View, message: &Message) -> u32 {
    let age_s = view.logs.clock_offsets.estimate_age_s(view.now, message);
    age_s.map_or(message.sent_minute, |age_s| view.minute.saturating_sub((age_s / 60.0) as u32))
}

impl Outgoing {
    /// Searches the requested messages that have been stored since the last call.
    pub(super) fn scan_requests(&mut self, view: &View, find_rooms: FindRooms) {
        let mut scan_count = 0;
        while let Some(log) = self.unscanned_logs.pop_first() {
            let Some(((requested, audience), request)) = self.find_requested(log).zip(self.requests.get_mut(&log))
            else {
                continue;
            };
            let (rooms, end) = (find_rooms(audience, log), view.logs[log].state.known_end);
            request.open_start.get_or_insert(end);
            let recent = requested.get_intersection(&(end.saturating_sub(MAX_URGENT_SCAN_LENGTH)..end).into());
            for mut window in recent.get_difference(&request.scanned).iter() {
                while !window.is_empty() {
                    if scan_count == MAX_URGENT_SCANS_PER_FRAME {
                        self.unscanned_logs.insert(log);
                        return;
                    }
                    let (mut messages, filtered, scanned_end) = scan_window(view, log, &rooms, window.clone());
                    scan_count += usize::from(scanned_end < window.end);
                    window.start = scanned_end;
                    request.scanned.union_with(&filtered);
                    request.scanned.union_with(&list_sequences(&messages));
                    messages.retain(|message| message.kind != MessageKind::Lineage);
                    request.messages.extend(
                        messages.iter().map(|message| (message.id.sequence, estimate_send_minute(view, message))),
                    );
                    messages.retain(|message| message.priority == Priority::Urgent);
                    request.urgent.union_with(&list_sequences(&messages));
                    self.urgent_logs.extend((!messages.is_empty()).then_some(log));
                }
            }
        }
    }

    /// Returns from which sequence number on the answers to the request for `log` stand in for live messages.
    pub(super) fn find_new_start(&self, log: LogIndex) -> Option<u32> {
        let request = self.requests.get(&log).filter(|_| !self.live.contains_key(&log))?;
        let start = request.open_start.filter(|_| request.sequences.is_open())?;
        Some(if request.sequences.count_below(start) <= MAX_CURRENT_REQUEST_BACKLOG { 0 } else { start })
    }

    /// Finds an urgent message that `station` has requested, or else a new one that any station has.
    pub(super) fn find_requested_urgent(&self, station: Option<usize>) -> Option<(LogIndex, u32)> {
        let find_first = |&log: &LogIndex| {
            let request = self.requests.get(&log)?;
            let urgent = match station {
                Some(station) => request.urgent.get_intersection(request.get_sequences(station)?),
                None => request.urgent.get_intersection(&(self.find_new_start(log)?..OPEN_END).into()),
            };
            Some((log, urgent.get_first()?.start))
        };
        self.urgent_logs.iter().find_map(find_first)
    }

    /// Writes that message.
    pub(super) fn write_requested_urgent(
        &mut self,
        view: &View,
        find_rooms: FindRooms,
        station: Option<usize>,
    ) -> bool {
        self.urgent_logs.retain(|log| self.requests.get(log).is_some_and(|request| !request.urgent.is_empty()));
        let Some((log, sequence)) = self.find_requested_urgent(station) else { return false };
        let stations = station.map_or(u32::MAX, |station| 1 << station);
        let has_answered = self.answer_request(view, find_rooms, log, stations, sequence..sequence + 1);
        // A station of the other stream may have requested it too.
        let requests = self.requests.get_mut(&log).into_iter();
        requests
            .filter(|request| !has_answered || !request.sequences.contains(sequence))
            .for_each(|request| request.urgent.remove(sequence..sequence + 1));
        true
    }

    /// Writes one answer of a log that its receivers have up to its newest messages.
    pub(super) fn write_current_request(&mut self, view: &View, find_rooms: FindRooms) -> bool {
        let current = self.requested_logs.iter().find(|&&log| self.find_new_start(log) == Some(0));
        current.copied().map(|log| self.write_next_answer(view, find_rooms, log, u32::MAX)).is_some()
    }

    /// Urgent messages go behind the transfer in progress and each other, and ahead of the rest.
    pub(super) fn add_transfer(&mut self, transfer: Transfer) {
        // A request can be repeated while its answer is on its way.
        if !transfer.is_live
            && self.transfers.iter().any(|other| !other.is_live && other.message.id == transfer.message.id)
        {
            return;
        }
        let get_rank = |transfer: &Transfer| (transfer.is_urgent, transfer.message.priority == Priority::Urgent);
        let is_overtaken = |other: &Transfer| other.rest.is_none() && get_rank(other) < get_rank(&transfer);
        let index = self.transfers.iter().position(is_overtaken).unwrap_or(self.transfers.len());
        self.transfers.insert(index, transfer);
    }
}
