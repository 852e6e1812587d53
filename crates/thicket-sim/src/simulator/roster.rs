//! Changes the nodes' rosters while their links keep working.

use std::sync::Arc;

use rand::RngExt;
use thicket_core::directory::{Roster, RosterServer};
use thicket_core::{Federation, ServerId, derive_public_key};

use super::{SimulationError, Simulator};

impl Simulator<'_> {
    pub fn get_roster(&self, node: usize) -> &Arc<Roster> {
        &self.hosts[node].config.roster
    }

    pub fn get_federation(&self, node: usize) -> &Federation {
        &self.hosts[node].config.federation
    }

    /// Gives `node` the `roster`, also for its next start. Returns whether it is running and has taken the roster.
    pub fn set_roster(&mut self, node: usize, roster: Arc<Roster>) -> Result<bool, SimulationError> {
        self.hosts[node].config.roster = roster.clone();
        let result = self.call_node(node, |core, now| {
            core.set_roster(now, roster.clone());
            let retired_servers = roster.servers.iter().zip(0..=u16::MAX).filter(|(entry, _)| entry.is_retired);
            retired_servers.for_each(|(_, index)| core.retire_server(ServerId(index)));
        });
        Ok(result?.is_some())
    }

    /// Gives the stopped `node`, which is on no net, a new key, and every node the new roster. The links go on using the node's
    /// first key, as `previous_private_key`. Every later key is lost when it is replaced.
    pub fn replace_server_key(&mut self, node: usize) -> Result<(), SimulationError> {
        let config = &mut self.hosts[node].config;
        config.previous_private_key.get_or_insert(config.private_key);
        config.private_key = self.seed_rng.random();
        let mut roster = config.roster.clone();
        let (changed, public_key) = (Arc::make_mut(&mut roster), derive_public_key(&config.private_key));
        let previous = changed.servers[node];
        changed.replaced_keys.push((ServerId(node as u16), previous.public_key));
        changed.servers[node] = RosterServer { public_key, version: previous.version + 1, ..previous };
        for other in 0..self.hosts.len() {
            self.set_roster(other, roster.clone())?;
        }
        Ok(())
    }
}
