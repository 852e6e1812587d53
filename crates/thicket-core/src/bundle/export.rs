//! Selects what a bundle states, a bounded part at a time.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::record::{Position, Record, SliceRecord};
use super::seal::Sealer;
use super::{BundleError, MAX_BUNDLE_BYTES};
use crate::federation::Federation;
use crate::log::{Log, Logs};
use crate::message::{LogId, Message, RoomId, ServerId};
use crate::range_set::RangeSet;
use crate::room_set::RoomSet;
use crate::storage::Store;
use crate::wire::body::encode_standalone_body;

/// A part examines about this many messages, which bounds its size and the time for which it occupies either node.
const PART_MESSAGE_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportSummary {
    /// The messages and records in the bundle.
    pub message_count: u64,
    /// The sequence numbers that the exporter lacks and cannot vouch for. The recipient may hold later messages behind them.
    pub unknown_count: u64,
    pub byte_count: u64,
}

/// The state of an export. It refers to logs by ID, so it outlasts a restart of the engine.
pub struct BundleExport {
    sealer: Sealer,
    recipient: ServerId,
    rooms: RoomSet,
    /// The sequence numbers that are yet to be examined.
    remaining: VecDeque<(LogId, RangeSet)>,
    /// `None` once the last record is written.
    positions: Option<Vec<Position>>,
    total_count: u64,
    examined_count: u64,
    summary: ExportSummary,
}

impl BundleExport {
    pub(crate) fn new(
        sealer: Sealer,
        (recipient, rooms): (ServerId, RoomSet),
        remaining: VecDeque<(LogId, RangeSet)>,
        positions: Vec<Position>,
    ) -> Self {
        let total_count = remaining.iter().map(|(_, sequences)| count_sequences(sequences)).sum();
        let (positions, summary) = (Some(positions), ExportSummary::default());
        Self { sealer, recipient, rooms, remaining, positions, total_count, examined_count: 0, summary }
    }

    /// Returns the number of sequence numbers that have been examined, and their total.
    pub fn get_progress(&self) -> (u64, u64) {
        (self.examined_count, self.total_count)
    }

    pub fn get_summary(&self) -> ExportSummary {
        self.summary
    }

    /// Returns the next bytes of the file, or `None` after its end.
    pub(crate) fn write_part(
        &mut self,
        federation: &Federation,
        logs: &mut Logs,
        store: &mut Store,
    ) -> Result<Option<Vec<u8>>, BundleError> {
        let (mut slices, mut limit) = (Vec::new(), PART_MESSAGE_COUNT);
        while limit > 0
            && let Some((id, mut sequences)) = self.remaining.pop_front()
        {
            let (Some(index), Some(range)) = (logs.find_or_load_log(store, id), sequences.get_first()) else {
                continue;
            };
            let messages = store.read_messages(id, range.clone(), limit);
            let mut end = messages.get(limit - 1).map_or(range.end, |last| last.id.sequence + 1);
            if let Some((segment, _)) = logs[index].coverage.list_segments(range.start..end).nth(PART_MESSAGE_COUNT) {
                end = segment.start;
            }
            let messages = &messages[..messages.partition_point(|message| message.id.sequence < end)];
            slices.push(self.build_slice(federation, &logs[index], range.start..end, messages));
            limit = if end < range.end { 0 } else { limit - messages.len().max(1) };
            self.examined_count += u64::from(end - range.start);
            sequences.remove(range.start..end);
            if !sequences.is_empty() {
                self.remaining.push_front((id, sequences));
            }
        }
        let record =
            if slices.is_empty() { self.positions.take().map(Record::End) } else { Some(Record::Slices(slices)) };
        let Some(record) = record else { return Ok(None) };
        self.sealer.write_record(&postcard::to_stdvec(&record).expect("the record is serializable"));
        self.summary.byte_count += self.sealer.output.len() as u64;
        if self.summary.byte_count > MAX_BUNDLE_BYTES {
            return Err(BundleError::Oversized);
        }
        Ok(Some(std::mem::take(&mut self.sealer.output)))
    }

    /// `stored` lists all stored messages in `window`.
    fn build_slice(
        &mut self,
        federation: &Federation,
        log: &Log,
        window: Range<u32>,
        stored: &[Arc<Message>],
    ) -> SliceRecord {
        // A recipient that has lost its disk needs all of its own messages.
        let is_returned = log.id.origin == self.recipient;
        let (selected, skipped): (Vec<_>, Vec<_>) =
            stored.iter().partition(|message| is_returned || self.rooms.matches(message));
        let examined = RangeSet::from_iter(stored.iter().map(|message| message.id.sequence));
        let missing = RangeSet::from(window.clone()).get_difference(&examined);
        let unavailable = missing.get_intersection(&log.get_unavailable());
        // Coverage proves nothing about a message that may be lost.
        let provable = missing.get_difference(&unavailable).get_difference(&log.get_gaps());
        let mut unknown = missing.get_difference(&unavailable);
        let mut filtered: Vec<(Vec<RoomId>, Vec<Range<u32>>)> = Vec::new();
        for (segment, rooms) in log.coverage.list_segments(window) {
            let sequences = provable.get_intersection(&segment.into());
            let mut common_rooms = self.rooms.clone();
            common_rooms.intersect_with(rooms);
            if sequences.is_empty() || !common_rooms.contains_server(self.recipient) {
                continue;
            }
            unknown.subtract(&sequences);
            let common_rooms = Vec::from_iter(common_rooms.iter());
            match filtered.iter_mut().find(|(rooms, _)| *rooms == common_rooms) {
                Some((_, ranges)) => ranges.extend(sequences.iter()),
                None => filtered.push((common_rooms, sequences.iter().collect())),
            }
        }
        self.summary.message_count += selected.len() as u64;
        self.summary.unknown_count += if is_returned { 0 } else { count_sequences(&unknown) };
        let encode_message =
            |message: &Arc<Message>| (message.id.sequence, encode_standalone_body(federation, message));
        SliceRecord {
            log: log.id,
            text_model: log.state.text_model,
            placement: log.extension.placement,
            messages: selected.into_iter().map(encode_message).collect(),
            examined: examined.iter().collect(),
            skipped_rooms: BTreeSet::from_iter(skipped.iter().map(|message| message.room)).into_iter().collect(),
            selected_rooms: self.rooms.iter().collect(),
            filtered,
            unavailable: unavailable.iter().collect(),
            expired_end: log.get_known_expired_end(),
        }
    }
}

fn count_sequences(sequences: &RangeSet) -> u64 {
    sequences.iter().map(|range| range.len() as u64).sum()
}
