//! Links and nets through a KISS TNC, over TCP or a serial port.

mod connection;
mod framing;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod monitoring;
mod route;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use connection::{SILENCE_TIMEOUT, Tnc};
use framing::{encode_frame, encode_immediate_access, encode_query};
pub(crate) use route::Route;

use super::device::{Device, OutgoingFrame};
use super::{AdapterStatus, Adapters, Modem, ReceivedFrame};

/// The commands that a TNC may be sent. Mercury would transmit them as data, and the query's command changes the mode of other TNCs.
#[derive(Clone, Copy, Default)]
pub(super) struct Commands {
    /// For a net with carrier sense.
    pub sets_immediate_access: bool,
    /// For Dire Wolf.
    pub has_query: bool,
}

pub(super) struct KissModem {
    device: Arc<Device>,
    route: Route,
    settings: Vec<u8>,
}

impl KissModem {
    pub fn open(adapters: &mut Adapters, route: Route, commands: Commands) -> Self {
        let tnc = Tnc { endpoint: route.endpoint.clone(), silence_timeout: SILENCE_TIMEOUT };
        let device = adapters.open_device(format!("kiss {}", route.endpoint), tnc);
        let access = commands.sets_immediate_access.then(|| encode_immediate_access(route.port));
        let settings = access.into_iter().chain(commands.has_query.then(encode_query)).flatten().collect();
        Self { device, route, settings }
    }
}

impl Modem for KissModem {
    fn offer_datagram(&self, _: thicket_core::Instant, datagram: &[u8]) {
        let data = encode_frame(&self.route.build_frame(datagram));
        self.device.offer_frame(OutgoingFrame { data, settings: self.settings.clone() });
    }

    fn get_status(&self) -> AdapterStatus {
        self.device.get_status()
    }

    fn count_disconnections(&self) -> u64 {
        self.device.count_disconnections()
    }

    fn extract_datagram<'a>(&self, frame: &'a ReceivedFrame) -> Option<&'a [u8]> {
        self.route.extract_datagram(frame.port, &frame.data).filter(|_| self.device.has_received(frame))
    }
}
