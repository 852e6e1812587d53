//! The start of a frame's plaintext: the header and the segments of the control stream.

use smallvec::SmallVec;

use super::bits::{BitReader, BitWriter, DecodeResult, check_below, get_golomb_length};
use crate::message::Payload;

pub const ACKNOWLEDGEMENT_BITS: u32 = 7;
/// A parity frame covers frames among this many directly before it.
pub const PARITY_SPAN: u64 = 12;
/// Arrival times are sent in these units, modulo the period.
pub const ARRIVAL_UNIT_S: f64 = 0.25;
pub const ARRIVAL_PERIOD_S: f64 = ARRIVAL_UNIT_S * (1 << ARRIVAL_BITS) as f64;
const ARRIVAL_BITS: u32 = 12;
pub const PADDING_BITS: u32 = 22;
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
    /// The declared losses, newest first.
    pub loss_runs: SmallVec<[LossRun; 4]>,
    /// In a parity frame, bit `i` is set if the frame numbered `i + 1` lower is covered. Otherwise 0.
    pub parity_mask: u32,
    pub report: TimingReport,
    /// Whether the header has [`PADDING_BITS`] that carry nothing.
    pub is_padded: bool,
    /// Whether control records are held up at the sender, so that the frame does not show that the receiver has them all.
    pub has_delayed_records: bool,
}

/// Consecutive lost frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LossRun {
    /// The number of frames between this run and the newer one, or `acknowledgement`.
    pub distance: u32,
    /// At least 1.
    pub length: u32,
}

impl LossRun {
    /// Returns the two numbers that code each of `runs`. Only the first run can have a distance of 0.
    fn list_codes(runs: &[Self]) -> impl Iterator<Item = [u32; 2]> {
        runs.iter().enumerate().map(|(index, run)| [run.distance - u32::from(index > 0), run.length - 1])
    }

    pub fn count_bits(runs: &[Self]) -> usize {
        runs.len() + Self::list_codes(runs).flatten().map(|code| get_golomb_length(code, 0)).sum::<usize>()
    }
}

/// When the newest acknowledged frame arrived. A frame that reports nothing has the default value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimingReport {
    /// The whole seconds from that arrival until this frame is transmitted.
    pub delay_s: u8,
    /// That frame may also have waited in the receive queue of a shared modem, for an unknown time.
    pub has_receive_queue: bool,
    /// The sender's monotonic clock at the arrival, in [`ARRIVAL_UNIT_S`]. Only the low bits are sent.
    pub arrival_time: Option<u16>,
}

impl FrameHeader {
    /// Returns the number of bits that the acknowledgement and the losses took.
    pub fn encode(&self, writer: &mut BitWriter) -> usize {
        let has_rare_flag = self.is_padded || self.has_delayed_records;
        let has_report = has_rare_flag || self.report != TimingReport::default();
        let is_extended = has_report || self.parity_mask != 0;
        if writer.write_flag(self.requests_acknowledgement || is_extended) && writer.write_flag(is_extended) {
            writer.write_flag(self.requests_acknowledgement);
            writer.write_golomb(self.parity_mask, 3);
            if writer.write_flag(has_report) {
                writer.write_golomb(self.report.delay_s.into(), 1);
                writer.write_flag(self.report.has_receive_queue);
                writer.write_flag(self.report.arrival_time.is_some());
                self.report.arrival_time.iter().for_each(|&time| writer.write_bits(time, ARRIVAL_BITS));
                if writer.write_flag(has_rare_flag) {
                    writer.write_flag(self.has_delayed_records);
                    if writer.write_flag(self.is_padded) {
                        writer.write_bits(0u8, PADDING_BITS);
                    }
                }
            }
        }
        writer.write_golomb(self.reorder_count, 0);
        let start = writer.get_bit_count();
        writer.write_bits(self.acknowledgement, ACKNOWLEDGEMENT_BITS);
        for codes in LossRun::list_codes(&self.loss_runs) {
            writer.write_flag(true);
            codes.into_iter().for_each(|code| writer.write_golomb(code, 0));
        }
        writer.write_flag(false);
        writer.get_bit_count() - start
    }

    pub fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let mut header = Self { requests_acknowledgement: reader.read_flag()?, ..Self::default() };
        if header.requests_acknowledgement && reader.read_flag()? {
            header.requests_acknowledgement = reader.read_flag()?;
            header.parity_mask = check_below("parity_mask", reader.read_golomb(3)?, 1 << PARITY_SPAN)?;
            if reader.read_flag()? {
                header.report = TimingReport {
                    delay_s: check_below("acknowledgement delay", reader.read_golomb(1)?, 1 << u8::BITS)? as u8,
                    has_receive_queue: reader.read_flag()?,
                    arrival_time: if reader.read_flag()? { Some(reader.read_bits(ARRIVAL_BITS)? as u16) } else { None },
                };
                if reader.read_flag()? {
                    (header.has_delayed_records, header.is_padded) = (reader.read_flag()?, reader.read_flag()?);
                }
                reader.read_bits(if header.is_padded { PADDING_BITS } else { 0 })?;
            }
        }
        header.reorder_count = reader.read_golomb(0)?;
        header.acknowledgement = reader.read_bits(ACKNOWLEDGEMENT_BITS)?;
        while reader.read_flag()? {
            let distance = reader.read_golomb(0)?.saturating_add(u32::from(!header.loss_runs.is_empty()));
            header.loss_runs.push(LossRun { distance, length: reader.read_golomb(0)?.saturating_add(1) });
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::spending::{Spending, SpendingKind, SpendingRecord};

    fn format_bits(writer: &BitWriter) -> String {
        let mut reader = BitReader::new(writer.as_payload());
        std::iter::from_fn(|| reader.read_flag().ok()).map(|bit| if bit { '1' } else { '0' }).collect()
    }

    #[test]
    fn headers_match_specified_bits() {
        let plain = FrameHeader { acknowledgement: 5, ..FrameHeader::default() };
        let loss_runs = [LossRun { distance: 0, length: 3 }, LossRun { distance: 2, length: 1 }].into_iter().collect();
        let report = TimingReport { delay_s: 3, has_receive_queue: false, arrival_time: Some(0xabc) };
        for (header, expected) in [
            (plain.clone(), "0 1 0000101 0"),
            (
                FrameHeader { requests_acknowledgement: true, reorder_count: 2, loss_runs, ..plain.clone() },
                "10 011 0000101 1 1 011 1 010 1 0",
            ),
            (FrameHeader { parity_mask: 3, ..plain.clone() }, "11 0 1011 0 1 0000101 0"),
            (FrameHeader { report, ..plain.clone() }, "11 0 1000 1 0101 0 1 101010111100 0 1 0000101 0"),
            (FrameHeader { has_delayed_records: true, ..plain.clone() }, "11 0 1000 1 10 0 0 1 1 0 1 0000101 0"),
            (FrameHeader { is_padded: true, ..plain }, "11 0 1000 1 10 0 0 1 0 1 0000000000000000000000 1 0000101 0"),
        ] {
            let mut writer = BitWriter::default();
            header.encode(&mut writer);
            assert_eq!(format_bits(&writer), expected.replace(' ', ""));
            assert_eq!(FrameHeader::decode(&mut BitReader::new(writer.as_payload())).unwrap(), header);
        }
    }

    #[test]
    fn spending_record_matches_specified_bits() {
        let (spending, mut writer) = (Spending { total_units: 300, window_units: 7 }, BitWriter::default());
        let record = SpendingRecord { is_modem: true, spending, kind: SpendingKind::Recorded { age_s: 9 } };
        record.encode(&mut writer);
        assert_eq!(format_bits(&writer), "1 01000101100 100000111 1001001 1".replace(' ', ""));
        assert_eq!(SpendingRecord::decode(&mut BitReader::new(writer.as_payload())).unwrap(), record);
    }
}
