//! Delivery queries in the simulator.

use std::cell::Cell;
use std::collections::BTreeSet;

use thicket_core::{Event, MessageId, MessageKind, Receipts, RoomId, ServerId};
use thicket_sim::generator::{GeneratorOptions, Preset, generate_scenario};
use thicket_sim::scenario::MICROSECONDS_PER_SECOND;
use thicket_sim::simulator::{Simulator, SimulatorOptions};

fn request_receipts(simulator: &mut Simulator, id: MessageId, room: RoomId) -> bool {
    simulator.call_node(id.log.origin.0.into(), |node, now| node.request_receipts(now, id, room)).unwrap().unwrap()
}

#[test]
fn query_lists_the_servers_that_have_or_lack_a_message_and_is_rate_limited() {
    let options =
        GeneratorOptions { preset: Preset::Demo, seed: 1, duration_s: Some(300.0), ..GeneratorOptions::default() };
    let (scenario, last_message) = (generate_scenario(&options).unwrap(), Cell::new(None));
    let mut simulator = Simulator::new(&scenario, SimulatorOptions::default()).unwrap();
    simulator.set_event_filter(|_, _, event| {
        if let Event::Shown(message, _) = &event
            && message.kind == MessageKind::Text
        {
            last_message.set(Some((message.id, message.room)));
        }
        vec![event]
    });
    simulator.run_to_end(|_| {}).unwrap();
    let (id, room) = last_message.get().unwrap();
    let members = &scenario.rooms[room.get_configured_index().unwrap()].nodes;
    let members: BTreeSet<_> = members.iter().map(|&node| ServerId(node as u16)).collect();

    let unsent_id = MessageId { sequence: 100_000, ..id };
    for (id, stored, missing) in [(id, members.clone(), BTreeSet::new()), (unsent_id, BTreeSet::new(), members)] {
        assert!(request_receipts(&mut simulator, id, room));
        simulator.run_until_time(simulator.get_time_us() + 320 * MICROSECONDS_PER_SECOND).unwrap();
        let receipts = simulator.get_node(id.log.origin.0.into()).unwrap().get_receipts(id);
        assert_eq!(receipts, Some(&Receipts { stored, missing, is_final: true }));
    }
    let accepted =
        (1000..1100).filter(|&sequence| request_receipts(&mut simulator, MessageId { sequence, ..id }, room));
    assert_eq!(accepted.count(), 10);
}
