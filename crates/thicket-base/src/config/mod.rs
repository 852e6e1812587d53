//! What a node is told at its start.

mod mailbox;
mod net_modes;
mod roster;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub use mailbox::{Billing, Mailbox, MailboxReport};
pub use net_modes::{MAX_NET_MODES, MODE_FIELD_BYTES, NetMode, NetModes};
pub use roster::{Access, Description, RoomSeed, Roster, RosterServer, UserId};

use crate::config_error::{ConfigError, check_value};
use crate::federation::Federation;
use crate::message::{Neighbor, NetId, ServerId};

/// The length of a handshake datagram, and so the smallest usable MTU.
pub const MIN_MTU_BYTES: usize = 48;

/// The most stations on one net.
pub const MAX_NET_STATIONS: usize = 32;

/// The [`Config::text_model`] of the current built-in model, which has the shortest code on the wire.
pub const BUILTIN_TEXT_MODEL: u32 = 1;

/// Returns the smallest MTU that holds a net's longest header and some data.
pub fn get_min_net_mtu_bytes(station_count: usize) -> usize {
    MIN_MTU_BYTES.max(40 + 2 * station_count)
}

/// An X25519 key.
pub type Key = [u8; 32];

/// A limit on the wire bytes offered in any interval of length `window`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Budget {
    pub bytes: u64,
    pub window: Duration,
}

impl Budget {
    /// Checks that the budget holds two `frames` of `frame_bytes`, since a pacer keeps one of them for bursts.
    fn validate(self, frame_bytes: usize, frames: &str) -> Result<(), ConfigError> {
        let minimum_bytes = 2 * frame_bytes as u64;
        let requirement = format_args!("at least {minimum_bytes}, the size of two {frames}");
        check_value(self.bytes >= minimum_bytes, "budget.bytes", self.bytes, requirement)?;
        check_value(!self.window.is_zero(), "budget.window", 0, "positive")
    }
}

/// A modem that several links share.
#[derive(Clone, Debug, PartialEq)]
pub struct ModemConfig {
    /// Identifies the stored spending of `budget`.
    pub name: Arc<str>,
    pub bps: f64,
    pub budget: Option<Budget>,
}

/// Marks a link whose device repairs losses and keeps the order, and whose driver decides when to transmit.
/// See [`Node::get_demand`](crate::Node::get_demand).
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OnDemand {
    /// The longest time without a datagram of the peer before a keep-alive is due, or an unanswered handshake is repeated.
    pub idle_timeout: Duration,
}

/// The nominal properties of a link. Each applies to both directions.
#[derive(Clone, Debug, PartialEq)]
pub struct LinkConfig {
    /// Identifies the stored spending of `budget` among the links to `peer`.
    pub name: Arc<str>,
    pub peer: ServerId,
    pub peer_public_key: Key,
    pub bps: f64,
    /// The mean one-way delay after the last bit of a frame.
    pub latency: Duration,
    /// The delay varies within `latency` x (1 ± `jitter`).
    pub jitter: f64,
    pub frame_overhead_bytes: usize,
    pub mtu_bytes: usize,
    /// The wire size is rounded up to a multiple of this.
    pub block_bytes: usize,
    pub preamble: Duration,
    /// The cost of a change of direction on a half-duplex link; `None` on a full-duplex link.
    pub turnaround: Option<Duration>,
    pub budget: Option<Budget>,
    /// The longest silence before the peer is probed, if a NAT needs more traffic than the link itself.
    pub keep_alive: Option<Duration>,
    /// An index in [`Config::modems`].
    pub modem: Option<usize>,
    pub on_demand: Option<OnDemand>,
    /// It needs `on_demand`. The wire size is then the billed size, and `budget` is for both directions together.
    pub mailbox: Option<Mailbox>,
}

impl LinkConfig {
    pub fn get_wire_bytes(&self, datagram_bytes: usize) -> usize {
        if let Some(mailbox) = self.mailbox {
            return mailbox.billing.count_billed_bytes(datagram_bytes);
        }
        let bytes = datagram_bytes + self.frame_overhead_bytes;
        // Every estimate calls this, so the usual block size avoids the division.
        if self.block_bytes <= 1 { bytes } else { bytes.next_multiple_of(self.block_bytes) }
    }
}

/// A member of a net.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Station {
    pub server: ServerId,
    pub public_key: Key,
    /// A retired station keeps its position in the list, but gets no key.
    pub is_retired: bool,
}

/// The nominal properties of one radio frequency that several stations share. Nobody knows beforehand who hears whom.
///
/// The protocol takes turns by a schedule, so the driver sets the modem to transmit as soon as the channel is clear:
/// a persistence of 1 and a slot time of 0.
#[derive(Clone, Debug, PartialEq)]
pub struct NetConfig {
    /// The same at every station. It is part of the keys, so two nets of the same stations stay apart.
    pub name: Arc<str>,
    /// All stations, this one included. The list only grows, at its end, so of any two stations' lists one is a prefix of the other.
    pub stations: Vec<Station>,
    /// Whether the net shares one radio with this server's other mobile nets. The driver may pass that radio's datagrams to any of them.
    pub is_mobile: bool,
    pub bps: f64,
    /// The mean delay from the last bit of a frame to its arrival.
    pub latency: Duration,
    /// The delay varies within `latency` x (1 ± `jitter`).
    pub jitter: f64,
    pub frame_overhead_bytes: usize,
    pub mtu_bytes: usize,
    /// The wire size is rounded up to a multiple of this.
    pub block_bytes: usize,
    /// The airtime before a frame that does not directly follow another one of the same station.
    pub preamble: Duration,
    /// Whether the modem waits while it hears another station. Only then may turns overlap.
    pub has_carrier_sense: bool,
    /// Applies to each station.
    pub budget: Option<Budget>,
    pub modes: NetModes,
}

impl NetConfig {
    /// Returns whether this net differs from `previous` only in keys, retirements and further stations.
    pub fn continues(&self, previous: &Self) -> bool {
        let mut pairs = self.stations.iter().zip(&previous.stations);
        self.stations.len() >= previous.stations.len()
            && pairs.all(|(station, previous)| station.server == previous.server)
            && *previous == Self { stations: previous.stations.clone(), ..self.clone() }
    }
}

#[derive(Clone)]
pub struct Config {
    pub server: ServerId,
    pub private_key: Key,
    /// Also used in handshakes, for neighbours that have not yet received the roster update with the new key.
    pub previous_private_key: Option<Key>,
    pub federation: Arc<Federation>,
    pub roster: Arc<Roster>,
    /// Whether a user needs no account, as on a server that another chat system uses as its transport.
    pub accepts_any_user: bool,
    /// Replaces the number of earlier messages that an invitee is sent. It lets a short test exceed that limit.
    pub history_limit: Option<usize>,
    /// The servers for which this one is a *courier*. It fetches their configured rooms, and the messages that name them, whether or
    /// not they are reachable, and so can pass those on when it meets them or exports a bundle.
    pub carried_servers: Vec<ServerId>,
    pub links: Vec<LinkConfig>,
    pub modems: Vec<ModemConfig>,
    pub nets: Vec<NetConfig>,
    /// Names the model that codes this node's text: the index of a built-in model, or a prefix of a file's hash.
    pub text_model: u32,
}

impl Config {
    pub fn get_neighbor_server(&self, neighbor: Neighbor) -> ServerId {
        match neighbor {
            Neighbor::Link(link) => self.links[link.0].peer,
            Neighbor::Net(peer) => self.nets[peer.net.0].stations[peer.station].server,
        }
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        for (index, modem) in self.modems.iter().enumerate() {
            check_value(modem.bps >= 1.0, format_args!("modems[{index}].bps"), modem.bps, "at least 1")?;
        }
        for (index, link) in self.links.iter().enumerate() {
            self.validate_link(link)
                .map_err(|error| ConfigError { field: format!("links[{index}].{}", error.field), ..error })?;
        }
        for (index, net) in self.nets.iter().enumerate() {
            self.validate_net(net)
                .map_err(|error| ConfigError { field: format!("nets[{index}].{}", error.field), ..error })?;
        }
        Ok(())
    }

    fn validate_net(&self, net: &NetConfig) -> Result<(), ConfigError> {
        let servers = Vec::from_iter(net.stations.iter().map(|station| station.server.0));
        let is_valid = BTreeSet::from_iter(&servers).len() == servers.len() && servers.contains(&self.server.0);
        check_value(is_valid, "stations", format_args!("{servers:?}"), "distinct and include this server")?;
        let requirement = format_args!("at most {MAX_NET_STATIONS}");
        check_value(servers.len() <= MAX_NET_STATIONS, "stations.count", servers.len(), requirement)?;
        check_value(net.bps >= 1.0, "bps", net.bps, "at least 1")?;
        check_value((0.0..=1.0).contains(&net.jitter), "jitter", net.jitter, "between 0 and 1")?;
        let min_bytes = net.get_min_mtu_bytes();
        let requirement = format_args!("at least {min_bytes} for {} stations", servers.len());
        check_value(net.mtu_bytes >= min_bytes, "mtu_bytes", net.mtu_bytes, requirement)?;
        check_value(net.block_bytes >= 1, "block_bytes", net.block_bytes, "at least 1")?;
        net.validate_modes()?;
        let frame_bytes = (min_bytes + net.frame_overhead_bytes).next_multiple_of(net.block_bytes);
        net.budget.map_or(Ok(()), |budget| budget.validate(frame_bytes, "frames with the longest header"))
    }

    fn validate_link(&self, link: &LinkConfig) -> Result<(), ConfigError> {
        check_value(link.peer != self.server, "peer", link.peer.0, "another server")?;
        check_value(link.bps >= 1.0, "bps", link.bps, "at least 1")?;
        check_value((0.0..=1.0).contains(&link.jitter), "jitter", link.jitter, "between 0 and 1")?;
        check_value(link.mtu_bytes >= MIN_MTU_BYTES, "mtu_bytes", link.mtu_bytes, "at least 48")?;
        check_value(link.block_bytes >= 1, "block_bytes", link.block_bytes, "at least 1")?;
        link.mailbox.map_or(Ok(()), |mailbox| mailbox.validate(link))?;
        if let Some(modem) = link.modem {
            check_value(modem < self.modems.len(), "modem", modem, "the index of a modem")?;
        }
        for budget in [link.budget, link.modem.and_then(|modem| self.modems[modem].budget)].into_iter().flatten() {
            budget.validate(link.get_wire_bytes(MIN_MTU_BYTES), "handshake frames")?;
        }
        Ok(())
    }

    /// Returns this server's index in the station list of `net`.
    pub fn find_own_station(&self, net: NetId) -> usize {
        self.nets[net.0].stations.iter().take_while(|station| station.server != self.server).count()
    }

    /// Returns whether no other server could store this server's messages, now or over a later link.
    pub fn is_standalone(&self) -> bool {
        let mut servers = self.roster.servers.iter().enumerate();
        self.links.is_empty()
            && self.nets.is_empty()
            && servers.all(|(index, server)| server.is_retired || index == usize::from(self.server.0))
    }

    pub fn list_private_keys(&self) -> Vec<Key> {
        [self.private_key].into_iter().chain(self.previous_private_key).collect()
    }
}
