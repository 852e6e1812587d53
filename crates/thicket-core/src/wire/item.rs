//! The data section of a frame: a context, then items. The indexes in it are resolved by `replication`.

use super::bits::{BitReader, BitSink, BitSource, BitWriter, DecodeError, DecodeResult, Reader, Writer, check_below};
use super::body::{Body, EarlierMessages, MAX_BODY_BYTES};
use super::destination::Destination;
use super::field_model::Field;
use super::fields::read_sequence;
use super::lazy::{Announcements, MAX_LACKING_COUNT, PULL_INDEX_BITS};
use super::window_code::{Window, WindowCode, WindowTable};

/// The windows of a [`StartCode`]. They reach back, because an urgent message overtakes those before it.
pub const START_WINDOWS: WindowTable = WindowTable(&[
    Window::Near { width: 0, lead: 0 },
    Window::Near { width: 5, lead: 14 },
    Window::Near { width: 2, lead: 3 },
    Window::Near { width: 7, lead: 45 },
    Window::Absolute { order: 5 },
]);
pub const NEAR_MINUTE_BITS: u32 = 2;
/// The unary code, in place of a context, of a frame that has hints but no data section.
pub const NO_DATA_CODE: u32 = 3;
/// A live message or a filtered range describes at most this many of its skipped numbers, the last ones.
pub const MAX_DESCRIBED_COUNT: u32 = 12;

/// The unary codes of the types of [`Item`].
mod item_type {
    pub const LIVE_MESSAGE: u32 = 0;
    pub const CATCH_UP_MESSAGE: u32 = 1;
    pub const FILTERED_RANGE: u32 = 2;
    pub const FRAGMENT: u32 = 3;
    pub const ANNOUNCEMENTS: u32 = 4;
    pub const PULLED: u32 = 5;
    pub const COUNT: usize = 6;
}

/// The sender's count of the receiver's streams, its wall clock and the epoch of its field model, relative to the previous frame
/// that had data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContextCode {
    Unchanged,
    /// `minute` has the low [`NEAR_MINUTE_BITS`] of a minute that is not before the previous one.
    NearMinute {
        minute: u32,
        is_odd_epoch: bool,
    },
    Absolute {
        stream_count: u32,
        minute: u32,
        is_odd_epoch: bool,
    },
}

impl ContextCode {
    pub fn encode(self, writer: &mut BitWriter) {
        match self {
            Self::Unchanged => writer.write_unary(0),
            Self::NearMinute { minute, is_odd_epoch } => {
                writer.write_unary(1);
                writer.write_bits(minute, NEAR_MINUTE_BITS);
                writer.write_flag(is_odd_epoch);
            }
            Self::Absolute { stream_count, minute, is_odd_epoch } => {
                writer.write_unary(2);
                writer.write_golomb(stream_count, 6);
                writer.write_golomb(minute, 25);
                writer.write_flag(is_odd_epoch);
            }
        }
    }

    /// Returns `None` at [`NO_DATA_CODE`] and at the frame's zero padding.
    pub fn decode(reader: &mut BitReader) -> DecodeResult<Option<Self>> {
        let code = match reader.read_unary(8) {
            Ok(NO_DATA_CODE) | Err(DecodeError::Truncated(_)) => return Ok(None),
            code => check_below("context type", code?, NO_DATA_CODE as usize)?,
        };
        Ok(Some(match code {
            0 => Self::Unchanged,
            1 => Self::NearMinute { minute: reader.read_bits(NEAR_MINUTE_BITS)?, is_odd_epoch: reader.read_flag()? },
            _ => Self::Absolute {
                stream_count: reader.read_golomb(6)?,
                minute: reader.read_golomb(25)?,
                is_odd_epoch: reader.read_flag()?,
            },
        }))
    }
}

/// The first sequence number that an item answers, relative to the highest end of the stream's earlier items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartCode {
    /// In [`START_WINDOWS`], with that end as the reference.
    Window(WindowCode),
    /// The end of the previous item of the frame, which is a catch-up message of the same stream, as this item is.
    Continued,
}

/// What an item's code takes from the earlier items of its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemContext {
    pub stream_count: u32,
    /// That of the last message, or else the frame's. The messages of a queue have about the same age.
    pub minute: u32,
    /// The stream of the previous item, if it is a catch-up message that [`StartCode::Continued`] can continue.
    pub run_stream: Option<u32>,
    pub earlier: EarlierMessages,
}

impl ItemContext {
    /// Returns the context of a frame's first item.
    pub fn new(stream_count: u32, minute: u32) -> Self {
        Self { stream_count, minute, run_stream: None, earlier: EarlierMessages::default() }
    }

    pub fn record_item(&mut self, item: &Item) {
        self.run_stream = None;
        if let Some(Body { envelope: Some(envelope), .. }) = item.get_body() {
            if let Item::Message { stream, is_live: false, .. } = item {
                self.run_stream = Some(*stream);
            }
            self.minute = envelope.sent_minute;
            self.earlier.record_message(envelope);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// The message at `start + skipped_count`. The receiver needs none of the skipped ones. `destinations` is empty, or in
    /// a live message describes them, up to [`MAX_DESCRIBED_COUNT`].
    Message {
        stream: u32,
        start: StartCode,
        skipped_count: u32,
        destinations: Vec<Destination>,
        is_live: bool,
        body: Body,
    },
    /// The receiver needs no message from `start` to `start + skipped_count`, inclusive.
    FilteredRange {
        stream: u32,
        start: StartCode,
        skipped_count: u32,
        destinations: Vec<Destination>,
    },
    /// A part of a [`Body`] that is coded with `base_minute` 0 and without the session's indexes.
    Fragment {
        stream: u32,
        sequence: u32,
        is_live: bool,
        total_length: u32,
        offset: u32,
        bytes: Vec<u8>,
    },
    Announcements(Announcements),
    /// Answers the pull whose number has the low bits `index`: with the destinations of the numbers directly before its
    /// message, and with that message unless it declines.
    Pulled {
        index: u32,
        destinations: Vec<Destination>,
        body: Option<Body>,
    },
}

impl Item {
    pub fn get_body(&self) -> Option<&Body> {
        match self {
            Self::Message { body, .. } | Self::Pulled { body: Some(body), .. } => Some(body),
            _ => None,
        }
    }

    pub(super) fn get_body_mut(&mut self) -> Option<&mut Body> {
        match self {
            Self::Message { body, .. } | Self::Pulled { body: Some(body), .. } => Some(body),
            _ => None,
        }
    }

    /// Writes all but the payload of a message.
    pub(super) fn write_fields(&self, context: ItemContext, writer: &mut Writer<impl BitSink>) {
        writer.begin_field(Field::ItemType { follows_catch_up: context.run_stream.is_some() });
        writer.write_unary(match self {
            Self::Message { is_live: true, .. } => item_type::LIVE_MESSAGE,
            Self::Message { is_live: false, .. } => item_type::CATCH_UP_MESSAGE,
            Self::FilteredRange { .. } => item_type::FILTERED_RANGE,
            Self::Fragment { .. } => item_type::FRAGMENT,
            Self::Announcements(_) => item_type::ANNOUNCEMENTS,
            Self::Pulled { .. } => item_type::PULLED,
        });
        if let (Self::Message { start, skipped_count, is_live: false, body, .. }, Some(_)) = (self, context.run_stream)
            && writer.begin_field(Field::RunFlag).write_flag(*start == StartCode::Continued)
        {
            write_range(*start, *skipped_count, Field::SkippedCount, writer);
            return body.write_fields(context.minute, context.earlier, writer);
        }
        if let Self::Message { stream, .. } | Self::FilteredRange { stream, .. } | Self::Fragment { stream, .. } = self
        {
            writer.begin_field(Field::Stream).write_bounded(*stream, context.stream_count);
        }
        match self {
            Self::Message { start, skipped_count, destinations, is_live, body, .. } => {
                write_range(*start, *skipped_count, Field::SkippedCount, writer);
                if *is_live && *skipped_count > 0 {
                    write_skipped_destinations(destinations, writer);
                }
                body.write_fields(context.minute, context.earlier, writer)
            }
            Self::FilteredRange { start, skipped_count, destinations, .. } => {
                write_range(*start, *skipped_count, Field::RangeLength, writer);
                write_skipped_destinations(destinations, writer);
            }
            Self::Announcements(announcements) => announcements.encode(writer),
            Self::Pulled { index, destinations, body } => {
                writer.begin_field(Field::Unmodelled).write_bits(*index, PULL_INDEX_BITS);
                writer.begin_field(Field::PullOutcome).write_flag(body.is_some());
                writer.write_golomb(destinations.len() as u32, 0);
                destinations.iter().for_each(|destination| destination.encode(false, writer));
                body.iter().for_each(|body| body.write_fields(context.minute, context.earlier, writer));
            }
            Self::Fragment { sequence, is_live, total_length, offset, bytes, .. } => {
                writer.begin_field(Field::Unmodelled).write_golomb(*sequence, 6);
                writer.write_flag(*is_live);
                writer.write_golomb(*total_length, 6);
                writer.write_bounded(*offset, *total_length);
                writer.write_bounded(bytes.len() as u32 - 1, total_length - offset);
                writer.write_payload(&bytes.clone().into());
            }
        }
    }

    /// Leaves the payload of a message empty.
    pub(super) fn read_fields(reader: &mut Reader<impl BitSource>, context: ItemContext) -> DecodeResult<Self> {
        reader.begin_field(Field::ItemType { follows_catch_up: context.run_stream.is_some() });
        let type_code = reader.read_unary(item_type::COUNT)?;
        if let (item_type::CATCH_UP_MESSAGE, Some(stream)) = (type_code, context.run_stream)
            && reader.begin_field(Field::RunFlag).read_flag()?
        {
            let skipped_count = reader.begin_field(Field::SkippedCount).read_golomb(0)?;
            let body = Body::read_fields(reader, context.minute, context.earlier)?;
            let (start, destinations) = (StartCode::Continued, Vec::new());
            return Ok(Self::Message { stream, start, skipped_count, destinations, is_live: false, body });
        }
        if type_code == item_type::ANNOUNCEMENTS {
            return Announcements::decode(reader).map(Self::Announcements);
        }
        if type_code == item_type::PULLED {
            let index = reader.begin_field(Field::Unmodelled).read_bits(PULL_INDEX_BITS)?;
            let has_body = reader.begin_field(Field::PullOutcome).read_flag()?;
            let count = check_below("destination count", reader.read_golomb(0)?, MAX_LACKING_COUNT as usize + 1)?;
            let destinations = read_destinations(reader, count)?;
            let body = has_body.then(|| Body::read_fields(reader, context.minute, context.earlier)).transpose()?;
            return Ok(Self::Pulled { index, destinations, body });
        }
        let stream = reader.begin_field(Field::Stream).read_bounded(context.stream_count)?;
        if type_code == item_type::FRAGMENT {
            reader.begin_field(Field::Unmodelled);
            let (sequence, is_live) = (read_sequence(reader, 6, 0)?, reader.read_flag()?);
            let total_length = check_below("total_length", reader.read_golomb(6)?, MAX_BODY_BYTES + 1)?;
            let offset = reader.read_bounded(total_length)?;
            let length = reader.read_bounded(total_length - offset)? as usize + 1;
            let bytes = reader.read_payload(length * 8)?.bytes;
            return Ok(Self::Fragment { stream, sequence, is_live, total_length, offset, bytes });
        }
        let start = StartCode::Window(START_WINDOWS.read_code(reader.begin_field(Field::Start))?);
        if type_code == item_type::FILTERED_RANGE {
            let skipped_count = reader.begin_field(Field::RangeLength).read_golomb(0)?;
            let destinations = read_skipped_destinations(reader, skipped_count.saturating_add(1))?;
            return Ok(Self::FilteredRange { stream, start, skipped_count, destinations });
        }
        let skipped_count = reader.begin_field(Field::SkippedCount).read_golomb(0)?;
        let is_live = type_code == item_type::LIVE_MESSAGE;
        let destinations = read_skipped_destinations(reader, if is_live { skipped_count } else { 0 })?;
        let body = Body::read_fields(reader, context.minute, context.earlier)?;
        Ok(Self::Message { stream, start, skipped_count, destinations, is_live, body })
    }
}

fn write_range(start: StartCode, skipped_count: u32, count_field: Field, writer: &mut Writer<impl BitSink>) {
    if let StartCode::Window(code) = start {
        START_WINDOWS.write_code(code, writer.begin_field(Field::Start));
    }
    writer.begin_field(count_field).write_golomb(skipped_count, 0);
}

fn write_skipped_destinations(destinations: &[Destination], writer: &mut Writer<impl BitSink>) {
    writer.begin_field(Field::DestinationFlag).write_flag(!destinations.is_empty());
    destinations.iter().for_each(|destination| destination.encode(false, writer));
}

fn read_skipped_destinations(reader: &mut Reader<impl BitSource>, count: u32) -> DecodeResult<Vec<Destination>> {
    let is_described = count > 0 && reader.begin_field(Field::DestinationFlag).read_flag()?;
    read_destinations(reader, if is_described { count.min(MAX_DESCRIBED_COUNT) } else { 0 })
}

fn read_destinations(reader: &mut Reader<impl BitSource>, count: u32) -> DecodeResult<Vec<Destination>> {
    (0..count).map(|_| Destination::decode(reader, false)).collect()
}
