//! Times of day.

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub const SECONDS_PER_DAY: u32 = 86_400;

/// Intervals of each day, written like `06:00-09:30, 22:00-02:00`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Hours(Vec<Range<u32>>);

impl Hours {
    /// Returns seconds from midnight, in order of their start. An interval that passes midnight ends after 86,400.
    pub fn get_intervals_s(&self) -> &[Range<u32>] {
        &self.0
    }

    /// Returns whether an interval contains `unix_time_s`, in UTC.
    pub fn contains_time(&self, unix_time_s: u64) -> bool {
        let time_s = (unix_time_s % u64::from(SECONDS_PER_DAY)) as u32;
        self.0.iter().any(|interval| interval.contains(&time_s) || interval.contains(&(time_s + SECONDS_PER_DAY)))
    }

    /// Returns the rest of the day.
    pub fn build_complement(&self) -> Self {
        let mut intervals: Vec<Range<u32>> = Vec::new();
        for start_s in (0..SECONDS_PER_DAY).step_by(60).filter(|&time_s| !self.contains_time(time_s.into())) {
            match intervals.last_mut().filter(|last| last.end == start_s) {
                Some(last) => last.end += 60,
                None => intervals.push(start_s..start_s + 60),
            }
        }
        Self(intervals)
    }
}

impl From<Hours> for String {
    fn from(hours: Hours) -> Self {
        let format_time = |time_s: u32| {
            let minute = if time_s > SECONDS_PER_DAY { time_s - SECONDS_PER_DAY } else { time_s } / 60;
            format!("{:02}:{:02}", minute / 60, minute % 60)
        };
        let intervals =
            hours.0.iter().map(|interval| format!("{}-{}", format_time(interval.start), format_time(interval.end)));
        Vec::from_iter(intervals).join(", ")
    }
}

impl TryFrom<String> for Hours {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse_interval = |interval: &str| {
            let (start, end) = interval.split_once(['-', '–'])?;
            let (start_s, end_s) = (parse_time_of_day(start)?, parse_time_of_day(end)?);
            (start_s != end_s).then_some(start_s..if end_s > start_s { end_s } else { end_s + SECONDS_PER_DAY })
        };
        let intervals: Option<Vec<_>> = text.split([',', ';']).map(parse_interval).collect();
        let mut intervals = intervals
            .ok_or_else(|| format!("hours is {text:?}, expected intervals like \"06:00-09:30, 22:00-02:00\""))?;
        intervals.sort_by_key(|interval| interval.start);
        Ok(Self(intervals))
    }
}

/// Parses `6`, `06:30` or `24:00` into seconds from midnight.
fn parse_time_of_day(text: &str) -> Option<u32> {
    let (hour, minute) = text.trim().split_once(':').unwrap_or((text.trim(), "0"));
    let (hour, minute) = (u32::from(hour.parse::<u8>().ok()?), u32::from(minute.parse::<u8>().ok()?));
    Some(hour * 3600 + minute * 60).filter(|&time_s| minute < 60 && time_s <= SECONDS_PER_DAY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_that_passes_midnight_round_trips_and_has_a_complement() {
        let hours = Hours::try_from("22-2:30; 6:00–6:15".to_owned()).unwrap();
        assert_eq!(String::from(hours.clone()), "06:00-06:15, 22:00-02:30");
        assert_eq!(String::from(hours.build_complement()), "02:30-06:00, 06:15-22:00");
        let day_s = u64::from(SECONDS_PER_DAY);
        assert_eq!([day_s, day_s + 8999, day_s + 9000].map(|time_s| hours.contains_time(time_s)), [true, true, false]);
    }
}
