//! The limits and timeouts of file transfers.

/// The most bytes of files that a server stores without a request of its own users.
pub const MAX_FILE_CACHE_BYTES: u64 = 32 << 20;
/// The most unfinished requests of a server's own users.
pub const MAX_FILE_REQUESTS: usize = 128;
/// The most files that a server relays, serves or overhears at a time. It bounds the memory that neighbours can take.
pub const MAX_RELAYED_FILES: usize = 128;
/// The interval at which the routes of transfers are reviewed.
pub const REVIEW_INTERVAL_S: f64 = 5.0;
/// A supplier that has sent a chunk within this time is kept although the tree has changed.
pub const ROUTE_CHANGE_DELAY_S: f64 = 120.0;
/// A transfer without progress repeats its request and its probes after this time, which doubles up to the next.
pub const FIRST_RETRY_INTERVAL_S: f64 = 600.0;
pub const MAX_RETRY_INTERVAL_S: f64 = 86_400.0;
/// The first of those intervals after a busy supplier's refusal.
pub const BUSY_RETRY_INTERVAL_S: f64 = 30.0;
/// An overheard transfer ends after this time without a chunk.
pub const OVERHEARING_TIMEOUT_S: f64 = 1800.0;
/// The most neighbours that one round of probes asks.
pub const MAX_PROBE_COUNT: usize = 8;
/// While a supplier works, only the neighbours with at least this share of its rate are probed.
pub const MIN_PROBED_RATE_SHARE: f64 = 0.5;
/// A request names at most this many ranges. The last one takes the rest of the file.
pub const MAX_REQUESTED_RANGES: usize = 32;
/// A link that could not take a chunk is offered one again after this time.
pub const BUSY_LINK_DELAY_S: f64 = 1.0;
/// No frame is sent for fewer bytes than this, unless they end a range.
pub const MIN_CHUNK_BYTES: usize = 16;
/// Chunks stop once this share of an allowance is spent, so that the rest stays for text.
pub const MAX_ALLOWANCE_SHARE: f64 = 0.5;
/// A lost message and its report can each wait for a chunk, so on a lossy link a chunk has only this share of the target length.
pub const LOSSY_FRAME_SHARE: f64 = 0.7;
/// Chunks that wait for the recovery of messages still get this share of their usual time.
pub const MIN_HELD_SHARE: f64 = 0.25;
/// The share of a half-duplex link's time that chunks take. The pauses are for the peer, which cannot interrupt them.
pub const HALF_DUPLEX_SHARE: f64 = 0.5;
/// The share of a net's budget that chunks may take.
pub const NET_BUDGET_SHARE: f64 = 0.25;
/// A chunk on a net has at most this many bytes, and leaves the second number of the MTU to the frame's other fields.
pub const MAX_NET_CHUNK_BYTES: usize = 192;
pub const NET_FRAME_HEADER_BYTES: usize = 48;
/// The measured rate replaces the estimated one after this many chunks.
pub const MIN_MEASURED_CHUNKS: u32 = 6;
/// The assumed delay of a request and its first chunk.
pub const REQUEST_DELAY_S: f64 = 10.0;
