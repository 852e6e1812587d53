//! The coordinator's choice of the mode of each cycle, from the votes and the silences of the other stations.

use super::{PROBE_FRAME_COUNT, compute_digest};
use crate::config::MAX_NET_STATIONS;
use crate::net::list_stations;
use crate::net::medium::Medium;
use crate::net::schedule::{Schedule, UNITS_PER_S};
use crate::time::Instant;
use crate::token_bucket::TokenBucket;
use crate::wire::net_modes::{CycleModes, FRAME_NUMBER_BITS, MAX_PROBE_COUNT, ModeRole, ModeState, Vote};

/// The net returns to the base mode when one station has missed this many turns and been silent for this long.
const STATION_SILENCE: (u8, f64) = (6, 150.0);
/// The same for all stations together.
const NET_SILENCE: (u8, f64) = (3, 30.0);
/// It also does once a station has needed a relay for this long. A fade causes that for a shorter time.
const NON_STAR_TIMEOUT_S: f64 = 150.0;
/// This many frames of an orphan count as its vote for a slower mode.
const SLOWER_ORPHAN_FRAME_COUNT: u8 = 2;
/// So does a station that misses this share of about this many turns. It sends no vote in a cycle whose plan it has lost.
const SLOWER_MISSED_SHARE: f64 = 0.6;
const MEMORY_TURNS: f64 = 8.0;
/// A faster mode needs the votes on this many probes. Otherwise some of many series would pass by chance.
const MIN_PROBE_COUNT: u8 = 2;
/// An idle net polls its stations after this many missed turns of one, or this many of its heartbeat intervals.
const POLLING_TURN_COUNT: u8 = 2;
const POLLING_HEARTBEATS: f64 = 1.25;
/// Up to one in this many stations may fail a probe because of a fade.
const STATIONS_PER_FADE: usize = 4;
/// The votes on a probe are awaited for this many cycles, which include that of the probe.
const VOTE_TIMEOUT_CYCLES: u8 = 5;
/// Failed probes take this share of the time, or the second if they have nearly succeeded, unless their interval would leave the range below.
const PROBE_SHARE: f64 = 0.005;
const MARGINAL_PROBE_SHARE: f64 = 0.04;
const PROBE_INTERVAL_RANGE_S: (f64, f64) = (120.0, 1800.0);
/// An idle net starts no series once polling has taken this share of the time, and this time more.
const IDLE_POLLING_SHARE: f64 = 0.02;
const IDLE_POLLING_BURST_S: f64 = 400.0;
/// No probe follows a change to a slower mode for this long.
const SLOWER_HOLD_S: f64 = 120.0;
/// While a station is absent, a net leaves the base mode for at most this long.
const MAX_FASTER_PERIOD_S: f64 = 900.0;
/// It then stays in the base mode for this time and this many beacon intervals, in which that station can join.
const BASE_PERIOD_S: f64 = 300.0;
const BASE_PERIOD_BEACONS: f64 = 3.0;

/// What the coordinator knows of the net. Both sets are bit sets.
#[derive(Clone, Copy)]
pub struct NetConditions {
    pub present_stations: u32,
    /// Those that are neither present nor retired.
    pub absent_stations: u32,
    /// No station needs a relay. The votes say nothing about the path to one that does.
    pub is_star: bool,
    /// The length of the cycle, if the net has no traffic.
    pub idle_cycle_s: Option<f64>,
}

#[derive(Clone, Copy, Default)]
struct StationRecord {
    /// Its last vote in the current mode, with the number of probes that it knew of.
    vote: Option<(Vote, u8)>,
    voted_at: Instant,
    /// The turns since that vote, with the one that is in progress.
    missed_turn_count: u8,
    /// The recent share of its turns in the current mode without a vote.
    missed_share: f64,
    /// Its frames as an orphan since its last vote.
    orphan_frame_count: u8,
}

impl StationRecord {
    fn record_turn(&mut self) {
        self.missed_share += (f64::from(self.missed_turn_count > 0) - self.missed_share) / MEMORY_TURNS;
        self.missed_turn_count = self.missed_turn_count.saturating_add(1);
    }

    fn needs_slower_mode(&self) -> bool {
        matches!(self.vote, Some((Vote::Slower, _)))
            || self.orphan_frame_count >= SLOWER_ORPHAN_FRAME_COUNT
            || self.missed_share > SLOWER_MISSED_SHARE
    }
}

/// A series of probes of the next faster mode.
#[derive(Clone, Copy, Default)]
struct ProbeSeries {
    planned_count: u8,
    started_count: u8,
    /// Of the last probe.
    sent_frame_count: u8,
    /// The cycles that have been planned after that of the last probe.
    cycle_count: u8,
}

#[derive(Default)]
pub struct ModeChooser {
    /// That of the cycle that was planned last, and of the next one.
    mode: u8,
    next_mode: u8,
    frame_number: u8,
    stations: [StationRecord; MAX_NET_STATIONS],
    series: Option<ProbeSeries>,
    next_series_at: Instant,
    non_star_since: Option<Instant>,
    idle_polling: TokenBucket,
    /// When the net last entered or left the base mode, or planned its first cycle.
    base_changed_at: Option<Instant>,
}

impl ModeChooser {
    /// Records a frame of `station`, which has stopped receiving plans. Unlike silence, that cannot result from a fade.
    pub fn record_orphan_frame(&mut self, now: Instant, station: usize) {
        self.record_frame(now, station, None);
        self.stations[station].orphan_frame_count = self.stations[station].orphan_frame_count.saturating_add(1);
    }

    /// Records a frame of `station`. `state` is `None` if that has no vote in this term.
    pub fn record_frame(&mut self, now: Instant, station: usize, state: Option<ModeState>) {
        let record = &mut self.stations[station];
        match state {
            Some(ModeState { mode, probe_count, role: ModeRole::Vote(vote) }) => {
                let vote = (mode == self.next_mode).then_some((vote, probe_count));
                *record = StationRecord {
                    vote,
                    voted_at: now,
                    missed_share: record.missed_share,
                    ..StationRecord::default()
                };
            }
            _ => (record.vote, record.missed_turn_count) = (None, record.missed_turn_count.max(POLLING_TURN_COUNT)),
        }
    }

    pub fn is_probing(&self) -> bool {
        self.series.is_some()
    }

    /// Returns the modes of the cycle after `previous`, and whether that needs a frame of each station even on an idle net.
    pub fn plan_cycle(
        &mut self,
        now: Instant,
        medium: &Medium,
        previous: Option<&Schedule>,
        conditions: NetConditions,
    ) -> (CycleModes, bool) {
        let was_changing = std::mem::replace(&mut self.mode, self.next_mode) != self.next_mode;
        if let Some(previous) = previous.filter(|previous| !previous.is_repeating && previous.layout.modes.mode > 0) {
            for station in list_stations(conditions.present_stations & !previous.layout.skipped_stations) {
                self.stations[station].record_turn();
            }
        }
        let base_period_s = now.get_seconds_since(*self.base_changed_at.get_or_insert(now));
        let records = Vec::from_iter(list_stations(conditions.present_stations).map(|station| self.stations[station]));
        let is_silent = |record: &StationRecord, (turn_count, duration_s): (u8, f64)| {
            record.missed_turn_count >= turn_count && now.get_seconds_since(record.voted_at) >= duration_s
        };
        self.non_star_since = (!conditions.is_star).then(|| self.non_star_since.unwrap_or(now));
        let needs_base_mode =
            self.non_star_since.is_some_and(|since| now.get_seconds_since(since) >= NON_STAR_TIMEOUT_S)
                || records.iter().any(|record| is_silent(record, STATION_SILENCE))
                || records.iter().all(|record| is_silent(record, NET_SILENCE))
                || conditions.absent_stations != 0 && base_period_s >= MAX_FASTER_PERIOD_S;
        let min_base_period_s = BASE_PERIOD_S + BASE_PERIOD_BEACONS * medium.get_beacon_interval_s();
        let polled_s = self.idle_polling.get_deficit_s(now) * IDLE_POLLING_SHARE;
        let may_probe = conditions.is_star
            && usize::from(self.mode) + 1 < medium.config.count_modes()
            && (self.mode > 0 || conditions.absent_stations == 0 || base_period_s >= min_base_period_s)
            && (self.is_probing() || conditions.idle_cycle_s.is_none() || polled_s < IDLE_POLLING_BURST_S)
            && !records.is_empty()
            && records.iter().all(|record| record.vote.is_some());
        let mut has_probe = false;
        if self.mode > 0 && needs_base_mode {
            self.change_mode(now, 0);
        } else if self.mode > 0 && records.iter().any(StationRecord::needs_slower_mode) {
            self.change_mode(now, self.mode - 1);
        } else if may_probe && now >= self.next_series_at {
            has_probe = self.advance_series(now, medium, &records);
        } else {
            self.end_series(now, medium, false);
        }
        let (mode, next_mode) = (self.mode, self.next_mode);
        let has_pause = has_probe || next_mode != mode;
        let pause_length = if has_pause { medium.compute_pause_length(has_probe) } else { 0 };
        let digest = if has_pause || mode > 0 || self.is_probing() { compute_digest(&medium.config) } else { 0 };
        let is_overdue = |record: &StationRecord| {
            record.missed_turn_count >= POLLING_TURN_COUNT
                || now.get_seconds_since(record.voted_at) > POLLING_HEARTBEATS * medium.get_heartbeat_interval_s()
        };
        let is_polling = has_pause || was_changing || self.is_probing() || mode > 0 && records.iter().any(is_overdue);
        if let Some(cycle_s) = conditions.idle_cycle_s.filter(|_| is_polling) {
            self.idle_polling
                .spend_seconds(now, (cycle_s + f64::from(pause_length) / UNITS_PER_S) / IDLE_POLLING_SHARE);
        }
        (CycleModes { mode, next_mode, has_probe, pause_length, digest }, is_polling)
    }

    fn change_mode(&mut self, now: Instant, mode: u8) {
        if mode == 0 || self.mode == 0 {
            self.base_changed_at = Some(now);
        }
        self.next_series_at = now.add_seconds(if mode < self.mode { SLOWER_HOLD_S } else { 0.0 });
        (self.next_mode, self.series) = (mode, None);
        self.stations
            .iter_mut()
            .for_each(|record| (record.vote, record.orphan_frame_count, record.missed_share) = (None, 0, 0.0));
    }

    /// A series `is_marginal` if each station has received a part of it.
    fn end_series(&mut self, now: Instant, medium: &Medium, is_marginal: bool) {
        let Some(series) = self.series.take() else { return };
        let spent_s = f64::from(series.planned_count) * f64::from(medium.compute_pause_length(true)) / UNITS_PER_S;
        let (share, (min_s, max_s)) =
            (if is_marginal { MARGINAL_PROBE_SHARE } else { PROBE_SHARE }, PROBE_INTERVAL_RANGE_S);
        self.next_series_at = now.add_seconds((spent_s / share).clamp(min_s, max_s));
    }

    /// Starts, continues or ends a series. Returns whether the cycle has a probe.
    fn advance_series(&mut self, now: Instant, medium: &Medium, records: &[StationRecord]) -> bool {
        let series = self.series.get_or_insert_default();
        let votes = Vec::from_iter(records.iter().filter_map(|record| record.vote));
        let probe_count = series.planned_count;
        if probe_count > 0 {
            series.cycle_count += 1;
            if votes.iter().all(|&(vote, count)| vote == Vote::Faster && count >= MIN_PROBE_COUNT) {
                self.change_mode(now, self.mode + 1);
                return false;
            }
            let failure_count =
                votes.iter().filter(|&&(vote, count)| vote != Vote::Faster && count == probe_count).count();
            let has_failed = failure_count * usize::from(probe_count) >= 2 + votes.len().div_ceil(STATIONS_PER_FADE);
            let is_awaited = votes
                .iter()
                .any(|&(vote, count)| (vote != Vote::Faster || count < MIN_PROBE_COUNT) && count < probe_count);
            if !has_failed && is_awaited && series.cycle_count < VOTE_TIMEOUT_CYCLES {
                return false;
            }
            if has_failed || probe_count == MAX_PROBE_COUNT {
                self.end_series(now, medium, votes.iter().all(|&(vote, _)| vote != Vote::Same));
                return false;
            }
        }
        *series = ProbeSeries { planned_count: probe_count + 1, sent_frame_count: 0, cycle_count: 0, ..*series };
        true
    }

    /// Returns the state for the next ordinary frame, which is in `mode`.
    pub fn build_state(&self, mode: u8) -> ModeState {
        let probe_count = self.series.map_or(0, |series| series.started_count);
        ModeState { mode, probe_count, role: ModeRole::Numbered(self.frame_number) }
    }

    pub fn record_sent_frame(&mut self) {
        self.frame_number = (self.frame_number + 1) % (1 << FRAME_NUMBER_BITS);
    }

    /// Returns the state for the next frame of the current probe, unless all of them have been sent.
    pub fn take_probe_state(&mut self) -> Option<ModeState> {
        let series = self.series.as_mut().filter(|series| series.sent_frame_count < PROBE_FRAME_COUNT)?;
        let index = (series.planned_count - 1) * PROBE_FRAME_COUNT + series.sent_frame_count;
        (series.started_count, series.sent_frame_count) = (series.planned_count, series.sent_frame_count + 1);
        Some(ModeState { mode: self.mode, probe_count: series.started_count, role: ModeRole::Probe(index) })
    }
}
