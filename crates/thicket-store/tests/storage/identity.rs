//! A database belongs to one server.

use thicket_store::{OpenError, create_backup, restore_backup};

use super::*;

#[test]
fn database_and_backup_of_other_server_are_refused() {
    let (directory, mut storage) = create_storage();
    storage.claim_database(&create_identity()).unwrap();
    let backup_path = directory.path().join("backup.db");
    create_backup(directory.path(), &backup_path).unwrap();
    let target = tempfile::tempdir().unwrap();
    for identity in [
        ServerIdentity { id: ServerId(4), ..create_identity() },
        ServerIdentity { coalition_key: Some([8; 32]), ..create_identity() },
        ServerIdentity { coalition_key: None, name: "south".to_owned(), ..create_identity() },
    ] {
        for error in [
            storage.claim_database(&identity).err(),
            open_shared_connection(directory.path(), &identity).err(),
            restore_backup(&backup_path, target.path(), &identity, UnsentPolicy::Protect).err(),
            restore_backup(&backup_path, target.path(), &identity, UnsentPolicy::Discard).err(),
        ] {
            assert!(matches!(error, Some(OpenError::ForeignDatabase { .. })), "{identity}: {error:?}");
        }
        assert!(
            target.path().read_dir().unwrap().all(|entry| entry.unwrap().path().extension() == Some("lock".as_ref()))
        );
    }
    restore_backup(&backup_path, target.path(), &create_identity(), UnsentPolicy::Protect).unwrap();
}

#[test]
fn coalition_key_is_recorded_once_roster_has_one() {
    let (_directory, mut storage) = create_storage();
    let results = [None, Some([7; 32]), None, Some([8; 32])]
        .map(|coalition_key| storage.claim_database(&ServerIdentity { coalition_key, ..create_identity() }).is_ok());
    assert_eq!(results, [true, true, true, false]);
}
