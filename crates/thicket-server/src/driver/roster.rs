//! Applies roster updates to the running node.
//!
//! The effective roster is always the roster file plus the stored update messages, so there is no other state to keep
//! consistent across a crash or a restored disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use thicket_core::{Draft, MessageKind, Priority, RoomId, SendError, ServerId};
use thicket_store::{has_roster_message, list_roster_payloads};

use super::{Driver, NodeHandle};
use crate::roster::{Connection, Roster, Update};

impl Driver {
    /// Recomputes the roster, and restarts the protocol if a link or the set of nets changed. No transaction may be open.
    pub(super) fn refresh_roster(&mut self) -> Result<()> {
        // After a read error the roster stays marked as stale, so the next iteration retries.
        let Ok(payloads) = self.node.get_storage_mut().read(list_roster_payloads) else { return Ok(()) };
        let roster = self.files.build_roster(&payloads);
        let previous_roster = self.roster.borrow().clone();
        for (index, entry) in roster.servers.iter().enumerate() {
            if previous_roster.servers.get(index) != Some(entry) {
                tracing::info!(server = entry.name, entry.version, entry.retired, "roster updated");
            }
        }
        self.apply_connections(&roster)?;
        for (_, index) in roster.servers.iter().zip(0..=u16::MAX).filter(|(entry, _)| entry.retired) {
            self.node.retire_server(ServerId(index));
        }
        self.roster.send_replace(Arc::new(roster));
        self.is_roster_stale = self.rooms.commit_node(&mut self.node, self.clock.get_now()).is_err();
        self.publish_events();
        Ok(())
    }
}

impl NodeHandle {
    /// Makes a changed roster file or local file take effect.
    pub(crate) async fn reload_roster_file(&self) -> Result<()> {
        let reload = |driver: &mut Driver, _| {
            driver.is_roster_stale = true;
            driver.files.reload_roster_file()
        };
        self.call_driver(reload).await?.0?;
        // The roster is recomputed between two batches.
        Ok(self.inspect(|_, _| ()).await?)
    }

    /// Fails if one of `updates` is new and conflicts with the roster.
    pub(crate) async fn check_roster_updates(&self, updates: &[(Update, Vec<u8>)]) -> Result<()> {
        let (stored, roster) = self
            .call_driver(|driver, _| {
                (driver.node.get_storage_mut().read(list_roster_payloads), driver.roster.borrow().clone())
            })
            .await?
            .0;
        let stored = stored?;
        let mut new_updates = updates.iter().filter(|(_, payload)| !stored.contains(payload));
        new_updates.try_for_each(|(update, _)| roster.check_update(update))
    }

    /// Sends a verified update to every server, or that of a link or a net to the camps that it names. Returns `false` if the
    /// federation already carries it.
    pub(crate) async fn publish_roster_update(&self, payload: Vec<u8>) -> Result<bool> {
        // The updates that add those camps may just have been stored. The roster is recomputed between two batches.
        self.inspect(|_, _| ()).await?;
        let roster = self.get_roster();
        let recipients = match roster.verify_update(&payload) {
            Ok(Update::Connection(update)) => list_recipients(&roster, &update.entry),
            _ => None,
        };
        let publish = |driver: &mut Driver, now| -> Result<bool, SendError> {
            let node = &mut driver.node;
            if node.get_storage_mut().read(|connection| has_roster_message(connection, &payload))? {
                return Ok(false);
            }
            driver.is_roster_stale = true;
            if let Some(mut recipients) = recipients {
                recipients.retain(|&server| server != driver.resolved.core.server);
                return node.send_addressed_update(now, recipients, payload).map(|_| true);
            }
            let (room, kind, priority) = (RoomId::FEDERATION, MessageKind::Roster, Priority::Urgent);
            node.send_message(now, Draft { room, kind, priority, user: "".into(), payload: payload.into() })?;
            Ok(true)
        };
        let (result, commit_result) = self.call_driver(publish).await?;
        commit_result?;
        Ok(result?)
    }
}

/// Returns `None` if `roster` lacks one of the camps, which then only an update for all servers can reach.
fn list_recipients(roster: &Roster, entry: &Connection) -> Option<Vec<ServerId>> {
    let servers =
        entry.list_camps().into_iter().map(|name| roster.find_server(name)).collect::<Option<BTreeSet<_>>>()?;
    Some(servers.into_iter().filter(|&server| roster.get_server(server).is_some_and(|entry| !entry.retired)).collect())
}
