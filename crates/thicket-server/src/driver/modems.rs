//! Passes datagrams between the node and its modems, unless a modem has to stay silent.

use std::collections::BTreeMap;
use std::path::PathBuf;

use thicket_core::{Instant, LinkId, NetId};

use super::Driver;
use crate::config::ServerConfig;
use crate::links::{ReceivedFrame, route_frame};
use crate::testing::{TraceEvent, get_fingerprint};

/// Two radios may hear each other's peers. So a device that has had a datagram of its own within this time is not exchanged.
const ACCEPTANCE_TIMEOUT_S: f64 = 300.0;

/// Notices that a net's serial device and another have exchanged their names. The core does that for two links.
#[derive(Default)]
pub(super) struct ExchangedDevices {
    /// When each device last had a datagram of its own link or net.
    accepted_at: BTreeMap<PathBuf, Instant>,
    /// The exchanged devices, each with the other one.
    pairs: BTreeMap<PathBuf, PathBuf>,
}

/// `index` is in `config.links` followed by `config.nets`, as in the driver's modems.
fn get_serial_path(config: &ServerConfig, index: usize) -> Option<&PathBuf> {
    let kiss = match index.checked_sub(config.links.len()) {
        Some(net) => &config.nets[net].kiss,
        None => &config.links[index].kiss,
    };
    kiss.as_ref()?.serial.as_ref()
}

impl Driver {
    pub(super) fn find_link(&self, index: usize) -> Option<LinkId> {
        self.resolved.link_indexes.binary_search(&index).ok().map(LinkId)
    }

    fn find_net(&self, index: usize) -> Option<NetId> {
        self.resolved.net_indexes.binary_search(&index.checked_sub(self.files.config.links.len())?).ok().map(NetId)
    }

    pub(super) fn handle_frame(&mut self, now: Instant, frame: &ReceivedFrame) {
        let Some((index, datagram)) = route_frame(&self.modems, frame) else { return };
        let (is_accepted, config) = (self.handle_datagram(now, index, datagram), self.files.config.clone());
        let Some(device) = get_serial_path(&config, index) else { return };
        if is_accepted || self.find_net(index).is_some_and(|net| self.node.is_from_net(net, datagram)) {
            self.exchanged_devices.accepted_at.insert(device.clone(), now);
            self.exchanged_devices.pairs.retain(|first, second| first != device && second != device);
            return;
        }
        for other_index in 0..self.modems.len() {
            let Some(other_device) = get_serial_path(&config, other_index).filter(|other| *other != device) else {
                continue;
            };
            let is_foreign = match (self.find_link(index), self.find_link(other_index), self.find_net(other_index)) {
                (Some(link), Some(other), _) => {
                    self.node.check_crossed_links(now, link, other, datagram);
                    false
                }
                (None, Some(other), _) => self.node.is_from_peer(other, datagram),
                (_, None, other) => other.is_some_and(|other| self.node.is_from_net(other, datagram)),
            };
            let ExchangedDevices { accepted_at, pairs } = &mut self.exchanged_devices;
            let is_silent =
                |device| accepted_at.get(device).is_none_or(|&time| now.get_seconds_since(time) > ACCEPTANCE_TIMEOUT_S);
            if is_foreign && is_silent(device) && is_silent(other_device) {
                pairs.extend([(device.clone(), other_device.clone()), (other_device.clone(), device.clone())]);
            }
        }
    }

    pub(super) fn list_device_warnings(&self) -> impl Iterator<Item = String> {
        let pairs = self.exchanged_devices.pairs.iter().filter(|(first, second)| first < second);
        pairs.map(|(first, second)| {
            let (first, second) = (first.display(), second.display());
            format!("the serial devices {first} and {second} have exchanged their names here or at another camp, so no net transmits on them; use the names in /dev/serial/by-id/")
        })
    }

    /// Returns whether the node accepted `datagram` from the modem at `index`.
    pub(super) fn handle_datagram(&mut self, now: Instant, index: usize, datagram: &[u8]) -> bool {
        let config = &self.files.config;
        if let Some(net) = self.find_net(index) {
            let messages = self.node.handle_net_datagram(now, net, datagram);
            if let Some((trace, messages)) = self.trace.as_mut().zip(messages.as_ref()) {
                let net = config.nets[index - config.links.len()].name.clone();
                let messages = messages.iter().map(ToString::to_string).collect();
                trace.write_event(TraceEvent::NetArrive { net, messages, fingerprint: get_fingerprint(datagram) });
            }
            return messages.is_some();
        }
        let Some(link) = self.find_link(index) else { return false };
        let late_count = self.node.count_late_frames(link);
        let messages = self.node.handle_datagram(now, link, datagram);
        let is_late = self.node.count_late_frames(link) > late_count;
        if let Some(trace) = &mut self.trace {
            trace.write_event(TraceEvent::Arrive {
                link: config.links[index].name.clone(),
                messages: messages.iter().flatten().map(ToString::to_string).collect(),
                fingerprint: get_fingerprint(datagram),
                is_accepted: messages.is_some(),
                is_late,
            });
        }
        messages.is_some()
    }

    /// Reads the clock for each datagram: budgets apply when it is offered, which is after the commit's fsync.
    pub(super) fn transmit_datagrams(&mut self) {
        while let Some(transmit) = self.node.poll_transmit(self.clock.get_now()) {
            let request = self.build_link_request(self.clock.get_now(), transmit.link, &transmit.datagram);
            self.offer_datagram(
                self.resolved.link_indexes[transmit.link.0],
                request.as_ref().unwrap_or(&transmit.datagram),
            );
        }
        while let Some(transmit) = self.node.poll_net_transmit(self.clock.get_now()) {
            if let Some(trace) = self.trace.as_mut().filter(|_| !transmit.messages.is_empty()) {
                let messages = transmit.messages.iter().map(ToString::to_string).collect();
                trace.write_event(TraceEvent::Unasked { messages, fingerprint: get_fingerprint(&transmit.datagram) });
            }
            self.offer_datagram(
                self.files.config.links.len() + self.resolved.net_indexes[transmit.net.0],
                &transmit.datagram,
            );
        }
    }

    /// To the protocol, a silenced modem is a cut in one direction.
    fn offer_datagram(&self, index: usize, datagram: &[u8]) {
        let now = self.clock.get_now();
        let is_exchanged = get_serial_path(&self.files.config, index)
            .is_some_and(|path| self.exchanged_devices.pairs.contains_key(path));
        // A link only dials, within its budget. That shows the fault to the other end, which may be the one that has it.
        let is_suspended = is_exchanged && index >= self.files.config.links.len();
        if !is_suspended && !self.is_silenced(now, index) {
            self.modems[index].offer_datagram(now, datagram);
        }
    }
}
