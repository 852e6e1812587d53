//! Links that no federation file lists. A camp asks a hub for one with a datagram that only the two can authenticate.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use thicket_core::{Key, MIN_MTU_BYTES, ServerId, compute_shared_secret};

use crate::config::{
    BudgetConfig, DEFAULT_MTU_BYTES, LinkConfig, MIN_BPS, NAT_KEEP_ALIVE_S, RemoteAddress, UdpConfig,
    UnlistedLinksConfig,
};

/// A request is as long as the handshake datagram that it replaces, so the link's budget has paid for it.
pub(crate) const REQUEST_BYTES: usize = MIN_MTU_BYTES;
pub(super) const TAG_BYTES: usize = 16;
/// It lets a hub skip other datagrams without a key exchange.
const MAGIC: [u8; 6] = *b"\xd5link\x01";
/// Nobody has measured the path.
const JITTER: f64 = 0.9;
/// A budget of under 40 full frames is spent at a steady rate from empty, so the first handshake would wait for hours. One of less
/// than the second value therefore gets short frames, and the first is a little over 40 of those.
const MIN_BUDGET_BYTES: u64 = 12_000;
const MIN_BROADBAND_BUDGET_BYTES: u64 = 200_000;
const MAX_LATENCY_MS: u32 = 60_000;

/// Encoded as: [`MAGIC`], the camp's server ID (2 bytes), `version` (4), `bps` (4), `latency_ms` (4), the budget's bytes (8) and
/// seconds (4) or zeros, and a keyed hash of all that (16).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkRequest {
    /// The hub keeps the request with the highest one, so a replay changes nothing.
    pub version: u32,
    pub bps: u32,
    pub latency_ms: u32,
    /// Both ends keep to it. `window_s` is a whole number.
    pub budget: Option<BudgetConfig>,
}

/// The camp's end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct UnlistedLink {
    pub remote: RemoteAddress,
    pub request: LinkRequest,
}

pub(crate) fn format_link_name(camp: &str, hub: &str) -> String {
    format!("{camp}-{hub} (unlisted)")
}

impl UnlistedLink {
    pub fn build_link(&self, camp: &str, hub: &str) -> LinkConfig {
        let bind_ip = match self.remote.get_ip_address().map(|address| address.ip()) {
            Some(IpAddr::V6(_)) => IpAddr::from(Ipv6Addr::UNSPECIFIED),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let udp = UdpConfig {
            bind: SocketAddr::new(bind_ip, 0),
            remote: Some(self.remote.clone()),
            keep_alive_s: Some(NAT_KEEP_ALIVE_S),
        };
        self.request.build_link(format_link_name(camp, hub), hub, udp)
    }
}

pub(super) fn compute_tag(body: &[u8], private_key: &Key, public_key: &Key) -> Option<u128> {
    let key = blake3::derive_key("thicket 2027-01 link request", &compute_shared_secret(private_key, public_key)?);
    Some(u128::from_be_bytes(*blake3::keyed_hash(&key, body).as_bytes().first_chunk()?))
}

/// Returns the camp that `datagram` claims to be a request of.
pub(crate) fn read_request_sender(datagram: &[u8]) -> Option<ServerId> {
    let sender = datagram.strip_prefix(&MAGIC).filter(|_| datagram.len() == REQUEST_BYTES)?.first_chunk()?;
    Some(ServerId(u16::from_be_bytes(*sender)))
}

impl LinkRequest {
    pub(crate) fn check_values(&self) -> Result<()> {
        ensure!(self.bps >= MIN_BPS, "bps is {}, but must be at least {MIN_BPS}", self.bps);
        ensure!(
            self.latency_ms <= MAX_LATENCY_MS,
            "latency_ms is {}, but must be at most {MAX_LATENCY_MS}",
            self.latency_ms
        );
        let bytes = self.budget.map_or(MIN_BUDGET_BYTES, |budget| budget.bytes);
        ensure!(
            (MIN_BUDGET_BYTES..=i64::MAX as u64).contains(&bytes),
            "the budget is {bytes} bytes, but must be {MIN_BUDGET_BYTES} to {}",
            i64::MAX
        );
        Ok(())
    }

    fn build_link(&self, name: String, peer: &str, udp: UdpConfig) -> LinkConfig {
        LinkConfig {
            jitter: JITTER,
            mtu_bytes: self
                .budget
                .filter(|budget| budget.bytes < MIN_BROADBAND_BUDGET_BYTES)
                .map(|_| DEFAULT_MTU_BYTES),
            budget: self.budget,
            udp: Some(udp),
            ..LinkConfig::new(name, peer, self.bps, self.latency_ms)
        }
    }

    pub(crate) fn build_hub_link(&self, camp: &str, hub: &str, settings: &UnlistedLinksConfig) -> LinkConfig {
        let udp = UdpConfig { bind: settings.bind, remote: None, keep_alive_s: None };
        LinkConfig { modem: settings.modem.clone(), ..self.build_link(format_link_name(camp, hub), camp, udp) }
    }

    /// Returns `None` if `hub_public_key` is not a usable point.
    pub(crate) fn encode(&self, camp: ServerId, private_key: &Key, hub_public_key: &Key) -> Option<Vec<u8>> {
        let (budget_bytes, window_s) = self.budget.map_or((0, 0), |budget| (budget.bytes, budget.window_s as u32));
        let [version, bps, latency_ms, window_s] =
            [self.version, self.bps, self.latency_ms, window_s].map(u32::to_be_bytes);
        let body =
            [&MAGIC[..], &camp.0.to_be_bytes(), &version, &bps, &latency_ms, &budget_bytes.to_be_bytes(), &window_s]
                .concat();
        Some([&body[..], &compute_tag(&body, private_key, hub_public_key)?.to_be_bytes()].concat())
    }

    /// Returns `None` unless `datagram` is a valid request under the keys of the hub and of its [sender](read_request_sender).
    pub(crate) fn decode(datagram: &[u8], private_key: &Key, camp_public_key: &Key) -> Option<Self> {
        read_request_sender(datagram)?;
        let (body, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        // Comparing two words takes constant time.
        if compute_tag(body, private_key, camp_public_key)? != u128::from_be_bytes(*tag) {
            return None;
        }
        let read_word = |offset: usize| body[offset..].first_chunk().map(|bytes| u32::from_be_bytes(*bytes));
        let (bytes, window_s) = (u64::from_be_bytes(*body[20..].first_chunk()?), read_word(28)?.into());
        let budget = (bytes > 0).then_some(BudgetConfig { bytes, window_s });
        let request = Self { version: read_word(8)?, bps: read_word(12)?, latency_ms: read_word(16)?, budget };
        request.check_values().ok().map(|()| request)
    }
}
