//! The tuning constants of the link layer. Limits that the wire format fixes are beside the code that applies them.
//!
//! A *saturation interval* is the period at which an empty frame on every link would fill a link or a shared modem.

use std::ops::Range;

use crate::wire::frame::MAX_SEGMENT_BITS;

// Scheduling on a shared modem

/// On a shared modem, a frame that only speeds up loss recovery gives way to others for this long.
pub const OPTIONAL_FRAME_TIMEOUT_S: f64 = 10.0;
/// On a shared modem, a link with a resend goes ahead of those that have waited up to this much longer.
pub const RESEND_LEAD_S: f64 = 20.0;
/// The limit on any such lead, so that no link misses its turn for longer.
pub const MAX_LEAD_S: f64 = 40.0;

// Frames and handshakes

/// A link that is due can yield no datagram, as while its backlog is scanned. After this many such attempts in a row, it pauses.
pub const MAX_ATTEMPT_COUNT: u32 = 10_000;
pub const STUCK_LINK_PAUSE_S: f64 = 1.0;
/// Frames stay below this length whatever the MTU is.
pub const MAX_DATAGRAM_BYTES: usize = 1400;
/// A longer frame is limited to twice the target length, on which the peer's timeouts are based.
pub const UNRESTRICTED_DATAGRAM_BYTES: usize = 240;
/// Whatever interval the peer requests, data waits at most this long after its modem has received the previous frame.
pub const MAX_FRAME_GAP_S: f64 = 15.0;
/// A link or modem that spends more of its time on frames with content has none to spare for parity.
pub const MAX_PARITY_UTILIZATION: f64 = 0.7;
/// The dial interval is multiplied by a random factor: one after this node's initiation, and a larger one after the peer's.
pub const INITIATOR_DIAL_FACTORS: Range<f64> = 1.0..1.25;
pub const HALF_DUPLEX_DIAL_FACTORS: Range<f64> = 0.75..1.75;
pub const RESPONDER_DIAL_FACTORS: Range<f64> = 2.0..2.5;
/// How many unanswered initiations, and how many unconfirmed responses, stay valid.
pub const MAX_OPEN_HANDSHAKES: usize = 3;
/// How many of the peer's initiations are remembered in order to drop their replays.
pub const MAX_REMEMBERED_INITIATIONS: usize = 256;

// Sessions

/// No content is sent while this many frames are unresolved.
pub const CONTENT_WINDOW_FRAMES: usize = 96;
/// The same on a broadband link whose frames are over half full. Shorter ones would add no throughput, only a queue when the rate falls.
pub const BULK_WINDOW_FRAMES: usize = 116;

/// Makes the frame numbers last for [`SESSION_TIMEOUT_S`], whatever the peer requests.
#[derive(Clone, Copy)]
pub struct WindowPacing {
    /// Beyond this many unresolved frames, each further one lengthens the pause after it by `step_s`.
    pub unpaced_frames: usize,
    pub step_s: f64,
}

pub const WINDOW_PACING: WindowPacing = WindowPacing { unpaced_frames: 104, step_s: 4.0 };
/// A broadband link needs fewer probes, since it is dialled anew in an outage.
pub const BROADBAND_WINDOW_PACING: WindowPacing = WindowPacing { unpaced_frames: 120, step_s: 36.0 };
/// The session ends if this many control records wait, which bounds its memory.
pub const MAX_QUEUE_LENGTH: usize = 1 << 17;
/// When the window could fill within a round trip, one in this many frames requests an acknowledgement.
pub const EXTRA_REQUEST_FRAMES: usize = 8;
/// Control records count as delayed once frames have left some waiting for this long, or if a frame has no space for any.
pub const MAX_CONTROL_BACKLOG_S: f64 = 30.0;
/// A frame with only advisory records waits this many times longer for an acknowledgement before it requests one.
pub const ADVISORY_DELAY_FACTOR: f64 = 8.0;
/// On a slow modem with many links, that would otherwise be several hours.
pub const MAX_ADVISORY_DELAY_S: f64 = 1800.0;
/// The time that parity saves an expedited frame is worth this multiple of the time that it takes from others.
pub const EXPEDITED_FRAME_WEIGHT: usize = 3;
/// The most that the mask of a parity frame adds to a header.
pub const MAX_PARITY_HEADER_BITS: usize = 24;
/// A batch takes no further record once it has this length, because none of it is usable until all has arrived.
pub const TARGET_BATCH_BITS: usize = 4 * MAX_SEGMENT_BITS;
/// Bounds the time of `ControlSender::find_superseded`.
pub const MAX_SUPERSEDED_DISTANCE: usize = 512;
/// A catch-up can queue thousands of records. The empty queue then shrinks to this capacity.
pub const RETAINED_RECORD_CAPACITY: usize = 32;

// Loss recovery

/// Content that follows a pause of this length requests an acknowledgement.
pub const CONTENT_PAUSE_S: f64 = 90.0;
/// While the list of losses is longer, frames carry no content and request the acknowledgement that shortens it.
pub const MAX_LOSS_LIST_BITS: usize = 100;
/// Above this loss a second probe follows the first.
pub const SECOND_PROBE_LOSS: f64 = 0.02;
/// After a parity frame, a probe waits this many times longer.
pub const PARITY_DELAY_FACTOR: f64 = 3.0;

// Failure detection

/// The accepted probability that random loss defeats all requests of a series.
pub const FALSE_ALARM_PROBABILITY: f64 = 1e-7;
/// Until it is measured to be higher, the loss is assumed to be this.
pub const MIN_ASSUMED_LOSS: f64 = 0.04;
pub const MAX_ASSUMED_LOSS: f64 = 0.5;
pub const MAX_SERIES_LENGTH: f64 = 16.0;
/// That limit hastens a verdict, but a very lossy link then fails by chance. After this long without a frame, the verdict is late anyway.
pub const IDLE_SERIES_SILENCE_S: f64 = 60.0;
pub const MAX_IDLE_SERIES_LENGTH: f64 = 40.0;
/// A half-duplex link is a radio, so a series of requests is spread over this time in order to outlast a fade.
pub const FADE_TIMEOUT_S: f64 = 50.0;
/// The longest time for which a frame is assumed to wait in the receive queue of a shared modem.
pub const MAX_RECEIVE_QUEUE_S: f64 = 60.0;
/// A peer with a shared modem does not count as unresponsive this soon after the start of the session.
pub const MODEM_START_TIMEOUT_S: f64 = 120.0;
/// The session ends when no acknowledgement has advanced for this long.
pub const SESSION_TIMEOUT_S: f64 = 900.0;
/// A peer that has announced a nearly spent allowance may be unable to answer, and could afford a new session even less.
pub const PACED_SESSION_TIMEOUT_S: f64 = 3600.0;
/// Probes of an unresponsive peer are at least this share of its silence apart.
pub const OUTAGE_PROBE_SHARE: f64 = 0.04;
/// Where they take airtime or budget from others, they are also this many probe intervals apart.
pub const SHARED_OUTAGE_PROBE_INTERVALS: f64 = 4.0;
/// A run of missing frames is an outage if it lasts this long, and random loss explains it with less than this probability.
pub const MIN_OUTAGE_S: f64 = 5.0;
pub const FALSE_OUTAGE_PROBABILITY: f64 = 1e-4;
pub const OUTAGE_MEMORY_S: f64 = 7200.0;
/// The share of outages is taken over at least this time.
pub const MIN_OBSERVATION_S: f64 = 600.0;
/// One unanswered request makes a peer silent if this many of its frames are missing at their recent mean interval.
pub const SILENT_FRAME_COUNT: f64 = 4.0;
/// Such a link sends that request once this many frames are missing, but not before half of its keep-alive interval, if the
/// node saw a message at most `MAX_BUSY_IDLE_S` before the last frame.
pub const KEEP_ALIVE_FRAME_COUNT: f64 = 3.0;
pub const MAX_BUSY_IDLE_S: f64 = 20.0;
/// After an outage, a link without a budget waits only this share of that time.
pub const FADE_KEEP_ALIVE_SHARE: f64 = 0.6;
/// No peer is overdue before it has been unheard for this long.
pub const MIN_OVERDUE_S: f64 = 12.0;
/// The same where fades are likely, and the number of missing frames that suffices there.
pub const MIN_FADE_OVERDUE_S: f64 = 7.0;
pub const FADE_FRAME_COUNT: f64 = 3.0;
/// The mean interval covers about this many frames, and has this value at the start of a session.
pub const ARRIVAL_MEMORY_FRAMES: f64 = 16.0;
pub const INITIAL_ARRIVAL_INTERVAL_S: f64 = 30.0;
/// In response timeouts: the wait after the last request of a series, and the same if the peer is still heard.
pub const VERDICT_TIMEOUTS: f64 = 0.6;
pub const HEARD_VERDICT_TIMEOUTS: f64 = 3.0;

// Pacing

/// The share of a limit that is used. The rest absorbs clock error and scheduling delay in a real process.
pub const RATE_MARGIN: f64 = 0.995;
pub const UTILIZATION_MEMORY_S: f64 = 60.0;
/// The line rate permits a burst of two frames. Half a frame is left for scheduling delay.
pub const LINE_BURST_FRAMES: f64 = 1.5;
/// Within this time after a start, the line rate's bucket saves up a full frame. A link that is saturated meanwhile
/// would otherwise have to pause for it whenever its frames first grow.
pub const LINE_SAVING_S: f64 = 120.0;
/// A frame waits for this multiple of the tokens that the last one took, up to this share of the bucket's capacity.
pub const FRAME_GROWTH_FACTOR: f64 = 1.25;
pub const MAX_THRESHOLD_SHARE: f64 = 0.9;
/// The share of a budget that its bucket holds. The rest is spread evenly over the window.
pub const BUDGET_BURST_SHARE: f64 = 1.0 / 16.0;
/// The share of that bucket that does not count as spare.
pub const BUDGET_RESERVE_SHARE: f64 = 0.75;
/// An interval between datagrams must exceed their wire time by this much to show that the second was not queued.
pub const ARRIVAL_MARGIN_S: f64 = 0.1;
/// A node waits for at most this many full frames of the peer before it offers one of its own.
pub const MAX_YIELDED_TURNS: f64 = 2.5;
pub const YIELD_MARGIN: f64 = 1.2;
/// Stations take turns for this long once they suspect collisions.
pub const ALTERNATION_S: f64 = 600.0;
/// A run of losses in both directions adds 1 to that suspicion, and each delivery of content multiplies it by the decay.
pub const COLLISION_THRESHOLD: f64 = 1.5;
pub const COLLISION_DECAY: f64 = 0.75;
/// With fewer deliveries for each loss while the stations take turns, the losses are not taken for collisions.
pub const MIN_DELIVERIES_PER_ALTERNATING_LOSS: usize = 3;
/// Losses count as simultaneous within this many response timeouts.
pub const COLLISION_TIMEOUTS: f64 = 4.0;
/// A station that hears no reply waits for one turn of its peer, and for a random time of up to this many more.
pub const MAX_BACKOFF_TURNS: f64 = 2.0;

// Allowances. A share is one of the budget's bytes.

/// A budget is an allowance if its window is longer than this, and it holds this many full frames.
pub const MAX_STEADY_WINDOW_S: f64 = 3600.0;
pub const MIN_ALLOWANCE_FRAMES: u64 = 40;
/// The ledger divides the window into this many slots.
pub const ALLOWANCE_SLOT_COUNT: f64 = 48.0;
/// The share that one write records in advance, and that a crash can therefore waste.
pub const PREPAID_BUDGET_SHARE: f64 = 0.002;
/// The ledger's clock is stored at this interval, which is the most that a stop sets it back.
pub const CLOCK_SAVE_INTERVAL_S: f64 = 60.0;
/// The shares up to which hints are sent, normal messages are not paced, and normal messages, urgent ones and any
/// frames are sent. The rest is the margin for lost disks.
pub const SPARE_BUDGET_SHARE: f64 = 0.05;
pub const UNPACED_BUDGET_SHARE: f64 = 0.65;
pub const NORMAL_BUDGET_SHARE: f64 = 0.79;
pub const URGENT_BUDGET_SHARE: f64 = 0.88;
pub const FRAME_BUDGET_SHARE: f64 = 0.91;
/// This much of the last share is kept for the first session after a long stop, in which a neighbour credits that time.
pub const STOP_CREDIT_BUDGET_SHARE: f64 = 0.01;
/// The credit is given for a neighbour's record of the last announcement, or of one of this many before it.
pub const MAX_EARLIER_ANNOUNCEMENTS: usize = 8;
/// Once messages are paced, acknowledgements and records are paced to stay below this share, after a burst of this share.
pub const UPKEEP_BUDGET_SHARE: f64 = 0.83;
pub const UPKEEP_BURST_SHARE: f64 = 0.02;
/// Beyond that share, expedited records may take this much in each window.
pub const EXPEDITED_BUDGET_SHARE: f64 = 0.01;
/// What the start of a session is billed on a mailbox link, in both directions together.
pub const MAILBOX_START_BYTES: f64 = 1100.0;
/// Timeouts for a peer that does so are longer by this many frames at its mean rate, or the trees would take it for dead.
pub const PACED_PEER_INTERVALS: f64 = 8.0;
/// Paced messages get at least this multiple of the budget's mean rate.
pub const MIN_PACED_SHARE: f64 = 0.02;
/// The bound that the neighbours store is this share ahead of the spending, and is renewed when half of that is left.
pub const ANNOUNCED_LEAD_SHARE: f64 = 0.02;
/// The lead is at least this many frames of the least MTU, up to this share. With loss, an announcement costs each end about five
/// frames, so a shorter lead would make it cause the next one.
pub const MIN_LEAD_FRAMES: f64 = 16.0;
pub const MAX_LEAD_SHARE: f64 = 0.08;
/// On a shared modem the lead is at least this for each link. Announcements of about 50 bytes then take at most a fifth of the
/// spending. Without this limit they could use up the lead themselves, and no message would ever be covered.
pub const MIN_LEAD_BYTES_PER_LINK: f64 = 500.0;
/// Until the neighbours have confirmed the ledger, a node spends this share at once and as much in each window.
pub const UNCONFIRMED_BUDGET_SHARE: f64 = 0.02;
/// Initiations stop at this part of it, so that enough is left for a session.
pub const UNCONFIRMED_DIAL_SHARE: f64 = 0.5;
/// After this many unanswered ones, their interval grows with the square of the part that is spent, up to this share of the time
/// in which the margin regains one. A cut of a few hours then does not use it up.
pub const PROMPT_DIAL_COUNT: u32 = 3;
pub const MAX_REDIAL_INTERVAL_SHARE: f64 = 0.25;
/// For this long, the frames of a new session are not paced as upkeep.
pub const SESSION_START_S: f64 = 120.0;
/// After the first neighbour on a shared modem has answered, the others are waited for this long.
pub const CONFIRMATION_TIMEOUT_S: f64 = 120.0;
/// Under an allowance, probes of an unresponsive peer are up to this share of its silence apart.
pub const METERED_OUTAGE_PROBE_SHARE: f64 = 0.25;

// Frame lengths and capacity

/// The datagram length of a frame that has only a header.
pub const EMPTY_FRAME_BYTES: usize = 11;
/// The assumed length of a full frame on another link of the peer, with an overhead that this link may not have.
pub const FULL_FRAME_BYTES: usize = 270;
/// One frame in a round of the peer's modem is assumed to be this long, because its link may have a larger MTU.
pub const LONG_FRAME_BYTES: usize = 540;
/// Added to the longest round trip that the configuration explains.
pub const TIMEOUT_MARGIN_S: f64 = 0.5;
/// Some modems drop shorter datagrams. After this many of them without an acknowledgement, a session pads its frames.
pub const PADDED_FRAME_BYTES: usize = 15;
pub const SHORT_FRAME_TRIAL_COUNT: u32 = 4;
/// A frame may exceed the length with the highest goodput by this factor, which spares many messages fragmentation.
pub const FITTED_LENGTH_FACTOR: f64 = 1.2;
/// The rate of a link is reduced for its loss only where a smaller share of its frames arrives.
pub const ORDINARY_DELIVERY_PROBABILITY: f64 = 0.85;
pub const RADIO_DELIVERY_PROBABILITY: f64 = 0.7;
/// Each transmission of a frame beyond this mean number counts as this many latencies in the choice of a parent.
pub const ORDINARY_SEND_COUNT: f64 = 1.12;
pub const RESEND_LATENCIES: f64 = 8.0;
/// The target length of a frame, as airtime.
pub const TARGET_FRAME_S: f64 = 3.0;
/// The least target length of a frame, as a multiple of an empty frame.
pub const TARGET_OVERHEAD_RATIO: f64 = 6.0;
/// A half-duplex link is a radio. Each frame needs a preamble, so its target length is this many times longer.
pub const RADIO_TARGET_FACTOR: f64 = 2.3;
pub const MAX_RADIO_FRAME_BYTES: usize = 390;
/// The mean space at the end of a full frame that the next message does not fit into.
pub const UNFILLED_BYTES: usize = 12;
/// The MTU of the ordinary link or modem with which others are compared.
pub const ORDINARY_MTU_BYTES: usize = 200;
/// The share of a radio's airtime that is set aside for fades, random loss, control records and frames that are not full.
pub const RADIO_RESERVE: f64 = 0.3;
/// An assumption, which makes long frames count as less efficient.
pub const RADIO_BIT_ERROR_RATE: f64 = 5e-5;

// Timeouts

/// A lower bound on the datagram length of a frame.
pub const SHORTEST_FRAME_BYTES: usize = EMPTY_FRAME_BYTES - 2;
/// The datagram length of a frame with one or two messages.
pub const TYPICAL_FRAME_BYTES: usize = 45;
/// The scheduling delay of a real process, between reading its clock and reading or writing a datagram.
pub const SCHEDULING_LAG_S: f64 = 0.1;
/// A link with less loss than this sends no parity.
pub const MIN_PARITY_LOSS: f64 = 0.002;
/// In saturation intervals: the least idle time before a tail probe or a repeated loss report.
pub const OPTIONAL_FRAME_INTERVALS: f64 = 2.0;
/// On a half-duplex link an optional frame also blocks the peer, so it waits this many times longer.
pub const HALF_DUPLEX_DELAY_FACTOR: f64 = 3.6;
/// In saturation intervals: how long content waits for an acknowledgement, beyond the response timeout.
pub const ACKNOWLEDGEMENT_INTERVALS: f64 = 16.0;
/// In saturation intervals: how long after a frame advisory records wait for the next one.
pub const ADVISORY_INTERVALS: f64 = 10.0;
/// In saturation intervals: the least time between two probes of a silent peer.
pub const PROBE_INTERVALS: f64 = 1.5;
pub const MAX_PROBES_PER_TIMEOUT: f64 = 6.0;
/// A peer that should have traffic may be silent for these seconds plus these saturation intervals.
pub const BUSY_KEEP_ALIVE_S: f64 = 6.0;
pub const BUSY_KEEP_ALIVE_INTERVALS: f64 = 12.0;
/// The same for a peer from which no traffic is expected.
pub const IDLE_KEEP_ALIVE_S: f64 = 120.0;
pub const IDLE_KEEP_ALIVE_INTERVALS: f64 = 250.0;
/// An allowance or a slow shared modem lengthens that to at most this time, or this many intervals at its mean rate, so that a dead peer is noticed.
pub const METERED_KEEP_ALIVE_S: f64 = 1800.0;
pub const METERED_KEEP_ALIVE_INTERVALS: f64 = 25.0;
/// The idle interval is lengthened by a random share of up to this.
pub const IDLE_KEEP_ALIVE_JITTER: f64 = 0.3;
/// Each unanswered handshake multiplies the interval to the next by this.
pub const DIAL_BACKOFF_FACTOR: f64 = 1.3;
/// In saturation intervals: the limit of that backoff while the node has traffic, and while it has none.
pub const URGENT_DIAL_INTERVALS: f64 = 10.0;
pub const IDLE_DIAL_INTERVALS: f64 = 100.0;
pub const MIN_DIAL_BACKOFF_LIMIT_S: f64 = 45.0;
/// A link without an allowance is *fast* from this rate. While it is down it is dialled or probed at least at this interval, which
/// takes under 1% of it, so that a short contact is used from its start.
pub const MIN_FAST_BPS: f64 = 64_000.0;
pub const FAST_RETRY_INTERVAL_S: f64 = 1.5;
/// Its session ends after an outage of this length, once the probes have used up the frame numbers.
pub const FAST_SESSION_TIMEOUT_S: f64 = 15.0;
/// Without a keep-alive interval, a silent session is accompanied by recovery initiations only after this long, since most are fades.
pub const RECOVERY_SILENCE_S: f64 = 120.0;
/// The session of a crossed link ends after this many response timeouts. The link is dialled again once the smaller allowance has
/// regained these bits, which pay for ten such attempts, and not before the minimum.
pub const CROSSED_SESSION_TIMEOUTS: f64 = 3.0;
pub const CROSSED_RETRY_BITS: f64 = 32_000.0;
pub const MIN_CROSSED_RETRY_S: f64 = 3600.0;
/// In response timeouts; see `PathEstimate::get_initiation_overlap_s`.
pub const MIN_INITIATION_OVERLAP_TIMEOUTS: f64 = 0.7;

// Measurement

/// The loss estimate covers between half this many frames and this many, and is a share of at least the minimum.
pub const LOSS_MEMORY_FRAMES: f64 = 640.0;
pub const MIN_LOSS_SAMPLE_COUNT: f64 = 32.0;
/// The candidates for the two causes of loss. They are compared after each loss, and after this many deliveries.
pub const BIT_ERROR_RATES: [f64; 10] = [0.0, 5e-5, 1e-4, 2e-4, 3.5e-4, 6e-4, 1e-3, 1.5e-3, 2.2e-3, 3.3e-3];
pub const FRAME_LOSS_RATES: [f64; 7] = [0.01, 0.04, 0.1, 0.18, 0.28, 0.4, 0.55];
pub const LOSS_FIT_INTERVAL_FRAMES: u32 = 16;
/// A frame of this airtime outlasts most fades, so its fate is a sample even if its predecessor was lost.
pub const INDEPENDENT_FRAME_S: f64 = 10.0;
/// The log-likelihood by which bit errors must explain the losses better.
pub const BIT_ERROR_EVIDENCE: f64 = 4.0;
/// After this many losses of frames that are longer than any delivered one, frames are limited for this time.
pub const LENGTH_LIMIT_LOSS_COUNT: u32 = 4;
pub const LENGTH_LIMIT_TIMEOUT_S: f64 = 1800.0;
pub const ROUND_TRIP_MEMORY_SAMPLES: f64 = 8.0;
/// A peer's shared modem may delay frames by this much before the sender slows down.
pub const TOLERATED_RECEIVE_QUEUE_S: f64 = 5.0;
pub const PEER_QUEUE_MEMORY_S: f64 = 300.0;
/// A late frame multiplies the widening of the reordering window by the factor, and adds the step.
pub const REORDERING_GROWTH_FACTOR: f64 = 1.5;
pub const REORDERING_STEP_S: f64 = 0.5;
pub const MAX_EXTRA_REORDERING_S: f64 = 60.0;
pub const REORDERING_DECAY_PER_FRAME: f64 = 0.998;
/// A widened reordering window shrinks with this time constant, also on a link with few frames.
pub const REORDERING_MEMORY_S: f64 = 2400.0;
/// A shorter delay is not worth its bits, so the peer always allows for it.
pub const MIN_REPORTED_DELAY_S: f64 = 2.0;
/// A shorter possible wait for the shared modem is reported as part of the delay, and so does not slow the peer down.
pub const MIN_RECEIVE_QUEUE_S: f64 = 5.0;
/// The most that is reported for the shared modem's transmit queue, whose upper bound grows while the modem is busy.
pub const MAX_TRANSMIT_WAIT_S: f64 = 30.0;
/// The allowance for the wait behind a peer's frame that has not arrived yet.
pub const UNOBSERVED_WAIT_S: f64 = 6.0;

// Rate estimation

/// The lowest rate that is found, as a share of the configured one.
pub const MIN_RATE_SHARE: f64 = 1.0 / 24.0;
/// It is at most this, since a broadband terminal can fall back to a narrowband service.
pub const MAX_LOWEST_BPS: f64 = 1000.0;
/// A broadband link has in flight at most this multiple of what it has delivered in one response timeout, or the minimum.
pub const FLIGHT_GAIN: f64 = 3.0;
pub const MIN_FLIGHT_BYTES: f64 = 2400.0;
/// Its rate rises by this factor after a frame that shows neither a queue nor any time of transmission.
pub const BROADBAND_INCREASE_FACTOR: f64 = 4.0;
/// Probes of an unresponsive peer fit into this share of the configured rate, or into this rate if that is higher.
pub const SLOWEST_RATE_SHARE: f64 = 1.0 / 20.0;
pub const SLOWEST_BPS: f64 = 75.0;
/// For this long after a reduction, content requests a report in every round trip, and one late frame suffices for
/// another reduction.
pub const RATE_REDUCTION_MEMORY_S: f64 = 300.0;
pub const MAX_RATE_FRAMES: usize = 128;
/// The highest relative drift between the clocks of the two ends.
pub const MAX_CLOCK_DRIFT: f64 = 2e-4;
/// A frame is late if its delay exceeds the jitter and the known waits by this much.
pub const LATENESS_MARGIN_S: f64 = 1.0;
/// Frames that arrive closer together than this have waited for the process, so their times say nothing about the link.
pub const MIN_ARRIVAL_INTERVAL_S: f64 = 0.01;
/// The share of the measured rate that is used.
pub const MEASURED_RATE_SHARE: f64 = 0.95;
/// The most loss that is taken to have happened on the air while the modem had a queue.
pub const MAX_AIR_LOSS: f64 = 0.3;
/// A reduction to less than this share of the rate is verified in a pause.
pub const MIN_UNVERIFIED_RATE_SHARE: f64 = 0.6;
/// The delay was a queue if one of this many empty frames has less than this share of it.
pub const DRAIN_PROBE_COUNT: u32 = 3;
pub const DRAINED_DELAY_SHARE: f64 = 0.4;
/// A link that uses this share of its rate without a queue tries a higher one, in steps that grow by the factor.
pub const SATURATED_SHARE: f64 = 0.75;
pub const MIN_RATE_INCREASE: f64 = 0.005;
pub const MAX_RATE_INCREASE: f64 = 0.25;
pub const RATE_INCREASE_GROWTH: f64 = 1.3;
/// Without any evidence, a reduced rate doubles in this time.
pub const RATE_DOUBLING_S: f64 = 3600.0;
/// The part of a round trip's wait for half-duplex turns that can precede the arrival of the frame.
pub const FORWARD_TURN_SHARE: f64 = 0.5;
/// After two round trips of this many response timeouts, only this many frames without content are sent in that time.
pub const LONG_QUEUE_TIMEOUTS: f64 = 4.0;
pub const EMPTY_FRAMES_PER_ROUND_TRIP: f64 = 4.0;
/// Loss and queues can only lengthen a round trip, so the shortest of this many is taken as the latency.
pub const LATENCY_SAMPLE_COUNT: usize = 3;
/// The ratio of a long round trip to a short one.
pub const JITTER_FACTOR: f64 = 1.6;
/// Shorter round trips reduce the extra delay with a time constant of this many samples.
pub const EXTRA_DELAY_MEMORY_SAMPLES: f64 = 6.0;

// Sharing the peer's modem

/// The limits of the correction by one round trip.
pub const MIN_CORRECTION: f64 = 0.6;
pub const MAX_CORRECTION: f64 = 1.25;
/// The links of a modem can always divide this much of it equally.
pub const GUARANTEED_SHARE: f64 = 0.6;
/// A bulk transfer starts at this share, or at an equal one if that is larger. It ends after the timeout without a frame.
pub const INITIAL_BULK_SHARE: f64 = 0.3;
pub const BULK_TIMEOUT_S: f64 = 40.0;
/// The suppliers that a receiver has counted start with the first share in total, and stay below the second. The rest is for its
/// other links and for acknowledgements.
pub const INITIAL_DIVIDED_SHARE: f64 = 0.68;
pub const MAX_DIVIDED_SHARE: f64 = 0.77;
/// The whole modem is available again this long after the last sign of a queue.
pub const THROTTLE_TIMEOUT_S: f64 = 150.0;
/// The longest pause after a frame, which is part of the healthy-path bound. A lower share shortens the frames instead.
pub const MAX_PAUSE_S: f64 = 15.0;

// Peer selection

/// A modem with at most this many links keeps a session on each.
pub const MAX_LINKS_WITHOUT_SELECTION: usize = 24;
/// The number of sessions that a modem with more links keeps. Below `MIN_FULL_TARGET_BPS` it is the reduced one.
pub const TARGET_PEERS: usize = 4;
pub const REDUCED_TARGET_PEERS: usize = 2;
pub const MIN_FULL_TARGET_BPS: f64 = 600.0;
/// The probability that a link is selected grows with this power of its rate, times this weight if its peer is slow.
pub const SELECTION_RATE_EXPONENT: i32 = 3;
pub const SLOW_PEER_WEIGHT: f64 = 0.1;
/// A selected peer is replaced after this many unanswered handshakes.
pub const MAX_DIAL_COUNT: u32 = 3;
/// A hub or a node behind a NAT dials at most this many unreachable peers at a time, and selects each at most at this interval.
pub const MAX_UNREACHABLE_DIALS: usize = 4;
pub const UNREACHABLE_RETRY_INTERVAL_S: f64 = 300.0;
/// While its trees span only a minority of the servers, a node selects one more peer at this interval.
pub const EXPLORATION_INTERVAL_S: f64 = 120.0;
/// The interval is at least the time that a modem needs for this many bits, since it learns of a majority no sooner.
pub const EXPLORATION_INTERVAL_BITS: f64 = 36_000.0;
/// A modem below this rate is slow: it has little capacity for relaying, and each session takes a noticeable share.
pub const MIN_RELAY_BPS: f64 = 1000.0;
/// In search of fast peers, a node with a slow modem exceeds its target by at most this many sessions.
pub const MAX_EXTRA_PEERS: usize = 3;
/// A node releases slow peers only for this long after its start. A later session may be the peer's only way in.
pub const RELEASE_PERIOD_S: f64 = 600.0;

/// From this loss on, the recovery of lost frames decides the 99th percentile of latency, so background frames wait for it.
pub const MIN_NOTICEABLE_LOSS: f64 = 0.005;
