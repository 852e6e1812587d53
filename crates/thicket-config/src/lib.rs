//! The settings of links, modems and nets. A server's configuration and a scenario both contain them.

mod dial;
mod hours;
mod link;
mod mailbox;
mod net;
mod rate;
mod text;
mod udp;

pub use dial::{BATCH_RANGE_S, CHECK_INTERVAL_RANGE_S, DialConfig, DialDriver};
pub use hours::{Hours, SECONDS_PER_DAY};
pub use link::*;
pub use mailbox::*;
pub use net::{AX25_ADDRESS_BYTES, AX25_HEADER_BYTES, ArdopConfig, ModemProfile, NetConfig, NetProperties};
pub use rate::MIN_BPS;
pub use text::{convert_digit, decode_text};
pub use udp::{NAT_KEEP_ALIVE_S, RemoteAddress, UdpConfig};

/// For `skip_serializing_if`.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
