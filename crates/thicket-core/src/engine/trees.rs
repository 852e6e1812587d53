//! Passes the state of the links to the trees, and carries out their actions.

use super::Engine;
use crate::log::LogIndex;
use crate::message::{LinkId, LogId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::{StateKey, Store};
use crate::time::Instant;
use crate::tree::{Action, LinkProfile, ModemProfile};
use crate::wire::control::{LogRecord, Record, TreeRecord};
use crate::wire::descriptor::LogDescriptor;

/// On a shared modem, a link with urgent catch-up goes ahead of those that have waited up to this much longer.
const URGENT_BACKLOG_LEAD_S: f64 = 6.0;

impl Engine {
    pub fn build_link_profile(&self, now: Instant, link: LinkId) -> LinkProfile {
        let path = &self.links[link].path;
        let build_modem_profile = |index| {
            let (send_bps, receive_bps) = self.links.get_modem_bps(link).zip(self.links.get_receiver_bps(link))?;
            Some(ModemProfile { index, send_bps, receive_bps, link_count: path.sharing_count })
        };
        LinkProfile {
            sustained_bps: path.get_sustained_bps(),
            latency_s: path.get_effective_latency_s() + self.links[link].get_batch_delay_s(),
            is_mailbox: self.links[link].is_mailbox(),
            empty_frame_bits: path.get_empty_frame_bits(),
            frame_overhead_bits: path.get_frame_overhead_bits(),
            preamble_s: path.get_preamble_s(),
            is_half_duplex: path.is_half_duplex(),
            is_paced: path.paced_bps.is_finite(),
            allowance_bps: match self.links[link].is_mailbox() {
                true => Some(0.0),
                false => (path.has_allowance_at_either_end())
                    .then(|| path.mean_bps.into_iter().chain(path.peer_mean_bps).fold(f64::INFINITY, f64::min)),
            },
            is_fast: path.is_fast(),
            modem: path.get_config().modem.and_then(build_modem_profile),
            peer_modem: path.peer_modem,
            outage_share: path.outages.get_share(now),
            mean_outage_s: path.outages.get_mean_s(),
            drain_s: self.replicator.estimate_drain_s(&self.links, link),
            queue_delay_s: self.get_queue_delay_s(now, link),
        }
    }

    pub(super) fn report_silence(&mut self, now: Instant, link: LinkId) {
        self.forest.set_silence(now, link, self.links[link].get_silence_s(now), !self.links.is_responsive(link));
    }

    /// Counts the founding servers and the later ones that this node has heard of, retired or not.
    pub(super) fn count_roster_servers(&self) -> usize {
        self.config.federation.get_founder_count().max(self.logs.count_origins())
    }

    /// Returns the highest index of any server that this node knows of, plus 1. Servers need not start in the order of their indexes.
    pub(super) fn get_server_index_end(&self) -> usize {
        let listed_count = self.config.federation.get_founder_count().max(self.directory.get_roster().servers.len());
        listed_count.max(self.logs.get_origin_index_end())
    }

    /// Lets the trees revise their estimates and move to cheaper parents.
    pub(super) fn rebalance_trees(&mut self, now: Instant) {
        for link in self.links.get_active().to_vec() {
            self.forest.set_link_profile(link, self.build_link_profile(now, link));
        }
        self.forest.set_server_count(self.count_roster_servers().saturating_sub(self.logs.count_retired_servers()));
        self.forest.rebalance_trees(now);
    }

    /// Saves the trees in the bit set `trees` for the next start.
    pub(super) fn save_trees(&mut self, store: &mut Store, trees: u32) {
        for index in (0..self.saved_trees.len()).filter(|index| trees >> index & 1 == 1) {
            if let Some(tree) = self.forest.describe_tree(index).filter(|tree| *tree != self.saved_trees[index]) {
                store.put_value(StateKey::Tree(index), &tree);
                self.saved_trees[index] = tree;
            }
        }
    }

    /// Adds the log of a `Name`. If it is new, the absent servers have none of it.
    pub(super) fn add_named_log(&mut self, store: &mut Store, id: LogId, descriptor: LogDescriptor) -> LogIndex {
        let log_count = self.logs.count_logs();
        let log = self.logs.find_or_add_log(store, id, descriptor);
        let is_new = log >= log_count && !self.logs[log].is_archived;
        if is_new && self.forest.has_absent_servers(self.logs[log].get_tree(&self.config.federation, 0)) {
            self.logs.get_absent_needs(log).insert(0..OPEN_END);
        }
        log
    }

    /// Starts or ends the requests on behalf of absent servers in the bit set `trees`. Where such a server had no request, as
    /// when it was the root, they start at the end of the log. The root of a minority starts at the earliest open request.
    pub(super) fn update_absent_needs(&mut self, now: Instant, store: &mut Store, trees: u32) {
        for tree in (0..self.config.federation.tree_count).filter(|tree| trees >> tree & 1 == 1) {
            let has_absent_servers = self.forest.has_absent_servers(tree);
            let is_minority_root = self.forest.fetches_for_minority(tree) && self.forest.is_in_minority();
            for (log, _) in Vec::from_iter(self.logs.list_tree_logs(tree).filter(|&(_, replica)| replica == 0)) {
                let known_end = self.logs[log].state.known_end;
                let needs = self.logs.get_absent_needs(log);
                if !has_absent_servers {
                    *needs = RangeSet::default();
                } else if needs.is_empty() {
                    needs.insert(known_end..OPEN_END);
                }
                if is_minority_root {
                    let needs = self.call_replicator(now, store, |replicator, view| replicator.find_needs(view, log));
                    if let Some(first) = needs.get_first() {
                        self.logs.get_absent_needs(log).insert(first.start..OPEN_END);
                    }
                }
            }
        }
    }

    pub(super) fn update_trees(&mut self, now: Instant, store: &mut Store) {
        self.forest.apply_changes(now);
        for action in self.forest.take_actions() {
            match action {
                Action::Send(link, record @ Record::Tree(tree, TreeRecord::Prune)) => {
                    self.links.enqueue_record(link, record);
                    self.call_replicator(now, store, |replicator, view| replicator.record_prune(view, link, tree));
                }
                Action::Send(link, record) => {
                    self.links.enqueue_record(link, record);
                }
                Action::Graft { link, tree, record, is_first } => {
                    if is_first {
                        self.call_replicator(now, store, |replicator, view| replicator.prepare_graft(view, link, tree));
                    }
                    let position = self.links.enqueue_record(link, Record::Tree(tree, record));
                    self.forest.record_graft_position(link, tree, position);
                }
                Action::PrepareMove { link, tree } => {
                    self.links.enqueue_record(link, Record::Log(LogRecord::Flush { tree }));
                }
                Action::SetFrameInterval(link, interval_s) => self.links[link].frame_interval_s = interval_s,
                Action::SetBacklogLead(link, lead_s) => {
                    let min_lead_s = if self.replicator.has_urgent_backlog(link) { URGENT_BACKLOG_LEAD_S } else { 0.0 };
                    self.links[link].backlog_lead_s = lead_s.max(min_lead_s);
                }
            }
        }
    }
}
