//! Reassembles the messages that arrive in fragments.

use std::collections::BTreeMap;

use super::{MAX_PARTIAL_MESSAGES, MessageKey};
use crate::log::LogIndex;
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::tuning::MAX_ACTIVE_TRANSFERS;
use crate::wire::bits::{BitReader, DecodeResult, check_below};
use crate::wire::body::Body;

struct PartialMessage {
    encoding: Vec<u8>,
    received: RangeSet,
}

/// The incomplete messages of one link. During a session it discards only those that are stored, because the sender
/// takes a message as delivered once all its fragments are acknowledged.
#[derive(Default)]
pub struct Reassembler {
    partials: BTreeMap<MessageKey, PartialMessage>,
}

impl Reassembler {
    /// Returns the body if it is now complete, and whether any of `bytes` had arrived before.
    pub fn add_fragment(
        &mut self,
        key: MessageKey,
        total_length: u32,
        offset: u32,
        bytes: &[u8],
        is_stored: impl Fn(LogIndex, u32) -> bool,
    ) -> DecodeResult<(Option<Body>, bool)> {
        // The length differs if a tombstone has replaced the message since an earlier session.
        let partial = self.partials.remove(&key).filter(|partial| partial.encoding.len() == total_length as usize);
        let mut partial = partial.unwrap_or_else(|| {
            if self.partials.len() >= 4 * MAX_ACTIVE_TRANSFERS {
                self.partials.retain(|&(log, sequence), _| !is_stored(log, sequence));
            }
            PartialMessage { encoding: vec![0; total_length as usize], received: RangeSet::default() }
        });
        check_below("partial message count", self.partials.len() as u64, MAX_PARTIAL_MESSAGES)?;
        let range = RangeSet::from(offset..offset + bytes.len() as u32);
        let is_repeated = !partial.received.get_intersection(&range).is_empty();
        partial.encoding[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        partial.received.union_with(&range);
        if partial.received.count_below(OPEN_END) < total_length {
            self.partials.insert(key, partial);
            return Ok((None, is_repeated));
        }
        Ok((Some(Body::decode(&mut BitReader::new(&partial.encoding.into()), 0)?), is_repeated))
    }

    /// Returns the sequence number and the received bytes of each incomplete message of `log` within `sequences`.
    pub fn list_partial_messages(&self, log: LogIndex, sequences: &RangeSet) -> Vec<(u32, RangeSet)> {
        let partials = self.partials.range((log, 0)..(log + 1, 0)).filter(|(key, _)| sequences.contains(key.1));
        partials.map(|(key, partial)| (key.1, partial.received.clone())).collect()
    }

    /// Leaves space for the transfers of the next session.
    pub fn end_session(&mut self) {
        while self.partials.len() > MAX_PARTIAL_MESSAGES / 2 {
            self.partials.pop_last();
        }
    }
}
