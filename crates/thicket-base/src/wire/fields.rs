//! The codes of the fields that several parts of the wire format share.

use super::bits::{BitReader, BitSink, BitSource, BitWriter, DecodeResult, Reader, Writer, check_below};
use crate::message::{RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};

pub fn write_server(server: ServerId, writer: &mut Writer<impl BitSink>) {
    writer.write_golomb(server.0.into(), 8);
}

pub fn read_server(reader: &mut Reader<impl BitSource>) -> DecodeResult<ServerId> {
    Ok(ServerId(check_below("server", reader.read_golomb(8)?, 1 << 16)? as u16))
}

/// The Exp-Golomb order for the distances in a list of `count` servers: longer lists are denser.
pub fn get_server_list_order(count: u32) -> u32 {
    7u32.saturating_sub(count.max(1).ilog2())
}

/// `servers` is in ascending order.
pub fn write_servers(servers: &[ServerId], writer: &mut Writer<impl BitSink>) {
    writer.write_golomb(servers.len() as u32, 1);
    write_server_distances(servers, get_server_list_order(servers.len() as u32), writer);
}

/// Writes the distance of each of the ascending `servers` from the previous one, with the Exp-Golomb `order`.
pub fn write_server_distances(servers: &[ServerId], order: u32, writer: &mut Writer<impl BitSink>) {
    let mut next = 0;
    for server in servers {
        writer.write_golomb(u32::from(server.0) - next, order);
        next = u32::from(server.0) + 1;
    }
}

pub fn read_servers(reader: &mut Reader<impl BitSource>) -> DecodeResult<Vec<ServerId>> {
    let count = reader.read_golomb(1)?;
    read_server_distances(count, get_server_list_order(count), reader)
}

pub fn read_server_distances(
    count: u32,
    order: u32,
    reader: &mut Reader<impl BitSource>,
) -> DecodeResult<Vec<ServerId>> {
    let mut next = 0;
    let read_next = |_| {
        let server = check_below("server", next + u64::from(reader.read_golomb(order)?), 1 << 16)?;
        next = u64::from(server) + 1;
        Ok(ServerId(server as u16))
    };
    (0..count).map(read_next).collect()
}

/// `room` was made by [`RoomId::from_creator`].
pub fn write_created_room(room: RoomId, writer: &mut Writer<impl BitSink>) {
    write_server(ServerId(((room.0 >> 32) - 1) as u16), writer);
    writer.write_bits(room.get_flags(), RoomId::FLAG_BITS);
    writer.write_bits(room.0, 32);
}

pub fn read_created_room(reader: &mut Reader<impl BitSource>) -> DecodeResult<RoomId> {
    let (creator, flags) = (read_server(reader)?, reader.read_bits(RoomId::FLAG_BITS)?);
    Ok(RoomId::from_creator(creator, reader.read_bits(32)?).with_flags(flags as u8))
}

/// `room` is configured, or was made by [`RoomId::from_creator`].
pub fn write_room(room: RoomId, writer: &mut BitWriter) {
    writer.write_flag(room.get_configured_index().is_some());
    match room.get_configured_index() {
        Some(index) => writer.write_golomb(index as u32, 3),
        None => write_created_room(room, writer),
    }
}

pub fn read_room(reader: &mut BitReader) -> DecodeResult<RoomId> {
    match reader.read_flag()? {
        true => Ok(RoomId::from_configured_index(check_below("room index", reader.read_golomb(3)?, 1 << 24)? as usize)),
        false => read_created_room(reader),
    }
}

/// `rooms` does not contain [`RoomId::FEDERATION`].
pub fn write_rooms(rooms: &[RoomId], writer: &mut BitWriter) {
    writer.write_golomb(rooms.len() as u32, 1);
    rooms.iter().for_each(|&room| write_room(room, writer));
}

pub fn read_rooms(reader: &mut BitReader) -> DecodeResult<Vec<RoomId>> {
    let count = check_below("room count", reader.read_golomb(1)?, 1 << 8)?;
    (0..count).map(|_| read_room(reader)).collect()
}

/// Reads an Exp-Golomb code and adds `base`. The result plus 1 is less than [`OPEN_END`].
pub fn read_sequence(reader: &mut Reader<impl BitSource>, order: u32, base: u32) -> DecodeResult<u32> {
    check_below("sequence", u64::from(base) + u64::from(reader.read_golomb(order)?), OPEN_END as usize - 1)
}

/// Writes the number of boundaries, the first, and the distances between them. An odd number leaves the set open.
pub fn write_ranges(ranges: &RangeSet, writer: &mut Writer<impl BitSink>) {
    let iterate_boundaries = || ranges.iter().flat_map(|range| [range.start, range.end]).filter(|&end| end != OPEN_END);
    writer.write_golomb(iterate_boundaries().count() as u32, 1);
    let (mut next, mut order) = (0, 3);
    for boundary in iterate_boundaries() {
        writer.write_golomb(boundary - next, order);
        (next, order) = (boundary + 1, 0);
    }
}

pub fn read_ranges(reader: &mut Reader<impl BitSource>) -> DecodeResult<RangeSet> {
    let (mut ranges, mut next, mut order) = (RangeSet::default(), 0, 3);
    for index in 0..check_below("boundary count", reader.read_golomb(1)?, 1 << 14)? {
        let boundary = read_sequence(reader, order, next)?;
        if index % 2 == 0 {
            ranges.insert(boundary..OPEN_END);
        } else {
            ranges.remove(boundary..OPEN_END);
        }
        (next, order) = (boundary + 1, 0);
    }
    Ok(ranges)
}
