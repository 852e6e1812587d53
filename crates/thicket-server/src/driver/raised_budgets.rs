//! Lets the correction of a budget that is far too small cross the link whose budget is spent.
//!
//! The end that has accepted a larger budget sends a *notice* of it in place of every second handshake datagram, until the link works.
//! The other end cannot afford the session that would bring it the signed update, so it raises its own budget provisionally.

use std::collections::{BTreeMap, BTreeSet};

use thicket_core::LinkId;

use super::Driver;
use crate::config::{BudgetConfig, ServerConfig};
use crate::connections::budget_notice::NoticeContext;
use crate::connections::unlisted::REQUEST_BYTES;

#[derive(Default)]
pub(super) struct RaisedBudgets {
    /// The links whose next handshake datagram is replaced by a notice.
    due_links: BTreeSet<String>,
    /// By link: the budget that this server has, and the bytes that it uses while it has that one.
    provisional: BTreeMap<String, (BudgetConfig, u64)>,
}

impl RaisedBudgets {
    pub fn apply_provisional_budgets(&mut self, config: &mut ServerConfig) {
        self.provisional.retain(|name, &mut (own, bytes)| {
            let link = config.links.iter_mut().find(|link| link.name == *name && link.budget == Some(own));
            link.map(|link| link.budget = Some(BudgetConfig { bytes, ..own })).is_some()
        });
    }
}

impl Driver {
    fn build_notice_context(&self, link: LinkId, old_budget: BudgetConfig) -> NoticeContext<'_> {
        let config = &self.resolved.core.links[link.0];
        NoticeContext {
            link_name: &config.name,
            old_budget,
            private_key: &self.files.key.0,
            peer_public_key: &config.peer_public_key,
        }
    }

    /// Returns the notice to send instead of `datagram`.
    pub(super) fn build_budget_notice(&mut self, link: LinkId, datagram: &[u8]) -> Option<Vec<u8>> {
        let config = &self.files.config.links[self.resolved.link_indexes[link.0]];
        let old_budget = *self.files.connections.accepted.raised_budgets.get(&config.name)?;
        // A spent peer can answer a handshake and then fall silent, so only an acknowledgement ends the notices.
        if self.node.is_peer_responsive(link) == Some(true) && !self.node.has_pending_records(link) {
            self.files.connections.accepted.raised_budgets.remove(&config.name);
            self.save_accepted_changes();
            return None;
        }
        // The first datagram is the handshake, which a peer with bytes left answers.
        let due_links = &mut self.raised_budgets.due_links;
        if datagram.len() != REQUEST_BYTES || due_links.insert(config.name.clone()) {
            return None;
        }
        due_links.remove(&config.name);
        self.build_notice_context(link, old_budget).encode_notice(config.budget)
    }

    /// Returns whether `datagram` is a notice of the peer of `link`.
    pub(super) fn handle_budget_notice(&mut self, link: LinkId, datagram: &[u8]) -> bool {
        let config = &self.files.config.links[self.resolved.link_indexes[link.0]];
        let Some(own) = config.budget else { return false };
        let Some(bytes) = self.build_notice_context(link, own).decode_notice(datagram) else { return false };
        self.raised_budgets.provisional.entry(config.name.clone()).or_insert((own, bytes));
        self.is_roster_stale = true;
        true
    }

    pub(super) fn list_budget_warnings(&self) -> impl Iterator<Item = String> {
        self.raised_budgets.provisional.iter().map(|(name, (own, bytes))| {
            format!(
                "the peer of link {name:?} has an update that raises its budget, so it is {bytes} bytes instead of {} until that arrives",
                own.bytes
            )
        })
    }
}
