//! Writes what waits behind live messages: requests, the parts of long messages, names, the backlog and requested answers.

use super::{FindRooms, Outgoing};
use crate::broadcast::coding::encode_long_body;
use crate::broadcast::tuning::PART_BITS;
use crate::replication::View;
use crate::wire::bits::BitReader;
use crate::wire::net_item::{LogReference, NetItem};

const CATCH_UP_CLASS_COUNT: usize = 4;

impl Outgoing {
    pub(super) fn write_catch_up(&mut self, view: &View, find_rooms: FindRooms) -> bool {
        // The classes take turns, so that none waits for all of another.
        for _ in 0..CATCH_UP_CLASS_COUNT {
            let position = self.writer.get_position();
            let has_written = match self.catch_up_bits / PART_BITS % CATCH_UP_CLASS_COUNT {
                0 => self.write_request(view),
                1 => self.write_next_position(view) || self.announce_next_log(view),
                2 => self.write_part(view) || self.write_copy(view) || self.write_backlog(view, false),
                _ => self.write_requested(view, find_rooms),
            };
            if has_written {
                self.catch_up_bits += ((self.writer.get_position() - position) as usize).min(PART_BITS);
                return true;
            }
            self.catch_up_bits = (self.catch_up_bits + 1).next_multiple_of(PART_BITS);
        }
        self.catch_up_bits = 0;
        self.write_paced_headers(view)
    }

    /// A query leaves out what has been stored while it waited. The children may have got that from this very stream, and each of them
    /// would send it back.
    fn write_request(&mut self, view: &View) -> bool {
        let Some(mut item) = self.requests_to_send.pop_front() else { return false };
        if let NetItem::Query { log: LogReference::Full(id, _), sequences } = &mut item
            && let Some(log) = view.logs.find_log(*id)
        {
            *sequences = view.find_unstored(log, sequences);
        }
        self.writer.write_item(&item);
        true
    }

    fn announce_next_log(&mut self, view: &View) -> bool {
        self.unannounced_logs.pop_front().map(|log| self.announce_log(view, log)).is_some()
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
        if transfer.rest.is_none() && self.is_shared {
            self.frontier.record_answer(view.logs[log].id, sequence + 1);
        }
        if transfer.rest.is_some() {
            self.transfers.push_front(transfer);
        } else if std::mem::take(&mut transfer.needs_repetition) {
            // A station that keeps entering the stream would otherwise stop all else, so further repetitions get half of it.
            if std::mem::replace(&mut transfer.is_repeated, true) {
                transfer.deferred_until = self.writer.get_position() + transfer.count_remaining_bits() as u64;
            }
            self.add_transfer(transfer);
        } else {
            self.record_answer(
                view,
                log,
                sequence..sequence + 1,
                Some(&transfer.message),
                (!transfer.is_live).then_some(u32::MAX),
            );
        }
        true
    }
}
