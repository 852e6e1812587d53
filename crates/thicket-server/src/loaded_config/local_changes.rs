//! The changes that `thicket link` makes to the local file.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};

use super::LoadedFiles;
use crate::config::{LinkConfig, RemoteAddress, ServerConfig};
use crate::connections::unlisted::{LinkRequest, UnlistedLink};
use crate::connections::{ConnectionSources, Device, LocalSettings, apply_entry};
use crate::files::write_toml;
use crate::roster::Connection;

/// Writes the local file with `change`, unless that makes a link or a net invalid.
fn change_settings(files: &LoadedFiles, change: impl FnOnce(&mut LocalSettings)) -> Result<()> {
    let ConnectionSources { file, local, accepted } = &files.connections;
    let mut changed = ConnectionSources { file: file.clone(), local: local.clone(), accepted: accepted.clone() };
    change(&mut changed.local);
    changed.local.apply_devices(file).find_problems().into_result()?;
    let previous_problems = files.connections.build_config(&[]).1;
    if let Some((label, problem)) =
        changed.build_config(&[]).1.iter().find(|(label, _)| !previous_problems.contains_key(*label))
    {
        bail!("{label}: {problem}");
    }
    write_toml(&file.local_file, &changed.local)
}

/// Replaces any earlier unlisted link to `hub`.
pub fn add_unlisted_link(
    files: &LoadedFiles,
    hub: &str,
    remote: RemoteAddress,
    mut request: LinkRequest,
) -> Result<()> {
    let is_active = files.read_effective_roster()?.find_entry(hub).is_some_and(|entry| !entry.retired);
    ensure!(is_active, "hub {hub:?} is retired or not in the roster; `thicket roster show` lists the camps");
    request.check_values()?;
    let previous = files.connections.local.unlisted_links.get(hub);
    request.version = request.version.max(previous.map_or(0, |previous| previous.request.version.saturating_add(1)));
    change_settings(files, |local| drop(local.unlisted_links.insert(hub.to_owned(), UnlistedLink { remote, request })))
}

pub fn remove_unlisted_link(files: &LoadedFiles, hub: &str) -> Result<()> {
    let hubs = Vec::from_iter(files.connections.local.unlisted_links.keys());
    ensure!(hubs.iter().any(|other| *other == hub), "there is no unlisted link to {hub:?}, only to {hubs:?}");
    change_settings(files, |local| drop(local.unlisted_links.remove(hub)))
}

/// `name` is that of a link with such a modem, or of a net, which this server has or was sent an update for. On a mobile server, one net stands for all,
/// and one link of a connected modem always does.
pub fn set_device(files: &LoadedFiles, name: &str, device: Device) -> Result<()> {
    let (roster, mut config) = (files.read_effective_roster()?, ServerConfig::clone(&files.config));
    let devices = BTreeMap::from([(name.to_owned(), device.clone())]);
    for update in roster.connections.values().filter(|update| files.connections.is_pending(update)) {
        if let Connection::Link { .. } | Connection::Net(_) = &update.entry {
            apply_entry(&mut config, &update.entry, &devices).ok();
        }
    }
    let net_names = Vec::from_iter(config.nets.iter().map(|net| net.name.clone()));
    let link_names = config
        .links
        .iter()
        .filter(|link| link.kiss.is_some() || link.sbd.is_some() || link.dial.is_some())
        .map(|link| &link.name);
    let names = Vec::from_iter(link_names.chain(&net_names));
    let name = *names
        .iter()
        .find(|other| **other == name)
        .with_context(|| format!("{name:?} is none of the KISS links and nets {names:?}"))?;
    let names = if config.mobile && net_names.contains(name) { net_names.clone() } else { vec![name.clone()] };
    let dial = config.links.iter().find(|link| link.name == *name).and_then(|link| link.dial.as_ref());
    let shares_modem = |link: &&LinkConfig| {
        link.dial
            .as_ref()
            .zip(dial)
            .is_some_and(|(other, dial)| other.has_same_device(dial) && other.address == dial.address)
    };
    let names = names.into_iter().chain(config.links.iter().filter(shares_modem).map(|link| link.name.clone()));
    change_settings(files, |local| local.devices.extend(names.map(|name| (name, device.clone()))))
}
