//! A correct run that tests modify.

use thicket_sim::checker::{CheckResult, Checker, CheckerOptions, ViolationKind, check_files};
use thicket_sim::history::{
    Delivery, FRAMES_FILE_NAME, FrameEvent, FrameRecord, HISTORY_FILE_NAME, HistoryEvent, HistoryRecord, RecordWriter,
    compute_body_crc32,
};
use thicket_sim::scenario::{
    Action, ActionKind, Fault, FaultKind, Link, Medium, Node, NodeFault, NodeSelector, Priority, Room, Scenario,
};

pub const SECOND: u64 = 1_000_000;
pub const ORIGIN: usize = 0;
pub const MEMBER: usize = 1;
pub const OUTSIDER: usize = 2;
/// The IDs of workload lines 0 and 1, which are also their bodies. The second needs escaping in JSON.
pub const MESSAGE_IDS: &[&str] = &["first", "second \"é\""];

#[derive(Clone, Copy)]
pub enum Event {
    History(HistoryEvent<'static>),
    /// On the link between `ORIGIN` and `MEMBER`.
    Frame(FrameEvent<'static>),
}

pub struct Run {
    pub scenario: Scenario,
    pub redundancy: usize,
    /// Sorted by the time in seconds.
    events: Vec<(u64, Event)>,
}

pub fn build_delivery(node: usize, line: usize) -> Delivery<'static> {
    let (message_id, body_crc32) = (MESSAGE_IDS[line], compute_body_crc32(MESSAGE_IDS[line]));
    Delivery {
        node,
        message_id,
        origin: ORIGIN,
        room: line,
        user: "amina",
        body_crc32,
        recovered: false,
        history: false,
    }
}

impl Run {
    /// `ORIGIN` sends line 0 at 10 s and the urgent line 1 at 20 s, each in its own room. There are no records.
    pub fn new_empty() -> Self {
        let build_action = |line: usize, priority| {
            let kind = ActionKind::Message { room: line, priority, body: MESSAGE_IDS[line].to_owned() };
            Action { at_us: (line as u64 + 1) * 10 * SECOND, node: ORIGIN, user: "amina".to_owned(), kind }
        };
        let scenario = Scenario {
            duration_s: 1e6,
            nodes: ["origin", "member", "outsider"].map(Node::new).to_vec(),
            links: (0..3).map(|a| Link::new(format!("link-{a}"), a, (a + 1) % 3, 800, 1000)).collect(),
            rooms: ["north", "south"].map(|name| Room::new(name.to_owned(), vec![ORIGIN, MEMBER])).to_vec(),
            workload: vec![build_action(0, Priority::Normal), build_action(1, Priority::Urgent)],
            ..Scenario::default()
        };
        Self { scenario, redundancy: 1, events: Vec::new() }
    }

    /// Both lines are acknowledged and shown at `ORIGIN`.
    pub fn new_saved() -> Self {
        Self::new_empty().add_save(0).add_save(1)
    }

    /// Both lines are also shown at `MEMBER`, at 30 s and 32 s.
    pub fn new_delivered() -> Self {
        Self::new_saved().add_transfer(30, 0).add_transfer(32, 1)
    }

    pub fn add_event(mut self, time_s: u64, event: Event) -> Self {
        self.events.insert(self.events.partition_point(|&(other_s, _)| other_s <= time_s), (time_s, event));
        self
    }

    pub fn add_history(self, time_s: u64, event: HistoryEvent<'static>) -> Self {
        self.add_event(time_s, Event::History(event))
    }

    pub fn add_ack(self, time_s: u64, line: usize) -> Self {
        self.add_history(time_s, HistoryEvent::Ack { node: ORIGIN, line, message_id: MESSAGE_IDS[line] })
    }

    pub fn add_delivery(self, time_s: u64, node: usize, line: usize) -> Self {
        self.add_history(time_s, HistoryEvent::Deliver(build_delivery(node, line)))
    }

    pub fn add_save(self, line: usize) -> Self {
        let time_s = self.scenario.workload[line].at_us / SECOND;
        self.add_ack(time_s, line).add_delivery(time_s, ORIGIN, line)
    }

    pub fn add_offer(self, time_s: u64, from: usize, bytes: usize) -> Self {
        self.add_event(
            time_s,
            Event::Frame(FrameEvent::Offer { medium: Medium::Link(0), from, bytes, mode: 0, unasked: &[] }),
        )
    }

    /// Adds the offer and the arrival of a frame with `line`.
    pub fn add_crossing(self, time_s: u64, to: usize, line: usize) -> Self {
        let arrival =
            FrameEvent::Arrive { link: 0, to, messages: &MESSAGE_IDS[line..=line], offered_us: None, is_late: false };
        self.add_offer(time_s - 1, ORIGIN + MEMBER - to, 20).add_event(time_s, Event::Frame(arrival))
    }

    /// Adds a crossing to `MEMBER` and the delivery there.
    pub fn add_transfer(self, time_s: u64, line: usize) -> Self {
        self.add_crossing(time_s, MEMBER, line).add_delivery(time_s, MEMBER, line)
    }

    /// Adds a fault that lasts 10 s. The checker learns its target only from the record.
    pub fn add_fault(mut self, time_s: u64, node: usize, fault: NodeFault) -> Self {
        let (index, kind) = (self.scenario.faults.len(), FaultKind::Node { node: NodeSelector::BusiestRelay, fault });
        self.scenario.faults.push(Fault { at_s: time_s as f64, duration_s: Some(10.0), kind });
        self.add_history(time_s, HistoryEvent::Fault { index, node: Some(node) })
    }

    pub fn add_permanent_kill(self, time_s: u64, node: usize) -> Self {
        let mut run = self.add_fault(time_s, node, NodeFault::Kill);
        run.scenario.faults.last_mut().unwrap().duration_s = None;
        run
    }

    pub fn feed_checker(&self) -> Checker<'_> {
        let mut checker =
            Checker::new(&self.scenario, CheckerOptions { redundancy: self.redundancy, has_frames: true });
        for &(time_s, event) in &self.events {
            match event {
                Event::History(event) => checker.record_history(&HistoryRecord { time_us: time_s * SECOND, event }),
                Event::Frame(event) => checker.record_frame(&FrameRecord { time_us: time_s * SECOND, event }),
            }
        }
        checker
    }

    /// Checks the records in memory and from files, and asserts that the results are equal.
    pub fn check_records(&self) -> CheckResult {
        let directory = tempfile::tempdir().unwrap();
        let [mut history, mut frames] = [HISTORY_FILE_NAME, FRAMES_FILE_NAME]
            .map(|name| RecordWriter::create(&directory.path().join(name), &self.scenario).unwrap());
        for &(time_s, event) in &self.events {
            let time_us = time_s * SECOND;
            match event {
                Event::History(event) => history.write_history(&HistoryRecord { time_us, event }).unwrap(),
                Event::Frame(event) => frames.write_frame(&FrameRecord { time_us, event }).unwrap(),
            }
        }
        history.finish().and(frames.finish()).unwrap();
        let result = self.feed_checker().finish();
        assert_eq!(result, check_files(&self.scenario, directory.path(), self.redundancy).unwrap());
        result
    }

    #[track_caller]
    pub fn assert_violations(&self, expected: &[ViolationKind]) {
        let violations = self.check_records().violations;
        assert_eq!(Vec::from_iter(violations.iter().map(|violation| violation.kind)), expected, "{violations:?}");
    }
}
