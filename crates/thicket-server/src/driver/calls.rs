//! Runs a dialer for each connected modem.

use std::sync::Arc;

use thicket_core::dialing::{CallCommand, CallStatus, DialLink, Dialer};
use thicket_core::{Instant, LinkId};

use super::Driver;
use crate::keys::generate_secret;
use crate::links::ReceivedFrame;
use crate::links::dial::{DeviceCommand, DialModem};

pub(super) struct DialedModem {
    modem: Arc<DialModem>,
    /// The index of one of its links in the configuration. All have the same quiet hours.
    index: usize,
    dialer: Dialer,
}

impl Driver {
    /// Call it after each change of the modems or of the core's links. A modem that stays open keeps its call.
    pub(super) fn update_dialers(&mut self) {
        let (now, mut previous) = (self.clock.get_now(), std::mem::take(&mut self.dialed_modems));
        let modems = Vec::from_iter(self.modems.iter().map(|modem| modem.clone().get_dial_modem()));
        for (index, modem) in modems.iter().enumerate().filter_map(|(index, modem)| Some((index, modem.as_ref()?))) {
            let is_same = |dialed: &DialedModem| Arc::ptr_eq(&dialed.modem, modem);
            if self.dialed_modems.iter().any(is_same) {
                continue;
            }
            let build_link = |(link, &index): (usize, &usize)| -> Option<DialLink> {
                let config = &self.files.config.links[index];
                let dial = config
                    .dial
                    .as_ref()
                    .filter(|_| modems[index].as_ref().is_some_and(|other| Arc::ptr_eq(other, modem)))?;
                Some(dial.to_dial_link(LinkId(link), self.resolved.core.links[link].peer, config.bps))
            };
            let links = Vec::from_iter(self.resolved.link_indexes.iter().enumerate().filter_map(build_link));
            let mut dialer = match previous.iter().position(is_same) {
                Some(position) => previous.swap_remove(position).dialer,
                None => Dialer::new(now, self.resolved.core.server, &[], generate_secret()),
            };
            dialer.set_links(now, &links);
            self.dialed_modems.push(DialedModem { modem: modem.clone(), index, dialer });
        }
    }

    /// Returns `false` if `frame` is not from a connected modem.
    pub(super) fn handle_call_input(&mut self, now: Instant, frame: &ReceivedFrame) -> bool {
        let Some(position) = self.dialed_modems.iter().position(|dialed| dialed.modem.has_received(frame)) else {
            return false;
        };
        let dialer = &mut self.dialed_modems[position].dialer;
        if let Some(event) = frame.call_event {
            dialer.handle_event(now, &mut self.node, event);
        } else if let Some(link) = dialer.handle_frame(&frame.data)
            && !self.is_isolated()
            && self.handle_datagram(now, self.resolved.link_indexes[link.0], &frame.data)
        {
            self.dialed_modems[position].dialer.record_authentic_frame();
        }
        true
    }

    pub(super) fn run_dialers(&mut self) {
        for position in 0..self.dialed_modems.len() {
            let now = self.clock.get_now();
            let is_silenced = self.is_silenced(now, self.dialed_modems[position].index);
            let DialedModem { modem, dialer, .. } = &mut self.dialed_modems[position];
            while let Some(command) = dialer.poll_command(now, &mut self.node, is_silenced) {
                match command {
                    CallCommand::SendDatagram(transmit) => modem.send_frame(&transmit.datagram),
                    CallCommand::SendToken(token) => modem.send_frame(&token),
                    CallCommand::Listen(is_listening) => modem.send_command(DeviceCommand::Listen(is_listening)),
                    CallCommand::HangUp => modem.send_command(DeviceCommand::HangUp),
                    CallCommand::Abort => modem.send_command(DeviceCommand::Abort),
                    CallCommand::Dial(link) => {
                        let config = &self.files.config.links[self.resolved.link_indexes[link.0]];
                        tracing::debug!(link = config.name, "dialling");
                        config
                            .dial
                            .iter()
                            .for_each(|dial| modem.send_command(DeviceCommand::Dial(dial.peer_address.clone())));
                    }
                }
            }
        }
    }

    pub(super) fn get_dialer_timeout(&self) -> Instant {
        self.dialed_modems.iter().map(|dialed| dialed.dialer.poll_timeout()).min().unwrap_or(Instant::NEVER)
    }

    pub(super) fn find_call_status(&self, link: LinkId) -> Option<CallStatus> {
        self.dialed_modems.iter().find_map(|dialed| dialed.dialer.get_status(link))
    }
}
