//! The announcements, and the answers to pulls, that wait for one link.

use std::collections::VecDeque;
use std::ops::Range;

use crate::log::LogIndex;
use crate::message::LinkId;
use crate::replication::tuning::*;
use crate::replication::view::View;
use crate::time::Instant;
use crate::wire::destination::Destination;
use crate::wire::lazy::AnnouncementKind;

#[derive(Clone, Copy)]
pub struct Announcement {
    pub kind: AnnouncementKind,
    pub log: LogIndex,
    pub sequence: u32,
    pub destination: Destination,
    pub is_urgent: bool,
}

/// An entry of the peer's `Pull`.
#[derive(Clone, Copy)]
pub struct PullAnswer {
    pub number: u32,
    /// The log and the sequence number, or `None` to decline.
    pub target: Option<(LogIndex, u32)>,
    pub lacking_count: u32,
    pub pulled_at: Instant,
    /// Whether it goes ahead of the link's own live messages: an urgent message, a detour or a resend.
    pub is_urgent: bool,
    pub is_resend: bool,
}

#[derive(Default)]
pub struct LazyQueue {
    /// Each with the time at which it needs a frame of its own.
    pub(super) announcements: VecDeque<(Announcement, Instant)>,
    pub(super) answers: VecDeque<PullAnswer>,
    /// The answers to pulls of messages that this node is pulling itself.
    pub waiting_answers: Vec<PullAnswer>,
    /// The earliest time in `announcements`.
    announce_at: Option<Instant>,
    /// Set while the peer has not been heard for longer than usual. Announcements wait meanwhile.
    pub is_overdue: bool,
}

impl LazyQueue {
    pub fn enqueue_announcement(&mut self, view: &View, link: LinkId, announcement: Announcement) {
        let path = &view.links[link].path;
        let batching_s =
            ANNOUNCEMENT_DELAY_S + ANNOUNCEMENT_DELAY_FRAMES * path.get_empty_frame_bits() / path.get_sustained_bps();
        let delay_s = if announcement.kind == AnnouncementKind::Detour { 0.0 } else { batching_s };
        let index =
            self.announcements.iter().take_while(|(queued, _)| queued.is_urgent || !announcement.is_urgent).count();
        self.announcements.insert(index, (announcement, view.now.add_seconds(delay_s)));
        self.announcements.truncate(MAX_QUEUED_ANNOUNCEMENTS);
        self.update_announcement_time();
    }

    pub fn enqueue_answer(&mut self, answer: PullAnswer) {
        let index = self.answers.iter().take_while(|queued| queued.is_urgent || !answer.is_urgent).count();
        self.answers.insert(index, answer);
    }

    pub fn count_answers(&self) -> usize {
        self.answers.len() + self.waiting_answers.len()
    }

    /// Iterates over the sequence numbers of `log` whose pulls have no answer yet. The link must not forget that one has crossed it.
    pub fn list_pulled(&self, log: LogIndex) -> impl Iterator<Item = Range<u32>> {
        let targets = self.answers.iter().chain(&self.waiting_answers).filter_map(|answer| answer.target);
        targets.filter(move |target| target.0 == log).map(|(_, sequence)| sequence..sequence + 1)
    }

    /// Drops the answers to a `Watch` outside the bit set `trees`.
    pub fn retain_watched_trees(&mut self, view: &View, trees: u32) {
        self.announcements.retain(|(queued, _)| {
            queued.kind != AnnouncementKind::Watched || trees >> view.get_tree(queued.log, 0) & 1 == 1
        });
        self.update_announcement_time();
    }

    /// Drops the answer to a `Watch` for a message that the peer has announced itself.
    pub fn remove_watched_message(&mut self, log: LogIndex, sequence: u32) {
        self.announcements.retain(|(queued, _)| {
            (queued.kind, queued.log, queued.sequence) != (AnnouncementKind::Watched, log, sequence)
        });
        self.update_announcement_time();
    }

    pub(super) fn update_announcement_time(&mut self) {
        self.announce_at = self.announcements.iter().map(|&(_, due_at)| due_at).min();
    }

    /// Returns since when, or from when, the queue needs a frame.
    pub fn get_due_time(&self) -> Option<Instant> {
        self.answers.front().map(|answer| answer.pulled_at).or(self.announce_at.filter(|_| !self.is_overdue))
    }
}
