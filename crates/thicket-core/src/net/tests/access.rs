//! Tests the parts that decide who may transmit, each alone.

use proptest::prelude::*;

use super::*;
use crate::net::grants::Grants;
use crate::net::keys::KeyRing;
use crate::net::medium::Medium;
use crate::net::neighbors::Neighbors;
use crate::net::planner::{BurstDemand, Planner};
use crate::net::schedule::{Layout, Schedule};
use crate::net::tuning::{MAX_BURST_S, MAX_CATCH_UP_S};
use crate::wire::net_frame::{MAX_DEMAND_CLASS, NetFrame, Report};

/// Records a frame of `sender` with the timestamp `time` and `demand_class`. Returns whether it was the newest.
fn record_report(neighbors: &mut Neighbors, now: Instant, sender: usize, time: u16, demand_class: u8) -> bool {
    let config = build_net_config();
    let term = KeyRing::new(&config.stations, &[[1; 32]]).start_term([7; 16], 0, (0, 0));
    let frame = NetFrame {
        sender,
        time,
        path: Path { backbone: Backbone::Majority, depth: 1, has_majority: true },
        is_feeding: false,
        plan: None,
        report: Some(Report { demand_class, ..Report::default() }),
        session: None,
        replies: Vec::new(),
        segment: None,
    };
    neighbors.record_frame(now, &Medium::new(&config), term, &frame)
}

#[test]
fn overtaken_frame_does_not_replace_newer_report_across_timestamp_wraparound() {
    let (mut neighbors, now) = (Neighbors::new(0, STATION_COUNT), Instant::default());
    assert!(record_report(&mut neighbors, now, 1, 5, 3));
    assert!(!record_report(&mut neighbors, now, 1, u16::MAX - 5, 9));
    assert_eq!(neighbors.list_demand_classes(now, 10.0), [0, 3, 0, 0]);
    assert_eq!(neighbors.list_demand_classes(now.add_seconds(100.0), 10.0), [0; 4]);
}

#[test]
fn planner_limits_burst_and_slots_and_lowers_highest_demands_first() {
    let (medium, now) = (Medium::new(&build_net_config()), Instant::default());
    let mut neighbors = Neighbors::new(0, STATION_COUNT);
    let mut planner = Planner::default();
    let first = planner.plan_cycle(now, &medium, &neighbors, 0.0, None, BurstDemand::default());
    for (station, class) in [(1, 2), (2, MAX_DEMAND_CLASS), (3, MAX_DEMAND_CLASS)] {
        record_report(&mut neighbors, now, station, 0, class);
    }
    let mut plan_layout = |live_symbols, catch_up_symbols| {
        let demand = BurstDemand { grant_s: 0.0, live_symbols, catch_up_symbols };
        planner.plan_cycle(now, &medium, &neighbors, 0.0, Some(&first), demand).layout
    };
    assert!((MAX_CATCH_UP_S..MAX_CATCH_UP_S + 1.0).contains(&plan_layout(0, 100_000).burst_s));
    let Layout { burst_s, classes, .. } = plan_layout(100_000, 0);
    assert!((MAX_BURST_S..MAX_BURST_S + 1.0).contains(&burst_s), "burst_s={burst_s}");
    assert!(classes[1] == 2 && classes[2] > 2 && classes[2].abs_diff(classes[3]) <= 1, "classes={classes:?}");
    assert!(classes.iter().map(|&class| medium.get_slot_s(class) - medium.get_slot_s(0)).sum::<f64>() <= MAX_BURST_S);
}

#[test]
fn station_that_is_not_responsible_answers_only_repeated_key_request() {
    let mut grants = Grants::new(Instant::NEVER);
    assert!(!grants.handle_request(3, false));
    assert!(grants.handle_request(1, true));
    assert_eq!(grants.owed_stations, 0b0010);
    assert!(grants.handle_request(3, false));
    grants.record_key_holder(1);
    assert_eq!(grants.owed_stations, 0b1000);
}

proptest! {
    #[test]
    fn receiver_of_plan_derives_same_disjoint_turns_as_coordinator(
        classes in prop::collection::vec(0..=MAX_DEMAND_CLASS, STATION_COUNT),
        coordinator in 0..STATION_COUNT,
        order: u8,
        hidden_stations in 0..1u32 << STATION_COUNT,
        frame_offset_s in 0.0..5.0,
    ) {
        let (medium, start_s) = (Medium::new(&build_net_config()), 1000.125);
        let layout = Layout { burst_s: 5.0, classes, order, hidden_stations, overlaps: 0 };
        let (planned, frame_time_s) = (Schedule::new(&medium, coordinator, start_s, layout, true), start_s + frame_offset_s);
        let plan = planned.build_plan(start_s, frame_time_s, None);
        let [mut turns, expected] = [Schedule::from_plan(&medium, coordinator, &plan, frame_time_s), planned.clone()]
            .map(|schedule| Vec::from_iter((0..STATION_COUNT).map(|station| schedule.find_turn(station, start_s))));
        prop_assert_eq!(&turns, &expected);
        turns.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        prop_assert!(turns.windows(2).all(|pair| pair[0].end_s <= pair[1].start_s));
        prop_assert!(turns[STATION_COUNT - 1].end_s <= start_s + planned.cycle_s);
    }

    #[test]
    fn fitted_datagram_is_longest_within_wire_size(block_bytes in 1..64usize, wire_bytes in 70..2000usize) {
        let medium = Medium::new(&NetConfig { block_bytes, ..build_net_config() });
        let datagram_bytes = medium.fit_datagram_bytes(wire_bytes);
        prop_assert!(datagram_bytes <= medium.config.mtu_bytes && medium.get_wire_bytes(datagram_bytes) <= wire_bytes);
        prop_assert!(datagram_bytes == medium.max_datagram_bytes || medium.get_wire_bytes(datagram_bytes + 1) > wire_bytes);
    }
}
