//! Adapters that carry the node's datagrams to modems.

pub(crate) mod kiss;
mod udp;

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use thicket_core::Instant;
pub(crate) use udp::{SharedSocket, UdpLink, UdpSockets};

use crate::config::{LinkConfig, NetConfig};

/// Receives the datagrams of the TNCs.
pub(crate) trait DatagramSink: Clone + Send + Sync + 'static {
    /// `link_index` is an index in `ServerConfig::links` followed by `ServerConfig::nets`.
    fn deliver_datagram(&self, link_index: usize, datagram: Vec<u8>) -> impl Future<Output = ()> + Send;
}

/// The condition of one UDP socket or TNC.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AdapterStatus {
    pub name: String,
    /// Why the TNC is disconnected, or why the socket is not bound or its last send failed.
    pub error: Option<String>,
    /// Outgoing datagrams that the socket or TNC did not take.
    pub unsent_datagrams: u64,
    /// Incoming datagrams whose addresses belong to no link.
    pub unmatched_datagrams: u64,
}

struct AdapterState(Mutex<AdapterStatus>);

impl AdapterState {
    fn new(name: String) -> Self {
        Self(Mutex::new(AdapterStatus { name, ..AdapterStatus::default() }))
    }

    fn lock_status(&self) -> MutexGuard<'_, AdapterStatus> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn set_error(&self, error: Option<io::Error>) {
        self.lock_status().error = error.map(|error| error.to_string());
    }
}

/// The transmitting half of one link. It never blocks: a datagram that the adapter cannot take is lost.
pub(crate) enum LinkSender {
    Udp(UdpLink),
    Kiss(kiss::KissSender),
}

impl LinkSender {
    pub fn send_datagram(&self, now: Instant, datagram: &[u8]) {
        match self {
            Self::Udp(link) => link.send_datagram(now, datagram),
            Self::Kiss(sender) => sender.send_datagram(datagram),
        }
    }

    pub fn get_udp_link(&self) -> Option<&UdpLink> {
        match self {
            Self::Udp(link) => Some(link),
            Self::Kiss(_) => None,
        }
    }

    pub fn get_adapter_status(&self) -> AdapterStatus {
        match self {
            Self::Udp(link) => link.get_adapter_status(),
            Self::Kiss(sender) => sender.state.lock_status().clone(),
        }
    }
}

/// The receiving halves of all links.
#[derive(Default)]
pub(crate) struct Adapters {
    pub udp_sockets: UdpSockets,
    pub tncs: kiss::Tncs,
}

impl Adapters {
    /// Binds the UDP sockets; TNCs connect later. Returns a sender for each of `links`, then of `nets`.
    pub fn open(links: &[LinkConfig], nets: &[NetConfig]) -> Result<(Self, Vec<LinkSender>)> {
        let mut adapters = Self::default();
        let open_link = |(index, link): (usize, &LinkConfig)| match (&link.udp, &link.kiss) {
            (Some(udp), None) => Ok(LinkSender::Udp(adapters.udp_sockets.add_link(udp))),
            (None, Some(kiss)) => adapters.tncs.add_link(index, kiss).map(LinkSender::Kiss),
            _ => bail!("links[{index}] must have exactly one of udp and kiss"),
        };
        let mut senders = links.iter().enumerate().map(open_link).collect::<Result<Vec<_>>>()?;
        for net in nets {
            let (index, has_carrier_sense) = (senders.len(), net.resolve_properties()?.carrier_sense);
            senders.push(match (&net.udp, net.resolve_kiss()) {
                (Some(udp), None) => LinkSender::Udp(adapters.udp_sockets.add_link(udp)),
                (None, Some(kiss)) => LinkSender::Kiss(adapters.tncs.add_net(index, &kiss, has_carrier_sense)?),
                _ => bail!("net {:?} must have exactly one of udp and kiss", net.name),
            });
        }
        Ok((adapters, senders))
    }
}
