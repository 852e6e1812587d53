//! The container of a model file: a 64-byte header, then four sections.
//!
//! The header holds the signature, the BLAKE3 hash of everything after the hash, and the length of each section as
//! a little-endian `u32`.

use std::fmt;

use crate::FormatError;
use crate::counts::{Record, validate_table};
use crate::mixer::{WEIGHT_COUNT, Weight};
use crate::network::Network;
use crate::normalization::normalize_text;
use crate::vocabulary::{Token, Vocabulary};

const SIGNATURE_BYTES: usize = 8;
const HASH_END: usize = SIGNATURE_BYTES + blake3::OUT_LEN;
const HEADER_BYTES: usize = 64;

/// Selects the normalization, the vocabulary size and the kind of network. Messages that are stored depend on both.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Version {
    One,
    Two,
}

impl Version {
    fn get_signature(self) -> &'static [u8; SIGNATURE_BYTES] {
        match self {
            Self::One => b"THKTEXT1",
            Self::Two => b"THKTEXT2",
        }
    }

    pub(crate) const fn get_token_bits(self) -> u32 {
        match self {
            Self::One => 11,
            Self::Two => 13,
        }
    }

    pub(crate) const fn get_vocabulary_size(self) -> usize {
        1 << self.get_token_bits()
    }
}

/// The hash that names a model. It is displayed in hexadecimal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ModelId([u8; blake3::OUT_LEN]);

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

/// Returns the hash in the header of `file`, which has passed [`validate_file`].
pub(crate) fn read_model_id(file: &[u8]) -> ModelId {
    ModelId(std::array::from_fn(|index| file[SIGNATURE_BYTES + index]))
}

/// Checks the hash and every property that coding relies on. Reads the whole of `file`.
pub(crate) fn validate_file(file: &[u8]) -> Result<(), FormatError> {
    let sections = Sections::parse(file)?;
    if blake3::hash(&file[HASH_END..]) != read_model_id(file).0 {
        return Err(FormatError::HashMismatch);
    }
    sections.get_vocabulary().validate_entries(sections.version.get_vocabulary_size())?;
    Network::parse(sections.version, sections.network)?;
    if sections.mixer_weights.len() != WEIGHT_COUNT {
        return Err(FormatError::InvalidSection { section: "mixer", defect: "it has the wrong number of weights" });
    }
    validate_table(sections.table)
}

#[derive(Clone, Copy)]
pub(crate) struct Sections<'a> {
    pub(crate) version: Version,
    pub(crate) vocabulary: &'a [u8],
    pub(crate) network: &'a [u8],
    pub(crate) mixer_weights: &'a [Weight],
    pub(crate) table: &'a [Record],
}

impl<'a> Sections<'a> {
    /// Locates the sections. Reads only the header.
    pub(crate) fn parse(file: &'a [u8]) -> Result<Self, FormatError> {
        let header = file.get(..HEADER_BYTES).unwrap_or_default();
        let has_signature = |version: &Version| header.starts_with(version.get_signature());
        let version = [Version::One, Version::Two].into_iter().find(has_signature).ok_or(FormatError::MissingHeader)?;
        let lengths: [u32; 4] = std::array::from_fn(|index| u32::from_le_bytes(file[HASH_END..].as_chunks().0[index]));
        let expected_bytes = HEADER_BYTES as u64 + lengths.into_iter().map(u64::from).sum::<u64>();
        if expected_bytes != file.len() as u64 {
            return Err(FormatError::LengthMismatch { expected_bytes, actual_bytes: file.len() as u64 });
        }
        let (vocabulary, rest) = file[HEADER_BYTES..].split_at(lengths[0] as usize);
        let (network, rest) = rest.split_at(lengths[1] as usize);
        let (mixer_weights, table) = rest.split_at(lengths[2] as usize);
        Ok(Self {
            version,
            vocabulary,
            network,
            mixer_weights: mixer_weights.as_chunks().0,
            table: table.as_chunks().0,
        })
    }

    pub(crate) fn get_vocabulary(self) -> Vocabulary<'a> {
        Vocabulary::new(self.vocabulary)
    }

    /// Normalizes `text` and splits it into tokens.
    pub(crate) fn tokenize_text(self, text: &str) -> Vec<Token> {
        self.get_vocabulary().tokenize_text(normalize_text(text, self.version).as_bytes())
    }

    /// Returns the network of a file that has passed [`validate_file`], in its initial state.
    pub(crate) fn create_network(self) -> Network<'a> {
        Network::parse(self.version, self.network).expect("the model file was validated")
    }

    pub(crate) fn build_file(self) -> Vec<u8> {
        build_file_from_sections(
            self.version,
            [self.vocabulary, self.network, self.mixer_weights.as_flattened(), self.table.as_flattened()],
        )
    }
}

pub(crate) fn build_file_from_sections(version: Version, sections: [&[u8]; 4]) -> Vec<u8> {
    let mut file = version.get_signature().to_vec();
    file.resize(HASH_END, 0);
    file.extend(sections.iter().flat_map(|section| (section.len() as u32).to_le_bytes()));
    file.resize(HEADER_BYTES, 0);
    sections.iter().for_each(|section| file.extend_from_slice(section));
    let hash = blake3::hash(&file[HASH_END..]);
    file[SIGNATURE_BYTES..HASH_END].copy_from_slice(hash.as_bytes());
    file
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Model;

    #[test]
    fn rejects_inconsistent_sections_that_have_a_correct_hash() {
        let valid = Model::get_builtin().get_sections();
        for (sections, expected) in [
            (Sections { vocabulary: &valid.vocabulary[16..], ..valid }, "vocabulary"),
            (Sections { vocabulary: &vec![0; valid.vocabulary.len()], ..valid }, "vocabulary"),
            (Sections { network: &valid.network[..1000], ..valid }, "network"),
            (Sections { network: &[0xff; 64], ..valid }, "network"),
            (Sections { mixer_weights: &[], ..valid }, "mixer"),
            (Sections { table: &[[2; 4], [1; 4]], ..valid }, "count table"),
        ] {
            let error = validate_file(&sections.build_file()).unwrap_err();
            assert!(matches!(error, FormatError::InvalidSection { section, .. } if section == expected), "{error}");
        }
    }

    #[test]
    fn extreme_weights_round_trip_without_overflow() {
        let text = "water ".repeat(200);
        let versions = [Model::get_builtin(), Model::get_first_builtin()].map(Model::get_sections);
        for (valid, byte) in versions.into_iter().flat_map(|valid| [0x00, 0x7f, 0x80, 0xff].map(|byte| (valid, byte))) {
            let mut network = valid.network.to_vec();
            network[64..].fill(byte);
            let sections = Sections { network: &network, mixer_weights: &[[byte; 4]; WEIGHT_COUNT], ..valid };
            let model = Model::from_bytes(sections.build_file()).unwrap();
            let coded = model.encode(&text).unwrap();
            assert_eq!(model.decode(&coded.bytes, coded.bit_count).unwrap(), text);
        }
    }
}
