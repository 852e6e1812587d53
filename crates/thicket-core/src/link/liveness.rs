//! Decides when a session requests acknowledgements and sends probes, and when its peer counts as failed.

use super::path::PathEstimate;
use crate::time::Instant;

/// After this many unanswered requests the trees avoid the link.
const UNRESPONSIVE_REQUEST_COUNT: u32 = 7;
/// After this many the session ends.
const FAILED_REQUEST_COUNT: u32 = 16;

pub struct Liveness {
    last_received_at: Instant,
    /// The number of the first frame whose request for an acknowledgement is unanswered.
    requested_frame: Option<u64>,
    /// The requests sent since an acknowledgement last advanced.
    request_count: u32,
    retry_at: Instant,
    /// When to send a frame whose arrival proves the loss of the last frame with content.
    tail_probe_at: Instant,
    /// A frame that ends at or after this time makes the tail probe unnecessary.
    tail_exposed_at: Instant,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            last_received_at: now,
            requested_frame: None,
            request_count: 0,
            retry_at: Instant::NEVER,
            tail_probe_at: Instant::NEVER,
            tail_exposed_at: now,
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.request_count < UNRESPONSIVE_REQUEST_COUNT
    }

    pub fn is_waiting(&self) -> bool {
        self.requested_frame.is_some()
    }

    pub fn has_failed(&self) -> bool {
        self.request_count >= FAILED_REQUEST_COUNT
    }

    pub fn get_tail_probe_time(&self) -> Instant {
        self.tail_probe_at
    }

    /// Returns when a frame must request an acknowledgement.
    ///
    /// `oldest_content_at` is the end of the oldest unresolved frame with content. `traffic_at` is when the node last
    /// saw a message, if it depends on this link.
    pub fn get_request_time(
        &self,
        path: &PathEstimate,
        oldest_content_at: Instant,
        traffic_at: Option<Instant>,
    ) -> Instant {
        if self.requested_frame.is_some() {
            return self.retry_at;
        }
        let idle_s = traffic_at.map_or(f64::INFINITY, |time| self.last_received_at.get_seconds_since(time));
        let keep_alive_at = self.last_received_at.add_seconds(path.get_keep_alive_interval_s(idle_s));
        keep_alive_at.min(oldest_content_at.add_seconds(path.get_acknowledgement_delay_s()))
    }

    pub fn record_sent_frame(
        &mut self,
        path: &PathEstimate,
        number: u64,
        ends_at: Instant,
        has_content: bool,
        is_request: bool,
    ) {
        if has_content {
            self.tail_probe_at = ends_at.add_seconds(path.get_tail_probe_delay_s());
            self.tail_exposed_at = ends_at.add_seconds(path.get_reordering_s());
        } else if ends_at >= self.tail_exposed_at {
            self.tail_probe_at = Instant::NEVER;
        }
        if is_request {
            self.requested_frame.get_or_insert(number);
            self.request_count += 1;
            self.retry_at = ends_at.add_seconds(match self.request_count {
                1 => path.get_response_timeout_s(),
                2..UNRESPONSIVE_REQUEST_COUNT => path.get_probe_interval_s(),
                _ => (3.0 * path.get_probe_interval_s()).max(10.0),
            });
        }
    }

    pub fn record_received_frame(&mut self, now: Instant) {
        self.last_received_at = now;
    }

    /// Records that the peer's acknowledgement has advanced to `acknowledgement`. Returns whether it answers a request.
    pub fn record_acknowledgement(&mut self, path: &PathEstimate, now: Instant, acknowledgement: u64) -> bool {
        self.request_count = 0;
        self.retry_at = now.add_seconds(path.get_response_timeout_s());
        self.requested_frame.take_if(|number| *number < acknowledgement).is_some()
    }
}
