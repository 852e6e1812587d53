//! Passes the prefix codes of fields through the arithmetic coder, with the probabilities of a [`FieldModel`].

use super::bits::{BitSink, BitSource, DecodeResult};
use super::field_model::{Field, FieldModel, Observation, ROOT_NODE};
use super::range_coder::{RangeDecoder, RangeEncoder};
use crate::message::Payload;

/// Follows the bits of each field through its tree of counts.
pub(super) struct ModelCursor<'a> {
    /// `None` stands for the empty model.
    model: Option<&'a FieldModel>,
    counts: &'a [[u8; 2]],
    /// The last one is that of the current field.
    pub(super) observations: Vec<Observation>,
}

impl<'a> ModelCursor<'a> {
    pub(super) fn new(model: Option<&'a FieldModel>) -> Self {
        Self { model, counts: &[], observations: Vec::with_capacity(32) }
    }

    fn begin_field(&mut self, field: Field) {
        self.counts = self.model.map_or(&[], |model| model.get_counts(field));
        self.observations.push((field, ROOT_NODE));
    }

    fn get_zero_probability(&self) -> u32 {
        let &(field, node) = self.observations.last().expect("every item starts with a field");
        field.compute_zero_probability(self.counts, node)
    }

    fn record_bit(&mut self, bit: bool) {
        if let Some((_, node)) = self.observations.last_mut().filter(|(field, node)| field.is_modelled(*node)) {
            *node = *node << 1 | u16::from(bit);
        }
    }
}

pub struct ModelledSink<'a> {
    pub(super) encoder: RangeEncoder,
    pub(super) cursor: ModelCursor<'a>,
}

impl BitSink for ModelledSink<'_> {
    fn get_bit_count(&self) -> usize {
        self.encoder.get_position()
    }

    fn begin_field(&mut self, field: Field) {
        self.cursor.begin_field(field);
    }

    fn write_bits(&mut self, value: u64, width: u32) {
        for bit in (0..width).rev().map(|index| value >> index & 1 == 1) {
            self.encoder.encode_bit(bit, self.cursor.get_zero_probability());
            self.cursor.record_bit(bit);
        }
    }

    fn write_payload(&mut self, payload: &Payload) {
        for (&byte, start) in payload.bytes.iter().zip((0..payload.bit_count).step_by(8)) {
            let width = (payload.bit_count - start).min(8) as u32;
            self.encoder.encode_uniform(u32::from(byte) >> (8 - width), width);
        }
    }
}

pub struct ModelledSource<'a> {
    pub(super) decoder: RangeDecoder<'a>,
    pub(super) cursor: ModelCursor<'a>,
}

impl BitSource for ModelledSource<'_> {
    fn begin_field(&mut self, field: Field) {
        self.cursor.begin_field(field);
    }

    fn read_bits(&mut self, width: u32) -> DecodeResult<u32> {
        (0..width).try_fold(0, |value, _| {
            let bit = self.decoder.decode_bit(self.cursor.get_zero_probability())?;
            self.cursor.record_bit(bit);
            Ok(value << 1 | u32::from(bit))
        })
    }

    fn read_payload(&mut self, bit_count: usize) -> DecodeResult<Payload> {
        let mut bytes = Vec::with_capacity(bit_count.div_ceil(8));
        for start in (0..bit_count).step_by(8) {
            let width = (bit_count - start).min(8) as u32;
            bytes.push((self.decoder.decode_uniform(width)? << (8 - width)) as u8);
        }
        Ok(Payload { bytes, bit_count })
    }
}
