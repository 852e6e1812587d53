//! The bounded wait for a copy, before missing messages become a gap.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::message::LogId;
use crate::range_set::RangeSet;
use crate::replication::tuning::{RESUMED_GAP_TIMEOUT_S, RETIRED_GAP_TIMEOUT_S};
use crate::storage::{StateKey, StorageError, Store, StoredState};

/// [`RetiredWaits`] are stored at this interval, which is the most that a stop sets them back.
const SAVE_INTERVAL_S: f64 = 60.0;

/// How long each missing message has been without a known copy.
#[derive(Default)]
pub struct GapWait(Vec<(f64, RangeSet)>);

impl GapWait {
    /// Returns the messages that have waited for at least `timeout_s`.
    pub fn list_overdue(&self, timeout_s: f64) -> RangeSet {
        let mut overdue = RangeSet::default();
        self.0
            .iter()
            .filter(|(waited_s, _)| *waited_s >= timeout_s)
            .for_each(|(_, sequences)| overdue.union_with(sequences));
        overdue
    }

    /// Returns the messages that have been in `unlocated` at every call for `timeout_s`. The time between two calls is the
    /// `elapsed_s` of the second.
    pub fn advance_time(&mut self, elapsed_s: f64, unlocated: &RangeSet, timeout_s: f64) -> RangeSet {
        let (mut added, mut expired) = (unlocated.clone(), RangeSet::default());
        self.0.retain_mut(|(waited_s, sequences)| {
            (*waited_s, *sequences) = (*waited_s + elapsed_s, sequences.get_intersection(unlocated));
            added.subtract(sequences);
            if *waited_s >= timeout_s {
                expired.union_with(&std::mem::take(sequences));
            }
            !sequences.is_empty()
        });
        self.0.extend((!added.is_empty()).then_some((0.0, added)));
        expired
    }
}

/// For how long in total this node has searched in vain for each log of a retired origin, and for which messages. Unlike a
/// [`GapWait`], it outlasts a restart and a change of root.
#[derive(Default)]
pub struct RetiredWaits {
    by_log: BTreeMap<LogId, (f64, Vec<Range<u32>>)>,
    is_unsaved: bool,
}

impl RetiredWaits {
    pub fn load(stored: &StoredState) -> Result<Self, StorageError> {
        Ok(Self { by_log: stored.get_value(StateKey::RetiredWaits)?.unwrap_or_default(), is_unsaved: false })
    }

    pub fn save_waits(&mut self, store: &mut Store) {
        if std::mem::take(&mut self.is_unsaved) {
            store.put_value(StateKey::RetiredWaits, &self.by_log);
        }
    }

    /// Returns the messages of `log` that have been in `unlocated` at every call for [`RETIRED_GAP_TIMEOUT_S`], and that `wait` has had
    /// for [`RESUMED_GAP_TIMEOUT_S`].
    pub fn advance_time(&mut self, elapsed_s: f64, log: LogId, unlocated: &RangeSet, wait: &GapWait) -> RangeSet {
        let (previous_s, ranges) = self.by_log.remove(&log).unwrap_or_default();
        let remaining = RangeSet::from_ranges(&ranges).get_intersection(unlocated);
        let (waited_s, sequences) =
            if remaining.is_empty() { (0.0, unlocated) } else { (previous_s + elapsed_s, &remaining) };
        let new_ranges = Vec::from_iter(sequences.iter());
        self.is_unsaved |=
            new_ranges != ranges || (waited_s / SAVE_INTERVAL_S).floor() != (previous_s / SAVE_INTERVAL_S).floor();
        self.by_log.extend((!sequences.is_empty()).then_some((log, (waited_s, new_ranges))));
        match waited_s >= RETIRED_GAP_TIMEOUT_S {
            true => sequences.get_intersection(&wait.list_overdue(RESUMED_GAP_TIMEOUT_S)),
            false => RangeSet::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_waits_from_when_its_last_copy_disappeared() {
        let mut wait = GapWait::default();
        let mut advance = |elapsed_s, unlocated: &[u32]| {
            Vec::from_iter(wait.advance_time(elapsed_s, &unlocated.iter().copied().collect(), 100.0).iter().flatten())
        };
        assert_eq!(advance(500.0, &[1, 2]), [0u32; 0]);
        assert_eq!(advance(60.0, &[1, 3]), [0u32; 0]);
        assert_eq!(advance(40.0, &[1, 2, 3]), [1]);
        assert_eq!(advance(60.0, &[2, 3]), [3]);
        assert_eq!(advance(40.0, &[2]), [2]);
    }
}
