//! The live messages that wait for one stream, by priority.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::broadcast::tuning::MAX_PROMOTED_COUNT;
use crate::log::LogIndex;
use crate::message::{Message, MessageKind, Priority};
use crate::time::Instant;

struct Queued {
    log: LogIndex,
    message: Arc<Message>,
    queued_at: Instant,
    is_old: bool,
}

#[derive(Default)]
pub struct LiveQueue {
    urgent: VecDeque<Queued>,
    normal: VecDeque<Queued>,
    bit_count: usize,
}

impl LiveQueue {
    pub fn count_messages(&self) -> usize {
        self.urgent.len() + self.normal.len()
    }

    pub fn count_bits(&self) -> usize {
        self.bit_count
    }

    pub fn list_messages(&self) -> impl Iterator<Item = (LogIndex, &Arc<Message>)> {
        self.urgent.iter().chain(&self.normal).map(|queued| (queued.log, &queued.message))
    }

    /// Returns how long the oldest message has waited.
    pub fn get_delay_s(&self, now: Instant) -> f64 {
        let oldest = [&self.urgent, &self.normal].into_iter().filter_map(VecDeque::front);
        oldest.map(|queued| now.get_seconds_since(queued.queued_at)).fold(0.0, f64::max)
    }

    /// An urgent message that `is_old` ranks as a normal one, so that new ones overtake it.
    pub fn push_message(&mut self, now: Instant, log: LogIndex, message: Arc<Message>, is_old: bool) {
        self.bit_count += message.estimate_item_bits();
        let is_urgent = message.priority == Priority::Urgent && !is_old || message.kind == MessageKind::Lineage;
        let queue = if is_urgent { &mut self.urgent } else { &mut self.normal };
        queue.push_back(Queued { log, message, queued_at: now, is_old });
    }

    pub fn retain_messages(&mut self, mut is_kept: impl FnMut(LogIndex, &Message) -> bool) {
        self.urgent.retain(|queued| is_kept(queued.log, &queued.message));
        self.normal.retain(|queued| is_kept(queued.log, &queued.message));
        self.bit_count = self.urgent.iter().chain(&self.normal).map(|queued| queued.message.estimate_item_bits()).sum();
    }

    /// Removes the first message of `priority`, or an earlier one of its log if only a few of those are unsent, as
    /// `count_earlier(log, sequence)` says. It could not be shown before them, and answers in order are shorter. The flag says
    /// that it is old.
    pub fn pop_message(
        &mut self,
        priority: Priority,
        count_earlier: impl FnOnce(LogIndex, u32) -> u32,
    ) -> Option<(LogIndex, Arc<Message>, bool)> {
        let first = if priority == Priority::Urgent { &self.urgent } else { &self.normal }.front()?;
        let (log, sequence) = (first.log, first.message.id.sequence);
        let is_promoting = (1..=MAX_PROMOTED_COUNT).contains(&count_earlier(log, sequence));
        let Queued { log, message, is_old, .. } =
            match is_promoting.then(|| self.find_earliest_normal(log, sequence)).flatten() {
                Some(index) => self.normal.remove(index),
                None if priority == Priority::Urgent => self.urgent.pop_front(),
                None => self.normal.pop_front(),
            }?;
        self.bit_count -= message.estimate_item_bits();
        Some((log, message, is_old))
    }

    /// Returns the index of the normal message of `log` with the lowest sequence number below `end`.
    fn find_earliest_normal(&self, log: LogIndex, end: u32) -> Option<usize> {
        let earlier =
            self.normal.iter().enumerate().filter(|(_, queued)| queued.log == log && queued.message.id.sequence < end);
        earlier.min_by_key(|(_, queued)| queued.message.id.sequence).map(|(index, _)| index)
    }
}
