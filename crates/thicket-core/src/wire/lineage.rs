//! The payload of a [`MessageKind::Lineage`](crate::MessageKind::Lineage) message.

use std::ops::Range;

use super::bits::{BitReader, BitWriter, DecodeResult};
use super::descriptor::{LogDescriptor, read_scoped_audience, write_scoped_audience};
use super::fields::read_sequence;
use crate::audience::Audience;
use crate::message::{LogId, Message, Payload};

/// A statement by an origin about one of its earlier logs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LineageEntry {
    /// The first `end` messages of that log are shown before the messages that follow this record.
    /// Unless `is_final`, the entry only orders the logs, and a later record repeats it.
    Predecessor { incarnation: u32, descriptor: LogDescriptor, end: u32, is_final: bool },
    /// The origin found no copy of `sequences`, so nothing waits for them.
    Gap { incarnation: u32, descriptor: LogDescriptor, sequences: Range<u32> },
}

impl LineageEntry {
    /// Returns the incarnation and the descriptor of the log that the entry is about.
    pub fn get_log(&self) -> (u32, LogDescriptor) {
        let (Self::Predecessor { incarnation, descriptor, .. } | Self::Gap { incarnation, descriptor, .. }) = *self;
        (incarnation, descriptor)
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct LineageRecord {
    pub entries: Vec<LineageEntry>,
    /// Set if the first entry names the log that was last written on the origin's disk.
    pub continues_first_entry: bool,
    /// Set if there is only one further entry, and the logs after that one, up to the first entry's, have nothing but a header.
    pub spans_empty_logs: bool,
}

impl LineageRecord {
    /// Returns the entry of the log that was last written on the origin's disk, not counting the empty logs that the record spans.
    pub fn get_continued_entry(&self) -> Option<&LineageEntry> {
        self.entries.get(usize::from(self.spans_empty_logs)).filter(|_| self.continues_first_entry)
    }
}

/// Returns whether the lineage `record` names an earlier log that has messages.
pub fn names_written_log(record: &Message) -> bool {
    let has_messages = |entry: &LineageEntry| matches!(entry, LineageEntry::Predecessor { end: 1.., .. });
    decode_lineage(&record.payload).is_ok_and(|record| record.entries.iter().any(has_messages))
}

/// Returns whether the lineage `record` has a [`LineageEntry::Gap`].
pub fn declares_gap(record: &Message) -> bool {
    let is_gap = |entry: &LineageEntry| matches!(entry, LineageEntry::Gap { .. });
    decode_lineage(&record.payload).is_ok_and(|record| record.entries.iter().any(is_gap))
}

/// Returns the log that was written before that of `header`, on the same disk. It may pass over logs without messages.
pub fn get_continued_log(header: &Message) -> Option<LogId> {
    let record = decode_lineage(&header.payload).ok()?;
    Some(LogId { incarnation: record.get_continued_entry()?.get_log().0, ..header.id.log })
}

/// A log whose header names only the log that it continues, as after most restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Succession {
    pub incarnation: u32,
    /// The fields of the header's [`LineageEntry::Predecessor`].
    pub end: u32,
    pub is_final: bool,
    /// That of the new log. The record's type says whether it is scoped.
    pub audience: Audience,
}

impl Succession {
    /// Returns the payload of the header, given the `incarnation` and the `descriptor` of the predecessor.
    pub fn build_header(self, incarnation: u32, descriptor: LogDescriptor) -> Payload {
        let entry = LineageEntry::Predecessor { incarnation, descriptor, end: self.end, is_final: self.is_final };
        encode_lineage(&LineageRecord { entries: vec![entry], continues_first_entry: true, spans_empty_logs: false })
    }

    pub fn encode(self, writer: &mut BitWriter) {
        writer.write_bits(self.incarnation, 32);
        writer.write_golomb(self.end, 4);
        writer.write_flag(self.is_final);
        if self.audience.is_scoped() {
            write_scoped_audience(self.audience, writer);
        }
    }

    pub fn decode(is_scoped: bool, reader: &mut BitReader) -> DecodeResult<Self> {
        Ok(Self {
            incarnation: reader.read_bits(32)?,
            end: read_sequence(reader, 4, 0)?,
            is_final: reader.read_flag()?,
            audience: if is_scoped { read_scoped_audience(reader)? } else { Audience::ALL },
        })
    }
}

pub fn encode_lineage(record: &LineageRecord) -> Payload {
    let mut writer = BitWriter::default();
    for entry in &record.entries {
        let (incarnation, descriptor) = entry.get_log();
        writer.write_bits(incarnation, 32);
        descriptor.encode_stored(&mut writer);
        writer.write_flag(matches!(entry, LineageEntry::Gap { .. }));
        match entry {
            LineageEntry::Predecessor { end, is_final, .. } => {
                writer.write_golomb(*end, 4);
                writer.write_flag(*is_final);
            }
            LineageEntry::Gap { sequences, .. } => {
                writer.write_golomb(sequences.start, 4);
                writer.write_golomb(sequences.end - sequences.start, 0);
            }
        }
    }
    if record.continues_first_entry {
        writer.write_flag(true);
        if record.spans_empty_logs {
            writer.write_flag(true);
        }
    }
    writer.into_payload()
}

pub fn decode_lineage(payload: &Payload) -> DecodeResult<LineageRecord> {
    let (mut reader, mut entries) = (BitReader::new(payload), Vec::new());
    while reader.get_remaining_bits() > 2 {
        let (incarnation, descriptor) = (reader.read_bits(32)?, LogDescriptor::decode_stored(&mut reader)?);
        let (is_gap, sequence) = (reader.read_flag()?, read_sequence(&mut reader, 4, 0)?);
        entries.push(if is_gap {
            LineageEntry::Gap { incarnation, descriptor, sequences: sequence..read_sequence(&mut reader, 0, sequence)? }
        } else {
            LineageEntry::Predecessor { incarnation, descriptor, end: sequence, is_final: reader.read_flag()? }
        });
    }
    let continues_first_entry = reader.get_remaining_bits() > 0 && reader.read_flag()?;
    let spans_empty_logs =
        continues_first_entry && entries.len() == 2 && reader.get_remaining_bits() > 0 && reader.read_flag()?;
    Ok(LineageRecord { entries, continues_first_entry, spans_empty_logs })
}
