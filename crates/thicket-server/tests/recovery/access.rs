//! No sequence of backups, images, restores, repairs and kills returns access that was taken away.

use std::fs;
use std::path::PathBuf;

use thicket_core::directory::{Access, Description, RoomError, UserId};
use thicket_core::{MessageKind, ServerId, StateEntry, StateRepair, Storage, StoredLog, parse_log_state_key};
use thicket_store::client::accounts::{
    Device, delete_tokens, find_token, find_user, insert_token, insert_user, set_disabled, unlock_all_passwords,
};
use thicket_store::client::open_shared_connection;
use thicket_store::recovery::is_recovering;
use thicket_store::{OpenError, SqliteStorage, UnsentPolicy, create_backup, restore_backup};

use crate::check_in_parallel;
use crate::network::*;

const USER_COUNT: usize = 6;
/// Long enough for a reconnection and a whole recovery.
const SETTLING_S: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// Takes a backup and an image, and then disables a user.
    CopyAndRevoke,
    StartFirstImage,
    RestoreFirst,
    RestoreLast,
    /// The image is never started.
    RestoreFirstOverLastImage,
    RestoreFirstOnEmptyDisk,
    /// Loses the transaction that has disabled a user.
    DamageLog,
}

struct Scenario {
    network: Network,
    /// Each backup, and the image that was taken after it.
    copies: Vec<(PathBuf, PathBuf)>,
    revoked_count: usize,
}

impl Scenario {
    fn new(is_cut: bool) -> Self {
        let mut network = Network::new();
        [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
        for name in (0..USER_COUNT).map(|index| index.to_string()) {
            network.run_sql(FIELD, |connection| {
                insert_user(connection, &name, Some("hash"))?;
                insert_token(connection, name.as_bytes(), &name, &Device::default())
            });
        }
        network.is_cut = is_cut;
        network.run_for(SETTLING_S);
        network.is_cut = false;
        Self { network, copies: Vec::new(), revoked_count: 0 }
    }

    /// A later message lets the neighbour reveal the loss of the revocation.
    fn revoke_next_user(&mut self) {
        let name = self.revoked_count.to_string();
        self.revoked_count += 1;
        self.network.run_sql(FIELD, |connection| {
            set_disabled(connection, &name, true).and(delete_tokens(connection, &name, None))
        });
        self.network.send_text(FIELD, ROOM, "after the revocation");
        self.network.run_for(SETTLING_S);
    }

    fn run_step(&mut self, step: Step, kill_countdown: Option<u32>) {
        let directory = self.network.get_data_directory(FIELD);
        let restore = |(backup, _): &(PathBuf, _)| {
            restore_backup(backup, &directory, get_identity(FIELD), UnsentPolicy::Discard).map(drop).unwrap()
        };
        self.network.stop_node(FIELD);
        match step {
            Step::CopyAndRevoke => {
                let [backup, image] = ["backup", "image"]
                    .map(|name| self.network.directory.path().join(format!("{name}-{}", self.copies.len())));
                create_backup(&directory, &backup).unwrap();
                copy_files(&directory, &image);
                self.copies.push((backup, image));
                self.network.start_node(FIELD);
                return self.revoke_next_user();
            }
            Step::StartFirstImage => copy_files(&self.copies[0].1, &directory),
            Step::RestoreFirst => restore(&self.copies[0]),
            Step::RestoreLast => restore(self.copies.last().unwrap()),
            Step::RestoreFirstOverLastImage => {
                copy_files(&self.copies.last().unwrap().1, &directory);
                restore(&self.copies[0]);
            }
            Step::RestoreFirstOnEmptyDisk => {
                self.network.erase_disk(FIELD);
                restore(&self.copies[0]);
            }
            Step::DamageLog => {
                self.network.start_node(FIELD);
                self.revoke_next_user();
                let crashed_directory = self.network.directory.path().join("crashed");
                copy_files(&directory, &crashed_directory);
                self.network.stop_node(FIELD);
                copy_files(&crashed_directory, &directory);
                let mut log = fs::read(directory.join("thicket.db-log")).unwrap();
                log[100] ^= 1;
                fs::write(directory.join("thicket.db-log"), log).unwrap();
                assert!(matches!(SqliteStorage::open(&directory), Err(OpenError::Damaged { .. })));
                self.network.repair_database(FIELD);
            }
        }
        self.network.kill_countdown = kill_countdown;
        self.network.start_node(FIELD);
        self.network.run_for(SETTLING_S);
    }

    /// Returns whether the token or the password of user `index` works.
    fn has_access(&mut self, index: usize) -> bool {
        let name = index.to_string();
        self.network.run_sql(FIELD, |connection| {
            let user = find_user(connection, &name)?.unwrap();
            Ok(find_token(connection, name.as_bytes())?.is_some()
                || !user.is_disabled && user.password_hash.unwrap() == "hash")
        })
    }

    fn has_revoked_access(&mut self) -> bool {
        (0..self.revoked_count).any(|index| self.has_access(index))
    }
}

#[test]
fn revoked_access_survives_no_sequence_of_steps() {
    use Step::*;
    let steps = [
        CopyAndRevoke,
        StartFirstImage,
        RestoreFirst,
        RestoreLast,
        RestoreFirstOverLastImage,
        RestoreFirstOnEmptyDisk,
        DamageLog,
    ];
    let pairs = steps.into_iter().flat_map(|first| steps.map(|second| [first, second]));
    let sequences = pairs.flat_map(|[first, second]| {
        [[CopyAndRevoke, CopyAndRevoke, first, second], [CopyAndRevoke, first, CopyAndRevoke, second]]
    });
    check_in_parallel(&Vec::from_iter(sequences.zip((0..5).cycle())), |&(sequence, kill_countdown)| {
        let mut scenario = Scenario::new(false);
        for (index, step) in sequence.into_iter().enumerate() {
            scenario.run_step(step, Some(kill_countdown));
            assert!(!scenario.has_revoked_access(), "step {index} of {sequence:?}, kill_countdown={kill_countdown}");
        }
        let keeps_access = sequence.iter().all(|step| [CopyAndRevoke, RestoreFirst].contains(step));
        assert!(!keeps_access || scenario.has_access(USER_COUNT - 1), "{sequence:?} has locked out an innocent user");
    });
}

#[test]
fn kill_after_any_commit_drops_neither_revocation_nor_notice() {
    check_in_parallel(&Vec::from_iter(0..12), |&kill_countdown| {
        let mut scenario = Scenario::new(false);
        scenario.run_step(Step::CopyAndRevoke, None);
        scenario.run_step(Step::StartFirstImage, Some(kill_countdown));
        assert!(!scenario.has_revoked_access(), "kill_countdown={kill_countdown}");
        assert_eq!(scenario.network.count_loss_reports(HQ), 1, "kill_countdown={kill_countdown}");
    });
}

#[test]
fn image_from_before_first_catch_up_returns_no_access() {
    let mut scenario = Scenario::new(true);
    scenario.run_step(Step::CopyAndRevoke, None);
    scenario.run_step(Step::StartFirstImage, None);
    assert!(!scenario.has_revoked_access());
}

/// The image is of a running server, so no later log reveals it.
#[test]
fn restore_over_image_with_the_accounts_of_the_backup_returns_no_access() {
    for is_image_older in [true, false] {
        let mut scenario = Scenario::new(false);
        let [image, backup] = ["image", "backup"].map(|name| scenario.network.directory.path().join(name));
        let directory = scenario.network.get_data_directory(FIELD);
        for takes_image in [is_image_older, !is_image_older] {
            scenario.network.send_text(FIELD, ROOM, "before a copy");
            if takes_image { copy_files(&directory, &image) } else { _ = create_backup(&directory, &backup).unwrap() }
        }
        scenario.revoke_next_user();
        scenario.network.stop_node(FIELD);
        scenario.copies.push((backup, image));
        // An image that is older than the backup needs no neighbour to reveal it.
        scenario.network.is_cut = is_image_older;
        scenario.run_step(Step::RestoreFirstOverLastImage, None);
        assert!(!scenario.has_revoked_access(), "is_image_older={is_image_older}");
    }
}

#[test]
fn accounts_on_new_disk_keep_their_access_across_restarts() {
    let mut scenario = Scenario::new(false);
    scenario.network.send_text(FIELD, ROOM, "on the old disk");
    scenario.network.run_for(SETTLING_S);
    scenario.network.erase_disk(FIELD);
    scenario.network.start_node(FIELD);
    scenario.network.run_sql(FIELD, |connection| insert_user(connection, "0", Some("hash")));
    for kill_countdown in 0..6 {
        scenario.network.kill_countdown = Some(kill_countdown);
        scenario.network.run_for(20);
    }
    scenario.network.run_for(SETTLING_S);
    assert_eq!(scenario.network.list_texts(FIELD), ["on the old disk"]);
    assert!(scenario.has_access(0));
}

#[test]
fn restored_log_without_header_locks_no_password_again() {
    let mut scenario = Scenario::new(false);
    let (directory, backup) =
        (scenario.network.get_data_directory(FIELD), scenario.network.directory.path().join("backup"));
    scenario.network.is_cut = true;
    scenario.network.restart_node(FIELD);
    scenario.network.send_text(FIELD, ROOM, "before the header");
    create_backup(&directory, &backup).unwrap();
    scenario.copies.push((backup, PathBuf::new()));
    scenario.network.is_cut = false;
    scenario.revoke_next_user();
    scenario.network.is_cut = true;
    scenario.run_step(Step::RestoreFirstOnEmptyDisk, None);
    scenario.network.run_sql(FIELD, unlock_all_passwords);
    scenario.network.is_cut = false;
    scenario.network.run_for(SETTLING_S);
    assert_eq!(scenario.network.list_texts(FIELD).len(), 2);
    assert!(scenario.has_access(USER_COUNT - 1));
}

#[test]
fn discarded_messages_get_notice_although_no_neighbor_knows_of_them() {
    let mut scenario = Scenario::new(false);
    let (directory, backup) =
        (scenario.network.get_data_directory(FIELD), scenario.network.directory.path().join("backup"));
    create_backup(&directory, &backup).unwrap();
    scenario.copies.push((backup, PathBuf::new()));
    scenario.run_step(Step::RestoreFirst, None);
    assert_eq!(scenario.network.count_loss_reports(HQ), 0);
    scenario.network.is_cut = true;
    scenario.network.send_text(FIELD, ROOM, "unsent");
    scenario.run_step(Step::RestoreFirst, None);
    scenario.network.is_cut = false;
    scenario.network.run_for(SETTLING_S);
    assert_eq!([HQ, FIELD].map(|camp| scenario.network.count_loss_reports(camp)), [1, 1]);
}

/// From its next start, `FIELD` knows a log of the third camp whose end is missing.
fn add_incomplete_log(network: &mut Network) {
    let storage = network.get_node(FIELD).get_storage_mut();
    let is_of_hq =
        |(key, _): &StateEntry| parse_log_state_key(key).is_some_and(|log| log.origin == get_identity(HQ).id);
    let (mut key, value) = storage.load_state().unwrap().into_iter().find(is_of_hq).unwrap();
    key[1] = 2;
    let (id, lineage_sequences) = (parse_log_state_key(&key).unwrap(), Vec::new());
    let log = StoredLog {
        id,
        text_model: None,
        end: 9,
        expired_end: 0,
        shown_end: 0,
        has_shown_messages: false,
        forwarded_end: 0,
        lacks_header: false,
        lineage_sequences,
        placement: Default::default(),
    };
    storage.put_state(&key, &value).unwrap();
    storage
        .put_state(&StateRepair::get_key(), &StateRepair { logs: vec![log], needs_refetch: false }.encode())
        .unwrap();
    network.run_for(1);
}

#[test]
fn dead_camp_outside_private_rooms_does_not_prolong_recovery() {
    let mut scenario = Scenario::new(false);
    add_incomplete_log(&mut scenario.network);
    scenario.run_step(Step::CopyAndRevoke, None);
    scenario.run_step(Step::RestoreFirstOnEmptyDisk, None);

    assert!(!scenario.network.run_sql(FIELD, is_recovering));
    let node = scenario.network.get_node(FIELD);
    assert!(node.is_catching_up() && !node.get_room_table().unwrap().are_private_rooms_closed());
}

#[test]
fn image_from_before_first_start_returns_no_access() {
    let mut scenario = Scenario { network: Network::new(), copies: Vec::new(), revoked_count: 0 };
    let connection = open_shared_connection(&scenario.network.get_data_directory(FIELD), get_identity(FIELD)).unwrap();
    insert_user(&connection, "0", Some("hash")).unwrap();
    drop(connection);
    scenario.network.start_node(HQ);
    scenario.run_step(Step::CopyAndRevoke, None);
    scenario.run_step(Step::StartFirstImage, None);
    assert!(!scenario.has_revoked_access());
}

#[test]
fn image_of_freshly_restored_server_returns_no_access() {
    let mut scenario = Scenario::new(false);
    let (directory, backup) =
        (scenario.network.get_data_directory(FIELD), scenario.network.directory.path().join("backup"));
    create_backup(&directory, &backup).unwrap();
    scenario.network.erase_disk(FIELD);
    restore_backup(&backup, &directory, get_identity(FIELD), UnsentPolicy::Discard).unwrap();
    unlock_all_passwords(&open_shared_connection(&directory, get_identity(FIELD)).unwrap()).unwrap();
    scenario.run_step(Step::CopyAndRevoke, None);
    assert!(scenario.has_access(USER_COUNT - 1));
    scenario.run_step(Step::StartFirstImage, None);
    assert!(!scenario.has_revoked_access());
}

#[test]
fn accounts_from_before_first_start_of_replaced_disk_keep_their_access() {
    let mut scenario = Scenario::new(false);
    for text in ["on the first disk", "on the second disk"] {
        scenario.network.send_text(FIELD, ROOM, text);
        scenario.network.run_for(SETTLING_S);
        scenario.network.erase_disk(FIELD);
        let directory = scenario.network.get_data_directory(FIELD);
        insert_user(&open_shared_connection(&directory, get_identity(FIELD)).unwrap(), "0", Some("hash")).unwrap();
        scenario.network.start_node(FIELD);
        scenario.network.run_for(SETTLING_S);
        assert!(scenario.has_access(0));
    }
    assert_eq!(scenario.network.list_texts(FIELD).len(), 2);
    assert!(!scenario.network.get_node(FIELD).is_catching_up());
}

#[test]
fn incomplete_log_keeps_only_the_private_rooms_of_its_origin_closed() {
    let mut scenario = Scenario::new(false);
    let open_direct_room = |network: &mut Network, server| {
        let description = Description { name: String::new(), access: Access::Direct, is_urgent: false };
        let (now, invitee) = (network.now, UserId { server, name: "omar".into() });
        network.get_node(FIELD).create_room(now, &"amina".into(), description, vec![invitee])
    };
    let rooms =
        [ServerId(2), get_identity(HQ).id].map(|server| open_direct_room(&mut scenario.network, server).unwrap());
    let list_usable_rooms = |network: &mut Network| {
        let now = network.now;
        rooms
            .map(|room| network.get_node(FIELD).send_message(now, build_draft(room, MessageKind::Text, "text")).is_ok())
    };
    scenario.network.run_for(SETTLING_S);
    add_incomplete_log(&mut scenario.network);
    scenario.run_step(Step::CopyAndRevoke, None);
    scenario.run_step(Step::RestoreFirstOnEmptyDisk, None);
    assert_eq!(list_usable_rooms(&mut scenario.network), [false, true]);
    assert_eq!(open_direct_room(&mut scenario.network, ServerId(2)), Err(RoomError::Closed.into()));
    scenario.network.run_for(SETTLING_S);
    assert!(scenario.network.list_texts(HQ).contains(&"text".to_owned()));

    // Neither a restart nor another restore opens the first room, or closes the second.
    scenario.network.restart_node(FIELD);
    assert_eq!(list_usable_rooms(&mut scenario.network), [false, true]);
    scenario.run_step(Step::CopyAndRevoke, None);
    scenario.run_step(Step::RestoreLast, None);
    assert_eq!(list_usable_rooms(&mut scenario.network), [false, true]);

    let now = scenario.network.now;
    scenario.network.get_node(FIELD).open_private_rooms(now);
    scenario.network.run_for(SETTLING_S);
    scenario.network.restart_node(FIELD);
    assert_eq!(list_usable_rooms(&mut scenario.network), [true, true]);
}
