//! The `udp` field of a link or a net.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Many NATs forget a UDP mapping after 30 s.
pub const NAT_KEEP_ALIVE_S: f64 = 25.0;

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
            rustls_pki_types::DnsName::try_from(host).ok()?;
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
