//! Tells the peer which part of a round trip passed at this node, so that it does not take that part for a slow link.

use crate::link::congestion::PathEstimate;
use crate::link::tuning::*;
use crate::time::Instant;
use crate::wire::frame::AcknowledgementDelay;

#[derive(Default)]
pub struct DelayReporter {
    /// When the acknowledgement number last advanced, and how long that frame can have waited for the shared modem.
    advanced_at: Instant,
    receive_wait_s: f64,
    /// A frame that starts before this time can overtake the answer to the peer's last request.
    reporting_until: Instant,
}

impl DelayReporter {
    pub fn record_advance(&mut self, now: Instant, receive_wait_s: f64) {
        (self.advanced_at, self.receive_wait_s) = (now, receive_wait_s);
    }

    pub fn record_answer(&mut self, ends_at: Instant, reordering_s: f64) {
        self.reporting_until = ends_at.add_seconds(reordering_s);
    }

    /// Returns the report for a frame that is built at `now`. It `is_answer` if the peer is waiting for it.
    pub fn build_report(&self, path: &PathEstimate, now: Instant, is_answer: bool) -> AcknowledgementDelay {
        // The peer of a half-duplex link estimates that wait itself.
        let transmit_wait_s = if path.is_half_duplex() { 0.0 } else { path.transmit_queue.max_wait_s };
        let has_receive_queue = self.receive_wait_s >= MIN_RECEIVE_QUEUE_S;
        let delay_s = now.get_seconds_since(self.advanced_at)
            + transmit_wait_s.min(MAX_TRANSMIT_WAIT_S)
            + if has_receive_queue { 0.0 } else { self.receive_wait_s };
        if (is_answer || now < self.reporting_until) && (has_receive_queue || delay_s >= MIN_REPORTED_DELAY_S) {
            AcknowledgementDelay { seconds: delay_s as u8, has_receive_queue }
        } else {
            AcknowledgementDelay::default()
        }
    }
}
