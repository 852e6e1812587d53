//! A server shows exactly the messages of its memberships and windows, each with its revisions.

use super::*;

fn send_texts(cluster: &mut Cluster, author: &str, room: RoomId, text: &str, count: usize) {
    (0..count).for_each(|_| drop(cluster.send_text(author, room, text).unwrap()));
    cluster.synchronize_all();
}

fn change_room(cluster: &mut Cluster, author: &str, room: RoomId, change: Change) {
    cluster.change_room(author, room, change).unwrap();
    cluster.synchronize_all();
}

fn add_member(cluster: &mut Cluster, inviter: &str, room: RoomId, user: &str) {
    change_room(cluster, inviter, room, Change::Invite(get_user(user)));
    change_room(cluster, user, room, Change::Join);
}

/// Returns a room of `amina@0`, and of `jean` at the next servers.
fn create_room(cluster: &mut Cluster, server_count: usize, hides_earlier_messages: bool) -> RoomId {
    let members = Vec::from_iter((1..server_count).map(|index| format!("jean@{index}")));
    let description = Description { name: "medical".to_owned(), access: Access::InviteOnly, is_urgent: false };
    let (invitees, options) = (
        members.iter().map(|member| get_user(member)).collect(),
        RoomOptions { is_signed: false, hides_earlier_messages },
    );
    let room = cluster
        .commit_plan("amina@0", |directory, store, name| {
            directory.plan_creation(store, name, description, invitees, options)
        })
        .unwrap();
    cluster.synchronize_all();
    members.iter().for_each(|member| change_room(cluster, member, room, Change::Join));
    room
}

/// Wipes server `index`, which then gets the logs of `origins` in this order, and of all others.
fn recover_disk(cluster: &mut Cluster, index: usize, origins: &[u16]) {
    cluster.wipe_server(index);
    cluster.call_directory(index, |directory, _, store| directory.handle_rollback(store));
    origins.iter().for_each(|&origin| cluster.pass_whole_log(index, origin));
    (0..2).for_each(|_| cluster.synchronize_all());
    cluster.call_directory(index, |directory, now, store| {
        directory.finish_recovery(now, store);
        directory.finish_refill(now, store);
    });
    (0..2).for_each(|_| cluster.synchronize_all());
}

fn count_texts(cluster: &Cluster, index: usize, text: &str) -> usize {
    cluster.list_texts(index).iter().filter(|&&other| other == text).count()
}

fn is_shown(cluster: &mut Cluster, index: usize, id: MessageId) -> bool {
    cluster.servers[index].store.storage.is_shown(id).unwrap()
}

#[test]
fn returning_author_sends_a_newcomer_none_of_its_old_texts() {
    for server_count in [2, 13] {
        let mut cluster = Cluster::new();
        let room = create_room(&mut cluster, server_count, false);
        send_texts(&mut cluster, "jean@1", room, "old", 20);
        change_room(&mut cluster, "jean@1", room, Change::Leave);
        send_texts(&mut cluster, "amina@0", room, "new", 120);
        ["jean@15", "jean@1"].into_iter().for_each(|user| add_member(&mut cluster, "amina@0", room, user));
        assert_eq!(cluster.list_texts(15), ["new"; 100], "server_count={server_count}");
    }
}

#[test]
fn origin_sends_nothing_from_after_the_exit_of_an_inviter_that_does_not_know_of_it() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 3, false);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    cluster.synchronize_all();
    cluster.send_text("jean@2", room, "before the removal").unwrap();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.synchronize_servers(&[0, 2]);
    cluster.send_text("jean@2", room, "after the removal").unwrap();
    cluster.invite_user("jean@1", room, "jean@3");
    (2..4).for_each(|index| cluster.pass_whole_log(index, 1));
    cluster.synchronize_servers(&[2, 3]);
    assert_eq!(cluster.list_texts(3), ["before the removal"]);
}

#[test]
fn returning_inviter_sends_none_of_its_old_texts_while_its_own_window_is_on_its_way() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 2, false);
    send_texts(&mut cluster, "amina@0", room, "old", 20);
    change_room(&mut cluster, "jean@1", room, Change::Leave);
    send_texts(&mut cluster, "amina@0", room, "new", 120);
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.appoint_administrator("amina@0", room, "jean@1");
    for index in cluster.list_missing(1) {
        if cluster.messages[index].kind == MessageKind::Directory {
            cluster.deliver_message(1, index);
        }
    }
    cluster.change_room("jean@1", room, Change::Join).unwrap();
    change_room(&mut cluster, "jean@1", room, Change::Invite(get_user("jean@2")));
    assert_eq!(cluster.list_texts(2), ["new"; 100]);
}

#[test]
fn returning_server_gets_the_revisions_of_its_window_from_a_member_that_has_not_seen_it_leave() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 2, false);
    let texts = ["dose 50 mg", "positive"].map(|text| cluster.send_text("jean@1", room, text).unwrap().id);
    change_room(&mut cluster, "jean@1", room, Change::Leave);
    add_member(&mut cluster, "amina@0", room, "jean@2");
    change_room(&mut cluster, "jean@2", room, Change::Leave);
    add_member(&mut cluster, "amina@0", room, "jean@1");
    cluster.appoint_administrator("amina@0", room, "jean@1");
    let unseen_text = cluster.send_text("jean@1", room, "dose 20 mg").unwrap().id;
    let revisions = [
        (MessageKind::CORRECTION, texts[0]),
        (MessageKind::WITHDRAWAL, texts[1]),
        (MessageKind::CORRECTION, unseen_text),
    ]
    .map(|(kind, target)| cluster.force_relation("jean@1", room, kind, target).id);
    cluster.synchronize_all();
    send_texts(&mut cluster, "amina@0", room, "report", 110);
    add_member(&mut cluster, "jean@1", room, "jean@2");
    assert_eq!(revisions.map(|id| cluster.servers[2].store.storage.has_message(id)), [true, true, false]);
    assert!(revisions[..2].iter().all(|&id| is_shown(&mut cluster, 2, id)));
}

#[test]
fn returning_server_gets_a_former_members_correction_that_precedes_its_inviter_and_the_senior_members() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 3, false);
    let text = cluster.send_text("jean@1", room, "dose 50 mg").unwrap().id;
    change_room(&mut cluster, "jean@2", room, Change::Leave);
    let correction = cluster.force_relation("jean@1", room, MessageKind::CORRECTION, text).id;
    change_room(&mut cluster, "jean@1", room, Change::Leave);
    send_texts(&mut cluster, "amina@0", room, "report", 110);
    ["jean@3", "jean@4"].into_iter().for_each(|user| add_member(&mut cluster, "amina@0", room, user));
    change_room(&mut cluster, "amina@0", room, Change::Leave);
    ["amina@0", "jean@2"].into_iter().for_each(|user| add_member(&mut cluster, "jean@3", room, user));
    assert!(is_shown(&mut cluster, 2, correction));
}

#[test]
fn returning_server_requests_a_withdrawal_from_a_server_that_has_left_since() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 2, true);
    let text = cluster.send_text("amina@0", room, "positive").unwrap().id;
    change_room(&mut cluster, "amina@0", room, Change::Remove(get_user("jean@1")));
    let withdrawal = cluster.force_relation("amina@0", room, MessageKind::WITHDRAWAL, text).id;
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.pass_whole_log(1, 0);
    cluster.synchronize_servers(&[1]);
    change_room(&mut cluster, "amina@0", room, Change::Leave);
    assert!(is_shown(&mut cluster, 1, withdrawal));
}

#[test]
fn returning_server_gets_a_withdrawal_although_its_inviter_has_left_before_its_query() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
    let text = cluster.send_text("amina@0", room, "positive").unwrap().id;
    cluster.synchronize_all();
    change_room(&mut cluster, "jean@1", room, Change::Leave);
    let withdrawal = cluster.force_relation("amina@0", room, MessageKind::WITHDRAWAL, text).id;
    cluster.send_text("amina@0", room, "goodbye").unwrap();
    cluster.synchronize_servers(&[0]);
    change_room(&mut cluster, "amina@0", room, Change::Leave);
    assert!(is_shown(&mut cluster, 1, withdrawal));
}

#[test]
fn returning_server_gets_no_correction_that_one_in_its_window_has_superseded() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 2, false);
    send_texts(&mut cluster, "amina@0", room, "first", 1);
    change_room(&mut cluster, "jean@1", room, Change::Leave);
    let text = cluster.send_text("amina@0", room, "positive").unwrap().id;
    let earlier = cluster.force_relation("amina@0", room, MessageKind::CORRECTION, text).id;
    send_texts(&mut cluster, "amina@0", room, "report", 120);
    let later = cluster.force_relation("amina@0", room, MessageKind::CORRECTION, text).id;
    cluster.synchronize_all();
    // The engine indexes each correction that it stores.
    let relation = Relation { message: later, kind: MessageKind::CORRECTION, room };
    cluster.servers[1].store.storage.put_relation(text, relation).unwrap();
    add_member(&mut cluster, "amina@0", room, "jean@1");
    assert_eq!([earlier, later].map(|id| cluster.servers[1].store.storage.has_message(id)), [false, true]);
}

#[test]
fn new_account_reads_no_hidden_message_of_an_earlier_account_with_its_name() {
    for is_removed in [true, false] {
        let mut cluster = Cluster::new();
        let room = create_room(&mut cluster, 2, true);
        let earlier_clock = cluster.send_text("amina@0", room, "earlier").unwrap().room_clock;
        is_removed.then(|| change_room(&mut cluster, "amina@0", room, Change::Remove(get_user("jean@1"))));
        cluster.set_account("jean@1", 2, false);
        recover_disk(&mut cluster, 1, &[]);
        add_member(&mut cluster, "amina@0", room, "jean@1");
        let later_clock = cluster.send_text("amina@0", room, "later").unwrap().room_clock;
        let actual =
            [earlier_clock, later_clock].map(|clock| cluster.get_room(1, room).is_readable(&get_user("jean@1"), clock));
        assert_eq!(actual, [false, true], "is_removed={is_removed}");
    }
}

/// Returns a large room in which the removal of `jean@1` has ended its subscription before `text_count` texts of `jean@2` arrived.
/// Those are older than the next window.
fn overtake_texts(cluster: &mut Cluster, text_count: usize, hides_earlier_messages: bool) -> RoomId {
    let room = create_room(cluster, 14, hides_earlier_messages);
    send_texts(cluster, "jean@2", room, "received", 3);
    (0..text_count).for_each(|_| drop(cluster.send_text("jean@2", room, "due").unwrap()));
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    [0, 2].into_iter().for_each(|origin| cluster.pass_whole_log(1, origin));
    cluster.synchronize_all();
    send_texts(cluster, "amina@0", room, "report", 120);
    room
}

/// Lists the origin of each enclosure of the message `id` for server 1.
fn list_enclosing_servers(cluster: &mut Cluster, id: MessageId) -> Vec<u16> {
    let relations = cluster.servers[1].store.storage.list_relations(id).unwrap();
    relations.iter().map(|relation| relation.message.log.origin.0).collect()
}

fn find_text(cluster: &Cluster, index: usize, text: &str) -> MessageId {
    cluster.servers[index].shown.iter().find(|(message, _)| *message.payload.bytes == *text.as_bytes()).unwrap().0.id
}

#[test]
fn server_that_returns_to_a_large_room_gets_a_text_that_its_removal_overtook() {
    for hides_earlier_messages in [false, true] {
        let mut cluster = Cluster::new();
        let room = overtake_texts(&mut cluster, 1, hides_earlier_messages);
        add_member(&mut cluster, "amina@0", room, "jean@1");
        let expected = [3, 1, if hides_earlier_messages { 0 } else { 100 }];
        assert_eq!(["received", "due", "report"].map(|text| count_texts(&cluster, 1, text)), expected);
        let ids = ["received", "due"].map(|text| find_text(&cluster, 2, text));
        assert_eq!(ids.map(|id| list_enclosing_servers(&mut cluster, id).len()), [0, 1]);
    }
}

#[test]
#[should_panic(expected = "the text is missing")]
fn known_issue_removed_server_lacks_an_overtaken_text_unless_it_returns() {
    let mut cluster = Cluster::new();
    overtake_texts(&mut cluster, 1, false);
    assert_eq!(count_texts(&cluster, 1, "received"), 3);
    assert_eq!(count_texts(&cluster, 1, "due"), 1, "the text is missing");
}

#[test]
fn returning_server_gets_overtaken_texts_of_several_pages() {
    let (mut cluster, text_count) = (Cluster::new(), 2 * HistoryQuery::PAGE.limit + 1);
    let room = overtake_texts(&mut cluster, text_count, false);
    add_member(&mut cluster, "amina@0", room, "jean@1");
    assert_eq!(["due", "report"].map(|text| count_texts(&cluster, 1, text)), [text_count, 100]);
}

#[test]
fn returning_server_gets_an_overtaken_text_whose_origin_has_left() {
    let mut cluster = Cluster::new();
    let room = overtake_texts(&mut cluster, 1, false);
    change_room(&mut cluster, "jean@2", room, Change::Leave);
    add_member(&mut cluster, "amina@0", room, "jean@1");
    assert_eq!(count_texts(&cluster, 1, "due"), 1);
}

#[test]
fn returning_server_gets_an_overtaken_text_of_a_dead_origin_that_reaches_the_members_after_its_return() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 14, false);
    let live_indexes = Vec::from_iter((0..14).filter(|&index| index != 2));
    cluster.send_text("jean@2", room, "due").unwrap();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    [0, 2].into_iter().for_each(|origin| cluster.pass_whole_log(1, origin));
    for (author, change) in [("amina@0", Change::Invite(get_user("jean@1"))), ("jean@1", Change::Join)] {
        cluster.synchronize_servers(&live_indexes);
        cluster.change_room(author, room, change).unwrap();
    }
    cluster.synchronize_servers(&live_indexes);
    assert_eq!([0, 1].map(|index| count_texts(&cluster, index, "due")), [0, 0]);
    live_indexes.iter().for_each(|&index| cluster.pass_whole_log(index, 2));
    cluster.synchronize_servers(&live_indexes);
    assert_eq!([0, 1].map(|index| count_texts(&cluster, index, "due")), [1, 1]);
}

#[test]
fn returning_server_requests_a_text_from_the_next_member_if_the_first_does_not_answer() {
    let mut cluster = Cluster::new();
    let room = overtake_texts(&mut cluster, 1, false);
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.pass_whole_log(1, 0);
    cluster.synchronize_servers(&[1]);
    [0, 2].into_iter().for_each(|index| (0..2).for_each(|origin| cluster.pass_whole_log(index, origin)));
    [0, 2].into_iter().for_each(|origin| cluster.pass_whole_log(1, origin));
    cluster.synchronize_servers(&[1, 2]);
    let id = find_text(&cluster, 2, "due");
    assert_eq!(list_enclosing_servers(&mut cluster, id), [2]);
}

#[test]
fn returning_server_gets_an_overtaken_text_whose_clock_a_concurrent_exit_has_raised() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 14, false);
    cluster.change_room("jean@3", room, Change::Leave).unwrap();
    cluster.pass_whole_log(2, 3);
    cluster.send_text("jean@2", room, "due").unwrap();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    [0, 2].into_iter().for_each(|origin| cluster.pass_whole_log(1, origin));
    cluster.synchronize_all();
    send_texts(&mut cluster, "jean@2", room, "absence", 120);
    add_member(&mut cluster, "amina@0", room, "jean@1");
    assert_eq!(["due", "absence"].map(|text| count_texts(&cluster, 1, text)), [1, 100]);
}

#[test]
fn server_that_has_lost_its_disk_during_its_absence_gets_its_earlier_membership_back_when_it_returns() {
    let mut cluster = Cluster::new();
    let room = overtake_texts(&mut cluster, 1, false);
    recover_disk(&mut cluster, 1, &[0, 1, 2]);
    cluster.pass_whole_log(1, 0);
    add_member(&mut cluster, "amina@0", room, "jean@1");
    assert_eq!(["received", "due", "report"].map(|text| count_texts(&cluster, 1, text)), [3, 1, 100]);
}

#[test]
fn origins_fill_the_window_with_texts_that_have_expired_at_the_inviter_and_send_no_older_ones() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 4, false);
    send_texts(&mut cluster, "jean@3", room, "old", 20);
    change_room(&mut cluster, "jean@3", room, Change::Leave);
    send_texts(&mut cluster, "jean@1", room, "first", 90);
    send_texts(&mut cluster, "jean@2", room, "second", 40);
    send_texts(&mut cluster, "amina@0", room, "kept", 10);
    add_member(&mut cluster, "amina@0", room, "jean@3");
    for text in ["old", "first", "second"] {
        let log = find_text(&cluster, 0, text).log;
        cluster.servers[0].store.storage.delete_text(log, u32::MAX).unwrap();
    }
    add_member(&mut cluster, "amina@0", room, "jean@4");
    assert_eq!(["old", "first", "second", "kept"].map(|text| count_texts(&cluster, 4, text)), [0, 50, 40, 10]);
}

#[test]
fn invitee_gets_a_correction_from_another_member_if_its_inviter_is_destroyed_during_the_window() {
    let mut cluster = Cluster::new();
    let room = create_room(&mut cluster, 2, false);
    let text = cluster.send_text("amina@0", room, &"x".repeat(600)).unwrap().id;
    let correction = cluster.force_relation("amina@0", room, MessageKind::CORRECTION, text).id;
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@2");
    assert_eq!(cluster.messages.pop().map(|message| message.kind), Some(MessageKind::ROOM_HISTORY));
    (1..3).for_each(|index| cluster.pass_whole_log(index, 0));
    assert!(is_shown(&mut cluster, 2, text) && !is_shown(&mut cluster, 2, correction));
    cluster.synchronize_servers(&[1, 2]);
    assert!(is_shown(&mut cluster, 2, correction));
}

#[test]
fn wiped_server_of_large_room_gets_each_of_its_memberships_back_and_only_the_window_of_its_absence() {
    for origins in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let mut cluster = Cluster::new();
        let room = create_room(&mut cluster, 14, false);
        send_texts(&mut cluster, "jean@2", room, "first", 110);
        change_room(&mut cluster, "amina@0", room, Change::Remove(get_user("jean@1")));
        send_texts(&mut cluster, "jean@2", room, "absence", 130);
        add_member(&mut cluster, "amina@0", room, "jean@1");
        send_texts(&mut cluster, "jean@2", room, "second", 5);
        recover_disk(&mut cluster, 1, &origins);
        let text_counts = ["first", "absence", "second"].map(|text| count_texts(&cluster, 1, text));
        assert_eq!(text_counts, [110, 100, 5], "origins={origins:?}");
    }
}

#[test]
fn invitee_of_a_room_that_hides_earlier_messages_gets_none_of_them() {
    for server_count in [3, 14] {
        let mut cluster = Cluster::new();
        let room = create_room(&mut cluster, server_count, true);
        send_texts(&mut cluster, "jean@1", room, "earlier", 3);
        cluster.send_text("jean@2", room, "not yet received by the inviter").unwrap();
        add_member(&mut cluster, "amina@0", room, "jean@15");
        send_texts(&mut cluster, "jean@2", room, "later", 1);
        assert_eq!(cluster.list_texts(15), ["later"], "server_count={server_count}");
        assert!(cluster.messages.iter().all(|message| message.kind != MessageKind::ROOM_HISTORY));
        assert!(!cluster.get_room(15, room).has_earlier_messages());
        recover_disk(&mut cluster, 15, &[2, 1, 0]);
        assert_eq!(cluster.list_texts(15), ["later"], "server_count={server_count}");
    }
}

#[test]
fn user_of_a_room_that_hides_earlier_messages_reads_only_those_of_the_own_memberships() {
    for hides_earlier_messages in [true, false] {
        let mut cluster = Cluster::new();
        let room = create_room(&mut cluster, 2, hides_earlier_messages);
        let changes = [
            Change::Invite(get_user("amina@1")),
            Change::Remove(get_user("amina@1")),
            Change::Invite(get_user("amina@1")),
        ];
        let mut clocks = vec![cluster.send_text("jean@1", room, "report").unwrap().room_clock];
        for change in changes {
            change_room(&mut cluster, "amina@0", room, change);
            clocks.push(cluster.send_text("jean@1", room, "report").unwrap().room_clock);
        }
        recover_disk(&mut cluster, 1, &[]);
        let list_readable = |user| {
            Vec::from_iter(clocks.iter().map(|&clock| cluster.get_room(1, room).is_readable(&get_user(user), clock)))
        };
        assert_eq!(list_readable("amina@1"), [!hides_earlier_messages, true, !hides_earlier_messages, true]);
        assert_eq!(list_readable("jean@1"), [true; 4]);
    }
}

/// The leave of `jean@1` is on a lost disk, and the server has only the room's creation back when the urgent text overtakes the rest.
#[test]
fn urgent_text_does_not_overtake_the_leave_that_its_origin_knew_of() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("jean@1", Access::InviteOnly, &["amina@1", "amina@2"]);
    cluster.synchronize_all();
    change_room(&mut cluster, "amina@2", room, Change::Join);
    change_room(&mut cluster, "jean@1", room, Change::Leave);
    cluster.send_text("amina@2", room, "report").unwrap();
    let (kind, priority) = (MessageKind::Text, Priority::Urgent);
    let draft = Draft { room, kind, priority, user: "amina".into(), payload: Payload::default() };
    let outgoing = cluster.call_directory(2, |directory, now, store| directory.prepare_draft(now, store, draft));
    cluster.append_message(2, outgoing);

    cluster.wipe_server(1);
    cluster.deliver_message(1, 0);
    let mut has_preview = false;
    for message in cluster.messages.clone().iter().filter(|message| message.priority == Priority::Urgent) {
        has_preview =
            cluster.call_directory(1, |directory, now, store| directory.apply_held_message(now, store, message));
    }
    assert_eq!((has_preview, cluster.get_membership(1, room, "jean@1")), (true, Some(Membership::Left)));
}
