//! Messages that are too long for one frame.

mod reassembly;
mod transfers;

pub use reassembly::Reassembler;
pub use transfers::{Transfer, TransferClass, Transfers};

use crate::log::LogIndex;

/// A receiver ends the session beyond this many incomplete messages on one link.
const MAX_PARTIAL_MESSAGES: usize = 256;

/// A log and a sequence number.
type MessageKey = (LogIndex, u32);
