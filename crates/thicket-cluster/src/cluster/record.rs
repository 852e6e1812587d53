//! What a host observes during a run, and the queue that orders it by time.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use thicket_core::Status;

use super::ClusterFigures;
use super::nets::NetEvent;
use thicket_sim::history::{Delivery, FrameEvent, FrameRecord, HistoryEvent};
use thicket_sim::link_model::{LinkCounters, NetCounters};
use thicket_sim::recorder::{HintOutcome, Recorder};
use thicket_sim::scenario::{Media, Medium, Scenario};

/// Far beyond any run, and low enough that adding an interval cannot overflow.
pub(super) const MAX_TIME_US: u64 = 1 << 60;
/// More than both ends of a link can have in flight.
const MAX_UNMATCHED_OFFERS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    pub time_us: u64,
    pub event: Event,
}

/// The owned form of [`HistoryEvent`] and [`FrameEvent`], and the events of the host itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Event {
    Ack { node: usize, line: usize, message_id: String },
    Busy { node: usize, line: usize },
    Error { node: usize, line: usize },
    Deliver(ShownMessage),
    Held { node: usize, message_id: String },
    Shedding { node: usize, active: bool },
    HintDropped { node: usize, count: u64 },
    HintShown { node: usize },
    Fault { index: usize, node: Option<usize> },
    Offer { link: usize, from: usize, bytes: usize, fingerprint: u32 },
    Arrive { link: usize, to: usize, messages: Vec<String>, fingerprint: u32, is_accepted: bool, is_late: bool },
    Net(NetEvent),
    Host(HostEvent),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ShownMessage {
    pub node: usize,
    pub message_id: String,
    pub origin: usize,
    pub room: usize,
    pub user: String,
    pub body_crc32: u32,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub recovered: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub history: bool,
    /// Resumes the node's event stream after this message.
    pub cursor: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum HostEvent {
    /// The host was running, and its records are complete up to this time.
    Alive,
    /// Datagrams from another host stopped or resumed at `since_us`, which is before the detection.
    Reachability {
        host: usize,
        is_reachable: bool,
        since_us: u64,
    },
    Totals(Box<Totals>),
    /// The final status of a running node.
    Status {
        node: usize,
        status: Box<Status>,
    },
    /// The host stopped its nodes after the end of the workload.
    Finished,
}

/// Totals since the host's command started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Totals {
    pub figures: ClusterFigures,
    /// (link, direction, counters) for each used direction whose receiver is on this host.
    pub link_counters: Vec<(usize, usize, LinkCounters)>,
    /// (net, counters) for each net whose stations are on this host.
    pub net_counters: Vec<(usize, NetCounters)>,
}

/// The recent offers of each link that have not arrived, newest first: the sender, the fingerprint and the time.
#[derive(Default)]
pub(super) struct OfferTimes(BTreeMap<usize, VecDeque<(usize, u32, u64)>>);

impl OfferTimes {
    fn record_offer(&mut self, link: usize, from: usize, fingerprint: u32, time_us: u64) {
        let offers = self.0.entry(link).or_default();
        offers.truncate(MAX_UNMATCHED_OFFERS - 1);
        offers.push_front((from, fingerprint, time_us));
    }

    fn take_offer_time(&mut self, link: usize, to: usize, fingerprint: u32) -> Option<u64> {
        let offers = self.0.get_mut(&link)?;
        let index = offers.iter().position(|&(from, other, _)| from != to && other == fingerprint)?;
        offers.remove(index).map(|(.., time_us)| time_us)
    }
}

impl Record {
    /// Checks that a record from a file refers only to what `scenario` has, and that its numbers are in range.
    pub fn validate(&self, scenario: &Scenario, media: &Media) -> Result<()> {
        let check_node = |node: &usize| check_below("node", *node, scenario.nodes.len());
        let check_link_end = |link: usize, node: &usize| {
            check_below("link", link, scenario.links.len())?;
            ensure!(scenario.links[link].get_ends().contains(node), "node {node} is not an end of link {link}");
            Ok(())
        };
        check_below("time_us", self.time_us, MAX_TIME_US)?;
        match &self.event {
            Event::Ack { node, line, .. } | Event::Busy { node, line } | Event::Error { node, line } => {
                check_node(node).and(check_below("line", *line, scenario.workload.len()))
            }
            Event::Deliver(ShownMessage { node, origin, room, .. }) => {
                check_node(node).and(check_node(origin)).and(check_below("room", *room, scenario.rooms.len()))
            }
            Event::HintDropped { node, count } => check_node(node).and(check_below("count", *count, u32::MAX.into())),
            Event::Held { node, .. } | Event::Shedding { node, .. } | Event::HintShown { node } => check_node(node),
            Event::Host(HostEvent::Status { node, status }) => {
                check_node(node).and(check_tree_links(scenario, *node, status))
            }
            Event::Fault { index, node } => {
                check_below("index", *index, scenario.faults.len()).and(node.iter().try_for_each(check_node))
            }
            Event::Offer { link, from, bytes, .. } => {
                check_link_end(*link, from).and(check_below("bytes", *bytes, u32::MAX as usize))
            }
            Event::Arrive { link, to, .. } => check_link_end(*link, to),
            Event::Net(event) => event.validate(scenario, media),
            Event::Host(HostEvent::Reachability { since_us, .. }) => check_below("since_us", *since_us, MAX_TIME_US),
            Event::Host(HostEvent::Totals(totals)) => {
                totals.net_counters.iter().try_for_each(|(net, _)| check_below("net", *net, scenario.nets.len()))?;
                totals.link_counters.iter().try_for_each(|&(link, direction, _)| {
                    check_below("link", link, scenario.links.len()).and(check_below("direction", direction, 2))
                })
            }
            Event::Host(HostEvent::Alive | HostEvent::Finished) => Ok(()),
        }
    }

    /// Passes the record to the checker and the result files. Ignores a [`HostEvent`] or a [`NetEvent`].
    pub fn write_to(&self, recorder: &mut Recorder, offers: &mut OfferTimes) {
        let time_us = self.time_us;
        let event = match self.event {
            Event::Ack { node, line, ref message_id } => HistoryEvent::Ack { node, line, message_id },
            Event::Busy { node, line } => HistoryEvent::Busy { node, line },
            Event::Error { node, line } => HistoryEvent::Error { node, line },
            Event::Deliver(ShownMessage {
                node,
                ref message_id,
                origin,
                room,
                ref user,
                body_crc32,
                recovered,
                history,
                ..
            }) => {
                HistoryEvent::Deliver(Delivery { node, message_id, origin, room, user, body_crc32, recovered, history })
            }
            Event::Held { node, ref message_id } => HistoryEvent::Held { node, message_id },
            Event::Shedding { node, active } => HistoryEvent::Shedding { node, active },
            Event::Fault { index, node } => HistoryEvent::Fault { index, node },
            Event::HintDropped { node, count } => {
                return recorder.record_hints(time_us, node, HintOutcome::Dropped, count);
            }
            Event::HintShown { node } => return recorder.record_hints(time_us, node, HintOutcome::Shown, 1),
            Event::Offer { link, from, bytes, fingerprint } => {
                offers.record_offer(link, from, fingerprint, time_us);
                return recorder.record_frame(&FrameRecord {
                    time_us,
                    event: FrameEvent::Offer { medium: Medium::Link(link), from, bytes, mode: 0, unasked: &[] },
                });
            }
            Event::Arrive { link, to, ref messages, fingerprint, is_accepted, is_late } => {
                let offered_us = offers.take_offer_time(link, to, fingerprint);
                // The emulator's copies and corrupted frames match no offer.
                if offered_us.is_none() && !is_accepted {
                    return;
                }
                let messages: Vec<_> = messages.iter().map(String::as_str).collect();
                let event = FrameEvent::Arrive { link, to, messages: &messages, offered_us, is_late };
                return recorder.record_frame(&FrameRecord { time_us, event });
            }
            Event::Host(_) | Event::Net(_) => return,
        };
        recorder.record_history(time_us, event);
    }
}

/// Checks that the parents and children in `status` are indexes in the links of `node`.
fn check_tree_links(scenario: &Scenario, node: usize, status: &Status) -> Result<()> {
    let link_count = scenario.links.iter().filter(|link| link.get_ends().contains(&node)).count();
    for (index, tree) in status.trees.iter().enumerate() {
        for link in tree.parent.iter().chain(&tree.children) {
            check_below(&format!("a link index in trees[{index}] of node {node}"), link.0, link_count)?;
        }
    }
    Ok(())
}

pub(super) fn check_below<T: PartialOrd + std::fmt::Display>(field: &str, value: T, limit: T) -> Result<()> {
    ensure!(value < limit, "{field} is {value}, but must be less than {limit}");
    Ok(())
}

/// Sorts the records of the clients, the emulator and the nodes' traces, which are collected at different times.
#[derive(Default)]
pub(super) struct RecordQueue {
    /// By time, and then by order of insertion.
    events: BTreeMap<(u64, u64), Event>,
    inserted_count: u64,
    last_released_us: u64,
}

impl RecordQueue {
    pub fn push_event(&mut self, time_us: u64, event: Event) {
        self.events.insert((time_us, self.inserted_count), event);
        self.inserted_count += 1;
    }

    /// Returns the earliest record up to `limit_us`. A record that was pushed too late takes its predecessor's time.
    pub fn pop_record(&mut self, limit_us: u64) -> Option<Record> {
        let ((time_us, _), event) = self.events.first_entry().filter(|entry| entry.key().0 <= limit_us)?.remove_entry();
        self.last_released_us = self.last_released_us.max(time_us);
        Some(Record { time_us: self.last_released_us, event })
    }
}
