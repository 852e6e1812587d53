//! Finds text in the timeline.
//!
//! A term matches any part of a message, so no script needs word boundaries. The index is a packed copy of the folded
//! text, which a search scans from its end. It is written once, a block at a time; `journal/search.md` compares it with an
//! inverted index. A search reads the blocks that are not indexed from their source rows, so it never waits for the indexer.

mod block;
mod folding;

use std::ops::{ControlFlow, Range};

use block::{BLOCK_SHIFT, decode_entries, encode_block};
pub use block::{index_block, list_source_rows};
pub use folding::fold_text;
use memchr::memmem::Finder;
use rusqlite::{Connection, Result, Row};
use thicket_core::RoomId;

/// Each of these starts or ends a phrase in the text of a query.
pub const QUOTATION_MARKS: [char; 8] = ['"', '“', '”', '„', '«', '»', '「', '」'];

pub struct SearchQuery {
    /// Folded. A message matches if it contains all of them.
    pub terms: Vec<String>,
    /// In ascending order.
    pub rooms: Vec<RoomId>,
    pub sent_minutes: Range<u32>,
    /// The highest position to search.
    pub last_position: u64,
}

/// What [`scan_timeline`] needs from its caller.
pub trait SearchVisitor {
    /// Returns the text of a message that has no row in `decoded_bodies`, if it is at hand.
    fn find_undecoded_body(&mut self, position: u64) -> Option<String>;
    /// With `Break`, the message counts as not yet searched.
    fn handle_match(&mut self, position: u64) -> Result<ControlFlow<()>>;
    /// Asked after each block.
    fn is_timed_out(&self) -> bool;
}

pub fn get_block(position: u64) -> u64 {
    position >> BLOCK_SHIFT
}

/// Visits each block below `end_block` that has timeline rows, in descending order, with its row of `sql` if it is indexed.
/// `sql` selects the indexed blocks below its parameter in that order, with `block` as the first column.
fn visit_blocks<B>(
    connection: &Connection,
    sql: &str,
    mut end_block: u64,
    mut visit: impl FnMut(u64, Option<&Row<'_>>) -> Result<ControlFlow<B>>,
) -> Result<Option<B>> {
    let mut statement = connection.prepare_cached(sql)?;
    let mut find_previous = connection.prepare_cached("SELECT max(position) FROM timeline WHERE position < ?")?;
    let mut rows = statement.query([end_block as i64])?;
    let mut row = rows.next()?;
    loop {
        let indexed_block = row.map(|row| row.get::<_, i64>(0)).transpose()?.map(|block| block as u64);
        let mut block = indexed_block;
        if indexed_block.is_none_or(|block| block + 1 < end_block) {
            let position: Option<i64> =
                find_previous.query_row([(end_block << BLOCK_SHIFT) as i64], |row| row.get(0))?;
            block = block.max(position.map(|position| get_block(position as u64)));
        }
        let Some(next_block) = block else { return Ok(None) };
        if let ControlFlow::Break(value) = visit(next_block, row.filter(|_| block == indexed_block))? {
            return Ok(Some(value));
        }
        end_block = next_block;
        if block == indexed_block {
            row = rows.next()?;
        }
    }
}

/// Returns the blocks below `end_block` that are not indexed, in descending order. With `includes_partial`, also those that
/// omit a message which could not be decoded.
pub fn list_unindexed_blocks(connection: &Connection, end_block: u64, includes_partial: bool) -> Result<Vec<u64>> {
    let sql = "SELECT block, has_undecoded FROM search_blocks INDEXED BY search_block_states WHERE block < ? ORDER BY block DESC";
    let mut blocks = Vec::new();
    visit_blocks::<()>(connection, sql, end_block, |block, row| {
        let is_due =
            row.map_or(Ok(true), |row| row.get(1).map(|has_undecoded: bool| has_undecoded && includes_partial))?;
        blocks.extend(is_due.then_some(block));
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(blocks)
}

/// Passes the positions that match `query` to `visitor`, in descending order. Returns the `last_position` with which to
/// continue, or `None` at the start of the timeline.
pub fn scan_timeline(
    connection: &Connection,
    query: &SearchQuery,
    visitor: &mut impl SearchVisitor,
) -> Result<Option<u64>> {
    let mut finders = Vec::from_iter(query.terms.iter().map(Finder::new));
    // The longest term is likely the rarest.
    finders.sort_by_key(|finder| std::cmp::Reverse(finder.needle().len()));
    let has_terms = |text: &[u8]| finders.iter().all(|finder| finder.find(text).is_some());
    let is_selected = |position, room, minute| {
        position <= query.last_position
            && query.sent_minutes.contains(&minute)
            && query.rooms.binary_search(&room).is_ok()
    };
    let sql =
        "SELECT block, first_minute, last_minute, entries, text FROM search_blocks WHERE block < ? ORDER BY block DESC";
    visit_blocks(connection, sql, get_block(query.last_position) + 1, |block, row| {
        let built_block;
        let (entries, text) = match row {
            Some(row)
                if row.get::<_, u32>(1)? >= query.sent_minutes.end
                    || row.get::<_, u32>(2)? < query.sent_minutes.start =>
            {
                return Ok(ControlFlow::Continue(()));
            }
            Some(row) => (row.get_ref(3)?.as_blob()?, row.get_ref(4)?.as_blob()?),
            None => {
                let mut rows = list_source_rows(connection, block)?;
                rows.retain(|row| is_selected(row.position, row.room, row.sent_minute));
                for row in rows.iter_mut().filter(|row| row.body.is_none()) {
                    row.body = visitor.find_undecoded_body(row.position);
                }
                built_block = encode_block(&rows);
                (&built_block.0[..], built_block.1.as_bytes())
            }
        };
        if has_terms(text) {
            for entry in decode_entries(block, entries, text.len())? {
                let is_match =
                    is_selected(entry.position, entry.room, entry.sent_minute) && has_terms(&text[entry.text_range]);
                if is_match && visitor.handle_match(entry.position)?.is_break() {
                    return Ok(ControlFlow::Break(entry.position));
                }
            }
        }
        let previous_position = (block << BLOCK_SHIFT).checked_sub(1);
        Ok(previous_position.filter(|_| visitor.is_timed_out()).map_or(ControlFlow::Continue(()), ControlFlow::Break))
    })
}
