//! Tells a restart that interrupted the traffic only briefly from an outage.
//!
//! The backlog of an outage is recognized by the send times of its messages, and so by the difference of two clocks. The length of
//! a stop needs only this server's own.

use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::time::Instant;

const SHORT_RESTART_MINUTES: u32 = 3;

pub struct RestartRecord {
    /// The wall clock at the last live message.
    traffic_minute: Option<u32>,
    has_traffic: bool,
    /// When the first live message of this run arrived, if it soon followed the last of the previous run.
    resumed_at: Option<Instant>,
}

impl RestartRecord {
    pub fn load(stored: &StoredState) -> Result<Self, StorageError> {
        Ok(Self { traffic_minute: stored.get_value(StateKey::TrafficMinute)?, has_traffic: false, resumed_at: None })
    }

    /// Records a live message of another server at `minute` of this server's wall clock.
    pub fn record_traffic(&mut self, now: Instant, store: &mut Store, minute: u32) {
        let previous = self.traffic_minute.replace(minute);
        if !std::mem::replace(&mut self.has_traffic, true) {
            self.resumed_at = previous.filter(|last| last.abs_diff(minute) < SHORT_RESTART_MINUTES).map(|_| now);
        }
        if previous != Some(minute) {
            store.put_value(StateKey::TrafficMinute, &minute);
        }
    }

    /// Returns whether a link that has been up for `uptime_s` at `now` came up at the end of a short restart.
    pub fn has_resumed_link(&self, now: Instant, uptime_s: f64) -> bool {
        self.resumed_at
            .is_some_and(|time| now.get_seconds_since(time) - uptime_s < f64::from(60 * SHORT_RESTART_MINUTES))
    }
}
