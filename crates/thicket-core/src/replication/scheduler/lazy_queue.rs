//! The announcements, and the answers to pulls, that wait for one link.

use std::collections::VecDeque;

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
}

impl Announcement {
    /// Returns whether it answers a `Watch`. Any other saves a message or releases many receivers, and so goes first.
    pub fn is_watched(&self) -> bool {
        matches!(self.kind, AnnouncementKind::Watched | AnnouncementKind::Relayed)
    }
}

/// An entry of the peer's `Pull`.
#[derive(Clone, Copy)]
pub struct PullAnswer {
    pub number: u32,
    /// The log and the sequence number, or `None` if the pull's check has failed.
    pub target: Option<(LogIndex, u32)>,
    pub lacking_count: u32,
    pub pulled_at: Instant,
    pub is_resend: bool,
}

#[derive(Default)]
pub struct LazyQueue {
    /// Each with the time at which it needs a frame of its own.
    pub(super) announcements: VecDeque<(Announcement, Instant)>,
    pub(super) answers: VecDeque<PullAnswer>,
    /// The earliest time at which an announcement needs a frame.
    announce_at: Option<Instant>,
    /// Set while the peer has not been heard for longer than usual. Announcements wait meanwhile.
    pub is_overdue: bool,
    /// When the peer last sent a `Watch`.
    pub watched_at: Option<Instant>,
}

impl LazyQueue {
    pub fn enqueue_announcement(&mut self, view: &View, link: LinkId, announcement: Announcement) {
        let path = &view.links[link].path;
        let frame_s = path.get_empty_frame_bits() / path.get_sustained_bps();
        let delay_s = if announcement.kind == AnnouncementKind::Detour {
            0.0
        } else {
            tune!(BATCH_FRAMES, 2.0) * frame_s + tune!(BATCH_S, 0.5)
        };
        self.announcements.drain(..(self.announcements.len() + 1).saturating_sub(MAX_QUEUED_ANNOUNCEMENTS));
        self.announcements.push_back((announcement, view.now.add_seconds(delay_s)));
        self.update_announcement_time();
    }

    pub fn enqueue_answer(&mut self, answer: PullAnswer) {
        self.answers.push_back(answer);
    }

    pub fn count_answers(&self) -> usize {
        self.answers.len()
    }

    /// Drops the answers to a `Watch` outside the bit set `trees`.
    pub fn retain_watched_trees(&mut self, view: &View, trees: u32) {
        self.announcements.retain(|(queued, _)| !queued.is_watched() || trees >> view.get_tree(queued.log, 0) & 1 == 1);
        self.update_announcement_time();
    }

    pub(super) fn update_announcement_time(&mut self) {
        self.announce_at = self.announcements.iter().map(|&(_, due_at)| due_at).min();
    }

    /// Returns since when, or from when, the queue needs a frame.
    pub fn get_due_time(&self) -> Option<Instant> {
        let answer_at = self.answers.front().map(|answer| answer.pulled_at);
        self.announce_at.filter(|_| !self.is_overdue).into_iter().chain(answer_at).min()
    }

    /// Returns whether the items on this link state the destinations of the numbers that they skip. Only a peer that has
    /// neighbours with stalled paths has a use for them.
    pub(super) fn describes_skipped(&self, now: Instant) -> bool {
        tune!(DESCRIBE, 0.0) > 0.0
            || self.watched_at.is_some_and(|time| now.get_seconds_since(time) < tune!(DESCRIPTION_TIMEOUT_S, 1800.0))
    }
}
