//! What a node reports about itself.

use serde::{Deserialize, Serialize};

use crate::message::{LinkId, ServerId};

/// Counted since the protocol last started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetCounters {
    pub sent_frames: u64,
    /// Including the modem's overhead.
    pub sent_bytes: u64,
    /// The 32-bit symbols of data and of parity in those frames.
    pub source_symbols: u64,
    pub repair_symbols: u64,
    pub received_frames: u64,
    /// Damaged frames, those of other networks, and those of stations with another station list.
    pub unreadable_frames: u64,
    /// How often this station has asked to join a parent, and has become the coordinator.
    pub session_count: u64,
    pub term_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StationStatus {
    pub server: ServerId,
    /// `None` if the station has not been heard since the start.
    pub last_heard_s: Option<f64>,
    /// Whether that is recent for a station of its role. Those of an idle net send only once in minutes.
    pub is_heard: bool,
    /// Whether it receives this station's stream.
    pub is_child: bool,
    /// Whether it runs an earlier release, with which this station can exchange nothing.
    pub is_incompatible: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NetStatus {
    /// The station that schedules the net; `None` while this one receives no plans.
    pub coordinator: Option<ServerId>,
    /// The station whose stream this one receives.
    pub parent: Option<ServerId>,
    /// The rate of the modem's current mode.
    pub mode_bps: f64,
    /// The time in which each station has one turn.
    pub cycle_s: f64,
    /// How long the oldest live message has waited for this station's turn.
    pub queue_delay_s: f64,
    /// The other stations.
    pub stations: Vec<StationStatus>,
    pub counters: NetCounters,
}

impl NetStatus {
    pub fn list_heard_stations(&self) -> impl Iterator<Item = ServerId> {
        self.stations.iter().filter(|station| station.is_heard).map(|station| station.server)
    }
}

/// What a server said about itself in a survey.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ServerAnswer {
    /// An upper bound of the time since.
    pub age_s: f64,
    /// How late new messages arrived there, rounded to minutes; 0 below 90 s.
    pub delay_s: u32,
    /// An upper bound of the messages that it was known to lack, while it was late or catching up.
    pub missing_count: u64,
    pub is_catching_up: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ServerObservation {
    /// The time since its last answer, message or frame. `None` if there was none since the protocol started.
    pub last_heard_s: Option<f64>,
    /// `None` if it has not answered for half an hour.
    pub answer: Option<ServerAnswer>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SurveyStatus {
    /// Whether more answers are expected.
    pub is_in_progress: bool,
    /// By server ID.
    pub servers: Vec<ServerObservation>,
}

/// What a transmitted bit was spent on. Every wire bit is in exactly one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BitClass {
    /// Payloads and their length codes.
    Text,
    /// The other fields of messages, and the ranges that a sender reports as holding nothing for the receiver.
    MessageHeader,
    /// Frame numbers, flags, padding and authentication tags.
    FrameHeader,
    /// What the modem adds to a datagram.
    ModemOverhead,
    Acknowledgement,
    Handshake,
    /// The control stream: trees, subscriptions and positions.
    TreeControl,
    Hint,
    /// Data that is sent again because the peer reported its frame as lost.
    Resend,
    /// The bodies of parity frames.
    Parity,
    /// The chunks of files.
    File,
}

impl BitClass {
    /// The names used in reports and metrics, in the order of the variants.
    pub const NAMES: [&str; 11] = [
        "text",
        "message_header",
        "frame_header",
        "modem_overhead",
        "acknowledgement",
        "handshake",
        "tree_control",
        "hint",
        "resend",
        "parity",
        "file",
    ];
}

/// A number of bits for each [`BitClass`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BitCounts([u64; BitClass::NAMES.len()]);

impl BitCounts {
    pub fn get(&self, class: BitClass) -> u64 {
        self.0[class as usize]
    }

    /// Iterates over the name and the count of each class.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        BitClass::NAMES.into_iter().zip(self.0)
    }

    pub fn get_total(&self) -> u64 {
        self.0.iter().sum()
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, added)| *count += added);
    }

    pub(crate) fn add_bits(&mut self, class: BitClass, bit_count: usize) {
        self.0[class as usize] += bit_count as u64;
    }
}

/// Totals for one link since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCounters {
    pub sent_bits: BitCounts,
    pub sent_frames: u64,
    /// Messages sent for the first time on this link.
    pub sent_messages: u64,
    pub resent_messages: u64,
    /// Lazy announcements that were sent, and the part of `sent_messages` that answered the peer's pulls.
    #[serde(default)]
    pub announced_messages: u64,
    #[serde(default)]
    pub pulled_messages: u64,
    /// Sent frames that the peer reported as lost.
    pub lost_frames: u64,
    pub received_frames: u64,
    /// Datagrams that were truncated, corrupted, forged or from an earlier session.
    pub unauthenticated_datagrams: u64,
    /// Authentic datagrams that had arrived before, or had been recovered from parity.
    pub replayed_datagrams: u64,
    /// Frames that arrived after they had been declared lost, so that their content crossed the link twice.
    pub late_frames: u64,
    /// This node's own frames, which the modem returned.
    pub echoed_datagrams: u64,
    /// Authentic frames that could not be parsed. Each ends the session.
    pub malformed_frames: u64,
    pub established_sessions: u64,
}

impl LinkCounters {
    fn add_counters(&mut self, other: &Self) {
        self.sent_bits.add_counts(&other.sent_bits);
        self.sent_frames += other.sent_frames;
        self.sent_messages += other.sent_messages;
        self.resent_messages += other.resent_messages;
        self.announced_messages += other.announced_messages;
        self.pulled_messages += other.pulled_messages;
        self.lost_frames += other.lost_frames;
        self.received_frames += other.received_frames;
        self.unauthenticated_datagrams += other.unauthenticated_datagrams;
        self.replayed_datagrams += other.replayed_datagrams;
        self.echoed_datagrams += other.echoed_datagrams;
        self.late_frames += other.late_frames;
        self.malformed_frames += other.malformed_frames;
        self.established_sessions += other.established_sessions;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    /// One of many peers on a shared modem, with which no session is needed.
    Standby,
    Connecting,
    Up,
    /// The session exists, but answers have been overdue for a while.
    Unresponsive,
    /// The peer's wire version or federation settings differ, as the text explains.
    Incompatible(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub peer: ServerId,
    pub state: LinkState,
    /// The sending rate estimated from acknowledgements; at most the nominal rate.
    pub measured_bps: f64,
    pub round_trip_s: Option<f64>,
    /// The recent fraction of sent frames that were lost outside outages.
    pub loss: f64,
    /// What is left of `measured_bps` after loss, short frames, turnarounds and the budget, outside outages.
    pub goodput_bps: f64,
    /// The longest datagram that is sent. It is below the MTU where long frames are lost too often.
    pub max_frame_bytes: usize,
    /// Whether the stations take turns, because their frames seemed to collide.
    pub is_alternating: bool,
    /// The time since the last authentic datagram, if there has been one since the start.
    pub last_heard_s: Option<f64>,
    /// For how long the peer has not been heard, if answers are overdue or there is no session. Otherwise 0.
    pub silence_s: f64,
    /// For how long there has been no responsive session. The peer is heard meanwhile if only this node's transmitter is dead.
    #[serde(default)]
    pub disconnected_s: f64,
    /// The recent fraction of the time without an outage, the number of recent outages and their mean length.
    pub availability: f64,
    pub outage_count: f64,
    pub mean_outage_s: f64,
    /// What may still be spent of the budget of the link or of its modem, whichever is less, if its window exceeds an hour.
    pub remaining_budget_bytes: Option<u64>,
    /// How long the oldest live message has waited for this link.
    pub queue_delay_s: f64,
    /// Sequence numbers that the peer has requested and that exist. Some may be for rooms that it does not need.
    pub backlog: u64,
    pub counters: LinkCounters,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TreeStatus {
    /// `None` while this node has no path to a root.
    pub root: Option<ServerId>,
    pub parent: Option<LinkId>,
    pub children: Vec<LinkId>,
    /// Hops from the root.
    pub depth: u32,
}

/// How far a node is behind one of its neighbours.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    pub delay_s: u32,
    /// An upper bound of the messages that wait at the neighbour.
    pub message_count: u32,
}

impl Lag {
    pub(crate) const MAX_VALUE: u32 = 1 << 24;
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCounters {
    /// Parents lost to a failure.
    pub repairs: u64,
    /// Parents changed to improve the balance.
    pub moves: u64,
    pub refused_sends: u64,
    pub dropped_hints: u64,
    /// Messages that arrived when they were stored already.
    pub duplicate_messages: u64,
    /// The reports of bounds on the silence of links.
    #[serde(default)]
    pub silence_reports: u64,
}

impl NodeCounters {
    fn add_counters(&mut self, other: &Self) {
        self.repairs += other.repairs;
        self.moves += other.moves;
        self.refused_sends += other.refused_sends;
        self.dropped_hints += other.dropped_hints;
        self.duplicate_messages += other.duplicate_messages;
        self.silence_reports += other.silence_reports;
    }
}

/// The counters of the engines that a node has stopped.
#[derive(Default)]
pub(crate) struct PreviousCounters {
    node: NodeCounters,
    /// By [`LinkId`]; empty until an engine has stopped.
    pub links: Vec<LinkCounters>,
}

impl PreviousCounters {
    pub fn from_status(status: &Status) -> Self {
        Self { node: status.counters, links: status.links.iter().map(|link| link.counters).collect() }
    }

    pub fn add_to_status(&self, mut status: Status) -> Status {
        status.counters.add_counters(&self.node);
        status.links.iter_mut().zip(&self.links).for_each(|(link, counters)| link.counters.add_counters(counters));
        status
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// In the order of [`Config::links`](crate::Config::links).
    pub links: Vec<LinkStatus>,
    /// In the order of [`Config::nets`](crate::Config::nets).
    #[serde(default)]
    pub nets: Vec<NetStatus>,
    pub trees: Vec<TreeStatus>,
    /// Whether any other server answers.
    pub is_connected: bool,
    /// The servers to which there has been no path for about a minute, in ascending order.
    pub unreachable_servers: Vec<ServerId>,
    /// Set while a neighbour reports that live messages reach this node minutes late.
    pub lag: Option<Lag>,
    /// The indexes in the roster of the rooms of which this node follows only the urgent messages.
    #[serde(default)]
    pub urgent_only_rooms: Vec<usize>,
    /// While `lag` is set: the indexes of the seeded rooms that this node follows in full and that have the most traffic,
    /// the busiest first.
    #[serde(default)]
    pub busiest_rooms: Vec<usize>,
    /// Set from the start until history has stopped arriving, while messages are known to be missing, and while storage fails.
    pub is_catching_up: bool,
    /// The time since this node was last known to have all that had reached the roots of the trees. Silence makes it grow. `None`
    /// until the node has caught up after its start.
    pub up_to_date_age_s: Option<f64>,
    /// The same for the messages of every server that was not unreachable, also of one that is rarely heard.
    pub all_up_to_date_age_s: Option<f64>,
    /// The reachable servers beyond a link that can be silent for over a quarter of an hour, so that its failure goes unnoticed, in
    /// ascending order. These are all others if they are too many to report.
    #[serde(default)]
    pub rarely_heard_servers: Vec<ServerId>,
    /// An upper bound of the sequence numbers that this node or a supplier knows to exist, and that are not yet shown or known
    /// to be for other rooms.
    pub missing_count: u64,
    /// The estimated time until `missing_count` is 0, if it is falling.
    pub catch_up_remaining_s: Option<f64>,
    /// This node's own messages that two reachable servers are not known to hold. At 0, the end of this node and of any other one loses no
    /// message. The declaration of a gap counts too, also while it may still be due. `None` if storage cannot be read.
    pub unsent_count: Option<u64>,
    /// Those of them that no neighbour has stored yet.
    pub unforwarded_count: Option<u64>,
    pub is_shedding: bool,
    /// Set while the node is stopped by a storage failure. `links` and `trees` are then empty.
    pub storage_error: Option<String>,
    pub counters: NodeCounters,
}
