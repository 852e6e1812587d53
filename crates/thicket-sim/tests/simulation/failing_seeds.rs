//! Fuzz seeds that show an open bug. A change of the protocol can make one pass without fixing its cause.

use thicket_sim::fuzz::FuzzMode;

use crate::support::assert_recorded_scenario_passes;

#[test]
#[should_panic(expected = "and the only copy")]
fn known_issue_origin_is_restored_before_its_record_of_a_failed_probe_has_left() {
    assert_recorded_scenario_passes(300_000_093, FuzzMode::Rooms, 0..60);
}
