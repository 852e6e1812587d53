//! The periods of a form. A period's index counts from Monday, 29 December 1969, in local time, so no version changes it.

use jiff::SignedDuration;
use jiff::civil::{self, DateTime};
use serde::{Deserialize, Serialize};

use crate::answer::PERIOD_BITS;
use crate::error::{FormError, Refusal, ensure};
use crate::numbers::normalize_digits;

const FIRST_PERIOD_START: DateTime = civil::datetime(1969, 12, 29, 0, 0, 0, 0);
const UNIX_EPOCH_MINUTE: i64 = 3 * 24 * 60;
const HOURS_PER_WEEK: u16 = 168;
const MAX_OFFSET_MINUTES: u16 = 14 * 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub period_hours: u16,
    /// Local time minus UTC.
    pub utc_offset_minutes: i16,
}

impl Schedule {
    /// `utc_offset` has the form `-05:00`, `+5` or `UTC+05:30`.
    pub(crate) fn parse(period_hours: u16, utc_offset: &str) -> Result<Self, FormError> {
        let parse_offset = || {
            let text = normalize_digits(utc_offset).to_uppercase();
            let text = text.strip_prefix("UTC").or(text.strip_prefix("GMT")).unwrap_or(&text).trim();
            let (sign, rest) = text.strip_prefix('-').map_or((1, text.trim_start_matches('+')), |rest| (-1, rest));
            let (hours, minutes) = rest.split_once(':').unwrap_or((rest, "00"));
            let hours = if text.is_empty() { 0 } else { hours.parse::<u8>().ok()? };
            let minutes = minutes.parse::<u8>().ok().filter(|&value| value < 60 && minutes.len() == 2)?;
            Some(sign * (60 * i16::from(hours) + i16::from(minutes)))
        };
        let utc_offset_minutes = parse_offset().ok_or_else(|| {
            FormError::new(format!("utc_offset is {utc_offset:?}, but must have the form \"-05:00\""))
                .with_refusal(Refusal::InvalidOffset { offset: utc_offset.to_owned() })
        })?;
        Ok(Self { period_hours, utc_offset_minutes })
    }

    pub(crate) fn validate(&self) -> Result<(), FormError> {
        let hours = self.period_hours;
        ensure!(
            24u16.is_multiple_of(hours) || hours == HOURS_PER_WEEK,
            "period_hours is {hours}, but must be 1, 2, 3, 4, 6, 8, 12, 24 or {HOURS_PER_WEEK}"
        );
        ensure!(
            self.utc_offset_minutes.unsigned_abs() <= MAX_OFFSET_MINUTES => Refusal::InvalidOffset { offset: self.format_offset() },
            "utc_offset is {}, but must be between -14:00 and +14:00",
            self.format_offset()
        );
        Ok(())
    }

    pub fn format_offset(&self) -> String {
        let (sign, minutes) =
            (if self.utc_offset_minutes < 0 { '-' } else { '+' }, self.utc_offset_minutes.unsigned_abs());
        format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60)
    }

    fn get_length_minutes(&self) -> i64 {
        60 * i64::from(self.period_hours)
    }

    /// Returns the index of the period that has `unix_minute`.
    pub fn get_period(&self, unix_minute: u32) -> u32 {
        let local_minute = i64::from(unix_minute) + i64::from(self.utc_offset_minutes) + UNIX_EPOCH_MINUTE;
        (local_minute / self.get_length_minutes()).min((1 << PERIOD_BITS) - 1) as u32
    }

    /// Returns the local start of `period`: its date, and for a period of under a day also its time.
    pub fn format_period(&self, period: u32) -> String {
        let start =
            FIRST_PERIOD_START.saturating_add(SignedDuration::from_mins(i64::from(period) * self.get_length_minutes()));
        start.strftime(if self.period_hours < 24 { "%FT%R" } else { "%F" }).to_string()
    }

    /// Returns the period that has the local date or time `text`. A date alone selects the day's first period.
    pub fn parse_period(&self, text: &str) -> Result<u32, FormError> {
        let normalized = normalize_digits(text);
        // The parser would ignore an offset.
        let time = normalized.parse::<DateTime>().ok().filter(|_| normalized.len() <= "2027-01-10T06:00".len());
        let period =
            time.map(|time| time.duration_since(FIRST_PERIOD_START).as_mins().div_euclid(self.get_length_minutes()));
        period.filter(|period| (0..1 << PERIOD_BITS).contains(period)).map(|period| period as u32).ok_or_else(|| {
            FormError::new(format!(
                "period is {text:?}, but must be a local date or time such as 2027-01-10 or 2027-01-10T06:00"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 2027-01-10T03:00Z, a Sunday.
    const MINUTE: u32 = 29_992_500;

    #[test]
    fn periods_start_at_local_midnight_and_weeks_on_monday() {
        for (hours, offset, expected) in [
            (24, "", "2027-01-10"),
            (24, "-05:00", "2027-01-09"),
            (24, "UTC−5", "2027-01-09"),
            (6, "+05:45", "2027-01-10T06:00"),
            (1, "+0", "2027-01-10T03:00"),
            (168, "+00:00", "2027-01-04"),
        ] {
            let schedule = Schedule::parse(hours, offset).unwrap();
            let period = schedule.get_period(MINUTE);
            assert_eq!(schedule.format_period(period), expected);
            assert_eq!(schedule.parse_period(expected), Ok(period));
        }
    }

    #[test]
    fn ambiguous_dates_and_offsets_are_refused() {
        let schedule = Schedule::parse(24, "-05:00").unwrap();
        for text in ["01/02/2027", "2027-13-01", "2027-01-10T03:00+09:00", "1950-01-01", "today", ""] {
            assert!(schedule.parse_period(text).is_err(), "{text:?}");
        }
        assert_eq!(schedule.parse_period("٢٠٢٧-٠١-١٠"), schedule.parse_period("2027-01-10"));
        for offset in ["5.5", "-5:5", "EST", "--5", "+15:00", "0530"] {
            assert!(Schedule::parse(24, offset).and_then(|schedule| schedule.validate()).is_err(), "{offset:?}");
        }
        assert!(Schedule::parse(0, "").unwrap().validate().is_err());
    }
}
