//! The `udp` field of a link or a net.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::problems::Problems;

const KEEP_ALIVE_RANGE_S: std::ops::RangeInclusive<f64> = 5.0..=86_400.0;

/// Links with the same `bind` share a socket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UdpConfig {
    pub bind: SocketAddr,
    /// Where to send until the peer is heard from another address. `None` waits for the peer.
    pub remote: Option<RemoteAddress>,
    /// The longest silence, for a server whose NAT forgets an idle mapping.
    pub keep_alive_s: Option<f64>,
}

impl UdpConfig {
    pub fn new(bind: SocketAddr, remote: SocketAddr) -> Self {
        Self { bind, remote: Some(RemoteAddress::Ip(remote)), keep_alive_s: None }
    }

    /// `others` are the adapters of the earlier links and nets.
    pub(super) fn check_values<'a>(&self, mut others: impl Iterator<Item = &'a Self>, problems: &mut Problems) {
        if let Some(interval_s) = self.keep_alive_s {
            let rule = format_args!("between {} and {}", KEEP_ALIVE_RANGE_S.start(), KEEP_ALIVE_RANGE_S.end());
            problems.check_value(KEEP_ALIVE_RANGE_S.contains(&interval_s), "udp.keep_alive_s", interval_s, rule);
        }
        let Some(remote) = &self.remote else {
            return problems.check_value(
                self.bind.port() != 0,
                "udp.bind",
                self.bind,
                "a specific port without udp.remote",
            );
        };
        let mut check_remote =
            |is_valid, rule| problems.check_value(is_valid, "udp.remote", format_args!("{remote}"), rule);
        let ip_address = remote.get_ip_address();
        check_remote(
            remote.get_port() != 0 && ip_address.is_none_or(|address| !address.ip().is_unspecified()),
            "a specific address and port",
        );
        check_remote(
            ip_address.is_none_or(|address| address.is_ipv4() == self.bind.is_ipv4()),
            "of the same IP version as udp.bind",
        );
        check_remote(
            others.all(|other| (other.bind, &other.remote) != (self.bind, &self.remote)),
            "unique among the links with the same udp.bind",
        );
    }
}

/// `IP:PORT` or `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum RemoteAddress {
    Ip(SocketAddr),
    Host(String, u16),
}

impl RemoteAddress {
    pub fn get_ip_address(&self) -> Option<SocketAddr> {
        match self {
            Self::Ip(address) => Some(*address),
            Self::Host(..) => None,
        }
    }

    pub fn get_port(&self) -> u16 {
        match self {
            Self::Ip(address) => address.port(),
            Self::Host(_, port) => *port,
        }
    }
}

impl fmt::Display for RemoteAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Host(host, port) => write!(formatter, "{host}:{port}"),
        }
    }
}

impl FromStr for RemoteAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_host = || {
            let (host, port) = text.trim().rsplit_once(':')?;
            // This also rejects a mistyped IPv4 address, whose last label is a number.
            rustls::pki_types::DnsName::try_from(host).ok()?;
            Some(Self::Host(host.to_owned(), port.parse().ok()?))
        };
        let address = text.trim().parse().ok().map(Self::Ip).or_else(parse_host);
        address.ok_or_else(|| format!("address {text:?} is not IP:PORT, [IPV6]:PORT or HOST:PORT"))
    }
}

impl TryFrom<String> for RemoteAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<RemoteAddress> for String {
    fn from(address: RemoteAddress) -> Self {
        address.to_string()
    }
}
