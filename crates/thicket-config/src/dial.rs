//! The `dial` settings of a link over a connected modem.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thicket_core::dialing::DialLink;
use thicket_core::{LinkId, ServerId};

const DEFAULT_BATCH_S: f64 = 20.0;
const DEFAULT_CHECK_INTERVAL_S: f64 = 4.0 * 3600.0;
pub const BATCH_RANGE_S: std::ops::RangeInclusive<f64> = 0.0..=86_400.0;
pub const CHECK_INTERVAL_RANGE_S: std::ops::RangeInclusive<f64> = 300.0..=604_800.0;
/// From the decision to dial until the first datagram has arrived.
const TYPICAL_SETUP_S: f64 = 15.0;
const DEFAULT_VARA_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 8300));

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DialDriver {
    /// The TCP interface of VARA and of Mercury.
    #[default]
    Vara,
    At,
}

/// A modem at `tcp` or `serial`. Links with the same value share it, and take turns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DialConfig {
    pub driver: DialDriver,
    /// With [`DialDriver::Vara`], the command port. The data port is the next one.
    pub tcp: Option<SocketAddr>,
    pub serial: Option<PathBuf>,
    pub baud: Option<u32>,
    /// The callsign or number at which this modem is called.
    pub address: String,
    /// `thicket provision` takes it from the other end.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub peer_address: String,
    /// Further commands that set the modem up.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub setup: Vec<String>,
    /// See [`DialLink::batch_delay`].
    pub batch_s: Option<f64>,
    /// See [`DialLink::check_interval`].
    pub check_interval_s: Option<f64>,
}

impl DialConfig {
    /// Returns `tcp`, or the driver's default if no device is named.
    pub fn get_tcp_address(&self) -> Option<SocketAddr> {
        self.tcp.or((self.driver == DialDriver::Vara && self.serial.is_none()).then_some(DEFAULT_VARA_ADDRESS))
    }

    pub fn has_same_device(&self, other: &Self) -> bool {
        (self.get_tcp_address(), &self.serial) == (other.get_tcp_address(), &other.serial)
    }

    fn get_batch_delay(&self) -> Duration {
        Duration::try_from_secs_f64(self.batch_s.unwrap_or(DEFAULT_BATCH_S)).unwrap_or_default()
    }

    pub(crate) fn get_check_interval(&self) -> Duration {
        Duration::try_from_secs_f64(self.check_interval_s.unwrap_or(DEFAULT_CHECK_INTERVAL_S)).unwrap_or_default()
    }

    /// Returns how long a normal message waits for its call on an idle frequency. The trees count that as latency.
    pub(crate) fn get_typical_delay(&self) -> Duration {
        self.get_batch_delay() + Duration::from_secs_f64(TYPICAL_SETUP_S)
    }

    pub fn to_dial_link(&self, link: LinkId, peer: ServerId, bps: u32) -> DialLink {
        let (batch_delay, check_interval) = (self.get_batch_delay(), self.get_check_interval());
        DialLink { link, peer, bps: bps.into(), batch_delay, check_interval }
    }
}
