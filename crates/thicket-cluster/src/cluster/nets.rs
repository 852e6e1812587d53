//! Combines what the emulator and the nodes know about a net's frames into trace records.
//!
//! A node does not know who sent a datagram that it drops, or when; the emulator does not know what a datagram holds.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use thicket_sim::history::{FrameEvent, FrameRecord};
use thicket_sim::link_model::Transmission;
use thicket_sim::recorder::Recorder;
use thicket_sim::scenario::{Media, Medium, Scenario};

use super::record::{MAX_TIME_US, check_below};

/// More frames than a net's modems and a paused receiver can hold.
const MAX_REMEMBERED_OFFERS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum NetEvent {
    /// Precedes the offer with the same `fingerprint`.
    Unasked {
        from: usize,
        messages: Vec<String>,
        fingerprint: u32,
    },
    Offer {
        net: usize,
        from: usize,
        bytes: usize,
        fingerprint: u32,
    },
    Transmit(Transmission),
    Arrive {
        net: usize,
        to: usize,
        messages: Vec<String>,
        fingerprint: u32,
    },
}

impl NetEvent {
    /// Checks that an event from a file refers only to stations of `scenario`, and that its numbers are in range.
    pub(super) fn validate(&self, scenario: &Scenario, media: &Media) -> Result<()> {
        let (net, node, bytes, time_us) = match *self {
            Self::Unasked { from, .. } => return check_below("from", from, scenario.nodes.len()),
            Self::Offer { net, from, bytes, .. } => (net, from, bytes, 0),
            Self::Transmit(Transmission { net, from, bytes, offered_us, start_us, end_us, .. }) => {
                (net, from, bytes, offered_us.max(start_us).max(end_us))
            }
            Self::Arrive { net, to, .. } => (net, to, 0, 0),
        };
        check_below("net", net, scenario.nets.len())?;
        ensure!(media.nets[net].find_station(node).is_some(), "node {node} is not a station of net {net}");
        check_below("bytes", bytes, u32::MAX as usize).and(check_below(
            "a time of the transmission",
            time_us,
            MAX_TIME_US,
        ))
    }
}

struct NetOffer {
    time_us: u64,
    from: usize,
    fingerprint: u32,
    /// The stations that have accepted the frame.
    receivers: Vec<usize>,
}

pub(super) struct NetTracer<'a> {
    scenario: &'a Scenario,
    media: Media,
    /// By sender and fingerprint.
    unasked_messages: FxHashMap<(usize, u32), Vec<String>>,
    /// By net, newest first.
    offers: Vec<VecDeque<NetOffer>>,
}

impl<'a> NetTracer<'a> {
    pub(super) fn new(scenario: &'a Scenario) -> Self {
        let offers = scenario.nets.iter().map(|_| VecDeque::new()).collect();
        Self { scenario, media: Media::new(scenario), unasked_messages: FxHashMap::default(), offers }
    }

    pub(super) fn write_event(&mut self, recorder: &mut Recorder, time_us: u64, event: NetEvent) {
        match event {
            NetEvent::Unasked { from, messages, fingerprint } => {
                drop(self.unasked_messages.insert((from, fingerprint), messages))
            }
            NetEvent::Offer { net, from, bytes, fingerprint } => {
                self.offers[net].truncate(MAX_REMEMBERED_OFFERS - 1);
                self.offers[net].push_front(NetOffer { time_us, from, fingerprint, receivers: Vec::new() });
                let messages = self.unasked_messages.remove(&(from, fingerprint)).unwrap_or_default();
                let unasked: Vec<_> = messages.iter().map(String::as_str).collect();
                let event = FrameEvent::Offer { medium: Medium::Net(net), from, bytes, mode: 0, unasked: &unasked };
                recorder.record_frame(&FrameRecord { time_us, event });
            }
            NetEvent::Transmit(transmission) => recorder.record_frame(&transmission.into()),
            NetEvent::Arrive { net, to, messages, fingerprint } => {
                if let Some((link, offered_us)) = self.match_arrival(net, to, fingerprint) {
                    let messages: Vec<_> = messages.iter().map(String::as_str).collect();
                    let event = FrameEvent::Arrive {
                        link,
                        to,
                        messages: &messages,
                        offered_us: Some(offered_us),
                        is_late: false,
                    };
                    recorder.record_frame(&FrameRecord { time_us, event });
                }
            }
        }
    }

    /// Returns the link from the sender and the time of the offer, or `None` for a second copy of a frame.
    fn match_arrival(&mut self, net: usize, to: usize, fingerprint: u32) -> Option<(usize, u64)> {
        let is_match = |offer: &&mut NetOffer| offer.fingerprint == fingerprint && !offer.receivers.contains(&to);
        let offer = self.offers[net].iter_mut().find(is_match)?;
        offer.receivers.push(to);
        let joins_stations =
            |&link: &usize| [[offer.from, to], [to, offer.from]].contains(&self.scenario.links[link].get_ends());
        Some((self.media.nets[net].links.iter().copied().find(joins_stations)?, offer.time_us))
    }
}
