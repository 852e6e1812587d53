//! Copies the rows of a table between two databases of the same schema version.

use rusqlite::{Connection, Result, Row, Statement};

pub(crate) struct TableCopy<'a> {
    source: &'a Connection,
    /// Selects the stored columns of every row. It reads no index, which may be damaged.
    query: String,
    insertion: Statement<'a>,
}

impl<'a> TableCopy<'a> {
    pub fn new(source: &'a Connection, target: &'a Connection, table: &str) -> Result<Self> {
        let sql = "SELECT group_concat(name), group_concat('?') FROM pragma_table_info(?)";
        let (columns, parameters): (String, String) = target.query_row(sql, [table], |row| row.try_into())?;
        let insertion = target.prepare(&format!("REPLACE INTO {table} ({columns}) VALUES ({parameters})"))?;
        Ok(Self { source, query: format!("SELECT {columns} FROM {table} NOT INDEXED"), insertion })
    }

    pub fn copy_all_rows(&mut self) -> Result<()> {
        let mut statement = self.source.prepare(&self.query)?;
        statement.query_map([], |row| self.insert_row(row))?.collect()
    }

    fn insert_row(&mut self, row: &Row<'_>) -> Result<()> {
        for index in 0..self.insertion.parameter_count() {
            self.insertion.raw_bind_parameter(index + 1, row.get_ref(index)?)?;
        }
        self.insertion.raw_execute().map(drop)
    }
}
