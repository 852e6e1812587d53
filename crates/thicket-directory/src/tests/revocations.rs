//! What an administrator does while another one removes that user.

use super::*;

impl Cluster {
    /// Returns a room of the servers 0 to 2 that `amina@0` and `jean@1` administer.
    fn create_room_with_two_administrators(access: Access) -> (Self, RoomId) {
        let mut cluster = Self::new();
        let room = cluster.create_signed_room(access, &["jean@1", "jean@2"]);
        cluster.appoint_administrator("amina@0", room, "jean@1");
        cluster.change_room("amina@0", room, Change::SetRestricted(true)).unwrap();
        cluster.synchronize_all();
        (cluster, room)
    }

    fn list_administrators(&self, index: usize, room: RoomId) -> Vec<UserId> {
        let members = self.get_room(index, room).list_members().into_iter();
        members.filter(|member| member.is_administrator).map(|member| member.user).collect()
    }
}

fn build_appointment(user: &str, is_granted: bool) -> Change {
    Change::SetRole { user: get_user(user), role: Role::Administrator, is_granted }
}

#[test]
fn removed_administrator_cannot_take_the_room_during_a_cut() {
    let cases = [Access::Open, Access::InviteOnly].into_iter().flat_map(|access| [(access, 0), (access, 86_400)]);
    for ((access, clock_s), has_counter_removal) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let (mut cluster, room) = Cluster::create_room_with_two_administrators(access);
        cluster.unix_time_s = 6000;
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
        cluster.unix_time_s = clock_s;
        if has_counter_removal {
            cluster.change_room("jean@1", room, Change::Remove(get_user("amina@0"))).unwrap();
        }
        cluster.change_room("jean@1", room, Change::SetRestricted(false)).unwrap();
        if access == Access::InviteOnly {
            cluster.invite_user("jean@1", room, "amina@1");
            cluster.change_room("amina@1", room, Change::Join).unwrap();
        }
        cluster.appoint_administrator("jean@1", room, "amina@1");
        cluster.appoint_administrator("amina@1", room, "jean@2");
        let poster_grant = Change::SetRole { user: get_user("jean@2"), role: Role::Poster, is_granted: true };
        cluster.change_room("amina@0", room, poster_grant).unwrap();
        (0..2).for_each(|index| cluster.restart_server(index));
        (0..8).for_each(|_| cluster.synchronize_all());
        if has_counter_removal {
            let view = cluster.get_room(2, room);
            assert!(["amina@0", "jean@1"].iter().all(|user| view.is_removed(&get_user(user))), "{access:?}");
            assert!(view.is_restricted() && !view.has_user(&get_user("amina@1")), "{access:?}");
            assert!(!view.state.members.iter().any(member::Member::is_named_administrator), "{access:?}");
            assert!(!cluster.get_room(1, room).has_user(&get_user("amina@1")), "{access:?}");
            continue;
        }
        cluster.send_text("jean@2", room, "report").unwrap();
        cluster.synchronize_all();
        for index in [0, 2] {
            assert_eq!(cluster.list_administrators(index, room), [get_user("amina@0")], "{access:?}");
            assert!(cluster.get_room(index, room).is_restricted() && cluster.list_texts(index) == ["report"]);
            assert!(!cluster.get_room(index, room).has_user(&get_user("amina@1")));
        }
    }
}

#[test]
fn outsider_whom_a_removed_administrator_has_left_alone_in_the_room_is_removed() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::InviteOnly, &["jean@1"]);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.send_text("amina@0", room, "secret").unwrap();
    cluster.change_room("jean@1", room, Change::Remove(get_user("amina@0"))).unwrap();
    cluster.invite_user("jean@1", room, "jean@2");
    (0..2).for_each(|_| cluster.synchronize_all());
    assert!(cluster.get_room(0, room).list_servers().is_empty());
    assert_eq!((cluster.get_membership(2, room, "jean@2"), cluster.list_texts(2)), (Some(Membership::Removed), vec![]));
}

#[test]
fn changes_of_a_removed_administrators_appointee_at_another_server_are_undone() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.send_text("amina@0", room, "secret").unwrap();
    cluster.appoint_administrator("jean@1", room, "jean@2");
    cluster.pass_whole_log(2, 1);
    cluster.invite_user("jean@2", room, "jean@3");
    cluster.change_room("jean@2", room, build_appointment("amina@0", false)).unwrap();
    // The invitee gets nothing from the remover's server, which undoes the invitation on its arrival.
    [2, 1].into_iter().for_each(|origin| cluster.pass_whole_log(0, origin));
    [2, 0].into_iter().for_each(|origin| cluster.pass_whole_log(3, origin));
    assert!(cluster.list_texts(3).is_empty());
    cluster.synchronize_all();
    assert_eq!(cluster.list_administrators(2, room), [get_user("amina@0")]);
    assert_eq!(cluster.get_membership(3, room, "jean@3"), Some(Membership::Removed));
}

#[test]
fn removed_administrators_known_invitation_and_removal_of_another_user_stand() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
    cluster.invite_user("jean@1", room, "jean@3");
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.change_room("jean@1", room, Change::Remove(get_user("jean@2"))).unwrap();
    cluster.invite_user("jean@1", room, "jean@4");
    cluster.synchronize_all();
    let memberships = ["jean@2", "jean@3", "jean@4"].map(|user| cluster.get_membership(0, room, user).unwrap());
    assert_eq!(memberships, [Membership::Removed, Membership::Invited, Membership::Removed]);
}

#[test]
fn change_that_the_remover_has_made_too_stands() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    for author in ["amina@0", "jean@1"] {
        cluster.invite_user(author, room, "jean@3");
        cluster.appoint_administrator(author, room, "jean@2");
        cluster.change_room(author, room, Change::SetRestricted(false)).unwrap();
    }
    for is_restricted in [true, false] {
        cluster.change_room("jean@1", room, Change::SetRestricted(is_restricted)).unwrap();
    }
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(2, room, "jean@3"), Some(Membership::Invited));
    assert_eq!(cluster.list_administrators(2, room), ["amina@0", "jean@2"].map(get_user));
    assert!(!cluster.get_room(2, room).is_restricted());
}

#[test]
fn changes_after_a_new_appointment_survive_a_replay_and_lost_disks() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::Open);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.appoint_administrator("amina@0", room, "jean@1");
    cluster.synchronize_all();
    cluster.appoint_administrator("jean@1", room, "jean@2");
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.synchronize_all();
    for index in 0..2 {
        (0..cluster.messages.len()).for_each(|message_index| cluster.deliver_message(index, message_index));
        cluster.wipe_server(index);
        cluster.synchronize_all();
    }
    assert_eq!(cluster.list_administrators(2, room), ["amina@0", "jean@2"].map(get_user));
}

#[test]
fn server_that_refills_its_disk_undoes_no_change_that_it_has_yet_to_fetch() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::Open);
    cluster.appoint_administrator("jean@1", room, "jean@2");
    cluster.synchronize_all();
    cluster.wipe_server(0);
    cluster.call_directory(0, |directory, _, store| directory.handle_rollback(store));
    cluster.pass_whole_log(0, 0);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.synchronize_all();
    assert_eq!(cluster.list_administrators(2, room), ["amina@0", "jean@2"].map(get_user));
}

#[test]
fn removal_from_open_room_is_as_short_with_many_administrators_as_with_one() {
    let lengths = [2..2, 2..16].map(|indexes| {
        let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::Open);
        indexes.clone().for_each(|index| cluster.appoint_administrator("amina@0", room, &format!("jean@{index}")));
        let first_index = cluster.messages.len();
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
        (first_index..cluster.messages.len()).for_each(|index| cluster.deliver_message(1, index));
        assert_eq!(cluster.list_administrators(1, room).len(), indexes.len() + 1);
        cluster.messages[first_index].payload.bytes.len()
    });
    assert!(lengths[1] <= lengths[0] + 8, "{lengths:?}");
}

#[test]
fn removal_undoes_changes_whatever_became_of_the_role_before_or_after_it() {
    let (jean, demotion) = (get_user("jean@1"), build_appointment("jean@1", false));
    let removal = Change::Remove(jean.clone());
    for changes in [
        vec![demotion.clone(), removal.clone()],
        vec![demotion.clone(), build_appointment("jean@1", true), removal.clone()],
        vec![removal.clone(), Change::Invite(jean)],
    ] {
        let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
        changes.iter().for_each(|change| cluster.change_room("amina@0", room, change.clone()).unwrap());
        cluster.invite_user("jean@1", room, "jean@3");
        cluster.change_room("jean@1", room, Change::Remove(get_user("amina@0"))).unwrap();
        (0..2).for_each(|_| cluster.synchronize_all());
        let memberships = ["amina@0", "jean@3"].map(|user| cluster.get_membership(2, room, user));
        assert_eq!(memberships, [Some(Membership::Removed); 2], "{changes:?}");
    }
}

#[test]
fn removal_undoes_invitation_in_room_without_named_administrator() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
    cluster.change_room("amina@0", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    cluster.change_room("jean@1", room, Change::Remove(get_user("jean@2"))).unwrap();
    cluster.invite_user("jean@2", room, "jean@3");
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(1, room, "jean@3"), Some(Membership::Removed));
}

#[test]
fn join_and_change_that_overtake_a_removed_administrators_records_are_undone() {
    let (cluster, room) = run_overtaking_changes(build_appointment("amina@0", false));
    assert_eq!(cluster.list_administrators(2, room), [get_user("amina@0")]);

    let (cluster, room) = run_overtaking_changes(Change::Remove(get_user("amina@0")));
    assert_eq!(cluster.get_membership(2, room, "amina@0"), Some(Membership::Removed));
    assert!(!cluster.get_room(2, room).state.has_named_administrator());
}

/// Asserts that a removed administrator's invitee and an appointee's are removed. That appointee also makes `last_change`.
fn run_overtaking_changes(last_change: Change) -> (Cluster, RoomId) {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.send_text("amina@0", room, "secret").unwrap();
    cluster.pass_whole_log(0, 0);
    cluster.invite_user("jean@1", room, "jean@3");
    cluster.appoint_administrator("jean@1", room, "jean@2");
    [2, 3].into_iter().for_each(|index| cluster.pass_whole_log(index, 1));
    cluster.change_room("jean@3", room, Change::Join).unwrap();
    cluster.invite_user("jean@2", room, "jean@4");
    cluster.change_room("jean@2", room, last_change).unwrap();
    [3, 2].into_iter().for_each(|origin| cluster.pass_whole_log(0, origin));
    cluster.pass_whole_log(3, 0);
    assert!(cluster.list_texts(3).is_empty());
    (0..2).for_each(|_| cluster.synchronize_all());
    assert_eq!(["jean@3", "jean@4"].map(|user| cluster.get_membership(2, room, user)), [Some(Membership::Removed); 2]);
    (cluster, room)
}

#[test]
fn mutual_removals_both_stand_and_undo_the_other_changes_of_both_sides() {
    for (access, is_named) in [(Access::Open, true), (Access::InviteOnly, true), (Access::InviteOnly, false)] {
        let (mut cluster, room) = Cluster::create_room_with_two_administrators(access);
        if !is_named {
            ["jean@1", "amina@0"]
                .into_iter()
                .for_each(|user| cluster.change_room("amina@0", room, build_appointment(user, false)).unwrap());
            cluster.synchronize_all();
        }
        for (author, target, accomplice) in [("jean@1", "amina@0", "jean@3"), ("amina@0", "jean@1", "jean@4")] {
            // The target's server is no recipient of what follows in a private room.
            cluster.change_room(author, room, Change::Remove(get_user(target))).unwrap();
            (access == Access::InviteOnly).then(|| cluster.invite_user(author, room, accomplice));
            is_named.then(|| cluster.appoint_administrator(author, room, accomplice));
        }
        cluster.change_room("jean@1", room, Change::SetRestricted(false)).unwrap();
        if access == Access::InviteOnly {
            cluster.pass_whole_log(3, 1);
            cluster.change_room("jean@3", room, Change::Join).unwrap();
            cluster.invite_user("jean@3", room, "jean@5");
        }
        (0..2).for_each(|index| cluster.restart_server(index));
        (0..8).for_each(|_| cluster.synchronize_all());
        let (view, case) = (cluster.get_room(2, room), format!("{access:?} is_named={is_named}"));
        assert!(["amina@0", "jean@1"].iter().all(|user| view.is_removed(&get_user(user))), "{case}");
        assert!(
            view.is_restricted() && !view.state.members.iter().any(member::Member::is_named_administrator),
            "{case}"
        );
        for index in (0..6).filter(|_| access == Access::InviteOnly) {
            assert_eq!(
                cluster.get_room(index, room).has_server(ServerId(index as u16)),
                index == 2,
                "{case} index={index}"
            );
        }
    }
}

#[test]
fn user_whose_appointment_was_undone_administers_a_room_without_named_administrator() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
    cluster.invite_user("amina@0", room, "jean@0");
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.appoint_administrator("jean@1", room, "jean@2");
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    cluster.invite_user("jean@2", room, "jean@3");
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(2, room, "jean@3"), Some(Membership::Invited));
}

#[test]
fn removal_of_the_remover_by_a_third_administrator_does_not_end_the_undoing() {
    for is_signed in [false, true] {
        let mut cluster = Cluster::new();
        let room = match is_signed {
            true => cluster.create_signed_room(Access::InviteOnly, &["jean@1", "jean@2"]),
            false => cluster.create_joined_room(&["jean@1", "jean@2"]),
        };
        ["jean@1", "jean@2"].into_iter().for_each(|user| cluster.appoint_administrator("amina@0", room, user));
        cluster.synchronize_all();
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
        cluster.change_room("jean@2", room, Change::Remove(get_user("amina@0"))).unwrap();
        cluster.synchronize_servers(&[0, 2]);
        cluster.invite_user("jean@1", room, "jean@3");
        cluster.synchronize_all();
        let memberships = ["amina@0", "jean@3"].map(|user| cluster.get_membership(2, room, user));
        assert_eq!(memberships, [Some(Membership::Removed); 2], "is_signed={is_signed}");
    }
}

#[test]
fn removed_administrators_changes_are_undone_after_the_remover_has_left_a_large_room() {
    let (mut cluster, members) = (Cluster::new(), Vec::from_iter((1..14).map(|index| format!("jean@{index}"))));
    let room = cluster.create_joined_room(&Vec::from_iter(members.iter().map(String::as_str)));
    ["jean@1", "jean@2"].into_iter().for_each(|user| cluster.appoint_administrator("amina@0", room, user));
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.change_room("amina@0", room, Change::Leave).unwrap();
    cluster.invite_user("jean@1", room, "jean@14");
    cluster.appoint_administrator("jean@1", room, "jean@3");
    cluster.pass_whole_log(3, 1);
    cluster.invite_user("jean@3", room, "jean@15");
    (0..8).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.list_administrators(2, room), [get_user("jean@2")]);
    assert_eq!(
        ["jean@14", "jean@15"].map(|user| cluster.get_membership(2, room, user)),
        [Some(Membership::Removed); 2]
    );
}

impl Cluster {
    /// Returns a room in which `jean@1` has appointed `jean@2`, and `amina@0` has then removed `jean@1` and lost her disk. Without
    /// knowledge of that, `jean@1` has lifted the restriction.
    fn create_room_with_wiped_remover(access: Access) -> (Self, RoomId) {
        let (mut cluster, room) = Cluster::create_room_with_two_administrators(access);
        cluster.appoint_administrator("jean@1", room, "jean@2");
        cluster.synchronize_all();
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
        cluster.change_room("jean@1", room, Change::SetRestricted(false)).unwrap();
        cluster.wipe_server(0);
        cluster.call_directory(0, |directory, _, store| directory.handle_rollback(store));
        (cluster, room)
    }

    /// Wipes server 0, which has removed `jean@1` from `room`. It catches up before the messages of that user's server arrive.
    fn recover_wiped_remover(&mut self, room: RoomId) {
        self.wipe_server(0);
        self.call_directory(0, |directory, _, store| directory.handle_rollback(store));
        self.pass_whole_log(0, 0);
        self.finish_catch_up(0);
        (0..8).for_each(|_| self.synchronize_all());
        assert!(self.get_room(2, room).is_removed(&get_user("jean@1")));
    }

    fn finish_catch_up(&mut self, index: usize) {
        self.call_directory(index, |directory, now, store| {
            directory.finish_recovery(now, store);
            directory.finish_refill(now, store);
        });
    }
}

#[test]
fn remover_that_has_lost_its_disk_undoes_just_the_changes_that_it_never_had() {
    for access in [Access::Open, Access::InviteOnly] {
        let (mut cluster, room) = Cluster::create_room_with_wiped_remover(access);
        cluster.pass_whole_log(0, 0);
        cluster.restart_server(0);
        cluster.finish_catch_up(0);
        (0..8).for_each(|_| cluster.synchronize_all());
        assert_eq!(cluster.list_administrators(2, room), ["amina@0", "jean@2"].map(get_user), "{access:?}");
        assert!(cluster.get_room(2, room).is_restricted(), "{access:?}");
    }
}

#[test]
#[should_panic(expected = "the restriction stays lifted")]
fn known_issue_removed_administrators_change_stays_if_it_arrives_while_the_remover_catches_up() {
    let (mut cluster, room) = Cluster::create_room_with_wiped_remover(Access::Open);
    cluster.synchronize_all();
    cluster.finish_catch_up(0);
    cluster.synchronize_all();
    assert!(cluster.get_room(2, room).is_restricted(), "the restriction stays lifted");
}

#[test]
#[should_panic(expected = "the restriction stays lifted")]
fn known_issue_removed_administrators_change_stays_if_the_removers_disk_loss_destroys_its_notice() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::Open);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    // The notice follows the removal's record.
    cluster.messages.pop();
    cluster.change_room("jean@1", room, Change::SetRestricted(false)).unwrap();
    cluster.recover_wiped_remover(room);
    assert!(cluster.get_room(2, room).is_restricted(), "the restriction stays lifted");
}

#[test]
#[should_panic(expected = "the restriction stays lifted")]
fn known_issue_removed_administrators_change_stays_after_a_disk_loss_if_the_remover_knew_over_500() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::Open);
    for index in 0..501 {
        let change = Change::SetRole { user: get_user("jean@2"), role: Role::Poster, is_granted: index % 2 == 0 };
        cluster.change_room("jean@1", room, change).unwrap();
    }
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.change_room("jean@1", room, Change::SetRestricted(false)).unwrap();
    cluster.recover_wiped_remover(room);
    assert!(cluster.get_room(2, room).is_restricted(), "the restriction stays lifted");
}

#[test]
fn unban_gives_no_access_and_is_undone_if_its_author_was_removed() {
    for (is_author_removed, expected) in [(false, Membership::Left), (true, Membership::Removed)] {
        let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@2"))).unwrap();
        cluster.synchronize_all();
        if is_author_removed {
            cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
        }
        cluster.change_room("jean@1", room, Change::Unban(get_user("jean@2"))).unwrap();
        (0..4).for_each(|_| cluster.synchronize_all());
        cluster.restart_server(0);
        let message = cluster.send_text("amina@0", room, "secret").unwrap();
        cluster.synchronize_all();
        assert_eq!(cluster.get_membership(0, room, "jean@2"), Some(expected));
        assert!(!cluster.can_decrypt(2, &message) && cluster.change_room("jean@2", room, Change::Join).is_err());

        cluster.invite_user("amina@0", room, "jean@2");
        cluster.synchronize_all();
        assert_eq!(cluster.change_room("jean@2", room, Change::Join), Ok(()));
    }
}

#[test]
#[should_panic(expected = "the appointment stays")]
fn known_issue_removed_administrators_change_stays_if_an_earlier_release_has_made_it() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::Open);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    // The change of an earlier release has no mark of its author.
    cluster.call_directory(1, |directory, now, store| {
        let mut room = directory.copy_room(room);
        let mut state = room.state.clone();
        directory.set_role(&mut state, &get_user("jean@2"), Role::Administrator, true);
        room.apply_own_state(state);
        directory.save_room(now, store, room);
    });
    (0..2).for_each(|_| cluster.synchronize_all());
    assert!(cluster.get_room(2, room).is_removed(&get_user("jean@1")));
    assert_eq!(cluster.list_administrators(2, room), [get_user("amina@0")], "the appointment stays");
}

#[test]
fn join_of_an_appointees_invitee_that_overtakes_both_invitations_is_undone() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    for index in [3, 4, 5] {
        let (inviter, invitee) = (if index == 3 { 1 } else { index - 1 }, format!("jean@{index}"));
        cluster.invite_user(&format!("jean@{inviter}"), room, &invitee);
        cluster.appoint_administrator(&format!("jean@{inviter}"), room, &invitee);
        cluster.pass_whole_log(index.into(), inviter);
        cluster.change_room(&invitee, room, Change::Join).unwrap();
    }
    [5, 4, 3, 1].into_iter().for_each(|origin| cluster.pass_whole_log(0, origin));
    (0..4).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.get_room(2, room).list_servers(), [ServerId(0), ServerId(2)].into());
}

#[test]
fn invitation_by_a_user_whom_a_removed_administrator_has_appointed_twice_is_undone() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    for is_granted in [true, false, true] {
        cluster.change_room("jean@1", room, build_appointment("jean@2", is_granted)).unwrap();
    }
    cluster.pass_whole_log(2, 1);
    cluster.invite_user("jean@2", room, "jean@3");
    [1, 2].into_iter().for_each(|origin| cluster.pass_whole_log(0, origin));
    (0..4).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.get_membership(0, room, "jean@3"), Some(Membership::Removed));
}

#[test]
#[should_panic(expected = "the appointee's invitee stays")]
fn known_issue_invitee_of_a_demoted_appointee_stays_if_its_join_overtakes_the_appointment() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.appoint_administrator("jean@1", room, "jean@2");
    cluster.pass_whole_log(2, 1);
    cluster.invite_user("jean@2", room, "jean@3");
    cluster.synchronize_servers(&[1, 2, 3]);
    cluster.change_room("jean@1", room, build_appointment("jean@2", false)).unwrap();
    cluster.pass_whole_log(3, 1);
    cluster.change_room("jean@3", room, Change::Join).unwrap();
    [3, 1, 2].into_iter().for_each(|origin| cluster.pass_whole_log(0, origin));
    (0..4).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.get_membership(0, room, "jean@3"), Some(Membership::Removed), "the appointee's invitee stays");
}
