//! Writes what waits behind live messages: requests, the parts of long messages, announcements and requested answers.

use std::ops::Range;

use super::{FindRooms, Outgoing, Transfer};
use crate::broadcast::answers::find_requested_answer;
use crate::broadcast::coding::encode_long_body;
use crate::broadcast::tuning::PART_BITS;
use crate::log::LogIndex;
use crate::range_set::OPEN_END;
use crate::replication::View;
use crate::wire::bits::BitReader;
use crate::wire::net_item::NetItem;

impl Outgoing {
    pub(super) fn write_catch_up(&mut self, view: &View, find_rooms: FindRooms) -> bool {
        if let Some(item) = self.requests_to_send.pop_front() {
            self.writer.write_item(&item);
            return true;
        }
        if self.write_requested_urgent(view, find_rooms, false) || self.write_part(view) {
            return true;
        }
        // A receiver requests only what is announced, so announcements go first unless the stream is busy.
        if (self.catch_up_credit <= 0 || self.requested_logs.is_empty())
            && let Some(log) = self.unannounced_logs.pop_front()
        {
            self.announce_log(view, log);
            return true;
        }
        self.choose_requested_log(view).map(|log| self.write_next_answer(view, find_rooms, log)).is_some()
    }

    /// A receiver shows an origin's new messages only after all older ones, so one log is finished before the next. Those that
    /// hold back a live message go first, and among them the shortest.
    fn choose_requested_log(&self, view: &View) -> Option<LogIndex> {
        let get_rank = |&log: &LogIndex| {
            let request = self.requests.get(&log)?;
            let sent_end = self.live.get(&log).map_or(0, |live| live.sent_end);
            let is_idle = sent_end <= request.sequences.get_span().end;
            Some((is_idle, request.sequences.count_below(view.logs[log].state.known_end)))
        };
        self.requested_logs.iter().copied().min_by_key(get_rank)
    }

    pub(super) fn write_next_answer(&mut self, view: &View, find_rooms: FindRooms, log: LogIndex) {
        if !self.answer_request(view, find_rooms, log, 0..OPEN_END) {
            self.requested_logs.remove(&log);
        }
    }

    /// Writes the lowest requested answer within `window`. Returns `false` if this node can give none.
    pub(super) fn answer_request(
        &mut self,
        view: &View,
        find_rooms: FindRooms,
        log: LogIndex,
        window: Range<u32>,
    ) -> bool {
        let answer = self.find_requested(log).and_then(|(requested, audience)| {
            let requested = requested.get_intersection(&window.into());
            Some((find_requested_answer(view, log, &find_rooms(audience, log), &requested)?, audience))
        });
        let Some(((mut sequences, mut message), audience)) = answer else { return false };
        if let Some(message) = message.take_if(|message| message.payload.bit_count > PART_BITS) {
            sequences.end -= 1;
            let is_new = self.find_new_start(log).is_some_and(|start| start <= sequences.end);
            self.remove_requested(log, sequences.end..sequences.end + 1);
            self.add_transfer(Transfer::new(log, message, false, is_new));
        }
        if !sequences.is_empty() {
            self.write_answer(view, log, sequences, message.as_deref(), Some(audience));
        }
        true
    }

    /// Call it when nothing else waits. Returns whether a transfer remains.
    pub(super) fn resume_deferred_transfer(&mut self) -> bool {
        self.transfers.front_mut().map(|transfer| transfer.deferred_until = 0).is_some()
    }

    pub(super) fn write_part(&mut self, view: &View) -> bool {
        let position = self.writer.get_position();
        let index = self.transfers.iter().position(|transfer| transfer.deferred_until <= position);
        let Some(mut transfer) = index.and_then(|index| self.transfers.remove(index)) else { return false };
        let (log, sequence) = (transfer.log, transfer.message.id.sequence);
        if transfer.is_live {
            self.announce_log(view, log);
        }
        let first = transfer.rest.is_none().then(|| (self.writer.find_or_name_log(&view.logs[log]), sequence));
        let body = transfer.rest.take().unwrap_or_else(|| encode_long_body(&view.config.federation, &transfer.message));
        let mut reader = BitReader::new(&body);
        let bits = reader.read_payload(body.bit_count.min(PART_BITS)).unwrap_or_default();
        transfer.rest = reader.read_payload(reader.get_remaining_bits()).ok().filter(|rest| rest.bit_count > 0);
        self.writer.write_item(&NetItem::Part { first, is_last: transfer.rest.is_none(), bits });
        if transfer.rest.is_some() {
            self.transfers.push_front(transfer);
        } else if std::mem::take(&mut transfer.needs_repetition) {
            // A station that keeps entering the stream would otherwise stop all else, so further repetitions get half of it.
            if std::mem::replace(&mut transfer.is_repeated, true) {
                transfer.deferred_until = self.writer.get_position() + transfer.count_remaining_bits() as u64;
            }
            self.add_transfer(transfer);
        } else {
            self.record_answer(view, log, sequence..sequence + 1, Some(&transfer.message), transfer.is_live);
        }
        true
    }
}
