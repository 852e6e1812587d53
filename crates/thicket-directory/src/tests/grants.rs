//! Keys, exits and administrators travel together, in records that fit in a message.

use super::*;

#[test]
fn state_with_thousands_of_marks_reaches_an_invitee() {
    for access in [Access::InviteOnly, Access::Direct] {
        let mut cluster = Cluster::new();
        let room = cluster.create_room("amina@0", access, if access == Access::Direct { &["jean@1"] } else { &[] });
        // Many restrictions of the room, or many leaves of one user.
        cluster.call_directory(0, |directory, now, store| {
            let mut copy = directory.copy_room(room);
            let marks = match access {
                Access::Direct => &mut copy.state.edit_member(&get_user("jean@1")).marks,
                _ => &mut copy.state.marks,
            };
            let kind = if access == Access::Direct { marks::MarkKind::LEFT } else { marks::MarkKind::RESTRICTED };
            (0..3000).for_each(|tag| marks.add(kind, 1 << 20 | tag));
            directory.save_room(now, store, copy);
        });
        cluster.invite_user("amina@0", room, "jean@1");
        cluster.send_text("amina@0", room, "welcome").unwrap();
        cluster.synchronize_all();
        assert!(cluster.get_room(1, room).has_same_state(cluster.get_room(0, room)), "{access:?}");
        assert_eq!(cluster.list_texts(1), ["welcome"]);
    }
}

#[test]
fn key_of_a_split_grant_arrives_after_every_exit() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2", "jean@3"]);
    for is_granted in [true, false].repeat(2000) {
        let change = Change::SetRole { user: get_user("jean@2"), role: Role::Poster, is_granted };
        cluster.change_room("amina@0", room, change).unwrap();
    }
    for user in ["jean@2", "jean@3"] {
        cluster.change_room("amina@0", room, Change::Remove(get_user(user))).unwrap();
    }
    cluster.invite_user("amina@0", room, "jean@4");
    cluster.pass_whole_log(4, 0);
    let first_index = cluster.messages.len();
    cluster.change_room("jean@4", room, Change::Join).unwrap();
    let message = cluster.send_text("jean@4", room, "secret").unwrap();
    assert!(cluster.messages.len() > first_index + 3, "the grant has several parts");
    for end in first_index..=cluster.messages.len() {
        cluster.pass_log(1, ServerId(4), end);
        let has_key = cluster.get_room(1, room).keys.iter().any(|key| {
            cluster.get_room(4, room).keys.iter().any(|other| {
                other.secret == key.secret
                    && other.epoch == keys::derive_epoch(&cluster.get_room(4, room).state, &cluster.roster)
            })
        });
        assert!(!has_key || cluster.get_room(1, room).is_removed(&get_user("jean@3")), "end={end}");
    }
    assert!(cluster.can_decrypt(1, &message));
}

#[test]
fn inviter_passes_on_no_key_whose_removal_it_cannot_verify_yet() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::InviteOnly, &["jean@2"]);
    cluster.appoint_administrator("amina@0", room, "jean@2");
    cluster.synchronize_all();
    cluster.invite_user("jean@2", room, "jean@3");
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@3"))).unwrap();
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.synchronize_servers(&[0, 1]);
    let message = cluster.send_text("jean@1", room, "secret").unwrap();
    (0..4).for_each(|_| cluster.synchronize_servers(&[1, 2, 3]));
    assert_eq!(cluster.list_texts(2), ["secret"]);
    assert!(!cluster.can_decrypt(3, &message));

    // The key is passed on once the removal has taken effect.
    cluster.synchronize_all();
    cluster.invite_user("jean@2", room, "jean@4");
    cluster.synchronize_all();
    assert_eq!((cluster.list_texts(4), cluster.can_decrypt(3, &message)), (vec!["secret"], false));
}

#[test]
fn member_does_not_administer_while_a_successors_appointment_is_on_its_way() {
    let demotion = Change::SetRole { user: get_user("amina@0"), role: Role::Administrator, is_granted: false };
    let handovers = [("jean@1", Change::Remove(get_user("amina@0"))), ("amina@0", Change::Leave), ("jean@1", demotion)];
    for (author, change) in handovers {
        let mut cluster = Cluster::new();
        let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
        cluster.appoint_administrator("amina@0", room, "jean@1");
        cluster.pass_whole_log(1, 0);
        cluster.change_room(author, room, change.clone()).unwrap();
        cluster.pass_whole_log(1, 0);
        cluster.send_text("jean@1", room, "order").unwrap();
        for end in 0..=cluster.messages.len() {
            cluster.pass_log(2, ServerId(1), end);
            assert!(!cluster.get_room(2, room).is_administrator(&get_user("jean@2")), "{change:?}");
        }
        assert!(cluster.get_room(2, room).is_administrator(&get_user("jean@1")), "{change:?}");
    }
}

#[test]
fn answers_to_a_large_invitation_do_not_wrap_the_key_for_every_server() {
    let mut cluster = Cluster::new();
    let members = Vec::from_iter((1..SERVER_COUNT).map(|index| format!("jean@{index}")));
    let room = cluster.create_joined_room(&Vec::from_iter(members.iter().map(String::as_str)));
    let count_keys =
        |message: &Arc<Message>| keys::Envelope::parse(message).map_or(0, |envelope| envelope.wrapped_keys.len());
    assert!(cluster.messages.iter().map(count_keys).sum::<usize>() <= 3 * members.len());
    assert!(
        (1..SERVER_COUNT).all(|index| cluster.get_room(index.into(), room).has_same_state(cluster.get_room(0, room)))
    );
}

#[test]
fn releasing_every_message_again_sends_nothing() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@3"]);
    (0..150).for_each(|_| drop(cluster.send_text("jean@1", room, "report")));
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@2");
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@3"))).unwrap();
    cluster.replace_key_and_disk(1);
    (0..8).for_each(|_| cluster.synchronize_all());
    let message_count = cluster.messages.len();
    for index in 0..4 {
        cluster.servers[index].received.clone().into_iter().for_each(|other| cluster.deliver_message(index, other));
    }
    cluster.synchronize_all();
    assert_eq!((cluster.messages.len(), cluster.list_texts(2).len()), (message_count, 100));
}

#[test]
fn oversized_record_of_an_earlier_release_is_emptied_and_sent_in_parts() {
    for access in [Access::InviteOnly, Access::Open] {
        let mut cluster = Cluster::new();
        let id = cluster.create_room("amina@0", access, if access == Access::Open { &[] } else { &["jean@1"] });
        cluster.synchronize_all();
        let outgoing = cluster.call_directory(0, |directory, now, store| {
            let (mut room, mut change) = (directory.copy_room(id), state::RoomState::default());
            (0..3000).for_each(|tag| change.marks.add(marks::MarkKind::RESTRICTED, 1 << 20 | tag));
            room.state.merge(&change);
            directory.save_room(now, store, room.clone());
            let Some(key) = room.keys.first() else {
                return Outgoing::from_record(
                    RoomId::FEDERATION,
                    &record::Record::Public(id, change),
                    Priority::Normal,
                    Vec::new(),
                );
            };
            let encryption = keys::Encryption { secret: key.secret, wraps_key: false, is_author_known: true };
            Outgoing::from_private_record(
                id,
                (&record::Record::Private(change), &[]),
                Priority::Normal,
                vec![ServerId(1)],
                encryption,
            )
        });
        let message_id = MessageId { log: LogId { origin: ServerId(0), incarnation: 7 }, sequence: 1 };
        let mut message = outgoing.draft.clone().into_message(message_id, 0, 0);
        cluster.call_directory(0, |directory, now, store| {
            directory.finish_message(&outgoing, &mut message);
            store.storage.insert_message(&Arc::new(message.clone())).unwrap();
            assert!(!message.has_valid_size());
            directory.replace_oversized_records(now, store, vec![message]);
            assert!(store.read_message(message_id).unwrap().has_valid_size());
        });
        (0..2).for_each(|_| cluster.synchronize_all());
        assert!(cluster.get_room(1, id).has_same_state(cluster.get_room(0, id)), "{access:?}");
    }
}
