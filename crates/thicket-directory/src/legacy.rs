//! Converts the room records of wire version 6 to marks. They stay in their logs, so a lost disk brings them back.
//!
//! The first byte holds the version 0 (2 bits), the type (3 bits) and flags (3 bits). Integers are LEB128, a room is its
//! creator's index and a 4-byte nonce, and a name is the rest of the payload. A *declaration* of a join or leave has a
//! version, and the number of invitations that it answers. The greatest declaration of a member is in force.

use sha2::{Digest, Sha256};

use super::local_state::Subscription;
use super::marks::{Mark, MarkKind};
use super::member::Member;
use super::names::normalize_user_name;
use super::state::{get_digest_prefix, get_inviter_tag};
use super::{Access, Description, Room, UserId};
use thicket_base::message::{MAX_USER_NAME_BYTES, Message, RoomId, ServerId};

/// Set in the tag of each converted mark. Below it, a declaration has its rank and, in the low 16 bits, its answered count.
const LEGACY_FLAG: u64 = 1 << 50;

struct Declaration {
    version: u32,
    is_joined: bool,
    answered_count: u32,
}

const CREATOR: Declaration = Declaration { version: 0, is_joined: true, answered_count: 0 };

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn read_value<T: serde::de::DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.0).ok()?;
        self.0 = rest;
        Some(value)
    }

    fn read_room(&mut self, creator: Option<ServerId>) -> Option<RoomId> {
        let creator = creator.or_else(|| self.read_value())?;
        Some(RoomId::from_creator(creator, u32::from_be_bytes(self.read_value()?)))
    }

    fn read_declaration(&mut self, is_joined: bool) -> Option<Declaration> {
        Some(Declaration { version: self.read_value()?, is_joined, answered_count: self.read_value().unwrap_or(0) })
    }

    fn read_name(&self) -> Option<&str> {
        str::from_utf8(self.0).ok().filter(|name| (1..=MAX_USER_NAME_BYTES).contains(&name.len()))
    }
}

fn convert_user(server: ServerId, name: &str) -> UserId {
    UserId { server, name: normalize_user_name(name).as_deref().unwrap_or(name).into() }
}

/// Returns the room that `message` is about with the record applied, unless it is invalid or does not concern `server`.
pub(super) fn apply_record(server: ServerId, message: &Message, copy_room: impl Fn(RoomId) -> Room) -> Option<Room> {
    let (&header, fields) = message.payload.bytes.split_first()?;
    let (origin, record_type, mut reader) = (message.id.log.origin, header >> 3, Reader(fields));
    let flags = [header & 1 != 0, header & 2 != 0];
    let id = match (record_type, message.room == RoomId::FEDERATION) {
        (0, true) => reader.read_room(Some(origin))?,
        (1 | 2, true) => reader.read_room(None)?,
        (3..=5, false) => message.room,
        _ => return None,
    };
    let mut room = Some(id).filter(|id| id.is_created() && !id.is_seeded() && id.get_flags() == 0).map(copy_room)?;
    let is_converted = |member: &Member| member.marks.iter().any(|mark| mark.tag & LEGACY_FLAG != 0);
    let is_later_room = room.get_description().is_some() && !room.state.members.iter().any(is_converted);
    if is_later_room || message.addressing != Default::default() {
        return None;
    }

    let (author, origin_entry) = (convert_user(origin, &message.user), UserId::from_server(origin));
    match record_type {
        0 => {
            let description =
                Description { name: reader.read_name()?.into(), access: Access::Open, is_urgent: flags[0] };
            room.state.description.get_or_insert(description);
            add_declaration(room.state.edit_member(&origin_entry), CREATOR);
        }
        1 if flags[1] => add_declaration(room.state.edit_member(&origin_entry), reader.read_declaration(flags[0])?),
        // These only tell a server to subscribe to a private room.
        1 if origin == server => {}
        2 if origin == server || reader.read_value() == Some(server) => {}
        3 if id.get_creator() == Some(origin) => {
            let (name, access) =
                if flags[1] { ("", Access::Direct) } else { (reader.read_name()?, Access::InviteOnly) };
            room.state.description.get_or_insert(Description { name: name.into(), access, is_urgent: flags[0] });
            let member = room.state.edit_member(&author);
            member.marks.add(MarkKind::ADMINISTRATOR, 0);
            add_declaration(member, CREATOR);
        }
        4 => {
            let member = room.state.edit_member(&convert_user(reader.read_value()?, reader.read_name()?));
            let invitation_hash = get_digest_prefix(Sha256::new_with_prefix(message.id.to_string()));
            member.marks.add(MarkKind::INVITED, LEGACY_FLAG | invitation_hash >> 32);
            member.marks.add(MarkKind::INVITED, get_inviter_tag(&author));
            update_marks(member);
        }
        5 => add_declaration(room.state.edit_member(&author), reader.read_declaration(flags[0])?),
        _ => return None,
    }
    room.local.has_legacy_messages = true;
    Some(room)
}

fn add_declaration(member: &mut Member, Declaration { version, is_joined, answered_count }: Declaration) {
    let rank = u64::from(version) << 1 | u64::from(is_joined);
    let kind = if is_joined { MarkKind::ACCEPTED } else { MarkKind::LEFT };
    member.marks.add(kind, LEGACY_FLAG | rank << 16 | u64::from(answered_count.min(u16::MAX.into())));
    update_marks(member);
}

/// Cancels each declaration that a later one replaces, and each leave that an invitation follows.
fn update_marks(member: &mut Member) {
    let converted: Vec<_> = member.marks.iter().filter(|mark| mark.tag & LEGACY_FLAG != 0).collect();
    let (invitations, declarations): (Vec<Mark>, Vec<Mark>) =
        converted.into_iter().partition(|mark| mark.kind == MarkKind::INVITED);
    let greatest_tag = declarations.iter().map(|mark| mark.tag).max();
    for mark in declarations {
        let is_invited_again = mark.kind == MarkKind::LEFT && invitations.len() as u64 > mark.tag & 0xffff;
        member.marks.merge_mark(Mark { is_cancelled: Some(mark.tag) < greatest_tag || is_invited_again, ..mark });
    }
    if !member.is_server() {
        member.marks.add(MarkKind::ACCOUNT, 0);
    }
}

/// Records that an upgraded server is subscribed to `room` and has fetched its history, if it was in it.
pub(super) fn finish_import(server: ServerId, room: &mut Room) {
    if room.has_server(server) {
        let backfilled_origins = room.state.list_known_servers().into_iter().collect();
        room.local.subscription = Some(Subscription { backfilled_origins });
        room.local.has_skipped_messages = room.is_private();
        room.local.has_history = true;
    }
}
