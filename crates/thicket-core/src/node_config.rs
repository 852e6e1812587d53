//! The part of the node's interface that applies a roster update to its links and nets.

use std::sync::Arc;

use crate::config::Config;
use crate::config_error::ConfigError;
use crate::event::SendError;
use crate::message::{Draft, LinkId, MAX_DRAFT_BYTES, MessageId, MessageKind, NetId, Priority, RoomId, ServerId};
use crate::node::Node;
use crate::storage::Storage;
use crate::time::Instant;

impl<S: Storage + 'static> Node<S> {
    /// Returns whether a station of `net` has sent `datagram`. Like [`Self::is_from_peer`], it changes nothing.
    pub fn is_from_net(&self, net: NetId, datagram: &[u8]) -> bool {
        self.engine.as_ref().is_ok_and(|engine| engine.is_from_net(net, datagram))
    }

    /// Sends a signed roster update only to `recipients`, which are other servers in ascending order.
    pub fn send_addressed_update(
        &mut self,
        now: Instant,
        recipients: Vec<ServerId>,
        payload: Vec<u8>,
    ) -> Result<MessageId, SendError> {
        if payload.len() > MAX_DRAFT_BYTES {
            let byte_count = payload.len();
            return Err(SendError::InvalidDraft(format!(
                "payload has {byte_count} bytes, but the limit is {MAX_DRAFT_BYTES}"
            )));
        }
        let (room, kind, priority) = (RoomId::UNDISCLOSED, MessageKind::Roster, Priority::Urgent);
        let draft = Draft { room, kind, priority, user: Arc::default(), payload: payload.into() };
        self.apply_timed_input(now, |engine, store| engine.send_addressed_draft(now, store, recipients, draft))?
    }

    /// Applies the links and the nets of `config`. Returns whether that took a [restart](Self::restart_with_config), which further
    /// stations, and their new keys and retirements, do not. Even then the node stays in the terms of its nets, so a coordinator remains one.
    pub fn update_neighbors(
        &mut self,
        now: Instant,
        config: Config,
        previous_links: &[Option<LinkId>],
    ) -> Result<bool, ConfigError> {
        config.validate()?;
        let has_same_stations = config.nets.len() == self.config.nets.len()
            && config.nets.iter().zip(&self.config.nets).all(|(net, previous)| net.continues(previous));
        if config.links == self.config.links && has_same_stations {
            Arc::make_mut(&mut self.config).nets.clone_from(&config.nets);
            self.apply_timed_input(now, |engine, _| engine.update_net_stations(now, &config)).ok();
            return Ok(false);
        }
        let nets = self.engine.as_mut().ok().map(|engine| engine.take_nets(now));
        self.restart_with_config(now, config, previous_links)?;
        if let (Ok(engine), Some(nets)) = (&mut self.engine, nets) {
            engine.continue_net_terms(now, nets);
        }
        Ok(true)
    }
}
