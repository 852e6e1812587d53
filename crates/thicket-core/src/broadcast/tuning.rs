//! The constants of what the streams of a net carry.

/// A parent that is catching up on more of a log than this leaves it to its children to request.
pub const MAX_LIVE_BACKLOG: u32 = 64;
/// The most live messages that wait in memory for one stream.
pub const MAX_QUEUE_LENGTH: usize = 2048;
/// A run of filtered sequence numbers of this length is reported without waiting for the next message.
pub const MAX_DEFERRED_LENGTH: usize = 128;
/// How far back a new parent looks for the last message that its children need.
pub const START_SEARCH_DEPTH: u32 = 256;
/// The position of an overheard stream is continued only for this long.
pub const MAX_INHERITED_AGE_S: f64 = 900.0;
/// The most stored messages that are read at once.
pub const SCAN_LENGTH: usize = 64;
/// Only this many last sequence numbers of a log are searched for requested urgent messages, and this many batches for a frame.
pub const MAX_URGENT_SCAN_LENGTH: u32 = 16_384;
pub const MAX_URGENT_SCANS_PER_FRAME: usize = 256;
/// An open request that lacks at most this many earlier sequence numbers is answered like live messages.
pub const MAX_CURRENT_REQUEST_BACKLOG: u32 = 8;
/// A longer message is sent in parts of this length, between which other messages can go.
pub const PART_BITS: usize = 2048;
/// While both wait, catch-up and long messages each get one bit for this many of live messages.
pub const LIVE_BITS_PER_CATCH_UP_BIT: usize = 4;
/// The assumed lengths of an item without a message, and of the answer to one requested sequence number.
pub const TYPICAL_ITEM_BITS: usize = 48;
pub const TYPICAL_REQUESTED_BITS: usize = 64;
/// A changed query is sent at most this often.
pub const QUERY_INTERVAL_S: f64 = 30.0;
/// A query is told what is unavailable after this time, in which a server that keeps text longer can answer.
pub const QUERY_GAP_DELAY_S: f64 = 600.0;
/// An urgent message takes at most this many earlier messages of its log along.
pub const MAX_PROMOTED_COUNT: u32 = 4;
/// The share of a net's rate at which the queue of one stream is assumed to drain.
pub const LIVE_RATE_SHARE: f64 = 0.6;
/// A net carries hints while the bits of a station's streams take less than this share of its rate, in a token bucket with
/// the first deficit below. The second limits how long past traffic counts.
pub const HINT_TRAFFIC_SHARE: f64 = 0.02;
pub const MAX_HINT_DEFICIT_S: f64 = 30.0;
pub const MAX_TRAFFIC_DEFICIT_S: f64 = 180.0;
pub const MAX_QUEUED_HINTS: usize = 4;
/// A stream to a parent is behind while its live messages wait this long.
pub const BEHIND_WAIT_S: f64 = 45.0;
/// The number of requested messages of each log whose destinations a report of that names.
pub const SAMPLE_LENGTH: usize = 16;
