use thicket_sim::checker::ViolationKind::*;
use thicket_sim::history::{Delivery, FrameEvent, HistoryEvent};
use thicket_sim::scenario::{Budget, NodeFault};

use crate::fixture::{Event, MEMBER, MESSAGE_IDS, ORIGIN, OUTSIDER, Run, SECOND, build_delivery};

const SECOND_LINE_BUSY: HistoryEvent = HistoryEvent::Busy { node: ORIGIN, line: 1 };
const SECOND_LINE_ERROR: HistoryEvent = HistoryEvent::Error { node: ORIGIN, line: 1 };

/// Line 0 is delivered, and line 1 has no reply.
fn deliver_first_line() -> Run {
    Run::new_empty().add_save(0).add_transfer(13, 0)
}

#[test]
fn correct_run_has_no_violation() {
    Run::new_delivered().assert_violations(&[]);
    assert!(Run::new_delivered().feed_checker().is_delivery_complete());
}

#[test]
fn each_send_needs_exactly_one_reply_from_its_node() {
    deliver_first_line().assert_violations(&[NoReply]);
    assert!(!deliver_first_line().feed_checker().is_delivery_complete());
    Run::new_delivered().add_ack(40, 1).assert_violations(&[SecondReply]);
    Run::new_delivered()
        .add_history(40, HistoryEvent::Busy { node: MEMBER, line: 1 })
        .assert_violations(&[InvalidRecord]);
    Run::new_delivered()
        .add_history(40, HistoryEvent::Fault { index: 9, node: None })
        .assert_violations(&[InvalidRecord]);
}

#[test]
fn error_needs_fault_of_same_node() {
    let build_run = || deliver_first_line().add_history(20, SECOND_LINE_ERROR);
    build_run().add_fault(22, ORIGIN, NodeFault::Kill).assert_violations(&[]);
    build_run().add_fault(22, MEMBER, NodeFault::Kill).assert_violations(&[ErrorWithoutFault]);
    build_run().add_fault(22, ORIGIN, NodeFault::ClockJump { offset_s: 9.0 }).assert_violations(&[ErrorWithoutFault]);
}

#[test]
fn failed_send_may_be_shown_under_one_id() {
    let run = deliver_first_line()
        .add_fault(20, ORIGIN, NodeFault::Pause)
        .add_transfer(35, 1)
        .add_history(50, SECOND_LINE_ERROR);
    run.assert_violations(&[]);
    let copy = Delivery { message_id: "other", ..build_delivery(ORIGIN, 1) };
    run.add_history(60, HistoryEvent::Deliver(copy)).assert_violations(&[WrongContent]);
}

#[test]
fn missing_delivery_is_caught() {
    let run = Run::new_saved().add_transfer(30, 0);
    run.assert_violations(&[Undelivered]);
    assert!(!run.feed_checker().is_delivery_complete());
    run.add_fault(31, MEMBER, NodeFault::Kill).assert_violations(&[Undelivered]);
}

#[test]
fn permanent_death_of_either_end_excuses_delivery() {
    for node in [ORIGIN, MEMBER] {
        let run = Run::new_saved().add_permanent_kill(21, node);
        run.assert_violations(&[]);
        assert!(run.feed_checker().is_delivery_complete());
    }
}

#[test]
fn message_of_dead_origin_is_due_while_member_has_it() {
    let mut run = Run::new_delivered().add_permanent_kill(40, ORIGIN);
    run.scenario.rooms[0].nodes.push(OUTSIDER);
    run.assert_violations(&[Undelivered]);
}

#[test]
fn changed_content_is_caught() {
    let original = build_delivery(MEMBER, 1);
    for changed in [
        Delivery { body_crc32: 0, ..original },
        Delivery { user: "jean", ..original },
        Delivery { room: 0, ..original },
        Delivery { origin: OUTSIDER, ..original },
    ] {
        let run = deliver_first_line().add_save(1).add_crossing(30, MEMBER, 1);
        run.add_history(30, HistoryEvent::Deliver(changed)).assert_violations(&[WrongContent]);
    }
}

#[test]
fn delivery_or_preview_outside_room_is_caught() {
    let held = HistoryEvent::Held { node: OUTSIDER, message_id: MESSAGE_IDS[0] };
    for event in [HistoryEvent::Deliver(build_delivery(OUTSIDER, 0)), held] {
        Run::new_delivered().add_history(40, event).assert_violations(&[ShownToNonMember, ShownWithoutArrival]);
    }
}

#[test]
fn duplicate_is_caught_even_after_restart() {
    Run::new_delivered()
        .add_fault(40, MEMBER, NodeFault::Kill)
        .add_delivery(60, MEMBER, 1)
        .assert_violations(&[Duplicate]);
}

#[test]
fn reordering_across_rooms_is_caught() {
    Run::new_saved().add_transfer(30, 1).add_transfer(32, 0).assert_violations(&[OutOfOrder]);
}

#[test]
fn order_is_checked_when_deliveries_precede_acks() {
    let build_run =
        || Run::new_empty().add_delivery(10, ORIGIN, 0).add_delivery(20, ORIGIN, 1).add_ack(38, 0).add_ack(39, 1);
    build_run().add_transfer(30, 0).add_transfer(32, 1).assert_violations(&[]);
    build_run().add_transfer(30, 1).add_transfer(32, 0).assert_violations(&[OutOfOrder]);
}

#[test]
fn recovered_mark_needs_disk_loss_at_origin() {
    let recovered = HistoryEvent::Deliver(Delivery { recovered: true, ..build_delivery(MEMBER, 0) });
    let run = Run::new_saved().add_transfer(30, 1).add_crossing(70, MEMBER, 0).add_history(70, recovered);
    run.assert_violations(&[OutOfOrder]);
    let run = run.add_fault(40, ORIGIN, NodeFault::Wipe).add_delivery(60, ORIGIN, 0).add_delivery(60, ORIGIN, 1);
    run.assert_violations(&[]);
    assert_eq!(run.check_records().recovered_out_of_order, 1);
}

#[test]
fn reused_message_id_is_caught() {
    let ack = HistoryEvent::Ack { node: ORIGIN, line: 1, message_id: MESSAGE_IDS[0] };
    deliver_first_line().add_history(20, ack).assert_violations(&[MessageIdReused]);
}

#[test]
fn wiped_node_must_show_its_history_again_in_order() {
    let build_run = || Run::new_delivered().add_fault(40, MEMBER, NodeFault::Wipe);
    build_run().add_transfer(60, 0).add_transfer(62, 1).assert_violations(&[]);
    build_run().add_transfer(60, 1).add_transfer(62, 0).assert_violations(&[OutOfOrder]);
    build_run().add_transfer(60, 1).assert_violations(&[HistoryNotRestored]);
}

#[test]
fn restored_node_shows_again_only_what_its_snapshot_lacks() {
    let build_run = || Run::new_delivered().add_fault(40, MEMBER, NodeFault::Restore { snapshot_at_s: 31.0 });
    build_run().assert_violations(&[HistoryNotRestored]);
    build_run().add_transfer(62, 1).assert_violations(&[]);
    build_run().add_transfer(60, 0).add_transfer(62, 1).assert_violations(&[Duplicate]);
    build_run().add_fault(35, MEMBER, NodeFault::Wipe).add_transfer(62, 1).assert_violations(&[]);
}

#[test]
fn message_is_lost_with_origin_disk_only_if_nobody_has_it() {
    let run = Run::new_saved().add_transfer(30, 0).add_fault(40, ORIGIN, NodeFault::Wipe);
    run.assert_violations(&[HistoryNotRestored]);
    let run = run.add_delivery(60, ORIGIN, 0);
    run.assert_violations(&[]);
    assert_eq!(run.check_records().lost_with_origin_disk, 1);
}

#[test]
fn crossings_in_both_directions_count_against_redundancy() {
    for receiver in [ORIGIN, MEMBER] {
        let mut run = Run::new_delivered().add_crossing(40, receiver, 0);
        run.assert_violations(&[RedundancyExceeded]);
        run.redundancy = 2;
        run.assert_violations(&[]);
        run.add_crossing(900, receiver, 0).assert_violations(&[RedundancyExceeded]);
    }
}

#[test]
fn message_in_flight_at_disk_loss_belongs_to_earlier_count() {
    let build_run = |run: Run| {
        let arrival =
            FrameEvent::Arrive { link: 0, to: MEMBER, messages: &MESSAGE_IDS[1..], offered_us: None, is_late: false };
        let run = run.add_transfer(30, 0).add_offer(39, ORIGIN, 20).add_fault(40, ORIGIN, NodeFault::Wipe);
        let run = run.add_event(41, Event::Frame(arrival)).add_delivery(41, MEMBER, 1);
        let run = run.add_crossing(60, ORIGIN, 0).add_delivery(60, ORIGIN, 0);
        run.add_crossing(62, ORIGIN, 1).add_delivery(62, ORIGIN, 1)
    };
    build_run(Run::new_saved()).assert_violations(&[]);
    build_run(Run::new_saved()).add_crossing(1100, ORIGIN, 1).assert_violations(&[RedundancyExceeded]);
    build_run(Run::new_saved().add_crossing(25, MEMBER, 1)).assert_violations(&[RedundancyExceeded]);
}

#[test]
fn fragments_of_message_add_up_to_its_length_across_restarts_of_receiver() {
    for (fault, last_bytes, violation_count) in
        [(NodeFault::Kill, 100, 0), (NodeFault::Kill, 101, 1), (NodeFault::Wipe, 300, 0)]
    {
        let run = Run::new_delivered().add_fault(100, MEMBER, fault);
        let mut checker = run.feed_checker();
        for (time_s, bytes) in [(50, 200), (200, last_bytes)] {
            let (offered_us, id) = (time_s * SECOND, thicket_core::MessageId::MIN);
            let fragment =
                thicket_sim::checker::Fragment { link: 0, to: MEMBER, offered_us, id, bytes, total_bytes: 300 };
            checker.record_fragment(offered_us + SECOND, fragment);
        }
        let violations = checker.finish().violations;
        assert_eq!(violations.iter().filter(|violation| violation.kind == RedundancyExceeded).count(), violation_count);
    }
}

#[test]
fn crash_excuses_only_frame_that_arrived_just_before_it() {
    let build_run =
        |kill_s| Run::new_delivered().add_fault(kill_s, MEMBER, NodeFault::Kill).add_crossing(60, MEMBER, 1);
    build_run(36).assert_violations(&[]);
    build_run(38).assert_violations(&[RedundancyExceeded]);
}

#[test]
fn delivery_needs_arrival_and_arrival_needs_offer() {
    let late_arrival = deliver_first_line().add_save(1).add_delivery(30, MEMBER, 1).add_crossing(32, MEMBER, 1);
    late_arrival.assert_violations(&[ShownWithoutArrival]);
    let arrival =
        Event::Frame(FrameEvent::Arrive { link: 0, to: ORIGIN, messages: &[], offered_us: None, is_late: false });
    Run::new_delivered().add_event(40, arrival).assert_violations(&[ArrivalWithoutOffer]);
}

#[test]
fn excessive_offers_are_caught() {
    Run::new_delivered().add_offer(40, MEMBER, 241).assert_violations(&[MtuExceeded]);
    let burst = Run::new_delivered().add_offer(40, MEMBER, 240).add_offer(40, MEMBER, 240);
    burst.assert_violations(&[]);
    burst.add_offer(41, MEMBER, 240).assert_violations(&[LineRateExceeded]);
    let mut run = Run::new_delivered();
    run.scenario.links[0].budget = Some(Budget { bytes: 95, window_s: 60.0 });
    run.assert_violations(&[BudgetExceeded]);
}

#[test]
fn busy_needs_active_shedding_and_leaves_no_trace() {
    let build_shedding = |active| HistoryEvent::Shedding { node: ORIGIN, active };
    let build_run = || deliver_first_line().add_history(15, build_shedding(true)).add_history(20, SECOND_LINE_BUSY);
    build_run().assert_violations(&[]);
    build_run().add_history(16, build_shedding(false)).assert_violations(&[BusyBeforeHintsDropped]);
    build_run().add_transfer(30, 1).assert_violations(&[RefusedMessageShown]);
}

#[test]
fn late_frame_excuses_a_resend_only_beyond_its_own_airtime_or_near_a_fault() {
    // 200 bytes take 2 s, and the latency is 1 s.
    let build_run = |run: Run, arrival_s| {
        let (messages, offered_us) = (&MESSAGE_IDS[1..], Some(2000 * SECOND));
        let arrival = FrameEvent::Arrive { link: 0, to: MEMBER, messages, offered_us, is_late: true };
        let run = run.add_transfer(30, 0).add_offer(2000, ORIGIN, 200).add_event(arrival_s, Event::Frame(arrival));
        run.add_transfer(2030, 1)
    };
    build_run(Run::new_saved(), 2003).assert_violations(&[RedundancyExceeded]);
    build_run(Run::new_saved(), 2005).assert_violations(&[]);
    build_run(Run::new_saved().add_fault(100, MEMBER, NodeFault::Pause), 2003).assert_violations(&[RedundancyExceeded]);
    build_run(Run::new_saved().add_fault(1980, MEMBER, NodeFault::Pause), 2003).assert_violations(&[]);
}

#[test]
fn late_frame_with_unknown_offer_has_airtime_of_empty_frame() {
    // The overhead takes 2 s, and the latency is 1 s.
    let build_run = |arrival_s| {
        let (messages, offered_us) = (&MESSAGE_IDS[1..], Some(2000 * SECOND));
        let arrival = FrameEvent::Arrive { link: 0, to: MEMBER, messages, offered_us, is_late: true };
        let mut run = Run::new_saved().add_transfer(30, 0).add_offer(1990, ORIGIN, 20);
        run.scenario.links[0].frame_overhead_bytes = 200;
        run.add_event(arrival_s, Event::Frame(arrival)).add_transfer(2030, 1)
    };
    build_run(2002).assert_violations(&[RedundancyExceeded]);
    build_run(2005).assert_violations(&[]);
}

#[test]
fn outage_that_outlasts_the_run_excuses_delivery() {
    let mut run = Run::new_saved().add_fault(21, MEMBER, NodeFault::Kill);
    run.assert_violations(&[Undelivered]);
    run.scenario.faults[0].duration_s = Some(2e6);
    run.assert_violations(&[]);
}
