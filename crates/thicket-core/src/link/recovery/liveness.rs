//! Decides when a session requests acknowledgements, and what the absence of an answer means.
//!
//! A peer that leaves two requests unanswered is *silent*, and after a series that random loss cannot explain it is
//! *unresponsive*. Both may be a fade, so the session goes on probing, and ends only after [`SESSION_TIMEOUT_S`].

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
    /// When the answer to the second request is overdue, or to the first if the peer's usual traffic is missing too.
    overdue_at: Instant,
    /// The ends of the first and of the last request.
    started_at: Instant,
    requested_at: Instant,
}

pub struct Liveness {
    last_received_at: Instant,
    /// The mean time between the recent frames of the peer.
    mean_interval_s: f64,
    /// Between 0 and 1, and drawn anew at each request.
    keep_alive_random: f64,
    started_at: Instant,
    has_control_batch: bool,
    series: Option<Series>,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            last_received_at: now,
            mean_interval_s: INITIAL_ARRIVAL_INTERVAL_S,
            keep_alive_random: 0.0,
            started_at: now,
            has_control_batch: false,
            series: None,
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.series.as_ref().is_none_or(|series| series.request_count <= series.length)
    }

    /// Returns since when an unresponsive peer has acknowledged nothing.
    pub fn get_outage_start_time(&self) -> Option<Instant> {
        self.series.as_ref().filter(|_| !self.is_responsive()).map(|series| series.started_at)
    }

    pub fn is_waiting(&self) -> bool {
        self.series.is_some()
    }

    /// Returns whether a request has timed out.
    pub fn is_repeating(&self) -> bool {
        self.series.as_ref().is_some_and(|series| series.request_count > 1)
    }

    /// Returns whether the next request makes the peer unresponsive.
    pub fn is_verdict_pending(&self) -> bool {
        self.series.as_ref().is_some_and(|series| series.request_count == series.length)
    }

    pub fn has_failed(&self, path: &PathEstimate) -> bool {
        let timeout_s = if path.is_peer_paced.contains(&true) { PACED_SESSION_TIMEOUT_S } else { SESSION_TIMEOUT_S };
        self.series.as_ref().is_some_and(|series| {
            !self.is_responsive() && series.requested_at.get_seconds_since(series.started_at) > timeout_s
        })
    }

    /// Returns for how long a silent peer has not been heard while frames were expected, or 0 if it is not silent.
    pub fn get_silence_s(&self, path: &PathEstimate, now: Instant) -> f64 {
        let Some(series) = self.series.as_ref().filter(|series| now >= series.overdue_at) else { return 0.0 };
        let unheard_s = now.get_seconds_since(self.last_received_at);
        let expected_s = now.get_seconds_since(series.started_at) + path.get_acknowledgement_delay_s();
        if unheard_s < path.get_response_timeout_s() { 0.0 } else { unheard_s.min(expected_s) }
    }

    /// Returns from when the peer is *overdue*, if a request waits for its answer. If `is_fade_likely`, that is sooner than it
    /// is silent, and more often by chance.
    pub fn get_overdue_time(&self, path: &PathEstimate, is_fade_likely: bool) -> Option<Instant> {
        let (series, timeout_s) = self.series.as_ref().map(|series| (series, path.get_response_timeout_s()))?;
        Some(if is_fade_likely {
            let missed_at = self.last_received_at.add_seconds(FADE_FRAME_COUNT * self.mean_interval_s);
            missed_at
                .min(series.started_at.add_seconds(timeout_s))
                .max(self.last_received_at.add_seconds(MIN_FADE_OVERDUE_S))
        } else {
            series.overdue_at.max(self.last_received_at.add_seconds(timeout_s.max(MIN_OVERDUE_S)))
        })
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
        let idle_s = traffic_at.map_or(f64::INFINITY, |time| self.last_received_at.get_seconds_since(time));
        let mut interval_s = path.get_keep_alive_interval_s(idle_s, self.keep_alive_random);
        if idle_s < MAX_BUSY_IDLE_S && path.has_own_transmitter() {
            interval_s = (KEEP_ALIVE_FRAME_COUNT * self.mean_interval_s).clamp(interval_s / 2.0, interval_s);
            if path.outages.has_occurred() && !path.has_allowance_at_either_end() && path.get_config().budget.is_none()
            {
                interval_s *= FADE_KEEP_ALIVE_SHARE;
            }
        }
        self.last_received_at.add_seconds(interval_s).min(content_request_at)
    }

    fn get_verdict_time(&self, path: &PathEstimate, series: &Series) -> Instant {
        let timeout_s = path.get_acknowledgement_timeout_s();
        // A peer that is still heard is more likely behind a queue than behind a one-way cut.
        let is_heard = series.requested_at.get_seconds_since(self.last_received_at) < timeout_s;
        let may_be_queued = is_heard && path.peer_modem.is_some() || path.had_peer_queue(series.requested_at);
        let wait_s = if is_heard { HEARD_VERDICT_TIMEOUTS * timeout_s } else { 0.0 };
        let queue_s = if may_be_queued { MAX_RECEIVE_QUEUE_S } else { 0.0 };
        // The peer may have begun its longest frame after one that crossed the first request.
        let frame_wait_s = path.get_longest_peer_frame_wait_s();
        let crossing_s = self.last_received_at.get_seconds_since(series.started_at).min(frame_wait_s);
        let round_s = (timeout_s + path.get_longest_peer_round_s()).max(crossing_s + frame_wait_s);
        let round_end = series.started_at.add_seconds(round_s);
        let queue_end = series.requested_at.add_seconds(wait_s.max(queue_s));
        // At first the peer's shared modem is unknown, or is still gaining links because the peer has just started.
        let start_s = match path.peer_modem {
            Some(_) => MODEM_START_TIMEOUT_S,
            None if self.has_control_batch => 0.0,
            None => MAX_RECEIVE_QUEUE_S,
        };
        series.retry_at.max(round_end).max(queue_end).max(self.started_at.add_seconds(start_s))
    }

    /// `random` is between 0 and 1. It keeps the probes of two half-duplex stations from colliding every time.
    pub fn record_request(&mut self, path: &PathEstimate, number: u64, ends_at: Instant, random: f64) {
        self.keep_alive_random = random;
        let series = self.series.get_or_insert_with(|| {
            let failure_probability = 1.0 - (1.0 - path.get_loss().clamp(MIN_ASSUMED_LOSS, MAX_ASSUMED_LOSS)).powi(2);
            let is_idle = ends_at.get_seconds_since(self.last_received_at) >= IDLE_SERIES_SILENCE_S;
            let max_length = if is_idle { MAX_IDLE_SERIES_LENGTH } else { MAX_SERIES_LENGTH };
            let length = FALSE_ALARM_PROBABILITY.log(failure_probability).min(max_length).ceil() as u32;
            Series {
                requested_frame: number,
                request_count: 0,
                length,
                retry_at: ends_at,
                overdue_at: Instant::NEVER,
                started_at: ends_at,
                requested_at: ends_at,
            }
        });
        series.request_count += 1;
        let timeout_s = path.get_acknowledgement_timeout_s();
        let missing_count = (ends_at.get_seconds_since(self.last_received_at) + timeout_s) / self.mean_interval_s;
        if series.request_count == 1 && path.has_own_transmitter() && missing_count > SILENT_FRAME_COUNT {
            series.overdue_at = ends_at.add_seconds(timeout_s);
        } else if series.request_count == 2 {
            series.overdue_at = series.overdue_at.min(ends_at.add_seconds(VERDICT_TIMEOUTS * timeout_s));
        }
        let spread = if path.is_half_duplex() { 0.5 + random } else { 1.0 };
        let interval_s = if series.request_count == 1 {
            timeout_s
        } else if series.request_count < series.length {
            let fade_s = if path.is_half_duplex() { FADE_TIMEOUT_S } else { 0.0 };
            spread * path.get_probe_interval_s().max(fade_s / f64::from(series.length - 2))
        } else if series.request_count == series.length {
            VERDICT_TIMEOUTS * timeout_s
        } else {
            spread * path.get_outage_probe_interval_s(ends_at.get_seconds_since(series.started_at))
        };
        (series.requested_at, series.retry_at) = (ends_at, ends_at.add_seconds(interval_s));
    }

    pub fn record_control_batch(&mut self) {
        self.has_control_batch = true;
    }

    /// Records a frame whose number skips `skipped_count` frames. A long run of them ends an outage.
    pub fn record_received_frame(&mut self, path: &mut PathEstimate, now: Instant, skipped_count: u64) {
        let (unheard_s, skipped_count) = (now.get_seconds_since(self.last_received_at), skipped_count as f64);
        if unheard_s > MIN_OUTAGE_S + path.get_reordering_s()
            && path.get_loss().max(MIN_ASSUMED_LOSS).powf(skipped_count) < FALSE_OUTAGE_PROBABILITY
        {
            // The link may have been idle at first.
            let probing_s = path.get_acknowledgement_delay_s() + skipped_count * path.get_outage_probe_interval_s(0.0);
            path.outages.record_outage(now, unheard_s.min(probing_s).max(self.get_silence_s(path, now)));
        } else {
            self.mean_interval_s += (unheard_s - self.mean_interval_s) / ARRIVAL_MEMORY_FRAMES;
        }
        self.last_received_at = now;
    }

    /// Records that the peer's acknowledgement has advanced to `acknowledgement`. Returns whether it answers a request.
    pub fn record_acknowledgement(&mut self, path: &PathEstimate, now: Instant, acknowledgement: u64) -> bool {
        if let Some(series) = &mut self.series {
            (series.started_at, series.overdue_at) = (now, Instant::NEVER);
            (series.request_count, series.retry_at) = (1, now.add_seconds(path.get_response_timeout_s()));
        }
        self.series.take_if(|series| series.requested_frame < acknowledgement).is_some()
    }
}
