//! The federation that a demo runs: the built-in one, or that of an operator's federation file.

use std::path::Path;

use anyhow::{Context, Result};
use itertools::Itertools;
use thicket_plan::{DEFAULT_ROOM_NAME, build_topology};
use thicket_server::config::ServerConfig;
use thicket_server::keys::ServerKey;
use thicket_server::provision::{FederationFile, Room, build_founding_roster};
use thicket_server::roster::Roster;
use thicket_sim::scenario::Scenario;

use super::accounts::select_user;
use super::form::FORM_ROOM;
use super::topology::build_scenario;
use crate::cluster::config::build_roster;

pub struct DemoFederation {
    pub(super) scenario: Scenario,
    file: Option<FederationFile>,
}

impl DemoFederation {
    pub fn generate(node_count: usize) -> Result<Self> {
        Ok(Self { scenario: build_scenario(node_count)?, file: None })
    }

    /// Reads the federation file at `path`. None of its addresses, adapters, keys or data directories is used.
    pub fn load(path: &Path) -> Result<Self> {
        let mut file = FederationFile::load(path)?;
        if file.rooms.is_empty() {
            file.rooms.push(Room { name: DEFAULT_ROOM_NAME.to_owned(), ..Room::default() });
        }
        let scenario = build_topology(&file, path).with_context(|| format!("{} is invalid", path.display()))?;
        Ok(Self { scenario, file: Some(file) })
    }

    pub(super) fn is_built_in(&self) -> bool {
        self.file.is_none()
    }

    /// Describes what must stay the same for a later run to continue from this one's databases. Links may change.
    pub(super) fn get_identity(&self) -> String {
        let node_count = self.scenario.nodes.len();
        let Some(file) = &self.file else { return format!("demo of {node_count} nodes") };
        let camps = file.camps.iter().map(|camp| (&camp.name, camp.retired)).collect_vec();
        let rooms = file.rooms.iter().map(|room| {
            (
                &room.name,
                &room.camps,
                &room.urgent_only_camps,
                &room.administrators,
                [room.restricted, room.urgent, room.signed],
            )
        });
        let fields = serde_json::json!([camps, rooms.collect_vec(), file.tree_count, file.redundancy]);
        format!("rehearsal of camps and rooms with checksum {:08x}", crc32fast::hash(fields.to_string().as_bytes()))
    }

    /// `keys` and `configs` have one entry for each node of the scenario.
    pub(super) fn build_roster(&self, keys: &[ServerKey], configs: &[ServerConfig]) -> Result<Roster> {
        let Some(file) = &self.file else {
            let mut roster = build_roster(&self.scenario, keys);
            let administrator = format!("{}@{}", select_user(&roster, &configs[0].name, 0), configs[0].name);
            roster
                .rooms
                .iter_mut()
                .filter(|room| room.name == FORM_ROOM)
                .for_each(|room| room.administrators = vec![administrator.clone()]);
            return Ok(roster);
        };
        // A retired camp has no node, so nothing needs its private key.
        let get_public_key = |name: &str| match configs.iter().position(|config| config.name == name) {
            Some(node) => keys[node].get_public_key(),
            None => ServerKey::generate().get_public_key(),
        };
        build_founding_roster(file, configs, get_public_key)
    }
}
