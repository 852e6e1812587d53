//! The constants of lazy announcements. None has to agree between servers. The measurements are in `journal/announcements.md`
//! and `journal/fade-tails.md`.

/// A live message can be announced for this long, if it is among this many last ones.
pub const RECENT_TIMEOUT_S: f64 = 90.0;
pub const MAX_RECENT_COUNT: usize = 512;
/// What a frame with a pulled message needs besides it.
pub const PULLED_FRAME_OVERHEAD_BITS: usize = 200;

// Watches

/// An overdue parent stalls its trees only if a live message arrived at most this long before its last frame.
pub const TRAFFIC_TIMEOUT_S: f64 = 120.0;
/// A watch starts when the stall has lasted for this time, and that of this many empty frames on the spare link.
pub const WATCH_DELAY_S: f64 = 7.0;
pub const WATCH_DELAY_FRAMES: f64 = 8.0;
/// The least interval between two `Watch` records on a link, in the same form.
pub const WATCH_INTERVAL_S: f64 = 2.0;
pub const WATCH_INTERVAL_FRAMES: f64 = 15.0;
/// A watch outlasts its silence by this time, since the backlog comes first.
pub const WATCH_HOLD_S: f64 = 10.0;
/// The announcements start this long before the stall, since the announcer's path may be the shorter one.
pub const HISTORY_MARGIN_S: f64 = 6.0;
/// A `Watch` for more servers than this asks for all rooms.
pub const MAX_WATCHED_SERVERS: usize = 16;
/// The last list of servers is reused while it is at most this many times as long as a new one.
pub const MAX_LISTED_SERVERS_RATIO: usize = 2;

// Pulls

/// The announced messages that a node remembers while it lacks them, and for how long.
pub const MAX_MISSING_COUNT: usize = 384;
pub const MISSING_TIMEOUT_S: f64 = 240.0;
/// The time from an announcement to its pull if an ancestor's parent is overdue, since that ancestor may pull it too.
pub const STALLED_PULL_DELAY_S: f64 = 3.0;
/// The same without a known stall.
pub const UNSTALLED_PULL_DELAY_S: f64 = 12.0;
/// A message is pulled from another neighbour if the first has not answered in this time.
pub const PULL_RETRY_S: f64 = 40.0;
/// The open pulls of a link fill its round trip and this much more.
pub const PULL_WINDOW_S: f64 = 4.0;
/// The typical length of a pulled message with its share of the frame, and the weight of its airtime in the choice of a link.
pub const PULLED_MESSAGE_BITS: f64 = 190.0;
pub const AIRTIME_WEIGHT: f64 = 3.0;
/// A pull of a message that this node is pulling itself is declined after this time.
pub const WAITING_PULL_TIMEOUT_S: f64 = 45.0;

// Detours

/// A message that was stored longer than this before the stall has passed the stalled link.
pub const DETOUR_MARGIN_S: f64 = 12.0;
/// A node without a spare route asks its children for one only if its subtree has at most this many servers.
pub const MAX_DETOUR_SUBTREE_SIZE: usize = 16;
