//! Compares the latency of text with and without a transfer that never pauses.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use thicket_core::{FileState, MAX_FILE_BYTES};
use thicket_sim::scenario::{Budget, HalfDuplex, Modem, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use super::Clients;
use crate::nets::build_fed_net;
use crate::support::*;

const MESSAGE_COUNT: usize = 1000;

/// Node `origin` has the files, and `reader` fetches them. Both write text.
struct Case {
    name: &'static str,
    scenario: Scenario,
    origin: usize,
    reader: usize,
    message_interval_s: f64,
    /// The airtime of the longest frame with a chunk.
    frame_s: f64,
}

/// The median and the 99th percentile of the latency, and the rate of the files.
#[derive(Debug)]
struct Figures {
    median_s: f64,
    p99_s: f64,
    file_bps: f64,
}

impl Case {
    fn from_link(name: &'static str, bps: u32, frame_s: f64, edit_scenario: impl FnOnce(&mut Scenario)) -> Self {
        let mut scenario = build_chain(2, bps);
        edit_scenario(&mut scenario);
        Self { name, scenario, origin: 0, reader: 1, message_interval_s: 20.0, frame_s }
    }

    fn measure_text(&self, seed: u64, has_files: bool) -> Figures {
        let (mut scenario, mut rng) = (self.scenario.clone(), Xoshiro256PlusPlus::seed_from_u64(seed));
        let (mut at_s, mut messages) = (START_S + 100.0, Vec::new());
        for index in 0..MESSAGE_COUNT {
            at_s -= self.message_interval_s * rng.random::<f64>().ln();
            let (sender, receiver) = if rng.random() { (self.origin, self.reader) } else { (self.reader, self.origin) };
            scenario.add_message(at_s, sender, &format!("message {index:07}"));
            messages.push((at_s, receiver));
        }
        let options = SimulatorOptions { seed, ..build_options() };
        let mut clients = Clients::from_simulator(Simulator::new(&scenario, options).unwrap(), START_S - 100.0);
        let mut files = Vec::from_iter((0..60).map(|_| clients.save_file(self.origin, MAX_FILE_BYTES)));
        let events = EventLog::attach_to(&mut clients.simulator);
        run_until_second(&mut clients.simulator, START_S + 90.0);
        // Two requests are open at a time, so the transfer has no pause.
        let mut finished_count = 0;
        while has_files && clients.get_time_s() < at_s {
            files[..2].iter().for_each(|posted| _ = clients.try_request(self.reader, posted));
            clients.advance_time(100.0);
            let file_count = files.len();
            files.retain(|posted| clients.find_status(self.reader, posted).unwrap().state != FileState::Stored);
            finished_count += file_count - files.len();
        }
        let partial_bytes: u32 =
            files.iter().map(|posted| clients.find_status(self.reader, posted).unwrap().received_bytes).sum();
        run_until_second(&mut clients.simulator, at_s + 600.0);
        let mut latencies_s = Vec::from_iter(messages.iter().enumerate().map(|(index, &(sent_s, receiver))| {
            events.find_shown_time_s(receiver, &format!("message {index:07}")).unwrap() - sent_s
        }));
        latencies_s.sort_by(f64::total_cmp);
        Figures {
            median_s: latencies_s[MESSAGE_COUNT / 2],
            p99_s: latencies_s[MESSAGE_COUNT * 99 / 100],
            file_bps: 8.0 * (finished_count * MAX_FILE_BYTES + partial_bytes as usize) as f64 / (at_s - START_S - 90.0),
        }
    }

    /// Returns the mean rise of the 99th percentile, and prints the figures of each seed.
    fn measure_rise_s(&self, seeds: &[u64]) -> f64 {
        let rises_s = seeds.iter().map(|&seed| {
            let [without, with] = [false, true].map(|has_files| self.measure_text(seed, has_files));
            println!(
                "{} seed={seed} median {:.1} to {:.1} s, p99 {:.1} to {:.1} s, frame {:.1} s, files {:.0} bps",
                self.name, without.median_s, with.median_s, without.p99_s, with.p99_s, self.frame_s, with.file_bps
            );
            assert!(with.file_bps > 20.0, "{with:?}");
            with.p99_s - without.p99_s
        });
        rises_s.sum::<f64>() / seeds.len() as f64
    }
}

fn make_half_duplex(scenario: &mut Scenario) {
    for link in &mut scenario.links {
        (link.half_duplex, link.preamble_ms, link.latency_ms, link.loss) =
            (Some(HalfDuplex { turnaround_ms: 900 }), 500, 300, 0.03);
    }
}

fn list_cases() -> Vec<Case> {
    let add_modem = |scenario: &mut Scenario| {
        scenario.nodes[0].modems.push(Modem { name: "satellite".to_owned(), bps: 300, budget: None });
        scenario.links[0].modem = Some("satellite".to_owned());
    };
    let add_budget = |scenario: &mut Scenario| scenario.links[0].budget = Some(Budget { bytes: 1500, window_s: 60.0 });
    vec![
        Case::from_link("100 bps", 100, 8.0, |_| {}),
        Case::from_link("100 bps with 5% loss", 100, 8.0, |scenario| scenario.links[0].loss = 0.05),
        Case::from_link("1,200 bps with 5% loss", 1200, 1.6, |scenario| scenario.links[0].loss = 0.05),
        Case::from_link("shared modem", 300, 3.0, add_modem),
        Case::from_link("half duplex", 300, 7.0, make_half_duplex),
        Case::from_link("budget of 200 bps", 1200, 4.0, add_budget),
        Case { name: "net", scenario: build_fed_net(), origin: 2, reader: 4, message_interval_s: 10.0, frame_s: 2.2 },
    ]
}

#[test]
fn text_p99_on_100_bps_rises_by_at_most_one_frame() {
    for case in &list_cases()[..2] {
        assert_at_most(case.measure_rise_s(&[1, 2, 3]), case.frame_s);
    }
}

#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_text_p99_over_several_radios_rises_by_more_than_one_frame() {
    let mut scenario = build_chain(4, 300);
    make_half_duplex(&mut scenario);
    let case = Case { name: "three radios", scenario, origin: 0, reader: 3, message_interval_s: 20.0, frame_s: 7.0 };
    assert_known_excess(case.measure_rise_s(&[1]), case.frame_s, 35.0);
}

#[test]
#[ignore = "prints the table of docs/performance.md"]
fn print_text_latency_beside_files() {
    for case in list_cases() {
        println!("{}: mean rise {:.1} s", case.name, case.measure_rise_s(&[501, 502, 503]));
    }
}
