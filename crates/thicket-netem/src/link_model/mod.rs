//! The emulated link layer, without I/O, clocks or unseeded randomness. `docs/development/scenarios.md` defines its behavior.
//!
//! A driver calls [`LinkModel::offer_frame`] for each datagram that a node sends, and [`LinkModel::poll_output`] at
//! the time that [`LinkModel::poll_timeout`] returns. Times are in microseconds and must not decrease between calls.
//! Nodes, links and nets are indexes into the scenario.

mod calls;
mod channel;
mod fade;
mod faults;
mod lookahead;
mod mailbox;
mod meter;
mod modem;
mod net;

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use slab::Slab;

use crate::event_queue::EventQueue;
use crate::scenario::{FaultKind, Link, MICROSECONDS_PER_SECOND, Media, Medium, Node, Scenario, ValidationError};
use calls::Calls;
pub use calls::{ModemEvent, ModemReport, ModemRequest, list_frequencies};
use channel::Channel;
pub use channel::LinkCounters;
pub use meter::{Offer, OfferMeters, OfferViolations};
use modem::SharedModem;
use net::NetChannel;
pub use net::{ChannelAccess, NetCounters, Transmission};

/// The events of connected modems follow all others of their time.
const CALL_EVENT_RANK: u64 = u64::MAX;

/// Returns the time that `wire_bytes` take at `bps`, rounded down so that a sender paced at `bps` builds no backlog.
pub fn compute_serialization_us(wire_bytes: u64, bps: u32) -> u64 {
    wire_bytes * 8 * MICROSECONDS_PER_SECOND / u64::from(bps)
}

fn compute_overlap_us(first: &Range<u64>, second: &Range<u64>) -> u64 {
    first.end.min(second.end).saturating_sub(first.start.max(second.start))
}

/// The totals of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MediaCounters {
    /// The directions `a` to `b` and `b` to `a` of each link.
    pub links: Vec<[LinkCounters; 2]>,
    pub nets: Vec<NetCounters>,
    /// The end of a run that was interrupted.
    pub interrupted_us: Option<u64>,
}

impl MediaCounters {
    /// Returns the length of the part of the traffic period that the counters cover.
    pub fn get_traffic_duration_us(&self, scenario: &Scenario) -> u64 {
        compute_overlap_us(&scenario.get_traffic_period_us(), &(0..self.interrupted_us.unwrap_or(u64::MAX)))
    }
}

/// A datagram that reached node `to`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub time_us: u64,
    pub link: usize,
    pub from: usize,
    pub to: usize,
    pub datagram: Vec<u8>,
    /// Equal to [`OfferOutcome::frame_id`].
    pub frame_id: u64,
    /// A copy made by `duplicate`. It has the same bytes as the original and always arrives after it.
    pub is_duplicate: bool,
    pub is_corrupted: bool,
    pub offered_us: u64,
    /// The start of the preamble, or of the first bit if there is none.
    pub transmit_start_us: u64,
    pub transmit_end_us: u64,
    /// The delay after `transmit_end_us`, without the wait for the receiver's shared modem.
    pub propagation_us: u64,
}

impl Arrival {
    /// Orders the arrivals of one time. Each has its own rank, which exceeds that of any event of a net's modem.
    pub fn get_rank(&self) -> u64 {
        1 << 63 | self.frame_id << 17 | u64::from(self.to as u16) << 1 | u64::from(self.is_duplicate)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Arrival(Arrival),
    Transmission(Transmission),
    Modem(ModemReport),
}

/// The result of an offer, for the driver's records. A node must not learn it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OfferOutcome {
    /// The number of earlier offers on all links.
    pub frame_id: u64,
    pub violations: OfferViolations,
    /// `None` if the frame is in flight. A cut or the receiver's modem may still drop it, and so may anything on a net.
    pub drop_reason: Option<DropReason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropReason {
    ExceedsMtu,
    /// Only after [`LinkModel::enforce_budgets`].
    ExceedsBudget,
    BufferOverflow,
    /// `loss`, `bit_error_rate` or `fade`.
    Loss,
    /// The link has `dial`, and no call.
    NoCall,
}

#[derive(Clone)]
struct OfferedFrame {
    frame_id: u64,
    from: usize,
    offered_us: u64,
    mode: usize,
    datagram: Vec<u8>,
}

/// At equal times, frames end first, so that a modem which waits for a carrier sees whether another frame follows.
#[derive(Clone, Copy)]
enum NetEvent {
    FrameEnd { net: usize, station: usize },
    Access { net: usize, station: usize },
    Mailbox { link: usize },
}

struct FrameInFlight {
    arrival: Arrival,
    /// The frame has crossed the link, and `arrival.time_us` is the final time of its handover to the node.
    is_received: bool,
}

pub struct LinkModel {
    nodes: Vec<Node>,
    /// Nominal settings, which faults do not change.
    links: Vec<Link>,
    media: Media,
    channels: Vec<Channel>,
    nets: Vec<NetChannel>,
    /// By link.
    mailboxes: BTreeMap<usize, mailbox::MailboxState>,
    report_count: u64,
    calls: Calls,
    /// Indexed by node, then like [`Node::modems`].
    modems: Vec<Vec<SharedModem>>,
    meters: OfferMeters,
    traffic_period_us: Range<u64>,
    offered_wire_bytes_by_node: Vec<u64>,
    /// Link faults with their IDs, in order of their start.
    active_faults: Vec<(usize, FaultKind)>,
    frames: Slab<FrameInFlight>,
    /// Keys of `frames`.
    arrivals: EventQueue<usize>,
    net_events: EventQueue<NetEvent>,
    next_frame_id: u64,
}

impl LinkModel {
    /// Uses the nodes, links and nets of a valid `scenario`. The driver starts and ends its faults.
    pub fn new(scenario: &Scenario, seed: u64) -> Self {
        let Scenario { nodes, links, .. } = scenario;
        // Each link has its own generator, so traffic on one link does not change the draws of another.
        let mut seed_rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let channels = links.iter().map(|link| Channel::new(link, seed_rng.random())).collect();
        let media = Media::new(scenario);
        let nets = scenario.nets.iter().zip(&media.nets);
        Self {
            nodes: nodes.clone(),
            links: links.clone(),
            channels,
            mailboxes: (0..links.len())
                .filter(|&index| links[index].mailbox.is_some())
                .map(|index| (index, Default::default()))
                .collect(),
            report_count: 0,
            calls: Calls::new(links),
            nets: nets.map(|(net, members)| NetChannel::new(net, members, links, &mut seed_rng)).collect(),
            modems: nodes
                .iter()
                .map(|node| node.modems.iter().map(|modem| SharedModem::new(modem.bps)).collect())
                .collect(),
            meters: OfferMeters::new(scenario, &media),
            media,
            traffic_period_us: scenario.get_traffic_period_us(),
            offered_wire_bytes_by_node: vec![0; nodes.len()],
            active_faults: Vec::new(),
            frames: Slab::new(),
            arrivals: EventQueue::default(),
            net_events: EventQueue::default(),
            next_frame_id: 0,
        }
    }

    /// Drops each later offer that exceeds a budget, as a metered provider does.
    pub fn enforce_budgets(&mut self) {
        self.meters.enforces_budgets = true;
    }

    /// Meters and transmits a datagram from node `from`, which must be attached to `medium`.
    ///
    /// An offer above the line rate or a budget is reported and still transmitted, unless the buffer overflows.
    pub fn offer_frame(&mut self, now_us: u64, medium: Medium, from: usize, datagram: Vec<u8>) -> OfferOutcome {
        let mode = self.get_mode(medium, from);
        let offer = Offer { time_us: now_us, medium, from, bytes: datagram.len(), mode };
        let wire_bytes = self.meters.get_format(self.get_settings(medium), offer).get_wire_bytes(offer.bytes);
        let violations = self.meters.record_offer(&self.nodes, &self.links, &self.media, offer);
        self.offered_wire_bytes_by_node[from] += wire_bytes;
        let traffic_wire_bytes = if self.traffic_period_us.contains(&now_us) { wire_bytes } else { 0 };
        let counters = self.get_counters_mut(medium, from);
        counters.traffic_wire_bytes += traffic_wire_bytes;
        counters.peak_budget_permille = counters.peak_budget_permille.max(violations.budget_permille);
        counters.offered_frames += 1;
        counters.offered_datagram_bytes += datagram.len() as u64;
        counters.offered_wire_bytes += wire_bytes;
        counters.mtu_violations += u64::from(violations.exceeds_mtu);
        counters.line_rate_violations += u64::from(violations.exceeds_line_rate);
        counters.budget_violations += u64::from(violations.exceeds_budget);

        let frame_id = self.next_frame_id;
        self.next_frame_id += 1;
        let frame = OfferedFrame { frame_id, from, offered_us: now_us, mode, datagram };
        let drop_reason = match medium {
            _ if violations.exceeds_mtu => Some(DropReason::ExceedsMtu),
            _ if violations.exceeds_budget && self.meters.enforces_budgets => Some(DropReason::ExceedsBudget),
            Medium::Link(link) if self.links[link].mailbox.is_some() => self.enqueue_mailbox_frame(link, frame).err(),
            Medium::Link(link) if self.links[link].dial.is_some() => {
                (!self.enqueue_call_frame(link, frame)).then_some(DropReason::NoCall)
            }
            Medium::Link(link_index) => self.transmit_frame(link_index, frame).err(),
            Medium::Net(net) => self.enqueue_net_frame(net, frame).err(),
        };
        if drop_reason == Some(DropReason::BufferOverflow) {
            self.get_counters_mut(medium, from).overflow_frames += 1;
        }
        OfferOutcome { frame_id, violations, drop_reason }
    }

    /// Returns the time of the next event. [`Self::poll_output`] may return `None` then, if a frame is dropped or
    /// must wait for a modem.
    pub fn poll_timeout(&self) -> Option<u64> {
        self.peek_event().map(|(time_us, _)| time_us)
    }

    /// Returns the time of the next event, and its rank among the events of that time.
    pub fn peek_event(&self) -> Option<(u64, u64)> {
        let call_key = self.calls.get_next_time_us().map(|time_us| (time_us, CALL_EVENT_RANK));
        self.net_events.peek_key().into_iter().chain(self.arrivals.peek_key()).chain(call_key).min()
    }

    /// Processes the event of [`Self::peek_event`], which need not have an output.
    pub fn process_event(&mut self) -> Option<Output> {
        let key = self.peek_event();
        if key?.1 == CALL_EVENT_RANK {
            return self.process_call_event();
        } else if key == self.arrivals.peek_key() {
            let (time_us, key) = self.arrivals.pop()?;
            return self.complete_arrival(time_us, key).map(Output::Arrival);
        }
        let transmission = match self.net_events.pop()? {
            (time_us, NetEvent::FrameEnd { net, station }) => self.end_frame(time_us, net, station),
            (time_us, NetEvent::Access { net, station }) => self.attempt_access(time_us, net, station),
            (time_us, NetEvent::Mailbox { link }) => {
                self.advance_mailbox(time_us, link);
                None
            }
        };
        transmission.map(Output::Transmission)
    }

    /// Returns the next arrival or start of a net's frame at or before `now_us`, in order of time.
    pub fn poll_output(&mut self, now_us: u64) -> Option<Output> {
        while self.poll_timeout()? <= now_us {
            let output = self.process_event();
            if output.is_some() {
                return output;
            }
        }
        None
    }

    /// Like [`Self::poll_output`], for a driver that does not record transmissions.
    pub fn poll_arrival(&mut self, now_us: u64) -> Option<Arrival> {
        loop {
            if let Output::Arrival(arrival) = self.poll_output(now_us)? {
                return Some(arrival);
            }
        }
    }

    /// Replaces a link's nominal settings for later offers, which are also metered against the new values.
    /// On a net, the fields that its links share take effect once the net's first link has them.
    pub fn set_link(&mut self, link_index: usize, link: Link) -> Result<(), ValidationError> {
        link.validate(&self.nodes)?;
        let previous = &self.links[link_index];
        if link.get_ends() != previous.get_ends() {
            let [ends, expected] = [&link, previous].map(|link| link.get_ends().map(|node| &self.nodes[node].name));
            return Err(ValidationError(format!(
                "a and b of link {:?} are {ends:?}, expected {expected:?}",
                link.name
            )));
        }
        if link.net != previous.net {
            let (name, net, expected) = (&link.name, &link.net, &previous.net);
            return Err(ValidationError(format!("net of link {name:?} is {net:?}, expected {expected:?}")));
        }
        if link.dial != previous.dial {
            return Err(ValidationError(format!("dial of link {:?} cannot be changed", link.name)));
        }
        if link.fade != previous.fade {
            self.channels[link_index].set_fade(link.fade);
        }
        self.meters.update_burst(&self.nodes, self.media.get_medium(link_index), &link);
        self.links[link_index] = link;
        Ok(())
    }

    /// Returns the nominal settings of all links.
    pub fn get_links(&self) -> &[Link] {
        &self.links
    }

    pub fn get_media(&self) -> &Media {
        &self.media
    }

    /// Returns a link that has the rate, the frame format and the budget of `medium`.
    pub fn get_settings(&self, medium: Medium) -> &Link {
        &self.links[self.media.get_settings_link(medium)]
    }

    /// Returns the end of the transmissions on the link that a frame from `from` would wait for.
    pub fn get_busy_until_us(&self, link_index: usize, from: usize) -> u64 {
        let link = &self.links[link_index];
        self.channels[link_index].get_busy_until_us(link, link.get_direction(from))
    }

    /// Returns the counters of the directions `a` to `b` and `b` to `a`.
    pub fn get_counters(&self, link_index: usize) -> [LinkCounters; 2] {
        self.channels[link_index].directions.each_ref().map(|direction| direction.counters)
    }

    /// Returns the counters of what `from` offered to the medium of `link_index`.
    pub fn get_sender_counters(&self, link_index: usize, from: usize) -> LinkCounters {
        let medium = self.media.get_medium(link_index);
        match medium {
            Medium::Link(link) => self.get_counters(link)[self.get_transmitter(medium, from)],
            Medium::Net(net) => self.nets[net].counters.stations[self.get_transmitter(medium, from)],
        }
    }

    /// Returns [`Self::get_counters`] of every link.
    pub fn list_counters(&self) -> Vec<[LinkCounters; 2]> {
        (0..self.links.len()).map(|link_index| self.get_counters(link_index)).collect()
    }

    pub fn collect_counters(&self) -> MediaCounters {
        MediaCounters {
            links: self.list_counters(),
            nets: self.nets.iter().map(|net| net.counters.clone()).collect(),
            interrupted_us: None,
        }
    }

    /// Returns the wire bytes that `node` has offered on all its media, which determine `@busiest_relay`.
    pub fn get_offered_wire_bytes(&self, node: usize) -> u64 {
        self.offered_wire_bytes_by_node[node]
    }

    fn get_transmitter(&self, medium: Medium, node: usize) -> usize {
        self.media.find_transmitter(&self.links, medium, node).expect("the node is attached to the medium")
    }

    fn get_counters_mut(&mut self, medium: Medium, from: usize) -> &mut LinkCounters {
        let transmitter = self.get_transmitter(medium, from);
        match medium {
            Medium::Link(link) => &mut self.channels[link].directions[transmitter].counters,
            Medium::Net(net) => &mut self.nets[net].counters.stations[transmitter],
        }
    }

    fn transmit_frame(&mut self, link_index: usize, frame: OfferedFrame) -> Result<(), DropReason> {
        let OfferedFrame { from, offered_us: now_us, .. } = frame;
        let (link, channel) = (&self.links[link_index], &mut self.channels[link_index]);
        let direction = link.get_direction(from);
        let wire_bytes = link.get_wire_bytes(frame.datagram.len());
        let modem = self.nodes[from].find_modem(link).map(|index| &mut self.modems[from][index]);
        let transmission =
            channel.schedule_transmission(now_us, link, direction, wire_bytes, modem, &self.traffic_period_us);
        let transmission = transmission.ok_or(DropReason::BufferOverflow)?;
        if channel.draw_loss(now_us, link, wire_bytes, &transmission) {
            channel.directions[direction].counters.lost_frames += 1;
            return Err(DropReason::Loss);
        }
        self.propagate_frame(link_index, frame, transmission);
        Ok(())
    }

    fn propagate_frame(&mut self, link_index: usize, frame: OfferedFrame, transmission: Range<u64>) {
        let OfferedFrame { frame_id, from, offered_us, mut datagram, .. } = frame;
        let (link, channel) = (&self.links[link_index], &mut self.channels[link_index]);
        let propagation_us = channel.draw_delay_us(link);
        let arrival = Arrival {
            time_us: transmission.end + propagation_us,
            link: link_index,
            from,
            to: link.get_peer(from),
            frame_id,
            is_duplicate: false,
            is_corrupted: channel.draw_corruption(link, &mut datagram),
            datagram,
            offered_us,
            transmit_start_us: transmission.start,
            transmit_end_us: transmission.end,
            propagation_us,
        };
        self.schedule_frame(FrameInFlight { arrival, is_received: false });
    }

    /// Returns `None` if the frame is dropped or must wait for a shared modem.
    fn complete_arrival(&mut self, now_us: u64, key: usize) -> Option<Arrival> {
        let FrameInFlight { mut arrival, is_received } = self.frames.remove(key);
        if !is_received && !self.receive_frame(&mut arrival) {
            return None;
        }
        if arrival.time_us == now_us {
            return Some(arrival);
        }
        self.schedule_frame(FrameInFlight { arrival, is_received: true });
        None
    }

    /// Applies cuts, the receiver's modem and `duplicate` at the end of propagation. Advances `arrival.time_us` to the
    /// handover, or returns false if the frame is dropped.
    fn receive_frame(&mut self, arrival: &mut Arrival) -> bool {
        let (link, channel) = (&self.links[arrival.link], &mut self.channels[arrival.link]);
        let state = &mut channel.directions[link.get_direction(arrival.from)];
        if state.active_cut_count > 0 || state.last_cut_end_us > arrival.transmit_start_us {
            state.counters.cut_frames += 1;
            return false;
        }
        if let Some(modem_index) = self.nodes[arrival.to].find_modem(link) {
            let wire_bytes = link.get_wire_bytes(arrival.datagram.len());
            let Some(time_us) = self.modems[arrival.to][modem_index].schedule_handover(arrival.time_us, wire_bytes)
            else {
                state.counters.overflow_frames += 1;
                return false;
            };
            arrival.time_us = time_us;
        }
        state.counters.delivered_frames += 1;
        state.counters.corrupted_frames += u64::from(arrival.is_corrupted);
        if let Some(delay_us) = channel.draw_duplicate_delay_us(link, link.get_direction(arrival.from)) {
            channel.directions[link.get_direction(arrival.from)].counters.duplicated_frames += 1;
            let copy = Arrival { time_us: arrival.time_us + delay_us.max(1), is_duplicate: true, ..arrival.clone() };
            self.schedule_frame(FrameInFlight { arrival: copy, is_received: true });
        }
        true
    }

    fn schedule_frame(&mut self, frame: FrameInFlight) {
        self.arrivals.push(frame.arrival.time_us, frame.arrival.get_rank(), self.frames.insert(frame));
    }

    fn schedule_event(&mut self, time_us: u64, event: NetEvent) {
        let (kind, net, station) = match event {
            NetEvent::FrameEnd { net, station } => (0, net, station),
            NetEvent::Access { net, station } => (2, net, station),
            NetEvent::Mailbox { link } => (3, link, 0),
        };
        self.net_events.push(time_us, kind << 61 | (net as u64) << 16 | station as u64, event);
    }
}
