//! Reassembles the messages that `transfers` sends in fragments.

use std::collections::BTreeMap;

use super::Replicator;
use super::transfers::MAX_ACTIVE_TRANSFERS;
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::{LinkId, MessageId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::Store;
use crate::wire::bits::{BitReader, DecodeError, DecodeResult, check_below};
use crate::wire::control::LogRecord;
use crate::wire::item::Body;

/// A receiver ends the session beyond this many incomplete messages on one link.
pub const MAX_PARTIAL_MESSAGES: usize = 256;

struct PartialMessage {
    encoding: Vec<u8>,
    received: RangeSet,
}

/// The incomplete messages of one link. During a session it discards only those that are stored, because the sender
/// takes a message as delivered once all its fragments are acknowledged.
#[derive(Default)]
pub struct Reassembler {
    partials: BTreeMap<MessageId, PartialMessage>,
}

impl Reassembler {
    /// Returns the body if it is now complete, and whether any of `bytes` had arrived before.
    pub fn add_fragment(
        &mut self,
        store: &mut Store,
        id: MessageId,
        total_length: u32,
        offset: u32,
        bytes: &[u8],
    ) -> DecodeResult<(Option<Body>, bool)> {
        let mut partial = self.partials.remove(&id).unwrap_or_else(|| {
            if self.partials.len() >= 4 * MAX_ACTIVE_TRANSFERS {
                self.partials.retain(|id, _| store.read_messages(id.log, id.sequence..id.sequence + 1, 1).is_empty());
            }
            PartialMessage { encoding: vec![0; total_length as usize], received: RangeSet::default() }
        });
        check_below("partial message count", self.partials.len() as u64, MAX_PARTIAL_MESSAGES)?;
        if partial.encoding.len() != total_length as usize {
            return Err(DecodeError::InvalidValue { field: "total_length", value: total_length.into() });
        }
        let range = RangeSet::from(offset..offset + bytes.len() as u32);
        let is_repeated = !partial.received.get_intersection(&range).is_empty();
        partial.encoding[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        partial.received.union_with(&range);
        if partial.received.count_below(OPEN_END) < total_length {
            self.partials.insert(id, partial);
            return Ok((None, is_repeated));
        }
        Ok((Some(Body::decode(&mut BitReader::new(&partial.encoding.into()), 0)?), is_repeated))
    }

    /// Leaves space for the transfers of the next session.
    pub fn end_session(&mut self) {
        while self.partials.len() > MAX_PARTIAL_MESSAGES / 2 {
            self.partials.pop_last();
        }
    }
}

impl Replicator {
    /// Tells the peer which bytes of the messages in `sequences` have already arrived from it.
    pub(super) fn report_partial_messages(
        &self,
        context: &mut Context,
        link: LinkId,
        log: LogIndex,
        stream: u32,
        sequences: &RangeSet,
    ) {
        for (id, partial) in self.reassemblers.get(&link).iter().flat_map(|reassembler| &reassembler.partials) {
            if id.log == context.logs[log].id && sequences.contains(id.sequence) {
                context.send_record(
                    link,
                    LogRecord::Partial { stream, sequence: id.sequence, bytes: partial.received.clone() },
                );
            }
        }
    }
}
