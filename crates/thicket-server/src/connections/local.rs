//! The file in which `thicket link` keeps what only this camp decides. Neither an update nor `thicket provision` changes it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::unlisted::{LinkRequest, UnlistedLink};
use super::{ConnectionSources, apply_entry};
use crate::config::{
    ArdopConfig, DialConfig, KissConfig, LinkConfig, LoadedFiles, NetConfig, RemoteAddress, SbdConfig, ServerConfig,
    is_default,
};
use crate::files::write_toml;
use crate::roster::Connection;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LocalSettings {
    /// By the name of a link or a net.
    pub(crate) devices: BTreeMap<String, Device>,
    /// By hub.
    pub(crate) unlisted_links: BTreeMap<String, UnlistedLink>,
}

/// Where a KISS, ARDOP, SBD or connected modem is. The fields are those of [`KissConfig`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Device {
    pub tcp: Option<SocketAddr>,
    pub serial: Option<PathBuf>,
    pub baud: Option<u32>,
    #[serde(skip_serializing_if = "is_default")]
    pub port: u8,
}

impl Device {
    pub(super) fn from_kiss(kiss: &KissConfig) -> Self {
        Self { tcp: kiss.tcp, serial: kiss.serial.clone(), baud: kiss.baud, port: kiss.port }
    }

    pub(super) fn apply_to_kiss(&self, kiss: &mut KissConfig) {
        (kiss.tcp, kiss.serial, kiss.baud, kiss.port) = (self.tcp, self.serial.clone(), self.baud, self.port);
    }

    pub(super) fn from_sbd(sbd: &SbdConfig) -> Self {
        Self { tcp: sbd.tcp, serial: sbd.serial.clone(), baud: sbd.baud, port: 0 }
    }

    pub(super) fn apply_to_sbd(&self, sbd: &mut SbdConfig) {
        (sbd.tcp, sbd.serial, sbd.baud) = (self.tcp, self.serial.clone(), self.baud);
    }

    pub(super) fn from_dial(dial: &DialConfig) -> Self {
        Self { tcp: dial.tcp, serial: dial.serial.clone(), baud: dial.baud, port: 0 }
    }

    pub(super) fn apply_to_dial(&self, dial: &mut DialConfig) {
        (dial.tcp, dial.serial, dial.baud) = (self.tcp, self.serial.clone(), self.baud);
    }

    pub(super) fn apply_to_net(&self, net: &mut NetConfig) {
        net.udp = None;
        match self.tcp.filter(|_| net.resolve_ardop().is_some()) {
            Some(tcp) => net.ardop = Some(ArdopConfig { tcp }),
            None => self.apply_to_kiss(net.kiss.get_or_insert_default()),
        }
    }
}

impl LocalSettings {
    pub(crate) fn apply_devices(&self, config: &ServerConfig) -> ServerConfig {
        let mut config = config.clone();
        for link in &mut config.links {
            if let Some((device, sbd)) = self.devices.get(&link.name).zip(link.sbd.as_mut()) {
                device.apply_to_sbd(sbd);
            }
            self.devices
                .get(&link.name)
                .zip(link.kiss.as_mut())
                .into_iter()
                .for_each(|(device, kiss)| device.apply_to_kiss(kiss));
            self.devices
                .get(&link.name)
                .zip(link.dial.as_mut())
                .into_iter()
                .for_each(|(device, dial)| device.apply_to_dial(dial));
        }
        for net in &mut config.nets {
            self.devices.get(&net.name).into_iter().for_each(|device| device.apply_to_net(net));
        }
        config
    }
}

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
