//! The records of the reliable, ordered control stream. `batch` codes them.

use serde::{Deserialize, Serialize};

use super::congestion::LevelChanges;
use super::descriptor::LogDescriptor;
use super::lazy::{Pull, Watch};
use super::lineage::Succession;
use super::log_list::{ListReply, LogList, Subscription};
use super::net_frame::Path;
use super::receipt::ReceiptRecord;
use super::spending::SpendingRecord;
use crate::message::{LogId, MessageId, Payload, RoomId, ServerId};
use crate::range_set::RangeSet;

#[derive(Clone, Debug, PartialEq)]
pub enum Record {
    /// The first record of a session.
    Hello {
        wire_version: u32,
        federation_digest: u32,
        /// The sender has just started, and offers to continue with the trees that it had before.
        is_resuming: bool,
    },
    /// A frame arrived after it was declared lost, so the sender underestimates the reordering.
    LateFrame,
    Modem(ModemSharing),
    Spending(SpendingRecord),
    /// The sender prefers other peers on its shared modem, and ends the session.
    Release,
    Tree(usize, TreeRecord),
    Load(Load),
    /// The path from the root through the sender has this stall in each tree of the bit set; see `tree::stalls`.
    Stall(u32, Stall),
    Log(LogRecord),
    Congestion(LevelChanges),
    Receipt(MessageId, ReceiptRecord),
    /// A record that a server ignores unless it knows `kind`. A reader also ignores the bits after the fields that it knows.
    Optional {
        kind: u32,
        body: Payload,
    },
}

impl Record {
    /// Returns whether no message waits for the record, so that its loss need not be detected quickly.
    pub fn is_advisory(&self) -> bool {
        matches!(self, Self::Modem(_) | Self::Load(_) | Self::Tree(_, TreeRecord::Summary(_)))
            || matches!(self, Self::Optional { kind, .. } if *kind != super::file::LINK_FILE_KIND)
    }
}

/// The sender's shared modem, which also limits what it can receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModemSharing {
    /// The rate that its budget lets it transmit in the long run. At least 1.
    pub bps: u32,
    /// At least 1.
    pub line_bps: u32,
    pub link_count: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TreeRecord {
    /// The sender's root has changed. Unless it has none, the record also has its rank, and a `Summary` follows.
    Root(Option<(Root, u32)>),
    Summary(Summary),
    /// Makes the sender a child, and toggles servers and run-time rooms in the interest of its subtree.
    Graft {
        servers: Vec<ServerId>,
        rooms: Vec<RoomId>,
    },
    /// Toggles servers whose rooms a child subscribes to although they are not in its subtree; see `tree::absence`.
    Absent(Vec<ServerId>),
    /// The sender is no longer a child. It stands for a `Cancel` of each filtered stream of the tree.
    Prune,
    /// The sender is overloaded, and asks the child that has just grafted to return to its previous parent.
    Refuse,
    /// The server has joined another subtree, so the interest that lists it is outdated; see `tree::outages`.
    Moved(ServerId),
    /// Asks for a `Confirm` from the root.
    Verify,
    Confirm,
    /// Asks for a `Rank` of at least this value; see `tree::feasibility`.
    Raise(u32),
    Rank(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    pub server: ServerId,
    /// The root's total link rate, as a logarithm below 32.
    pub capacity_class: u8,
    /// Whether the tree spans more than half of the active servers that the root has heard of.
    pub has_majority: bool,
    /// Whether it also spans more than half of the founding servers, which two separate groups never both do.
    pub has_founder_majority: bool,
    /// Set if the root is the child of a station on a net, and so not the top of the federation.
    #[serde(skip)]
    pub uplink: Option<Path>,
}

impl Root {
    /// Returns the root of a tree without a majority or an uplink.
    pub fn new(server: ServerId, capacity_class: u8) -> Self {
        Self { server, capacity_class, has_majority: false, has_founder_majority: false, uplink: None }
    }
}

pub const STALL_LEVEL_COUNT: u8 = 8;

/// A delay on a path that is far above its usual one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stall {
    /// A logarithm below [`STALL_LEVEL_COUNT`], or 0 for no stall.
    pub level: u8,
    /// Whether the cause is a silent link, not a queue.
    pub is_outage: bool,
}

impl Stall {
    /// Ends a stall because its silent link or server has returned.
    pub const RECOVERY: Self = Self { level: 0, is_outage: true };
}

/// The value of [`Summary::marginal_share`] for a share of 1.
pub const MAX_MARGINAL_SHARE: f64 = 7.0;

/// The sender's path to the root. `delay`, `price` and `traffic` are logarithms below 64; see `tree::metric`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub depth: u32,
    pub delay: u8,
    pub price: u8,
    /// The traffic that the sender carries apart from the receiver's subtree.
    pub traffic: u8,
    /// The share of the receiver's own rooms' traffic that is not part of `traffic`, in sevenths.
    pub marginal_share: u8,
    /// The links of the path that have an allowance.
    pub metered_count: u32,
}

/// The state of the sender's transmitter for this link. All fields are logarithms below 64; see `tree::metric`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub link_rate: u8,
    /// The rate of the shared modem, its traffic, its frames a round, and the servers that it supplies; or all 0.
    pub modem_rate: u8,
    pub modem_traffic: u8,
    pub modem_frames: u8,
    pub modem_weight: u8,
    /// The least interval between frames that are not full, at which the sender's modem can receive all its links.
    pub frame_interval: u8,
}

/// An index in the list of `Name` records of one end of the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogName {
    /// Whether the end that sends the reference also sent the `Name`.
    pub is_own: bool,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LogRecord {
    /// Announces a log, and gives it the sender's next name index.
    Name {
        log: LogId,
        descriptor: LogDescriptor,
        /// The record also stands for the log's header, which has no entries, as in a server's first log.
        has_empty_header: bool,
    },
    /// Stands for a `Name` and the header of a log that continues `predecessor`, and has its origin and descriptor.
    Successor {
        predecessor: LogName,
        succession: Succession,
    },
    /// Proposes to name logs that the receiver probably knows.
    NameList(Box<LogList>),
    /// Answers the oldest unanswered `NameList`.
    NameReply(ListReply),
    /// Answers the oldest unanswered `NameReply`. A match stands for a `Name` of each resolved log, in the order of the list.
    NameVerdict {
        is_match: bool,
    },
    /// Stands for a `Want` with one open range for each of several logs, and for the `Open` records that those need.
    Subscribe(Box<Subscription>),
    /// Answers the oldest unanswered `Subscribe` that has a digest. Without a match, that record has only opened its streams.
    SubscribeReply {
        is_match: bool,
    },
    /// Asks for the deferred filtered ranges of all logs of `tree`.
    Flush {
        tree: usize,
    },
    /// The log has at least `end` messages.
    Extent {
        log: LogName,
        end: u32,
    },
    /// A later log has closed this scoped one at `end`. The sender has named that log, or a later one.
    Closed {
        log: LogName,
        end: u32,
    },
    /// The sender has no copy of these messages, and expects none. Its answers may skip them.
    Gap {
        log: LogName,
        sequences: RangeSet,
    },
    /// The sender has named all that it knows of the receiver's own logs.
    Ready,
    /// Stops or resumes the receiver's catch-up of normal messages.
    Pause {
        is_paused: bool,
        /// The number of links that divide the sender's modem equally for their catch-up, or 0 for no such limit.
        supplier_count: u32,
    },
    /// Asks for a `BarrierEcho`, which proves that the receiver's earlier requests have all arrived.
    Barrier,
    BarrierEcho,
    /// Defines the sender's next stream index.
    Open {
        log: LogName,
        replica: usize,
        is_unfiltered: bool,
    },
    /// Requests the span of `missing`. The sender holds every message in that span that is not in `missing`.
    Want {
        stream: u32,
        missing: RangeSet,
    },
    /// Answers `sequences` of the receiver's stream by stating the room of each, in order.
    Skipped {
        stream: u32,
        sequences: RangeSet,
        rooms: Vec<RoomId>,
    },
    Watch(Watch),
    Pull(Pull),
    /// Withdraws all requests of the stream.
    Cancel {
        stream: u32,
    },
    /// The sender holds these `bytes` of a fragmented message.
    Partial {
        stream: u32,
        sequence: u32,
        bytes: RangeSet,
    },
    /// Asks which of `sequences` the receiver or the servers beyond it hold. It replaces the previous `Query`, and
    /// withdraws the fetches outside `sequences`.
    Query {
        log: LogName,
        sequences: RangeSet,
    },
    Have {
        log: LogName,
        sequences: RangeSet,
    },
    /// Asks the receiver to store these messages of the sender. It answers each with a `Have` or a `Fetch`.
    Offer {
        log: LogName,
        sequences: RangeSet,
    },
    /// The sender has lost or missed these messages, and asks which of them the receiver itself holds.
    Repair {
        log: LogName,
        sequences: RangeSet,
    },
    /// Answers a `Query` for the messages that the sender will announce later. It replaces the previous `Located`.
    Located {
        log: LogName,
        sequences: RangeSet,
    },
    /// Answers a `Fetch`: the sender withdraws its `Have` of these messages.
    Unavailable {
        log: LogName,
        sequences: RangeSet,
    },
    /// Requests messages that a `Have` or an `Offer` announced.
    Fetch {
        stream: u32,
        sequences: RangeSet,
    },
}
