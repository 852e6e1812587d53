//! The `next_batch` token, with which a client continues a sync.

use std::collections::BTreeMap;

use thicket_core::RoomId;
use thicket_store::history::HistoryCursor;
use thicket_store::timeline::Cursor;

use crate::service::{Error, FeedPosition, Result};

/// Keeps a sync token below 8 kB, since it is sent in a URL.
pub const MAX_TOKEN_ROOM_COUNT: usize = 500;

/// For each room that a client knows, whether it is joined rather than invited.
pub type KnownRooms = BTreeMap<RoomId, bool>;

/// The urgent previews that syncs have passed without sending them. Its text form is `end` and `positions` in hexadecimal,
/// separated by `_`.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct OmittedPreviews {
    /// Any preview up to this position may have been omitted.
    pub end: u64,
    /// The later ones whose messages have not replaced them, in ascending order.
    positions: Vec<u64>,
}

impl OmittedPreviews {
    const MAX_POSITION_COUNT: usize = 32;

    pub fn new(end: u64, mut positions: Vec<u64>) -> Self {
        let excess_count = positions.len().saturating_sub(Self::MAX_POSITION_COUNT);
        let end = positions.drain(..excess_count).next_back().unwrap_or(end);
        Self { end, positions }
    }

    pub fn contains(&self, position: u64) -> bool {
        position <= self.end || self.positions.contains(&position)
    }

    fn parse(text: &str) -> Option<Self> {
        let numbers: Option<Vec<_>> = text.split('_').map(|field| u64::from_str_radix(field, 16).ok()).collect();
        numbers?.split_first().map(|(&end, positions)| Self::new(end, positions.to_vec()))
    }
}

impl std::fmt::Display for OmittedPreviews {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:x}", self.end)?;
        self.positions.iter().try_for_each(|position| write!(formatter, "_{position:x}"))
    }
}

/// Its text form is a cursor, followed by the other fields in hexadecimal, separated by dots. `rooms` is written as
/// its length and, for each room, twice its ID plus 1 if it is joined. `-` and `omitted_previews` follow,
/// and then `-` and `private_cursor`, as far as they are set.
pub struct SyncToken {
    pub position: FeedPosition,
    pub process_tag: u64,
    /// The hash of the session's access version when the snapshot was made.
    pub version_hash: u64,
    pub snapshot_hash: u64,
    /// Unlike a snapshot, this outlasts the process and the disk. `None` above [`MAX_TOKEN_ROOM_COUNT`].
    pub rooms: Option<KnownRooms>,
    pub omitted_previews: OmittedPreviews,
    /// While the private rooms are closed: how far they were sent.
    pub private_cursor: Option<Cursor>,
}

impl SyncToken {
    pub fn parse(text: &str) -> Result<Self> {
        let mut parts = text.splitn(3, '-');
        let (head, omitted_previews) = (parts.next().unwrap_or_default(), parts.next().unwrap_or("0"));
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
        let position = FeedPosition { cursor: parse_token_cursor(text)?.arrival, notice_count };
        let omitted_previews = OmittedPreviews::parse(omitted_previews).ok_or_else(describe_error)?;
        let private_cursor = parts.next().map(str::parse).transpose().map_err(|_| describe_error())?;
        Ok(Self { position, process_tag, version_hash, snapshot_hash, rooms, omitted_previews, private_cursor })
    }
}

impl std::fmt::Display for SyncToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            position: FeedPosition { cursor, notice_count },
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
        match (&self.omitted_previews, self.private_cursor) {
            (previews, None) if *previews == OmittedPreviews::default() => Ok(()),
            (previews, None) => write!(formatter, "-{previews}"),
            (previews, Some(cursor)) => write!(formatter, "-{previews}-{cursor}"),
        }
    }
}

/// Returns the cursor of a sync token or a pagination token.
pub fn parse_token_cursor(token: &str) -> Result<HistoryCursor> {
    let cursor = token.split_once(['.', '-']).map_or(token, |(cursor, _)| cursor);
    cursor.parse::<HistoryCursor>().map_err(|error| Error::Invalid(error.to_string()))
}
