//! The settings of links, modems and nets. A server's configuration and a scenario both contain them.

mod link;
mod net;
mod rate;
mod text;
mod udp;

pub use link::*;
pub use net::{AX25_ADDRESS_BYTES, AX25_HEADER_BYTES, ModemProfile, NetConfig, NetProperties};
pub use text::{convert_digit, decode_text};
pub use udp::{RemoteAddress, UdpConfig};

/// For `skip_serializing_if`.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
