//! The syntax of everything that crosses a link. `docs/protocol/transport.md` is its specification.

pub mod batch;
pub mod body;
pub mod congestion;
pub mod control;
pub mod descriptor;
pub mod destination;
pub mod durability;
pub mod expiry;
pub mod file;
#[cfg(test)]
mod fixtures;
pub mod frame;
pub mod health;
pub mod hint;
pub mod item;
pub mod item_coder;
pub mod lazy;
pub mod lineage;
pub mod link_name;
pub mod log_list;
mod modelled_bits;
pub mod net_frame;
pub mod net_item;
pub mod net_lists;
pub mod net_modes;
pub mod payload_length;
mod range_coder;
pub mod receipt;
pub mod room_clock;
pub mod room_code;
pub mod spending;
pub mod stream_coder;
pub mod survey;
mod type_code;
pub mod user_table;
pub mod vouched;
pub mod window_code;

pub use thicket_base::wire::{attachment, bits, field_model, fields, relation, user_code};

/// Sent in the first control record of each session. The handshake, the frame header and the start of that record
/// are the same in all versions, so that a mismatch can be reported.
///
/// A new optional record, message kind or hint kind needs no new version, since a server skips or relays those.
pub const WIRE_VERSION: u32 = 8;
