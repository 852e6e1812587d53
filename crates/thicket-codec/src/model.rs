//! Loading of a model, and the coding of a text with it.

use std::{fmt, fs::File, io, path::Path};

use memmap2::Mmap;

use crate::arithmetic::{Decoder, Encoder, PROBABILITY_ONE};
use crate::file_format::{ModelId, Sections, read_model_id, validate_file};
use crate::normalization::{MAX_NORMALIZED_BYTES, normalize_text, restore_text};
use crate::predictor::Predictor;
use crate::vocabulary::Token;
use crate::{DecodeError, EncodeError, FormatError, MAX_CODED_BITS, MAX_TEXT_BYTES, ModelError};

/// The first decision of a code selects raw bytes (zero) or modelled tokens (one).
const RAW_PROBABILITY: u32 = PROBABILITY_ONE >> 12;

/// Aligns the weights to cache lines.
#[repr(align(64))]
struct Aligned<Bytes: ?Sized>(Bytes);

const BUILTIN_FILE: &Aligned<[u8]> = &Aligned(*include_bytes!("../model/builtin.model"));
static BUILTIN_MODEL: Model = Model { storage: Storage::Static(&BUILTIN_FILE.0) };

/// A coded text: `bit_count` bits, most significant bit first, padded with zeros to whole bytes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct CodedText {
    pub bytes: Vec<u8>,
    pub bit_count: usize,
}

/// One bit of a token, and the model's probability of a zero in its position.
struct Decision {
    mask: Token,
    bit: bool,
    probability: u32,
}

enum Storage {
    Static(&'static [u8]),
    Mapped(Mmap),
    Owned(Vec<u8>),
}

/// A frozen text model. Its file is used in place, so processes that use the same model share its memory.
pub struct Model {
    storage: Storage,
}

impl fmt::Debug for Model {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Model({})", self.get_id())
    }
}

impl Model {
    /// Returns the model that is built into the binary. A test validates it, so this call does no work.
    pub fn get_builtin() -> &'static Model {
        &BUILTIN_MODEL
    }

    /// Maps and validates the model file at `path`.
    ///
    /// While the model is in use, the file may be renamed, replaced by a rename or deleted, but not overwritten.
    pub fn open(path: &Path) -> Result<Model, ModelError> {
        let mapping = map_file(path).map_err(|cause| ModelError::Read { path: path.into(), cause })?;
        validate_file(&mapping).map_err(|cause| ModelError::Format { path: path.into(), cause })?;
        Ok(Model { storage: Storage::Mapped(mapping) })
    }

    /// Validates the contents of a model file.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Model, FormatError> {
        validate_file(&bytes)?;
        Ok(Model { storage: Storage::Owned(bytes) })
    }

    /// Returns the contents of the model file.
    pub fn as_bytes(&self) -> &[u8] {
        match &self.storage {
            Storage::Static(bytes) => bytes,
            Storage::Mapped(mapping) => mapping,
            Storage::Owned(bytes) => bytes,
        }
    }

    /// Returns the hash that names this model. A code is meaningful only to the model that produced it.
    pub fn get_id(&self) -> ModelId {
        read_model_id(self.as_bytes())
    }

    pub(crate) fn get_sections(&self) -> Sections<'_> {
        Sections::parse(self.as_bytes()).expect("the model file was validated")
    }

    /// Encodes `text`, which is at most [`MAX_TEXT_BYTES`] long, in at most `8 * text.len() + 16` bits.
    pub fn encode(&self, text: &str) -> Result<CodedText, EncodeError> {
        self.encode_with_observer(text, drop)
    }

    /// Returns the result of [`Self::encode`] and that of [`Self::decode`] on it, but evaluates the model only once.
    pub fn encode_and_decode(&self, text: &str) -> Result<(CodedText, Result<String, DecodeError>), EncodeError> {
        let mut decisions = Vec::new();
        let coded = self.encode_with_observer(text, |decision| decisions.push(decision))?;
        let decoded =
            self.decode_memoized(&coded, decisions).map_or_else(|| self.decode(&coded.bytes, coded.bit_count), Ok);
        Ok((coded, decoded))
    }

    /// Decodes with the encoder's probabilities, each of which depends only on the earlier bits. Returns `None` unless
    /// `coded` holds modelled tokens whose bits match `decisions`.
    fn decode_memoized(&self, coded: &CodedText, decisions: Vec<Decision>) -> Option<String> {
        let mut decoder = Decoder::new(&coded.bytes, coded.bit_count);
        if !decoder.decode_bit(RAW_PROBABILITY) {
            return None;
        }
        let (sections, mut decisions, mut text) = (self.get_sections(), decisions.into_iter(), Vec::new());
        while !decoder.check_end() {
            let mut token = 0;
            loop {
                let Decision { mask, bit, probability } = decisions.next()?;
                if decoder.decode_bit(probability) != bit {
                    return None;
                }
                token |= mask * Token::from(bit);
                if mask == 1 {
                    break;
                }
            }
            text.extend_from_slice(sections.get_vocabulary().get_bytes(token));
        }
        String::from_utf8(restore_text(&text)).ok()
    }

    fn encode_with_observer(&self, text: &str, observer: impl FnMut(Decision)) -> Result<CodedText, EncodeError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(EncodeError::TextTooLong { byte_count: text.len() });
        }
        let (modelled, raw) = (self.encode_tokens(text, observer).encode_end(), encode_raw_bytes(text).encode_end());
        let (bytes, bit_count) = std::cmp::min_by_key(modelled, raw, |&(_, bit_count)| bit_count);
        Ok(CodedText { bytes, bit_count })
    }

    /// Decodes the first `bit_count` bits of `bytes`, and ignores any later bits.
    ///
    /// The code has no redundancy: with another model or `bit_count`, the usual result is a wrong text, not an error.
    pub fn decode(&self, bytes: &[u8], bit_count: usize) -> Result<String, DecodeError> {
        if bit_count > MAX_CODED_BITS {
            return Err(DecodeError::CodeTooLong { bit_count });
        }
        if bit_count.div_ceil(8) > bytes.len() {
            return Err(DecodeError::Truncated { bit_count, byte_count: bytes.len() });
        }
        let mut decoder = Decoder::new(bytes, bit_count);
        let is_modelled = decoder.decode_bit(RAW_PROBABILITY);
        let text = if is_modelled { self.decode_tokens(decoder)? } else { decode_raw_bytes(decoder)? };
        if text.len() > MAX_TEXT_BYTES {
            return Err(DecodeError::TextTooLong);
        }
        String::from_utf8(text).map_err(|error| DecodeError::InvalidUtf8 { offset: error.utf8_error().valid_up_to() })
    }

    fn encode_tokens(&self, text: &str, mut observer: impl FnMut(Decision)) -> Encoder {
        let sections = self.get_sections();
        let tokens = sections.get_vocabulary().tokenize_text(&normalize_text(text));
        let mut predictor = Predictor::new(sections, &tokens);
        let mut encoder = Encoder::new();
        encoder.encode_bit(true, RAW_PROBABILITY);
        for token in &tokens {
            encoder.skip_end();
            predictor.code_token(|mask, evidence| {
                let bit = token & mask != 0;
                let probability = evidence.compute_probability(sections.mixer_weights);
                encoder.encode_bit(bit, probability);
                observer(Decision { mask, bit, probability });
                bit
            });
        }
        encoder
    }

    fn decode_tokens(&self, mut decoder: Decoder) -> Result<Vec<u8>, DecodeError> {
        let sections = self.get_sections();
        let mut predictor = Predictor::new(sections, &[]);
        while !decoder.check_end() {
            predictor
                .code_token(|_, evidence| decoder.decode_bit(evidence.compute_probability(sections.mixer_weights)));
            if predictor.get_text().len() > MAX_NORMALIZED_BYTES {
                return Err(DecodeError::TextTooLong);
            }
        }
        Ok(restore_text(predictor.get_text()))
    }
}

fn map_file(path: &Path) -> io::Result<Mmap> {
    if !path.metadata()?.is_file() {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "not a regular file"));
    }
    // SAFETY: model files are immutable. `Model::open` documents this, and the trainer never overwrites one.
    unsafe { Mmap::map(&File::open(path)?) }
}

fn encode_raw_bytes(text: &str) -> Encoder {
    let mut encoder = Encoder::new();
    encoder.encode_bit(false, RAW_PROBABILITY);
    for byte in text.bytes() {
        encoder.skip_end();
        (0..8).rev().for_each(|shift| encoder.encode_bit(byte >> shift & 1 != 0, PROBABILITY_ONE / 2));
    }
    encoder
}

fn decode_raw_bytes(mut decoder: Decoder) -> Result<Vec<u8>, DecodeError> {
    let mut text = Vec::new();
    while !decoder.check_end() {
        if text.len() == MAX_TEXT_BYTES {
            return Err(DecodeError::TextTooLong);
        }
        text.push((0..8).fold(0, |byte, _| byte << 1 | u8::from(decoder.decode_bit(PROBABILITY_ONE / 2))));
    }
    Ok(text)
}
