//! The promises about frames on a net.

use thicket_sim::checker::{Checker, CheckerOptions, ViolationKind, check_files};
use thicket_sim::history::{FRAMES_FILE_NAME, FrameEvent, FrameRecord, HISTORY_FILE_NAME, RecordWriter};
use thicket_sim::scenario::{Fault, FaultKind, Link, Medium, Net, Node, NodeFault, NodeSelector, Scenario};

/// Station 0 hears stations 1 and 2, and restarts at 100 s.
fn build_scenario() -> Scenario {
    let build_link = |b: usize| Link { net: Some("hf".to_owned()), ..Link::new(format!("0-{b}"), 0, b, 1200, 1000) };
    let kind = FaultKind::Node { node: NodeSelector::Index(0), fault: NodeFault::Kill };
    Scenario {
        nodes: ["a", "b", "c"].map(Node::new).into(),
        links: [1, 2].map(build_link).into(),
        nets: vec![Net::new("hf")],
        faults: vec![Fault { at_s: 100.0, duration_s: Some(5.0), kind }],
        ..Scenario::default()
    }
}

fn build_offer(from: usize, unasked: &'static [&'static str]) -> FrameEvent<'static> {
    FrameEvent::Offer { medium: Medium::Net(0), from, bytes: 200, mode: 0, unasked }
}

fn build_arrival(to: usize) -> FrameEvent<'static> {
    FrameEvent::Arrive { link: to - 1, to, messages: &["m"], offered_us: None, is_late: false }
}

/// Checks `events` at their times in seconds, both in memory and from a file.
fn list_violations(events: &[(u64, FrameEvent)]) -> Vec<ViolationKind> {
    let (scenario, directory) = (build_scenario(), tempfile::tempdir().unwrap());
    let mut checker = Checker::new(&scenario, CheckerOptions { redundancy: 1, has_frames: true });
    let mut writer = RecordWriter::create(&directory.path().join(FRAMES_FILE_NAME), &scenario).unwrap();
    for &(time_s, event) in events {
        let record = FrameRecord { time_us: time_s * 1_000_000, event };
        checker.record_frame(&record);
        writer.write_frame(&record).unwrap();
    }
    writer.finish().unwrap();
    std::fs::write(directory.path().join(HISTORY_FILE_NAME), "").unwrap();
    let result = checker.finish();
    assert_eq!(result, check_files(&scenario, directory.path(), 1).unwrap());
    result.violations.iter().map(|violation| violation.kind).collect()
}

#[test]
fn station_transmits_a_message_unasked_once_in_each_start() {
    let [first, relayed] = [0, 1].map(|from| build_offer(from, &["m"]));
    assert_eq!(list_violations(&[(10, first), (20, relayed), (110, first)]), []);
    assert_eq!(list_violations(&[(10, first), (20, first)]), [ViolationKind::RedundancyExceeded]);
    assert_eq!(list_violations(&[(10, first), (110, first), (120, first)]), [ViolationKind::RedundancyExceeded]);
    // A process that is killed late is still in its first start.
    assert_eq!(list_violations(&[(101, first), (110, first)]), []);
    assert_eq!(list_violations(&[(10, first), (101, first)]), [ViolationKind::RedundancyExceeded]);
}

#[test]
fn one_offer_explains_one_arrival_at_each_station_and_repairs_may_be_overheard() {
    let transmit =
        FrameEvent::Transmit { net: 0, from: 0, bytes: 200, mode: 0, offered_us: 10_000_000, end_us: 12_000_000 };
    let mut events = vec![(10, build_offer(0, &["m"])), (10, transmit), (13, build_arrival(1)), (13, build_arrival(2))];
    events.extend([(20, build_offer(0, &[])), (23, build_arrival(1))]);
    assert_eq!(list_violations(&events), []);
    events.push((24, build_arrival(1)));
    assert_eq!(list_violations(&events), [ViolationKind::ArrivalWithoutOffer]);
}

#[test]
fn line_rate_applies_to_each_station() {
    assert_eq!(list_violations(&[0, 0, 1, 1].map(|from| (10, build_offer(from, &[])))), []);
    assert_eq!(list_violations(&[0, 0, 0].map(|from| (10, build_offer(from, &[])))), [ViolationKind::LineRateExceeded]);
}
