//! Decodes the b-tree pages and the records of SQLite's file format, <https://sqlite.org/fileformat.html>.

use rusqlite::types::Value;

use super::pages::{PageSet, Pages};
use crate::OpenError;
use crate::integrity::{CONTENT_BYTES, DATABASE_HEADER_BYTES, Page};

const INTERIOR_INDEX_PAGE: u8 = 2;
const INTERIOR_TABLE_PAGE: u8 = 5;
const LEAF_INDEX_PAGE: u8 = 10;
const LEAF_TABLE_PAGE: u8 = 13;

pub(super) struct Node {
    page: Page,
    /// Whether the tree's keys are row IDs. The tree of an index or of a `WITHOUT ROWID` table has records as keys.
    pub has_row_ids: bool,
    pub children: Vec<u32>,
    pub cells: Vec<Cell>,
}

/// The location of one record.
pub(super) struct Cell {
    pub row_id: Option<i64>,
    offset: usize,
    length: usize,
}

pub(super) struct Record {
    pub row_id: Option<i64>,
    pub values: Vec<Value>,
}

/// What [`walk_tree`] could not read.
#[derive(Clone, Copy)]
pub(super) struct Walk {
    pub is_complete: bool,
    /// Whether a lost page may have had children, which are then orphans.
    pub has_orphans: bool,
}

pub(super) fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}

/// Returns `None` for a value of a type that no table has.
fn decode_values(payload: &[u8]) -> Option<Vec<Value>> {
    let (mut header, mut body) = payload.split_at_checked(take_varint(&mut &*payload)? as usize)?;
    take_varint(&mut header)?;
    let mut values = Vec::new();
    while !header.is_empty() {
        values.push(match take_varint(&mut header)? as usize {
            0 => Value::Null,
            serial_type @ 1..=6 => {
                let (first, rest) = body.split_off(..[1, 2, 3, 4, 6, 8][serial_type - 1])?.split_first()?;
                Value::Integer(rest.iter().fold(i64::from(*first as i8), |value, &byte| value << 8 | i64::from(byte)))
            }
            7 => Value::Real(f64::from_be_bytes(body.split_off(..8)?.try_into().ok()?)),
            serial_type @ (8 | 9) => Value::Integer(serial_type as i64 - 8),
            10 | 11 => return None,
            serial_type => match body.split_off(..(serial_type - 12) / 2)?.to_vec() {
                bytes if serial_type % 2 == 0 => Value::Blob(bytes),
                bytes => Value::Text(String::from_utf8(bytes).ok()?),
            },
        });
    }
    Some(values)
}

impl Node {
    /// Returns `None` if the page is damaged or is not part of a b-tree.
    pub fn read(pages: &mut Pages, number: u32) -> Result<Option<Self>, OpenError> {
        let start = if number == 1 { DATABASE_HEADER_BYTES } else { 0 };
        Ok(pages.read_page(number)?.and_then(|page| Self::decode(page, start)))
    }

    fn decode(page: Page, start: usize) -> Option<Self> {
        let (has_row_ids, is_leaf) = match page[start] {
            INTERIOR_INDEX_PAGE => (false, false),
            INTERIOR_TABLE_PAGE => (true, false),
            LEAF_INDEX_PAGE => (false, true),
            LEAF_TABLE_PAGE => (true, true),
            _ => return None,
        };
        let (mut children, mut cells, pointers_start) = (Vec::new(), Vec::new(), start + if is_leaf { 8 } else { 12 });
        for index in 0..read_u16(&page, start + 3)? {
            let mut cell = page.get(read_u16(&page, pointers_start + 2 * index)?..)?;
            if !is_leaf {
                children.push(read_u32(cell.split_off(..4)?, 0)?);
            }
            if is_leaf || !has_row_ids {
                let length = take_varint(&mut cell)? as usize;
                let row_id = if has_row_ids { Some(take_varint(&mut cell)? as i64) } else { None };
                cells.push(Cell { row_id, offset: page.len() - cell.len(), length });
            }
        }
        children.extend(read_u32(&page, start + 8).filter(|_| !is_leaf));
        Some(Self { page, has_row_ids, children, cells })
    }

    /// Returns `None` for each record that has a damaged overflow page.
    pub fn read_records(&self, pages: &mut Pages) -> Result<Vec<Option<Record>>, OpenError> {
        let read_record = |cell: &Cell| {
            let values = self.read_payload(pages, cell)?.and_then(|payload| decode_values(&payload));
            Ok(values.map(|values| Record { row_id: cell.row_id, values }))
        };
        self.cells.iter().map(read_record).collect()
    }

    fn read_payload(&self, pages: &mut Pages, cell: &Cell) -> Result<Option<Vec<u8>>, OpenError> {
        let max_local_length = if self.has_row_ids { CONTENT_BYTES - 35 } else { (CONTENT_BYTES - 12) * 64 / 255 - 23 };
        let min_local_length = (CONTENT_BYTES - 12) * 32 / 255 - 23;
        let spilled_length = min_local_length + cell.length.saturating_sub(min_local_length) % (CONTENT_BYTES - 4);
        let local_length = [cell.length, spilled_length].into_iter().find(|&length| length <= max_local_length);
        let end = cell.offset + local_length.unwrap_or(min_local_length);
        let Some(mut payload) = self.page.get(cell.offset..end).map(<[u8]>::to_vec) else { return Ok(None) };
        let mut next_page = read_u32(&self.page, end);
        while payload.len() < cell.length {
            let Some(page) = pages.read_page(next_page.unwrap_or(0))? else { return Ok(None) };
            payload.extend(page[4..CONTENT_BYTES].iter().take(cell.length - payload.len()));
            next_page = read_u32(&page, 0);
        }
        Ok(Some(payload))
    }
}

/// Adds the pages below `root` to `visited`, and passes each readable one to `visit_node`, with leaves in key order.
pub(super) fn walk_tree(
    pages: &mut Pages,
    root: Option<u32>,
    visited: &mut PageSet,
    mut visit_node: impl FnMut(&mut Pages, &Node) -> Result<(), OpenError>,
) -> Result<Walk, OpenError> {
    let (mut pending, mut leaf_depth) = (Vec::from_iter(root.map(|root| (root, 0))), 0);
    let mut min_lost_depth = root.is_none().then_some(0);
    while let Some((number, depth)) = pending.pop() {
        let node = if visited.insert(number) { Node::read(pages, number)? } else { None };
        let Some(node) = node else {
            min_lost_depth = Some(min_lost_depth.map_or(depth, |lost_depth: u32| lost_depth.min(depth)));
            continue;
        };
        leaf_depth = if node.children.is_empty() { depth.max(leaf_depth) } else { leaf_depth };
        pending.extend(node.children.iter().rev().map(|&child| (child, depth + 1)));
        visit_node(pages, &node)?;
    }
    let has_orphans = min_lost_depth.is_some_and(|depth| depth < leaf_depth || leaf_depth == 0);
    Ok(Walk { is_complete: min_lost_depth.is_none(), has_orphans })
}
