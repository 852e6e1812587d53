//! Decides which answers are current, and adds them up.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use thicket_core::{Message, MessageId, Payload, ServerId};

use crate::answer::{Answer, Body, StateChange, Value};
use crate::catalog::Form;
use crate::definition::Choice;
use crate::order::{Arrival, CompareSendOrder, compare_sends};

/// An answer that a server has.
#[derive(Clone, Debug)]
pub struct Received {
    pub id: MessageId,
    pub user: Arc<str>,
    pub sent_minute: u32,
    pub text_model: u32,
    /// Its index in [`Form::versions`].
    pub version_index: usize,
    pub answer: Answer,
    pub arrival: Arrival,
}

impl Received {
    /// Returns `None` unless the plaintext `message` is a valid answer to `form`.
    pub fn decode(form: &Form, message: &Message, arrival: Arrival) -> Option<Self> {
        // Any server can make up an answer that is not encrypted.
        let (version_index, answer) = form.decode_answer(message).filter(|_| message.addressing.is_encrypted())?;
        let &Message { id, sent_minute, text_model, .. } = message;
        Some(Self { id, user: message.user.clone(), sent_minute, text_model, version_index, answer, arrival })
    }

    pub fn get_origin(&self) -> ServerId {
        self.id.log.origin
    }

    /// Returns its values in the order of its version's fields. A withdrawal or a state has none.
    pub fn get_values(&self) -> &[Option<Value>] {
        if let Body::Values { values, .. } = &self.answer.body { values } else { &[] }
    }

    /// Returns each known value with the index of its column. A choice is an index into the choices of that column.
    pub fn list_cells<'a>(&'a self, form: &'a Form) -> impl Iterator<Item = (usize, Value)> + 'a {
        let version = &form.versions[self.version_index];
        let cells = version.definition.fields.iter().zip(&version.column_indexes).zip(self.get_values());
        cells.filter_map(|((field, &column), &value)| match value? {
            Value::Choice(index) => {
                let name = &field.choices[index as usize].name;
                let index = form.columns[column].field.choices.iter().position(|choice| choice.name == *name)?;
                Some((column, Value::Choice(index as u32)))
            }
            value => Some((column, value)),
        })
    }

    /// Returns the coded text of its values, or the note of its state.
    pub fn get_text(&self) -> Option<&Payload> {
        let (Body::Values { text, .. } | Body::State { text, .. }) = &self.answer.body else { return None };
        Some(text).filter(|text| text.bit_count > 0)
    }

    pub fn get_state_change(&self) -> Option<&StateChange> {
        if let Body::State { change, .. } = &self.answer.body { Some(change) } else { None }
    }

    /// Returns the state that it sets, or for values the first state. `None` if the form has no states.
    pub fn get_state<'a>(&self, form: &'a Form) -> Option<&'a Choice> {
        let index = self.get_state_change().map_or(0, |change| change.state);
        let own_state = form.versions[self.version_index].definition.states.get(index as usize);
        own_state.or(form.get_definition().states.first())
    }

    /// Answers with the same result replace each other. A change of state replaces only its copy for former collectors.
    fn get_replacement_key(&self) -> (u32, ServerId, Option<u32>) {
        (self.answer.slot, self.get_origin(), self.get_state_change().map(|change| change.number))
    }

    /// `other` is from the same origin. Returns `Equal` while no lineage record connects the logs of two of its disks.
    fn compare_send(&self, other: &Self, compare_send_order: CompareSendOrder<'_>) -> Ordering {
        compare_sends((self.id, self.arrival), (other.id, other.arrival), compare_send_order)
    }

    pub(crate) fn has_values(&self) -> bool {
        matches!(self.answer.body, Body::Values { .. })
    }
}

/// Returns `answers` sorted by slot and origin. [`are_rivals`] divides them into groups, which are in order of arrival.
pub(crate) fn sort_answers(answers: &[Received]) -> Vec<&Received> {
    let mut answers = Vec::from_iter(answers);
    answers.sort_by_cached_key(|received| (received.get_replacement_key(), received.arrival.position));
    answers
}

/// Returns whether one of the two replaces the other.
pub(crate) fn are_rivals(first: &&Received, second: &&Received) -> bool {
    first.get_replacement_key() == second.get_replacement_key()
}

/// Returns the one of `rivals` that was sent last. Where the send order is unknown, that is the one with the later minute.
pub(crate) fn find_last<'a>(
    rivals: impl Iterator<Item = &'a Received>,
    compare_send_order: CompareSendOrder<'_>,
) -> Option<&'a Received> {
    rivals.reduce(|last, next| {
        let ordering = next.compare_send(last, compare_send_order).then(next.sent_minute.cmp(&last.sent_minute));
        if ordering.is_ge() { next } else { last }
    })
}

/// Returns the values in `answers` that their origins have not replaced or withdrawn, sorted by slot and origin.
///
/// An origin has none while the send order of two is unknown and their minutes contradict their order of arrival: either a clock
/// is wrong or the earlier answer was delayed.
pub fn select_current(answers: &[Received], compare_send_order: CompareSendOrder<'_>) -> Vec<Received> {
    let select_last = |rivals: &[&Received]| {
        let last = find_last(rivals.iter().copied(), compare_send_order).filter(|last| last.has_values())?;
        let is_disputed = rivals.iter().any(|rival| {
            rival.arrival.position > last.arrival.position
                && rival.answer != last.answer
                && rival.compare_send(last, compare_send_order).is_eq()
        });
        (!is_disputed).then(|| last.clone())
    };
    sort_answers(answers).chunk_by(are_rivals).filter_map(select_last).collect()
}

/// The known values of one column.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Total {
    /// The answers that have a value.
    pub known_count: u32,
    /// 0 unless the column has counts.
    pub sum: u64,
    /// How many answers have each of the column's choices.
    pub choice_counts: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeriodSummary {
    /// In ascending order.
    pub answered_servers: Vec<ServerId>,
    /// One for each of [`Form::columns`].
    pub totals: Vec<Total>,
}

impl PeriodSummary {
    /// `current` is what [`select_current`] returns for the answers of one period.
    pub fn new(form: &Form, current: &[Received]) -> Self {
        let build_total = |choices: &[Choice]| Total { choice_counts: vec![0; choices.len()], ..Total::default() };
        let mut totals = Vec::from_iter(form.columns.iter().map(|column| build_total(&column.field.choices)));
        for (column, value) in current.iter().flat_map(|received| received.list_cells(form)) {
            totals[column].known_count += 1;
            match value {
                Value::Count(count) => totals[column].sum += u64::from(count),
                Value::Choice(index) => totals[column].choice_counts[index as usize] += 1,
                Value::Text { .. } | Value::Position(_) => {}
            }
        }
        Self { answered_servers: current.iter().map(Received::get_origin).collect(), totals }
    }

    /// Returns those of `expected_servers` that have no answer.
    pub fn list_missing_servers(&self, expected_servers: &BTreeSet<ServerId>) -> Vec<ServerId> {
        expected_servers.iter().copied().filter(|server| self.answered_servers.binary_search(server).is_err()).collect()
    }
}
