//! The progress of the messages that are being sent in fragments on one link.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::{MAX_PARTIAL_MESSAGES, MessageKey};
use crate::federation::Federation;
use crate::log::LogIndex;
use crate::message::{Message, MessageId, MessageKind, Priority};
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::tuning::PAUSED_TRANSFER_TIMEOUT_S;
use crate::time::Instant;
use crate::wire::body::encode_standalone_body;
use crate::wire::item::Item;

/// Each class has its own limit on active transfers. The order is that of their priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum TransferClass {
    UrgentLive,
    Live,
    UrgentCatchUp,
    CatchUp,
}

impl TransferClass {
    /// A live record of the transport is urgent, as in the queues.
    pub fn new(message: &Message, is_live: bool) -> Self {
        match (is_live, message.priority) {
            (true, Priority::Normal) if message.kind.is_from_user() => Self::Live,
            (true, _) => Self::UrgentLive,
            (false, Priority::Urgent) => Self::UrgentCatchUp,
            (false, Priority::Normal) => Self::CatchUp,
        }
    }

    pub fn is_live(self) -> bool {
        matches!(self, Self::UrgentLive | Self::Live)
    }

    pub fn is_urgent(self) -> bool {
        matches!(self, Self::UrgentLive | Self::UrgentCatchUp)
    }
}

pub struct Transfer {
    pub log: LogIndex,
    pub message: Arc<Message>,
    is_live: bool,
    /// Orders the transfers of one class, so that no origin starves another.
    pub deadline: Instant,
    encoding: Vec<u8>,
    pub unsent: RangeSet,
    unacknowledged: RangeSet,
    /// All bytes below this offset have been sent at least once.
    pub sent_end: u32,
    /// When the peer was last known to request the message.
    pub requested_at: Instant,
}

impl Transfer {
    pub fn build_fragment(&self, stream: u32, bytes: Range<u32>) -> Item {
        Item::Fragment {
            stream,
            sequence: self.message.id.sequence,
            is_live: self.is_live,
            total_length: self.encoding.len() as u32,
            offset: bytes.start,
            bytes: self.encoding[bytes.start as usize..bytes.end as usize].to_vec(),
        }
    }

    /// Returns whether the peer has long stopped requesting the message, and no fragment of it is in flight.
    pub fn has_expired(&self, now: Instant) -> bool {
        now.get_seconds_since(self.requested_at) > PAUSED_TRANSFER_TIMEOUT_S && self.unsent == self.unacknowledged
    }

    pub fn count_unacknowledged_bytes(&self) -> u32 {
        self.unacknowledged.count_below(OPEN_END)
    }

    pub fn get_class(&self) -> TransferClass {
        TransferClass::new(&self.message, self.is_live)
    }
}

#[derive(Default)]
pub struct Transfers {
    pub unfinished: Vec<Transfer>,
    /// The bytes that the peer kept from earlier transfers.
    peer_partials: VecDeque<(MessageKey, RangeSet)>,
    had_turn: bool,
}

impl Transfers {
    /// Returns whether live transfers go ahead of the queued live messages in this frame, which they do in every second frame.
    pub fn take_turn(&mut self) -> bool {
        self.had_turn = !self.had_turn;
        self.had_turn
    }

    pub fn record_partial(&mut self, key: MessageKey, bytes: RangeSet) {
        self.peer_partials.retain(|(other, _)| *other != key);
        self.peer_partials.truncate(MAX_PARTIAL_MESSAGES);
        self.peer_partials.push_front((key, bytes));
    }

    /// Drops the transfers for which `is_kept` is false. Their acknowledged bytes are recorded, because a request that the peer
    /// wrote before those arrived can start the transfer again, and has no `Partial`.
    pub fn retain_transfers(&mut self, mut is_kept: impl FnMut(&mut Transfer) -> bool) {
        for transfer in Vec::from_iter(self.unfinished.extract_if(.., |transfer| !is_kept(transfer))) {
            let bytes = RangeSet::from(0..transfer.encoding.len() as u32).get_difference(&transfer.unacknowledged);
            self.record_partial((transfer.log, transfer.message.id.sequence), bytes);
        }
    }

    /// The encoding uses none of the session's indexes, so that a later session can resume it.
    pub fn start_transfer(
        &mut self,
        now: Instant,
        federation: &Federation,
        log: LogIndex,
        message: &Arc<Message>,
        is_live: bool,
        deadline: Instant,
    ) {
        let encoding = encode_standalone_body(federation, message);

        let (all_bytes, key) = (RangeSet::from(0..encoding.len() as u32), (log, message.id.sequence));
        let partial = self.peer_partials.iter().find(|(other, bytes)| *other == key && !bytes.is_superset(&all_bytes));
        // What the peer has kept may be of the message that a tombstone replaces.
        let partial = partial.filter(|_| message.kind != MessageKind::TOMBSTONE);
        let unsent = partial.map_or(all_bytes.clone(), |(_, bytes)| all_bytes.get_difference(bytes));
        let (message, unacknowledged) = (message.clone(), unsent.clone());
        self.unfinished.push(Transfer {
            log,
            message,
            is_live,
            deadline,
            encoding,
            unsent,
            unacknowledged,
            sent_end: 0,
            requested_at: now,
        });
    }

    /// Records the fate of the fragment with `bytes` of message `id`. Returns the message's log if that completes it.
    pub fn record_outcome(&mut self, id: MessageId, bytes: Range<u32>, is_lost: bool) -> Option<LogIndex> {
        let index = self.unfinished.iter().position(|transfer| transfer.message.id == id)?;
        let transfer = &mut self.unfinished[index];
        if is_lost {
            transfer.unsent.insert(bytes)
        } else {
            transfer.unacknowledged.remove(bytes)
        }
        transfer.unacknowledged.is_empty().then(|| self.unfinished.remove(index).log)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Draft;

    #[test]
    fn expired_transfer_resumes_after_its_acknowledged_bytes() {
        let (federation, mut transfers) = (Federation::new(Vec::new(), 1, 1).unwrap(), Transfers::default());
        let message = Arc::new(Draft::from_lineage(vec![7; 200].into()).into_message(MessageId::MIN, 0, 0));
        transfers.start_transfer(Instant::default(), &federation, 0, &message, true, Instant::default());
        transfers.unfinished[0].unsent.remove(0..80);
        let now = Instant::default().add_seconds(PAUSED_TRANSFER_TIMEOUT_S + 1.0);
        for (bytes, is_lost, expected_count) in [(0..40, true, 1), (40..80, false, 0)] {
            transfers.record_outcome(message.id, bytes, is_lost);
            transfers.retain_transfers(|transfer| !transfer.has_expired(now));
            assert_eq!(transfers.unfinished.len(), expected_count);
        }
        transfers.start_transfer(now, &federation, 0, &message, true, now);
        let Transfer { unsent, encoding, .. } = &transfers.unfinished[0];
        assert_eq!(Vec::from_iter(unsent.iter()), [0..40, 80..encoding.len() as u32]);
    }
}
