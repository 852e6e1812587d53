//! The sockets through which programs use the emulated links.
//!
//! A *proxy* socket represents one node to all its neighbours: they send to it, and receive that node's frames from it.
//! The source address identifies the sender, so the socket count grows with the nodes and not with the links. A node
//! has additional proxies only to distinguish parallel links. A net has one proxy, to which all its stations send.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rustc_hash::FxHashMap;

use super::dial::DialModems;
use super::socket::TimestampingSocket;
use thicket_sim::link_model::Arrival;
use thicket_sim::scenario::{Media, Medium, Scenario};

/// The address from which a node's program sends, and at which it receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Fixed(SocketAddr),
    /// The latest source address that belongs to no other node, as for a client with an ephemeral port.
    Learned,
    /// The node runs on the host with this index, behind the [`Tunnel`](super::Tunnel).
    Remote(usize),
}

struct Proxy {
    socket: TimestampingSocket,
    links_by_sender: FxHashMap<usize, usize>,
    /// The only sender with [`Endpoint::Learned`].
    learned_sender: Option<usize>,
}

pub struct Proxies {
    proxies: Vec<Proxy>,
    /// The proxy that a local node uses for a link, by (link, node).
    proxy_indexes: FxHashMap<(usize, usize), usize>,
    pub(super) dial_modems: DialModems,
    endpoints: Vec<Endpoint>,
    nodes_by_fixed_address: FxHashMap<SocketAddr, usize>,
    learned_addresses: FxHashMap<usize, SocketAddr>,
}

impl Proxies {
    /// Binds consecutive ports from that of `first_address`, in the order of the nodes, or free ports if it is 0.
    /// `endpoints` has one entry for each node. Raises this process's limit of open files to its maximum.
    pub fn bind(scenario: &Scenario, endpoints: Vec<Endpoint>, first_address: SocketAddr) -> Result<Self> {
        raise_open_file_limit();
        let get_name = |node: usize| &scenario.nodes[node].name;
        let mut nodes_by_fixed_address = FxHashMap::default();
        for (node, endpoint) in endpoints.iter().enumerate() {
            if let Endpoint::Fixed(address) = *endpoint
                && let Some(other) = nodes_by_fixed_address.insert(address, node)
            {
                bail!("nodes {:?} and {:?} have the same endpoint {address}", get_name(other), get_name(node));
            }
        }

        let (mut proxies, mut proxy_indexes) = (Vec::new(), FxHashMap::default());
        let media = Media::new(scenario);
        for (index, (target, links_by_sender)) in group_links(scenario, &media, &endpoints).into_iter().enumerate() {
            let mut learned_senders = links_by_sender.keys().filter(|&&node| endpoints[node] == Endpoint::Learned);
            let learned_sender = learned_senders.next().copied();
            if let Some((first, &second)) = learned_sender.zip(learned_senders.next()) {
                let [first, second] = [first, second].map(get_name);
                let receiver = match target {
                    ProxyTarget::Node { node, .. } => get_name(node),
                    ProxyTarget::Net(net) => &scenario.nets[net].name,
                };
                bail!("nodes {first:?} and {second:?} both send to {receiver:?}, so one of them requires an endpoint");
            }
            for (&sender, &link) in &links_by_sender {
                proxy_indexes
                    .extend(media.get_links(&media.get_medium(link)).iter().map(|&link| ((link, sender), index)));
            }
            let socket = TimestampingSocket::bind(offset_port(first_address, index)?)?;
            proxies.push(Proxy { socket, links_by_sender, learned_sender });
        }
        let dial_modems = DialModems::bind(scenario, &endpoints, first_address.ip())?;
        Ok(Self {
            proxies,
            proxy_indexes,
            dial_modems,
            endpoints,
            nodes_by_fixed_address,
            learned_addresses: FxHashMap::default(),
        })
    }

    /// Returns the address at which the local `node` reaches the other end of `link`, or the net of `link`. With `dial`, it
    /// is the command port of the node's modem.
    pub fn get_peer_address(&self, link: usize, node: usize) -> SocketAddr {
        self.dial_modems
            .find_address(link, node)
            .unwrap_or_else(|| self.proxies[self.proxy_indexes[&(link, node)]].socket.address)
    }

    pub(super) fn get_endpoint(&self, node: usize) -> Endpoint {
        self.endpoints[node]
    }

    pub(super) fn get_socket(&self, proxy_index: usize) -> &TimestampingSocket {
        &self.proxies[proxy_index].socket
    }

    /// The token of each socket is its proxy index.
    pub(super) fn register_sockets(&mut self, registry: &mio::Registry) -> Result<()> {
        let mut proxies = self.proxies.iter_mut().enumerate();
        proxies.try_for_each(|(index, proxy)| proxy.socket.register_token(registry, mio::Token(index)))
    }

    /// Returns the link and the sender of a datagram, or `None` if `source` is not a neighbour of the proxy's node.
    pub(super) fn identify_sender(&mut self, proxy_index: usize, source: SocketAddr) -> Option<(usize, usize)> {
        let proxy = &self.proxies[proxy_index];
        let sender = self.nodes_by_fixed_address.get(&source).copied().or(proxy.learned_sender)?;
        if self.endpoints[sender] == Endpoint::Learned {
            self.learned_addresses.insert(sender, source);
        }
        Some((*proxy.links_by_sender.get(&sender)?, sender))
    }

    /// Returns false if the receiver is local and the datagram could not be sent to it.
    pub(super) fn deliver_arrival(&mut self, arrival: &Arrival) -> bool {
        if self.dial_modems.deliver_arrival(arrival) {
            return true;
        }
        let destination = match self.endpoints[arrival.to] {
            Endpoint::Fixed(address) => Some(address),
            Endpoint::Learned => self.learned_addresses.get(&arrival.to).copied(),
            // The receiver's host has its own copy of the offer.
            Endpoint::Remote(_) => return true,
        };
        let socket = self.get_socket(self.proxy_indexes[&(arrival.link, arrival.to)]);
        destination.is_some_and(|destination| socket.send_datagram(&arrival.datagram, destination))
    }
}

/// What a proxy represents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ProxyTarget {
    /// `parallel_index` counts the earlier links between the sender and `node`.
    Node {
        node: usize,
        parallel_index: usize,
    },
    Net(usize),
}

/// Returns the link of each local sender. For a net, that is any of the sender's links on it.
fn group_links(
    scenario: &Scenario,
    media: &Media,
    endpoints: &[Endpoint],
) -> BTreeMap<ProxyTarget, FxHashMap<usize, usize>> {
    let mut groups: BTreeMap<_, FxHashMap<_, _>> = BTreeMap::new();
    for (link_index, link) in scenario.links.iter().enumerate().filter(|(_, link)| link.dial.is_none()) {
        for sender in link.get_ends().into_iter().filter(|&node| !matches!(endpoints[node], Endpoint::Remote(_))) {
            let mut targets =
                (0..).map(|parallel_index| ProxyTarget::Node { node: link.get_peer(sender), parallel_index });
            let is_free = |target: &ProxyTarget| groups.get(target).is_none_or(|group| !group.contains_key(&sender));
            let target = match media.get_medium(link_index) {
                Medium::Link(_) => targets.find(is_free).expect("the range is unbounded"),
                Medium::Net(net) => ProxyTarget::Net(net),
            };
            groups.entry(target).or_default().insert(sender, link_index);
        }
    }
    groups
}

fn offset_port(mut address: SocketAddr, offset: usize) -> Result<SocketAddr> {
    if address.port() != 0 {
        let port = u16::try_from(usize::from(address.port()) + offset).ok();
        address.set_port(port.with_context(|| format!("{} ports from {address} exceed port 65535", offset + 1))?);
    }
    Ok(address)
}

/// A failure is ignored here, and reported by the operation that exceeds the limit.
pub fn raise_open_file_limit() {
    if let Ok((_, hard_limit)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit);
    }
}
