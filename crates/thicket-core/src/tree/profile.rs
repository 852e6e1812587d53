//! What the trees know of a link. The engine copies it from the link layer.

use std::collections::BTreeMap;

use crate::message::LinkId;
use crate::wire::control::ModemSharing;

/// The properties of one link that the choice of a parent depends on.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkProfile {
    /// The rate of an ordinary link that would carry as many messages as this one.
    pub sustained_bps: f64,
    pub latency_s: f64,
    /// The wire size of a frame without content.
    pub empty_frame_bits: f64,
    /// `empty_frame_bits`, plus the preamble and turnaround as bits at the line rate.
    pub frame_overhead_bits: f64,
    pub preamble_s: f64,
    pub is_half_duplex: bool,
    /// Whether each frame is billed. The peer then gets no costs or stalls, and a child no root until it gets a frame anyway.
    pub is_mailbox: bool,
    /// Whether this node's allowance paces its normal messages on the link.
    pub is_paced: bool,
    /// The mean rate of the smallest allowance at either end, if there is one.
    pub allowance_bps: Option<f64>,
    /// Whether the link is free, and so fast that control records cost it nothing.
    pub is_fast: bool,
    /// This node's modem, if other links share it.
    pub modem: Option<ModemProfile>,
    pub peer_modem: Option<ModemSharing>,
    /// The share of the time that the link has spent in outages, and their mean length, or 0 if it has had none.
    pub outage_share: f64,
    pub mean_outage_s: f64,
    /// The time that the link needs for its queued live messages.
    pub drain_s: f64,
    /// How long the next live message has waited for the link.
    pub queue_delay_s: f64,
}

/// A shared modem of this node, as one of its links sees it.
#[derive(Clone, Copy, Debug)]
pub struct ModemProfile {
    /// Equal for the links that share the modem.
    pub index: usize,
    /// The rate that it would sustain on this link alone.
    pub send_bps: f64,
    /// Its line rate. No budget or preamble reduces what it receives.
    pub receive_bps: f64,
    pub link_count: usize,
}

pub(super) type LinkProfiles = BTreeMap<LinkId, LinkProfile>;

impl LinkProfile {
    pub(super) fn is_metered(&self) -> bool {
        self.allowance_bps.is_some()
    }

    /// Returns the time for which an empty frame occupies a transmitter of `modem_bps`.
    pub(super) fn get_empty_frame_s(&self, modem_bps: f64) -> f64 {
        self.preamble_s + self.empty_frame_bits / modem_bps
    }

    /// Returns whether the link shares its airtime neither with the other direction nor with other links.
    pub(super) fn is_dedicated(&self) -> bool {
        !self.is_half_duplex && self.modem.is_none() && self.peer_modem.is_none()
    }

    pub(super) fn get_modem_index(&self) -> Option<usize> {
        self.modem.map(|modem| modem.index)
    }

    pub(super) fn get_modem_send_bps(&self) -> Option<f64> {
        self.modem.map(|modem| modem.send_bps)
    }

    pub(super) fn get_modem_receive_bps(&self) -> Option<f64> {
        self.modem.map(|modem| modem.receive_bps)
    }
}
