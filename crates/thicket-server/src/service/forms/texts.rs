//! The texts of answers. Decoding one takes a millisecond or two, so a task stores each when it arrives.

use std::collections::HashMap;
use std::sync::Arc;

use thicket_core::{Message, MessageKind, Priority, RoomId};
use thicket_forms::{FieldKind, Form, Received};
use thicket_store::client::forms::{insert_decoded_text, list_undecoded_answers};
use thicket_store::client::messages::find_decoded_body;
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::get_last_position;

use super::views::Texts;
use super::{ALL_PERIODS, Forms, get_arrival, list_prefixes};
use crate::service::Result;
use crate::service::coding::BATCH_TEXT_COUNT;

/// Each write costs an fsync, so it takes this many texts.
const TEXTS_PER_WRITE: usize = 512;

/// For each version's number, the timeline position up to which the texts of its answers are stored.
type Cursors = HashMap<u32, u64>;

/// Returns the answers to `form` that have a text which is not stored, and the timeline's last position.
fn read_undecoded_answers(
    connection: &Connection,
    form: &Form,
    cursors: &Cursors,
) -> rusqlite::Result<(Vec<Received>, u64)> {
    let mut answers = Vec::new();
    for (version, prefixes) in form.versions.iter().zip(list_prefixes(form, ALL_PERIODS)) {
        let definition = &version.definition;
        if !definition.states.is_empty() || definition.fields.iter().any(|field| field.kind == FieldKind::Text) {
            let rows =
                list_undecoded_answers(connection, prefixes, cursors.get(&version.number).copied().unwrap_or(0))?;
            let decoded = rows.iter().filter_map(|row| Received::decode(form, &row.message, get_arrival(row)));
            answers.extend(decoded.filter(|received| received.get_text().is_some()));
        }
    }
    Ok((answers, get_last_position(connection)?))
}

impl Forms {
    /// Returns the text of each of `answers` that has one, from the text model.
    async fn decode_texts(&self, answers: &[&Received]) -> Texts {
        let build_message = |received: &Received| {
            Some(Arc::new(Message {
                id: received.id,
                room: RoomId::UNDISCLOSED,
                kind: MessageKind::Text,
                priority: Priority::Normal,
                user: received.user.clone(),
                sent_minute: received.sent_minute,
                // Text without a clock has the model of the first release.
                room_clock: 1,
                text_model: received.text_model,
                payload: received.get_text()?.clone(),
                addressing: Default::default(),
            }))
        };
        let (messages, mut texts) = (Vec::from_iter(answers.iter().copied().filter_map(build_message)), Texts::new());
        for (message, body) in messages.iter().zip(self.coder.decode_short_texts(messages.clone()).await) {
            let body = match body {
                Some(body) => body,
                None => self.coder.decode_text(message.clone()).await,
            };
            texts.insert(message.id, body);
        }
        texts
    }

    /// Returns the text of each of `answers` that has one.
    pub(super) async fn load_texts<'a>(&self, answers: impl Iterator<Item = &'a Received>) -> Result<Texts> {
        let mut answers = Vec::from_iter(answers.filter(|received| received.get_text().is_some()));
        let positions = Vec::from_iter(answers.iter().map(|received| (received.id, received.arrival.position)));
        let query = move |connection: &Connection| {
            let find_text = |(id, position)| Ok(find_decoded_body(connection, position)?.map(|text| (id, Ok(text))));
            positions.into_iter().map(find_text).filter_map(rusqlite::Result::transpose).collect()
        };
        let mut texts: Texts = self.database.read(query).await?;
        answers.retain(|received| !texts.contains_key(&received.id));
        texts.extend(self.decode_texts(&answers).await);
        Ok(texts)
    }

    async fn store_new_texts(&self, form: &Arc<Form>, cursors: &mut Cursors) -> Result<()> {
        let (own_form, own_cursors) = (form.clone(), cursors.clone());
        let (answers, end) =
            self.database.read(move |connection| read_undecoded_answers(connection, &own_form, &own_cursors)).await?;
        for group in Vec::from_iter(&answers).chunks(TEXTS_PER_WRITE) {
            let mut texts = Texts::new();
            // One batch at a time leaves the other cores to clients.
            for batch in group.chunks(BATCH_TEXT_COUNT) {
                texts.extend(self.decode_texts(batch).await);
            }
            let build_row = |received: &&Received| {
                Some((received.id, received.arrival.position, texts.remove(&received.id)?.ok()?))
            };
            let rows = Vec::from_iter(group.iter().filter_map(build_row));
            let write_rows = move |connection: &Connection| {
                rows.iter().try_for_each(|(id, position, text)| insert_decoded_text(connection, *id, *position, text))
            };
            self.database.write(write_rows).await?;
        }
        cursors.extend(form.versions.iter().map(|version| (version.number, end)));
        Ok(())
    }

    /// Wakes [`Self::store_texts`].
    pub(in crate::service) fn report_change(&self) {
        self.change_signal.notify_one();
    }

    /// Never returns. After a failure, readers decode the texts until the next change.
    pub(in crate::service) async fn store_texts(self: &Arc<Self>) {
        let mut cursors = Cursors::new();
        loop {
            let store_all = async {
                for form in self.load_catalog().await?.list_forms() {
                    self.store_new_texts(form, &mut cursors).await?;
                }
                Result::<()>::Ok(())
            };
            if let Err(error) = store_all.await {
                tracing::debug!(%error, "cannot store the decoded texts of answers");
            }
            self.change_signal.notified().await;
        }
    }
}
