//! The records of a run: `history.jsonl` (what clients saw) and `frames.jsonl` (what crossed the links).
//!
//! Nodes, links and rooms are indexes into the scenario. Records borrow their strings, so creating one does not
//! allocate. Files hold times rounded down to milliseconds.

mod reader;
mod writer;

pub(crate) use reader::FrameReader;
pub use reader::{read_frames, read_history};
pub use writer::RecordWriter;

use crate::link_model::Transmission;
use crate::scenario::Medium;

pub const HISTORY_FILE_NAME: &str = "history.jsonl";
pub const FRAMES_FILE_NAME: &str = "frames.jsonl";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryRecord<'a> {
    pub time_us: u64,
    pub event: HistoryEvent<'a>,
}

/// `line` is an index into [`Scenario::get_actions`](crate::scenario::Scenario::get_actions).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryEvent<'a> {
    /// The origin saved the message.
    Ack { node: usize, line: usize, message_id: &'a str },
    /// The origin refused the message.
    Busy { node: usize, line: usize },
    /// The send failed or timed out; the message may or may not have been saved.
    Error { node: usize, line: usize },
    /// A client of `node` can read the message.
    Deliver(Delivery<'a>),
    /// The message can be previewed at `node`, but waits for earlier ones from its origin.
    Held { node: usize, message_id: &'a str },
    /// Overload made `node` start or stop dropping all hints.
    Shedding { node: usize, active: bool },
    /// `node` dropped `count` hints since its previous record of this kind.
    HintDropped { node: usize, count: u64 },
    /// `node` received `count` hints from other nodes since its previous record of this kind.
    HintShown { node: usize, count: u64 },
    /// Fault `index` started. `node` is the resolved target of a node fault.
    Fault { index: usize, node: Option<usize> },
}

/// A message as `node` decoded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery<'a> {
    pub node: usize,
    pub message_id: &'a str,
    pub origin: usize,
    pub room: usize,
    pub user: &'a str,
    /// See [`compute_body_crc32`].
    pub body_crc32: u32,
    /// Shown out of order, after the origin lost its disk.
    pub recovered: bool,
    /// The node got the message's room or key only after later messages of its origin.
    pub history: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameRecord<'a> {
    pub time_us: u64,
    pub event: FrameEvent<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameEvent<'a> {
    /// `bytes` is the datagram length. On a net, `unasked` holds the ID of each message whose transmission starts in
    /// this frame without answering a request, if the driver knows them. `mode` is an index in the net's modes, or 0 without any.
    Offer { medium: Medium, from: usize, bytes: usize, mode: usize, unasked: &'a [&'a str] },
    /// A frame starts its airtime on a net, with its preamble if it has one.
    Transmit { net: usize, from: usize, bytes: usize, mode: usize, offered_us: u64, end_us: u64 },
    /// `messages` holds the ID of every message decoded from the frame, including those that `to` already has.
    /// `offered_us` is the time of the frame's offer, if the driver knows it. A frame `is_late` if `to` had
    /// declared it lost. `to` then decodes nothing, and `messages` are those that the driver knows it to carry.
    Arrive { link: usize, to: usize, messages: &'a [&'a str], offered_us: Option<u64>, is_late: bool },
}

impl From<Transmission> for FrameRecord<'_> {
    fn from(Transmission { net, from, bytes, mode, offered_us, start_us, end_us }: Transmission) -> Self {
        Self { time_us: start_us, event: FrameEvent::Transmit { net, from, bytes, mode, offered_us, end_us } }
    }
}

/// Returns the zlib CRC-32 of the UTF-8 encoding of `body`.
pub fn compute_body_crc32(body: &str) -> u32 {
    crc32fast::hash(body.as_bytes())
}
