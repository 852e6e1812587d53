//! The text that tells a newcomer how to use a running demo.

use std::path::Path;

use itertools::Itertools;

use super::{Demo, ManifestNode};
use thicket_sim::scenario::{Link, Media};
use thicket_sim::table::format_table;

impl Demo {
    /// `program` is the path by which the user runs `thicket`.
    pub fn format_instructions(&self, program: &Path) -> String {
        let (nodes, links) = (&self.manifest.nodes, &self.scenario.links);
        let format_range = |get_value: fn(&Link) -> f64| {
            let (minimum, maximum) = links.iter().map(get_value).minmax().into_option().unwrap_or_default();
            format!("{minimum} to {maximum}")
        };
        let media = Media::new(&self.scenario);
        let format_net =
            |net: usize| format!("{} (net {})", links[media.nets[net].links[0]].bps, self.scenario.nets[net].name);
        let rows =
            nodes.iter().zip(self.scenario.list_links_by_node()).enumerate().map(|(index, (node, link_indexes))| {
                let link_rates =
                    link_indexes.iter().map(|&index| links[index].bps).sorted().rev().map(|bps| bps.to_string());
                let rates = link_rates.chain(media.list_nets(index).into_iter().map(format_net)).join(" ");
                [node.name.clone(), node.url.clone(), node.user.clone(), node.password.clone(), rates]
            });
        let (first, last) = (&nodes[0], &nodes[nodes.len() - 1]);
        format!(
            "Thicket demo: {camp_count} camps, each a server process, joined by emulated radio and satellite links
of {rates} bps with {latencies} s of latency.

{table}
Open two of these URLs, sign in, and write in the room {room:?}. A message takes several seconds a hop.

Or, from other terminals:
  {thicket} tail --url {last_url} --token {last_token} {room}
  {thicket} send --url {first_url} --token {first_token} {room} 'Water arrives at 14:00'

Cut a camp off, keep writing, then heal its links and watch it catch up:
  {thicket} link --socket {socket} cut {last_name}
  {thicket} link --socket {socket} heal
  {status_command}

{manifest_path} will list every camp's token, process ID and configuration file.
",
            camp_count = nodes.len(),
            rates = format_range(|link| link.bps.into()),
            latencies = format_range(|link| f64::from(link.latency_ms) / 1000.0),
            table = format_table(["camp", "web page", "user", "password", "links (bps)"], rows),
            room = self.manifest.room,
            thicket = quote_path(program),
            first_url = first.url,
            first_token = first.token,
            last_name = last.name,
            last_url = last.url,
            last_token = last.token,
            socket = quote_path(&self.manifest.link_socket),
            status_command = last.format_command(program, "status"),
            manifest_path = self.manifest_path.display(),
        )
    }
}

impl ManifestNode {
    /// Returns the shell command that runs `subcommand` with this node's configuration.
    pub fn format_command(&self, program: &Path, subcommand: &str) -> String {
        format!("{} {subcommand} --config {}", quote_path(program), quote_path(&self.config))
    }
}

fn quote_path(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).expect("a path has no NUL byte").into_owned()
}
