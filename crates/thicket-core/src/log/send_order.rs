//! Derives the order of an origin's logs from their lineage records.

use std::cmp::Ordering;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Logs;
use crate::message::{LogId, MessageId};
use crate::storage::{SendOrder, Store};

/// Returns the incarnations to which one or more `edges` lead from `start`.
fn find_reachable(start: u32, edges: impl Iterator<Item = (u32, u32)>) -> FxHashSet<u32> {
    let mut targets = FxHashMap::<u32, Vec<u32>>::default();
    edges.for_each(|(from, to)| targets.entry(from).or_default().push(to));
    let (mut reached, mut frontier) = (FxHashSet::default(), vec![start]);
    while let Some(from) = frontier.pop() {
        frontier.extend(targets.remove(&from).into_iter().flatten().filter(|&to| reached.insert(to)));
    }
    reached
}

impl Logs {
    pub fn get_send_order(&mut self, store: &mut Store, reference: LogId) -> &SendOrder {
        let cached = self.send_order.take().filter(|(log, _)| *log == reference);
        let entry = cached.unwrap_or_else(|| (reference, self.compute_send_order(store, reference)));
        &self.send_order.insert(entry).1
    }

    /// Like [`SendOrder::compare_message`], for any two messages of one origin.
    pub fn compare_messages(&mut self, store: &mut Store, id: MessageId, reference: MessageId) -> Ordering {
        match id.log == reference.log {
            true => id.sequence.cmp(&reference.sequence),
            false => self.get_send_order(store, reference.log).compare_message(id, reference),
        }
    }

    fn compute_send_order(&self, store: &mut Store, reference: LogId) -> SendOrder {
        let archived = super::archive::read_origin_logs(store, reference.origin);
        let archived = archived.iter().map(|(id, (state, extension))| (*id, (state, extension.placement)));
        let loaded = self.list_origin_logs(reference.origin).iter().map(|&index| &self[index]);
        let logs =
            FxHashMap::from_iter(archived.chain(loaded.map(|log| (log.id, (&log.state, log.extension.placement)))));
        // The first stripe has the lineage records, and stands for its group.
        let get_group = |incarnation: u32| {
            let stripe = logs.get(&LogId { incarnation, ..reference }).map_or(0, |(_, placement)| placement.stripe);
            incarnation.wrapping_sub(stripe.into())
        };
        let edges = logs.iter().flat_map(|(id, (state, _))| {
            state.predecessors.iter().map(|&older| (get_group(id.incarnation), get_group(older)))
        });
        let group = get_group(reference.incarnation);
        let older = find_reachable(group, edges.clone());
        let newer = find_reachable(group, edges.clone().map(|(newer, older)| (older, newer)));
        // An inviter's copy of a message can overtake the header of its log, which is then the origin's newest. A log that this
        // server does not follow can be of any age.
        let is_followed = self.follows_origin(reference.origin);
        let named = FxHashSet::from_iter(edges.flat_map(|(newer, older)| [newer, older]));
        let awaits_header = |incarnation: u32| {
            is_followed
                && !named.contains(&incarnation)
                && logs.get(&LogId { incarnation, ..reference }).is_none_or(|(state, _)| state.shown_end == 0)
        };
        let compare_group = |other: u32| {
            newer.contains(&other).cmp(&older.contains(&other)).then(awaits_header(other).cmp(&awaits_header(group)))
        };
        let last_stripe = logs.get(&reference).map_or(0, |(_, placement)| placement.last_stripe);
        let get_stripe = |stripe: u8| LogId { incarnation: group.wrapping_add(stripe.into()), ..reference };
        SendOrder {
            stripes: (0..=last_stripe).map(get_stripe).collect(),
            other_logs: logs.keys().map(|&id| (id, compare_group(get_group(id.incarnation)))).collect(),
            unlisted_logs: (is_followed && !awaits_header(group)).then_some(Ordering::Greater),
        }
    }
}
