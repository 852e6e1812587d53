//! Writes the messages that a receiver has to hold for their origin.

use super::{Outgoing, Transfer};
use crate::broadcast::tuning::PART_BITS;
use crate::replication::View;

impl Outgoing {
    /// Writes the first of the copies as a requested answer. Returns `false` if there is none.
    pub(super) fn write_copy(&mut self, view: &View) -> bool {
        let Some((log, message)) = self.copies.pop_front() else { return false };
        if message.payload.bit_count > PART_BITS {
            self.add_transfer(Transfer::new(log, message, false, false));
        } else {
            // The answer also ends any request for this message.
            let (sequence, audience) =
                (message.id.sequence, self.requests.get(&log).map_or(0, |request| request.audience));
            self.write_answer(view, log, sequence..sequence + 1, Some(&message), Some(audience));
        }
        true
    }
}
