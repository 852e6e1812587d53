//! The links and nets that a server has now: those of its file, changed by signed updates and by its own operator.
//!
//! An update that only adds something applies at once. One that changes or removes a connection first has to pass a trial (`trials`),
//! because it might cut a camp off from its own correction.

mod apply;
pub(crate) mod budget_notice;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod local;
pub(crate) mod trials;
pub(crate) mod unlisted;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
pub(crate) use apply::{apply_entry, find_endangered_peers, reconcile_entry};
pub use local::{Device, LocalSettings};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use unlisted::LinkRequest;

use crate::config::{BudgetConfig, ServerConfig};
use crate::files::{read_toml, write_toml};
use crate::roster::{Connection, ConnectionUpdate};

/// In the data directory. Without it, the updates are tried again from the configuration file.
const ACCEPTED_FILE_NAME: &str = "connections.toml";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct AcceptedChanges {
    /// By label.
    pub updates: BTreeMap<String, ConnectionUpdate>,
    /// By the camp that has sent it.
    pub link_requests: BTreeMap<String, LinkRequest>,
    /// The links that have not worked since an update raised their budget, each with the budget before that.
    pub raised_budgets: BTreeMap<String, BudgetConfig>,
}

pub(crate) struct ConnectionSources {
    /// The configuration file.
    pub file: Arc<ServerConfig>,
    pub local: LocalSettings,
    pub accepted: AcceptedChanges,
}

fn read_optional_toml<T: DeserializeOwned + Default>(path: &Path) -> Result<T> {
    if path.exists() { read_toml(path) } else { Ok(T::default()) }
}

impl ConnectionSources {
    pub fn load(file: ServerConfig) -> Result<Self> {
        let mut sources = Self { file: Arc::new(file), local: Default::default(), accepted: Default::default() };
        sources.reload_local_file()?;
        sources.accepted = read_optional_toml(&sources.get_accepted_path()).unwrap_or_else(|error| {
            tracing::warn!(error = format!("{error:#}"), "starting with the links and nets of the configuration file");
            AcceptedChanges::default()
        });
        Ok(sources)
    }

    pub fn reload_local_file(&mut self) -> Result<()> {
        let local: LocalSettings = read_optional_toml(&self.file.local_file)?;
        let problems = local.apply_devices(&self.file).find_problems().into_result();
        problems.with_context(|| format!("{} conflicts with the configuration", self.file.local_file.display()))?;
        self.local = local;
        Ok(())
    }

    fn get_accepted_path(&self) -> PathBuf {
        self.file.data_directory.join(ACCEPTED_FILE_NAME)
    }

    pub fn save_accepted_changes(&self) -> Result<()> {
        write_toml(&self.get_accepted_path(), &self.accepted)
    }

    fn get_file_version(&self, label: &str) -> u16 {
        self.file.versions.get(label).copied().unwrap_or(0)
    }

    /// Returns whether `update` concerns this server, and follows both its file and what it has accepted.
    pub fn is_pending(&self, update: &ConnectionUpdate) -> bool {
        let label = update.entry.get_label();
        let accepted_version = self.accepted.updates.get(&label).map_or(0, |accepted| accepted.version);
        update.version > accepted_version.max(self.get_file_version(&label))
            && update.entry.list_camps().contains(&&self.file.name)
    }

    /// Lists the accepted updates that the file does not have, each replaced by its successor among `further_updates`.
    pub fn list_updates<'a>(&'a self, further_updates: &[&'a ConnectionUpdate]) -> Vec<&'a ConnectionUpdate> {
        let accepted =
            self.accepted.updates.iter().filter(|(label, update)| update.version > self.get_file_version(label));
        let further = further_updates.iter().map(|&update| (update.entry.get_label(), update));
        let updates = BTreeMap::from_iter(accepted.map(|(label, update)| (label.clone(), update)).chain(further));
        let mut updates = Vec::from_iter(updates.into_values());
        // A removal may free the address or the device that another update needs.
        updates.sort_by_key(|update| match &update.entry {
            Connection::Link { .. } => true,
            Connection::RemovedLink { .. } => false,
            Connection::Net(entry) => entry.has_member(&self.file.name),
        });
        updates
    }

    /// Returns a valid configuration, and by label why it lacks any entry.
    pub fn build_config(&self, further_updates: &[&ConnectionUpdate]) -> (ServerConfig, BTreeMap<String, String>) {
        let own_links = self.local.unlisted_links.iter().map(|(hub, link)| link.build_link(&self.file.name, hub));
        let hub_links = self.file.unlisted_links.iter().flat_map(|settings| {
            self.accepted
                .link_requests
                .iter()
                .map(|(camp, request)| request.build_hub_link(camp, &self.file.name, settings))
        });
        let unlisted = Vec::from_iter(
            own_links.chain(hub_links).map(|link| Connection::Link { camp: self.file.name.clone(), link }),
        );
        let entries =
            Vec::from_iter(self.list_updates(further_updates).into_iter().map(|update| &update.entry).chain(&unlisted));
        let apply_entries = |mut config: ServerConfig, entries: &[&Connection]| -> Result<ServerConfig> {
            for entry in entries {
                apply_entry(&mut config, entry, &self.local.devices)?;
            }
            config.find_problems().into_result()?;
            Ok(config)
        };
        let (mut config, mut problems) = (self.local.apply_devices(&self.file), BTreeMap::new());
        if let Ok(config) = apply_entries(config.clone(), &entries) {
            return (config, problems);
        }
        for entry in entries {
            match apply_entries(config.clone(), &[entry]) {
                Ok(changed) => config = changed,
                Err(error) => drop(problems.insert(entry.get_label(), format!("{error:#}"))),
            }
        }
        (config, problems)
    }
}
