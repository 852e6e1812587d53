//! Decides when a link transmits on which every datagram is billed. See `docs/protocol/mailbox.md`.
//!
//! Everything that waits shares the next frame, so each kind of content only sets the time by which that frame has to leave.

use std::collections::VecDeque;

use super::{Link, Links};
use crate::config::MailboxReport;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{LogRecord, Record, TreeRecord};
use crate::wire::durability::LINK_DURABILITY_KIND;

/// Acknowledgements and the records of durability wait this many batch delays for a frame that is sent anyway.
const DEFERRED_BATCH_COUNT: f64 = 4.0;
/// The records that one input causes appear within this time.
const GATHERING_DELAY_S: f64 = 3.0;
/// What starts to wait this soon after a prompt record of the peer, or after a full frame, continues that exchange.
const EXCHANGE_TIMEOUT_S: f64 = 120.0;
/// The longest time that a working device needs for a datagram, or for a request and its answer.
const TRANSFER_TIMEOUT_S: f64 = 900.0;
/// Only frames with urgent messages join one that waits in the device, up to this number.
const MAX_QUEUED_COUNT: u32 = 4;
/// The end with the higher ID checks in this much later, so that it normally need not.
const LATE_CHECK_IN_FACTOR: f64 = 1.05;
/// An answer is requested once this many frames or control segments are unacknowledged, well before either window is full.
const MAX_UNREQUESTED_COUNT: usize = 40;

/// When content has to leave, from the latest class to the earliest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deadline {
    /// It causes no frame.
    Never,
    Deferred,
    Batched,
    Prompt,
    /// Like `Prompt`, and the sender waits for its acknowledgement.
    Confirmed,
}

impl Deadline {
    pub fn of_record(record: &Record) -> Self {
        use LogRecord::*;
        match record {
            Record::Optional { kind: LINK_DURABILITY_KIND, .. } => Self::Deferred,
            Record::Spending(_) | Record::LateFrame | Record::Tree(_, TreeRecord::Moved(_)) => Self::Never,
            record if record.is_advisory() => Self::Never,
            Record::Tree(_, TreeRecord::Root(_) | TreeRecord::Absent(_)) => Self::Batched,
            Record::Tree(_, TreeRecord::Graft { .. } | TreeRecord::Prune) | Record::Log(Cancel { .. } | Gap { .. }) => {
                Self::Confirmed
            }
            _ => Self::Prompt,
        }
    }
}

/// What the layers above have for the link.
#[derive(Clone, Copy, Debug, Default)]
pub struct MailboxContent {
    pub has_urgent_message: bool,
    /// A message of any priority, an answer that one may be held for, or a report that the peer waits for.
    pub has_batched_content: bool,
    /// Any answer, such as a log's header.
    pub has_answer: bool,
    pub fills_frame: bool,
    /// The node is catching up until the peer has acknowledged its requests.
    pub needs_acknowledgement: bool,
    /// The node has other neighbours. Without a session, it may not get their urgent messages for the peer.
    pub is_relay: bool,
}

/// When each kind of frame is due, before the device and the allowance are considered.
struct DueTimes {
    answer_at: Instant,
    /// A handshake or a prompt record, which an urgent message may depend on.
    prompt_at: Instant,
    upkeep_at: Instant,
    normal_at: Instant,
    urgent_at: Instant,
}

impl DueTimes {
    const NONE: Self = Self {
        answer_at: Instant::NEVER,
        prompt_at: Instant::NEVER,
        upkeep_at: Instant::NEVER,
        normal_at: Instant::NEVER,
        urgent_at: Instant::NEVER,
    };
}

#[derive(Default)]
pub struct MailboxState {
    /// The result of the last [`Links::review_mailbox`].
    pub send_at: Instant,
    /// The datagrams since the device was last empty, and when the first and the last of all were offered.
    queued_count: u32,
    queued_at: Instant,
    offered_at: Option<Instant>,
    /// Since when content of each [`Deadline`] from `Deferred` to `Prompt` has waited.
    waiting_since: [Option<Instant>; 3],
    /// See [`EXCHANGE_TIMEOUT_S`].
    exchange_until: Instant,
    is_exchange_open: bool,
    /// When the oldest frame with data arrived that this node has not acknowledged.
    received_at: Option<Instant>,
    /// The sent frames that the peer has to acknowledge: the number, the deadline, and whether it is a request.
    awaited_frames: VecDeque<(u64, Instant, bool)>,
    /// A request has to follow the records that wait, or has to be sent at once.
    has_confirmed_records: bool,
    needs_request: bool,
    /// Whether the frame that is built next requests an answer.
    pub(super) is_request_due: bool,
    /// Whether that frame has an urgent message, and whether one of `awaited_frames` has.
    is_urgent_due: bool,
    awaits_urgent_frame: bool,
    /// An urgent message may be waiting for a session, at either end. It is reset while there is one.
    pub needs_session: bool,
}

impl MailboxState {
    pub(super) fn start_session(&mut self) {
        (self.received_at, self.has_confirmed_records, self.needs_request) = (None, false, false);
        self.awaits_urgent_frame = false;
        self.awaited_frames.clear();
    }

    /// `outcomes` are the frames that the received one resolves.
    pub(super) fn record_reception(&mut self, now: Instant, has_data: bool, outcomes: &[(u64, bool)]) {
        self.received_at = self.received_at.or(has_data.then_some(now));
        self.awaited_frames.retain(|&(number, ..)| outcomes.last().is_none_or(|&(resolved, _)| number > resolved));
        self.awaits_urgent_frame &= !self.awaited_frames.is_empty();
    }

    /// Call it for each record of the peer.
    pub fn record_peer_record(&mut self, now: Instant, record: &Record) {
        if Deadline::of_record(record) >= Deadline::Prompt {
            self.exchange_until = now.add_seconds(EXCHANGE_TIMEOUT_S);
        }
    }

    pub(super) fn record_offer(&mut self, now: Instant) {
        self.queued_at = if self.queued_count == 0 { now } else { self.queued_at };
        (self.queued_count, self.offered_at) = (self.queued_count + 1, Some(now));
    }

    /// Returns from when the peer counts as silent, unless it is heard or the device reports progress.
    fn get_silence_time(&self) -> Instant {
        let requests = self.awaited_frames.iter().filter(|&&(.., is_request)| is_request);
        let blocked_at = (self.queued_count > 0).then(|| self.queued_at.add_seconds(TRANSFER_TIMEOUT_S));
        requests.map(|&(_, deadline, _)| deadline).chain(blocked_at).min().unwrap_or(Instant::NEVER)
    }
}

impl Link {
    pub fn is_mailbox(&self) -> bool {
        self.path.get_config().mailbox.is_some()
    }

    /// Returns how long a normal message waits for others, which is 0 on any other link.
    pub fn get_batch_delay_s(&self) -> f64 {
        self.path.get_config().mailbox.map_or(0.0, |mailbox| mailbox.batch_delay.as_secs_f64())
    }

    /// Returns how long the acknowledgement of a frame without a request can take, which is 0 on any other link.
    pub fn get_deferral_s(&self) -> f64 {
        if self.is_mailbox() { DEFERRED_BATCH_COUNT * self.get_batch_delay_s() + TRANSFER_TIMEOUT_S } else { 0.0 }
    }

    /// Returns whether the messages that wait are a batch being collected, and no queue.
    pub fn is_collecting_batch(&self) -> bool {
        self.is_mailbox() && !self.was_last_frame_full() && !self.path.paced_bps.is_finite()
    }

    pub fn handle_mailbox_report(&mut self, now: Instant, report: MailboxReport) {
        match report {
            MailboxReport::Emptied => self.mailbox.queued_count = 0,
            MailboxReport::Checked => self.record_mailbox_charge(now, 0),
            MailboxReport::Interrupted => self.mailbox.needs_request = true,
        }
    }

    /// Both directions are billed to one plan, so each end charges its allowance for both.
    pub(super) fn record_mailbox_charge(&mut self, now: Instant, message_bytes: usize) {
        let billed_bytes = self.path.get_config().get_wire_bytes(message_bytes);
        self.pacer.allowance.iter_mut().for_each(|allowance| allowance.record_charge(now, billed_bytes));
    }

    /// Returns whether the frame that is being finished requests an answer.
    pub(super) fn is_mailbox_request_due(&self) -> bool {
        let Some(session) = &self.session else { return false };
        let unacknowledged_count =
            session.control.count_unacknowledged_segments().max(session.count_unresolved_frames());
        self.mailbox.is_request_due
            || unacknowledged_count >= MAX_UNREQUESTED_COUNT && !self.has_open_request()
            || self.mailbox.has_confirmed_records && !session.control.can_send()
    }

    fn has_open_request(&self) -> bool {
        self.mailbox.awaited_frames.iter().any(|&(.., is_request)| is_request)
    }

    pub(super) fn record_mailbox_frame(&mut self, now: Instant, number: u64, has_data: bool, is_request: bool) {
        let timeout_s = if is_request { TRANSFER_TIMEOUT_S } else { self.get_deferral_s() };
        let (is_full, has_records) = (
            self.was_last_frame_full(),
            self.session.as_ref().is_some_and(|session| session.control.get_queued_count() > 0),
        );
        let state = &mut self.mailbox;
        state.awaited_frames.extend((has_data || is_request).then(|| (number, now.add_seconds(timeout_s), is_request)));
        (state.received_at, state.waiting_since, state.is_exchange_open) = (None, [None; 3], false);
        state.needs_request &= !is_request;
        state.awaits_urgent_frame |= state.is_urgent_due && has_data;
        state.has_confirmed_records &= has_records || !is_request;
        state.exchange_until = if is_full { now.add_seconds(EXCHANGE_TIMEOUT_S) } else { now };
    }

    /// Returns when a silent peer is tried again. The interval doubles, up to that of the check-ins.
    fn get_retry_time(&self, check_in_s: f64) -> Instant {
        let Some(offered_at) = self.mailbox.offered_at.filter(|_| !self.mailbox.needs_request) else {
            return Instant::default();
        };
        offered_at.add_seconds((2.0 * self.get_disconnected_s(offered_at)).max(TRANSFER_TIMEOUT_S).min(check_in_s))
    }

    /// Returns when a frame has to request an answer.
    fn get_request_time(&self, content: MailboxContent, check_in_s: f64) -> Instant {
        if self.has_open_request() {
            return self.get_retry_time(check_in_s);
        } else if self.mailbox.needs_request || content.needs_acknowledgement {
            return Instant::default();
        } else if self.is_session_starting() {
            // If the first frame is lost, the peer lacks the session or the `Hello`, and sends nothing that would expose the loss.
            return self.get_retry_time(check_in_s);
        }
        let overdue_at = self.mailbox.awaited_frames.front().map_or(Instant::NEVER, |&(_, deadline, _)| deadline);
        overdue_at.min(self.heard_at.unwrap_or_default().add_seconds(check_in_s))
    }

    /// Returns until when the allowance is kept for urgent messages. A frame of a session that the peer has lost makes it start a new
    /// one, so the end that has a session also waits.
    fn get_reserve_time(&self, content: MailboxContent) -> Instant {
        let is_urgent = self.mailbox.awaits_urgent_frame || self.mailbox.needs_session || self.is_session_starting();
        let allowance = self.pacer.allowance.as_ref().filter(|_| !is_urgent);
        allowance
            .map(|allowance| allowance.find_reserve_time(content.is_relay && self.session.is_none()))
            .unwrap_or_default()
    }

    fn update_due_times(&mut self, now: Instant, content: MailboxContent, check_in_s: f64) -> DueTimes {
        let (request_at, batch_s) = (self.get_request_time(content, check_in_s), self.get_batch_delay_s());
        let session = match &self.session {
            _ if self.has_handshake_response() => return DueTimes { answer_at: now, ..DueTimes::NONE },
            None => {
                return DueTimes { prompt_at: self.get_retry_time(check_in_s).max(self.resume_at), ..DueTimes::NONE };
            }
            Some(session) => session,
        };
        let can_send = session.can_send_content(&self.path);
        let records = session.control.list_waiting_records().map(Deadline::of_record);
        let remainder = session.control.has_unsent_segments().then_some(Deadline::Prompt);
        let deadline = records.chain(remainder).max().filter(|_| can_send && session.control.can_send());
        let (deadline, state) = (deadline.unwrap_or(Deadline::Never), &mut self.mailbox);
        state.has_confirmed_records |= deadline == Deadline::Confirmed;
        (state.is_request_due, state.is_urgent_due) = (request_at <= now || !can_send, content.has_urgent_message);
        state.is_exchange_open = content.has_answer && (state.is_exchange_open || now < state.exchange_until);
        let is_waiting = [
            deadline >= Deadline::Deferred,
            deadline >= Deadline::Batched || content.has_batched_content,
            deadline >= Deadline::Prompt,
        ];
        for (since, is_waiting) in state.waiting_since.iter_mut().zip(is_waiting) {
            *since = is_waiting.then(|| since.unwrap_or(now));
        }
        let [deferred_at, batched_at, prompt_at] = state.waiting_since.map(|since| since.unwrap_or(Instant::NEVER));
        let deferred_at = deferred_at.min(state.received_at.unwrap_or(Instant::NEVER));
        let batched_at = batched_at.add_seconds(batch_s);
        let gathered_at = self.heard_at.unwrap_or_default().add_seconds(GATHERING_DELAY_S);
        DueTimes {
            answer_at: session.get_acknowledgement_time().add_seconds(GATHERING_DELAY_S),
            prompt_at: prompt_at.add_seconds(GATHERING_DELAY_S),
            upkeep_at: (deferred_at.add_seconds(DEFERRED_BATCH_COUNT * batch_s))
                .min(request_at.max(gathered_at))
                .min(if deadline >= Deadline::Batched { batched_at } else { Instant::NEVER }),
            normal_at: match state.is_exchange_open || content.fills_frame {
                _ if !can_send => Instant::NEVER,
                true => gathered_at,
                false => batched_at,
            },
            urgent_at: if can_send && content.has_urgent_message { now } else { Instant::NEVER },
        }
    }
}

impl Links {
    /// Lists the active links with a [`Mailbox`](crate::config::Mailbox).
    pub fn list_mailboxes(&self) -> impl Iterator<Item = LinkId> {
        self.active.iter().copied().filter(|&link| self.has_mailbox && self[link].is_mailbox())
    }

    /// Sets [`MailboxState::send_at`] of `link`, and whether its peer is reachable. Call it after every change.
    pub fn review_mailbox(&mut self, now: Instant, link: LinkId, content: MailboxContent, is_late_end: bool) {
        let (allowed, state) = (self.get_allowance_times(link), &mut self[link]);
        let check_in_s = state.path.get_config().on_demand.map_or(0.0, |config| config.idle_timeout.as_secs_f64())
            * if is_late_end { LATE_CHECK_IN_FACTOR } else { 1.0 };
        state.mailbox.needs_session &= state.session.is_none();
        let is_reachable = now < state.mailbox.get_silence_time();
        state.set_reachable(now, is_reachable);
        let due = state.update_due_times(now, content, check_in_s);
        // Each end is charged for the other's frames, so one end's paced requests would keep the other from answering them.
        let reserve_at = state.get_reserve_time(content);
        let paced_at = due.upkeep_at.min(due.normal_at.max(allowed.normal_at)).max(allowed.upkeep_at).max(reserve_at);
        let dial_at = if state.is_dialing() { allowed.dial_at.max(reserve_at) } else { Instant::default() };
        let other_at = paced_at.min(due.prompt_at.max(dial_at)).min(due.answer_at);
        let MailboxState { queued_count, offered_at, .. } = state.mailbox;
        // A device that has lost its queue would never report it as empty.
        let emptied_at = offered_at.filter(|_| queued_count > 0).map(|time| time.add_seconds(check_in_s));
        let urgent_at = if queued_count < MAX_QUEUED_COUNT { due.urgent_at } else { Instant::NEVER };
        let send_at = other_at.max(emptied_at.unwrap_or_default()).min(urgent_at.max(allowed.urgent_at));
        state.mailbox.send_at = send_at.max(allowed.frame_at).max(state.get_ready_time());
    }
}
