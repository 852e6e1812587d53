//! Searches for the highest sustainable message rate.

use anyhow::Result;

/// The search covers this range of messages per second.
const MIN_RATE: f64 = 0.02;
const MAX_RATE: f64 = 200.0;
/// The search ends when a sustained and an unsustained rate differ by at most this factor.
const RESOLUTION: f64 = 1.05;

/// Doubles or halves `start_rate` until the result of `is_sustained` changes, then bisects. Returns the highest rate
/// that was sustained, or 0 if none was.
pub fn search_capacity(start_rate: f64, mut is_sustained: impl FnMut(f64) -> Result<bool>) -> Result<f64> {
    let (mut sustained_rate, mut unsustained_rate) = (0.0, f64::INFINITY);
    let mut rate = start_rate.clamp(MIN_RATE, MAX_RATE);
    while (MIN_RATE..=MAX_RATE).contains(&rate) && unsustained_rate > RESOLUTION * sustained_rate {
        if is_sustained(rate)? {
            sustained_rate = rate;
        } else {
            unsustained_rate = rate;
        }
        rate = match (sustained_rate, unsustained_rate) {
            (0.0, _) => rate / 2.0,
            (_, f64::INFINITY) => rate * 2.0,
            _ => (sustained_rate * unsustained_rate).sqrt(),
        };
    }
    Ok(sustained_rate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_threshold_above_and_below_start_rate() {
        for threshold in [0.07, 4.9, 5.0, 13.0] {
            let capacity = search_capacity(5.0, |rate| Ok(rate <= threshold)).unwrap();
            assert!(
                (threshold / RESOLUTION..=threshold).contains(&capacity),
                "threshold={threshold} capacity={capacity}"
            );
        }
    }

    #[test]
    fn terminates_when_result_never_changes() {
        assert_eq!(search_capacity(5.0, |_| Ok(false)).unwrap(), 0.0);
        assert_eq!(search_capacity(5.0, |_| Ok(true)).unwrap(), 160.0);
    }
}
