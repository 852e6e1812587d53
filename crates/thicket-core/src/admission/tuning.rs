//! The tuning constants of admission. `docs/protocol/admission.md` explains how they work together.

use std::ops::Range;

// Updates

/// The minimum interval between updates of the congestion state. They need no timer, since a congested node is busy.
pub const UPDATE_INTERVAL_S: f64 = 3.0;
/// The same after a neighbour has sent changes.
pub const FORWARDING_INTERVAL_S: f64 = 0.7;
/// Prices may fall and links may heal at any moment, so no client is told to wait longer.
pub const MAX_RETRY_AFTER_S: f64 = 120.0;

// The backlog of own messages

/// A normal message is accepted while the backlog plus its user's part of it is below this, so one user can fill half.
/// It holds about 28,000 typical messages.
pub const MAX_BACKLOG_BITS: usize = 8 * (512 << 10);
/// A longer room change cannot use the last part of the limit for records, unless it is urgent.
pub const MAX_RESERVED_RECORD_BYTES: usize = 256;
pub const READ_BATCH: usize = 256;

// The signal

/// The tree along which the levels of servers spread.
pub const SIGNAL_TREE: usize = 0;
/// The delay of level 1. Each further level multiplies it by the square root of 2.
pub const FIRST_LEVEL_S: f64 = 14.0;
/// After a restart, or a change of the stations on a net, this much delay is no sign of an overload. The amount
/// falls to 0 within this time.
pub const RESTART_BACKLOG_S: f64 = 450.0;
pub const RESTART_RECOVERY_S: f64 = 1200.0;
/// The share of all servers that one level of the federation's key stands for.
pub const SHARE_PER_LEVEL: f64 = 0.05;
/// A smaller federation counts as this large, since one congested link can delay most of its servers.
pub const MIN_SERVER_COUNT: usize = 100;
/// The share of a link that the levels of servers may take, and likewise the other keys.
pub const AIRTIME_SHARE: f64 = 0.03;
/// The typical size of a record apart from its changes, and of one change.
pub const RECORD_BITS: f64 = 32.0;
pub const CHANGE_BITS: f64 = 9.0;
/// However slow the link, changes wait no longer than this.
pub const MAX_RECORD_INTERVAL_S: f64 = 240.0;
/// In a federation with scoped logs, some servers' levels are always changing. A child behind a queue of this length gets those
/// changes this many times more rarely, since they would otherwise lengthen the queue that they report.
pub const FULL_LINK_DRAIN_S: f64 = 5.0;
pub const FULL_LINK_INTERVAL_FACTOR: f64 = 3.0;
/// A parent tells its children on nets of the servers from this level on, with at most this share of a net and once in this time.
pub const MIN_NET_DELAY_LEVEL: u8 = 4;
pub const NET_AIRTIME_SHARE: f64 = 0.01;
pub const MIN_NET_DELAYS_INTERVAL_S: f64 = 60.0;

// Prices

/// A lower price is not enforced.
pub const MIN_PRICE_S: f64 = 0.05;
/// The highest price of a room, and the highest outbound price.
pub const MAX_PRICE_S: f64 = 300.0;
/// That of a room half of whose members have fallen behind on this server's nets. A slow net with relays can carry less than one
/// message of each station in [`MAX_PRICE_S`].
pub const MAX_NET_PRICE_S: f64 = 1500.0;
/// A room becomes congested when this share of its members is delayed by [`ONSET_DELAY_S`], and the delays add up to
/// [`ONSET_MARGIN_S`] more than that minimum. The margin decides in small rooms.
pub const ONSET_SHARE: f64 = 0.25;
pub const ONSET_DELAY_S: f64 = 40.0;
pub const ONSET_MARGIN_S: f64 = 400.0;
/// Outside a general overload, a configured room's traffic must also be at least this share of that of the delayed members' larger rooms.
pub const MINOR_ROOM_TRAFFIC_RATIO: f64 = 0.25;
/// The room stays congested for this long afterwards. That costs nothing while no member is delayed.
pub const CONGESTION_TIMEOUT_S: f64 = 3600.0;
/// Long messages stay refused for this long after a room's price has ended.
pub const LENGTH_LIMIT_HOLD_S: f64 = 240.0;
/// The price is the sum of the members' squared delays, divided by this and by the square root of their number.
pub const PRICE_SCALE_S: f64 = 300.0;
/// A price below this is reduced by its ratio to this, which gives fine steps where only the noisiest origins are refused.
pub const LOW_PRICE_S: f64 = 30.0;
/// For this long after a refusal, the price determines this server's rate, and `limit_change` applies.
pub const BINDING_S: f64 = 60.0;
/// In messages a second, per second.
pub const MAX_RATE_INCREASE: f64 = 0.002;
pub const MIN_RISE_TIME_S: f64 = 100.0;
/// The smoothed price is multiplied by this power of the target's ratio to it. That ratio is limited in both directions.
pub const PROPORTIONAL_GAIN: f64 = 0.3;
pub const MAX_TARGET_RATIO: f64 = 20.0;
/// Members that have fallen behind are ignored while they are less than this share of the room.
pub const MAX_BEHIND_SHARE: f64 = 0.35;
/// In a room of this size, the slowest member is ignored, and one more for each hundred.
pub const LARGE_ROOM_SIZE: usize = 8;
/// In a smaller room, a server may send this many typical messages in `RECENT_SEND_TIMEOUT_S` without the room's own price.
/// One member that has fallen behind sets that price, and refusing 2 bps would not help it.
pub const MAX_QUIET_ROOM_WEIGHT: f64 = 8.0;
/// A server *floods* a room while its sends in `RECENT_SEND_TIMEOUT_S` exceed this many typical messages, divided by the number of other
/// members. Below that, all senders together use at most half of 100 bps.
pub const ROOM_FLOOD_WEIGHT: f64 = 200.0;
/// A server that has sent more than this to all rooms in that time may be the cause of its own queue.
pub const SERVER_FLOOD_WEIGHT: f64 = 100.0;
/// The price of all rooms rises to its maximum as the delay toward the root passes through this range.
pub const OUTBOUND_DELAY_RANGE_S: Range<f64> = 180.0..900.0;
/// A server that has had that price for this long changes to a tree without a queue, at most once in this interval.
pub const TREE_CHANGE_DELAY_S: f64 = 300.0;
pub const TREE_CHANGE_INTERVAL_S: f64 = 3600.0;

// The general price

/// The price of level 1, and the ratio of successive levels.
pub const FIRST_PRICE_S: f64 = 10.0;
pub const PRICE_LEVEL_RATIO: f64 = 1.6;
/// An overload is general once this share of all servers is delayed, and the slowest by this much. It ends this long after its
/// last sign.
pub const GENERAL_ONSET_SHARE: f64 = 0.4;
pub const GENERAL_ONSET_DELAY_S: f64 = 80.0;
pub const GENERAL_TIMEOUT_S: f64 = 300.0;
/// A surge starts it too if this share was delayed on average before, which shows that there was no spare capacity.
pub const SURGE_MEAN_SHARE: f64 = 0.003;
/// That holds only up to this multiple of the earlier rate. The delays of a quiet time say nothing of the capacity.
pub const MAX_SURGE_RATIO: f64 = 6.0;
/// A surge also starts it if it would fill this share of the root's fastest link.
pub const SURGE_LINK_SHARE: f64 = 0.75;
/// In a surge the price is at least this multiple of the base interval.
pub const SURGE_PRICE_FACTOR: f64 = 5.0;
/// One origin counts toward a surge with at most this many messages a second, after a burst of this many.
pub const MAX_ORIGIN_RATE: f64 = 1.0;
pub const MAX_ORIGIN_BURST: f64 = 10.0;
/// A message stands for at most this many of its log that this server does not receive.
pub const MAX_SEQUENCE_STEP: u32 = 32;
/// A message is late if its age exceeds the least of its origin's messages by this. Send times have a resolution of 60 s.
pub const LATE_MESSAGE_AGE_S: f64 = 70.0;
/// That least age rises by this in each second, so that it follows a clock that drifts or is set back.
pub const CLOCK_OFFSET_DRIFT: f64 = 0.01;
/// There is no surge while the share of servers that are connected exceeds its mean over this time by this much.
pub const REJOIN_MEMORY_S: f64 = 120.0;
pub const REJOIN_SHARE: f64 = 0.025;
/// That share counts with this factor while a tree elects a new root, so the backlog of the repair is no surge either.
pub const ELECTION_CONNECTED_FACTOR: f64 = 0.5;
/// Its mean is reduced alike after this long without an update at a busy root, whose process was then paused.
pub const MIN_PROCESS_PAUSE_S: f64 = 25.0;
/// A smaller federation ignores surges, since its few origins are limited by slow start and learn of delays soon.
pub const MIN_SURGE_SERVER_COUNT: usize = 30;
/// In a surge the recent rate of messages is at least this multiple of the mean, and at least this many a second.
pub const SURGE_FACTOR: f64 = 2.0;
pub const MIN_SURGE_RATE: f64 = 2.5;
pub const RECENT_RATE_MEMORY_S: f64 = 15.0;
pub const MEAN_RATE_MEMORY_S: f64 = 600.0;
/// The price follows the mean delay of the servers between these shares of all, counted from the slowest.
pub const TAIL_START_SHARE: f64 = 0.02;
pub const TAIL_END_SHARE: f64 = 0.2;
/// The *base interval* is the mean time between the messages of one server before the overload, up to this.
pub const MAX_BASE_INTERVAL_S: f64 = 400.0;
/// The rate before the overload counts as at least this share of the rate at its start, since a quiet time shows no limit.
pub const MIN_BASE_RATE_SHARE: f64 = 0.45;
/// During the overload it rises toward the accepted rate with this time constant.
pub const BASE_RATE_MEMORY_S: f64 = 2400.0;
/// The overload lasts while the rate over this time exceeds this multiple of the earlier one, or while this share of the servers
/// is delayed in addition to the earlier share.
pub const LASTING_RATE_MEMORY_S: f64 = 60.0;
pub const LASTING_RATE_FACTOR: f64 = 1.15;
pub const LASTING_SHARE: f64 = 0.15;
/// When urgent messages alone reach this multiple of the earlier rate, the interval of the urgent quota is the base interval. It
/// grows with this power of their rate, up to this multiple of the base interval.
pub const URGENT_RATE_RATIO: f64 = 1.3;
pub const URGENT_EXPONENT: f64 = 4.0;
pub const MAX_URGENT_FACTOR: f64 = 4.0;
/// The interval also grows with the square of a delay beyond this, up to this multiple of the base interval. That takes effect as the
/// urgent share of the accepted messages passes through this range.
pub const URGENT_ONSET_DELAY_S: f64 = 100.0;
pub const MAX_URGENT_DELAY_FACTOR: f64 = 16.0;
pub const URGENT_SHARE_RANGE: Range<f64> = 0.5..0.7;
/// A lower earlier rate counts as this, since a few messages would otherwise exceed it by chance.
pub const MIN_URGENT_BASE_RATE: f64 = 1.5;
/// At this delay the price is this multiple of the base interval, and it grows with this power of a shorter delay and in
/// proportion to a longer one.
pub const REFERENCE_DELAY_S: f64 = 40.0;
pub const REFERENCE_PRICE_FACTOR: f64 = 3.0;
pub const PRICE_EXPONENT: f64 = 0.3;
/// The delay is extrapolated for this long, from its change over this time.
pub const PREDICTION_S: f64 = 30.0;
pub const TREND_MEMORY_S: f64 = 20.0;
/// The price falls with at least this time constant.
pub const RELEASE_S: f64 = 120.0;
/// A room with this share of all servers, or with this many, pays the general price. A smaller one pays less, by this power of its
/// size.
pub const FULL_PRICE_ROOM_SHARE: f64 = 1.0 / 3.0;
pub const FULL_PRICE_ROOM_SIZE: f64 = 100.0;
pub const ROOM_SIZE_EXPONENT: f64 = 0.75;
/// A room pays more if the mean delay of this share of its members, the slowest, exceeds this: by this power of the ratio, up
/// to this factor.
pub const ROOM_TAIL_SHARE: f64 = 0.03;
pub const ROOM_TAIL_DELAY_S: f64 = 35.0;
pub const ROOM_TAIL_EXPONENT: f64 = 1.2;
pub const MAX_ROOM_PRICE_FACTOR: f64 = 16.0;
/// A server that had this delay before the overload is not counted in that, until its delay has fallen below [`ROOM_TAIL_DELAY_S`].
pub const CHRONIC_DELAY_S: f64 = 220.0;
/// A net's queue is a delay beyond this many cycles, or this many during a general overload, which lengthens the cycles.
pub const NET_WAIT_CYCLES: f64 = 1.5;
pub const OVERLOAD_NET_WAIT_CYCLES: f64 = 0.75;
/// Catch-up that needs a net for this long explains a backlog as a restart does.
pub const NET_CATCH_UP_S: f64 = 60.0;
/// The children on a net pay this power of the factor that a typical room of their parent pays.
pub const NET_TAIL_EXPONENT: f64 = 0.5;

// Debts and quotas

/// Prices are for a message of this size, and scale with the size.
pub const PRICED_MESSAGE_BITS: f64 = 150.0;
/// A send is accepted while the debt is at most this, halved for each sixth of the recent sends that its user made.
pub const MAX_DEBT_S: f64 = 30.0;
pub const MAX_HALVING_COUNT: usize = 6;
pub const RECENT_SEND_COUNT: usize = 64;
pub const RECENT_SEND_TIMEOUT_S: f64 = 600.0;
/// At a low price the limit on the debt is the cost of this many messages.
pub const MAX_DEBT_WEIGHT: f64 = 16.0;
/// A message that was accepted without a price counts as at most this many when one appears, or it could close the room for minutes.
pub const MAX_UNPRICED_WEIGHT: f64 = 2.0;
/// Debts are computed from this many sends.
pub const HISTORY_LENGTH: usize = 512;
/// A message is refused if it would cost more than this, and more than this many typical messages.
pub const MAX_COST_S: f64 = 300.0;
pub const SHORT_MESSAGE_WEIGHT: f64 = 4.0;
/// Any price refuses a longer message. It would cross a full link slowly, and hold all later messages of its server meanwhile.
pub const LONG_MESSAGE_WEIGHT: f64 = 36.0;
/// Urgent messages are exempt from the price at these intervals, with a burst of the quota of this time.
pub const USER_QUOTA_INTERVAL_S: f64 = 30.0;
pub const USER_QUOTA_BURST_S: f64 = 360.0;
pub const SERVER_QUOTA_INTERVAL_S: f64 = 8.0;
pub const SERVER_QUOTA_BURST_S: f64 = 320.0;

// Slow start

/// Sends to a room of this many servers are limited before any price is known.
pub const WIDE_ROOM_SIZE: usize = 20;
/// A user starts with this rate, or with this share of the server's slowest link if that is more.
pub const INITIAL_USER_BPS: f64 = 125.0;
pub const INITIAL_LINK_SHARE: f64 = 1.0 / 16.0;
/// A server starts with this multiple of it.
pub const INITIAL_SERVER_FACTOR: f64 = 4.0;
/// The initial rate of this period can be sent at once.
pub const INITIAL_BURST_S: f64 = 45.0;
/// The rate is at least this multiple of the mean over about this time, so it grows while it is used.
pub const SLOW_START_FACTOR: f64 = 2.0;
pub const SLOW_START_MEMORY_S: f64 = 120.0;
