//! The live messages that did not fit into a link's queue. They are sent as catch-up, and still count as congestion.

use std::ops::Range;

use crate::message::Message;
use crate::replication::subscriptions::{SubscriptionKey, Subscriptions};

struct Overflow {
    key: SubscriptionKey,
    /// The span of the messages, and their total size.
    sequences: Range<u32>,
    total_bits: usize,
    /// An estimate of the part of `total_bits` that has not been sent.
    unsent_bits: usize,
}

#[derive(Default)]
pub struct Overflows(Vec<Overflow>);

impl Overflows {
    pub fn add_message(&mut self, key: SubscriptionKey, message: &Message) {
        let (sequence, bit_count) = (message.id.sequence, message.estimate_item_bits());
        let index = self.0.iter().position(|overflow| overflow.key == key).unwrap_or_else(|| {
            self.0.push(Overflow { key, sequences: sequence..sequence, total_bits: 0, unsent_bits: 0 });
            self.0.len() - 1
        });
        let Overflow { sequences, total_bits, unsent_bits, .. } = &mut self.0[index];
        *sequences = sequences.start.min(sequence)..sequences.end.max(sequence + 1);
        *total_bits += bit_count;
        *unsent_bits += bit_count;
    }

    pub fn remove_subscription(&mut self, key: SubscriptionKey) {
        self.0.retain(|overflow| overflow.key != key);
    }

    /// Takes the messages to be spread evenly over their span, of which `subscriptions` has the unanswered part.
    pub fn update_estimates(&mut self, subscriptions: &Subscriptions) {
        self.0.retain_mut(|Overflow { key, sequences, total_bits, unsent_bits }| {
            let pending_count = subscriptions.find_channel(key.log).map_or(0, |channel| {
                let pending = &channel.subscriptions[key.replica].pending;
                pending.count_below(sequences.end) - pending.count_below(sequences.start)
            });
            *unsent_bits = (*total_bits as f64 * f64::from(pending_count) / sequences.len() as f64) as usize;
            pending_count > 0
        });
    }

    pub fn count_bits(&self) -> usize {
        self.0.iter().map(|overflow| overflow.unsent_bits).sum()
    }
}
