//! The `[[links]]` and `[[modems]]` sections. Names, units and defaults are those of scenario files.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thicket_core::{Budget, Key, OnDemand, ServerId};

use super::rate::deserialize_bps;
use super::{
    DialConfig, DirectIpConfig, Hours, MailboxConfig, SBD_DOWNLINK_MTU_BYTES, SBD_UPLINK_MTU_BYTES, SbdConfig,
    UdpConfig, is_default,
};

pub const DEFAULT_FRAME_OVERHEAD_BYTES: u32 = 28;
pub const DEFAULT_MTU_BYTES: u32 = 240;
/// The number of frames in flight limits a fast link, so its frames are as long as fits the least MTU of IPv6, 1,280 bytes.
const BROADBAND_MTU_BYTES: u32 = 1232;
const MIN_BROADBAND_BPS: u32 = 64_000;

/// At most `bytes` wire bytes are offered in any interval of `window_s`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BudgetConfig {
    pub bytes: u64,
    pub window_s: f64,
}

impl From<BudgetConfig> for Budget {
    fn from(budget: BudgetConfig) -> Self {
        Self { bytes: budget.bytes, window: Duration::try_from_secs_f64(budget.window_s).unwrap_or_default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HalfDuplexConfig {
    /// The cost of each change of direction.
    pub turnaround_ms: u32,
}

/// A transmitter that several links share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModemConfig {
    pub name: String,
    #[serde(deserialize_with = "deserialize_bps")]
    pub bps: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub budget: Option<BudgetConfig>,
}

impl ModemConfig {
    pub fn to_core_config(&self) -> thicket_core::ModemConfig {
        thicket_core::ModemConfig {
            name: self.name.as_str().into(),
            bps: self.bps.into(),
            budget: self.budget.map(Budget::from),
        }
    }
}

/// A KISS TNC at `tcp` or `serial`. Links with the same value share one connection.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KissConfig {
    pub tcp: Option<SocketAddr>,
    pub serial: Option<PathBuf>,
    pub baud: Option<u32>,
    /// The radio port of a multi-port TNC, 0 to 15.
    pub port: u8,
    /// With `peer_station`, selects a 2-byte address header, for a channel with more than two stations.
    pub station: Option<u8>,
    pub peer_station: Option<u8>,
    /// With `peer_callsign`, selects a 16-byte AX.25 header, for a TNC that accepts only AX.25. A net
    /// has no `peer_callsign`.
    pub callsign: Option<String>,
    pub peer_callsign: Option<String>,
    /// Mercury's control port on the host of `tcp`, for a net with `faster_profiles`.
    pub control_port: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkConfig {
    pub name: String,
    /// The roster name of the server at the other end.
    pub peer: String,
    #[serde(deserialize_with = "deserialize_bps")]
    pub bps: u32,
    pub latency_ms: u32,
    #[serde(default)]
    pub jitter: f64,
    #[serde(default = "get_constant::<DEFAULT_FRAME_OVERHEAD_BYTES>")]
    pub frame_overhead_bytes: u32,
    /// See [`Self::get_mtu_bytes`].
    pub mtu_bytes: Option<u32>,
    #[serde(default = "get_constant::<1>")]
    pub block_bytes: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub preamble_ms: u32,
    /// The name of an entry of `modems`.
    pub modem: Option<String>,
    pub budget: Option<BudgetConfig>,
    pub half_duplex: Option<HalfDuplexConfig>,
    /// The times of day, in UTC, at which nothing is transmitted.
    pub quiet_hours: Option<Hours>,
    /// See [`Self::get_mailbox`].
    pub mailbox: Option<MailboxConfig>,
    pub udp: Option<UdpConfig>,
    pub kiss: Option<KissConfig>,
    pub sbd: Option<SbdConfig>,
    pub direct_ip: Option<DirectIpConfig>,
    pub dial: Option<Box<DialConfig>>,
}

impl LinkConfig {
    /// Returns a link with every default. The caller then sets its adapter, such as `udp`.
    pub fn new(name: impl Into<String>, peer: impl Into<String>, bps: u32, latency_ms: u32) -> Self {
        Self {
            name: name.into(),
            peer: peer.into(),
            bps,
            latency_ms,
            jitter: 0.0,
            frame_overhead_bytes: DEFAULT_FRAME_OVERHEAD_BYTES,
            mtu_bytes: None,
            block_bytes: 1,
            preamble_ms: 0,
            modem: None,
            budget: None,
            half_duplex: None,
            quiet_hours: None,
            mailbox: None,
            udp: None,
            kiss: None,
            sbd: None,
            direct_ip: None,
            dial: None,
        }
    }

    /// Returns whether the link may share its frequency with voice.
    pub fn is_radio(&self) -> bool {
        self.kiss.is_some() || self.dial.is_some() || self.half_duplex.is_some()
    }

    /// Returns whether the link is a UDP path whose rate no HF or narrowband modem has.
    pub fn is_broadband(&self) -> bool {
        self.udp.is_some() && self.bps >= MIN_BROADBAND_BPS
    }

    pub fn get_mtu_bytes(&self) -> u32 {
        match (&self.sbd, &self.direct_ip) {
            (Some(_), _) => self.mtu_bytes.unwrap_or(u32::MAX).min(SBD_UPLINK_MTU_BYTES),
            (_, Some(_)) => self.mtu_bytes.unwrap_or(u32::MAX).min(SBD_DOWNLINK_MTU_BYTES),
            _ => self.mtu_bytes.unwrap_or(if self.is_broadband() { BROADBAND_MTU_BYTES } else { DEFAULT_MTU_BYTES }),
        }
    }

    pub fn get_serial_path_mut(&mut self) -> Option<&mut PathBuf> {
        let path = self.kiss.as_mut().map(|kiss| &mut kiss.serial).or(self.sbd.as_mut().map(|sbd| &mut sbd.serial));
        path.or(self.dial.as_mut().map(|dial| &mut dial.serial))?.as_mut()
    }

    /// Returns the settings of a link on which each datagram is billed, as on every link with `sbd` or `direct_ip`.
    pub fn get_mailbox(&self) -> Option<MailboxConfig> {
        self.mailbox.or((self.sbd.is_some() || self.direct_ip.is_some()).then(MailboxConfig::default))
    }

    /// `modems` are those of the link's server.
    pub fn to_core_config(
        &self,
        peer: ServerId,
        peer_public_key: Key,
        modems: &[ModemConfig],
    ) -> thicket_core::LinkConfig {
        thicket_core::LinkConfig {
            name: self.name.as_str().into(),
            peer,
            peer_public_key,
            keep_alive: self.udp.as_ref().and_then(|udp| Duration::try_from_secs_f64(udp.keep_alive_s?).ok()),
            bps: self.bps.into(),
            latency: Duration::from_millis(self.latency_ms.into())
                + self.dial.as_deref().map(DialConfig::get_typical_delay).unwrap_or_default(),
            jitter: self.jitter,
            frame_overhead_bytes: self.frame_overhead_bytes as usize,
            mtu_bytes: self.get_mtu_bytes() as usize,
            block_bytes: self.block_bytes as usize,
            preamble: Duration::from_millis(self.preamble_ms.into()),
            turnaround: self.half_duplex.map(|half_duplex| Duration::from_millis(half_duplex.turnaround_ms.into())),
            budget: self.budget.map(Budget::from),
            modem: modems.iter().position(|modem| Some(&modem.name) == self.modem.as_ref()),
            on_demand: self
                .get_mailbox()
                .map(|mailbox| OnDemand { idle_timeout: Duration::from_secs(mailbox.check_in_s.into()) })
                .or(self.dial.as_ref().map(|dial| OnDemand { idle_timeout: dial.get_check_interval() })),
            mailbox: self.get_mailbox().map(MailboxConfig::to_core_config),
        }
    }
}

fn get_constant<const VALUE: u32>() -> u32 {
    VALUE
}
