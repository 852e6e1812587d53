//! What a server must know about a log before it can request the log's messages.

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::bits::{BitSink, BitSource, DecodeResult, Reader, Writer, check_below};
use super::fields::{read_server, write_server};
use crate::audience::{Audience, MAX_EXTRA_SERVERS};
use crate::config::BUILTIN_TEXT_MODEL;
use crate::federation::MAX_TREE_COUNT;
use crate::message::ServerId;

/// In a stored [`Placement`], this bit of the tree offset says that the extra servers of a scoped log follow.
const SCOPED_FLAG: u8 = 0x80;
/// In a lineage record, this stands in place of a text model's number before the audience of a scoped log.
const SCOPED_MODEL: u32 = u32::MAX;

/// Where a log travels. A busy origin writes its messages in turn to several logs, the *stripes*, which use different trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// The distance from the origin's default tree to that of the log.
    pub tree_offset: u8,
    /// The log's index among its stripes, whose incarnations are consecutive. At most `last_stripe`.
    pub stripe: u8,
    /// The number of stripes minus 1.
    pub last_stripe: u8,
    pub audience: Audience,
}

impl Placement {
    /// Omits the audience. A node that takes a scoped log for one of all servers only causes needless requests.
    pub fn to_bytes(self) -> [u8; 3] {
        [self.tree_offset, self.stripe, self.last_stripe]
    }

    pub fn from_bytes([tree_offset, stripe, last_stripe]: [u8; 3]) -> Self {
        Self { tree_offset, stripe, last_stripe, audience: Audience::ALL }
    }

    pub fn is_valid(self) -> bool {
        self.stripe <= self.last_stripe && usize::from(self.last_stripe.max(self.tree_offset)) < MAX_TREE_COUNT
    }
}

impl Serialize for Placement {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let extra_servers = Vec::from_iter(self.audience.list_extra_servers());
        match self.audience.is_scoped() {
            true => {
                (self.tree_offset | SCOPED_FLAG, self.stripe, self.last_stripe, extra_servers).serialize(serializer)
            }
            false => self.to_bytes().serialize(serializer),
        }
    }
}

struct PlacementVisitor;

impl<'a> Visitor<'a> for PlacementVisitor {
    type Value = Placement;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("three bytes and, for a scoped log, its extra servers")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut fields: A) -> Result<Placement, A::Error> {
        let placement = Placement::from_bytes(fields.next_element()?.ok_or(de::Error::invalid_length(0, &self))?);
        if placement.tree_offset & SCOPED_FLAG == 0 {
            return Ok(placement);
        }
        let extra_servers: Vec<ServerId> = fields.next_element()?.ok_or(de::Error::invalid_length(1, &self))?;
        let audience = Audience::from_extra_servers(extra_servers);
        Ok(Placement { tree_offset: placement.tree_offset ^ SCOPED_FLAG, audience, ..placement })
    }
}

impl<'a> Deserialize<'a> for Placement {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, PlacementVisitor)
    }
}

/// `audience` is scoped.
pub fn write_scoped_audience(audience: Audience, writer: &mut Writer<impl BitSink>) {
    writer.write_unary(audience.list_extra_servers().count() as u32);
    audience.list_extra_servers().for_each(|server| write_server(server, writer));
}

pub fn read_scoped_audience(reader: &mut Reader<impl BitSource>) -> DecodeResult<Audience> {
    let servers = (0..reader.read_unary(MAX_EXTRA_SERVERS + 1)?).map(|_| read_server(reader));
    servers.collect::<DecodeResult<Vec<_>>>().map(Audience::from_extra_servers)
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
    pub fn with_audience(self, audience: Audience) -> Self {
        Self { placement: Placement { audience, ..self.placement }, ..self }
    }

    pub fn encode(self, writer: &mut Writer<impl BitSink>) {
        let audience = self.placement.audience;
        if writer.write_flag(self != Self::default()) {
            if writer.write_flag(audience.is_scoped()) {
                write_scoped_audience(audience, writer);
            }
            self.with_audience(Audience::ALL).encode_stored(writer);
        }
    }

    pub fn decode(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        if !reader.read_flag()? {
            return Ok(Self::default());
        }
        let audience = reader.read_flag()?.then(|| read_scoped_audience(reader)).transpose()?;
        Ok(Self::decode_stored(reader)?.with_audience(audience.unwrap_or_default()))
    }

    /// Writes the code of lineage records, which extends that of earlier releases. The built-in model has the short code, so its
    /// long code is free to announce a placement.
    pub fn encode_stored(self, writer: &mut Writer<impl BitSink>) {
        let Placement { tree_offset, stripe, last_stripe, audience } = self.placement;
        if audience.is_scoped() {
            writer.write_flag(true);
            writer.write_bits(SCOPED_MODEL, 32);
            write_scoped_audience(audience, writer);
        }
        if self.placement.to_bytes() != [0; 3] {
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

    pub fn decode_stored(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        let read_model = |reader: &mut Reader<_>| reader.read_flag()?.then(|| reader.read_bits(32)).transpose();
        let (mut placement, mut model) = (Placement::default(), read_model(reader)?);
        if model == Some(SCOPED_MODEL) {
            placement.audience = read_scoped_audience(reader)?;
            model = read_model(reader)?;
        }
        if model == Some(BUILTIN_TEXT_MODEL) {
            placement.tree_offset = reader.read_bounded(MAX_TREE_COUNT as u32)? as u8;
            let last_stripe = check_below("last stripe", reader.read_golomb(0)?, MAX_TREE_COUNT)?;
            (placement.stripe, placement.last_stripe) =
                (reader.read_bounded(last_stripe + 1)? as u8, last_stripe as u8);
            model = read_model(reader)?;
        }
        Ok(Self {
            text_model: check_below("text model", model.unwrap_or(BUILTIN_TEXT_MODEL), SCOPED_MODEL as usize)?,
            placement,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::bits::{BitReader, BitWriter};

    #[test]
    fn audience_survives_every_code_and_leaves_earlier_stored_forms_unchanged() {
        assert_eq!(postcard::from_bytes(&[3, 1, 5, 9]), Ok((Placement::from_bytes([3, 1, 5]), 9u8)));
        for audience in [Audience::ALL, Audience::PEERS, Audience::from_extra_servers([7, 2999, 3].map(ServerId))] {
            for (text_model, bytes) in [(BUILTIN_TEXT_MODEL, [0; 3]), (77, [0; 3]), (77, [3, 1, 5])] {
                let descriptor =
                    LogDescriptor { text_model, placement: Placement::from_bytes(bytes) }.with_audience(audience);
                let mut writer = BitWriter::default();
                descriptor.encode(&mut writer);
                descriptor.encode_stored(&mut writer);
                let mut reader = BitReader::new(writer.as_payload());
                assert_eq!(LogDescriptor::decode(&mut reader), Ok(descriptor));
                assert_eq!(LogDescriptor::decode_stored(&mut reader), Ok(descriptor));
                let stored = postcard::to_extend(&(descriptor.placement, 9u8), Vec::new()).unwrap();
                assert_eq!(postcard::from_bytes(&stored), Ok((descriptor.placement, 9u8)));
            }
        }
    }
}
