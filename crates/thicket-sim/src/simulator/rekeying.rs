//! Replaces a server's key in the roster while its links keep working.

use std::sync::Arc;

use rand::RngExt;
use thicket_core::directory::RosterServer;
use thicket_core::{ServerId, derive_public_key};

use super::{SimulationError, Simulator};

impl Simulator<'_> {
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
            self.hosts[other].config.roster = roster.clone();
            self.call_node(other, |core, now| core.set_roster(now, roster.clone()))?;
        }
        Ok(())
    }
}
