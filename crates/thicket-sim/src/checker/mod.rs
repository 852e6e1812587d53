//! Checks a run's records against the promises and measures its latency. It shares no code with the protocol.
//!
//! Feed a [`Checker`] with records as they occur, or call [`check_files`]. For a message that every member has shown,
//! it retains only the ID and a few bit sets.

mod deliveries;
mod faults;
mod fragments;
mod frames;
mod limit;
mod messages;
mod nets;
mod replies;
mod result;
mod timing;
mod violation;

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;

use crate::analysis::Components;
use crate::history::{
    FRAMES_FILE_NAME, FrameReader, FrameRecord, HISTORY_FILE_NAME, HistoryEvent, HistoryRecord, read_history,
};
use crate::input::FileError;
use crate::scenario::{Action, FaultKind, NodeFault, Scenario, convert_seconds_to_us, convert_us_to_seconds};
use deliveries::{DeliveryChecker, PairStatus};
pub(crate) use faults::FaultTimeline;
pub use fragments::Fragment;
use frames::{FrameChecker, Observation};
use messages::{Content, MessageTable};
use replies::{Reply, ReplyChecker};
pub use result::{CheckResult, FrameFigures, LatencyFigures, ReplyCounts, ServerFigures, SpreadFigures, WindowFigures};
pub(crate) use timing::find_rejoin_time;
use timing::{TimingRecorder, UndeliveredCause};
use violation::ViolationLog;
pub use violation::{Promise, Violation, ViolationKind};

/// The length of the windows by which figures are grouped over time.
pub const WINDOW_S: u64 = 300;
/// The clocks of the links and of the clients may differ by this much.
const CLOCK_TOLERANCE_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub struct CheckerOptions {
    /// How often a message may arrive over one link.
    pub redundancy: usize,
    /// Whether [`Checker::record_frame`] receives every frame record. If not, the link promises are not checked.
    pub has_frames: bool,
}

/// The state that all parts of the checker use.
struct Context<'a> {
    scenario: &'a Scenario,
    actions: &'a [Action],
    faults: FaultTimeline<'a>,
    messages: MessageTable,
    violations: ViolationLog,
    /// The end of a run that was interrupted.
    interrupted_s: Option<f64>,
}

impl<'a> Context<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            actions: scenario.get_actions(),
            faults: FaultTimeline::new(scenario),
            messages: MessageTable::default(),
            violations: ViolationLog::default(),
            interrupted_s: None,
        }
    }

    /// Lists the nodes at which `message` is due, or nothing if its send is unknown.
    fn list_receivers(&self, message: usize) -> impl Iterator<Item = usize> + use<'a> {
        let rooms = &self.scenario.rooms;
        let receivers =
            self.messages.get_send(message).map(|send| rooms[send.content.room].list_receivers(send.get_priority()));
        receivers.into_iter().flatten()
    }

    fn report_message(&mut self, kind: ViolationKind, time_us: u64, node: usize, message: usize) {
        let (message_id, node_name) = (self.messages.get_id(message), &self.scenario.nodes[node].name);
        self.violations
            .add_violation(kind, || format!("message_id={message_id} node={node_name} t_ms={}", time_us / 1000));
    }
}

/// A history event that changes what a node shows.
#[derive(Clone, Copy)]
enum DisplayEvent {
    Deliver { node: usize, message: usize, content: Content, recovered: bool, history: bool },
    Held { node: usize, message: usize },
    Fault { index: usize },
}

pub struct Checker<'a> {
    context: Context<'a>,
    replies: ReplyChecker,
    deliveries: DeliveryChecker,
    timing: TimingRecorder,
    frames: Option<FrameChecker>,
    /// Timed events from the first delivery that precedes its own `ack`. They are applied in order after the reply.
    pending_events: VecDeque<(u64, DisplayEvent)>,
    /// Cached until the next fault record.
    final_components: Option<Components>,
    hint_shown: u64,
    hint_dropped: u64,
}

impl<'a> Checker<'a> {
    /// `scenario` must already have the run's rate scale.
    pub fn new(scenario: &'a Scenario, options: CheckerOptions) -> Self {
        let context = Context::new(scenario);
        Self {
            replies: ReplyChecker::new(&context),
            deliveries: DeliveryChecker::new(&context),
            timing: TimingRecorder::new(&context),
            frames: options.has_frames.then(|| FrameChecker::new(&context, options.redundancy)),
            context,
            pending_events: VecDeque::new(),
            final_components: None,
            hint_shown: 0,
            hint_dropped: 0,
        }
    }

    /// History and frame records must be interleaved in order of time.
    pub fn record_history(&mut self, record: &HistoryRecord) {
        let time_us = truncate_to_milliseconds(record.time_us);
        match record.event {
            HistoryEvent::Ack { node, line, message_id } => {
                self.record_reply(time_us, node, line, Reply::Ack { message_id })
            }
            HistoryEvent::Busy { node, line } => self.record_reply(time_us, node, line, Reply::Busy),
            HistoryEvent::Error { node, line } => self.record_reply(time_us, node, line, Reply::Error),
            HistoryEvent::Deliver(delivery) => {
                let (node, message) = (delivery.node, self.context.messages.intern_id(delivery.message_id));
                if let Some(frames) = self.frames.as_mut().filter(|_| node != delivery.origin) {
                    frames.record_display(Observation { time_us, node, message });
                }
                let (content, recovered, history) =
                    (Content::from_delivery(&delivery), delivery.recovered, delivery.history);
                self.pending_events
                    .push_back((time_us, DisplayEvent::Deliver { node, message, content, recovered, history }));
            }
            HistoryEvent::Held { node, message_id } => {
                let message = self.context.messages.intern_id(message_id);
                if let Some(frames) = &mut self.frames {
                    frames.record_display(Observation { time_us, node, message });
                }
                self.pending_events.push_back((time_us, DisplayEvent::Held { node, message }));
            }
            HistoryEvent::Shedding { node, active } => self.replies.is_shedding[node] = active,
            HistoryEvent::HintDropped { count, .. } => self.hint_dropped = self.hint_dropped.saturating_add(count),
            HistoryEvent::HintShown { count, .. } => self.hint_shown = self.hint_shown.saturating_add(count),
            HistoryEvent::Fault { index, node } => self.record_fault(time_us, index, node),
        }
        while let Some(&(time_us, event)) = self.pending_events.front()
            && !self.is_awaiting_reply(time_us, &event)
        {
            self.pending_events.pop_front();
            self.apply_event(time_us, event);
        }
    }

    /// Does nothing unless [`CheckerOptions::has_frames`] is set.
    pub fn record_frame(&mut self, record: &FrameRecord) {
        if let Some(frames) = &mut self.frames {
            let time_us = truncate_to_milliseconds(record.time_us);
            frames.record_frame(&mut self.context, &FrameRecord { time_us, ..*record });
        }
    }

    /// Like [`Self::record_frame`], for a fragment in the last frame that has arrived. The files do not list fragments.
    pub fn record_fragment(&mut self, time_us: u64, fragment: Fragment) {
        if let Some(frames) = &mut self.frames {
            frames.fragments.record_fragment(truncate_to_milliseconds(time_us), fragment);
        }
    }

    /// Records that the run ends early, at `time_us`. A reply or a delivery that is outstanding is then no violation, and
    /// such a delivery has the latency that it has reached.
    pub fn record_interruption(&mut self, time_us: u64) {
        self.context.interrupted_s = Some(convert_us_to_seconds(time_us));
    }

    /// Adds a violation that the driver detected.
    pub fn report_violation(&mut self, kind: ViolationKind, example: String) {
        self.context.violations.add_violation(kind, || example);
    }

    /// Returns the components of the links that have no fault, and are not slow, throughout `period_s`.
    pub(crate) fn find_fault_free_components(&self, period_s: &Range<f64>, is_spent: &[bool]) -> Components {
        self.context.faults.find_fault_free_components(period_s, is_spent)
    }

    /// Returns the components under the faults that last throughout `period_s`.
    pub(crate) fn find_possible_components(&self, period_s: &Range<f64>) -> Components {
        self.context.faults.build_period_network(period_s).find_components()
    }

    /// Lists the ID of each acknowledged message with each member that does not show it.
    pub(crate) fn list_unshown_messages(&self) -> impl Iterator<Item = (&str, usize, f64)> {
        let pairs = self.deliveries.list_unshown_pairs(&self.context);
        let messages = &self.context.messages;
        pairs.filter_map(|(message, node)| Some((messages.get_id(message), node, messages.get_send(message)?.saved_s)))
    }

    pub(crate) fn find_last_disk_loss_s(&self, node: usize, time_s: f64) -> Option<f64> {
        self.context.faults.find_last_disk_loss_s(node, time_s)
    }

    /// Returns the violations found so far. Some kinds are found only by [`Self::finish`].
    pub fn iter_violations(&self) -> impl Iterator<Item = &Violation> {
        self.context.violations.0.values()
    }

    /// Returns whether every send has a reply and every acknowledged message is shown wherever it is due.
    pub fn is_delivery_complete(&mut self) -> bool {
        let final_components = self.final_components.get_or_insert_with(|| self.context.faults.find_final_components());
        self.replies.are_all_sends_answered() && self.deliveries.is_complete(&self.context, final_components)
    }

    pub fn finish(mut self) -> CheckResult {
        while let Some((time_us, event)) = self.pending_events.pop_front() {
            self.apply_event(time_us, event);
        }
        let Self { mut context, replies, deliveries, timing, frames, hint_shown, hint_dropped, .. } = self;
        let final_components = context.faults.find_final_components();
        replies.check_final_state(&mut context);
        let lost_with_origin_disk = deliveries.check_final_state(&mut context, &final_components);
        let frames = frames.map(|mut frames| {
            frames.check_final_state(&mut context);
            FrameFigures {
                crossings: frames.crossing_count,
                late_frames: frames.late_count,
                wire_bytes: frames.wire_bytes,
                net_wire_bits_per_message: frames.nets.compute_bits_per_message(),
            }
        });
        let mut aggregate = timing.into_aggregate(&context, |message, node| {
            match deliveries.get_pair_status(&context, &final_components, message, node) {
                PairStatus::Missing | PairStatus::Shown => UndeliveredCause::Unexplained,
                PairStatus::Unreachable if !final_components.is_in_main(node) => UndeliveredCause::ReceiverUnreachable,
                _ => UndeliveredCause::OriginUnreachable,
            }
        });
        let latency = aggregate.compute_figures(&context);
        let servers = aggregate.list_server_figures(&context, &replies.counts_by_node);
        let windows = replies.counts_by_window.iter().map(|(index, &replies)| {
            let window = aggregate.by_window.remove(index).unwrap_or_default();
            let (all, bystander) = (window.all.compute_summary(), window.bystander.compute_summary());
            WindowFigures {
                start_s: index * WINDOW_S,
                replies,
                undelivered_count: window.undelivered_count,
                all,
                bystander,
            }
        });
        context.violations.0.retain(|kind, _| !(context.interrupted_s.is_some() && kind.needs_complete_run()));
        let mut sends = Vec::from_iter(context.messages.iter_acknowledged().map(|(_, send)| *send));
        sends.sort_by_key(|send| send.ack_index);
        CheckResult {
            sends,
            violations: context.violations.0.into_values().collect(),
            replies: replies.totals,
            hint_shown,
            hint_dropped,
            lost_with_origin_disk,
            recovered_out_of_order: deliveries.recovered_count,
            undelivered_count: servers
                .iter()
                .map(|server| server.undelivered_count + server.outgoing_undelivered_count)
                .sum(),
            latency,
            servers,
            fault_targets: (0..context.scenario.faults.len()).map(|index| context.faults.get_target(index)).collect(),
            frames,
            windows: windows.collect(),
            all_histogram: aggregate.all,
            urgent_histogram: aggregate.urgent,
        }
    }

    fn record_reply(&mut self, time_us: u64, node: usize, line: usize, reply: Reply) {
        if let Some(message) = self.replies.record_reply(&mut self.context, time_us, node, line, reply) {
            self.deliveries.record_ack(message);
            self.timing.record_ack(&self.context, message);
        }
    }

    fn record_fault(&mut self, time_us: u64, index: usize, node: Option<usize>) {
        let fault_count = self.context.scenario.faults.len();
        if index >= fault_count {
            let example = format!("fault index is {index}, expected less than {fault_count}");
            return self.report_violation(ViolationKind::InvalidRecord, example);
        }
        if let Some(node) = node {
            self.context.faults.resolve_target(index, node);
            self.final_components = None;
        }
        self.pending_events.push_back((time_us, DisplayEvent::Fault { index }));
    }

    fn is_awaiting_reply(&self, time_us: u64, event: &DisplayEvent) -> bool {
        let DisplayEvent::Deliver { message, content, .. } = *event else { return false };
        self.context.messages.get_send(message).is_none()
            && self.replies.is_reply_pending(&self.context, content.origin, time_us.saturating_add(CLOCK_TOLERANCE_US))
    }

    fn apply_event(&mut self, time_us: u64, event: DisplayEvent) {
        self.deliveries.take_snapshots(&self.context, time_us);
        match event {
            DisplayEvent::Deliver { node, message, content, recovered, history } => {
                self.timing.record_display(&self.context, time_us, node, message, true);
                if let Err(kind) =
                    self.check_delivery(Observation { time_us, node, message }, &content, recovered, history)
                {
                    self.context.report_message(kind, time_us, node, message);
                }
            }
            DisplayEvent::Held { node, message } => {
                self.timing.record_display(&self.context, time_us, node, message, false);
                self.deliveries.record_held(&mut self.context, time_us, node, message);
            }
            DisplayEvent::Fault { index } => self.apply_disk_loss(index),
        }
    }

    fn check_delivery(
        &mut self,
        display: Observation,
        content: &Content,
        recovered: bool,
        history: bool,
    ) -> Result<(), ViolationKind> {
        let Observation { time_us, node, message } = display;
        let send = match self.context.messages.get_send(message) {
            Some(send) => *send,
            None => {
                let send = self.replies.claim_failed_send(content)?;
                self.context.messages.set_send(message, send);
                send
            }
        };
        self.deliveries.record_delivery(node, message, &send, content)?;
        // A room that the node had forgotten comes back outside the order.
        if history && self.deliveries.may_have_forgotten_room(node, &send) {
            return Ok(());
        }
        if !history && !recovered {
            self.deliveries.record_room_recovery(node, send.content.room, convert_us_to_seconds(time_us));
        }
        if !self.deliveries.advance_order(node, &send) {
            if !(recovered && self.context.faults.is_erased_at_origin(&send, convert_us_to_seconds(time_us))) {
                return Err(ViolationKind::OutOfOrder);
            }
            self.deliveries.recovered_count += 1;
        }
        Ok(())
    }

    /// Does nothing unless fault `index` is `wipe_node` or `restore_node`.
    fn apply_disk_loss(&mut self, index: usize) {
        match self.context.scenario.faults[index].kind {
            FaultKind::Node { fault: NodeFault::Wipe, .. } => {}
            FaultKind::Node { fault: NodeFault::Restore { snapshot_at_s }, .. } => {
                // The snapshot may be due in the same millisecond as the fault.
                self.deliveries.take_snapshots(&self.context, convert_seconds_to_us(snapshot_at_s) + 1);
            }
            _ => return,
        }
        if let Some(node) = self.context.faults.get_target(index) {
            self.deliveries.replace_disk(&self.context, index, node);
        }
    }
}

/// Checks `history.jsonl` in `result_directory`, and `frames.jsonl` if it exists.
pub fn check_files(scenario: &Scenario, result_directory: &Path, redundancy: usize) -> Result<CheckResult, FileError> {
    let frames_path = result_directory.join(FRAMES_FILE_NAME);
    let mut frame_reader = frames_path.exists().then(|| FrameReader::open(&frames_path, scenario)).transpose()?;
    let mut checker = Checker::new(scenario, CheckerOptions { redundancy, has_frames: frame_reader.is_some() });
    let mut frames_result = Ok(());
    let mut feed_frames = |checker: &mut Checker, limit_us| {
        if let Some(reader) = frame_reader.as_mut().filter(|_| frames_result.is_ok()) {
            frames_result = reader.read_until(limit_us, &mut |frame| checker.record_frame(frame));
        }
    };
    read_history(&result_directory.join(HISTORY_FILE_NAME), scenario, |record| {
        feed_frames(&mut checker, record.time_us);
        checker.record_history(record);
    })?;
    feed_frames(&mut checker, u64::MAX);
    frames_result.map(|()| checker.finish())
}

/// Gives in-memory records the resolution of the files, so that both yield the same result.
fn truncate_to_milliseconds(time_us: u64) -> u64 {
    time_us - time_us % 1000
}

fn get_window_index(time_s: f64) -> u64 {
    time_s as u64 / WINDOW_S
}
