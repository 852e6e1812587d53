//! Sums the counters of [`Status`] over nodes and restarts.

use std::collections::BTreeMap;

use serde::Serialize;
use thicket_core::{BitClass, BitCounts, Status};

use crate::report::NamedAmount;

/// The fields are those of [`thicket_core::LinkCounters`] and [`thicket_core::NodeCounters`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ProtocolTotals {
    #[serde(skip)]
    pub sent_bits: BitCounts,
    pub sent_frames: u64,
    pub sent_messages: u64,
    pub resent_messages: u64,
    pub announced_messages: u64,
    pub pulled_messages: u64,
    pub lost_frames: u64,
    pub unauthenticated_datagrams: u64,
    pub replayed_datagrams: u64,
    pub late_frames: u64,
    pub malformed_frames: u64,
    pub established_sessions: u64,
    pub repairs: u64,
    pub moves: u64,
    pub duplicate_messages: u64,
    /// These are from [`thicket_core::NetCounters`].
    pub net_frames: u64,
    pub net_source_symbols: u64,
    pub net_repair_symbols: u64,
    pub net_sessions: u64,
    pub net_terms: u64,
}

impl ProtocolTotals {
    /// Returns every field except `sent_bits`, by name.
    pub fn list_counters(&self) -> BTreeMap<String, u64> {
        serde_json::to_value(self).and_then(serde_json::from_value).expect("every serialized field is an integer")
    }

    /// Returns `sent_bits` without the modem's overhead, which a report takes from the link model.
    pub fn list_datagram_bits(&self) -> Vec<NamedAmount> {
        let modem_overhead_name = BitClass::NAMES[BitClass::ModemOverhead as usize];
        let datagram_bits = self.sent_bits.iter().filter(|&(name, _)| name != modem_overhead_name);
        datagram_bits.map(|(name, bit_count)| NamedAmount::new(name, bit_count as f64)).collect()
    }

    pub fn add_status(&mut self, status: &Status) {
        for counters in status.links.iter().map(|link| &link.counters) {
            self.sent_bits.add_counts(&counters.sent_bits);
            self.sent_frames += counters.sent_frames;
            self.sent_messages += counters.sent_messages;
            self.resent_messages += counters.resent_messages;
            self.announced_messages += counters.announced_messages;
            self.pulled_messages += counters.pulled_messages;
            self.lost_frames += counters.lost_frames;
            self.unauthenticated_datagrams += counters.unauthenticated_datagrams;
            self.replayed_datagrams += counters.replayed_datagrams;
            self.late_frames += counters.late_frames;
            self.malformed_frames += counters.malformed_frames;
            self.established_sessions += counters.established_sessions;
        }
        for counters in status.nets.iter().map(|net| &net.counters) {
            self.net_frames += counters.sent_frames;
            self.net_source_symbols += counters.source_symbols;
            self.net_repair_symbols += counters.repair_symbols;
            self.net_sessions += counters.session_count;
            self.net_terms += counters.term_count;
        }
        self.repairs += status.counters.repairs;
        self.moves += status.counters.moves;
        self.duplicate_messages += status.counters.duplicate_messages;
    }
}
