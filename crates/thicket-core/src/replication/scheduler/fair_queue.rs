//! A queue of messages for one link that is fair between origins.
//!
//! It is ordered by virtual clock: a message's deadline is when it would finish if its origin had a fixed share of the
//! link to itself. Origins within that share are served by age, short messages a little earlier, and an origin above it
//! delays only itself.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::message::{Message, MessageKind, Priority};
use crate::replication::subscriptions::SubscriptionKey;
use crate::replication::tuning::{
    MAX_MESSAGES_PER_SUBSCRIPTION, MAX_QUEUED_MESSAGES, MAX_ROOM_CHANGE_SHARE_BITS, MAX_SHARE_EXCESS_S, ORIGIN_SHARE,
    PACKING_WINDOW, URGENT_CLASS_START_BITS,
};
use crate::time::Instant;
use crate::token_bucket::TokenBucket;

/// Returns the time that `message` takes at its origin's share of the link.
pub fn compute_share_s(message: &Message, link_bps: f64) -> f64 {
    let bit_count = message.estimate_item_bits();
    let is_room_change = message.kind == MessageKind::Directory;
    (if is_room_change { bit_count.min(MAX_ROOM_CHANGE_SHARE_BITS) } else { bit_count }) as f64
        / (ORIGIN_SHARE * link_bps)
}

/// Returns the length class of an urgent message, and 0 for any other. A message waits only for those of its origin that are in
/// the same class or a lower one. Its receiver previews an urgent message at once, so nothing is gained by sending those in order.
fn get_length_class(message: &Message) -> usize {
    let has_preview = message.priority == Priority::Urgent && message.kind.is_from_user();
    URGENT_CLASS_START_BITS.partition_point(|&start_bits| has_preview && start_bits <= message.payload.bit_count)
}

/// Returns whether `message` waits for `other`, which is in the same log.
pub fn must_precede(other: &Message, message: &Message) -> bool {
    other.id.sequence < message.id.sequence
        && (message.priority == Priority::Normal || get_length_class(other) <= get_length_class(message))
}

/// Limits each origin's use of a preference. It lists the buckets that are not full, and outlasts the
/// queue, from which preferred messages drain quickly.
#[derive(Default)]
pub struct OriginShares(Vec<(SubscriptionKey, [TokenBucket; URGENT_CLASS_START_BITS.len() + 1])>);

impl OriginShares {
    /// Returns `false` if `key` has exceeded its share with the messages up to the length class of `message`.
    pub fn charge_message(&mut self, now: Instant, key: SubscriptionKey, message: &Message, link_bps: f64) -> bool {
        let mut buckets =
            self.0.iter().find(|(other, _)| *other == key).map(|&(_, buckets)| buckets).unwrap_or_default();
        let (class, share_s) = (get_length_class(message), compute_share_s(message, link_bps));
        let is_within_share = buckets[class].try_spend_seconds(now, share_s, MAX_SHARE_EXCESS_S);
        if is_within_share {
            buckets[class + 1..].iter_mut().for_each(|bucket| bucket.spend_seconds(now, share_s));
        }
        self.0.retain(|(other, buckets)| *other != key && buckets.iter().any(|bucket| bucket.get_deficit_s(now) > 0.0));
        self.0.push((key, buckets));
        is_within_share
    }
}

pub struct QueuedMessage {
    pub key: SubscriptionKey,
    pub message: Arc<Message>,
    pub is_resend: bool,
    /// The message would be in the urgent queue, if its origin had not exceeded its share.
    pub is_deferred: bool,
    queued_at: Instant,
    deadline: Instant,
}

#[derive(Default)]
pub struct FairQueue {
    messages: VecDeque<QueuedMessage>,
    bit_count: usize,
    deferred_count: usize,
}

impl FairQueue {
    /// Returns `false` if the queue is full.
    pub fn insert_message(
        &mut self,
        now: Instant,
        lead_s: f64,
        key: SubscriptionKey,
        message: &Arc<Message>,
        link_bps: f64,
        is_deferred: bool,
    ) -> bool {
        let subscription_messages =
            self.messages.iter().filter(|queued| queued.key == key && must_precede(&queued.message, message));
        let earliest_start = Instant::from_micros(now.as_micros().saturating_sub((lead_s * 1e6) as u64));
        let (subscription_count, start) = subscription_messages
            .fold((0, earliest_start), |(count, start), queued| (count + 1, start.max(queued.deadline)));
        if self.messages.len() >= MAX_QUEUED_MESSAGES || subscription_count >= MAX_MESSAGES_PER_SUBSCRIPTION {
            return false;
        }
        let deadline = start.add_seconds(compute_share_s(message, link_bps));
        let index = self.messages.partition_point(|queued| queued.deadline <= deadline);
        // A message with a lead takes over the wait of the one that it overtakes, so that the head still shows the delay.
        let queued_at = self.messages.get(index).map_or(now, |next| next.queued_at.max(earliest_start));
        let message = message.clone();
        self.insert_at(index, QueuedMessage { key, message, is_resend: false, is_deferred, queued_at, deadline });
        true
    }

    pub fn insert_resend(&mut self, now: Instant, key: SubscriptionKey, message: Arc<Message>) {
        let queued_at = self.messages.front().map_or(now, |head| head.queued_at);
        self.push_front(QueuedMessage {
            key,
            message,
            is_resend: true,
            is_deferred: false,
            queued_at,
            deadline: Instant::default(),
        });
    }

    pub fn insert_at(&mut self, index: usize, queued: QueuedMessage) {
        self.bit_count += queued.message.estimate_item_bits();
        self.deferred_count += usize::from(queued.is_deferred);
        self.messages.insert(index, queued);
    }

    pub fn pop_front(&mut self) -> Option<QueuedMessage> {
        self.remove_at(0)
    }

    pub fn remove_at(&mut self, index: usize) -> Option<QueuedMessage> {
        let queued = self.messages.remove(index)?;
        self.bit_count -= queued.message.estimate_item_bits();
        self.deferred_count -= usize::from(queued.is_deferred);
        Some(queued)
    }

    pub fn has_deferred_messages(&self) -> bool {
        self.deferred_count > 0
    }

    /// Offers `promote` the deferred messages of each subscription and length class in order, until it returns `false`. Removes the others.
    pub fn promote_messages(&mut self, mut promote: impl FnMut(&QueuedMessage) -> bool) {
        let (mut index, mut refused_keys) = (0, Vec::new());
        while let Some(queued) = self.messages.get(index).filter(|_| self.has_deferred_messages()) {
            let key = (queued.key, get_length_class(&queued.message));
            if queued.is_deferred && !refused_keys.contains(&key) {
                if promote(queued) {
                    self.remove_at(index);
                    continue;
                }
                refused_keys.push(key);
            }
            index += 1;
        }
    }

    /// Removes the longest message near the head that fits into `free_bits` and is the first of its subscription. Also returns
    /// its index.
    pub fn remove_best_fit(&mut self, free_bits: usize) -> Option<(usize, QueuedMessage)> {
        let get_bits = |index: usize| self.messages[index].message.estimate_item_bits();
        let is_first = |index| self.messages.range(..index).all(|earlier| earlier.key != self.messages[index].key);
        let index = (0..self.messages.len().min(PACKING_WINDOW))
            .filter(|&index| get_bits(index) <= free_bits && is_first(index))
            .max_by_key(|&index| get_bits(index))?;
        Some((index, self.remove_at(index)?))
    }

    /// Returns the index of message `sequence` of `key`.
    pub fn find_message(&self, key: SubscriptionKey, sequence: u32) -> Option<usize> {
        self.messages.iter().position(|queued| queued.key == key && queued.message.id.sequence == sequence)
    }

    pub fn remove_messages(&mut self, is_obsolete: impl Fn(&QueuedMessage) -> bool) {
        for index in (0..self.messages.len()).rev() {
            if is_obsolete(&self.messages[index]) {
                self.remove_at(index);
            }
        }
    }

    /// Undoes [`Self::pop_front`].
    pub fn push_front(&mut self, queued: QueuedMessage) {
        self.insert_at(0, queued);
    }

    pub fn iter(&self) -> impl Iterator<Item = &QueuedMessage> {
        self.messages.iter()
    }

    pub fn list_keys(&self) -> impl Iterator<Item = SubscriptionKey> {
        self.messages.iter().map(|queued| queued.key)
    }

    pub fn get_bit_count(&self) -> usize {
        self.bit_count
    }

    /// Returns how long the next message has waited.
    pub fn get_wait_s(&self, now: Instant) -> f64 {
        self.messages.front().map_or(0.0, |head| now.get_seconds_since(head.queued_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Draft, LogId, MessageId, ServerId};

    #[test]
    fn message_with_lead_overtakes_queue_without_hiding_its_wait() {
        let (mut queue, start) = (FairQueue::default(), Instant::default().add_seconds(1000.0));
        let id = MessageId { log: LogId { origin: ServerId(0), incarnation: 0 }, sequence: 0 };
        let message = Arc::new(Draft::from_lineage(Default::default()).into_message(id, 0, 0));
        let now = start.add_seconds(40.0);
        for (log, queued_at, lead_s) in [(0, start, 0.0), (1, now, 0.0), (2, now, 60.0)] {
            queue.insert_message(queued_at, lead_s, SubscriptionKey { log, replica: 0 }, &message, 100.0, false);
        }
        assert_eq!(queue.get_wait_s(now), 40.0);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| Some(queue.pop_front()?.key.log))), [2, 0, 1]);
    }
}
