//! Open bugs that the fuzzer has found, and whose causes are not traced.

use thicket_sim::fuzz::{FuzzMode, GeneratorVersion};

use crate::support::*;

#[test]
#[should_panic(expected = "undelivered")]
fn known_issue_messages_stay_undelivered_in_the_scenario_of_seed_1007047() {
    assert_scenario_passes(1_007_047, FuzzMode::Faults, GeneratorVersion::Files);
}

#[test]
#[should_panic(expected = "redundancy_exceeded")]
fn known_issue_message_crosses_a_link_twice_in_the_scenario_of_seed_1008459() {
    assert_scenario_passes(1_008_459, FuzzMode::Rooms, GeneratorVersion::Files);
}

#[test]
#[should_panic(expected = "false_gap")]
fn known_issue_gap_is_false_behind_a_dialled_link_in_the_scenario_of_seed_1009954() {
    assert_scenario_passes(1_009_954, FuzzMode::Calls, GeneratorVersion::Files);
}

#[test]
#[should_panic(expected = "not idle")]
fn known_issue_control_records_continue_in_the_scenario_of_seed_1005919() {
    assert_scenario_passes(1_005_919, FuzzMode::NetModes, GeneratorVersion::Files);
}
