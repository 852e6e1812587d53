//! The part of the node's interface that applies a roster update to its links and nets.

use std::sync::Arc;

use crate::config::Config;
use crate::config_error::ConfigError;
use crate::message::LinkId;
use crate::node::Node;
use crate::storage::Storage;
use crate::time::Instant;

impl<S: Storage + 'static> Node<S> {
    /// Applies the links and the nets of `config`. Returns whether that took a [restart](Self::restart_with_config), which new keys
    /// and retirements of stations do not. Even then the node stays in the terms of its nets, so a coordinator remains one.
    pub fn update_neighbors(
        &mut self,
        now: Instant,
        config: Config,
        previous_links: &[Option<LinkId>],
    ) -> Result<bool, ConfigError> {
        config.validate()?;
        let has_same_stations = config.nets.len() == self.config.nets.len()
            && config.nets.iter().zip(&self.config.nets).all(|(net, previous)| net.has_same_servers(previous));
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
