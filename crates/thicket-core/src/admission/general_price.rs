//! Finds the price that all rooms pay in an overload of the whole federation, and the urgent quota that fits it.
//!
//! The root of the signal's tree computes both, since the list of delayed servers reaches thin camps minutes late. They are
//! multiples of the interval at which servers sent before the overload, so they suit a federation of any capacity.

use std::ops::Range;

use super::signal::BEHIND_DELAY_S;
use super::traffic::Traffic;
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

#[derive(Default)]
pub struct GeneralPrice {
    pub traffic: Traffic,
    /// The rate of messages that the federation carried before the overload began, in total and as the root received it.
    base_rate: f64,
    received_base_rate: f64,
    /// The price, and the interval of the urgent quota.
    prices_s: [f64; 2],
    /// The number of servers that are behind for another reason than the overload.
    chronic_count: usize,
    smoothed_delay_s: f64,
    smoothed_rate: f64,
    /// The mean share of the servers that are delayed, and the mean rate, outside surges and overloads.
    mean_share: f64,
    steady_rate: f64,
    steady_from: Instant,
    updated_at: Instant,
    general_until: Instant,
}

impl GeneralPrice {
    pub fn new(now: Instant) -> Self {
        Self { updated_at: now, ..Self::default() }
    }

    /// Returns the price and the interval of the urgent quota.
    ///
    /// `delays_s` has one entry for each of `server_count` servers that is delayed. `link_bps` is the rate of this server's fastest link.
    pub fn update_prices(&mut self, now: Instant, delays_s: Vec<f64>, server_count: usize, link_bps: f64) -> [f64; 2] {
        let delays_s = self.remove_chronic_delays(now, delays_s);
        let elapsed_s = now.get_seconds_since(std::mem::replace(&mut self.updated_at, now));
        self.traffic.update_rates(elapsed_s);
        let share = delays_s.len() as f64 / server_count.max(MIN_SERVER_COUNT) as f64;
        let is_surge = self.update_overload(now, elapsed_s, share, link_bps, server_count);
        let delay_ratio =
            self.predict_delay_s(elapsed_s, delays_s, server_count.max(MIN_SERVER_COUNT)) / REFERENCE_DELAY_S;
        let price_factor = REFERENCE_PRICE_FACTOR * delay_ratio.powf(PRICE_EXPONENT).max(delay_ratio);
        let price_factor = price_factor.max(if is_surge { SURGE_PRICE_FACTOR } else { 0.0 });
        let urgent_ratio = self.traffic.recent_urgent_rate / self.received_base_rate.max(MIN_URGENT_BASE_RATE);
        let urgent_factor = (urgent_ratio / URGENT_RATE_RATIO).powf(URGENT_EXPONENT).min(MAX_URGENT_FACTOR);
        let urgent_factor = urgent_factor.max(self.compute_urgent_delay_factor());
        let base_interval_s = if now < self.general_until {
            (server_count as f64 / self.base_rate).min(MAX_BASE_INTERVAL_S)
        } else {
            0.0
        };
        for (price_s, factor) in self.prices_s.iter_mut().zip([price_factor, urgent_factor]) {
            let floor_s = *price_s * (-elapsed_s / RELEASE_S).exp();
            *price_s = (factor * base_interval_s).max(floor_s).min(decode_price_s(LEVEL_COUNT - 1));
        }
        self.prices_s
    }

    /// Leaves out the servers that have fallen behind, except for as many as have done so during the overload.
    fn remove_chronic_delays(&mut self, now: Instant, mut delays_s: Vec<f64>) -> Vec<f64> {
        let behind_count = delays_s.iter().filter(|&&delay_s| delay_s >= BEHIND_DELAY_S).count();
        self.chronic_count = if now < self.general_until { self.chronic_count.min(behind_count) } else { behind_count };
        delays_s.sort_unstable_by(f64::total_cmp);
        delays_s.truncate(delays_s.len() - self.chronic_count);
        delays_s
    }

    /// Returns the interval of the urgent quota, in base intervals, for long delays that refusals of normal messages cannot end. The
    /// base rate then was above the capacity, so a comparison with it does not show that urgent messages are too many.
    fn compute_urgent_delay_factor(&self) -> f64 {
        let Range { start, end } = URGENT_SHARE_RANGE;
        let share = self.traffic.recent_urgent_rate / self.traffic.recent_rate.max(f64::MIN_POSITIVE);
        let factor = ((self.smoothed_delay_s / URGENT_ONSET_DELAY_S).powi(2) - 1.0).clamp(0.0, MAX_URGENT_DELAY_FACTOR);
        factor * ((share - start) / (end - start)).clamp(0.0, 1.0)
    }

    /// Starts or prolongs the overload, given the `share` of servers that are delayed. Returns whether traffic is surging beyond
    /// the capacity.
    fn update_overload(
        &mut self,
        now: Instant,
        elapsed_s: f64,
        share: f64,
        link_bps: f64,
        server_count: usize,
    ) -> bool {
        let (traffic, get_weight) = (&self.traffic, |memory_s: f64| (elapsed_s / memory_s).min(1.0));
        let (rate, is_overloaded) = (traffic.estimate_total_rate(), now < self.general_until);
        self.smoothed_rate += (rate - self.smoothed_rate) * get_weight(LASTING_RATE_MEMORY_S);
        if is_overloaded {
            // A base rate that was too low would otherwise keep the price for as long as the traffic lasts.
            self.base_rate += (traffic.total_mean_rate - self.base_rate).max(0.0) * get_weight(BASE_RATE_MEMORY_S);
        } else {
            self.base_rate = traffic.total_mean_rate.max(MIN_BASE_RATE_SHARE * rate);
            self.received_base_rate = traffic.mean_rate.max(MIN_BASE_RATE_SHARE * traffic.recent_rate);
            if traffic.is_surging() {
                self.steady_from = now.add_seconds(GENERAL_TIMEOUT_S);
            } else if now >= self.steady_from {
                self.steady_rate = traffic.mean_rate;
                self.mean_share += (share - self.mean_share) * get_weight(MEAN_RATE_MEMORY_S);
            }
        }
        let had_no_spare_capacity =
            self.mean_share >= SURGE_MEAN_SHARE && traffic.recent_rate <= MAX_SURGE_RATIO * self.steady_rate;
        let exceeds_capacity = had_no_spare_capacity || rate * PRICED_MESSAGE_BITS >= SURGE_LINK_SHARE * link_bps;
        let is_surge = traffic.is_surging()
            && (is_overloaded || !traffic.may_be_backlog())
            && exceeds_capacity
            && server_count >= MIN_SURGE_SERVER_COUNT;
        let is_widespread = share >= GENERAL_ONSET_SHARE && self.smoothed_delay_s >= GENERAL_ONSET_DELAY_S;
        let is_lasting =
            self.smoothed_rate > LASTING_RATE_FACTOR * self.base_rate || share >= self.mean_share + LASTING_SHARE;
        if is_surge || is_widespread || is_overloaded && is_lasting {
            self.general_until = now.add_seconds(GENERAL_TIMEOUT_S);
        }
        is_surge
    }

    /// Returns the mean delay of the slowest servers, extrapolated from its trend.
    fn predict_delay_s(&mut self, elapsed_s: f64, mut delays_s: Vec<f64>, server_count: usize) -> f64 {
        let [start, end] = [TAIL_START_SHARE, TAIL_END_SHARE].map(|share| (share * server_count as f64) as usize);
        delays_s.sort_unstable_by(|left, right| right.total_cmp(left));
        let delay_s = delays_s.iter().take(end).skip(start).sum::<f64>() / (end - start) as f64;
        self.smoothed_delay_s += (delay_s - self.smoothed_delay_s) * (1.0 - (-elapsed_s / TREND_MEMORY_S).exp());
        (delay_s + (delay_s - self.smoothed_delay_s) * PREDICTION_S / TREND_MEMORY_S).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Priority, ServerId};

    const FAST_LINK_BPS: f64 = 1e6;

    /// Returns the price after `duration_s` at `rate` messages a second, in which `delayed_count` of 300 servers have
    /// `delay_s`.
    fn run_period(price: &mut GeneralPrice, duration_s: u32, rate: u16, delayed_count: usize, delay_s: f64) -> f64 {
        for _ in 0..duration_s {
            (0..rate).for_each(|origin| price.traffic.record_message(ServerId(origin), Priority::Normal, 1, 0.0));
            price.update_prices(price.updated_at.add_seconds(1.0), vec![delay_s; delayed_count], 300, FAST_LINK_BPS);
        }
        price.prices_s[0]
    }

    #[test]
    fn few_slow_servers_cause_price_only_after_surge() {
        let mut price = GeneralPrice::default();
        assert_eq!(run_period(&mut price, 900, 6, 30, 300.0), 0.0);
        assert!(run_period(&mut price, 15, 30, 30, 300.0) >= SURGE_PRICE_FACTOR * 300.0 / 7.0);
        assert_eq!(encode_price(7, run_period(&mut price, 3600, 5, 30, 300.0)), 0);
    }

    #[test]
    fn surge_without_delay_causes_price_only_on_slow_links_and_from_many_origins() {
        for (link_bps, origin_count, has_price) in [(2000.0, 50, true), (2000.0, 2, false), (FAST_LINK_BPS, 50, false)]
        {
            let mut price = GeneralPrice::default();
            run_period(&mut price, 900, 5, 0, 0.0);
            (0..500).for_each(|index| {
                price.traffic.record_message(ServerId(index % origin_count), Priority::Normal, 1, 0.0)
            });
            let [price_s, _] = price.update_prices(price.updated_at.add_seconds(10.0), Vec::new(), 300, link_bps);
            assert_eq!(price_s > 0.0, has_price, "link_bps={link_bps} origin_count={origin_count}");
        }
    }

    #[test]
    fn backlog_of_rejoining_servers_is_no_surge() {
        let mut price = GeneralPrice::default();
        price.traffic.connected_share = 0.9;
        run_period(&mut price, 900, 5, 3, 30.0);
        price.traffic.connected_share = 1.0;
        assert_eq!(run_period(&mut price, 30, 15, 3, 30.0), 0.0);
        run_period(&mut price, 900, 5, 3, 30.0);
        assert!(run_period(&mut price, 30, 15, 3, 30.0) > 0.0);
    }

    #[test]
    fn burst_starts_overload_unless_messages_are_late_or_root_lacks_majority() {
        for (delay_s, lacks_majority, has_price) in [(50.0, false, true), (120.0, false, false), (50.0, true, false)] {
            let mut price = GeneralPrice::default();
            for second in 0..930 {
                let (rate, delay_s) = if second < 900 { (5, 0.0) } else { (15, delay_s) };
                price.traffic.lacks_majority = lacks_majority;
                for origin in (second * rate..(second + 1) * rate).map(|index| index % 300) {
                    let clock_offset_s = 20.0 * f64::from(origin) - 3000.0;
                    price.traffic.record_message(ServerId(origin), Priority::Normal, 1, clock_offset_s + delay_s);
                }
                price.update_prices(price.updated_at.add_seconds(1.0), Vec::new(), 300, 2000.0);
            }
            assert_eq!(price.prices_s[0] > 0.0, has_price, "delay_s={delay_s} lacks_majority={lacks_majority}");
        }
    }

    #[test]
    fn urgent_quota_shrinks_only_if_urgent_messages_alone_exceed_earlier_rate() {
        for (urgent_count, is_reduced) in [(3, false), (15, true)] {
            let (mut price, mut interval_s) = (GeneralPrice::default(), 0.0);
            run_period(&mut price, 900, 5, 0, 0.0);
            for _ in 0..60 {
                for origin in 0..25 {
                    let priority = if origin < urgent_count { Priority::Urgent } else { Priority::Normal };
                    price.traffic.record_message(ServerId(origin), priority, 1, 0.0);
                }
                [_, interval_s] = price.update_prices(price.updated_at.add_seconds(1.0), Vec::new(), 300, 2000.0);
            }
            assert_eq!(interval_s > SERVER_QUOTA_INTERVAL_S, is_reduced, "interval_s={interval_s}");
        }
    }

    #[test]
    fn overload_lasts_while_servers_are_behind_only_if_they_fell_behind_during_it() {
        for (earlier_count, has_price) in [(0, true), (60, false)] {
            let mut price = GeneralPrice::default();
            assert_eq!(run_period(&mut price, 900, 5, earlier_count, BEHIND_DELAY_S), 0.0);
            (0..500).for_each(|origin| price.traffic.record_message(ServerId(origin), Priority::Normal, 1, 0.0));
            let delays_s = vec![BEHIND_DELAY_S; earlier_count];
            assert!(price.update_prices(price.updated_at.add_seconds(10.0), delays_s, 300, 2000.0)[0] > 0.0);
            let price_s = run_period(&mut price, 1800, 5, 60, BEHIND_DELAY_S);
            assert_eq!(encode_price(7, price_s) > 0, has_price, "earlier_count={earlier_count}");
        }
    }

    #[test]
    fn price_starts_at_long_widespread_delay_settles_and_ends() {
        let mut price = GeneralPrice::default();
        assert_eq!(run_period(&mut price, 60, 5, 150, GENERAL_ONSET_DELAY_S / 2.0), 0.0);
        let steady_price_s = REFERENCE_PRICE_FACTOR * 300.0 / 5.0;
        assert!(run_period(&mut price, 60, 5, 150, 2.0 * GENERAL_ONSET_DELAY_S) > steady_price_s);
        assert!((run_period(&mut price, 900, 5, 150, REFERENCE_DELAY_S) - steady_price_s).abs() < 1.0);
        assert_eq!(encode_price(7, run_period(&mut price, 1800, 5, 0, 0.0)), 0);
    }
}
