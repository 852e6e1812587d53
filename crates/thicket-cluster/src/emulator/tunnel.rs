//! Carries offers between the emulators of several hosts, and detects when another host is unreachable.
//!
//! The sender's host meters an offer and forwards it at once. The receiver's host then emulates its transmission, so a
//! frame in flight survives the failure of the sender's host. A datagram is the run ID, the link index and the frame.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;

use super::ScenarioClock;
use super::socket::{ReceivedDatagram, TimestampingSocket};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A host is unreachable after this much real time without a datagram from it.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// The link index of a heartbeat, which has no frame.
const HEARTBEAT_LINK_INDEX: usize = u32::MAX as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReachabilityChange {
    /// The time of the last datagram before the interruption, or of the first after it.
    pub time_us: u64,
    pub host: usize,
    pub is_reachable: bool,
}

struct Host {
    address: SocketAddr,
    last_datagram_us: u64,
    is_reachable: bool,
}

pub struct Tunnel {
    pub(super) socket: TimestampingSocket,
    run_id: u32,
    local_host: usize,
    hosts: Vec<Host>,
    /// `None` until the first heartbeat.
    next_heartbeat_us: Option<u64>,
    pub(super) reachability_changes: Vec<ReachabilityChange>,
}

impl Tunnel {
    /// Binds `host_addresses[local_host]`. Datagrams from other addresses, or with another `run_id`, are dropped.
    pub fn bind(host_addresses: &[SocketAddr], local_host: usize, run_id: u32) -> Result<Self> {
        let hosts = host_addresses.iter().map(|&address| Host { address, last_datagram_us: 0, is_reachable: true });
        Ok(Self {
            socket: TimestampingSocket::bind(host_addresses[local_host])?,
            run_id,
            local_host,
            hosts: hosts.collect(),
            next_heartbeat_us: None,
            reachability_changes: Vec::new(),
        })
    }

    /// Returns false if the kernel did not accept the datagram.
    pub(super) fn send_frame(&self, host: usize, link_index: usize, frame: &[u8]) -> bool {
        let payload = [&self.run_id.to_be_bytes(), &(link_index as u32).to_be_bytes(), frame].concat();
        self.socket.send_datagram(&payload, self.hosts[host].address)
    }

    /// Returns `None` unless another host of this run sent `datagram`.
    pub(super) fn parse_datagram(&mut self, time_us: u64, datagram: &ReceivedDatagram) -> Option<TunnelMessage> {
        let host = self.hosts.iter().position(|host| host.address == datagram.source)?;
        let (link_bytes, frame) = datagram.payload.strip_prefix(&self.run_id.to_be_bytes())?.split_first_chunk()?;
        self.hosts[host].last_datagram_us = time_us;
        self.set_reachable(host, true);
        Some(match u32::from_be_bytes(*link_bytes) as usize {
            HEARTBEAT_LINK_INDEX => TunnelMessage::Heartbeat,
            link_index => TunnelMessage::Offer { host, link_index, frame: frame.to_vec() },
        })
    }

    /// Sends heartbeats and detects unreachable hosts. Every datagram received before `now_us` must have been parsed.
    pub(super) fn handle_timeout(&mut self, now_us: u64, clock: &ScenarioClock) {
        match self.next_heartbeat_us {
            None => self.hosts.iter_mut().for_each(|host| host.last_datagram_us = now_us),
            Some(due_us) if now_us < due_us => return,
            Some(_) => {}
        }
        self.next_heartbeat_us = Some(now_us + clock.scale_duration(HEARTBEAT_INTERVAL));
        let local_host = self.local_host;
        for host in (0..self.hosts.len()).filter(|&host| host != local_host) {
            self.send_frame(host, HEARTBEAT_LINK_INDEX, &[]);
            if now_us > self.hosts[host].last_datagram_us + clock.scale_duration(HEARTBEAT_TIMEOUT) {
                self.set_reachable(host, false);
            }
        }
    }

    fn set_reachable(&mut self, host: usize, is_reachable: bool) {
        if std::mem::replace(&mut self.hosts[host].is_reachable, is_reachable) != is_reachable {
            let time_us = self.hosts[host].last_datagram_us;
            self.reachability_changes.push(ReachabilityChange { time_us, host, is_reachable });
        }
    }
}

pub(super) enum TunnelMessage {
    Heartbeat,
    Offer { host: usize, link_index: usize, frame: Vec<u8> },
}
