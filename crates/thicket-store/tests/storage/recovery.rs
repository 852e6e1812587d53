//! A restore or a rollback returns no access that was taken away.

use std::fs;
use std::path::{Path, PathBuf};

use thicket_core::{Finding, RecoveryEvent};
use thicket_store::client::accounts::{self, find_token, find_user};
use thicket_store::client::messages::{SentMessage, find_by_key, insert_sent_message};
use thicket_store::client::rooms::{list_user_rooms, set_member};
use thicket_store::{DATABASE_FILE_NAME, RestoreSummary, create_backup, list_roster_payloads, restore_backup};

use super::reconciliation::{damage_leaves, repair_database};
use super::*;

struct Fixture {
    directory: tempfile::TempDir,
    data_directory: PathBuf,
    backup_path: PathBuf,
}

impl Fixture {
    /// The backup has the users `amina` and `omar`, each with a token and in room 1.
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [data_directory, backup_path] = ["data", "backup.db"].map(|name| directory.path().join(name));
        let connection = open_writer(&data_directory);
        for name in ["amina", "omar"] {
            add_user(&connection, name);
        }
        finish_recovery(&data_directory);
        create_backup(&data_directory, &backup_path).unwrap();
        Self { directory, data_directory, backup_path }
    }

    fn reveal_rollback(&self) {
        let mut storage = SqliteStorage::open(&self.data_directory).unwrap();
        let mut state = storage.load_recovery_state().unwrap();
        let finding = state.judge_revealed_log(LOG, LOG, false);
        state.apply_finding(finding, || 0);
        storage.put_recovery_state(&state).unwrap();
        if let Finding::Rollback(rollback) = finding {
            storage.apply_recovery_event(RecoveryEvent::RolledBack(rollback)).unwrap();
        }
        storage.commit().unwrap();
    }

    fn restore(&self, backup_path: &Path) -> (RestoreSummary, CommandConnection) {
        let summary = restore_backup(backup_path, &self.data_directory, &create_identity(), UnsentPolicy::Discard);
        (summary.unwrap(), open_writer(&self.data_directory))
    }
}

fn finish_recovery(data_directory: &Path) {
    let mut storage = SqliteStorage::open(data_directory).unwrap();
    let mut state = storage.load_recovery_state().unwrap();
    state.finish_refill();
    storage.put_recovery_state(&state).unwrap();
    storage.apply_recovery_event(RecoveryEvent::Finished).and_then(|()| storage.commit()).unwrap();
}

fn add_user(connection: &Connection, name: &str) {
    accounts::insert_user(connection, name, None).unwrap();
    accounts::insert_token(
        connection,
        name.as_bytes(),
        name,
        &accounts::Device { id: "phone".into(), ..Default::default() },
    )
    .unwrap();
    set_member(connection, name, RoomId(1), true).unwrap();
}

fn has_token(connection: &Connection, name: &str) -> bool {
    find_token(connection, name.as_bytes()).unwrap().is_some()
}

fn record_key(connection: &Connection, sequence: u32, key: &str, is_forwarded: bool) {
    let (id, user, idempotency_key) = (create_message(sequence).id, "amina".to_owned(), Some(key.to_owned()));
    let sent = SentMessage { id, user, key_scope: String::new(), idempotency_key, request_hash: 0, is_forwarded };
    insert_sent_message(connection, &sent).unwrap();
}

#[test]
fn restore_keeps_later_revocations_accounts_keys_and_roster_updates() {
    let fixture = Fixture::new();
    let mut storage = SqliteStorage::open(&fixture.data_directory).unwrap();
    let update = Message { kind: MessageKind::Roster, ..Message::clone(&create_message(9)) };
    storage.insert_message(&Arc::new(update.clone())).unwrap();
    storage.put_archived_log(LOG, b"state").unwrap();
    storage.commit().unwrap();
    let connection = open_writer(&fixture.data_directory);
    accounts::set_disabled(&connection, "omar", true).unwrap();
    accounts::delete_tokens(&connection, "omar", None).unwrap();
    set_member(&connection, "amina", RoomId(1), false).unwrap();
    add_user(&connection, "lena");
    record_key(&connection, 1, "forwarded", true);
    record_key(&connection, 2, "discarded", false);
    drop((connection, storage));

    let (summary, connection) = fixture.restore(&fixture.backup_path);
    assert!(summary.has_current_accounts);
    fixture.reveal_rollback();
    assert_eq!(["amina", "omar", "lena"].map(|name| has_token(&connection, name)), [true, false, true]);
    assert!(find_user(&connection, "omar").unwrap().unwrap().is_disabled);
    assert_eq!(list_user_rooms(&connection, "amina").unwrap(), []);
    assert_eq!(list_roster_payloads(&connection).unwrap(), [update.payload.bytes]);
    let has_key = |key| find_by_key(&connection, "amina", "", key).unwrap().is_some();
    assert_eq!(["forwarded", "discarded"].map(has_key), [true, true]);
    finish_recovery(&fixture.data_directory);
    assert_eq!(["forwarded", "discarded"].map(has_key), [true, false]);
}

#[test]
fn restore_revokes_every_token_unless_previous_database_is_later_state_of_backup() {
    let remove_directory = |path: &Path| fs::remove_dir_all(path).unwrap();
    let changes: [&dyn Fn(&Path); 3] =
        [&remove_directory, &|path| fs::write(path.join(DATABASE_FILE_NAME), [0; 8192]).unwrap(), &|path| {
            remove_directory(path);
            ["ivo", "lena", "tess"].iter().for_each(|name| add_user(&open_writer(path), name));
        }];
    for change_directory in changes {
        let fixture = Fixture::new();
        change_directory(&fixture.data_directory);
        let (summary, connection) = fixture.restore(&fixture.backup_path);
        assert!(!summary.has_current_accounts);
        assert!(find_user(&connection, "amina").unwrap().is_some() && !has_token(&connection, "amina"));
    }
}

#[test]
fn restore_does_not_carry_over_accounts_that_are_older_than_backup() {
    let fixture = Fixture::new();
    accounts::set_disabled(&open_writer(&fixture.data_directory), "omar", true).unwrap();
    let later_path = fixture.directory.path().join("later.db");
    create_backup(&fixture.data_directory, &later_path).unwrap();
    fs::copy(&fixture.backup_path, fixture.data_directory.join(DATABASE_FILE_NAME)).unwrap();
    let (_, connection) = fixture.restore(&later_path);
    assert!(find_user(&connection, "omar").unwrap().unwrap().is_disabled);
}

#[test]
fn unexpected_rollback_revokes_every_token() {
    let fixture = Fixture::new();
    let connection = open_writer(&fixture.data_directory);
    fixture.reveal_rollback();
    assert!(!has_token(&connection, "amina") && !has_token(&connection, "omar"));
}

#[test]
fn start_completes_restore_that_was_interrupted_between_its_renames() {
    for is_previous_moved in [false, true] {
        let fixture = Fixture::new();
        add_user(&open_writer(&fixture.data_directory), "lena");
        let archive_directory = fixture.data_directory.join("replaced-1");
        fs::create_dir(&archive_directory).unwrap();
        fs::copy(&fixture.backup_path, archive_directory.join("replacement.db")).unwrap();
        if is_previous_moved {
            let [from, to] = [&fixture.data_directory, &archive_directory].map(|path| path.join(DATABASE_FILE_NAME));
            fs::rename(from, to).unwrap();
        }
        let [installed, kept] = [&fixture.data_directory, &archive_directory].map(|path| open_writer(path));
        assert!(has_token(&installed, "amina") && !has_token(&installed, "lena") && has_token(&kept, "lena"));
    }
}

#[test]
fn later_backup_after_earlier_one_has_its_own_accounts_and_the_restrictions_of_both() {
    let fixture = Fixture::new();
    let later_path = fixture.directory.path().join("later.db");
    accounts::set_disabled(&open_writer(&fixture.data_directory), "omar", true).unwrap();
    create_backup(&fixture.data_directory, &later_path).unwrap();
    fs::remove_dir_all(&fixture.data_directory).unwrap();
    set_member(&fixture.restore(&fixture.backup_path).1, "amina", RoomId(1), false).unwrap();
    let (summary, connection) = fixture.restore(&later_path);
    assert!(!summary.has_current_accounts && find_user(&connection, "omar").unwrap().unwrap().is_disabled);
    assert_eq!(list_user_rooms(&connection, "amina").unwrap(), []);
}

#[test]
fn restore_keeps_accounts_beside_damaged_table() {
    for table in ["state", "sent_messages", "log_ends", "directory"] {
        let fixture = Fixture::new();
        add_user(&open_writer(&fixture.data_directory), "lena");
        let mut storage = SqliteStorage::open(&fixture.data_directory).unwrap();
        let mut state = storage.load_recovery_state().unwrap();
        state.record_started_log(LOG, None);
        storage.put_recovery_state(&state).and_then(|()| storage.put_archived_log(LOG, b"state")).unwrap();
        storage.commit().and_then(|()| storage.close()).unwrap();
        damage_leaves(&fixture.data_directory, &[(table, 0)]);
        let (_, connection) = fixture.restore(&fixture.backup_path);
        fixture.reveal_rollback();
        assert!(has_token(&connection, "lena"), "table {table}");
    }
}

#[test]
fn restore_returns_memberships_of_accounts_that_repair_has_lost() {
    let fixture = Fixture::new();
    damage_leaves(&fixture.data_directory, &[("users", 0)]);
    repair_database(&fixture.data_directory);
    assert_eq!(list_user_rooms(&fixture.restore(&fixture.backup_path).1, "amina").unwrap(), [RoomId(1)]);
}

#[test]
fn unproven_rollback_leaves_passwords_usable() {
    let fixture = Fixture::new();
    let connection = open_writer(&fixture.data_directory);
    accounts::set_password_hash(&connection, "amina", "hash").unwrap();
    fixture.reveal_rollback();
    assert_eq!(find_user(&connection, "amina").unwrap().unwrap().password_hash.unwrap(), "hash");
}

#[test]
fn restore_returns_memberships_that_a_repair_has_lost_and_keeps_later_leaves() {
    let fixture = Fixture::new();
    set_member(&open_writer(&fixture.data_directory), "omar", RoomId(1), false).unwrap();
    damage_leaves(&fixture.data_directory, &[("room_members", 0)]);
    repair_database(&fixture.data_directory);
    let (summary, connection) = fixture.restore(&fixture.backup_path);
    assert!(summary.has_current_accounts);
    assert_eq!(["amina", "omar"].map(|name| list_user_rooms(&connection, name).unwrap()), [vec![RoomId(1)], vec![]]);
}
