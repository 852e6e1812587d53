//! Nodes, modems, links and rooms. `NodeId` is a name in files and an index in memory.

use std::path::PathBuf;

use super::Priority;
use serde::{Deserialize, Serialize};
pub use thicket_config::{BudgetConfig as Budget, HalfDuplexConfig as HalfDuplex, ModemConfig as Modem};
use thicket_config::{
    DEFAULT_FRAME_OVERHEAD_BYTES, DEFAULT_MTU_BYTES, MailboxConfig, SBD_BPS, SBD_JITTER, SBD_LATENCY_MS,
    SBD_UPLINK_MTU_BYTES,
};

const DEFAULT_BLOCK_BYTES: u32 = 1;
const DEFAULT_BUFFER_BYTES: u32 = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub modems: Vec<Modem>,
    /// The model file that codes this node's messages, instead of the built-in model.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text_model: Option<PathBuf>,
    /// Only the report's map uses it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
}

/// In decimal degrees, positive to the north and to the east.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Position {
    pub latitude: f64,
    pub longitude: f64,
}

impl Node {
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), modems: Vec::new(), text_model: None, position: None }
    }

    /// Returns the index in `modems` of the modem that `link` shares at this node, if any.
    pub fn find_modem(&self, link: &Link) -> Option<usize> {
        let name = link.modem.as_ref()?;
        self.modems.iter().position(|modem| modem.name == *name)
    }
}

/// Clear intervals and fades alternate, both with exponentially distributed durations.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fade {
    pub mean_interval_s: f64,
    pub mean_duration_s: f64,
}

/// Makes a link one between connected modems. The defaults are those measured on Mercury.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Dial {
    /// Each node has one modem for all its links with this value, and only one of all those links has a call at a time.
    pub frequency: String,
    /// From the start of a request that is answered until both ends are connected.
    pub connect_s: f64,
    pub disconnect_s: f64,
    /// A modem holds its requests back for this long after it has heard the callee dial or answer another station.
    pub hold_s: f64,
    /// Whether the modems at both ends report that the frequency is in use.
    pub busy_detector: bool,
    /// As in a server's configuration.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batch_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub check_interval_s: Option<f64>,
}

impl Default for Dial {
    fn default() -> Self {
        let (batch_s, check_interval_s) = (None, None);
        Self {
            frequency: String::new(),
            connect_s: 8.5,
            disconnect_s: 7.5,
            hold_s: 195.0,
            busy_detector: true,
            batch_s,
            check_interval_s,
        }
    }
}

/// A link between nodes `a` and `b`. Each value applies to each direction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link<NodeId = usize> {
    pub name: String,
    pub a: NodeId,
    pub b: NodeId,
    pub bps: u32,
    /// Mean one-way delay after the last bit is sent.
    pub latency_ms: u32,
    /// Each frame's delay is uniform in `latency_ms * [1 - jitter, 1 + jitter]`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub jitter: f64,
    /// Probability that a frame is lost.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub loss: f64,
    /// Probability, for each wire bit, of an error that loses the frame.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub bit_error_rate: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fade: Option<Fade>,
    /// Probability that a frame arrives twice.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub duplicate: f64,
    /// Probability that a frame arrives with a flipped bit.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub corrupt: f64,
    /// What the modem adds to each datagram.
    #[serde(default = "get_constant::<DEFAULT_FRAME_OVERHEAD_BYTES>")]
    pub frame_overhead_bytes: u32,
    /// The largest datagram.
    #[serde(default = "get_constant::<DEFAULT_MTU_BYTES>")]
    pub mtu_bytes: u32,
    /// The wire size is rounded up to a multiple of this.
    #[serde(default = "get_constant::<DEFAULT_BLOCK_BYTES>", skip_serializing_if = "is_equal::<DEFAULT_BLOCK_BYTES>")]
    pub block_bytes: u32,
    /// Airtime before a frame that does not directly follow another in the same direction.
    #[serde(default, skip_serializing_if = "is_equal::<0>")]
    pub preamble_ms: u32,
    /// The most wire bytes that may wait for transmission.
    #[serde(
        default = "get_constant::<DEFAULT_BUFFER_BYTES>",
        skip_serializing_if = "is_equal::<DEFAULT_BUFFER_BYTES>"
    )]
    pub buffer_bytes: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub budget: Option<Budget>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub half_duplex: Option<HalfDuplex>,
    /// The name of a shared modem at one or both ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub modem: Option<String>,
    /// The name of the net on which the two ends hear each other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub net: Option<String>,
    /// The signal-to-noise ratio on a net with modes, as pairs of a time in seconds and a value. Nodes are not told it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub snr_db: Vec<(f64, f64)>,
    /// Makes it a link over Iridium SBD, whose modem is at `b`. `loss` is then the probability that a transfer or a ring alert fails.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mailbox: Option<MailboxConfig>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dial: Option<Dial>,
    /// The longest silence of each end, as for a server behind a NAT.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub a_keep_alive_s: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub b_keep_alive_s: Option<f64>,
}

impl<NodeId> Link<NodeId> {
    /// Returns a link with the default value of every optional field.
    pub fn new(name: impl Into<String>, a: NodeId, b: NodeId, bps: u32, latency_ms: u32) -> Self {
        Self {
            name: name.into(),
            a,
            b,
            bps,
            latency_ms,
            jitter: 0.0,
            loss: 0.0,
            bit_error_rate: 0.0,
            fade: None,
            duplicate: 0.0,
            corrupt: 0.0,
            frame_overhead_bytes: DEFAULT_FRAME_OVERHEAD_BYTES,
            mtu_bytes: DEFAULT_MTU_BYTES,
            block_bytes: DEFAULT_BLOCK_BYTES,
            preamble_ms: 0,
            buffer_bytes: DEFAULT_BUFFER_BYTES,
            budget: None,
            half_duplex: None,
            modem: None,
            net: None,
            snr_db: Vec::new(),
            mailbox: None,
            dial: None,
            a_keep_alive_s: None,
            b_keep_alive_s: None,
        }
    }

    /// Returns a link over Iridium SBD with the settings that a federation file has by default.
    pub fn for_sbd(name: impl Into<String>, hub: NodeId, camp: NodeId) -> Self {
        Self {
            jitter: SBD_JITTER,
            frame_overhead_bytes: 0,
            mtu_bytes: SBD_UPLINK_MTU_BYTES,
            mailbox: Some(MailboxConfig::default()),
            ..Self::new(name, hub, camp, SBD_BPS, SBD_LATENCY_MS)
        }
    }

    /// Returns a link with the same name and settings between `a` and `b`.
    pub fn with_ends<OtherId>(&self, a: OtherId, b: OtherId) -> Link<OtherId> {
        Link {
            name: self.name.clone(),
            a,
            b,
            bps: self.bps,
            latency_ms: self.latency_ms,
            jitter: self.jitter,
            loss: self.loss,
            bit_error_rate: self.bit_error_rate,
            fade: self.fade,
            duplicate: self.duplicate,
            corrupt: self.corrupt,
            frame_overhead_bytes: self.frame_overhead_bytes,
            mtu_bytes: self.mtu_bytes,
            block_bytes: self.block_bytes,
            preamble_ms: self.preamble_ms,
            buffer_bytes: self.buffer_bytes,
            budget: self.budget,
            half_duplex: self.half_duplex,
            modem: self.modem.clone(),
            net: self.net.clone(),
            snr_db: self.snr_db.clone(),
            mailbox: self.mailbox,
            dial: self.dial.clone(),
            a_keep_alive_s: self.a_keep_alive_s,
            b_keep_alive_s: self.b_keep_alive_s,
        }
    }

    /// Returns `datagram_bytes` plus the frame overhead, rounded up to whole blocks.
    pub fn get_wire_bytes(&self, datagram_bytes: usize) -> u64 {
        self.get_format(None).get_wire_bytes(datagram_bytes)
    }
}

impl Link {
    /// Returns the sender of each direction: `a` for direction 0 and `b` for direction 1.
    pub fn get_ends(&self) -> [usize; 2] {
        [self.a, self.b]
    }

    /// Returns the direction in which `sender`, which must be `a` or `b`, transmits.
    pub fn get_direction(&self, sender: usize) -> usize {
        debug_assert!(sender == self.a || sender == self.b, "node {sender} is not an end of link {}", self.name);
        usize::from(sender != self.a)
    }

    pub fn get_keep_alive_s(&self, sender: usize) -> Option<f64> {
        [self.a_keep_alive_s, self.b_keep_alive_s][self.get_direction(sender)]
    }

    /// Returns the end that is not `node`.
    pub fn get_peer(&self, node: usize) -> usize {
        self.get_ends()[1 - self.get_direction(node)]
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Room<NodeId = usize> {
    pub name: String,
    pub nodes: Vec<NodeId>,
    /// Further nodes, at which only the room's urgent messages are due. They send nothing in it.
    #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
    pub urgent_only_nodes: Vec<NodeId>,
    /// When a user of the first node creates the room and invites a user of each other node. Without it, the room is in every
    /// node's configuration.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_at_s: Option<f64>,
    /// Whether every message of this configured room carries its origin's signature.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub signed: bool,
}

impl Room {
    /// Returns a room that is in every node's configuration, and whose messages are all due at all of `nodes`.
    pub fn new(name: String, nodes: Vec<usize>) -> Self {
        Self { name, nodes, urgent_only_nodes: Vec::new(), created_at_s: None, signed: false }
    }

    /// Lists the nodes at which a message of `priority` is due, beginning with [`Self::nodes`].
    pub fn list_receivers(&self, priority: Priority) -> impl Iterator<Item = usize> + Clone {
        let further_nodes = if priority == Priority::Urgent { &self.urgent_only_nodes[..] } else { &[] };
        self.nodes.iter().chain(further_nodes).copied()
    }
}

/// A user whom the creator of a run-time room invites, or that creator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoomUser<'a> {
    pub node: usize,
    pub name: &'a str,
}

fn get_constant<const VALUE: u32>() -> u32 {
    VALUE
}

fn is_equal<const VALUE: u32>(value: &u32) -> bool {
    *value == VALUE
}

fn is_zero(value: &f64) -> bool {
    *value == 0.0
}
