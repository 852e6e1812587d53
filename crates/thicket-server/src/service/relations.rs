//! Builds the parts of the views that depend on corrections, withdrawals and acknowledgements.

use std::collections::HashMap;
use std::sync::Arc;

use thicket_core::{
    Acknowledgement, Message, MessageId, MessageKind, Order, Priority, Relation, RoomId, StoredAcknowledgement,
};
use thicket_store::client::messages;
use thicket_store::relations::{
    find_target, list_acknowledgements, list_carried_acknowledgements, list_relations, summarize_acknowledgements,
};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{self, TimelineItem, TimelineRow};

use super::entries::{convert_minute_to_ms, refine_timestamp_ms};
use super::history::find_row;
use super::previews::is_previewed_when_held;
use super::profiles::find_display_name;
use super::{
    AcknowledgementBatch, AcknowledgementId, AcknowledgementSummary, AcknowledgementView, CorrectionView, FileView,
    History, MessageView, ViewCache, WithdrawalView,
};

/// A message lists at most this many of its latest corrections. All of them are in the timeline too.
const MAX_LISTED_CORRECTIONS: usize = 20;
/// The times of urgent edits are ordered by sequence number, modulo this, within the minute after they were sent.
const EDIT_TIME_COUNT: u32 = 29_000;

pub(super) struct Correction {
    row: TimelineRow,
    pub message: Message,
    pub edit_time_ms: u64,
}

/// The corrections and the withdrawals of one message.
pub(super) struct Revisions {
    /// Oldest first.
    pub corrections: Vec<Correction>,
    pub withdrawals: Vec<(TimelineRow, Message)>,
}

impl Revisions {
    fn read(connection: &Connection, Order { id, room }: Order) -> rusqlite::Result<Self> {
        let relations = list_relations(connection, id)?;
        let (mut corrections, mut edit_time_ms) = (Vec::new(), 0);
        for (revision, (row, message)) in
            (1..).zip(list_related_rows(connection, &relations, MessageKind::CORRECTION, room)?)
        {
            let sent_at_ms = convert_minute_to_ms(message.sent_minute);
            // The time between two edits is for a text that a withdrawal restores.
            let time_ms = match message.priority {
                // A client can have this edit, or a later one, while it is held. So its time must not depend on its release.
                Priority::Urgent => {
                    refine_timestamp_ms(sent_at_ms, Some(u64::MAX))
                        + 2 * u64::from(message.id.sequence % EDIT_TIME_COUNT)
                }
                Priority::Normal => refine_timestamp_ms(sent_at_ms, Some(row.shown_at_ms)) + 2 * revision,
            };
            edit_time_ms = time_ms.max(edit_time_ms + 2);
            corrections.push(Correction { row, message, edit_time_ms });
        }
        let withdrawals = list_related_rows(connection, &relations, MessageKind::WITHDRAWAL, room)?;
        Ok(Self { corrections, withdrawals })
    }
}

/// Returns the ID of the last of `corrections` that is not withdrawn, or else `original`.
fn find_current_text(original: MessageId, corrections: &[Correction]) -> MessageId {
    let last = corrections.iter().rfind(|correction| correction.message.kind.has_text());
    last.map_or(original, |correction| correction.message.id)
}

/// What one snapshot has about each message. The view of every correction needs that of all others of its original.
#[derive(Default)]
pub(super) struct RelationCache {
    revisions: HashMap<(MessageId, RoomId), Arc<Revisions>>,
    withdrawals: HashMap<MessageId, WithdrawalView>,
    summaries: HashMap<MessageId, Option<AcknowledgementSummary>>,
}

impl RelationCache {
    pub fn load_revisions(&mut self, connection: &Connection, order: Order) -> rusqlite::Result<Arc<Revisions>> {
        let key = (order.id, order.room);
        if let Some(revisions) = self.revisions.get(&key) {
            return Ok(revisions.clone());
        }
        Ok(self.revisions.entry(key).or_insert(Arc::new(Revisions::read(connection, order)?)).clone())
    }

    /// Returns the last of `corrections` that has its text, or else the last withdrawal of the ones after it.
    fn find_last_revision(
        &mut self,
        connection: &Connection,
        corrections: &[Correction],
    ) -> rusqlite::Result<Option<MessageId>> {
        let mut revisions = Vec::new();
        for Correction { row, message, .. } in corrections.iter().rev().take(MAX_LISTED_CORRECTIONS) {
            if message.kind.has_text() {
                revisions.push((row.position, message.id));
                break;
            }
            let own_revisions = self.load_revisions(connection, Order { id: message.id, room: message.room })?;
            revisions.extend(own_revisions.withdrawals.first().map(|(row, message)| (row.position, message.id)));
        }
        Ok(revisions.into_iter().max().map(|(_, id)| id))
    }
}

/// Returns the message that the correction `id` corrects, or `None` for a message that is no correction.
pub(super) fn find_original(connection: &Connection, id: MessageId) -> rusqlite::Result<Option<MessageId>> {
    Ok(find_target(connection, id)?.filter(|target| target.log.origin == id.log.origin))
}

/// Returns the acknowledgements of `order`, each with the ID of its first showing.
fn identify_acknowledgements(
    connection: &Connection,
    order: Order,
) -> rusqlite::Result<Vec<(AcknowledgementId, Acknowledgement)>> {
    let mut counts = HashMap::<MessageId, usize>::new();
    let identify = |StoredAcknowledgement { carrier, entry, .. }| {
        let count = counts.entry(carrier).or_default();
        (AcknowledgementId { carrier, index: std::mem::replace(count, *count + 1), restored_by: None }, entry)
    };
    Ok(list_acknowledgements(connection, order)?.into_iter().map(identify).collect())
}

/// Returns every showing of the acknowledgements of `order`. The withdrawal of each of `corrections` that follows it may have
/// shown them again.
fn list_acknowledgement_ids(
    connection: &Connection,
    order: Order,
    corrections: &[Correction],
) -> rusqlite::Result<Vec<AcknowledgementId>> {
    let later_ids = corrections.iter().rev().map(|correction| correction.message.id).take_while(|&id| id != order.id);
    let restorers = [None].into_iter().chain(later_ids.take(MAX_LISTED_CORRECTIONS).map(Some));
    let ids = identify_acknowledgements(connection, order)?.into_iter();
    Ok(ids
        .flat_map(|(id, _)| restorers.clone().map(move |restored_by| AcknowledgementId { restored_by, ..id }))
        .collect())
}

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
    /// Fills in what `message` refers to, and what refers to it.
    pub(super) fn add_relations(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        message: &Message,
        view: &mut MessageView,
    ) -> rusqlite::Result<()> {
        let (id, room) = (message.id, message.room);
        // A reply is an original, so the relations of its target do not concern it.
        view.reply_to = message.get_target().filter(|_| message.kind == MessageKind::REPLY).map(|id| id.to_string());
        let original = match message.kind {
            MessageKind::TOMBSTONE => find_original(connection, id)?,
            MessageKind::CORRECTION => message.get_target().filter(|target| target.log.origin == id.log.origin),
            _ => None,
        };
        view.corrects = original.map(|original| original.to_string());
        let revisions = cache.relations.load_revisions(connection, Order { id: original.unwrap_or(id), room })?;
        let mut later_corrections = &revisions.corrections[..];
        if let Some(original) = original {
            view.original_clock = messages::find_original_clock(connection, original)?;
            let index = later_corrections.iter().position(|correction| correction.message.id == id);
            let (earlier, rest) = later_corrections.split_at(index.unwrap_or(later_corrections.len()));
            view.edit_time_ms = rest.first().map(|correction| correction.edit_time_ms);
            let original_item = find_row(connection, room, original)?.map(|row| row.item);
            view.lacks_original = original_item.is_none();
            if let Some(TimelineItem::Message(original, _) | TimelineItem::Preview(original)) = original_item {
                view.original_file = original.get_attachment().map(FileView::new).map(Box::new);
            }
            let replaced = Order { id: find_current_text(original, earlier), room };
            if revisions.withdrawals.is_empty() {
                view.outdated_acknowledgements = list_acknowledgement_ids(connection, replaced, earlier)?;
            }
            later_corrections = rest.get(1..).unwrap_or_default();
        } else {
            view.last_revision = cache.relations.find_last_revision(connection, later_corrections)?;
        }
        let is_listed =
            |correction: &&Correction| correction.message.kind.has_text() && correction.message.user == message.user;
        for correction in later_corrections.iter().rev().filter(is_listed).take(MAX_LISTED_CORRECTIONS) {
            let Correction { row, message, edit_time_ms } = correction;
            let body = self.read_body(connection, cache, message, Some(row.position))?;
            view.corrections.push(CorrectionView {
                message_id: message.id.to_string(),
                body: body.unwrap_or_else(|reason| reason),
                sent_at_ms: convert_minute_to_ms(message.sent_minute),
                acknowledgements: self.load_summary(connection, cache, Order { id: message.id, room })?,
                edit_time_ms: *edit_time_ms,
                is_detached: matches!(row.item, TimelineItem::Preview(_)) || Some(row.position) < view.position,
            });
        }
        view.corrections.reverse();
        if view.withdrawn {
            let own_revisions = cache.relations.load_revisions(connection, Order { id, room })?;
            if let Some((row, withdrawal)) = own_revisions.withdrawals.first().or(revisions.withdrawals.first()) {
                view.withdrawal = self.build_withdrawal_view(connection, cache, withdrawal, row.shown_at_ms)?;
            }
        }
        view.acknowledgements = self.load_summary(connection, cache, Order { id, room })?;
        Ok(())
    }

    fn load_summary(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        order: Order,
    ) -> rusqlite::Result<Option<AcknowledgementSummary>> {
        if let Some(summary) = cache.relations.summaries.get(&order.id) {
            return Ok(summary.clone());
        }
        let (server_count, local_users) = summarize_acknowledgements(connection, order, self.context.server_id)?;
        let summary = (server_count > 0).then_some(AcknowledgementSummary { server_count, local_users });
        Ok(cache.relations.summaries.entry(order.id).or_insert(summary).clone())
    }

    /// Returns `None` if `message` is malformed.
    pub(super) fn build_withdrawal_view(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        message: &Message,
        shown_at_ms: u64,
    ) -> rusqlite::Result<Option<WithdrawalView>> {
        if let Some(view) = cache.relations.withdrawals.get(&message.id) {
            return Ok(Some(view.clone()));
        }
        let Some(target) = message.get_target() else { return Ok(None) };
        let mut corrections = list_relations(connection, target)?;
        corrections.retain(|relation| (relation.kind, relation.room) == (MessageKind::CORRECTION, message.room));
        let original = find_original(connection, target)?;
        let original_position = timeline::find_position(connection, original.unwrap_or(target))?;
        let (mut previewed_ids, mut detached_ids) = (Vec::new(), Vec::new());
        for id in [target].into_iter().chain(corrections.iter().map(|relation| relation.message)) {
            // A withdrawal deletes the preview of a held message, so the row that follows has no `preview_position`.
            let position = timeline::find_position(connection, id)?;
            let may_have_preview = match position {
                Some(position) => matches!(
                    timeline::read_row(connection, position)?.item,
                    TimelineItem::Message(shown, ..) if is_previewed_when_held(&shown, self.context.server_id)
                ),
                None => messages::find_room(connection, id)?.is_some(),
            };
            previewed_ids.extend(may_have_preview.then(|| id.to_string()));
            let is_correction = id != target || original.is_some();
            let is_early = position.is_some() && position < original_position;
            detached_ids.extend((is_correction && (may_have_preview || is_early)).then(|| id.to_string()));
        }
        let (room, mut outdated_acknowledgements, mut restored_acknowledgements) = (message.room, Vec::new(), None);
        if let Some(original) = original {
            let revisions = cache.relations.load_revisions(connection, Order { id: original, room })?;
            let corrections = &revisions.corrections[..];
            outdated_acknowledgements = list_acknowledgement_ids(connection, Order { id: target, room }, corrections)?;
            let mut last_withdrawn =
                corrections.iter().rev().take_while(|correction| !correction.message.kind.has_text());
            if revisions.withdrawals.is_empty() && last_withdrawn.any(|correction| correction.message.id == target) {
                let current = Order { id: find_current_text(original, corrections), room };
                let restore = |(id, entry)| {
                    Ok((
                        AcknowledgementId { restored_by: Some(target), ..id },
                        self.build_acknowledgement_view(connection, &entry)?,
                    ))
                };
                let views = identify_acknowledgements(connection, current)?.into_iter().map(restore);
                restored_acknowledgements = Some((original, views.collect::<rusqlite::Result<_>>()?));
            }
        }
        let view = WithdrawalView {
            message_id: message.id.to_string(),
            room: self.rooms.format_room(message.room),
            origin: self.context.node.get_roster().get_server_name(message.id.log.origin),
            user: message.user.to_string(),
            withdraws: target.to_string(),
            correction_ids: corrections.iter().map(|relation| relation.message.to_string()).collect(),
            sent_at_ms: convert_minute_to_ms(message.sent_minute),
            shown_at_ms,
            original_clock: messages::find_original_clock(connection, target)?,
            withdraws_correction: original.is_some(),
            previewed_ids: previewed_ids.into(),
            detached_ids: detached_ids.into(),
            outdated_acknowledgements,
            restored_acknowledgements,
            restored_text: None,
            outdated_restorations: Vec::new(),
            is_held: false,
            room_id: message.room,
            sent_message: self.find_sent_message(connection, message.id)?,
        };
        Ok(Some(cache.relations.withdrawals.entry(message.id).or_insert(view).clone()))
    }

    /// Returns the acknowledgements that arrived first in the message `carrier`, or `None` if there are none.
    pub(super) fn build_acknowledgement_batch(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        carrier: MessageId,
        shown_at_ms: u64,
    ) -> rusqlite::Result<Option<AcknowledgementBatch>> {
        let stored = list_carried_acknowledgements(connection, carrier)?;
        let Some(&(order, _)) = stored.first() else { return Ok(None) };
        let users = stored.iter().map(|(_, stored)| self.build_acknowledgement_view(connection, &stored.entry));
        let original_id = find_original(connection, order.id)?;
        let original = Order { id: original_id.unwrap_or(order.id), ..order };
        let revisions = cache.relations.load_revisions(connection, original)?;
        let has_original = find_row(connection, order.room, original.id)?.is_some();
        Ok(Some(AcknowledgementBatch {
            room: self.rooms.format_room(order.room),
            acknowledges: order.id.to_string(),
            users: users.collect::<rusqlite::Result<_>>()?,
            shown_at_ms,
            original_id: original_id.filter(|_| has_original),
            original_clock: messages::find_original_clock(connection, order.id)?,
            is_outdated: has_original && find_current_text(original.id, &revisions.corrections) != order.id,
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
