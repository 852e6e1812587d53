//! Copies the rows of every intact page, also if the pages that lead to it are damaged.

use std::collections::BTreeSet;
use std::path::Path;

use rusqlite::types::Value;
use rusqlite::{Connection, Result, params_from_iter};

use super::btree::{Node, Record, Walk, read_u32, walk_tree};
use super::layout::{Layout, Tree};
use super::pages::{PageSet, Pages};
use super::{DERIVED_TABLE, LARGE_TABLES};
use crate::OpenError;

/// The offset of a field of the database header.
const FREELIST_OFFSET: usize = 32;
/// From this schema version on, no free page has rows.
const FIRST_REWRITTEN_VERSION: u32 = 4;

pub(super) struct PageSalvage<'a> {
    pub pages: &'a mut Pages,
    pub layout: &'a Layout,
    /// Has the schema of `layout`, without its triggers.
    pub target: &'a Connection,
    pub target_path: &'a Path,
    /// The tables that were found to have a page which is damaged, and not just outdated.
    pub unreadable_tables: BTreeSet<String>,
}

impl PageSalvage<'_> {
    /// Adds the rows that the target lacks to the tables that `is_selected` names. Returns those that have lost rows. After
    /// an interrupted checkpoint, `are_pages_mixed`, and any tree may fail to reach its rows.
    pub fn copy_tables(
        &mut self,
        is_selected: impl Fn(&str) -> bool,
        are_pages_mixed: bool,
    ) -> Result<BTreeSet<String>, OpenError> {
        let (layout, mut incomplete_tables, mut has_orphans) = (self.layout, BTreeSet::new(), are_pages_mixed);
        let is_copied = |tree: &&Tree| tree.is_table() && tree.name != DERIVED_TABLE && is_selected(&tree.name);
        for table in layout.trees.iter().filter(is_copied) {
            let walk = self.copy_table(table)?;
            has_orphans |= walk.has_orphans;
            incomplete_tables.extend((!walk.is_complete).then(|| table.name.clone()));
        }
        if has_orphans {
            self.copy_orphans(are_pages_mixed)?;
        }
        Ok(incomplete_tables)
    }

    fn copy_table(&mut self, table: &Tree) -> Result<Walk, OpenError> {
        let (target, target_path, is_large) = (self.target, self.target_path, LARGE_TABLES.contains(&&*table.name));
        let convert_error = |cause| OpenError::from_sqlite(target_path, cause);
        let (mut row_count, mut last_row_id, mut is_valid) = (0, None, true);
        let initial_rows = if is_large { Vec::new() } else { list_rows(target, table).map_err(convert_error)? };
        let walk = walk_tree(self.pages, table.root, &mut PageSet::new(), |pages, node| {
            let row_ids = Vec::from_iter(node.cells.iter().filter_map(|cell| cell.row_id));
            // A page at the wrong offset has a valid checksum.
            is_valid &= row_ids.first().is_none_or(|&first| last_row_id < Some(first));
            last_row_id = row_ids.last().copied().or(last_row_id);
            // The schema gives some tables an initial row, which returns if no other is valid.
            if !is_large && row_count == 0 && !node.cells.is_empty() {
                target.execute(&format!("DELETE FROM {}", table.name), []).map_err(convert_error)?;
            }
            row_count += node.cells.len();
            if !is_large || !has_rows(target, table, &row_ids).map_err(convert_error)? {
                for record in node.read_records(pages)? {
                    match record.filter(|record| table.matches_record(record)) {
                        Some(record) => {
                            is_valid &= insert_record(target, table, record).map_err(convert_error)? || is_large
                        }
                        None => is_valid = false,
                    }
                }
            }
            Ok(())
        })?;
        if !initial_rows.is_empty() && list_rows(target, table).map_err(convert_error)?.is_empty() {
            let sql = format!("INSERT INTO {} VALUES ({})", table.name, vec!["?"; initial_rows[0].len()].join(", "));
            for values in initial_rows {
                target.execute(&sql, params_from_iter(values)).map_err(convert_error)?;
            }
        }
        self.unreadable_tables.extend((!walk.is_complete).then(|| table.name.clone()));
        // So has a page whose last write the disk has lost.
        for index in self.layout.trees.iter().filter(|tree| tree.table == table.name && !tree.is_table()) {
            let mut entry_count = 0;
            let index_walk = walk_tree(self.pages, index.root, &mut PageSet::new(), |_, node| {
                entry_count += node.cells.len();
                Ok(())
            })?;
            is_valid &= !index_walk.is_complete || index.is_partial || entry_count == row_count;
        }
        Ok(Walk { is_complete: walk.is_complete && is_valid, ..walk })
    }

    /// Copies each page that no tree reaches to the one damaged tree to which its records can belong.
    fn copy_orphans(&mut self, are_pages_mixed: bool) -> Result<(), OpenError> {
        let (mut visited, mut candidates) = (self.layout.schema_pages.clone(), Vec::new());
        for tree in &self.layout.trees {
            let walk = walk_tree(self.pages, tree.root, &mut visited, |_, _| Ok(()))?;
            candidates.extend((walk.has_orphans || are_pages_mixed).then_some(tree));
        }
        // A deleted message can do no harm, unlike a deleted token.
        let may_find_deleted_rows =
            self.layout.version < FIRST_REWRITTEN_VERSION && !self.add_free_pages(&mut visited)?;
        for number in (1..=self.pages.count_pages()).filter(|number| !visited.contains(number)) {
            let Some(node) = Node::read(self.pages, number)? else { continue };
            let records = Vec::from_iter(node.read_records(self.pages)?.into_iter().flatten());
            let owners = candidates.iter().filter(|tree| records.iter().all(|record| tree.matches_record(record)));
            if let [table] = Vec::from_iter(owners)[..]
                && table.is_table()
                && table.name != DERIVED_TABLE
                && (!may_find_deleted_rows || table.name == "messages")
            {
                let result =
                    records.into_iter().try_for_each(|record| insert_record(self.target, table, record).map(drop));
                result.map_err(|cause| OpenError::from_sqlite(self.target_path, cause))?;
            }
        }
        Ok(())
    }

    /// Returns whether the whole list of free pages is readable.
    fn add_free_pages(&mut self, free_pages: &mut PageSet) -> Result<bool, OpenError> {
        let mut trunk = self.pages.read_page(1)?.and_then(|page| read_u32(&page, FREELIST_OFFSET));
        while let Some(number) = trunk.filter(|&number| number > 0 && free_pages.insert(number)) {
            let Some(page) = self.pages.read_page(number)? else { return Ok(false) };
            let leaf_count = read_u32(&page, 4).unwrap_or(0) as usize;
            free_pages.extend((0..leaf_count).map_while(|index| read_u32(&page, 8 + 4 * index)));
            trunk = read_u32(&page, 0);
        }
        Ok(trunk == Some(0))
    }

    /// Passes each readable entry of the index `name` to `visit_entry`. Returns whether those were all.
    pub fn read_index(&mut self, name: &str, mut visit_entry: impl FnMut(&[Value])) -> Result<bool, OpenError> {
        let Some(index) = self.layout.trees.iter().find(|tree| tree.name == name) else { return Ok(false) };
        let mut is_valid = true;
        let walk = walk_tree(self.pages, index.root, &mut PageSet::new(), |pages, node| {
            for record in node.read_records(pages)? {
                match record.filter(|record| index.matches_record(record)) {
                    Some(record) => visit_entry(&record.values),
                    None => is_valid = false,
                }
            }
            Ok(())
        })?;
        Ok(walk.is_complete && is_valid)
    }
}

fn list_rows(target: &Connection, table: &Tree) -> Result<Vec<Vec<Value>>> {
    let mut statement = target.prepare(&format!("SELECT * FROM {}", table.name))?;
    let column_count = statement.column_count();
    statement.query_map([], |row| (0..column_count).map(|index| row.get(index)).collect())?.collect()
}

/// `row_ids` are ascending.
fn has_rows(target: &Connection, table: &Tree, row_ids: &[i64]) -> Result<bool> {
    let mut statement =
        target.prepare_cached(&format!("SELECT count(*) FROM {} WHERE rowid BETWEEN ? AND ?", table.name))?;
    let row_count: i64 = statement.query_row([row_ids.first(), row_ids.last()], |row| row.get(0))?;
    Ok(row_count as usize == row_ids.len())
}

/// Returns `false` if the target has a row with the same key.
fn insert_record(target: &Connection, table: &Tree, record: Record) -> Result<bool> {
    let columns = &table.columns[..record.values.len()];
    let names = Vec::from_iter(columns.iter().map(|column| format!("\"{}\"", column.name))).join(", ");
    let sql =
        format!("INSERT OR IGNORE INTO {} ({names}) VALUES ({})", table.name, vec!["?"; columns.len()].join(", "));
    let values = record.values.into_iter().zip(columns);
    let values = values.map(|(value, column)| if column.is_row_id { record.row_id.into() } else { value });
    Ok(target.prepare_cached(&sql)?.execute(params_from_iter(values))? == 1)
}
