//! The rooms and the period that a search or an export covers.

use std::ops::Range;

use thicket_core::RoomId;

use super::entries::MS_PER_MINUTE;
use super::{Error, Result, Rooms, Session};

#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// `None` is every room that the user has joined.
    pub rooms: Option<Vec<RoomId>>,
    /// Selects the messages with `since_ms <= sent_at_ms < until_ms`.
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
}

impl Selection {
    /// Returns the rooms in ascending order. Fails if the user has not joined one of them.
    pub(super) fn list_rooms(&self, rooms: &Rooms, session: &Session) -> Result<Vec<RoomId>> {
        let Some(mut selected) = self.rooms.clone() else { return Ok(session.list_joined_rooms()) };
        selected.iter().try_for_each(|&room| rooms.describe_joined_room(session, room).map(drop))?;
        selected.sort_unstable();
        Ok(selected)
    }

    pub(super) fn get_sent_minutes(&self) -> Result<Range<u32>> {
        let (since_ms, until_ms) = (self.since_ms.unwrap_or(0), self.until_ms.unwrap_or(u64::MAX));
        if since_ms >= until_ms {
            let message = format!("since_ms is {since_ms}, but must be less than until_ms {until_ms}");
            return Err(Error::Invalid(message).with_reason("empty_period"));
        }
        let convert_to_minute = |time_ms: u64| time_ms.div_ceil(MS_PER_MINUTE).try_into().unwrap_or(u32::MAX);
        Ok(convert_to_minute(since_ms)..convert_to_minute(until_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn period_includes_minute_of_since_and_excludes_minute_of_until() {
        let get_minutes = |since_ms, until_ms| Selection { rooms: None, since_ms, until_ms }.get_sent_minutes().ok();
        assert_eq!(get_minutes(Some(60_000), Some(180_000)), Some(1..3));
        assert_eq!(get_minutes(Some(60_001), Some(180_001)), Some(2..4));
        assert_eq!(get_minutes(None, None), Some(0..u32::MAX));
        assert_eq!(get_minutes(Some(5), Some(5)), None);
    }
}
