//! Connected modems: stations that share a frequency, on which one call at a time delivers frames reliably and in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use super::{Arrival, LinkModel, OfferedFrame, Output, compute_serialization_us};
use crate::scenario::{Dial, Link, MICROSECONDS_PER_SECOND, convert_seconds_to_us};

/// The length of a connection request. Two that overlap are both lost, and other stations notice a caller only at its end.
const REQUEST_US: u64 = 4 * MICROSECONDS_PER_SECOND;
/// Applies unless the link has `half_duplex`.
const DEFAULT_TURNAROUND_MS: u32 = 3500;
/// A station hands the channel to a waiting peer after this time.
const MAX_TURN_US: u64 = 30 * MICROSECONDS_PER_SECOND;
/// A call ends when a frame has been repeated for this long.
const STALL_TIMEOUT_US: u64 = 90 * MICROSECONDS_PER_SECOND;

/// What a program asks of its modem. It sends frames with [`LinkModel::offer_frame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ModemRequest {
    Listen(bool),
    /// An index in the scenario's links.
    Dial(usize),
    HangUp,
    Abort,
    /// The program has stopped.
    Detach,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ModemEvent {
    /// An attempt has begun with a request, and was not held back.
    Keyed,
    Connected {
        link: usize,
        is_outgoing: bool,
    },
    Disconnected,
    Buffer(usize),
    Busy(bool),
}

/// An event of the modem that `node` has on `frequency`, which is an index in [`list_frequencies`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModemReport {
    pub time_us: u64,
    pub frequency: usize,
    pub node: usize,
    pub event: ModemEvent,
}

/// Returns the indexes of the links on each frequency of connected modems.
pub fn list_frequencies(links: &[Link]) -> Vec<Vec<usize>> {
    let mut frequencies = BTreeMap::<_, Vec<_>>::new();
    for (index, dial) in links.iter().enumerate().filter_map(|(index, link)| Some((index, link.dial.as_ref()?))) {
        frequencies.entry(&dial.frequency).or_default().push(index);
    }
    frequencies.into_values().collect()
}

#[derive(Default)]
struct Station {
    is_listening: bool,
    /// The last value of [`ModemEvent::Busy`].
    is_busy: bool,
    has_busy_detector: bool,
    attempt: Option<Attempt>,
    /// The last request that has ended.
    last_request_us: Range<u64>,
    /// By peer, when the other stations last heard this one dial or answer it.
    connections_us: BTreeMap<usize, u64>,
}

struct Attempt {
    link: usize,
    /// The current or the next request.
    request_us: Range<u64>,
    is_noticed: bool,
}

#[derive(PartialEq)]
enum Phase {
    Connecting,
    Idle,
    /// The frame at the front of the holder's queue is on the air in this interval.
    Sending(Range<u64>),
    Disconnecting,
}

struct Call {
    link: usize,
    /// By direction.
    queues: [VecDeque<OfferedFrame>; 2],
    /// The direction that has the channel, and since when.
    holder: usize,
    turn_start_us: u64,
    /// Since when no frame has been delivered although one was waiting.
    stalled_since_us: u64,
    /// The direction that hangs up once its queue is empty.
    closer: Option<usize>,
    phase: Phase,
    phase_end_us: Option<u64>,
}

#[derive(Default)]
struct Frequency {
    stations: BTreeMap<usize, Station>,
    call: Option<Call>,
    /// Its entry in [`Calls::timeouts`].
    timeout_us: Option<u64>,
}

#[derive(Default)]
pub(super) struct Calls {
    frequencies: Vec<Frequency>,
    frequencies_by_link: BTreeMap<usize, usize>,
    timeouts: BTreeSet<(u64, usize)>,
    outputs: VecDeque<(u64, Output)>,
}

impl Calls {
    pub fn new(links: &[Link]) -> Self {
        let mut calls = Self::default();
        for (index, link_indexes) in list_frequencies(links).into_iter().enumerate() {
            let mut frequency = Frequency::default();
            for (link, node) in link_indexes.iter().flat_map(|&link| links[link].get_ends().map(|node| (link, node))) {
                frequency.stations.entry(node).or_default().has_busy_detector |= get_dial(&links[link]).busy_detector;
                calls.frequencies_by_link.insert(link, index);
            }
            calls.frequencies.push(frequency);
        }
        calls
    }

    pub fn get_next_time_us(&self) -> Option<u64> {
        self.outputs.front().map(|output| output.0).or(self.timeouts.first().map(|timeout| timeout.0))
    }

    fn add_report(&mut self, time_us: u64, frequency: usize, node: usize, event: ModemEvent) {
        self.outputs.push_back((time_us, Output::Modem(ModemReport { time_us, frequency, node, event })));
    }
}

fn get_dial(link: &Link) -> &Dial {
    link.dial.as_ref().expect("only links with dial have calls")
}

impl LinkModel {
    /// `node` has a modem on `frequency`. Poll the outputs that are due first.
    pub fn request_modem(&mut self, now_us: u64, frequency: usize, node: usize, request: ModemRequest) {
        let Frequency { stations, call, .. } = &mut self.calls.frequencies[frequency];
        let start_us = match request {
            ModemRequest::Dial(link) => {
                let connections_us = &stations[&self.links[link].get_peer(node)].connections_us;
                let rivals_us = connections_us.iter().filter(|(peer, _)| **peer != node).map(|(_, time_us)| time_us);
                rivals_us
                    .map(|time_us| time_us + convert_seconds_to_us(get_dial(&self.links[link]).hold_s))
                    .fold(now_us, u64::max)
            }
            _ => now_us,
        };
        let station = stations.get_mut(&node).expect("the node has a modem on the frequency");
        let call = call.as_mut().filter(|call| self.links[call.link].get_ends().contains(&node));
        match request {
            ModemRequest::Listen(is_listening) => station.is_listening = is_listening,
            ModemRequest::Detach => (station.is_listening, station.is_busy) = (false, false),
            _ => {}
        }
        match (request, call) {
            (ModemRequest::Listen(_), _) | (ModemRequest::Dial(_), Some(_)) => {}
            (ModemRequest::Dial(link), None) => {
                station.attempt =
                    Some(Attempt { link, request_us: start_us..start_us + REQUEST_US, is_noticed: false });
                if start_us == now_us {
                    self.calls.add_report(now_us, frequency, node, ModemEvent::Keyed);
                }
            }
            (ModemRequest::HangUp, Some(call)) => {
                call.closer.get_or_insert(self.links[call.link].get_direction(node));
                self.wake_call(now_us, frequency);
            }
            (_, Some(_)) => self.start_disconnecting(now_us, frequency),
            (_, None) => {
                station.attempt = None;
                self.calls.add_report(now_us, frequency, node, ModemEvent::Disconnected);
            }
        }
        self.update_frequency(now_us, frequency);
    }

    /// Returns `false` if `link` has no call.
    pub(super) fn enqueue_call_frame(&mut self, link: usize, frame: OfferedFrame) -> bool {
        let (frequency, now_us) = (self.calls.frequencies_by_link[&link], frame.offered_us);
        let direction = self.links[link].get_direction(frame.from);
        let call = self.calls.frequencies[frequency].call.as_mut();
        let Some(call) = call.filter(|call| call.link == link && call.phase != Phase::Disconnecting) else {
            return false;
        };
        call.queues[direction].push_back(frame);
        self.report_buffer(now_us, frequency, direction);
        self.wake_call(now_us, frequency);
        self.update_frequency(now_us, frequency);
        true
    }

    /// Processes the event at [`Calls::get_next_time_us`].
    pub(super) fn process_call_event(&mut self) -> Option<Output> {
        if let Some((_, output)) = self.calls.outputs.pop_front() {
            return Some(output);
        }
        let (now_us, frequency) = *self.calls.timeouts.first()?;
        let Frequency { stations, call, .. } = &self.calls.frequencies[frequency];
        if call.as_ref().is_some_and(|call| call.phase_end_us == Some(now_us)) {
            self.end_phase(now_us, frequency);
        } else {
            let is_due =
                |station: &Station| station.attempt.as_ref().is_some_and(|attempt| attempt.request_us.end == now_us);
            let (&node, _) = stations.iter().find(|(_, station)| is_due(station))?;
            self.end_request(now_us, frequency, node);
        }
        self.update_frequency(now_us, frequency);
        None
    }

    /// Reports changes of occupancy, and sets the frequency's timeout.
    fn update_frequency(&mut self, now_us: u64, index: usize) {
        let Frequency { stations, call, timeout_us } = &mut self.calls.frequencies[index];
        let attempts = stations.values().filter_map(|station| station.attempt.as_ref());
        let is_used = call.is_some() || attempts.clone().any(|attempt| attempt.is_noticed);
        let next_us = attempts
            .map(|attempt| attempt.request_us.end)
            .chain(call.as_ref().and_then(|call| call.phase_end_us))
            .min();
        std::mem::replace(timeout_us, next_us).map(|time_us| self.calls.timeouts.remove(&(time_us, index)));
        self.calls.timeouts.extend(next_us.map(|time_us| (time_us, index)));
        let mut changed_nodes = Vec::new();
        for (&node, station) in
            stations.iter_mut().filter(|(_, station)| station.has_busy_detector && station.is_listening)
        {
            changed_nodes.extend((std::mem::replace(&mut station.is_busy, is_used) != is_used).then_some(node));
        }
        changed_nodes
            .into_iter()
            .for_each(|node| self.calls.add_report(now_us, index, node, ModemEvent::Busy(is_used)));
    }

    /// Returns whether a transmission on `link` or its confirmation is lost.
    fn draw_call_loss(&mut self, link: usize, wire_bytes: u64, interval_us: &Range<u64>) -> bool {
        let channel = &mut self.channels[link];
        channel.directions.iter().any(|state| state.active_cut_count > 0 || state.last_cut_end_us > interval_us.start)
            || channel.draw_loss(interval_us.start, &self.links[link], wire_bytes, interval_us)
    }

    fn add_call_airtime(&mut self, link: usize, direction: usize, interval_us: Range<u64>) {
        self.channels[link].directions[direction].counters.add_airtime(&interval_us, &self.traffic_period_us);
    }

    /// Starts the call if the request of `node` has been heard, and otherwise repeats it.
    fn end_request(&mut self, now_us: u64, frequency: usize, node: usize) {
        let Frequency { stations, call, .. } = &mut self.calls.frequencies[frequency];
        let Some(Attempt { link, request_us, .. }) = stations.get_mut(&node).and_then(|station| station.attempt.take())
        else {
            return;
        };
        let requests_us = stations.values().flat_map(|station| {
            station.attempt.iter().map(|attempt| &attempt.request_us).chain([&station.last_request_us])
        });
        let has_collided = requests_us.into_iter().any(|other_us| super::compute_overlap_us(other_us, &request_us) > 0);
        let callee = &stations[&self.links[link].get_peer(node)];
        let can_answer = call.is_none() && !has_collided && callee.is_listening && callee.attempt.is_none();
        let (holder, connect_us) =
            (self.links[link].get_direction(node), convert_seconds_to_us(get_dial(&self.links[link]).connect_s));
        let is_answered = can_answer && !self.draw_call_loss(link, 0, &request_us);
        let end_us = if is_answered { now_us.max(request_us.start + connect_us) } else { now_us };
        self.add_call_airtime(link, holder, request_us.start..end_us);
        let retry_us = now_us + self.channels[link].draw_duration_us(REQUEST_US..4 * REQUEST_US);
        let Frequency { stations, call, .. } = &mut self.calls.frequencies[frequency];
        let attempt =
            (!is_answered).then_some(Attempt { link, request_us: retry_us..retry_us + REQUEST_US, is_noticed: true });
        stations.entry(node).and_modify(|station| (station.attempt, station.last_request_us) = (attempt, request_us));
        let callee = self.links[link].get_peer(node);
        for (station, peer) in [(node, callee)].into_iter().chain(is_answered.then_some((callee, node))) {
            stations.entry(station).or_default().connections_us.insert(peer, now_us);
        }
        if is_answered {
            *call = Some(Call {
                link,
                queues: Default::default(),
                holder,
                turn_start_us: now_us,
                stalled_since_us: now_us,
                closer: None,
                phase: Phase::Connecting,
                phase_end_us: Some(end_us),
            });
        }
    }

    fn report_buffer(&mut self, now_us: u64, frequency: usize, direction: usize) {
        let Some(call) = &self.calls.frequencies[frequency].call else { return };
        let byte_count = call.queues[direction].iter().map(|frame| frame.datagram.len()).sum();
        self.calls.add_report(
            now_us,
            frequency,
            self.links[call.link].get_ends()[direction],
            ModemEvent::Buffer(byte_count),
        );
    }

    fn start_disconnecting(&mut self, now_us: u64, frequency: usize) {
        let call = self.calls.frequencies[frequency].call.as_mut();
        let Some(call) = call.filter(|call| call.phase != Phase::Disconnecting) else { return };
        let end_us = now_us + convert_seconds_to_us(get_dial(&self.links[call.link]).disconnect_s);
        (call.phase, call.phase_end_us) = (Phase::Disconnecting, Some(end_us));
        let (link, holder) = (call.link, call.holder);
        self.add_call_airtime(link, holder, now_us..end_us);
    }

    fn wake_call(&mut self, now_us: u64, frequency: usize) {
        if let Some(call) = self.calls.frequencies[frequency].call.as_mut().filter(|call| call.phase == Phase::Idle) {
            call.stalled_since_us = now_us;
            self.start_next_frame(now_us, frequency, true);
        }
    }

    /// A frame that does not directly follow a delivered one `needs_turnaround`, even in the same direction.
    fn start_next_frame(&mut self, now_us: u64, frequency: usize, needs_turnaround: bool) {
        let Some(call) = &mut self.calls.frequencies[frequency].call else { return };
        if call.closer.is_some_and(|closer| call.queues[closer].is_empty())
            || now_us > call.stalled_since_us + STALL_TIMEOUT_US
        {
            return self.start_disconnecting(now_us, frequency);
        }
        let is_turn_over = call.queues[call.holder].is_empty() || now_us > call.turn_start_us + MAX_TURN_US;
        let is_reversal = is_turn_over && !call.queues[1 - call.holder].is_empty();
        if is_reversal {
            (call.holder, call.turn_start_us) = (1 - call.holder, now_us);
        }
        let Some(frame) = call.queues[call.holder].front() else {
            return (call.phase, call.phase_end_us) = (Phase::Idle, None);
        };
        let link = &self.links[call.link];
        let turnaround_ms = link.half_duplex.map_or(DEFAULT_TURNAROUND_MS, |half_duplex| half_duplex.turnaround_ms);
        let delay_ms = u64::from(turnaround_ms) + u64::from(link.latency_ms) + u64::from(link.preamble_ms);
        let start_us = now_us + if needs_turnaround || is_reversal { 1000 * delay_ms } else { 0 };
        let bps = self.channels[call.link].degradation.bps.unwrap_or(link.bps);
        let end_us = start_us + compute_serialization_us(link.get_wire_bytes(frame.datagram.len()), bps).max(1);
        (call.phase, call.phase_end_us) = (Phase::Sending(start_us..end_us), Some(end_us));
        let (link, holder) = (call.link, call.holder);
        self.add_call_airtime(link, holder, now_us..end_us);
    }

    fn end_phase(&mut self, now_us: u64, frequency: usize) {
        let Some(call) = &mut self.calls.frequencies[frequency].call else { return };
        let (link, holder, ends) = (call.link, call.holder, self.links[call.link].get_ends());
        call.phase_end_us = None;
        match std::mem::replace(&mut call.phase, Phase::Idle) {
            Phase::Idle => {}
            Phase::Connecting => {
                for (direction, node) in ends.into_iter().enumerate() {
                    self.calls.add_report(
                        now_us,
                        frequency,
                        node,
                        ModemEvent::Connected { link, is_outgoing: direction == holder },
                    );
                }
            }
            Phase::Disconnecting => {
                self.calls.frequencies[frequency].call = None;
                ends.into_iter()
                    .for_each(|node| self.calls.add_report(now_us, frequency, node, ModemEvent::Disconnected));
            }
            Phase::Sending(interval_us) => {
                let wire_bytes = self.links[link].get_wire_bytes(call.queues[holder][0].datagram.len());
                let is_lost = self.draw_call_loss(link, wire_bytes, &interval_us);
                if !is_lost {
                    self.deliver_call_frame(frequency, interval_us);
                }
                self.start_next_frame(now_us, frequency, is_lost);
            }
        }
    }

    fn deliver_call_frame(&mut self, frequency: usize, interval_us: Range<u64>) {
        let Some(call) = &mut self.calls.frequencies[frequency].call else { return };
        let (link, holder, time_us) = (call.link, call.holder, interval_us.end);
        let Some(OfferedFrame { frame_id, from, offered_us, mut datagram, .. }) = call.queues[holder].pop_front()
        else {
            return;
        };
        call.stalled_since_us = time_us;
        let is_corrupted = self.channels[link].draw_corruption(&self.links[link], &mut datagram);
        let counters = &mut self.channels[link].directions[holder].counters;
        counters.delivered_frames += 1;
        counters.corrupted_frames += u64::from(is_corrupted);
        let arrival = Arrival {
            time_us,
            link,
            from,
            to: self.links[link].get_peer(from),
            datagram,
            frame_id,
            is_duplicate: false,
            is_corrupted,
            offered_us,
            transmit_start_us: interval_us.start,
            transmit_end_us: time_us,
            propagation_us: 0,
        };
        self.calls.outputs.push_back((time_us, Output::Arrival(arrival)));
        self.report_buffer(time_us, frequency, holder);
    }
}
