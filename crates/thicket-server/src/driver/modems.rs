//! Passes datagrams between the node and its modems, unless a modem has to stay silent.

use thicket_core::{Instant, LinkId, NetId};

use super::Driver;
use crate::links::{ReceivedFrame, route_frame};
use crate::testing::{TraceEvent, get_fingerprint};

impl Driver {
    pub(super) fn find_link(&self, index: usize) -> Option<LinkId> {
        self.resolved.link_indexes.binary_search(&index).ok().map(LinkId)
    }

    pub(super) fn find_net(&self, index: usize) -> Option<NetId> {
        self.resolved.net_indexes.binary_search(&index.checked_sub(self.files.config.links.len())?).ok().map(NetId)
    }

    pub(super) fn handle_frame(&mut self, now: Instant, frame: &ReceivedFrame) {
        let Some((index, datagram)) = route_frame(&self.modems, frame) else { return };
        let is_accepted = self.handle_datagram(now, index, datagram);
        self.check_serial_datagram(now, index, datagram, is_accepted);
    }

    /// Returns whether the node accepted `datagram` from the modem at `index`.
    pub(super) fn handle_datagram(&mut self, now: Instant, index: usize, datagram: &[u8]) -> bool {
        let config = &self.files.config;
        if let Some(net) = self.find_net(index) {
            let messages = self.node.handle_net_datagram(now, net, datagram);
            if let Some((trace, messages)) = self.trace.as_mut().zip(messages.as_ref()) {
                let net = config.nets[index - config.links.len()].name.clone();
                let messages = messages.iter().map(ToString::to_string).collect();
                trace.write_event(TraceEvent::NetArrive { net, messages, fingerprint: get_fingerprint(datagram) });
            }
            return messages.is_some();
        }
        let Some(link) = self.find_link(index) else { return false };
        if self.handle_budget_notice(link, datagram) {
            return false;
        }
        let config = &self.files.config;
        let late_count = self.node.count_late_frames(link);
        let messages = self.node.handle_datagram(now, link, datagram);
        let is_late = self.node.count_late_frames(link) > late_count;
        if let Some(trace) = &mut self.trace {
            trace.write_event(TraceEvent::Arrive {
                link: config.links[index].name.clone(),
                messages: messages.iter().flatten().map(ToString::to_string).collect(),
                fingerprint: get_fingerprint(datagram),
                is_accepted: messages.is_some(),
                is_late,
            });
        }
        messages.is_some()
    }

    /// Reads the clock for each datagram: budgets apply when it is offered, which is after the commit's fsync.
    pub(super) fn transmit_datagrams(&mut self) {
        while let Some(transmit) = self.node.poll_transmit(self.clock.get_now()) {
            let request = self.build_link_request(self.clock.get_now(), transmit.link, &transmit.datagram);
            let request = request.or_else(|| self.build_budget_notice(transmit.link, &transmit.datagram));
            self.offer_datagram(
                self.resolved.link_indexes[transmit.link.0],
                request.as_ref().unwrap_or(&transmit.datagram),
            );
        }
        while let Some(transmit) = self.node.poll_net_transmit(self.clock.get_now()) {
            if let Some(trace) = self.trace.as_mut().filter(|_| !transmit.messages.is_empty()) {
                let messages = transmit.messages.iter().map(ToString::to_string).collect();
                trace.write_event(TraceEvent::Unasked { messages, fingerprint: get_fingerprint(&transmit.datagram) });
            }
            self.set_net_modes();
            self.offer_datagram(
                self.files.config.links.len() + self.resolved.net_indexes[transmit.net.0],
                &transmit.datagram,
            );
        }
        self.set_net_modes();
    }

    fn set_net_modes(&self) {
        for (net, index) in self.resolved.net_indexes.iter().enumerate() {
            self.modems[self.files.config.links.len() + index].set_mode(self.node.get_net_mode(NetId(net)));
        }
    }

    /// To the protocol, a silenced modem is a cut in one direction.
    fn offer_datagram(&mut self, index: usize, datagram: &[u8]) {
        let now = self.clock.get_now();
        if !self.is_silenced(now, index) && self.admit_serial_datagram(now, index, datagram.len()) {
            self.modems[index].offer_datagram(now, datagram);
        }
    }
}
