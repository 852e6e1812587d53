//! Stations whose lists have different lengths.

use super::*;

const NEW_STATION: usize = STATION_COUNT - 1;

/// Returns a net that has formed without its last station.
fn start_smaller_net() -> Channel {
    let mut channel = Channel::new();
    (0..NEW_STATION).for_each(|station| channel.set_station_count(station, NEW_STATION, true));
    channel.ends[NEW_STATION].is_running = false;
    channel.advance_time(300.0);
    channel
}

fn assert_streams_arrive(channel: &mut Channel, children: &[usize]) {
    for (station, end) in channel.ends.iter_mut().enumerate() {
        end.source.bytes = build_bytes(station, 400);
    }
    channel.advance_time(200.0);
    for &child in children {
        assert_eq!(channel.ends[child].received[GATEWAY], build_bytes(GATEWAY, 400), "child={child}");
        assert_eq!(channel.ends[GATEWAY].received[child], build_bytes(child, 400), "child={child}");
    }
}

#[test]
fn new_station_joins_while_the_others_keep_their_sessions_and_their_old_list() {
    let mut channel = start_smaller_net();
    let session_count = channel.get_status(0).counters.session_count;
    channel.set_station_count(GATEWAY, STATION_COUNT, false);
    channel.set_station_count(NEW_STATION, STATION_COUNT, true);
    channel.advance_time(120.0);
    assert_streams_arrive(&mut channel, &[0, 1, NEW_STATION]);
    assert_eq!(channel.get_status(0).counters.session_count, session_count);
}

#[test]
fn station_that_starts_with_the_old_list_joins_the_larger_net() {
    let mut channel = Channel::new();
    channel.advance_time(300.0);
    channel.set_station_count(0, NEW_STATION, true);
    channel.advance_time(120.0);
    assert_streams_arrive(&mut channel, &[0, 1, NEW_STATION]);
}

#[test]
fn stations_with_the_new_list_follow_a_coordinator_with_the_old_one() {
    let mut channel = start_smaller_net();
    channel.set_station_count(0, STATION_COUNT, false);
    channel.set_station_count(1, STATION_COUNT, true);
    channel.advance_time(120.0);
    assert_streams_arrive(&mut channel, &[0, 1]);
}

#[test]
fn net_forms_under_loss_whichever_stations_have_the_new_list() {
    for updated_stations in 0..1 << NEW_STATION {
        let mut channel = start_smaller_net();
        channel.loss_probability = 0.1;
        list_stations(updated_stations).for_each(|station| channel.set_station_count(station, STATION_COUNT, false));
        channel.set_station_count(NEW_STATION, STATION_COUNT, true);
        channel.advance_time(600.0);
        for child in [0, 1] {
            let parent = channel.get_status(child).parent;
            assert_eq!(parent, Some(ServerId(GATEWAY as u16)), "updated_stations={updated_stations:#b} child={child}");
        }
        (0..NEW_STATION).for_each(|station| channel.set_station_count(station, STATION_COUNT, false));
        channel.advance_time(300.0);
        assert!(channel.get_status(NEW_STATION).parent.is_some(), "updated_stations={updated_stations:#b}");
        // A gateway that did not know the new station has not answered it, so that uses a relay until the penalty ends.
        channel.advance_time(4.0 * tuning::FAILED_JOIN_PENALTY_S);
        assert_streams_arrive(&mut channel, &[0, 1, NEW_STATION]);
    }
}
