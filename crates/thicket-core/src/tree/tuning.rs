//! The tuning constants of the trees, by the file that uses them. The measurements are in
//! `journal/tree-balance.md`, `journal/capacity.md`, `journal/fades.md` and `journal/layout.md`.

// Repair and merging: `attachment`.

/// An orphan waits this long for its best candidate to be confirmed, before it takes a worse one or tells its subtree.
pub const VERIFY_TIMEOUT_S: f64 = 16.0;
/// A node leaves a parent that has acknowledged no record for this long while its `Graft` waits.
pub const GRAFT_TIMEOUT_S: f64 = 600.0;
pub const STABLE_CHECK_INTERVAL_S: f64 = 60.0;
pub const CONFIRMATION_LIFETIME_S: f64 = 20.0;
/// Moves in the subtree can make a node appear in a child's interest for a while without a loop.
pub const LOOP_TIMEOUT_S: f64 = 45.0;
/// Without traffic the estimates stop changing, so moves that undo each other would continue for ever.
pub const MAX_IDLE_MOVES: u32 = 4;
/// Voluntary moves end this long after the last message or change of a neighbour. A slow radio spaces its moves so
/// widely that `MAX_IDLE_MOVES` in every tree would last for half a day.
pub const IDLE_MOVE_TIMEOUT_S: f64 = 7200.0;
pub const CHECK_INTERVAL_S: f64 = 2.0;
pub const MAX_LOST_ROOTS: usize = 8;

// Election of a root: `election`.

pub const CLASSES_PER_DOUBLING: u8 = 2;
/// The class of 8,192 bps. More capacity does not make a better root.
pub const MAX_CAPACITY_CLASS: u8 = 26;
/// A budget lowers a rate to at most this share in the choice of a root. A lower class would delay every claim.
pub const MIN_METERED_ROOT_SHARE: f64 = 0.125;
pub const PRIORITY_STEPS_PER_CLASS: u32 = 8;
/// A node without a root waits `CLAIM_DELAY_S` times the square root of its deficit to this priority before it claims.
pub const IMMEDIATE_CLAIM_PRIORITY: u32 = PRIORITY_STEPS_PER_CLASS * MAX_CAPACITY_CLASS as u32 + 6;
pub const CLAIM_DELAY_S: f64 = 3.6;
/// After the loss of a root, a slow node waits this much longer for each priority, since the root is probably still alive.
pub const LOST_ROOT_DELAY_S: f64 = 2.0;
pub const MAX_LOST_ROOT_DELAY_S: f64 = 90.0;
/// A deficit of up to this many steps adds no such delay.
pub const LOST_ROOT_EXEMPT_PRIORITY_STEPS: u32 = 16;
/// A root keeps its majority for this long after its tree has shrunk, while orphaned subtrees return.
pub const MAJORITY_TIMEOUT_S: f64 = 120.0;
pub const MAX_MAJORITY_TIMEOUT_DOUBLINGS: u32 = 5;

// Feasibility ranks: `feasibility`.

/// A root starts with this rank, and exceeds a child's request by as much.
pub const ROOT_RANK: u32 = 255;
/// A node starts below its parent by `MIN_RANK_STEP` plus the seconds that `RANK_STEP_BITS` take on their link. Nodes
/// with a fast path from the root, which are the likely targets of moves, then tend to be feasible without a request.
pub const MIN_RANK_STEP: f64 = 4.0;
pub const RANK_STEP_BITS: f64 = 2000.0;

// The traffic estimate: `traffic`.

/// The time constant with which observations fade.
pub const MEMORY_S: f64 = 900.0;
/// The assumption that a tree is average counts as much as this many observed messages.
pub const TREE_PRIOR_MESSAGES: f64 = 80.0;
/// A room's traffic is divided among the trees by its members with this weight, and otherwise evenly.
pub const MEMBER_SHARE_WEIGHT: f64 = 0.9;
/// The assumed send rate of a server before anything is observed.
pub const PRIOR_MESSAGES_PER_S: f64 = 0.022;
/// A federation on half-duplex radios can carry only this share of that rate.
pub const RADIO_PRIOR_SHARE: f64 = 0.3;
/// A node with only dedicated links assumes about their capacity, so that its trees spread out while moves are still cheap.
/// The fullest cut of a larger federation is fuller, so this falls with its size, down to `PRIOR_MESSAGES_PER_S`.
pub const DEDICATED_PRIOR_MESSAGES_PER_S: f64 = 0.035;
/// A room's assumed traffic grows with this power of its member count.
pub const PRIOR_SIZE_EXPONENT: f64 = 1.5;
/// The share of a room's traffic that is assumed to be urgent, where some servers follow only that part.
pub const PRIOR_URGENT_SHARE: f64 = 0.2;
/// The guess counts as much as an observation of this length.
pub const PRIOR_WEIGHT_S: f32 = 20.0;
pub const QUIET_TIMEOUT_S: f64 = 60.0;
pub const HEADER_BITS: usize = 38;

// The queueing model: `metric`.

/// The length of a typical round, in units of the time that one frame's overhead takes.
pub const TYPICAL_ROUND_FRAMES: f64 = 14.0;
/// The share of a rate that full frames, resends and control records leave for messages.
pub const USABLE_SHARE: f64 = 0.77;
/// The same on a dedicated link, which reaches the higher share only with the long frames of a standing queue.
pub const DEDICATED_USABLE_SHARE: f64 = 0.7;
/// Above this utilization the delay is continued as a power of this degree. It stays finite, and traffic still
/// moves from a greater overload to a smaller one.
pub const MAX_UTILIZATION: f64 = 0.76;
pub const OVERLOAD_EXPONENT: f64 = 3.0;
/// The share of a round that a message waits for its frame.
pub const ROUND_SHARE: f64 = 0.43;
/// It also waits for as many messages as the utilization, up to this.
pub const MAX_MESSAGES_AHEAD: f64 = 1.5;
pub const MESSAGE_BITS: f64 = crate::message::TYPICAL_MESSAGE_BITS as f64;

// Loads of links and modems: `loads`.

/// A server's weight grows with this power of its delay, because the aim is the 99th percentile and not the mean.
pub const TAIL_EXPONENT: f64 = 0.6;
/// That delay is taken as a ratio to a typical one, within limits.
pub const TYPICAL_DELAY_S: f64 = 20.0;
pub const MIN_DELAY_RATIO: f64 = 0.6;
pub const MAX_DELAY_RATIO: f64 = 3.0;
/// Frame overhead may take this share of the rate that messages leave free on a receiving modem.
pub const RECEIVER_OVERHEAD_SHARE: f64 = 0.5;
/// It may always take this share of the modem's whole rate.
pub const MIN_RECEIVER_OVERHEAD_SHARE: f64 = 0.1;
/// The code of the longest frame interval that a receiver requests, 36 s.
pub const MAX_INTERVAL_CODE: u8 = 26;
/// A receiver that takes this long for an empty frame has the full penalty; see `Loads::get_dispersal_penalty`.
pub const SLOW_EMPTY_FRAME_S: f64 = 3.0;
pub const MAX_DISPERSAL_PENALTY: f64 = 1.0;

// The cost of a parent: `cost`.

/// How much the queueing time counts on a link, on this node's modem and on the parent's modem.
pub const LINK_QUEUEING_FACTOR: f64 = 2.6;
pub const RECEIVER_QUEUEING_FACTOR: f64 = 2.0;
pub const SENDER_QUEUEING_FACTOR: f64 = 0.8;
/// On a radio, a slow message waits for several rounds of the parent's modem, because frames are often lost.
pub const RADIO_LINK_QUEUEING_FACTOR: f64 = 1.8;
pub const RADIO_SENDER_QUEUEING_FACTOR: f64 = 4.0;
/// The slowest messages see jitter and resends, and are longer than average.
pub const LATENCY_FACTOR: f64 = 2.0;
pub const SERIALIZATION_FACTOR: f64 = 1.6;
/// The weight of an origin in its own tree, as a share of the weight that its receivers have together.
pub const ORIGIN_WEIGHT_FACTOR: f64 = 1.5;
/// The delay that an origin's messages are taken to have on a link whose allowance paces them.
pub const PACED_UPLINK_DELAY_S: f64 = 600.0;
/// The price of added traffic above the parent is a stale, linear estimate. At full weight it causes oscillation.
pub const UPSTREAM_PRICE_FACTOR: f64 = 0.35;
/// The share of the catch-up delay and of its price that children see. It is small because they add no load for rooms that are
/// fetched anyway.
pub const INHERITED_BACKLOG_SHARE: f64 = 0.3;
/// A link that advertises at least this share of the rate of this node's modem is not the bottleneck.
pub const MODEM_LIMITED_RATE_RATIO: f64 = 0.9 * MIN_RATE_SHARE;
/// At most this share of a parent's traffic is assumed to be for the rooms of this node's subtree.
pub const MAX_SHARED_TRAFFIC_SHARE: f64 = 0.9;
/// A price is the slope of the queueing time over a step of this share of the rate.
pub const PRICE_STEP_SHARE: f64 = 0.1;
pub const MAX_PRICE_STEP_BPS: f64 = 30.0;
/// A price includes at least this share of the parent's.
pub const MIN_INHERITED_PRICE_SHARE: f64 = 0.1;

// Catch-up in that cost: `backlog`.

/// The live delay that one second of catch-up is worth.
pub const DELAY_PER_CATCH_UP_S: f64 = 0.1;
/// A catch-up of this length is not worth a move.
pub const IGNORED_CATCH_UP_S: f64 = 800.0;
/// The same without a shared modem, during probation or in a minority. The contact may end soon, so every link is needed.
pub const DELAY_PER_CONTACT_CATCH_UP_S: f64 = 0.3;
pub const IGNORED_CONTACT_CATCH_UP_S: f64 = 10.0;
/// The share of a link's rate that full frames leave for messages.
pub const PAYLOAD_SHARE: f64 = 0.85;
/// A full link is taken to have this share spare, so that the result is finite.
pub const MIN_SPARE_SHARE: f64 = 0.1;

// When to move: `balance`.

/// A move must save this share of the present cost, plus the time that its requests take on the new link.
pub const MIN_RELATIVE_GAIN: f64 = 0.18;
/// That share and `UPSTREAM_PRICE_FACTOR` grow with a power of a tree's logs beyond this count, by at most `MAX_SIZE_FACTOR`. Each
/// log costs requests and filtered ranges on every link of the new path, so a wrong move onto a thin one is expensive.
pub const REFERENCE_TREE_LOG_COUNT: f64 = 19.0;
pub const LOG_COUNT_EXPONENT: f64 = 0.77;
pub const MAX_SIZE_FACTOR: f64 = 2.5;
/// The share grows to at most this. With less, the queue that one move causes makes further moves look useful.
pub const LARGE_TREE_RELATIVE_GAIN: f64 = 0.4;
/// No move raises a link or modem above this share of its usable rate, unless the present one is fuller.
pub const MAX_MOVE_UTILIZATION: f64 = 1.4;
/// On a radio, the estimates are older and a move costs more.
pub const MIN_RADIO_GAIN: f64 = 0.42;
pub const MOVE_BITS_PER_LOG: f64 = 20.0;
pub const MIN_MOVED_LOGS: usize = 8;
/// The required gain rises by this times the share of servers that report a delay. In a general overload a move only
/// shifts a queue, and costs bytes.
pub const OVERLOAD_GAIN: f64 = 0.6;
/// Servers on radios report a delay long before an overload.
pub const RADIO_OVERLOAD_GAIN: f64 = 0.6;
/// The factor by which the memory of earlier moves fades at each call of `rebalance`.
pub const MOVE_PENALTY_DECAY: f64 = 0.98;
/// A target is asked for its rank this long before a hold ends, so that the round trip does not delay the move.
pub const RANK_REQUEST_LEAD_S: f64 = 30.0;
/// See `Forest::update_backlog_leads`: the lead for each server beyond the link, and as a share of the queue's age.
pub const LEAD_PER_SERVER_S: f64 = 8.0;
pub const QUEUE_LEAD_SHARE: f64 = 0.25;
/// A modem above this utilization refuses a graft, if it is `REFUSAL_MARGIN` above what the child was told.
pub const REFUSAL_UTILIZATION: f64 = 0.35;
pub const REFUSAL_MARGIN: f64 = 0.08;
/// See `Forest::is_deferred`. A radio link is deferred by the time that these bits take more than on the fastest link.
pub const DEFERRAL_BITS: f64 = 7000.0;
pub const MIN_DEFERRED_PENALTY: f64 = 0.5;
pub const START_PERIOD_S: f64 = 270.0;
/// Each tree's traffic is recomputed at one in this many calls of `rebalance`.
pub const TRAFFIC_UPDATE_PERIOD: usize = 3;

// The rate that a link advertises: `feedback`.

/// A dedicated link advertises the rate that is left if it sends its queue, beyond the tolerated part, within the period.
pub const TOLERATED_QUEUE_S: f64 = 5.0;
pub const QUEUE_DRAIN_PERIOD_S: f64 = 120.0;
pub const MIN_DEDICATED_RATE_SHARE: f64 = 0.3;
/// The part of the difference to that rate that each call of `rebalance` removes.
pub const RATE_SHARE_SMOOTHING: f64 = 0.1;
/// Any other link counts as congested when messages wait this long, plus the time that a full frame takes.
pub const CONGESTED_QUEUE_S: f64 = 15.0;
pub const FULL_FRAME_BITS: f64 = 2000.0;
/// The factors by which the advertised rate of a link changes at each call of `rebalance`.
pub const RATE_SHARE_DECREASE: f64 = 0.985;
pub const RATE_SHARE_INCREASE: f64 = 1.0015;
/// The least share of its rate that a link advertises. A radio link's queue is mostly due to its modem, whose load is known.
pub const MIN_RATE_SHARE: f64 = 0.5;
pub const MIN_RADIO_RATE_SHARE: f64 = 0.7;

// Moves: `moves`.

/// The least time between two moves in the same tree.
pub const HOLD_S: f64 = 35.0;
/// After a move onto a half-duplex link or a shared modem, where its records delay other traffic, the node makes no
/// other for the time that this many bits take on that link.
pub const SHARED_HOLD_BITS: f64 = 5000.0;
/// The old parent keeps supplying for this long, while the subscription spreads above the new one.
pub const PREPARATION_S: f64 = 16.0;

// Links that are better beyond doubt: `superior_links`.

/// A fast link is superior to one with at most this fraction of its rate.
pub const SUPERIOR_RATE_RATIO: f64 = 10.0;
/// The path through a superior link may have this much more delay, as a geostationary hop has beside a short radio link.
pub const MAX_SUPERIOR_EXTRA_DELAY_S: f64 = 1.0;
/// An allowance is scarce if the node's traffic would take more than this share of its mean rate. A slower free link is then
/// superior, if its path has at most this much more delay, and a tree moves to it while it stays below the utilization.
pub const SCARCE_ALLOWANCE_SHARE: f64 = 0.5;
pub const MAX_FREE_EXTRA_DELAY_S: f64 = 60.0;
pub const MAX_RETURN_UTILIZATION: f64 = 0.65;
/// A thin link takes the trees from a metered one after it has worked for this long.
pub const SUPERIOR_STEADY_S: f64 = 60.0;

// Summaries: `advertising`.

/// The share of a link's rate that changes of cost may use.
pub const SUMMARY_BUDGET: f64 = 0.04;
/// The sustained rate of a radio link is a small part of its line rate, and would allow an update only every few minutes.
pub const RADIO_SUMMARY_BUDGET: f64 = 0.18;
pub const SUMMARY_BITS: f64 = 34.0;

// Silent links: `outages`.

/// A link whose share of outages exceeds this is known to fade.
pub const MIN_FADING_SHARE: f64 = 0.01;
/// Such a link stays in the trees for this many mean outages of silence, within the limits.
pub const FADE_TIMEOUT_OUTAGES: f64 = 10.0;
pub const MIN_FADE_TIMEOUT_S: f64 = 300.0;
pub const MAX_FADE_TIMEOUT_S: f64 = 850.0;
/// Any other link stays for this long. A stalled subtree keeps its root while it moves, which is faster than rejoining as orphans.
pub const STEADY_LINK_TIMEOUT_S: f64 = 150.0;
/// A link's mean wait for the end of an outage counts as delay with this factor, beyond a part that may be chance.
pub const OUTAGE_DELAY_FACTOR: f64 = 0.7;
pub const IGNORED_OUTAGE_WAIT_S: f64 = 3.0;
/// The share of outages reduces a link's rate with this factor, and to no less than the minimum.
pub const OUTAGE_RATE_FACTOR: f64 = 1.0;
pub const MIN_AVAILABILITY: f64 = 0.2;
/// A queue does not count as congestion for this long after an outage.
pub const OUTAGE_DRAIN_S: f64 = 60.0;
/// A `Moved` is forgotten once its link has worked for this long, since the child has then sent any correction.
pub const MOVED_TIMEOUT_S: f64 = 60.0;

// Short fades: `fades`.

/// Outages with a shorter mean cause no move, unless one lasts for `SHORT_FADE_FAILOVER_S`.
pub const MAX_SHORT_FADE_S: f64 = 90.0;
pub const SHORT_FADE_FAILOVER_S: f64 = 150.0;
/// Only the outages beyond this share of the time make such a link more expensive.
pub const CHANCE_OUTAGE_SHARE: f64 = 0.2;
/// At a hub, a link may be of the same kind as one with this share of its rate.
pub const SIMILAR_RATE_SHARE: f64 = 0.7;

// Stalled paths: `stalls`.

/// The stall of a silent link is its expected rest, less the time that a change of parent takes, times the factor.
pub const FAILOVER_S: f64 = 20.0;
pub const DEDICATED_FAILOVER_S: f64 = 10.0;
pub const SILENCE_STALL_FACTOR: f64 = 4.0;
/// The stall of a dedicated link with a queue is the time to send it, times this. Elsewhere a move may not avoid the queue.
pub const QUEUE_STALL_FACTOR: f64 = 0.6;
/// That factor falls to 0 as the share of all servers that are delayed rises to this.
pub const MAX_QUEUE_STALL_DELAYED_SHARE: f64 = 0.25;
/// Trees with more logs leave a queue only by voluntary moves, one at a time. Together, their records would overload the new path.
pub const MAX_BULK_MOVE_LOG_COUNT: f64 = 32.0;
/// The stall of level 1. Each further level doubles it.
pub const FIRST_STALL_S: f64 = 25.0;
/// A level is entered at the first of these shares of its stall, and left below the second.
pub const STALL_ENTRY_SHARE: f64 = 0.85;
pub const STALL_EXIT_SHARE: f64 = 0.6;
/// A node leaves a stalled path only for one with at most this share of the stall.
pub const MAX_STALL_RATIO: f64 = 0.6;
/// A node of at least this capacity class, 5,800 bps, is a hub. It withholds an outage's stall below `MIN_HUB_STALL_S`, which is
/// 52 s of silence, from the links that have less than the given share of its fastest link's rate.
pub const MIN_HUB_CLASS: u8 = 25;
pub const MIN_HUB_STALL_S: f64 = 170.0;
pub const MIN_BACKBONE_RATE_SHARE: f64 = 0.75;
/// The stall of a node that keeps its root without a parent.
pub const ORPHAN_STALL_S: f64 = 100.0;
/// For this long after a path has recovered from an outage, it attracts no tree whose parent still reports one.
pub const RECOVERY_S: f64 = 25.0;
/// An outage explains a queueing delay of this multiple of its length, which then falls by the decay in each second.
pub const OUTAGE_BACKLOG_FACTOR: f64 = 1.3;
pub const OUTAGE_BACKLOG_DECAY: f64 = 0.15;
/// The size of a `Stall` record, and the share of a link's rate that these records may use.
pub const STALL_BITS: f64 = 30.0;
pub const STALL_BUDGET: f64 = 0.05;

// Planned roots and trees: `layout`.

/// A federation with fewer servers for each tree has no layout, since all its roots are near.
pub const MIN_LAYOUT_SERVERS_PER_TREE: usize = 2;
/// The size of a frame with one long message, without the modem's overhead.
pub const LAYOUT_FRAME_BITS: f64 = 500.0;
/// Stands for the delay to a server that no link reaches.
pub const UNREACHABLE_DELAY_S: f64 = 600.0;
/// One in this many servers is considered as a root.
pub const SERVERS_PER_ROOT_CANDIDATE: usize = 5;
/// A root has at least this share of the total link rate that `tree_count` servers reach.
pub const MIN_ROOT_RATE_SHARE: f64 = 0.6;
/// How much a root's mean delay to the receivers counts beside its delay from an origin.
pub const RECEIVER_DELAY_SHARE: f64 = 0.7;
/// A tree should carry at most this multiple of the mean traffic, since a thin link can only take whole trees.
pub const MAX_DEDICATED_TREE_TRAFFIC_RATIO: f64 = 1.05;
/// The same unless most servers have several dedicated links. One modem receives all trees anyway, so a near root matters more.
pub const MAX_TREE_TRAFFIC_RATIO: f64 = 1.25;
/// In each round of the assignment, a tree above that ratio becomes this much more expensive.
pub const SURCHARGE_STEP_S: f64 = 0.02;
/// The limit on a pseudorandom addition to the cost of each tree for each origin.
pub const ASSIGNMENT_JITTER_S: f64 = 0.3;
pub const ASSIGNMENT_ROUND_COUNT: usize = 500;
/// A planned root advertises this capacity class, which is above every real one.
pub const PLANNED_ROOT_CLASS: u8 = 31;
/// After its start, any other node waits this much longer before it claims a tree that has a planned root.
pub const PLANNED_ROOT_TIMEOUT_S: f64 = 60.0;

// Restarts: `resume`.

/// After the first neighbour has resumed, the others have this long for their handshake and their grafts.
pub const RESUME_TIMEOUT_S: f64 = 60.0;
/// A resumed tree makes no voluntary move for this long, since the backlog of the outage distorts the estimates.
pub const RESUME_HOLD_S: f64 = 400.0;

// Restarts of single servers: `reattachment`.

/// A tree waits this long for its former parent, and for at most as long again while that link carries these bits.
pub const REATTACHMENT_TIMEOUT_S: f64 = 30.0;
pub const SESSION_START_BITS: f64 = 4000.0;

// Absent children: `absence`.

/// A parent fetches the rooms of a lost child for this long.
pub const MAX_ABSENCE_S: f64 = 86_400.0;
/// It does the same for the child's subtree if that has at most this many servers.
pub const MAX_ABSENT_SUBTREE_SERVERS: usize = 8;
/// It stops while its path has a queue or this share of all servers is delayed, and for the suspension after that.
pub const MIN_SUSPENDING_DELAYED_SHARE: f64 = 0.1;
pub const ABSENCE_SUSPENSION_S: f64 = 120.0;
/// A server belongs to a minority after this time in its tree. When a partition heals, others attach to that tree for seconds.
pub const MIN_MINORITY_MEMBERSHIP_S: f64 = 120.0;
/// A node that has fetched for a minority claims the next one's tree with at least this class, which only a planned root exceeds.
pub const MINORITY_ROOT_CLASS: u8 = 29;

// Returning servers: `probation`.

/// The messages that a node misses in a longer partition than this are catch-up, however recent they are.
pub const LONG_PARTITION_S: f64 = 300.0;
/// After a long partition, a node is on probation for as long as that lasted, up to this limit.
pub const MAX_PROBATION_S: f64 = 3600.0;
/// A restarted node waits this long for its neighbours' roots before it claims a tree.
pub const RESTARTED_CLAIM_DELAY_S: f64 = 45.0;
/// Until it has been in a majority, its capacity class counts as this much lower, even that of a planned root.
pub const RESTARTED_CLASS_REDUCTION: u8 = 10;
/// The least delay that a node which was isolated advertises, for each second of probation that remains.
pub const DELAY_PER_PROBATION_S: f64 = 0.03;
/// A returning camp waits this long for its former parents. One that advertises more than this delay is on probation itself.
pub const FORMER_PARENT_TIMEOUT_S: f64 = 45.0;
pub const MAX_FORMER_PARENT_DELAY_S: f64 = 60.0;
