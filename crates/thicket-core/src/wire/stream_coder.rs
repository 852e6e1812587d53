//! Codes each item of a stream on a net arithmetically, with a model of the items before it.

use super::bits::{BitReader, BitWriter, DecodeError, DecodeResult, Reader, Writer};
use super::field_model::{FieldModel, Observation};
use super::modelled_bits::{ModelCursor, ModelledSink, ModelledSource};
use super::net_frame::SYMBOL_BITS;
use super::net_item::NetItem;
use super::range_coder::{RangeDecoder, RangeEncoder};

/// The model is updated after an item once this many fields have been coded since the last update.
const UPDATE_FIELD_COUNT: usize = 128;

#[derive(Default)]
pub struct StreamCoder {
    model: FieldModel,
    observations: Vec<Observation>,
}

impl StreamCoder {
    /// `log_count` is the number of named logs, and `position` the number of bits of the stream before `output`'s first.
    pub fn encode_item(&mut self, item: &NetItem, log_count: u32, position: u64, output: &mut BitWriter) {
        let mut writer =
            Writer(ModelledSink { encoder: RangeEncoder::new(), cursor: ModelCursor::new(Some(&self.model)) });
        item.encode(log_count, &mut writer);
        let ModelledSink { encoder, cursor: ModelCursor { observations, .. } } = writer.0;
        output.write_payload(encoder.into_output().as_payload());
        if item.ends_symbol() {
            let end = position + output.get_bit_count() as u64;
            output.write_bits(0u8, (end.next_multiple_of(SYMBOL_BITS as u64) - end) as u32);
        }
        self.record_item(item, observations);
    }

    /// `input` ends at the end of a symbol. Returns `None`, and consumes nothing, if the rest of the item has not arrived.
    pub fn decode_item(&mut self, input: &mut BitReader, log_count: u32) -> DecodeResult<Option<NetItem>> {
        let cursor = ModelCursor::new(Some(&self.model));
        let mut reader = Reader(ModelledSource { decoder: RangeDecoder::new(input.clone())?, cursor });
        let result = NetItem::decode(&mut reader, log_count);
        let ModelledSource { decoder, cursor: ModelCursor { observations, .. } } = reader.0;
        let item = match result.and_then(|item| decoder.check_end().map(|()| item)) {
            Ok(item) => item,
            Err(DecodeError::Truncated(_)) => return Ok(None),
            // The missing bits may have decided the last fields.
            Err(_) if decoder.is_input_exhausted() => return Ok(None),
            Err(error) => return Err(error),
        };
        input.read_payload(decoder.get_end_position())?;
        if item.ends_symbol() {
            input.read_bits((input.get_remaining_bits() % SYMBOL_BITS) as u32)?;
        }
        self.record_item(&item, observations);
        Ok(Some(item))
    }

    fn record_item(&mut self, item: &NetItem, observations: Vec<Observation>) {
        self.observations.extend(observations);
        if *item == NetItem::Reset {
            *self = Self::default();
        } else if self.observations.len() >= UPDATE_FIELD_COUNT {
            self.model.add_observations(self.observations.drain(..).map(|observation| (observation, 1)));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn decodes_each_item_as_soon_as_its_last_bit_has_arrived_and_not_before(
            items in prop::collection::vec(
                prop_oneof![
                    200 => (0..3u32).prop_map(NetItem::Tick),
                    10 => any::<u32>().prop_map(NetItem::Audience),
                ],
                0..300,
            ),
        ) {
            let (mut sender, mut receiver) = (StreamCoder::default(), StreamCoder::default());
            for item in items {
                let mut code = BitWriter::default();
                sender.encode_item(&item, 0, 0, &mut code);
                for bit_count in 0..=code.get_bit_count() {
                    let prefix = BitReader::new(code.as_payload()).read_payload(bit_count).unwrap();
                    let expected = (bit_count == code.get_bit_count()).then(|| item.clone());
                    prop_assert_eq!(receiver.decode_item(&mut BitReader::new(&prefix), 0), Ok(expected));
                }
            }
        }
    }
}
