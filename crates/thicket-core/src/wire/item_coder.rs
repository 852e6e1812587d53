//! Codes the items of one frame arithmetically, with the probabilities of a [`FieldModel`].

use super::bits::{BitReader, BitWriter, DecodeResult, Reader, Writer, check_below};
use super::field_model::{Field, FieldModel, Observation};
use super::item::{Item, ItemContext};
use super::modelled_bits::{ModelCursor, ModelledSink, ModelledSource};
use super::range_coder::{RangeDecoder, RangeEncoder};

/// The probability, in 256ths, that the items start with a zero, which says that they are coded with an empty model.
const EMPTY_MODEL_PROBABILITY: u32 = 4;
/// A probable item takes far less than a bit, so the length of a frame does not bound the work of reading it.
const MAX_ITEM_COUNT: usize = 1024;
/// A longer section is more likely to end, so each multiple of this length selects other counts for the [`Continuation`].
const LENGTH_CLASS_BITS: usize = 192;
const MAX_LENGTH_CLASS: usize = 9;

fn get_continuation_field(position: usize) -> Field {
    Field::Continuation { length_class: (position / LENGTH_CLASS_BITS).min(MAX_LENGTH_CLASS) as u8 }
}

/// What follows an item. Its unary code precedes the payload of a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Continuation {
    Item,
    /// The payload needs no length then. It follows the arithmetic code, and a one ends it.
    Padding,
    Hints,
}

/// The code of a frame's items.
#[derive(Default)]
pub struct EncodedItems {
    pub code: BitWriter,
    /// What the decoder observes in `code`.
    pub observations: Vec<Observation>,
}

/// By how much an item has lengthened the code, apart from the bits that end it.
pub struct AddedBits {
    /// Its payload, and the length of the previous item's payload.
    pub text: usize,
    pub header: usize,
}

/// One or more items, coded up to the [`Continuation`] of the last.
pub struct ItemEncoder {
    /// The context of the next item.
    pub context: ItemContext,
    encoder: RangeEncoder,
    observations: Vec<Observation>,
    uses_model: bool,
    last_item: Option<Item>,
    item_count: usize,
}

impl ItemEncoder {
    pub fn new(context: ItemContext) -> Self {
        Self {
            context,
            encoder: RangeEncoder::new(),
            observations: Vec::new(),
            uses_model: true,
            last_item: None,
            item_count: 0,
        }
    }

    /// Adds `item` and returns the code with [`Continuation::Padding`], or else by how many bits that would exceed `limit_bits`.
    /// `model` is the same in each call.
    pub fn add_item(
        &mut self,
        item: &Item,
        model: &FieldModel,
        limit_bits: usize,
    ) -> Result<(EncodedItems, AddedBits), usize> {
        if self.item_count == MAX_ITEM_COUNT {
            return Err(limit_bits);
        }
        let try_append = |uses_model| {
            let (encoder, added_bits) = self.append_item(item, model, uses_model);
            let encoded = encoder.finish_code(model, Continuation::Padding);
            let excess_bits = encoded.code.get_bit_count().saturating_sub(limit_bits);
            if excess_bits == 0 { Ok((encoder, (encoded, added_bits))) } else { Err(excess_bits) }
        };
        let (encoder, result) = try_append(self.uses_model).or_else(|excess_bits| match self.item_count {
            // An improbable item can be several times as long as its prefix codes, which the smallest frame is sized for.
            0 => try_append(false).map_err(|other_bits| other_bits.min(excess_bits)),
            _ => Err(excess_bits),
        })?;
        *self = encoder;
        Ok(result)
    }

    /// Returns the code of the items so far, if `continuation` follows them. It is not [`Continuation::Item`].
    pub fn finish_code(&self, model: &FieldModel, continuation: Continuation) -> EncodedItems {
        let mut writer = self.resume_writer(model, self.uses_model);
        self.write_continuation(continuation, &mut writer);
        let mut code = writer.0.encoder.into_output();
        if let (Some(body), Continuation::Padding) = (self.last_item.as_ref().and_then(Item::get_body), continuation) {
            code.write_payload(&body.payload);
            code.write_flag(true);
        }
        EncodedItems { code, observations: writer.0.cursor.observations }
    }

    fn append_item(&self, item: &Item, model: &FieldModel, uses_model: bool) -> (Self, AddedBits) {
        let (mut writer, mut context) = (self.resume_writer(model, uses_model), self.context);
        let mut previous_text_bits = 0;
        match self.last_item {
            None => writer.0.encoder.encode_bit(uses_model, EMPTY_MODEL_PROBABILITY),
            Some(_) => previous_text_bits = self.write_continuation(Continuation::Item, &mut writer),
        }
        item.write_fields(context, &mut writer);
        context.record_item(item);
        let fragment_bits = if let Item::Fragment { bytes, .. } = item { 8 * bytes.len() } else { 0 };
        let added_bits = AddedBits {
            text: fragment_bits + count_payload_bits(item) + previous_text_bits
                - self.last_item.as_ref().map_or(0, count_payload_bits),
            header: writer.get_bit_count() - self.encoder.get_position() - previous_text_bits - fragment_bits,
        };
        let ModelledSink { encoder, cursor: ModelCursor { observations, .. } } = writer.0;
        let (last_item, item_count) = (Some(item.clone()), self.item_count + 1);
        (Self { context, encoder, observations, uses_model, last_item, item_count }, added_bits)
    }

    fn resume_writer<'a>(&self, model: &'a FieldModel, uses_model: bool) -> Writer<ModelledSink<'a>> {
        let mut cursor = ModelCursor::new(uses_model.then_some(model));
        cursor.observations.extend(&self.observations);
        Writer(ModelledSink { encoder: self.encoder.clone(), cursor })
    }

    /// Returns the number of bits that the last item's payload and its length took.
    fn write_continuation(&self, continuation: Continuation, writer: &mut Writer<ModelledSink>) -> usize {
        writer.begin_field(get_continuation_field(writer.get_bit_count())).write_unary(continuation as u32);
        match self.last_item.as_ref().and_then(Item::get_body) {
            Some(body) if continuation != Continuation::Padding => body.write_payload(writer),
            _ => 0,
        }
    }
}

fn count_payload_bits(item: &Item) -> usize {
    item.get_body().map_or(0, |body| body.payload.bit_count)
}

/// Reads the code of an [`ItemEncoder`], and leaves `input` at its end.
pub fn decode_items(
    input: &mut BitReader,
    mut context: ItemContext,
    model: &FieldModel,
) -> DecodeResult<(Vec<Item>, Vec<Observation>)> {
    let mut decoder = RangeDecoder::new(input.clone())?;
    let cursor = ModelCursor::new(decoder.decode_bit(EMPTY_MODEL_PROBABILITY)?.then_some(model));
    let (mut reader, mut items, mut continuation) =
        (Reader(ModelledSource { decoder, cursor }), Vec::new(), Continuation::Item);
    while continuation == Continuation::Item {
        check_below("item count", items.len() as u64, MAX_ITEM_COUNT)?;
        let mut item = Item::read_fields(&mut reader, context)?;
        reader.begin_field(get_continuation_field(reader.0.decoder.get_position()));
        continuation = [Continuation::Item, Continuation::Padding, Continuation::Hints][reader.read_unary(3)? as usize];
        if let Some(body) = item.get_body_mut()
            && continuation != Continuation::Padding
        {
            body.read_payload(&mut reader)?;
        }
        context.record_item(&item);
        items.push(item);
    }
    input.read_payload(reader.0.decoder.get_end_position())?;
    if let (Some(body), Continuation::Padding) = (items.last_mut().and_then(Item::get_body_mut), continuation) {
        body.read_payload_bits(input, input.count_bits_before_terminator()?)?;
        input.read_flag()?;
    }
    Ok((items, reader.0.cursor.observations))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::bits::DecodeError;
    use crate::wire::item::{START_WINDOWS, StartCode};

    fn make_range(stream: u32, start: u32) -> Item {
        Item::FilteredRange {
            stream,
            start: StartCode::Window(START_WINDOWS.find_code(start, 0..=0)),
            skipped_count: start,
            destinations: Vec::new(),
        }
    }

    fn train_model(context: ItemContext) -> FieldModel {
        let (mut encoder, mut model) = (ItemEncoder::new(context), FieldModel::default());
        (0..200).for_each(|_| _ = encoder.add_item(&make_range(0, 0), &model, usize::MAX).unwrap());
        model.add_observations(
            encoder
                .finish_code(&model, Continuation::Padding)
                .observations
                .into_iter()
                .map(|observation| (observation, 1)),
        );
        model
    }

    #[test]
    fn improbable_first_item_needs_at_most_10_bits_beyond_its_prefix_codes() {
        let (context, item, mut prefix_codes) = (ItemContext::new(300, 0), make_range(299, 900), BitWriter::default());
        item.write_fields(context, &mut prefix_codes);
        let (model, limit_bits) = (train_model(context), prefix_codes.get_bit_count() + 10);
        let encode = |limit_bits| ItemEncoder::new(context).add_item(&item, &model, limit_bits).unwrap().0.code;
        assert!(encode(usize::MAX).get_bit_count() > limit_bits);
        let (decoded, _) = decode_items(&mut BitReader::new(encode(limit_bits).as_payload()), context, &model).unwrap();
        assert_eq!(decoded, [item]);
    }

    #[test]
    fn neither_end_accepts_more_than_max_item_count() {
        let (context, item) = (ItemContext::new(300, 0), make_range(0, 0));
        let (mut encoder, model) = (ItemEncoder::new(context), train_model(context));
        assert_eq!((0..).take_while(|_| encoder.add_item(&item, &model, 8000).is_ok()).count(), MAX_ITEM_COUNT);
        let code = encoder.append_item(&item, &model, true).0.finish_code(&model, Continuation::Padding).code;
        let result = decode_items(&mut BitReader::new(code.as_payload()), context, &model);
        assert!(matches!(result, Err(DecodeError::InvalidValue { field: "item count", .. })));
    }
}
