//! Fuzz seeds that show an open bug. A change of the protocol can make one pass without fixing its cause.

use thicket_sim::fuzz::FuzzMode;

use crate::support::assert_seeds_pass;

#[test]
#[should_panic(expected = "omits Reconnection")]
fn known_issue_server_stays_unreachable_after_a_start_on_a_lossy_metered_link() {
    assert_seeds_pass(200_100_981..200_100_982, FuzzMode::Faults);
}

#[test]
#[should_panic(expected = "and the only copy")]
fn known_issue_origin_is_restored_before_its_record_of_a_failed_probe_has_left() {
    assert_seeds_pass(300_000_093..300_000_094, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "omits SuppliedMessage")]
fn known_issue_leaf_is_up_to_date_while_a_long_message_leaves_a_busy_shared_modem() {
    assert_seeds_pass(400_200_800..400_200_801, FuzzMode::Healthy);
}
