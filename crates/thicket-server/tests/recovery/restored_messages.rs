//! A restore keeps the other servers' messages, since the database that it replaces may have their only copy.

use std::path::Path;

use thicket_core::directory::{Access, Change, Description, Role, UserId};
use thicket_core::{Delivery, MessageId, MessageKind, RoomId, Storage};
use thicket_store::timeline::TimelineItem;
use thicket_store::{create_backup, encode_log};

use crate::network::*;
use crate::pages::{find_leaves, send_unshared_text, zero_pages};
use crate::restores::{SETTLING_S, restore_field, start_with_backup};

/// `HQ` stops for good, and `FIELD` runs on the restored backup.
fn restore_after_death(network: &mut Network, backup_path: &Path) {
    network.run_for(SETTLING_S);
    network.stop_node(HQ);
    restore_field(network, backup_path);
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
}

/// Leaves `FIELD` as if message `id` had reached its room through another neighbour.
fn delete_copy(network: &mut Network, id: MessageId) {
    let sql = "DELETE FROM messages WHERE log = ? AND sequence = ?";
    assert_eq!(network.run_sql(FIELD, |connection| connection.execute(sql, (encode_log(id.log), id.sequence))), 1);
}

fn send_filtered_text(network: &mut Network, text: &str) {
    let id = send_unshared_text(network, text);
    delete_copy(network, id);
}

fn create_shared_room(network: &mut Network, access: Access) -> RoomId {
    let (now, description) = (network.now, Description { name: format!("{access:?}"), access, is_urgent: false });
    let invitee = (access != Access::Open).then(|| UserId { server: get_identity(FIELD).id, name: "amina".into() });
    let room = network.get_node(HQ).create_room(now, &"amina".into(), description, Vec::from_iter(invitee)).unwrap();
    network.run_for(60);
    room
}

fn change_membership(network: &mut Network, room: RoomId, change: Change) {
    let now = network.now;
    network.get_node(FIELD).change_room(now, room, &"amina".into(), change).unwrap();
    network.run_for(60);
}

#[test]
fn later_logs_of_a_dead_server_outlast_a_restore() {
    for restart_count in 0..3 {
        let (mut network, backup_path) = start_with_backup();
        network.send_text(HQ, ROOM, "report");
        for _ in 0..restart_count {
            network.restart_node(HQ);
            network.send_text(HQ, ROOM, "report");
            network.run_for(SETTLING_S);
        }
        restore_after_death(&mut network, &backup_path);
        assert_eq!(network.list_texts(FIELD)[2..], vec!["report"; restart_count + 1]);
        let is_in_order = |item: &TimelineItem| matches!(item, TimelineItem::Message(_, Delivery::InOrder));
        assert!(network.read_timeline(FIELD).iter().all(is_in_order), "restart_count={restart_count}");
    }
}

#[test]
fn restore_does_not_wait_for_messages_of_a_dead_server_in_other_rooms() {
    let (mut network, _) = start_with_backup();
    let (open_room, backup_path) =
        (create_shared_room(&mut network, Access::Open), network.directory.path().join("later.db"));
    change_membership(&mut network, open_room, Change::Join);
    create_backup(&network.get_data_directory(FIELD), &backup_path).unwrap();
    let private_room = create_shared_room(&mut network, Access::InviteOnly);
    for (index, room) in [ROOM, open_room, private_room].into_iter().enumerate() {
        send_filtered_text(&mut network, &format!("filtered {index}"));
        network.send_text(HQ, room, "report");
    }
    for restore_count in 1..3 {
        // The second restore of a pair replaces a database that has never run.
        network.run_for(SETTLING_S);
        (1..restore_count).for_each(|_| restore_field(&mut network, &backup_path));
        restore_after_death(&mut network, &backup_path);
        assert_eq!(network.list_texts(FIELD)[2..], ["report"; 3], "restore_count={restore_count}");
        let now = network.now;
        assert_eq!(network.get_node(FIELD).get_status(now).missing_count, 0);
    }
}

#[test]
fn long_backlog_returns_in_several_transactions_and_across_restarts() {
    let (mut network, backup_path) = start_with_backup();
    let (now, texts) = (network.now, Vec::from_iter((0..1200).map(|index| index.to_string())));
    for text in &texts {
        network.get_node(HQ).send_message(now, build_draft(ROOM, MessageKind::Text, text)).unwrap();
    }
    network.run_for(SETTLING_S);
    network.stop_node(HQ);
    restore_field(&mut network, &backup_path);
    network.start_node(FIELD);
    assert!((3..texts.len()).contains(&network.list_texts(FIELD).len()));
    network.restart_node(FIELD);
    network.run_for(1);
    assert_eq!(network.list_texts(FIELD)[2..], texts);
}

#[test]
fn unreadable_messages_of_the_replaced_database_are_fetched_again() {
    for name in ["messages", "messages_by_log", "state"] {
        let (mut network, backup_path) = start_with_backup();
        network.restart_node(HQ);
        (0..150).for_each(|index| _ = network.send_text(HQ, ROOM, &format!("report {index}")));
        network.run_for(SETTLING_S);
        let expected = network.list_texts(FIELD);
        network.stop_node(FIELD);
        let leaves = find_leaves(&network, &format!("name = '{name}'"));
        zero_pages(&network, &[leaves[leaves.len() / 2]]);
        restore_field(&mut network, &backup_path);
        network.start_node(FIELD);
        let count_messages = |network: &mut Network| -> usize {
            let sql = "SELECT count(*) FROM messages WHERE kind = 0";
            network.run_sql(FIELD, |connection| connection.query_row(sql, [], |row| row.get::<_, u32>(0))) as usize
        };
        assert!(count_messages(&mut network) > 70, "{name}: readable messages are dropped");
        network.run_for(SETTLING_S);
        assert_eq!(network.list_texts(FIELD), expected, "{name}");
    }
}

#[test]
fn repair_after_a_restore_fetches_the_restored_messages_that_it_loses() {
    let (mut network, backup_path) = start_with_backup();
    network.send_text(HQ, ROOM, "report");
    network.run_for(SETTLING_S);
    restore_field(&mut network, &backup_path);
    assert!(zero_pages(&network, &find_leaves(&network, "name = 'restored_messages'")).contains("report"));
    network.repair_database(FIELD);
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
    assert_eq!(network.list_texts(FIELD), ["first", "first", "report"]);
}

#[test]
fn restore_does_not_skip_a_room_of_which_the_replaced_database_has_forgotten() {
    let (mut network, first_backup) = start_with_backup();
    let (room, second_backup) =
        (create_shared_room(&mut network, Access::Open), network.directory.path().join("later.db"));
    network.is_cut = true;
    change_membership(&mut network, room, Change::Join);
    create_backup(&network.get_data_directory(FIELD), &second_backup).unwrap();
    restore_field(&mut network, &first_backup);
    network.is_cut = false;
    network.start_node(FIELD);
    let id = network.send_text(HQ, room, "report");
    network.send_text(HQ, ROOM, "last");
    network.run_for(SETTLING_S);
    delete_copy(&mut network, id);
    restore_field(&mut network, &second_backup);
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
    assert_eq!(network.list_texts(FIELD)[2..], ["report", "last"]);
}

#[test]
fn restore_takes_no_tombstone_whose_withdrawal_it_discards() {
    let (mut network, _) = start_with_backup();
    let (now, description) =
        (network.now, Description { name: "orders".into(), access: Access::Open, is_urgent: false });
    let room = network.get_node(FIELD).create_room(now, &"amina".into(), description, Vec::new()).unwrap();
    network.run_for(60);
    let (now, backup_path) = (network.now, network.directory.path().join("later.db"));
    network.get_node(HQ).change_room(now, room, &"amina".into(), Change::Join).unwrap();
    network.run_for(60);
    create_backup(&network.get_data_directory(FIELD), &backup_path).unwrap();
    let id = network.send_text(HQ, room, "order");
    network.run_for(60);
    network.is_cut = true;
    let now = network.now;
    network.get_node(FIELD).send_relation(now, build_draft(room, MessageKind::WITHDRAWAL, ""), id).unwrap();
    network.run_for(1);
    restore_field(&mut network, &backup_path);
    network.is_cut = false;
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
    assert_eq!(network.list_texts(FIELD), ["first", "first", "order"]);
}

#[test]
fn restore_takes_no_message_from_the_database_of_another_server() {
    let (mut network, backup_path) = start_with_backup();
    let id = network.send_text(HQ, ROOM, "report");
    network.run_for(SETTLING_S);
    network.run_sql(FIELD, |connection| connection.execute("UPDATE owner SET coalition_key = randomblob(32)", []));
    restore_after_death(&mut network, &backup_path);
    assert_eq!(network.get_node(FIELD).get_storage_mut().read_messages(id.log, id.sequence..u32::MAX, 1), Ok(vec![]));
}

#[test]
fn rooms_that_the_server_has_created_or_joined_since_the_backup_return_whole() {
    let (mut network, backup_path) = start_with_backup();
    let mut rooms = vec![create_shared_room(&mut network, Access::Open)];
    change_membership(&mut network, rooms[0], Change::Join);
    for access in [Access::Open, Access::InviteOnly] {
        let (now, description) =
            (network.now, Description { name: format!("own {access:?}"), access, is_urgent: false });
        let invitee = (access != Access::Open).then(|| UserId { server: get_identity(HQ).id, name: "amina".into() });
        let room =
            network.get_node(FIELD).create_room(now, &"amina".into(), description, Vec::from_iter(invitee)).unwrap();
        network.run_for(60);
        let now = network.now;
        network.get_node(HQ).change_room(now, room, &"amina".into(), Change::Join).unwrap();
        rooms.push(room);
    }
    network.run_for(60);
    rooms.iter().for_each(|&room| _ = network.send_text(HQ, room, "report"));
    network.run_for(SETTLING_S);
    restore_field(&mut network, &backup_path);
    network.start_node(FIELD);
    network.run_for(3 * SETTLING_S);
    assert_eq!(network.list_texts(FIELD)[2..], ["report"; 3]);
    assert_eq!(network.count_loss_reports_of(FIELD, |_| false), 0);
}

/// If `is_rejoined`, the backup is in the room, which `FIELD` then leaves.
fn assert_truncated_history_is_fetched_whole(is_rejoined: bool) {
    let (mut network, _) = start_with_backup();
    let (room, backup_path) =
        (create_shared_room(&mut network, Access::Open), network.directory.path().join("later.db"));
    if is_rejoined {
        change_membership(&mut network, room, Change::Join);
    }
    create_backup(&network.get_data_directory(FIELD), &backup_path).unwrap();
    if is_rejoined {
        change_membership(&mut network, room, Change::Leave);
    }
    let now = network.now;
    let send_report =
        |_| network.get_node(HQ).send_message(now, build_draft(room, MessageKind::Text, "report")).unwrap();
    let first_id = Vec::from_iter((0..2100).map(send_report))[0];
    network.run_for(SETTLING_S);
    delete_copy(&mut network, first_id);
    change_membership(&mut network, room, Change::Join);
    network.run_for(SETTLING_S);
    assert!(network.list_texts(FIELD).len() < 2100);
    restore_field(&mut network, &backup_path);
    network.start_node(FIELD);
    network.run_for(3 * SETTLING_S);
    assert_eq!(network.list_texts(FIELD).len(), 2 + 2100);
}

#[test]
fn history_that_the_replaced_database_had_cut_short_is_fetched_whole() {
    assert_truncated_history_is_fetched_whole(false);
}

#[test]
fn messages_from_an_absence_from_a_room_of_the_backup_are_fetched() {
    assert_truncated_history_is_fetched_whole(true);
}

/// Returns the texts of a private room after a restore, if a withdrawal had erased the history that the inviter sent.
fn restore_after_erasure_of_history(is_inviter_dead: bool) -> Vec<String> {
    let (mut network, backup_path) = start_with_backup();
    let (now, description) =
        (network.now, Description { name: "clinic".into(), access: Access::InviteOnly, is_urgent: false });
    let room = network.get_node(HQ).create_room(now, &"amina".into(), description, Vec::new()).unwrap();
    let ids = ["order", "report"].map(|text| network.send_text(HQ, room, text));
    let user = UserId { server: get_identity(FIELD).id, name: "amina".into() };
    for change in [Change::Invite(user.clone()), Change::SetRole { user, role: Role::Administrator, is_granted: true }]
    {
        let now = network.now;
        network.get_node(HQ).change_room(now, room, &"amina".into(), change).unwrap();
        network.run_for(60);
        change_membership(&mut network, room, Change::Join);
    }
    network.is_cut = true;
    let now = network.now;
    network.get_node(FIELD).send_relation(now, build_draft(room, MessageKind::WITHDRAWAL, ""), ids[0]).unwrap();
    network.run_for(1);
    assert_eq!(network.list_texts(FIELD)[2..], ["[withdrawn]", "report"]);
    restore_field(&mut network, &backup_path);
    network.is_cut = is_inviter_dead;
    network.start_node(FIELD);
    network.run_for(3 * SETTLING_S);
    network.list_texts(FIELD).split_off(2)
}

#[test]
fn inviters_history_is_fetched_again_if_the_replaced_database_has_erased_it() {
    assert_eq!(restore_after_erasure_of_history(false), ["order", "report"]);
}

#[test]
#[should_panic(expected = "the history is missing")]
fn known_issue_restore_loses_a_dead_inviters_history_of_which_one_text_was_withdrawn() {
    assert!(restore_after_erasure_of_history(true).contains(&"report".to_owned()), "the history is missing");
}

#[test]
#[should_panic(expected = "the report is held")]
fn known_issue_restore_holds_messages_of_a_dead_server_in_an_open_room_that_was_joined_since() {
    let (mut network, backup_path) = start_with_backup();
    let room = create_shared_room(&mut network, Access::Open);
    change_membership(&mut network, room, Change::Join);
    send_filtered_text(&mut network, "filtered");
    let id = network.send_text(HQ, room, "report");
    restore_after_death(&mut network, &backup_path);
    change_membership(&mut network, room, Change::Join);
    network.run_for(SETTLING_S);
    let messages = network.get_node(FIELD).get_storage_mut().read_messages(id.log, id.sequence..u32::MAX, 1);
    assert_eq!(messages.unwrap().len(), 1);
    assert!(network.list_texts(FIELD).len() == 3, "the report is held");
}
