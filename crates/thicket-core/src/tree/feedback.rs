//! Lowers the rate that a link advertises while it has a queue, which makes the peer move trees elsewhere.
//!
//! The peer cannot see an overload itself, since it never receives more traffic than the link carries.

use super::metric::INTERVAL_SCALE;
use super::neighbors::Neighbor;
use super::tuning::*;
use super::{Forest, LinkProfile};
use crate::time::Instant;

/// Returns the next share of a dedicated link, which needs `drain_s` for its queue.
///
/// The queue is the integral of the overload, so the share is proportional to it and recovers when it drains. A share with a
/// memory of its own would keep the peer from using a link that has long been free.
fn compute_dedicated_share(share: f64, drain_s: f64) -> f64 {
    let excess_s = (drain_s - TOLERATED_QUEUE_S).max(0.0);
    let target = (1.0 / (1.0 + excess_s / QUEUE_DRAIN_PERIOD_S)).max(MIN_DEDICATED_RATE_SHARE);
    share + RATE_SHARE_SMOOTHING * (target - share)
}

/// Returns the next share of a link whose queue also depends on its modem, and therefore counts only if it persists.
fn compute_shared_share(neighbor: &Neighbor, profile: &LinkProfile, queue_delay_s: f64) -> f64 {
    let is_congested = queue_delay_s - INTERVAL_SCALE.decode(neighbor.load.frame_interval)
        > CONGESTED_QUEUE_S + FULL_FRAME_BITS / profile.sustained_bps;
    let min_share = if profile.is_half_duplex { MIN_RADIO_RATE_SHARE } else { MIN_RATE_SHARE };
    (neighbor.rate_share * if is_congested { RATE_SHARE_DECREASE } else { RATE_SHARE_INCREASE }).clamp(min_share, 1.0)
}

impl Forest {
    pub(super) fn update_rate_shares(&mut self, now: Instant) {
        for (link, neighbor) in self.neighbors.iter_mut() {
            let profile = &self.links[link];
            let is_queue_ignored = self.federation.ignores_load
                || neighbor.silent_since.is_some()
                || now.get_seconds_since(neighbor.heard_again_at) <= OUTAGE_DRAIN_S;
            let (drain_s, queue_delay_s) =
                if is_queue_ignored { (0.0, 0.0) } else { (profile.drain_s, profile.queue_delay_s) };
            neighbor.rate_share = if profile.is_dedicated() {
                compute_dedicated_share(neighbor.rate_share, drain_s)
            } else {
                compute_shared_share(neighbor, profile, queue_delay_s)
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dedicated_share_settles_with_queue_and_recovers_within_minutes() {
        // A step is 10 s.
        let run_steps =
            |share, drain_s, count| (0..count).fold(share, |share, _| compute_dedicated_share(share, drain_s));
        assert_eq!(run_steps(1.0, TOLERATED_QUEUE_S, 100), 1.0);
        let share = run_steps(1.0, TOLERATED_QUEUE_S + QUEUE_DRAIN_PERIOD_S, 100);
        assert!((share - 0.5).abs() < 0.01, "share is {share}");
        assert!(run_steps(share, 0.0, 24) > 0.95);
    }
}
