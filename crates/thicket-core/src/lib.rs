//! The Thicket protocol as a state machine without I/O, clocks or unseeded randomness. Start at [`Node`].

#![forbid(unsafe_code)]

mod admission;
mod broadcast;
mod bundle;
pub mod dialing;
mod durability;
mod engine;
mod event;
mod files;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod health;
mod hints;
mod link;
mod log;
mod net;
mod node;
mod node_bundles;
mod node_config;
mod node_files;
mod node_forms;
mod node_on_demand;
mod node_rooms;
mod receipts;
mod replication;
mod status;
mod token_bucket;
mod trace;
mod tree;
mod wire;

pub use admission::BusyReason;
pub use audience::Audience;
pub use bundle::{BundleError, BundleExport, BundleKeys, BundlePart, BundleReader, ExportSummary, MAX_BUNDLE_BYTES};
pub use config::{
    BUILTIN_TEXT_MODEL, Billing, Budget, Config, Key, LinkConfig, MAX_NET_STATIONS, MIN_MTU_BYTES, MODE_FIELD_BYTES,
    Mailbox, MailboxReport, ModemConfig, NetConfig, NetMode, NetModes, OnDemand, Station, get_min_net_mtu_bytes,
};
pub use config_error::ConfigError;
pub use engine::{BundleImport, HeldOrigin, NetTransmit, Transmit};
pub use event::{Event, SendError};
pub use federation::{DEFAULT_TREE_COUNT, Federation, Layout, MAX_REDUNDANCY, MAX_TREE_COUNT};
pub use files::{MAX_FILE_CACHE_BYTES, MAX_FILE_REQUESTS};
pub use link::{Demand, compute_shared_secret, derive_public_key};
pub use log::{ReplacedLogs, StateRepair, StateSnapshot, StoredLog};
pub use message::*;
pub use node::Node;
pub use node_forms::{MAX_FORM_ANSWER_RECIPIENTS, MAX_FORM_BYTES};
pub use status::*;
pub use storage::{
    AcknowledgementState, CHUNK_OVERHEAD_BYTES, Finding, HistoryQuery, MemoryStorage, Order, RecoveryEvent,
    RecoveryPhase, RecoveryState, Relation, Rollback, SendOrder, StateEntry, Storage, StorageError,
    StoredAcknowledgement, StoredChunk, TimelineEntry, get_followed_rooms_key, parse_log_state_key,
};
pub use thicket_base::copy_on_write::CopyOnWrite;
use thicket_base::{audience, config, config_error, federation, message, range_set, room_set, storage, time};
pub use thicket_directory as directory;
pub use time::Instant;
pub use tree::plan_layout;
pub use wire::bits::{BitReader, BitWriter};
pub use wire::descriptor::Placement;
pub use wire::lineage::{get_continued_log, names_written_log};
pub use wire::payload_length::count_payload_length_bits;
pub use wire::receipt::Receipts;
pub use wire::relation::prepend_target;
