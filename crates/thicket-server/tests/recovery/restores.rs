//! What a restore takes from the database that it replaces stays correct, however old the backup is.

use std::path::PathBuf;

use thicket_core::directory::{Access, Description};
use thicket_core::{Draft, MessageKind, Priority};
use thicket_store::{DATABASE_FILE_NAME, UnsentPolicy, create_backup, restore_backup};

use crate::network::*;
use crate::pages::find_leaves;

/// Shorter than the search for a lost message.
pub const SETTLING_S: u64 = 200;

/// Returns the path of a backup of `FIELD` that has one text of each camp.
pub fn start_with_backup() -> (Network, PathBuf) {
    let mut network = Network::new();
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    network.run_for(SETTLING_S);
    [HQ, FIELD].into_iter().for_each(|camp| _ = network.send_text(camp, ROOM, "first"));
    network.run_for(SETTLING_S);
    let backup_path = network.directory.path().join("backup.db");
    create_backup(&network.get_data_directory(FIELD), &backup_path).unwrap();
    (network, backup_path)
}

pub fn restore_field(network: &mut Network, backup_path: &std::path::Path) {
    network.stop_node(FIELD);
    let (directory, identity) = (network.get_data_directory(FIELD), get_identity(FIELD));
    restore_backup(backup_path, &directory, identity, UnsentPolicy::Discard).unwrap();
}

#[test]
fn own_text_that_has_expired_since_the_backup_holds_back_no_new_message() {
    for (is_restarted, is_expired_at_hq) in [(false, true), (true, true), (false, false), (true, false)] {
        let context = format!("is_restarted={is_restarted}, is_expired_at_hq={is_expired_at_hq}");
        let (mut network, backup_path) = start_with_backup();
        let mut ids = vec![network.send_text(FIELD, ROOM, "expired")];
        if is_restarted {
            network.restart_node(FIELD);
        }
        ids.extend([(); 3].map(|()| network.send_text(FIELD, ROOM, "expired")));
        network.run_for(SETTLING_S);
        for camp in [FIELD].into_iter().chain(is_expired_at_hq.then_some(HQ)) {
            ids.iter().for_each(|id| network.get_node(camp).expire_text(id.log, id.sequence + 1));
        }
        network.run_for(1);
        restore_field(&mut network, &backup_path);
        network.start_node(FIELD);
        network.send_text(FIELD, ROOM, "new");
        network.run_for(SETTLING_S);
        assert_eq!(network.list_texts(FIELD), ["first", "new"], "{context}");
        assert_eq!(network.list_texts(HQ).last().unwrap(), "new", "{context}");
        let now = network.now;
        let status = network.get_node(FIELD).get_status(now);
        assert_eq!((status.unforwarded_count, status.missing_count), (Some(0), 0), "{context}");
        assert!(!network.get_node(FIELD).is_catching_up(), "{context}");
        assert_eq!([HQ, FIELD].map(|camp| network.count_loss_reports_of(camp, |_| false)), [0, 0], "{context}");
    }
}

#[test]
fn messages_of_a_dead_server_outlast_a_restore() {
    let (mut network, backup_path) = start_with_backup();
    let ids = ["report", "wrong report", "last report"].map(|text| network.send_text(HQ, ROOM, text));
    let now = network.now;
    network.get_node(HQ).send_relation(now, build_draft(ROOM, MessageKind::WITHDRAWAL, ""), ids[1]).unwrap();
    network.run_for(SETTLING_S);
    network.stop_node(HQ);
    for _ in 0..2 {
        restore_field(&mut network, &backup_path);
        network.start_node(FIELD);
        network.run_for(SETTLING_S);
        assert_eq!(network.list_texts(FIELD), ["first", "first", "report", "[withdrawn]", "last report"]);
    }
}

#[test]
fn withdrawn_text_stays_deleted_in_a_second_restore() {
    let (mut network, _) = start_with_backup();
    let (id, backup_path) = (network.send_text(HQ, ROOM, "order"), network.directory.path().join("later.db"));
    network.run_for(SETTLING_S);
    create_backup(&network.get_data_directory(FIELD), &backup_path).unwrap();
    let now = network.now;
    network.get_node(HQ).send_relation(now, build_draft(ROOM, MessageKind::WITHDRAWAL, ""), id).unwrap();
    network.run_for(SETTLING_S);
    (0..2).for_each(|_| restore_field(&mut network, &backup_path));
    network.start_node(FIELD);
    assert_eq!(network.list_texts(FIELD), ["first", "first", "[withdrawn]"]);
}

#[test]
fn restore_over_an_outdated_page_of_the_rooms_closes_the_private_ones() {
    let (mut network, backup_path) = start_with_backup();
    let path = network.get_data_directory(FIELD).join(DATABASE_FILE_NAME);
    network.stop_node(FIELD);
    let (offset, old_bytes) = (find_leaves(&network, "name = 'directory'")[0] * 4096, std::fs::read(&path).unwrap());
    network.start_node(FIELD);
    let (now, description) =
        (network.now, Description { name: "medical".into(), access: Access::InviteOnly, is_urgent: false });
    network.get_node(FIELD).create_room(now, &"amina".into(), description, Vec::new()).unwrap();
    network.run_for(1);
    network.stop_node(FIELD);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[offset..][..4096].copy_from_slice(&old_bytes[offset..][..4096]);
    std::fs::write(path, bytes).unwrap();
    restore_field(&mut network, &backup_path);
    network.start_node(FIELD);
    assert!(network.get_node(FIELD).get_room_table().unwrap().are_private_rooms_closed());
}

#[test]
fn backlog_of_a_dead_server_outlasts_a_backup_that_has_only_its_urgent_message() {
    let (mut network, _) = start_with_backup();
    network.is_cut = true;
    (0..10).for_each(|index| _ = network.send_text(HQ, ROOM, &format!("report {index} {}", "x".repeat(2000))));
    let (now, draft) = (network.now, build_draft(ROOM, MessageKind::Text, "leaving"));
    network.get_node(HQ).send_message(now, Draft { priority: Priority::Urgent, ..draft }).unwrap();
    network.run_for(SETTLING_S);
    network.is_cut = false;
    let has_held_message = |_: &u32| {
        network.run_for(1);
        !network.get_node(FIELD).list_held_messages(1).is_empty()
    };
    (0..600).find(has_held_message).unwrap();
    let backup_path = network.directory.path().join("later.db");
    create_backup(&network.get_data_directory(FIELD), &backup_path).unwrap();
    network.run_for(SETTLING_S);
    network.stop_node(HQ);
    restore_field(&mut network, &backup_path);
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
    assert_eq!(network.list_texts(FIELD).len(), 13);
}

#[test]
fn restore_remembers_the_keys_that_a_repair_has_lost() {
    let (mut network, backup_path) = start_with_backup();
    let id = network.send_text(FIELD, ROOM, "order");
    network.run_for(SETTLING_S);
    network.stop_node(FIELD);
    crate::pages::zero_pages(&network, &find_leaves(&network, "name = 'sent_messages'"));
    network.repair_database(FIELD);
    restore_field(&mut network, &backup_path);
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
    let sql = "SELECT has_valid_token FROM texts_without_key WHERE sequence = ?";
    assert!(network.run_sql(FIELD, |connection| connection.query_row(sql, [id.sequence], |row| row.get::<_, bool>(0))));
}
