//! The optional record that says which of several links between two servers a session is on.

use sha2::{Digest, Sha256};

use super::bits::{BitReader, BitWriter, DecodeResult};
use crate::message::Payload;

pub const LINK_NAME_KIND: u32 = 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkName {
    /// A result of [`hash_link_name`].
    pub hash: u32,
    /// Whether the sender has a budget on any of its links to the receiver.
    pub has_budget: bool,
}

pub fn hash_link_name(name: &str) -> u32 {
    u32::from_be_bytes(*Sha256::digest(name).first_chunk().expect("a SHA-256 digest has 32 bytes"))
}

impl LinkName {
    /// Returns the kind and the body of the record.
    pub fn encode(self) -> (u32, Payload) {
        let mut writer = BitWriter::default();
        writer.write_bits(self.hash, 32);
        writer.write_bits(self.has_budget, 1);
        (LINK_NAME_KIND, writer.into_payload())
    }

    pub fn decode(body: &Payload) -> DecodeResult<Self> {
        let mut reader = BitReader::new(body);
        Ok(Self { hash: reader.read_bits(32)?, has_budget: reader.read_bits(1)? == 1 })
    }
}
