//! The records of a bundle, which are coded with postcard.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::message::{LogId, RoomId};
use crate::wire::descriptor::Placement;

/// A log, and the sequence number below which a server needs nothing of it.
pub type Position = (LogId, u32);

#[derive(Serialize, Deserialize)]
pub enum Record {
    Slices(Vec<SliceRecord>),
    /// The last record, with the exporter's positions.
    End(Vec<Position>),
}

/// What the exporter has of some consecutive sequence numbers of a log.
#[derive(Serialize, Deserialize)]
pub struct SliceRecord {
    pub log: LogId,
    pub text_model: u32,
    pub placement: Placement,
    /// Sequence numbers, each with its [self-contained body](crate::wire::body::encode_standalone_body).
    pub messages: Vec<(u32, Vec<u8>)>,
    /// The exporter has these. Each is in `messages`, or is in one of `skipped_rooms` and does not name the recipient.
    pub examined: Vec<Range<u32>>,
    pub skipped_rooms: Vec<RoomId>,
    /// The rooms that the exporter knows the recipient to be in. The recipient may join one of them while it imports the bundle.
    pub selected_rooms: Vec<RoomId>,
    /// The exporter lacks these, and knows that they are in none of the given rooms and do not name the recipient.
    pub filtered: Vec<(Vec<RoomId>, Vec<Range<u32>>)>,
    /// As in a link's `Gap`: these have expired, or a supplier or a search had no copy.
    pub unavailable: Vec<Range<u32>>,
    pub expired_end: u32,
}
