//! Lets two nodes find the logs that both know, in a few bits for each.
//!
//! One node describes its logs by their origins, and perhaps a few bits of each incarnation. The other resolves that description,
//! and answers with a digest of its result. Only a matching digest proves that both mean the same logs.

use smallvec::SmallVec;

use super::{Log, LogIndex, Logs};
use crate::message::{LogId, ServerId};
use crate::range_set::RangeSet;
use crate::wire::log_list::{ListReply, LogList, Tags, compute_list_digest};

/// How a [`LogList`] tells the logs of one origin apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TagKind {
    Current,
    AtStart,
    LowBits(u32),
}

fn get_tag(incarnation: u32, width: u32) -> u32 {
    incarnation & ((1 << width) - 1)
}

/// Only a log on its origin's default tree has an entry.
fn is_listable(log: &Log, is_at_start: bool) -> bool {
    log.extension.placement.tree_offset == 0
        && if is_at_start { log.was_announced_at_start } else { log.needs_announcement() }
}

impl Logs {
    /// Returns the announced logs whose first replica travels on `tree` and that a list can describe, in the order of its entries.
    pub fn select_listable_logs(&self, tree: usize, is_scoped: bool, is_at_start: bool) -> Vec<LogIndex> {
        let is_sole_log =
            |&index: &LogIndex| self.find_sole_log(self[index].id.origin, is_scoped, is_at_start) == Some(index);
        let mut indexes = Vec::from_iter(self.by_tree[tree].iter().copied().filter(is_sole_log));
        let is_stranger = |origin| is_scoped && !self.federation.are_room_peers(origin, self.server);
        indexes.sort_by_cached_key(|&index| (is_stranger(self[index].id.origin), self[index].id));
        indexes
    }

    /// Iterates over the origins that a list of `sender` indexes. For scoped logs its room peers come first, so that they form a run.
    fn list_indexed_origins(&self, tree: usize, is_scoped: bool, sender: ServerId) -> impl Iterator<Item = ServerId> {
        let is_first = move |&origin: &ServerId| is_scoped && self.federation.are_room_peers(origin, sender);
        let is_founder = |origin: &ServerId| usize::from(origin.0) < self.federation.get_founder_count();
        let peers = self.federation.list_tree_origins(tree).take_while(is_founder).filter(is_first);
        peers.chain(self.federation.list_tree_origins(tree).filter(move |origin| !is_first(origin)))
    }

    fn list_logs_of_kind(&self, origin: ServerId, is_scoped: bool) -> impl Iterator<Item = LogIndex> {
        self.list_origin_logs(origin)
            .iter()
            .copied()
            .filter(move |&index| self[index].get_audience().is_scoped() == is_scoped)
    }

    fn list_listable_logs(
        &self,
        origin: ServerId,
        is_scoped: bool,
        is_at_start: bool,
    ) -> impl Iterator<Item = LogIndex> {
        self.list_logs_of_kind(origin, is_scoped).filter(move |&index| is_listable(&self[index], is_at_start))
    }

    fn find_sole_log(&self, origin: ServerId, is_scoped: bool, is_at_start: bool) -> Option<LogIndex> {
        let mut indexes = self.list_listable_logs(origin, is_scoped, is_at_start);
        indexes.next().filter(|_| indexes.next().is_none())
    }

    /// `indexes` are some of the result of [`Self::select_listable_logs`] for `tree`, in the same order.
    pub fn build_log_list(&self, tree: usize, indexes: &[LogIndex], kind: TagKind) -> LogList {
        let ids = indexes.iter().map(|&index| self[index].id);
        let is_scoped = self[indexes[0]].get_audience().is_scoped();
        let mut tree_origins = (0..).zip(self.list_indexed_origins(tree, is_scoped, self.server));
        let origins = ids.clone().filter_map(|id| Some(tree_origins.find(|&(_, origin)| origin == id.origin)?.0));
        let origins = origins.collect();
        let tags = match kind {
            TagKind::Current => Tags::Current,
            TagKind::AtStart => Tags::AtStart,
            TagKind::LowBits(width) => {
                Tags::LowBits { width, values: ids.map(|id| get_tag(id.incarnation, width)).collect() }
            }
        };
        LogList { is_scoped, tree, origins, tags }
    }

    /// Returns the logs that the entries of `list` stand for, and the reply. `was_requested` tells whether the sender had a
    /// request for a log when it was last connected.
    pub fn resolve_log_list(
        &self,
        list: &LogList,
        sender: ServerId,
        was_requested: impl Fn(LogIndex) -> bool,
    ) -> (Vec<LogIndex>, ListReply) {
        let (mut resolved, mut unresolved) = (Vec::new(), RangeSet::default());
        let mut tree_origins = (0..).zip(self.list_indexed_origins(list.tree, list.is_scoped, sender));
        for (entry, origin_index) in list.origins.iter().flatten().enumerate() {
            let origin = tree_origins.find(|&(index, _)| index == origin_index).map(|(_, origin)| origin);
            let index = origin.and_then(|origin| match &list.tags {
                Tags::Current => {
                    let requested =
                        self.list_logs_of_kind(origin, list.is_scoped).filter(|&index| was_requested(index));
                    requested
                        .max_by_key(|&index| !self[index].is_settled())
                        .or_else(|| self.find_sole_log(origin, list.is_scoped, false))
                }
                Tags::AtStart => self.find_sole_log(origin, list.is_scoped, true),
                Tags::LowBits { width, values } => self.find_tagged_log(origin, list.is_scoped, *width, values[entry]),
            });
            match index {
                Some(index) => resolved.push(index),
                None => unresolved.insert(entry as u32..entry as u32 + 1),
            }
        }
        let has_former_starts = 2 * resolved.iter().filter(|&&index| was_requested(index)).count() > resolved.len();
        let digest = self.compute_id_digest(&resolved);
        (resolved, ListReply { unresolved, digest, has_former_starts })
    }

    /// The sender of the tag may not know yet that its log has ended, so the predecessors are candidates too.
    fn find_tagged_log(&self, origin: ServerId, is_scoped: bool, width: u32, tag: u32) -> Option<LogIndex> {
        let mut incarnations = SmallVec::<[u32; 4]>::new();
        for log in self.list_listable_logs(origin, is_scoped, false).map(|index| &self[index]) {
            incarnations.push(log.id.incarnation);
            incarnations.extend_from_slice(&log.state.predecessors);
        }
        incarnations.retain(|incarnation| get_tag(*incarnation, width) == tag);
        let incarnation = *incarnations.first().filter(|&first| incarnations.iter().all(|other| other == first))?;
        self.find_log(LogId { origin, incarnation })
    }

    /// Returns the logs that the sender of `reply` has resolved of a list of `indexes`, or `None` if it took one for another.
    pub fn verify_list_reply(&self, indexes: &[LogIndex], reply: &ListReply) -> Option<Vec<LogIndex>> {
        let entries = (0..).zip(indexes).filter(|&(entry, _)| !reply.unresolved.contains(entry));
        let resolved = Vec::from_iter(entries.map(|(_, &index)| index));
        (self.compute_id_digest(&resolved) == reply.digest).then_some(resolved)
    }

    fn compute_id_digest(&self, indexes: &[LogIndex]) -> u64 {
        compute_list_digest(
            indexes.iter().map(|&index| self[index].id).flat_map(|id| [id.origin.0.into(), id.incarnation]),
        )
    }
}
