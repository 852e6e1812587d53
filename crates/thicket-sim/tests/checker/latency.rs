use thicket_sim::checker::ViolationKind;
use thicket_sim::history::{Delivery, HistoryEvent, HistoryRecord};
use thicket_sim::scenario::{Action, NodeFault};

use crate::fixture::{MEMBER, MESSAGE_IDS, ORIGIN, Run, SECOND, build_delivery};

#[test]
fn latency_runs_from_send_to_delivery_at_other_members() {
    let held = HistoryEvent::Held { node: MEMBER, message_id: MESSAGE_IDS[1] };
    let latency = Run::new_delivered().add_history(31, held).check_records().latency;
    assert_eq!((latency.all.count, latency.all.p50, latency.all.p99), (2, Some(12.0), Some(20.0)));
    assert_eq!((latency.urgent.max, latency.urgent_or_held.max), (Some(12.0), Some(11.0)));
    assert_eq!((latency.worst_server.as_deref(), latency.worst_server_p99_s), (Some("member"), Some(20.0)));
}

#[test]
fn undelivered_pair_counts_as_infinite() {
    let latency = Run::new_saved().add_transfer(30, 0).check_records().latency;
    assert_eq!((latency.all.count, latency.all.p50, latency.all.p99), (2, Some(20.0), None));
}

#[test]
fn pair_sent_near_outage_is_not_bystander() {
    // The outage starts 125 s after line 0 and 115 s after line 1.
    let run = Run::new_saved().add_transfer(30, 0).add_fault(135, MEMBER, NodeFault::Pause).add_transfer(152, 1);
    let latency = run.check_records().latency;
    assert_eq!((latency.bystander.count, latency.bystander.max), (1, Some(20.0)));
    assert_eq!((latency.nodes_with_outages, latency.longest_catch_up_s), (1, Some(7.0)));
}

#[test]
fn long_run_keeps_every_latency_and_still_detects_old_duplicate() {
    const MESSAGE_COUNT: u64 = 120_000;
    let mut run = Run::new_empty();
    let template = run.scenario.workload[0].clone();
    run.scenario.workload =
        (0..MESSAGE_COUNT).map(|index| Action { at_us: index * 3 * SECOND, ..template.clone() }).collect();
    let mut checker = run.feed_checker();
    let build_event = |node, message_id| HistoryEvent::Deliver(Delivery { message_id, ..build_delivery(node, 0) });
    let message_ids: Vec<_> = (0..MESSAGE_COUNT).map(|index| index.to_string()).collect();
    for (line, message_id) in message_ids.iter().enumerate() {
        let time_us = run.scenario.workload[line].at_us;
        checker.record_history(&HistoryRecord { time_us, event: HistoryEvent::Ack { node: ORIGIN, line, message_id } });
        checker.record_history(&HistoryRecord { time_us, event: build_event(ORIGIN, message_id) });
        checker
            .record_history(&HistoryRecord { time_us: time_us + 2 * SECOND, event: build_event(MEMBER, message_id) });
    }
    checker.record_history(&HistoryRecord { time_us: MESSAGE_COUNT * 3 * SECOND, event: build_event(MEMBER, "0") });
    let result = checker.finish();
    assert_eq!((result.latency.all.count, result.latency.all.max), (MESSAGE_COUNT, Some(2.0)));
    assert_eq!((result.violations[0].kind, result.violations[0].count), (ViolationKind::Duplicate, 1));
}
