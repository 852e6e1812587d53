//! The file in which `thicket link` keeps what only this camp decides. Neither an update nor `thicket provision` changes it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::unlisted::UnlistedLink;
use crate::config::{ArdopConfig, DialConfig, KissConfig, NetConfig, SbdConfig, ServerConfig, is_default};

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
    pub(crate) fn from_kiss(kiss: &KissConfig) -> Self {
        Self { tcp: kiss.tcp, serial: kiss.serial.clone(), baud: kiss.baud, port: kiss.port }
    }

    pub(crate) fn apply_to_kiss(&self, kiss: &mut KissConfig) {
        (kiss.tcp, kiss.serial, kiss.baud, kiss.port) = (self.tcp, self.serial.clone(), self.baud, self.port);
    }

    pub(crate) fn from_sbd(sbd: &SbdConfig) -> Self {
        Self { tcp: sbd.tcp, serial: sbd.serial.clone(), baud: sbd.baud, port: 0 }
    }

    pub(crate) fn apply_to_sbd(&self, sbd: &mut SbdConfig) {
        (sbd.tcp, sbd.serial, sbd.baud) = (self.tcp, self.serial.clone(), self.baud);
    }

    pub(crate) fn from_dial(dial: &DialConfig) -> Self {
        Self { tcp: dial.tcp, serial: dial.serial.clone(), baud: dial.baud, port: 0 }
    }

    pub(crate) fn apply_to_dial(&self, dial: &mut DialConfig) {
        (dial.tcp, dial.serial, dial.baud) = (self.tcp, self.serial.clone(), self.baud);
    }

    pub(crate) fn apply_to_net(&self, net: &mut NetConfig) {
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
