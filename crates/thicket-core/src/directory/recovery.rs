//! Keeps a join or leave in force when older ones return after a restore or a disk loss.
//!
//! A declaration's version follows those on its server's disk, so a recovered older declaration can have a greater one.
//! The server therefore orders its own declarations by the [`Lineage`] of their logs. A disk loss can destroy a lineage
//! record while a declaration of the same log survives, so each declaration also names the logs of those that it replaces.
//! Where the versions disagree with that order, the server sends a *correction*: the latest declaration again, with a version
//! above all that it knows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::record::{Declaration, EarlierLogs};
use super::{Directory, UserId};
use crate::message::RoomId;

/// The known order of one server's logs, each identified by its incarnation.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lineage {
    /// Follows every other log.
    pub(crate) current: Option<u32>,
    /// For each log, the earlier logs that its lineage records name.
    pub(crate) predecessors: BTreeMap<u32, Vec<u32>>,
    /// Whether every known message of the earlier logs is shown or declared lost.
    pub(crate) is_complete: bool,
}

/// The order of the logs that have one member's declarations.
struct LogOrder<'a> {
    lineage: &'a Lineage,
    declared_predecessors: &'a BTreeMap<u32, BTreeSet<u32>>,
}

impl LogOrder<'_> {
    /// Returns the logs that precede any of `incarnations`.
    fn find_ancestors(&self, incarnations: impl IntoIterator<Item = u32>) -> BTreeSet<u32> {
        let (mut ancestors, mut frontier) = (BTreeSet::new(), Vec::from_iter(incarnations));
        while let Some(successor) = frontier.pop() {
            let declared = self.declared_predecessors.get(&successor).into_iter().flatten();
            let predecessors = self.lineage.predecessors.get(&successor).into_iter().flatten().chain(declared);
            frontier.extend(predecessors.filter(|&&incarnation| ancestors.insert(incarnation)));
        }
        ancestors
    }

    /// Returns the elements of `entries` whose log is not known to precede that of another.
    fn select_latest(&self, entries: &[Entry]) -> Vec<Entry> {
        if let Some(&entry) = entries.iter().find(|entry| Some(entry.incarnation) == self.lineage.current) {
            return vec![entry];
        }
        let ancestors = self.find_ancestors(entries.iter().map(|entry| entry.incarnation));
        entries.iter().copied().filter(|entry| !ancestors.contains(&entry.incarnation)).collect()
    }

    fn follows_entries(&self, incarnation: u32, entries: &[Entry]) -> bool {
        let ancestors = self.find_ancestors([incarnation]);
        Some(incarnation) == self.lineage.current
            || entries.iter().all(|entry| entry.incarnation == incarnation || ancestors.contains(&entry.incarnation))
    }
}

/// The greatest declaration in one log.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Entry {
    incarnation: u32,
    declaration: Declaration,
}

/// The declarations of this server, or of one of its users, about one room.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct DeclarationHistory {
    /// The declarations that are not corrections, in the order in which their logs were first applied.
    requests: Vec<Entry>,
    corrections: Vec<Entry>,
    /// For each log, the earlier logs that its declarations name.
    declared_predecessors: BTreeMap<u32, BTreeSet<u32>>,
    /// The declaration that other servers apply.
    greatest: Declaration,
    max_answered_count: u32,
}

impl DeclarationHistory {
    pub fn add_declaration(&mut self, incarnation: u32, declaration: Declaration) {
        self.greatest = self.greatest.max(declaration);
        self.max_answered_count = self.max_answered_count.max(declaration.answered_count);
        for predecessor in declaration.earlier_logs.into_iter().flatten().filter(|&other| other != incarnation) {
            self.declared_predecessors.entry(incarnation).or_default().insert(predecessor);
        }
        let entries = if declaration.is_correction { &mut self.corrections } else { &mut self.requests };
        match entries.iter_mut().find(|entry| entry.incarnation == incarnation) {
            Some(entry) => entry.declaration = entry.declaration.max(declaration),
            None => entries.push(Entry { incarnation, declaration }),
        }
    }

    fn get_log_order<'a>(&'a self, lineage: &'a Lineage) -> LogOrder<'a> {
        LogOrder { lineage, declared_predecessors: &self.declared_predecessors }
    }

    /// Returns the declaration that is in force, if it needs a correction. Its version is that of `greatest`.
    fn find_override(&self, lineage: &Lineage) -> Option<Declaration> {
        if self.requests.len() < 2 {
            return None;
        }
        let order = self.get_log_order(lineage);
        let latest = order.select_latest(&self.requests);
        // Of two logs without a known order, a disk has the one that was written on it before the one that it recovered.
        let mut is_joined = latest.first()?.declaration.is_joined;
        let mut is_order_recorded = latest.iter().all(|entry| entry.declaration.is_joined == is_joined);
        if !is_order_recorded {
            if !lineage.is_complete || latest.iter().any(|entry| !lineage.predecessors.contains_key(&entry.incarnation))
            {
                return None;
            }
            // That order does not survive another disk loss, so a correction records it.
            let corrections = self.corrections.iter().filter(|entry| order.follows_entries(entry.incarnation, &latest));
            if let Some(correction) = corrections.map(|entry| entry.declaration).max() {
                (is_joined, is_order_recorded) = (correction.is_joined, true);
            }
        }
        let declaration = Declaration { is_joined, answered_count: self.max_answered_count, ..self.greatest };
        (declaration != self.greatest || !is_order_recorded).then_some(declaration)
    }

    /// Returns the logs for a new declaration to name: those of the latest requests, and then by descending version.
    pub fn list_earlier_logs(&self, lineage: &Lineage) -> EarlierLogs {
        let mut entries: Vec<_> =
            self.requests.iter().filter(|entry| Some(entry.incarnation) != lineage.current).copied().collect();
        let latest = self.get_log_order(lineage).select_latest(&entries);
        entries.sort_by_key(|entry| Reverse((latest.contains(entry), entry.declaration.version)));
        std::array::from_fn(|index| entries.get(index).map(|entry| entry.incarnation))
    }

    pub fn has_current_request(&self, lineage: &Lineage) -> bool {
        self.requests.iter().any(|entry| Some(entry.incarnation) == lineage.current)
    }

    /// Returns `None` while a later request may be among the messages that are known to be missing.
    pub fn build_correction(&self, lineage: &Lineage) -> Option<Declaration> {
        let declaration =
            self.find_override(lineage).filter(|_| lineage.is_complete || self.has_current_request(lineage))?;
        Some(Declaration { version: declaration.version.checked_add(1)?, is_correction: true, ..declaration })
    }
}

/// By user name. `None` is the server itself.
pub(super) type RoomHistories = BTreeMap<Option<Arc<str>>, DeclarationHistory>;

impl Directory {
    /// Applies a result of [`Node::get_lineage`](crate::Node::get_lineage). Returns the rooms that may have changed.
    pub fn set_lineage(&mut self, lineage: Lineage) -> Vec<RoomId> {
        let previous = std::mem::replace(&mut self.lineage, lineage);
        if previous == self.lineage {
            return Vec::new();
        }
        let has_override = |history: &DeclarationHistory| {
            history.find_override(&previous).is_some() || history.find_override(&self.lineage).is_some()
        };
        let affected = self.own_declarations.iter().filter(|(_, histories)| histories.values().any(has_override));
        let rooms: Vec<_> = affected.map(|(&room, _)| room).collect();
        rooms.iter().for_each(|&room| self.resolve_own_declarations(room));
        rooms
    }

    /// Returns the history of this server's user `user` in `room`, or for `None` that of the server.
    pub(super) fn find_history(&self, room: RoomId, user: Option<&Arc<str>>) -> Option<&DeclarationHistory> {
        self.own_declarations.get(&room)?.get(&user.cloned())
    }

    /// Puts the latest declarations of this server and its users in force here, before any correction is sent.
    pub(super) fn resolve_own_declarations(&mut self, id: RoomId) {
        let Some((room, histories)) = self.rooms.get_mut(&id).zip(self.own_declarations.get(&id)) else { return };
        for (user, history) in histories {
            let member = match user {
                Some(name) => room.users.entry(UserId { server: self.server, name: name.clone() }).or_default(),
                None => room.servers.entry(self.server).or_default(),
            };
            member.declaration = history.find_override(&self.lineage).unwrap_or(history.greatest);
        }
    }
}
