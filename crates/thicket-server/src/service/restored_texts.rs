//! Finds the text that the withdrawal of a correction makes current again.
//!
//! A Matrix client that has had the withdrawn correction bundled with its original ignores every older edit. It therefore gets
//! the current text as a new edit, which a later withdrawal has to redact.

use thicket_core::{Message, Order};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{TimelineItem, TimelineRow};

use super::entries::convert_minute_to_ms;
use super::history::find_row;
use super::relations::find_original;
use super::{History, MessageView, ViewCache, WithdrawalView};

impl History {
    /// Fills in `restored_text` and `outdated_restorations` of `view`, which is that of `withdrawal` in `row`.
    pub(super) fn add_restored_text(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        (row, withdrawal): (&TimelineRow, &Message),
        view: &mut WithdrawalView,
    ) -> rusqlite::Result<()> {
        let (Some(target), room) = (withdrawal.get_target(), withdrawal.room) else { return Ok(()) };
        let original = find_original(connection, target)?.unwrap_or(target);
        let revisions = cache.relations.load_revisions(connection, Order { id: original, room })?;
        for correction in revisions.corrections.iter().filter(|correction| !correction.message.kind.has_text()) {
            let own_revisions =
                cache.relations.load_revisions(connection, Order { id: correction.message.id, room })?;
            for (other_row, other) in &own_revisions.withdrawals {
                let is_held = matches!(other_row.item, TimelineItem::Preview(_));
                let entries = [(other_row.preview_position, true), (Some(other_row.position), is_held)];
                let earlier_entries = entries
                    .into_iter()
                    .filter(|(position, _)| position.is_some_and(|position| position < row.position));
                view.outdated_restorations.extend(earlier_entries.map(|(_, is_held)| (other.id, is_held)));
            }
        }

        let last_correction = revisions.corrections.last();
        let mut last_time_ms = last_correction.map_or(0, |correction| correction.edit_time_ms);
        if view.is_held && revisions.corrections.iter().all(|correction| correction.message.id != target) {
            // The target is held too, and the time of its edit has gone with its preview.
            last_time_ms = last_time_ms.max(convert_minute_to_ms(withdrawal.sent_minute.saturating_add(2)));
        } else if last_correction.is_none_or(|correction| correction.message.kind.has_text()) {
            return Ok(());
        }
        if let Some(TimelineRow { item: TimelineItem::Message(message, _), position, .. }) =
            find_row(connection, room, original)?
            && message.kind.has_text()
        {
            let mut text = self.build_message_view(connection, cache, &message, Some(position))?;
            let body = std::mem::take(&mut text.corrections).pop().map(|correction| correction.body);
            let body = body.unwrap_or_else(|| std::mem::take(&mut text.body));
            view.restored_text = Some(Box::new(MessageView { body, edit_time_ms: Some(last_time_ms + 1), ..text }));
        }
        Ok(())
    }
}
