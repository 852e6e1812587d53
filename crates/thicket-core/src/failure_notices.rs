//! Tells nearby nodes that a peer has stopped responding.
//!
//! A 100 bps link needs over a minute to tell a dead peer from lost frames, and a fast link a third of that. A notice is
//! only evidence: a node that has its own link to the peer probes it at once, with a shorter series of requests.

use std::collections::BTreeMap;

use crate::link::Links;
use crate::message::{LinkId, ServerId};
use crate::time::Instant;
use crate::wire::control::{FailureNotice, Record};

/// A notice crosses this many links.
const NOTICE_HOP_COUNT: u32 = 2;
/// A node acts on one notice for each server in this time.
const NOTICE_INTERVAL_S: f64 = 120.0;
/// It ignores further notices while it has acted on this many in that time, which bounds their airtime.
const MAX_RECENT_NOTICES: usize = 16;

#[derive(Default)]
pub struct FailureNotices {
    received_at: BTreeMap<ServerId, Instant>,
}

impl FailureNotices {
    /// Reports that the peer on `link` has become unresponsive.
    pub fn report_failure(&mut self, now: Instant, links: &mut Links, link: LinkId) {
        let server = links[link].path.get_config().peer;
        self.handle_notice(now, links, link, FailureNotice { server, hop_count: NOTICE_HOP_COUNT });
    }

    pub fn handle_notice(&mut self, now: Instant, links: &mut Links, source: LinkId, notice: FailureNotice) {
        self.received_at.retain(|_, time| now.get_seconds_since(*time) < NOTICE_INTERVAL_S);
        if self.received_at.contains_key(&notice.server) || self.received_at.len() >= MAX_RECENT_NOTICES {
            return;
        }
        self.received_at.insert(notice.server, now);
        for link in links.get_active().to_vec() {
            if link == source || !links.is_responsive(link) {
                continue;
            }
            if links[link].path.get_config().peer == notice.server {
                links[link].suspect_peer(now);
            } else if let Some(hop_count) =
                notice.hop_count.checked_sub(1).filter(|_| !links[link].path.is_half_duplex())
            {
                links.enqueue_record(link, Record::Failure(FailureNotice { hop_count, ..notice }));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use rand::SeedableRng;
    use rand_chacha::ChaCha12Rng;

    use super::*;
    use crate::federation::Federation;
    use crate::fuzzing::build_config;

    const RELAY_LINK: LinkId = LinkId(0);
    const SOURCE_LINK: LinkId = LinkId(1);

    /// Returns the links of node 0, with a session on [`RELAY_LINK`].
    fn connect_links() -> Links {
        let federation = Arc::new(Federation::new(Vec::new(), 1, 1).unwrap());
        let (now, mut rng) = (Instant::default(), ChaCha12Rng::seed_from_u64(1));
        let [mut links, mut peer_links] = [0, 1].map(|node| Links::new(now, &build_config(node, &federation)));
        let peer_link = LinkId(1);
        let request = links[RELAY_LINK].build_handshake(now, true, &mut rng).unwrap();
        peer_links.handle_datagram(now, peer_link, &request, &mut rng);
        let response = peer_links[peer_link].build_handshake(now, true, &mut rng).unwrap();
        links.handle_datagram(now, RELAY_LINK, &response, &mut rng);
        links.activate_link(RELAY_LINK);
        assert!(links.is_responsive(RELAY_LINK));
        links
    }

    /// Handles a notice for each of `servers` at `time_s`, and returns how many were queued on [`RELAY_LINK`].
    fn count_relayed_notices(notices: &mut FailureNotices, time_s: f64, servers: Range<u16>) -> usize {
        let (now, mut links) = (Instant::default().add_seconds(time_s), connect_links());
        for server in servers.map(ServerId) {
            notices.handle_notice(now, &mut links, SOURCE_LINK, FailureNotice { server, hop_count: 1 });
        }
        // The position of a record is the number of records up to and including it.
        links.enqueue_record(RELAY_LINK, Record::Release) as usize - 1
    }

    #[test]
    fn notices_beyond_limit_are_neither_relayed_nor_stored_until_interval_ends() {
        let mut notices = FailureNotices::default();
        assert_eq!(count_relayed_notices(&mut notices, 0.0, 100..200), MAX_RECENT_NOTICES);
        assert_eq!(count_relayed_notices(&mut notices, NOTICE_INTERVAL_S - 1.0, 200..300), 0);
        assert_eq!(notices.received_at.len(), MAX_RECENT_NOTICES);
        assert_eq!(count_relayed_notices(&mut notices, NOTICE_INTERVAL_S, 200..300), MAX_RECENT_NOTICES);
    }

    #[test]
    fn notice_for_one_server_is_relayed_once_per_interval() {
        let mut notices = FailureNotices::default();
        for (time_s, expected_count) in [(0.0, 1), (NOTICE_INTERVAL_S - 1.0, 0), (NOTICE_INTERVAL_S, 1)] {
            assert_eq!(count_relayed_notices(&mut notices, time_s, 100..101), expected_count, "time_s is {time_s}");
        }
    }
}
