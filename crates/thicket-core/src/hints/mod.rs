//! Presence and typing hints. They follow the origin's first tree in spare airtime, and are never stored or resent.
//!
//! A node accepts a hint only from its supplier of the origin's messages, and every hop raises the hint's age, so a
//! transient loop ends it.

mod allowance;
mod nets;

use std::collections::VecDeque;

use allowance::Allowance;

use crate::config::Config;
use crate::link::FrameBuilder;
use crate::message::{Hint, HintKind, LinkId, RoomId};
use crate::replication::View;
use crate::replication::{Replicator, Session, resolve_room};
use crate::status::BitClass;
use crate::time::Instant;
use crate::wire::bits::{BitReader, DecodeResult};
use crate::wire::hint::{AGE_STEP_COUNT, HintCode, HintItem};
use crate::wire::item::NO_DATA_CODE;
use crate::wire::room_code::RoomCode;
use crate::wire::user_code::UserCode;

const MAX_QUEUED_HINTS: usize = 24;
/// The origin ignores a repetition of one of its last [`MAX_QUEUED_HINTS`] hints for this long.
const REPETITION_INTERVAL_S: f64 = 10.0;

struct HintPolicy {
    lifetime_s: f64,
    /// How long the hint waits for a frame that is sent anyway, before it gets one of its own.
    batching_s: f64,
    /// The fraction of the [`Allowance`] that this kind leaves to the other.
    reserve: f64,
}

fn get_policy(kind: HintKind) -> HintPolicy {
    match kind {
        HintKind::Typing(_) => HintPolicy { lifetime_s: 24.0, batching_s: 1.0, reserve: 0.0 },
        HintKind::Presence(_) => HintPolicy { lifetime_s: 128.0, batching_s: 6.0, reserve: 0.5 },
    }
}

fn get_room(kind: HintKind) -> RoomId {
    if let HintKind::Typing(room) = kind { room } else { RoomId::FEDERATION }
}

/// Returns whether the later of two hints makes the earlier obsolete.
fn has_same_subject(first: &Hint, second: &Hint) -> bool {
    first.origin == second.origin && get_room(first.kind) == get_room(second.kind) && first.user == second.user
}

struct QueuedHint {
    hint: Hint,
    queued_at: Instant,
    /// The age at `queued_at`.
    age_steps: u32,
}

impl QueuedHint {
    /// Returns `None` if the hint expires before `arrives_at`.
    fn get_age_steps(&self, arrives_at: Instant) -> Option<u32> {
        let step_s = get_policy(self.hint.kind).lifetime_s / f64::from(AGE_STEP_COUNT);
        let added_steps = (arrives_at.get_seconds_since(self.queued_at) / step_s + 0.5) as u32;
        Some(self.age_steps.saturating_add(added_steps.max(1))).filter(|&steps| steps < AGE_STEP_COUNT)
    }
}

struct HintQueue {
    hints: Vec<QueuedHint>,
    due_at: Instant,
    /// The index in [`Hints::allowances`] of the link's shared modem, or else of the link itself.
    allowance: usize,
}

pub struct Hints {
    /// By link index.
    queues: Vec<HintQueue>,
    allowances: Vec<Allowance>,
    /// The hints that the nets have not been offered yet.
    net_queue: Vec<QueuedHint>,
    recent_own_hints: VecDeque<(Instant, Hint)>,
    /// While this is set, no hint leaves the node.
    pub is_shedding: bool,
    /// Counts a hint once for each link or stream that should have carried it.
    pub dropped_count: u64,
    reported_count: u64,
}

impl Hints {
    pub fn new(config: &Config) -> Self {
        let queues = config.links.iter().enumerate().map(|(index, link)| HintQueue {
            hints: Vec::new(),
            due_at: Instant::NEVER,
            allowance: link.modem.unwrap_or(config.modems.len() + index),
        });
        Self {
            queues: queues.collect(),
            allowances: vec![Allowance::default(); config.modems.len() + config.links.len()],
            net_queue: Vec::new(),
            recent_own_hints: VecDeque::new(),
            is_shedding: false,
            dropped_count: 0,
            reported_count: 0,
        }
    }

    /// Queues a hint of one of this server's users.
    pub fn send_hint(&mut self, view: &View, hint: Hint) {
        let recent = &mut self.recent_own_hints;
        recent.retain(|(sent_at, earlier)| {
            view.now.get_seconds_since(*sent_at) < REPETITION_INTERVAL_S
                && (*earlier == hint || !has_same_subject(earlier, &hint))
        });
        if (view.logs.get_own_rooms().contains(get_room(hint.kind)) || !hint.recipients.is_empty())
            && recent.iter().all(|(_, earlier)| *earlier != hint)
        {
            recent.truncate(MAX_QUEUED_HINTS - 1);
            recent.push_front((view.now, hint.clone()));
            self.forward_hint(view, &hint, 0, None);
        }
    }

    fn forward_hint(&mut self, view: &View, hint: &Hint, age_steps: u32, source: Option<LinkId>) {
        let (tree, policy) = (view.config.federation.get_tree(hint.origin, 0), get_policy(hint.kind));
        if !view.config.nets.is_empty() {
            self.net_queue.push(QueuedHint { hint: hint.clone(), queued_at: view.now, age_steps });
        }
        for link in view.forest.list_tree_links(tree) {
            let is_pruned = || {
                view.forest
                    .get_child_rooms(tree, link)
                    .is_some_and(|rooms| !rooms.matches_destination(get_room(hint.kind), &hint.recipients))
            };
            if Some(link) == source || view.links[link].is_on_demand() || is_pruned() {
                continue;
            }
            let queue = &mut self.queues[link.0];
            if let Some(queued) = queue.hints.iter_mut().find(|queued| has_same_subject(&queued.hint, hint)) {
                queued.hint.kind = hint.kind;
            } else if self.is_shedding
                || queue.hints.len() == MAX_QUEUED_HINTS
                || !self.allowances[queue.allowance].has_reserve(view.now, policy.reserve)
            {
                self.dropped_count += 1;
            } else {
                queue.hints.push(QueuedHint { hint: hint.clone(), queued_at: view.now, age_steps });
                queue.due_at = queue.due_at.min(view.now.add_seconds(policy.batching_s));
            }
        }
    }

    /// Returns when the hints for `link` need a frame.
    pub fn get_due_time(&self, link: LinkId) -> Instant {
        self.queues[link.0].due_at
    }

    /// Appends to `frame` the queued hints for which `link` has spare capacity, and drops the others.
    pub fn fill_frame(&mut self, view: &View, replicator: &Replicator, link: LinkId, frame: &mut FrameBuilder) {
        let (queue, now) = (&mut self.queues[link.0], view.now);
        if std::mem::replace(&mut queue.due_at, Instant::NEVER) == Instant::NEVER {
            return;
        }
        let Some(session) = replicator.get_session(link) else {
            self.dropped_count += queue.hints.drain(..).len() as u64;
            return;
        };
        let is_available = !self.is_shedding
            && !frame.is_closed
            && view.links.list_competing_links(link).all(|other| replicator.get_waiting_time(other) > now);
        let limit_bits =
            if is_available { frame.target_bits.min(view.links.get_spare_budget_bits(now, link)) } else { 0 };
        let (allowance, path) = (&mut self.allowances[queue.allowance], &view.links[link].path);
        let get_airtime_s = |body_bits: usize| (path.get_frame_overhead_bits() + body_bits as f64) / path.bps;
        let section_start = frame.body.get_bit_count();
        let is_sent_anyway = frame.has_content() || view.links[link].get_due_time(Instant::NEVER) <= now;
        let mut airtime_s = if is_sent_anyway { get_airtime_s(section_start) } else { 0.0 };
        let arrives_at = (now + path.get_config().latency).add_seconds(get_airtime_s(section_start));

        for queued in queue.hints.drain(..) {
            let item_start = frame.body.get_bit_count();
            if item_start < limit_bits
                && allowance.has_reserve(now, get_policy(queued.hint.kind).reserve)
                && let Some(age_steps) = queued.get_age_steps(arrives_at)
            {
                if item_start == section_start && !frame.has_data {
                    frame.body.write_unary(NO_DATA_CODE);
                }
                let user = session.compressor.find_user_code(queued.hint.origin, &queued.hint.user);
                let get_created_index = |room| view.forest.find_peer_room_index(link, room);
                build_item(view, &queued.hint, age_steps, user, get_created_index).encode(&mut frame.body);
                if frame.body.get_bit_count() <= limit_bits {
                    let previous_s = std::mem::replace(&mut airtime_s, get_airtime_s(frame.body.get_bit_count()));
                    allowance.record_extension(now, previous_s, airtime_s);
                    continue;
                }
                frame.body.truncate(item_start);
            }
            self.dropped_count += 1;
        }
        frame.bit_counts.add_bits(BitClass::Hint, frame.body.get_bit_count() - section_start);
    }

    /// Reads the hint section of a frame from `link`, forwards its hints, and returns those to show.
    pub fn read_hints(
        &mut self,
        view: &View,
        session: &mut Session,
        reader: &mut BitReader,
    ) -> DecodeResult<Vec<Hint>> {
        let (link, mut shown) = (session.link, Vec::new());
        while let Some(HintItem { code, origin, age_steps, user, recipients }) = HintItem::decode(reader)? {
            let kind = match code {
                HintCode::Typing(room) => HintKind::Typing(resolve_room(view, link, room)?),
                HintCode::Presence(presence) => HintKind::Presence(presence),
            };
            let hint = Hint { origin, user: session.decompressor.users.decode_user(origin, user)?, kind, recipients };
            let (suppliers, _) = view.forest.find_suppliers(view.config.federation.get_tree(origin, 0), origin);
            if suppliers.first() == Some(&link) {
                shown.extend(self.accept_hint(view, hint, age_steps, Some(link)));
            }
        }
        Ok(shown)
    }

    /// Forwards a hint from its origin's supplier, and returns it if this server shows it.
    fn accept_hint(&mut self, view: &View, hint: Hint, age_steps: u32, source: Option<LinkId>) -> Option<Hint> {
        self.forward_hint(view, &hint, age_steps, source);
        view.logs.get_own_rooms().matches_destination(get_room(hint.kind), &hint.recipients).then_some(hint)
    }

    /// Returns how many hints were dropped since the last call, if any were.
    pub fn take_dropped_count(&mut self) -> Option<u32> {
        let count = self.dropped_count - std::mem::replace(&mut self.reported_count, self.dropped_count);
        (count > 0).then_some(count as u32)
    }
}

fn build_item(
    view: &View,
    hint: &Hint,
    age_steps: u32,
    user: UserCode,
    get_created_index: impl FnOnce(RoomId) -> Option<usize>,
) -> HintItem {
    let code = match hint.kind {
        HintKind::Typing(room) => {
            HintCode::Typing(RoomCode::from_room(&view.config.federation, room, get_created_index))
        }
        HintKind::Presence(presence) => HintCode::Presence(presence),
    };
    HintItem { code, origin: hint.origin, age_steps, user, recipients: hint.recipients.clone() }
}
