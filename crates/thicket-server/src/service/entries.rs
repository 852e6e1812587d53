//! Builds the entry that clients get for a row of the timeline.

use std::ops::Range;

use thicket_core::{Delivery, Message, MessageId, MessageKind, RoomId};
use thicket_store::history::{OrderKey, get_gap_key};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, GAP_ROOM, TimelineItem, TimelineQuery, TimelineRow};

use super::profiles::find_display_name;
use super::{Entry, FileView, GapView, History, Item, MessageView, Session, ViewCache, WithdrawalView};

pub(super) const MS_PER_MINUTE: u64 = 60_000;

/// Converts minutes since the Unix epoch, in which messages state their time, to milliseconds.
pub(super) fn convert_minute_to_ms(minute: u32) -> u64 {
    u64::from(minute) * MS_PER_MINUTE
}

/// The send time has a resolution of one minute, which the arrival time refines.
pub fn refine_timestamp_ms(sent_at_ms: u64, shown_at_ms: Option<u64>) -> u64 {
    shown_at_ms.unwrap_or(0).clamp(sent_at_ms, sent_at_ms + MS_PER_MINUTE - 1)
}

/// Returns the rows of all gaps and disk losses within `positions`, oldest first.
pub(super) fn read_gap_rows(connection: &Connection, positions: Range<u64>) -> rusqlite::Result<Vec<TimelineRow>> {
    let query = TimelineQuery { rooms: Some(&[GAP_ROOM]), positions, is_newest_first: false, limit: usize::MAX };
    timeline::read_rows(connection, &query)
}

impl History {
    /// Returns `None` for a record that is not for clients. A gap gets its order in `room`.
    pub(super) fn build_entry(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        row: TimelineRow,
        room: Option<RoomId>,
    ) -> rusqlite::Result<Option<Entry>> {
        let (undecoded_count, is_held) = (cache.undecoded.len(), matches!(row.item, TimelineItem::Preview(_)));
        let build_gap = |id: MessageId, message_count, shown_at_ms| -> rusqlite::Result<Item> {
            let key = room.map(|room| get_gap_key(connection, room, row.position)).transpose()?;
            Ok(Item::Gap(GapView {
                origin: self.context.node.get_roster().get_server_name(id.log.origin),
                first_message_id: id.to_string(),
                message_count,
                shown_at_ms,
                order: key.map(|key| key.to_string()),
                origin_id: id.log.origin,
            }))
        };
        let item = match row.item {
            TimelineItem::Message(message, _) if message.kind == MessageKind::DISK_LOSS => {
                build_gap(message.id, 0, convert_minute_to_ms(message.sent_minute))?
            }
            TimelineItem::Message(ref message, _) | TimelineItem::Preview(ref message)
                if message.kind == MessageKind::WITHDRAWAL =>
            {
                let Some(view) = self.build_withdrawal_view(connection, cache, message, row.shown_at_ms)? else {
                    return Ok(None);
                };
                let mut view = WithdrawalView { is_held, ..view };
                self.add_restored_text(connection, cache, (&row, message), &mut view)?;
                Item::Withdrawal(Box::new(view))
            }
            TimelineItem::Message(message, _) if message.kind.is_acknowledgement() => {
                let Some(batch) = self.build_acknowledgement_batch(connection, cache, message.id, row.shown_at_ms)?
                else {
                    return Ok(None);
                };
                Item::Acknowledgements(Box::new(batch))
            }
            TimelineItem::Message(message, _) if !message.kind.is_chat() => return Ok(None),
            TimelineItem::Message(message, delivery) => Item::Message(Box::new(MessageView {
                shown_at_ms: Some(row.shown_at_ms),
                recovered: delivery == Delivery::Recovered,
                history: delivery == Delivery::History,
                order: Some(OrderKey { rank: row.rank, position: row.position }.to_string()),
                previewed: row.preview_position.is_some(),
                preview_position: row.preview_position,
                ..self.build_message_view(connection, cache, &message, Some(row.position))?
            })),
            TimelineItem::Preview(message) => {
                Item::Preview(Box::new(self.build_message_view(connection, cache, &message, Some(row.position))?))
            }
            TimelineItem::Gap(gap) => {
                build_gap(MessageId { log: gap.log, sequence: gap.start }, gap.end - gap.start, row.shown_at_ms)?
            }
        };
        let is_undecoded = cache.undecoded.len() > undecoded_count;
        Ok(Some(Entry { cursor: timeline::get_cursor(connection, row.position)?, item, is_undecoded }))
    }

    /// Like [`Self::build_entry`], but also returns `None` if the room's history setting hides the row from `reader`.
    pub(super) fn build_readable_entry(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        row: TimelineRow,
        room: Option<RoomId>,
        reader: &Session,
    ) -> rusqlite::Result<Option<Entry>> {
        // Most hidden rows are plain text, which must not be decoded just to be dropped.
        if let TimelineItem::Message(message, _) = &row.item
            && message.kind == MessageKind::Text
            && !reader.get_readable_clocks(message.room).contains(Some(message.room_clock))
        {
            return Ok(None);
        }
        Ok(self.build_entry(connection, cache, row, room)?.filter(|entry| reader.may_read_item(&entry.item)))
    }

    pub(super) fn build_message_view(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        message: &Message,
        position: Option<u64>,
    ) -> rusqlite::Result<MessageView> {
        let (body, sent_message) =
            (self.read_body(connection, cache, message, position)?, self.find_sent_message(connection, message.id)?);
        let file = message.get_attachment().map(FileView::new);
        let body = body.map(|body| {
            file.as_ref().filter(|_| body.is_empty()).map_or(body, |file| file.get_default_body().to_owned())
        });
        let mut view = MessageView {
            message_id: message.id.to_string(),
            room: self.rooms.format_room(message.room),
            origin: self.context.node.get_roster().get_server_name(message.id.log.origin),
            user: message.user.to_string(),
            display_name: find_display_name(connection, self.context.server_id, message.id.log.origin, &message.user)?,
            undecodable: body.is_err(),
            body: body.unwrap_or_else(|reason| reason),
            priority: message.priority,
            sent_at_ms: convert_minute_to_ms(message.sent_minute),
            shown_at_ms: None,
            recovered: false,
            history: false,
            order: None,
            previewed: false,
            file,
            reply_to: None,
            corrects: None,
            corrections: Vec::new(),
            withdrawn: message.kind == MessageKind::TOMBSTONE,
            withdrawal: None,
            acknowledgements: None,
            unread: None,
            original_clock: Some(message.room_clock),
            edit_time_ms: None,
            lacks_original: false,
            original_file: None,
            last_revision: None,
            outdated_acknowledgements: Vec::new(),
            position,
            preview_position: None,
            forwarded: sent_message.as_ref().map(|sent| sent.is_forwarded),
            room_id: message.room,
            sent_message,
        };
        self.add_relations(connection, cache, message, &mut view).map(|()| view)
    }
}
