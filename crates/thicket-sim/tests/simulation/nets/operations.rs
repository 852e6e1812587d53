//! An operator's settings and repairs work on a net as on a link.

use thicket_core::{RoomId, Storage};
use thicket_sim::scenario::{Budget, Priority};

use super::fixtures::*;
use crate::support::*;

#[test]
fn station_shows_every_message_that_is_posted_after_it_follows_whole_room_again() {
    for station in [2, 3] {
        let mut scenario = build_office_net(&build_direwolf_300(), 3, &[(1, 3)]);
        let room = &mut scenario.rooms[ALL_NODES_ROOM];
        (room.nodes, room.urgent_only_nodes) = (vec![OFFICE, GATEWAY], vec![2, 3]);
        for index in 0..60 {
            let priority = if index % 3 == 2 { Priority::Urgent } else { Priority::Normal };
            let at_s = START_S + 3.0 * f64::from(index);
            scenario.add_room_message(at_s, OFFICE, ALL_NODES_ROOM, priority, &format!("order {index}"));
        }
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, START_S + 89.9);
        let room = RoomId::from_configured_index(ALL_NODES_ROOM);
        simulator.call_node(station, |node, now| node.set_urgent_only(now, room, false)).unwrap().unwrap().unwrap();
        run_until_second(&mut simulator, START_S + 1200.0);
        for index in 30..60 {
            let body = format!("order {index}");
            assert!(events.find_shown_time_s(station, &body).is_some(), "station={station} index={index}");
        }
    }
}

#[test]
fn damaged_message_is_fetched_again_from_parent_or_child() {
    for (origin, damaged) in [(GATEWAY, GATEWAY), (GATEWAY, 3), (3, 3), (3, GATEWAY), (3, 2)] {
        let mut scenario = build_office_net(&build_direwolf_1200(), 3, &[(1, 3)]);
        scenario.add_cut(0.0, 1e6, 0);
        scenario.add_message(START_S, origin, "12 injured");
        let mut simulator = start_simulator(&scenario);
        let events = EventLog::attach_to(&mut simulator);
        run_until_second(&mut simulator, START_S + 600.0);
        let id = events.find_shown_id(damaged).unwrap();
        simulator
            .call_node(damaged, |core, now| {
                core.get_storage_mut().delete_text(id.log, id.sequence + 1).unwrap();
                core.report_damage(now, id.log, id.sequence..id.sequence + 1);
            })
            .unwrap();
        run_until_second(&mut simulator, START_S + 1800.0);
        assert!(simulator.get_disk(damaged).contents.has_message(id), "origin={origin} damaged={damaged}");
    }
}

/// These 30 kB are a tenth of the day's budget, and a link would send them in minutes.
#[test]
#[should_panic(expected = "exceeds the limit")]
fn known_issue_daily_budget_of_net_is_spent_at_steady_rate() {
    let mut scenario = build_office_net(&build_direwolf_1200(), 2, &[]);
    scenario.links[1].budget = Some(Budget { bytes: 300_000, window_s: 86_400.0 });
    for index in 0..10 {
        scenario.add_message(6000.0, GATEWAY, &index.to_string().repeat(3000));
    }
    assert_known_excess(
        run_scenario(&scenario).0.latency.all.max.expect("every message is delivered"),
        1800.0,
        13_000.0,
    );
}
