//! The constants of the dialling policy. `journal/connected-modems.md` has the measurements behind them.

use std::ops::Range;

/// A station dials at a random time within these ranges after the frequency has become idle.
pub const URGENT_SLOTS_S: Range<f64> = 0.5..4.5;
pub const NORMAL_SLOTS_S: Range<f64> = 5.0..15.0;
/// A frequency that is busy for this long is dialled on anyway, since a detector may take noise for a signal.
pub const URGENT_BUSY_TIMEOUT_S: f64 = 300.0;
pub const NORMAL_BUSY_TIMEOUT_S: f64 = 900.0;

/// An attempt lasts this share longer than its timeout at the end with the lower ID, and at the other. Of two stations that dial each
/// other, the first then gives up in time to answer a further request.
pub const ATTEMPT_EXTENSIONS: [Range<f64>; 2] = [0.0..0.2, 0.8..1.0];
pub const FIRST_DIAL_TIMEOUT_S: f64 = 30.0;
pub const MAX_DIAL_TIMEOUT_S: f64 = 90.0;
/// A modem that has not keyed the radio after this time is waiting for the peer's call with another station. Meanwhile it would
/// answer nobody, so the attempt is aborted, and repeated after the deferral.
pub const KEYING_TIMEOUT_S: f64 = 8.0;
pub const DEFERRAL_S: f64 = 80.0;
pub const FIRST_BACKOFF_S: f64 = 30.0;
pub const BACKOFF_FACTOR: f64 = 2.0;
pub const URGENT_BACKOFF_SHARE: f64 = 0.25;
/// Advisory records and keep-alives wait this long for a call that has another reason.
pub const UPKEEP_DELAY_S: f64 = 600.0;
/// Batching delays, backoffs and that delay are shortened by a random share of up to this.
pub const WAIT_SPREAD: f64 = 0.5;
pub const UNREACHABLE_FAILURE_COUNT: u32 = 4;
/// The links of a device that is down or silenced become unreachable after this time.
pub const UNAVAILABLE_TIMEOUT_S: f64 = 30.0;

/// The longest call while another peer waits with an urgent message, while one waits at all, and otherwise. Other stations cannot
/// call in meanwhile.
pub const MIN_CALL_S: f64 = 30.0;
pub const SHARED_CALL_S: f64 = 180.0;
pub const MAX_CALL_S: f64 = 240.0;
pub const CALLER_TOKEN_TIMEOUT_S: f64 = 90.0;
pub const HANG_UP_TIMEOUT_S: f64 = 90.0;
/// Longer than a driver takes to end a call or to fail. An attempt that began sooner would wait in its queue, and count as deferred.
pub const ABORT_TIMEOUT_S: f64 = 180.0;

/// The modem's buffer is filled for this time at the link's rate, or with this many of its bursts if that is more.
pub const BUFFER_S: f64 = 20.0;
pub const BUFFER_BURSTS: usize = 2;
pub const MAX_BUFFER_BYTES: usize = 8192;
/// Half of the sender's window.
pub const MAX_UNACKNOWLEDGED_DATAGRAMS: u32 = 48;

/// Mercury does not dial a station for up to 210 s after it has heard that station connect to another.
pub const CALL_IN_GAP_S: f64 = 210.0;
/// While calls follow each other without such a gap, every peer is dialled at least this often.
pub const MIN_POLL_INTERVAL_S: f64 = 240.0;
pub const POLL_INTERVAL_PER_PEER_S: f64 = 70.0;
