//! The order in which one origin sent the messages of its logs.

use std::cmp::Ordering;

use rustc_hash::FxHashMap;

use crate::message::{LogId, MessageId};

/// Compares an origin's logs and messages with those of one of its logs, the *reference*.
#[derive(Clone, Debug, Default)]
pub struct SendOrder {
    /// The stripes that take turns with the reference, itself included, in the order of their turns.
    pub stripes: Vec<LogId>,
    /// `Less` for each log that is known to be older than the reference, and `Greater` for each newer one.
    pub other_logs: FxHashMap<LogId, Ordering>,
    /// The same for any log that is in neither list.
    pub unlisted_logs: Option<Ordering>,
}

impl SendOrder {
    /// Returns `Equal` for the stripes of the reference, and for a log whose order is unknown.
    pub fn compare_log(&self, log: LogId) -> Ordering {
        let ordering = self.other_logs.get(&log).copied().or(self.unlisted_logs);
        ordering.filter(|_| !self.stripes.contains(&log)).unwrap_or(Ordering::Equal)
    }

    /// Returns `Less` if `id` was sent before `reference`, a message of the reference log, and `Equal` if that is unknown.
    pub fn compare_message(&self, id: MessageId, reference: MessageId) -> Ordering {
        let find_turn = |id: MessageId| Some((id.sequence, self.stripes.iter().position(|&log| log == id.log)?));
        find_turn(id).map_or_else(|| self.compare_log(id.log), |turn| Some(turn).cmp(&find_turn(reference)))
    }
}
