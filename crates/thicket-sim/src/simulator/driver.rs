//! Passes datagrams, timeouts and client actions to the nodes, and records their output.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use thicket_core::{
    Delivery, Draft, Event, HintKind, Instant, Message, MessageId, MessageKind, Node, Presence, Priority, SendError,
    Transmit,
};

use super::observations::Observation;
use super::{SimulationError, Simulator};
use crate::checker::Fragment;
use crate::history::{self, FrameEvent, FrameRecord, HistoryEvent};
use crate::link_model::{Arrival, Output, compute_serialization_us};
use crate::recorder::HintOutcome;
use crate::scenario::{self, ActionKind, MICROSECONDS_PER_SECOND, Medium, PresenceStatus};

pub(super) const CLIENT_TIMEOUT_US: u64 = 30 * MICROSECONDS_PER_SECOND;
/// The number of small datagrams that a default Linux socket buffer holds.
const SOCKET_BUFFER_DATAGRAMS: usize = 256;
/// How many frames of each node are remembered, in order to list the messages of one that arrives late.
const REMEMBERED_FRAME_COUNT: usize = 512;
/// A node with more timeouts and transmissions than this in one second of virtual time is in a busy loop.
const MAX_EVENTS_PER_SECOND: u32 = 50_000;

impl Simulator<'_> {
    pub(super) fn process_arrival(&mut self) -> Result<(), SimulationError> {
        let mut arrival = match self.links.poll_output(self.now_us) {
            Some(Output::Arrival(arrival)) => arrival,
            Some(Output::Transmission(transmission)) => {
                self.add_observation(Observation::Transmission(transmission));
                return Ok(());
            }
            None => return Ok(()),
        };
        if self.arrival_filter.as_mut().is_some_and(|filter| !filter(&mut arrival)) {
            return Ok(());
        }
        let host = &mut self.hosts[arrival.to];
        if !host.condition.is_paused {
            return self.deliver_datagram(&arrival);
        }
        if host.node.is_some() && host.socket_buffer.len() < SOCKET_BUFFER_DATAGRAMS {
            host.socket_buffer.push(arrival);
        }
        Ok(())
    }

    /// Passes a datagram to its receiver now, if the receiver is running.
    pub fn deliver_datagram(&mut self, arrival: &Arrival) -> Result<(), SimulationError> {
        let (now, host) = (self.get_instant(arrival.to), &mut self.hosts[arrival.to]);
        let link_id = host.get_link_id(arrival.link);
        let Some(core) = &mut host.node else { return Ok(()) };
        if self.healthy_paths.periods.contains_time(self.now_us) {
            self.healthy_paths.record_arrival(arrival, &self.links.get_counters(arrival.link));
        }
        let mut fragments = Vec::new();
        let (ids, is_late) = match self.links.get_media().get_medium(arrival.link) {
            Medium::Link(_) => {
                let late_count = core.count_late_frames(link_id);
                let ids = core.handle_datagram(now, link_id, &arrival.datagram).unwrap_or_default();
                fragments.extend_from_slice(core.list_last_fragments(link_id));
                for record in core.get_storage_mut().inserted_changes.drain(..) {
                    if self.healthy_paths.periods.contains_time(self.now_us) {
                        self.delays.record_change_arrival(self.now_us, arrival.to, record);
                    }
                }
                (Some(ids), core.count_late_frames(link_id) > late_count)
            }
            Medium::Net(net) => (self.handle_net_datagram(net, arrival), false),
        };
        // A copy made by `duplicate` yields messages only if the node dropped the original, which it then replaces.
        if let Some(ids) = ids
            && !(arrival.is_duplicate && ids.is_empty())
        {
            let sent_messages = &self.hosts[arrival.from].sent_messages;
            let sent = is_late.then(|| sent_messages.iter().find(|(frame_id, _)| *frame_id == arrival.frame_id));
            let ids = SmallVec::from_slice(sent.flatten().map_or(&ids, |(_, ids)| ids));
            self.add_observation(Observation::Arrival(Arrival { datagram: Vec::new(), ..*arrival }, ids, is_late));
        }
        for (id, bytes, total_bytes) in fragments {
            let Arrival { link, to, offered_us, .. } = *arrival;
            self.add_observation(Observation::Fragment(Fragment { link, to, offered_us, id, bytes, total_bytes }));
        }
        self.flush_node(arrival.to)
    }

    pub(super) fn record_arrival(&mut self, arrival: &Arrival, ids: &[MessageId], is_late: bool) {
        for &id in ids {
            intern_id(&mut self.id_strings, id);
            if is_late {
                continue;
            }
            let can_show_log = self.healthy_paths.periods.contains_time(self.now_us)
                && !self.healthy_paths.trees.is_stripe(id.log)
                && self.delays.list_preceding_records(id).all(|id| self.get_disk(arrival.to).contents.has_message(id));
            self.delays.record_arrival(self.now_us, id, arrival, can_show_log, &self.healthy_paths);
        }
        let messages: SmallVec<[&str; 16]> = ids.iter().map(|id| &*self.id_strings[id]).collect();
        let event = FrameEvent::Arrive {
            link: arrival.link,
            to: arrival.to,
            messages: &messages,
            offered_us: Some(arrival.offered_us),
            is_late,
        };
        self.recorder.record_frame(&FrameRecord { time_us: self.now_us, event });
    }

    pub(super) fn process_timer(&mut self) -> Result<(), SimulationError> {
        let Some((time_us, node)) = self.timers.pop() else { return Ok(()) };
        let host = &mut self.hosts[node];
        if time_us != host.timer_entry_us {
            return Ok(());
        }
        host.timer_entry_us = u64::MAX;
        let timeout_us = host.timeout_us;
        if timeout_us > time_us {
            self.set_timeout(node, timeout_us);
            return Ok(());
        }
        self.count_activity(node)?;
        self.call_node(node, Node::handle_timeout).map(drop)
    }

    /// A postponed timeout keeps its heap entry, which is reinserted when it expires.
    pub(super) fn set_timeout(&mut self, node: usize, timeout_us: u64) {
        let host = &mut self.hosts[node];
        host.timeout_us = timeout_us.max(self.now_us);
        if host.timeout_us < host.timer_entry_us {
            host.timer_entry_us = host.timeout_us;
            self.timers.push(host.timeout_us, node as u64, node);
        }
    }

    pub(super) fn process_action(&mut self) -> Result<(), SimulationError> {
        let Some(line) = self.remaining_lines.next() else { return Ok(()) };
        let condition = self.hosts[self.scenario.workload[line].node].condition;
        if condition.is_paused && !condition.is_stopped {
            self.blocked_lines.push_back(line);
            return Ok(());
        }
        self.perform_action(line)
    }

    pub(super) fn process_client_timeout(&mut self) {
        let Some(line) = self.blocked_lines.pop_front() else { return };
        let action = &self.scenario.workload[line];
        if matches!(action.kind, ActionKind::Message { .. }) {
            self.add_observation(Observation::History(HistoryEvent::Error { node: action.node, line }));
        }
    }

    pub(super) fn perform_action(&mut self, line: usize) -> Result<(), SimulationError> {
        if self.delay_until_join(line) {
            return Ok(());
        }
        let action = &self.scenario.workload[line];
        let user = action.user.as_str().into();
        let hint_kind = match action.kind {
            ActionKind::Message { room, priority, ref body } => {
                let member_count = self.scenario.rooms[room].list_receivers(priority).count();
                let priority = match priority {
                    scenario::Priority::Urgent => Priority::Urgent,
                    scenario::Priority::Normal => Priority::Normal,
                };
                let room = self.rooms.get_id(room).expect("the user has joined the room");
                let payload = self.text.get_payload(action.node, body).clone();
                return self.send_message(
                    line,
                    member_count,
                    Draft { room, kind: MessageKind::Text, priority, user, payload },
                );
            }
            ActionKind::Typing { room } => match self.rooms.get_id(room) {
                Some(room) => HintKind::Typing(room),
                None => return Ok(()),
            },
            ActionKind::Presence { status: PresenceStatus::Online } => HintKind::Presence(Presence::Online),
            ActionKind::Presence { status: PresenceStatus::Unavailable } => HintKind::Presence(Presence::Unavailable),
            ActionKind::Presence { status: PresenceStatus::Offline } => HintKind::Presence(Presence::Offline),
        };
        self.call_node(action.node, |core, now| core.send_hint(now, user, hint_kind)).map(drop)
    }

    fn send_message(&mut self, line: usize, member_count: usize, draft: Draft) -> Result<(), SimulationError> {
        let (node, now) = (self.scenario.workload[line].node, self.get_instant(self.scenario.workload[line].node));
        let result = self.hosts[node].node.as_mut().map(|core| {
            let id = core.send_message(now, draft)?;
            core.commit(now)?;
            Ok(id)
        });
        match result {
            Some(Ok(id)) => {
                self.add_observation(Observation::Send { line, id, member_count });
                self.flush_node(node)
            }
            Some(Err(SendError::Busy { .. })) => {
                // The `shedding` record that this send caused precedes its reply.
                self.flush_node(node)?;
                self.add_observation(Observation::History(HistoryEvent::Busy { node, line }));
                Ok(())
            }
            Some(Err(_)) | None => {
                self.add_observation(Observation::History(HistoryEvent::Error { node, line }));
                self.flush_node(node)
            }
        }
    }

    /// Commits the inputs of `node`, and processes its datagrams, events and timeout.
    pub(super) fn flush_node(&mut self, node: usize) -> Result<(), SimulationError> {
        let now = self.get_instant(node);
        let Some(core) = &mut self.hosts[node].node else { return Ok(()) };
        // After a failed commit the node rolls back and restarts by itself.
        let _ = core.commit(now);
        self.record_tree_changes(node);
        while let Some(transmit) = self.hosts[node].node.as_mut().and_then(|core| core.poll_transmit(now)) {
            self.count_activity(node)?;
            self.offer_frame(node, transmit);
        }
        while let Some(transmit) = self.hosts[node].node.as_mut().and_then(|core| core.poll_net_transmit(now)) {
            self.count_activity(node)?;
            self.offer_net_frame(node, transmit);
        }
        while let Some(event) = self.hosts[node].node.as_mut().and_then(Node::poll_event) {
            match &mut self.event_filter {
                Some(filter) => {
                    filter(self.now_us, node, event).into_iter().for_each(|event| self.observe_event(node, event))
                }
                None => self.observe_event(node, event),
            }
        }
        let timeout = self.get_node(node).map_or(Instant::NEVER, Node::poll_timeout);
        self.set_timeout(node, self.hosts[node].clock.find_time_us(timeout));
        Ok(())
    }

    fn observe_event(&mut self, node: usize, event: Event) {
        if matches!(&event, Event::Shown(message, _) if message.kind == MessageKind::Directory) {
            self.rooms.schedule_review(self.now_us, node);
        }
        if let Event::GapDeclared(gap) = event {
            self.check_declared_gap(node, gap);
        }
        self.add_observation(Observation::Event { node, event });
    }

    fn offer_frame(&mut self, node: usize, transmit: Transmit) {
        let host = &self.hosts[node];
        let Some(&link) = host.link_indexes.get(transmit.link.0) else {
            let station_link = host.station_links[transmit.link.0 - host.link_indexes.len()];
            return self.offer_station_frame(node, station_link, transmit);
        };
        self.add_observation(Observation::FrameOffer {
            medium: Medium::Link(link),
            from: node,
            bytes: transmit.datagram.len(),
            unasked: Vec::new(),
        });
        let settings = &self.links.get_links()[link];
        let wire_bytes = settings.get_wire_bytes(transmit.datagram.len());
        let frame_interval_s = self.get_node(node).map_or(0.0, |core| core.get_frame_interval_s(transmit.link));
        self.healthy_paths.record_offer(self.now_us, link, node, wire_bytes, frame_interval_s);
        let serialization_us = compute_serialization_us(wire_bytes, settings.bps);
        let peer = settings.get_peer(node);
        self.check_failure_verdict(node, transmit.link);
        let outcome = self.links.offer_frame(self.now_us, Medium::Link(link), node, transmit.datagram);
        self.healthy_paths.record_transmission_end(self.now_us, link, node, self.links.get_busy_until_us(link, node));
        let is_lost = outcome.drop_reason.is_some() || self.links.is_cut(link, node) || self.get_node(peer).is_none();
        for &id in &transmit.messages {
            let serialization_us = (!is_lost).then_some(serialization_us);
            self.add_observation(Observation::MessageOffer { id, to: peer, serialization_us });
        }
        if !transmit.messages.is_empty() {
            let sent_messages = &mut self.hosts[node].sent_messages;
            sent_messages.truncate(REMEMBERED_FRAME_COUNT - 1);
            sent_messages.push_front((outcome.frame_id, transmit.messages));
        }
    }

    /// Tells the healthy-path checker that the log of `id` is in use.
    pub(crate) fn record_log_use(&mut self, id: MessageId) {
        if let Some(placement) = self.get_node(id.log.origin.0.into()).and_then(|core| core.find_placement(id.log)) {
            self.healthy_paths.trees.record_send(self.now_us, id.log, placement);
        }
    }

    pub(super) fn record_send(&mut self, line: usize, id: MessageId, member_count: usize) {
        let node = self.scenario.workload[line].node;
        self.record_log_use(id);
        self.delays.record_send(id, self.scenario.workload[line].at_us, self.now_us, member_count);
        let message_id = intern_id(&mut self.id_strings, id);
        self.recorder.record_history(self.now_us, HistoryEvent::Ack { node, line, message_id });
    }

    pub(super) fn record_event(&mut self, node: usize, event: Event) {
        match event {
            Event::Shown(message, _) if message.kind == MessageKind::Directory => {
                self.healthy_paths.trees.record_room_change(self.now_us, node);
                if self.healthy_paths.periods.contains_time(self.now_us) {
                    self.delays.record_room_change(self.now_us, node, &self.healthy_paths.trees);
                }
            }
            // The history has only the scenario's rooms. `fuzz::rooms` checks its own.
            Event::Shown(message, _) | Event::Held(message) if self.rooms.find_index(message.room).is_none() => {}
            Event::Shown(message, delivery) if message.kind == MessageKind::Text => {
                self.record_delivery(node, &message, delivery);
            }
            Event::Held(message) if message.kind == MessageKind::Text => {
                let message_id = intern_id(&mut self.id_strings, message.id);
                self.recorder.record_history(self.now_us, HistoryEvent::Held { node, message_id });
            }
            Event::Shedding(active) => {
                self.recorder.record_history(self.now_us, HistoryEvent::Shedding { node, active })
            }
            Event::Hint(_) => self.recorder.record_hints(self.now_us, node, HintOutcome::Shown, 1),
            Event::HintsDropped(count) => {
                self.recorder.record_hints(self.now_us, node, HintOutcome::Dropped, count.into())
            }
            _ => {}
        }
    }

    fn record_delivery(&mut self, node: usize, message: &Message, delivery: Delivery) {
        if let Some(healthy_delivery) = self.delays.record_delivery(self.now_us, message.id, node) {
            self.check_healthy_delivery(message.id, healthy_delivery);
        }
        let delivery = history::Delivery {
            node,
            message_id: intern_id(&mut self.id_strings, message.id),
            origin: message.id.log.origin.0.into(),
            room: self.rooms.find_index(message.room).expect("the room is the scenario's"),
            user: &message.user,
            body_crc32: self.text.get_decoded_crc32(message.id.log.origin.0.into(), &message.payload),
            recovered: delivery == Delivery::Recovered,
            history: delivery == Delivery::History,
        };
        self.recorder.record_history(self.now_us, HistoryEvent::Deliver(delivery));
    }

    fn count_activity(&mut self, node: usize) -> Result<(), SimulationError> {
        let second = self.now_us / MICROSECONDS_PER_SECOND;
        let activity = &mut self.hosts[node].activity;
        let event_count = if activity.0 == second { activity.1 + 1 } else { 1 };
        *activity = (second, event_count);
        if event_count <= MAX_EVENTS_PER_SECOND {
            return Ok(());
        }
        let node = self.scenario.nodes[node].name.clone();
        Err(SimulationError::BusyLoop { node, event_count, time_ms: self.now_us / 1000 })
    }
}

fn intern_id(id_strings: &mut FxHashMap<MessageId, Box<str>>, id: MessageId) -> &str {
    id_strings.entry(id).or_insert_with(|| id.to_string().into())
}
