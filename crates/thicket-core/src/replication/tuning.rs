//! The constants that trade delay against airtime and memory. None has to agree between servers.

// Requests

/// A `Want` lists at most this many held messages, and no long one is added while this many numbers are unanswered.
pub const MAX_LISTED_MESSAGES: usize = 512;
/// Needed ranges this close together go into one `Want`.
pub const MAX_SPAN_DISTANCE: u32 = 16;
/// The root of a minority requests this many of the last messages of each log in its tree, whatever their rooms are.
pub const MINORITY_ROOT_HISTORY_LENGTH: u32 = 128;
/// A backlog is requested from a new supplier once the old one has acknowledged the `Cancel`, or after this time.
pub const CANCEL_TIMEOUT_S: f64 = 120.0;
/// A `NameList` and its answers are shorter than this many `Name` records.
pub const MIN_LISTED_LOGS: usize = 4;
/// A longer list is split, since each one that is misread has to be repeated.
pub const TARGET_LIST_LENGTH: usize = 64;
/// With tags of this length, a log that the parent does not know is taken for another in one case of 32.
pub const SHORT_TAG_BITS: u32 = 5;
/// A `Subscribe` is shorter than the `Open` and `Want` records of this many logs.
pub const MIN_SUBSCRIBED_LOGS: usize = 3;
/// The typical length of a `Name` record.
pub const NAME_BITS: f64 = 48.0;
/// Names wait while a link's unacknowledged records would take this long as names, and are at least the minimum.
pub const NAME_BACKLOG_S: f64 = 20.0;
pub const MIN_NAME_BACKLOG: u64 = 32;
/// The name of a longer log never waits.
pub const MAX_DEFERRED_LOG_LENGTH: u32 = 128;
/// A relay that does not follow a scoped log requests this many of its existing messages before any neighbour needs them.
pub const MAX_NEW_LOG_LENGTH: u32 = 8;
/// A link without idle airtime still sends this many waiting names after each timeout.
pub const OVERDUE_NAME_COUNT: u64 = 8;
pub const NAME_RELEASE_TIMEOUT_S: f64 = 30.0;
/// Of the logs from which the child expects no message, it sends only as many as take this long.
pub const UNEXPECTED_NAMES_S: f64 = 1.0;
/// For this long after a live message, a thin link also has only that many names in flight.
pub const NAME_TRAFFIC_TIMEOUT_S: f64 = 60.0;

// Answers

/// A filtered range at the end of an open request waits for the next message until it has a length within these limits,
/// which is [`DEFERRED_LENGTH_BPS`] divided by the link's rate. A stale position makes the next change of parent expensive.
pub const MIN_DEFERRED_LENGTH: usize = 24;
pub const MAX_DEFERRED_LENGTH: usize = 128;
pub const DEFERRED_LENGTH_BPS: f64 = 20_000.0;
/// While a node waits for the rest of a range, it states the parts that it knows only after this time. Each part would be an item on
/// every later hop.
pub const CLOSED_ANSWER_TIMEOUT_S: f64 = 30.0;
/// A stripe's filtered ranges are not deferred for this many numbers after an `Extent`, which shows that the peer has a use for them.
pub const AWAITED_STRIPE_LENGTH: u32 = 16;
/// The most stored messages that are read to find one answer.
pub const SCAN_BATCH: usize = 48;
/// A message takes at most this many separate filtered ranges along, from the last [`MAX_SKIPPED`] numbers before it.
pub const MAX_RELEASING_RANGES: usize = 4;
pub const MAX_SKIPPED: u32 = 256;
/// A message of a room that a `Graft` adds is sent unasked only if it is younger than this. The longer limit applies while the given
/// share of all servers is delayed, since the new servers are then likely to lack the recent messages.
pub const MIN_SKIPPED_AGE_MINUTES: u32 = 1;
pub const MIN_DELAYED_SKIPPED_AGE_MINUTES: u32 = 3;
pub const SKIPPING_DELAYED_SHARE: f64 = 0.1;

// Priorities

/// A subscription that is at most this far behind is repaired ahead of live messages, which would be held without it.
pub const MAX_REPAIR_BACKLOG: u32 = 24;
/// Repairs go ahead of live messages until those have waited this long. After that only filtered ranges do, which are short
/// and release held messages.
pub const MAX_WAIT_FOR_REPAIRS_S: f64 = 15.0;
/// A message of at most this age is live, not catch-up. A wrong wall clock only changes the priority of a few messages.
pub const RECENT_MINUTES: u32 = 10;
/// A message that was sent at most this long before its link came up is still live, so a restart leaves no catch-up.
pub const SHORT_OUTAGE_MINUTES: u32 = 3;
/// A new request has at most this many of a log's last messages queued as live.
pub const MAX_RECENT_COUNT: u32 = 256;
/// The urgent messages among this many of a log's last numbers go ahead of the rest of a backlog.
pub const MAX_URGENT_SCAN_LENGTH: u32 = 16_384;
/// The most batches that are read in search of the next one at once.
pub const MAX_URGENT_SCANS_PER_CALL: usize = 256;
/// A frame whose catch-up is at least this many messages, all urgent, shows that its sender has more of them.
pub const MIN_URGENT_RUN_LENGTH: usize = 3;
/// A supplier's urgent backlog is taken to have ended when no such frame has arrived for this long.
pub const URGENT_BACKLOG_TIMEOUT_S: f64 = 20.0;
/// The same for its whole catch-up, and frames with that many messages of any priority.
pub const SUPPLIER_TIMEOUT_S: f64 = 30.0;
/// A new count of suppliers is sent only if it differs from the last by more than this share of the smaller one.
pub const SUPPLIER_COUNT_TOLERANCE: f64 = 0.25;
/// A message on its way to the root has most of its room waiting, so it is queued as if it had arrived this much earlier.
pub const UPWARD_LEAD_S: f64 = 200.0;
/// A message that has already waited elsewhere has a lead too: this much for each minute of its age beyond the first.
pub const LEAD_PER_MINUTE_S: f64 = 60.0;
/// Catch-up is guaranteed one bit for this many bits of other data.
pub const LIVE_BITS_PER_CATCH_UP_BIT: i64 = 4;
/// That guarantee starts after live messages have had this many bits, so it does not interrupt a short burst.
pub const INITIAL_DEBT_BITS: i64 = 8192;
/// Catch-up serves the log that is furthest behind in time. One frame in this many serves the logs in turn, so none starves.
pub const ROUND_ROBIN_PERIOD_FRAMES: u64 = 4;
/// All frames do while no log is this far behind, since live messages are then held for each of the short backlogs.
pub const MIN_ORDERED_BACKLOG_MINUTES: u32 = 20;
/// The share of the link at which a log's virtual clock keeps up with real time.
pub const ORIGIN_SHARE: f64 = 0.25;
/// A room change is queued as if it were at most this long. It holds all later messages of its origin, and with the keys of
/// a few servers it is ten times the size of one.
pub const MAX_ROOM_CHANGE_SHARE_BITS: usize = 400;
/// A log loses a preference while its messages exceed its share of the link by this much.
pub const MAX_SHARE_EXCESS_S: f64 = 60.0;
/// An urgent message's length class is the number of these that its payload reaches.
pub const URGENT_CLASS_START_BITS: [usize; 3] = [1024, 4096, 16_384];
/// Further live messages are read from the log as catch-up.
pub const MAX_QUEUED_MESSAGES: usize = 2048;
pub const MAX_MESSAGES_PER_SUBSCRIPTION: usize = MAX_QUEUED_MESSAGES / 2;

// Frames

/// Urgent messages and resends get short frames with parity until live messages have waited this long.
pub const MAX_WAIT_FOR_EXPEDITING_S: f64 = 8.0;
/// When messages have waited this long, frames are filled to the MTU, since overhead then costs more than their length.
pub const FULL_FRAME_WAIT_S: f64 = 20.0;
/// A link with its own transmitter fills them as soon as its queue takes this long to send.
pub const FULL_FRAME_BACKLOG_S: f64 = 10.0;
/// That includes a frame with an urgent message, if it follows another within this time.
pub const FREQUENT_URGENT_INTERVAL_S: f64 = 60.0;
/// It also fills them while its catch-up has this many sequence numbers for each bps, which take about half an hour. A shorter
/// one is typically that of a few origins, and longer frames would delay the live messages of all others.
pub const FULL_FRAME_CATCH_UP_PER_BPS: f64 = 10.0;
/// The number of queued messages that are considered for the rest of a frame.
pub const PACKING_WINDOW: usize = 32;
/// The share of a link's rate that is typically left for live messages.
pub const LIVE_EFFICIENCY: f64 = 0.8;
/// A generous estimate of a filtered range's item, and of half of a message's header.
pub const FILTERED_RANGE_BITS: usize = 40;
/// A frame that has other content takes a fragment only if this much space remains.
pub const MIN_FRAGMENT_BITS: usize = 200;
/// A sender starts no further transfer on a link while this many of its class can make progress.
pub const MAX_ACTIVE_TRANSFERS: usize = 8;
/// A transfer that the peer has stopped requesting is forgotten after this time.
pub const PAUSED_TRANSFER_TIMEOUT_S: f64 = 3600.0;
/// The typical length of a lazy announcement, the most that wait for a link, and for how long.
pub const ANNOUNCEMENT_BITS: usize = 20;
pub const MAX_QUEUED_ANNOUNCEMENTS: usize = 256;
pub const ANNOUNCEMENT_TIMEOUT_S: f64 = 90.0;
/// An announcement waits for company for this time, and that of this many empty frames.
pub const ANNOUNCEMENT_DELAY_S: f64 = 2.0;
pub const ANNOUNCEMENT_DELAY_FRAMES: f64 = 2.0;
/// Pulls use a link's spare time. So announcements take this share of a frame until live messages have waited this long, and then
/// only its rest.
pub const ANNOUNCEMENT_SHARE: f64 = 0.15;
pub const MAX_WAIT_FOR_ANNOUNCEMENTS_S: f64 = 4.0;
/// The answer to a pull goes ahead of live messages once it has waited this long.
pub const MAX_PULL_WAIT_S: f64 = 40.0;
/// Items state the destinations of skipped numbers on links of at least this rate, until live messages have waited this long.
pub const MIN_DESCRIBED_BPS: f64 = 200.0;
/// Among 3,000 servers they are a tenth of a message, so a nearly full link would keep a queue of that length.
pub const MAX_WAIT_FOR_DESTINATIONS_S: f64 = 3.0;
/// The same on a link with this many recent outages. Its queues drain by themselves, and its neighbours pull meanwhile.
pub const MAX_FADING_WAIT_FOR_DESTINATIONS_S: f64 = 30.0;
pub const MIN_FADING_OUTAGE_COUNT: f64 = 0.5;

// Searches

/// A root searches for the messages of an origin that has been absent from its tree for this long.
pub const ABSENCE_TIMEOUT_S: f64 = 300.0;
/// After a partition hundreds of origins are absent at once, so their searches start at this interval.
pub const SEARCH_START_INTERVAL_S: f64 = 10.0;
/// An origin declares a message lost when it has been connected this long without learning of a copy. With the timer's
/// resolution, that is the promised 5 minutes.
pub const GAP_TIMEOUT_S: f64 = 270.0;
/// A `Query` for expired text gets a `Gap` after this time, in which a server that keeps it longer can answer.
pub const EXPIRY_REPORT_DELAY_S: f64 = 600.0;
/// [`GAP_TIMEOUT_S`] at the root, for a retired origin. No user of that server waits, so a slow branch gets more time.
pub const RETIRED_GAP_TIMEOUT_S: f64 = 3600.0;
/// If restarts and changes of root interrupt that time, it is added up, and only this much of it has to be in one piece.
pub const RESUMED_GAP_TIMEOUT_S: f64 = 600.0;
/// After this part of [`GAP_TIMEOUT_S`], an origin also queries the neighbours outside its tree, which may be broken or slow.
pub const TREE_SEARCH_TIMEOUT_S: f64 = 60.0;
/// A neighbour that connects within this time is also asked for expired or damaged messages.
pub const REPAIR_TIMEOUT_S: f64 = 3600.0;
/// A `Query` or a `Located` with more ranges than this is widened to fewer.
pub const MAX_QUERY_RANGES: usize = 64;
/// The most messages that one `Have` lists.
pub const MAX_ANNOUNCED_MESSAGES: usize = 128;
