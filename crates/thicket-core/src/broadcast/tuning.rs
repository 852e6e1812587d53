//! The constants of what the streams of a net carry.

/// A parent leaves it to its children to request a log of which more sequence numbers than this lie beyond the frontier.
pub const MAX_RESUMED_LENGTH: u32 = 512;
/// A normal message that is older than this is backlog.
pub const MAX_LIVE_AGE_MINUTES: u32 = 3;
/// A parent tells its children the length of a log whose backlog reaches this far beyond what they know.
pub const MAX_UNANNOUNCED_BACKLOG: u32 = 32;
/// A parent repeats what its children have if that takes at most this long. Otherwise it waits for their positions.
pub const MAX_REPETITION_S: f64 = 20.0;
/// It stops waiting after this many cycles without one.
pub const POSITION_TIMEOUT_CYCLES: f64 = 5.0;
/// A digest that has not matched is followed by at least this many names.
pub const MIN_WIDENED_NAMES: usize = 16;
pub const FRONTIER_SAVE_INTERVAL_S: f64 = 5.0;
/// A child that has requested this many sequence numbers gets them in the catch-up stream.
pub const MIN_BULK_LENGTH: u32 = 64;
/// The requested answers that one station gets before the next.
pub const STATION_TURN_BITS: usize = 1024;
/// One in this many such turns goes round, and the others go to the station that lacks least.
pub const ROUND_TURN_INTERVAL: usize = 4;
/// A catch-up starts with the oldest messages: one for this many that remain, and at most the second number.
pub const MESSAGES_PER_OLDEST_ANSWER: usize = 5;
pub const MAX_OLDEST_ANSWERS: usize = 256;
/// The most live messages that wait in memory for one stream.
pub const MAX_QUEUE_LENGTH: usize = 2048;
/// A run of filtered sequence numbers of this length is reported without waiting for the next message.
pub const MAX_DEFERRED_LENGTH: usize = 128;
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
/// The same for an entry of a list of changes or of requests.
pub const TYPICAL_LISTED_BITS: usize = 12;
/// The headers and the ends of logs whose origins have no message for a net get this share of its rate, in a token bucket of the
/// size below. One restart of an origin costs about the last number.
pub const HEADER_RATE_SHARE: f64 = 0.02;
pub const MAX_HEADER_CREDIT_BITS: usize = 2048;
pub const TYPICAL_RESTART_BITS: usize = 256;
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
