//! Substitutes for the records that a failed host lost, without which the checkers would report false violations.
//!
//! A placeholder is inserted only where an outage explains the missing record, and never for an `ack` or a `deliver`.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::failures::{HostFailure, HostFailureKind, LogSummary};
use crate::cluster::assignment::HostAssignment;
use crate::cluster::nets::NetEvent;
use crate::cluster::record::{Event, Record};
use thicket_sim::scenario::{ActionKind, MICROSECONDS_PER_SECOND, Scenario};

/// A frame offered during an outage may arrive until this long after its end.
const MAX_TRANSIT_US: u64 = 120 * MICROSECONDS_PER_SECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlaceholderCounts {
    /// Sends without a recorded reply, which become `error`.
    pub replies: usize,
    /// Messages that a node showed without a recorded arrival.
    pub arrivals: usize,
    /// Frames that arrived without a recorded offer.
    pub offers: usize,
}

impl fmt::Display for PlaceholderCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} error replies, {} message arrivals, {} offers", self.replies, self.arrivals, self.offers)
    }
}

/// Finds the messages that a node displayed without an earlier arrival. Each host's records must be in order.
#[derive(Default)]
pub(super) struct ArrivalAudit {
    /// The nodes at which each message has arrived or been displayed, by message ID.
    receivers: FxHashMap<String, FxHashSet<usize>>,
    /// The workload line of each acknowledged message, by message ID.
    lines: FxHashMap<String, usize>,
    /// (time, node, message ID) of each display without an arrival.
    unexplained_displays: Vec<(u64, usize, String)>,
}

impl ArrivalAudit {
    pub fn observe_record(&mut self, record: &Record) {
        let (node, message_id) = match &record.event {
            Event::Deliver(message) if message.node != message.origin => (message.node, &message.message_id),
            Event::Held { node, message_id } => (*node, message_id),
            Event::Ack { line, message_id, .. } => {
                self.lines.insert(message_id.clone(), *line);
                return;
            }
            Event::Arrive { to, messages, .. } | Event::Net(NetEvent::Arrive { to, messages, .. }) => {
                for message_id in messages {
                    self.receivers.entry(message_id.clone()).or_default().insert(*to);
                }
                return;
            }
            _ => return,
        };
        if self.receivers.entry(message_id.clone()).or_default().insert(node) {
            self.unexplained_displays.push((record.time_us, node, message_id.clone()));
        }
    }
}

pub(super) struct Placeholders<'a> {
    scenario: &'a Scenario,
    failures: &'a [HostFailure],
    assignment: &'a HostAssignment,
    /// Offers minus arrivals, by (link, sender).
    in_flight_counts: FxHashMap<(usize, usize), u64>,
    pub counts: PlaceholderCounts,
}

impl<'a> Placeholders<'a> {
    pub fn new(scenario: &'a Scenario, failures: &'a [HostFailure], assignment: &'a HostAssignment) -> Self {
        let (in_flight_counts, counts) = Default::default();
        Self { scenario, failures, assignment, in_flight_counts, counts }
    }

    /// Returns an `error` for each unanswered send that was due during an outage of its host.
    pub fn list_missing_replies(&mut self, summaries: &[LogSummary]) -> Vec<Record> {
        let answered_lines: FxHashSet<_> = summaries.iter().flat_map(|summary| &summary.answered_lines).collect();
        let mut records = Vec::new();
        for (line, action) in self.scenario.get_actions().iter().enumerate() {
            if matches!(action.kind, ActionKind::Message { .. })
                && !answered_lines.contains(&line)
                && self.iter_outages(action.node).any(|outage| outage.contains(&action.at_us))
            {
                records.push(Record { time_us: action.at_us, event: Event::Error { node: action.node, line } });
            }
        }
        self.counts.replies = records.len();
        records
    }

    /// Returns one empty frame for each node and outage, which lists the messages that must have arrived during it.
    /// The checkers do not count an arrival during a `kill_node` fault as a crossing.
    pub fn list_missing_arrivals(&mut self, audit: &ArrivalAudit) -> Vec<Record> {
        let mut messages_by_outage: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (display_us, node, message_id) in &audit.unexplained_displays {
            let sent_us = audit.lines.get(message_id).map_or(0, |&line| self.scenario.workload[line].at_us);
            if let Some(outage) = self.iter_outages(*node).find(|outage| (sent_us..=*display_us).contains(&outage.end))
            {
                messages_by_outage.entry((outage.start, *node)).or_default().push(message_id.clone());
            }
        }
        let links_by_node = self.scenario.list_links_by_node();
        let (mut records, mut net_offers) = (Vec::new(), FxHashSet::default());
        for ((time_us, to), messages) in messages_by_outage {
            let find_net_link = || self.scenario.links.iter().position(|link| link.get_ends().contains(&to));
            let Some(link) = links_by_node[to].first().copied().or_else(find_net_link) else { continue };
            self.counts.arrivals += messages.len();
            let from = self.scenario.links[link].get_peer(to);
            let events = match self.scenario.find_net(&self.scenario.links[link]) {
                None => [
                    Some(Event::Offer { link, from, bytes: 0, fingerprint: 0 }),
                    Some(Event::Arrive { link, to, messages, fingerprint: 0, is_accepted: true, is_late: false }),
                ],
                // One frame serves all stations, since several at once could exceed the line rate.
                Some(net) => {
                    let fingerprint = from as u32;
                    let offer = Event::Net(NetEvent::Offer { net, from, bytes: 0, fingerprint });
                    let arrival = Event::Net(NetEvent::Arrive { net, to, messages, fingerprint });
                    [net_offers.insert((time_us, net, from)).then_some(offer), Some(arrival)]
                }
            };
            records.extend(events.into_iter().flatten().map(|event| Record { time_us, event }));
        }
        records
    }

    /// Must be called with every record in order. Returns an empty offer that must precede `record`, if it lacks one.
    pub fn find_missing_offer(&mut self, record: &Record) -> Option<Record> {
        let (link, from) = match record.event {
            Event::Offer { link, from, .. } => {
                *self.in_flight_counts.entry((link, from)).or_default() += 1;
                return None;
            }
            Event::Arrive { link, to, .. } => (link, self.scenario.links[link].get_peer(to)),
            _ => return None,
        };
        if let Some(count @ 1..) = self.in_flight_counts.get_mut(&(link, from)) {
            *count -= 1;
            return None;
        }
        let time_us = record.time_us;
        self.iter_outages(from)
            .find(|outage| (outage.start..outage.end.saturating_add(MAX_TRANSIT_US)).contains(&time_us))?;
        self.counts.offers += 1;
        Some(Record { time_us, event: Event::Offer { link, from, bytes: 0, fingerprint: 0 } })
    }

    fn iter_outages(&self, node: usize) -> impl Iterator<Item = &'a Range<u64>> + use<'a> {
        let host = self.assignment.get_host(node);
        let is_outage = move |failure: &&HostFailure| failure.host == host && failure.kind == HostFailureKind::Outage;
        self.failures.iter().filter(is_outage).map(|failure| &failure.interval_us)
    }
}
