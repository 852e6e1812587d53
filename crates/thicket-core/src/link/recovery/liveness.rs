//! Decides when a session requests acknowledgements, and when its peer counts as failed.

use crate::link::congestion::PathEstimate;
use crate::link::tuning::*;
use crate::time::Instant;

/// The requests since an acknowledgement last advanced.
struct Series {
    /// The number of the first frame whose request is unanswered.
    requested_frame: u64,
    request_count: u32,
    /// The peer is unresponsive once this many requests have timed out.
    length: u32,
    retry_at: Instant,
    /// The ends of the first and of the last request.
    started_at: Instant,
    requested_at: Instant,
}

pub struct Liveness {
    last_received_at: Instant,
    started_at: Instant,
    has_control_batch: bool,
    series: Option<Series>,
    /// The limit on the length of the series, from [`Self::suspect_peer`] until the next frame arrives.
    max_length: Option<u32>,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self { last_received_at: now, started_at: now, has_control_batch: false, series: None, max_length: None }
    }

    pub fn is_responsive(&self) -> bool {
        self.series.as_ref().is_none_or(|series| series.request_count <= self.get_length(series))
    }

    /// Starts or shortens the series, because another node has found the peer unresponsive.
    pub fn suspect_peer(&mut self, now: Instant) {
        if self.max_length.is_none() && now.get_seconds_since(self.last_received_at) >= SUSPECT_SILENCE_S {
            let request_count = self.series.as_ref().map_or(0, |series| series.request_count);
            self.max_length = Some(SUSPECT_SERIES_LENGTH.max(request_count));
            self.series.iter_mut().filter(|_| request_count == 1).for_each(|series| series.retry_at = now);
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.series.is_some()
    }

    /// Returns whether the next request makes the peer unresponsive.
    pub fn is_verdict_pending(&self) -> bool {
        self.series.as_ref().is_some_and(|series| series.request_count == self.get_length(series))
    }

    fn get_length(&self, series: &Series) -> u32 {
        series.length.min(self.max_length.unwrap_or(u32::MAX))
    }

    pub fn has_failed(&self) -> bool {
        self.series.as_ref().is_some_and(|series| series.request_count > series.length + FINAL_REQUEST_COUNT)
    }

    /// Returns when a frame must request an acknowledgement.
    ///
    /// `content_request_at` is when the unresolved content needs a request. `traffic_at` is when the node last saw a
    /// message, if it depends on this link.
    pub fn get_request_time(
        &self,
        path: &PathEstimate,
        content_request_at: Instant,
        traffic_at: Option<Instant>,
    ) -> Instant {
        if let Some(series) = &self.series {
            return if self.is_verdict_pending() { self.get_verdict_time(path, series) } else { series.retry_at };
        }
        if self.max_length.is_some() {
            return self.last_received_at;
        }
        let idle_s = traffic_at.map_or(f64::INFINITY, |time| self.last_received_at.get_seconds_since(time));
        self.last_received_at.add_seconds(path.get_keep_alive_interval_s(idle_s)).min(content_request_at)
    }

    fn get_verdict_time(&self, path: &PathEstimate, series: &Series) -> Instant {
        let timeout_s = path.get_acknowledgement_timeout_s();
        // A peer that is still heard is more likely behind a queue than behind a one-way cut.
        let is_heard = series.requested_at.get_seconds_since(self.last_received_at) < timeout_s;
        let may_be_queued = is_heard && path.peer_modem.is_some() || path.had_peer_queue(series.requested_at);
        let wait_s = if is_heard { HEARD_VERDICT_TIMEOUTS * timeout_s } else { 0.0 };
        let queue_s = if may_be_queued { MAX_RECEIVE_QUEUE_S } else { 0.0 };
        let round_end = series.started_at.add_seconds(timeout_s + path.get_longest_peer_round_s());
        let queue_end = series.requested_at.add_seconds(wait_s.max(queue_s));
        // At first the peer's shared modem is unknown, or is still gaining links because the peer has just started.
        let start_s = match path.peer_modem {
            Some(_) => MODEM_START_TIMEOUT_S,
            None if self.has_control_batch => 0.0,
            None => MAX_RECEIVE_QUEUE_S,
        };
        series.retry_at.max(round_end).max(queue_end).max(self.started_at.add_seconds(start_s))
    }

    pub fn record_request(&mut self, path: &PathEstimate, number: u64, ends_at: Instant) {
        let series = self.series.get_or_insert_with(|| {
            let failure_probability = 1.0 - (1.0 - path.loss.clamp(MIN_ASSUMED_LOSS, MAX_ASSUMED_LOSS)).powi(2);
            let length = FALSE_ALARM_PROBABILITY.log(failure_probability).min(MAX_SERIES_LENGTH).ceil() as u32;
            Series {
                requested_frame: number,
                request_count: 0,
                length,
                retry_at: ends_at,
                started_at: ends_at,
                requested_at: ends_at,
            }
        });
        series.request_count += 1;
        let timeout_s = path.get_acknowledgement_timeout_s();
        let interval_s = if let Some(length) = self.max_length.filter(|&length| series.request_count <= length) {
            if series.request_count < length {
                path.get_probe_interval_s()
            } else {
                SUSPECT_VERDICT_TIMEOUTS * timeout_s
            }
        } else if series.request_count == 1 {
            timeout_s
        } else if series.request_count < series.length {
            let fade_s = if path.is_half_duplex() { FADE_TIMEOUT_S } else { 0.0 };
            path.get_probe_interval_s().max(fade_s / f64::from(series.length - 2))
        } else if series.request_count == series.length {
            VERDICT_TIMEOUTS * timeout_s
        } else {
            (FINAL_INTERVAL_FACTOR * path.get_probe_interval_s()).max(MIN_FINAL_INTERVAL_S)
        };
        (series.requested_at, series.retry_at) = (ends_at, ends_at.add_seconds(interval_s));
    }

    pub fn record_control_batch(&mut self) {
        self.has_control_batch = true;
    }

    pub fn record_received_frame(&mut self, now: Instant) {
        (self.last_received_at, self.max_length) = (now, None);
    }

    /// Records that the peer's acknowledgement has advanced to `acknowledgement`. Returns whether it answers a request.
    pub fn record_acknowledgement(&mut self, path: &PathEstimate, now: Instant, acknowledgement: u64) -> bool {
        if let Some(series) = &mut self.series {
            series.started_at = now;
            (series.request_count, series.retry_at) = (1, now.add_seconds(path.get_response_timeout_s()));
        }
        self.series.take_if(|series| series.requested_frame < acknowledgement).is_some()
    }
}
