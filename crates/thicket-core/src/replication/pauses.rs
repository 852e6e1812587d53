//! Divides a shared modem among the links that bring catch-up, the urgent part first.
//!
//! Only the receiver sees all its suppliers. On their own they overrun its modem, and its queue then delays their corrections
//! by a minute. So a camp that has just returned tells them how many they are. Every receiver pauses normal catch-up while any
//! supplier has an urgent backlog.

use std::collections::BTreeMap;

use super::peer::Peers;
use super::session::ReceivedAnswer;
use super::tuning::*;
use super::view::View;
use crate::message::{LinkId, Priority};
use crate::time::Instant;
use crate::wire::control::LogRecord;

#[derive(Default)]
struct Supplier {
    /// Unless it is paused, its catch-up is taken to have ended at this time.
    active_until: Instant,
    /// The same for its urgent backlog.
    urgent_until: Instant,
    is_paused: bool,
    /// The fields of the last `Pause` that it was sent.
    is_pause_sent: bool,
    sent_count: u32,
}

impl Supplier {
    /// Returns a `Pause` unless the last one had the same `is_paused` and about the same `supplier_count`.
    fn poll_pause(&mut self, supplier_count: u32) -> Option<LogRecord> {
        let tolerance = SUPPLIER_COUNT_TOLERANCE * f64::from(supplier_count.min(self.sent_count));
        if self.is_paused == self.is_pause_sent && f64::from(supplier_count.abs_diff(self.sent_count)) <= tolerance {
            return None;
        }
        (self.is_pause_sent, self.sent_count) = (self.is_paused, supplier_count);
        Some(LogRecord::Pause { is_paused: self.is_paused, supplier_count })
    }
}

#[derive(Default)]
pub struct Pauses(BTreeMap<LinkId, Supplier>);

fn get_modem(view: &View, link: LinkId) -> Option<usize> {
    view.config.links[link.0].modem
}

impl Pauses {
    pub fn end_session(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    /// Examines the `answers` of one frame from `link`, and pauses that link if they compete with an urgent backlog.
    pub fn record_frame(&mut self, view: &View, link: LinkId, answers: &[ReceivedAnswer]) {
        let catch_up = answers.iter().filter(|answer| !answer.is_live).filter_map(|answer| answer.message.as_ref());
        let message_count = catch_up.clone().count();
        let min_message_count = if self.0.contains_key(&link) { 1 } else { MIN_URGENT_RUN_LENGTH };
        if get_modem(view, link).is_none() || message_count < min_message_count {
            return;
        }
        let has_other_urgent_backlog =
            self.list_suppliers(view, link).any(|(other, supplier)| other != link && view.now < supplier.urgent_until);
        let supplier = self.0.entry(link).or_default();
        if message_count >= MIN_URGENT_RUN_LENGTH {
            supplier.active_until = view.now.add_seconds(SUPPLIER_TIMEOUT_S);
            supplier.is_paused = false;
            supplier.urgent_until = view.now.add_seconds(URGENT_BACKLOG_TIMEOUT_S);
        }
        if catch_up.clone().any(|message| message.priority == Priority::Normal) {
            (supplier.urgent_until, supplier.is_paused) = (view.now, has_other_urgent_backlog);
        }
    }

    /// Iterates over the suppliers on the modem of `link`.
    fn list_suppliers(&self, view: &View, link: LinkId) -> impl Iterator<Item = (LinkId, &Supplier)> {
        let suppliers = self.0.iter().map(|(&other, supplier)| (other, supplier));
        suppliers.filter(move |&(other, _)| get_modem(view, other) == get_modem(view, link))
    }

    /// Resumes the links on each modem whose urgent backlog has ended, and sends the counts that have changed.
    pub fn resume_links(&mut self, view: &View, peers: &mut Peers) {
        self.0.retain(|_, supplier| supplier.is_paused || supplier.is_pause_sent || view.now < supplier.active_until);
        let links = Vec::from_iter(self.0.keys().copied());
        for &link in &links {
            if self.0[&link].is_paused
                && self.list_suppliers(view, link).all(|(_, other)| view.now >= other.urgent_until)
            {
                let supplier = self.0.entry(link).or_default();
                (supplier.is_paused, supplier.active_until) = (false, view.now.add_seconds(SUPPLIER_TIMEOUT_S));
            }
        }
        for link in links {
            let active_count = self.list_suppliers(view, link).filter(|(_, other)| !other.is_paused).count() as u32;
            let supplier = self.0.entry(link).or_default();
            // A relay's suppliers have unequal live traffic, which equal shares would delay.
            let supplier_count = if view.forest.is_kept_as_leaf() && !supplier.is_paused { active_count } else { 0 };
            if let Some(peer) = peers.get_mut(&link)
                && let Some(record) = supplier.poll_pause(supplier_count)
            {
                peer.session.send_record(record);
            }
        }
    }
}
