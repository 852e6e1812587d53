//! The bounded wait for a copy, before missing messages become a gap.

use crate::range_set::RangeSet;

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
