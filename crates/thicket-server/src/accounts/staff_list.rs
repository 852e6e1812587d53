//! Reads a list of staff from a CSV file.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use thicket_core::directory::get_user_skeleton;

use super::labels::normalize_label;
use super::normalize_account_name;
use crate::roster::Roster;
use crate::spreadsheet::{MAX_TITLE_ROWS, Sheet, describe_line};

/// The headings that each field may have, after normalization.
const USER_HEADINGS: &[&str] = &["user", "username", "user_name", "login"];
const DISPLAY_NAME_HEADINGS: &[&str] = &["display_name", "displayname", "name", "full_name"];
const ROOM_HEADINGS: &[&str] = &["rooms", "room"];
const CAMP_HEADINGS: &[&str] = &["camp", "server"];
const ROOM_SEPARATORS: [char; 6] = [',', ';', '|', '\n', '،', '؛'];

pub(super) struct StaffRow {
    /// The context for an error, such as `line 7`.
    pub line: String,
    pub name: String,
    pub display_name: Option<String>,
    pub rooms: Vec<String>,
}

/// The rows for one server.
#[derive(Default)]
pub(super) struct StaffList {
    pub rows: Vec<StaffRow>,
    pub other_camp_count: usize,
    pub ignored_columns: Vec<String>,
}

/// The index of each field's column.
struct Columns {
    user: Option<usize>,
    display_name: Option<usize>,
    camp: Option<usize>,
    /// A sheet may have the columns `Room 1`, `Room 2` and so on.
    rooms: Vec<usize>,
}

impl Columns {
    fn find(headings: &[String]) -> Result<Self> {
        let list_indexes = |accepted: &[&str], normalize: fn(&str) -> &str| {
            Vec::from_iter((0..headings.len()).filter(|&index| accepted.contains(&normalize(&headings[index]))))
        };
        let find_index = |accepted: &[&str]| match list_indexes(accepted, |heading| heading)[..] {
            [first, second, ..] => {
                bail!(
                    "the columns {:?} and {:?} both mean {}; rename one",
                    headings[first],
                    headings[second],
                    accepted[0]
                )
            }
            ref indexes => Ok(indexes.first().copied()),
        };
        Ok(Self {
            user: find_index(USER_HEADINGS)?,
            display_name: find_index(DISPLAY_NAME_HEADINGS)?,
            camp: find_index(CAMP_HEADINGS)?,
            rooms: list_indexes(ROOM_HEADINGS, |heading| {
                heading.trim_end_matches(|c: char| c.is_ascii_digit() || c == '_')
            }),
        })
    }

    fn is_used(&self, index: usize) -> bool {
        [self.user, self.display_name, self.camp].contains(&Some(index)) || self.rooms.contains(&index)
    }
}

impl StaffList {
    /// Returns the rows of the camp `server_name` that are valid, and an error for each other one.
    pub fn parse(text: &str, roster: &Roster, server_name: &str) -> Result<(Self, Vec<anyhow::Error>)> {
        let sheet =
            Sheet::parse(text, |columns| columns.iter().any(|column| USER_HEADINGS.contains(&column.as_str())))?
                .with_context(|| {
                    format!("none of the first {MAX_TITLE_ROWS} rows is a header with the column \"user\"")
                })?;
        let columns = Columns::find(&sheet.columns)?;
        let ignored =
            sheet.columns.iter().enumerate().filter(|(index, heading)| !heading.is_empty() && !columns.is_used(*index));
        let mut list =
            Self { ignored_columns: ignored.map(|(_, heading)| heading.clone()).collect(), ..Self::default() };
        let (mut errors, mut indexes_by_skeleton) = (Vec::new(), HashMap::new());
        for record in sheet.records.iter().filter(|record| record.iter().any(|cell| !cell.is_empty())) {
            let result = parse_row(record, &sheet, &columns, roster, server_name).and_then(|row| {
                let Some(row) = row else {
                    list.other_camp_count += 1;
                    return Ok(());
                };
                let index = *indexes_by_skeleton.entry(get_user_skeleton(&row.name)).or_insert(list.rows.len());
                if let Some(other) = list.rows.get(index) {
                    bail!("user {:?} is, or looks like, the user {:?} of {}", row.name, other.name, other.line);
                }
                list.rows.push(row);
                Ok(())
            });
            errors.extend(result.with_context(|| describe_line(record)).err());
        }
        Ok((list, errors))
    }
}

/// Returns `None` for a row of another camp.
fn parse_row(
    record: &StringRecord,
    sheet: &Sheet,
    columns: &Columns,
    roster: &Roster,
    server_name: &str,
) -> Result<Option<StaffRow>> {
    let get_cell = |index: Option<usize>| index.and_then(|index| record.get(index)).unwrap_or_default();
    let has_heading = |index: usize| sheet.columns.get(index).is_some_and(|heading| !heading.is_empty());
    if let Some((index, cell)) =
        record.iter().enumerate().find(|&(index, cell)| !cell.is_empty() && !has_heading(index))
    {
        bail!(
            "{cell:?} is in column {}, which has no heading; put a cell that contains {:?} in quotes",
            index + 1,
            char::from(sheet.delimiter)
        );
    }
    if columns.camp.is_some() {
        let camp = get_cell(columns.camp);
        let server = roster.find_server(camp).or_else(|| roster.find_server(&camp.to_lowercase()));
        let server = server.with_context(|| format!("camp is {camp:?}, which is not in the roster"))?;
        if roster.get_server_name(server) != server_name {
            return Ok(None);
        }
    }
    ensure!(!get_cell(columns.user).is_empty(), "user is empty");
    let rooms = columns.rooms.iter().flat_map(|&index| get_cell(Some(index)).split(ROOM_SEPARATORS));
    Ok(Some(StaffRow {
        line: describe_line(record),
        name: normalize_account_name(get_cell(columns.user))?,
        display_name: normalize_label("display_name", get_cell(columns.display_name))?,
        rooms: rooms.map(str::trim).filter(|room| !room.is_empty()).map(str::to_owned).collect(),
    }))
}
