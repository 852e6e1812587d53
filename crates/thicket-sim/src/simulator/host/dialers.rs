//! The connected modems of a host.

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use thicket_core::dialing::{CallCommand, CallEvent, CallStatus, Dialer};
use thicket_core::{Instant, LinkId};

use super::{Environment, Host, HostOutput};
use crate::link_model::{ModemEvent, ModemReport, ModemRequest, list_frequencies};
use crate::node_config::build_link_config;
use crate::scenario::Scenario;

impl Host {
    /// Call it after each start of the node.
    pub fn start_dialers(&mut self, scenario: &Scenario, rng: &mut Xoshiro256PlusPlus) {
        if self.link_indexes.iter().all(|&link| scenario.links[link].dial.is_none()) {
            return;
        }
        let now = self.get_instant();
        for (frequency, links) in list_frequencies(&scenario.links).into_iter().enumerate() {
            let build_link = |link: usize| {
                let (config, id) =
                    (build_link_config(scenario, self.index, &scenario.links[link]), self.get_link_id(link));
                Some(config.dial?.to_dial_link(id, self.config.links[id.0].peer, config.bps))
            };
            let links = Vec::from_iter(
                links.into_iter().filter(|link| self.link_indexes.contains(link)).filter_map(build_link),
            );
            if let Some(core) = self.node.as_mut().filter(|_| !links.is_empty()) {
                let mut dialer = Dialer::new(now, self.config.server, &links, rng.random());
                dialer.handle_event(now, core, CallEvent::Ready);
                self.dialers.insert(frequency, dialer);
            }
        }
    }

    pub fn handle_modem_report(&mut self, environment: &Environment, report: ModemReport) {
        let now = self.get_instant();
        let Some((dialer, core)) = self.dialers.get_mut(&report.frequency).zip(self.node.as_mut()) else { return };
        let event = match report.event {
            ModemEvent::Connected { link, is_outgoing } => {
                self.called_links.insert(report.frequency, link);
                CallEvent::Connected { is_outgoing }
            }
            ModemEvent::Keyed => CallEvent::Keyed,
            ModemEvent::Disconnected => CallEvent::Disconnected,
            ModemEvent::Buffer(byte_count) => CallEvent::Buffer(byte_count),
            ModemEvent::Busy(is_busy) => CallEvent::Busy(is_busy),
        };
        dialer.handle_event(now, core, event);
        self.flush_node(environment);
    }

    pub(super) fn find_dialer(&mut self, link: LinkId) -> Option<&mut Dialer> {
        self.dialers.values_mut().find(|dialer| dialer.get_status(link).is_some())
    }

    pub fn get_call_status(&self, link: LinkId) -> Option<CallStatus> {
        self.dialers.values().find_map(|dialer| dialer.get_status(link))
    }

    /// Returns the next command of any dialer.
    pub(super) fn poll_dialers(&mut self, now: Instant) -> Option<HostOutput> {
        let core = self.node.as_mut()?;
        let (frequency, command) = self
            .dialers
            .iter_mut()
            .find_map(|(&frequency, dialer)| Some((frequency, dialer.poll_command(now, core, false)?)))?;
        let request = match command {
            CallCommand::SendDatagram(transmit) => {
                let link = self.link_indexes[transmit.link.0];
                return Some(HostOutput::LinkFrame {
                    link,
                    transmit,
                    frame_interval_s: 0.0,
                    is_peer_unresponsive: false,
                });
            }
            CallCommand::SendToken(token) => {
                return Some(HostOutput::CallToken { link: self.called_links[&frequency], token });
            }
            CallCommand::Listen(is_listening) => ModemRequest::Listen(is_listening),
            CallCommand::Dial(link) => ModemRequest::Dial(self.link_indexes[link.0]),
            CallCommand::HangUp => ModemRequest::HangUp,
            CallCommand::Abort => ModemRequest::Abort,
        };
        Some(HostOutput::ModemRequest { frequency, request })
    }
}
