//! The records of a form without periods, and their states.

use std::cmp::Reverse;
use std::collections::HashMap;

use thicket_core::ServerId;

use crate::answer::{Body, STATE_NUMBER_BITS, StateChange};
use crate::catalog::Form;
use crate::definition::Choice;
use crate::order::{Change, CompareSendOrder, list_heads, sort_changes};
use crate::totals::{Received, are_rivals, find_last, sort_answers};

/// The current answer for one record.
#[derive(Clone, Debug)]
pub struct Record {
    pub values: Received,
    /// The changes of its state, oldest first. Those for earlier values precede those for the present ones.
    pub changes: Vec<Received>,
    /// Such a record is listed only while its last change is not to the first state, since somebody may have acted on it.
    pub is_withdrawn: bool,
}

/// Of two concurrent changes, that of a server which was catching up holds, and otherwise the later of the form's states.
fn get_change(received: &Received) -> Change<'_, (bool, u32)> {
    let change = received.get_state_change().expect("a record's changes are states");
    Change {
        id: received.id,
        arrival: received.arrival,
        number: change.number,
        predecessors: &change.predecessors,
        rank: (change.is_catching_up, change.state),
    }
}

impl Record {
    /// Returns whether the author of `received`, which is one of the changes, saw the present values.
    pub fn is_for_present_values(&self, received: &Received) -> bool {
        received.get_state_change().is_some_and(|change| change.values_id == self.values.id)
    }

    /// Returns the last state that was set for the present values, or `None` if the form has no states.
    pub fn get_state<'a>(&self, form: &'a Form) -> Option<&'a Choice> {
        self.changes.last().filter(|change| self.is_for_present_values(change)).unwrap_or(&self.values).get_state(form)
    }

    fn is_listed(&self, form: &Form) -> bool {
        let last_state = self.changes.last().and_then(|change| change.get_state(form));
        let first_state = form.get_definition().states.first();
        !self.is_withdrawn || last_state.zip(first_state).is_some_and(|(last, first)| last.name != first.name)
    }

    /// Returns the change to the index `state` that follows all of the record's changes.
    pub fn plan_change(&self, state: u32, random_bits: u32, is_catching_up: bool) -> StateChange {
        let mut number = random_bits % (1 << STATE_NUMBER_BITS);
        while self.changes.iter().any(|received| get_change(received).number == number) {
            number = (number + 1) % (1 << STATE_NUMBER_BITS);
        }
        let predecessors =
            list_heads(self.changes.iter().filter(|change| self.is_for_present_values(change)).map(get_change));
        StateChange { values_id: self.values.id, number, predecessors, is_catching_up, state }
    }
}

/// Returns the records in `answers`, with the last to arrive first. Only a record's camp and the collectors set its state.
pub fn list_records(form: &Form, answers: &[Received], compare_send_order: CompareSendOrder<'_>) -> Vec<Record> {
    let (mut changes, mut current_values) = (HashMap::<(u32, ServerId), Vec<_>>::new(), Vec::new());
    for rivals in sort_answers(answers).chunk_by(are_rivals) {
        let received = find_last(rivals.iter().copied(), compare_send_order).expect("a group is not empty");
        let owner = match &received.answer.body {
            Body::State { change, .. } => change.values_id.log.origin,
            Body::Replacement => continue,
            Body::Values { .. } | Body::Withdrawal => {
                let values = find_last(rivals.iter().copied().filter(|rival| rival.has_values()), compare_send_order);
                current_values.extend(values.map(|values| (values, !received.has_values())));
                continue;
            }
        };
        let (origin, collectors) =
            (received.get_origin(), &form.versions[received.version_index].definition.collectors);
        if origin == owner || collectors.iter().any(|user| user.server == origin) {
            changes.entry((received.answer.slot, owner)).or_default().push(received.clone());
        }
    }
    current_values.sort_by_cached_key(|(values, _)| Reverse(values.arrival.position));
    let build_record = |(values, is_withdrawn): (&Received, bool)| {
        let changes = changes.remove(&(values.answer.slot, values.get_origin())).unwrap_or_default();
        let mut record = Record { values: values.clone(), changes: Vec::new(), is_withdrawn };
        // A server may lack the changes for earlier values, so those must not affect the order of the others.
        let (earlier, present) = changes.into_iter().partition(|change| !record.is_for_present_values(change));
        for changes in [earlier, present] {
            record.changes.extend(sort_changes(changes, get_change, compare_send_order));
        }
        record
    };
    current_values.into_iter().map(build_record).filter(|record| record.is_listed(form)).collect()
}
