//! Kinds of failure that have been reported against other federated and low-bandwidth messengers.

use std::cell::RefCell;

use thicket_core::Event;
use thicket_sim::generator::{GeneratorOptions, Preset, generate_scenario};
use thicket_sim::link_model::Arrival;
use thicket_sim::scenario::{ActionKind, FaultKind, NodeFault, PresenceStatus, Priority, convert_seconds_to_us};

use crate::support::*;

#[test]
fn loss_of_any_last_fragment_or_acknowledgement_is_repaired_without_further_traffic() {
    for body_bytes in [20, 600] {
        let mut scenario = build_chain(2, 1200);
        scenario.add_message(START_S, 0, &"x".repeat(body_bytes));
        for lost_index in 1..=6 {
            let mut simulator = start_simulator(&scenario);
            let mut frame_count = 0;
            simulator.set_arrival_filter(move |arrival| {
                frame_count += usize::from(arrival.offered_us >= convert_seconds_to_us(START_S));
                frame_count != lost_index
            });
            assert_at_most(assert_convergence(simulator).latency.all.max, 30.0);
        }
    }
}

#[test]
fn healed_link_is_found_promptly_after_cut_of_hours_or_days() {
    for cut_s in [7200.0, 2.0 * 86_400.0] {
        let mut scenario = build_chain(2, 300);
        scenario.add_cut(START_S, cut_s, 0);
        scenario.add_message(START_S + 600.0, 0, "order");
        // A minute to find the link, and a minute for the handshake and the trees.
        assert_at_most(run_scenario(&scenario).1.find_shown_time_s(1, "order"), START_S + cut_s + 120.0);
    }
}

#[test]
fn idle_federation_uses_at_most_2_percent_of_any_link_and_has_no_synchronized_bursts() {
    for node_count in [30, 300] {
        let options = GeneratorOptions { preset: Preset::Idle, node_count: Some(node_count), ..Default::default() };
        let scenario = generate_scenario(&options).unwrap();
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, 3600.0);
        let (initial_sample, mut previous_count) = (simulator.sample_airtime(), simulator.compute_totals().sent_frames);
        let count_frames = |minute: u32| {
            run_until_second(&mut simulator, 3600.0 + 60.0 * f64::from(minute));
            let frame_count = simulator.compute_totals().sent_frames;
            frame_count - std::mem::replace(&mut previous_count, frame_count)
        };
        let frames_by_minute: Vec<_> = (1..=60).map(count_frames).collect();
        let mean_frames = frames_by_minute.iter().sum::<u64>() as f64 / 60.0;
        // Independent exchanges of about three frames have a variance of three to four times the mean.
        let variance = frames_by_minute.iter().map(|&count| (count as f64 - mean_frames).powi(2)).sum::<f64>() / 60.0;
        assert_at_most(variance, 5.0 * mean_frames);
        let max_frames = frames_by_minute.into_iter().max().unwrap() as f64;
        assert_at_most(max_frames, mean_frames + 7.0 * mean_frames.sqrt());
        let sample = simulator.sample_airtime().subtract_sample(&initial_sample);
        assert_at_most(sample.find_busiest_transmitter(&scenario).unwrap().amount, 0.02);
    }
}

#[test]
fn presence_changes_of_12000_users_do_not_delay_order() {
    let mut scenario = build_chain(4, 300);
    for user in 0..12_000 {
        let kind = ActionKind::Presence { status: PresenceStatus::Online };
        scenario.add_action(START_S + user as f64 * 0.005, user % 4, &format!("user{user}"), kind);
    }
    scenario.add_message(START_S + 30.0, 0, "order");
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 25.0);
}

#[test]
fn backlogs_on_both_sides_of_healed_cut_arrive_in_order_with_live_traffic() {
    let mut scenario = build_chain(4, 1200);
    scenario.add_cut(START_S, 4000.0, 1);
    scenario.add_load(START_S..START_S + 4600.0, 2.0, 0..4);
    scenario.add_room_message(START_S + 4130.0, 0, ALL_NODES_ROOM, Priority::Urgent, "live order");
    let (result, events) = run_scenario(&scenario);
    assert_eq!(result.replies.busy, 0);
    assert_at_most(
        events.find_held_time_s(3, "live order").or(events.find_shown_time_s(3, "live order")),
        START_S + 4160.0,
    );
}

#[test]
fn overload_of_100_bps_link_from_2_kbps_links_loses_no_saved_message() {
    let mut scenario = build_network(2000, [(0, 3), (1, 3), (2, 3), (3, 4)]);
    scenario.links[3].bps = 100;
    scenario.add_load(START_S..START_S + 1800.0, 0.25, 0..3);
    assert!(run_scenario(&scenario).0.replies.ack > 500);
}

#[test]
fn replayed_datagrams_have_no_effect_before_or_after_restart() {
    let mut scenario = build_chain(2, 1200);
    scenario.add_load(START_S..START_S + 9000.0, 20.0, 0..2);
    scenario.add_node_fault(START_S + 4000.0, Some(1.0), 1, NodeFault::Kill);
    let captured = RefCell::new(Vec::new());
    let mut simulator = start_simulator(&scenario);
    simulator.set_arrival_filter(|arrival| {
        captured.borrow_mut().push(Arrival { is_duplicate: true, ..arrival.clone() });
        true
    });
    for replay_s in [START_S + 2040.0, START_S + 8000.0] {
        run_until_second(&mut simulator, replay_s);
        let session_count = simulator.compute_totals().established_sessions;
        captured.borrow().iter().for_each(|arrival| simulator.deliver_datagram(arrival).unwrap());
        run_until_second(&mut simulator, replay_s + 600.0);
        assert_eq!(simulator.compute_totals().established_sessions, session_count);
    }
    assert_convergence(simulator);
}

#[test]
fn loss_of_only_acknowledgements_causes_no_resend_and_no_false_status() {
    for cut_s in [20.0, 900.0] {
        let mut scenario = build_chain(2, 1200);
        scenario.add_fault(START_S, Some(cut_s), FaultKind::CutLink { link: 0, from: Some(1) });
        scenario.add_message(START_S, 0, "order");
        let (result, events) = run_scenario(&scenario);
        assert_eq!(result.frames.unwrap().crossings, 1);
        assert!(events.find_time_s(0, |event| matches!(event, Event::Forwarded(_))).is_some());
    }
}

#[test]
fn saturated_reverse_direction_does_not_starve_acknowledgements() {
    let mut scenario = build_chain(2, 300);
    scenario.add_load(START_S..START_S + 900.0, 0.3, 1..2);
    scenario.add_load(START_S..START_S + 900.0, 10.0, 0..1);
    let mut simulator = start_simulator(&scenario);
    simulator.run_to_end(|_| {}).unwrap();
    let totals = simulator.compute_totals();
    assert_eq!([totals.resent_messages, totals.repairs], [0, 0]);
    assert_at_most(assert_convergence(simulator).latency.by_server[1].max, 10.0);
}

#[test]
fn order_holds_after_boot_in_1970_and_backward_clock_steps() {
    let mut scenario = build_loaded_mesh();
    (0..2)
        .for_each(|_| scenario.add_node_fault(0.0, Some(START_S + 600.0), 0, NodeFault::ClockJump { offset_s: -1e9 }));
    for (node, offset_s) in [(1, -3600.0), (2, -61.0), (3, 1e9)] {
        scenario.add_node_fault(START_S + 300.0, Some(600.0), node, NodeFault::ClockJump { offset_s });
    }
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 60.0);
}

#[test]
fn urgent_message_overtakes_long_queue() {
    let mut scenario = build_chain(3, 2000);
    scenario.links[1].bps = 100;
    (0..100).for_each(|index| scenario.add_message(START_S, 0, &format!("routine report {index}")));
    scenario.add_room_message(START_S + 30.0, 1, ALL_NODES_ROOM, Priority::Urgent, "evacuate");
    let (result, events) = run_scenario(&scenario);
    assert!(result.latency.all.max > Some(150.0));
    assert_at_most(events.find_shown_time_s(2, "evacuate"), START_S + 60.0);
}

#[test]
fn long_message_does_not_block_other_origins() {
    let mut scenario = build_chain(3, 300);
    scenario.add_message(START_S, 1, &"x".repeat(8192));
    scenario.add_message(START_S + 10.0, 0, "order");
    assert_at_most(run_scenario(&scenario).1.find_shown_time_s(2, "order"), START_S + 40.0);
}

#[test]
fn long_message_resumes_across_cuts_that_end_sessions() {
    let mut scenario = build_chain(2, 100);
    scenario.add_message(START_S, 0, &"x".repeat(8192));
    // The message needs more than 650 s of airtime, and the link works for 500 s at a time.
    (0..20).for_each(|index| scenario.add_cut(START_S + 100.0 + 1500.0 * f64::from(index), 1000.0, 0));
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 6.0 * 1500.0);
}

#[test]
fn catch_up_progresses_on_link_that_flaps_every_minute() {
    let mut scenario = build_chain(2, 300);
    scenario.add_cut(START_S, 1200.0, 0);
    scenario.add_load(START_S..START_S + 1200.0, 2.0, 0..1);
    (0..100).for_each(|index| scenario.add_cut(START_S + 1260.0 + 120.0 * f64::from(index), 60.0, 0));
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 6000.0);
}
