//! Fuzz seeds that show an open bug. A change of the protocol can make one pass without fixing its cause.

use thicket_sim::fuzz::FuzzMode;

use crate::support::assert_seeds_pass;

#[test]
#[should_panic(expected = "lacks acknowledgement")]
fn known_issue_acknowledgement_is_missing_after_both_servers_of_a_room_lost_their_disks() {
    assert_seeds_pass(269..270, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "had not shown at the invitation")]
fn known_issue_invitee_lacks_a_text_after_its_inviter_and_the_origin_lost_their_disks() {
    assert_seeds_pass(300_010_342..300_010_343, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "and the only copy")]
fn known_issue_origin_does_not_count_its_only_copy_after_several_disk_losses() {
    assert_seeds_pass(300_000_093..300_000_094, FuzzMode::Rooms);
}

#[test]
#[should_panic(expected = "omits Reconnection")]
fn known_issue_server_stays_unreachable_after_a_start_on_a_lossy_metered_link() {
    assert_seeds_pass(200_100_981..200_100_982, FuzzMode::Faults);
}

#[test]
#[should_panic(expected = "omits Cut")]
fn known_issue_dead_server_behind_a_slow_shared_modem_is_reported_after_an_hour() {
    assert_seeds_pass(200_110_978..200_110_979, FuzzMode::Faults);
}
