//! Reduces a failing case to one with fewer faults, actions, nodes and link features that fails in the same way.

use std::mem;
use std::ops::Range;

use super::{FuzzCase, FuzzFailure};
use crate::scenario::{ActionKind, FaultKind, Link, NodeSelector, Priority, Scenario};

struct Shrinker {
    case: FuzzCase,
    failure: FuzzFailure,
}

impl FuzzCase {
    /// Returns a locally minimal case that has the same kind of failure as `failure`, which this case has.
    pub fn shrink_case(self, failure: FuzzFailure) -> Self {
        let mut shrinker = Shrinker { case: self, failure };
        loop {
            let previous_case = shrinker.case.clone();
            shrinker.run_pass();
            if shrinker.case == previous_case {
                return previous_case;
            }
        }
    }
}

impl Shrinker {
    fn run_pass(&mut self) {
        self.try_edit(|case| case.options.raw_text = true);
        self.try_edit(|case| case.options.redundancy = 1);
        self.try_edit(|case| case.options.tree_count = case.options.redundancy);
        self.edit_entries(|scenario| scenario.faults.len(), |scenario, index| drop(scenario.faults.remove(index)));
        self.edit_entries(|scenario| scenario.workload.len(), |scenario, line| drop(scenario.workload.remove(line)));
        self.edit_entries(|scenario| scenario.rooms.len(), remove_room);
        self.edit_entries(|scenario| scenario.nodes.len(), remove_node);
        self.edit_entries(|scenario| scenario.links.len(), remove_link);
        self.edit_entries(|scenario| scenario.links.len(), simplify_link);
        self.edit_entries(|scenario| scenario.nodes.len(), |scenario, node| scenario.nodes[node].modems.clear());
        self.edit_entries(|scenario| scenario.workload.len(), simplify_action);
    }

    /// Tries `edit_entry` on ranges of indexes of decreasing length, from the last index to the first.
    fn edit_entries(&mut self, count_entries: fn(&Scenario) -> usize, edit_entry: fn(&mut Scenario, usize)) {
        let mut range_length = count_entries(&self.case.scenario);
        while range_length > 0 {
            for end in (1..=count_entries(&self.case.scenario)).rev().step_by(range_length) {
                let indexes: Range<usize> = end.saturating_sub(range_length)..end;
                self.try_edit(|case| indexes.rev().for_each(|index| edit_entry(&mut case.scenario, index)));
            }
            range_length /= 2;
        }
    }

    fn try_edit(&mut self, edit: impl FnOnce(&mut FuzzCase)) {
        let mut candidate = self.case.clone();
        edit(&mut candidate);
        if candidate != self.case
            && candidate.scenario.validate().is_ok()
            && is_connected(&candidate.scenario)
            && candidate.run_case(None).is_err_and(|failure| is_same_kind(&failure, &self.failure))
        {
            self.case = candidate;
        }
    }
}

fn is_same_kind(first: &FuzzFailure, second: &FuzzFailure) -> bool {
    match (first, second) {
        (FuzzFailure::Violation(first), FuzzFailure::Violation(second)) => first.kind == second.kind,
        _ => mem::discriminant(first) == mem::discriminant(second),
    }
}

fn is_connected(scenario: &Scenario) -> bool {
    let components = crate::analysis::Network::new(scenario).find_components();
    (0..scenario.nodes.len()).all(|node| components.is_in_main(node))
}

/// Adjusts `index` for the removal of entry `removed`. Returns `false` if it refers to that entry.
fn shift_index(index: &mut usize, removed: usize) -> bool {
    let is_retained = *index != removed;
    *index -= usize::from(*index > removed);
    is_retained
}

fn remove_room(scenario: &mut Scenario, removed: usize) {
    scenario.rooms.remove(removed);
    scenario.workload.retain_mut(|action| match &mut action.kind {
        ActionKind::Message { room, .. } | ActionKind::Typing { room } => shift_index(room, removed),
        ActionKind::Presence { .. } => true,
    });
}

fn remove_link(scenario: &mut Scenario, removed: usize) {
    scenario.links.remove(removed);
    scenario.nets.retain(|net| scenario.links.iter().any(|link| link.net.as_ref() == Some(&net.name)));
    scenario.faults.retain_mut(|fault| match &mut fault.kind {
        FaultKind::CutLink { link, .. } | FaultKind::DegradeLink { link, .. } => shift_index(link, removed),
        _ => true,
    });
}

/// Moves the point-to-point links of node `removed` to its first neighbour, so that the graph stays connected.
fn remove_node(scenario: &mut Scenario, removed: usize) {
    let first_link = scenario.links.iter().find(|link| link.get_ends().contains(&removed));
    let neighbor = first_link.map_or(removed, |link| link.get_peer(removed));
    scenario.nodes.remove(removed);
    for index in (0..scenario.links.len()).rev() {
        let link = &mut scenario.links[index];
        let leaves_net = link.net.is_some() && link.get_ends().contains(&removed);
        for end in [&mut link.a, &mut link.b] {
            *end = if *end == removed { neighbor } else { *end };
            shift_index(end, removed);
        }
        if link.a == link.b || leaves_net {
            remove_link(scenario, index);
        }
    }
    for nodes in scenario.rooms.iter_mut().flat_map(|room| [&mut room.nodes, &mut room.urgent_only_nodes]) {
        nodes.retain_mut(|node| shift_index(node, removed));
    }
    scenario.workload.retain_mut(|action| shift_index(&mut action.node, removed));
    scenario.faults.retain_mut(|fault| match &mut fault.kind {
        FaultKind::Node { node: NodeSelector::Index(node), .. } | FaultKind::CutLink { from: Some(node), .. } => {
            shift_index(node, removed)
        }
        FaultKind::Partition { nodes } => {
            nodes.retain_mut(|node| shift_index(node, removed));
            !nodes.is_empty()
        }
        _ => true,
    });
}

fn simplify_link(scenario: &mut Scenario, index: usize) {
    let link = &mut scenario.links[index];
    *link = match link.net {
        Some(_) => Link { loss: 0.0, bit_error_rate: 0.0, fade: None, duplicate: 0.0, corrupt: 0.0, ..link.clone() },
        None => Link::new(link.name.clone(), link.a, link.b, link.bps, link.latency_ms),
    };
}

fn simplify_action(scenario: &mut Scenario, line: usize) {
    let action = &mut scenario.workload[line];
    action.user = "user".to_owned();
    if let ActionKind::Message { priority, body, .. } = &mut action.kind {
        *priority = Priority::Normal;
        body.truncate(body.floor_char_boundary(4));
    }
}
