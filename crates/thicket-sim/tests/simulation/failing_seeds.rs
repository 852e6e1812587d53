//! Fuzz seeds that show an open bug. A change of the protocol can make one pass without fixing its cause.

use thicket_sim::fuzz::FuzzMode;

use crate::support::assert_seeds_pass;

#[test]
#[should_panic(expected = "despite withdrawal")]
fn known_issue_server_that_a_restored_origin_invites_again_keeps_withdrawn_text() {
    assert_seeds_pass(200_020_495..200_020_496, FuzzMode::Rooms);
}
