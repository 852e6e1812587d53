//! Reads databases with damage that no page checksum detects.

use std::fs;
use std::path::Path;

use tempfile::TempDir;
use thicket_core::{LogId, MessageId, RoomId, ServerId, Storage};
use thicket_store::client::{accounts, messages, room_requests, rooms, unread};
use thicket_store::rusqlite::types::Value;
use thicket_store::rusqlite::{Connection, Result};
use thicket_store::timeline::{self, TimelineItem, TimelineQuery};
use thicket_store::{
    DATABASE_FILE_NAME, ServerIdentity, SqliteStorage, create_backup, list_roster_payloads, retention,
};

const VERSION_2_DATABASE: &[u8] = include_bytes!("../../../../thicket-server/tests/fixtures/schema-2/thicket.db");
const PAGE_BYTES: usize = 4096;

/// Rows for the tables that are empty in the fixture.
const ADDITIONAL_ROWS: &str = "
    REPLACE INTO users (name, password_hash, is_disabled, account_id, display_name) VALUES ('amina', 'hash', 0, 1, 'Amina');
    REPLACE INTO tokens VALUES (x'01', 'amina', 'phone', 'Phone', 1, 2, 3, x'02', 'en', 'http://hq');
    REPLACE INTO room_members VALUES ('amina', 1, 1);
    REPLACE INTO read_ranges VALUES ('amina', 1, 0, 2);
    REPLACE INTO account_data VALUES ('amina', 'type', '{}');
    REPLACE INTO sent_messages SELECT log, sequence, 'amina', '', id, 0, 0 FROM messages WHERE kind = 0;
    REPLACE INTO decoded_bodies SELECT position, 'body' FROM timeline;
    REPLACE INTO age_checkpoints VALUES (600, 1);
    INSERT INTO timeline (room, shown_at_ms, gap_log, gap_start, gap_end) VALUES (-1, 0, 1, 1, 2)";

fn write_database(bytes: &[u8]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join(DATABASE_FILE_NAME), bytes).unwrap();
    directory
}

/// Each 4 bytes of `edits` select a column, a row, a kind of value and the value. Returns whether every read succeeded.
pub fn read_edited_rows(edits: &[u8]) -> bool {
    let directory = write_database(VERSION_2_DATABASE);
    let mut storage = SqliteStorage::open(directory.path()).unwrap();
    storage.write(|connection| edit_rows(connection, edits)).unwrap();
    storage.commit().unwrap();
    read_tables(storage, directory.path())
}

fn edit_rows(connection: &Connection, edits: &[u8]) -> Result<()> {
    connection.execute_batch(ADDITIONAL_ROWS)?;
    let sql = "SELECT object.name, field.name FROM sqlite_schema AS object, pragma_table_info(object.name) AS field";
    let columns: Vec<(String, String)> =
        connection.prepare(sql)?.query_map([], |row| row.try_into())?.collect::<Result<_>>()?;
    for &[column_index, row_index, code, operand] in edits.as_chunks().0 {
        let (table, column) = &columns[usize::from(column_index) % columns.len()];
        let value = match code % 8 {
            0 => Value::Null,
            1 => Value::Text("é".repeat(operand.into())),
            2 => Value::Blob(vec![code; operand.into()]),
            3..5 => Value::Integer(i64::from(operand % 8) - 2),
            _ => Value::Integer(
                (1i64 << [16, 31, 32, 63][usize::from(operand % 4)]).wrapping_sub((operand / 128).into()),
            ),
        };
        let sql = format!(
            "UPDATE {table} SET {column} = ? WHERE {column} IS
             (SELECT {column} FROM {table} LIMIT 1 OFFSET ? % (SELECT count(*) FROM {table}))"
        );
        // The column's type or a constraint may reject `value`.
        _ = connection.execute(&sql, (value, row_index));
    }
    Ok(())
}

/// Upgrades and reads a file of schema version 2. Each 4 bytes of `edits` are a page, a 16-bit offset from its end,
/// where its rows are, and a mask of bits to flip. Returns whether every read succeeded.
pub fn read_edited_file(edits: &[u8]) -> bool {
    let mut bytes = VERSION_2_DATABASE.to_vec();
    let pages = bytes.as_chunks_mut::<PAGE_BYTES>().0;
    for &[page_index, high_byte, low_byte, mask] in edits.as_chunks().0 {
        // The top 3 bits are a shift, which makes small offsets frequent.
        let offset = (usize::from(u16::from_be_bytes([high_byte, low_byte])) % PAGE_BYTES) >> (high_byte >> 5);
        pages[usize::from(page_index) % pages.len()][PAGE_BYTES - 1 - offset] ^= mask;
    }
    pages.iter_mut().for_each(thicket_store::write_page_checksum);
    let directory = write_database(&bytes);
    SqliteStorage::open(directory.path()).is_ok_and(|storage| read_tables(storage, directory.path()))
}

fn read_tables(mut storage: SqliteStorage, directory: &Path) -> bool {
    const FIRST_ID: MessageId = MessageId { log: LogId { origin: ServerId(0), incarnation: 0 }, sequence: 0 };
    let queries: &[fn(&Connection) -> Result<()>] = &[
        read_timeline,
        |connection| list_roster_payloads(connection).map(drop),
        |connection| accounts::list_users(connection).map(drop),
        |connection| accounts::find_token(connection, &[1]).map(drop),
        |connection| accounts::get_access_version(connection).map(drop),
        |connection| accounts::list_account_data(connection, "amina").map(drop),
        |connection| messages::list_unforwarded_ids(connection, FIRST_ID, 100).map(drop),
        |connection| rooms::list_user_rooms(connection, "amina").map(drop),
        |connection| unread::list_read_ranges(connection, "amina").map(drop),
        |connection| {
            unread::MessageFilter { server: ServerId(0), room: RoomId(1), is_urgent_only: false }
                .list_latest(connection, 100)
                .map(drop)
        },
        |connection| rooms::load_directory_entries(connection).map(drop),
        |connection| room_requests::list_requests(connection).map(drop),
        |connection| retention::find_last_old_row(connection, 1).map(drop),
        |connection| retention::find_text_batch(connection, i64::MIN..=i64::MAX, 100).map(drop),
    ];
    let error_count = queries.iter().filter(|query| storage.read(query).is_err()).count();
    let identity = ServerIdentity { id: ServerId(0), name: "hq".to_owned(), coalition_key: None };
    (error_count == 0)
        & storage.load_state().is_ok()
        & storage.claim_database(&identity).is_ok()
        & create_backup(directory, &directory.join("backup.db")).is_ok()
}

fn read_timeline(connection: &Connection) -> Result<()> {
    let query = TimelineQuery { rooms: None, positions: 0..u64::MAX, is_newest_first: true, limit: 100 };
    for row in timeline::read_rows(connection, &query)? {
        timeline::is_cursor_valid(connection, timeline::get_cursor(connection, row.position)?)?;
        messages::find_decoded_body(connection, row.position)?;
        if let TimelineItem::Message(message, _) = row.item {
            timeline::find_position(connection, message.id)?;
            messages::find_by_id(connection, message.id)?;
        }
    }
    Ok(())
}
