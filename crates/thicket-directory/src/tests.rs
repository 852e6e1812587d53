//! Privacy, membership and recovery of rooms.

mod certificates;
mod cluster;
mod concurrency;
mod confirmations;
mod grants;
mod history;
mod invitations;
mod recovery;
mod revocations;
mod signed;

use std::sync::Arc;

use cluster::*;
use proptest::prelude::*;
use rand::SeedableRng;

use super::keys::derive_public_key;
use super::*;
use thicket_base::config::Config;
use thicket_base::message::{Delivery, Draft, LogId, Message, MessageKind, Payload, Priority};
use thicket_base::message::{Hint, HintKind};
use thicket_base::storage::{HistoryQuery, MemoryStorage, Relation, Storage};

#[test]
fn encryption_adds_at_most_72_bits_and_hides_room_and_author() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
    for bit_count in 0usize..20 {
        let mut bytes = vec![0xff; bit_count.div_ceil(8)];
        bytes.iter_mut().rev().take(1).for_each(|last| *last <<= bit_count.wrapping_neg() % 8);
        let payload = Payload { bytes, bit_count };
        let message = cluster.send_payload("amina@0", room, payload.clone()).unwrap();
        assert!(message.payload.bit_count <= bit_count + 72);
        assert_eq!((message.room, &*message.user), (RoomId::UNDISCLOSED, ""));
        cluster.synchronize_all();
        let (shown, delivery) = cluster.servers[1].shown.last().unwrap();
        assert_eq!((shown.room, &*shown.user, &shown.payload, *delivery), (room, "amina", &payload, Delivery::InOrder));
    }
    assert!(cluster.messages.iter().all(|message| !message.payload.bytes.windows(4).any(|bytes| bytes == b"jean")));
}

#[test]
fn relay_can_neither_read_nor_alter_nor_inject() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    let message = cluster.send_text("amina@0", room, "secret").unwrap();
    (0..cluster.messages.len()).for_each(|index| cluster.deliver_message(2, index));
    assert_eq!((cluster.list_texts(2), cluster.servers[2].directory.get_table().list_rooms().count()), (vec![], 0));

    let mut altered = Message::clone(&message);
    altered.payload.bytes[0] ^= 1;
    let moved = Message { id: MessageId { sequence: 99, ..message.id }, ..Message::clone(&message) };
    let unencrypted = Message { room, user: "amina".into(), addressing: Default::default(), ..moved.clone() };
    for forgery in [altered, moved, unencrypted, Message { priority: Priority::Urgent, ..Message::clone(&message) }] {
        assert!(!cluster.can_decrypt(1, &Arc::new(forgery)));
    }

    // The relay knows the room's ID, and invites itself.
    let mut forged_room = Room { keys: Vec::new(), ..cluster.get_room(0, room).clone() };
    forged_room.state.edit_member(&get_user("amina@2")).accept_membership();
    forged_room.local.outdated_servers = [ServerId(0), ServerId(1)].into();
    cluster.call_directory(2, |directory, now, store| directory.save_room(now, store, forged_room));
    cluster.synchronize_all();
    assert_eq!(cluster.get_room(1, room).list_servers(), [ServerId(0), ServerId(1)].into());
}

#[test]
fn server_message_is_readable_only_at_its_recipient() {
    let mut cluster = Cluster::new();
    let (kind, payload) = (MessageKind::USER_LIST_REQUEST, Payload::from(b"amina".to_vec()));
    let draft = Draft {
        room: RoomId::UNDISCLOSED,
        kind,
        priority: Priority::Normal,
        user: Arc::default(),
        payload: payload.clone(),
    };
    let outgoing = cluster.servers[0].directory.prepare_server_message(draft, ServerId(1)).unwrap();
    let message = cluster.append_message(0, outgoing);
    assert!(!message.payload.bytes.windows(5).any(|bytes| bytes == b"amina"));
    let reports = [0, 1, 2].map(|index| {
        let Server { directory, store, .. } = &mut cluster.servers[index];
        directory.receive_message(cluster.now, &mut **store, &message, Delivery::InOrder);
        directory
            .poll_action()
            .map(|action| matches!(action, Action::Report(plaintext) if plaintext.payload == payload))
    });
    assert_eq!(reports, [None, Some(true), None]);
}

#[test]
fn removed_server_learns_of_removal_and_cannot_decrypt_later_messages() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
    assert_eq!(
        cluster.change_room("jean@1", room, Change::Remove(get_user("jean@2"))),
        Err(RoomError::NotAdministrator("jean".into()))
    );
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@2"))).unwrap();
    cluster.synchronize_all();
    let messages = ["amina@0", "jean@1"].map(|author| cluster.send_text(author, room, "later").unwrap());
    cluster.synchronize_all();
    cluster
        .list_missing(0)
        .iter()
        .chain(&Vec::from_iter(0..cluster.messages.len()))
        .for_each(|&index| cluster.deliver_message(2, index));
    assert!(messages.iter().all(|message| cluster.can_decrypt(0, message) && !cluster.can_decrypt(2, message)));
    assert_eq!(cluster.change_room("jean@2", room, Change::Join), Err(RoomError::Removed("jean".into())));
    assert_eq!(cluster.send_text("jean@2", room, "again"), Err(RoomError::Removed("jean".into())));
}

#[test]
fn message_sent_after_removal_brings_the_removal_with_it() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "amina@2", "jean@2"]);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@2"))).unwrap();
    cluster.synchronize_servers(&[0, 1]);
    let message = cluster.send_text("jean@1", room, "not for jean").unwrap();
    assert!(!cluster.can_decrypt(2, &message));
    cluster.synchronize_servers(&[1, 2]);
    assert_eq!(cluster.list_texts(2), ["not for jean"]);
    assert_eq!(cluster.get_membership(2, room, "jean@2"), Some(Membership::Removed));
}

#[test]
fn removal_wins_over_concurrent_invitation_and_later_invitation_ends_it() {
    let mut cluster = Cluster::new();
    let (room, jean) = (cluster.create_joined_room(&["amina@1", "jean@2"]), get_user("jean@2"));
    let promotion = Change::SetRole { user: get_user("amina@1"), role: Role::Administrator, is_granted: true };
    cluster.change_room("amina@0", room, promotion).unwrap();
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(jean.clone())).unwrap();
    for change in [Change::Remove(jean.clone()), Change::Invite(jean.clone())] {
        cluster.change_room("amina@1", room, change).unwrap();
    }
    cluster.synchronize_servers(&[1, 2]);
    cluster.change_room("jean@2", room, Change::Join).unwrap();
    cluster.synchronize_all();
    assert!((0..3).all(|index| cluster.get_membership(index, room, "jean@2") == Some(Membership::Removed)));
    cluster.change_room("amina@1", room, Change::Invite(jean)).unwrap();
    cluster.synchronize_all();
    assert!((0..3).all(|index| cluster.get_membership(index, room, "jean@2") == Some(Membership::Invited)));
}

#[test]
fn servers_invited_concurrently_learn_of_each_other_and_get_the_history() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["amina@1"]);
    let promotion = Change::SetRole { user: get_user("amina@1"), role: Role::Administrator, is_granted: true };
    cluster.change_room("amina@0", room, promotion).unwrap();
    cluster.send_text("amina@1", room, "earlier").unwrap();
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Invite(get_user("jean@2"))).unwrap();
    cluster.change_room("amina@1", room, Change::Invite(get_user("jean@3"))).unwrap();
    cluster.synchronize_all();
    for index in 2..4 {
        assert!(cluster.get_room(index, room).has_same_state(cluster.get_room(0, room)));
        assert_eq!(
            (cluster.list_texts(index), cluster.servers[index].shown[0].1),
            (vec!["earlier"], Delivery::History)
        );
    }
}

#[test]
fn inviter_passes_on_text_whose_origin_did_not_know_of_the_invitation() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    cluster.change_room("amina@0", room, Change::Invite(get_user("jean@2"))).unwrap();
    cluster.send_text("jean@1", room, "concurrent").unwrap();
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(2), ["concurrent"]);
}

#[test]
fn only_named_users_post_in_restricted_room() {
    for access in [Access::Open, Access::InviteOnly] {
        let mut cluster = Cluster::new();
        let room = cluster.create_room("amina@0", access, if access == Access::Open { &[] } else { &["jean@1"] });
        cluster.change_room("amina@0", room, Change::SetRestricted(true)).unwrap();
        cluster.synchronize_all();
        cluster.change_room("jean@1", room, Change::Join).unwrap();
        for is_granted in [true, false] {
            cluster
                .change_room(
                    "amina@0",
                    room,
                    Change::SetRole { user: get_user("jean@1"), role: Role::Poster, is_granted },
                )
                .unwrap();
            cluster.synchronize_all();
            assert_eq!(
                cluster.send_text("jean@1", room, "order").err(),
                (!is_granted).then(|| RoomError::NotPoster("jean".into()))
            );
        }
        assert!(cluster.send_text("amina@0", room, "order").is_ok());
    }
}

#[test]
fn pair_that_writes_at_once_has_one_room_which_a_leave_does_not_end() {
    let mut cluster = Cluster::new();
    let rooms = [("amina@0", "jean@1"), ("jean@1", "amina@0")].map(|(author, peer)| {
        let room = cluster.create_room(author, Access::Direct, &[peer]);
        cluster.send_text(author, room, author).unwrap();
        room
    });
    cluster.synchronize_all();
    assert_eq!((rooms[0], cluster.list_texts(1)), (rooms[1], vec!["amina@0", "jean@1"]));
    cluster.change_room("jean@1", rooms[0], Change::Leave).unwrap();
    cluster.synchronize_all();
    cluster.send_text("amina@0", rooms[0], "come back").unwrap();
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(1, rooms[0], "jean@1"), Some(Membership::Joined));
    assert_eq!(cluster.list_texts(1).last(), Some(&"come back"));
}

#[test]
fn sender_learns_of_unknown_and_disabled_accounts() {
    let mut cluster = Cluster::new();
    cluster.set_account("jean@1", 1, true);
    let [unknown, disabled] = ["joan@1", "jean@1"].map(|peer| cluster.create_room("amina@0", Access::Direct, &[peer]));
    cluster.synchronize_all();
    assert_eq!(cluster.send_text("amina@0", unknown, "lost"), Err(RoomError::Unreachable("joan".into())));
    assert_eq!(cluster.get_membership(0, disabled, "jean@1"), Some(Membership::Disabled));

    cluster.set_account("joan@1", 2, false);
    cluster.set_account("jean@1", 1, false);
    cluster.call_directory(1, |directory, now, store| {
        directory.update_account(now, store, &"jean".into(), AccountChange::Enabled)
    });
    let new_room = cluster.create_room("amina@0", Access::Direct, &["joan@1"]);
    cluster.synchronize_all();
    let get_access = |room| cluster.get_room(1, room).get_account_membership(&get_user("joan@1"), AccountId(2));
    assert_eq!([unknown, new_room].map(get_access), [None, Some(Membership::Joined)]);
    assert!(cluster.send_text("amina@0", disabled, "welcome back").is_ok());
}

#[test]
fn wiped_server_with_new_key_gets_its_history_and_old_key_reads_nothing_new() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
    let own_room = cluster.create_room("jean@1", Access::Direct, &["amina@0"]);
    for (author, room) in [("amina@0", room), ("jean@1", room), ("jean@1", own_room)] {
        cluster.send_text(author, room, "before").unwrap();
    }
    cluster.synchronize_all();
    let stolen = cluster.start_server(1, cluster.servers[1].private_key, cluster.servers[1].store.storage.clone());
    cluster.replace_key_and_disk(1);
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(1), ["before"; 3]);

    let message = cluster.send_text("jean@2", room, "after").unwrap();
    cluster.synchronize_all();
    assert!(cluster.can_decrypt(1, &message));
    cluster.servers[1] = stolen;
    cluster.synchronize_all();
    assert!(!cluster.can_decrypt(1, &message));
}

#[test]
fn local_room_survives_new_server_key_and_then_a_lost_disk() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Direct, &["jean@0"]);
    cluster.send_text("amina@0", room, "local").unwrap();
    cluster.edit_roster(|roster| {
        roster.servers[0] = RosterServer { public_key: derive_public_key(&[99; 32]), version: 1, is_retired: false }
    });
    cluster.servers[0] = cluster.start_server(0, [99; 32], cluster.servers[0].store.storage.clone());
    cluster.synchronize_all();
    cluster.wipe_server(0);
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(0), ["local"]);
}

#[test]
fn retired_server_leaves_every_room() {
    let mut cluster = Cluster::new();
    let (private_room, open_room) =
        (cluster.create_joined_room(&["jean@1"]), cluster.create_room("jean@1", Access::Open, &[]));
    cluster.synchronize_all();
    cluster.edit_roster(|roster| roster.servers[1].is_retired = true);
    assert!([private_room, open_room].iter().all(|&room| !cluster.get_room(0, room).has_server(ServerId(1))));
    let message = cluster.send_text("amina@0", private_room, "later").unwrap();
    assert!(!cluster.can_decrypt(1, &message));
}

#[test]
fn only_large_room_is_subscribed_to_and_then_names_no_recipients() {
    for (member_count, expected_recipient_count) in [(11, 11), (14, 0)] {
        let mut cluster = Cluster::new();
        let members: Vec<_> = (1..=member_count).map(|index| format!("jean@{index}")).collect();
        let room = cluster.create_joined_room(&Vec::from_iter(members.iter().map(String::as_str)));
        let message = cluster.send_text("jean@3", room, "hello").unwrap();
        cluster.synchronize_all();
        assert_eq!(message.addressing.recipients.len(), expected_recipient_count);
        assert_eq!(cluster.servers[5].subscriptions.is_empty(), expected_recipient_count > 0);
        assert!((0..=member_count).all(|index| cluster.list_texts(index) == ["hello"]));
    }
}

#[test]
fn typing_hint_names_neither_room_nor_user_and_resolves_only_at_members() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    let hint =
        Hint { origin: ServerId(0), user: "amina".into(), kind: HintKind::Typing(room), recipients: vec![ServerId(1)] };
    let sent = cluster.servers[0].directory.address_hint(hint.clone()).unwrap();
    assert!(sent.user.is_empty() && sent.kind != hint.kind);
    assert_eq!([1, 2].map(|index| cluster.servers[index].directory.resolve_hint(&sent)), [Some(hint), None]);
}

#[test]
fn restore_keeps_leave_of_replaced_database_or_closes_private_rooms() {
    for is_readable in [true, false] {
        let mut cluster = Cluster::new();
        let room = cluster.create_joined_room(&["jean@1"]);
        let mut backup = cluster.servers[1].store.storage.clone();
        cluster.change_room("jean@1", room, Change::Leave).unwrap();
        cluster.messages.pop();
        let replaced = is_readable.then(|| cluster.servers[1].store.storage.load_directory_entries().unwrap());
        for (key, value) in carry_over_entries(backup.load_directory_entries().unwrap(), replaced).unwrap() {
            backup.put_directory_entry(&key, Some(&value)).unwrap();
        }
        cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, backup);
        cluster.synchronize_all();
        let table = cluster.servers[1].directory.get_table();
        let membership = table.get_local_membership(cluster.get_room(1, room), &"jean".into(), AccountId(1));
        assert_eq!(
            (membership, table.are_private_rooms_closed()),
            (is_readable.then_some(Membership::Left), !is_readable)
        );
        // The leave had not left the server, so it is sent again.
        assert_eq!(cluster.get_room(0, room).has_server(ServerId(1)), !is_readable);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    /// A wiped server gets its messages in any order, and restarts after each.
    #[test]
    fn wiped_server_recovers_every_text_in_any_order(ranks in prop::collection::vec(any::<u8>(), 32)) {
        let mut cluster = Cluster::new();
        let room = cluster.create_joined_room(&["jean@1", "jean@2", "jean@3"]);
        let direct_room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@3"))).unwrap();
        cluster.synchronize_all();
        for (author, room) in [("jean@1", direct_room), ("jean@1", room), ("jean@2", room), ("amina@0", room), ("amina@0", direct_room)] {
            cluster.send_text(author, room, author).unwrap();
        }
        cluster.synchronize_all();
        cluster.wipe_server(1);
        cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
        let (mut missing, mut text_count) = (cluster.list_missing(1), 0);
        missing.sort_by_key(|index| ranks[index % ranks.len()]);
        for index in missing {
            cluster.deliver_message(1, index);
            text_count += cluster.servers[1].shown.len();
            cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, cluster.servers[1].store.storage.clone());
        }
        prop_assert_eq!(text_count, 5);
        prop_assert!([room, direct_room].iter().all(|&room| cluster.get_room(1, room).has_same_state(cluster.get_room(0, room))));
    }
}

#[test]
fn server_whose_inviter_is_cut_off_gets_concurrent_change_through_comparison() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    let promotion = Change::SetRole { user: get_user("jean@1"), role: Role::Administrator, is_granted: true };
    cluster.change_room("amina@0", room, promotion).unwrap();
    cluster.synchronize_all();
    cluster.change_room("jean@1", room, Change::SetRestricted(true)).unwrap();
    cluster.change_room("amina@0", room, Change::Invite(get_user("jean@2"))).unwrap();
    for index in [1, 2] {
        cluster.list_missing(index).into_iter().for_each(|message_index| cluster.deliver_message(index, message_index));
    }
    assert!(!cluster.get_room(2, room).is_restricted());
    (0..4).for_each(|_| cluster.synchronize_servers(&[1, 2]));
    assert!(cluster.get_room(2, room).is_restricted());

    let message_count = cluster.messages.len();
    (0..8).for_each(|_| cluster.synchronize_servers(&[1, 2]));
    assert!(cluster.messages.len() <= message_count + 3, "only the last digests and one request may follow");
}

#[test]
fn changes_of_open_room_that_restore_carries_over_reach_other_servers() {
    let mut cluster = Cluster::new();
    let room = cluster.restore_after_unsent_change(0, |cluster| cluster.create_room("amina@0", Access::Open, &[]));
    let changes =
        [(1, "jean@1", Change::Join), (0, "amina@0", Change::SetRestricted(true)), (1, "jean@1", Change::Leave)];
    for (index, author, change) in changes {
        cluster
            .restore_after_unsent_change(index, |cluster| cluster.change_room(author, room, change.clone()))
            .unwrap();
        assert_eq!(cluster.get_room(2, room).state, cluster.get_room(index, room).state, "{change:?}");
    }
}

#[test]
fn restore_repeats_no_other_servers_creation_or_join_of_open_room() {
    let mut cluster = Cluster::new();
    let backup = cluster.servers[2].store.storage.clone();
    let room = cluster.create_room("amina@0", Access::Open, &[]);
    cluster.synchronize_all();
    cluster.change_room("jean@1", room, Change::Join).unwrap();
    cluster.synchronize_all();
    let message_count = cluster.messages.len();
    cluster.restore_server(2, backup);
    assert_eq!(cluster.messages.len(), message_count);
}

#[test]
fn removal_that_restore_carries_over_reaches_the_removed_server() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2"]);
    let change = Change::Remove(get_user("jean@2"));
    cluster.restore_after_unsent_change(0, |cluster| cluster.change_room("amina@0", room, change)).unwrap();
    assert_eq!([1, 2].map(|index| cluster.get_membership(index, room, "jean@2")), [Some(Membership::Removed); 2]);
}

#[test]
fn wiped_server_of_large_room_fetches_history_although_its_own_records_return_first() {
    let mut cluster = Cluster::new();
    let members = Vec::from_iter((1..SERVER_COUNT).map(|index| format!("jean@{index}")));
    let room = cluster.create_joined_room(&Vec::from_iter(members.iter().map(String::as_str)));
    cluster.send_text("jean@2", room, "earlier").unwrap();
    cluster.wipe_server(1);
    for origin in [2, 1, 0] {
        cluster.pass_log(1, ServerId(origin), cluster.messages.len());
    }
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(1), ["earlier"]);
}

#[test]
fn rolled_back_server_learns_of_its_users_leave_before_the_next_text() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["amina@1", "jean@1"]);
    let snapshot = cluster.servers[1].store.storage.clone();
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, snapshot);
    cluster.send_text("amina@0", room, "later").unwrap();
    cluster.pass_log(1, ServerId(0), cluster.messages.len());
    assert_eq!(
        (cluster.get_membership(1, room, "jean@1"), cluster.list_texts(1)),
        (Some(Membership::Left), vec!["later"])
    );

    let message_count = cluster.messages.len();
    cluster.send_text("amina@0", room, "last").unwrap();
    assert_eq!(cluster.messages.len(), message_count + 1);
}

#[test]
fn state_from_former_member_does_not_undo_leave_that_was_lost_with_the_server_key() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    for user in ["amina@0", "jean@1"] {
        cluster.change_room(user, room, Change::Leave).unwrap();
        cluster.synchronize_all();
    }
    cluster.replace_key_and_disk(1);
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Disabled));
}

#[test]
fn key_request_is_answered_although_its_server_is_removed_and_invited_meanwhile() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1", "jean@2", "jean@3"]);
    cluster.change_room("jean@3", room, Change::Leave).unwrap();
    cluster.synchronize_servers(&[2, 3]);
    cluster.send_text("jean@2", room, "own key").unwrap();
    cluster.replace_key_and_disk(1);
    for change in [Change::Remove, Change::Invite] {
        cluster.change_room("amina@0", room, change(get_user("jean@1"))).unwrap();
    }
    cluster.pass_log(1, ServerId(2), cluster.messages.len());
    cluster.synchronize_servers(&[1]);
    cluster.pass_log(2, ServerId(1), cluster.messages.len());
    for end in 0..cluster.messages.len() {
        if cluster.get_room(2, room).has_server(ServerId(1)) {
            cluster.pass_log(2, ServerId(0), end);
        }
    }
    cluster.synchronize_servers(&[2]);
    cluster.pass_log(2, ServerId(0), cluster.messages.len());
    cluster.synchronize_servers(&[1, 2]);
    assert_eq!(cluster.list_texts(1), ["own key"]);
}

#[test]
fn recovering_server_fetches_the_whole_history_of_a_room_from_a_roster_update() {
    let mut cluster = Cluster::new();
    cluster.call_directory(1, |directory, _, store| directory.handle_rollback(store));
    let seed = RoomSeed {
        id: RoomId::from_seed_index(0),
        description: Description { name: "water".to_owned(), access: Access::Open, is_urgent: false },
        version: 1,
        servers: [ServerId(0), ServerId(1)].into(),
        past_servers: BTreeSet::new(),
        administrators: BTreeSet::new(),
        is_restricted: false,
        unrestricted_version: None,
        is_signed: false,
        administering_servers: BTreeSet::new(),
    };
    cluster.edit_roster(|roster| roster.rooms.push(Arc::new(seed)));
    assert_eq!([0, 1].map(|index| cluster.servers[index].backfill_depth), [1000, u32::MAX]);
}

#[test]
fn declaring_a_subscription_after_a_restart_fetches_no_further_history() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Open, &[]);
    cluster.synchronize_all();
    cluster.change_room("amina@1", room, Change::Join).unwrap();
    let (depth, log) = (cluster.servers[1].backfill_depth, LogId { origin: ServerId(1), incarnation: 0 });
    cluster.call_directory(1, |directory, _, store| directory.mark_history_truncated(store, room, depth, log));
    cluster.synchronize_all();

    cluster.servers[1].incarnation += 1;
    (2..cluster.servers.len())
        .for_each(|index| cluster.change_room(&format!("amina@{index}"), room, Change::Join).unwrap());
    cluster.synchronize_all();
    assert!(cluster.get_room(0, room).state.is_subscribed(ServerId(1)));
    assert_eq!(cluster.servers[1].backfill_depth, depth);
}

#[test]
fn key_request_during_recovery_gets_exit_notice_if_removal_is_recovered_later() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    // The removal is encrypted with a room key that is wrapped for a server key which server 1 never uses.
    let original_entry = cluster.roster.servers[1];
    cluster.edit_roster(|roster| {
        roster.servers[1] = RosterServer { public_key: derive_public_key(&[99; 32]), version: 1, is_retired: false }
    });
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
    let removal_index = cluster.messages.len() - 1;
    cluster.edit_roster(|roster| roster.servers[1] = RosterServer { version: 2, ..original_entry });
    cluster.edit_roster(|roster| roster.replaced_keys.push((ServerId(1), derive_public_key(&[99; 32]))));
    cluster.pass_log(1, ServerId(0), removal_index + 1);
    cluster.synchronize_servers(&[1]);
    assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Joined));

    cluster.wipe_server(0);
    cluster.call_directory(0, |directory, _, store| directory.handle_rollback(store));
    cluster.pass_log(0, ServerId(0), removal_index);
    cluster.pass_log(0, ServerId(1), cluster.messages.len());
    cluster.deliver_message(0, removal_index);
    cluster.call_directory(0, |directory, now, store| directory.finish_recovery(now, store));
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Removed));
}

#[test]
fn restored_creator_of_large_open_room_fetches_messages_of_its_lost_subscription() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Open, &[]);
    cluster.synchronize_all();
    let snapshot = cluster.servers[0].store.storage.clone();
    (1..SERVER_COUNT).for_each(|index| cluster.change_room(&format!("jean@{index}"), room, Change::Join).unwrap());
    cluster.synchronize_all();
    cluster.send_text("jean@1", room, "report").unwrap();

    cluster.servers[0] = cluster.start_server(0, cluster.servers[0].private_key, snapshot);
    cluster.pass_log(0, ServerId(1), cluster.messages.len());
    assert!(cluster.list_texts(0).is_empty());
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(0), ["report"]);
}

#[test]
fn recovered_leave_of_direct_room_reaches_peer_that_was_invited_again_meanwhile() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Direct, &["jean@1"]);
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    let snapshot = cluster.servers[1].store.storage.clone();
    // The record has no recipient, since server 0 has left.
    cluster.change_room("jean@1", room, Change::Leave).unwrap();

    cluster.servers[1] = cluster.start_server(1, cluster.servers[1].private_key, snapshot);
    cluster.change_room("jean@1", room, Change::Invite(get_user("amina@0"))).unwrap();
    cluster.synchronize_all();
    assert_eq!([0, 1].map(|index| cluster.get_membership(index, room, "jean@1")), [Some(Membership::Left); 2]);
}

#[test]
fn wiped_subscriber_of_open_room_fetches_messages_of_origin_whose_join_arrives_last() {
    let mut cluster = Cluster::new();
    let room = cluster.create_room("amina@0", Access::Open, &[]);
    cluster.synchronize_all();
    (1..SERVER_COUNT).for_each(|index| cluster.change_room(&format!("jean@{index}"), room, Change::Join).unwrap());
    cluster.synchronize_all();
    cluster.send_text("jean@1", room, "report").unwrap();

    cluster.wipe_server(2);
    // The text is skipped before its origin's join arrives, which is possible if they are in different logs.
    cluster.servers[2].skipped.insert(cluster.messages.len() - 1);
    cluster.synchronize_servers(&[0, 2]);
    assert!(cluster.servers[2].subscriptions.contains(&room));
    cluster.pass_log(2, ServerId(1), cluster.messages.len());
    cluster.synchronize_all();
    assert_eq!(cluster.list_texts(2), ["report"]);
}
