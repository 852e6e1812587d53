//! Creates accounts, or replaces their passwords, in bulk.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use thicket_store::client::accounts;
use thicket_store::client::room_requests::{RoomAction, insert_request};
use thicket_store::rusqlite::{Connection, TransactionBehavior};

use super::password::generate_hashed_passwords;
use super::rooms::StoredRooms;
use super::staff_list::{StaffList, StaffRow};
use super::{Accounts, replace_password};
use crate::files::read_text;

/// A running server waits for each transaction, so one has only this many users.
const BATCH_USER_COUNT: usize = 250;
const MAX_LISTED_ERRORS: usize = 20;

pub struct IssuedPassword {
    pub user: String,
    pub display_name: Option<String>,
    pub password: String,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct ImportSummary {
    pub added_count: usize,
    /// These users keep their passwords.
    pub existing_count: usize,
    pub other_camp_count: usize,
    pub ignored_columns: Vec<String>,
}

/// Creates the user unless it exists, sets the display name if `row` has one, and joins the rooms.
fn apply_row(connection: &Connection, rooms: &StoredRooms, row: &StaffRow, password_hash: Option<&str>) -> Result<()> {
    let is_added = accounts::insert_user(connection, &row.name, password_hash)?;
    ensure!(is_added || password_hash.is_none(), "user {:?} was added by another command meanwhile", row.name);
    if is_added {
        insert_request(connection, &row.name, RoomAction::Add)?;
    }
    if row.display_name.is_some() {
        accounts::set_display_name(connection, &row.name, row.display_name.as_deref())?;
    }
    row.rooms.iter().try_for_each(|room| rooms.set_membership(connection, &row.name, room, true))
}

impl Accounts {
    /// Imports the staff list at `path`, or nothing if any row is invalid. `issue_passwords` gets the passwords of each
    /// batch of new users before they are saved, so that no account has a password which nobody knows.
    pub fn import_staff(
        &mut self,
        path: &Path,
        mut issue_passwords: impl FnMut(&[IssuedPassword]) -> Result<()>,
    ) -> Result<ImportSummary> {
        let (roster, text) = (self.roster.clone(), read_text(path)?);
        let rooms = StoredRooms::load(&self.connection, &roster, &self.server_name)?;
        let list = self
            .check_staff_list(&text, &rooms)
            .with_context(|| format!("nothing was imported from {}", path.display()))?;
        let mut added_count = 0;
        for batch in list.rows.chunks(BATCH_USER_COUNT) {
            let (mut new_rows, mut existing_rows) = (Vec::new(), Vec::new());
            for row in batch {
                let is_new = accounts::find_user(&self.connection, &row.name)?.is_none();
                (if is_new { &mut new_rows } else { &mut existing_rows }).push(row);
            }
            let users = new_rows.iter().map(|row| (row.name.clone(), row.display_name.clone()));
            let hashes = issue_new_passwords(users, &mut issue_passwords)?;
            let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let hashed_rows = new_rows.iter().zip(hashes.iter().map(|hash| Some(hash.as_str())));
            for (row, hash) in hashed_rows.chain(existing_rows.iter().map(|row| (row, None))) {
                apply_row(&transaction, &rooms, row, hash).with_context(|| row.line.clone())?;
            }
            transaction.commit().with_context(|| {
                format!("the users from {} on were not saved; import the file again", batch[0].line)
            })?;
            added_count += new_rows.len();
        }
        self.names_by_skeleton = None;
        let StaffList { rows, other_camp_count, ignored_columns } = list;
        Ok(ImportSummary { added_count, existing_count: rows.len() - added_count, other_camp_count, ignored_columns })
    }

    fn check_staff_list(&mut self, text: &str, rooms: &StoredRooms) -> Result<StaffList> {
        let (list, mut errors) = StaffList::parse(text, &self.roster, &self.server_name)?;
        for row in &list.rows {
            let result = self.check_new_name(&row.name).and_then(|name| {
                row.rooms.iter().try_for_each(|room| rooms.check_membership(&name, room, true).map(drop))
            });
            errors.extend(result.with_context(|| row.line.clone()).err());
        }
        let listed_errors = Vec::from_iter(errors.iter().take(MAX_LISTED_ERRORS).map(|error| format!("{error:#}")));
        ensure!(errors.is_empty(), "invalid rows: {}\n{}", errors.len(), listed_errors.join("\n"));
        ensure!(!list.rows.is_empty(), "it has no row for the camp {:?}", self.server_name);
        Ok(list)
    }

    /// Like [`Self::reset_password`] for each enabled user who has a password. Returns their number.
    pub fn reset_all_passwords(
        &mut self,
        mut issue_passwords: impl FnMut(&[IssuedPassword]) -> Result<()>,
    ) -> Result<usize> {
        let mut users = accounts::list_users(&self.connection)?;
        users.retain(|user| user.password_hash.is_some() && !user.is_disabled);
        for batch in users.chunks(BATCH_USER_COUNT) {
            let names = batch.iter().map(|user| (user.name.clone(), user.display_name.clone()));
            let hashes = issue_new_passwords(names, &mut issue_passwords)?;
            let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            batch.iter().zip(hashes).try_for_each(|(user, hash)| replace_password(&transaction, &user.name, &hash))?;
            transaction.commit()?;
        }
        Ok(users.len())
    }
}

/// Generates and issues a password for each pair of a user and a display name. Returns the hashes.
fn issue_new_passwords(
    users: impl ExactSizeIterator<Item = (String, Option<String>)>,
    issue_passwords: &mut impl FnMut(&[IssuedPassword]) -> Result<()>,
) -> Result<Vec<String>> {
    let (passwords, hashes): (Vec<_>, Vec<_>) = generate_hashed_passwords(users.len())?.into_iter().unzip();
    let issued =
        users.zip(passwords).map(|((user, display_name), password)| IssuedPassword { user, display_name, password });
    issue_passwords(&Vec::from_iter(issued)).map(|()| hashes)
}
