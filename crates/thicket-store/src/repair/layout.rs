//! Which b-trees a damaged database has, where they start, and what their records look like.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use rusqlite::types::Value;
use rusqlite::{Connection, Result};

use super::btree::{Node, Record, walk_tree};
use super::pages::{PageSet, Pages};
use crate::{FIRST_SCHEMA_VERSION, OpenError, SCHEMA_VERSION, schema};

pub(super) struct Column {
    pub name: String,
    declared_type: String,
    is_nullable: bool,
    /// Such a column is stored as NULL.
    pub is_row_id: bool,
}

/// A table or an index.
pub(super) struct Tree {
    pub name: String,
    pub table: String,
    /// `None` if it was lost with the list of tables.
    pub root: Option<u32>,
    pub is_partial: bool,
    has_row_ids: bool,
    /// In the order of a record's values.
    pub columns: Vec<Column>,
    /// A record lacks the columns that were added after it.
    min_column_count: usize,
}

impl Tree {
    pub fn is_table(&self) -> bool {
        self.name == self.table
    }

    /// Returns whether `record` can belong to this tree.
    pub fn matches_record(&self, record: &Record) -> bool {
        let matches_column = |(value, column): (&Value, &Column)| match value {
            Value::Null => column.is_nullable || column.is_row_id,
            Value::Integer(_) if column.declared_type == "REAL" => true,
            value => !column.is_row_id && value.data_type().to_string().eq_ignore_ascii_case(&column.declared_type),
        };
        record.row_id.is_some() == self.has_row_ids
            && (self.min_column_count..=self.columns.len()).contains(&record.values.len())
            && record.values.iter().zip(&self.columns).all(matches_column)
    }
}

pub(super) struct Layout {
    pub version: u32,
    pub trees: Vec<Tree>,
    /// The pages of the list of tables.
    pub schema_pages: PageSet,
}

/// The root page and the SQL of each object, by name.
type SchemaRows = BTreeMap<String, (u32, Option<String>)>;

impl Layout {
    pub fn read(pages: &mut Pages, path: &Path) -> Result<Self, OpenError> {
        let (mut rows, mut schema_pages) = (SchemaRows::new(), PageSet::new());
        if walk_tree(pages, Some(1), &mut schema_pages, |pages, node| add_schema_rows(pages, node, &mut rows))?
            .has_orphans
        {
            for number in 2..=pages.count_pages() {
                if let Some(node) = Node::read(pages, number)? {
                    add_schema_rows(pages, &node, &mut rows)?;
                }
            }
        }
        match pages.read_page(1)?.as_ref().map(schema::read_stored_version) {
            Some(version) if version > SCHEMA_VERSION => Err(OpenError::NewerSchema { path: path.to_owned(), version }),
            version => Self::build(&rows, version, schema_pages).map_err(|cause| OpenError::from_sqlite(path, cause)),
        }
    }

    /// Without `stored_version`, takes the latest of the versions that explain the most of `rows`.
    fn build(rows: &SchemaRows, stored_version: Option<u32>, schema_pages: PageSet) -> Result<Self> {
        let (model, mut column_counts, mut best) = (Connection::open_in_memory()?, BTreeMap::new(), None);
        for version in FIRST_SCHEMA_VERSION..=SCHEMA_VERSION {
            schema::migrate_schema(&model, if version == FIRST_SCHEMA_VERSION { 0 } else { version - 1 }, version)?;
            let mut trees = list_trees(&model, rows)?;
            for tree in trees.iter_mut().filter(|tree| tree.is_table()) {
                let count = column_counts.entry(tree.name.clone()).or_insert(tree.columns.len());
                tree.min_column_count = tree.columns.len().min(*count);
            }
            let mut statement = model.prepare("SELECT sql FROM sqlite_schema WHERE sql NOT NULL")?;
            let statements: BTreeSet<String> = statement.query_map([], |row| row.get(0))?.collect::<Result<_>>()?;
            let known_count = rows.values().flat_map(|(_, sql)| sql).filter(|sql| statements.contains(*sql)).count();
            let score = (stored_version == Some(version), known_count);
            if best.as_ref().is_none_or(|(best_score, _, _)| score >= *best_score) {
                best = Some((score, version, trees));
            }
        }
        let (_, version, trees) = best.expect("there is a schema version");
        Ok(Self { version, trees, schema_pages })
    }
}

fn add_schema_rows(pages: &mut Pages, node: &Node, rows: &mut SchemaRows) -> Result<(), OpenError> {
    for record in node.read_records(pages)?.into_iter().flatten().filter(|record| record.row_id.is_some()) {
        if let [Value::Text(kind), Value::Text(name), Value::Text(_), Value::Integer(root), sql] = &record.values[..]
            && ["table", "index", "trigger", "view"].contains(&kind.as_str())
        {
            let sql = if let Value::Text(sql) = sql { Some(sql.clone()) } else { None };
            rows.entry(name.clone()).or_insert((*root as u32, sql));
        }
    }
    Ok(())
}

/// Describes the trees of `model`, with the roots in `rows`.
fn list_trees(model: &Connection, rows: &SchemaRows) -> Result<Vec<Tree>> {
    let sql = "SELECT name, tbl_name, coalesce((SELECT NOT wr FROM pragma_table_list(object.name)), 0),
                   coalesce((SELECT partial FROM pragma_index_list(tbl_name) AS list WHERE list.name = object.name), 0)
               FROM sqlite_schema AS object WHERE rootpage > 0";
    let build_tree = |row: &rusqlite::Row<'_>| {
        let (name, table, has_row_ids, is_partial): (String, String, bool, bool) = row.try_into()?;
        let (columns, root) = (list_columns(model, &name, &table, has_row_ids)?, rows.get(&name).map(|row| row.0));
        Ok(Tree { name, table, root, is_partial, has_row_ids, min_column_count: columns.len(), columns })
    };
    model.prepare(sql)?.query_map([], build_tree)?.collect()
}

fn list_columns(model: &Connection, tree: &str, table: &str, has_row_ids: bool) -> Result<Vec<Column>> {
    // `sqlite_sequence` declares no types.
    let sql = if has_row_ids {
        "SELECT name, iif(type != '', type, iif(cid, 'INTEGER', 'TEXT')), NOT \"notnull\",
             pk AND type = 'INTEGER' AND (SELECT max(pk) FROM pragma_table_info(?2)) = 1
         FROM pragma_table_info(?1) ORDER BY cid"
    } else {
        "SELECT coalesce(key.name, 'rowid'), coalesce(type, 'INTEGER'), coalesce(NOT \"notnull\", 0), 0
         FROM pragma_index_xinfo(?1) AS key LEFT JOIN pragma_table_xinfo(?2) AS field USING (cid) ORDER BY seqno"
    };
    let build_column = |row: &rusqlite::Row<'_>| {
        let (name, declared_type, is_nullable, is_row_id) = row.try_into()?;
        Ok(Column { name, declared_type, is_nullable, is_row_id })
    };
    model.prepare(sql)?.query_map([tree, table], build_column)?.collect()
}
