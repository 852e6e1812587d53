//! The `[[nets]]` section: radio frequencies that several stations share.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use thicket_core::{Budget, NetMode, NetModes, Station};

use super::rate::deserialize_optional_bps;
use super::{BudgetConfig, DEFAULT_FRAME_OVERHEAD_BYTES, DEFAULT_MTU_BYTES, Hours, KissConfig, UdpConfig};

pub const AX25_ADDRESS_BYTES: usize = 7;
pub const AX25_HEADER_BYTES: usize = 2 * AX25_ADDRESS_BYTES + 2;
const MERCURY_CONTROL_PORT: u16 = 8300;

/// A software modem and its mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModemProfile {
    #[serde(rename = "direwolf-300")]
    DireWolf300,
    #[serde(rename = "direwolf-1200")]
    DireWolf1200,
    #[serde(rename = "mercury-datac1")]
    MercuryDatac1,
    #[serde(rename = "mercury-datac3")]
    MercuryDatac3,
    #[serde(rename = "ardop-500")]
    Ardop500,
    #[serde(rename = "ardop-2000")]
    Ardop2000,
}

/// The command port of an ARDOP modem. Its data port is the next one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArdopConfig {
    pub tcp: SocketAddr,
}

/// What a net's modems do. The fields are those of [`NetConfig`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetProperties {
    pub bps: u32,
    pub latency_ms: u32,
    pub jitter: f64,
    pub frame_overhead_bytes: u32,
    pub mtu_bytes: u32,
    pub block_bytes: u32,
    pub preamble_ms: u32,
    pub carrier_sense: bool,
}

impl ModemProfile {
    /// The figures were measured with the modem's default settings; `journal/modem-profiles.md` has the method.
    pub fn get_properties(self) -> NetProperties {
        // Bit stuffing takes 1.6% of the line rate, and each frame has a checksum and two flags. Dire Wolf joins only
        // the frames that it has when it keys the radio, so each one also pays for 400 ms of delay and tail.
        let build_direwolf = |baud: u32, mtu_bytes| NetProperties {
            bps: baud * 61 / 62,
            latency_ms: 30,
            jitter: 0.9,
            frame_overhead_bytes: 4 + baud * 400 / 8000,
            mtu_bytes,
            block_bytes: 1,
            preamble_ms: 0,
            carrier_sense: true,
        };
        // Mercury keys the radio for each frame and pads it to a fixed size, so the rate includes the preamble.
        let build_mercury = |block_bytes: u32, frame_interval_ms: u32| NetProperties {
            bps: block_bytes * 8000 / frame_interval_ms,
            latency_ms: 150,
            jitter: 0.9,
            frame_overhead_bytes: 3,
            mtu_bytes: block_bytes - 3,
            block_bytes,
            preamble_ms: 0,
            carrier_sense: false,
        };
        // ARDOP does too, and its frames state their length.
        let build_ardop = |block_bytes: u32, frame_interval_ms: u32| NetProperties {
            latency_ms: 200,
            frame_overhead_bytes: 0,
            mtu_bytes: block_bytes,
            ..build_mercury(block_bytes, frame_interval_ms)
        };
        match self {
            Self::Ardop500 => build_ardop(128, 4900),
            Self::Ardop2000 => build_ardop(512, 4900),
            Self::DireWolf300 => build_direwolf(300, 128),
            Self::DireWolf1200 => build_direwolf(1200, 240),
            Self::MercuryDatac1 => build_mercury(510, 4840),
            Self::MercuryDatac3 => build_mercury(126, 3840),
        }
    }

    /// Returns the argument of `FECMODE`, or `None` for a KISS modem.
    pub fn get_ardop_mode(self) -> Option<&'static str> {
        match self {
            Self::Ardop500 => Some("4PSK.500.100"),
            Self::Ardop2000 => Some("4PSK.2000.100"),
            _ => None,
        }
    }

    /// Returns the argument of Mercury's `MODE` command, or `None` for another modem.
    pub fn get_mercury_mode(self) -> Option<u8> {
        match self {
            Self::MercuryDatac1 => Some(0),
            Self::MercuryDatac3 => Some(1),
            _ => None,
        }
    }

    /// Returns the address at which the modem accepts connections by default, on this machine.
    fn get_default_address(self) -> SocketAddr {
        let port = match self {
            Self::DireWolf300 | Self::DireWolf1200 => 8001,
            Self::MercuryDatac1 | Self::MercuryDatac3 => 8100,
            Self::Ardop500 | Self::Ardop2000 => 8515,
        };
        (Ipv4Addr::LOCALHOST, port).into()
    }
}

/// A field that is `None` has the value of `profile`, or else the default of a link.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetConfig {
    pub name: String,
    /// The roster names of the stations that founded the net. Every station must list the same ones, in any order.
    pub stations: Vec<String>,
    /// The stations that were added since, in that order. Another station may know of fewer or more of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_stations: Vec<String>,
    pub profile: Option<ModemProfile>,
    /// Further modes of the modem of `profile`, by ascending rate. The net uses them while all its stations receive them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub faster_profiles: Vec<ModemProfile>,
    #[serde(default, deserialize_with = "deserialize_optional_bps")]
    pub bps: Option<u32>,
    pub latency_ms: Option<u32>,
    pub jitter: Option<f64>,
    pub frame_overhead_bytes: Option<u32>,
    pub mtu_bytes: Option<u32>,
    pub block_bytes: Option<u32>,
    pub preamble_ms: Option<u32>,
    /// Whether the modem waits for a clear channel, and takes the KISS commands for persistence and slot time.
    pub carrier_sense: Option<bool>,
    pub budget: Option<BudgetConfig>,
    /// The times of day, in UTC, at which nothing is transmitted.
    pub quiet_hours: Option<Hours>,
    /// Frames are sent to `remote`, and those of all other stations arrive from it.
    pub udp: Option<UdpConfig>,
    pub kiss: Option<KissConfig>,
    pub ardop: Option<ArdopConfig>,
}

impl NetConfig {
    pub fn list_stations(&self) -> impl Iterator<Item = &String> + Clone {
        self.stations.iter().chain(&self.later_stations)
    }

    /// Fails if there is no `profile` and a field without a default is missing.
    pub fn resolve_properties(&self) -> Result<NetProperties> {
        let profile = self.profile.map(ModemProfile::get_properties);
        let has_callsign = self.kiss.as_ref().is_some_and(|kiss| kiss.callsign.is_some());
        let header_bytes = if has_callsign { AX25_HEADER_BYTES as u32 } else { 0 };
        let block_bytes = self.block_bytes.or(profile.map(|profile| profile.block_bytes)).unwrap_or(1);
        let get_profile_mtu = |profile: NetProperties| profile.mtu_bytes - header_bytes * u32::from(block_bytes > 1);
        Ok(NetProperties {
            bps: self.bps.or(profile.map(|profile| profile.bps)).context("set profile or bps")?,
            latency_ms: (self.latency_ms.or(profile.map(|profile| profile.latency_ms)))
                .context("set profile or latency_ms")?,
            jitter: self.jitter.or(profile.map(|profile| profile.jitter)).unwrap_or(0.0),
            frame_overhead_bytes: (self.frame_overhead_bytes)
                .or(profile.map(|profile| profile.frame_overhead_bytes + header_bytes))
                .unwrap_or(DEFAULT_FRAME_OVERHEAD_BYTES),
            mtu_bytes: self.mtu_bytes.or(profile.map(get_profile_mtu)).unwrap_or(DEFAULT_MTU_BYTES),
            block_bytes,
            preamble_ms: self.preamble_ms.or(profile.map(|profile| profile.preamble_ms)).unwrap_or(0),
            // Packet TNCs sense carriers. Modems with frames of a fixed size generally do not.
            carrier_sense: (self.carrier_sense.or(profile.map(|profile| profile.carrier_sense)))
                .unwrap_or(block_bytes == 1),
        })
    }

    /// Returns `kiss`, with the default address of `profile` unless the net names an address or a serial port.
    pub fn resolve_kiss(&self) -> Option<KissConfig> {
        let profile = self.profile.filter(|profile| self.udp.is_none() && profile.get_ardop_mode().is_none());
        let default_address = profile.map(ModemProfile::get_default_address);
        let mut kiss = self.kiss.clone().or(default_address.map(|_| KissConfig::default()))?;
        kiss.tcp = kiss.tcp.or(default_address.filter(|_| kiss.serial.is_none()));
        Some(kiss)
    }

    /// Returns the modem's command address and mode, if the profile is ARDOP's and the net has no `udp`.
    pub fn resolve_ardop(&self) -> Option<(SocketAddr, &'static str)> {
        let profile = self.profile.filter(|_| self.udp.is_none())?;
        Some((self.ardop.map_or(profile.get_default_address(), |ardop| ardop.tcp), profile.get_ardop_mode()?))
    }

    /// Returns the address of Mercury's control port and the argument of `MODE` for each mode, if the net has `faster_profiles`
    /// and no `udp`. Fails unless all profiles are Mercury's.
    pub fn resolve_mercury(&self) -> Result<Option<(SocketAddr, Vec<u8>)>> {
        if self.faster_profiles.is_empty() {
            return Ok(None);
        }
        let profiles = std::iter::once(self.profile).chain(self.faster_profiles.iter().copied().map(Some));
        let arguments = profiles.map(|profile| profile?.get_mercury_mode()).collect::<Option<_>>();
        let arguments =
            arguments.context("faster_profiles is set, so profile and each of its entries must be Mercury's")?;
        let Some(kiss) = self.resolve_kiss() else { return Ok(None) };
        let address = kiss.tcp.context("faster_profiles is set, so the modem needs kiss.tcp instead of kiss.serial")?;
        let port = kiss.control_port.unwrap_or(MERCURY_CONTROL_PORT);
        ensure!(
            port != 0 && port != address.port(),
            "kiss.control_port is {port}, but must differ from 0 and from the port of kiss.tcp"
        );
        Ok(Some((SocketAddr::new(address.ip(), port), arguments)))
    }

    /// A server can change the mode only through Mercury's control port, so a net over `udp` has the base mode alone.
    fn resolve_modes(&self) -> Result<NetModes> {
        let resolve_mode = |&profile: &ModemProfile| {
            let net = Self { profile: Some(profile), kiss: self.kiss.clone(), ..Self::default() };
            let NetProperties { bps, mtu_bytes, block_bytes, preamble_ms, .. } = net.resolve_properties()?;
            let preamble = Duration::from_millis(preamble_ms.into());
            Ok(NetMode { bps: bps.into(), mtu_bytes: mtu_bytes as usize, block_bytes: block_bytes as usize, preamble })
        };
        let profiles = if self.resolve_mercury()?.is_some() { &self.faster_profiles[..] } else { &[] };
        Ok(NetModes { faster: profiles.iter().map(resolve_mode).collect::<Result<_>>()?, has_detection: false })
    }

    /// `stations` are the founding ones. The caller appends the later ones.
    pub fn to_core_config(&self, mut stations: Vec<Station>) -> Result<thicket_core::NetConfig> {
        let properties = self.resolve_properties()?;
        stations.sort_by_key(|station| station.server);
        Ok(thicket_core::NetConfig {
            name: self.name.as_str().into(),
            stations,
            is_mobile: false,
            bps: properties.bps.into(),
            latency: Duration::from_millis(properties.latency_ms.into()),
            jitter: properties.jitter,
            frame_overhead_bytes: properties.frame_overhead_bytes as usize,
            mtu_bytes: properties.mtu_bytes as usize,
            block_bytes: properties.block_bytes as usize,
            preamble: Duration::from_millis(properties.preamble_ms.into()),
            has_carrier_sense: properties.carrier_sense,
            budget: self.budget.map(Budget::from),
            modes: self.resolve_modes()?,
        })
    }
}
