//! Adapters that carry the node's datagrams to modems.

mod udp;

use anyhow::{Context, Result};
use tokio::task::JoinSet;

use crate::config::LinkConfig;
use crate::driver::NodeHandle;

/// The transmitting half of one link. It never blocks: a datagram that the adapter cannot take is lost.
pub(crate) enum LinkSender {
    Udp(udp::UdpSender),
}

impl LinkSender {
    pub fn send_datagram(&self, datagram: &[u8]) {
        match self {
            Self::Udp(sender) => sender.send_datagram(datagram),
        }
    }
}

/// The receiving halves of all links.
#[derive(Default)]
pub(crate) struct Adapters {
    udp_sockets: udp::UdpSockets,
}

impl Adapters {
    /// Binds the sockets. Returns a sender for each of `links`.
    pub fn open(links: &[LinkConfig]) -> Result<(Self, Vec<LinkSender>)> {
        let mut adapters = Self::default();
        let open_link = |(index, link): (usize, &LinkConfig)| {
            let udp = link.udp.with_context(|| format!("links[{index}] has no udp section"))?;
            Ok(LinkSender::Udp(adapters.udp_sockets.add_link(index, udp)?))
        };
        let senders = links.iter().enumerate().map(open_link).collect::<Result<_>>()?;
        Ok((adapters, senders))
    }

    pub fn spawn_tasks(self, node: &NodeHandle, tasks: &mut JoinSet<Result<()>>) {
        self.udp_sockets.spawn_tasks(node, tasks);
    }
}
