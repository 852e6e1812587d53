//! Combines a configuration file, a roster and a key into the core's configuration.

use std::sync::Arc;

use anyhow::Result;
use thicket_core::{Config, Station};

use super::LoadedFiles;
use crate::config::ModemConfig;
use crate::roster::Roster;

pub(crate) struct ResolvedConfig {
    pub core: Config,
    /// For each of the core's links, its index in `ServerConfig::links`, ascending. A link whose peer is retired or
    /// not yet in the roster is omitted.
    pub link_indexes: Vec<usize>,
    /// The same for the nets. One is omitted while the roster lacks a station that was added before this one.
    pub net_indexes: Vec<usize>,
}

impl ResolvedConfig {
    pub fn new(files: &LoadedFiles, roster: &Roster) -> Result<Self> {
        let (config, text_model) = (&files.config, files.codec.get_sending_model());
        // `roster` lacks the name while the ID is disputed.
        let server = files.get_identity()?.id;
        let (mut links, mut link_indexes) = (Vec::new(), Vec::new());
        for (index, link) in config.links.iter().enumerate() {
            if let Some(peer) = roster.find_server(&link.peer)
                && let Some(entry) = roster.get_server(peer).filter(|entry| !entry.retired)
            {
                links.push(link.to_core_config(peer, entry.public_key.0, &config.modems));
                link_indexes.push(index);
            }
        }
        let find_station = |name: &String| {
            let station = roster.find_station(name)?;
            let entry = roster.get_server(station)?;
            Some(Station { server: station, public_key: entry.public_key.0, is_retired: entry.retired })
        };
        let (mut nets, mut net_indexes) = (Vec::new(), Vec::new());
        for (index, net) in config.nets.iter().enumerate() {
            let mut core_net = net.to_core_config(net.stations.iter().filter_map(find_station).collect())?;
            // A missing station would shift the numbers of those after it.
            if core_net.stations.len() == net.stations.len() {
                core_net.stations.extend(net.later_stations.iter().map_while(find_station));
            }
            if core_net.stations.iter().any(|station| station.server == server) {
                nets.push(thicket_core::NetConfig { is_mobile: config.mobile, ..core_net });
                net_indexes.push(index);
            }
        }
        let federation = Arc::new(roster.build_federation()?);
        let modems = config.modems.iter().map(ModemConfig::to_core_config).collect();
        let find_carried_server = |name: &String| {
            roster
                .find_server(name)
                .filter(|&id| id != server && roster.get_server(id).is_some_and(|entry| !entry.retired))
        };
        let core = Config {
            server,
            private_key: files.key.0,
            previous_private_key: files.previous_key.as_ref().map(|key| key.0),
            federation,
            roster: Arc::new(roster.build_directory_roster(server)),
            accepts_any_user: config.client.service_token_file.is_some(),
            history_limit: None,
            carried_servers: config.courier_for.iter().filter_map(find_carried_server).collect(),
            links,
            modems,
            nets,
            text_model,
        };
        core.validate()?;
        Ok(Self { core, link_indexes, net_indexes })
    }
}
