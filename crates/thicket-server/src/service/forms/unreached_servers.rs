//! Tracks the servers whose changes this one may have had before a restore or a lost disk, and may still lack.
//!
//! A server finishes catching up once it has what the reachable part of the federation has.

use std::collections::BTreeSet;
use std::sync::Arc;

use thicket_core::ServerId;
use thicket_store::client::unreached_servers::{read_unreached_servers, replace_unreached_servers};

use super::Forms;
use crate::service::{Result, StatusView, lock_mutex};

impl Forms {
    /// Called periodically, with the present `status`.
    pub(in crate::service) async fn update_unreached_servers(self: &Arc<Self>, status: &StatusView) -> Result<()> {
        if status.catching_up {
            lock_mutex(&self.reached_times).clear();
            return Ok(());
        }
        let stored = self.database.run_lookup(self, |_, connection| read_unreached_servers(connection)).await?;
        if stored.as_ref().is_some_and(BTreeSet::is_empty) {
            return Ok(());
        }
        let (roster, now_ms) = (self.context.node.get_roster(), self.context.node.get_clock().get_unix_time_ms());
        let silent_names = BTreeSet::from_iter(status.unreachable_servers.iter().chain(&status.rarely_heard_servers));
        let entries = (0..=u16::MAX).map(ServerId).zip(&roster.servers);
        let silent = BTreeSet::from_iter(
            entries.clone().filter(|(_, entry)| silent_names.contains(&entry.name)).map(|(id, _)| id),
        );
        // The end of catching up can precede the report of the unreachable servers, so each counts until a later proof.
        let list_others = || entries.map(|(id, _)| id).filter(|&id| id != self.context.server_id).collect();
        let mut servers = stored.clone().unwrap_or_else(list_others);
        {
            let mut reached_times = lock_mutex(&self.reached_times);
            reached_times.retain(|server, _| servers.contains(server) && !silent.contains(server));
            servers.retain(|&server| {
                silent.contains(&server)
                    || status.up_to_date_at_ms < Some(*reached_times.entry(server).or_insert(now_ms))
            });
        }
        if stored.as_ref() == Some(&servers) {
            return Ok(());
        }
        self.database.write(move |connection| replace_unreached_servers(connection, stored.as_ref(), &servers)).await
    }
}
