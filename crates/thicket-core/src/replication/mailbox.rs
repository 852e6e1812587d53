//! Replication on a [mailbox link](crate::config::Mailbox), where only a message for the peer justifies a frame.
//!
//! A child is told of a log once that has a message for it. Until then, a log that it expects messages from is named in a frame that
//! is sent anyway, which saves its first message a round trip.

use std::collections::BTreeMap;

use super::Replicator;
use super::peer::Peer;
use super::subscriptions::{Channel, ScanKind, SubscriptionKey, Supply};
use super::tuning::SCAN_BATCH;
use super::view::View;
use crate::link::MailboxContent;
use crate::log::LogIndex;
use crate::message::{LinkId, LogId, Message, MessageKind, Priority};
use crate::range_set::OPEN_END;
use crate::room_set::RoomSet;
use crate::time::Instant;

/// The peer answers each batch of names with a frame, so batches are this far apart. The first of a session is the longest.
const NAME_INTERVAL_S: f64 = 3600.0;
const MAX_FIRST_NAMES: usize = 96;
const MAX_LATER_NAMES: usize = 16;
/// A log with more unnamed predecessors than this is named at once, which bounds the work of examining them.
const MAX_CHAIN_LENGTH: usize = 16;
/// The size of a frame besides its items.
const FRAME_HEADER_BITS: usize = 200;
/// Examining the scans reads the disk, so the result stands for this long unless a frame or a scan is added.
const SCAN_CACHE_S: f64 = 5.0;

#[derive(Default)]
pub struct MailboxPeer {
    /// For each unnamed log, the end of the sequence numbers that are known to have nothing for the child.
    examined_ends: BTreeMap<LogIndex, u32>,
    named_at: Option<Instant>,
    /// What the scans have, and the time and the count of frames and scans for which that was found.
    scanned_content: Option<(MailboxContent, Instant, [u64; 2])>,
}

impl MailboxPeer {
    /// Returns whether `log` has a message for `rooms`, or has numbers that this node has passed without learning that.
    fn has_message(&mut self, view: &View, log: LogIndex, rooms: &RoomSet) -> bool {
        let (state, channel) = (&view.logs[log].state, Channel::new(LinkId(0), log, 0));
        let examined_end = self.examined_ends.entry(log).or_default();
        let mut start = *examined_end;
        while start < state.known_end {
            let stored = view.read_messages(log, start..state.known_end, SCAN_BATCH);
            let end = stored.get(SCAN_BATCH - 1).map_or(state.known_end, |last| last.id.sequence + 1);
            let mut unknown = channel.find_unskippable(view, rooms, start..end, &stored);
            stored.iter().for_each(|message| unknown.remove(message.id.sequence..message.id.sequence + 1));
            let first_unknown = unknown.get_first().map(|range| range.start);
            // This node requests what it has not shown yet, for its whole subtree.
            if stored.iter().any(|message| message.kind != MessageKind::Lineage && rooms.matches(message))
                || first_unknown.is_some_and(|sequence| sequence < state.shown_end || !view.logs[log].is_followed)
            {
                return true;
            }
            *examined_end = if *examined_end == start { first_unknown.unwrap_or(end) } else { *examined_end };
            start = end;
        }
        false
    }
}

/// A header travels with the first message of its log, and an empty lineage record only takes the turn of a stripe.
fn is_awaited(message: &Message) -> bool {
    message.kind != MessageKind::Lineage || message.id.sequence > 0 && message.payload.bit_count > 0
}

impl Peer {
    /// Call it when the child's rooms have grown in `tree`.
    pub fn restart_examination(&mut self, view: &View, tree: usize) {
        for (log, replica) in view.logs.list_tree_logs(tree).filter(|_| view.links[self.session.link].is_mailbox()) {
            self.mailbox.examined_ends.remove(&log);
            self.subscriptions.find_channel(log).map(|channel| channel.subscriptions[replica].skippable_run.take());
        }
    }

    /// Lists `log` and the unnamed logs that the child would find only through it, apart from those that are `is_excluded`. Also
    /// returns whether that is all of them.
    fn list_chain(&self, view: &View, log: LogIndex, is_excluded: impl Fn(LogIndex) -> bool) -> (Vec<LogIndex>, bool) {
        let (mut chain, mut index, mut is_complete) = (vec![log], 0, true);
        while let Some(&successor) = chain.get(index) {
            for &incarnation in &view.logs[successor].state.predecessors {
                match view.logs.find_log(LogId { incarnation, ..view.logs[log].id }) {
                    Some(other) if chain.contains(&other) || self.session.has_name(other) || is_excluded(other) => {}
                    Some(other) if chain.len() <= MAX_CHAIN_LENGTH => chain.push(other),
                    _ => is_complete = false,
                }
            }
            index += 1;
        }
        (chain, is_complete)
    }

    /// The child would hold a message of `log` for the earlier logs, and would need a round trip to find each. It may have those
    /// that this session has not examined.
    fn name_chain(&mut self, view: &View, log: LogIndex) {
        let (chain, _) = self.list_chain(view, log, |other| !self.mailbox.examined_ends.contains_key(&other));
        for log in chain.into_iter().rev() {
            self.mailbox.examined_ends.remove(&log);
            self.name_deferred_log(view, log);
        }
    }

    /// Returns whether the peer is a child in `tree` on a mailbox link, and needs no name of `log` yet.
    pub fn withholds_name(&mut self, view: &View, log: LogIndex, tree: usize) -> bool {
        let link = self.session.link;
        if !view.links[link].is_mailbox() || self.session.has_name(log) {
            return false;
        }
        let Some(rooms) = view.forest.get_child_rooms(tree, link) else { return false };
        let is_examined = |log| {
            view.logs[log].is_archived && self.mailbox.examined_ends.get(&log) == Some(&view.logs[log].state.known_end)
        };
        let (chain, is_complete) = self.list_chain(view, log, is_examined);
        let is_withheld = is_complete && !chain.into_iter().any(|log| self.mailbox.has_message(view, log, rooms));
        if !is_withheld {
            self.name_chain(view, log);
        }
        is_withheld
    }

    /// Returns `None` if the scan of `key` has no answer, and otherwise whether the peer may be waiting for one.
    fn examine_scan(&self, view: &View, key: SubscriptionKey) -> Option<bool> {
        let channel = self.subscriptions.find_channel(key.log)?;
        if channel.find_fetched_message(view).is_some() {
            return Some(true);
        }
        let answer = Supply::open(view, channel, key.replica)?.scan_pending(ScanKind::CatchUp, false, &mut false)?;
        let (rooms, pending) = (channel.get_filter(view, key.replica)?, &channel.subscriptions[key.replica].pending);
        if pending.find_range(answer.sequences.start)?.end != OPEN_END {
            return Some(true);
        }
        // A message may follow a header or a filtered range.
        let mut start = answer.sequences.end - 1;
        while let stored = view.read_messages(key.log, start..OPEN_END, SCAN_BATCH)
            && let Some(last) = stored.last()
        {
            if stored
                .iter()
                .any(|message| is_awaited(message) && rooms.matches(message) && channel.is_unsent(message.id.sequence))
            {
                return Some(true);
            }
            start = last.id.sequence + 1;
        }
        Some(false)
    }

    fn describe_scans(&mut self, view: &View) -> MailboxContent {
        let counters = &view.links[self.session.link].counters;
        let scan_count = self.subscriptions.scans.iter().map(|scans| scans.len() as u64).sum();
        let counts = [counters.sent_frames + counters.received_frames, scan_count];
        let is_current =
            |&(_, time, old_counts): &_| old_counts == counts && view.now.get_seconds_since(time) < SCAN_CACHE_S;
        if let Some((content, ..)) = self.mailbox.scanned_content.filter(is_current) {
            return content;
        }
        let has_urgent_message = self.subscriptions.find_urgent_answer(view).is_some();
        let keys = self.subscriptions.scans[..ScanKind::Urgent as usize].iter().flatten();
        let mut results = keys.filter_map(|&key| self.examine_scan(view, key)).peekable();
        let (has_answer, has_batched_content) = (results.peek().is_some(), results.any(|is_awaited| is_awaited));
        let content = MailboxContent { has_urgent_message, has_answer, has_batched_content, ..Default::default() };
        self.mailbox.scanned_content = Some((content, view.now, counts));
        content
    }
}

impl Replicator {
    pub fn describe_content(&mut self, view: &View, link: LinkId) -> MailboxContent {
        let Some(peer) = self.peers.get_mut(&link) else { return MailboxContent::default() };
        let (mut content, mut bit_count) = (peer.describe_scans(view), FRAME_HEADER_BITS);
        for (message, unsent_bits) in peer.scheduler.list_sendable_messages(view, &peer.subscriptions) {
            content.has_answer = true;
            // The trial of a changed link times out sooner than a batch.
            content.has_urgent_message |=
                message.priority == Priority::Urgent || message.kind == MessageKind::PATH_CHECK;
            content.has_batched_content |= is_awaited(message);
            bit_count += unsent_bits;
        }
        content.fills_frame = bit_count >= 8 * view.links[link].path.get_max_frame_bytes();
        content.needs_acknowledgement = !view.links.is_processed(link, peer.subscriptions.want_position);
        content
    }

    /// Call it before a frame for `link` is built.
    pub fn name_expected_logs(&mut self, view: &View, link: LinkId) {
        let content = self.describe_content(view, link);
        let Some(peer) = self.peers.get_mut(&link).filter(|_| !content.has_urgent_message) else { return };
        let limit = match peer.mailbox.named_at.map(|time| view.now.get_seconds_since(time)) {
            None => MAX_FIRST_NAMES,
            Some(NAME_INTERVAL_S..) if content.has_batched_content => MAX_LATER_NAMES,
            Some(_) => return,
        };
        let get_weight = |&log: &LogIndex| {
            let (tree, origin) = (view.get_tree(log, 0), view.logs[log].id.origin);
            let is_expected = view.logs[log].needs_announcement()
                && !peer.session.has_name(log)
                && peer.expects_messages(view, log, view.forest.get_child_rooms(tree, link)?);
            // Floats that are not negative have the same order as their bits.
            is_expected.then(|| (view.forest.estimate_origin_weight(tree, link, origin).to_bits(), log))
        };
        let mut logs = Vec::from_iter(peer.mailbox.examined_ends.keys().filter_map(get_weight));
        logs.sort_unstable();
        let mut logs = Vec::from_iter(logs.into_iter().rev().take(limit).map(|(_, log)| log));
        // A `Subscribe` codes the consecutive names of one tree as a run.
        logs.sort_unstable_by_key(|&log| (view.get_tree(log, 0), view.logs[log].id));
        if !logs.is_empty() || peer.mailbox.named_at.is_none() && !peer.mailbox.examined_ends.is_empty() {
            peer.mailbox.named_at = Some(view.now);
        }
        logs.into_iter().for_each(|log| peer.name_chain(view, log));
    }
}
