//! The event loop, which passes inputs to the hosts and their frames to the link model.

use thicket_core::{Event, MessageId, Transmit};

use super::host::{Environment, Host, HostOutput};
use super::observer::{LinkOffer, Observation};
use super::{EventKey, EventSource, SimulationError, Simulator};
use crate::history::HistoryEvent;
use crate::link_model::{Arrival, ModemReport, Output};
use crate::scenario::{ActionKind, MICROSECONDS_PER_SECOND, Medium};

const CLIENT_TIMEOUT_US: u64 = 30 * MICROSECONDS_PER_SECOND;
/// The number of small datagrams that a default Linux socket buffer holds.
const SOCKET_BUFFER_DATAGRAMS: usize = 256;

impl Simulator<'_> {
    pub(super) fn find_next_event(&self) -> Option<EventKey> {
        let get_action_us = |line: usize| self.scenario.workload[line].at_us;
        let build_key = |source, (time_us, rank)| EventKey { time_us, source, rank };
        let client_timeout_us = self.blocked_lines.front().map(|&line| get_action_us(line) + CLIENT_TIMEOUT_US);
        let candidates = [
            self.faults.poll_timeout().map(|time_us| build_key(EventSource::Fault, (time_us, 0))),
            self.links.peek_event().map(|key| build_key(EventSource::Link, key)),
            self.wakeups.peek().map(|(time_us, (source, node))| build_key(source, (time_us, node.into()))),
            self.remaining_lines.clone().next().map(|line| self.get_action_key(line)),
            client_timeout_us.map(|time_us| build_key(EventSource::ClientTimeout, (time_us, 0))),
            self.status_checker.next_sample_us.map(|time_us| build_key(EventSource::StatusSample, (time_us, 0))),
        ];
        candidates.into_iter().flatten().min()
    }

    pub(super) fn get_action_key(&self, line: usize) -> EventKey {
        EventKey { time_us: self.scenario.workload[line].at_us, source: EventSource::Action, rank: line as u64 }
    }

    /// Processes the event of [`Self::find_next_event`].
    pub(super) fn process_event(&mut self, key: EventKey) -> Result<(), SimulationError> {
        self.now_us = key.time_us;
        match key.source {
            EventSource::Fault => self.process_fault_step()?,
            EventSource::Link => self.process_link_event()?,
            EventSource::Timer | EventSource::RoomReview => self.process_wakeup()?,
            EventSource::Action => self.process_action()?,
            EventSource::ClientTimeout => self.process_client_timeout(),
            EventSource::StatusSample => self.check_statuses(),
        }
        Ok(())
    }

    fn process_link_event(&mut self) -> Result<(), SimulationError> {
        let mut arrival = match self.links.process_event() {
            Some(Output::Arrival(arrival)) => arrival,
            Some(Output::Transmission(transmission)) => {
                self.add_observation(Observation::Transmission(transmission));
                return Ok(());
            }
            Some(Output::Modem(report)) => return self.deliver_modem_report(report),
            None => return Ok(()),
        };
        if self.arrival_filter.as_mut().is_some_and(|filter| !filter(&mut arrival)) {
            return Ok(());
        }
        let host = &mut self.hosts[arrival.to];
        if !host.condition.is_paused {
            return self.drive_host(arrival.to, |host, environment| host.deliver_datagram(environment, arrival));
        }
        if host.node.is_some() && host.socket_buffer.len() < SOCKET_BUFFER_DATAGRAMS {
            host.socket_buffer.push(arrival);
        }
        Ok(())
    }

    pub(super) fn deliver_modem_report(&mut self, report: ModemReport) -> Result<(), SimulationError> {
        let host = &mut self.hosts[report.node];
        if host.condition.is_paused {
            host.modem_reports.extend(host.node.is_some().then_some(report));
            return Ok(());
        }
        self.drive_host(report.node, |host, environment| host.handle_modem_report(environment, report))
    }

    /// Passes a datagram to its receiver now, if the receiver is running.
    pub fn deliver_datagram(&mut self, arrival: &Arrival) -> Result<(), SimulationError> {
        self.drive_host(arrival.to, |host, environment| host.deliver_datagram(environment, arrival.clone()))
    }

    /// Removes the first entry of `wakeups`, and returns it unless an earlier one has replaced it.
    pub(super) fn pop_wakeup(&mut self) -> Option<(usize, EventKey)> {
        let (time_us, (source, node)) = self.wakeups.pop()?;
        let entry = self.wakeup_entries[usize::from(node)].take_if(|entry| *entry == (time_us, source));
        entry.map(|_| (node.into(), EventKey { time_us, source, rank: node.into() }))
    }

    fn process_wakeup(&mut self) -> Result<(), SimulationError> {
        let Some((node, key)) = self.pop_wakeup() else { return Ok(()) };
        let wakeup = self.hosts[node].get_wakeup();
        if wakeup != key {
            self.schedule_wakeup(wakeup);
            return Ok(());
        }
        self.drive_host(node, |host, environment| host.handle_wakeup(environment, key.source))
    }

    /// `wakeup` is a result of [`Host::get_wakeup`]. A postponed one keeps its entry, which is reinserted when it expires.
    pub(super) fn schedule_wakeup(&mut self, wakeup: EventKey) {
        let EventKey { time_us, source, rank: node } = wakeup;
        let entry = &mut self.wakeup_entries[node as usize];
        if (time_us, source) < entry.unwrap_or((u64::MAX, EventSource::Timer)) {
            *entry = Some((time_us, source));
            self.wakeups.push(time_us, (source as u64) << u16::BITS | node, (source, node as u16));
        }
    }

    /// Makes the timeout of `node` expire now.
    pub(super) fn expire_timeout(&mut self, node: usize) {
        self.hosts[node].timeout_us = self.now_us;
        self.schedule_wakeup(self.hosts[node].get_wakeup());
    }

    fn process_action(&mut self) -> Result<(), SimulationError> {
        let Some(line) = self.remaining_lines.next() else { return Ok(()) };
        let node = self.scenario.workload[line].node;
        if self.windows.has_run_ahead(node) {
            return Ok(());
        }
        let condition = self.hosts[node].condition;
        if condition.is_paused && !condition.is_stopped {
            self.blocked_lines.push_back(line);
            return Ok(());
        }
        self.drive_host(node, |host, environment| host.perform_action(environment, line))
    }

    fn process_client_timeout(&mut self) {
        let Some(line) = self.blocked_lines.pop_front() else { return };
        let action = &self.scenario.workload[line];
        if matches!(action.kind, ActionKind::Message { .. }) {
            self.add_observation(Observation::History(HistoryEvent::Error { node: action.node, line }));
        }
    }

    /// Calls `operation` on the host of `node` now, and processes its outputs.
    pub(super) fn drive_host<Output>(
        &mut self,
        node: usize,
        operation: impl FnOnce(&mut Host, &Environment) -> Output,
    ) -> Result<Output, SimulationError> {
        let host = &mut self.hosts[node];
        host.set_time(self.now_us);
        let result = operation(host, &self.environment);
        let (wakeup, mut outputs) = (host.get_wakeup(), std::mem::take(&mut host.outputs));
        self.schedule_wakeup(wakeup);
        outputs.drain(..).try_for_each(|output| self.process_output(node, output))?;
        self.hosts[node].outputs = outputs;
        Ok(result)
    }

    /// It reads no host that can run ahead, unless [`HostOutput::needs_other_nodes`].
    pub(super) fn process_output(&mut self, node: usize, output: HostOutput) -> Result<(), SimulationError> {
        match output {
            HostOutput::LinkFrame { link, transmit, frame_interval_s, is_peer_unresponsive } => {
                self.offer_frame(link, node, transmit, frame_interval_s, is_peer_unresponsive)
            }
            HostOutput::StationFrame(link, transmit) => self.offer_station_frame(node, link, transmit),
            HostOutput::NetFrame(net, transmit) => {
                self.offer_to_modem(net, node, transmit.datagram, transmit.messages, None)
            }
            HostOutput::NetMode { net, mode } => self.links.set_mode(self.now_us, net, node, mode),
            HostOutput::ModemRequest { frequency, request } => {
                self.links.request_modem(self.now_us, frequency, node, request)
            }
            HostOutput::CallToken { link, token } => {
                self.links.offer_frame(self.now_us, Medium::Link(link), node, token);
            }
            HostOutput::Event(event) => match &mut self.event_filter {
                Some(filter) => {
                    filter(self.now_us, node, event).into_iter().for_each(|event| self.observe_event(node, event))
                }
                None => self.observe_event(node, event),
            },
            HostOutput::Observation(Observation::Reception(mut reception)) => {
                let Arrival { link, from, .. } = reception.arrival;
                reception.overflow_count = self.links.get_sender_counters(link, from).overflow_frames;
                self.add_observation(Observation::Reception(reception));
            }
            HostOutput::Observation(observation) => self.add_observation(observation),
            HostOutput::BusyLoop => {
                let node = self.scenario.nodes[node].name.clone();
                return Err(SimulationError::BusyLoop { node, time_ms: self.now_us / 1000 });
            }
        }
        Ok(())
    }

    fn observe_event(&mut self, node: usize, event: Event) {
        if let Event::GapDeclared(gap) = event {
            self.check_declared_gap(node, gap);
        }
        self.add_observation(Observation::Event { node, event });
    }

    fn offer_frame(
        &mut self,
        link: usize,
        from: usize,
        transmit: Transmit,
        frame_interval_s: f64,
        is_peer_unresponsive: bool,
    ) {
        let (peer, bytes) = (self.links.get_links()[link].get_peer(from), transmit.datagram.len());
        let has_session =
            |core: &thicket_core::Node<_>| core.is_peer_responsive(self.hosts[peer].get_link_id(link)).is_some();
        let is_failure_assumed = is_peer_unresponsive && self.get_node(peer).is_some_and(has_session);
        let outcome = self.links.offer_frame(self.now_us, Medium::Link(link), from, transmit.datagram);
        let is_stopped = || !self.windows.has_run_ahead(peer) && self.get_node(peer).is_none();
        self.add_observation(Observation::LinkOffer(LinkOffer {
            link,
            from,
            bytes,
            frame_id: outcome.frame_id,
            is_lost: !transmit.messages.is_empty()
                && (outcome.drop_reason.is_some() || self.links.is_cut(link, from) || is_stopped()),
            messages: transmit.messages,
            transmission_end_us: self.links.get_busy_until_us(link, from),
            frame_interval_s,
            is_failure_assumed,
        }));
    }

    /// Tells the healthy-path checker that the log of `id` is in use.
    pub(crate) fn record_log_use(&mut self, id: MessageId) {
        let placement = self.get_node(id.log.origin.0.into()).and_then(|core| core.find_placement(id.log));
        self.add_observation(Observation::LogUse { log: id.log, placement });
    }
}
