//! The two times as of which a node is up to date: for the links toward the roots, and for all links.
//!
//! The bounds of [`Freshness`](super::Freshness) say how soon a node hears of a late message. A late message moves from one queue to the
//! next, and its reports have gaps. The absence of a report at one moment therefore proves nothing, and a time advances only after a period without any.

use std::collections::BTreeMap;

use crate::message::ServerId;
use crate::time::Instant;

/// A message that has been on its way for this long has arrived, or its recipients know that it waits.
pub const DELIVERY_DELAY_S: f64 = 360.0;

/// A link that carries a late message is not idle, so its reports need far less time than the bound of a rarely heard one.
const MAX_HOLD_S: f64 = 3600.0;

/// A server that is listed as unreachable, or whose messages of that period may still be on their way.
struct Absence {
    /// The time for all links when it was listed.
    time_s: Option<f64>,
    returned_at: Option<Instant>,
}

/// Times are seconds of the monotonic clock, and are negative if they precede its start.
#[derive(Default)]
pub struct Claims {
    times_s: [Option<f64>; 2],
    /// For how much longer there must be no sign of missing messages before each time advances.
    hold_durations_s: [f64; 2],
    absences: BTreeMap<ServerId, Absence>,
    updated_at: Option<Instant>,
}

impl Claims {
    /// The time for all links covers every server that is not listed as unreachable, so it goes back when one returns.
    pub fn get_ages_s(&self, now: Instant) -> [Option<f64>; 2] {
        let returned = self.absences.values().filter(|absence| absence.returned_at.is_some());
        let all_time_s = returned.fold(self.times_s[1], |time_s, absence| Some(time_s?.min(absence.time_s?)));
        [self.times_s[0], all_time_s].map(|time_s| Some(now.as_seconds() - time_s?))
    }

    /// Records that the monotonic clock has stood still for `duration_s`.
    pub fn record_suspension(&mut self, duration_s: f64) {
        let absence_times_s = self.absences.values_mut().map(|absence| &mut absence.time_s);
        absence_times_s.chain(&mut self.times_s).flatten().for_each(|time_s| *time_s -= duration_s);
        self.hold_durations_s.iter_mut().for_each(|hold_s| *hold_s += duration_s);
    }

    /// Call it before [`Self::update_times`]. `unreachable_servers` are in ascending order.
    pub fn record_absences(
        &mut self,
        now: Instant,
        unreachable_servers: &[ServerId],
        is_retired: impl Fn(ServerId) -> bool,
    ) {
        for &server in unreachable_servers {
            self.absences.entry(server).or_insert(Absence { time_s: self.times_s[1], returned_at: None });
        }
        self.absences.retain(|&server, absence| {
            let has_returned = unreachable_servers.binary_search(&server).is_err();
            absence.returned_at = has_returned.then(|| absence.returned_at.unwrap_or(now));
            !is_retired(server)
        });
    }

    /// Call it periodically. `ages_s` are what the bounds allow, or `None` while there are none or messages may be missing.
    ///
    /// Each second of that state holds the times for one more second, up to their ages. Within those, any earlier message is reported.
    pub fn update_times(&mut self, now: Instant, ages_s: Option<[f64; 2]>) {
        let elapsed_s = now.get_seconds_since(self.updated_at.replace(now).unwrap_or(now));
        let Some(ages_s) = ages_s else {
            return self.hold_durations_s.iter_mut().for_each(|hold_s| *hold_s += elapsed_s);
        };
        self.hold_durations_s =
            [0, 1].map(|index| (self.hold_durations_s[index].min(ages_s[index]).min(MAX_HOLD_S) - elapsed_s).max(0.0));
        let [upstream_time_s, all_time_s] = ages_s.map(|age_s| now.as_seconds() - age_s);
        if self.hold_durations_s[0] == 0.0 {
            self.times_s[0] = Some(self.times_s[0].map_or(upstream_time_s, |time_s| time_s.max(upstream_time_s)));
        }
        if self.hold_durations_s[1] == 0.0 {
            self.times_s[1] = Some(all_time_s);
            let is_recent = |returned_at| now.get_seconds_since(returned_at) < DELIVERY_DELAY_S;
            self.absences.retain(|_, absence| absence.returned_at.is_none_or(is_recent));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AGES_S: [f64; 2] = [400.0, 1000.0];

    /// Samples every 10 s of `period_s`, and returns the ages at the last sample.
    fn run_samples(
        claims: &mut Claims,
        period_s: std::ops::RangeInclusive<u32>,
        is_complete: bool,
        unreachable_servers: &[ServerId],
    ) -> [Option<f64>; 2] {
        let get_instant = |time_s: u32| Instant::default().add_seconds(time_s.into());
        for now in period_s.clone().step_by(10).map(get_instant) {
            claims.record_absences(now, unreachable_servers, |_| false);
            claims.update_times(now, is_complete.then_some(AGES_S));
        }
        claims.get_ages_s(get_instant(*period_s.end()))
    }

    #[test]
    fn times_are_held_for_as_long_as_messages_were_missing_and_at_most_for_their_ages() {
        let claims = &mut Claims::default();
        assert_eq!(run_samples(claims, 0..=0, true, &[]), AGES_S.map(Some));
        run_samples(claims, 10..=100, false, &[]);
        assert_eq!(run_samples(claims, 110..=190, true, &[]), [Some(590.0), Some(1190.0)]);
        assert_eq!(run_samples(claims, 200..=200, true, &[]), AGES_S.map(Some));
        run_samples(claims, 210..=5000, false, &[]);
        assert_eq!(run_samples(claims, 5010..=5400, true, &[]), [Some(400.0), Some(6200.0)]);
        assert_eq!(run_samples(claims, 5410..=6000, true, &[]), AGES_S.map(Some));
    }

    #[test]
    fn time_for_all_servers_goes_back_until_the_messages_of_a_returning_one_are_due() {
        let claims = &mut Claims::default();
        run_samples(claims, 0..=0, true, &[]);
        assert_eq!(run_samples(claims, 10..=5000, true, &[ServerId(3)]), AGES_S.map(Some));
        assert_eq!(run_samples(claims, 5010..=5360, true, &[]), [Some(400.0), Some(6360.0)]);
        assert_eq!(run_samples(claims, 5370..=5370, true, &[]), AGES_S.map(Some));
    }
}
