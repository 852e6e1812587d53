//! Reassembles the messages that arrive in fragments, and stores the incomplete ones so that a transfer resumes after a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::MAX_PARTIAL_MESSAGES;
use crate::message::{LogId, MessageId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::tuning::MAX_ACTIVE_TRANSFERS;
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::wire::bits::{BitReader, DecodeResult, check_below};
use crate::wire::body::Body;

#[derive(Clone)]
struct PartialMessage {
    encoding: Vec<u8>,
    received: RangeSet,
}

/// The incomplete messages of one link. During a session it discards only those that are stored, because the sender
/// takes a message as delivered once all its fragments are acknowledged.
#[derive(Clone, Default)]
pub struct Reassembler {
    partials: BTreeMap<MessageId, PartialMessage>,
    /// The messages whose entry in `partials` differs from the stored one.
    unsaved: BTreeSet<MessageId>,
}

impl Reassembler {
    /// Returns the stored fragments by the neighbour that sent them, and the index of their link among those to it.
    pub fn load_all(stored: &StoredState) -> Result<BTreeMap<(ServerId, usize), Self>, StorageError> {
        let mut reassemblers = BTreeMap::<_, Self>::new();
        for key in stored.list_keys() {
            let (source, id) = match key {
                StateKey::PartialMessage(peer, id) => ((peer, 0), id),
                StateKey::ParallelPartialMessage(peer, index, id) => ((peer, index), id),
                _ => continue,
            };
            let (encoding, received): (Vec<u8>, Vec<Range<u32>>) = stored.get_value(key)?.unwrap_or_default();
            let received = RangeSet::from_ranges(&received).get_intersection(&(0..encoding.len() as u32).into());
            reassemblers.entry(source).or_default().partials.insert(id, PartialMessage { encoding, received });
        }
        Ok(reassemblers)
    }

    /// Writes the changes into the open transaction, which is committed before their frames are acknowledged. `find_source`
    /// returns the key of [`Self::load_all`].
    pub fn save_partials(&mut self, store: &mut Store, find_source: impl Fn() -> (ServerId, usize)) {
        for id in std::mem::take(&mut self.unsaved) {
            let key = match find_source() {
                (peer, 0) => StateKey::PartialMessage(peer, id),
                (peer, index) => StateKey::ParallelPartialMessage(peer, index, id),
            };
            match self.partials.get(&id) {
                Some(partial) => store.put_value(key, &(&partial.encoding, Vec::from_iter(partial.received.iter()))),
                None => store.delete_value(key),
            }
        }
    }

    /// Returns the body if it is now complete, and whether any of `bytes` had arrived before.
    pub fn add_fragment(
        &mut self,
        id: MessageId,
        total_length: u32,
        offset: u32,
        bytes: &[u8],
        is_stored: impl Fn(MessageId) -> bool,
    ) -> DecodeResult<(Option<Body>, bool)> {
        self.unsaved.insert(id);
        // The length differs if a tombstone has replaced the message since an earlier session.
        let partial = self.partials.remove(&id).filter(|partial| partial.encoding.len() == total_length as usize);
        let mut partial = partial.unwrap_or_else(|| {
            if self.partials.len() >= 4 * MAX_ACTIVE_TRANSFERS {
                self.remove_partials(is_stored);
            }
            PartialMessage { encoding: vec![0; total_length as usize], received: RangeSet::default() }
        });
        check_below("partial message count", self.partials.len() as u64, MAX_PARTIAL_MESSAGES)?;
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

    pub fn remove_partials(&mut self, is_obsolete: impl Fn(MessageId) -> bool) {
        self.unsaved.extend(self.partials.extract_if(.., |&id, _| is_obsolete(id)).map(|(id, _)| id));
    }

    /// Returns the sequence number and the received bytes of each incomplete message of `log` within `sequences`.
    pub fn list_partial_messages(&self, log: LogId, sequences: &RangeSet) -> Vec<(u32, RangeSet)> {
        let partials = self.partials.range(MessageId { log, sequence: 0 }..MessageId { log, sequence: OPEN_END });
        let partials = partials.filter(|(id, _)| sequences.contains(id.sequence));
        partials.map(|(id, partial)| (id.sequence, partial.received.clone())).collect()
    }

    /// Leaves space for the transfers of the next session.
    pub fn end_session(&mut self) {
        while self.partials.len() > MAX_PARTIAL_MESSAGES / 2 {
            self.unsaved.extend(self.partials.pop_last().map(|(id, _)| id));
        }
    }
}
