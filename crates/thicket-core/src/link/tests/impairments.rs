//! Links that fade, run below their configured rate, corrupt bits or collide, and modems that alter frames.

use std::time::Duration;

use super::pair::{Pair, make_config};
use super::run_traffic;
use crate::config::LinkConfig;

/// Returns the number of messages that end 1 receives in the next `duration_s`.
fn count_deliveries(pair: &mut Pair, duration_s: f64) -> usize {
    let initial_count = pair.ends[1].delays_s.len();
    pair.run_for(duration_s);
    pair.ends[1].delays_s.len() - initial_count
}

fn assert_one_session(pair: &Pair) {
    assert_eq!(pair.ends.each_ref().map(|end| end.link.counters.established_sessions), [1, 1]);
}

fn fade_link(pair: &mut Pair, duration_s: f64) {
    let loss = std::mem::replace(&mut pair.loss, 1.0);
    pair.run_for(duration_s);
    pair.loss = loss;
}

#[test]
fn session_survives_fade_and_resumes_within_seconds() {
    for (bps, fade_s, resume_s) in
        [(1200.0, 30.0, 12.0), (1200.0, 120.0, 14.0), (100.0, 120.0, 30.0), (2000.0, 800.0, 45.0)]
    {
        let mut pair = run_traffic(make_config(bps, 2), 0.0, 600.0 / bps);
        fade_link(&mut pair, fade_s);
        assert!(pair.ends[0].link.get_silence_s(pair.now) > fade_s / 2.0, "bps={bps} fade_s={fade_s}");
        pair.ends[0].interval_s = f64::INFINITY;
        pair.run_for(5.0);
        assert!(count_deliveries(&mut pair, resume_s - 5.0) > 0, "bps={bps} fade_s={fade_s}");
        pair.drain_messages();
        assert_one_session(&pair);
        assert_eq!(pair.ends[0].link.get_silence_s(pair.now), 0.0);
    }
}

#[test]
fn cut_of_busy_link_is_noticed_after_one_request() {
    for (interval_s, fade_s, is_expected_silent) in [(1.0, 25.0, true), (1.0, 22.0, true), (20.0, 25.0, false)] {
        let mut pair = run_traffic(make_config(1200.0, 4), 0.0, interval_s);
        pair.ends[1].link.set_traffic_time(Some(pair.now));
        fade_link(&mut pair, fade_s);
        assert_eq!(pair.ends[1].link.get_silence_s(pair.now) > 0.0, is_expected_silent, "interval_s={interval_s}");
    }
}

#[test]
fn cut_of_idle_link_is_noticed_within_minute_of_send() {
    for config in [make_config(2000.0, 1), LinkConfig { frame_overhead_bytes: 28, ..make_config(100.0, 4) }] {
        let mut pair = run_traffic(config, 0.0, f64::INFINITY);
        pair.loss = 1.0;
        pair.ends[0].unsent.push_back(pair.now);
        pair.run_for(60.0);
        assert!(pair.ends[0].link.get_silence_s(pair.now) > 0.0);
    }
}

#[test]
fn fades_are_measured_and_leave_other_estimates_unchanged() {
    let mut pair = run_traffic(make_config(600.0, 2), 0.0, 1.0);
    pair.ends[1].interval_s = 10.0;
    let sustained_bps = pair.ends[0].link.path.get_sustained_bps();
    for _ in 0..60 {
        fade_link(&mut pair, 60.0);
        pair.run_for(240.0);
    }
    for end in &pair.ends {
        let (path, outages) = (&end.link.path, &end.link.path.outages);
        assert!((0.17..0.26).contains(&outages.get_share(pair.now)), "share={}", outages.get_share(pair.now));
        assert!((55.0..75.0).contains(&outages.get_mean_s()), "mean_s={}", outages.get_mean_s());
        assert!(path.get_loss() < 0.05 && path.round_trip_s < Some(7.0), "{} {:?}", path.get_loss(), path.round_trip_s);
        assert_eq!(path.get_sustained_bps(), sustained_bps);
    }
}

#[test]
fn random_loss_is_no_outage() {
    let pair = run_traffic(make_config(600.0, 2), 0.1, 3.0);
    assert!(pair.ends.iter().all(|end| end.link.path.outages.get_count(pair.now) == 0.0));
}

#[test]
fn finds_rate_far_below_configured_one_without_lasting_overflow() {
    for (bps, real_bps, latency_s, max_wait_s) in
        [(2000.0, 100.0, 1, 80.0), (2000.0, 100.0, 3, 1000.0), (1200.0, 300.0, 4, 27.0), (4800.0, 1200.0, 2, 7.0)]
    {
        let mut pair = Pair::new(make_config(bps, latency_s));
        (pair.channel.bps, pair.loss, pair.modem.max_wait_s) = (real_bps, 0.05, max_wait_s);
        pair.run_for(300.0);
        pair.ends.iter_mut().for_each(|end| end.interval_s = 100.0 / real_bps);
        pair.run_for(900.0);
        (pair.max_queue_s, pair.overflow_count) = (0.0, 0);
        let (count, capacity) = (count_deliveries(&mut pair, 1800.0), 1800.0 * real_bps / 200.0);
        let (found_bps, max_queue_s, overflow_count) =
            (pair.ends[0].link.path.bps, pair.max_queue_s, pair.overflow_count);
        let state =
            format!("{real_bps}: {count}/{capacity} bps={found_bps} queue_s={max_queue_s} overflows={overflow_count}");
        assert!((0.75..1.25).contains(&(found_bps / real_bps)) && count as f64 > 0.75 * capacity, "{state}");
        assert!(max_queue_s < 30.0 && overflow_count < count / 100, "{state}");
    }
}

#[test]
fn fits_frame_length_to_bit_errors_and_reports_goodput() {
    let mut pair = Pair::connect(LinkConfig { mtu_bytes: 240, ..make_config(1200.0, 2) });
    let clean_bps = pair.ends[0].link.path.get_sustained_bps();
    (pair.modem.bit_error_rate, pair.ends[0].interval_s) = (1e-3, 0.1);
    pair.run_for(300.0);
    // Frames of the MTU would deliver 1 message a second, and those of the best length 2.7.
    let count = count_deliveries(&mut pair, 600.0);
    assert!(count > 1400, "count={count}");
    let goodput_share = pair.ends[0].link.path.get_sustained_bps() / clean_bps;
    assert!((0.35..0.6).contains(&goodput_share), "goodput_share={goodput_share}");

    pair.modem.bit_error_rate = 0.0;
    pair.run_for(1800.0);
    assert_eq!(pair.ends[0].link.path.get_max_frame_bytes(), 240);
}

fn make_radio_pair() -> Pair {
    let (latency, turnaround) = (Duration::from_millis(200), Some(Duration::from_millis(200)));
    Pair::new(LinkConfig { latency, jitter: 0.0, turnaround, mtu_bytes: 240, ..make_config(300.0, 0) })
}

#[test]
fn half_duplex_link_far_below_configured_rate_delivers_and_falls_idle() {
    for (bps, real_bps) in [(300.0, 75.0), (2000.0, 100.0)] {
        let turnaround = Some(Duration::from_millis(1500));
        let mut pair = Pair::connect(LinkConfig { turnaround, frame_overhead_bytes: 28, ..make_config(bps, 0) });
        (pair.channel.bps, pair.modem.max_wait_s) = (real_bps, 250.0);
        exchange_backlog(&mut pair, 2000.0);
        pair.run_for(1500.0);
        let count_frames = |pair: &Pair| pair.ends[0].link.counters.sent_frames;
        let initial_count = count_frames(&pair);
        pair.run_for(1800.0);
        assert!(count_frames(&pair) - initial_count < 30, "bps={bps} count={}", count_frames(&pair) - initial_count);
        assert_one_session(&pair);
    }
}

/// Sends a backlog of 100 messages in each direction, and checks that it arrives within `timeout_s`.
fn exchange_backlog(pair: &mut Pair, timeout_s: f64) {
    for end in &mut pair.ends {
        end.unsent.extend((0..100).map(|index| pair.now + Duration::from_micros(index)));
    }
    pair.run_for(timeout_s);
    assert_eq!(pair.ends.each_ref().map(|end| end.delays_s.len()), [100, 100]);
}

#[test]
fn stations_without_carrier_sense_connect_and_take_turns() {
    let mut pair = make_radio_pair();
    pair.modem.has_carrier_sense = false;
    pair.run_for(60.0);
    exchange_backlog(&mut pair, 600.0);
    assert_one_session(&pair);
}

#[test]
fn ignores_and_counts_own_frames() {
    let mut pair = make_radio_pair();
    pair.modem.has_echo = true;
    exchange_backlog(&mut pair, 240.0);
    let counters = pair.ends[0].link.counters;
    assert!(
        counters.echoed_datagrams == counters.sent_frames && counters.unauthenticated_datagrams < 3,
        "{counters:?}"
    );
}

#[test]
fn pads_frames_for_modem_that_drops_short_ones() {
    let mut pair = make_radio_pair();
    pair.modem.lengths = 15..=usize::MAX;
    exchange_backlog(&mut pair, 240.0);
    pair.run_for(7200.0);
    assert!(pair.ends.iter().all(|end| end.unresponsive_at.is_none() && end.link.counters.lost_frames <= 4));
}

#[test]
fn shortens_frames_for_modem_that_truncates_long_ones() {
    for max_bytes in [51, 123] {
        let mut pair = make_radio_pair();
        pair.modem.lengths = 0..=max_bytes;
        pair.run_for(60.0);
        exchange_backlog(&mut pair, 1500.0);
        assert_one_session(&pair);
    }
}

#[test]
fn broadband_link_follows_swings_between_2_kbps_and_10_mbps() {
    for latency in [50, 300].map(Duration::from_millis) {
        let config =
            LinkConfig { latency, jitter: 0.1, mtu_bytes: 1232, frame_overhead_bytes: 28, ..make_config(1e7, 0) };
        let mut pair = Pair::connect(config);
        pair.ends[0].interval_s = 0.01;
        pair.run_for(10.0);
        // The frames that were in flight at the fall take up to 30 s.
        pair.channel.bps = 2000.0;
        pair.run_for(30.0);
        assert!(std::mem::take(&mut pair.max_queue_s) < 30.0);
        assert!(count_deliveries(&mut pair, 60.0) > 500 && pair.max_queue_s < 3.0, "max_queue_s={}", pair.max_queue_s);
        pair.channel.bps = 1e7;
        pair.run_for(15.0);
        assert!(pair.ends[0].unsent.len() < 100, "unsent_count={}", pair.ends[0].unsent.len());
        assert_one_session(&pair);
    }
}

#[test]
fn broadband_link_sends_over_96_frames_a_round_trip_in_one_direction_or_both() {
    for sender_count in [1, 2] {
        let latency = Duration::from_millis(600);
        let config = LinkConfig { latency, jitter: 0.0, mtu_bytes: 1232, ..make_config(1e7, 0) };
        let mut pair = Pair::connect(config);
        pair.loss = 0.01;
        pair.ends[..sender_count].iter_mut().for_each(|end| end.interval_s = 0.0001);
        pair.run_for(15.0);
        let initial_count = pair.ends[0].link.counters.sent_frames;
        pair.run_for(12.0);
        let frame_count = pair.ends[0].link.counters.sent_frames - initial_count;
        assert!(frame_count > 10 * 96, "sender_count={sender_count} frame_count={frame_count}");
        assert_one_session(&pair);
    }
}

#[test]
fn idle_link_that_loses_40_percent_of_its_frames_stays_responsive_for_half_a_year() {
    let mut pair = Pair::connect(make_config(2000.0, 0));
    pair.loss = 0.4;
    // The loss is measured first.
    pair.ends.iter_mut().for_each(|end| end.interval_s = 5.0);
    pair.run_for(1800.0);
    pair.drain_messages();
    pair.ends.iter_mut().for_each(|end| end.unresponsive_at = None);
    pair.run_for(180.0 * 86_400.0);
    assert_eq!(pair.ends.each_ref().map(|end| end.unresponsive_at), [None; 2]);
}
