//! Writes the history of rooms as CSV.

use std::ops::Range;
use std::sync::Arc;

use futures_util::Stream;
use jiff::Timestamp;
use thicket_core::Priority;
use thicket_store::client::previews::list_open_previews;
use thicket_store::history::{self, HistoryQuery, OrderKey};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, TimelineItem};

use super::entries::{MS_PER_MINUTE, convert_minute_to_ms, read_gap_rows};
use super::history::MAX_PAGE_BYTES;
use super::{GapView, History, Item, MessageView, MissingHistory, Result, Selection, Service, Session, ViewCache};
use crate::spreadsheet::{BYTE_ORDER_MARK, Delimiter, escape_text, format_row};

const COLUMNS: [&str; 10] =
    ["sent_utc", "arrived_utc", "room", "camp", "user", "name", "priority", "text", "notes", "message_id"];
/// The rows that one snapshot reads.
const KEY_BATCH_COUNT: usize = 1024;

/// The part of a room that is still to be written.
#[derive(Clone)]
struct RoomExport {
    query: HistoryQuery,
    name: String,
    sent_minutes: Range<u32>,
    delimiter: Delimiter,
    missing_history: MissingHistory,
    session: Arc<Session>,
}

/// Returns the chunks of a file with the selected rooms, one after another, each in the order of its history. It has what
/// had arrived at the call, and ends with an error if the user loses access meanwhile.
pub async fn export_messages(
    service: Arc<Service>,
    session: Session,
    selection: &Selection,
    delimiter: Delimiter,
) -> Result<impl Stream<Item = Result<String>> + use<>> {
    let rooms = service.status.list_missing_history(&session, selection).await?;
    let (sent_minutes, positions) = (selection.get_sent_minutes()?, 0..service.feed.get_end().position + 1);
    let (mut pending_rooms, session) = (Vec::new(), Arc::new(session));
    for (room, missing_history) in rooms.into_iter().rev() {
        let keys = OrderKey::default()..OrderKey::MAX;
        let query = HistoryQuery { room, positions: positions.clone(), keys, is_newest_first: false };
        let name = service.rooms.describe_joined_room(&session, room)?.name;
        let (sent_minutes, session) = (sent_minutes.clone(), session.clone());
        pending_rooms.push(RoomExport { query, name, sent_minutes, delimiter, missing_history, session });
    }
    let header = BYTE_ORDER_MARK.to_owned() + &format_row(COLUMNS, delimiter);
    let state = (service, session, pending_rooms, header);
    Ok(futures_util::stream::try_unfold(state, async |(service, session, mut pending_rooms, mut chunk)| {
        while chunk.is_empty() {
            let Some(room) = pending_rooms.pop() else { return Ok(None) };
            let room_id = room.query.room;
            let batch =
                service.history.read_views(move |history: &History, connection: &Connection, cache: &mut ViewCache| {
                    room.clone().write_batch(history, connection, cache)
                });
            let (text, rest) = batch.await?;
            service.authenticator.confirm_access(&session, room_id).await?;
            pending_rooms.extend(rest);
            chunk = text;
        }
        Ok(Some((chunk, (service, session, pending_rooms, String::new()))))
    }))
}

pub(super) fn format_time(unix_time_ms: u64, format: &str) -> String {
    Timestamp::from_millisecond(unix_time_ms as i64).unwrap_or(Timestamp::MAX).strftime(format).to_string()
}

/// Each note starts with a word of its own, so a spreadsheet takes none for a formula.
fn list_notes(message: &MessageView) -> Vec<String> {
    let flags = [
        (message.shown_at_ms.is_none(), "preview"),
        (message.recovered, "recovered"),
        (message.history, "history"),
        (message.undecodable, "undecodable"),
    ];
    let relations = [
        message.file.as_ref().map(|file| file.format_summary()),
        message.reply_to.as_ref().map(|target| format!("reply to {target}")),
        message.corrects.as_ref().map(|target| format!("corrects {target}")),
        message.corrections.last().map(|correction| format!("corrected by {}", correction.message_id)),
        message.withdrawal.as_ref().map(|withdrawal| format!("withdrawn by {}@{}", withdrawal.user, withdrawal.origin)),
    ];
    flags
        .into_iter()
        .filter(|(is_set, _)| *is_set)
        .map(|(_, note)| note.to_owned())
        .chain(relations.into_iter().flatten())
        .collect()
}

impl RoomExport {
    /// Returns the next lines, and the rest of the room if there is any.
    fn write_batch(
        mut self,
        history: &History,
        connection: &Connection,
        cache: &mut ViewCache,
    ) -> rusqlite::Result<(String, Option<Self>)> {
        let keys = history::list_keys(connection, &self.query, KEY_BATCH_COUNT)?;
        if keys.is_empty() {
            let text =
                self.write_previews(history, connection, cache)? + &self.write_gaps(history, connection, cache)?;
            return Ok((text + &self.format_missing_history(), None));
        }
        let mut text = String::new();
        for key in keys {
            let row = timeline::read_row(connection, key.position)?;
            if matches!(&row.item, TimelineItem::Message(message, _) if self.sent_minutes.contains(&message.sent_minute))
                && let Some(Item::Message(message)) =
                    history.build_readable_entry(connection, cache, row, None, &self.session)?.map(|entry| entry.item)
            {
                text += &self.format_message(&message);
            }
            self.query.keys.start = key.get_successor();
            if text.len() > MAX_PAGE_BYTES {
                break;
            }
        }
        Ok((text, Some(self)))
    }

    /// Writes what was previewed when the export began, even if it has been shown since.
    fn write_previews(
        &self,
        history: &History,
        connection: &Connection,
        cache: &mut ViewCache,
    ) -> rusqlite::Result<String> {
        let mut text = String::new();
        let previews = list_open_previews(connection, self.query.positions.clone())?;
        for preview in previews.into_iter().filter(|preview| preview.room == self.query.room) {
            let entry = history.build_entry(
                connection,
                cache,
                timeline::read_row(connection, preview.current_position)?,
                None,
            )?;
            if let Some(Item::Message(message) | Item::Preview(message)) = entry.map(|entry| entry.item)
                && self.session.may_read_message(&message)
                && history.is_preview_for_user(&message, &self.session)
                && self.sent_minutes.contains(&((message.sent_at_ms / MS_PER_MINUTE) as u32))
            {
                text += &self.format_message(&message);
            }
        }
        Ok(text)
    }

    fn format_missing_history(&self) -> String {
        let MissingHistory { has_earlier, catching_up, unreachable, urgent_only } = self.missing_history;
        let notes = [
            (has_earlier, "incomplete: other camps may have earlier messages of this room"),
            (catching_up, "incomplete: this camp is still catching up"),
            (unreachable, "incomplete: some camps of this room cannot be reached"),
            (urgent_only, "incomplete: this camp receives only the urgent messages of this room"),
        ];
        notes.into_iter().filter(|(applies, _)| *applies).map(|(_, note)| self.format_note(note, None)).collect()
    }

    /// A gap is declared after its messages were sent, so one from after the period may concern it too.
    fn write_gaps(
        &self,
        history: &History,
        connection: &Connection,
        cache: &mut ViewCache,
    ) -> rusqlite::Result<String> {
        let mut text = String::new();
        for row in read_gap_rows(connection, self.query.positions.clone())? {
            let entry = history
                .build_entry(connection, cache, row, None)?
                .filter(|entry| history.is_entry_in_room(entry, self.query.room));
            if let Some(Item::Gap(gap)) = entry.map(|entry| entry.item)
                && gap.shown_at_ms >= convert_minute_to_ms(self.sent_minutes.start)
            {
                text += &self.format_gap(&gap);
            }
        }
        Ok(text)
    }

    fn format_message(&self, message: &MessageView) -> String {
        let cells: [&str; COLUMNS.len()] = [
            &format_time(message.sent_at_ms, "%F %R"),
            &message.shown_at_ms.map(|time_ms| format_time(time_ms, "%F %T")).unwrap_or_default(),
            &escape_text(&self.name),
            &escape_text(&message.origin),
            &escape_text(&message.user),
            &escape_text(message.display_name.as_deref().unwrap_or_default()),
            if message.priority == Priority::Urgent { "urgent" } else { "normal" },
            &escape_text(&message.body),
            &list_notes(message).join(", "),
            &message.message_id,
        ];
        format_row(cells, self.delimiter)
    }

    fn format_gap(&self, gap: &GapView) -> String {
        let note = match gap.message_count {
            0 => "gap: this camp lost its stored data, and perhaps unsent messages".to_owned(),
            count => format!("gap: this camp lost messages that may have been in this room: {count}"),
        };
        self.format_note(&note, Some(gap))
    }

    fn format_note(&self, note: &str, gap: Option<&GapView>) -> String {
        let cells = COLUMNS.map(|column| match (column, gap) {
            ("room", _) => escape_text(&self.name).to_string(),
            ("notes", _) => note.to_owned(),
            ("arrived_utc", Some(gap)) => format_time(gap.shown_at_ms, "%F %T"),
            ("camp", Some(gap)) => escape_text(&gap.origin).to_string(),
            ("message_id", Some(gap)) => gap.first_message_id.clone(),
            _ => String::new(),
        });
        format_row(cells.each_ref().map(String::as_str), self.delimiter)
    }
}
