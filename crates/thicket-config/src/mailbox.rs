//! The `mailbox`, `sbd` and `direct_ip` fields of a link over Iridium Short Burst Data, and what its adapters and its model share.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
pub use thicket_core::MailboxReport;
use thicket_core::{Billing, Mailbox};

use super::RemoteAddress;

/// The longest mobile-originated and mobile-terminated messages of the 9602 and the 9603.
pub const SBD_UPLINK_MTU_BYTES: u32 = 340;
pub const SBD_DOWNLINK_MTU_BYTES: u32 = 270;
/// With these, a transfer takes 7 to 35 s. Providers state 5 to 20 s.
pub const SBD_BPS: u32 = 200;
pub const SBD_LATENCY_MS: u32 = 12_000;
pub const SBD_JITTER: f64 = 0.5;
const IMEI_DIGIT_COUNT: usize = 15;

/// Returns the pause after `failure_count` failed transfers in a row. Iridium asks for a longer one after every second attempt.
pub fn get_sbd_retry_delay(failure_count: u32) -> Duration {
    Duration::from_secs(match failure_count {
        0..=2 => 3,
        3..=4 => 15,
        5..=6 => 60,
        _ => 300,
    })
}

/// Returns how long the hub waits for a transfer after its ring alert `ring_index`. The gateway itself rings only twice.
pub fn get_sbd_ring_delay(ring_index: u32) -> Duration {
    Duration::from_secs((60 << ring_index.saturating_sub(1).min(4)).min(600))
}

/// The same at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MailboxConfig {
    /// How long a normal message waits for others.
    pub batch_s: u32,
    /// The longest silence of an idle link.
    pub check_in_s: u32,
    /// The plan bills each message and mailbox check with at least `minimum_bytes`, in multiples of `increment_bytes`.
    pub increment_bytes: u16,
    pub minimum_bytes: u16,
}

impl Default for MailboxConfig {
    fn default() -> Self {
        Self { batch_s: 900, check_in_s: 86_400, increment_bytes: 50, minimum_bytes: 0 }
    }
}

impl MailboxConfig {
    pub fn get_billing(self) -> Billing {
        Billing { increment_bytes: self.increment_bytes.into(), minimum_bytes: self.minimum_bytes.into() }
    }

    pub fn to_core_config(self) -> Mailbox {
        Mailbox { batch_delay: Duration::from_secs(self.batch_s.into()), billing: self.get_billing() }
    }
}

/// An SBD modem with an AT interface, at `serial` or `tcp`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SbdConfig {
    pub tcp: Option<SocketAddr>,
    pub serial: Option<PathBuf>,
    pub baud: Option<u32>,
    /// A modem with another one is not used.
    pub imei: Option<Imei>,
}

/// The hub's access to the peer's modem through the Iridium gateway. Links with the same `listen` share a socket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectIpConfig {
    pub imei: Imei,
    /// Takes the messages for the modem.
    pub gateway: RemoteAddress,
    /// Where the gateway delivers the modem's messages.
    pub listen: SocketAddr,
    /// The addresses from which it does so. DirectIP has no other authentication.
    pub sources: Vec<IpAddr>,
}

/// ASCII digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Imei(pub [u8; IMEI_DIGIT_COUNT]);

impl TryFrom<String> for Imei {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let digits = text.trim().as_bytes().try_into().ok().map(Self);
        digits
            .filter(|imei| imei.0.iter().all(u8::is_ascii_digit))
            .ok_or_else(|| format!("imei is {text:?}, but must be {IMEI_DIGIT_COUNT} digits"))
    }
}

impl fmt::Display for Imei {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(formatter)
    }
}

impl From<Imei> for String {
    fn from(imei: Imei) -> Self {
        imei.to_string()
    }
}
