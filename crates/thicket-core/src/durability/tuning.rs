//! The constants that trade the time until a message is safe against airtime. None has to agree between servers.

// Holders

/// A holder is gone once it has been unreachable for this long, which takes at least 40 s more to be noticed.
pub const HOLDER_TIMEOUT_S: f64 = 260.0;
/// A silent holder may return, so its replacement may spend a budget only after this time.
pub const METERED_HOLDER_TIMEOUT_S: f64 = 3600.0;
/// A partition silences most holders at once. In a minority, a message with one reachable holder gets another only after this time.
pub const MINORITY_HOLDER_TIMEOUT_S: f64 = 86_400.0;
/// The list of unreachable servers is outdated for this long after a start, and after a partition has begun or ended.
pub const SETTLING_DELAY_S: f64 = 150.0;
/// The same after a cut-off server has connected again.
pub const RECONNECTION_DELAY_S: f64 = 45.0;
/// A holder whose new logs are out of this server's scope is checked at this interval, since its restarts go unnoticed.
pub const HOLDER_POLL_INTERVAL_S: f64 = 6.0 * 3600.0;
/// Such a check is no sign of a restart, and can wait for a probe at each idle link. The holder is absent only after this time.
pub const HOLDER_POLL_TIMEOUT_S: f64 = 3.0 * 3600.0;
/// A server answers for the tokens of this many of its runs.
pub const MAX_RUN_COUNT: usize = 256;
/// Beyond this many earlier logs whose messages are safe, the holdings of all those stay on disk until a holder is gone.
pub const MAX_LOADED_LOGS: usize = 128;

// Requests

/// The typical size of a query for new messages and of its report, with their framing.
pub const ROUND_BITS: f64 = 250.0;
/// The share of the first hop's rate that those take, and that all requests take. The second hop carries the former of all the
/// relay's children.
pub const ROUTINE_SHARE: f64 = 0.001;
pub const REPAIR_SHARE: f64 = 0.05;
/// The latter for an idle server on a link without a budget.
pub const IDLE_REPAIR_SHARE: f64 = 0.15;
/// The shares shrink by this factor while a long backlog needs the server's links.
pub const BACKLOG_RATE_FACTOR: f64 = 0.1;
/// The limits on the interval between queries for new messages. The last applies under a budget.
pub const MIN_ROUTINE_INTERVAL_S: f64 = 2.0;
pub const MAX_ROUTINE_INTERVAL_S: f64 = 600.0;
pub const MAX_METERED_ROUTINE_INTERVAL_S: f64 = 3600.0;
/// The same for the queries that follow a message again, or one whose holder is gone.
pub const MAX_REPEAT_INTERVAL_S: f64 = 60.0;
/// While this server keeps sending, its count cannot reach 0 anyway. So if it has stored a message of another server within the first
/// time, a query for new messages waits until it has sent none for one interval, or for at most this many intervals.
pub const OTHER_TRAFFIC_TIMEOUT_S: f64 = 60.0;
pub const MAX_DEFERRED_INTERVALS: f64 = 6.0;
/// A server that has seen no message for this time is idle.
pub const IDLE_DELAY_S: f64 = 5.0;
/// Once a hop without a budget could also have carried this many bits meanwhile, a query over it ignores those intervals, so
/// that the count falls soon after the last message. Each such query multiplies the delay by the factor, which each interval undoes.
pub const IDLE_BITS: f64 = 6000.0;
pub const IDLE_DELAY_FACTOR: f64 = 3.0;
/// Other requests may run this far ahead of their share.
pub const REPAIR_BURST_S: f64 = 120.0;
/// The limit on the unanswered requests of one kind. Only one query may make copies.
pub const MAX_PENDING_COUNT: usize = 4;
/// A request counts as failed after this time, which doubles with each timeout in a row, up to the given number of times.
pub const REQUEST_TIMEOUT_S: f64 = 300.0;
pub const MAX_TIMEOUT_DOUBLINGS: u32 = 5;
/// A late answer is accepted until this many further requests have failed.
pub const MAX_EXPIRED_COUNT: usize = 16;
/// The limits on a query's selection. With these and [`MAX_HOLDING_RANGES`], a record fits into an optional item of a net.
pub const MAX_QUERY_MESSAGES: usize = 1024;
pub const MAX_SELECTION_BITS: usize = 700;
pub const MAX_HOLDING_RANGES: usize = 6;
/// The number of recipients that are asked for a message before it is copied, and of neighbours to which it is then offered.
pub const MAX_ASKED_RECIPIENTS: usize = 4;
pub const MAX_OFFERED_NEIGHBORS: usize = 4;
/// When all that has failed, it starts again after the first delay, which grows fourfold each time up to the second.
pub const MIN_RETRY_DELAY_S: f64 = 60.0;
pub const MAX_RETRY_DELAY_S: f64 = 4.0 * 3600.0;
/// One review reads at most this many messages to find their recipients.
pub const MAX_READ_COUNT: usize = 4096;

// Copies

/// One query copies at most this many messages, and at most those that take this long at the first hop's rate for copies.
pub const MAX_COPIED_MESSAGES: usize = 200;
pub const MAX_COPY_BATCH_S: f64 = 240.0;
/// Copies take at most this share of a net, or of a link with a budget.
pub const COPY_SHARE: f64 = 0.25;
/// The same for another link. Frame headers take the rest.
pub const UNMETERED_COPY_SHARE: f64 = 0.85;
/// They may run this far ahead of their share, so that few are queued when live messages arrive.
pub const COPY_BURST_S: f64 = 10.0;
/// While live messages have waited for a link for the first time, it takes one copy in the second.
pub const BUSY_QUEUE_DELAY_S: f64 = 3.0;
pub const BUSY_COPY_INTERVAL_S: f64 = 60.0;
/// A link takes no copies once this share of its allowance is spent.
pub const MAX_COPY_BUDGET_SHARE: f64 = 0.4;
/// A query that waits for copies is reviewed this long after any but its last one has arrived, which batches them.
pub const COPY_REVIEW_DELAY_S: f64 = 2.0;
/// A server reports what it has once no missing message has arrived for this long.
pub const COPY_TIMEOUT_S: f64 = 900.0;
/// A relay remembers at most this many requests, each for at most this long.
pub const MAX_RELAYED_COUNT: usize = 1024;
pub const RELAY_TIMEOUT_S: f64 = 4.0 * 3600.0;
