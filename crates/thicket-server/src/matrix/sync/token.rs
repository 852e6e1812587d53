//! The `next_batch` token, with which a client continues a sync.

use std::collections::BTreeMap;

use thicket_core::RoomId;
use thicket_store::history::HistoryCursor;
use thicket_store::timeline::Cursor;

use crate::service::{Error, FeedPosition, OmittedPositions, PreviewedRows, Result};

/// Keeps a sync token below 8 kB, since it is sent in a URL.
pub const MAX_TOKEN_ROOM_COUNT: usize = 500;

/// A token lists the rooms that the client has left last, up to this many.
pub const MAX_LEFT_ROOM_COUNT: usize = 16;

/// For each room that a client knows, whether it is joined rather than invited.
pub type KnownRooms = BTreeMap<RoomId, bool>;

/// Its text form is a cursor, followed by the other fields in hexadecimal, separated by dots. `rooms` is written as
/// its length and, for each room, twice its ID plus 1 if it is joined. `-` and `omitted_previews`
/// follow. Then come `l`, the ID, `.` and the cursor for each of `left_rooms`, and `z` if `has_unlisted_rooms`.
/// `x` stands for `needs_reset`, and has `.` and the ID after it for each of `reset_rooms`. Last are `-` and `private_cursor` if
/// that is set, and the previewed rows of `position`.
pub struct SyncToken {
    pub position: FeedPosition,
    pub process_tag: u64,
    /// The hash of the session's access version when the snapshot was made.
    pub version_hash: u64,
    pub snapshot_hash: u64,
    /// Unlike a snapshot, this outlasts the process and the disk. `None` above [`MAX_TOKEN_ROOM_COUNT`].
    pub rooms: Option<KnownRooms>,
    /// The urgent previews that syncs have passed without sending them, and whose messages have not replaced them.
    pub omitted_previews: OmittedPositions,
    /// The rooms that the client has left, oldest first, and how far each was sent. It may have kept their timelines.
    /// The position is 0 if a lost disk has made that unknown.
    pub left_rooms: Vec<(RoomId, Cursor)>,
    /// Whether the client may have left rooms that `left_rooms` lacks.
    pub has_unlisted_rooms: bool,
    /// Whether the next sync has to make the client discard timelines whose content is unknown, as after a lost disk.
    pub needs_reset: bool,
    /// The rooms of those timelines, or none for all rooms.
    pub reset_rooms: Vec<RoomId>,
    /// While the private rooms are closed: how far they were sent.
    pub private_cursor: Option<Cursor>,
}

impl SyncToken {
    pub fn parse(text: &str) -> Result<Self> {
        let (fields, previewed) = PreviewedRows::split_suffix(text);
        let mut parts = fields.splitn(3, '-');
        let (head, omissions) = (parts.next().unwrap_or_default(), parts.next().unwrap_or("0"));
        let fields: Result<Vec<_>, _> = head.split('.').skip(1).map(|field| u64::from_str_radix(field, 16)).collect();
        let describe_error = || Error::Invalid(format!("since is {text:?}, but must be a next_batch token"));
        let Ok(&[notice_count, process_tag, version_hash, snapshot_hash, ref room_fields @ ..]) = fields.as_deref()
        else {
            return Err(describe_error());
        };
        let rooms = match room_fields {
            [] => None,
            [room_count, rooms @ ..] if *room_count == rooms.len() as u64 && rooms.len() <= MAX_TOKEN_ROOM_COUNT => {
                Some(rooms.iter().map(|field| (RoomId(field >> 1), field & 1 == 1)).collect())
            }
            _ => return Err(describe_error()),
        };
        let position = FeedPosition {
            cursor: parse_token_cursor(text)?.arrival,
            notice_count,
            previewed,
            ..FeedPosition::default()
        };
        let (omissions, reset) = omissions.split_once('x').map_or((omissions, None), |(rest, ids)| (rest, Some(ids)));
        let parse_room = |text: &str| u64::from_str_radix(text, 16).ok().map(RoomId);
        let reset_rooms = reset.unwrap_or_default().split('.').skip(1).map(parse_room).collect::<Option<_>>();
        let (omissions, has_unlisted_rooms) =
            omissions.strip_suffix('z').map_or((omissions, false), |rest| (rest, true));
        let mut sections = omissions.split('l');
        let omissions = sections.next().unwrap_or_default();
        let parse_left_room = |text: &str| {
            let (room, cursor) = text.split_once('.')?;
            Some((parse_room(room)?, cursor.parse().ok()?))
        };
        let left_rooms = sections.map(parse_left_room).collect::<Option<_>>().ok_or_else(describe_error)?;
        // A token that a client has stored from 0.3.0 has further positions after `r`.
        let previews = omissions.split('r').next().unwrap_or_default();
        let omitted_previews = OmittedPositions::parse(previews).ok_or_else(describe_error)?;
        let private_cursor = parts.next().map(str::parse).transpose().map_err(|_| describe_error())?;
        Ok(Self {
            position: FeedPosition { first_omitted_position: omitted_previews.get_first_position(), ..position },
            process_tag,
            version_hash,
            snapshot_hash,
            rooms,
            omitted_previews,
            left_rooms,
            has_unlisted_rooms,
            needs_reset: reset.is_some(),
            reset_rooms: reset_rooms.ok_or_else(describe_error)?,
            private_cursor,
        })
    }
}

impl std::fmt::Display for SyncToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            position: FeedPosition { cursor, notice_count, previewed, .. },
            process_tag,
            version_hash,
            snapshot_hash,
            rooms,
            ..
        } = self;
        write!(formatter, "{cursor}.{notice_count:x}.{process_tag:x}.{version_hash:x}.{snapshot_hash:x}")?;
        if let Some(rooms) = rooms {
            write!(formatter, ".{:x}", rooms.len())?;
            rooms
                .iter()
                .try_for_each(|(room, &is_joined)| write!(formatter, ".{:x}", room.0 << 1 | u64::from(is_joined)))?;
        }
        write!(formatter, "-{}", self.omitted_previews)?;
        self.left_rooms.iter().try_for_each(|(room, cursor)| write!(formatter, "l{:x}.{cursor}", room.0))?;
        formatter.write_str(if self.has_unlisted_rooms { "z" } else { "" })?;
        formatter.write_str(if self.needs_reset { "x" } else { "" })?;
        self.reset_rooms.iter().try_for_each(|room| write!(formatter, ".{:x}", room.0))?;
        self.private_cursor.map_or(Ok(()), |cursor| write!(formatter, "-{cursor}"))?;
        previewed.map_or(Ok(()), |rows| write!(formatter, "{rows}"))
    }
}

/// Returns the cursor of a sync token or a pagination token.
pub fn parse_token_cursor(token: &str) -> Result<HistoryCursor> {
    let cursor = token.split_once(['.', '-', 'p']).map_or(token, |(cursor, _)| cursor);
    cursor.parse::<HistoryCursor>().map_err(|error| Error::Invalid(error.to_string()))
}
