//! The records that ask which servers have a message.

use std::collections::BTreeSet;

use super::bits::{BitReader, BitWriter, DecodeResult};
use super::fields::{
    read_created_room, read_sequence, read_server, read_servers, write_created_room, write_server, write_servers,
};
use crate::message::{LogId, MessageId, Payload, RoomId, ServerId};

/// The kind of the optional item that holds one of these records on a net.
const NET_KIND: u32 = 4;

/// The answers to a query. A server in neither set has not answered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    /// The room's servers that have stored the message, whether it is shown or held.
    pub stored: BTreeSet<ServerId>,
    /// The room's servers that lacked the message when they answered.
    pub missing: BTreeSet<ServerId>,
    /// Whether no more answers will come.
    pub is_final: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ReceiptRecord {
    /// Asks the receiver, and the servers beyond it that subscribe to this room or are in this list.
    Query(RoomId, Vec<ServerId>),
    /// The answers since the sender's previous `Report`.
    Report(Box<Receipts>),
}

pub fn write_receipt_record(id: MessageId, record: &ReceiptRecord, writer: &mut BitWriter) {
    write_server(id.log.origin, writer);
    writer.write_bits(id.log.incarnation, 32);
    writer.write_golomb(id.sequence, 8);
    writer.write_flag(matches!(record, ReceiptRecord::Query(..)));
    match record {
        ReceiptRecord::Query(room, recipients) => {
            if writer.write_flag(room.is_created()) {
                write_created_room(*room, writer);
            } else {
                writer.write_golomb(room.get_configured_index().map_or(0, |index| index as u32 + 1), 4);
            }
            write_servers(recipients, writer);
        }
        ReceiptRecord::Report(receipts) => {
            writer.write_flag(receipts.is_final);
            for servers in [&receipts.stored, &receipts.missing] {
                write_servers(&Vec::from_iter(servers.iter().copied()), writer);
            }
        }
    }
}

pub fn read_receipt_record(reader: &mut BitReader) -> DecodeResult<(MessageId, ReceiptRecord)> {
    let log = LogId { origin: read_server(reader)?, incarnation: reader.read_bits(32)? };
    let id = MessageId { log, sequence: read_sequence(reader, 8, 0)? };
    let record = match (reader.read_flag()?, reader.read_flag()?) {
        (true, true) => ReceiptRecord::Query(read_created_room(reader)?, read_servers(reader)?),
        (true, false) => {
            let index = reader.read_golomb(4)?.checked_sub(1);
            let room = index.map_or(RoomId::UNDISCLOSED, |index| RoomId::from_configured_index(index as usize));
            ReceiptRecord::Query(room, read_servers(reader)?)
        }
        (false, is_final) => {
            let mut read_set = || read_servers(reader).map(FromIterator::from_iter);
            ReceiptRecord::Report(Box::new(Receipts { stored: read_set()?, missing: read_set()?, is_final }))
        }
    };
    Ok((id, record))
}

/// Returns the kind and the body of an optional item.
pub fn encode_net_receipt(id: MessageId, record: &ReceiptRecord) -> (u32, Payload) {
    let mut writer = BitWriter::default();
    write_receipt_record(id, record, &mut writer);
    (NET_KIND, writer.into_payload())
}

/// Returns `None` if `kind` is that of another item, or if `body` is malformed.
pub fn decode_net_receipt(kind: u32, body: &Payload) -> Option<(MessageId, ReceiptRecord)> {
    (kind == NET_KIND).then(|| read_receipt_record(&mut BitReader::new(body)).ok())?
}
