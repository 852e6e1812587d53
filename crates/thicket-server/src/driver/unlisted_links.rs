//! Sends and accepts the requests for links that no federation file lists.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use thicket_core::{Instant, LinkId};

use super::Driver;
use crate::connections::LinkRequest;
use crate::connections::unlisted::{REQUEST_BYTES, format_link_name, read_request_sender};
use crate::links::SharedSocket;

/// A hub that was heard this recently has the link, and needs every handshake datagram.
const HUB_SILENCE_S: f64 = 60.0;
/// A hub forgets a link that has been silent for this part of its running time. The camp's next request restores it.
const EXPIRY_S: f64 = 7.0 * 86_400.0;

#[derive(Default)]
pub(super) struct UnlistedLinks {
    /// The hub's socket, which has to be open before it has a link.
    pub socket: Option<Arc<SharedSocket>>,
    /// The camp's links, by name and version, whose last handshake datagram was replaced by a request.
    requested_links: BTreeSet<(String, u32)>,
    /// The same for those that have sent any request. The hub may have the link with earlier values.
    announced_links: BTreeSet<(String, u32)>,
    /// The name of each link that the hub is about to add, and the source of its request.
    pub new_sources: Vec<(String, SocketAddr)>,
}

impl Driver {
    /// Returns the request to send instead of `datagram`. While the hub is silent, that replaces every second handshake datagram.
    pub(super) fn build_link_request(&mut self, now: Instant, link: LinkId, datagram: &[u8]) -> Option<Vec<u8>> {
        let (index, local_links) = (self.resolved.link_indexes[link.0], &self.files.connections.local.unlisted_links);
        let config = &self.files.config.links[index];
        let unlisted = local_links.get(&config.peer).filter(|_| datagram.len() == REQUEST_BYTES)?;
        let heard_at = self.modems[index].get_udp_link()?.lock_address().get_heard_time();
        let is_silent = heard_at == Instant::default() || now.get_seconds_since(heard_at) > HUB_SILENCE_S;
        let has_session = self.node.is_peer_responsive(link) == Some(true);
        if config.name != format_link_name(&self.files.config.name, &config.peer) || has_session {
            return None;
        }
        let key = (config.name.clone(), unlisted.request.version);
        let (requested_links, is_new) =
            (&mut self.unlisted_links.requested_links, self.unlisted_links.announced_links.insert(key.clone()));
        if !is_new && (!is_silent || requested_links.remove(&key)) {
            return None;
        }
        requested_links.insert(key);
        unlisted.request.encode(
            self.resolved.core.server,
            &self.files.key.0,
            &self.resolved.core.links[link.0].peer_public_key,
        )
    }

    /// Returns whether `datagram` has the form of a request for this hub.
    pub(super) fn handle_link_request(
        &mut self,
        socket: &Arc<SharedSocket>,
        source: SocketAddr,
        datagram: &[u8],
    ) -> bool {
        let is_hub_socket = self.unlisted_links.socket.as_ref().is_some_and(|own| Arc::ptr_eq(own, socket));
        let Some(sender) =
            read_request_sender(datagram).filter(|&sender| is_hub_socket && sender != self.resolved.core.server)
        else {
            return false;
        };
        let (roster, start) = (self.roster.borrow().clone(), std::time::Instant::now());
        let camp = roster.get_server(sender).filter(|camp| !camp.retired && start >= self.next_search_at);
        let keys = [&self.files.key].into_iter().chain(&self.files.previous_key);
        let request = keys.filter_map(|key| LinkRequest::decode(datagram, &key.0, &camp?.public_key.0)).next();
        let Some((camp, request)) = camp.zip(request) else {
            self.pause_searches(start);
            socket.count_unmatched_datagram();
            return true;
        };
        let requests = &mut self.files.connections.accepted.link_requests;
        if requests.get(&camp.name).is_none_or(|known| known.version < request.version) {
            requests.insert(camp.name.clone(), request);
            self.unlisted_links.new_sources.push((format_link_name(&camp.name, &self.files.config.name), source));
            self.save_accepted_changes();
            self.is_roster_stale = true;
        }
        true
    }

    pub(super) fn expire_unlisted_links(&mut self, now: Instant) {
        let (config, roster) = (&self.files.config, self.roster.borrow().clone());
        let requests = &mut self.files.connections.accepted.link_requests;
        let request_count = requests.len();
        requests.retain(|camp, _| {
            let index = config.links.iter().position(|link| link.name == format_link_name(camp, &config.name));
            let address = index.and_then(|index| self.modems[index].get_udp_link()).map(|link| link.lock_address());
            roster.find_entry(camp).is_none_or(|entry| !entry.retired)
                && address.is_none_or(|address| now.get_seconds_since(address.get_heard_time()) < EXPIRY_S)
        });
        if requests.len() < request_count {
            self.save_accepted_changes();
            self.is_roster_stale = true;
        }
    }
}
