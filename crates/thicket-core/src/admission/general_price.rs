//! Finds the one price of all large rooms in an overload of the whole federation.
//!
//! The root of the signal's tree computes it, since the list of delayed servers reaches thin camps minutes late. The price
//! follows the delay of the slowest servers smoothly and ahead of its trend, so that the accepted rate settles.

use super::tuning::*;
use crate::time::Instant;
use crate::wire::congestion::LEVEL_COUNT;

pub fn decode_price_s(level: u8) -> f64 {
    if level == 0 { 0.0 } else { FIRST_PRICE_S * PRICE_LEVEL_RATIO.powi(i32::from(level) - 1) }
}

/// Keeps `level` until `price_s` is nearer to another, by a margin, so that a steady price causes no records.
pub fn encode_price(level: u8, price_s: f64) -> u8 {
    let exact = (1.0 + (price_s / FIRST_PRICE_S).log(PRICE_LEVEL_RATIO)).clamp(0.0, f64::from(LEVEL_COUNT - 1));
    if (exact - f64::from(level)).abs() < 0.7 { level } else { exact.round() as u8 }
}

/// The rate of new messages that reach this server. A surge shows an overload a minute before most queues do.
#[derive(Default)]
struct Traffic {
    /// Since the last update.
    message_count: u32,
    recent_rate: f64,
    mean_rate: f64,
    /// The time since the first message, up to [`MEAN_RATE_MEMORY_S`].
    observed_s: f64,
}

impl Traffic {
    fn update_rates(&mut self, elapsed_s: f64) {
        if elapsed_s > 0.0 && (self.observed_s > 0.0 || self.message_count > 0) {
            let rate = f64::from(std::mem::take(&mut self.message_count)) / elapsed_s;
            self.observed_s = (self.observed_s + elapsed_s).min(MEAN_RATE_MEMORY_S);
            self.recent_rate += (rate - self.recent_rate) * (elapsed_s / RECENT_RATE_MEMORY_S).min(1.0);
            self.mean_rate += (rate - self.mean_rate) * (elapsed_s / self.observed_s).min(1.0);
        }
    }

    fn is_surging(&self) -> bool {
        self.observed_s >= MEAN_RATE_MEMORY_S / 2.0
            && self.recent_rate >= (SURGE_FACTOR * self.mean_rate).max(MIN_SURGE_RATE)
    }
}

#[derive(Default)]
pub struct GeneralPrice {
    traffic: Traffic,
    /// The mean rate of messages when the overload began.
    onset_rate: f64,
    price_s: f64,
    smoothed_delay_s: f64,
    updated_at: Instant,
    general_until: Instant,
}

impl GeneralPrice {
    /// Counts a message that was sent within the last minutes.
    pub fn record_message(&mut self) {
        self.traffic.message_count = self.traffic.message_count.saturating_add(1);
    }

    /// `delays_s` has one entry for each of `server_count` servers that is delayed and has not fallen behind.
    pub fn update_price(&mut self, now: Instant, mut delays_s: Vec<f64>, server_count: usize) -> f64 {
        let elapsed_s = now.get_seconds_since(std::mem::replace(&mut self.updated_at, now));
        self.traffic.update_rates(elapsed_s);
        let share = delays_s.len() as f64 / server_count as f64;
        let [start, end] = [TAIL_START_SHARE, TAIL_END_SHARE].map(|share| (share * server_count as f64) as usize);
        delays_s.sort_unstable_by(|left, right| right.total_cmp(left));
        let delay_s = delays_s.iter().take(end).skip(start).sum::<f64>() / (end - start) as f64;
        self.smoothed_delay_s += (delay_s - self.smoothed_delay_s) * (1.0 - (-elapsed_s / TREND_MEMORY_S).exp());
        let predicted_s = (delay_s + (delay_s - self.smoothed_delay_s) * PREDICTION_S / TREND_MEMORY_S).max(0.0);
        let mut target_s = REFERENCE_PRICE_S * (predicted_s / REFERENCE_DELAY_S).powf(PRICE_EXPONENT);

        let is_surge =
            self.traffic.is_surging() && share >= SURGE_ONSET_SHARE && server_count >= MIN_SURGE_SERVER_COUNT;
        if now >= self.general_until {
            self.onset_rate = self.traffic.mean_rate;
        } else if target_s >= REFERENCE_PRICE_S / 4.0 && self.traffic.mean_rate > self.onset_rate {
            // Without the condition on the rate, a few servers that are always slow would keep the price for ever.
            self.general_until = now.add_seconds(GENERAL_TIMEOUT_S);
        }
        if is_surge || share >= GENERAL_ONSET_SHARE {
            self.general_until = now.add_seconds(GENERAL_TIMEOUT_S);
        }
        if now >= self.general_until {
            target_s = 0.0;
        } else if is_surge {
            target_s = target_s.max(SURGE_PRICE_S);
        }
        let floor_s = self.price_s * (-elapsed_s / RELEASE_S).exp();
        self.price_s = target_s.max(floor_s).min(decode_price_s(LEVEL_COUNT - 1));
        self.price_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the price after `duration_s` at `rate` messages a second, in which `delayed_count` of 300 servers have
    /// `delay_s`.
    fn run_period(price: &mut GeneralPrice, duration_s: u32, rate: u32, delayed_count: usize, delay_s: f64) -> f64 {
        for _ in 0..duration_s {
            (0..rate).for_each(|_| price.record_message());
            price.update_price(price.updated_at.add_seconds(1.0), vec![delay_s; delayed_count], 300);
        }
        price.price_s
    }

    #[test]
    fn few_slow_servers_cause_price_only_after_surge() {
        let mut price = GeneralPrice::default();
        assert_eq!(run_period(&mut price, 900, 5, 30, 300.0), 0.0);
        assert!(run_period(&mut price, 15, 25, 30, 300.0) >= SURGE_PRICE_S);
        assert_eq!(encode_price(7, run_period(&mut price, 2400, 4, 30, 300.0)), 0);
    }

    #[test]
    fn surge_without_delay_causes_no_price() {
        let mut price = GeneralPrice::default();
        run_period(&mut price, 900, 5, 0, 0.0);
        assert_eq!(run_period(&mut price, 60, 100, 0, 0.0), 0.0);
    }

    #[test]
    fn price_leads_rising_delay_settles_and_ends() {
        let mut price = GeneralPrice::default();
        assert!(run_period(&mut price, 1, 5, 150, REFERENCE_DELAY_S) > 1.5 * REFERENCE_PRICE_S);
        assert!((run_period(&mut price, 900, 5, 150, REFERENCE_DELAY_S) - REFERENCE_PRICE_S).abs() < 1.0);
        assert_eq!(encode_price(7, run_period(&mut price, 900, 5, 0, 0.0)), 0);
    }
}
