//! Saves definitions, answers and reminders.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use sha2::{Digest, Sha256};
use thicket_core::directory::{RoomError, UserId};
use thicket_core::{Draft, MessageId, MessageKind, Payload, Priority, RoomId, SendError, ServerId};
use thicket_forms::{
    Answer, Body, Choice, Definition, FieldError, Form, FormFile, Isolation, Key, MAX_TEXT_BYTES, Record,
    StoredVersion, ValueError, parse_values,
};
use thicket_store::client::forms::{find_message, store_own_plaintext};
use thicket_store::client::messages::{SentMessage, insert_sent_message};
use thicket_store::client::unreached_servers::read_unreached_servers;

use super::records::RecordId;
use super::{FormAccess, Forms, read_answers, read_reminders};
use crate::driver::SqliteNode;
use crate::keys::generate_secret;
use crate::service::sending::check_idempotency_key;
use crate::service::{Content, Error, KeyMode, Result, SendRequest, Session};
use crate::web::{LANGUAGES, format_text};

const KEY_SCOPE: &str = "form";
const ANNOUNCEMENT_KEY_SCOPE: &str = "form announcement";
/// An announcement names at most this many fields.
const MAX_ANNOUNCED_FIELD_COUNT: usize = 12;
/// The least time between two reminders of one server for one period.
const REMINDER_INTERVAL_MINUTES: u32 = 10;

/// What an answer is for. Each has the text that a client has given.
#[derive(Debug)]
pub enum AnswerTarget {
    Period(String),
    Record(String),
    NewRecord,
}

#[derive(Debug)]
pub enum AnswerRequest {
    /// `version` is the one that the user has filled in, or else the present one.
    Values {
        version: Option<u32>,
        values: BTreeMap<String, String>,
    },
    Withdrawal,
    /// `values_id` is the message of the values that the user has seen, or else the present one.
    State {
        state: String,
        note: String,
        values_id: Option<String>,
    },
}

/// A request whose values and texts are coded.
enum Entry {
    Answer(Body),
    State { state: u32, note: Payload, values_id: Option<String> },
}

/// A payload and the servers that get it.
type Addressed = (Payload, BTreeSet<ServerId>);

/// An idempotency key and the hash of its request.
type RequestKey = (Option<String>, i64);

fn compute_hash(text: impl AsRef<[u8]>) -> i64 {
    i64::from_be_bytes(*Sha256::digest(text).first_chunk().expect("a digest has 32 bytes"))
}

fn generate_random_bits() -> u32 {
    compute_hash(generate_secret()) as u32
}

impl From<FieldError> for Error {
    fn from(error: FieldError) -> Self {
        let reason = match error.cause {
            ValueError::AmbiguousNumber(_) => "ambiguous_number",
            ValueError::InvalidCount | ValueError::LargeCount => "invalid_count",
            ValueError::InvalidPosition => "invalid_position",
            ValueError::UnknownChoice(_) => "unknown_choice",
            ValueError::LongText => "long_answer",
            ValueError::MissingValue => "missing_value",
            ValueError::EmptyAnswer => "empty_answer",
            ValueError::UnknownField(_) => "unknown_field",
        };
        Self::InvalidField { message: error.to_string(), field: error.field }.with_reason(reason)
    }
}

fn check_open(form: &Form) -> Result<()> {
    form.closed_minute
        .map_or(Ok(()), |_| Err(Error::Conflict(format!("form {:?} is closed", form.name)).with_reason("closed_form")))
}

/// A correction or a withdrawal removes the state of `record`, which must not happen without its author knowing.
fn check_first_state(form: &Form, record: &Record) -> Result<()> {
    match (record.get_state(form), form.get_definition().states.first()) {
        (Some(Choice { name, .. }), Some(Choice { name: first_name, .. })) if name != first_name => {
            let message =
                format!("the record's state is {name:?}; set it to {first_name:?} before a correction or withdrawal");
            Err(Error::Conflict(message).with_reason("record_has_state"))
        }
        _ => Ok(()),
    }
}

/// Returns the text by which every client of the room, a Matrix one too, learns of a new version.
fn format_announcement(form: &Form, language: &str) -> String {
    let Definition { title, fields, .. } = form.get_definition();
    let (title_language, title) = title.select_text(language);
    let language = if LANGUAGES.contains(&title_language) { title_language } else { language };
    let mut labels = Vec::from_iter(fields.iter().map(|field| field.label.select_text(language).1));
    labels.splice(
        MAX_ANNOUNCED_FIELD_COUNT.min(fields.len())..,
        (fields.len() > MAX_ANNOUNCED_FIELD_COUNT).then_some("…"),
    );
    let key = match form.closed_minute {
        Some(_) => "form.closed_announcement",
        None if form.versions.len() > 1 => "form.changed_announcement",
        None => "form.new_announcement",
    };
    format_text(language, key, &[("title", title), ("fields", &labels.join("; "))])
}

impl Forms {
    /// `notice` is for former collectors.
    async fn save_message(
        &self,
        session: &Session,
        (room, kind): (RoomId, MessageKind),
        (payload, recipients): Addressed,
        notice: Option<Addressed>,
        (idempotency_key, request_hash): RequestKey,
    ) -> Result<MessageId> {
        let draft = Draft { room, kind, priority: Priority::Normal, user: session.get_user()?.clone(), payload };
        let notice = notice.map(|(payload, recipients)| (Draft { payload, ..draft.clone() }, recipients));
        let operation = move |node: &mut SqliteNode, now| -> Result<MessageId, SendError> {
            let (id, notice_id) = node.send_form_message(now, draft.clone(), &recipients, notice.clone())?;
            let notice = notice_id.zip(notice).map(|(id, (draft, _))| (id, draft, None));
            for (id, draft, idempotency_key) in notice.into_iter().chain([(id, draft, idempotency_key)]) {
                if kind == MessageKind::FORM_ANSWER {
                    node.get_storage_mut().write(|connection| store_own_plaintext(connection, id, &draft))?;
                }
                let (user, key_scope) = (draft.user.to_string(), KEY_SCOPE.to_owned());
                let sent = SentMessage { id, user, key_scope, idempotency_key, request_hash, is_forwarded: false };
                node.get_storage_mut().write(|connection| insert_sent_message(connection, &sent))?;
            }
            Ok(id)
        };
        let result = self.context.node.call(operation).await?;
        result.map_err(|error| Error::from_send_error(error, self.context.node.get_clock()))
    }

    /// Returns the name of the form. Posting its present definition again changes nothing, so a retry is safe.
    pub async fn post_form(
        self: &Arc<Self>,
        session: &Session,
        room: &str,
        file: FormFile,
        language: &str,
    ) -> Result<String> {
        let room = self.rooms.describe_joined_room(session, self.rooms.resolve_room(session, room)?)?.id;
        let (roster, servers) = (self.context.node.get_roster(), self.list_room_servers(room));
        let (name, author) = (file.name.clone(), UserId { server: session.server, name: session.get_user()?.clone() });
        let definition =
            file.into_definition(&author, |camp| roster.find_server(camp).filter(|server| servers.contains(server)))?;
        self.save_version(session, (room, &name), Some(definition), language).await.map(|()| name)
    }

    pub async fn close_form(
        self: &Arc<Self>,
        FormAccess { form, session, .. }: &FormAccess,
        language: &str,
    ) -> Result<()> {
        self.save_version(session, (form.room, &form.name), None, language).await
    }

    async fn save_version(
        self: &Arc<Self>,
        session: &Session,
        (room, name): (RoomId, &str),
        definition: Option<Definition>,
        language: &str,
    ) -> Result<()> {
        if session.is_private_room(room) {
            return Err(RoomError::PrivateFormRoom.into());
        } else if !self.rooms.describe_joined_room(session, room)?.administrator {
            return Err(RoomError::NotAdministrator(session.get_user()?.clone()).into());
        }
        let mut saved_ids = self.sending_lock.lock().await;
        // The status is read first, since it must not claim more than the catalog has.
        let status = self.status.fetch_status().await?;
        let isolation = Isolation {
            is_cut_off: !status.connected,
            is_catching_up: status.catching_up,
            unreachable_count: status.unreachable_servers.len(),
        };
        let catalog = self.load_catalog().await?;
        // A posting without a change still overrides the changes that this server may lack, and a creation time in the future.
        let is_needless = catalog.find_form(room, name).is_some_and(|form| {
            form.get_open_definition() == definition.as_ref()
                && form.created_minute <= self.get_minute()
                && (status.connected && !status.catching_up || saved_ids.contains(&form.last_change.0))
        });
        if !is_needless {
            let version = catalog.plan_version((room, name), definition, generate_random_bits(), isolation)?;
            let message = (version.encode()?, BTreeSet::new());
            saved_ids.insert(self.save_message(session, (room, MessageKind::FORM), message, None, (None, 0)).await?);
        }
        drop(saved_ids);
        // If the announcement is refused as busy, the retry finds the version saved and sends only the announcement.
        let catalog = self.load_catalog().await?;
        let Some(form) = catalog.find_form(room, name) else { return Ok(()) };
        let (change_id, change_user) = &form.last_change;
        if change_id.log.origin == session.server && change_user == session.get_user()? {
            let content = Content {
                body: format_announcement(form, language),
                priority: Priority::Normal,
                relation: None,
                file: None,
            };
            let (key_scope, idempotency_key) = (ANNOUNCEMENT_KEY_SCOPE.to_owned(), Some(change_id.to_string()));
            self.sender
                .send_message(
                    session,
                    SendRequest { room, content, key_scope, idempotency_key, key_mode: KeyMode::New },
                )
                .await?;
        }
        Ok(())
    }

    async fn encode_text(&self, session: &Session, text: String) -> Result<Payload> {
        if text.is_empty() {
            return Ok(Payload::default());
        }
        let permit =
            self.coder.wait_for_sender((session.server, session.get_user()?.clone()), Priority::Normal, &text).await?;
        self.coder.encode_text(permit, text).await
    }

    /// Also returns the version that the entry is for.
    async fn build_entry<'a>(
        &self,
        access: &'a FormAccess,
        request: AnswerRequest,
    ) -> Result<(&'a StoredVersion, Entry)> {
        let (FormAccess { form, session, .. }, newest) = (access, &access.form.versions[0]);
        match request {
            AnswerRequest::Values { version, values } => {
                check_open(form)?;
                let number = version.unwrap_or(newest.number);
                let version = form.versions.iter().find(|version| version.number == number);
                let version = version.ok_or_else(|| {
                    Error::NotFound(format!("form {:?} has no version {number}", form.name)).with_reason("unknown_form")
                })?;
                let (values, text) = parse_values(&version.definition.fields, &values)?;
                Ok((version, Entry::Answer(Body::Values { values, text: self.encode_text(session, text).await? })))
            }
            AnswerRequest::Withdrawal => check_open(form).map(|()| (newest, Entry::Answer(Body::Withdrawal))),
            AnswerRequest::State { state, note, values_id } => {
                let index = Choice::find_index(&newest.definition.states, &state)
                    .map_err(|cause| FieldError::new("state", &state, cause))?;
                if note.len() > MAX_TEXT_BYTES {
                    return Err(FieldError::new("note", &note, ValueError::LongText).into());
                }
                let note = self.encode_text(session, note.trim().to_owned()).await?;
                Ok((newest, Entry::State { state: index, note, values_id }))
            }
        }
    }

    /// Returns a number that no other record of this camp has. It follows from the idempotency key, so that a retry gives the same
    /// record even after the key was lost with a disk. Also returns the message of that record, if this is such a retry.
    async fn choose_record_number(
        &self,
        access: &FormAccess,
        key: Option<&str>,
        body: &Body,
    ) -> Result<(u32, Option<MessageId>)> {
        let (owner, user) = (access.session.server, access.session.get_user()?);
        let mut number = key.map_or_else(generate_random_bits, |key| compute_hash(format!("{user} {key}")) as u32);
        loop {
            let (form, key_range) = (access.form.clone(), RecordId { owner, number }.get_key_range());
            let mut answers =
                self.database.read(move |connection| read_answers(connection, &form, key_range, Some(owner))).await?;
            answers.retain(|received| received.answer.slot == number);
            let equal_id = answers.iter().find(|received| received.answer.body == *body).map(|received| received.id);
            if answers.is_empty() || equal_id.is_some() {
                return Ok((number, equal_id));
            }
            number = number.wrapping_add(1);
        }
    }

    /// Returns the message, and its period or record.
    pub async fn save_answer(
        &self,
        access: &FormAccess,
        target: AnswerTarget,
        request: AnswerRequest,
        key: Option<String>,
    ) -> Result<(MessageId, String)> {
        let FormAccess { form, session, .. } = access;
        check_idempotency_key(key.as_deref())?;
        let request_hash = compute_hash(format!("{:?}", (form.room, &form.name, &target, &request)));
        // A retry succeeds even if a first attempt would now be refused.
        if let Some(saved) = self.find_saved_answer(access, key.as_deref(), request_hash).await? {
            return Ok(saved);
        }
        let (version, entry) = self.build_entry(access, request).await?;
        let _guard = self.sending_lock.lock().await;
        if let Some(saved) = self.find_saved_answer(access, key.as_deref(), request_hash).await? {
            return Ok(saved);
        }
        let (room_servers, mut owner) = (self.list_room_servers(form.room), session.server);
        let mut recipients = &form.get_definition().list_collector_servers() & &room_servers;
        if recipients.is_empty() {
            let message =
                format!("no collector of form {:?} is in its room; an administrator must name one", form.name);
            return Err(Error::Conflict(message).with_reason("no_collector"));
        }
        // `values_id` is the message of the values that this one replaces, or sets the state of.
        let (slot, body, values_id) = match (target, entry) {
            (AnswerTarget::Period(text), Entry::Answer(body)) => {
                let period = self.parse_answerable_period(access, &text)?;
                let replaced_id = self.find_own_answer(form, period).await?;
                if body == Body::Withdrawal && replaced_id.is_none() {
                    let message = format!("this camp has no answer for period {text:?}");
                    return Err(Error::NotFound(message).with_reason("unknown_record"));
                }
                (period, body, replaced_id)
            }
            (AnswerTarget::Record(text), Entry::Answer(body)) => {
                let record = self.load_record(access, &text).await?;
                if record.values.get_origin() != session.server {
                    let message = format!("only the camp of record {text:?} may correct or withdraw it");
                    return Err(Error::Forbidden(message).with_reason("not_author"));
                } else if record.is_withdrawn {
                    let message = format!("record {text:?} has been withdrawn");
                    return Err(Error::NotFound(message).with_reason("unknown_record"));
                }
                check_first_state(form, &record)?;
                (record.values.answer.slot, body, Some(record.values.id))
            }
            (AnswerTarget::Record(text), Entry::State { state, note, values_id }) => {
                // Both are read first, since they must not claim more than the record has.
                let is_catching_up = self.status.fetch_status().await?.catching_up;
                let unreached = self.database.read(read_unreached_servers).await?;
                let record = self.load_record(access, &text).await?;
                let present_id = record.values.id;
                if let Some(id) = values_id.filter(|id| *id != present_id.to_string()) {
                    let message =
                        format!("message_id is {id:?}, but the present values of record {text:?} are {present_id}");
                    return Err(Error::Conflict(message).with_reason("record_changed"));
                }
                owner = present_id.log.origin;
                recipients.extend(room_servers.get(&owner));
                let may_lack_lost_changes = unreached.is_none_or(|servers| !servers.is_disjoint(&recipients));
                let change = record.plan_change(state, generate_random_bits(), is_catching_up || may_lack_lost_changes);
                (record.values.answer.slot, Body::State { change, text: note }, Some(present_id))
            }
            (AnswerTarget::NewRecord, Entry::Answer(body)) => {
                access.check_records()?;
                match self.choose_record_number(access, key.as_deref(), &body).await? {
                    (number, Some(id)) => return Ok((id, RecordId { owner, number }.to_string())),
                    (number, None) => (number, body, None),
                }
            }
            (target, Entry::State { .. }) => return Err(Error::Invalid(format!("target {target:?} has no state"))),
        };
        // A former collector gets no new values and no note. What it has must still be true if it collects again.
        let mut former_collectors = &self.list_recipients(values_id).await? - &recipients;
        former_collectors.retain(|&server| server != session.server && !self.is_retired(server));
        let encode_body = |body| Answer { version: version.number, slot, body }.encode(&version.definition);
        let notice_body = match &body {
            Body::State { change, .. } => Body::State { change: change.clone(), text: Payload::default() },
            Body::Values { .. } | Body::Replacement => Body::Replacement,
            Body::Withdrawal => Body::Withdrawal,
        };
        let notice = (!former_collectors.is_empty()).then(|| (encode_body(notice_body), former_collectors));
        let message = (encode_body(body), recipients);
        let id = self
            .save_message(session, (form.room, MessageKind::FORM_ANSWER), message, notice, (key, request_hash))
            .await?;
        Ok((id, format_slot(form, owner, slot)))
    }

    /// Returns the result of [`Self::save_answer`] for an earlier request with `key`.
    async fn find_saved_answer(
        &self,
        access: &FormAccess,
        key: Option<&str>,
        request_hash: i64,
    ) -> Result<Option<(MessageId, String)>> {
        let Some((SentMessage { id, request_hash: saved_hash, .. }, _)) =
            self.sender.find_sent_message(&access.session, KEY_SCOPE, key).await?
        else {
            return Ok(None);
        };
        let key = key.unwrap_or_default();
        if saved_hash != request_hash {
            let message = format!("idempotency key {key:?} was used for a different message, {id}");
            return Err(Error::Conflict(message).with_reason("key_reused"));
        }
        let message = self.database.read(move |connection| find_message(connection, id)).await?;
        let (_, Answer { slot, body, .. }) =
            message.and_then(|message| access.form.decode_answer(&message)).ok_or_else(|| {
                Error::Unavailable(format!(
                    "a restore has lost the message of idempotency key {key:?}; retry when the server has caught up"
                ))
            })?;
        let owner = if let Body::State { change, .. } = body { change.values_id } else { id }.log.origin;
        Ok(Some((id, format_slot(&access.form, owner, slot))))
    }

    /// Reminds the camps that have not answered for `period`, and returns their number.
    pub async fn send_reminder(self: &Arc<Self>, access: &FormAccess, period: &str) -> Result<usize> {
        let FormAccess { form, session, .. } = access;
        access.check_collector()?;
        check_open(form)?;
        let (period, own_form) = (self.parse_answerable_period(access, period)?, form.clone());
        let missing = self.load_summary(form, period).await?.list_missing_servers(&self.list_expected_servers(form));
        let _guard = self.sending_lock.lock().await;
        let reminders =
            self.database.read(move |connection| read_reminders(connection, &own_form, period..=period)).await?;
        let own_reminders = reminders.iter().filter(|(_, message)| message.id.log.origin == session.server);
        let min_age_minutes = own_reminders.map(|(_, message)| self.get_minute().abs_diff(message.sent_minute)).min();
        if let Some(age_minutes @ ..REMINDER_INTERVAL_MINUTES) = min_age_minutes {
            let retry_after = Duration::from_mins((REMINDER_INTERVAL_MINUTES - age_minutes).into());
            return Err(Error::RateLimited { requests: "reminders for this period", retry_after }
                .with_reason("recent_reminder"));
        } else if !missing.is_empty() {
            let payload = Key { version: form.versions[0].number, period }.encode().to_vec().into();
            let message = (payload, missing.iter().copied().collect());
            self.save_message(session, (form.room, MessageKind::FORM_REMINDER), message, None, (None, 0)).await?;
        }
        Ok(missing.len())
    }
}

/// Returns the period, or the ID of the record of `owner`.
fn format_slot(form: &Form, owner: ServerId, slot: u32) -> String {
    let format_record = || RecordId { owner, number: slot }.to_string();
    form.get_definition().schedule.map_or_else(format_record, |schedule| schedule.format_period(slot))
}
