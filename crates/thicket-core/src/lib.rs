//! The Thicket protocol as a state machine without I/O, clocks or unseeded randomness. Start at [`Node`].
#![allow(dead_code)]

mod config;
mod event;
mod federation;
mod message;
mod node;
mod room_set;
mod status;
mod storage;
mod time;

pub use config::{Budget, Config, ConfigError, Key, LinkConfig, MIN_MTU_BYTES, ModemConfig};
pub use event::{BusyReason, Event, SendError};
pub use federation::{DEFAULT_TREE_COUNT, Federation, MAX_REDUNDANCY, MAX_TREE_COUNT};
pub use message::*;
pub use node::{Node, Transmit, derive_public_key};
pub use status::*;
pub use storage::{MemoryStorage, StateEntry, Storage, StorageError, TimelineEntry};
pub use time::Instant;
