//! Fuzz seeds that show an open bug. A change of the protocol can make one pass without fixing its cause.

use thicket_sim::fuzz::FuzzMode;

use crate::support::assert_recorded_seeds_pass;

#[test]
#[should_panic(expected = "and the only copy")]
fn known_issue_origin_is_restored_before_its_record_of_a_failed_probe_has_left() {
    crate::support::assert_recorded_scenario_passes(300_000_093, FuzzMode::Rooms, 0..60);
}

#[test]
#[should_panic(expected = "but ServerId(3) has Some(Room")]
fn known_issue_removed_users_server_does_not_learn_of_the_removal_after_disk_losses_at_both_servers() {
    assert_recorded_seeds_pass(400_301_078..400_301_079, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "lacks message 0-2bd32763-")]
fn known_issue_acknowledgement_is_missing_after_both_servers_of_a_room_lost_their_disks() {
    assert_recorded_seeds_pass(400_305_206..400_305_207, FuzzMode::Rooms);
}
