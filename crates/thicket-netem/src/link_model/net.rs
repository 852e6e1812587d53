//! A shared frequency: each station's KISS modem, carrier sense and collisions.

use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{
    DropReason, LinkCounters, LinkModel, NetEvent, OfferedFrame, compute_overlap_us, compute_serialization_us,
};
use crate::scenario::{Link, Medium, Mode, Net, NetMembers, PERSISTENCE_RANGE, SLOT_RANGE_MS};

/// The settings of a modem that its node may change, as with KISS commands 2 and 3.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ChannelAccess {
    pub persistence: f64,
    pub slot_ms: u32,
}

impl ChannelAccess {
    /// Transmits as soon as the channel is clear, which suits a protocol that has its own schedule.
    pub const IMMEDIATE: Self = Self { persistence: 1.0, slot_ms: 0 };
}

/// A frame that station `from` has started to transmit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transmission {
    pub net: usize,
    pub from: usize,
    /// The datagram length.
    pub bytes: usize,
    /// An index in [`Net::modes`], or 0 without modes.
    #[serde(default)]
    pub mode: usize,
    pub offered_us: u64,
    /// The start of the preamble, or of the first bit if there is none.
    pub start_us: u64,
    pub end_us: u64,
}

/// Totals for one net. The fate of each frame at each receiver is counted on the link between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetCounters {
    /// The time for which at least one station transmitted.
    pub busy_us: u64,
    /// The part of `busy_us` within the scenario's traffic period.
    pub traffic_busy_us: u64,
    /// Offers, airtime and buffer overflows, indexed like [`NetMembers::stations`].
    pub stations: Vec<LinkCounters>,
}

impl NetCounters {
    pub fn add_counters(&mut self, other: &Self) {
        self.busy_us += other.busy_us;
        self.traffic_busy_us += other.traffic_busy_us;
        self.stations.iter_mut().zip(&other.stations).for_each(|(station, other)| station.add_counters(other));
    }
}

struct FrameOnAir {
    frame: OfferedFrame,
    interval_us: Range<u64>,
    /// The stations that hear the sender, without those that lose this frame to noise or a fade.
    receivers: Vec<usize>,
}

struct Station {
    node: usize,
    access: ChannelAccess,
    /// The mode that the node has selected, and since when.
    mode: usize,
    mode_since_us: u64,
    /// The link to each station that this one hears.
    links: Vec<Option<usize>>,
    buffer: VecDeque<OfferedFrame>,
    buffered_bytes: u64,
    /// When the modem next decides whether to transmit. An access event at another time is stale.
    attempt_us: Option<u64>,
    /// The next attempt waits for a carrier to end, and not for a slot.
    is_deferring: bool,
    on_air: Option<FrameOnAir>,
    /// From the latest preamble to the end of the latest frame.
    carrier_us: Range<u64>,
    /// The end of the carrier before that.
    previous_carrier_end_us: u64,
    rng: Xoshiro256PlusPlus,
}

impl Station {
    /// `interval_us` must end now.
    fn has_transmitted_during(&self, interval_us: &Range<u64>) -> bool {
        let end_us =
            if self.carrier_us.start < interval_us.end { self.carrier_us.end } else { self.previous_carrier_end_us };
        end_us > interval_us.start
    }
}

pub(super) struct NetChannel {
    default_access: ChannelAccess,
    carrier_detect_us: u64,
    modes: Vec<Mode>,
    has_mode_detection: bool,
    stations: Vec<Station>,
    busy_until_us: u64,
    pub(super) counters: NetCounters,
}

impl NetChannel {
    pub(super) fn new(net: &Net, members: &NetMembers, links: &[Link], seed_rng: &mut Xoshiro256PlusPlus) -> Self {
        let default_access = ChannelAccess { persistence: net.persistence, slot_ms: net.slot_ms };
        let station_count = members.stations.len();
        let build_station = |&node: &usize| Station {
            node,
            access: default_access,
            mode: 0,
            mode_since_us: 0,
            links: vec![None; station_count],
            buffer: VecDeque::new(),
            buffered_bytes: 0,
            attempt_us: None,
            is_deferring: false,
            on_air: None,
            carrier_us: 0..0,
            previous_carrier_end_us: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed_rng.random()),
        };
        let mut stations: Vec<_> = members.stations.iter().map(build_station).collect();
        for &link in &members.links {
            let [a, b] = links[link].get_ends().map(|node| members.find_station(node).expect("each end is a station"));
            (stations[a].links[b], stations[b].links[a]) = (Some(link), Some(link));
        }
        Self {
            default_access,
            carrier_detect_us: u64::from(net.carrier_detect_ms) * 1000,
            modes: net.modes.clone(),
            has_mode_detection: net.mode_detection,
            stations,
            busy_until_us: 0,
            counters: NetCounters {
                busy_us: 0,
                traffic_busy_us: 0,
                stations: vec![LinkCounters::default(); station_count],
            },
        }
    }
}

impl LinkModel {
    /// Changes the modem of `node` on `net`. Values outside the range of KISS are clamped.
    pub fn set_channel_access(&mut self, net: usize, node: usize, access: ChannelAccess) {
        let station = self.get_transmitter(Medium::Net(net), node);
        self.nets[net].stations[station].access = ChannelAccess {
            persistence: access.persistence.max(*PERSISTENCE_RANGE.start()).min(*PERSISTENCE_RANGE.end()),
            slot_ms: access.slot_ms.min(*SLOT_RANGE_MS.end()),
        };
    }

    /// Restores the scenario's channel access on every net of `node`, as a restart of the node does.
    pub fn reset_channel_access(&mut self, node: usize) {
        for net in self.media.list_nets(node) {
            self.set_channel_access(net, node, self.nets[net].default_access);
        }
    }

    /// Sets the modem of `node` to `mode`, an index in [`Net::modes`]. The frames in its buffer keep their modes.
    pub fn set_mode(&mut self, now_us: u64, net: usize, node: usize, mode: usize) {
        let index = self.get_transmitter(Medium::Net(net), node);
        let station = &mut self.nets[net].stations[index];
        if station.mode != mode {
            (station.mode, station.mode_since_us) = (mode, now_us);
        }
    }

    /// Returns the mode of the next offer of `node`, which is 0 on a link.
    pub fn get_mode(&self, medium: Medium, node: usize) -> usize {
        match medium {
            Medium::Link(_) => 0,
            Medium::Net(net) => self.nets[net].stations[self.get_transmitter(medium, node)].mode,
        }
    }

    pub fn get_net_counters(&self, net: usize) -> &NetCounters {
        &self.nets[net].counters
    }

    /// Adds `frame` to the buffer of its sender's modem.
    pub(super) fn enqueue_net_frame(&mut self, net: usize, frame: OfferedFrame) -> Result<(), DropReason> {
        let (index, now_us) = (self.get_transmitter(Medium::Net(net), frame.from), frame.offered_us);
        let settings = &self.links[self.media.get_settings_link(Medium::Net(net))];
        let wire_bytes = settings.get_format(self.nets[net].modes.get(frame.mode)).get_wire_bytes(frame.datagram.len());
        let station = &mut self.nets[net].stations[index];
        let is_idle = station.on_air.is_none() && station.buffer.is_empty();
        if !is_idle && station.buffered_bytes + wire_bytes > u64::from(settings.buffer_bytes) {
            return Err(DropReason::BufferOverflow);
        }
        station.buffered_bytes += wire_bytes;
        station.buffer.push_back(frame);
        if is_idle {
            self.schedule_attempt(now_us, net, index, false);
        }
        Ok(())
    }

    /// Makes each modem that waits for a carrier to end listen again, since a cut may have silenced that carrier.
    pub(super) fn wake_deferring_modems(&mut self, now_us: u64) {
        for net in 0..self.nets.len() {
            for index in 0..self.nets[net].stations.len() {
                if self.nets[net].stations[index].is_deferring {
                    self.schedule_attempt(now_us, net, index, true);
                }
            }
        }
    }

    /// Applies carrier sense and persistence for a modem that has a frame.
    pub(super) fn attempt_access(&mut self, now_us: u64, net: usize, index: usize) -> Option<Transmission> {
        self.nets[net].stations[index].attempt_us.take_if(|attempt_us| *attempt_us == now_us)?;
        if let Some(end_us) = self.sense_carrier(now_us, net, index) {
            self.schedule_attempt(end_us, net, index, true);
            return None;
        }
        let station = &mut self.nets[net].stations[index];
        if !station.rng.random_bool(station.access.persistence) {
            let slot_us = u64::from(station.access.slot_ms) * 1000;
            self.schedule_attempt(now_us + slot_us, net, index, false);
            return None;
        }
        station.is_deferring = false;
        station.previous_carrier_end_us = station.carrier_us.end;
        station.carrier_us.start = now_us;
        self.start_frame(now_us, net, index, true)
    }

    /// Propagates the frame that has just ended to each receiver at which it did not collide, and starts the next.
    pub(super) fn end_frame(&mut self, now_us: u64, net: usize, index: usize) -> Option<Transmission> {
        let FrameOnAir { frame, interval_us, receivers } = self.nets[net].stations[index].on_air.take()?;
        let stations = self.nets[net].stations.iter().enumerate();
        let others =
            stations.filter(|&(other, station)| other != index && station.has_transmitted_during(&interval_us));
        let interferers: Vec<_> = others.map(|(other, station)| (other, station.node)).collect();
        for receiver in receivers {
            let links = &self.nets[net].stations[receiver].links;
            let link = links[index].expect("a receiver hears the sender");
            let is_audible = |&(other, node): &(usize, usize)| {
                other == receiver || links[other].is_some_and(|link| !self.is_cut(link, node))
            };
            let Station { mode, mode_since_us, .. } = self.nets[net].stations[receiver];
            if interferers.iter().any(is_audible) && !self.is_cut(link, frame.from) {
                self.get_counters_mut(Medium::Link(link), frame.from).collided_frames += 1;
            } else if !self.nets[net].has_mode_detection && (mode != frame.mode || mode_since_us > interval_us.start) {
                self.get_counters_mut(Medium::Link(link), frame.from).lost_frames += 1;
            } else {
                self.propagate_frame(link, frame.clone(), interval_us.clone());
            }
        }
        let changes_mode = self.nets[net].stations[index].buffer.front().is_some_and(|next| next.mode != frame.mode);
        self.start_frame(now_us, net, index, changes_mode)
    }

    fn schedule_attempt(&mut self, time_us: u64, net: usize, station: usize, is_deferring: bool) {
        let state = &mut self.nets[net].stations[station];
        (state.attempt_us, state.is_deferring) = (Some(time_us), is_deferring);
        self.schedule_event(time_us, NetEvent::Access { net, station });
    }

    /// Returns the earliest time at which the channel may be clear, or `None` if station `index` hears no carrier.
    fn sense_carrier(&mut self, now_us: u64, net: usize, index: usize) -> Option<u64> {
        let channel = &self.nets[net];
        let mut clear_us = None;
        for (other, link) in channel.stations.iter().zip(&channel.stations[index].links) {
            if let Some(link) = *link
                && (other.carrier_us.start + channel.carrier_detect_us..other.carrier_us.end).contains(&now_us)
                && !self.is_cut(link, other.node)
            {
                let fade_us = self.channels[link].find_fade_start(now_us, &(now_us..other.carrier_us.end));
                clear_us = clear_us.max(Some(fade_us.unwrap_or(other.carrier_us.end)));
            }
        }
        clear_us.filter(|&clear_us| clear_us > now_us)
    }

    /// Returns `None` if the buffer is empty.
    fn start_frame(&mut self, now_us: u64, net: usize, index: usize, has_preamble: bool) -> Option<Transmission> {
        let settings = &self.links[self.media.get_settings_link(Medium::Net(net))];
        let channel = &mut self.nets[net];
        let station = &mut channel.stations[index];
        let frame = station.buffer.pop_front()?;
        let mode = channel.modes.get(frame.mode);
        let format = settings.get_format(mode);
        let wire_bytes = format.get_wire_bytes(frame.datagram.len());
        let preamble_us = if has_preamble { u64::from(format.preamble_ms) * 1000 } else { 0 };
        let end_us = now_us + preamble_us + compute_serialization_us(wire_bytes, format.bps);
        station.buffered_bytes -= wire_bytes;
        station.carrier_us.end = end_us;
        channel.counters.stations[index].add_airtime(&(now_us..end_us), &self.traffic_period_us);
        let added_us = channel.busy_until_us.clamp(now_us, end_us)..end_us;
        channel.counters.busy_us += added_us.end - added_us.start;
        channel.counters.traffic_busy_us += compute_overlap_us(&added_us, &self.traffic_period_us);
        channel.busy_until_us = channel.busy_until_us.max(end_us);

        let mut receivers = Vec::new();
        for (receiver, link) in station.links.iter().enumerate().filter_map(|(other, link)| Some((other, (*link)?))) {
            let (settings, link_channel) = (&self.links[link], &mut self.channels[link]);
            let snr_success = mode.zip(settings.get_snr_db(now_us)).map(|(mode, snr_db)| mode.compute_success(snr_db));
            if link_channel.draw_loss(now_us, settings, wire_bytes, &(now_us..end_us))
                || snr_success.is_some_and(|probability| !link_channel.draw_success(probability))
            {
                link_channel.directions[settings.get_direction(frame.from)].counters.lost_frames += 1;
            } else {
                receivers.push(receiver);
            }
        }
        let OfferedFrame { from, offered_us, mode, .. } = frame;
        let transmission =
            Transmission { net, from, bytes: frame.datagram.len(), mode, offered_us, start_us: now_us, end_us };
        station.on_air = Some(FrameOnAir { frame, interval_us: now_us..end_us, receivers });
        self.schedule_event(end_us, NetEvent::FrameEnd { net, station: index });
        Some(transmission)
    }
}
