//! What a server must know about a log before it can request the log's messages.

use serde::{Deserialize, Serialize};

use super::bits::{BitSink, BitSource, DecodeResult, Reader, Writer, check_below};
use crate::config::BUILTIN_TEXT_MODEL;
use crate::federation::MAX_TREE_COUNT;

/// Where a log travels. A busy origin writes its messages in turn to several logs, the *stripes*, which use different trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The distance from the origin's default tree to that of the log.
    pub tree_offset: u8,
    /// The log's index among its stripes, whose incarnations are consecutive. At most `last_stripe`.
    pub stripe: u8,
    /// The number of stripes minus 1.
    pub last_stripe: u8,
}

impl Placement {
    pub fn to_bytes(self) -> [u8; 3] {
        [self.tree_offset, self.stripe, self.last_stripe]
    }

    pub fn from_bytes([tree_offset, stripe, last_stripe]: [u8; 3]) -> Self {
        Self { tree_offset, stripe, last_stripe }
    }

    pub fn is_valid(self) -> bool {
        self.stripe <= self.last_stripe && usize::from(self.last_stripe.max(self.tree_offset)) < MAX_TREE_COUNT
    }
}

/// Fixed by the origin when it starts the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogDescriptor {
    pub text_model: u32,
    pub placement: Placement,
}

impl Default for LogDescriptor {
    fn default() -> Self {
        Self { text_model: BUILTIN_TEXT_MODEL, placement: Placement::default() }
    }
}

impl LogDescriptor {
    /// The built-in model has the short code, so its long code is free to announce a placement.
    pub fn encode(self, writer: &mut Writer<impl BitSink>) {
        let Placement { tree_offset, stripe, last_stripe } = self.placement;
        if self.placement != Placement::default() {
            writer.write_flag(true);
            writer.write_bits(BUILTIN_TEXT_MODEL, 32);
            writer.write_bounded(tree_offset.into(), MAX_TREE_COUNT as u32);
            writer.write_golomb(last_stripe.into(), 0);
            writer.write_bounded(stripe.into(), u32::from(last_stripe) + 1);
        }
        if writer.write_flag(self.text_model != BUILTIN_TEXT_MODEL) {
            writer.write_bits(self.text_model, 32);
        }
    }

    pub fn decode(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        let read_model = |reader: &mut Reader<_>| reader.read_flag()?.then(|| reader.read_bits(32)).transpose();
        let model = read_model(reader)?;
        if model != Some(BUILTIN_TEXT_MODEL) {
            return Ok(Self { text_model: model.unwrap_or(BUILTIN_TEXT_MODEL), ..Self::default() });
        }
        let tree_offset = reader.read_bounded(MAX_TREE_COUNT as u32)? as u8;
        let last_stripe = check_below("last stripe", reader.read_golomb(0)?, MAX_TREE_COUNT)?;
        let stripe = reader.read_bounded(last_stripe + 1)? as u8;
        let placement = Placement { tree_offset, stripe, last_stripe: last_stripe as u8 };
        Ok(Self { text_model: read_model(reader)?.unwrap_or(BUILTIN_TEXT_MODEL), placement })
    }
}
