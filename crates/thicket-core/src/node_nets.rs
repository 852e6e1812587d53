//! The driver's interface to the nets of a [`Node`].

use crate::message::{MessageId, NetId};
use crate::node::Node;
use crate::storage::Storage;
use crate::time::Instant;

/// A datagram to offer to the modem of a net now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetTransmit {
    pub net: NetId,
    pub datagram: Vec<u8>,
    /// The text messages whose unrequested transmission starts in the datagram, for tracing.
    pub messages: Vec<MessageId>,
}

impl<S: Storage + 'static> Node<S> {
    /// Like [`Self::handle_datagram`], for a datagram from any station of `net`.
    pub fn handle_net_datagram(&mut self, _now: Instant, _net: NetId, _datagram: &[u8]) -> Option<Vec<MessageId>> {
        None
    }

    /// Like [`Self::poll_transmit`], for the nets. The driver calls both.
    pub fn poll_net_transmit(&mut self, _now: Instant) -> Option<NetTransmit> {
        None
    }
}
