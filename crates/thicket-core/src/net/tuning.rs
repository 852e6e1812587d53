//! The constants of a net's policy. `journal/radio-nets.md` has the measurements behind them.

/// The rate for which the sizes below are given. Frames and slots scale with these powers of a net's rate.
pub const REFERENCE_BPS: f64 = 1200.0;
pub const FRAME_SIZE_POWER: f64 = 0.25;
pub const SLOT_SIZE_POWER: f64 = 0.45;
/// A longer frame spends less on headers, but is lost to bit errors more often and delays urgent messages.
pub const MAX_FRAME_BITS: f64 = 1968.0;
/// While a turn has time to spare, live data has shorter frames, whose loss is repaired sooner. This length is for a modem that adds
/// the bytes below to a frame, and grows with the square root of all overhead.
pub const LIVE_FRAME_BITS: f64 = 1300.0;
pub const REFERENCE_OVERHEAD_BYTES: usize = 6;
/// What a slot holds besides a header when its station has reported no demand.
pub const BASE_SLOT_BITS: f64 = 680.0;
/// The usual length of the tag and the header of a frame.
pub const TYPICAL_HEADER_BYTES: usize = 22;
/// What a relay adds to that header. On a slow net it fills a slot without demand.
pub const RELAYED_PLAN_SYMBOLS: usize = 6;
/// The least time that stays free at each end of a slot.
pub const MIN_GUARD_S: f64 = 0.05;
/// The next frame is offered at most this long before the previous one ends, so that the modem stays keyed.
pub const MAX_LEAD_S: f64 = 0.4;

/// The share of an idle channel that the coordinator's plans take, and that all other stations' reports take together.
pub const BEACON_SHARE: f64 = 0.04;
pub const HEARTBEAT_SHARE: f64 = 0.03;
/// A coordinator sends the plans of an idle net less often if they would take more than this share of its budget.
pub const BEACON_BUDGET_SHARE: f64 = 0.5;
/// A station saves its budget for one frame for at most this many heartbeat intervals.
pub const MAX_SAVING_HEARTBEATS: f64 = 2.5;
/// The first plan of an idle net is sent in this many cycles.
pub const IDLE_PLAN_REPEAT_COUNT: u8 = 3;
/// A station that stays silent for this many heartbeat intervals is taken to be gone.
pub const HEARTBEAT_TIMEOUT_COUNT: f64 = 3.5;
/// A child acknowledges what it has received at least this often.
pub const REPORT_INTERVAL_S: f64 = 60.0;
/// A parent answers a child that sends no data this often, so that the child notices when it is no longer heard.
pub const REPLY_INTERVAL_S: f64 = 300.0;
/// A parent repeats each acknowledgement in this many frames.
pub const REPLY_REPEAT_COUNT: u8 = 3;

/// The longest burst, and the longest time that all slots together are extended by.
pub const MAX_BURST_S: f64 = 45.0;
/// If a relay needs more, the burst shrinks to this share of the relay's slot, but not below this many frames.
pub const RELAYED_SLOT_SHARE: f64 = 0.4;
pub const MIN_BURST_FRAMES: usize = 2;
/// The longest that catch-up extends a cycle by, and how much longer if all children wait for it.
pub const MAX_CATCH_UP_S: f64 = 30.0;
pub const LAGGING_CATCH_UP_S: f64 = 50.0;
/// A child that is about to request what it has missed has at least this demand class.
pub const RESUMING_DEMAND_CLASS: u8 = 2;
/// The time constant of the average traffic of a parent's stream, and of a child's, which has few messages.
pub const TRAFFIC_MEMORY_S: f64 = 80.0;
pub const CHILD_TRAFFIC_MEMORY_S: f64 = 400.0;
/// A new coordinator repeats its grants and fills its bursts with short frames, for the clocks, in this many cycles.
pub const STARTUP_CYCLES: u32 = 3;
/// Those frames take at most this much of a burst, so that it can hear another coordinator that has started too.
pub const CLOCK_TRAINING_S: f64 = 6.0;
/// Until it hears a station, it also ends each of those bursts with a random pause of up to this many frames.
pub const CONTENTION_FRAMES: f64 = 4.0;

/// A busy net has no gap for a key request, so silent stations are offered the key once in this time and this many cycles.
pub const KEY_OFFER_INTERVAL_S: f64 = 90.0;
pub const KEY_OFFER_INTERVAL_CYCLES: f64 = 2.0;

/// A station stops waiting for plans after this many of their expected intervals, and at least this time.
pub const ORPHAN_INTERVAL_COUNT: f64 = 2.2;
pub const MIN_ORPHAN_TIMEOUT_S: f64 = 20.0;
/// After a second timeout, an orphan skips its turn once in this many cycles.
pub const ORPHAN_SKIP_INTERVAL_CYCLES: u64 = 3;
/// On an idle net, a hidden station whose data has waited this many cycles for a silent relay takes one turn in the second number.
pub const UNANSWERED_CYCLES: f64 = 1.5;
pub const UNANSWERED_TURN_INTERVAL_CYCLES: f64 = 4.0;
/// An orphan delays its claim by this many timeouts if no other station confirms the loss, and if it is much weaker than the
/// coordinator.
pub const UNCONFIRMED_CLAIM_TIMEOUT_COUNT: f64 = 1.5;
pub const WEAKER_CLAIM_TIMEOUT_COUNT: f64 = 2.5;
/// An orphan waits one more timeout for each recent false alarm but the first. One is forgotten in this many beacon intervals, and
/// further ones are ignored above the count below.
pub const FALSE_ALARM_MEMORY_BEACONS: f64 = 100.0;
pub const MAX_FALSE_ALARM_COUNT: f64 = 4.0;
/// A station replaces a working coordinator whose capacity class, a binary logarithm, is lower by this much.
pub const PREEMPTION_CLASS_COUNT: u8 = 3;

/// A parent or a coordinator is no candidate after this many timeouts of silence, or the second number once it is replaced as the
/// coordinator.
pub const PARENT_TIMEOUT_COUNT: f64 = 3.0;
pub const REPLACED_COORDINATOR_TIMEOUT_COUNT: f64 = 0.8;
/// A station keeps a coordinator that only the others hear as its parent for this many timeouts. That is probably a fade, and a
/// second parent would transmit all traffic again.
pub const FADE_TIMEOUT_COUNT: f64 = 6.0;
/// The frames of a station with a worse path are answered for this many cycles and beacon intervals, unless that path changes.
pub const PATH_ANSWER_INTERVALS: f64 = 16.0;
/// A better parent replaces a working one after it has been better for this long.
pub const PARENT_CHANGE_DELAY_S: f64 = 60.0;
/// After its start, a server takes no parent for this long while it has heard no plan on a faster net.
pub const FASTER_NET_TIMEOUT_S: f64 = 60.0;
/// A relay with an equal path also has to be better for this many cycles.
pub const RELAY_CHANGE_CYCLES: f64 = 2.5;
/// A server with links takes a parent on a net only after this long, since its trees are probably just being repaired.
pub const LINKED_ATTACH_DELAY_S: f64 = 120.0;
/// A join that is unanswered in this many turns makes the station prefer other parents for the time below.
pub const MAX_JOIN_ATTEMPTS: u32 = 8;
/// The same for a session that has started.
pub const MAX_UNANSWERED_TURNS: u32 = 20;
pub const FAILED_JOIN_PENALTY_S: f64 = 900.0;

/// A parent drops a child that has missed this many of its reports or heartbeats. Joining again costs minutes.
pub const CHILD_TIMEOUT_COUNT: f64 = 8.0;
/// A parent asks a child for a report once its heartbeat is late by one more interval, or by this time if that is less.
pub const MAX_HEARTBEAT_DELAY_S: f64 = 120.0;
/// It drops a child that leaves those requests unanswered only after this many heartbeat intervals.
pub const POLLED_CHILD_HEARTBEATS: f64 = 2.5;
/// On a slow net the longest burst has this many frames.
pub const MAX_BURST_FRAMES: f64 = 7.0;
/// The first slot starts only after this many frames of the burst can have arrived, and this time more.
pub const PLAN_FRAMES: f64 = 1.5;
pub const PLAN_MARGIN_S: f64 = 0.5;
/// A parent's turn ends with parity for this share of its data, and for this many frames more.
pub const DOWN_PARITY_SHARE: f64 = 0.2;
pub const DOWN_PARITY_FRAMES: f64 = 1.0;
/// The same for a child's turn.
pub const UP_PARITY_SHARE: f64 = 0.1;
/// Spare time in a turn is filled with parity, up to this multiple of its data.
pub const DOWN_OPTIONAL_COPIES: f64 = 2.0;
pub const UP_OPTIONAL_COPIES: f64 = 1.0;
/// Spare time in a parent's turn also carries parity for this share of its previous turn.
pub const CARRIED_PARITY_SHARE: f64 = 1.0;
/// A burst is planned for the data that arrives during this multiple of the previous one.
pub const BURST_HORIZON: f64 = 1.0;
/// A slot is requested for the data that arrives in this many cycles, or by a parent in the second number, besides what waits.
pub const SLOT_HORIZON_CYCLES: f64 = 1.3;
pub const PARENT_HORIZON_CYCLES: f64 = 0.9;
/// That of a child also holds this many standard deviations of that data, unless those cycles exceed the time below.
pub const SLOT_DEVIATIONS: f64 = 1.5;
pub const MAX_MARGIN_HORIZON_S: f64 = 75.0;
/// The share that a receiver is assumed to get of the repair symbols that were on their way when it reported.
pub const IN_FLIGHT_SHARE: f64 = 0.6;
/// A repair is longer by this many symbols or half a frame, whichever is less, and by twice that if it follows one that has failed.
pub const REPAIR_RESERVE_SYMBOLS: usize = 3;
/// After the first two frames of a turn, one in this many has the plan.
pub const PLAN_FRAME_INTERVAL: usize = 3;
/// An idle relay sends at this multiple of the coordinator's interval.
pub const RELAY_INTERVAL_COUNT: f64 = 3.0;
/// A new stream to children waits for at most this many cycles for the stations that had another parent.
pub const STREAM_START_CYCLES: f64 = 2.2;
/// A station that hears more stations than the coordinator replaces it after this many cycles of its term.
pub const COVERAGE_CYCLES: f64 = 4.0;

/// A burst follows a group of at least this many slots and seconds, if it would carry this many symbols.
pub const MIN_GROUP_SLOTS: f64 = 1.6;
pub const MIN_GROUP_S: f64 = 3.8;
pub const MIN_BURST_SYMBOLS: f64 = 7.0;
/// It is sized for this multiple of the mean traffic and this many frames more, but for at most this share of the time.
pub const EXTRA_BURST_FACTOR: f64 = 1.7;
pub const EXTRA_BURST_FRAMES: f64 = 0.6;
pub const MAX_BURST_LOAD: f64 = 0.48;
/// A station stops waiting for the plans of a busy net after this many intervals between bursts, but not before the time below.
pub const ORPHAN_BURST_COUNT: f64 = 3.0;
pub const MIN_BUSY_ORPHAN_TIMEOUT_S: f64 = 60.0;
/// On a busy net, one in this many slots repeats the plan for the stations that have missed it.
pub const PEER_PLAN_INTERVAL: usize = 3;

/// A child's parity covers what it has decoded since this many turns.
pub const PEER_WINDOW_TURNS: usize = 3;
/// The children together send up to this multiple of the parent's new symbols, unless one reports a loss.
pub const PEER_PARITY_COPIES: f64 = 3.0;
/// A sibling's frame is forwarded within this many cycles, which include a burst and then a slot of each station.
pub const FORWARD_CYCLES: f64 = 1.5;

/// A parent that leaves more than this many turns unanswered, for at least this long, is replaced if another station offers a path.
pub const SUSPECT_TURN_COUNT: f64 = 5.0;
pub const MIN_SUSPECT_S: f64 = 60.0;
/// The same for a parent other than the coordinator that has been silent throughout.
pub const SILENT_RELAY_TURN_COUNT: f64 = 3.0;
/// It is then avoided for the first time, or for the second if it shows that it hears the station. Each repetition multiplies both by 4.
pub const SUSPECT_PENALTY_S: f64 = 3600.0;
pub const MIN_SUSPECT_PENALTY_S: f64 = 60.0;
/// The parent sends only the share below of its parity in advance once its children's reaches this share of its data.
pub const SUFFICIENT_PEER_PARITY: f64 = 0.3;
pub const MIN_OWN_PARITY: f64 = 0.1;

/// The catch-up stream has this share of parity in advance, and at least one in this many frames of a turn.
pub const CATCH_UP_PARITY_SHARE: f64 = 0.1;
pub const CATCH_UP_FRAME_INTERVAL: usize = 5;

/// On a busy net, a station that only listens has a slot in one of this many cycles.
pub const STANDBY_INTERVAL_CYCLES: u32 = 3;
