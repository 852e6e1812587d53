//! Loading of a model, and the coding of a text with it.

use std::io::{self, Read};
use std::{fmt, fs::File, path::Path};

use memmap2::MmapMut;

use crate::arithmetic::{Decoder, Encoder, PROBABILITY_ONE};
use crate::file_format::{ModelId, Sections, read_model_id, validate_file};
use crate::normalization::restore_text;
use crate::predictor::Predictor;
use crate::vocabulary::Token;
use crate::{DecodeError, EncodeError, FormatError, MAX_CODED_BITS, MAX_TEXT_BYTES, ModelError};

/// The first decision of a code selects raw bytes (zero) or modelled tokens (one).
const RAW_PROBABILITY: u32 = PROBABILITY_ONE >> 12;

/// Bounds the time to decode any input. No text has more tokens in a version 1 model.
const MAX_TOKEN_COUNT: usize = 2 * MAX_TEXT_BYTES + 2;
/// Refuses a wrong path, such as that of a disk image, before it is read into memory.
const MAX_FILE_BYTES: u64 = 1 << 30;

/// Aligns the weights to cache lines.
#[repr(align(64))]
struct Aligned<Bytes: ?Sized>(Bytes);

static BUILTIN_FILE: &Aligned<[u8]> = &Aligned(*include_bytes!("../model/builtin.model"));
static BUILTIN_MODEL: Model = Model { storage: Storage::Static(&BUILTIN_FILE.0) };
static FIRST_BUILTIN_FILE: &Aligned<[u8]> = &Aligned(*include_bytes!("../model/13bc73c8.model"));
static FIRST_BUILTIN_MODEL: Model = Model { storage: Storage::Static(&FIRST_BUILTIN_FILE.0) };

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
    /// Anonymous memory, which is aligned to a page.
    Loaded(MmapMut),
    Owned(Vec<u8>),
}

/// A frozen text model. All processes on a machine share the memory of the built-in ones.
pub struct Model {
    storage: Storage,
}

impl fmt::Debug for Model {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Model({})", self.get_id())
    }
}

impl Model {
    /// Returns the model that is built into the binary. This call does not [verify](Self::verify_contents) it.
    pub fn get_builtin() -> &'static Model {
        &BUILTIN_MODEL
    }

    /// Returns `13bc73c8`, the built-in model of earlier releases, with which stored messages may be coded.
    pub fn get_first_builtin() -> &'static Model {
        &FIRST_BUILTIN_MODEL
    }

    /// Copies the model file at `path` into memory and validates the copy. Later changes to the file have no effect.
    pub fn open(path: &Path) -> Result<Model, ModelError> {
        let memory = read_file(path).map_err(|cause| ModelError::Read { path: path.into(), cause })?;
        validate_file(&memory).map_err(|cause| ModelError::Format { path: path.into(), cause })?;
        Ok(Model { storage: Storage::Loaded(memory) })
    }

    /// Checks the contents against the hash. A built-in model fails this if the executable is damaged.
    pub fn verify_contents(&self) -> Result<(), FormatError> {
        validate_file(self.as_bytes())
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
            Storage::Loaded(memory) => memory,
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
        Some(restore_text(str::from_utf8(&text).ok()?, sections.version))
    }

    fn encode_with_observer(&self, text: &str, observer: impl FnMut(Decision)) -> Result<CodedText, EncodeError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(EncodeError::TextTooLong { byte_count: text.len() });
        }
        let modelled = self.encode_tokens(text, observer).map(Encoder::encode_end);
        let codes = modelled.into_iter().chain([encode_raw_bytes(text).encode_end()]);
        let (bytes, bit_count) = codes.min_by_key(|&(_, bit_count)| bit_count).expect("the raw code always exists");
        Ok(CodedText { bytes, bit_count })
    }

    /// Decodes the first `bit_count` bits of `bytes`, and ignores any later bits.
    ///
    /// The code has no redundancy: with another model or `bit_count`, the usual result is a wrong text, not an error.
    pub fn decode(&self, bytes: &[u8], bit_count: usize) -> Result<String, DecodeError> {
        self.decode_with_limit(bytes, bit_count, usize::MAX)
    }

    /// Like [`Self::decode`], but fails with [`DecodeError::TextTooLong`] after `max_token_count` tokens. The time of
    /// decoding depends on their number, which the length of the code does not tell.
    pub fn decode_with_limit(
        &self,
        bytes: &[u8],
        bit_count: usize,
        max_token_count: usize,
    ) -> Result<String, DecodeError> {
        self.decode_batch(&[(bytes, bit_count)], max_token_count).remove(0)
    }

    /// Returns the result of [`Self::decode_with_limit`] for each of `codes`, which are bytes and a bit count. The texts advance
    /// together, and share each pass over the weights.
    pub fn decode_batch(&self, codes: &[(&[u8], usize)], max_token_count: usize) -> Vec<Result<String, DecodeError>> {
        let (sections, max_token_count) = (self.get_sections(), max_token_count.min(MAX_TOKEN_COUNT));
        let (mut results, mut unfinished) = (vec![Ok(String::new()); codes.len()], Vec::new());
        for (index, &(bytes, bit_count)) in codes.iter().enumerate() {
            match start_decoder(bytes, bit_count) {
                Ok((decoder, true)) => unfinished.push((index, decoder, Predictor::new(sections, &[]))),
                Ok((decoder, false)) => results[index] = decode_raw_bytes(decoder),
                Err(error) => results[index] = Err(error),
            }
        }
        loop {
            unfinished.retain_mut(|(index, decoder, predictor)| {
                results[*index] = match predictor.count_tokens() > max_token_count {
                    true => Err(DecodeError::TextTooLong),
                    false if decoder.check_end() => finish_text(predictor.get_text(), sections),
                    false => return true,
                };
                false
            });
            if unfinished.is_empty() {
                return results;
            }
            Predictor::prepare_tokens(unfinished.iter_mut().map(|(.., predictor)| predictor).collect());
            for (_, decoder, predictor) in &mut unfinished {
                predictor
                    .code_token(|_, evidence| decoder.decode_bit(evidence.compute_probability(sections.mixer_weights)));
            }
        }
    }

    /// Returns `None` if `text` has more than [`MAX_TOKEN_COUNT`] tokens.
    fn encode_tokens(&self, text: &str, mut observer: impl FnMut(Decision)) -> Option<Encoder> {
        let sections = self.get_sections();
        let tokens = sections.tokenize_text(text);
        if tokens.len() > MAX_TOKEN_COUNT {
            return None;
        }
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
        Some(encoder)
    }
}

/// Returns a decoder that has read the first decision, and whether modelled tokens follow.
fn start_decoder(bytes: &[u8], bit_count: usize) -> Result<(Decoder, bool), DecodeError> {
    if bit_count > MAX_CODED_BITS {
        return Err(DecodeError::CodeTooLong { bit_count });
    }
    if bit_count.div_ceil(8) > bytes.len() {
        return Err(DecodeError::Truncated { bit_count, byte_count: bytes.len() });
    }
    let mut decoder = Decoder::new(bytes, bit_count);
    let is_modelled = decoder.decode_bit(RAW_PROBABILITY);
    Ok((decoder, is_modelled))
}

/// Converts the bytes of all decoded tokens to the original text.
fn finish_text(normalized: &[u8], sections: Sections) -> Result<String, DecodeError> {
    let text = restore_text(&String::from_utf8_lossy(normalized), sections.version);
    if text.len() > MAX_TEXT_BYTES {
        return Err(DecodeError::TextTooLong);
    }
    parse_utf8(normalized).map(|_| text)
}

fn read_file(path: &Path) -> io::Result<MmapMut> {
    let metadata = path.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "not a regular file"));
    }
    if metadata.len() > MAX_FILE_BYTES {
        return Err(io::Error::other(format!("{} bytes exceed the limit of {MAX_FILE_BYTES}", metadata.len())));
    }
    let mut memory = MmapMut::map_anon(metadata.len() as usize)?;
    File::open(path)?.read_exact(&mut memory)?;
    Ok(memory)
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

fn decode_raw_bytes(mut decoder: Decoder) -> Result<String, DecodeError> {
    let mut text = Vec::new();
    while !decoder.check_end() {
        if text.len() == MAX_TEXT_BYTES {
            return Err(DecodeError::TextTooLong);
        }
        text.push((0..8).fold(0, |byte, _| byte << 1 | u8::from(decoder.decode_bit(PROBABILITY_ONE / 2))));
    }
    Ok(parse_utf8(&text)?.to_owned())
}

fn parse_utf8(bytes: &[u8]) -> Result<&str, DecodeError> {
    str::from_utf8(bytes).map_err(|error| DecodeError::InvalidUtf8 { offset: error.valid_up_to() })
}
