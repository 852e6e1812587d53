//! Copies the rows of a table between two databases of the same schema version.

use rusqlite::{Connection, Error, ErrorCode, Params, Result, Statement};

pub(crate) struct TableCopy<'a> {
    source: &'a Connection,
    /// Selects the stored columns of every row. It reads no index, which may be damaged.
    query: String,
    insertion: Statement<'a>,
}

/// How far a copy has read its source.
#[derive(Default)]
pub(crate) struct Progress {
    /// The first column of the last copied row, if it is an integer.
    pub last_key: Option<i64>,
    /// The error that ended the reading.
    pub source_error: Option<Error>,
}

impl<'a> TableCopy<'a> {
    pub fn new(source: &'a Connection, target: &'a Connection, table: &str) -> Result<Self> {
        let sql = "SELECT group_concat(name), group_concat('?') FROM pragma_table_info(?)";
        let (columns, parameters): (String, String) = target.query_row(sql, [table], |row| row.try_into())?;
        let insertion = target.prepare(&format!("REPLACE INTO {table} ({columns}) VALUES ({parameters})"))?;
        Ok(Self { source, query: format!("SELECT {columns} FROM {table} NOT INDEXED"), insertion })
    }

    pub fn copy_all_rows(&mut self) -> Result<()> {
        self.copy_rows("", [])?.source_error.map_or(Ok(()), Err)
    }

    /// Copies the rows that the SQL in `clauses` selects. Fails only if the target does.
    pub fn copy_rows(&mut self, clauses: &str, parameters: impl Params) -> Result<Progress> {
        let mut progress = Progress::default();
        let mut statement = match self.source.prepare_cached(&format!("{} {clauses}", self.query)) {
            Ok(statement) => statement,
            Err(error) => return Ok(Progress { source_error: Some(error), ..progress }),
        };
        let mut rows = statement.query(parameters)?;
        while let Some(row) = rows.next().unwrap_or_else(|error| progress.source_error.replace(error).and(None)) {
            for index in 0..self.insertion.parameter_count() {
                self.insertion.raw_bind_parameter(index + 1, row.get_ref(index)?)?;
            }
            match self.insertion.raw_execute() {
                // The page belongs to another table.
                Err(error) if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation) => {
                    return Ok(Progress { source_error: Some(error), ..progress });
                }
                result => result?,
            };
            progress.last_key = row.get(0).ok();
        }
        Ok(progress)
    }
}
