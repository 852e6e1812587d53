//! Adapters that carry the node's datagrams to modems.

pub(crate) mod ardop;
pub(crate) mod at;
mod device;
pub(crate) mod dial;
mod direct_ip;
pub(crate) mod kiss;
mod mercury;
mod replies;
pub(crate) mod sbd;
pub(crate) mod stream;
#[cfg(test)]
mod testing;
mod udp;

use std::collections::HashMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use anyhow::{Result, bail};
pub(crate) use device::ReceivedFrame;
use device::{Device, DeviceTask};
use dial::DialModem;
use serde::{Deserialize, Serialize};
use thicket_config::ModemProfile;
use thicket_core::Instant;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
pub(crate) use udp::{SharedSocket, UdpLink};

use crate::clock::Clock;
use crate::config::{LinkConfig, NetConfig, ServerConfig, UdpConfig};

/// The devices wait for the node's thread once this many frames do.
const MAX_RECEIVED_FRAMES: usize = 64;

/// One link's or net's access to its modem. Several may share a socket or a device.
pub(crate) trait Modem: Send + Sync {
    /// Never blocks: a datagram that the modem cannot take soon is lost, and counted in the status.
    fn offer_datagram(&self, now: Instant, datagram: &[u8]);

    /// `mode` is an index in the modes of a net. Never blocks, and does nothing unless the mode changes.
    fn set_mode(&self, _mode: usize) {}

    /// Includes what the modem has reported about the offered datagrams.
    fn get_status(&self) -> AdapterStatus;

    /// Returns how often a KISS modem's connection has failed. Its name may belong to another device after each.
    fn count_disconnections(&self) -> u64 {
        0
    }

    /// Returns the datagram in `frame`, if that is for this link or net.
    fn extract_datagram<'a>(&self, _frame: &'a ReceivedFrame) -> Option<&'a [u8]> {
        None
    }

    /// The node's thread reads UDP sockets itself, and follows their peers' addresses.
    fn get_udp_link(&self) -> Option<&UdpLink> {
        None
    }

    /// The node's thread runs a dialer for each connected modem.
    fn get_dial_modem(self: Arc<Self>) -> Option<Arc<DialModem>> {
        None
    }
}

/// Returns the index of the first of `modems` that `frame` is for, and its datagram.
pub(crate) fn route_frame<'a>(modems: &[Arc<dyn Modem>], frame: &'a ReceivedFrame) -> Option<(usize, &'a [u8])> {
    let result = modems.iter().enumerate().find_map(|(index, modem)| Some((index, modem.extract_datagram(frame)?)));
    frame.state.lock_status().unmatched_datagrams += u64::from(result.is_none());
    result
}

/// The condition of one socket or device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AdapterStatus {
    pub name: String,
    /// Why the device is disconnected or does not respond, or why the socket is not bound or its last send failed.
    pub error: Option<String>,
    /// Outgoing datagrams that the socket or device did not take.
    pub unsent_datagrams: u64,
    /// Incoming datagrams whose addresses belong to no link.
    pub unmatched_datagrams: u64,
    /// The datagrams that the modem has reported as transmitted. `None` if it reports nothing.
    #[serde(default)]
    pub transmitted_datagrams: Option<u64>,
    /// How often a working device has failed.
    #[serde(default)]
    pub failure_count: u64,
}

struct AdapterState {
    status: Mutex<AdapterStatus>,
    disconnection_count: AtomicU64,
}

impl AdapterState {
    fn new(name: String) -> Self {
        Self { status: Mutex::new(AdapterStatus { name, ..AdapterStatus::default() }), disconnection_count: 0.into() }
    }

    fn lock_status(&self) -> MutexGuard<'_, AdapterStatus> {
        self.status.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn set_error(&self, error: Option<io::Error>) {
        let mut status = self.lock_status();
        status.failure_count += u64::from(status.error.is_none() && error.is_some());
        status.error = error.map(|error| error.to_string());
    }
}

/// What is open, by its configuration. An entry closes when its last user is dropped.
struct OpenResources<T>(HashMap<String, Weak<T>>);

impl<T> OpenResources<T> {
    fn get_or_open(&mut self, key: String, open: impl FnOnce() -> T) -> Arc<T> {
        self.0.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            self.0.retain(|_, resource| resource.strong_count() > 0);
            let resource = Arc::new(open());
            self.0.insert(key, Arc::downgrade(&resource));
            resource
        })
    }
}

/// Opens modems. A socket or device that is still in use is shared, so a change of one link leaves the others connected.
pub(crate) struct Adapters {
    runtime: Handle,
    clock: Arc<Clock>,
    received_frames: mpsc::Sender<ReceivedFrame>,
    sockets: OpenResources<SharedSocket>,
    udp_links: OpenResources<UdpLink>,
    devices: OpenResources<Device>,
    direct_ip_listeners: OpenResources<direct_ip::Listener>,
    dial_modems: OpenResources<DialModem>,
    mode_controls: OpenResources<mercury::ModeControl>,
}

impl Adapters {
    /// Also returns the frames that the devices receive. Call it within the runtime that is to run them.
    pub fn new(clock: Arc<Clock>) -> (Self, mpsc::Receiver<ReceivedFrame>) {
        let (received_frames, receiver) = mpsc::channel(MAX_RECEIVED_FRAMES);
        let (sockets, udp_links, devices) =
            (OpenResources(HashMap::new()), OpenResources(HashMap::new()), OpenResources(HashMap::new()));
        let (runtime, direct_ip_listeners) = (Handle::current(), OpenResources(HashMap::new()));
        (
            Self {
                runtime,
                clock,
                received_frames,
                sockets,
                udp_links,
                devices,
                direct_ip_listeners,
                dial_modems: OpenResources(HashMap::new()),
                mode_controls: OpenResources(HashMap::new()),
            },
            receiver,
        )
    }

    /// Returns a modem for each of `config.links`, then of `config.nets`. Sockets are bound at once, and devices connect later.
    pub fn open_modems(&mut self, config: &ServerConfig) -> Result<Vec<Arc<dyn Modem>>> {
        let mut modems = config.links.iter().map(|link| self.open_link(link)).collect::<Result<Vec<_>>>()?;
        for net in &config.nets {
            modems.push(self.open_net(net)?);
        }
        Ok(modems)
    }

    pub fn list_sockets(&self) -> Vec<Arc<SharedSocket>> {
        self.sockets.0.values().filter_map(Weak::upgrade).collect()
    }

    fn open_link(&mut self, link: &LinkConfig) -> Result<Arc<dyn Modem>> {
        if let Some(config) = &link.sbd {
            return Ok(Arc::new(sbd::open_modem(self, config)?));
        } else if let Some(config) = &link.direct_ip {
            return Ok(Arc::new(direct_ip::DirectIpModem::open(self, config)));
        } else if let Some(settings) = link.dial.as_deref().map(dial::Settings::new).transpose()? {
            let open = || DialModem::open(&self.runtime, settings.clone(), self.received_frames.clone());
            return Ok(self.dial_modems.get_or_open(format!("{settings:?}"), open));
        }
        Ok(match (&link.udp, &link.kiss) {
            (Some(udp), None) => self.open_udp(format!("link {:?} to {:?}", link.name, link.peer), udp),
            (None, Some(kiss)) => Arc::new(kiss::KissModem::open(self, kiss::Route::new(kiss)?, Default::default())),
            _ => bail!("link {:?} must have exactly one of udp and kiss", link.name),
        })
    }

    fn open_net(&mut self, net: &NetConfig) -> Result<Arc<dyn Modem>> {
        Ok(match (&net.udp, net.resolve_kiss(), net.resolve_ardop()) {
            (Some(udp), None, None) => self.open_udp(format!("net {:?}", net.name), udp),
            (None, Some(kiss), None) => {
                let commands = kiss::Commands {
                    sets_immediate_access: net.resolve_properties()?.carrier_sense,
                    has_query: matches!(net.profile, Some(ModemProfile::DireWolf300 | ModemProfile::DireWolf1200)),
                };
                let modem = kiss::KissModem::open(self, kiss::Route::for_net(&kiss)?, commands);
                match net.resolve_mercury()? {
                    Some((address, arguments)) => {
                        Arc::new(mercury::MercuryModem::open(self, modem, address, arguments))
                    }
                    None => Arc::new(modem),
                }
            }
            (None, None, Some((address, mode))) => Arc::new(ardop::open_modem(self, address, mode)),
            _ => bail!("net {:?} must have exactly one of udp, kiss and ardop", net.name),
        })
    }

    fn open_udp(&mut self, owner: String, config: &UdpConfig) -> Arc<UdpLink> {
        let socket = self.sockets.get_or_open(config.bind.to_string(), || SharedSocket::new(config.bind));
        let key = format!("{owner} {config:?}");
        self.udp_links.get_or_open(key, || UdpLink::new(socket, config, &self.runtime, &self.clock))
    }

    /// Keeps a socket open that no link uses yet.
    pub fn open_socket(&mut self, bind: std::net::SocketAddr) -> Arc<SharedSocket> {
        self.sockets.get_or_open(bind.to_string(), || SharedSocket::new(bind))
    }

    /// `name` is shown in the status. `protocol` has all that the connection depends on.
    fn open_device(&mut self, name: String, protocol: impl device::Protocol) -> Arc<Device> {
        let key = format!("{protocol:?}");
        self.devices.get_or_open(key, || DeviceTask::spawn(&self.runtime, name, protocol, self.received_frames.clone()))
    }
}
