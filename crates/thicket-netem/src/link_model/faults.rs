//! Applies cuts, partitions and degradations to the links.

use super::LinkModel;
use crate::scenario::{FaultKind, LinkDegradation};

impl LinkModel {
    /// Starts a valid `cut_link`, `partition` or `degrade_link` fault, and ignores a node fault.
    ///
    /// `fault_id` is any number that identifies it to [`Self::end_fault`]. Poll the arrivals that are due first: a cut
    /// loses every frame in flight. A degradation applies to the frames offered while it is active.
    pub fn start_fault(&mut self, now_us: u64, fault_id: usize, kind: &FaultKind) {
        if matches!(kind, FaultKind::Node { .. }) {
            return;
        }
        self.active_faults.push((fault_id, kind.clone()));
        self.update_degradation(kind);
        for (link_index, direction) in self.list_cut_directions(kind) {
            self.channels[link_index].directions[direction].active_cut_count += 1;
        }
        self.wake_deferring_modems(now_us);
    }

    /// Ends the fault with `fault_id`, if it is active.
    pub fn end_fault(&mut self, now_us: u64, fault_id: usize) {
        let Some(index) = self.active_faults.iter().position(|(id, _)| *id == fault_id) else { return };
        let (_, kind) = self.active_faults.remove(index);
        self.update_degradation(&kind);
        for (link_index, direction) in self.list_cut_directions(&kind) {
            let state = &mut self.channels[link_index].directions[direction];
            state.active_cut_count -= 1;
            state.last_cut_end_us = now_us;
        }
    }

    /// Returns the values that active `degrade_link` faults override. For each value, the latest fault wins.
    pub fn get_degradation(&self, link_index: usize) -> LinkDegradation {
        self.channels[link_index].degradation
    }

    /// Returns whether a fault cuts the direction in which `from` sends.
    pub fn is_cut(&self, link_index: usize, from: usize) -> bool {
        self.channels[link_index].directions[self.links[link_index].get_direction(from)].active_cut_count > 0
    }

    /// Returns the (link, direction) pairs that `kind` cuts.
    fn list_cut_directions(&self, kind: &FaultKind) -> Vec<(usize, usize)> {
        match *kind {
            FaultKind::CutLink { link, from: Some(from) } => vec![(link, self.links[link].get_direction(from))],
            FaultKind::CutLink { link, from: None } => vec![(link, 0), (link, 1)],
            FaultKind::Partition { ref nodes } => {
                let mut is_inside = vec![false; self.nodes.len()];
                nodes.iter().for_each(|&node| is_inside[node] = true);
                let cut_links =
                    self.links.iter().enumerate().filter(|(_, link)| is_inside[link.a] != is_inside[link.b]);
                cut_links.flat_map(|(index, _)| [(index, 0), (index, 1)]).collect()
            }
            FaultKind::DegradeLink { .. } | FaultKind::Node { .. } => Vec::new(),
        }
    }

    /// Recomputes the degradation of the link that `changed_fault` degrades, if any.
    fn update_degradation(&mut self, changed_fault: &FaultKind) {
        let FaultKind::DegradeLink { link: link_index, .. } = *changed_fault else { return };
        let mut combined = LinkDegradation::default();
        for (_, kind) in &self.active_faults {
            if let FaultKind::DegradeLink { link, degradation } = *kind
                && link == link_index
            {
                combined.bps = degradation.bps.or(combined.bps);
                combined.latency_ms = degradation.latency_ms.or(combined.latency_ms);
                combined.loss = degradation.loss.or(combined.loss);
            }
        }
        self.channels[link_index].degradation = combined;
    }
}
