//! Encrypts and authenticates a series of records, from one server's key to another's.
//!
//! The one-way handshake Noise X hides the exporter. Its transport messages, the *blocks*, have consecutive nonces, so none can be
//! dropped, repeated or moved.

use std::io::{ErrorKind, Read};

use snow::{Builder, TransportState};

use super::{BundleError, MAX_BUNDLE_BYTES};
use crate::config::{Config, Key, Roster};
use crate::link::SeededResolver;
use crate::message::ServerId;
use crate::wire::WIRE_VERSION;

const MAGIC: &[u8] = b"thicket bundle\n\0";
/// An ephemeral key, the encrypted static key, and the tag of an empty payload.
const HANDSHAKE_BYTES: usize = 96;
const TAG_BYTES: usize = 16;
/// A block also has its tag, and a byte that says whether it ends a record.
const MAX_PIECE_BYTES: usize = u16::MAX as usize - TAG_BYTES - 1;
const MAX_RECORD_BYTES: usize = 16 << 20;

fn build_header(federation_digest: u32, recipient: ServerId) -> Vec<u8> {
    [MAGIC, &WIRE_VERSION.to_be_bytes(), &federation_digest.to_be_bytes(), &recipient.0.to_be_bytes()].concat()
}

fn begin_handshake<'a>(header: &'a [u8], private_key: &'a Key, seed: [u8; 32]) -> Result<Builder<'a>, snow::Error> {
    Builder::with_resolver("Noise_X_25519_ChaChaPoly_SHA256".parse()?, Box::new(SeededResolver { seed }))
        .prologue(header)?
        .local_private_key(private_key)
}

pub struct Sealer {
    transport: TransportState,
    /// The bytes of the file that the caller has yet to take.
    pub output: Vec<u8>,
}

impl Sealer {
    /// `roster` must have every update that is known. `seed` must be secret and unique.
    pub fn new(config: &Config, roster: &Roster, recipient: ServerId, seed: [u8; 32]) -> Result<Self, BundleError> {
        let entry = roster.get_server(recipient).filter(|entry| !entry.is_retired && recipient != config.server);
        let public_key = entry.ok_or(BundleError::InvalidRecipient)?.public_key;
        let (header, mut message) = (build_header(config.federation.digest, recipient), [0; HANDSHAKE_BYTES]);
        let mut write_handshake = || {
            let builder = begin_handshake(&header, &config.private_key, seed)?;
            let mut handshake = builder.remote_public_key(&public_key)?.build_initiator()?;
            handshake.write_message(&[], &mut message)?;
            handshake.into_transport_mode()
        };
        let transport = write_handshake().map_err(|_| BundleError::InvalidRecipient)?;
        Ok(Self { transport, output: [&header[..], &message].concat() })
    }

    /// `record` is not empty.
    pub fn write_record(&mut self, record: &[u8]) {
        let mut pieces = record.chunks(MAX_PIECE_BYTES).peekable();
        while let Some(piece) = pieces.next() {
            let plaintext = [piece, &[u8::from(pieces.peek().is_none())]].concat();
            let mut block = vec![0; plaintext.len() + TAG_BYTES];
            self.transport.write_message(&plaintext, &mut block).expect("the block has at most 65,535 bytes");
            self.output.extend((block.len() as u16).to_be_bytes().into_iter().chain(block));
        }
    }
}

struct Input<R> {
    reader: R,
    offset: u64,
}

impl<R: Read> Input<R> {
    /// Returns fewer than `count` bytes only at the end of the file.
    fn read_available(&mut self, count: usize) -> Result<Vec<u8>, BundleError> {
        let mut bytes = Vec::with_capacity(count);
        match (&mut self.reader).take(count as u64).read_to_end(&mut bytes) {
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error.into()),
            _ => self.offset += bytes.len() as u64,
        }
        if self.offset > MAX_BUNDLE_BYTES { Err(BundleError::Oversized) } else { Ok(bytes) }
    }

    fn read_bytes(&mut self, count: usize) -> Result<Vec<u8>, BundleError> {
        let bytes = self.read_available(count)?;
        if bytes.len() == count { Ok(bytes) } else { Err(BundleError::Truncated(self.offset)) }
    }

    fn read_integer(&mut self, byte_count: usize) -> Result<u32, BundleError> {
        Ok(self.read_bytes(byte_count)?.into_iter().fold(0, |value, byte| value << 8 | u32::from(byte)))
    }
}

pub struct Opener<R> {
    input: Input<R>,
    transport: TransportState,
}

impl<R: Read> Opener<R> {
    /// Also returns the exporter.
    pub fn open(config: &Config, reader: R) -> Result<(Self, ServerId), BundleError> {
        let mut input = Input { reader, offset: 0 };
        if !MAGIC.starts_with(&input.read_available(MAGIC.len())?) {
            return Err(BundleError::NotBundle);
        }
        let (version, digest) = (input.read_integer(4)?, input.read_integer(4)?);
        let recipient = ServerId(input.read_integer(2)? as u16);
        if version != WIRE_VERSION {
            return Err(BundleError::Version { actual: version, expected: WIRE_VERSION });
        } else if digest != config.federation.digest {
            return Err(BundleError::Federation { actual: digest, expected: config.federation.digest });
        } else if recipient != config.server {
            return Err(BundleError::Misaddressed(recipient));
        }
        let (header, message) = (build_header(digest, recipient), input.read_bytes(HANDSHAKE_BYTES)?);
        let read_handshake = |private_key: &Key| {
            // The responder of a one-way handshake draws no key.
            let mut handshake = begin_handshake(&header, private_key, [0; 32])?.build_responder()?;
            handshake.read_message(&message, &mut [])?;
            handshake.into_transport_mode()
        };
        let transport = config.list_private_keys().iter().find_map(|key| read_handshake(key).ok());
        let transport = transport.ok_or(BundleError::Undecryptable)?;
        let mut servers = config.roster.servers.iter();
        let index =
            servers.position(|entry| !entry.is_retired && transport.get_remote_static() == Some(&entry.public_key));
        Ok((Self { input, transport }, ServerId(index.ok_or(BundleError::UnknownExporter)? as u16)))
    }

    pub fn get_offset(&self) -> u64 {
        self.input.offset
    }

    pub fn read_record(&mut self) -> Result<Vec<u8>, BundleError> {
        let mut record = Vec::new();
        while record.len() < MAX_RECORD_BYTES {
            let (offset, block_length) = (self.input.offset, self.input.read_integer(2)? as usize);
            let (block, mut plaintext) = (self.input.read_bytes(block_length)?, vec![0; block_length]);
            let length =
                self.transport.read_message(&block, &mut plaintext).map_err(|_| BundleError::Altered(offset))?;
            let (&is_last, piece) = plaintext[..length].split_last().ok_or(BundleError::Altered(offset))?;
            record.extend(piece);
            if is_last == 1 {
                return Ok(record);
            }
        }
        Err(BundleError::InvalidRecord(format!("it exceeds {MAX_RECORD_BYTES} bytes")))
    }

    pub fn check_end(&mut self) -> Result<(), BundleError> {
        let offset = self.input.offset;
        if self.input.read_available(1)?.is_empty() { Ok(()) } else { Err(BundleError::TrailingData(offset)) }
    }
}
