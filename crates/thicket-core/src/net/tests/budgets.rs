//! Nets on which some or all stations have a small budget.

use super::*;

const DAILY_BUDGET: Budget = Budget { bytes: 100_000, window: Duration::from_secs(86_400) };

#[test]
fn net_carries_data_whichever_stations_have_daily_budget() {
    let net = NetConfig { frame_overhead_bytes: 64, preamble: Duration::ZERO, ..build_net_config() };
    for metered_stations in 1..1 << STATION_COUNT {
        let budgets = std::array::from_fn(|station| (metered_stations >> station & 1 == 1).then_some(DAILY_BUDGET));
        let mut channel = Channel::with_budgets(&net, budgets);
        for _ in 0..2 {
            channel.advance_time(3600.0);
            for (station, end) in channel.ends.iter_mut().enumerate() {
                (end.source.bytes, end.received) = (build_bytes(station, 100), Default::default());
            }
            channel.advance_time(1800.0);
            for child in (0..STATION_COUNT).filter(|&station| station != GATEWAY) {
                for (sender, receiver) in [(GATEWAY, child), (child, GATEWAY)] {
                    let is_complete = channel.ends[receiver].received[sender] == build_bytes(sender, 100);
                    assert!(is_complete, "metered_stations={metered_stations:04b} sender={sender} receiver={receiver}");
                }
            }
        }
    }
}

#[test]
fn parent_without_budget_keeps_child_that_can_pay_for_three_frames_an_hour() {
    let net = NetConfig { frame_overhead_bytes: 64, preamble: Duration::ZERO, ..build_net_config() };
    let budget = Budget { bytes: 8000, ..DAILY_BUDGET };
    let mut channel = Channel::with_budgets(&net, [Some(budget), None, None, None]);
    channel.ends[0].source.bytes = build_bytes(0, 100);
    for _ in 0..60 {
        channel.ends[GATEWAY].source.bytes.extend(build_bytes(1, 4));
        channel.advance_time(300.0);
    }
    assert_eq!(channel.get_status(0).counters.session_count, 1);
    assert_eq!(channel.ends[GATEWAY].received[0], build_bytes(0, 100));
}

/// The parent saves its budget for over 5 minutes before each frame.
fn assert_session_survives_three_lost_frames(has_child_budget: bool) {
    let budget = Some(Budget { bytes: 3000, window: Duration::from_secs(7200) });
    let budgets = [budget.filter(|_| has_child_budget), budget, budget, budget];
    let mut channel = Channel::with_budgets(&NetConfig { bps: 100.0, ..build_net_config() }, budgets);
    channel.advance_time(7200.0);
    let NetStatus { parent, counters, .. } = channel.get_status(0);
    assert_eq!(parent, Some(ServerId(GATEWAY as u16)));
    channel.ends[GATEWAY].source.bytes = build_bytes(0, 2000);
    for (muted_station, duration_s) in [(None, 2000.0), (Some(GATEWAY), 1000.0), (None, 12_000.0)] {
        channel.muted_station = muted_station;
        channel.advance_time(duration_s);
    }
    assert_eq!(channel.get_status(0).counters.session_count, counters.session_count, "the session has ended");
    assert!(channel.ends[0].received[GATEWAY] == build_bytes(0, 2000));
}

#[test]
fn child_keeps_its_session_if_it_loses_three_frames_of_parent_that_saves_minutes_for_each() {
    assert_session_survives_three_lost_frames(true);
}

#[test]
#[should_panic(expected = "the session has ended")]
fn known_issue_child_without_budget_leaves_parent_with_small_one_after_few_lost_frames() {
    assert_session_survives_three_lost_frames(false);
}

#[test]
fn budget_below_two_frames_or_without_window_is_refused() {
    for (bytes, window_s, expected) in [
        (0, 10, Err("nets[0].budget.bytes")),
        (107, 10, Err("nets[0].budget.bytes")),
        (108, 0, Err("nets[0].budget.window")),
        (108, 10, Ok(())),
    ] {
        let budget = Some(Budget { bytes, window: Duration::from_secs(window_s) });
        let result = build_config(0, &NetConfig { budget, ..build_net_config() }).validate();
        assert_eq!(result.map_err(|error| error.field), expected.map_err(str::to_owned));
    }
}
