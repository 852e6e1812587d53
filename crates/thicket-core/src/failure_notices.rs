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
