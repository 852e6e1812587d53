//! The payloads of [`MessageKind::Directory`](crate::MessageKind::Directory) messages.
//!
//! The first byte holds the format version (2 bits), the record type (3 bits) and flags (3 bits). Integers are LEB128.
//! A room is its creator's index and a 4-byte nonce. A name is the rest of the payload.
//! A declaration is its version, its answered count and the 4-byte incarnation of each earlier log. A count of 0 at the end
//! of the payload is omitted.

use super::{Access, Description, UserId, is_valid_name};
use crate::message::{RoomId, ServerId};

const FORMAT_VERSION: u8 = 0;
/// The declarations in these logs name the older ones in turn.
const MAX_EARLIER_LOGS: usize = 4;

/// Incarnations, followed by `None` for each unused element.
pub(super) type EarlierLogs = [Option<u32>; MAX_EARLIER_LOGS];

/// What a server or a user last declared about its own membership. The greatest value wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Declaration {
    pub version: u32,
    pub is_joined: bool,
    /// The number of invitations that this declaration answers.
    pub answered_count: u32,
    /// Whether it repeats an earlier declaration in order to override a recovered one. Only its origin uses this.
    pub is_correction: bool,
    /// The other logs in which the origin had a request of this member when it wrote this. Only the origin uses them.
    pub earlier_logs: EarlierLogs,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Record {
    /// To every server: the origin created an open room.
    Announce { nonce: u32, name: String, is_urgent: bool },
    /// To every server: the origin joined or left a room. Only the origin retains it for a private room.
    DeclareServer { room: RoomId, is_open: bool, declaration: Declaration },
    /// To every server: an invitation for a user of `server` follows in a private room. Only `server` retains it.
    InviteServer { room: RoomId, server: ServerId },
    /// In a private room: the message's user created it.
    Describe(Description),
    /// In a private room.
    InviteUser(UserId),
    /// In a private room: the message's user joined or left it.
    DeclareUser(Declaration),
}

impl Record {
    /// Returns whether the record travels in [`RoomId::FEDERATION`] rather than in the room that it is about.
    pub fn is_global(&self) -> bool {
        matches!(self, Self::Announce { .. } | Self::DeclareServer { .. } | Self::InviteServer { .. })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![0];
        let (record_type, flags) = match self {
            Self::Announce { nonce, name, is_urgent } => {
                bytes.extend(nonce.to_be_bytes());
                bytes.extend(name.bytes());
                (0, [*is_urgent, false, false])
            }
            Self::DeclareServer { room, is_open, declaration } => {
                write_room(&mut bytes, *room);
                write_declaration(&mut bytes, declaration);
                (1, [declaration.is_joined, *is_open, declaration.is_correction])
            }
            Self::InviteServer { room, server } => {
                write_room(&mut bytes, *room);
                write_integer(&mut bytes, server.0.into());
                (2, [false; 3])
            }
            Self::Describe(description) => {
                let is_direct = description.access == Access::Direct;
                bytes.extend(description.name.bytes().filter(|_| !is_direct));
                (3, [description.is_urgent, is_direct, false])
            }
            Self::InviteUser(user) => {
                write_integer(&mut bytes, user.server.0.into());
                bytes.extend(user.name.bytes());
                (4, [false; 3])
            }
            Self::DeclareUser(declaration) => {
                write_declaration(&mut bytes, declaration);
                (5, [declaration.is_joined, false, declaration.is_correction])
            }
        };
        let flags = flags.map(u8::from);
        bytes[0] = FORMAT_VERSION << 6 | record_type << 3 | flags[2] << 2 | flags[1] << 1 | flags[0];
        bytes
    }

    /// Returns `None` for a malformed payload, and for an unknown version or type.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let (&header, rest) = payload.split_first().filter(|(header, _)| **header >> 6 == FORMAT_VERSION)?;
        let (mut reader, flags) = (Reader(rest), [header & 1 != 0, header & 2 != 0, header & 4 != 0]);
        let record = match header >> 3 & 7 {
            0 => Self::Announce { nonce: reader.read_u32()?, name: reader.read_name()?, is_urgent: flags[0] },
            1 => Self::DeclareServer {
                room: reader.read_room()?,
                is_open: flags[1],
                declaration: reader.read_declaration(flags)?,
            },
            2 => Self::InviteServer { room: reader.read_room()?, server: reader.read_server()? },
            3 if flags[1] => {
                Self::Describe(Description { name: String::new(), access: Access::Direct, is_urgent: flags[0] })
            }
            3 => Self::Describe(Description {
                name: reader.read_name()?,
                access: Access::InviteOnly,
                is_urgent: flags[0],
            }),
            4 => Self::InviteUser(UserId { server: reader.read_server()?, name: reader.read_name()?.into() }),
            5 => Self::DeclareUser(reader.read_declaration(flags)?),
            _ => return None,
        };
        reader.0.is_empty().then_some(record)
    }
}

fn write_integer(bytes: &mut Vec<u8>, mut value: u32) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

fn write_room(bytes: &mut Vec<u8>, room: RoomId) {
    write_integer(bytes, super::get_creator(room).0.into());
    bytes.extend((room.0 as u32).to_be_bytes());
}

fn write_declaration(bytes: &mut Vec<u8>, declaration: &Declaration) {
    write_integer(bytes, declaration.version);
    if declaration.answered_count > 0 || declaration.earlier_logs[0].is_some() {
        write_integer(bytes, declaration.answered_count);
    }
    bytes.extend(declaration.earlier_logs.into_iter().flatten().flat_map(u32::to_be_bytes));
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn read_integer(&mut self) -> Option<u32> {
        let length = self.0.iter().take(5).position(|byte| *byte < 0x80)? + 1;
        let bytes = self.0.split_off(..length)?;
        bytes.iter().rfold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)).try_into().ok()
    }

    fn read_u32(&mut self) -> Option<u32> {
        Some(u32::from_be_bytes(self.0.split_off(..4)?.try_into().ok()?))
    }

    fn read_server(&mut self) -> Option<ServerId> {
        Some(ServerId(self.read_integer()?.try_into().ok()?))
    }

    fn read_room(&mut self) -> Option<RoomId> {
        Some(RoomId::from_creator(self.read_server()?, self.read_u32()?))
    }

    fn read_declaration(&mut self, [is_joined, _, is_correction]: [bool; 3]) -> Option<Declaration> {
        let version = self.read_integer()?;
        let answered_count = if self.0.is_empty() { 0 } else { self.read_integer()? };
        let earlier_logs = std::array::from_fn(|_| self.read_u32());
        Some(Declaration { version, is_joined, answered_count, is_correction, earlier_logs })
    }

    fn read_name(&mut self) -> Option<String> {
        str::from_utf8(std::mem::take(&mut self.0)).ok().filter(|name| is_valid_name(name)).map(str::to_owned)
    }
}
