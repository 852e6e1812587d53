//! The fields of a federation file that only `thicket plan` uses.

use serde::Deserialize;
pub use thicket_config::{Hours, SECONDS_PER_DAY};

use super::FederationFile;
use crate::problems::Problems;

/// Absorbs the rounding of shares such as three times 0.334.
const SHARE_TOLERANCE: f64 = 0.01;
const MAX_STAFF_COUNT: u32 = 100_000;

#[derive(Clone, Debug, Default, Deserialize)]
pub struct CampPlanning {
    /// In decimal degrees, positive to the north and to the east.
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
    /// The number of users, which sets the camp's share of the traffic.
    pub staff: Option<u32>,
    /// When the server runs. `None` is always.
    pub hours: Option<Hours>,
}

/// Applies to a link, or to each pair of a net's stations.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct LinkPlanning {
    #[serde(default)]
    pub bit_error_rate: f64,
    pub fade: Option<FadeConfig>,
    /// When the link works. `None` is always.
    pub hours: Option<Hours>,
}

impl LinkPlanning {
    /// Returns the least favourable conditions of `plannings`, for a net that replaces their links.
    pub(super) fn merge_worst<'a>(plannings: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let get_share = |fade: &FadeConfig| fade.mean_duration_s / (fade.mean_duration_s + fade.mean_interval_s);
        let fades = plannings.clone().filter_map(|planning| planning.fade);
        let count_seconds = |hours: &&Hours| hours.get_intervals_s().iter().map(ExactSizeIterator::len).sum::<usize>();
        Self {
            bit_error_rate: plannings.clone().map(|planning| planning.bit_error_rate).fold(0.0, f64::max),
            fade: fades.max_by(|x, y| get_share(x).total_cmp(&get_share(y))),
            hours: plannings.filter_map(|planning| planning.hours.as_ref()).min_by_key(count_seconds).cloned(),
        }
    }
}

/// Clear intervals and fades alternate.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FadeConfig {
    pub mean_interval_s: f64,
    pub mean_duration_s: f64,
}

pub(super) fn find_problems(file: &FederationFile) -> Problems {
    let mut problems = Problems::default();
    for (index, camp) in file.camps.iter().enumerate() {
        problems.add_problems(format_args!("camps[{index}] ({})", camp.name), camp.planning.find_problems());
    }
    for (index, link) in file.links.iter().enumerate() {
        problems.add_problems(format_args!("links[{index}] ({})", link.get_name()), link.planning.find_problems());
    }
    for (index, net) in file.nets.iter().enumerate() {
        problems.add_problems(format_args!("nets[{index}] ({})", net.name), net.planning.find_problems());
    }
    let shares = || file.rooms.iter().enumerate().filter_map(|(index, room)| Some((index, room.traffic_share?)));
    for (index, share) in shares() {
        problems.check_value(
            (0.0..=1.0).contains(&share),
            format_args!("rooms[{index}].traffic_share"),
            share,
            "between 0 and 1",
        );
    }
    let (sum, is_complete) =
        (shares().map(|(_, share)| share).sum::<f64>(), shares().count() == file.rooms.len().max(1));
    let field = "the sum of the rooms' traffic_share";
    match is_complete {
        true => problems.check_value((sum - 1.0).abs() <= SHARE_TOLERANCE, field, sum, "1, since every room has one"),
        false => problems.check_value(sum <= 1.0 + SHARE_TOLERANCE, field, sum, "at most 1"),
    }
    problems
}

impl CampPlanning {
    fn find_problems(&self) -> Problems {
        let mut problems = Problems::default();
        for (field, degrees, limit) in [("latitude", self.latitude, 90.0), ("longitude", self.longitude, 180.0)] {
            match degrees {
                Some(degrees) => problems.check_value(
                    degrees.abs() <= limit,
                    field,
                    degrees,
                    format_args!("between -{limit} and {limit}"),
                ),
                None if self.latitude.or(self.longitude).is_some() => {
                    problems.add_problem(format!("{field} is missing"))
                }
                None => {}
            }
        }
        let staff = self.staff.unwrap_or(0);
        problems.check_value(staff <= MAX_STAFF_COUNT, "staff", staff, format_args!("at most {MAX_STAFF_COUNT}"));
        problems
    }
}

impl LinkPlanning {
    fn find_problems(&self) -> Problems {
        let mut problems = Problems::default();
        problems.check_value(
            (0.0..=1.0).contains(&self.bit_error_rate),
            "bit_error_rate",
            self.bit_error_rate,
            "between 0 and 1",
        );
        if let Some(FadeConfig { mean_interval_s, mean_duration_s }) = self.fade {
            for (field, seconds) in
                [("fade.mean_interval_s", mean_interval_s), ("fade.mean_duration_s", mean_duration_s)]
            {
                problems.check_value(seconds.is_finite() && seconds > 0.0, field, seconds, "a number above 0");
            }
        }
        problems
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_hours_across_midnight_and_rejects_other_text() {
        let hours = Hours::try_from("22:30 – 2, 6-24:00".to_owned()).unwrap();
        assert_eq!(hours.get_intervals_s(), [21_600..86_400, 81_000..93_600]);
        for text in ["", "6", "6-6", "6:60-7", "6-25", "daytime"] {
            assert!(Hours::try_from(text.to_owned()).unwrap_err().contains("expected intervals"), "{text}");
        }
    }
}
