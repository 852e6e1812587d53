//! Decrypts, decodes and validates a bundle. It needs no node, so it can run on another thread.

use std::fmt::Display;
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use super::BundleError;
use super::record::{Position, Record, SliceRecord};
use super::seal::Opener;
use crate::config::Config;
use crate::message::{LogId, Message, MessageId, MessageKind, RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::room_set::RoomSet;
use crate::wire::body::decode_standalone_body;
use crate::wire::descriptor::LogDescriptor;

/// What a server needs to read the bundles for it.
#[derive(Clone)]
pub struct BundleKeys(pub(crate) Arc<Config>);

/// An authenticated and valid part of a bundle, for [`Node::import_bundle_part`](crate::Node::import_bundle_part).
pub struct BundlePart {
    pub(crate) exporter: ServerId,
    pub(crate) content: PartContent,
}

pub(crate) enum PartContent {
    Slices(Vec<Slice>),
    End(Vec<Position>),
}

/// A decoded [`SliceRecord`].
pub(crate) struct Slice {
    pub log: LogId,
    pub descriptor: LogDescriptor,
    pub messages: Vec<Arc<Message>>,
    examined: RangeSet,
    skipped_rooms: Vec<RoomId>,
    selected_rooms: RoomSet,
    filtered: Vec<(Arc<RoomSet>, RangeSet)>,
    pub unavailable: RangeSet,
    pub expired_end: u32,
}

impl Slice {
    /// Returns what is covered once `messages` are stored. `own_rooms` may have rooms that the exporter did not know the importer to
    /// be in. The examined numbers are covered for those too, unless the exporter has skipped one of their messages.
    pub fn list_coverage(&self, own_rooms: &RoomSet) -> impl Iterator<Item = (Arc<RoomSet>, RangeSet)> {
        let mut rooms = self.selected_rooms.clone();
        for room in own_rooms.iter_difference(&self.selected_rooms) {
            let is_skipped = |skipped: &RoomId| *skipped == room || skipped.get_urgent_alias() == Some(room);
            if !self.skipped_rooms.iter().any(is_skipped) {
                rooms.insert(room);
            }
        }
        std::iter::once((Arc::new(rooms), self.examined.clone())).chain(self.filtered.iter().cloned())
    }
}

fn describe_invalid_record(cause: impl Display) -> BundleError {
    BundleError::InvalidRecord(cause.to_string())
}

fn decode_ranges(ranges: &[Range<u32>]) -> Result<RangeSet, BundleError> {
    let is_ascending = ranges.is_sorted_by(|earlier, later| earlier.end <= later.start);
    match ranges.iter().find(|range| !is_ascending || range.is_empty() || range.end == OPEN_END) {
        Some(range) => Err(describe_invalid_record(format_args!("range {range:?} is empty, open or out of order"))),
        None => Ok(RangeSet::from_ranges(ranges)),
    }
}

fn decode_rooms(config: &Config, listed_rooms: &[RoomId]) -> Result<RoomSet, BundleError> {
    let mut rooms = RoomSet::default();
    rooms.insert_server(config.server);
    for &room in listed_rooms {
        if room.get_configured_index().is_some_and(|index| index >= config.federation.get_rooms().len()) {
            return Err(describe_invalid_record(format_args!("room {} is not in the roster", room.0)));
        }
        rooms.insert(room);
    }
    Ok(rooms)
}

fn decode_slice(config: &Config, record: SliceRecord) -> Result<Slice, BundleError> {
    let SliceRecord { log, text_model, placement, skipped_rooms, expired_end, .. } = record;
    let examined = decode_ranges(&record.examined)?;
    if !placement.is_valid() {
        return Err(describe_invalid_record(format_args!("{log:?} has {placement:?}")));
    }
    let decode_message = |(sequence, body): (u32, Vec<u8>)| {
        let id = MessageId { log, sequence };
        let message = decode_standalone_body(&config.federation, id, text_model, body)
            .map_err(|error| describe_invalid_record(format_args!("message {id}: {error}")))?;
        if !examined.contains(sequence) || sequence == 0 && message.kind != MessageKind::Lineage {
            return Err(describe_invalid_record(format_args!("message {id} has an invalid sequence number")));
        }
        Ok(Arc::new(message))
    };
    let decode_filtered =
        |(rooms, ranges): &(Vec<_>, Vec<_>)| Ok((Arc::new(decode_rooms(config, rooms)?), decode_ranges(ranges)?));
    Ok(Slice {
        log,
        descriptor: LogDescriptor { text_model, placement },
        messages: record.messages.into_iter().map(decode_message).collect::<Result<_, _>>()?,
        examined,
        skipped_rooms,
        selected_rooms: decode_rooms(config, &record.selected_rooms)?,
        filtered: record.filtered.iter().map(decode_filtered).collect::<Result<_, BundleError>>()?,
        unavailable: decode_ranges(&record.unavailable)?,
        expired_end,
    })
}

pub struct BundleReader<R> {
    config: Arc<Config>,
    opener: Opener<R>,
    exporter: ServerId,
    is_finished: bool,
}

impl<R: Read> BundleReader<R> {
    pub fn open(BundleKeys(config): BundleKeys, input: R) -> Result<Self, BundleError> {
        let (opener, exporter) = Opener::open(&config, input)?;
        Ok(Self { config, opener, exporter, is_finished: false })
    }

    pub fn get_exporter(&self) -> ServerId {
        self.exporter
    }

    /// Returns the number of bytes read.
    pub fn get_offset(&self) -> u64 {
        self.opener.get_offset()
    }

    /// Returns `None` after the last part, which is returned only if the file ends there.
    pub fn read_part(&mut self) -> Result<Option<BundlePart>, BundleError> {
        if self.is_finished {
            return Ok(None);
        }
        let content = match postcard::from_bytes(&self.opener.read_record()?).map_err(describe_invalid_record)? {
            Record::Slices(records) => PartContent::Slices(
                records.into_iter().map(|record| decode_slice(&self.config, record)).collect::<Result<_, _>>()?,
            ),
            Record::End(positions) => {
                self.opener.check_end()?;
                self.is_finished = true;
                PartContent::End(positions)
            }
        };
        Ok(Some(BundlePart { exporter: self.exporter, content }))
    }
}
