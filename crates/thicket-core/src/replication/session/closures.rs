//! Tells a peer that only relays a scoped log that the log is settled. It may never be sent the header that says so, and would
//! announce the log for ever.

use super::Session;
use crate::log::LogIndex;
use crate::message::LogId;
use crate::replication::view::{Action, View};
use crate::wire::bits::DecodeResult;
use crate::wire::control::LogRecord;

impl Session {
    fn is_relayed_by_peer(&self, view: &View, log: LogIndex) -> bool {
        !view.logs.is_followed_by(log, view.config.links[self.link.0].peer)
    }

    /// Returns whether a `Closed` can be sent for `log`. The peer then stops announcing it, so this first names the logs through
    /// which its followers find it.
    pub(super) fn prepare_closure(&mut self, view: &View, log: LogIndex) -> bool {
        let is_due = view.logs[log].is_settled() && self.is_relayed_by_peer(view, log);
        let successors = view.logs.list_possible_successors(log).take_while(|_| is_due);
        successors.map(|successor| self.name_log(view, successor)).count() > 0
    }

    pub(super) fn send_closure(&mut self, view: &View, log: LogIndex) {
        let name = self.name_log(view, log);
        self.unclosed_logs.remove(&log);
        self.send_record(LogRecord::Closed { log: name, end: view.logs[log].state.known_end });
    }

    /// Appends `log` to the peer's names. A parent that names it away from its origin will learn of its end first.
    pub fn add_peer_name(&mut self, view: &View, log: LogIndex) -> DecodeResult<()> {
        let (tree, is_settled) = (view.get_tree(log, 0), view.logs[log].is_settled());
        if self.is_relayed_by_peer(view, log)
            && (is_settled
                || view.forest.get_supplying_parent(tree) != Some(self.link)
                || view.forest.is_in_subtree(tree, view.logs[log].id.origin))
        {
            self.unclosed_logs.insert(log);
            self.actions.extend(is_settled.then_some(Action::Review(log)));
        }
        self.add_name(log, false)
    }

    /// Sends a `Closed` if `log` is settled, and the peer may not know that.
    pub fn report_closure(&mut self, view: &View, log: LogIndex) {
        let is_due = self.unclosed_logs.contains(&log) && self.has_name(log) && self.prepare_closure(view, log);
        if is_due && self.unclosed_logs.contains(&log) {
            self.send_closure(view, log);
        }
    }

    /// A `Successor` that names `log` also closes its predecessor.
    pub(super) fn record_successor(&mut self, view: &View, log: LogIndex) {
        let predecessor = LogId { incarnation: view.logs[log].state.predecessors[0], ..view.logs[log].id };
        view.logs.find_log(predecessor).into_iter().for_each(|predecessor| _ = self.unclosed_logs.remove(&predecessor));
    }

    pub fn handle_closure(&mut self, log: LogIndex, end: u32) {
        self.unclosed_logs.remove(&log);
        self.add_action(Action::CloseLog(log, end));
    }
}
