//! Orders the versions of a form, and the states of a record, without a clock.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use thicket_core::{Delivery, MessageId};

/// A change names at most this many predecessors.
pub(crate) const MAX_PREDECESSOR_COUNT: usize = 16;

/// [`Node::compare_send_order`](thicket_core::Node::compare_send_order). It is called only after a disk loss or a restore.
pub type CompareSendOrder<'a> = &'a mut dyn FnMut(MessageId, MessageId) -> Ordering;

/// How a message has entered this server's timeline.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub position: u64,
    pub delivery: Delivery,
}

/// Compares two messages of one origin by the order in which it sent them. Returns `Equal` if that is not known.
pub(crate) fn compare_sends(
    (id, arrival): (MessageId, Arrival),
    (other_id, other_arrival): (MessageId, Arrival),
    compare_send_order: CompareSendOrder<'_>,
) -> Ordering {
    if id.log == other_id.log {
        id.sequence.cmp(&other_id.sequence)
    } else if [arrival.delivery, other_arrival.delivery] == [Delivery::InOrder; 2] {
        arrival.position.cmp(&other_arrival.position)
    } else {
        compare_send_order(id, other_id)
    }
}

/// A version or a state.
pub(crate) struct Change<'a, Rank> {
    pub id: MessageId,
    pub arrival: Arrival,
    pub number: u32,
    /// The numbers of the last changes that its author knew of.
    pub predecessors: &'a [u32],
    /// Of two concurrent changes, the one with the higher rank is the later.
    pub rank: Rank,
}

/// Returns pairs of indexes into `changes`, of which the first is known to precede the second.
fn list_edges<Rank>(changes: &[Change<'_, Rank>], compare_send_order: CompareSendOrder<'_>) -> Vec<(usize, usize)> {
    let indexes = HashMap::<_, _>::from_iter(changes.iter().map(|change| change.number).zip(0..));
    let (mut edges, mut indexes_by_origin) = (Vec::new(), BTreeMap::<_, Vec<usize>>::new());
    for (index, change) in changes.iter().enumerate() {
        edges.extend(change.predecessors.iter().filter_map(|number| Some((*indexes.get(number)?, index))));
        indexes_by_origin.entry(change.id.log.origin).or_default().push(index);
    }
    // A server that has lost its disk cannot name its own earlier changes.
    let mut compare = |first: usize, second: usize| match (&changes[first], &changes[second]) {
        (first, second) if second.predecessors.contains(&first.number) => Ordering::Less,
        (first, second) if first.predecessors.contains(&second.number) => Ordering::Greater,
        (first, second) => compare_sends((first.id, first.arrival), (second.id, second.arrival), compare_send_order),
    };
    for mut indexes in indexes_by_origin.into_values() {
        indexes.sort_by_key(|&index| changes[index].arrival.position);
        // The standard sort may panic, since `compare` is not a total order while lineage records are missing.
        for mut offset in 1..indexes.len() {
            while offset > 0 && compare(indexes[offset - 1], indexes[offset]).is_gt() {
                indexes.swap(offset - 1, offset);
                offset -= 1;
            }
        }
        let pairs = indexes.windows(2).map(|pair| (pair[0], pair[1]));
        edges.extend(pairs.filter(|&(first, second)| compare(first, second).is_lt()));
    }
    edges
}

/// Returns `items` oldest first. Each follows the changes that its author knew of, and those that its origin had sent before.
pub(crate) fn sort_changes<Item, Rank: Ord + Copy>(
    items: Vec<Item>,
    get_change: impl Fn(&Item) -> Change<'_, Rank>,
    compare_send_order: CompareSendOrder<'_>,
) -> Vec<Item> {
    if items.len() < 2 {
        return items;
    }
    let changes = Vec::from_iter(items.iter().map(get_change));
    let (mut successors, mut pending_counts) = (vec![Vec::new(); items.len()], vec![0; items.len()]);
    for (first, second) in list_edges(&changes, compare_send_order) {
        successors[first].push(second);
        pending_counts[second] += 1;
    }
    // Blocked changes sort last, so one is taken only from a cycle, which a modified server can make.
    let build_key = |index: usize, is_blocked: bool| (is_blocked, changes[index].rank, changes[index].id, index);
    let mut queue = BTreeSet::from_iter((0..items.len()).map(|index| build_key(index, pending_counts[index] > 0)));
    let mut order = Vec::new();
    while let Some((.., index)) = queue.pop_first() {
        order.push(index);
        for &successor in &successors[index] {
            pending_counts[successor] -= 1;
            if pending_counts[successor] == 0 && queue.remove(&build_key(successor, true)) {
                queue.insert(build_key(successor, false));
            }
        }
    }
    let mut items = Vec::from_iter(items.into_iter().map(Some));
    order.into_iter().filter_map(|index| items[index].take()).collect()
}

/// Returns the predecessors for a new change: those of `changes` that no other names. `changes` is oldest first.
pub(crate) fn list_heads<'a, Rank>(changes: impl DoubleEndedIterator<Item = Change<'a, Rank>>) -> Vec<u32> {
    let mut named_numbers = HashSet::new();
    let is_head = |change: &Change<'a, Rank>| {
        named_numbers.extend(change.predecessors.iter().copied());
        !named_numbers.contains(&change.number)
    };
    changes.rev().filter(is_head).map(|change| change.number).take(MAX_PREDECESSOR_COUNT).collect()
}
