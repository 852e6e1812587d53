//! How clients and operators refer to a room: by its identifier, or by a name that only one room has.

use std::sync::Arc;

use thicket_core::directory::{Membership, Room, RoomTable, fold_room_name};
use thicket_core::{RoomId, ServerId};

use crate::roster::Roster;

const DIRECT_PREFIX: &str = "direct-";

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum LookupError {
    #[error("room {0:?} is unknown")]
    Unknown(String),
    #[error("several rooms have a name like {0:?}; use one of their identifiers: {list}", list = .1.join(", "))]
    Ambiguous(String, Vec<String>),
}

/// Returns the identifier of `room`: a seeded room's name, `CREATOR-NONCE` with any flags before the nonce, or `direct-NUMBER`.
pub fn format_room(roster: &Roster, room: RoomId) -> String {
    match (room.get_seed_index(), room.get_creator()) {
        (Some(index), _) => roster.rooms.get(index).map(|room| room.name.clone()).unwrap_or_default(),
        (None, Some(creator)) => {
            format!("{}-{:08x}", creator.0, u64::from(room.get_flags()) << 32 | u64::from(room.0 as u32))
        }
        (None, None) => format!("{DIRECT_PREFIX}{:x}", room.0),
    }
}

fn parse_identifier(roster: &Roster, text: &str) -> Option<RoomId> {
    let parse_created = || {
        let (creator, digits) = text.split_once('-')?;
        let number = u64::from_str_radix(digits, 16).ok()?;
        Some(RoomId::from_creator(ServerId(creator.parse().ok()?), number as u32).with_flags((number >> 32) as u8))
    };
    let parse_direct = || u64::from_str_radix(text.strip_prefix(DIRECT_PREFIX)?, 16).ok().map(RoomId);
    let room = roster.find_room(text).or_else(parse_created).or_else(parse_direct)?;
    (format_room(roster, room) == text).then_some(room)
}

/// Returns the name of `room` for the user `user` of `server`. A direct room has that of its other user, as `USER@SERVER`.
pub fn get_room_name(roster: &Roster, room: &Room, server: ServerId, user: Option<&str>) -> Option<String> {
    Some(match room.find_peer(server, user) {
        Some(peer) => format!("{}@{}", peer.name, roster.get_server_name(peer.server)),
        None => Some(room.get_description()?.name.clone()).filter(|name| !name.is_empty())?,
    })
}

/// Finds the room that `text` identifies or names for the user `user` of `server`, among those that satisfy `is_visible`.
pub fn find_room(
    table: &RoomTable,
    roster: &Roster,
    (server, user): (ServerId, Option<&str>),
    text: &str,
    is_visible: impl Fn(&Room) -> bool,
) -> Result<RoomId, LookupError> {
    match parse_identifier(roster, text) {
        Some(id) if table.get_room(id).is_some_and(|room| is_visible(room)) => return Ok(id),
        // Anybody can give an open room the identifier of a private one as its name.
        Some(id) if !id.is_seeded() => return Err(LookupError::Unknown(text.to_owned())),
        _ => {}
    }
    let peer = roster.parse_user(text).ok();
    let has_peer = |room: &&Arc<Room>| room.find_peer(server, user) == peer.as_ref() && is_visible(room);
    let mut direct_rooms: Vec<_> =
        peer.iter().flat_map(|peer| table.list_direct_rooms(peer)).filter(has_peer).collect();
    // A conversation with an account that no longer exists gives way to the one with its successor.
    let is_current =
        |room: &&Arc<Room>| peer.as_ref().and_then(|peer| room.get_membership(peer)) != Some(Membership::Unknown);
    if direct_rooms.iter().any(is_current) {
        direct_rooms.retain(is_current);
    }
    let mut named_rooms = table.list_rooms_by_name(text);
    named_rooms.retain(|room| is_visible(room));
    let has_name =
        |room: &Room| room.get_description().is_some_and(|other| fold_room_name(&other.name) == fold_room_name(text));
    match (&direct_rooms[..], &named_rooms[..]) {
        ([room], []) => Ok(room.get_id()),
        ([], [room]) if has_name(room) => Ok(room.get_id()),
        ([], [] | [_]) => Err(LookupError::Unknown(text.to_owned())),
        _ => {
            let identifiers = direct_rooms.iter().chain(&named_rooms).map(|room| format_room(roster, room.get_id()));
            Err(LookupError::Ambiguous(text.to_owned(), identifiers.collect()))
        }
    }
}
