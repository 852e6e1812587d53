//! Fuzz seeds that show an open bug. A change of the protocol can make one pass without fixing its cause.

use thicket_sim::fuzz::FuzzMode;

use crate::support::assert_seeds_pass;

#[test]
#[should_panic(expected = "despite withdrawal")]
fn known_issue_server_that_a_restored_origin_invites_again_keeps_withdrawn_text() {
    assert_seeds_pass(200_020_495..200_020_496, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "omits ReachableMessage")]
fn known_issue_server_is_up_to_date_while_a_message_waits_further_away() {
    assert_seeds_pass(200_020_160..200_020_161, FuzzMode::Faults);
}

#[test]
#[should_panic(expected = "as unresponsive")]
fn known_issue_working_link_is_taken_as_unresponsive_after_faults() {
    assert_seeds_pass(200_020_339..200_020_340, FuzzMode::Faults);
}
