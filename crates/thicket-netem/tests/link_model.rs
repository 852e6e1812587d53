//! Compares the link model with its stated rates, delays and losses.

use thicket_netem::link_model::{Arrival, DropReason, LinkModel};
use thicket_netem::scenario::{
    Budget, Fade, FaultKind, HalfDuplex, Link, LinkDegradation, Medium, Modem, Node, Scenario,
};

const SECOND: u64 = 1_000_000;
const SAMPLE_COUNT: u64 = 20_000;

/// 100 bytes a second with 1 s of latency and no overhead, from node 0 to `peer`.
fn build_link(peer: usize) -> Link {
    Link { frame_overhead_bytes: 0, ..Link::new(format!("link-{peer}"), 0, peer, 800, 1000) }
}

fn build_scenario(links: Vec<Link>) -> Scenario {
    Scenario { nodes: ["hub", "first", "second"].map(Node::new).to_vec(), links, ..Scenario::default() }
}

fn build_model(link: Link) -> LinkModel {
    LinkModel::new(&build_scenario(vec![link, build_link(2)]), 1)
}

/// Two copies of `link` that share a modem at node 0.
fn build_shared_model(link: Link, modem_bps: u32, budget: Option<Budget>) -> LinkModel {
    let link = Link { modem: Some("radio".to_owned()), ..link };
    let mut scenario = build_scenario(vec![link.clone(), link.with_ends(0, 2)]);
    scenario.nodes[0].modems = vec![Modem { name: "radio".to_owned(), bps: modem_bps, budget }];
    LinkModel::new(&scenario, 1)
}

fn drain_arrivals(model: &mut LinkModel) -> Vec<Arrival> {
    std::iter::from_fn(|| model.poll_arrival(u64::MAX)).collect()
}

/// Offers 100 bytes for each (time in ms, link, sender), and returns the arrival times in ms.
fn exchange_frames(model: &mut LinkModel, offers: &[(u64, usize, usize)]) -> Vec<u64> {
    for &(time_ms, link, from) in offers {
        model.offer_frame(time_ms * 1000, Medium::Link(link), from, vec![0; 100]);
    }
    drain_arrivals(model).iter().map(|arrival| arrival.time_us / 1000).collect()
}

/// Offers `SAMPLE_COUNT` frames, 10 s apart.
fn sample_link(link: Link, datagram_bytes: usize) -> Vec<Arrival> {
    let mut model = build_model(link);
    for index in 0..SAMPLE_COUNT {
        model.offer_frame(index * 10 * SECOND, Medium::Link(0), 0, vec![0; datagram_bytes]);
    }
    drain_arrivals(&mut model)
}

#[track_caller]
fn assert_share(count: usize, expected_share: f64) {
    let share = count as f64 / SAMPLE_COUNT as f64;
    assert!((share - expected_share).abs() < 0.015, "share is {share}, expected {expected_share}");
}

#[test]
fn frame_takes_rounded_wire_size_at_line_rate_plus_latency() {
    let mut model = build_model(Link { frame_overhead_bytes: 6, block_bytes: 50, ..build_link(1) });
    model.offer_frame(0, Medium::Link(0), 1, vec![7; 100]);
    assert_eq!(model.poll_timeout(), Some(2_500_000));
    assert_eq!(model.poll_arrival(2_499_999), None);
    let arrival = model.poll_arrival(2_500_000).unwrap();
    assert_eq!((arrival.from, arrival.to, arrival.datagram), (1, 0, vec![7; 100]));
    let [_, counters] = model.get_counters(0);
    assert_eq!((counters.offered_wire_bytes, counters.airtime_us, counters.delivered_frames), (150, 1_500_000, 1));
}

#[test]
fn frames_queue_within_direction_only() {
    assert_eq!(
        exchange_frames(&mut build_model(build_link(1)), &[(0, 0, 0), (0, 0, 0), (0, 0, 1)]),
        [2000, 2000, 3000]
    );
}

#[test]
fn jitter_is_uniform_and_reorders_frames() {
    let arrivals = sample_link(Link { latency_ms: 20_000, jitter: 0.4, ..build_link(1) }, 100);
    let delays_us: Vec<_> = arrivals.iter().map(|arrival| arrival.time_us - arrival.transmit_end_us).collect();
    assert!(delays_us.iter().all(|delay_us| (12 * SECOND..=28 * SECOND).contains(delay_us)));
    for (limit_s, expected_share) in [(16, 0.25), (20, 0.5), (24, 0.75)] {
        assert_share(delays_us.iter().filter(|&&delay_us| delay_us < limit_s * SECOND).count(), expected_share);
    }
    assert!(!arrivals.is_sorted_by_key(|arrival| arrival.frame_id));
}

#[test]
fn loss_and_bit_errors_match_their_probabilities() {
    assert_share(sample_link(Link { loss: 0.3, ..build_link(1) }, 100).len(), 0.7);
    let noisy_link = Link { bit_error_rate: 1e-3, frame_overhead_bytes: 20, ..build_link(1) };
    assert_share(sample_link(noisy_link.clone(), 5).len(), 0.999f64.powi(200));
    assert_share(sample_link(noisy_link, 180).len(), 0.999f64.powi(1600));
}

#[test]
fn fades_lose_overlapping_frames_in_both_directions() {
    let mut model =
        build_model(Link { fade: Some(Fade { mean_interval_s: 20.0, mean_duration_s: 5.0 }), ..build_link(1) });
    let offers: Vec<_> = (0..SAMPLE_COUNT).flat_map(|index| [(index * 10_000, 0, 0), (index * 10_000, 0, 1)]).collect();
    let times_ms = exchange_frames(&mut model, &offers);
    assert!(times_ms.chunks(2).all(|pair| pair[0] == pair[1]));
    // The link must be clear at the first bit, and no fade may start in the next second.
    assert_share(times_ms.len() / 2, 0.8 * (-1.0f64 / 20.0).exp());
}

#[test]
fn duplicates_follow_their_originals() {
    let arrivals = sample_link(Link { duplicate: 0.2, jitter: 0.4, ..build_link(1) }, 10);
    assert_share(arrivals.len(), 1.2);
    assert!(arrivals.windows(2).all(|pair| pair[1].is_duplicate == (pair[0].frame_id == pair[1].frame_id)));
}

#[test]
fn corruption_flips_exactly_one_bit() {
    let arrivals = sample_link(Link { corrupt: 0.1, ..build_link(1) }, 10);
    assert_share(arrivals.iter().filter(|arrival| arrival.is_corrupted).count(), 0.1);
    for arrival in arrivals {
        assert_eq!(arrival.datagram.iter().map(|byte| byte.count_ones()).sum::<u32>(), u32::from(arrival.is_corrupted));
    }
}

#[test]
fn datagram_above_mtu_is_dropped_and_reported() {
    let mut model = build_model(build_link(1));
    assert!(model.offer_frame(0, Medium::Link(0), 0, vec![0; 240]).violations.is_empty());
    let outcome = model.offer_frame(0, Medium::Link(0), 1, vec![0; 241]);
    assert!(outcome.violations.exceeds_mtu && outcome.drop_reason == Some(DropReason::ExceedsMtu));
    assert_eq!(drain_arrivals(&mut model).len(), 1);
}

#[test]
fn full_transmit_buffer_drops_frames() {
    let mut model = build_model(Link { buffer_bytes: 200, ..build_link(1) });
    assert_eq!(exchange_frames(&mut model, &[(0, 0, 0); 5]), [2000, 3000, 4000]);
    assert_eq!(model.get_counters(0)[0].overflow_frames, 2);
}

#[test]
fn preamble_is_omitted_only_between_consecutive_frames() {
    let mut model = build_model(Link { preamble_ms: 500, ..build_link(1) });
    assert_eq!(exchange_frames(&mut model, &[(0, 0, 0), (1500, 0, 0), (2501, 0, 0)]), [2500, 3500, 5001]);
}

#[test]
fn half_duplex_sends_in_offer_order_with_turnarounds() {
    let mut model = build_model(Link { half_duplex: Some(HalfDuplex { turnaround_ms: 300 }), ..build_link(1) });
    assert_eq!(exchange_frames(&mut model, &[(0, 0, 0), (0, 0, 1), (0, 0, 1), (0, 0, 0)]), [2000, 3300, 4300, 5600]);
}

#[test]
fn shared_modem_sends_one_frame_at_a_time_at_its_own_rate() {
    let offers = [(0, 0, 0), (0, 1, 0)];
    assert_eq!(exchange_frames(&mut build_shared_model(build_link(1), 400, None), &offers), [3000, 5000]);
    assert_eq!(exchange_frames(&mut build_shared_model(build_link(1), 1600, None), &offers), [2000, 2500]);
    let preamble_link = Link { preamble_ms: 500, ..build_link(1) };
    assert_eq!(exchange_frames(&mut build_shared_model(preamble_link, 800, None), &offers), [2500, 4000]);
}

#[test]
fn frame_waiting_for_its_link_does_not_block_shared_modem() {
    let mut model = build_shared_model(build_link(1), 3200, None);
    assert_eq!(exchange_frames(&mut model, &[(0, 0, 0), (0, 0, 0), (0, 1, 0)]), [2000, 2250, 3000]);
}

#[test]
fn shared_modem_receives_at_its_own_rate_and_drops_after_60_seconds() {
    let mut model = build_shared_model(build_link(1), 800, None);
    let offers: Vec<_> = (0..100).flat_map(|second| [(second * 1000, 0, 1), (second * 1000, 1, 2)]).collect();
    // The last frames reach the modem at 101 s.
    assert_eq!(exchange_frames(&mut model, &offers), Vec::from_iter((2..=161).map(|second| second * 1000)));
}

#[test]
fn line_rate_permits_burst_of_two_full_frames() {
    let mut model = build_model(Link { mtu_bytes: 100, ..build_link(1) });
    let mut exceeds_rate =
        |time_s| model.offer_frame(time_s * SECOND, Medium::Link(0), 0, vec![0; 100]).violations.exceeds_line_rate;
    assert_eq!(
        [0, 0, 1, 2, 2, 99, 99, 99].map(&mut exceeds_rate),
        [false, false, false, false, true, false, false, true]
    );
}

#[test]
fn line_rate_of_fast_link_tolerates_times_in_milliseconds() {
    let exceeds_rate = |interval_us: u64| {
        let mut model = build_model(Link { bps: 8_000_000, mtu_bytes: 100, ..build_link(1) });
        let mut times_us = (0..1000).map(|index| index * interval_us / 1000 * 1000);
        times_us
            .any(|time_us| model.offer_frame(time_us, Medium::Link(0), 0, vec![0; 100]).violations.exceeds_line_rate)
    };
    assert_eq!([100, 99].map(exceeds_rate), [false, true]);
}

#[test]
fn budget_applies_to_every_sliding_window() {
    let mut model = build_model(Link { budget: Some(Budget { bytes: 200, window_s: 60.0 }), ..build_link(1) });
    let mut exceeds_budget =
        |time_s| model.offer_frame(time_s * SECOND, Medium::Link(0), 0, vec![0; 100]).violations.exceeds_budget;
    assert_eq!([0, 50, 60, 109].map(&mut exceeds_budget), [false, false, false, true]);
}

#[test]
fn modem_limits_apply_to_sum_of_its_links() {
    let budget = Some(Budget { bytes: 500, window_s: 60.0 });
    let mut model = build_shared_model(build_link(1), 800, budget);
    let [first, second, third] =
        [0, 1, 0].map(|link| model.offer_frame(0, Medium::Link(link), 0, vec![0; 240]).violations);
    assert!(first.is_empty() && second.is_empty());
    assert!(third.exceeds_line_rate && third.exceeds_budget);
}

#[test]
fn one_way_cut_keeps_other_direction() {
    let mut model = build_model(build_link(1));
    model.start_fault(0, 0, &FaultKind::CutLink { link: 0, from: Some(1) });
    assert_eq!(exchange_frames(&mut model, &[(0, 0, 1), (500, 0, 0)]), [2500]);
}

#[test]
fn short_cut_loses_frame_in_flight() {
    let mut model = build_model(build_link(1));
    model.offer_frame(0, Medium::Link(0), 0, vec![0; 100]);
    model.start_fault(0, 0, &FaultKind::CutLink { link: 0, from: None });
    model.end_fault(SECOND / 2, 0);
    assert_eq!(drain_arrivals(&mut model), []);
    assert_eq!(model.get_counters(0)[0].cut_frames, 1);
}

#[test]
fn link_works_after_all_overlapping_cuts_end() {
    let mut model = build_model(build_link(1));
    model.start_fault(0, 0, &FaultKind::CutLink { link: 0, from: None });
    model.start_fault(0, 1, &FaultKind::Partition { nodes: vec![0, 2] });
    model.end_fault(0, 0);
    assert_eq!(exchange_frames(&mut model, &[(0, 0, 0), (500, 1, 0)]), [2500]);
    model.end_fault(10 * SECOND, 1);
    assert_eq!(exchange_frames(&mut model, &[(10_000, 0, 0)]), [12_000]);
}

#[test]
fn overlapping_degradations_combine_and_end_separately() {
    let mut model = build_model(build_link(1));
    let build_fault = |bps, latency_ms| FaultKind::DegradeLink {
        link: 0,
        degradation: LinkDegradation { bps, latency_ms, loss: None },
    };
    model.start_fault(0, 0, &build_fault(Some(400), Some(5000)));
    model.start_fault(0, 1, &build_fault(Some(200), None));
    assert_eq!(exchange_frames(&mut model, &[(0, 0, 0)]), [9000]);
    model.end_fault(10 * SECOND, 0);
    assert_eq!(exchange_frames(&mut model, &[(10_000, 0, 0)]), [15_000]);
    model.end_fault(20 * SECOND, 1);
    assert_eq!(exchange_frames(&mut model, &[(20_000, 0, 0)]), [22_000]);
}

#[test]
fn set_link_applies_valid_settings_only() {
    let mut model = build_model(build_link(1));
    model.set_link(0, Link { bps: 100, ..build_link(1) }).unwrap();
    assert!(model.set_link(0, Link { bps: 0, ..build_link(1) }).unwrap_err().0.contains("bps is 0"));
    assert!(model.set_link(0, build_link(2)).is_err());
    assert_eq!(exchange_frames(&mut model, &[(0, 0, 0)]), [9000]);
}

#[test]
fn seed_determines_arrivals() {
    let scenario = build_scenario(vec![Link { jitter: 0.4, loss: 0.2, ..build_link(1) }]);
    let run_model = |seed| exchange_frames(&mut LinkModel::new(&scenario, seed), &[(0, 0, 0); 10]);
    assert_eq!(run_model(1), run_model(1));
    assert_ne!(run_model(1), run_model(2));
}

#[test]
fn enforced_budget_drops_excess_frames_without_charging_them() {
    let link = Link { budget: Some(Budget { bytes: 256, window_s: 60.0 }), ..Link::new("metered", 0, 1, 9600, 0) };
    let scenario = Scenario { nodes: ["a", "b"].map(Node::new).to_vec(), links: vec![link], ..Scenario::default() };
    let mut model = LinkModel::new(&scenario, 1);
    model.enforce_budgets();
    let drop_reasons = [0, 10, 20, 30, 60]
        .map(|time_s| model.offer_frame(time_s * SECOND, Medium::Link(0), 0, vec![0; 100]).drop_reason);
    assert_eq!(drop_reasons, [None, None, Some(DropReason::ExceedsBudget), Some(DropReason::ExceedsBudget), None]);
    assert_eq!(model.get_counters(0)[0].budget_violations, 2);
}
