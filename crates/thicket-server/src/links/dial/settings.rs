//! Checks the `dial` settings of links.

use anyhow::{Result, ensure};

use crate::config::{BATCH_RANGE_S, CHECK_INTERVAL_RANGE_S, DialConfig, DialDriver, LinkConfig};
use crate::links::stream::Endpoint;

const DEFAULT_BAUD: u32 = 9600;
/// V.250 guarantees a command line of 40 characters after `AT`.
const MAX_NUMBER_LENGTH: usize = 39;
/// VARA takes 3 to 7 characters and an SSID, and Mercury up to 14 in all.
const CALLSIGN_LENGTHS: std::ops::RangeInclusive<usize> = 3..=14;

/// What the links of one modem have in common.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Settings {
    pub(super) driver: DialDriver,
    pub(super) endpoint: Endpoint,
    pub(super) address: String,
    pub(super) setup: Vec<String>,
}

impl Settings {
    pub fn new(config: &DialConfig) -> Result<Self> {
        let DialConfig { driver, address, peer_address, setup, .. } = config;
        let mut endpoint =
            Endpoint::new(config.get_tcp_address(), config.serial.as_deref(), config.baud, DEFAULT_BAUD)?;
        match (driver, &mut endpoint) {
            (DialDriver::Vara, Endpoint::Tcp(tcp)) => {
                ensure!(
                    (1..u16::MAX).contains(&tcp.port()),
                    "tcp is {tcp}, but must have a command port from 1 to 65534"
                )
            }
            (DialDriver::Vara, Endpoint::Serial { .. }) => {
                anyhow::bail!("serial is set, but the driver vara needs tcp")
            }
            (DialDriver::At, Endpoint::Serial { has_flow_control, .. }) => *has_flow_control = true,
            (DialDriver::At, Endpoint::Tcp(_)) => {}
        }
        check_address(*driver, "address", address)?;
        check_address(*driver, "peer_address", peer_address)?;
        ensure!(!address.eq_ignore_ascii_case(peer_address), "address and peer_address are both {address:?}");
        for command in setup {
            let is_line = !command.trim().is_empty() && command.chars().all(|character| matches!(character, ' '..='~'));
            ensure!(is_line, "setup has {command:?}, but each entry must be one line of printable ASCII");
            let has_prefix = *driver == DialDriver::Vara || command.to_ascii_uppercase().starts_with("AT");
            ensure!(has_prefix, "setup has {command:?}, but each entry must start with AT");
        }
        let ranges = [
            ("batch_s", config.batch_s, BATCH_RANGE_S),
            ("check_interval_s", config.check_interval_s, CHECK_INTERVAL_RANGE_S),
        ];
        for (field, value, range) in ranges {
            let value = value.unwrap_or(*range.start());
            ensure!(
                range.contains(&value),
                "{field} is {value}, but must be from {} to {}",
                range.start(),
                range.end()
            );
        }
        Ok(Self { driver: *driver, endpoint, address: address.to_ascii_uppercase(), setup: setup.clone() })
    }

    /// Checks that `link` can take turns with `other`, if both are on one modem.
    pub fn check_shared_modem(link: &LinkConfig, other: &LinkConfig) -> Result<()> {
        let dials = link.dial.as_ref().zip(other.dial.as_ref()).filter(|(dial, other)| dial.has_same_device(other));
        let Some((dial, other_dial)) = dials else { return Ok(()) };
        let (Ok(settings), Ok(other_settings)) = (Self::new(dial), Self::new(other_dial)) else { return Ok(()) };
        ensure!(settings == other_settings, "both use one modem, so driver, baud, address and setup must be equal");
        ensure!(link.quiet_hours == other.quiet_hours, "both use one modem, so quiet_hours must be equal");
        let is_distinct = link.peer != other.peer && !dial.peer_address.eq_ignore_ascii_case(&other_dial.peer_address);
        ensure!(is_distinct, "both use one modem, so peer and peer_address must differ");
        Ok(())
    }
}

fn check_address(driver: DialDriver, field: &str, address: &str) -> Result<()> {
    let (lengths, punctuation) = match driver {
        DialDriver::Vara => (CALLSIGN_LENGTHS, "-"),
        DialDriver::At => (1..=MAX_NUMBER_LENGTH, "-+*#!@"),
    };
    let is_allowed = |character: char| character.is_ascii_alphanumeric() || punctuation.contains(character);
    ensure!(
        lengths.contains(&address.len()) && address.chars().all(is_allowed),
        "{field} is {address:?}, but must have {} to {} letters, digits or characters of {punctuation:?}",
        lengths.start(),
        lengths.end()
    );
    Ok(())
}
