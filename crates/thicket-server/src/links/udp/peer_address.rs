//! Where one link's peer is: at its configured address, or where it was last heard from.

use std::net::SocketAddr;
use std::time::Duration;

use thicket_core::Instant;

/// After this silence, the peer may be back at its configured address, or its host name may have another one.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct PeerAddress {
    /// `udp.remote`, or what its host name last resolved to.
    pub configured: Option<SocketAddr>,
    /// The source of the peer's datagrams, if that differs from `configured`.
    pub learned: Option<SocketAddr>,
    pub resolution_error: Option<String>,
    heard_at: Instant,
    sends_to_configured: bool,
}

impl PeerAddress {
    pub fn new(configured: Option<SocketAddr>) -> Self {
        Self { configured, ..Self::default() }
    }

    /// Records an authentic datagram from `source`. Returns whether that changed `learned`.
    pub fn record_arrival(&mut self, now: Instant, source: SocketAddr) -> bool {
        let learned = Some(source).filter(|&source| Some(source) != self.configured);
        self.heard_at = now;
        std::mem::replace(&mut self.learned, learned) != learned
    }

    pub fn get_heard_time(&self) -> Instant {
        self.heard_at
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        now - self.heard_at > SILENCE_TIMEOUT
    }

    /// Alternates between the two addresses while the peer is silent.
    pub fn select_destination(&mut self, now: Instant) -> Option<SocketAddr> {
        self.sends_to_configured = self.is_silent(now) && !self.sends_to_configured;
        self.configured.filter(|_| self.sends_to_configured).or(self.learned).or(self.configured)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sends_to_learned_address_and_also_to_configured_one_after_silence() {
        let [configured, learned] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let (mut address, start) = (PeerAddress::new(Some(configured)), Instant::default());
        assert!(address.record_arrival(start, learned));
        assert_eq!([start; 2].map(|now| address.select_destination(now)), [Some(learned); 2]);
        let later = start + 2 * SILENCE_TIMEOUT;
        assert_eq!([later; 2].map(|now| address.select_destination(now)), [Some(configured), Some(learned)]);
        assert!(address.record_arrival(later, configured));
        assert_eq!([later; 2].map(|now| address.select_destination(now)), [Some(configured); 2]);
    }
}
