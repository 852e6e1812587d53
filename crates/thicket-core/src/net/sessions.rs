//! The two ends of a session between a child and its parent.
//!
//! Each child has a stream of its own to the parent. All children of a parent share one stream from it, which a new child
//! enters at a position that the parent names.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::catch_up::{CatchUpReceiver, CatchUpSender};
use super::medium::Medium;
use super::outbound::Outbound;
use super::peers::PeerRepair;
use super::stream::StreamReceiver;
use super::tuning::*;
use super::{NetEvent, StreamId, StreamSource};
use crate::message::NetId;
use crate::time::Instant;
use crate::wire::net_frame::{Acknowledgement, Direction, MAX_WINDOW_SYMBOLS, NetFrame, Reply, Segment, SessionState};

/// A child is told that it is not heard when this many of its reports have been due.
const UNHEARD_REPORT_COUNT: u32 = 3;
const MAX_EARLY_SEGMENTS: usize = 64;

/// A child's end.
pub struct ParentSession {
    pub parent: usize,
    start: u32,
    pub outbound: Outbound,
    /// `None` until the parent has accepted the session.
    inbound: Option<StreamReceiver>,
    /// The position at which `inbound` started.
    entry: Option<u32>,
    /// The parent's last segments before that, with their timestamps. The stream may start among them.
    early_segments: VecDeque<(u16, Segment)>,
    /// When the parent last answered this station, and in how many turns this one has transmitted since.
    answered_at: Instant,
    pub unanswered_count: u32,
    /// How many of those turns have asked for an answer, and when the first of them did. One whose data a sibling has forwarded
    /// counts half.
    asked_count: f64,
    asked_at: Instant,
    /// When the parent's last frame arrived, unless it is the coordinator.
    relay_heard_at: Instant,
    pub peers: PeerRepair,
    pub catch_up: CatchUpReceiver,
    /// When the first data was sent that the parent has not answered, or never.
    pub waiting_since: Instant,
    reported: Option<(Instant, Acknowledgement)>,
}

impl ParentSession {
    pub fn new(now: Instant, medium: &Medium, net: NetId, parent: usize, start: u32) -> Self {
        let mut outbound = Outbound::new(now, medium, StreamId { net, direction: Direction::Up }, start);
        outbound.sender.add_receiver(parent);
        Self {
            parent,
            start,
            outbound,
            inbound: None,
            entry: None,
            early_segments: VecDeque::new(),
            answered_at: now,
            unanswered_count: 0,
            asked_count: 0.0,
            asked_at: now,
            relay_heard_at: Instant::NEVER,
            peers: PeerRepair::default(),
            catch_up: CatchUpReceiver::default(),
            waiting_since: Instant::NEVER,
            reported: None,
        }
    }

    /// Until the parent answers, only frames that are sent anyway ask to join, and they carry no data.
    pub fn pause_until_answered(&mut self) {
        self.outbound.is_paused = true;
    }

    pub fn is_joined(&self) -> bool {
        self.inbound.is_some()
    }

    /// Returns whether the parent seems unable to hear this station, which may still hear it.
    pub fn has_failed(&self, now: Instant) -> bool {
        let is_overdue = now.get_seconds_since(self.answered_at) > CHILD_TIMEOUT_COUNT * REPLY_INTERVAL_S;
        match self.is_joined() {
            true => (if is_overdue { self.unanswered_count } else { self.asked_count as u32 }) > MAX_UNANSWERED_TURNS,
            false => self.unanswered_count > MAX_JOIN_ATTEMPTS,
        }
    }

    /// Returns whether so many answers are missing that another parent would probably be better.
    pub fn is_suspect(&self, now: Instant) -> bool {
        let max_count = if self.relay_heard_at < self.asked_at { SILENT_RELAY_TURN_COUNT } else { SUSPECT_TURN_COUNT };
        self.asked_count > max_count && now.get_seconds_since(self.asked_at) >= MIN_SUSPECT_S
    }

    /// Returns whether to ask a parent for an answer that is overdue from `overdue_at` on, or that has left the last turn unanswered.
    pub fn is_probe_due(&self, now: Instant, overdue_at: Instant) -> bool {
        self.is_joined() && !self.is_suspect(now) && (self.asked_count > 0.0 || now >= overdue_at)
    }

    /// Call it for the first frame of each turn. The parent answers one that joins or has a segment for it.
    pub fn record_turn(&mut self, now: Instant, frame: &NetFrame) {
        self.unanswered_count += 1;
        self.catch_up.record_report();
        if !self.is_joined() || matches!(frame.segment, Some((Direction::Up, _))) || self.asked_count > 0.0 {
            self.asked_at = if self.asked_count == 0.0 { now } else { self.asked_at };
            self.asked_count += 1.0;
        }
    }

    pub fn start_turn(&mut self, sibling_count: u32) {
        self.inbound.iter().for_each(|inbound| self.peers.start_turn(inbound, sibling_count));
    }

    /// Adds at most `symbol_count` symbols for the siblings to `frame`.
    pub fn add_peer_repair(&mut self, now: Instant, frame: &mut NetFrame, symbol_count: usize, is_sent_anyway: bool) {
        self.inbound
            .iter()
            .for_each(|inbound| self.peers.fill_frame(now, inbound, frame, symbol_count, is_sent_anyway));
    }

    pub fn fill_peer_parity(&self, frame: &mut NetFrame) {
        if let Some((inbound, parity)) = self.inbound.as_ref().zip(frame.peer_parity.as_mut()) {
            inbound.fill_repairs(parity, frame.time);
        }
    }

    /// Uses the `acknowledgement` in a sibling's `frame`, which shows how far the parent's stream has come, and its parity.
    pub fn handle_sibling_state(
        &mut self,
        frame: &NetFrame,
        acknowledgement: Acknowledgement,
        events: &mut Vec<NetEvent>,
    ) {
        let Some(inbound) = &mut self.inbound else { return };
        let parity = frame.peer_parity.as_ref();
        let bytes = parity.and_then(|parity| inbound.handle_peer_parity(frame.time, acknowledgement, parity));
        let lead = inbound.get_acknowledgement().next.wrapping_sub(acknowledgement.next);
        if acknowledgement.deficit > 0 && (1..=MAX_WINDOW_SYMBOLS as u32).contains(&lead) {
            self.peers.record_sibling_loss(inbound.count_decoded().saturating_sub(lead.into()));
        }
        self.deliver_bytes(bytes.unwrap_or_default(), events);
    }

    fn deliver_bytes(&self, bytes: Vec<u8>, events: &mut Vec<NetEvent>) {
        let stream = StreamId { direction: Direction::Down, ..self.outbound.id };
        events.extend((!bytes.is_empty()).then_some(NetEvent::Received { stream, station: self.parent, bytes }));
    }

    pub fn get_state(&self) -> SessionState {
        let acknowledgement = self.inbound.as_ref().map(StreamReceiver::get_acknowledgement);
        acknowledgement.map_or(SessionState::Joining(self.start), SessionState::Joined)
    }

    pub fn is_report_due(&self, now: Instant) -> bool {
        let (SessionState::Joined(current), Some((reported_at, reported))) = (self.get_state(), self.reported) else {
            return !self.outbound.is_paused;
        };
        let unreported_count = current.next.wrapping_sub(reported.next) as usize;
        current.deficit > 0
            || self.catch_up.is_report_due()
            || unreported_count > MAX_WINDOW_SYMBOLS / 4
            || unreported_count > 0 && now.get_seconds_since(reported_at) >= REPORT_INTERVAL_S
    }

    pub fn record_report(&mut self, now: Instant) {
        if self.outbound.sender.count_unacknowledged() > 0 {
            self.waiting_since = self.waiting_since.min(now);
        }
        if let SessionState::Joined(acknowledgement) = self.get_state() {
            self.reported = Some((now, acknowledgement));
        }
    }

    /// Handles the answer to station `own` in the parent's newest `frame`. Returns `false` if the parent has ended the session.
    pub fn handle_replies(
        &mut self,
        own: usize,
        frame: &NetFrame,
        (now, settled_at): (Instant, Instant),
        events: &mut Vec<NetEvent>,
    ) -> bool {
        self.relay_heard_at = if frame.report.is_some() { now } else { Instant::NEVER };
        self.inbound.iter().for_each(|inbound| self.peers.handle_replies(inbound, frame));
        if self.is_joined() {
            self.catch_up.handle_notices(self.outbound.id.net, own, frame, events);
        }
        let Some(&(_, reply)) = frame.replies.iter().find(|(station, _)| *station == own) else { return true };
        let (acknowledgement, start) = match reply {
            Reply::Reject => return !self.is_joined(),
            Reply::Acknowledge(acknowledgement) | Reply::Unheard(acknowledgement) => (acknowledgement, None),
            Reply::Accept(acknowledgement, start) => (acknowledgement, Some(start)),
        };
        if let Some(symbols) = self.outbound.sender.handle_acknowledgement(self.parent, acknowledgement, settled_at) {
            let was_forwarded = !symbols.is_empty();
            events.push(NetEvent::Acknowledged { stream: self.outbound.id, station: self.parent, symbols });
            if matches!(reply, Reply::Unheard(_)) {
                self.waiting_since = Instant::NEVER;
                self.asked_at = if self.asked_count == 0.0 { now } else { self.asked_at };
                self.asked_count = (self.asked_count - 0.5 * f64::from(was_forwarded)).max(0.5);
            } else if self.is_joined() || start.is_some() {
                (self.answered_at, self.unanswered_count, self.waiting_since) = (now, 0, Instant::NEVER);
                self.asked_count = 0.0;
            }
            match start {
                Some(start) if self.inbound.is_none() => {
                    (self.inbound, self.entry) = (Some(StreamReceiver::new(start)), Some(start));
                    self.outbound.is_paused = false;
                }
                // The parent had dropped this station, and has then received a delayed request to join.
                Some(_) if start != self.entry => return false,
                // The parent has not heard that its answer arrived.
                Some(_) => self.reported = None,
                None => {}
            }
        }
        true
    }

    /// Returns `false` if `frame` shows that the parent has started another stream.
    pub fn handle_segment(&mut self, frame: &NetFrame, events: &mut Vec<NetEvent>) -> bool {
        self.catch_up.handle_segment(self.outbound.id.net, frame, events);
        let Some((Direction::Down, segment)) = &frame.segment else { return true };
        let Some(inbound) = &mut self.inbound else {
            self.early_segments.drain(..self.early_segments.len().saturating_sub(MAX_EARLY_SEGMENTS));
            let has_symbols = !segment.source.is_empty() || !segment.repairs.is_empty();
            self.early_segments.extend(has_symbols.then(|| (frame.time, segment.clone())));
            return true;
        };
        let Some(mut bytes) = inbound.handle_segment(frame.time, segment) else { return false };
        for (time, segment) in std::mem::take(&mut self.early_segments) {
            bytes.extend(inbound.handle_segment(time, &segment).unwrap_or_default());
        }
        self.deliver_bytes(bytes, events);
        true
    }
}

struct Child {
    start: u32,
    inbound: StreamReceiver,
    /// Where the child enters the shared stream; `None` until the parent's next frame.
    entry: Option<u32>,
    has_confirmed: bool,
    /// Since its last frame, it has missed two reports or a sibling has forwarded its data.
    is_unheard: bool,
    /// In how many more frames the child is answered.
    reply_count: u8,
    replied_at: Instant,
    heard_at: Instant,
    /// How long its budget may keep it silent, or 0.
    budget_interval_s: f64,
    missed_reports: MissedReports,
}

/// Counts the intervals in which a child has had new symbols to acknowledge without being heard. It acknowledges each only once.
#[derive(Default)]
struct MissedReports {
    count: u32,
    first_at: Option<Instant>,
    counted_at: Instant,
    outstanding_symbols: usize,
    /// How often the child has been asked for a report since its heartbeats stopped, and when last.
    poll_count: u32,
    polled_at: Instant,
}

/// A parent's end of the sessions with all its children on one net.
pub struct ChildSessions {
    net: NetId,
    /// Exists while there are children.
    pub outbound: Option<Outbound>,
    pub catch_up: CatchUpSender,
    children: BTreeMap<usize, Child>,
    rejected: BTreeSet<usize>,
}

impl ChildSessions {
    pub fn new(net: NetId) -> Self {
        Self {
            net,
            outbound: None,
            catch_up: CatchUpSender::default(),
            children: BTreeMap::new(),
            rejected: BTreeSet::new(),
        }
    }

    pub fn list_children(&self) -> impl Iterator<Item = usize> {
        self.children.keys().copied()
    }

    pub fn list_frame_times(&self) -> impl Iterator<Item = (usize, Instant)> {
        self.children.iter().map(|(&station, child)| (station, child.heard_at))
    }

    /// Lists the children that have shown that they hear this station.
    pub fn list_confirmed_children(&self) -> impl Iterator<Item = usize> {
        self.children.iter().filter(|(_, child)| child.has_confirmed).map(|(&station, _)| station)
    }

    /// Returns the bit set of the children that have owed an acknowledgement for `delay_s` more than their interval of reports.
    pub fn find_overdue_children(&self, now: Instant, delay_s: f64) -> u32 {
        let is_overdue = |child: &Child| {
            child.missed_reports.first_at.is_some_and(|at| now.get_seconds_since(at) > REPORT_INTERVAL_S + delay_s)
        };
        self.children.iter().fold(0, |stations, (station, child)| stations | u32::from(is_overdue(child)) << station)
    }

    pub fn remove_child(&mut self, station: usize, events: &mut Vec<NetEvent>) {
        self.end_session(station, false, events);
    }

    fn end_session(&mut self, station: usize, is_absent: bool, events: &mut Vec<NetEvent>) {
        if self.children.remove(&station).is_some() {
            events.push(NetEvent::ChildLeft { net: self.net, station, is_absent });
            self.outbound.iter_mut().for_each(|outbound| outbound.sender.remove_receiver(station));
            self.outbound.take_if(|_| self.children.is_empty());
            self.catch_up.remove_member(station);
        }
    }

    /// Handles the newest frame of `station`, whose session with this one is in `state`.
    pub fn handle_state(
        &mut self,
        (now, settled_at): (Instant, Instant),
        station: usize,
        state: SessionState,
        create_stream: impl FnOnce(StreamId) -> Outbound,
        events: &mut Vec<NetEvent>,
    ) {
        if let SessionState::Joining(start) = state
            && self.children.get(&station).is_none_or(|child| child.start != start)
        {
            self.remove_child(station, events);
            self.rejected.remove(&station);
            let id = StreamId { net: self.net, direction: Direction::Down };
            self.outbound.get_or_insert_with(|| create_stream(id));
            let inbound = StreamReceiver::new(start);
            let child = Child {
                start,
                inbound,
                entry: None,
                has_confirmed: false,
                is_unheard: false,
                reply_count: 0,
                replied_at: now,
                heard_at: now,
                budget_interval_s: 0.0,
                missed_reports: MissedReports::default(),
            };
            self.children.insert(station, child);
            events.push(NetEvent::ChildJoined { net: self.net, station });
        }
        let (Some(child), Some(outbound)) = (self.children.get_mut(&station), &mut self.outbound) else {
            self.rejected.insert(station);
            return;
        };
        (child.heard_at, child.is_unheard, child.missed_reports) = (now, false, MissedReports::default());
        match state {
            SessionState::Joining(_) => child.reply_count = REPLY_REPEAT_COUNT,
            SessionState::Joined(acknowledgement) => {
                // This answer waits for a frame that is sent anyway.
                if now.get_seconds_since(child.replied_at) >= REPLY_INTERVAL_S {
                    child.reply_count = child.reply_count.max(REPLY_REPEAT_COUNT - 1);
                }
                if let Some(symbols) = outbound.sender.handle_acknowledgement(station, acknowledgement, settled_at) {
                    child.has_confirmed = true;
                    events.push(NetEvent::Acknowledged { stream: outbound.id, station, symbols });
                }
            }
        }
    }

    pub fn set_budget_interval(&mut self, station: usize, interval_s: u32) {
        self.children.entry(station).and_modify(|child| child.budget_interval_s = interval_s.into());
    }

    /// Handles a `segment` of the stream from `station`, in a frame with timestamp `time`.
    pub fn handle_segment(&mut self, station: usize, time: u16, segment: &Segment, events: &mut Vec<NetEvent>) {
        if let Some(child) = self.children.get_mut(&station)
            && let Some(bytes) = child.inbound.handle_segment(time, segment)
        {
            child.reply_count = REPLY_REPEAT_COUNT;
            let stream = StreamId { net: self.net, direction: Direction::Up };
            events.extend((!bytes.is_empty()).then_some(NetEvent::Received { stream, station, bytes }));
        }
    }

    /// The same for a segment that a sibling has forwarded. Usually it has arrived already.
    pub fn handle_forwarded_segment(&mut self, station: usize, segment: &Segment, events: &mut Vec<NetEvent>) {
        let Some(child) = self.children.get_mut(&station) else { return };
        if segment
            .end
            .wrapping_sub(segment.source_offset)
            .wrapping_sub(child.inbound.get_acknowledgement().next)
            .cast_signed()
            > 0
        {
            child.is_unheard = true;
            self.handle_segment(station, 0, &Segment { repairs: Vec::new(), ..segment.clone() }, events);
        }
    }

    /// Tells `station`, which is no child, that this one hears it.
    pub fn answer_station(&mut self, station: usize) {
        self.rejected.extend((!self.children.contains_key(&station)).then_some(station));
    }

    /// Gives the new children a position from which they can decode the shared stream.
    pub fn admit_children(&mut self, source: &mut dyn StreamSource) {
        let mut entering = self.children.iter_mut().filter(|(_, child)| child.entry.is_none()).peekable();
        let Some(outbound) = self.outbound.as_mut().filter(|_| entering.peek().is_some()) else { return };
        outbound.sender.append_bits(&source.restart_stream(outbound.id));
        entering.for_each(|(&station, child)| child.entry = Some(outbound.sender.add_receiver(station)));
    }

    /// Starts the data of a new stream once all `expected` stations have joined. Each that entered later would request all
    /// that it has missed.
    pub fn start_data(&mut self, now: Instant, cycle_s: f64, mut expected: impl Iterator<Item = usize>) {
        if let Some(outbound) = self.outbound.as_mut().filter(|outbound| outbound.is_paused) {
            let is_complete = expected.all(|station| self.children.contains_key(&station));
            outbound.is_paused =
                !is_complete && now.get_seconds_since(outbound.started_at) < STREAM_START_CYCLES * cycle_s;
        }
    }

    /// Returns whether an answer waits that has not been sent at all.
    pub fn has_new_replies(&self) -> bool {
        !self.rejected.is_empty() || self.children.values().any(|child| child.reply_count == REPLY_REPEAT_COUNT)
    }

    /// Returns up to `limit` answers, the least repeated first.
    pub fn list_replies(&self, limit: usize) -> Vec<(usize, Reply)> {
        let mut waiting = Vec::from_iter(self.children.iter().filter(|(_, child)| child.reply_count > 0));
        waiting.sort_by_key(|(_, child)| std::cmp::Reverse(child.reply_count));
        let build_reply = |(&station, child): (&usize, &Child)| {
            let acknowledgement = child.inbound.get_acknowledgement();
            // A child that is accepted again reports in its next turn.
            let entry = child.entry.filter(|_| !child.has_confirmed || child.missed_reports.poll_count > 0);
            let reply = match entry {
                Some(entry) => Reply::Accept(acknowledgement, entry),
                None if child.is_unheard => Reply::Unheard(acknowledgement),
                None => Reply::Acknowledge(acknowledgement),
            };
            (station, reply)
        };
        let rejections = self.rejected.iter().map(|&station| (station, Reply::Reject));
        rejections.chain(waiting.into_iter().map(build_reply)).take(limit).collect()
    }

    pub fn record_replies(&mut self, now: Instant, replies: &[(usize, Reply)]) {
        for (station, _) in replies {
            self.rejected.remove(station);
            if let Some(child) = self.children.get_mut(station) {
                (child.reply_count, child.replied_at) = (child.reply_count.saturating_sub(1), now);
            }
        }
    }

    /// Ends the sessions of the children that have stopped answering, or that alone keep the window full.
    pub fn remove_absent_children(&mut self, now: Instant, medium: &Medium, cycle_s: f64, events: &mut Vec<NetEvent>) {
        let Some(Outbound { sender, .. }) = &self.outbound else { return };
        let least_outstanding =
            self.list_children().map(|station| sender.count_outstanding(station)).min().unwrap_or(0);
        let mut absent = Vec::new();
        for (&station, child) in &mut self.children {
            let outstanding = sender.count_outstanding(station);
            let intervals = medium.get_child_intervals(cycle_s, child.budget_interval_s);
            let missed = &mut child.missed_reports;
            if outstanding > missed.outstanding_symbols
                && now.get_seconds_since(missed.counted_at) >= intervals.report_s
            {
                let first_at = missed.first_at.or(Some(now));
                *missed = MissedReports {
                    count: missed.count + 1,
                    first_at,
                    counted_at: now,
                    outstanding_symbols: outstanding,
                    ..*missed
                };
                if missed.count == UNHEARD_REPORT_COUNT {
                    (child.is_unheard, child.reply_count) = (true, child.reply_count.max(REPLY_REPEAT_COUNT - 1));
                }
            }
            // On an idle net, eight heartbeats can take hours.
            let silence_s = now.get_seconds_since(child.heard_at);
            // The previous request may still wait for a turn or for the budget.
            if silence_s > intervals.overdue_s
                && child.reply_count < REPLY_REPEAT_COUNT
                && now.get_seconds_since(missed.polled_at) >= intervals.poll_s
            {
                (missed.poll_count, missed.polled_at) = (missed.poll_count + 1, now);
                child.reply_count = REPLY_REPEAT_COUNT;
            }
            if f64::from(missed.count) > CHILD_TIMEOUT_COUNT
                || f64::from(missed.poll_count) > CHILD_TIMEOUT_COUNT
                    && silence_s > POLLED_CHILD_HEARTBEATS * intervals.heartbeat_s
                || silence_s > CHILD_TIMEOUT_COUNT * intervals.heartbeat_s
                || outstanding - least_outstanding > MAX_WINDOW_SYMBOLS * 3 / 4
            {
                absent.push(station);
            }
        }
        absent.into_iter().for_each(|station| self.end_session(station, true, events));
    }
}
