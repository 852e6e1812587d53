//! Finds the link of a UDP datagram, and follows a peer whose address has changed.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use thicket_core::{Instant, LinkId};

use super::Driver;
use crate::files::read_toml;
use crate::links::{SharedSocket, UdpLink};

/// In the data directory. After a restart, a peer without a configured address can then be reached at once.
const ADDRESS_FILE_NAME: &str = "peer-addresses.toml";
/// A failed search may cost a key exchange for each link. The next one waits this many times as long as it took.
const SEARCH_PAUSE_FACTOR: u32 = 9;

impl Driver {
    /// Returns the index in `modems` of the datagram's link or net.
    pub(super) fn handle_udp_datagram(
        &mut self,
        now: Instant,
        socket: &Arc<SharedSocket>,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Option<usize> {
        if self.handle_link_request(socket, source, datagram) {
            return None;
        }
        let configured = self
            .list_udp_links()
            .find(|(_, link)| link.uses_socket(socket) && link.lock_address().configured == Some(source))
            .map(|(index, _)| index);
        // The peer may have left that address, which a provider has then given to another one.
        let is_confirmed = |index: &usize| {
            *index >= self.files.config.links.len()
                || self.find_link(*index).is_some_and(|link| self.node.is_from_peer(link, datagram))
        };
        let confirmed = configured.filter(is_confirmed);
        let Some(index) =
            confirmed.or_else(|| self.find_moved_link(socket, source, configured, datagram)).or(configured)
        else {
            socket.count_unmatched_datagram();
            return None;
        };
        if self.handle_datagram(now, index, datagram)
            && self.modems[index].get_udp_link().is_some_and(|link| link.lock_address().record_arrival(now, source))
        {
            tracing::info!(link = self.files.config.links[index].name, %source, "the peer's address changed");
            self.save_peer_addresses();
        }
        Some(index)
    }

    /// Returns the link whose peer sent `datagram` from `source`. Only link `configured`, which has not confirmed it, has that
    /// address.
    fn find_moved_link(
        &mut self,
        socket: &Arc<SharedSocket>,
        source: SocketAddr,
        configured: Option<usize>,
        datagram: &[u8],
    ) -> Option<usize> {
        let links = &self.files.config.links;
        let mut candidates: Vec<_> = (self.resolved.link_indexes.iter().enumerate())
            .filter(|&(_, &index)| configured.is_none_or(|configured| links[configured].peer != links[index].peer))
            .filter_map(|(id, &index)| {
                let address = self.modems[index].get_udp_link().filter(|link| link.uses_socket(socket))?.lock_address();
                Some((address.learned != Some(source), address.get_heard_time(), index, LinkId(id)))
            })
            .collect();
        // A handshake fits every link to its sender, and the one that has been silent longest is most likely to need it.
        candidates.sort_unstable();
        let learned =
            candidates.first().filter(|(is_elsewhere, ..)| !is_elsewhere).map(|&(.., index, link)| (index, link));
        if let Some((index, link)) = learned {
            if self.node.is_from_peer(link, datagram) {
                return Some(index);
            }
            // A NAT may have given the address to another peer.
            candidates.retain(|&(.., other, _)| links[other].peer != links[index].peer);
        }
        let start = std::time::Instant::now();
        if start >= self.next_search_at {
            let mut matches = candidates.iter().filter(|&&(.., link)| self.node.is_from_peer(link, datagram));
            match matches.next() {
                Some(&(.., index, _)) if self.files.config.is_budget_ambiguous(index) => {
                    let indexes = Vec::from_iter([index].into_iter().chain(matches.map(|&(.., other, _)| other)));
                    return self.choose_link_by_host(indexes, source);
                }
                Some(&(.., index, _)) => return Some(index),
                None => {}
            }
            self.pause_searches(start);
        }
        learned.map(|(index, _)| index)
    }

    /// Call it after a search from `start` on has failed.
    pub(super) fn pause_searches(&mut self, start: std::time::Instant) {
        self.next_search_at =
            self.next_search_at.max(std::time::Instant::now() + start.elapsed() * SEARCH_PAUSE_FACTOR);
    }

    /// Returns the only one of `indexes`, or the only one whose configured address differs from `source` just in its port. A guess
    /// could put a metered path under another link's budget.
    fn choose_link_by_host(&self, mut indexes: Vec<usize>, source: SocketAddr) -> Option<usize> {
        if indexes.len() > 1 {
            let get_configured = |index: usize| self.modems[index].get_udp_link()?.lock_address().configured;
            indexes.retain(|&index| get_configured(index).is_some_and(|address| address.ip() == source.ip()));
        }
        indexes.pop().filter(|_| indexes.is_empty())
    }

    /// Lists the links and then the nets, each with its index in `modems`.
    fn list_udp_links(&self) -> impl Iterator<Item = (usize, &UdpLink)> {
        self.modems.iter().enumerate().filter_map(|(index, modem)| Some((index, modem.get_udp_link()?)))
    }

    /// Lists the UDP links by name.
    fn list_named_links(&self) -> impl Iterator<Item = (&str, &UdpLink)> {
        self.list_udp_links()
            .filter_map(|(index, link)| Some((self.files.config.links.get(index)?.name.as_str(), link)))
    }

    pub(super) fn list_resolution_errors(&self) -> impl Iterator<Item = String> {
        self.list_udp_links().filter_map(|(_, link)| link.lock_address().resolution_error.clone())
    }

    /// The file only saves time, so it need not be durable.
    fn save_peer_addresses(&self) {
        let addresses = self.list_named_links().filter_map(|(name, link)| Some((name, link.lock_address().learned?)));
        let text = toml::to_string(&addresses.collect::<BTreeMap<_, _>>()).expect("the keys are strings");
        if let Err(error) = std::fs::write(self.files.config.data_directory.join(ADDRESS_FILE_NAME), text) {
            tracing::warn!(%error, "cannot write {ADDRESS_FILE_NAME}");
        }
    }

    /// A link with a configured address starts with that one, which the operator may have changed. A new unlisted link starts with
    /// the source of its request.
    pub(super) fn load_peer_addresses(&mut self) {
        let path = self.files.config.data_directory.join(ADDRESS_FILE_NAME);
        let addresses: BTreeMap<String, SocketAddr> = read_toml(&path).unwrap_or_default();
        let new_sources = BTreeMap::from_iter(std::mem::take(&mut self.unlisted_links.new_sources));
        for (config, modem) in self.files.config.links.iter().zip(&self.modems) {
            let link = modem.get_udp_link().filter(|_| config.udp.as_ref().is_some_and(|udp| udp.remote.is_none()));
            let Some(mut address) = link.map(UdpLink::lock_address) else { continue };
            address.learned = address.learned.or(addresses.get(&config.name).copied());
            if let Some(&source) = new_sources.get(&config.name) {
                address.record_arrival(self.clock.get_now(), source);
            }
        }
    }
}
