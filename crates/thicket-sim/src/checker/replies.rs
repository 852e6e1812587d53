//! Checks the replies to sends: `ack`, `busy` and `error`.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};

use super::messages::{Content, SentMessage};
use super::{Context, ReplyCounts, ViolationKind, get_window_index};
use crate::scenario::{ActionKind, NodeFault, convert_us_to_seconds};

/// A send may fail for this long after the end of its node's fault, while the node starts.
const RESTART_TOLERANCE_S: f64 = 30.0;

#[derive(Clone, Copy)]
pub(super) enum Reply<'a> {
    Ack { message_id: &'a str },
    Busy,
    Error,
}

#[derive(Default)]
pub(super) struct ReplyChecker {
    pub(super) totals: ReplyCounts,
    /// Keyed by the window of the send time.
    pub(super) counts_by_window: BTreeMap<u64, ReplyCounts>,
    pub(super) counts_by_node: Vec<ReplyCounts>,
    pub(super) is_shedding: Vec<bool>,
    is_line_answered: Vec<bool>,
    /// Each node's message lines, from the first that has no reply.
    open_lines_by_node: Vec<VecDeque<usize>>,
    failed_lines: Vec<(usize, SentMessage)>,
    /// Failed sends that no delivery has matched yet. Each may have been saved, under one ID.
    unclaimed_failures: FxHashMap<Content, VecDeque<SentMessage>>,
    refused_contents: FxHashSet<Content>,
}

impl ReplyChecker {
    pub(super) fn new(context: &Context) -> Self {
        let node_count = context.scenario.nodes.len();
        let mut open_lines_by_node = vec![VecDeque::new(); node_count];
        for (line, action) in context.actions.iter().enumerate() {
            if matches!(action.kind, ActionKind::Message { .. }) {
                open_lines_by_node[action.node].push_back(line);
            }
        }
        let is_line_answered = vec![false; context.actions.len()];
        Self {
            counts_by_node: vec![ReplyCounts::default(); node_count],
            is_shedding: vec![false; node_count],
            is_line_answered,
            open_lines_by_node,
            ..Self::default()
        }
    }

    /// Returns the message's index if the reply is a valid `ack`.
    pub(super) fn record_reply(
        &mut self,
        context: &mut Context,
        time_us: u64,
        node: usize,
        line: usize,
        reply: Reply,
    ) -> Option<usize> {
        let node_name = &context.scenario.nodes[node].name;
        let describe_reply = || format!("node={node_name} line={line}");
        let action = context.actions.get(line).filter(|action| action.node == node);
        let Some(mut send) = action.and_then(SentMessage::from_action) else {
            let describe_record = || format!("line {line} is not a message of node {node_name}");
            context.violations.add_violation(ViolationKind::InvalidRecord, describe_record);
            return None;
        };
        if std::mem::replace(&mut self.is_line_answered[line], true) {
            context.violations.add_violation(ViolationKind::SecondReply, describe_reply);
            return None;
        }
        while self.open_lines_by_node[node].pop_front_if(|line| self.is_line_answered[*line]).is_some() {}
        if matches!(reply, Reply::Ack { .. }) || context.scenario.rooms[send.content.room].created_at_s.is_some() {
            send.saved_s = convert_us_to_seconds(time_us);
        }
        let ack_index = self.totals.ack as u32;
        self.count_reply(&send, reply);

        match reply {
            Reply::Ack { message_id } => {
                let message = context.messages.intern_id(message_id);
                if context.messages.get_send(message).is_none() {
                    context.messages.set_send(message, SentMessage { ack_index: Some(ack_index), ..send });
                    return Some(message);
                }
                let describe_reuse = || format!("message_id={message_id} {}", describe_reply());
                context.violations.add_violation(ViolationKind::MessageIdReused, describe_reuse);
            }
            Reply::Busy => {
                self.refused_contents.insert(send.content);
                if !self.is_shedding[node] {
                    context.violations.add_violation(ViolationKind::BusyBeforeHintsDropped, describe_reply);
                }
            }
            Reply::Error => {
                self.failed_lines.push((line, send));
                self.unclaimed_failures.entry(send.content).or_default().push_back(send);
            }
        }
        None
    }

    /// Returns whether `origin` has an unanswered send from `time_us` or earlier.
    pub(super) fn is_reply_pending(&self, context: &Context, origin: usize, time_us: u64) -> bool {
        self.open_lines_by_node[origin].front().is_some_and(|&line| context.actions[line].at_us <= time_us)
    }

    pub(super) fn are_all_sends_answered(&self) -> bool {
        self.open_lines_by_node.iter().all(VecDeque::is_empty)
    }

    /// Returns the failed send that explains the delivery of an unacknowledged message with `content`.
    pub(super) fn claim_failed_send(&mut self, content: &Content) -> Result<SentMessage, ViolationKind> {
        match self.unclaimed_failures.get_mut(content).and_then(VecDeque::pop_front) {
            Some(send) => Ok(send),
            None if self.refused_contents.contains(content) => Err(ViolationKind::RefusedMessageShown),
            None => Err(ViolationKind::WrongContent),
        }
    }

    /// Runs the checks that need every reply and the target of every fault.
    pub(super) fn check_final_state(&self, context: &mut Context) {
        let Context { scenario, actions, faults, violations, .. } = context;
        let describe_line = |line: usize| format!("node={} line={line}", scenario.nodes[actions[line].node].name);
        for &line in self.open_lines_by_node.iter().flatten().filter(|&&line| !self.is_line_answered[line]) {
            violations.add_violation(ViolationKind::NoReply, || describe_line(line));
        }
        let final_components = faults.find_final_components();
        for &(line, SentMessage { content, sent_s, saved_s, .. }) in &self.failed_lines {
            let mut near_faults = [sent_s, saved_s]
                .into_iter()
                .flat_map(|time_s| faults.iter_faults_near(content.origin, time_s, RESTART_TOLERANCE_S));
            let room = &scenario.rooms[content.room];
            let may_lack_invitation =
                |&node: &usize| faults.has_lost_disk(node, saved_s) || !final_components.is_in_main(node);
            let is_room_destroyed =
                room.created_at_s.is_some() && [room.nodes[0], content.origin].iter().any(may_lack_invitation);
            if near_faults.all(|fault| matches!(fault, NodeFault::ClockJump { .. })) && !is_room_destroyed {
                violations.add_violation(ViolationKind::ErrorWithoutFault, || describe_line(line));
            }
        }
    }

    fn count_reply(&mut self, send: &SentMessage, reply: Reply) {
        let window_counts = self.counts_by_window.entry(get_window_index(send.sent_s)).or_default();
        for counts in [&mut self.totals, window_counts, &mut self.counts_by_node[send.content.origin]] {
            match reply {
                Reply::Ack { .. } => counts.ack += 1,
                Reply::Busy => {
                    counts.busy += 1;
                    counts.urgent_busy += u64::from(send.is_urgent);
                }
                Reply::Error => counts.error += 1,
            }
        }
    }
}
