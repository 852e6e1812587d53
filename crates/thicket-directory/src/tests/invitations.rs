//! An invitee gets every message that its inviter had not shown, and no more of the earlier ones than its history.

use super::*;

/// Returns a room in which server 1 has written "concurrent" without knowledge of what server 0 does next.
fn create_room_with_concurrent_text(cluster: &mut Cluster, members: &[&str]) -> RoomId {
    let room = cluster.create_joined_room(members);
    cluster.send_text("jean@1", room, "concurrent").unwrap();
    room
}

#[test]
fn invitee_of_an_invitee_gets_concurrent_text() {
    // Either the origin never hears of the invitations, or it does and the inviters never get its text.
    for reachable in [[0, 2, 3], [1, 2, 3]] {
        let mut cluster = Cluster::new();
        let room = create_room_with_concurrent_text(&mut cluster, &["jean@1"]);
        cluster.invite_user("amina@0", room, "jean@2");
        cluster.appoint_administrator("amina@0", room, "jean@2");
        cluster.pass_whole_log(2, 0);
        cluster.change_room("jean@2", room, Change::Join).unwrap();
        cluster.invite_user("jean@2", room, "jean@3");
        cluster.pass_whole_log(reachable[0], 1 - reachable[0] as u16);
        cluster.synchronize_servers(&reachable);
        assert_eq!(cluster.list_texts(3), ["concurrent"], "reachable={reachable:?}");
    }
}

#[test]
fn invitee_gets_concurrent_text_although_inviter_and_origin_have_left() {
    let mut cluster = Cluster::new();
    let room = create_room_with_concurrent_text(&mut cluster, &["jean@1"]);
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.invite_user("amina@0", room, "jean@2");
    cluster.change_room("amina@0", room, Change::Leave).unwrap();
    (1..3).for_each(|index| cluster.pass_whole_log(index, 0));
    cluster.synchronize_servers(&[1, 2]);
    assert_eq!(cluster.list_texts(2), ["concurrent"]);
}

#[test]
fn server_gets_text_from_between_one_users_leave_and_anothers_invitation() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "amina@2"]);
    cluster.change_room("amina@2", room, Change::Leave).unwrap();
    cluster.pass_whole_log(1, 2);
    cluster.send_text("jean@1", room, "concurrent").unwrap();
    cluster.invite_user("amina@0", room, "jean@2");
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(2), ["concurrent"]);
}

#[test]
fn invitee_of_large_room_gets_text_that_it_passed_before_it_subscribed() {
    let mut cluster = Cluster::new();
    invite_to_large_room(&mut cluster);
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(15), ["concurrent"]);
}

#[test]
fn forwarded_text_of_unknown_author_and_of_maximal_length_is_shown() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    cluster.invite_user("amina@0", room, "jean@2");
    let texts = ["first".to_owned(), "second".to_owned(), "x".repeat(thicket_base::message::MAX_DRAFT_BYTES)];
    // The first text, which has named the author, is lost on its way to the invitee.
    cluster.send_text("service@1", room, &texts[0]).unwrap();
    cluster.pass_whole_log(0, 1);
    cluster.servers[2].skipped.insert(cluster.messages.len() - 1);
    texts[1..].iter().for_each(|text| drop(cluster.send_text("service@1", room, text)));
    cluster.pass_whole_log(0, 1);
    cluster.pass_whole_log(2, 0);
    assert_eq!(cluster.list_texts(2), texts[1..]);
}

#[test]
fn history_is_a_suffix_within_its_limits_and_reports_what_it_omits() {
    for (lengths, expected_count) in [(vec![5; 100], 100), (vec![5; 101], 100), (vec![5, 5000, 5000], 1)] {
        let mut cluster = Cluster::new();
        let room = cluster.create_joined_room(&["jean@1"]);
        lengths.iter().for_each(|&length| drop(cluster.send_text("jean@1", room, &"x".repeat(length))));
        cluster.synchronize_all();
        cluster.invite_user("amina@0", room, "jean@2");
        cluster.appoint_administrator("amina@0", room, "jean@2");
        cluster.synchronize_all();
        cluster.change_room("jean@2", room, Change::Join).unwrap();
        cluster.invite_user("jean@2", room, "jean@3");
        cluster.synchronize_all();
        for index in [2, 3] {
            let actual = (cluster.list_texts(index).len(), cluster.get_room(index, room).has_earlier_messages());
            assert_eq!(actual, (expected_count, expected_count < lengths.len()), "index={index}");
        }
    }
}

#[test]
fn history_is_readable_after_many_changes_of_key() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&[]);
    for index in 0..70 {
        cluster.invite_user("amina@0", room, "jean@0");
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@0"))).unwrap();
        (index < 3).then(|| cluster.send_text("amina@0", room, "standing order"));
    }
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.pass_whole_log(1, 0);
    assert_eq!(cluster.list_texts(1), ["standing order"; 3]);
}

#[test]
fn forwarding_ends_although_two_servers_have_invited_each_other() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@3"]);
    cluster.send_text("jean@3", room, "concurrent").unwrap();
    for (inviter, invitee) in [("amina@0", "jean@1"), ("jean@1", "jean@2")] {
        cluster.invite_user(inviter, room, invitee);
        cluster.appoint_administrator(inviter, room, invitee);
        cluster.synchronize_servers(&[0, 1, 2]);
        cluster.change_room(invitee, room, Change::Join).unwrap();
    }
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_servers(&[0, 1, 2]);
    cluster.invite_user("jean@2", room, "jean@1");
    for _ in 0..50 {
        (0..4).for_each(|index| (0..4).for_each(|origin| cluster.pass_whole_log(index, origin)));
    }
    assert!(cluster.messages.iter().filter(|message| message.kind == MessageKind::ROOM_HISTORY).count() <= 5);
    assert_eq!(cluster.list_texts(2), ["concurrent"]);
}

#[test]
fn direct_text_ends_a_leave_that_its_sender_did_not_know_of() {
    for has_sender_left in [false, true] {
        let mut cluster = Cluster::new();
        let room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
        cluster.send_text("amina@0", room, "hello").unwrap();
        has_sender_left.then(|| cluster.change_room("amina@0", room, Change::Leave));
        cluster.synchronize_all();
        cluster.change_room("jean@1", room, Change::Leave).unwrap();
        cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
        cluster.send_text("amina@0", room, "evacuate").unwrap();
        cluster.synchronize_all();
        assert_eq!([0, 1].map(|index| cluster.get_membership(index, room, "jean@1")), [Some(Membership::Joined); 2]);

        // Texts that return after a disk loss do not end a later leave.
        cluster.change_room("jean@1", room, Change::Leave).unwrap();
        cluster.wipe_server(1);
        cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
        cluster.pass_whole_log(1, 1);
        cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
        cluster.synchronize_all();
        assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Left));
    }
}

#[test]
fn account_that_is_enabled_after_its_leave_gets_direct_text() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
    cluster.synchronize_all();
    for (is_disabled, change) in [(true, AccountChange::Disabled), (false, AccountChange::Enabled)] {
        cluster.set_account("jean@1", 1, is_disabled);
        cluster.call_directory(1, |directory, now, store| directory.update_account(now, store, &"jean".into(), change));
        cluster.change_room("jean@1", room, Change::Leave).unwrap();
        cluster.synchronize_all();
    }
    cluster.send_text("amina@0", room, "welcome back").unwrap();
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Joined));
}

#[test]
fn origin_whose_messages_have_expired_at_the_inviter_sends_only_the_latest() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    let ids = [(); 250].map(|()| cluster.send_text("jean@1", room, "report").unwrap().id);
    cluster.synchronize_all();
    cluster.servers[0].store.storage.delete_text(ids[0].log, u32::MAX).unwrap();
    cluster.invite_user("amina@0", room, "jean@2");
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(2).len(), 100);
}

#[test]
fn origin_sends_every_text_of_a_long_cut() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    cluster.send_text("amina@0", room, "first").unwrap();
    cluster.synchronize_all();
    (0..250).for_each(|_| drop(cluster.send_text("jean@1", room, "report")));
    cluster.invite_user("amina@0", room, "jean@2");
    (1..3).for_each(|index| cluster.pass_whole_log(index, 0));
    cluster.synchronize_servers(&[1, 2]);
    assert_eq!(cluster.list_texts(2).len(), 251);
}

/// Returns a room of 14 servers, whose invitee 15 has subscribed after it had passed the text "concurrent" of server 1.
fn invite_to_large_room(cluster: &mut Cluster) -> RoomId {
    let members = Vec::from_iter((1..14).map(|index| format!("jean@{index}")));
    let room = create_room_with_concurrent_text(cluster, &Vec::from_iter(members.iter().map(String::as_str)));
    cluster.pass_whole_log(15, 1);
    cluster.invite_user("amina@0", room, "jean@15");
    cluster.synchronize_servers(&[0, 15]);
    room
}

#[test]
fn inviter_forwards_late_text_that_its_invitee_passed_before_it_subscribed() {
    let mut cluster = Cluster::new();
    invite_to_large_room(&mut cluster);
    cluster.restart_server(0);
    cluster.pass_whole_log(0, 1);
    cluster.pass_whole_log(15, 0);
    assert_eq!(cluster.list_texts(15), ["concurrent"]);
}

#[test]
fn invitee_fetches_passed_text_of_a_concurrent_invitee_whose_clock_is_ahead() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    cluster.synchronize_all();
    cluster.invite_user("jean@1", room, "jean@14");
    cluster.synchronize_servers(&[1, 14]);
    cluster.change_room("jean@14", room, Change::Join).unwrap();
    cluster.unix_time_s = 86_400;
    cluster.send_text("jean@14", room, "concurrent").unwrap();
    cluster.unix_time_s = 0;
    [1, 14].into_iter().for_each(|origin| cluster.pass_whole_log(15, origin));
    cluster.invite_user("amina@0", room, "jean@15");
    cluster.synchronize_servers(&[0, 15]);
    [1, 14].into_iter().for_each(|origin| cluster.pass_whole_log(0, origin));
    cluster.synchronize_servers(&[0, 15]);
    // The invitee has to request the text again, which the inviter has stored.
    cluster.pass_whole_log(15, 14);
    assert_eq!(cluster.list_texts(15), ["concurrent"]);
}

/// Returns a room of the servers 0 to 13.
fn create_large_room(cluster: &mut Cluster) -> RoomId {
    let members = Vec::from_iter((1..14).map(|index| format!("jean@{index}")));
    cluster.create_joined_room(&Vec::from_iter(members.iter().map(String::as_str)))
}

/// Like [`create_large_room`], without the mark by which every membership has a span.
fn create_large_room_of_earlier_release(cluster: &mut Cluster) -> RoomId {
    let room = create_large_room(cluster);
    for index in 0..14 {
        cluster.call_directory(index, |directory, now, store| {
            let mut room = directory.copy_room(room);
            room.state.marks = Default::default();
            directory.save_room(now, store, room);
        });
    }
    room
}

#[test]
fn wiped_origin_of_large_room_sends_text_that_the_invitee_passed_before_it_subscribed() {
    let mut cluster = Cluster::new();
    invite_to_large_room(&mut cluster);
    cluster.wipe_server(1);
    cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
    for _ in 0..2 {
        cluster.servers[1].skipped.clear();
        (0..16).for_each(|origin| cluster.pass_whole_log(1, origin));
    }
    cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
    cluster.synchronize_servers(&[1, 15]);
    assert_eq!(cluster.list_texts(15), ["concurrent"]);
}

#[test]
fn inviter_forwards_text_that_it_got_during_its_recovery() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    cluster.send_text("jean@1", room, "history").unwrap();
    cluster.synchronize_all();
    cluster.send_text("jean@1", room, "concurrent").unwrap();
    cluster.invite_user("amina@0", room, "jean@2");
    cluster.wipe_server(0);
    cluster.call_directory(0, |directory, _, store| directory.handle_rollback(store));
    (0..2).for_each(|origin| cluster.pass_whole_log(0, origin));
    cluster.restart_server(0);
    cluster.call_directory(0, |directory, now, store| directory.finish_recovery(now, store));
    cluster.synchronize_servers(&[0, 2]);
    assert_eq!(cluster.list_texts(2), ["history", "concurrent"]);
}

#[test]
fn inviter_forwards_all_texts_of_a_long_cut_that_it_got_during_its_recovery() {
    for is_wiped in [true, false] {
        let mut cluster = Cluster::new();
        let room = cluster.create_joined_room(&["jean@1"]);
        (0..110).for_each(|_| drop(cluster.send_text("jean@1", room, "history")));
        cluster.synchronize_all();
        (0..120).for_each(|_| drop(cluster.send_text("jean@1", room, "concurrent")));
        cluster.invite_user("amina@0", room, "jean@2");
        cluster.pass_whole_log(0, 0);
        if is_wiped {
            cluster.wipe_server(0);
        }
        cluster.call_directory(0, |directory, _, store| directory.handle_rollback(store));
        (0..2).for_each(|origin| cluster.pass_whole_log(0, origin));
        cluster.restart_server(0);
        cluster.call_directory(0, |directory, now, store| directory.finish_recovery(now, store));
        cluster.synchronize_servers(&[0, 2]);
        assert_eq!(
            cluster.list_texts(2),
            [&["history"; 100][..], &["concurrent"; 120]].concat(),
            "is_wiped={is_wiped}"
        );
    }
}

#[test]
fn inviter_sends_text_that_it_wrote_while_its_invitation_was_on_a_lost_disk() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    let snapshot = cluster.servers[0].store.storage.clone();
    // The later text ranks below all of these, and below the history's limit.
    (0..100).for_each(|_| drop(cluster.send_text("jean@1", room, "report")));
    cluster.synchronize_all();
    cluster.send_text("amina@0", room, "earlier").unwrap();
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@2");
    cluster.servers[0] = cluster.start_server(0, cluster.servers[0].private_key, snapshot);
    cluster.send_text("amina@0", room, "later").unwrap();
    cluster.call_directory(0, |directory, _, store| directory.handle_rollback(store));
    [1, 0].into_iter().for_each(|origin| cluster.pass_whole_log(0, origin));
    cluster.call_directory(0, |directory, now, store| directory.finish_recovery(now, store));
    cluster.synchronize_servers(&[0, 2]);
    assert_eq!(cluster.list_texts(2)[99..], ["earlier", "later"]);
}

#[test]
fn invitee_of_large_room_gets_text_of_a_rolled_back_origin_whose_clock_has_stepped_back() {
    let mut cluster = send_text_after_rollback_and_clock_step();
    cluster.deliver_message(1, cluster.messages.len() - 1);
    cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
    [2, 1, 0, 15].into_iter().for_each(|origin| cluster.pass_whole_log(1, origin));
    cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
    cluster.synchronize_servers(&[1, 15]);
    assert_eq!(cluster.list_texts(15), [&["report"; 100][..], &["later"]].concat());
}

#[test]
fn inviter_of_large_room_forwards_text_of_a_rolled_back_origin_whose_clock_has_stepped_back() {
    let mut cluster = send_text_after_rollback_and_clock_step();
    [15, 0].into_iter().for_each(|index| cluster.pass_whole_log(index, 1));
    cluster.synchronize_servers(&[0, 15]);
    assert_eq!(cluster.list_texts(15), [&["report"; 100][..], &["later"]].concat());
}

/// Returns a cluster whose last message is the text "later" of server 1, which ranks below the frontier of the invitee 15.
fn send_text_after_rollback_and_clock_step() -> Cluster {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    let snapshot = cluster.servers[1].store.storage.clone();
    cluster.unix_time_s = 6000;
    for author in ["jean@2", "jean@1"] {
        (0..60).for_each(|_| drop(cluster.send_text(author, room, "report")));
        cluster.synchronize_all();
    }
    cluster.invite_user("amina@0", room, "jean@15");
    cluster.synchronize_all();
    cluster.unix_time_s = 0;
    cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, snapshot);
    cluster.send_text("jean@1", room, "later").unwrap();
    cluster
}

#[test]
fn inviter_of_large_room_passes_on_its_own_history_that_arrives_after_its_invitation() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    cluster.send_text("jean@1", room, "report").unwrap();
    cluster.synchronize_all();
    let first_index = cluster.messages.len();
    cluster.invite_user("amina@0", room, "jean@14");
    cluster.appoint_administrator("amina@0", room, "jean@14");
    let (enclosures, records): (Vec<_>, Vec<_>) = (first_index..cluster.messages.len())
        .filter(|&index| cluster.is_missing(14, index))
        .partition(|&index| cluster.messages[index].kind == MessageKind::ROOM_HISTORY);
    records.into_iter().for_each(|index| cluster.deliver_message(14, index));
    cluster.change_room("jean@14", room, Change::Join).unwrap();
    cluster.invite_user("jean@14", room, "jean@15");
    cluster.synchronize_servers(&[14, 15]);
    enclosures.into_iter().for_each(|index| cluster.deliver_message(14, index));
    cluster.synchronize_all();
    assert_eq!([14, 15].map(|index| cluster.list_texts(index)), [["report"]; 2]);
}

#[test]
fn upgraded_invitee_of_an_earlier_release_gets_just_its_own_history_after_a_disk_loss() {
    for is_own_log_first in [true, false] {
        let mut cluster = Cluster::new();
        let room = create_large_room_of_earlier_release(&mut cluster);
        for author in ["jean@1", "jean@2"] {
            (0..110).for_each(|_| drop(cluster.send_text(author, room, "report")));
            cluster.synchronize_all();
        }
        (1..3).for_each(|origin| cluster.pass_whole_log(15, origin));
        cluster.send_text("jean@3", room, "cut off").unwrap();
        cluster.call_directory(0, |directory, now, store| {
            let (mut room, mut history) = (
                directory.copy_room(room),
                store.storage.read_room_history(room, HistoryQuery { limit: 100, ..HistoryQuery::ALL }).unwrap(),
            );
            history.reverse();
            room.state.edit_member(&get_user("jean@15")).marks.add(marks::MarkKind::INVITED, 0);
            directory.send_whole_state(&mut room, &[ServerId(15)], &[], Priority::Normal);
            directory.send_enclosures(&mut room, &[ServerId(15)], &history, false);
            directory.save_room(now, store, room);
        });
        cluster.synchronize_servers(&[0, 15]);
        cluster.send_text("jean@2", room, "later").unwrap();
        cluster.pass_whole_log(15, 2);
        entries::put_entry::<()>(&mut *cluster.servers[15].store, &entries::EntryKey::ImportedHistories, None);
        cluster.restart_server(15);

        cluster.wipe_server(15);
        cluster.call_directory(15, |directory, _, store| directory.handle_rollback(store));
        is_own_log_first.then(|| cluster.pass_whole_log(15, 15));
        (0..16).for_each(|origin| cluster.pass_whole_log(15, origin));
        cluster.call_directory(15, |directory, now, store| directory.finish_recovery(now, store));
        (0..4).for_each(|origin| cluster.pass_whole_log(15, origin));
        let expected = [&["report"; 100][..], &["later", "cut off"]].concat();
        assert_eq!(cluster.list_texts(15), expected, "is_own_log_first={is_own_log_first}");
    }
}

/// Without a frontier, the server cannot tell these texts from those that a cut-off origin wrote as early and that were due here.
#[test]
#[should_panic(expected = "the invitee shows texts from before its history")]
fn known_issue_upgraded_server_that_an_earlier_release_invites_gets_whole_history_after_a_disk_loss() {
    let mut cluster = Cluster::new();
    let room = create_large_room_of_earlier_release(&mut cluster);
    (0..150).for_each(|_| drop(cluster.send_text("jean@1", room, "report")));
    cluster.synchronize_all();
    cluster.pass_whole_log(15, 1);
    cluster.call_directory(0, |directory, now, store| {
        let mut room = directory.copy_room(room);
        room.state.edit_member(&get_user("jean@15")).marks.add(marks::MarkKind::INVITED, 0);
        directory.send_whole_state(&mut room, &[ServerId(15)], &[], Priority::Normal);
        directory.save_room(now, store, room);
    });
    cluster.synchronize_all();
    assert!(cluster.list_texts(15).len() <= 100);
    cluster.wipe_server(15);
    cluster.call_directory(15, |directory, _, store| directory.handle_rollback(store));
    (0..2).for_each(|_| cluster.synchronize_all());
    cluster.call_directory(15, |directory, now, store| directory.finish_recovery(now, store));
    cluster.synchronize_all();
    assert!(cluster.list_texts(15).len() <= 100, "the invitee shows texts from before its history");
}

#[test]
fn invitee_of_an_earlier_release_that_returns_gets_an_overtaken_text_and_none_from_before_its_invitation() {
    let mut cluster = Cluster::new();
    let room = create_large_room_of_earlier_release(&mut cluster);
    (0..5).for_each(|_| drop(cluster.send_text("jean@1", room, "earlier")));
    cluster.synchronize_all();
    cluster.pass_whole_log(15, 1);
    cluster.call_directory(0, |directory, now, store| {
        let (mut room, mut state) = (directory.copy_room(room), directory.copy_room(room).state);
        state.edit_member(&get_user("jean@15")).marks.add(marks::MarkKind::INVITED, 0);
        room.apply_own_state(state);
        room.local.outdated_servers.insert(ServerId(15));
        directory.save_room(now, store, room);
    });
    (0..2).for_each(|_| cluster.synchronize_all());
    cluster.send_text("jean@3", room, "received").unwrap();
    cluster.synchronize_all();
    entries::put_entry::<()>(&mut *cluster.servers[15].store, &entries::EntryKey::ImportedHistories, None);
    cluster.restart_server(15);

    cluster.send_text("jean@2", room, "due").unwrap();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@15"))).unwrap();
    [0, 2].into_iter().for_each(|origin| cluster.pass_whole_log(15, origin));
    cluster.synchronize_all();
    (0..120).for_each(|_| drop(cluster.send_text("amina@0", room, "report")));
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@15");
    cluster.synchronize_all();
    assert_eq!(
        Vec::from_iter(cluster.list_texts(15).into_iter().filter(|&text| text != "report")),
        ["received", "due"]
    );
}

/// Neither that exit nor that invitation has a boundary.
#[test]
#[should_panic(expected = "the server shows text_count=150")]
fn known_issue_server_that_an_earlier_release_has_invited_again_shows_its_whole_absence_after_a_disk_loss() {
    let mut cluster = Cluster::new();
    let room = create_large_room_of_earlier_release(&mut cluster);
    let edit_marks = |cluster: &mut Cluster, edit: fn(&mut marks::Marks)| {
        cluster.call_directory(0, |directory, now, store| {
            let (mut room, mut state) = (directory.copy_room(room), directory.copy_room(room).state);
            edit(&mut state.edit_member(&get_user("jean@1")).marks);
            room.apply_own_state(state);
            room.local.outdated_servers.insert(ServerId(1));
            directory.save_room(now, store, room);
        });
        (0..2).for_each(|_| cluster.synchronize_all());
    };
    edit_marks(&mut cluster, |marks| marks.add(marks::MarkKind::REMOVED, 1));
    (0..150).for_each(|_| drop(cluster.send_text("jean@2", room, "report")));
    cluster.pass_whole_log(1, 2);
    edit_marks(&mut cluster, |marks| marks.cancel(&marks::MarkKind::EXITS));
    cluster.wipe_server(1);
    cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
    (0..2).for_each(|_| cluster.synchronize_all());
    cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
    cluster.synchronize_all();
    let text_count = cluster.list_texts(1).len();
    assert!(text_count <= 100, "the server shows text_count={text_count}");
}

#[test]
fn repeated_invitation_to_large_room_gives_no_texts_from_before_the_history() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    let texts = Vec::from_iter((0..110).map(|index| index.to_string()));
    for text in &texts {
        cluster.send_text("amina@0", room, text).unwrap();
        cluster.pass_whole_log(0, 0);
    }
    cluster.invite_user("amina@0", room, "jean@14");
    cluster.invite_user("amina@0", room, "jean@15");
    cluster.invite_user("amina@0", room, "amina@15");
    cluster.restart_server(0);
    let urgent_records = prepare_urgent_text(&mut cluster, room);
    for index in [14, 15] {
        for record in urgent_records.iter().filter(|record| record.addressing.recipients.contains(&ServerId(index))) {
            cluster
                .call_directory(index.into(), |directory, now, store| directory.apply_held_message(now, store, record));
        }
        assert!(cluster.servers[usize::from(index)].subscriptions.contains(&room), "index={index}");
        cluster.pass_whole_log(index.into(), 0);
        assert_eq!(cluster.list_texts(index.into()), texts[10..], "index={index}");
    }
}

#[test]
fn joiner_of_open_room_fetches_text_that_it_passed_ahead_of_its_origins_join() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Open, &[]);
    cluster.synchronize_all();
    cluster.change_room("jean@1", room, Change::Join).unwrap();
    cluster.change_room("jean@2", room, Change::Join).unwrap();
    cluster.pass_whole_log(1, 2);
    cluster.send_text("jean@1", room, "offer").unwrap();
    // Another stripe than that of the join has the text.
    cluster.servers[2].skipped.insert(cluster.messages.len() - 1);
    (0..2).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.list_texts(2), ["offer"]);
}

#[test]
fn new_invitee_of_large_room_is_sent_each_text_once() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    cluster.invite_user("amina@0", room, "jean@15");
    cluster.synchronize_all();
    cluster.change_room("jean@15", room, Change::Join).unwrap();
    cluster.synchronize_all();
    cluster.unix_time_s += 300;
    let first_index = cluster.messages.len();
    cluster.send_text("jean@1", room, "report").unwrap();
    cluster.pass_whole_log(15, 1);
    assert_eq!(cluster.list_texts(15), ["report"]);
    cluster.synchronize_all();
    let has_enclosure = cluster.messages[first_index..].iter().any(|message| {
        message.kind == MessageKind::ROOM_HISTORY && message.addressing.recipients.contains(&ServerId(15))
    });
    assert!(!has_enclosure, "the inviter encloses a text that the subscription has delivered");
}

/// Returns the records that precede an urgent text of `amina@0` in `room`.
fn prepare_urgent_text(cluster: &mut Cluster, room: RoomId) -> Vec<Arc<Message>> {
    let (kind, priority, first_index) = (MessageKind::Text, Priority::Urgent, cluster.messages.len());
    let draft = Draft { room, kind, priority, user: "amina".into(), payload: Payload::default() };
    cluster.call_directory(0, |directory, now, store| drop(directory.prepare_draft(now, store, draft)));
    cluster.messages[first_index..].to_vec()
}

#[test]
fn urgent_text_waits_for_one_repetition_of_many_invitations() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    (2..16).for_each(|index| cluster.invite_user("amina@0", room, &format!("jean@{index}")));
    let records = prepare_urgent_text(&mut cluster, room);
    assert_eq!(Vec::from_iter(records.iter().map(|record| record.addressing.recipients.len())), [14]);
}

#[test]
fn second_inviter_repeats_the_frontier_of_the_first_invitation() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    (0..110).for_each(|_| drop(cluster.send_text("jean@1", room, "report")));
    cluster.synchronize_all();
    cluster.invite_user("jean@1", room, "jean@15");
    cluster.pass_whole_log(0, 1);
    cluster.invite_user("amina@0", room, "amina@15");
    for record in prepare_urgent_text(&mut cluster, room) {
        cluster.call_directory(15, |directory, now, store| directory.apply_held_message(now, store, &record));
    }
    cluster.pass_whole_log(15, 1);
    assert_eq!(cluster.list_texts(15).len(), 100);
}

#[test]
fn history_of_large_room_does_not_depend_on_the_inviters_clock() {
    for inviter_clock_s in [0, 200_000] {
        let mut cluster = Cluster::new();
        let room = create_large_room(&mut cluster);
        cluster.synchronize_all();
        cluster.unix_time_s = 100_000;
        let snapshot = cluster.servers[1].store.storage.clone();
        for _ in 0..55 {
            ["jean@1", "jean@2"].into_iter().for_each(|author| drop(cluster.send_text(author, room, "report")));
            cluster.synchronize_all();
        }
        cluster.unix_time_s = inviter_clock_s;
        cluster.invite_user("amina@0", room, "jean@15");
        cluster.synchronize_all();
        assert_eq!(cluster.list_texts(15).len(), 100, "inviter_clock_s={inviter_clock_s}");

        // After a rollback, the origin's text has a rank below the frontier.
        cluster.unix_time_s = 100_060;
        cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, snapshot);
        cluster.send_text("jean@1", room, "later").unwrap();
        cluster.pass_whole_log(15, 1);
        assert_eq!(cluster.list_texts(15).last(), Some(&"later"), "inviter_clock_s={inviter_clock_s}");
    }
}

#[test]
fn invitee_of_an_earlier_release_gets_a_cut_off_origins_text_again_after_a_disk_loss() {
    let mut cluster = Cluster::new();
    let room = create_large_room_of_earlier_release(&mut cluster);
    cluster.send_text("jean@1", room, "concurrent").unwrap();
    cluster.unix_time_s += 600;
    cluster.call_directory(0, |directory, now, store| {
        let mut room = directory.copy_room(room);
        room.state.edit_member(&get_user("jean@15")).marks.add(marks::MarkKind::INVITED, 0);
        directory.send_whole_state(&mut room, &[ServerId(15)], &[], Priority::Normal);
        directory.save_room(now, store, room);
    });
    for _ in 0..2 {
        [0, 1].into_iter().for_each(|origin| cluster.pass_whole_log(15, origin));
        cluster.call_directory(15, |directory, now, store| directory.finish_recovery(now, store));
        cluster.pass_whole_log(15, 1);
        assert_eq!(cluster.list_texts(15), ["concurrent"]);
        cluster.wipe_server(15);
        cluster.call_directory(15, |directory, _, store| directory.handle_rollback(store));
    }
}

#[test]
fn member_that_has_recovered_its_disk_sends_a_returning_server_a_former_members_withdrawal() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
    let order = cluster.send_text("jean@2", room, "cross the river").unwrap().id;
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    let withdrawal = cluster.force_relation("jean@2", room, MessageKind::WITHDRAWAL, order).id;
    cluster.change_room("jean@2", room, Change::Leave).unwrap();
    cluster.wipe_server(0);
    cluster.synchronize_all();
    (0..101).for_each(|_| drop(cluster.send_text("amina@0", room, "report")));
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@3");
    cluster.appoint_administrator("amina@0", room, "jean@3");
    cluster.synchronize_all();
    cluster.change_room("jean@3", room, Change::Join).unwrap();
    cluster.invite_user("jean@3", room, "jean@1");
    cluster.synchronize_all();
    assert!(cluster.servers[1].store.storage.is_shown(withdrawal).unwrap());
}

#[test]
fn server_that_was_restored_after_it_left_a_large_room_gets_a_withdrawal_again_when_it_returns() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    let order = cluster.send_text("jean@2", room, "cross the river").unwrap().id;
    cluster.synchronize_all();
    let backup = cluster.servers[1].store.storage.clone();
    let withdrawal = cluster.force_relation("jean@2", room, MessageKind::WITHDRAWAL, order).id;
    cluster.synchronize_all();
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    cluster.restore_server(1, backup);
    cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
    (0..101).for_each(|_| drop(cluster.send_text("amina@0", room, "report")));
    cluster.synchronize_all();
    cluster.pass_whole_log(1, 2);
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.synchronize_all();
    assert!(cluster.servers[1].store.storage.is_shown(withdrawal).unwrap());
}

/// Returns how many of 150 texts from its absence server 1 shows once it is back in a large room.
fn count_texts_of_absence(is_wiped_before_absence: bool) -> usize {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    let recover_disk = |cluster: &mut Cluster| {
        cluster.wipe_server(1);
        cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
        (0..2).for_each(|_| cluster.synchronize_all());
        cluster.call_directory(1, |directory, now, store| {
            directory.finish_recovery(now, store);
            directory.finish_refill(now, store);
        });
        cluster.synchronize_all();
    };
    is_wiped_before_absence.then(|| recover_disk(&mut cluster));
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.synchronize_all();
    (0..150).for_each(|_| drop(cluster.send_text("jean@2", room, "report")));
    cluster.synchronize_all();
    cluster.pass_whole_log(1, 2);
    cluster.invite_user("amina@0", room, "jean@1");
    (0..2).for_each(|_| cluster.synchronize_all());
    (!is_wiped_before_absence).then(|| recover_disk(&mut cluster));
    cluster.list_texts(1).len()
}

#[test]
fn server_that_once_lost_its_disk_gets_only_the_latest_texts_of_a_later_absence() {
    assert_eq!(count_texts_of_absence(true), 100);
}

#[test]
fn server_that_has_returned_to_a_large_room_shows_only_the_latest_texts_of_its_absence_after_a_disk_loss() {
    let text_count = count_texts_of_absence(false);
    assert!(text_count == 100, "the server shows text_count={text_count}");
}

#[test]
fn server_gets_the_revisions_of_an_origin_that_was_cut_off_during_its_short_visit_to_a_large_room() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    let order = cluster.send_text("jean@2", room, "cross the river").unwrap().id;
    cluster.synchronize_all();
    let withdrawal = cluster.force_relation("jean@2", room, MessageKind::WITHDRAWAL, order).id;
    cluster.synchronize_servers(&Vec::from_iter((0..14).filter(|&index| index != 1)));
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    (0..101).for_each(|_| drop(cluster.send_text("jean@2", room, "report")));
    cluster.synchronize_all();
    cluster.pass_whole_log(1, 2);
    cluster.invite_user("amina@0", room, "jean@14");
    cluster.appoint_administrator("amina@0", room, "jean@14");
    cluster.synchronize_all();
    cluster.change_room("jean@14", room, Change::Join).unwrap();
    let reachable = Vec::from_iter((0..15).filter(|&index| index != 2));
    cluster.invite_user("jean@14", room, "jean@1");
    cluster.synchronize_servers(&reachable);
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_servers(&reachable);
    cluster.invite_user("jean@14", room, "jean@1");
    cluster.synchronize_servers(&reachable);
    [1, 14].into_iter().for_each(|origin| cluster.pass_whole_log(2, origin));
    (0..2).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.list_texts(1).len(), 101);
    assert!(cluster.servers[1].store.storage.is_shown(withdrawal).unwrap(), "the withdrawal is never sent");
}

#[test]
fn wiped_member_of_large_room_forwards_no_history_to_a_server_that_it_once_sent_its_state() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    (0..150).for_each(|_| drop(cluster.send_text("jean@2", room, "report")));
    cluster.synchronize_all();
    cluster.pass_whole_log(15, 2);
    cluster.invite_user("amina@0", room, "jean@15");
    cluster.synchronize_all();
    cluster.call_directory(1, |directory, now, store| {
        let mut room = directory.copy_room(room);
        room.local.outdated_servers.insert(ServerId(15));
        directory.save_room(now, store, room);
    });
    cluster.synchronize_all();
    cluster.wipe_server(1);
    cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
    (0..2).for_each(|_| cluster.synchronize_all());
    cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
    (0..2).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.list_texts(15).len(), 100);
}

#[test]
fn later_member_of_large_room_sends_a_returning_server_no_correction_of_a_text_from_its_absence() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@14");
    cluster.synchronize_all();
    cluster.change_room("jean@14", room, Change::Join).unwrap();
    let text = cluster.send_text("jean@14", room, "dose 50 mg").unwrap().id;
    let correction = cluster.force_relation("jean@14", room, MessageKind::CORRECTION, text);
    cluster.synchronize_all();
    (0..101).for_each(|_| drop(cluster.send_text("amina@0", room, "report")));
    cluster.synchronize_all();
    [0, 14].into_iter().for_each(|origin| cluster.pass_whole_log(1, origin));
    cluster.invite_user("amina@0", room, "jean@1");
    (0..2).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.list_texts(1).len(), 100);
    assert!(!cluster.servers[1].store.storage.has_message(correction.id), "the server is sent the correction");
}

#[test]
fn inviter_sends_a_returning_server_no_correction_of_a_text_from_its_absence() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    let text = cluster.send_text("amina@0", room, "dose 50 mg").unwrap().id;
    let correction = cluster.force_relation("amina@0", room, MessageKind::CORRECTION, text);
    cluster.synchronize_all();
    (0..101).for_each(|_| drop(cluster.send_text("amina@0", room, "report")));
    cluster.synchronize_all();
    cluster.pass_whole_log(1, 0);
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(1).len(), 100);
    assert!(!cluster.servers[1].store.storage.has_message(correction.id), "the server is sent the correction");
}

#[test]
fn server_that_returns_to_a_large_room_shows_only_the_latest_texts_that_it_has_not_passed() {
    let mut cluster = Cluster::new();
    let room = create_large_room(&mut cluster);
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    (0..150).for_each(|_| drop(cluster.send_text("jean@2", room, "report")));
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.synchronize_all();
    let text_count = cluster.list_texts(1).len();
    assert!(text_count == 100, "the server shows text_count={text_count}");
}
