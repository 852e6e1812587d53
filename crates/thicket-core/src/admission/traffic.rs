//! Measures the rate of new messages that reach this server. A surge shows an overload a minute before most queues do.

use rustc_hash::FxHashMap;

use super::tuning::*;
use crate::message::{Priority, ServerId};

struct OriginState {
    /// The messages that were counted, less [`MAX_ORIGIN_RATE`] a second.
    message_count: f64,
    /// The least `age_s` of its messages, plus [`CLOCK_OFFSET_DRIFT`] a second. It stands for the offset between the two clocks.
    min_age_s: f64,
}

/// All rates are in messages a second.
#[derive(Default)]
pub struct Traffic {
    /// Since the last update: the messages, the urgent ones, the late ones, and the sequence numbers that all advanced their logs by.
    message_count: f64,
    urgent_count: f64,
    late_count: f64,
    sequence_count: f64,
    origins: FxHashMap<ServerId, OriginState>,
    pub recent_rate: f64,
    pub recent_urgent_rate: f64,
    recent_late_rate: f64,
    pub mean_rate: f64,
    /// The mean rate of the whole federation, of which this server receives only a part.
    pub total_mean_rate: f64,
    /// The time since the first message, up to [`MEAN_RATE_MEMORY_S`].
    observed_s: f64,
    /// The share of all servers that are connected, and its recent mean.
    pub connected_share: f64,
    mean_connected_share: f64,
    /// Whether a tree of this server spans no majority of the servers.
    pub lacks_majority: bool,
}

impl Traffic {
    /// Counts a live message that advanced its log by `sequence_count`. `age_s` is its arrival time less its send minute, on
    /// two clocks that may have any offset.
    ///
    /// One origin counts only up to a rate, since slow start and the price of its room limit a flood without refusing everybody.
    pub fn record_message(&mut self, origin: ServerId, priority: Priority, sequence_count: u32, age_s: f64) {
        let state = self.origins.entry(origin).or_insert(OriginState { message_count: 0.0, min_age_s: age_s });
        state.min_age_s = state.min_age_s.min(age_s);
        if state.message_count < MAX_ORIGIN_BURST {
            state.message_count += 1.0;
            self.late_count += f64::from(age_s > state.min_age_s + LATE_MESSAGE_AGE_S);
            self.message_count += 1.0;
            self.urgent_count += f64::from(priority == Priority::Urgent);
            self.sequence_count += f64::from(sequence_count.clamp(1, MAX_SEQUENCE_STEP));
        }
    }

    pub fn update_rates(&mut self, elapsed_s: f64) {
        self.mean_connected_share +=
            (self.connected_share - self.mean_connected_share) * (elapsed_s / REJOIN_MEMORY_S).min(1.0);
        if elapsed_s >= MIN_PROCESS_PAUSE_S && self.recent_rate >= MIN_SURGE_RATE / SURGE_FACTOR {
            self.mean_connected_share *= ELECTION_CONNECTED_FACTOR;
        }
        for state in self.origins.values_mut() {
            state.message_count = (state.message_count - MAX_ORIGIN_RATE * elapsed_s).max(0.0);
            state.min_age_s += CLOCK_OFFSET_DRIFT * elapsed_s;
        }
        if elapsed_s > 0.0 && (self.observed_s > 0.0 || self.message_count > 0.0) {
            self.observed_s = (self.observed_s + elapsed_s).min(MEAN_RATE_MEMORY_S);
            let [message_count, urgent_count, late_count, sequence_count] =
                [&mut self.message_count, &mut self.urgent_count, &mut self.late_count, &mut self.sequence_count]
                    .map(std::mem::take);
            for (rate, count, memory_s) in [
                (&mut self.recent_rate, message_count, RECENT_RATE_MEMORY_S),
                (&mut self.recent_urgent_rate, urgent_count, RECENT_RATE_MEMORY_S),
                (&mut self.recent_late_rate, late_count, RECENT_RATE_MEMORY_S),
                (&mut self.mean_rate, message_count, self.observed_s),
                (&mut self.total_mean_rate, sequence_count, self.observed_s),
            ] {
                *rate += (count / elapsed_s - *rate) * (elapsed_s / memory_s).min(1.0);
            }
        }
    }

    /// Returns the recent rate of the whole federation.
    pub fn estimate_total_rate(&self) -> f64 {
        self.recent_rate * (self.total_mean_rate / self.mean_rate).max(1.0)
    }

    /// The backlog of servers that have just rejoined is no surge.
    pub fn is_surging(&self) -> bool {
        self.observed_s >= MEAN_RATE_MEMORY_S / 2.0
            && self.connected_share < self.mean_connected_share + REJOIN_SHARE
            && self.recent_rate >= self.get_surge_rate()
    }

    /// Returns whether a surge may be the backlog of an outage: it depends on late messages, or the trees are being repaired.
    pub fn may_be_backlog(&self) -> bool {
        self.recent_rate - self.recent_late_rate < self.get_surge_rate() || self.lacks_majority
    }

    fn get_surge_rate(&self) -> f64 {
        (SURGE_FACTOR * self.mean_rate).max(MIN_SURGE_RATE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts `rate` messages a second for `duration_s`, taken in turn from `origin_count` origins.
    fn receive_messages(traffic: &mut Traffic, duration_s: f64, rate: usize, origin_count: usize) {
        for second in 0..duration_s as usize {
            for index in second * rate..(second + 1) * rate {
                traffic.record_message(ServerId((index % origin_count) as u16), Priority::Normal, 1, 0.0);
            }
            traffic.update_rates(1.0);
        }
    }

    #[test]
    fn burst_after_pause_of_process_is_no_surge() {
        let mut traffic = Traffic { connected_share: 1.0, ..Traffic::default() };
        receive_messages(&mut traffic, MEAN_RATE_MEMORY_S, 2, 300);
        traffic.update_rates(60.0);
        receive_messages(&mut traffic, RECENT_RATE_MEMORY_S, 10, 300);
        assert!(!traffic.is_surging());
    }

    #[test]
    fn burst_is_surge_if_it_comes_from_many_origins_and_not_from_one() {
        for (origin_count, is_expected_surge) in [(300, true), (1, false)] {
            let mut traffic = Traffic::default();
            receive_messages(&mut traffic, MEAN_RATE_MEMORY_S, 2, 300);
            assert!(!traffic.is_surging());
            receive_messages(&mut traffic, RECENT_RATE_MEMORY_S, 30, origin_count);
            assert_eq!(traffic.is_surging(), is_expected_surge, "origin_count={origin_count}");
        }
    }
}
