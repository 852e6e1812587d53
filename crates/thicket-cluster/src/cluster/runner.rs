//! The event loop of one host: applies the faults, performs the workload, and emits records in order of time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::sync::mpsc;

use super::client::{ClientEvent, Reply, StreamMessage, create_http_client, fetch_status};
use super::nets::NetEvent;
use super::node::ManagedNode;
use super::ports::PortReservation;
use super::record::{Event, HostEvent, Record, RecordQueue, ShownMessage, Totals};
use super::room_client::RoomAgent;
use super::setup::Setup;
use super::{ClusterFigures, ClusterOptions};
use crate::emulator::{Emulator, EmulatorOptions, LagHistogram, Offer, ReachabilityChange, ScenarioClock, Tunnel};
use thicket_sim::fault_schedule::{FaultPhase, FaultSchedule, FaultStep, NodeCondition};
use thicket_sim::history::compute_body_crc32;
use thicket_sim::link_model::{LinkCounters, MediaCounters, NetCounters};
use thicket_sim::progress::create_progress_bar;
use thicket_sim::scenario::{
    ActionKind, FaultKind, MICROSECONDS_PER_SECOND, NodeFault, NodeSelector, RoomUser, Scenario, ScenarioNames,
    convert_seconds_to_us, convert_us_to_seconds,
};

/// The real time between two reads of the nodes' traces. A record is released one interval after its time.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(250);
/// Each process is sampled once in this many collections.
const COLLECTIONS_PER_SAMPLE: usize = 20;
/// The totals are recorded once in this many collections. They have the counters of every link, and serve only a host that fails.
const COLLECTIONS_PER_TOTALS: usize = 240;

/// The real time by which a process is paused before it loses its disk. A timer is always late, and a frame that the old
/// process received meanwhile would count as a crossing to the new one.
const DISK_LOSS_LEAD: Duration = Duration::from_millis(100);

/// The destination of a host's records.
pub(super) trait RecordSink {
    fn write_record(&mut self, record: Record) -> Result<()>;

    /// Returns whether every acknowledged message is known to be shown wherever it is due.
    fn is_delivery_complete(&mut self) -> bool;
}

/// Where a host continues a run that is in progress.
#[derive(Default)]
pub(super) struct ResumeState {
    /// Earlier workload actions are skipped.
    pub start_us: u64,
    /// The cursor of each node's last recorded delivery.
    pub cursors: BTreeMap<usize, String>,
    /// The faults whose start is recorded, and whose disk loss is therefore not repeated.
    pub started_faults: BTreeSet<usize>,
}

pub(super) struct RunEnd {
    pub time_us: u64,
    pub is_interrupted: bool,
}

pub(super) struct Runner<'a> {
    scenario: &'a Scenario,
    names: ScenarioNames,
    clock: ScenarioClock,
    nodes: BTreeMap<usize, ManagedNode>,
    /// Declared after `nodes`, so that the ports are released after the processes have ended.
    _ports: Vec<PortReservation>,
    client_events: mpsc::UnboundedReceiver<(usize, ClientEvent)>,
    emulator: Emulator,
    faults: FaultSchedule<'a>,
    started_faults: BTreeSet<usize>,
    /// The time and the node of each disk loss whose process is not paused yet.
    disk_losses: BTreeSet<(u64, usize)>,
    remaining_lines: Range<usize>,
    /// The time and the index of each run-time room that is not yet due to be created.
    room_creations: BTreeSet<(u64, usize)>,
    room_users: Vec<Vec<RoomUser<'a>>>,
    /// The unanswered sends in run-time rooms.
    delayed_lines: BTreeSet<usize>,
    queue: RecordQueue,
    client_lag: LagHistogram,
    figures: ClusterFigures,
}

impl<'a> Runner<'a> {
    pub fn new(
        scenario: &'a Scenario,
        options: &ClusterOptions,
        setup: Setup,
        clock: ScenarioClock,
        tunnel: Option<Tunnel>,
        mut resume: ResumeState,
    ) -> Result<Self> {
        let Setup { mut nodes, client_events, proxies, ports } = setup;
        nodes.iter_mut().for_each(|(index, node)| node.cursor = resume.cursors.remove(index));
        let emulator_options =
            EmulatorOptions { seed: options.settings.seed, clock, proxies, tunnel, is_recording: true };
        let emulator = Emulator::start(scenario, emulator_options)?;
        emulator.configure_modems();
        let actions = scenario.get_actions();
        let disk_losses = scenario.faults.iter().filter_map(|fault| match fault.kind {
            FaultKind::Node { node: NodeSelector::Index(node), fault: NodeFault::Wipe | NodeFault::Restore { .. } } => {
                Some((fault.get_start_us(), node))
            }
            _ => None,
        });
        let rooms = scenario.rooms.iter().enumerate();
        let room_creations = rooms.filter_map(|(index, room)| Some((convert_seconds_to_us(room.created_at_s?), index)));
        Ok(Self {
            scenario,
            names: ScenarioNames::new(scenario),
            clock,
            nodes,
            _ports: ports,
            client_events,
            emulator,
            faults: FaultSchedule::new(scenario),
            started_faults: resume.started_faults,
            disk_losses: disk_losses.collect(),
            remaining_lines: actions.partition_point(|action| action.at_us < resume.start_us)..actions.len(),
            room_creations: room_creations.collect(),
            room_users: scenario.list_room_users(),
            delayed_lines: BTreeSet::new(),
            queue: RecordQueue::default(),
            client_lag: LagHistogram::default(),
            figures: ClusterFigures { time_scale: options.time_scale, ..ClusterFigures::default() },
        })
    }

    /// Runs until the scenario ends or `interrupt` completes. Kills every node and writes every record, also on failure.
    pub async fn run_to_end(mut self, sink: &mut impl RecordSink, interrupt: impl Future) -> Result<RunEnd> {
        let is_interrupted = tokio::select! {
            result = self.run_event_loop(sink) => result.map(|()| false),
            _ = pin!(interrupt) => Ok(true),
        };
        self.record_statuses().await?;
        let time_us = self.clock.get_now_us();
        for line in std::mem::take(&mut self.delayed_lines) {
            self.queue.push_event(time_us, Event::Error { node: self.scenario.workload[line].node, line });
        }
        let kill_results: Vec<_> = self.nodes.values_mut().map(|node| node.kill_process(time_us)).collect();
        // The emulator may not have read the last offers yet.
        tokio::time::sleep(COLLECTION_INTERVAL).await;
        self.collect_records()?;
        self.record_totals(time_us);
        if is_interrupted.is_ok() && time_us >= self.scenario.get_duration_us() {
            self.queue.push_event(time_us, Event::Host(HostEvent::Finished));
        }
        self.release_records(sink, u64::MAX)?;
        let is_interrupted = is_interrupted?;
        kill_results.into_iter().collect::<Result<()>>()?;
        Ok(RunEnd { time_us, is_interrupted })
    }

    async fn run_event_loop(&mut self, sink: &mut impl RecordSink) -> Result<()> {
        self.start_nodes()?;
        let (duration_us, deadline_us) = (self.scenario.get_duration_us(), self.scenario.get_deadline_us());
        let progress = create_progress_bar(duration_us / MICROSECONDS_PER_SECOND, "s");
        let (mut next_collection_us, mut collection_count) = (0, 0);
        loop {
            let next_action_us = self.remaining_lines.clone().next().map(|line| self.scenario.workload[line].at_us);
            let timeouts_us = [
                next_action_us,
                self.room_creations.first().map(|entry| entry.0),
                self.faults.poll_timeout(),
                self.pause_before_disk_losses()?,
            ];
            let wake_us = timeouts_us.into_iter().flatten().fold(next_collection_us, u64::min);
            let client_event =
                tokio::time::timeout(self.clock.get_real_delay(wake_us), self.client_events.recv()).await;

            // Faults come first, so that a delivery is recorded before a snapshot only if the snapshot contains it.
            let now_us = self.clock.get_now_us();
            self.apply_faults(now_us)?.into_iter().try_for_each(|node| self.apply_condition(node, now_us))?;
            self.perform_actions(now_us);
            if let Ok(Some((node, event))) = client_event {
                self.handle_client_event(now_us, node, event)?;
            }
            if now_us < next_collection_us {
                continue;
            }

            let interval_us = self.clock.scale_duration(COLLECTION_INTERVAL);
            collection_count += 1;
            self.sample_processes(now_us, collection_count % COLLECTIONS_PER_SAMPLE)?;
            if collection_count % COLLECTIONS_PER_TOTALS == 0 {
                self.record_totals(now_us);
            }
            let release_us = self.collect_records()?.min(now_us).saturating_sub(interval_us);
            self.queue.push_event(release_us, Event::Host(HostEvent::Alive));
            self.release_records(sink, release_us)?;
            // On a busy host a collection can outlast the interval, and the clients need this thread too.
            next_collection_us = self.clock.get_now_us() + interval_us;
            progress.set_position(now_us / MICROSECONDS_PER_SECOND);
            progress.set_message(if now_us > duration_us { "draining" } else { "" });
            if now_us >= deadline_us || (self.is_schedule_over(release_us) && sink.is_delivery_complete()) {
                return Ok(());
            }
        }
    }

    fn start_nodes(&mut self) -> Result<()> {
        let start_us = self.clock.get_now_us();
        self.apply_faults(start_us)?;
        (0..self.scenario.nodes.len()).try_for_each(|node| self.apply_condition(node, self.clock.get_now_us()))?;
        self.figures.launch_duration_s = convert_us_to_seconds(self.clock.get_now_us() - start_us);
        Ok(())
    }

    /// Returns whether the workload and every step of the faults are at or before `time_us`.
    fn is_schedule_over(&self, time_us: u64) -> bool {
        let last_steps_us = self.scenario.faults.iter().map(|fault| fault.get_end_us().unwrap_or(fault.get_start_us()));
        last_steps_us.fold(self.scenario.get_duration_us(), u64::max) <= time_us
    }

    /// Applies the due steps to the links and disks, and returns the nodes whose condition may have changed.
    fn apply_faults(&mut self, now_us: u64) -> Result<Vec<usize>> {
        let mut changed_nodes = Vec::new();
        while let Some(step) = self.emulator.poll_fault_step(self.scenario, &mut self.faults, now_us) {
            let FaultStep { phase, index, node: target } = step;
            if phase == FaultPhase::Snapshot {
                let mut nodes = self.nodes.range_mut(target.map_or(0..usize::MAX, |node| node..node + 1));
                nodes.try_for_each(|(_, node)| node.save_snapshot(index))?;
                continue;
            }
            changed_nodes.extend(target);
            let is_local = target.is_none_or(|node| self.nodes.contains_key(&node));
            if phase == FaultPhase::Start && is_local && self.started_faults.insert(index) {
                self.queue.push_event(now_us, Event::Fault { index, node: target });
                self.start_node_fault(index, target, now_us)?;
            }
        }
        Ok(changed_nodes)
    }

    /// Pauses the processes that lose their disk within [`DISK_LOSS_LEAD`], and returns when the next one is due.
    fn pause_before_disk_losses(&mut self) -> Result<Option<u64>> {
        let (now_us, lead_us) = (self.clock.get_now_us(), self.clock.scale_duration(DISK_LOSS_LEAD));
        let later_losses = self.disk_losses.split_off(&(now_us + lead_us + 1, 0));
        for (loss_us, index) in std::mem::replace(&mut self.disk_losses, later_losses) {
            if let Some(node) = self.nodes.get_mut(&index).filter(|node| now_us < loss_us && node.is_running()) {
                node.apply_condition(NodeCondition { is_paused: true, ..self.faults.get_condition(index) }, now_us)?;
            }
        }
        Ok(self.disk_losses.first().map(|(loss_us, _)| loss_us - lead_us))
    }

    /// Kills the target even if the fault's end is due as well.
    fn start_node_fault(&mut self, index: usize, target: Option<usize>, now_us: u64) -> Result<()> {
        let Some(node) = target.and_then(|node| self.nodes.get_mut(&node)) else { return Ok(()) };
        match self.scenario.faults[index].kind {
            FaultKind::Node { fault: NodeFault::Kill, .. } => node.kill_process(now_us),
            FaultKind::Node { fault: NodeFault::Wipe | NodeFault::Restore { .. }, .. } => {
                node.replace_disk(index, now_us)
            }
            _ => Ok(()),
        }
    }

    /// Does nothing if the node is on another host.
    fn apply_condition(&mut self, index: usize, now_us: u64) -> Result<()> {
        let Some(node) = self.nodes.get_mut(&index) else { return Ok(()) };
        if !node.is_running() {
            collect_trace(node, &self.names, &self.clock, &mut self.queue)?;
            node.trace.discard_partial_line();
        }
        node.apply_condition(self.faults.get_condition(index), now_us)
    }

    fn perform_actions(&mut self, now_us: u64) {
        while let Some(&(_, room)) = self.room_creations.first().filter(|(time_us, _)| *time_us <= now_us) {
            self.room_creations.pop_first();
            for (&index, node) in
                self.nodes.iter_mut().filter(|(index, _)| self.scenario.rooms[room].nodes.contains(index))
            {
                node.client.start_room(room, RoomAgent::new(self.scenario, room, &self.room_users[room], index));
            }
        }
        let workload = &self.scenario.workload;
        for line in self.remaining_lines.clone().take_while(|&line| workload[line].at_us <= now_us) {
            self.remaining_lines.start = line + 1;
            if let Some(node) = self.nodes.get_mut(&workload[line].node) {
                if matches!(workload[line].kind, ActionKind::Message { room, .. } if self.scenario.rooms[room].created_at_s.is_some())
                {
                    self.delayed_lines.insert(line);
                }
                self.client_lag.add_sample(workload[line].at_us, now_us);
                node.client.enqueue_action(self.scenario, line);
            }
        }
    }

    fn handle_client_event(&mut self, now_us: u64, index: usize, event: ClientEvent) -> Result<()> {
        let result = match event {
            ClientEvent::Reply { line, reply } => self.record_reply(now_us, index, line, reply),
            // The next process repeats a message that was still queued when its predecessor was killed.
            ClientEvent::Stream { stream_id, .. } if !self.nodes[&index].client.is_current_stream(stream_id) => Ok(()),
            ClientEvent::Stream { message, .. } => {
                message.and_then(|message| self.record_delivery(now_us, index, message))
            }
        };
        result.with_context(|| format!("the client of node {:?} failed", self.nodes[&index].name))
    }

    fn record_reply(&mut self, mut time_us: u64, index: usize, line: usize, reply: Reply) -> Result<()> {
        let action = &self.scenario.workload[line];
        self.delayed_lines.remove(&line);
        let event = match reply {
            Reply::HintAccepted => return Ok(()),
            Reply::Saved { message_id } => Event::Ack { node: index, line, message_id },
            Reply::Busy => {
                let node = self.nodes.get_mut(&index).expect("only a local node has a client");
                collect_trace(node, &self.names, &self.clock, &mut self.queue)?;
                // If shedding ended while the request was open, the node refused it before that.
                if let Some(end_us) = node.shedding_end_us.filter(|&end_us| end_us > action.at_us) {
                    time_us = time_us.min(end_us - 1);
                }
                Event::Busy { node: index, line }
            }
            Reply::Failed { cause } => {
                *self.figures.request_errors.entry(cause).or_default() += 1;
                Event::Error { node: index, line }
            }
        };
        if matches!(action.kind, ActionKind::Message { .. }) {
            self.queue.push_event(time_us, event);
        }
        Ok(())
    }

    fn record_delivery(&mut self, now_us: u64, index: usize, stream_message: StreamMessage) -> Result<()> {
        let StreamMessage { cursor, message } = stream_message;
        self.nodes.get_mut(&index).expect("only a local node has a client").cursor = Some(cursor.clone());
        let shown_message = ShownMessage {
            node: index,
            origin: self.names.nodes.resolve_name("origin", &message.origin).map_err(|text| anyhow!(text))?,
            room: self.names.rooms.resolve_name("room", &message.room).map_err(|text| anyhow!(text))?,
            body_crc32: compute_body_crc32(&message.body),
            recovered: message.recovered,
            history: message.history,
            message_id: message.message_id,
            user: message.user,
            cursor,
        };
        self.queue.push_event(now_us, Event::Deliver(shown_message));
        Ok(())
    }

    /// Samples the part of the processes that has `slot_index`, so that no single call delays the loop for long.
    fn sample_processes(&mut self, now_us: u64, slot_index: usize) -> Result<()> {
        if slot_index == 0 {
            self.emulator.check_running()?;
        }
        let mut nodes = self.nodes.values_mut().skip(slot_index).step_by(COLLECTIONS_PER_SAMPLE);
        nodes.try_for_each(|node| node.sample_process(now_us))
    }

    /// Queues the records of the traces and the emulator, and returns the time up to which the emulator's are complete.
    fn collect_records(&mut self) -> Result<u64> {
        self.nodes.values_mut().try_for_each(|node| collect_trace(node, &self.names, &self.clock, &mut self.queue))?;
        let observations = self.emulator.take_observations();
        for Offer { time_us, link, from, bytes, fingerprint } in observations.offers {
            let event = match self.scenario.find_net(&self.scenario.links[link]) {
                Some(net) => Event::Net(NetEvent::Offer { net, from, bytes, fingerprint }),
                None => Event::Offer { link, from, bytes, fingerprint },
            };
            self.queue.push_event(time_us, event);
        }
        for transmission in observations.transmissions {
            self.queue.push_event(transmission.start_us, Event::Net(NetEvent::Transmit(transmission)));
        }
        for ReachabilityChange { time_us, host, is_reachable } in observations.reachability_changes {
            self.queue
                .push_event(time_us, Event::Host(HostEvent::Reachability { host, is_reachable, since_us: time_us }));
        }
        Ok(observations.complete_until_us)
    }

    fn release_records(&mut self, sink: &mut impl RecordSink, limit_us: u64) -> Result<()> {
        std::iter::from_fn(|| self.queue.pop_record(limit_us)).try_for_each(|record| sink.write_record(record))
    }

    /// Omits a node that does not answer, since the statuses only add details to the report.
    async fn record_statuses(&mut self) -> Result<()> {
        let http_client = create_http_client()?;
        for (&index, node) in self.nodes.iter().filter(|(_, node)| node.is_running()) {
            if !self.faults.get_condition(index).is_paused
                && let Ok(status) = fetch_status(&http_client, &node.files.config).await
            {
                let event = Event::Host(HostEvent::Status { node: index, status: Box::new(status) });
                self.queue.push_event(self.clock.get_now_us(), event);
            }
        }
        Ok(())
    }

    fn record_totals(&mut self, now_us: u64) {
        let emulator_figures = self.emulator.compute_figures();
        let figures = ClusterFigures {
            emulator_lag: emulator_figures.lag,
            client_lag: self.client_lag.compute_summary(),
            unroutable_datagrams: emulator_figures.unroutable_datagrams,
            nodes: self.nodes.values().map(|node| (node.name.clone(), node.usage)).collect(),
            ..self.figures.clone()
        };
        let mut link_counters = Vec::new();
        let MediaCounters { links, nets, .. } = self.emulator.access_links(|links, _| links.collect_counters());
        let is_used =
            |(_, counters): &(usize, NetCounters)| counters.stations.iter().any(|station| station.offered_frames > 0);
        let net_counters = nets.into_iter().enumerate().filter(is_used).collect();
        for (index, counters) in links.into_iter().enumerate() {
            let link = &self.scenario.links[index];
            for (direction, receiver) in [link.b, link.a].into_iter().enumerate() {
                if counters[direction] != LinkCounters::default() && self.nodes.contains_key(&receiver) {
                    link_counters.push((index, direction, counters[direction]));
                }
            }
        }
        self.queue.push_event(
            now_us,
            Event::Host(HostEvent::Totals(Box::new(Totals { figures, link_counters, net_counters }))),
        );
    }
}

fn collect_trace(
    node: &mut ManagedNode,
    names: &ScenarioNames,
    clock: &ScenarioClock,
    queue: &mut RecordQueue,
) -> Result<()> {
    let describe_failure = || format!("cannot read the trace of node {:?}", node.name);
    while let Some(Record { time_us, event }) = node.trace.read_record(names, clock).with_context(describe_failure)? {
        if let Event::Shedding { active, .. } = event {
            node.shedding_end_us = (!active).then_some(time_us);
        }
        queue.push_event(time_us, event);
    }
    Ok(())
}
