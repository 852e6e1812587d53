//! The machine of one node. It reads nothing of another host, so hosts can run on different threads.

mod actions;
mod clock;
mod dialers;
mod rooms;
mod table;
mod tree_samples;

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};

pub(super) use clock::NodeClock;
pub(super) use rooms::{HostRooms, ScenarioRooms};
use rustc_hash::FxHashMap;
pub(super) use table::HostTable;
use thicket_core::dialing::Dialer;
use thicket_core::{
    Config, Event, Instant, LinkId, MailboxReport, MessageId, MessageKind, NetId, NetTransmit, Node, Transmit,
};
use tree_samples::TreeSampler;

use super::healthy_periods::HealthyPeriods;
use super::nets::StationLink;
use super::observer::{Observation, Reception};
use super::text::TextCache;
use super::{Disk, EventKey, EventSource};
use crate::checker::Fragment;
use crate::fault_schedule::NodeCondition;
use crate::link_model::{Arrival, ModemReport, ModemRequest};
use crate::scenario::{MICROSECONDS_PER_SECOND, Media, Medium, Scenario};

/// A node with more timeouts and transmissions than this in one second of virtual time is in a busy loop.
pub(super) const MAX_EVENTS_PER_SECOND: u32 = 50_000;

/// What all hosts share. A host writes an entry before any frame leaves that makes another host depend on it.
pub(super) struct Environment<'a> {
    pub scenario: &'a Scenario,
    pub media: Media,
    pub text: Arc<TextCache<'a>>,
    pub rooms: ScenarioRooms<'a>,
    pub healthy_periods: HealthyPeriods,
    /// For each message of the workload, the sequence number of its origin's previous one. Empty without healthy periods.
    pub previous_sequences: RwLock<FxHashMap<MessageId, u32>>,
}

pub(super) enum HostInput {
    Arrival(Arrival),
    /// A line of the workload.
    Action(usize),
}

pub(super) enum HostOutput {
    /// `link` is an index in the scenario's links. The last two fields are set only in a healthy period.
    LinkFrame {
        link: usize,
        transmit: Transmit,
        frame_interval_s: f64,
        is_peer_unresponsive: bool,
    },
    /// A frame on a link of the baseline that runs over a net.
    StationFrame(StationLink, Transmit),
    /// The first field is an index in the scenario's nets.
    NetFrame(usize, NetTransmit),
    /// `net` is an index in the scenario's nets.
    NetMode {
        net: usize,
        mode: usize,
    },
    /// `frequency` is an index in [`list_frequencies`](crate::link_model::list_frequencies).
    ModemRequest {
        frequency: usize,
        request: ModemRequest,
    },
    CallToken {
        link: usize,
        token: Vec<u8>,
    },
    Event(Event),
    Observation(Observation),
    /// The node has exceeded [`MAX_EVENTS_PER_SECOND`].
    BusyLoop,
}

impl HostOutput {
    /// Returns whether the event loop reads other nodes in order to process it.
    pub fn needs_other_nodes(&self) -> bool {
        matches!(self, Self::LinkFrame { is_peer_unresponsive: true, .. } | Self::Event(Event::GapDeclared(_)))
    }
}

pub(super) struct Host {
    pub index: usize,
    pub config: Config,
    /// The scenario's index of each entry of `config.links`.
    pub link_indexes: Vec<usize>,
    /// The scenario's index of each of the node's nets.
    pub net_indexes: Vec<usize>,
    /// The mode of the modem of each of those nets. A modem keeps it while the node is stopped.
    net_modes: Vec<usize>,
    /// With `has_links_on_nets`, the entries of `config.links` after those of `link_indexes`.
    pub station_links: Vec<StationLink>,
    pub clock: NodeClock,
    /// `None` while the node is stopped.
    pub node: Option<Node<Disk>>,
    /// The disk of a stopped node. A running node owns the contents.
    pub detached_disk: Disk,
    pub condition: NodeCondition,
    /// Datagrams that arrived during a pause.
    pub socket_buffer: Vec<Arrival>,
    /// The same for the reports of connected modems.
    pub modem_reports: Vec<ModemReport>,
    /// By frequency, as the following. Empty while the node is stopped.
    pub dialers: BTreeMap<usize, Dialer>,
    /// The scenario's link that had the last call.
    called_links: BTreeMap<usize, usize>,
    pub rooms: HostRooms,
    /// The time of the last input, which may be ahead of the simulator's.
    pub now_us: u64,
    /// The node's latest [`Node::poll_timeout`].
    pub timeout_us: u64,
    /// The inputs of the current window.
    pub inputs: Vec<(EventKey, HostInput)>,
    /// The outputs that the simulator has yet to process.
    pub outputs: Vec<HostOutput>,
    /// The sequence number of the last message of the workload.
    last_sequence: u32,
    /// A second of virtual time, and the number of timeouts and transmissions in it.
    activity: (u64, u32),
    trees: TreeSampler,
}

impl Host {
    /// Returns a stopped host without links or nets.
    pub fn new(index: usize, config: Config, clock: NodeClock, disk: Disk) -> Self {
        Self {
            index,
            config,
            link_indexes: Vec::new(),
            net_indexes: Vec::new(),
            net_modes: Vec::new(),
            station_links: Vec::new(),
            clock,
            node: None,
            detached_disk: disk,
            condition: NodeCondition::default(),
            socket_buffer: Vec::new(),
            modem_reports: Vec::new(),
            dialers: BTreeMap::new(),
            called_links: BTreeMap::new(),
            rooms: HostRooms::default(),
            now_us: 0,
            timeout_us: u64::MAX,
            inputs: Vec::new(),
            outputs: Vec::new(),
            last_sequence: 0,
            activity: (0, 0),
            trees: TreeSampler::default(),
        }
    }

    /// `link` is an index in the scenario's links.
    pub fn get_link_id(&self, link: usize) -> LinkId {
        LinkId(self.link_indexes.partition_point(|&index| index < link))
    }

    pub fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
        self.node.as_mut().map_or(&mut self.detached_disk, Node::get_storage_mut).now_us = now_us;
    }

    fn get_instant(&self) -> Instant {
        self.clock.get_instant(self.now_us)
    }

    /// Returns the next event that the host has scheduled for itself. Its time is `u64::MAX` if there is none.
    pub fn get_wakeup(&self) -> EventKey {
        let review = self.rooms.poll_timeout().map(|time_us| (time_us, EventSource::RoomReview));
        let (time_us, source) = review.into_iter().fold((self.timeout_us, EventSource::Timer), Ord::min);
        EventKey { time_us, source, rank: self.index as u64 }
    }

    /// Processes the event of [`Self::get_wakeup`].
    pub fn handle_wakeup(&mut self, environment: &Environment, source: EventSource) {
        if source == EventSource::RoomReview {
            return self.review_rooms(environment);
        }
        self.timeout_us = u64::MAX;
        if self.count_activity() {
            self.call_node(environment, Node::handle_timeout);
        }
    }

    /// Calls `operation` on the node, then commits and collects its output. Returns `None` if it is stopped or paused.
    pub fn call_node<Output>(
        &mut self,
        environment: &Environment,
        operation: impl FnOnce(&mut Node<Disk>, Instant) -> Output,
    ) -> Option<Output> {
        let now = self.get_instant();
        let output = operation(self.node.as_mut().filter(|_| !self.condition.is_paused)?, now);
        self.flush_node(environment);
        Some(output)
    }

    /// Passes a datagram to the node, if that is running.
    pub fn deliver_datagram(&mut self, environment: &Environment, mut arrival: Arrival) {
        let (now, link_id, datagram) = (self.get_instant(), self.get_link_id(arrival.link), arrival.datagram);
        arrival.datagram = Vec::new();
        if self.find_dialer(link_id).is_some_and(|dialer| dialer.handle_frame(&datagram) != Some(link_id)) {
            return self.flush_node(environment);
        }
        let Some(core) = &mut self.node else { return };
        if environment.scenario.links[arrival.link].mailbox.is_some() && MailboxReport::decode(&datagram).is_some() {
            core.handle_datagram(now, link_id, &datagram);
            return self.flush_node(environment);
        }
        let is_healthy = environment.healthy_periods.contains_time(self.now_us);
        let (mut fragments, mut changes, mut pulled_ids) = (Vec::new(), Vec::new(), Vec::new());
        let mut second_copies = Vec::new();
        let (ids, is_late) = match environment.media.get_medium(arrival.link) {
            Medium::Link(_) => {
                let late_count = core.count_late_frames(link_id);
                let ids = core.handle_datagram(now, link_id, &datagram);
                fragments.extend_from_slice(core.list_last_fragments(link_id));
                pulled_ids.extend_from_slice(core.list_last_pulled_ids(link_id));
                second_copies.extend(core.list_last_copy_ids(link_id).iter().filter(|_| is_healthy).map(|&id| {
                    let is_stored = |sequence| core.get_storage().contents.has_message(MessageId { sequence, ..id });
                    (id, (0..id.sequence).all(is_stored))
                }));
                changes.extend(core.get_storage_mut().inserted_changes.drain(..).filter(|_| is_healthy));
                let is_late = core.count_late_frames(link_id) > late_count;
                self.find_dialer(link_id)
                    .filter(|_| ids.is_some())
                    .into_iter()
                    .for_each(Dialer::record_authentic_frame);
                (Some(ids.unwrap_or_default()), is_late)
            }
            Medium::Net(net) => (self.handle_net_datagram(environment, net, arrival.from, &datagram), false),
        };
        let Arrival { link, to, offered_us, .. } = arrival;
        if is_healthy {
            let blocked_ids = ids.iter().flatten().filter(|&&id| !self.has_preceding_records(environment, id));
            let reception = Reception {
                arrival: arrival.clone(),
                datagram_bytes: datagram.len(),
                overflow_count: 0,
                changes,
                pulled_ids,
                second_copies,
                blocked_ids: blocked_ids.copied().collect(),
            };
            self.add_observation(Observation::Reception(Box::new(reception)));
        }
        // A copy made by `duplicate` yields messages only if the node dropped the original, which it then replaces.
        if let Some(ids) = ids.filter(|ids| !(arrival.is_duplicate && ids.is_empty())) {
            self.add_observation(Observation::Arrival { arrival, ids, is_late });
        }
        for (id, bytes, total_bytes) in fragments {
            self.add_observation(Observation::Fragment(Fragment { link, to, offered_us, id, bytes, total_bytes }));
        }
        self.flush_node(environment);
    }

    /// Returns the messages that the node decoded, or `None` if it dropped the datagram.
    fn handle_net_datagram(
        &mut self,
        environment: &Environment,
        net: usize,
        from: usize,
        datagram: &[u8],
    ) -> Option<Vec<MessageId>> {
        let now = self.get_instant();
        if self.station_links.is_empty() {
            let net_id = NetId(self.net_indexes.partition_point(|&index| index < net));
            return self.node.as_mut()?.handle_net_datagram(now, net_id, datagram);
        }
        let address = environment.media.nets[net].find_station(self.index)? as u8;
        let index = self.station_links.iter().position(|&link| link == StationLink { net, peer: from })?;
        self.node.as_mut()?.handle_datagram(
            now,
            LinkId(self.link_indexes.len() + index),
            datagram.strip_prefix(&[address])?,
        )
    }

    /// Returns whether the disk has the first record of the log of `id`, and those since the origin's previous message.
    fn has_preceding_records(&self, environment: &Environment, id: MessageId) -> bool {
        let previous = environment.previous_sequences.read().expect("no writer panics").get(&id).copied();
        let mut sequences =
            std::iter::once(0).chain(previous.map_or(id.sequence, |sequence| sequence + 1)..id.sequence);
        let disk = self.node.as_ref().map_or(&self.detached_disk, Node::get_storage);
        sequences.all(|sequence| disk.contents.has_message(MessageId { sequence, ..id }))
    }

    /// Commits the inputs of the node, and collects its datagrams, events and timeout.
    fn flush_node(&mut self, environment: &Environment) {
        let now = self.get_instant();
        let Some(core) = &mut self.node else { return };
        // After a failed commit the node rolls back and restarts by itself.
        let _ = core.commit(now);
        let period_start_us = environment.healthy_periods.find_start_us(self.now_us);
        if let Some(start_us) = period_start_us {
            let sample = self.trees.take_sample(self.now_us, start_us, &self.config, &self.link_indexes, core);
            self.add_observation(Observation::Trees { node: self.index, sample });
        }
        while let Some(core) = &mut self.node
            && let Some(transmit) = core.poll_transmit(now)
        {
            let is_healthy = period_start_us.is_some();
            self.outputs.push(match self.link_indexes.get(transmit.link.0) {
                Some(&link) => HostOutput::LinkFrame {
                    link,
                    frame_interval_s: if is_healthy { core.get_frame_interval_s(transmit.link) } else { 0.0 },
                    is_peer_unresponsive: is_healthy && core.is_peer_responsive(transmit.link) == Some(false),
                    transmit,
                },
                None => {
                    HostOutput::StationFrame(self.station_links[transmit.link.0 - self.link_indexes.len()], transmit)
                }
            });
            if !self.count_activity() {
                return;
            }
        }
        while let Some(transmit) = self.node.as_mut().and_then(|core| core.poll_net_transmit(now)) {
            self.update_net_modes();
            self.outputs.push(HostOutput::NetFrame(self.net_indexes[transmit.net.0], transmit));
            if !self.count_activity() {
                return;
            }
        }
        self.update_net_modes();
        while let Some(output) = self.poll_dialers(now) {
            self.outputs.push(output);
            if !self.count_activity() {
                return;
            }
        }
        while let Some(event) = self.node.as_mut().and_then(Node::poll_event) {
            if matches!(&event, Event::Shown(message, _) if message.kind == MessageKind::Directory) {
                self.rooms.schedule_review(self.now_us);
            }
            self.outputs.push(HostOutput::Event(event));
        }
        let timeout = self.node.as_ref().map_or(Instant::NEVER, Node::poll_timeout);
        let timeout = self.dialers.values().map(Dialer::poll_timeout).fold(timeout, Instant::min);
        self.timeout_us = self.clock.find_time_us(timeout).max(self.now_us);
    }

    fn update_net_modes(&mut self) {
        let Some(core) = &self.node else { return };
        self.net_modes.resize(self.config.nets.len(), 0);
        for (index, (&net, current)) in self.net_indexes.iter().zip(&mut self.net_modes).enumerate() {
            let mode = core.get_net_mode(NetId(index));
            if std::mem::replace(current, mode) != mode {
                self.outputs.push(HostOutput::NetMode { net, mode });
            }
        }
    }

    fn add_observation(&mut self, observation: Observation) {
        self.outputs.push(HostOutput::Observation(observation));
    }

    /// Counts a timeout or a transmission. Returns `false` in a busy loop.
    fn count_activity(&mut self) -> bool {
        let second = self.now_us / MICROSECONDS_PER_SECOND;
        let event_count = if self.activity.0 == second { self.activity.1 + 1 } else { 1 };
        self.activity = (second, event_count);
        if event_count > MAX_EVENTS_PER_SECOND {
            self.outputs.push(HostOutput::BusyLoop);
        }
        event_count <= MAX_EVENTS_PER_SECOND
    }
}
