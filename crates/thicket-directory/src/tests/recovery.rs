//! What a lost disk, a restore or a retirement must neither give nor take.

use super::*;

#[test]
fn new_account_gets_unanswered_invitation_and_role_only_from_the_operator() {
    for is_new in [true, false] {
        let mut cluster = Cluster::new();
        let open_room = cluster.create_room("amina@0", Access::Open, &[]);
        cluster.appoint_administrator("amina@0", open_room, "jean@1");
        let rooms =
            [Access::Direct, Access::InviteOnly].map(|access| cluster.create_room("amina@0", access, &["jean@1"]));
        cluster.servers[1].store.storage.accounts.get_mut("jean").unwrap().is_new = is_new;
        cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
        // The private rooms open once the server's own records are back, which may be before the invitations arrive.
        cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
        let poster_grant = Change::SetRole { user: get_user("jean@1"), role: Role::Poster, is_granted: true };
        cluster.synchronize_all();
        cluster.call_directory(1, |directory, _, store| directory.update_refill(store, None));
        cluster.change_room("amina@0", open_room, poster_grant).unwrap();
        let list_rights = |cluster: &mut Cluster| {
            cluster.synchronize_all();
            let jean = get_user("jean@1");
            let is_member = |room| {
                cluster
                    .get_room(1, room)
                    .get_account_membership(&jean, AccountId(1))
                    .is_some_and(Membership::is_reachable)
            };
            let is_listed = cluster.get_membership(0, rooms[0], "jean@1") == Some(Membership::Joined);
            [
                is_member(rooms[0]),
                is_member(rooms[1]),
                is_listed,
                cluster.get_room(1, open_room).is_administrator(&jean),
            ]
        };
        assert_eq!(list_rights(&mut cluster), [!is_new; 4]);
        cluster.call_directory(1, |directory, now, store| {
            directory.update_account(now, store, &"jean".into(), AccountChange::Reclaimed(None))
        });
        assert_eq!(list_rights(&mut cluster), [true; 4]);
    }
}

#[test]
fn invitation_of_wire_version_6_goes_to_the_present_account() {
    let mut cluster = Cluster::new();
    let room = RoomId::from_creator(ServerId(0), 7);
    // The creation of a direct room, and the invitation of jean@1.
    for payload in [vec![3 << 3 | 2], [&[4 << 3, 1][..], b"jean"].concat()] {
        let (kind, priority) = (MessageKind::Directory, Priority::Normal);
        let draft = Draft { room, kind, priority, user: "amina".into(), payload: payload.into() };
        cluster.append_message(0, Outgoing::new(room, draft, Vec::new(), None));
        (0..2).for_each(|index| cluster.deliver_message(index, cluster.messages.len() - 1));
    }
    cluster.synchronize_all();
    let membership = cluster.get_room(1, room).get_account_membership(&get_user("jean@1"), AccountId(1));
    assert_eq!([membership, cluster.get_membership(0, room, "jean@1")], [Some(Membership::Joined); 2]);
}

#[test]
fn removal_whose_authority_never_arrives_becomes_a_leave() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::InviteOnly, &["amina@1", "jean@1"]);
    cluster.invite_user("amina@0", room, "jean@2");
    cluster.appoint_administrator("amina@0", room, "jean@2");
    cluster.pass_whole_log(2, 0);
    cluster.delete_certificates(2, room);
    cluster.change_room("jean@2", room, Change::Join).unwrap();
    cluster.change_room("jean@2", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.send_text("jean@2", room, "later").unwrap();
    cluster.pass_whole_log(1, 2);
    assert!(cluster.list_texts(1).is_empty());
    (0..3).for_each(|_| cluster.synchronize_servers(&[1]));
    assert_eq!(
        (cluster.get_membership(1, room, "jean@1"), cluster.list_texts(1)),
        (Some(Membership::Left), vec!["later"])
    );
}

#[test]
fn text_whose_key_is_destroyed_becomes_a_gap() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
    let message = cluster.send_text("amina@0", room, "evacuate").unwrap();
    let gap = thicket_base::message::Gap { log: message.id.log, start: 0, end: message.id.sequence };
    cluster.servers[1].store.storage.show_gap(gap).unwrap();
    cluster.deliver_message(1, cluster.messages.len() - 1);
    (0..30).for_each(|_| cluster.synchronize_servers(&[1]));
    assert_eq!(cluster.servers[1].unreadable_ids, [message.id]);
}

#[test]
fn recovered_leave_of_direct_room_overrides_an_opening_and_earlier_texts_but_no_later_text() {
    let cases = [(false, Membership::Left), (true, Membership::Joined)];
    for ((has_later_text, expected), clock_s) in cases.into_iter().flat_map(|case| [(case, 6000), (case, 0)]) {
        let mut cluster = Cluster::new();
        cluster.unix_time_s = 6000;
        let room = cluster.create_room("jean@1", Access::Direct, &["amina@0"]);
        let mut snapshots = Vec::new();
        for _ in 0..2 {
            cluster.send_text("jean@1", room, "earlier").unwrap();
            cluster.synchronize_all();
            snapshots.push(cluster.servers[1].store.storage.clone());
            cluster.restart_server(1);
        }
        cluster.change_room("jean@1", room, Change::Leave).unwrap();
        cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, snapshots.swap_remove(0));
        cluster.unix_time_s = clock_s;
        cluster.create_room("jean@1", Access::Direct, &["amina@0"]);
        if has_later_text {
            cluster.send_text("jean@1", room, "later").unwrap();
            cluster.restart_server(1);
        }
        (0..2).for_each(|_| cluster.synchronize_all());
        let memberships = [0, 1].map(|index| cluster.get_membership(index, room, "jean@1"));
        assert_eq!(memberships, [Some(expected); 2], "clock_s={clock_s}");
    }
}

#[test]
fn open_room_loses_the_administrator_of_a_retired_server() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Open, &[]);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    let demotion = Change::SetRole { user: get_user("amina@0"), role: Role::Administrator, is_granted: false };
    cluster.change_room("amina@0", room, demotion).unwrap();
    cluster.edit_roster(|roster| roster.servers[1].is_retired = true);
    assert_eq!(
        ["amina@0", "jean@1"].map(|user| cluster.get_room(0, room).is_administrator(&get_user(user))),
        [true, false]
    );
}

#[test]
fn texts_that_return_after_a_restore_do_not_end_a_leave_of_an_earlier_release() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
    cluster.synchronize_all();
    let backup = cluster.servers[1].store.storage.clone();
    cluster.send_text("amina@0", room, "hello").unwrap();
    cluster.synchronize_all();
    cluster.call_directory(1, |directory, now, store| {
        let mut copy = directory.copy_room(room);
        copy.state.edit_member(&get_user("jean@1")).marks.add(marks::MarkKind::LEFT, 1);
        directory.save_room(now, store, copy);
    });
    let replaced = cluster.servers[1].store.storage.load_directory_entries().ok();
    cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, backup.clone());
    for (key, value) in carry_over_entries(backup.clone().load_directory_entries().unwrap(), replaced).unwrap() {
        cluster.servers[1].store.storage.put_directory_entry(&key, Some(&value)).unwrap();
    }
    cluster.servers[1] =
        cluster.start_server(1, cluster.servers[1].private_key, cluster.servers[1].store.storage.clone());
    cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
    cluster.synchronize_all();
    assert_eq!(
        (cluster.list_texts(1), cluster.get_membership(1, room, "jean@1")),
        (vec!["hello"], Some(Membership::Left))
    );
}

#[test]
fn new_account_gets_invitation_and_role_whose_sender_knew_of_the_new_start() {
    let mut cluster = Cluster::new();
    let rooms = [Access::Open, Access::InviteOnly].map(|access| cluster.create_room("amina@0", access, &[]));
    let (jean, log) = (get_user("jean@1"), LogId { origin: ServerId(1), incarnation: 0 });
    cluster.servers[1].store.storage.accounts.get_mut("jean").unwrap().is_new = true;
    cluster.call_directory(1, |directory, _, store| {
        directory.handle_rollback(store);
        directory.update_refill(store, Some(log));
    });
    let appointment = Change::SetRole { user: jean.clone(), role: Role::Administrator, is_granted: true };
    for (room, change) in rooms.into_iter().zip([appointment, Change::Invite(jean.clone())]) {
        let result = cluster.commit_plan("amina@0", |directory, store, name| {
            let plan = directory.plan_change(store, room, name, change)?;
            assert_eq!(plan.find_target_server(ServerId(0)), Some(log.origin));
            Ok(Plan { known_log: Some(log), ..plan })
        });
        result.unwrap();
    }
    cluster.synchronize_all();
    cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
    assert!(cluster.get_room(1, rooms[0]).is_administrator(&jean));
    assert_eq!(cluster.get_room(1, rooms[1]).get_account_membership(&jean, AccountId(1)), Some(Membership::Invited));
}

#[test]
fn restored_invitee_of_large_room_gets_no_more_history() {
    let mut cluster = Cluster::new();
    let members = Vec::from_iter((1..14).map(|index| format!("jean@{index}")));
    let room = cluster.create_joined_room(&Vec::from_iter(members.iter().map(String::as_str)));
    (0..150).for_each(|_| drop(cluster.send_text("jean@1", room, "report")));
    cluster.synchronize_all();
    let backup = cluster.servers[15].store.storage.clone();
    cluster.invite_user("amina@0", room, "jean@15");
    cluster.synchronize_all();
    cluster.restore_server(15, backup);
    assert_eq!(cluster.list_texts(15).len(), 100);
}

/// The server cannot tell this start from a restart, after which it has to accept the join even while it is cut off.
#[test]
#[should_panic(expected = "the older leave has undone the join")]
fn known_issue_recovered_leave_undoes_later_join_of_invite_only_room() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::InviteOnly, &["jean@1"]);
    cluster.synchronize_all();
    let snapshot = cluster.servers[1].store.storage.clone();
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, snapshot);
    cluster.change_room("jean@1", room, Change::Join).unwrap();
    cluster.synchronize_all();
    assert_eq!(
        cluster.get_membership(1, room, "jean@1"),
        Some(Membership::Joined),
        "the older leave has undone the join"
    );
}

#[test]
fn server_with_new_key_gets_a_closed_origins_room_key_from_another_member() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["amina@2", "jean@1", "jean@2"]);
    cluster.change_room("amina@0", room, Change::Remove(get_user("amina@2"))).unwrap();
    cluster.send_text("amina@0", room, "last report").unwrap();
    cluster.pass_whole_log(2, 0);
    cluster.replace_key(1, [99; 32]);
    cluster.pass_whole_log(1, 0);
    (0..8).for_each(|_| cluster.synchronize_servers(&[1, 2]));
    assert_eq!(cluster.list_texts(1), ["last report"]);
}

#[test]
fn repeated_invitation_gives_no_new_account_an_invitation_from_before_the_disk_loss() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::InviteOnly, &["amina@1"]);
    let log = LogId { origin: ServerId(1), incarnation: 0 };
    cluster.servers[1].store.storage.accounts.values_mut().for_each(|account| account.is_new = true);
    cluster.call_directory(1, |directory, _, store| {
        directory.handle_rollback(store);
        directory.update_refill(store, Some(log));
    });
    let result = cluster.commit_plan("amina@0", |directory, store, name| {
        Ok(Plan {
            known_log: Some(log),
            ..directory.plan_change(store, room, name, Change::Invite(get_user("jean@1")))?
        })
    });
    let (kind, priority, first_index) = (MessageKind::Text, Priority::Urgent, cluster.messages.len());
    let draft = Draft { room: result.unwrap(), kind, priority, user: "amina".into(), payload: Payload::default() };
    cluster.call_directory(0, |directory, now, store| drop(directory.prepare_draft(now, store, draft)));
    cluster.deliver_message(1, first_index);
    cluster.synchronize_all();
    let get_membership = |user| cluster.get_room(1, room).get_account_membership(&get_user(user), AccountId(1));
    assert_eq!(["amina@1", "jean@1"].map(get_membership), [None, Some(Membership::Invited)]);
}

#[test]
fn server_whose_leave_is_destroyed_learns_of_it_from_a_former_member() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    let leave_index = cluster.messages.len() - 1;
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Leave).unwrap();
    cluster.wipe_server(1);
    cluster.servers[1].skipped.insert(leave_index);
    cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
    cluster.synchronize_all();
    cluster.call_directory(1, |directory, now, store| {
        directory.finish_recovery(now, store);
        directory.finish_refill(now, store);
    });
    (0..8).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.get_membership(0, room, "jean@1"), Some(Membership::Left));
    assert!(!cluster.get_room(1, room).has_server(ServerId(1)), "the server still lists the room");
}

#[test]
fn returning_server_gets_withdrawal_that_its_origin_recovers_after_the_invitation() {
    for (author, is_recovering) in [("amina@0", true), ("amina@0", false), ("jean@2", true), ("jean@2", false)] {
        let (mut cluster, index) = (Cluster::new(), usize::from(get_user(author).server.0));
        let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
        let order = cluster.send_text(author, room, "cross the river").unwrap().id;
        cluster.synchronize_all();
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
        cluster.synchronize_all();
        let withdrawal = cluster.force_relation(author, room, MessageKind::WITHDRAWAL, order).id;
        // The origin's disk is rolled back, and the only copy of the withdrawal is out of reach for now.
        let withdrawal_index = cluster.messages.len() - 1;
        cluster.servers.iter_mut().for_each(|server| _ = server.skipped.insert(withdrawal_index));
        cluster.invite_user("amina@0", room, "jean@1");
        cluster.synchronize_all();
        is_recovering.then(|| cluster.call_directory(index, |directory, _, store| directory.handle_rollback(store)));
        cluster.deliver_message(index, withdrawal_index);
        cluster.call_directory(index, |directory, now, store| directory.finish_recovery(now, store));
        cluster.synchronize_all();
        assert!(cluster.servers[1].store.storage.is_shown(withdrawal).unwrap(), "{author} {is_recovering}");
    }
}

#[test]
fn account_that_reclaims_its_rooms_gets_a_text_in_a_direct_room_that_it_had_left() {
    for is_reclaiming in [true, false] {
        let mut cluster = Cluster::new();
        let room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
        cluster.synchronize_all();
        cluster.change_room("jean@1", room, Change::Leave).unwrap();
        cluster.synchronize_all();
        cluster.set_account("jean@1", 2, false);
        cluster.servers[1].store.storage.accounts.get_mut("jean").unwrap().is_reclaiming = is_reclaiming;
        cluster.wipe_server(1);
        cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
        cluster.synchronize_all();
        cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
        cluster.set_account("jean@1", 2, false);
        if !is_reclaiming {
            cluster.call_directory(1, |directory, now, store| {
                directory.update_account(now, store, &"jean".into(), AccountChange::Reclaimed(None))
            });
        }
        cluster.synchronize_all();
        assert_eq!(cluster.get_membership(0, room, "jean@1"), Some(Membership::Left));
        cluster.send_text("amina@0", room, "evacuate").unwrap();
        cluster.synchronize_all();
        let membership = cluster.get_room(1, room).get_account_membership(&get_user("jean@1"), AccountId(2));
        assert_eq!(membership, Some(Membership::Joined), "is_reclaiming={is_reclaiming}");
    }
}

#[test]
#[should_panic(expected = "the removal is void")]
fn known_issue_removal_is_void_if_its_administrators_appointment_by_an_earlier_release_is_destroyed() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::Open, &["jean@1", "jean@2"]);
    cluster.appoint_administrator("amina@0", room, "jean@2");
    cluster.pass_whole_log(2, 0);
    cluster.delete_certificates(2, room);
    cluster.change_room("jean@2", room, Change::Remove(get_user("jean@1"))).unwrap();
    (0..30).for_each(|_| cluster.synchronize_servers(&[1, 2]));
    assert!(cluster.get_room(2, room).is_removed(&get_user("jean@1")));
    assert!(cluster.get_room(1, room).is_removed(&get_user("jean@1")), "the removal is void");
}

/// The remover learns of the removal again from the exits in its own later grant, which does not name the removed server.
#[test]
#[should_panic(expected = "the removed user is still a member")]
fn known_issue_removed_users_server_does_not_learn_of_the_removal_after_disk_losses_at_both_servers() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.messages.pop();
    cluster.send_text("amina@0", room, "report").unwrap();
    cluster.wipe_server(0);
    cluster.call_directory(0, |directory, _, store| directory.handle_rollback(store));
    cluster.synchronize_all();
    cluster.call_directory(0, |directory, now, store| {
        directory.finish_recovery(now, store);
        directory.finish_refill(now, store);
    });
    (0..3).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.get_membership(0, room, "jean@1"), Some(Membership::Removed));
    assert!(
        cluster.get_membership(1, room, "jean@1") == Some(Membership::Removed),
        "the removed user is still a member"
    );
}

/// Only the creation has the room's description, without which a server answers no request for a key.
#[test]
#[should_panic(expected = "the creator lacks the text")]
fn known_issue_creator_with_a_new_key_gets_no_room_key_if_disk_losses_destroy_the_creation() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::InviteOnly, &["jean@0", "jean@1"]);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@0"))).unwrap();
    cluster.synchronize_all();
    cluster.send_text("jean@1", room, "report").unwrap();
    cluster.replace_key(0, [99; 32]);
    for index in 0..2 {
        cluster.wipe_server(index);
        cluster.servers[index].skipped.insert(0);
    }
    (0..4).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.list_texts(1), ["report"]);
    assert!(cluster.list_texts(0) == ["report"], "the creator lacks the text");
}
