//! Reserves the ports, binds the emulator's sockets and writes the files of the nodes on this host.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;

use anyhow::Result;
use thicket_server::accounts::generate_token;
use thicket_server::config::TestingConfig;
use thicket_server::files::create_private_file;
use thicket_server::keys::ServerKey;
use thicket_server::roster::Roster;
use tokio::sync::mpsc;

use super::assignment::HostAssignment;
use super::client::{ClientEvent, NodeClient, create_http_client};
use super::config::{build_roster, build_server_config};
use super::directory::{WorkDirectory, ignore_not_found};
use super::node::ManagedNode;
use super::ports::{PortReservation, reserve_ports};
use super::{ClusterOptions, RunSettings};
use crate::emulator::{Endpoint, Proxies};
use thicket_sim::node_config::build_node_configs;
use thicket_sim::scenario::{FaultKind, NodeFault, Scenario};

/// Everything that a run needs before time 0. No process runs yet.
pub(super) struct Setup {
    /// By the node's index in the scenario.
    pub nodes: BTreeMap<usize, ManagedNode>,
    pub client_events: mpsc::UnboundedReceiver<(usize, ClientEvent)>,
    pub proxies: Proxies,
    pub ports: Vec<PortReservation>,
}

impl Setup {
    pub fn new(
        scenario: &Scenario,
        options: &ClusterOptions,
        assignment: &HostAssignment,
        host: usize,
        directory: &WorkDirectory,
    ) -> Result<Self> {
        let RunSettings { seed, tree_count, redundancy, .. } = options.settings;
        // The keys derive from the seed, so every host computes the same roster.
        let core_configs = build_node_configs(scenario, tree_count, redundancy, seed)?;
        let layout = core_configs.first().and_then(|config| config.federation.get_layout().cloned());
        let keys: Vec<_> = core_configs.into_iter().map(|config| ServerKey(config.private_key)).collect();
        Roster { tree_count, redundancy, layout, ..build_roster(scenario, &keys) }
            .save(&directory.get_roster_path())?;

        let ports = reserve_ports(assignment.iter_nodes(host).count())?;
        let mut endpoints: Vec<_> =
            (0..scenario.nodes.len()).map(|node| Endpoint::Remote(assignment.get_host(node))).collect();
        for (node, port) in assignment.iter_nodes(host).zip(&ports) {
            endpoints[node] = Endpoint::Fixed(port.address);
        }
        let proxies = Proxies::bind(scenario, endpoints, (Ipv4Addr::LOCALHOST, 0).into())?;

        let (event_sender, client_events) = mpsc::unbounded_channel();
        let (http_client, token) = (create_http_client()?, generate_token());
        // A node reads its fault file for every input, which would inflate the reported CPU time.
        let needs_fault_file = scenario.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::Node { fault: NodeFault::DiskFull | NodeFault::ClockJump { .. }, .. })
        });
        let mut nodes = BTreeMap::new();
        for (node, port) in assignment.iter_nodes(host).zip(&ports) {
            let name = &scenario.nodes[node].name;
            let files = directory.create_node_files(name)?;
            [&files.key, &files.token].into_iter().try_for_each(|path| ignore_not_found(fs::remove_file(path)))?;
            keys[node].save(&files.key)?;
            create_private_file(&files.token, &token)?;
            let mut config = build_server_config(scenario, node, &files, port.address, &proxies);
            config.client.service_token_file = Some(files.token.clone());
            config.testing = TestingConfig {
                time_scale: options.time_scale,
                trace_file: Some(files.trace.clone()),
                fault_file: needs_fault_file.then(|| files.faults.clone()),
            };
            config.save(&files.config)?;
            let client = NodeClient::new(node, http_client.clone(), port.address, &token, event_sender.clone());
            nodes.insert(node, ManagedNode::new(node, name, options.executable.clone(), files, client)?);
        }
        Ok(Self { nodes, client_events, proxies, ports })
    }
}
