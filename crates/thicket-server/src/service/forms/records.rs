//! The records of a form without periods.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use thicket_core::ServerId;
use thicket_forms::{Choice, Key, Received, Record, list_records};

use super::views::get_text;
use super::{ALL_PERIODS, FormAccess, Forms, RecordView, RecordsView, StateChangeView, read_answers};
use crate::service::entries::convert_minute_to_ms;
use crate::service::{Error, Result};

/// Its text form is the server's index, `-` and the number in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RecordId {
    pub owner: ServerId,
    pub number: u32,
}

impl RecordId {
    pub fn from_values(values: &Received) -> Self {
        Self { owner: values.get_origin(), number: values.answer.slot }
    }

    fn parse(text: &str) -> Option<Self> {
        let (owner, number) = text.split_once('-')?;
        Some(Self { owner: ServerId(owner.parse().ok()?), number: u32::from_str_radix(number, 16).ok()? })
    }

    /// Returns the range of [`Key::period`] that has the record's messages, and those of few others.
    pub fn get_key_range(self) -> RangeInclusive<u32> {
        Key::get_record_prefix(self.number)..=Key::get_record_prefix(self.number)
    }
}

impl fmt::Display for RecordId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:08x}", self.owner.0, self.number)
    }
}

pub struct RecordQuery {
    pub state: Option<String>,
    pub offset: usize,
    pub limit: usize,
}

impl Forms {
    /// Returns all records of the form, also those that the client may not read.
    pub(super) async fn load_records(&self, access: &FormAccess) -> Result<Arc<Vec<Record>>> {
        access.check_records()?;
        self.compute_cached(&self.record_lists, &access.form, ALL_PERIODS, list_records).await
    }

    pub(super) async fn load_record(&self, access: &FormAccess, text: &str) -> Result<Record> {
        let describe_error = || {
            let message = format!("form {:?} has no record {text:?}; it may have been withdrawn", access.form.name);
            Error::NotFound(message).with_reason("unknown_record")
        };
        let id = RecordId::parse(text).ok_or_else(describe_error)?;
        access.check_records()?;
        let (form, own_form) = (access.form.clone(), access.form.clone());
        let answers =
            self.database.read(move |connection| read_answers(connection, &own_form, id.get_key_range(), None)).await?;
        let (records, _) = self.run_with_send_order(move |compare| list_records(&form, &answers, compare)).await?;
        let is_requested = |record: &Record| RecordId::from_values(&record.values) == id && access.may_read(record);
        records.into_iter().find(is_requested).ok_or_else(describe_error)
    }

    pub(super) async fn build_record_views(&self, access: &FormAccess, records: &[&Record]) -> Result<Vec<RecordView>> {
        let (form, roster) = (&*access.form, self.context.node.get_roster());
        let answers = Vec::from_iter(records.iter().flat_map(|record| record.changes.iter().chain([&record.values])));
        let texts = self.load_texts(answers.iter().copied()).await?;
        let formatter = self.create_formatter(form, answers.into_iter(), &texts).await?;
        let build_change = |record: &Record, change: &Received| {
            Some(StateChangeView {
                state: change.get_state(form)?.name.clone(),
                note: get_text(&texts, change).to_owned(),
                for_earlier_values: !record.is_for_present_values(change),
                camp: roster.get_server_name(change.get_origin()),
                user: change.user.to_string(),
                sent_at_ms: convert_minute_to_ms(change.sent_minute),
            })
        };
        let build_view = |record: &&Record| RecordView {
            record: RecordId::from_values(&record.values).to_string(),
            answer: formatter.format_answer(&record.values),
            state: record.get_state(form).map(|state| state.name.clone()),
            withdrawn: record.is_withdrawn,
            changes: record.changes.iter().filter_map(|change| build_change(record, change)).collect(),
        };
        let views = records.iter().map(build_view).collect();
        self.authenticator.confirm_access(&access.session, form.room).await?;
        Ok(views)
    }

    pub async fn describe_record(&self, access: &FormAccess, id: &str) -> Result<RecordView> {
        let record = self.load_record(access, id).await?;
        Ok(self.build_record_views(access, &[&record]).await?.remove(0))
    }

    pub async fn describe_records(&self, access: &FormAccess, query: RecordQuery) -> Result<RecordsView> {
        let (form, (catching_up, unreachable)) = (&access.form, self.fetch_connectivity().await?);
        let (records, mut state_counts) = (self.load_records(access).await?, BTreeMap::new());
        let records = Vec::from_iter(records.iter().filter(|record| access.may_read(record)));
        let states = records.iter().filter_map(|record| record.get_state(form));
        states.for_each(|state| *state_counts.entry(&*state.name).or_default() += 1);
        if let Some(state) = query.state.as_deref().filter(|state| !state_counts.contains_key(state)) {
            let states = &form.get_definition().states;
            Choice::find_index(states, state)
                .map_err(|cause| Error::Invalid(format!("state is {state:?}, but {cause}")))?;
        }
        let is_selected = |record: &&Record| {
            query.state.as_ref().is_none_or(|name| record.get_state(form).is_some_and(|state| state.name == *name))
        };
        let selected = Vec::from_iter(records.into_iter().filter(is_selected));
        let page = Vec::from_iter(selected.iter().copied().skip(query.offset).take(query.limit));
        let mut unreachable_camps = self.rooms.list_room_servers(form.room);
        unreachable_camps.retain(|camp| access.is_collector && unreachable.contains(camp));
        Ok(RecordsView {
            records: self.build_record_views(access, &page).await?,
            count: selected.len(),
            state_counts: state_counts.into_iter().map(|(name, count)| (name.to_owned(), count)).collect(),
            unreachable_camps,
            catching_up,
        })
    }
}
