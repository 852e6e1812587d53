//! A configuration together with the content of the files that it names.

mod local_changes;
mod resolve;

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
pub use local_changes::{add_unlisted_link, remove_unlisted_link, set_device};
pub(crate) use resolve::ResolvedConfig;
use thicket_store::{DATABASE_FILE_NAME, ReaderPool, ServerIdentity, list_roster_payloads};

use crate::config::ServerConfig;
use crate::config::certificate::CertificatePeriods;
use crate::connections::ConnectionSources;
use crate::keys::{PublicKey, ServerKey};
use crate::problems::Problems;
use crate::roster::Roster;
use crate::text::TextCodec;

pub struct LoadedFiles {
    /// With the links and nets that are in effect.
    pub(crate) config: Arc<ServerConfig>,
    /// What those result from.
    pub(crate) connections: ConnectionSources,
    /// The roster file, without the updates in the database.
    pub(crate) base_roster: Roster,
    pub(crate) key: ServerKey,
    pub(crate) previous_key: Option<ServerKey>,
    pub(crate) codec: Arc<TextCodec>,
    pub(crate) certificate_periods: CertificatePeriods,
}

impl LoadedFiles {
    /// Validates `config` and reads its roster, key and models. An error lists every problem found.
    pub fn load(config: ServerConfig) -> Result<Self> {
        let mut problems = config.find_problems();
        config.client.check_files(&mut problems);
        let roster = problems.record_error("roster_file", Roster::load(&config.roster_file));
        let key = problems.record_error("key_file", ServerKey::load(&config.key_file));
        let previous_key = config
            .previous_key_file
            .as_ref()
            .and_then(|path| problems.record_error("previous_key_file", ServerKey::load(path)));
        let codec = problems.record_error("text", TextCodec::load(&config.text));
        if let Some(roster) = &roster {
            let is_listed = roster.find_server(&config.name).is_some();
            problems.check_value(is_listed, "name", &config.name, "the name of a server in roster_file");
        }
        match (roster, key, codec) {
            (Some(base_roster), Some(key), Some(codec)) if problems.is_empty() => {
                let certificate_periods =
                    config.client.tls.as_ref().map(CertificatePeriods::load).transpose()?.unwrap_or_default();
                let connections = ConnectionSources::load(config)?;
                Ok(Self {
                    config: Arc::new(connections.build_config(&[]).0),
                    connections,
                    base_roster,
                    key,
                    previous_key,
                    codec: Arc::new(codec),
                    certificate_periods,
                })
            }
            _ => bail!(problems),
        }
    }

    pub fn get_identity(&self) -> Result<ServerIdentity> {
        self.base_roster.get_identity(&self.config.name)
    }

    /// Returns the roster file with the updates in `payloads` applied.
    pub(crate) fn build_roster(&self, payloads: &[Vec<u8>]) -> Roster {
        let mut roster = self.base_roster.clone();
        roster.apply_updates(payloads);
        roster
    }

    /// Returns the roster file with the updates in the database applied, if there is a database.
    pub fn read_effective_roster(&self) -> Result<Roster> {
        Ok(self.build_roster(&self.read_roster_payloads()?))
    }

    pub(crate) fn read_roster_payloads(&self) -> Result<Vec<Vec<u8>>> {
        let directory = &self.config.data_directory;
        let has_database = directory.join(DATABASE_FILE_NAME).exists();
        Ok(if has_database { ReaderPool::new(directory).read(list_roster_payloads)? } else { Vec::new() })
    }

    /// Rewrites the roster file with the updates so far, and with `key` as the only one that verifies further updates.
    pub fn trust_coalition_key(&self, key: PublicKey) -> Result<()> {
        let mut roster = self.read_effective_roster()?;
        roster.replace_coalition_key(key)?;
        roster.save(&self.config.roster_file)
    }

    /// Reads the roster file and the local file again. It must give this server the same identity.
    pub(crate) fn reload_roster_file(&mut self) -> Result<()> {
        let roster = Roster::load(&self.config.roster_file)?;
        let is_same_server = self.get_identity()?.is_same_server(&roster.get_identity(&self.config.name)?);
        ensure!(is_same_server, "{} is the roster of another federation", self.config.roster_file.display());
        self.base_roster = roster;
        self.connections.reload_local_file()
    }

    /// Returns the disagreements with `roster`. They do not prevent a start, since an update may resolve them.
    pub fn find_roster_conflicts(&self, roster: &Roster) -> Problems {
        let mut problems = Problems::default();
        roster.disputes.iter().for_each(|dispute| problems.add_problem(dispute.to_string()));
        if let Some(entry) = self.base_roster.find_server(&self.config.name).and_then(|id| roster.get_server(id)) {
            let public_key = self.key.get_public_key();
            if entry.retired {
                problems.add_problem(format!("server {:?} is retired, so no other server accepts it", entry.name));
            } else if entry.name == self.config.name && entry.public_key != public_key {
                let expected = entry.public_key;
                problems.add_problem(format!("key_file has public key {public_key}, but the roster has {expected}"));
            }
        }
        for (index, link) in self.config.links.iter().enumerate() {
            let cause = match roster.find_entry(&link.peer) {
                None => "not in the roster",
                Some(entry) if entry.retired => "retired",
                Some(_) => continue,
            };
            problems.add_problem(format!("links[{index}].peer {:?} is {cause}, so the link is disabled", link.peer));
        }
        for name in self.config.courier_for.iter().filter(|name| roster.find_entry(name).is_none()) {
            problems.add_problem(format!("courier_for names {name:?}, which is not in the roster"));
        }
        for net in &self.config.nets {
            for station in net.list_stations().filter(|station| roster.find_entry(station).is_none()) {
                problems.add_problem(format!("station {station:?} of net {:?} is not in the roster", net.name));
            }
        }
        problems
    }
}
