//! How clients and operators refer to a room: by its identifier, or by a name that only one room has.

use std::sync::Arc;

use thicket_core::directory::{Membership, Room, RoomTable, UserId, fold_room_name};
use thicket_core::{RoomId, ServerId};

use crate::roster::Roster;

const DIRECT_PREFIX: &str = "direct-";
const SEEDED_PREFIX: &str = "seeded-";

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

/// Like [`format_room`], but `seeded-INDEX` for a seeded room, whose name may be ambiguous.
pub fn format_path_id(roster: &Roster, room: RoomId) -> String {
    let Some(index) = room.get_seed_index() else { return format_room(roster, room) };
    // A seeded room may have such a name, which takes precedence. Leading zeros avoid it.
    let mut ids = (0..).map(|zero_count| format!("{SEEDED_PREFIX}{}{index}", "0".repeat(zero_count)));
    ids.find(|id| roster.find_room(id).is_none()).expect("the iterator is endless")
}

/// Parses an identifier that is not a name. The room need not exist.
fn parse_identifier(roster: &Roster, text: &str) -> Option<RoomId> {
    if let Some(digits) = text.strip_prefix(SEEDED_PREFIX) {
        let index = digits.parse::<u32>().ok()? as usize;
        return roster
            .rooms
            .get(index)
            .and_then(|room| roster.find_room(&room.name))
            .or(Some(RoomId::from_seed_index(index)));
    }
    let parse_created = || {
        let (creator, digits) = text.split_once('-')?;
        let number = u64::from_str_radix(digits, 16).ok()?;
        Some(RoomId::from_creator(ServerId(creator.parse().ok()?), number as u32).with_flags((number >> 32) as u8))
    };
    let parse_direct = || u64::from_str_radix(text.strip_prefix(DIRECT_PREFIX)?, 16).ok().map(RoomId);
    parse_created().or_else(parse_direct).filter(|&room| format_room(roster, room) == text)
}

/// Returns whether a room with the name `text` could not be found by it.
pub fn is_identifier(roster: &Roster, text: &str) -> bool {
    parse_identifier(roster, text).is_some()
}

/// Returns the name of `room` for the user `user` of `server`. A direct room has that of its other user, as `USER@SERVER`.
pub fn get_room_name(roster: &Roster, room: &Room, server: ServerId, user: Option<&str>) -> Option<String> {
    Some(match room.find_peer(server, user) {
        Some(peer) => format!("{}@{}", peer.name, roster.get_server_name(peer.server)),
        None => Some(room.get_description()?.name.clone()).filter(|name| !name.is_empty())?,
    })
}

/// For whom rooms are looked up.
pub struct Viewer<'a> {
    pub table: &'a RoomTable,
    pub roster: &'a Roster,
    pub server: ServerId,
    pub user: Option<&'a str>,
    /// Whether the viewer uses all of the server's rooms, without being their member.
    pub is_service: bool,
    pub is_visible: &'a dyn Fn(&Room) -> bool,
    pub has_joined: &'a dyn Fn(&Room) -> bool,
}

impl Viewer<'_> {
    /// Returns whether the viewer could mean a created room other than `room` by `name`. A private room counts even after the
    /// user has left it or while it is closed, since text for it must never be published.
    fn has_other_room(&self, room: RoomId, name: &str) -> bool {
        let user = self.user.map(|name| UserId { server: self.server, name: name.into() });
        let was_member = |other: &Room| {
            other.is_private() && (self.is_service || user.iter().any(|user| other.get_membership(user).is_some()))
        };
        let mut others = self.table.list_rooms_by_name(name).into_iter().filter(|other| other.get_id() != room);
        others.any(|other| !other.is_seeded() && (was_member(other) || (self.has_joined)(other)))
    }
}

/// Finds the visible room that `text` identifies or names.
pub fn find_room(viewer: &Viewer, text: &str) -> Result<RoomId, LookupError> {
    let &Viewer { table, roster, server, user, is_visible, .. } = viewer;
    let is_id_visible = |id| table.get_room(id).is_some_and(|room| is_visible(room));
    match (roster.find_room(text), parse_identifier(roster, text)) {
        (Some(id), _) if is_id_visible(id) && !viewer.has_other_room(id, text) => return Ok(id),
        (None, Some(id)) if is_id_visible(id) => return Ok(id),
        // Anybody can give an open room the identifier of a private one as its name.
        (None, Some(_)) => return Err(LookupError::Unknown(text.to_owned())),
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
    let hides_other_room = |room: &Room| !room.is_private() && viewer.has_other_room(room.get_id(), text);
    match (&direct_rooms[..], &named_rooms[..]) {
        ([room], []) => Ok(room.get_id()),
        ([], []) => Err(LookupError::Unknown(text.to_owned())),
        ([], [room]) if !has_name(room) => Err(LookupError::Unknown(text.to_owned())),
        ([], [room]) if !hides_other_room(room) => Ok(room.get_id()),
        _ => {
            let identifiers = direct_rooms.iter().chain(&named_rooms).map(|room| format_path_id(roster, room.get_id()));
            Err(LookupError::Ambiguous(text.to_owned(), identifiers.collect()))
        }
    }
}
