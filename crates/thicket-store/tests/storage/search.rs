//! The search index.

use std::ops::ControlFlow;

use proptest::prelude::*;
use thicket_core::{RoomId, Storage};
use thicket_store::client::messages::insert_decoded_body;
use thicket_store::search::{SearchQuery, SearchVisitor, index_block, list_unindexed_blocks, scan_timeline};
use thicket_store::{SqliteStorage, rusqlite};

use crate::{LOG, commit_messages, create_storage};

const MESSAGE_COUNT: u32 = 1100;

/// The message at position `n` has the sequence number `n`.
fn build_body(position: u64) -> String {
    format!("Crate <{position}> of {}", ["water", "Tents", "帐篷"][position as usize % 3])
}

fn create_history() -> (tempfile::TempDir, SqliteStorage) {
    let (directory, mut storage) = create_storage();
    commit_messages(&mut storage, 1..MESSAGE_COUNT + 1);
    let mut positions = 1..=u64::from(MESSAGE_COUNT);
    storage
        .write(|connection| {
            positions.try_for_each(|position| insert_decoded_body(connection, position, &build_body(position)))
        })
        .unwrap();
    (directory, storage)
}

struct Pager {
    positions: Vec<u64>,
    remaining_count: usize,
    is_timed_out: bool,
}

impl SearchVisitor for Pager {
    fn find_undecoded_body(&mut self, _: u64) -> Option<String> {
        None
    }

    fn handle_match(&mut self, position: u64) -> rusqlite::Result<ControlFlow<()>> {
        let Some(count) = self.remaining_count.checked_sub(1) else { return Ok(ControlFlow::Break(())) };
        self.positions.push(position);
        self.remaining_count = count;
        Ok(ControlFlow::Continue(()))
    }

    fn is_timed_out(&self) -> bool {
        self.is_timed_out
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn pages_equal_a_plain_filter_whatever_is_indexed_or_expired(
        indexed_blocks in prop::collection::vec(0..5u64, 0..6),
        expired_end in 0..600u32,
        terms in prop::sample::subsequence(vec!["tents", "帐", "1", "0> of", "watercrate", "crate"], 1..3),
        rooms in prop::sample::subsequence(vec![RoomId(1), RoomId(2)], 1..=2),
        limit in 1..400usize,
        is_timed_out: bool,
    ) {
        let (_directory, mut storage) = create_history();
        storage.write(|connection| indexed_blocks.iter().try_for_each(|&block| index_block(connection, block))).unwrap();
        storage.delete_text(LOG, expired_end).unwrap();
        let is_match = |&position: &u64| {
            rooms.contains(&RoomId(1 + position % 2)) && terms.iter().all(|term| build_body(position).to_lowercase().contains(term))
        };
        let expected = Vec::from_iter((expired_end.max(1).into()..=MESSAGE_COUNT.into()).rev().filter(is_match));

        let (mut pager, mut next) = (Pager { positions: Vec::new(), remaining_count: 0, is_timed_out }, Some(MESSAGE_COUNT.into()));
        while let Some(last_position) = next {
            let terms = terms.iter().map(|&term| term.to_owned()).collect();
            let query = SearchQuery { terms, rooms: rooms.clone(), sent_minutes: 30_000_000..30_000_001, last_position };
            pager.remaining_count = limit;
            next = storage.read(|connection| scan_timeline(connection, &query, &mut pager)).unwrap();
        }
        prop_assert_eq!(pager.positions, expected);
    }
}

#[test]
fn deleted_text_leaves_the_index_and_the_files() {
    let (directory, mut storage) = create_history();
    storage.write(|connection| (0..4).try_for_each(|block| index_block(connection, block))).unwrap();
    storage.commit().unwrap();
    storage.delete_text(LOG, 300).unwrap();
    storage.write(|connection| connection.execute("DELETE FROM decoded_bodies WHERE position = 801", [])).unwrap();
    assert_eq!(storage.read(|connection| list_unindexed_blocks(connection, 4, true)).unwrap(), [3, 1]);
    storage.write(|connection| [3, 1].into_iter().try_for_each(|block| index_block(connection, block))).unwrap();
    let list_blocks = |includes_partial| move |connection: &_| list_unindexed_blocks(connection, 4, includes_partial);
    assert_eq!(
        [false, true].map(|includes_partial| storage.read(list_blocks(includes_partial)).unwrap()),
        [vec![], vec![3]]
    );
    storage.request_log_truncation();
    storage.commit().unwrap();

    let files = std::fs::read_dir(directory.path()).unwrap().flat_map(|file| std::fs::read(file.unwrap().path()));
    let content = String::from_iter(files.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()));
    for (text, expected) in [("<7>", false), ("<299>", false), ("<801>", false), ("crate <300>", true)] {
        assert_eq!(content.contains(text), expected, "{text}");
    }
}
