//! Kinds of failure that have been reported against other broadcast trees and replicated logs.

use std::sync::Arc;

use thicket_core::{BitClass, Message, MessageId, Storage};
use thicket_sim::scenario::{NodeFault, Priority, Scenario};

use crate::support::*;

const DAY_S: f64 = 86_400.0;

#[test]
fn trees_settle_with_slow_parent_and_fast_alternative() {
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (2, 3), (3, 0)]);
    (scenario.links[0].bps, scenario.links[0].latency_ms, scenario.links[3].latency_ms) = (300, 4000, 50);
    scenario.add_load(START_S..START_S + 7200.0, 5.0, 0..4);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 3600.0);
    let settled_totals = simulator.compute_totals();
    run_until_second(&mut simulator, START_S + 7200.0);
    let totals = simulator.compute_totals();
    assert_eq!(
        [totals.moves, totals.repairs, totals.duplicate_messages],
        [settled_totals.moves, 0, settled_totals.duplicate_messages]
    );
    assert_convergence(simulator);
}

#[test]
fn concurrent_origins_at_cold_start_do_not_split_trees() {
    let mut scenario = build_mesh();
    scenario.add_load(0.0..120.0, 0.5, 0..12);
    assert_at_most(run_scenario(&scenario).0.latency.all.max, 300.0);
}

#[test]
fn converges_after_loss_of_each_frame_in_turn() {
    let mut scenario = build_network(1200, [(0, 1), (1, 2), (2, 0)]);
    scenario.add_cut(100.0, 200.0, 0);
    scenario.add_load(90.0..150.0, 10.0, 0..3);
    let mut reference = start_simulator(&scenario);
    run_until_second(&mut reference, 400.0);
    let counters = reference.get_link_model().list_counters();
    for lost_frame_id in 0..counters.iter().flatten().map(|counters| counters.offered_frames).sum() {
        let mut simulator = start_simulator(&scenario);
        simulator.set_arrival_filter(move |arrival| arrival.frame_id != lost_frame_id);
        assert_convergence(simulator);
    }
}

#[test]
fn restarted_node_fetches_each_missing_message_from_one_supplier() {
    let mut scenario = build_mesh();
    scenario.add_node_fault(START_S, Some(3000.0), 0, NodeFault::Kill);
    scenario.add_load(START_S + 600.0..START_S + 2400.0, 3.0, 1..12);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 3000.0);
    let initial_count = simulator.compute_totals().duplicate_messages;
    simulator.run_to_end(|_| {}).unwrap();
    // A change of parent during catch-up duplicates the frames in flight.
    assert_at_most((simulator.compute_totals().duplicate_messages - initial_count) as f64, 0.1 * 600.0);
    assert_convergence(simulator);
}

#[test]
fn saturated_link_does_not_delay_other_neighbors() {
    let mut scenario = build_network(2000, (1..30).map(|node| (0, node)));
    scenario.links[28].bps = 100;
    scenario.add_load(START_S..START_S + 1200.0, 0.5, 0..20);
    let (result, _) = run_scenario(&scenario);
    assert_eq!(result.replies.busy, 0);
    assert!(result.latency.by_server[29].max > Some(600.0));
    result.latency.by_server[..29].iter().for_each(|summary| assert_at_most(summary.max, 20.0));
}

#[test]
fn protocol_state_and_control_traffic_stay_constant_while_peer_is_down_for_days() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_node_fault(START_S, Some(3.0 * DAY_S), 2, NodeFault::Kill);
    scenario.add_load(START_S..3.0 * DAY_S, 20.0, 0..2);
    let mut simulator = start_simulator(&scenario);
    let [first, second, third] = [1.0, 2.0, 3.0].map(|day| {
        run_until_second(&mut simulator, day * DAY_S);
        let state = simulator.get_disk(1).clone().load_state().unwrap();
        let state_bytes: usize = state.iter().map(|(key, value)| key.len() + value.len()).sum();
        (state_bytes as f64, simulator.compute_totals().sent_bits.get(BitClass::TreeControl) as f64)
    });
    assert_at_most(third.0, 1.2 * first.0);
    assert_at_most(third.1 - second.1, 1.2 * (second.1 - first.1) + 1000.0);
    assert_convergence(simulator);
}

/// Compares the heaps of nodes 0 and 1 of a chain of three, without their disks, after one day of load and after four.
#[track_caller]
fn assert_constant_heap(add_faults: impl FnOnce(&mut Scenario)) {
    let mut scenario = build_chain(3, 1200);
    scenario.add_load(START_S..4.0 * DAY_S, 20.0, 0..2);
    add_faults(&mut scenario);
    let [initial_bytes, final_bytes] = [DAY_S, 4.0 * DAY_S].map(|time_s| {
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, time_s);
        assert!(simulator.get_disk(0).contents.get_timeline().len() as f64 > 0.99 * (time_s - START_S) / 20.0);
        -allocation_counter::measure(|| (0..2).for_each(|node| simulator.stop_node(node))).bytes_current as f64
    });
    // A leak of one byte a message at one node would add 12,960 bytes.
    assert_at_most(final_bytes - initial_bytes, 8000.0);
}

#[test]
fn heap_does_not_grow_with_message_count() {
    assert_constant_heap(|_| {});
}

#[test]
fn heap_does_not_grow_while_peer_is_down_for_days() {
    assert_constant_heap(|scenario| scenario.add_node_fault(START_S + 600.0, None, 2, NodeFault::Kill));
}

#[test]
fn heap_does_not_grow_with_outage_count() {
    assert_constant_heap(|scenario| (1..192).for_each(|index| scenario.add_cut(f64::from(index) * 1800.0, 900.0, 1)));
}

#[test]
fn messages_flow_in_both_directions_after_restart_of_either_end() {
    for node in 0..2 {
        let mut scenario = build_chain(2, 1200);
        scenario.add_load(START_S..START_S + 600.0, 2.0, 0..2);
        scenario.add_node_fault(START_S + 300.0, Some(5.0), node, NodeFault::Kill);
        assert_at_most(run_scenario(&scenario).0.latency.all.max, 90.0);
    }
}

#[test]
fn restored_backup_does_not_fork_log_or_reuse_ids() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_load(START_S..START_S + 5.0, 0.05, 0..1);
    scenario.add_node_fault(START_S + 20.0, Some(1.0), 0, NodeFault::Kill);
    for restore_s in [START_S + 300.0, START_S + 600.0] {
        scenario.add_node_fault(restore_s, Some(1.0), 0, NodeFault::Restore { snapshot_at_s: START_S + 2.0 });
        scenario.add_load(restore_s + 1.0..restore_s + 6.0, 0.05, 0..1);
    }
    let (result, _) = run_scenario(&scenario);
    assert_eq!([result.replies.ack, result.lost_with_origin_disk, result.recovered_out_of_order], [300, 0, 0]);
}

#[test]
fn second_message_under_one_id_arrives_once_and_does_not_block_log() {
    let mut scenario = build_chain(3, 1200);
    for (offset_s, body) in [(0.0, "first"), (100.0, "original"), (200.0, "successor")] {
        scenario.add_message(START_S + offset_s, 0, body);
    }
    scenario.add_node_fault(START_S + 600.0, Some(5.0), 2, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 50.0);
    // An origin never reuses the ID of a text, so the conflict is written to a disk while the request is open.
    // That bypasses forwarding, so the node is a leaf.
    let MessageId { log, sequence } = events.find_shown_id(2).unwrap();
    let first = simulator.get_disk(2).clone().read_messages(log, sequence..sequence + 1, 1).unwrap().remove(0);
    let id = MessageId { log, sequence: sequence + 1 };
    let conflict = Arc::new(Message { id, payload: b"conflict".to_vec().into(), ..Message::clone(&first) });
    simulator.call_node(2, |node, _| assert!(node.get_storage_mut().insert_message(&conflict).unwrap())).unwrap();

    // The control traffic that the restart causes ends within 6 hours.
    let [settled_totals, totals] = [6.0 * 3600.0, DAY_S].map(|offset_s| {
        run_until_second(&mut simulator, START_S + offset_s);
        simulator.compute_totals()
    });
    assert_eq!([totals.duplicate_messages, totals.sent_messages], [1, 6]);
    assert_eq!(totals.sent_bits.get(BitClass::TreeControl), settled_totals.sent_bits.get(BitClass::TreeControl));
    for (node, body) in ["original", "original", "conflict"].into_iter().enumerate() {
        assert_at_most(events.find_shown_time_s(node, body), START_S + 130.0);
        assert_at_most(events.find_shown_time_s(node, "successor"), START_S + 230.0);
        assert_eq!(simulator.get_disk(node).contents.get_timeline().len(), 3);
    }
}

#[test]
fn wiped_node_gets_its_history_back_in_silent_federation() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_load(START_S..START_S + 100.0, 2.0, 0..3);
    scenario.add_node_fault(START_S + 6.0 * 3600.0, Some(1.0), 2, NodeFault::Wipe);
    assert_eq!(run_scenario(&scenario).0.lost_with_origin_disk, 0);
}

#[test]
fn catch_up_passes_through_supplier_that_never_carried_room() {
    let mut scenario = build_network(1200, [(0, 2), (0, 1), (1, 3), (3, 2)]);
    scenario.add_cut(0.0, START_S + 3600.0, 1);
    scenario.add_cut(0.0, START_S + 3600.0, 3);
    scenario.add_fault(START_S, None, thicket_sim::scenario::FaultKind::CutLink { link: 0, from: None });
    scenario.add_room_message(START_S, 0, EVEN_NODES_ROOM, Priority::Normal, "order");
    assert_at_most(run_scenario(&scenario).1.find_shown_time_s(2, "order"), START_S + 4200.0);
}
