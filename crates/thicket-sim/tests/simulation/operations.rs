//! What operators do to a running federation: retention, retirement, re-keying and monitoring.

use thicket_core::{Delivery, Draft, MessageKind, RoomId, ServerId, Storage, TimelineEntry};
use thicket_sim::scenario::{NodeFault, Priority, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::support::*;

const HOUR_S: f64 = 3600.0;

/// Returns each message's sequence number, with `!` if it is out of order, and each gap's range.
fn describe_timeline(simulator: &Simulator, node: usize) -> String {
    let entries = simulator.get_disk(node).contents.get_timeline().iter().map(|entry| match entry {
        TimelineEntry::Message(id, Delivery::InOrder) => id.sequence.to_string(),
        TimelineEntry::Message(id, _) => format!("{}!", id.sequence),
        TimelineEntry::Gap(gap) => format!("{}..{}", gap.start, gap.end),
    });
    entries.collect::<Vec<_>>().join(" ")
}

/// Expires, on each of `nodes`, the text below `end` of the log of its first shown message.
fn expire_text(simulator: &mut Simulator, nodes: std::ops::Range<usize>, end: u32) {
    for node in nodes {
        let TimelineEntry::Message(id, _) = simulator.get_disk(node).contents.get_timeline()[0] else {
            panic!("the timeline of node {node} starts with a gap");
        };
        simulator.call_node(node, |core, _| core.expire_text(id.log, end)).unwrap().unwrap();
    }
}

/// Node 0 of a lossy chain sends sequence numbers 1 to 8, one every 10 minutes. Only the odd ones are for all nodes.
fn build_retention_scenario() -> Scenario {
    let mut scenario = build_chain(4, 1200);
    scenario.links.iter_mut().for_each(|link| link.loss = 0.1);
    for index in 0..8 {
        let room = [ALL_NODES_ROOM, EVEN_NODES_ROOM][index % 2];
        scenario.add_room_message(START_S + 600.0 * index as f64, 0, room, Priority::Normal, "report");
    }
    scenario
}

fn run_with_seeds(scenario: &Scenario, check: impl Fn(&mut Simulator)) {
    for seed in 1..=6 {
        println!("seed {seed}");
        let options = SimulatorOptions { seed, redundancy: 1 + seed as usize % 2, ..build_options() };
        check(&mut Simulator::new(scenario, options).unwrap());
    }
}

#[test]
fn servers_that_return_after_expiry_show_gap_and_continue() {
    for restarts_suppliers in [false, true] {
        let mut scenario = build_retention_scenario();
        scenario.add_cut(START_S + 1100.0, 3.0 * HOUR_S, 1);
        if restarts_suppliers {
            (0..2).for_each(|node| scenario.add_node_fault(START_S + 2.5 * HOUR_S, Some(10.0), node, NodeFault::Kill));
        }
        run_with_seeds(&scenario, |simulator| {
            run_until_second(simulator, START_S + 2.0 * HOUR_S);
            expire_text(simulator, 0..2, 7);
            assert_eq!(describe_timeline(simulator, 0), "7 8");
            run_until_second(simulator, START_S + 6.0 * HOUR_S);
            assert_eq!(describe_timeline(simulator, 2), "1 2 3..7 7 8");
            let timeline = describe_timeline(simulator, 3);
            assert!(["1 2..7 7", "1 3..7 7"].contains(&timeline.as_str()), "{timeline}");
        });
    }
}

#[test]
fn expiry_at_relay_releases_newer_messages_of_stopped_origin() {
    let mut scenario = build_retention_scenario();
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![0, 3];
    scenario.add_node_fault(START_S - 60.0, Some(4.0 * HOUR_S), 3, NodeFault::Kill);
    scenario.add_node_fault(START_S + 3.0 * HOUR_S, None, 0, NodeFault::Kill);
    scenario.add_node_fault(START_S + 3.0 * HOUR_S, Some(10.0), 2, NodeFault::Kill);
    run_with_seeds(&scenario, |simulator| {
        run_until_second(simulator, START_S + 2.0 * HOUR_S);
        expire_text(simulator, 0..3, 7);
        run_until_second(simulator, START_S + 4.0 * HOUR_S + 300.0);
        assert!(describe_timeline(simulator, 3).starts_with("1..7 7"), "{}", describe_timeline(simulator, 3));
    });
}

#[test]
fn messages_that_supplier_has_expired_come_from_another_neighbor() {
    // Node 3 has a fast link to node 1, and a slow one to node 2, which keeps messages for longer.
    let mut scenario = build_network(2000, [(0, 1), (0, 2), (1, 3), (2, 3)]);
    scenario.links[3].bps = 100;
    scenario.add_load(START_S..START_S + 180.0, 60.0, 0..1);
    scenario.add_node_fault(START_S - 60.0, Some(2.0 * HOUR_S), 3, NodeFault::Kill);
    scenario.add_cut(START_S, 2.0 * HOUR_S + 300.0, 3);
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![0, 1, 2, 3];
    run_with_seeds(&scenario, |simulator| {
        run_until_second(simulator, START_S + HOUR_S);
        expire_text(simulator, 0..2, 3);
        run_until_second(simulator, START_S + 2.0 * HOUR_S + 240.0);
        assert_eq!(describe_timeline(simulator, 3), "1..3 3");
        run_until_second(simulator, START_S + 3.0 * HOUR_S);
        assert_eq!(describe_timeline(simulator, 3), "1..3 3 1! 2!");
    });
}

#[test]
fn origin_keeps_expired_message_until_a_neighbor_has_it() {
    let mut scenario = build_chain(2, 1200);
    scenario.add_message(START_S, 0, "sent");
    scenario.add_cut(START_S + 60.0, 2.0 * HOUR_S, 0);
    scenario.add_message(START_S + 120.0, 0, "unsent");
    run_with_seeds(&scenario, |simulator| {
        run_until_second(simulator, START_S + HOUR_S);
        expire_text(simulator, 0..1, 3);
        run_until_second(simulator, START_S + 3.0 * HOUR_S);
        assert_eq!([0, 1].map(|node| describe_timeline(simulator, node)), ["2", "1 2"]);
        expire_text(simulator, 0..1, 3);
        assert_eq!(describe_timeline(simulator, 0), "");
    });
}

#[test]
fn damaged_messages_are_fetched_again_at_origin_and_elsewhere() {
    for node in [0, 2] {
        run_with_seeds(&build_retention_scenario(), |simulator| {
            run_until_second(simulator, START_S + 2.0 * HOUR_S);
            let TimelineEntry::Message(id, _) = simulator.get_disk(node).contents.get_timeline()[0] else {
                panic!("a gap")
            };
            simulator
                .call_node(node, |core, now| {
                    core.get_storage_mut().delete_text(id.log, 3).unwrap();
                    core.report_damage(now, id.log, 1..4);
                })
                .unwrap();
            run_until_second(simulator, START_S + 2.0 * HOUR_S + 300.0);
            let timeline = describe_timeline(simulator, node);
            assert!(["1! 2!", "2! 1!"].iter().any(|end| timeline == format!("3 4 5 6 7 8 1..3 {end}")), "{timeline}");
        });
    }
}

#[test]
fn origin_declares_its_damaged_message_lost_only_if_no_neighbor_has_it() {
    for has_copy in [true, false] {
        let mut scenario = build_network(1200, [(0, 1), (1, 2), (0, 3)]);
        scenario.add_message(START_S, 0, "damaged");
        scenario.add_message(START_S + 1.0, 0, "later");
        let cut_links = if has_copy { &[1][..] } else { &[0, 2] };
        cut_links.iter().for_each(|&link| scenario.add_cut(START_S - 10.0, 600.0, link));
        scenario.add_node_fault(START_S + 200.0, Some(5.0), 0, NodeFault::Kill);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, START_S + 100.0);
        let TimelineEntry::Message(id, _) = simulator.get_disk(0).contents.get_timeline()[0] else { panic!("a gap") };
        let damage_message = |core: &mut thicket_core::Node<_>, now| {
            Storage::delete_text(core.get_storage_mut(), id.log, 2).unwrap();
            core.report_damage(now, id.log, 1..2);
        };
        simulator.call_node(0, damage_message).unwrap();
        run_until_second(&mut simulator, START_S + 1500.0);
        assert_eq!(describe_timeline(&simulator, 2), if has_copy { "1 2" } else { "1..2 2" });
    }
}

#[test]
fn unknown_message_kind_is_relayed_in_order_and_expires_by_its_number() {
    let mut scenario = build_chain(3, 1200);
    scenario.add_message(START_S + 1.0, 0, "text");
    run_with_seeds(&scenario, |simulator| {
        run_until_second(simulator, START_S);
        for kind in [127, 255].map(MessageKind::Extension) {
            let room = RoomId::from_configured_index(EVEN_NODES_ROOM);
            let draft =
                Draft { room, kind, priority: Default::default(), user: "amina".into(), payload: vec![7; 300].into() };
            simulator.call_node(0, |core, now| core.send_message(now, draft).unwrap()).unwrap();
        }
        run_until_second(simulator, START_S + 600.0);
        assert_eq!(describe_timeline(simulator, 2), "1 2 3");
        expire_text(simulator, 2..3, 4);
        assert_eq!(describe_timeline(simulator, 2), "2");
    });
}

#[test]
fn empty_disk_gets_gap_and_unexpired_history() {
    for node in [0, 2] {
        let mut scenario = build_retention_scenario();
        scenario.add_node_fault(START_S + 3.0 * HOUR_S, Some(10.0), node, NodeFault::Wipe);
        run_with_seeds(&scenario, |simulator| {
            run_until_second(simulator, START_S + 2.0 * HOUR_S);
            expire_text(simulator, 0..4, 7);
            run_until_second(simulator, START_S + 6.0 * HOUR_S);
            assert_eq!(describe_timeline(simulator, node), "1..7 7 8");
            assert_eq!(describe_timeline(simulator, 3), "7");
        });
    }
}

#[test]
fn connected_server_shows_no_gap_for_expired_text_of_other_rooms() {
    run_with_seeds(&build_retention_scenario(), |simulator| {
        run_until_second(simulator, 24.0 * HOUR_S);
        expire_text(simulator, 0..4, 9);
        run_until_second(simulator, 26.0 * HOUR_S);
        (0..4).for_each(|node| assert_eq!(describe_timeline(simulator, node), ""));
    });
}

#[test]
fn relay_does_not_skip_old_record_of_room_that_it_never_carried() {
    let mut scenario = build_chain(5, 1200);
    scenario.rooms[EVEN_NODES_ROOM].nodes = vec![0, 4];
    scenario.add_cut(0.0, 10.0 * HOUR_S, 3);
    scenario.add_message(START_S + 60.0, 0, "report");
    run_with_seeds(&scenario, |simulator| {
        run_until_second(simulator, START_S);
        let (room, kind) = (RoomId::from_configured_index(EVEN_NODES_ROOM), MessageKind::Directory);
        let record = Draft { room, kind, priority: Default::default(), user: "".into(), payload: vec![0].into() };
        simulator.call_node(0, |core, now| core.send_message(now, record).unwrap()).unwrap();
        run_until_second(simulator, 8.0 * HOUR_S);
        expire_text(simulator, 0..4, 3);
        run_until_second(simulator, 14.0 * HOUR_S);
        assert_eq!(describe_timeline(simulator, 4), "1..3 1!");
    });
}

/// Node 0 is cut off for a day when sequence numbers 1 and 3 have crossed its link, and the long message 2 has not.
fn build_unfinished_log_scenario() -> Scenario {
    let mut scenario = build_chain(3, 300);
    scenario.add_message(START_S, 0, "first");
    scenario.add_message(START_S + 100.0, 0, &"x".repeat(8000));
    scenario.add_message(START_S + 101.0, 0, "third");
    scenario.add_cut(START_S + 160.0, 24.0 * HOUR_S, 0);
    scenario
}

#[test]
fn held_message_is_not_expired() {
    let scenario = build_unfinished_log_scenario();
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 2.0 * HOUR_S);
    expire_text(&mut simulator, 1..3, 4);
    run_until_second(&mut simulator, 28.0 * HOUR_S);
    assert_eq!(describe_timeline(&simulator, 2), "2 3");
}

#[test]
fn retirement_closes_gap_across_restart_and_late_copy_is_recovered() {
    let mut scenario = build_unfinished_log_scenario();
    scenario.add_node_fault(4.5 * HOUR_S, Some(10.0), 2, NodeFault::Kill);
    run_with_seeds(&scenario, |simulator| {
        run_until_second(simulator, 4.0 * HOUR_S);
        for node in 1..3 {
            assert_eq!(describe_timeline(simulator, node), "1");
            simulator.call_node(node, |core, _| core.retire_server(ServerId(0))).unwrap();
        }
        run_until_second(simulator, 6.0 * HOUR_S);
        for node in 1..3 {
            assert_eq!(describe_timeline(simulator, node), "1 2..3 3");
            assert_eq!(simulator.get_status(node).unwrap().missing_count, 0);
        }
        run_until_second(simulator, 28.0 * HOUR_S);
        (1..3).for_each(|node| assert_eq!(describe_timeline(simulator, node), "1 2..3 3 2!"));
    });
}

#[test]
fn retirement_declares_no_gap_for_messages_that_another_server_holds() {
    let mut scenario = build_retention_scenario();
    scenario.add_cut(START_S + 1100.0, 5.0 * HOUR_S, 1);
    scenario.add_node_fault(2.0 * HOUR_S, None, 0, NodeFault::Kill);
    run_with_seeds(&scenario, |simulator| {
        run_until_second(simulator, 2.5 * HOUR_S);
        for node in 1..4 {
            simulator.call_node(node, |core, _| core.retire_server(ServerId(0))).unwrap();
        }
        run_until_second(simulator, 12.0 * HOUR_S);
        assert_eq!(describe_timeline(simulator, 3), "1 3 5 7");
    });
}

#[test]
fn rekeyed_relay_reaches_neighbors_that_know_either_key() {
    const NEW_KEY: [u8; 32] = [7; 32];
    let mut scenario = build_chain(3, 1200);
    scenario.add_load(START_S..START_S + 60.0, 5.0, 0..3);
    for seed in 1..=6 {
        let options = SimulatorOptions { seed, ..build_options() };
        let simulator = Simulator::with_config_override(&scenario, options, |config| match config.server.0 {
            0 => config.links[0].peer_public_key = thicket_core::derive_public_key(&NEW_KEY),
            1 => config.previous_private_key = Some(std::mem::replace(&mut config.private_key, NEW_KEY)),
            _ => {}
        });
        assert_convergence(simulator.unwrap());
    }
}

#[test]
fn catch_up_estimate_is_within_a_factor_of_two() {
    let mut scenario = build_chain(9, 2000);
    scenario.links[7].bps = 300;
    scenario.add_load(START_S..START_S + 4.0 * HOUR_S, 4.0, 0..8);
    scenario.add_cut(START_S, 2.0 * HOUR_S, 7);
    let mut simulator = start_simulator(&scenario);
    let sampled_s = START_S + 2.0 * HOUR_S + 400.0;
    run_until_second(&mut simulator, sampled_s);
    let estimate_s = simulator.get_status(8).unwrap().catch_up_remaining_s.unwrap();
    for (factor, expected) in [(0.5, true), (2.0, false)] {
        run_until_second(&mut simulator, sampled_s + factor * estimate_s);
        assert_eq!(simulator.get_status(8).unwrap().is_catching_up, expected, "at {factor} x {estimate_s} s");
    }
}
