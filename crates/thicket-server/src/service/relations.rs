//! Builds the parts of the views that depend on corrections, withdrawals and acknowledgements.

use thicket_core::{Acknowledgement, Message, MessageId, MessageKind, Order, Relation, RoomId};
use thicket_store::client::messages;
use thicket_store::relations::{list_carried_acknowledgements, list_relations, summarize_acknowledgements};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, TimelineItem, TimelineRow};

use super::entries::convert_minute_to_ms;
use super::history::find_row;
use super::previews::is_previewed_when_held;
use super::profiles::find_display_name;
use super::{
    AcknowledgementBatch, AcknowledgementSummary, AcknowledgementView, CorrectionView, History, MessageView,
    WithdrawalView,
};

/// A message lists at most this many of its latest corrections. All of them are in the timeline too.
const MAX_LISTED_CORRECTIONS: usize = 20;
/// For a program that does not know the field `withdrawn`.
pub(super) const WITHDRAWN_BODY: &str = "[withdrawn]";

/// Returns the timeline rows of the `relations` that are of `kind` and in `room`, in the order of the room's history.
pub(super) fn list_related_rows(
    connection: &Connection,
    relations: &[Relation],
    kind: MessageKind,
    room: RoomId,
) -> rusqlite::Result<Vec<(TimelineRow, Message)>> {
    let mut rows = Vec::new();
    for relation in relations.iter().filter(|relation| (relation.kind, relation.room) == (kind, room)) {
        if let Some(row) = find_row(connection, room, relation.message)?
            && let TimelineItem::Message(message, _) | TimelineItem::Preview(message) = row.item.clone()
        {
            rows.push((row, message));
        }
    }
    // A preview is of a message that its origin sent after all those shown.
    rows.sort_by_key(|(row, message)| match row.item {
        TimelineItem::Preview(_) => (true, message.get_rank(), row.position),
        _ => (false, row.rank, row.position),
    });
    Ok(rows)
}

impl History {
    /// Returns the text of `message`, or why there is none.
    pub(super) fn read_body(&self, message: &Message, cached_body: Option<String>) -> Result<String, String> {
        match cached_body {
            _ if message.kind == MessageKind::TOMBSTONE => Ok(WITHDRAWN_BODY.to_owned()),
            Some(body) => Ok(body),
            None => self.context.codec.decode_text(message).map_err(|error| error.to_string()),
        }
    }

    /// Fills in what `message` refers to, and what refers to it.
    pub(super) fn add_relations(
        &self,
        connection: &Connection,
        message: &Message,
        view: &mut MessageView,
    ) -> rusqlite::Result<()> {
        let (id, room) = (message.id, message.room);
        let target = match message.kind {
            MessageKind::TOMBSTONE => thicket_store::relations::find_target(connection, id)?,
            _ => message.get_target(),
        };
        if message.kind == MessageKind::REPLY {
            view.reply_to = target.map(|target| target.to_string());
        } else {
            view.corrects = target.filter(|target| target.log.origin == id.log.origin).map(|target| target.to_string());
        }
        // A reply is an original, so the relations of its target do not concern it.
        let original = target.filter(|_| view.corrects.is_some());
        let original_relations = original.map_or(Ok(Vec::new()), |original| list_relations(connection, original))?;
        let relations = [list_relations(connection, id)?, original_relations].concat();
        let mut corrections = list_related_rows(connection, &relations, MessageKind::CORRECTION, room)?;
        if original.is_some() {
            let index = corrections.iter().position(|(_, correction)| correction.id == id);
            view.revision = corrections.drain(..index.map_or(corrections.len(), |index| index + 1)).count() as u64;
        }
        let mut corrections = Vec::from_iter((view.revision + 1..).zip(corrections));
        corrections.retain(|(_, (_, correction))| correction.kind.has_text() && correction.user == message.user);
        for (revision, (row, correction)) in &corrections[corrections.len().saturating_sub(MAX_LISTED_CORRECTIONS)..] {
            let body = self.read_body(correction, messages::find_decoded_body(connection, row.position)?);
            view.corrections.push(CorrectionView {
                message_id: correction.id.to_string(),
                body: body.unwrap_or_else(|reason| reason),
                sent_at_ms: convert_minute_to_ms(correction.sent_minute),
                shown_at_ms: row.shown_at_ms,
                revision: *revision,
            });
        }
        if view.withdrawn {
            let rows = list_related_rows(connection, &relations, MessageKind::WITHDRAWAL, room)?;
            if let Some((row, withdrawal)) = rows.first() {
                view.withdrawal = self.build_withdrawal_view(connection, withdrawal, row.shown_at_ms)?;
            }
        }
        let (server_count, local_users) =
            summarize_acknowledgements(connection, Order { id, room }, self.context.server_id)?;
        view.acknowledgements = (server_count > 0).then_some(AcknowledgementSummary { server_count, local_users });
        Ok(())
    }

    /// Returns `None` if `message` is malformed.
    pub(super) fn build_withdrawal_view(
        &self,
        connection: &Connection,
        message: &Message,
        shown_at_ms: u64,
    ) -> rusqlite::Result<Option<WithdrawalView>> {
        let Some(target) = message.get_target() else { return Ok(None) };
        let mut corrections = list_relations(connection, target)?;
        corrections.retain(|relation| (relation.kind, relation.room) == (MessageKind::CORRECTION, message.room));
        let mut previewed_ids = Vec::new();
        for id in [target].into_iter().chain(corrections.iter().map(|relation| relation.message)) {
            // A withdrawal deletes the preview of a held message, so the row that follows has no `preview_position`.
            let may_have_preview = match timeline::find_position(connection, id)? {
                Some(position) => matches!(
                    timeline::read_row(connection, position)?.item,
                    TimelineItem::Message(shown, ..) if is_previewed_when_held(&shown, self.context.server_id)
                ),
                None => messages::find_room(connection, id)?.is_some(),
            };
            previewed_ids.extend(may_have_preview.then(|| id.to_string()));
        }
        Ok(Some(WithdrawalView {
            message_id: message.id.to_string(),
            room: self.rooms.format_room(message.room),
            origin: self.context.node.get_roster().get_server_name(message.id.log.origin),
            user: message.user.to_string(),
            withdraws: target.to_string(),
            correction_ids: corrections.iter().map(|relation| relation.message.to_string()).collect(),
            sent_at_ms: convert_minute_to_ms(message.sent_minute),
            shown_at_ms,
            previewed_ids,
            room_id: message.room,
            sent_message: self.find_sent_message(connection, message.id)?,
        }))
    }

    /// Returns the acknowledgements that arrived first in the message `carrier`, or `None` if there are none.
    pub(super) fn build_acknowledgement_batch(
        &self,
        connection: &Connection,
        carrier: MessageId,
        shown_at_ms: u64,
    ) -> rusqlite::Result<Option<AcknowledgementBatch>> {
        let stored = list_carried_acknowledgements(connection, carrier)?;
        let Some(&(order, _)) = stored.first() else { return Ok(None) };
        let users = stored.iter().map(|(_, stored)| self.build_acknowledgement_view(connection, &stored.entry));
        Ok(Some(AcknowledgementBatch {
            room: self.rooms.format_room(order.room),
            acknowledges: order.id.to_string(),
            users: users.collect::<rusqlite::Result<_>>()?,
            shown_at_ms,
            carrier,
            room_id: order.room,
            sent_message: self.find_sent_message(connection, carrier)?,
        }))
    }

    pub(super) fn build_acknowledgement_view(
        &self,
        connection: &Connection,
        entry: &Acknowledgement,
    ) -> rusqlite::Result<AcknowledgementView> {
        Ok(AcknowledgementView {
            address: self.rooms.get_address(entry.server, &entry.user),
            display_name: find_display_name(connection, self.context.server_id, entry.server, &entry.user)?,
            sent_at_ms: convert_minute_to_ms(entry.sent_minute),
        })
    }

    pub(super) fn find_sent_message(
        &self,
        connection: &Connection,
        id: MessageId,
    ) -> rusqlite::Result<Option<messages::SentMessage>> {
        if id.log.origin == self.context.server_id { messages::find_by_id(connection, id) } else { Ok(None) }
    }
}
