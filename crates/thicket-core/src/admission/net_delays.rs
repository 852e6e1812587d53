//! Chooses the delayed servers that a parent names to its children on nets, so that each of them prices its own rooms.

use super::signal::get_delay_s;
use super::tuning::*;
use crate::config::{Config, NetConfig};
use crate::time::Instant;
use crate::wire::congestion::LevelChanges;

#[derive(Default)]
pub struct NetDelays {
    announced: LevelChanges,
    due_at: Instant,
}

fn get_sustained_bps(net: &NetConfig) -> f64 {
    net.budget.map_or(net.bps, |budget| net.bps.min(8.0 * budget.bytes as f64 / budget.window.as_secs_f64()))
}

impl NetDelays {
    /// Returns those of `levels` that the children are to know now. There are none until they could make a room congested.
    pub fn update_levels(&mut self, now: Instant, config: &Config, mut levels: LevelChanges) -> LevelChanges {
        levels.retain(|&(_, level)| level >= MIN_NET_DELAY_LEVEL);
        if levels.is_empty() {
            self.announced.clear();
        } else if now >= self.due_at
            && levels != self.announced
            && (!self.announced.is_empty()
                || levels.iter().map(|&(_, level)| get_delay_s(level)).sum::<f64>() >= ONSET_MARGIN_S)
        {
            let bps = config.nets.iter().map(get_sustained_bps).fold(f64::INFINITY, f64::min);
            let interval_s = (RECORD_BITS + CHANGE_BITS * levels.len() as f64) / (NET_AIRTIME_SHARE * bps);
            (self.announced, self.due_at) = (levels, now.add_seconds(interval_s.max(MIN_NET_DELAYS_INTERVAL_S)));
        }
        self.announced.clone()
    }
}
