use std::sync::Arc;
use std::time::Duration;

use crate::federation::Federation;
use crate::message::{RoomId, ServerId};
use crate::tree::traffic::TrafficEstimate;
use crate::tree::tuning::MESSAGE_BITS;

#[test]
fn assumed_traffic_is_highest_on_dedicated_links_and_lowest_with_any_radio() {
    let federation = Arc::new(Federation::new(vec![(0..100).map(ServerId).collect()], 16, 1).unwrap());
    let radio = Some(Duration::ZERO);
    for (modem, turnaround, expected) in
        [(None, None, 3.5), (Some(0), None, 2.2), (None, radio, 0.66), (Some(0), radio, 0.66)]
    {
        let mut config = crate::fuzzing::build_config(0, &federation);
        // The other link is dedicated.
        (config.links[1].modem, config.links[1].turnaround) = (modem, turnaround);
        let messages_per_s =
            TrafficEstimate::new(&config).get_room_bps(RoomId::from_configured_index(0)) / MESSAGE_BITS;
        assert!(
            (messages_per_s - expected).abs() < 0.01,
            "{modem:?} {turnaround:?}: {messages_per_s}, expected {expected}"
        );
    }
}

#[test]
fn large_federation_assumes_no_more_traffic_on_dedicated_links() {
    let federation = Arc::new(Federation::new(vec![(0..1000).map(ServerId).collect()], 16, 1).unwrap());
    let mut config = crate::fuzzing::build_config(0, &federation);
    config.links.iter_mut().for_each(|link| (link.modem, link.turnaround) = (None, None));
    let messages_per_s = TrafficEstimate::new(&config).get_room_bps(RoomId::from_configured_index(0)) / MESSAGE_BITS;
    assert!((messages_per_s - 22.0).abs() < 0.1, "messages_per_s={messages_per_s}");
}
