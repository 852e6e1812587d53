//! A frozen byte n-gram model, and the coding of a text with it.

use std::{borrow::Cow, fmt, path::Path};

use crate::arithmetic::{Decoder, Encoder, PROBABILITY_ONE};
use crate::{DecodeError, EncodeError, FormatError, MAX_CODED_BITS, MAX_TEXT_BYTES, ModelError};

const SIGNATURE: &[u8] = b"THKTXT0";
const RAW_PROBABILITY: u32 = PROBABILITY_ONE >> 12;

/// A coded text: `bit_count` bits, most significant bit first, padded with zeros to whole bytes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct CodedText {
    pub bytes: Vec<u8>,
    pub bit_count: usize,
}

/// The hash that names a model. It is displayed in hexadecimal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ModelId([u8; 32]);

impl ModelId {
    /// Returns the first 8 hexadecimal digits as a number.
    pub fn to_u32(self) -> u32 {
        u32::from_be_bytes([self.0[0], self.0[1], self.0[2], self.0[3]])
    }
}

impl fmt::Display for ModelId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// A frozen text model.
pub struct Model {
    /// The signature, then sorted records: 4 context bytes, the next byte and a 16-bit count.
    bytes: Cow<'static, [u8]>,
    id: ModelId,
}

impl fmt::Debug for Model {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Model({})", self.id)
    }
}

impl Model {
    fn new(bytes: Cow<'static, [u8]>) -> Self {
        Self { id: ModelId(blake3::hash(&bytes).into()), bytes }
    }

    /// Returns the model that is built into the binary.
    pub fn get_builtin() -> &'static Model {
        static MODEL: std::sync::OnceLock<Model> = std::sync::OnceLock::new();
        MODEL.get_or_init(|| Model::new(Cow::Borrowed(include_bytes!("../model/ngram.bin"))))
    }

    /// Loads the model file at `path`.
    pub fn open(path: &Path) -> Result<Model, ModelError> {
        let bytes = std::fs::read(path).map_err(|cause| ModelError::Read { path: path.into(), cause })?;
        if !bytes.starts_with(SIGNATURE) {
            return Err(ModelError::Format { path: path.into(), cause: FormatError::BadSignature });
        }
        Ok(Model::new(bytes.into()))
    }

    /// Returns the hash that names this model.
    pub fn get_id(&self) -> ModelId {
        self.id
    }

    /// Encodes `text`, which is at most [`MAX_TEXT_BYTES`] long.
    pub fn encode(&self, text: &str) -> Result<CodedText, EncodeError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(EncodeError::TextTooLong { byte_count: text.len() });
        }
        let coded = self.encode_bytes(text.as_bytes(), true);
        Ok(if coded.bit_count > text.len() * 8 + 14 { self.encode_bytes(text.as_bytes(), false) } else { coded })
    }

    /// Decodes the first `bit_count` bits of `bytes`.
    pub fn decode(&self, bytes: &[u8], bit_count: usize) -> Result<String, DecodeError> {
        if bit_count > MAX_CODED_BITS {
            return Err(DecodeError::CodeTooLong { bit_count });
        }
        if bit_count.div_ceil(8) > bytes.len() {
            return Err(DecodeError::Truncated { bit_count, byte_count: bytes.len() });
        }
        let mut decoder = Decoder::new(bytes, bit_count);
        let is_modelled = decoder.decode_bit(RAW_PROBABILITY);
        let mut text = Vec::new();
        while !decoder.check_end() {
            if text.len() == MAX_TEXT_BYTES {
                return Err(DecodeError::TextTooLong);
            }
            text.push(self.code_byte(&text, is_modelled, |_, probability| decoder.decode_bit(probability)));
        }
        String::from_utf8(text).map_err(|error| DecodeError::InvalidUtf8 { offset: error.utf8_error().valid_up_to() })
    }

    fn encode_bytes(&self, text: &[u8], is_modelled: bool) -> CodedText {
        let mut encoder = Encoder::new();
        encoder.encode_bit(is_modelled, RAW_PROBABILITY);
        for (index, byte) in text.iter().enumerate() {
            encoder.skip_end();
            self.code_byte(&text[..index], is_modelled, |mask, probability| {
                encoder.encode_bit(byte & mask != 0, probability);
                byte & mask != 0
            });
        }
        let (bytes, bit_count) = encoder.encode_end();
        CodedText { bytes, bit_count }
    }

    /// Calls `code_bit(mask, zero_probability)` for each bit of the byte after `history`, and returns that byte.
    fn code_byte(&self, history: &[u8], is_modelled: bool, mut code_bit: impl FnMut(u8, u32) -> bool) -> u8 {
        let weights = if is_modelled { self.predict_byte(history) } else { [1; 256] };
        let mut start = 0;
        for half in (0..8).rev().map(|shift| 1usize << shift) {
            let zero_weight: u64 = weights[start..start + half].iter().sum();
            let total_weight: u64 = weights[start..start + 2 * half].iter().sum();
            let probability = (zero_weight * u64::from(PROBABILITY_ONE) / total_weight) as u32;
            if code_bit(half as u8, probability.clamp(1, PROBABILITY_ONE - 1)) {
                start += half;
            }
        }
        start as u8
    }

    /// Interpolates orders 0 to 4. A context is padded with 0xff, and 0xff as the next byte is the escape count.
    fn predict_byte(&self, history: &[u8]) -> [u64; 256] {
        let records = self.bytes[SIGNATURE.len()..].as_chunks::<7>().0;
        let get_count = |record: &[u8; 7]| u64::from(u16::from_le_bytes([record[5], record[6]]));
        let mut weights = [1 << 22; 256];
        let mut context = [0xff; 4];
        for order in 0..=4 {
            if order > 0 {
                context[order - 1] = history.len().checked_sub(order).map_or(b'\n', |index| history[index]);
            }
            let matches = &records[records.partition_point(|record| record[..4] < context[..])..];
            let matches = &matches[..matches.partition_point(|record| record[..4] == context)];
            let Some((escape, symbols)) = matches.split_last() else { continue };
            let total = matches.iter().map(get_count).sum::<u64>().max(1);
            let escape_scale = (get_count(escape) << 16) / total;
            weights.iter_mut().for_each(|weight| *weight = ((*weight * escape_scale) >> 16) + 1);
            for record in symbols {
                weights[usize::from(record[4])] += (get_count(record) << 30) / total;
            }
        }
        weights
    }
}
