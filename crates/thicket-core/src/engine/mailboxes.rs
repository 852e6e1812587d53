//! Tells each [mailbox link](crate::config::Mailbox) what waits for it, and keeps the reports of state until it sends a frame anyway.

use std::collections::BTreeSet;
use std::mem::discriminant;

use super::{Engine, Transmit};
use crate::link::MailboxContent;
use crate::message::{LinkId, Message, MessageKind, Priority};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::control::Record;
use crate::wire::health::{HealthRecord, UnreachableReport};

/// The reports of `health` for one session.
#[derive(Default)]
pub struct HeldReports {
    /// At most one of each kind.
    unsent: Vec<HealthRecord>,
    /// The last sent ones that tell the peer that it is behind.
    sent_delays: Vec<HealthRecord>,
}

fn reports_delay(record: &HealthRecord) -> bool {
    match record {
        HealthRecord::Lag(lag) => *lag != Default::default(),
        HealthRecord::Backlog(backlog) => backlog.count_total() > 0,
        HealthRecord::Delays(delays) => !delays.is_empty(),
        _ => false,
    }
}

fn has_same_kind(first: &HealthRecord, second: &HealthRecord) -> bool {
    discriminant(first) == discriminant(second)
}

impl HeldReports {
    pub fn add_report(&mut self, record: HealthRecord) {
        let Some(held) = self.unsent.iter_mut().find(|held| has_same_kind(held, &record)) else {
            return self.unsent.push(record);
        };
        match (held, record) {
            (
                HealthRecord::Unreachable(UnreachableReport::All(servers) | UnreachableReport::Changes(servers)),
                HealthRecord::Unreachable(UnreachableReport::Changes(changes)),
            ) => *servers = Vec::from_iter(&BTreeSet::from_iter(servers.drain(..)) ^ &BTreeSet::from_iter(changes)),
            (held, record) => *held = record,
        }
    }

    /// Returns whether the peer would go on showing a delay that has ended.
    fn has_withdrawal(&self) -> bool {
        let mut withdrawals = self.unsent.iter().filter(|record| !reports_delay(record));
        withdrawals.any(|record| self.sent_delays.iter().any(|sent| has_same_kind(sent, record)))
    }

    fn take_reports(&mut self) -> Vec<HealthRecord> {
        self.sent_delays.retain(|sent| !self.unsent.iter().any(|record| has_same_kind(sent, record)));
        self.sent_delays.extend(self.unsent.iter().filter(|record| reports_delay(record)).cloned());
        std::mem::take(&mut self.unsent)
    }
}

impl Engine {
    pub(super) fn review_mailboxes(&mut self, now: Instant, store: &mut Store) {
        for link in Vec::from_iter(self.links.list_mailboxes()) {
            let content = self.call_replicator(now, store, |replicator, view| replicator.describe_content(view, link));
            let is_waiting = !self.start_recovery.is_finished() || self.awaits_backlog_report(now);
            let content = MailboxContent {
                has_batched_content: content.has_batched_content
                    || self.held_reports.get(&link).is_some_and(HeldReports::has_withdrawal),
                needs_acknowledgement: content.needs_acknowledgement && is_waiting,
                is_relay: self.config.links.len() + self.config.nets.len() > 1,
                ..content
            };
            self.links[link].mailbox.needs_session |= self.admission.backlog.has_urgent_messages();
            let was_reachable = self.links[link].is_reachable();
            self.links.review_mailbox(now, link, content, self.config.server > self.config.links[link.0].peer);
            if self.links[link].is_reachable() != was_reachable {
                self.report_silence(now, link);
            }
        }
    }

    /// Without a session, no request queues an urgent `message` for a link, so the link has to learn of it here.
    pub(super) fn request_mailbox_sessions(&mut self, message: &Message) {
        if message.priority != Priority::Urgent && message.kind != MessageKind::PATH_CHECK {
            return;
        }
        let founders =
            message.room.get_configured_index().and_then(|index| self.config.federation.get_rooms().get(index));
        let recipients = Some(&message.addressing.recipients).filter(|recipients| !recipients.is_empty()).or(founders);
        for link in Vec::from_iter(self.links.list_mailboxes()) {
            self.links[link].mailbox.needs_session |=
                recipients.is_none_or(|recipients| recipients.contains(&self.config.links[link.0].peer));
        }
    }

    pub(super) fn get_mailbox_timeout(&self) -> Instant {
        self.links.list_mailboxes().map(|link| self.links[link].mailbox.send_at).min().unwrap_or(Instant::NEVER)
    }

    pub(super) fn poll_mailbox_transmit(&mut self, now: Instant, store: &mut Store) -> Option<Transmit> {
        let link = self.links.list_mailboxes().find(|&link| self.links[link].mailbox.send_at <= now)?;
        if !self.end_failed_session(now, link) && self.forest.has_neighbor(link) {
            self.forest.advertise_held_roots(link);
            self.update_trees(now, store);
            self.call_replicator(now, store, |replicator, view| replicator.name_expected_logs(view, link));
            for (kind, body) in
                self.held_reports.entry(link).or_default().take_reports().iter().map(HealthRecord::encode)
            {
                self.links.enqueue_record(link, Record::Optional { kind, body });
            }
        }
        let transmit = self.build_transmit(now, store, link);
        self.review_mailboxes(now, store);
        transmit
    }

    /// Returns whether `datagram` was a report of the device of `link`.
    pub(super) fn handle_mailbox_input(&mut self, now: Instant, link: LinkId, datagram: &[u8]) -> bool {
        let report = crate::config::MailboxReport::decode(datagram).filter(|_| self.links[link].is_mailbox());
        report.inspect(|&report| self.links[link].handle_mailbox_report(now, report)).is_some()
    }
}
