//! Budgets with long windows: they are spent when needed, and hold across crashes and lost disks.

use thicket_core::LinkState;
use thicket_sim::scenario::{Budget, Modem, NodeFault, Priority, Scenario};
use thicket_sim::simulator::Simulator;

use crate::support::*;

const DAY_S: f64 = 86_400.0;
const BUDGET: Budget = Budget { bytes: 100_000, window_s: DAY_S };

/// Node 0 has `peer_count` satellite links. The budget is that of the link if there is one, or else of its modem.
fn build_metered_star(peer_count: usize) -> Scenario {
    let mut scenario = build_network(2000, (1..=peer_count).map(|peer| (0, peer)));
    scenario.links.iter_mut().for_each(|link| link.frame_overhead_bytes = 28);
    if peer_count == 1 {
        scenario.links[0].budget = Some(BUDGET);
    } else {
        scenario.nodes[0].modems.push(Modem { name: "satellite".to_owned(), bps: 2000, budget: Some(BUDGET) });
        scenario.links.iter_mut().for_each(|link| link.modem = Some("satellite".to_owned()));
    }
    scenario
}

/// Adds messages of node 0 with `byte_count` bytes in all, too quickly for admission to refuse any.
fn add_reports(scenario: &mut Scenario, at_s: f64, byte_count: usize) {
    (0..byte_count / 2000).for_each(|index| scenario.add_message(at_s, 0, &format!("{index:02000}")));
}

fn get_spent_bytes(simulator: &Simulator) -> u64 {
    simulator.get_link_model().get_offered_wire_bytes(0)
}

fn assert_no_violation(simulator: &mut Simulator) {
    assert_eq!(simulator.get_checker_mut().iter_violations().next(), None);
}

#[test]
fn order_arrives_in_seconds_after_start_and_restart() {
    for peer_count in [1, 3] {
        let mut scenario = build_metered_star(peer_count);
        scenario.add_room_message(60.0, 0, ALL_NODES_ROOM, Priority::Urgent, "first");
        scenario.add_node_fault(START_S, Some(30.0), 0, NodeFault::Kill);
        scenario.add_room_message(START_S + 90.0, 0, ALL_NODES_ROOM, Priority::Urgent, "second");
        let (_, events) = run_scenario(&scenario);
        assert_at_most(events.find_shown_time_s(1, "first"), 60.0 + 10.0);
        assert_at_most(events.find_shown_time_s(1, "second"), START_S + 90.0 + 20.0);
    }
}

#[test]
fn idle_day_takes_little_of_budget() {
    for peer_count in [1, 3] {
        let scenario = build_metered_star(peer_count);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, DAY_S);
        let initial_bytes = get_spent_bytes(&simulator);
        run_until_second(&mut simulator, 2.0 * DAY_S);
        assert_at_most((get_spent_bytes(&simulator) - initial_bytes) as f64, 0.05 * BUDGET.bytes as f64);
    }
}

#[test]
fn peak_hour_uses_bytes_of_day_and_leaves_reserve_for_orders() {
    let mut scenario = build_metered_star(1);
    add_reports(&mut scenario, START_S, 120_000);
    let order_s = START_S + 10.0 * 3600.0;
    let order = "evacuate ".repeat(60);
    scenario.add_room_message(order_s, 0, ALL_NODES_ROOM, Priority::Urgent, &order);
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 3600.0);
    assert!(get_spent_bytes(&simulator) > 60_000, "spent_bytes={}", get_spent_bytes(&simulator));
    run_until_second(&mut simulator, order_s + 15.0);
    assert!(events.find_held_time_s(1, &order).is_some());
    let remaining_bytes = get_link_status(&simulator, 0, 1).remaining_budget_bytes.unwrap();
    assert!((10_000..30_000).contains(&remaining_bytes), "remaining_bytes={remaining_bytes}");
    run_until_second(&mut simulator, 4.0 * DAY_S);
    assert!(events.find_shown_time_s(1, &order).is_some());
    assert_no_violation(&mut simulator);
}

#[test]
fn exhausted_budget_holds_across_crash_loop_clock_step_and_disk_loss() {
    let fault_s = START_S + 7200.0;
    let faults = [
        (NodeFault::Kill, 60),
        (NodeFault::ClockJump { offset_s: 2.0 * DAY_S }, 1),
        (NodeFault::Wipe, 2),
        (NodeFault::Restore { snapshot_at_s: START_S + 30.0 }, 2),
    ];
    for (peer_count, (fault, count)) in
        [1, 3].into_iter().flat_map(|peer_count| faults.map(|fault| (peer_count, fault)))
    {
        let mut scenario = build_metered_star(peer_count);
        add_reports(&mut scenario, START_S, 80_000);
        for index in 0..count {
            let duration_s = (!matches!(fault, NodeFault::ClockJump { .. })).then_some(5.0);
            scenario.add_node_fault(fault_s + 100.0 * f64::from(index), duration_s, 0, fault);
        }
        scenario.add_node_fault(fault_s + 7000.0, Some(5.0), 0, NodeFault::Kill);
        scenario.add_node_fault(fault_s - 500.0, Some(5.0), 1, NodeFault::Kill);
        add_reports(&mut scenario, fault_s + 7100.0, 80_000);
        add_reports(&mut scenario, 1.4 * DAY_S, 80_000);
        let mut simulator = start_simulator(&scenario);
        run_until_second(&mut simulator, DAY_S);
        let spent_bytes = get_spent_bytes(&simulator);
        assert!((65_000..=BUDGET.bytes).contains(&spent_bytes), "{fault:?} {peer_count}: spent_bytes={spent_bytes}");
        run_until_second(&mut simulator, 2.0 * DAY_S);
        assert!(get_spent_bytes(&simulator) > spent_bytes + 40_000, "{fault:?} {peer_count}");
        assert_no_violation(&mut simulator);
    }
}

#[test]
fn day_without_power_restores_allowance() {
    let mut scenario = build_metered_star(1);
    add_reports(&mut scenario, START_S, 44_000);
    scenario.add_node_fault(START_S + 7200.0, Some(1.1 * DAY_S), 0, NodeFault::Kill);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 7800.0 + 1.1 * DAY_S);
    assert!(get_link_status(&simulator, 0, 1).remaining_budget_bytes > Some(85_000));
}

#[test]
fn announcements_to_many_neighbors_do_not_spend_the_allowance() {
    let mut scenario = build_metered_star(30);
    scenario.nodes[0].modems[0].budget = Some(Budget { bytes: 100_000, window_s: 7200.0 });
    scenario.add_message(START_S, 0, "order");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S + 7200.0);
    (1..=30).for_each(|node| assert!(events.find_shown_time_s(node, "order").is_some(), "node={node}"));
    assert_no_violation(&mut simulator);
}

/// Puts all links of each node on one modem that may send `budget_bytes` in two hours.
fn add_metered_modems(scenario: &mut Scenario, budget_bytes: u64) {
    let budget = Budget { bytes: budget_bytes, window_s: 7200.0 };
    let modem = Modem { name: "satellite".to_owned(), bps: 2000, budget: Some(budget) };
    scenario.nodes.iter_mut().for_each(|node| node.modems.push(modem.clone()));
    for link in &mut scenario.links {
        (link.modem, link.frame_overhead_bytes) = (Some(modem.name.clone()), 28);
    }
}

#[test]
fn federation_that_exhausts_all_allowances_keeps_its_sessions_and_delivers_later() {
    let edges = [1, 3, 5, 8].into_iter().flat_map(|step| (0..20).map(move |node| (node, (node + step) % 20)));
    let mut scenario = build_network(2000, edges);
    add_metered_modems(&mut scenario, BUDGET.bytes);
    scenario.add_load(START_S..START_S + 1800.0, 0.5, 0..20);
    scenario.drain_s = DAY_S;
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 5400.0);
    let links = (0..20).flat_map(|node| simulator.get_status(node).unwrap().links);
    // Urgent messages can still silence a single node.
    assert_at_most(links.filter(|link| link.state == LinkState::Connecting).count() as f64, 8.0);
    let result = assert_convergence(simulator);
    assert!(result.latency.all.max > Some(3600.0), "no allowance ran out: {:?}", result.latency.all);
}

#[test]
fn federation_that_exhausts_all_allowances_delivers_within_day() {
    // Each of five hubs has a link to every other node.
    let edges = (0..5).flat_map(|hub| (hub + 1..20).map(move |node| (hub, node)));
    let mut scenario = build_network(2000, edges);
    add_metered_modems(&mut scenario, 60_000);
    scenario.add_load(START_S..START_S + 1200.0, 1.0, 0..20);
    let (result, _) = run_scenario(&scenario);
    assert_at_most(result.latency.all.max, DAY_S - START_S);
    assert!(result.latency.all.max > Some(3600.0), "no allowance ran out: {:?}", result.latency.all);
}

#[test]
fn convergence_check_accepts_delivery_that_still_progresses_after_two_days() {
    let mut scenario = build_metered_star(1);
    scenario.links[0].budget = Some(Budget { bytes: 40_000, window_s: DAY_S });
    scenario.drain_s = 10.0 * DAY_S;
    add_reports(&mut scenario, START_S, 120_000);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, 2.1 * DAY_S);
    assert!(!simulator.is_complete());
    assert_convergence(simulator);
}

/// Returns a link of which node 0 has spent about 67% of the allowance at the returned time.
fn build_paced_link() -> (Scenario, f64) {
    let mut scenario = build_metered_star(1);
    add_reports(&mut scenario, START_S, 58_000);
    (scenario, START_S + 3600.0)
}

fn find_arrival_time_s(events: &EventLog, node: usize, body: &str) -> Option<f64> {
    events.find_held_time_s(node, body).or(events.find_shown_time_s(node, body))
}

#[test]
fn urgent_messages_are_not_paced_with_normal_ones() {
    let (mut scenario, start_s) = build_paced_link();
    let orders = Vec::from_iter((0..8).map(|index| (start_s + f64::from(index) * 120.0, format!("{index:040}"))));
    orders.iter().for_each(|(at_s, body)| scenario.add_room_message(*at_s, 0, ALL_NODES_ROOM, Priority::Urgent, body));
    let (_, events) = run_scenario(&scenario);
    orders.iter().for_each(|(at_s, body)| assert_at_most(find_arrival_time_s(&events, 1, body), at_s + 30.0));
}

fn assert_urgent_burst_is_not_paced(peer_count: usize) {
    let mut scenario = build_metered_star(peer_count);
    scenario.add_orders(START_S, 0, ALL_NODES_ROOM, 95_000 / peer_count);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S + 900.0);
    let spent_bytes = get_spent_bytes(&simulator);
    assert!(spent_bytes > 65_000, "pacing has not begun: spent_bytes={spent_bytes}");
    assert!(spent_bytes > 87_000, "urgent messages wait for an announcement: spent_bytes={spent_bytes}");
}

#[test]
fn burst_of_urgent_messages_does_not_wait_for_paced_announcement() {
    assert_urgent_burst_is_not_paced(1);
}

#[test]
#[should_panic(expected = "urgent messages wait for an announcement")]
fn known_issue_burst_of_urgent_messages_on_shared_modem_waits_for_paced_announcement() {
    assert_urgent_burst_is_not_paced(2);
}

#[test]
fn urgent_catch_up_is_not_paced_with_normal_messages() {
    let (mut scenario, start_s) = build_paced_link();
    scenario.add_node_fault(start_s, Some(900.0), 1, NodeFault::Kill);
    let orders = ["evacuate".to_owned(), "long order ".repeat(60)];
    orders.iter().for_each(|body| scenario.add_room_message(start_s + 10.0, 0, ALL_NODES_ROOM, Priority::Urgent, body));
    let (_, events) = run_scenario(&scenario);
    orders.iter().for_each(|body| assert_at_most(find_arrival_time_s(&events, 1, body), start_s + 900.0 + 120.0));
}

#[test]
fn spent_allowance_renews_at_node_that_restarts_often() {
    let (mut scenario, start_s) = build_paced_link();
    // Each start spends some bytes on its session, until no frame is allowed.
    (0..60).for_each(|index| scenario.add_node_fault(start_s + f64::from(index) * 60.0, Some(1.0), 0, NodeFault::Kill));
    (1..=20).for_each(|index| scenario.add_node_fault(f64::from(index) * DAY_S / 10.0, Some(1.0), 0, NodeFault::Kill));
    scenario.add_room_message(0.52 * DAY_S, 0, ALL_NODES_ROOM, Priority::Urgent, "order");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, 0.45 * DAY_S);
    assert_at_most(get_link_status(&simulator, 0, 1).remaining_budget_bytes.unwrap() as f64, 1000.0);
    run_until_second(&mut simulator, 2.0 * DAY_S);
    assert_at_most(find_arrival_time_s(&events, 1, "order"), 1.1 * DAY_S);
    assert_convergence(simulator);
}

#[test]
fn link_returns_soon_after_cut_during_which_both_ends_restarted() {
    for cut_s in [1800.0, 4000.0, 7200.0] {
        let mut scenario = build_metered_star(1);
        scenario.add_cut(START_S, cut_s, 0);
        (0..2).for_each(|node| scenario.add_node_fault(START_S, Some(5.0), node, NodeFault::Kill));
        scenario.add_room_message(START_S + 10.0, 0, ALL_NODES_ROOM, Priority::Urgent, "order");
        assert_at_most(find_arrival_time_s(&run_scenario(&scenario).1, 1, "order"), START_S + cut_s + 900.0);
    }
}

#[test]
fn origin_moves_to_unmetered_link_when_its_uplink_is_paced() {
    let mut scenario = build_network(2000, [(0, 2), (0, 1), (1, 2)]);
    scenario.links[0].budget = Some(Budget { bytes: 50_000, window_s: DAY_S });
    scenario.links[2].bps = 300;
    (0..100).for_each(|index| scenario.add_message(START_S + f64::from(index) * 30.0, 2, &format!("{index:0600}")));
    let (result, _) = run_scenario(&scenario);
    assert_at_most(result.latency.all.max, 900.0);
}

#[test]
fn metered_leaf_is_no_root() {
    let mut scenario = build_network(2000, (1..10).map(|leaf| (0, leaf)));
    scenario.nodes[0].modems.push(Modem { name: "satellite".to_owned(), bps: 2000, budget: None });
    scenario.links.iter_mut().for_each(|link| link.modem = Some("satellite".to_owned()));
    scenario.links[8].budget = Some(BUDGET);
    let mut simulator = start_simulator(&scenario);
    run_until_second(&mut simulator, START_S);
    assert!(simulator.list_trees().iter().all(|tree| !tree.roots.contains(&9)));
}

#[test]
fn stripes_spend_little_of_allowance_of_server_outside_their_room() {
    // Node 1 is metered, and is not in the room of the even nodes.
    let mut scenario = build_network(2000, (1..32).map(|leaf| (0, leaf)));
    (scenario.links[0].budget, scenario.links[0].frame_overhead_bytes) = (Some(BUDGET), 28);
    for index in 0..1000 {
        let body = format!("{index:020}");
        scenario.add_room_message(START_S + f64::from(index) * 2.0, 2, EVEN_NODES_ROOM, Priority::Normal, &body);
    }
    scenario.add_message(START_S + 1501.0, 2, "shift change");
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, START_S);
    let get_remaining_bytes = |simulator: &Simulator| get_link_status(simulator, 0, 1).remaining_budget_bytes.unwrap();
    let initial_bytes = get_remaining_bytes(&simulator);
    run_until_second(&mut simulator, START_S + 2000.0);
    assert_at_most((initial_bytes - get_remaining_bytes(&simulator)) as f64, 10_000.0);
    assert_at_most(events.find_shown_time_s(1, "shift change"), START_S + 1501.0 + 60.0);
    assert_convergence(simulator);
}

#[test]
#[should_panic(expected = "the order waits for the margin of handshakes")]
fn known_issue_link_returns_late_after_long_cut_during_which_both_ends_restarted() {
    for cut_s in [20_000.0, 21_000.0, 22_000.0] {
        let mut scenario = build_metered_star(1);
        scenario.add_cut(START_S, cut_s, 0);
        (0..2).for_each(|node| scenario.add_node_fault(START_S, Some(5.0), node, NodeFault::Kill));
        scenario.add_room_message(START_S + 10.0, 0, ALL_NODES_ROOM, Priority::Urgent, "order");
        let delay_s = find_arrival_time_s(&run_scenario(&scenario).1, 1, "order").unwrap() - START_S - cut_s;
        assert!(delay_s <= 900.0, "the order waits for the margin of handshakes: delay_s={delay_s}");
    }
}

#[test]
fn handshakes_are_not_limited_by_margin_one_window_after_start() {
    let mut scenario = build_metered_star(1);
    scenario.add_cut(START_S, 2.0 * DAY_S, 0);
    scenario.add_node_fault(START_S, Some(5.0), 0, NodeFault::Kill);
    scenario.add_room_message(START_S + 10.0, 0, ALL_NODES_ROOM, Priority::Urgent, "order");
    let mut simulator = start_simulator(&scenario);
    let [first_bytes, last_bytes] = [1.1, 1.9].map(|day_count| {
        run_until_second(&mut simulator, day_count * DAY_S);
        get_spent_bytes(&simulator)
    });
    assert!(last_bytes - first_bytes > BUDGET.bytes / 50, "bytes={}", last_bytes - first_bytes);
    assert_at_most((last_bytes - first_bytes) as f64, 0.1 * BUDGET.bytes as f64);
    assert_convergence(simulator);
}

#[test]
fn fully_spent_allowance_renews_without_power() {
    let (mut scenario, start_s) = build_paced_link();
    (0..60).for_each(|index| scenario.add_node_fault(start_s + f64::from(index) * 60.0, Some(1.0), 0, NodeFault::Kill));
    scenario.add_node_fault(0.2 * DAY_S, Some(1.3 * DAY_S), 0, NodeFault::Kill);
    scenario.add_room_message(1.51 * DAY_S, 0, ALL_NODES_ROOM, Priority::Urgent, "order");
    let arrival_s = find_arrival_time_s(&run_scenario(&scenario).1, 1, "order").unwrap();
    assert!(arrival_s <= 1.51 * DAY_S + 900.0, "the time without power is not credited: arrival_s={arrival_s}");
}

/// Node 0 spends its allowance on urgent messages and `restart_count` restarts. It is then off for over a day, and its clock stops.
fn assert_credit_with_stopped_clock(restart_count: u32) {
    let (mut scenario, start_s) = (build_metered_star(1), START_S + 3600.0);
    scenario.add_orders(START_S, 0, ALL_NODES_ROOM, 95_000);
    (0..restart_count)
        .for_each(|index| scenario.add_node_fault(start_s + f64::from(index) * 60.0, Some(1.0), 0, NodeFault::Kill));
    scenario.add_node_fault(0.2 * DAY_S, Some(1.3 * DAY_S), 0, NodeFault::Kill);
    scenario.add_node_fault(0.3 * DAY_S, None, 0, NodeFault::ClockJump { offset_s: -1.3 * DAY_S });
    let mut simulator = start_simulator(&scenario);
    let [before_bytes, after_bytes] = [0.19, 1.51].map(|day| {
        run_until_second(&mut simulator, day * DAY_S);
        get_link_status(&simulator, 0, 1).remaining_budget_bytes.unwrap()
    });
    assert!(before_bytes < 3000, "the allowance is not spent: before_bytes={before_bytes}");
    assert!(
        after_bytes > 20_000 || get_spent_bytes(&simulator) > 95_000,
        "the time without power is not credited: after_bytes={after_bytes}"
    );
}

#[test]
fn spent_allowance_renews_without_power_although_clock_stands_still() {
    assert_credit_with_stopped_clock(0);
}

#[test]
#[should_panic(expected = "the time without power is not credited")]
fn known_issue_allowance_that_a_crash_loop_has_spent_gets_no_credit_while_clock_stands_still() {
    assert_credit_with_stopped_clock(60);
}

/// Returns when node 1 shows a burst of 30% of a daily budget of `budget_bytes`, which has to hold across two disk losses.
fn measure_burst_delay_s(budget_bytes: u64, mtu_bytes: u32, peer_count: usize) -> f64 {
    let mut scenario = build_metered_star(peer_count);
    let budget = Some(Budget { bytes: budget_bytes, window_s: DAY_S });
    scenario.nodes[0].modems.iter_mut().for_each(|modem| modem.budget = budget);
    scenario.links.iter_mut().for_each(|link| (link.budget, link.mtu_bytes) = (link.budget.and(budget), mtu_bytes));
    let body = "x".repeat(budget_bytes as usize / 10 / peer_count);
    (0..3).for_each(|_| scenario.add_message(START_S, 0, &body));
    scenario.add_message(START_S, 0, "last");
    (0..8).for_each(|_| scenario.add_room_message(0.3 * DAY_S, 0, ALL_NODES_ROOM, Priority::Urgent, &body));
    [0.4, 0.5].into_iter().for_each(|day| scenario.add_node_fault(day * DAY_S, Some(5.0), 0, NodeFault::Wipe));
    let mut simulator = start_simulator(&scenario);
    let events = EventLog::attach_to(&mut simulator);
    run_until_second(&mut simulator, 2.0 * DAY_S);
    assert_no_violation(&mut simulator);
    events.find_shown_time_s(1, "last").unwrap_or(f64::INFINITY) - START_S
}

#[test]
#[should_panic(expected = "the burst is spent at a steady rate")]
fn known_issue_budget_of_few_long_frames_is_spent_at_steady_rate() {
    let delay_s = measure_burst_delay_s(40_000, 1400, 1);
    assert!(delay_s < 600.0, "the burst is spent at a steady rate: delay_s={delay_s}");
}

#[test]
#[should_panic(expected = "the burst is spent at a steady rate")]
fn known_issue_budget_of_under_11_kb_is_spent_at_steady_rate() {
    let delay_s = measure_burst_delay_s(5000, 240, 1);
    assert!(delay_s < 600.0, "the burst is spent at a steady rate: delay_s={delay_s}");
}
