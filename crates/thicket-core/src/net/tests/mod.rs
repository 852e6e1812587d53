mod access;
mod budgets;
mod channel;
mod membership;

use std::sync::Arc;
use std::time::Duration;

use channel::Channel;

use super::*;
use crate::config::{Budget, NetConfig, Station};
use crate::federation::Federation;
use crate::link::derive_public_key;
use crate::message::ServerId;

const STATION_COUNT: usize = 4;
/// The only station with links, and so the best coordinator and parent.
const GATEWAY: usize = 2;

pub fn build_net_config() -> NetConfig {
    let build_station = |index: u8| Station {
        server: ServerId(index.into()),
        public_key: derive_public_key(&[index + 1; 32]),
        is_retired: false,
    };
    NetConfig {
        name: "net".into(),
        is_mobile: false,
        stations: (0..STATION_COUNT as u8).map(build_station).collect(),
        bps: 1200.0,
        latency: Duration::from_millis(200),
        jitter: 0.0,
        frame_overhead_bytes: 6,
        mtu_bytes: 256,
        block_bytes: 1,
        preamble: Duration::from_millis(100),
        has_carrier_sense: false,
        budget: None,
        modes: Default::default(),
    }
}

fn build_config(station: usize, net: &NetConfig) -> Config {
    let federation = Arc::new(Federation::new(Vec::new(), 1, 1).unwrap());
    let mut config = crate::fuzzing::build_config(station, &federation);
    config.links.retain(|_| station == GATEWAY);
    Config { nets: vec![net.clone()], ..config }
}

fn build_bytes(seed: usize, byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|index| (index * 31 + seed) as u8).collect()
}

#[test]
fn station_with_links_becomes_coordinator_and_parent_of_all_others() {
    let mut channel = Channel::new();
    channel.advance_time(300.0);
    for station in 0..STATION_COUNT {
        let (status, gateway) = (channel.get_status(station), Some(ServerId(GATEWAY as u16)));
        assert_eq!(status.coordinator, gateway, "station={station}");
        assert_eq!(status.parent, gateway.filter(|_| station != GATEWAY), "station={station}");
    }
}

#[test]
fn streams_that_start_together_on_idle_net_arrive_in_order_and_collide_only_after_loss() {
    for loss_probability in [0.0, 0.2] {
        let mut channel = Channel::new();
        channel.advance_time(300.0);
        (channel.loss_probability, channel.collision_count) = (loss_probability, 0);
        for (station, end) in channel.ends.iter_mut().enumerate() {
            end.source.bytes = build_bytes(station, 2000);
        }
        channel.advance_time(900.0);
        for child in (0..STATION_COUNT).filter(|&station| station != GATEWAY) {
            for (sender, receiver) in [(GATEWAY, child), (child, GATEWAY)] {
                let is_complete = channel.ends[receiver].received[sender] == build_bytes(sender, 2000);
                assert!(is_complete, "loss_probability={loss_probability} sender={sender} receiver={receiver}");
            }
        }
        // A station that has missed a plan keeps its old slot.
        assert!(loss_probability > 0.0 || channel.collision_count == 0, "collision_count={}", channel.collision_count);
    }
}

#[test]
fn remaining_stations_agree_on_new_coordinator_after_old_one_stops() {
    let mut channel = Channel::new();
    channel.advance_time(300.0);
    channel.ends[GATEWAY].is_running = false;
    channel.advance_time(900.0);
    let coordinators = [0, 1, 3].map(|station| channel.get_status(station).coordinator);
    assert_eq!(coordinators, [coordinators[0]; 3]);
    assert!(coordinators[0].is_some_and(|server| server != ServerId(GATEWAY as u16)), "{coordinators:?}");
}

#[test]
fn station_is_incompatible_from_its_key_request_of_earlier_release_until_its_next_frame() {
    let mut channel = Channel::new();
    channel.advance_time(300.0);
    let hash = blake3::derive_key("thicket 2027-01 net key request", &[3, 0, 0, 0, 1, 0, 2, 0, 3]);
    channel.receive_datagram(0, &[&hash[..11], &[0; 4]].concat());
    let list_incompatible = |channel: &Channel| {
        let stations = channel.get_status(0).stations.into_iter();
        Vec::from_iter(stations.filter(|station| station.is_incompatible).map(|station| station.server))
    };
    assert_eq!(list_incompatible(&channel), [ServerId(3)]);
    channel.advance_time(300.0);
    assert_eq!(list_incompatible(&channel), []);
}

#[test]
fn idle_net_uses_less_than_tenth_of_airtime() {
    let mut channel = Channel::new();
    channel.advance_time(600.0);
    channel.airtime_s = 0.0;
    channel.advance_time(3600.0);
    assert!((1.0..360.0).contains(&channel.airtime_s), "airtime_s={}", channel.airtime_s);
}

#[test]
fn net_is_idle_although_coordinator_cannot_take_better_path_of_its_own_subtree() {
    let mut channel = Channel::new();
    for station in [0, GATEWAY] {
        let backbone = Backbone::Minority { capacity_class: 20, root: std::cmp::Reverse(ServerId(station as u16)) };
        channel.ends[station].local_path = Path { backbone, depth: 0, has_majority: false };
    }
    channel.ends[GATEWAY].is_root = true;
    let [initial_count, final_count] = [(); 2].map(|()| {
        channel.advance_time(3600.0);
        channel.get_status(1).counters.sent_frames
    });
    assert_eq!(channel.get_status(1).parent, Some(ServerId(0)));
    // One heartbeat a minute.
    assert!(final_count - initial_count <= 61, "initial_count={initial_count} final_count={final_count}");
}

#[test]
fn net_is_idle_although_unreadable_datagram_has_scheduled_grant_to_retired_station() {
    let mut net = NetConfig { bps: 100.0, ..build_net_config() };
    net.stations[3].is_retired = true;
    let mut channel = Channel::with_config(&net);
    channel.ends[3].is_running = false;
    let measure_airtime_s = |channel: &mut Channel| {
        channel.advance_time(3600.0);
        channel.airtime_s = 0.0;
        channel.advance_time(3600.0);
        channel.airtime_s
    };
    let idle_s = measure_airtime_s(&mut channel);
    channel.receive_noise(0);
    let airtime_s = measure_airtime_s(&mut channel);
    assert!(airtime_s < 1.2 * idle_s, "airtime_s={airtime_s} idle_s={idle_s}");
}

#[test]
fn child_keeps_its_session_on_idle_slow_net_if_its_last_acknowledgement_is_lost() {
    let mut channel =
        Channel::with_config(&NetConfig { bps: 100.0, preamble: Duration::from_secs(20), ..build_net_config() });
    channel.advance_time(20_000.0);
    let session_count = channel.get_status(0).counters.session_count;
    (channel.ends[GATEWAY].source.bytes, channel.muted_station) = (build_bytes(0, 4), Some(0));
    channel.advance_time(3000.0);
    channel.muted_station = None;
    channel.advance_time(5000.0);
    assert_eq!(channel.ends[0].received[GATEWAY], build_bytes(0, 4));
    assert_eq!(channel.get_status(0).counters.session_count, session_count);
}

#[test]
fn station_advertises_no_route_while_its_parent_cannot_hear_it() {
    let mut channel = Channel::new();
    channel.muted_station = Some(0);
    channel.advance_time(3600.0);
    assert_eq!(channel.ends[0].nets.get_route(), None);
    channel.muted_station = None;
    channel.advance_time(600.0);
    assert!(channel.ends[0].nets.get_route().is_some());
}

#[test]
fn data_gets_two_fifths_of_small_budget() {
    let budget = Some(Budget { bytes: 900, window: Duration::from_secs(300) });
    let mut channel =
        Channel::with_config(&NetConfig { bps: 100.0, frame_overhead_bytes: 28, budget, ..build_net_config() });
    channel.advance_time(3600.0);
    channel.ends[GATEWAY].source.bytes = build_bytes(0, 20_000);
    channel.advance_time(6000.0);
    let received_bytes = channel.ends[0].received[GATEWAY].len();
    assert!(received_bytes > 20 * 900 * 2 / 5, "received_bytes={received_bytes}");
}

#[test]
fn one_lost_burst_makes_no_station_orphan_while_net_becomes_idle() {
    for delay_s in (0..120).step_by(4) {
        let mut channel = Channel::with_config(&NetConfig { preamble: Duration::from_secs(2), ..build_net_config() });
        channel.advance_time(3000.0);
        channel.ends[GATEWAY].source.bytes = build_bytes(0, 4);
        channel.advance_time(f64::from(delay_s));
        for elapsed_s in 0..120 {
            channel.muted_station = (elapsed_s < 6).then_some(GATEWAY);
            channel.advance_time(1.0);
            assert!(channel.get_status(0).coordinator.is_some(), "delay_s={delay_s} elapsed_s={elapsed_s}");
        }
    }
}
