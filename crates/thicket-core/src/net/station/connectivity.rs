//! Whether this station hears the others, and whether they hear it. Only reports to users depend on it.

use super::NetStation;
use crate::time::Instant;

/// No station counts as silent, and no answer as overdue, within this many cycles, or within the times below.
const TIMEOUT_CYCLES: f64 = 4.0;
const MIN_SILENCE_TIMEOUT_S: f64 = 60.0;
const MIN_ANSWER_TIMEOUT_S: f64 = 45.0;

impl NetStation {
    pub fn is_heard(&self, now: Instant, station: usize) -> bool {
        let Some(neighbor) = self.neighbors.get(station) else { return false };
        let timeout_s = match neighbor.report {
            Some(_) => self.medium.get_presence_timeout_s(),
            None => self.election.get_silence_timeout_s(&self.medium).max(MIN_SILENCE_TIMEOUT_S),
        };
        now.get_seconds_since(neighbor.heard_at) < timeout_s.max(TIMEOUT_CYCLES * self.election.get_cycle_s())
    }

    /// Returns whether the parent or a child is heard, and has answered what this station has sent.
    pub fn is_connected(&self, now: Instant) -> bool {
        let cycle_s = self.election.get_cycle_s();
        let has_parent = self.parent.as_ref().is_some_and(|session| {
            session.is_joined()
                && now.get_seconds_since(session.waiting_since) < MIN_ANSWER_TIMEOUT_S.max(TIMEOUT_CYCLES * cycle_s)
                && self.is_heard(now, session.parent)
                && self.neighbors.get(session.parent).is_some_and(|parent| parent.may_hear(self.neighbors.own))
        });
        let overdue = self.children.find_overdue_children(now, 2.0 * cycle_s);
        has_parent
            || self
                .children
                .list_confirmed_children()
                .any(|child| overdue >> child & 1 == 0 && self.is_heard(now, child))
    }
}
