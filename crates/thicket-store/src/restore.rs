//! Restores a backup into a stopped server's data directory.

use std::fs;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags};
use thicket_core::{LogId, MessageKind, ServerId};

use crate::backup::copy_database;
use crate::carry_over::carry_over_state;
use crate::client::room_requests::delete_add_requests;
use crate::client::rooms::carry_over_rooms;
use crate::directory::{
    DATABASE_FILE_NAME, exclude_commands, has_database, lock_directory, lock_opening, open_existing_database,
};
use crate::error::{is_read_error, is_system_error, is_write_error};
use crate::identity::{claim_database, find_owner};
use crate::integrity::{ChangeCount, open_connection};
use crate::replacement::{
    REPLACED_PREFIX, complete_replacement, create_archive_directory, create_copy_file, replace_database,
};
use crate::restored_messages::queue_messages;
use crate::rows::{encode_kind, encode_log};
use crate::{OpenError, ServerIdentity, recovery, schema};

/// What a restore does if the previous database has messages of its own server that the backup lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnsentPolicy {
    /// Fail, since it may have their only copy. Also fail if they cannot be counted, unless that database is missing,
    /// empty or damaged.
    Protect,
    Discard,
}

#[derive(Debug)]
pub struct RestoreSummary {
    pub message_count: u64,
    /// Where the previous database was moved, if there was one.
    pub replaced_directory: Option<PathBuf>,
    /// Whether the accounts are those of the previous database. Otherwise they are the backup's, and nobody can sign in.
    pub has_current_accounts: bool,
}

/// Verifies `backup_path` and installs a copy of it in `data_directory`. The previous database is kept, and its messages
/// from other servers are added to the copy.
///
/// Fails if the backup belongs to another server than `identity`.
pub fn restore_backup(
    backup_path: &Path,
    data_directory: &Path,
    identity: &ServerIdentity,
    unsent_policy: UnsentPolicy,
) -> Result<RestoreSummary, OpenError> {
    let _locks = (exclude_commands(data_directory)?, lock_opening(data_directory)?, lock_directory(data_directory)?);
    complete_replacement(data_directory)?;
    crate::compact_log::remove_abandoned_log(data_directory)?;
    let path = data_directory.join(DATABASE_FILE_NAME);
    let copy = create_copy_file(data_directory)?;
    let message_count = copy_database(backup_path, copy.path())?;
    let convert_error = |cause| OpenError::from_sqlite(backup_path, cause);
    let restored = open_connection(copy.path(), OpenFlags::SQLITE_OPEN_READ_WRITE).map_err(convert_error)?;
    restored.pragma_update(None, "secure_delete", true).map_err(convert_error)?;
    schema::upgrade_schema(&restored, schema::check_version(&restored, backup_path)?).map_err(convert_error)?;
    claim_database(&restored, backup_path, identity)?;

    let has_previous = has_database(data_directory).map_err(|cause| OpenError::from_io(&path, cause))?;
    let replaced = has_previous.then(|| open_replaced_database(data_directory)).transpose();
    let newer_count = |replaced: &Option<Connection>| {
        let count = replaced.as_ref().map_or(Ok(0), |replaced| count_newer_messages(replaced, &restored, identity.id));
        count.map_err(|cause| OpenError::from_sqlite(&path, cause))
    };
    let (newer_count, replaced) = match replaced {
        Ok(replaced) => (newer_count(&replaced), replaced),
        Err(cause) => (Err(cause), None),
    };
    let has_lost_nothing = replaced.is_some() && matches!(newer_count, Ok(0));
    match (unsent_policy, newer_count) {
        (_, Err(OpenError::Sqlite { path, cause })) if is_write_error(&cause) => {
            return Err(OpenError::Sqlite { path, cause });
        }
        // Damage is the usual reason for a restore.
        (UnsentPolicy::Discard, _) | (_, Ok(0) | Err(OpenError::Damaged { .. })) => {}
        (_, Ok(count)) => return Err(OpenError::UnsentMessages { path, count }),
        (_, Err(cause)) => return Err(OpenError::ComparisonFailed { cause: cause.into() }),
    }
    let carry_over = |replaced| {
        let transaction = restored.unchecked_transaction()?;
        let is_current = carry_over_state(replaced, &transaction, identity.id)?;
        transaction.commit().map(|()| is_current)
    };
    // Only an unreadable database may cost what it has. After a failed write, the operator can repeat the restore.
    let check_error = |cause| match (is_read_error(&cause), unsent_policy) {
        (true, UnsentPolicy::Protect) => {
            Err(OpenError::ComparisonFailed { cause: OpenError::from_sqlite(&path, cause).into() })
        }
        (false, _) if is_system_error(&cause) => Err(OpenError::from_sqlite(data_directory, cause)),
        _ => Ok(()),
    };
    let has_current_accounts =
        replaced.as_ref().map_or(Ok(false), carry_over).or_else(|cause| check_error(cause).map(|()| false))?;
    let is_same_server = |replaced: &Connection| {
        find_owner(replaced).ok().flatten().map_or(has_current_accounts, |owner| owner.is_same_server(identity))
    };
    if let Some(replaced) = replaced.filter(is_same_server) {
        let queue_later_messages = || {
            let transaction = restored.unchecked_transaction()?;
            let source_error = queue_messages(&replaced, &transaction, identity.id)?;
            transaction.commit().map(|()| source_error)
        };
        let source_error = queue_later_messages().map_err(|cause| OpenError::from_sqlite(data_directory, cause))?;
        source_error.map_or(Ok(()), check_error)?;
    }
    secure_restored_database(&restored, has_current_accounts, has_lost_nothing).map_err(convert_error)?;
    drop(restored);

    let archive_directory =
        create_archive_directory(data_directory, REPLACED_PREFIX).map_err(|cause| OpenError::from_io(&path, cause))?;
    replace_database(data_directory, &archive_directory, copy)?;
    let replaced_directory = fs::remove_dir(&archive_directory).is_err().then_some(archive_directory);
    Ok(RestoreSummary { message_count, replaced_directory, has_current_accounts })
}

/// Returns a connection that sees the current schema in a transaction which is never committed.
fn open_replaced_database(data_directory: &Path) -> Result<Connection, OpenError> {
    let (connection, version) = open_existing_database(data_directory)?;
    let upgrade = || connection.execute_batch("BEGIN").and_then(|()| schema::apply_migrations(&connection, version));
    upgrade().map_err(|cause| OpenError::from_sqlite(&data_directory.join(DATABASE_FILE_NAME), cause))?;
    Ok(connection)
}

/// Unless `restored` `has_current_accounts`, nobody can sign in.
fn secure_restored_database(
    restored: &Connection,
    has_current_accounts: bool,
    has_lost_nothing: bool,
) -> rusqlite::Result<()> {
    if !has_current_accounts {
        // An account in a backup is older than the loss that the restore repairs. The deletion extends `access_history`, so it
        // must follow the comparison with the replaced database.
        delete_add_requests(restored)?;
        recovery::revoke_access(restored)?;
        carry_over_rooms(None, restored)?;
        recovery::begin_recovery(restored, false)?;
    }
    if !(has_current_accounts && has_lost_nothing) {
        recovery::request_loss_notice(restored)?;
    }
    ChangeCount::restart(restored)?;
    crate::new_accounts::set_whole_lineage(restored, false)?;
    recovery::mark_rewritten(restored)
}

/// Counts the messages of `origin`, other than lineage records, that are in `replaced` and not in `restored`.
fn count_newer_messages(replaced: &Connection, restored: &Connection, origin: ServerId) -> rusqlite::Result<i64> {
    let mut own_ids = replaced.prepare("SELECT log, sequence FROM messages WHERE log BETWEEN ? AND ? AND kind != ?")?;
    let mut lookup = restored.prepare("SELECT 1 FROM messages WHERE log = ? AND sequence = ?")?;
    let [first_log, last_log] = [0, u32::MAX].map(|incarnation| encode_log(LogId { origin, incarnation }));
    own_ids
        .query_map((first_log, last_log, encode_kind(MessageKind::Lineage)), |row| <(i64, u32)>::try_from(row))?
        .try_fold(0, |count, id| Ok(count + i64::from(!lookup.exists(id?)?)))
}
