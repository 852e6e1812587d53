//! The start of a frame's plaintext: the header and the segments of the control stream.

use smallvec::SmallVec;

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use crate::message::Payload;

pub const ACKNOWLEDGEMENT_BITS: u32 = 7;
/// A parity frame covers frames among this many directly before it.
pub const PARITY_SPAN: u64 = 12;
pub const SEGMENT_INDEX_BITS: u32 = 6;
/// Two segments of this length fit beside a typical header in a frame of 51 bytes, and one beside the longest header
/// in a frame of the smallest MTU.
pub const MAX_SEGMENT_BITS: usize = 136;
/// The most that a segment adds to its content.
pub const SEGMENT_HEADER_BITS: usize = 17;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FrameHeader {
    pub requests_acknowledgement: bool,
    /// How many of the frames directly before this one may still arrive after it.
    pub reorder_count: u32,
    /// The low bits of the first of the peer's frame numbers that is neither received nor declared lost.
    pub acknowledgement: u32,
    /// The declared losses, newest first. Each is the number of frames between it and the entry before it, or
    /// `acknowledgement`.
    pub loss_distances: SmallVec<[u32; 4]>,
    /// In a parity frame, bit `i` is set if the frame numbered `i + 1` lower is covered. Otherwise 0.
    pub parity_mask: u32,
    pub acknowledgement_delay: AcknowledgementDelay,
}

/// What delayed an acknowledgement at its sender. A frame that reports nothing has the default value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AcknowledgementDelay {
    /// The whole seconds for which it waited for the transmitter.
    pub seconds: u8,
    /// The newest acknowledged frame may also have waited in the receive queue of a shared modem, for an unknown time.
    pub has_receive_queue: bool,
}

impl FrameHeader {
    /// Returns the number of bits that the acknowledgement and the losses took.
    pub fn encode(&self, writer: &mut BitWriter) -> usize {
        let has_delay = self.acknowledgement_delay != AcknowledgementDelay::default();
        let is_extended = has_delay || self.parity_mask != 0;
        if writer.write_flag(self.requests_acknowledgement || is_extended) && writer.write_flag(is_extended) {
            writer.write_flag(self.requests_acknowledgement);
            writer.write_golomb(self.parity_mask, 3);
            if writer.write_flag(has_delay) {
                writer.write_golomb(self.acknowledgement_delay.seconds.into(), 2);
                writer.write_flag(self.acknowledgement_delay.has_receive_queue);
            }
        }
        writer.write_golomb(self.reorder_count, 0);
        let start = writer.get_bit_count();
        writer.write_bits(self.acknowledgement, ACKNOWLEDGEMENT_BITS);
        for &distance in &self.loss_distances {
            writer.write_flag(true);
            writer.write_golomb(distance, 0);
        }
        writer.write_flag(false);
        writer.get_bit_count() - start
    }

    pub fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let (mut requests_acknowledgement, mut parity_mask) = (reader.read_flag()?, 0);
        let mut acknowledgement_delay = AcknowledgementDelay::default();
        if requests_acknowledgement && reader.read_flag()? {
            requests_acknowledgement = reader.read_flag()?;
            parity_mask = check_below("parity_mask", reader.read_golomb(3)?, 1 << PARITY_SPAN)?;
            if reader.read_flag()? {
                let seconds = check_below("acknowledgement delay", reader.read_golomb(2)?, 1 << u8::BITS)? as u8;
                acknowledgement_delay = AcknowledgementDelay { seconds, has_receive_queue: reader.read_flag()? };
            }
        }
        let mut header = Self {
            requests_acknowledgement,
            parity_mask,
            acknowledgement_delay,
            reorder_count: reader.read_golomb(0)?,
            acknowledgement: reader.read_bits(ACKNOWLEDGEMENT_BITS)?,
            loss_distances: SmallVec::new(),
        };
        while reader.read_flag()? {
            header.loss_distances.push(reader.read_golomb(0)?);
        }
        Ok(header)
    }
}

/// A part of a batch of control records. Every segment but the last of its batch has [`MAX_SEGMENT_BITS`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// Only the low [`SEGMENT_INDEX_BITS`] are sent.
    pub index: u64,
    pub ends_batch: bool,
    pub content: Payload,
}

impl Segment {
    pub fn encode(&self, writer: &mut BitWriter) {
        writer.write_flag(true);
        writer.write_bits(self.index, SEGMENT_INDEX_BITS);
        if writer.write_flag(self.ends_batch) {
            writer.write_bounded(self.content.bit_count as u32 - 1, MAX_SEGMENT_BITS as u32);
        }
        writer.write_payload(&self.content);
    }

    /// Returns `None` at the zero bit that ends the list of segments.
    pub fn decode(reader: &mut BitReader) -> DecodeResult<Option<Self>> {
        if !reader.read_flag()? {
            return Ok(None);
        }
        let (index, ends_batch) = (reader.read_bits(SEGMENT_INDEX_BITS)?.into(), reader.read_flag()?);
        let bit_count =
            if ends_batch { reader.read_bounded(MAX_SEGMENT_BITS as u32)? as usize + 1 } else { MAX_SEGMENT_BITS };
        Ok(Some(Self { index, ends_batch, content: reader.read_payload(bit_count)? }))
    }
}

/// Returns the smallest number that is at least `minimum` and has the low `width` bits of `low_bits`.
pub fn expand_number(low_bits: u64, width: u32, minimum: u64) -> u64 {
    minimum + (low_bits.wrapping_sub(minimum) & ((1 << width) - 1))
}
