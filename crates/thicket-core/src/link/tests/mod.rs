//! The behaviour of two links on an imperfect channel.

mod impairments;
mod pair;

use std::time::Duration;

use pair::{Pair, make_config};

use crate::config::{Budget, LinkConfig};
use crate::link::congestion::PathEstimate;
use crate::link::recovery::liveness::Liveness;
use crate::link::tuning::{MAX_ATTEMPT_COUNT, STUCK_LINK_PAUSE_S};
use crate::status::BitClass;
use crate::time::Instant;
use crate::wire::control::{Load, ModemSharing, Record};
use crate::wire::frame::{ARRIVAL_UNIT_S, TimingReport};

fn make_radio_config() -> LinkConfig {
    LinkConfig {
        preamble: Duration::from_millis(600),
        turnaround: Some(Duration::from_secs(1)),
        ..make_config(300.0, 4)
    }
}

/// Returns the pair after an hour in which end 0 has sent a message every `interval_s`.
fn run_traffic(config: LinkConfig, loss: f64, interval_s: f64) -> Pair {
    let mut pair = Pair::connect(config);
    (pair.loss, pair.lag_s, pair.ends[0].interval_s) = (loss, 0.08, interval_s);
    pair.run_for(3600.0);
    pair
}

fn count_parity_bits(pair: &Pair) -> u64 {
    pair.ends[0].link.counters.sent_bits.get(BitClass::Parity)
}

#[test]
fn jitter_and_scheduling_lag_cause_no_loss_and_no_parity() {
    for config in [make_config(2000.0, 4), make_config(2000.0, 0), make_config(100.0, 4), make_radio_config()] {
        for interval_s in [0.1, 1.3, 3.3, 20.0] {
            let pair = run_traffic(config.clone(), 0.0, interval_s);
            assert!(pair.ends.iter().all(|end| end.link.counters.lost_frames == 0 && end.unresponsive_at.is_none()));
            assert_eq!((count_parity_bits(&pair), pair.ends[0].link.path.bps), (0, config.bps));
        }
    }
}

#[test]
fn link_that_stays_due_without_a_datagram_pauses_and_then_sends_again() {
    let mut pair = Pair::connect(make_config(1200.0, 2));
    pair.run_for(60.0);
    let (now, link) = (pair.now, &mut pair.ends[0].link);
    for _ in 0..2 {
        assert!((1..MAX_ATTEMPT_COUNT).all(|_| !link.record_attempt(now)));
        assert!(link.record_attempt(now));
        assert_eq!(link.get_ready_time(), now.add_seconds(STUCK_LINK_PAUSE_S));
    }
    pair.ends[0].unsent.push_back(now);
    pair.run_for(10.0);
    assert_eq!(pair.ends[1].delays_s.len(), 1);
}

#[test]
fn lost_advisory_record_is_resent_promptly_only_if_its_acknowledgement_is_required() {
    for is_required in [false, true] {
        let mut pair = Pair::connect(make_config(1200.0, 2));
        let session = pair.ends[0].link.session.as_mut().unwrap();
        let position = session.control.enqueue_record(Record::Load(Load::default()));
        if is_required {
            session.require_acknowledgement()
        } else {
            session.request_acknowledgement()
        }
        pair.loss = 1.0;
        pair.run_for(3.0);
        pair.loss = 0.0;
        pair.run_for(40.0);
        let acknowledged_count = pair.ends[0].link.session.as_ref().unwrap().control.get_acknowledged_count();
        assert_eq!(acknowledged_count >= position, is_required);
    }
}

#[test]
fn parity_replaces_most_resends_on_link_with_spare_airtime() {
    let mut pair = run_traffic(make_config(1200.0, 4), 0.05, 1.0);
    pair.drain_messages();
    let expected_loss_count = pair.ends[1].delays_s.len() / 20;
    assert!(pair.ends[0].resend_count < expected_loss_count / 5, "resend_count={}", pair.ends[0].resend_count);
}

#[test]
fn sends_no_parity_for_isolated_frames_or_under_budget() {
    let budget = Some(Budget { bytes: 8000, window: Duration::from_secs(60) });
    for (budget, interval_s) in [(None, 60.0), (budget, 1.0)] {
        let mut pair = run_traffic(LinkConfig { budget, ..make_config(1200.0, 4) }, 0.1, interval_s);
        pair.drain_messages();
        assert!(pair.ends[0].resend_count > 0);
        assert_eq!(count_parity_bits(&pair), 0);
    }
}

#[test]
fn tail_probe_recovers_isolated_frame_in_about_four_latencies() {
    let pair = run_traffic(make_config(1200.0, 4), 0.1, 20.0);
    let count_delays = |minimum_s: f64| pair.ends[1].delays_s.values().filter(|&&delay_s| delay_s > minimum_s).count();
    assert!(count_delays(6.0) > 4 * count_delays(22.0));
}

#[test]
fn delivers_each_message_once_at_high_loss() {
    for (config, interval_s) in [(make_config(2000.0, 4), 0.4), (make_radio_config(), 5.0)] {
        let mut pair = run_traffic(config, 0.25, interval_s);
        pair.drain_messages();
        assert!(pair.ends[1].delays_s.len() as f64 >= 3600.0 / interval_s);
        assert!(pair.ends.iter().all(|end| end.link.counters.established_sessions == 1));
    }
}

#[test]
fn saturated_half_duplex_link_is_shared_with_bounded_queue() {
    let mut pair = Pair::connect(make_radio_config());
    (pair.loss, pair.ends[0].interval_s, pair.ends[1].interval_s) = (0.05, 0.5, 0.5);
    pair.run_for(3600.0);
    let counts = pair.ends.each_ref().map(|end| end.delays_s.len());
    // Strict alternation of full frames would deliver 1,800 messages in each direction.
    assert!(counts.iter().all(|&count| count > 1200), "counts={counts:?}");
    // Each end offers three frames of 5 s before it can hear that the other has started.
    assert!(pair.max_queue_s < 30.0, "max_queue_s={}", pair.max_queue_s);
}

#[test]
fn follows_unannounced_rate_drop_and_recovery() {
    for loss in [0.0, 0.25] {
        let mut pair = run_traffic(make_config(1200.0, 2), 0.0, 0.2);
        (pair.channel.bps, pair.loss) = (300.0, loss);
        pair.run_for(600.0);
        let initial_count = pair.ends[1].delays_s.len();
        pair.max_queue_s = 0.0;
        pair.run_for(1800.0);
        let (count, capacity) = (pair.ends[1].delays_s.len() - initial_count, 1800.0 * 1.6 * (1.0 - loss));
        assert!(count as f64 > 0.7 * capacity, "count={count} loss={loss}");
        assert!(pair.max_queue_s < 30.0, "max_queue_s={} loss={loss}", pair.max_queue_s);

        (pair.channel.bps, pair.loss) = (1200.0, 0.0);
        pair.run_for(400.0);
        assert_eq!((pair.ends[0].link.path.bps, pair.ends[0].link.counters.established_sessions), (1200.0, 1));
    }
}

#[test]
fn regains_rate_after_unannounced_latency_increase() {
    let mut pair = run_traffic(make_config(1200.0, 1), 0.0, 0.5);
    pair.channel.latency = Duration::from_secs(6);
    pair.run_for(1200.0);
    let initial_resend_count = pair.ends[0].resend_count;
    pair.ends[1].delays_s.clear();
    pair.run_for(1200.0);
    let slow_count = pair.ends[1].delays_s.values().filter(|&&delay_s| delay_s > 10.0).count();
    assert!(slow_count < 120, "slow_count={slow_count}");
    assert!(pair.ends[0].resend_count - initial_resend_count < 24);
}

#[test]
fn lossy_link_stays_responsive_after_late_frames_have_widened_reordering_window() {
    let mut pair = Pair::connect(make_config(1200.0, 0));
    for end in &mut pair.ends {
        (0..20).for_each(|_| end.link.path.record_late_frame());
    }
    pair.loss = 0.1;
    pair.run_for(4.0 * 3600.0);
    assert!(pair.ends.iter().all(|end| end.unresponsive_at.is_none() && end.link.path.get_reordering_s() < 1.0));
}

#[test]
fn detects_cut_and_finds_healed_link_within_about_a_minute() {
    let mut pair = run_traffic(make_config(600.0, 2), 0.03, 1.0);
    assert_eq!(pair.ends[0].unresponsive_at, None);
    pair.loss = 1.0;
    pair.run_for(40.0);
    assert!(pair.ends[0].link.session.as_ref().is_some_and(|session| !session.is_responsive()));

    pair.run_for(7200.0);
    pair.loss = 0.0;
    pair.run_for(70.0);
    assert!(pair.ends.iter().all(|end| end.link.counters.established_sessions == 2));
}

#[test]
fn radio_stays_responsive_through_long_fade() {
    let mut pair = run_traffic(make_radio_config(), 0.0, 5.0);
    pair.loss = 1.0;
    pair.run_for(60.0);
    pair.loss = 0.0;
    pair.drain_messages();
    assert!(pair.ends.iter().all(|end| end.unresponsive_at.is_none()));
}

#[test]
fn idle_session_uses_under_one_percent_of_slow_link() {
    let mut pair = Pair::connect(LinkConfig { frame_overhead_bytes: 28, ..make_config(100.0, 4) });
    pair.run_for(36_000.0);
    assert!(pair.ends.iter().all(|end| end.link.counters.sent_bits.get_total() < 36_000));
}

#[test]
fn idle_link_sends_frame_within_each_keep_alive_interval() {
    let count_frames = |keep_alive| {
        let mut pair = Pair::connect(LinkConfig { keep_alive, ..make_config(1200.0, 1) });
        pair.run_for(3600.0);
        pair.ends[0].link.counters.sent_frames
    };
    // An interval starts when the answer to the previous probe arrives, up to 5 s later.
    assert!(count_frames(Some(Duration::from_secs(25))) >= 3600 / 30 && count_frames(None) < 3600 / 60);
}

#[test]
fn peer_stays_responsive_for_the_airtime_of_its_longest_frame() {
    let config = LinkConfig { mtu_bytes: 240, frame_overhead_bytes: 0, ..make_config(100.0, 0) };
    let mut path = PathEstimate::new(config, 100.0, f64::INFINITY, f64::INFINITY);
    // The peer's previous frame, which acknowledges nothing, arrives at the first request or at the second.
    for previous_count in 0..2 {
        let (mut liveness, mut now, mut frame_end) =
            (Liveness::new(Instant::default()), Instant::default(), Instant::NEVER);
        liveness.record_control_batch();
        for request_count in 0.. {
            if request_count == previous_count {
                liveness.record_received_frame(&mut path, now, 0);
                frame_end = now.add_seconds(path.get_peer_airtime_s(240));
            }
            liveness.record_request(&path, 0, now, 0.5);
            now = liveness.get_request_time(&path, Instant::NEVER, None);
            if liveness.is_verdict_pending() {
                break;
            }
        }
        assert!(now > frame_end, "previous_count={previous_count}: the verdict is at {now:?}");
    }
}

#[test]
fn round_of_the_peers_modem_allows_for_a_link_with_a_larger_mtu() {
    let config = LinkConfig { mtu_bytes: 240, ..make_config(1200.0, 1) };
    let mut path = PathEstimate::new(config, 1200.0, f64::INFINITY, f64::INFINITY);
    path.peer_modem = Some(ModemSharing { bps: 100, line_bps: 100, link_count: 2 });
    assert!(path.get_longest_peer_round_s() > path.get_peer_modem_airtime_s(512) + path.get_peer_modem_airtime_s(240));
}

#[test]
fn full_queue_at_the_peers_modem_causes_no_pause_beyond_the_healthy_path_bound() {
    let mut path = PathEstimate::new(make_config(600.0, 1), 600.0, f64::INFINITY, f64::INFINITY);
    path.peer_modem = Some(ModemSharing { bps: 100, line_bps: 100, link_count: 8 });
    let (mut now, reception_s) = (Instant::default(), path.get_peer_modem_airtime_s(48));
    for _ in 0..10 {
        let frame = path.build_departure(now, 48, false);
        now = now.add_seconds(58.0);
        path.throttle.record_offer(now, reception_s, true);
        path.record_report(now, &frame, TimingReport { delay_s: 0, has_receive_queue: true, arrival_time: None }, true);
        assert!(path.throttle.get_reduced_share().is_some());
        assert!(path.get_content_ready_time() <= now.add_seconds(reception_s + 15.0));
    }
}

#[test]
fn wait_behind_a_shared_radio_of_the_peer_is_not_taken_for_a_lower_rate() {
    for (link_count, wait_s, expected) in [(4, 35.0, false), (1, 35.0, true), (4, 90.0, true)] {
        let config = LinkConfig { turnaround: Some(Duration::from_millis(200)), ..make_config(200.0, 1) };
        let mut path = PathEstimate::new(config, 200.0, f64::INFINITY, f64::INFINITY);
        path.peer_modem = Some(ModemSharing { bps: 200, line_bps: 200, link_count });
        for (start_s, delay_s) in [(0.0, 3.0), (100.0, 3.0 + wait_s)] {
            let started_at = Instant::default().add_seconds(start_s);
            let (frame, now) = (path.build_departure(started_at, 14, false), started_at.add_seconds(delay_s + 3.0));
            let arrival_time = Some(((start_s + delay_s) / ARRIVAL_UNIT_S) as u16);
            path.record_arrival(now, 14, 0.0);
            path.record_outcome(now, &frame, false, false);
            path.record_report(now, &frame, TimingReport { arrival_time, ..TimingReport::default() }, true);
        }
        assert_eq!(path.rate.is_paused(), expected, "link_count={link_count} wait_s={wait_s}");
    }
}

fn make_nat_config() -> LinkConfig {
    LinkConfig { keep_alive: Some(Duration::from_secs(25)), ..make_config(2000.0, 1) }
}

#[test]
fn end_behind_nat_reconnects_to_restarted_peer_that_cannot_dial_it() {
    let mut pair = Pair::connect(make_nat_config());
    pair.ends[1].link.end_session(pair.now);
    pair.ends[1].link.dial_at = Instant::NEVER;
    pair.run_for(60.0);
    assert!(pair.ends.iter().all(|end| end.link.counters.established_sessions == 2));
}

#[test]
fn recovery_initiations_do_not_end_session_in_fade() {
    let mut pair = Pair::connect(make_nat_config());
    let count_handshake_bits = |pair: &Pair| pair.ends[0].link.counters.sent_bits.get(BitClass::Handshake);
    let start_bits = count_handshake_bits(&pair);
    for fade_s in 40..70 {
        pair.loss = 1.0;
        pair.run_for(fade_s.into());
        pair.loss = 0.0;
        pair.run_for(60.0);
    }
    assert!(count_handshake_bits(&pair) > start_bits);
    assert!(pair.ends.iter().all(|end| end.link.counters.established_sessions == 1));
}
