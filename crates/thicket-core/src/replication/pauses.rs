//! Gives urgent catch-up priority across the links of one shared modem.
//!
//! Each supplier sends its own urgent messages first, but cannot see the others' queues. The one that finishes first would
//! fill the receiver's modem with normal catch-up. So the receiver pauses that while any supplier has an urgent backlog.

use std::collections::{BTreeMap, BTreeSet};

use super::peer::Peers;
use super::session::ReceivedAnswer;
use super::tuning::{MIN_URGENT_RUN_LENGTH, URGENT_BACKLOG_TIMEOUT_S};
use super::view::View;
use crate::message::{LinkId, Priority};
use crate::time::Instant;
use crate::wire::control::LogRecord;

#[derive(Default)]
pub struct Pauses {
    /// The links whose last catch-up was a run of urgent messages, each with the arrival time of that frame.
    urgent_links: BTreeMap<LinkId, Instant>,
    paused_links: BTreeSet<LinkId>,
}

fn get_modem(view: &View, link: LinkId) -> Option<usize> {
    view.config.links[link.0].modem
}

impl Pauses {
    pub fn end_session(&mut self, link: LinkId) {
        self.urgent_links.remove(&link);
        self.paused_links.remove(&link);
    }

    /// Examines the `answers` of one frame from `link`, and pauses that link if they compete with an urgent backlog.
    pub fn record_frame(&mut self, view: &View, peers: &mut Peers, link: LinkId, answers: &[ReceivedAnswer]) {
        if get_modem(view, link).is_none() {
            return;
        }
        let catch_up = answers.iter().filter(|answer| !answer.is_live).filter_map(|answer| answer.message.as_ref());
        if catch_up.clone().any(|message| message.priority == Priority::Normal) {
            self.urgent_links.remove(&link);
            if self.has_urgent_backlog(view, link) && self.paused_links.insert(link) {
                send_pause(peers, link, true);
            }
        } else if catch_up.count() >= MIN_URGENT_RUN_LENGTH {
            self.urgent_links.insert(link, view.now);
        }
    }

    /// Resumes the links on each modem whose urgent backlog has ended.
    pub fn resume_links(&mut self, view: &View, peers: &mut Peers) {
        self.urgent_links.retain(|_, arrived_at| view.now.get_seconds_since(*arrived_at) < URGENT_BACKLOG_TIMEOUT_S);
        while let Some(&link) = self.paused_links.iter().find(|&&link| !self.has_urgent_backlog(view, link)) {
            self.paused_links.remove(&link);
            send_pause(peers, link, false);
        }
    }

    /// Returns whether an urgent backlog is arriving on the modem of `link`.
    fn has_urgent_backlog(&self, view: &View, link: LinkId) -> bool {
        self.urgent_links.keys().any(|&other| get_modem(view, other) == get_modem(view, link))
    }
}

fn send_pause(peers: &mut Peers, link: LinkId, is_paused: bool) {
    peers.get_mut(&link).into_iter().for_each(|peer| peer.session.send_record(LogRecord::Pause { is_paused }));
}
