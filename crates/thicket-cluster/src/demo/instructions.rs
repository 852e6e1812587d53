//! The text that tells a newcomer how to use a running demo.

use std::path::Path;

use itertools::Itertools;

use super::{Demo, ManifestNode, form};
use thicket_sim::analysis::Resilience;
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
        let members = nodes.iter().filter(|node| self.room.servers.contains(&node.name)).collect_vec();
        let is_administrator =
            |node: &&&ManifestNode| self.room.administrators.contains(&format!("{}@{}", node.user, node.name));
        let first = members.iter().find(is_administrator).unwrap_or(&members[0]);
        let last = members.iter().rfind(|node| node.name != first.name).unwrap_or(first);
        let unreachable_camps = Resilience::new(&self.scenario).disconnected_nodes;
        let warning = match unreachable_camps.is_empty() {
            true => String::new(),
            false => format!("\nWarning: no link or net joins {} to the other camps.\n", unreachable_camps.join(", ")),
        };
        format!(
            "Thicket runs {camp_count} camps, each a server process, joined by emulated radio and satellite links
of {rates} bps with {latencies} s of latency.

{table}{warning}
Open two of these URLs, sign in, and write in the room {room:?}. A message takes several seconds a hop.

Or, from other terminals:
  {thicket} tail --url {last_url} --token {last_token} {room_argument}
  {thicket} send --url {first_url} --token {first_token} {room_argument} 'Water arrives at 14:00'

{form_instructions}Cut a camp off, keep writing, then heal its links and watch it catch up:
  {thicket} link --socket {socket} cut {last_name}
  {thicket} link --socket {socket} heal
  {status_command}

{manifest_path} will list every camp's token, process ID and configuration file.
",
            form_instructions =
                if self.has_examples { form::format_instructions(program, &nodes[0], last) } else { String::new() },
            camp_count = nodes.len(),
            rates = format_range(|link| link.bps.into()),
            latencies = format_range(|link| f64::from(link.latency_ms) / 1000.0),
            table = format_table(["camp", "web page", "user", "password", "links (bps)"], rows),
            room = self.manifest.room,
            room_argument = quote_argument(&self.manifest.room),
            thicket = quote_path(program),
            first_url = first.url,
            first_token = first.token,
            last_name = quote_argument(&last.name),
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

pub(super) fn quote_path(path: &Path) -> String {
    quote_argument(&path.to_string_lossy())
}

fn quote_argument(text: &str) -> String {
    shlex::try_quote(text).expect("paths and validated names have no NUL byte").into_owned()
}
