//! Messages that are too long for one frame.

mod reassembly;
mod transfers;

pub use reassembly::Reassembler;
pub use transfers::{Transfer, TransferClass, Transfers};

use super::{Replicator, View};
use crate::log::LogIndex;
use crate::message::LinkId;

/// A receiver ends the session beyond this many incomplete messages on one link.
const MAX_PARTIAL_MESSAGES: usize = 256;

/// A log and a sequence number.
type MessageKey = (LogIndex, u32);

impl Replicator {
    /// Returns the time that `link` needs for the rest of the long live messages that its peer awaits. They are in no queue.
    pub fn estimate_transfer_s(&self, view: &View, link: LinkId) -> f64 {
        let Some(peer) = self.peers.get(&link).filter(|_| !view.links[link].is_collecting_batch()) else { return 0.0 };
        let is_awaited = |transfer: &&Transfer| {
            let sequence = transfer.message.id.sequence;
            peer.subscriptions.find_channel(transfer.log).is_some_and(|channel| {
                channel.find_requesting_stream(view, sequence).is_some() && !channel.peer_holds.contains(sequence)
            })
        };
        let transfers = peer.scheduler.transfers.unfinished.iter().filter(|transfer| transfer.get_class().is_live());
        let byte_count: u32 = transfers.filter(is_awaited).map(Transfer::count_unacknowledged_bytes).sum();
        if byte_count == 0 { 0.0 } else { 8.0 * f64::from(byte_count) / view.links[link].path.get_sustained_bps() }
    }
}
