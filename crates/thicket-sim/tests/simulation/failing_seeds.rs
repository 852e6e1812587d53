//! Fuzz seeds that show an open bug. A change of the protocol can make one pass without fixing its cause.

use thicket_sim::fuzz::FuzzMode;

use crate::support::assert_recorded_seeds_pass;

#[test]
#[should_panic(expected = "omits Reconnection")]
fn known_issue_server_stays_unreachable_after_a_start_on_a_lossy_metered_link() {
    assert_recorded_seeds_pass(200_100_981..200_100_982, FuzzMode::Faults);
}

#[test]
#[should_panic(expected = "and the only copy")]
fn known_issue_origin_is_restored_before_its_record_of_a_failed_probe_has_left() {
    assert_recorded_seeds_pass(300_000_093..300_000_094, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "omits SuppliedMessage")]
fn known_issue_leaf_is_up_to_date_while_a_long_message_leaves_a_busy_shared_modem() {
    assert_recorded_seeds_pass(400_200_800..400_200_801, FuzzMode::Healthy);
}

#[test]
#[should_panic(expected = "without correction")]
fn known_issue_invitee_lacks_a_correction_if_its_inviter_loses_its_disk_during_the_invitation() {
    crate::support::assert_recorded_scenario_passes(400_302_079, FuzzMode::Rooms, 0..30);
}

#[test]
#[should_panic(expected = "but ServerId(3) has Some(Room")]
fn known_issue_removed_users_server_does_not_learn_of_the_removal_after_disk_losses_at_both_servers() {
    assert_recorded_seeds_pass(400_301_078..400_301_079, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "lacks message 0-2bd32763-24")]
fn known_issue_acknowledgement_is_missing_after_both_servers_of_a_room_lost_their_disks() {
    assert_recorded_seeds_pass(400_305_206..400_305_207, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "can read message")]
fn known_issue_user_who_had_left_reads_a_later_text_after_two_disk_losses() {
    assert_recorded_seeds_pass(400_316_452..400_316_453, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "had not shown at the invitation")]
fn known_issue_invitee_lacks_a_text_from_around_its_invitation_after_disk_losses() {
    assert_recorded_seeds_pass(400_325_740..400_325_741, FuzzMode::Rooms);
}
