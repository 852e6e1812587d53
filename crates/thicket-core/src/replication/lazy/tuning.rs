//! The constants of lazy announcements. None has to agree between servers. The measurements are in `journal/announcements.md`.

/// A live message can be announced for this long, if it is among this many last ones.
pub const RECENT_TIMEOUT_S: f64 = 90.0;
pub const MAX_RECENT_COUNT: usize = 512;
/// What a frame with a pulled message needs besides it.
pub const PULLED_FRAME_OVERHEAD_BITS: usize = 200;
/// A path counts as stalled only if a live message arrived at most this long before it fell silent.
pub const TRAFFIC_TIMEOUT_S: f64 = 120.0;
/// A `Watch` for more servers than this asks for all rooms.
pub const MAX_WATCHED_SERVERS: usize = 16;
/// The announced messages that a node remembers while it lacks them, and for how long.
pub const MAX_MISSING_COUNT: usize = 384;
pub const MISSING_TIMEOUT_S: f64 = 240.0;
/// A pull of a message that this node does not get is declined after this time.
pub const WAITING_PULL_TIMEOUT_S: f64 = 45.0;
/// The typical length of a pulled message with its share of the frame.
pub const PULLED_MESSAGE_BITS: f64 = 190.0;
