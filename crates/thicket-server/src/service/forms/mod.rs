//! Forms. `docs/manual/forms.md` describes them, and the crate `thicket-forms` has their logic.
//!
//! Everything is derived from the stored messages when it is read. The catalog, the totals of periods and the lists of records
//! are cached, each with a fingerprint of its messages. Decoded texts are stored.

mod export;
mod periods;
mod records;
mod sending;
mod texts;
mod unreached_servers;
mod views;

use std::cmp::Ordering;
use std::collections::{BTreeSet, HashMap};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

pub use export::ExportRequest;
use lru::LruCache;
pub use records::RecordQuery;
pub use sending::{AnswerRequest, AnswerTarget};
use thicket_core::{Message, MessageId, MessageKind, RoomId, ServerId};
use thicket_forms::{
    Arrival, Catalog, CompareSendOrder, Form, FormError, Key, PeriodSummary, Received, Record, Schedule, select_current,
};
use thicket_store::client::forms::{self, ALL_PREFIXES, Fingerprint, FormRow, PayloadPrefix};
use thicket_store::rusqlite::{self, Connection};
pub use views::*;

use super::entries::MS_PER_MINUTE;
use super::{Authenticator, Coder, Database, Error, Result, Rooms, Sender, ServerStatus, Session, lock_mutex};
use crate::ServerContext;

const CACHED_SUMMARY_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
const CACHED_RECORD_LIST_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
const ALL_PERIODS: RangeInclusive<u32> = 0..=Key::MAX_PERIOD;
/// A reminder is shown for this long, unless its period is answered.
const REMINDER_LIFETIME_MINUTES: u32 = 7 * 24 * 60;

/// By the numbers of a form's versions and a range of [`Key::period`]: the fingerprints of those answers, and a result of them.
type AnswerCache<T> = Mutex<LruCache<(Vec<u32>, RangeInclusive<u32>), (Vec<Fingerprint>, Arc<T>)>>;

#[derive(Clone, Default)]
struct CachedCatalog {
    /// It is built without lineage records.
    catalog: Arc<Catalog>,
    /// Its rows, if lineage records may change it.
    unordered_rows: Option<Arc<Vec<FormRow>>>,
}

pub struct Forms {
    context: ServerContext,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    authenticator: Arc<Authenticator>,
    status: Arc<ServerStatus>,
    sender: Arc<Sender>,
    coder: Arc<Coder>,
    catalog: Mutex<(Fingerprint, CachedCatalog)>,
    summaries: Arc<AnswerCache<PeriodSummary>>,
    record_lists: Arc<AnswerCache<Vec<Record>>>,
    /// Held from reading what a send depends on, such as its predecessors, until it is saved. It has the versions that were
    /// saved since the start.
    sending_lock: tokio::sync::Mutex<BTreeSet<MessageId>>,
    /// Notified after a form or an answer has arrived.
    change_signal: tokio::sync::Notify,
    /// The Unix time in milliseconds since which each of the `unreached_servers` has been reachable.
    reached_times: Mutex<HashMap<ServerId, u64>>,
}

/// A form that a client may use.
#[derive(Clone)]
pub struct FormAccess {
    form: Arc<Form>,
    session: Session,
    /// Whether the client may read the answers of other camps.
    is_collector: bool,
}

impl FormAccess {
    /// Returns the only server whose answers the client may read, unless it may read all.
    fn get_readable_origin(&self) -> Option<ServerId> {
        (!self.is_collector).then_some(self.session.server)
    }

    fn may_read(&self, record: &Record) -> bool {
        self.get_readable_origin().is_none_or(|origin| record.values.get_origin() == origin)
    }

    fn check_collector(&self) -> Result<()> {
        let message = || format!("only the collectors of form {:?} may do this", self.form.name);
        if self.is_collector { Ok(()) } else { Err(Error::Forbidden(message()).with_reason("not_collector")) }
    }

    fn get_schedule(&self) -> Result<Schedule> {
        let message = || format!("form {:?} has records, and no periods", self.form.name);
        self.form.get_definition().schedule.ok_or_else(|| Error::Invalid(message()))
    }

    fn check_records(&self) -> Result<()> {
        let message = || format!("form {:?} has periods, and no records", self.form.name);
        self.form.get_definition().schedule.map_or(Ok(()), |_| Err(Error::Invalid(message())))
    }
}

impl From<FormError> for Error {
    fn from(error: FormError) -> Self {
        Self::InvalidForm(error).with_reason("invalid_form")
    }
}

/// Returns, for each version of `form`, the prefixes of its messages in `periods`.
fn list_prefixes(form: &Form, periods: RangeInclusive<u32>) -> impl Iterator<Item = RangeInclusive<PayloadPrefix>> {
    form.versions.iter().map(move |version| {
        let encode_key = |&period| Key { version: version.number, period }.encode();
        encode_key(periods.start())..=encode_key(periods.end())
    })
}

fn get_arrival(row: &FormRow) -> Arrival {
    Arrival { position: row.position, delivery: row.delivery }
}

fn build_catalog(rows: &[FormRow], compare_send_order: CompareSendOrder<'_>) -> Arc<Catalog> {
    Arc::new(Catalog::new(rows.iter().map(|row| (&row.message, get_arrival(row))), compare_send_order))
}

/// Returns the answers to `form` whose [`Key::period`] is in `periods`, replaced ones too.
fn read_answers(
    connection: &Connection,
    form: &Form,
    periods: RangeInclusive<u32>,
    origin: Option<ServerId>,
) -> rusqlite::Result<Vec<Received>> {
    let mut answers = Vec::new();
    for prefixes in list_prefixes(form, periods) {
        let rows = forms::list_messages(connection, MessageKind::FORM_ANSWER, prefixes, origin)?.into_iter();
        answers.extend(rows.filter_map(|row| Received::decode(form, &row.message, get_arrival(&row))));
    }
    Ok(answers)
}

/// Returns the collectors' reminders for `periods` of `form`, each with its period.
fn read_reminders(
    connection: &Connection,
    form: &Form,
    periods: RangeInclusive<u32>,
) -> rusqlite::Result<Vec<(u32, Message)>> {
    let mut reminders = Vec::new();
    for (version, prefixes) in form.versions.iter().zip(list_prefixes(form, periods)) {
        let collectors = version.definition.list_collector_servers();
        let rows = forms::list_messages(connection, MessageKind::FORM_REMINDER, prefixes, None)?.into_iter();
        let messages = rows.map(|row| row.message).filter(|message| collectors.contains(&message.id.log.origin));
        reminders.extend(messages.filter_map(|message| Some((Key::decode(&message.payload.bytes)?.period, message))));
    }
    Ok(reminders)
}

impl Forms {
    pub(super) fn new(
        context: ServerContext,
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        authenticator: Arc<Authenticator>,
        status: Arc<ServerStatus>,
        sender: Arc<Sender>,
        coder: Arc<Coder>,
    ) -> Self {
        let (catalog, sending_lock, change_signal, reached_times) = Default::default();
        let summaries = Arc::new(Mutex::new(LruCache::new(CACHED_SUMMARY_COUNT)));
        let record_lists = Arc::new(Mutex::new(LruCache::new(CACHED_RECORD_LIST_COUNT)));
        Self {
            context,
            database,
            rooms,
            authenticator,
            status,
            sender,
            coder,
            catalog,
            summaries,
            record_lists,
            sending_lock,
            change_signal,
            reached_times,
        }
    }

    fn read_catalog(&self, connection: &Connection) -> rusqlite::Result<CachedCatalog> {
        let fingerprint = forms::compute_fingerprint(connection, MessageKind::FORM, ALL_PREFIXES)?;
        let mut cached = lock_mutex(&self.catalog);
        if cached.0 != fingerprint {
            let rows = forms::list_messages(connection, MessageKind::FORM, ALL_PREFIXES, None)?;
            let mut needs_lineage = false;
            let catalog = build_catalog(&rows, &mut |_, _| {
                needs_lineage = true;
                Ordering::Equal
            });
            *cached = (fingerprint, CachedCatalog { catalog, unordered_rows: needs_lineage.then(|| Arc::new(rows)) });
        }
        Ok(cached.1.clone())
    }

    async fn load_catalog(self: &Arc<Self>) -> Result<Arc<Catalog>> {
        let CachedCatalog { catalog, unordered_rows } = self.database.run_lookup(self, Self::read_catalog).await?;
        let Some(rows) = unordered_rows else { return Ok(catalog) };
        Ok(self.run_with_send_order(move |compare| build_catalog(&rows, compare)).await?.0)
    }

    /// At a collecting camp, the named collectors and the room's administrators read all answers, as does a service token alone.
    fn build_access(&self, session: &Session, form: &Arc<Form>) -> FormAccess {
        let (definition, room) = (form.get_definition(), session.table.get_room(form.room));
        let is_reader =
            |user| definition.collectors.contains(&user) || room.is_some_and(|room| room.is_administrator(&user));
        let is_collector = definition.list_collector_servers().contains(&session.server)
            && session.get_user_id().is_none_or(is_reader);
        FormAccess { form: form.clone(), session: session.clone(), is_collector }
    }

    pub async fn open_form(self: &Arc<Self>, session: &Session, room: &str, name: &str) -> Result<FormAccess> {
        let room = self.rooms.describe_joined_room(session, self.rooms.resolve_room(session, room)?)?;
        let catalog = self.load_catalog().await?;
        let form = catalog.find_form(room.id, name).ok_or_else(|| {
            Error::NotFound(format!("room {:?} has no form {name:?} on this server", room.name))
                .with_reason("unknown_form")
        })?;
        Ok(self.build_access(session, form))
    }

    /// Lists the forms of the rooms that the client has joined.
    pub async fn list_forms(self: &Arc<Self>, session: &Session) -> Result<Vec<FormView>> {
        let (catalog, mut views) = (self.load_catalog().await?, Vec::new());
        for form in catalog.list_forms().filter(|form| session.has_joined(form.room)) {
            views.push(self.describe_form(&self.build_access(session, form)).await?);
        }
        Ok(views)
    }

    fn get_minute(&self) -> u32 {
        (self.context.node.get_clock().get_unix_time_ms() / MS_PER_MINUTE) as u32
    }

    fn is_retired(&self, server: ServerId) -> bool {
        self.context.node.get_roster().get_server(server).is_some_and(|entry| entry.retired)
    }

    /// Returns the servers of `room` that are not retired.
    fn list_room_servers(&self, room: RoomId) -> BTreeSet<ServerId> {
        let table = self.rooms.get_table().0;
        let mut servers = table.get_room(room).map(|room| room.list_servers()).unwrap_or_default();
        servers.retain(|&server| !self.is_retired(server));
        servers
    }

    fn list_expected_servers(&self, form: &Form) -> BTreeSet<ServerId> {
        form.list_expected_servers(&self.list_room_servers(form.room))
    }

    /// Runs `compute` on a blocking thread, and again until the node has answered all its comparisons. Also returns whether the
    /// result is final, which it is not if it depends on lineage records.
    async fn run_with_send_order<T: Send + 'static>(
        &self,
        compute: impl Fn(CompareSendOrder<'_>) -> T + Send + Sync + 'static,
    ) -> Result<(T, bool)> {
        let (compute, mut orderings) = (Arc::new(compute), HashMap::<(MessageId, MessageId), Ordering>::new());
        loop {
            let (compute, known_orderings) = (compute.clone(), orderings.clone());
            let run_once = move || {
                let mut unknown_pairs = BTreeSet::new();
                let result = compute(&mut |id, other| {
                    let ordering = known_orderings.get(&(id, other)).copied();
                    unknown_pairs.extend(ordering.is_none().then_some((id, other)));
                    ordering.unwrap_or(Ordering::Equal)
                });
                (result, unknown_pairs)
            };
            let (result, unknown_pairs) = tokio::task::spawn_blocking(run_once).await?;
            if unknown_pairs.is_empty() {
                return Ok((result, orderings.is_empty()));
            }
            for (id, other) in unknown_pairs {
                let ordering = self.context.node.call(move |node, now| node.compare_send_order(now, id, other)).await?;
                orderings.insert((id, other), ordering);
            }
        }
    }

    /// Returns the result of `compute` for the answers to `form` in `periods`, from `cache` unless they have changed.
    async fn compute_cached<T: Send + Sync + 'static>(
        &self,
        cache: &Arc<AnswerCache<T>>,
        form: &Arc<Form>,
        periods: RangeInclusive<u32>,
        compute: fn(&Form, &[Received], CompareSendOrder<'_>) -> T,
    ) -> Result<Arc<T>> {
        let key = (Vec::from_iter(form.versions.iter().map(|version| version.number)), periods.clone());
        let (form, own_form, own_key) = (form.clone(), form.clone(), key.clone());
        let query = move |cache: &AnswerCache<T>, connection: &Connection| {
            let fingerprints = list_prefixes(&own_form, periods.clone())
                .map(|prefixes| forms::compute_fingerprint(connection, MessageKind::FORM_ANSWER, prefixes))
                .collect::<rusqlite::Result<Vec<_>>>()?;
            let cached = lock_mutex(cache).get(&own_key).filter(|cached| cached.0 == fingerprints).cloned();
            let answers =
                if cached.is_none() { read_answers(connection, &own_form, periods, None)? } else { Vec::new() };
            Ok((fingerprints, cached, answers))
        };
        let (fingerprints, cached, answers) = self.database.read_with(cache, query).await?;
        if let Some((_, result)) = cached {
            return Ok(result);
        }
        let (result, is_final) =
            self.run_with_send_order(move |compare| Arc::new(compute(&form, &answers, compare))).await?;
        if is_final {
            lock_mutex(cache).put(key, (fingerprints, result.clone()));
        }
        Ok(result)
    }

    /// Takes the arguments of [`read_answers`], and returns the current ones.
    async fn load_current_answers(
        &self,
        form: &Arc<Form>,
        periods: RangeInclusive<u32>,
        origin: Option<ServerId>,
    ) -> Result<Vec<Received>> {
        let form = form.clone();
        let answers = self.database.read(move |connection| read_answers(connection, &form, periods, origin)).await?;
        if answers.is_empty() {
            return Ok(answers);
        }
        Ok(self.run_with_send_order(move |compare| select_current(&answers, compare)).await?.0)
    }

    async fn find_own_answer(&self, form: &Arc<Form>, period: u32) -> Result<Option<MessageId>> {
        let answers = self.load_current_answers(form, period..=period, Some(self.context.server_id)).await?;
        Ok(answers.first().map(|received| received.id))
    }

    /// Returns the servers that can read the answer `id`, its origin too, or none without an answer.
    async fn list_recipients(&self, id: Option<MessageId>) -> Result<BTreeSet<ServerId>> {
        let Some(id) = id else { return Ok(BTreeSet::new()) };
        let message = self.database.read(move |connection| forms::find_message(connection, id)).await?;
        let recipients = message.iter().flat_map(|message| message.addressing.recipients.iter().copied());
        Ok(recipients.chain([id.log.origin]).collect())
    }

    /// Returns the reminders from collectors to which this camp has not sent an answer, each with its period.
    async fn list_open_reminders(&self, form: &Arc<Form>) -> Result<Vec<(u32, MessageId)>> {
        let (own_form, now_minute, mut open_reminders) = (form.clone(), self.get_minute(), Vec::new());
        if form.closed_minute.is_some() || form.get_definition().exempt_servers.contains(&self.context.server_id) {
            return Ok(open_reminders);
        }
        let mut reminders =
            self.database.read(move |connection| read_reminders(connection, &own_form, ALL_PERIODS)).await?;
        reminders.retain(|(_, message)| now_minute.saturating_sub(message.sent_minute) < REMINDER_LIFETIME_MINUTES);
        reminders.sort_by_key(|&(period, _)| period);
        for group in reminders.chunk_by(|first, second| first.0 == second.0) {
            let recipients = self.list_recipients(self.find_own_answer(form, group[0].0).await?).await?;
            let unanswered = group.iter().filter(|(_, message)| !recipients.contains(&message.id.log.origin));
            open_reminders.extend(unanswered.map(|(period, message)| (*period, message.id)));
        }
        Ok(open_reminders)
    }

    /// Returns the form and the period of the stored reminder `id`.
    pub(super) fn find_reminded_form(
        &self,
        connection: &Connection,
        id: MessageId,
    ) -> rusqlite::Result<Option<(Arc<Form>, u32)>> {
        let key = forms::find_message(connection, id)?.and_then(|message| Key::decode(&message.payload.bytes));
        let catalog = self.read_catalog(connection)?.catalog;
        Ok(key.and_then(|key| Some((catalog.find_form_by_version(key.version)?.clone(), key.period))))
    }

    /// Like [`Self::find_reminded_form`], with the period as text, but `None` unless this camp has yet to answer.
    pub(super) async fn find_open_reminder(self: &Arc<Self>, id: MessageId) -> Result<Option<(Arc<Form>, String)>> {
        let query = move |forms: &Self, connection: &Connection| forms.find_reminded_form(connection, id);
        let Some((form, period)) = self.database.read_with(self, query).await? else { return Ok(None) };
        let is_open = self.list_open_reminders(&form).await?.contains(&(period, id));
        let schedule = form.get_definition().schedule.filter(|_| is_open);
        Ok(schedule.map(|schedule| (form, schedule.format_period(period))))
    }

    /// Returns whether answers may be on their way to this server, and the names of the servers that it cannot reach.
    async fn fetch_connectivity(&self) -> Result<(bool, BTreeSet<String>)> {
        let status = self.status.fetch_status().await?;
        Ok((status.is_behind(), status.unreachable_servers.into_iter().collect()))
    }
}
