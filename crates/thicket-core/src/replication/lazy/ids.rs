//! Converts between a message of a known log and its [`ShortId`].

use crate::log::{Log, LogIndex, Logs};
use crate::message::MessageId;
use crate::range_set::OPEN_END;
use crate::wire::lazy::{SEQUENCE_BITS, ShortId, compute_check};

/// A short ID stands for a number up to this far beyond those that its reader knows of, or else for an earlier one.
const MAX_LEAD: u32 = 80;

fn get_stripe_code(log: &Log) -> u8 {
    let placement = log.extension.placement;
    if placement.last_stripe == 0 { 0 } else { placement.stripe + 1 }
}

pub fn build_short_id(log: &Log, sequence: u32) -> ShortId {
    let low_sequence = (sequence % (1 << SEQUENCE_BITS)) as u8;
    ShortId { origin: log.id.origin, stripe_code: get_stripe_code(log), low_sequence }
}

/// Returns the log and the sequence number that `id` most likely stands for.
pub fn resolve_short_id(logs: &Logs, id: ShortId) -> Option<(LogIndex, u32)> {
    let candidates = logs.list_origin_logs(id.origin).iter().copied();
    let log = candidates
        .filter(|&log| get_stripe_code(&logs[log]) == id.stripe_code)
        .rfind(|&log| !logs[log].has_successor())?;
    let highest = logs[log].state.known_end.saturating_add(MAX_LEAD).min(OPEN_END - 3);
    Some((log, highest.checked_sub(highest.wrapping_sub(id.low_sequence.into()) % (1 << SEQUENCE_BITS))?))
}

/// Returns the [`compute_check`] of `ids`, each a log and a sequence number.
pub fn compute_ids_check(logs: &Logs, ids: impl Iterator<Item = (LogIndex, u32)>) -> u32 {
    compute_check(ids.map(|(log, sequence)| MessageId { log: logs[log].id, sequence }))
}
