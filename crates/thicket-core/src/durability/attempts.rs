//! Chooses the next query for the messages that are not safe. Each message goes through these steps, from the cheapest:
//!
//! 1. A query follows it along its tree, and a second one if it was new, since the first may have overtaken it. That finds the
//!    first two servers that it has passed, unless it is old or a root's.
//! 2. A few of its recipients are asked.
//! 3. A few neighbours are asked to store it and to pass it on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::ledger::Ledger;
use super::routes::{DurabilityView, Hop};
use super::tuning::*;
use crate::message::{LogId, Message, ServerId};
use crate::range_set::RangeSet;
use crate::storage::Store;
use crate::wire::bits::get_golomb_length;
use crate::wire::durability::{MAX_SELECTED_LOGS, MAX_SELECTED_MESSAGES, Route, Selection};

/// What has been tried for the unsent messages of one log.
#[derive(Default)]
struct LogAttempts {
    /// The messages that a first query has followed, and those for which step 1 has ended.
    followed: [RangeSet; 2],
    /// By the recipient that was asked.
    asked: BTreeMap<ServerId, RangeSet>,
    /// By the neighbour that was asked to store them.
    offered: BTreeMap<ServerId, RangeSet>,
    /// The messages for which step 2 has ended, and those for which step 3 has.
    searched: RangeSet,
    exhausted: RangeSet,
}

impl LogAttempts {
    fn retain_sequences(&mut self, sequences: &RangeSet) {
        let sets = self.asked.values_mut().chain(self.offered.values_mut()).chain(&mut self.followed);
        sets.chain([&mut self.searched, &mut self.exhausted]).for_each(|set| *set = set.get_intersection(sequences));
        [&mut self.asked, &mut self.offered].into_iter().for_each(|sets| sets.retain(|_, set| !set.is_empty()));
    }
}

fn list_tried(attempts: &BTreeMap<ServerId, RangeSet>, sequence: u32) -> Vec<ServerId> {
    attempts.iter().filter(|(_, sequences)| sequences.contains(sequence)).map(|(&server, _)| server).collect()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Follow,
    Ask,
    Store,
}

/// The messages of one log that may be put into a query now.
pub struct Candidates {
    pub incarnation: u32,
    pub sequences: RangeSet,
    /// Those whose copies may spend a budget.
    pub overdue: RangeSet,
}

/// Builds a selection within the limits of one record, with the lineage records that its messages depend on.
#[derive(Default)]
struct SelectionBuilder {
    selection: Selection,
    message_count: usize,
    bit_count: usize,
}

impl SelectionBuilder {
    /// Returns `false`, and adds nothing, if the selection is full.
    fn add_message(&mut self, ledger: &Ledger, message: &Message) -> bool {
        let (incarnation, sequence) = (message.id.log.incarnation, message.id.sequence);
        let last = self.selection.0.last().filter(|(last, _)| *last == incarnation);
        let mut end = last.map(|(_, sequences)| sequences.get_span().end);
        let mut added = ledger.logs[&incarnation].find_lineage(sequence).get_difference(&(0..end.unwrap_or(0)).into());
        added.insert(sequence..sequence + 1);
        let mut bit_count = self.bit_count + if end.is_none() { 40 } else { 0 };
        for range in added.iter() {
            if end != Some(range.start) {
                // A short range's length takes 3 bits or fewer, and long ranges are few.
                bit_count += get_golomb_length(range.start - end.unwrap_or(0), 0) + 3;
            }
            end = Some(range.end);
        }
        let message_count = self.message_count + added.count_below(sequence + 1) as usize;
        let is_full = bit_count > MAX_SELECTION_BITS || last.is_none() && self.selection.0.len() == MAX_SELECTED_LOGS;
        if is_full && self.message_count > 0 || message_count > MAX_SELECTED_MESSAGES {
            return false;
        }
        (self.message_count, self.bit_count) = (message_count, bit_count);
        added.iter().flatten().for_each(|sequence| self.selection.push_message(incarnation, sequence));
        true
    }
}

/// A query to send.
pub struct Plan {
    pub hop: Hop,
    pub route: Route,
    pub selection: Selection,
}

/// What the choice of a query depends on.
pub struct PlanContext<'a> {
    pub view: &'a DurabilityView<'a>,
    pub ledger: &'a Ledger,
    pub hops: &'a [Hop],
    pub candidates: &'a [Candidates],
    pub list_recipients: &'a mut dyn FnMut(&Message) -> BTreeSet<ServerId>,
}

impl PlanContext<'_> {
    fn is_held(&self, server: ServerId, message: &Message) -> bool {
        let sequence = RangeSet::from(message.id.sequence..message.id.sequence + 1);
        !self.ledger.logs[&message.id.log.incarnation].find_held(server, &sequence).is_empty()
    }

    fn is_overdue(&self, message: &Message) -> bool {
        let mut logs = self.candidates.iter().filter(|log| log.incarnation == message.id.log.incarnation);
        logs.any(|log| log.overdue.contains(message.id.sequence))
    }
}

/// By incarnation.
#[derive(Default)]
pub struct Attempts(BTreeMap<u32, LogAttempts>);

impl Attempts {
    /// Forgets the attempts for the messages that have become safe, so that they start again if a holder is gone.
    pub fn remove_safe(&mut self, ledger: &Ledger) {
        self.0.retain(|incarnation, attempts| {
            let unsent = ledger.logs.get(incarnation).map(|copies| &copies.unsent).filter(|unsent| !unsent.is_empty());
            unsent.inspect(|unsent| attempts.retain_sequences(unsent)).is_some()
        });
    }

    /// Returns those of `sequences` that a query has followed.
    pub fn find_followed(&self, incarnation: u32, sequences: &RangeSet) -> RangeSet {
        self.0.get(&incarnation).map(|attempts| attempts.followed[0].get_intersection(sequences)).unwrap_or_default()
    }

    pub fn has_exhausted_messages(&self) -> bool {
        self.0.values().any(|attempts| !attempts.exhausted.is_empty())
    }

    /// Starts again with the messages for which all steps have failed. They are examined again too, since their rooms can change.
    pub fn restart_exhausted(&mut self, ledger: &mut Ledger) {
        for (incarnation, attempts) in &mut self.0 {
            let Some(copies) = ledger.logs.get_mut(incarnation) else { continue };
            copies.examined.subtract(&attempts.exhausted);
            attempts.retain_sequences(&copies.unsent.get_difference(&attempts.exhausted));
        }
    }

    /// Forgets the attempts for `selection`, whose answer could not be used.
    pub fn restart_selection(&mut self, selection: &Selection, ledger: &Ledger) {
        for (incarnation, sequences) in &selection.0 {
            if let Some((attempts, copies)) = self.0.get_mut(incarnation).zip(ledger.logs.get(incarnation)) {
                attempts.retain_sequences(&copies.unsent.get_difference(sequences));
            }
        }
    }

    fn get_attempts(&mut self, message: &Message) -> &mut LogAttempts {
        self.0.entry(message.id.log.incarnation).or_default()
    }

    /// Reads the first candidates that are at `step` and share a tree. Also returns that tree.
    fn read_candidates(&mut self, context: &PlanContext, store: &mut Store, step: Step) -> (Vec<Arc<Message>>, usize) {
        let (mut messages, mut tree) = (Vec::new(), None);
        for &Candidates { incarnation, ref sequences, .. } in context.candidates {
            let LogAttempts { followed: [_, followed], searched, exhausted, .. } =
                self.0.entry(incarnation).or_default();
            let sequences = match step {
                Step::Follow => sequences.get_difference(followed),
                Step::Ask => sequences.get_intersection(followed).get_difference(searched),
                Step::Store => sequences.get_intersection(searched).get_difference(exhausted),
            };
            let id = LogId { origin: context.view.config.server, incarnation };
            if sequences.is_empty() || *tree.get_or_insert(context.view.get_tree(id)) != context.view.get_tree(id) {
                continue;
            }
            for range in sequences.iter() {
                if messages.len() == MAX_QUERY_MESSAGES {
                    break;
                }
                messages.extend(store.read_messages(id, range, MAX_QUERY_MESSAGES - messages.len()));
            }
        }
        (messages, tree.unwrap_or(0))
    }

    /// Returns the next query of `step`, and records it as tried. It also ends the step for the messages that it cannot help.
    pub fn plan_query(&mut self, context: &mut PlanContext, store: &mut Store, step: Step) -> Option<Plan> {
        let (messages, tree) = self.read_candidates(context, store, step);
        let mut builder = SelectionBuilder::default();
        let (hop, route) = match step {
            Step::Follow => self.plan_following(context, &messages, tree, &mut builder),
            Step::Ask => self.plan_asking(context, &messages, tree, &mut builder),
            Step::Store => self.plan_storing(context, &messages, tree, &mut builder),
        }?;
        (builder.message_count > 0).then_some(Plan { hop, route, selection: builder.selection })
    }

    fn plan_following(
        &mut self,
        context: &PlanContext,
        messages: &[Arc<Message>],
        tree: usize,
        builder: &mut SelectionBuilder,
    ) -> Option<(Hop, Route)> {
        let hop = context.view.find_following_hop(context.hops, tree, messages);
        for message in
            messages.iter().take_while(|message| hop.is_none() || builder.add_message(context.ledger, message))
        {
            let (sequence, [once, twice]) = (message.id.sequence, &mut self.get_attempts(message).followed);
            let copies = &context.ledger.logs[&message.id.log.incarnation];
            let is_old = !copies.find_acknowledged(&(sequence..sequence + 1).into()).is_empty();
            (if is_old || once.contains(sequence) || hop.is_none() { twice } else { once })
                .insert(sequence..sequence + 1);
        }
        Some((hop?, Route::Follow))
    }

    fn plan_asking(
        &mut self,
        context: &mut PlanContext,
        messages: &[Arc<Message>],
        tree: usize,
        builder: &mut SelectionBuilder,
    ) -> Option<(Hop, Route)> {
        let (view, mut target) = (context.view, None::<(ServerId, Hop)>);
        for message in messages {
            let (sequence, recipients) = (message.id.sequence, (context.list_recipients)(message));
            let attempts = self.get_attempts(message);
            let tried = list_tried(&attempts.asked, sequence);
            let is_candidate = |server: &ServerId| {
                tried.len() < MAX_ASKED_RECIPIENTS
                    && !tried.contains(server)
                    && view.is_reachable(*server)
                    && !context.is_held(*server, message)
            };
            if target.is_none() {
                // Few holders need few checks, and near ones short paths. Otherwise each origin starts at another index.
                let get_rank = |&server: &ServerId| {
                    let is_neighbor = context.hops.iter().any(|hop| hop.server == server && !hop.has_budget);
                    (
                        !context.ledger.holders.contains_key(&server),
                        !is_neighbor,
                        server.0.wrapping_sub(view.config.server.0),
                    )
                };
                let mut candidates = Vec::from_iter(recipients.iter().copied().filter(is_candidate));
                candidates.sort_by_cached_key(get_rank);
                let find_hop = |server| Some((server, view.find_hop_toward(context.hops, tree, server)?));
                target = candidates.into_iter().find_map(find_hop);
            }
            match target {
                None => attempts.searched.insert(sequence..sequence + 1),
                Some((server, _)) if !(recipients.contains(&server) && is_candidate(&server)) => {}
                Some(_) if !builder.add_message(context.ledger, message) => break,
                Some((server, _)) => attempts.asked.entry(server).or_default().insert(sequence..sequence + 1),
            }
        }
        target.map(|(server, hop)| (hop, Route::Toward(server)))
    }

    fn plan_storing(
        &mut self,
        context: &PlanContext,
        messages: &[Arc<Message>],
        tree: usize,
        builder: &mut SelectionBuilder,
    ) -> Option<(Hop, Route)> {
        let (mut target, mut bit_count) = (None::<(Hop, bool)>, 0);
        // A copy down a mailbox link is billed, but for such a server so is every retry without one.
        let has_only_mailboxes = context.hops.iter().all(|hop| hop.deferral_s > 0.0);
        for (index, message) in messages.iter().enumerate() {
            let (sequence, may_use_budget) = (message.id.sequence, context.is_overdue(message));
            let attempts = self.get_attempts(message);
            let tried = list_tried(&attempts.offered, sequence);
            let is_candidate = |hop: &&Hop| {
                tried.len() < MAX_OFFERED_NEIGHBORS
                    && !tried.contains(&hop.server)
                    && hop.accepts_copies(may_use_budget)
                    && (hop.deferral_s == 0.0 || has_only_mailboxes || context.view.is_upward(hop, tree))
            };
            if target.is_none() {
                // A neighbour that has the message can only pass it on, so it comes after the others that cost no budget.
                let hops = context.hops.iter().filter(is_candidate);
                let lacking = hops.clone().filter(|hop| !hop.has_budget && !context.is_held(hop.server, message));
                let batch = &messages[index..messages.len().min(index + MAX_COPIED_MESSAGES)];
                let hop = context.view.find_storing_hop(lacking, tree, batch);
                target =
                    hop.or_else(|| context.view.find_storing_hop(hops, tree, batch)).map(|hop| (hop, may_use_budget));
            }
            let Some((hop, is_overdue)) = target else {
                attempts.exhausted.insert(sequence..sequence + 1);
                continue;
            };
            if is_candidate(&&hop) && is_overdue == may_use_budget {
                let is_full =
                    builder.message_count >= MAX_COPIED_MESSAGES || bit_count as f64 > MAX_COPY_BATCH_S * hop.copy_bps;
                if is_full || !builder.add_message(context.ledger, message) {
                    break;
                }
                bit_count += message.estimate_item_bits();
                attempts.offered.entry(hop.server).or_default().insert(sequence..sequence + 1);
            }
        }
        target.map(|(hop, may_use_budget)| (hop, Route::Store { may_use_budget }))
    }
}
