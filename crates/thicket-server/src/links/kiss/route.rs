//! Which TNC, port and address header belong to a link or net.

use anyhow::{Context, Result, bail, ensure};

use thicket_config::{AX25_ADDRESS_BYTES, AX25_HEADER_BYTES};

use super::framing::DataFrame;
use crate::config::KissConfig;
use crate::links::stream::Endpoint;

const DEFAULT_BAUD: u32 = 9600;
// Flags in the last byte of an AX.25 address.
const AX25_COMMAND_BIT: u8 = 0x80;
const AX25_RESERVED_BITS: u8 = 0x60;
const AX25_LAST_ADDRESS_BIT: u8 = 0x01;
/// The control field of an unnumbered information frame, and the protocol identifier for no layer 3.
const AX25_UI_FIELDS: [u8; 2] = [0x03, 0xf0];
/// The customary destination of a frame for all stations.
const AX25_BROADCAST_CALLSIGN: &str = "QST";

#[derive(Clone, Debug)]
pub(crate) struct Route {
    pub(super) endpoint: Endpoint,
    pub(super) port: u8,
    outgoing_header: Vec<u8>,
    incoming_header: Vec<u8>,
    /// Whether frames are accepted from every source address.
    is_net: bool,
}

impl Route {
    pub fn new(config: &KissConfig) -> Result<Self> {
        let endpoint = Endpoint::new(config.tcp, config.serial.as_deref(), config.baud, DEFAULT_BAUD)?;
        ensure!(config.port < 16, "port is {}, but must be 0 to 15", config.port);
        let [outgoing_header, incoming_header] =
            match (config.station, config.peer_station, &config.callsign, &config.peer_callsign) {
                (None, None, None, None) => Default::default(),
                (Some(local), Some(peer), None, None) => [vec![peer, local], vec![local, peer]],
                (None, None, Some(local), Some(peer)) => {
                    [build_ax25_header(peer, local)?, build_ax25_header(local, peer)?]
                }
                _ => bail!("set both station and peer_station, or both callsign and peer_callsign, or none of them"),
            };
        let has_distinct_ends = outgoing_header.is_empty() || outgoing_header != incoming_header;
        ensure!(has_distinct_ends, "the station or callsign of this server equals that of the peer");
        Ok(Self { endpoint, port: config.port, outgoing_header, incoming_header, is_net: false })
    }

    pub fn for_net(config: &KissConfig) -> Result<Self> {
        let has_addresses = config.station.or(config.peer_station).is_some() || config.peer_callsign.is_some();
        ensure!(!has_addresses, "station, peer_station and peer_callsign apply only to a link");
        let header = config.callsign.as_ref().map(|callsign| build_ax25_header(AX25_BROADCAST_CALLSIGN, callsign));
        let header = header.transpose()?.unwrap_or_default();
        let route = Self::new(&KissConfig { callsign: None, ..config.clone() })?;
        Ok(Self { outgoing_header: header.clone(), incoming_header: header, is_net: true, ..route })
    }

    pub fn get_header_bytes(&self) -> usize {
        self.outgoing_header.len()
    }

    pub fn check_separate_port(&self, other: &Self) -> Result<()> {
        let is_shared = (&self.endpoint, self.port) == (&other.endpoint, other.port);
        ensure!(
            !is_shared,
            "both use port {} of {}, but a net needs a port of its own, unless it is one of several nets with mobile = true",
            self.port,
            self.endpoint
        );
        self.check_compatibility(other, false)
    }

    /// Checks that two links of one server can have `self` and `other`.
    pub fn check_compatibility(&self, other: &Self, shares_modem: bool) -> Result<()> {
        if self.endpoint != other.endpoint {
            let device = self.endpoint.to_string();
            ensure!(device != other.endpoint.to_string(), "both use {device}, with different values of baud");
        } else if self.port == other.port {
            ensure!(
                self.get_header_bytes() == other.get_header_bytes() && self.incoming_header != other.incoming_header,
                "links on one TNC port must all differ in peer_station or all differ in peer_callsign"
            );
            ensure!(shares_modem, "links on one TNC port share its airtime, so they must have the same modem");
        }
        Ok(())
    }

    pub(super) fn build_frame(&self, datagram: &[u8]) -> DataFrame {
        DataFrame { port: self.port, data: [&self.outgoing_header, datagram].concat() }
    }

    /// Returns `None` if the frame on `port` is not from this link's peer to this server, or not for this net.
    pub(super) fn extract_datagram<'a>(&self, port: u8, data: &'a [u8]) -> Option<&'a [u8]> {
        let (header, datagram) = data.split_at_checked(self.incoming_header.len())?;
        let is_match = header.iter().zip(&self.incoming_header).enumerate().all(|(index, (actual, expected))| {
            // AX.25 implementations differ in the command and reserved bits.
            let has_flags = header.len() == AX25_HEADER_BYTES && index % AX25_ADDRESS_BYTES == AX25_ADDRESS_BYTES - 1;
            let ignored_bits = if has_flags { AX25_COMMAND_BIT | AX25_RESERVED_BITS } else { 0 };
            (actual ^ expected) & !ignored_bits == 0 || (self.is_net && index / AX25_ADDRESS_BYTES == 1)
        });
        (is_match && port == self.port).then_some(datagram)
    }
}

fn build_ax25_header(destination: &str, source: &str) -> Result<Vec<u8>> {
    let destination = encode_callsign(destination, AX25_COMMAND_BIT)?;
    Ok([destination, encode_callsign(source, AX25_LAST_ADDRESS_BIT)?, AX25_UI_FIELDS.to_vec()].concat())
}

fn encode_callsign(callsign: &str, flags: u8) -> Result<Vec<u8>> {
    let (name, ssid) = callsign.split_once('-').unwrap_or((callsign, "0"));
    let is_name_valid = (1..=6).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let ssid = ssid.parse::<u8>().ok().filter(|&ssid| ssid < 16 && is_name_valid).with_context(|| {
        format!("callsign {callsign:?} must be 1 to 6 letters or digits, optionally followed by -0 to -15")
    })?;
    let padded_name = format!("{:6}", name.to_ascii_uppercase());
    Ok(padded_name.bytes().map(|byte| byte << 1).chain([AX25_RESERVED_BITS | ssid << 1 | flags]).collect())
}
