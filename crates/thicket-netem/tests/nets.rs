//! Each rule for nets in `docs/development/scenarios.md`.

use thicket_netem::link_model::{Arrival, ChannelAccess, DropReason, LinkModel, Output, Transmission};
use thicket_netem::scenario::{
    Budget, Fade, Fault, FaultKind, HalfDuplex, Link, LinkDegradation, Medium, Mode, Net, Node, Scenario,
};

const NET: Medium = Medium::Net(0);
const MESH: [(usize, usize); 3] = [(0, 1), (1, 2), (0, 2)];
/// Stations 0 and 2 are hidden from each other.
const CHAIN: [(usize, usize); 2] = [(0, 1), (1, 2)];

/// A datagram of 100 bytes takes 1 s after a preamble of 0.5 s, and arrives 2 s later. Persistence is 1.
fn build_scenario(pairs: &[(usize, usize)]) -> Scenario {
    let build_link = |&(a, b)| Link {
        net: Some("north".to_owned()),
        frame_overhead_bytes: 0,
        preamble_ms: 500,
        ..Link::new(format!("{a}-{b}"), a, b, 800, 2000)
    };
    Scenario {
        nodes: (0..4).map(|index| Node::new(format!("n{index}"))).collect(),
        links: pairs.iter().map(build_link).collect(),
        nets: vec![Net { persistence: 1.0, ..Net::new("north") }],
        ..Scenario::default()
    }
}

struct Run {
    model: LinkModel,
    transmissions: Vec<Transmission>,
    arrivals: Vec<Arrival>,
}

impl Run {
    fn new(scenario: &Scenario) -> Self {
        scenario.validate().unwrap();
        Self { model: LinkModel::new(scenario, 1), transmissions: Vec::new(), arrivals: Vec::new() }
    }

    fn advance_time(&mut self, time_us: u64) -> &mut Self {
        while let Some(output) = self.model.poll_output(time_us) {
            match output {
                Output::Arrival(arrival) => self.arrivals.push(arrival),
                Output::Transmission(transmission) => self.transmissions.push(transmission),
                Output::Modem(report) => panic!("no link has dial, but got {report:?}"),
            }
        }
        self
    }

    /// Offers 100 bytes at each (time in milliseconds, sender), and runs to the end.
    fn run_offers(mut self, offers: impl IntoIterator<Item = (u64, usize)>) -> Self {
        for (time_ms, from) in offers {
            self.advance_time(time_ms * 1000).model.offer_frame(time_ms * 1000, NET, from, vec![0; 100]);
        }
        self.advance_time(u64::MAX);
        self
    }

    /// Returns (sender, start, end) in milliseconds.
    fn list_airtimes(&self) -> Vec<(usize, u64, u64)> {
        self.transmissions.iter().map(|frame| (frame.from, frame.start_us / 1000, frame.end_us / 1000)).collect()
    }

    /// Returns (sender, receiver, time in milliseconds), sorted.
    fn list_arrivals(&self) -> Vec<(usize, usize, u64)> {
        let mut arrivals: Vec<_> =
            self.arrivals.iter().map(|frame| (frame.from, frame.to, frame.time_us / 1000)).collect();
        arrivals.sort_unstable();
        arrivals
    }
}

fn run_offers<const COUNT: usize>(pairs: &[(usize, usize)], offers: [(u64, usize); COUNT]) -> Run {
    Run::new(&build_scenario(pairs)).run_offers(offers)
}

#[test]
fn one_transmission_reaches_every_station_that_hears_the_sender() {
    let run = run_offers(&[(0, 1), (0, 2), (2, 3)], [(0, 0)]);
    assert_eq!(run.list_airtimes(), [(0, 0, 1500)]);
    assert_eq!(run.list_arrivals(), [(0, 1, 3500), (0, 2, 3500)]);
    assert_eq!(run.model.get_offered_wire_bytes(0), 100);
}

#[test]
fn buffered_frames_share_one_preamble() {
    let run = run_offers(&MESH, [(0, 0), (0, 0), (2400, 0), (3600, 0)]);
    assert_eq!(run.list_airtimes(), [(0, 0, 1500), (0, 1500, 2500), (0, 2500, 3500), (0, 3600, 5100)]);
    assert_eq!(run.model.get_net_counters(0).busy_us, 5_000_000);
}

#[test]
fn modem_waits_for_the_end_of_a_carrier() {
    let run = run_offers(&MESH, [(0, 0), (0, 0), (200, 1)]);
    assert_eq!(run.list_airtimes(), [(0, 0, 1500), (0, 1500, 2500), (1, 2500, 4000)]);
    assert_eq!(run.arrivals.len(), 6);
}

#[test]
fn stations_that_start_within_the_detection_time_collide() {
    let run = run_offers(&MESH, [(0, 0), (199, 1)]);
    assert_eq!(run.list_airtimes(), [(0, 0, 1500), (1, 199, 1699)]);
    assert_eq!(run.list_arrivals(), []);
    assert_eq!(run.model.get_counters(0).map(|counters| counters.collided_frames), [1, 1]);
    assert_eq!(run.model.get_net_counters(0).busy_us, 1_699_000);
}

#[test]
fn hidden_stations_collide_only_where_both_are_heard() {
    let run = run_offers(&[(0, 1), (1, 2), (2, 3)], [(0, 0), (1499, 2)]);
    assert_eq!(run.list_arrivals(), [(2, 3, 4999)], "an overlap with the preamble loses the frame");
    assert_eq!(run_offers(&CHAIN, [(0, 0), (1500, 2)]).list_arrivals(), [(0, 1, 3500), (2, 1, 5000)]);
}

#[test]
fn collision_loses_only_the_frames_that_it_overlaps() {
    let run = run_offers(&CHAIN, [(0, 0), (0, 0), (0, 0), (0, 0), (1600, 2)]);
    assert_eq!(run.list_arrivals(), [(0, 1, 3500), (0, 1, 6500)]);
}

#[test]
fn cut_link_neither_interferes_nor_carries_a_carrier() {
    let mut run = Run::new(&build_scenario(&CHAIN));
    run.model.start_fault(0, 0, &FaultKind::CutLink { link: 1, from: Some(2) });
    assert_eq!(run.run_offers([(0, 0), (0, 2)]).list_arrivals(), [(0, 1, 3500)]);

    let mut run = Run::new(&build_scenario(&CHAIN));
    run.model.offer_frame(0, NET, 0, vec![0; 100]);
    run.advance_time(300_000).model.offer_frame(300_000, NET, 1, vec![0; 100]);
    run.advance_time(700_000).model.start_fault(700_000, 0, &FaultKind::CutLink { link: 0, from: None });
    assert_eq!(run.run_offers([]).list_airtimes(), [(0, 0, 1500), (1, 700, 2200)]);
}

#[test]
fn fading_link_interferes_but_carries_no_carrier() {
    let mut scenario = build_scenario(&MESH);
    scenario.links[1].fade = Some(Fade { mean_interval_s: 0.001, mean_duration_s: 1e6 });
    scenario.links.pop();
    assert_eq!(Run::new(&scenario).run_offers([(1000, 0), (1000, 2)]).list_arrivals(), []);
    let run = Run::new(&scenario).run_offers([(1000, 2), (1500, 1)]);
    assert_eq!(run.list_airtimes(), [(2, 1000, 2500), (1, 1500, 3000)]);
}

#[test]
fn receivers_lose_and_delay_a_frame_independently() {
    let mut scenario = build_scenario(&MESH);
    scenario.links.iter_mut().for_each(|link| (link.loss, link.jitter) = (0.5, 0.4));
    let run = Run::new(&scenario).run_offers((0..2000).map(|index| (index * 10_000, 0)));
    let pairs = run.arrivals.windows(2).filter(|pair| pair[0].frame_id == pair[1].frame_id);
    assert!((430..570).contains(&pairs.clone().count()));
    assert!(pairs.filter(|pair| pair[0].time_us == pair[1].time_us).count() < 3);
}

#[test]
fn persistence_delays_by_whole_slots_until_a_restart_restores_it() {
    let mut run = Run::new(&build_scenario(&MESH));
    run.model.set_channel_access(0, 0, ChannelAccess { persistence: 0.25, slot_ms: 100 });
    let mut run = run.run_offers((0..2000).map(|index| (index * 20_000, 0)));
    let waits_us: Vec<_> = run.transmissions.drain(..).map(|frame| frame.start_us - frame.offered_us).collect();
    assert!(waits_us.iter().all(|wait_us| wait_us % 100_000 == 0));
    assert!((270_000..330_000).contains(&(waits_us.iter().sum::<u64>() / 2000)), "the mean is 3 slots");

    run.model.reset_channel_access(0);
    let run = run.run_offers((2000..2020).map(|index| (index * 20_000, 0)));
    assert!(run.transmissions.iter().all(|frame| frame.start_us == frame.offered_us));
}

#[test]
fn buffer_line_rate_and_budget_apply_to_each_station() {
    let mut scenario = build_scenario(&MESH);
    let budget = Some(Budget { bytes: 300, window_s: 60.0 });
    scenario.links.iter_mut().for_each(|link| (link.buffer_bytes, link.budget) = (200, budget));
    let mut model = LinkModel::new(&scenario, 1);
    let outcomes = [0, 0, 0, 0, 0, 1].map(|from| model.offer_frame(0, NET, from, vec![0; 100]));
    let overflows = outcomes.map(|outcome| outcome.drop_reason == Some(DropReason::BufferOverflow));
    assert_eq!(overflows, [false, false, true, true, true, false]);
    assert_eq!(outcomes.map(|outcome| outcome.violations.exceeds_budget), [false, false, false, true, true, false]);
    assert_eq!(outcomes.map(|outcome| outcome.violations.exceeds_line_rate), [false, false, false, false, true, false]);
}

#[test]
fn invalid_nets_are_rejected_by_name() {
    type Edit = fn(&mut Scenario);
    let get_error = |edit: Edit| {
        let mut scenario = build_scenario(&MESH);
        edit(&mut scenario);
        scenario.validate().unwrap_err().0
    };
    let cases: [(Edit, &str); 7] = [
        (|scenario| scenario.links[1].bps = 300, r#"bps of link "1-2" is 300, but link "0-1" of the same net has 800"#),
        (|scenario| scenario.links[1].net = Some("south".to_owned()), r#"links[1]: net is "south""#),
        (
            |scenario| scenario.links[1].half_duplex = Some(HalfDuplex { turnaround_ms: 1 }),
            "cannot have modem or half_duplex",
        ),
        (|scenario| scenario.links[1].b = 0, "has the same ends"),
        (|scenario| scenario.nets[0].persistence = 0.0, "nets[0]: persistence is 0"),
        (|scenario| scenario.nets.push(Net::new("south")), "which no link has as its net"),
        (
            |scenario| {
                let degradation = LinkDegradation { bps: Some(75), ..LinkDegradation::default() };
                let kind = FaultKind::DegradeLink { link: 0, degradation };
                scenario.faults.push(Fault { at_s: 0.0, duration_s: None, kind });
            },
            "cannot change the rate of net",
        ),
    ];
    for (edit, expected) in cases {
        assert!(get_error(edit).contains(expected), "{}", get_error(edit));
    }
}

/// Mode 1 has twice the rate and the MTU, a preamble of 0.25 s, and loses half of all frames at 10 dB.
fn build_mode_scenario(mode_detection: bool) -> Scenario {
    let mut scenario = build_scenario(&MESH);
    let build_mode = |factor: u32| Mode {
        name: format!("x{factor}"),
        bps: 800 * factor,
        block_bytes: 1,
        mtu_bytes: 240 * factor,
        preamble_ms: 500 / factor,
        snr_db: 10.0 * f64::from(factor - 1),
        slope_db: 0.5,
    };
    (scenario.nets[0].modes, scenario.nets[0].mode_detection) = ([1, 2].map(build_mode).into(), mode_detection);
    scenario
}

#[test]
fn frame_has_airtime_of_its_mode_and_needs_that_mode_at_receiver_without_detection() {
    for mode_detection in [true, false] {
        let mut run = Run::new(&build_mode_scenario(mode_detection));
        run.model.offer_frame(0, NET, 0, vec![0; 100]);
        [0, 1].into_iter().for_each(|node| run.model.set_mode(0, 0, node, 1));
        let run = run.run_offers([(0, 0)]);
        assert_eq!(run.list_airtimes(), [(0, 0, 1500), (0, 1500, 2250)]);
        let all = [(0, 1, 3500), (0, 1, 4250), (0, 2, 3500), (0, 2, 4250)];
        assert_eq!(run.list_arrivals(), if mode_detection { &all[..] } else { &all[1..3] });
    }
}

#[test]
fn success_follows_interpolated_snr() {
    let mut scenario = build_mode_scenario(true);
    scenario.links[0].snr_db = vec![(0.0, 20.0), (2000.0, 0.0)];
    scenario.links[2].snr_db = vec![(0.0, 10.0)];
    let mut run = Run::new(&scenario);
    run.model.set_mode(0, 0, 0, 1);
    let arrivals = run.run_offers((0..3000).map(|index| (1000 * index, 0))).list_arrivals();
    let count_arrivals = |to| arrivals.iter().filter(|arrival| arrival.1 == to).count();
    assert!((980..1020).contains(&count_arrivals(1)) && (1400..1600).contains(&count_arrivals(2)));
}

#[test]
fn line_rate_counts_airtime_and_mtu_is_that_of_mode() {
    let mut model = Run::new(&build_mode_scenario(true)).model;
    let mut offer_frame = |time_ms: u64, mode, byte_count| {
        model.set_mode(time_ms * 1000, 0, 0, mode);
        let violations = model.offer_frame(time_ms * 1000, NET, 0, vec![0; byte_count]).violations;
        (violations.exceeds_mtu, violations.exceeds_line_rate)
    };
    assert!((0..20).all(|index| offer_frame(2400 * index, 1, 480) == (false, false)));
    assert_eq!(offer_frame(45_600, 0, 240), (false, false));
    assert_eq!(offer_frame(45_600, 1, 10), (false, true));
    assert_eq!(offer_frame(90_000, 0, 241), (true, false));
}

#[test]
fn invalid_modes_and_ratios_are_refused() {
    let assert_refused = |change_scenario: fn(&mut Scenario), expected: &str| {
        let mut scenario = build_mode_scenario(true);
        change_scenario(&mut scenario);
        let error = scenario.validate().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    };
    assert_refused(|scenario| drop(scenario.nets[0].modes.remove(0)), "expected the bps, block_bytes, mtu_bytes");
    assert_refused(|scenario| scenario.nets[0].modes[1].bps = 800, "expected bps above 800");
    assert_refused(|scenario| scenario.nets[0].modes[1].block_bytes = 0, "from 1 to 65535");
    assert_refused(|scenario| scenario.nets[0].modes[1].slope_db = 0.0, "slope_db above 0");
    assert_refused(|scenario| scenario.links[0].snr_db = vec![(5.0, 1.0), (4.0, 1.0)], "snr_db[1] is [4, 1]");
}
