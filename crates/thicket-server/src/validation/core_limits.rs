//! Applies the core's limits to one link or net.

use std::sync::Arc;

use anyhow::Result;
use thicket_core::{Config, ConfigError, Federation, ServerId, Station};

use crate::config::{LinkConfig, ModemConfig, NetConfig};

/// Applies the core's range checks to `link` alone, so that they also cover a link whose peer is not in the roster yet.
pub(super) fn validate_link(link: &LinkConfig, modem: Option<&ModemConfig>) -> Result<(), ConfigError> {
    let modems = modem.map_or(&[][..], std::slice::from_ref);
    let config = Config {
        links: vec![link.to_core_config(ServerId(1), [0; 32], modems)],
        modems: modems.iter().map(ModemConfig::to_core_config).collect(),
        ..build_empty_config()?
    };
    config.validate().map_err(|error| ConfigError { field: error.field.replace("links[0].", ""), ..error })
}

/// Like [`validate_link`], for a net.
pub(super) fn validate_net(net: &NetConfig) -> Result<()> {
    let indexes = (0..=u16::MAX).take(net.list_stations().count().max(1));
    let stations =
        indexes.map(|index| Station { server: ServerId(index), public_key: [0; 32], is_retired: false }).collect();
    let config = Config { nets: vec![net.to_core_config(stations)?], ..build_empty_config()? };
    Ok(config.validate().map_err(|error| ConfigError {
        field: error.field.replace("nets[0].", "").replace("modes.", "faster_profiles."),
        ..error
    })?)
}

fn build_empty_config() -> Result<Config, ConfigError> {
    Ok(Config {
        server: ServerId(0),
        private_key: [0; 32],
        previous_private_key: None,
        history_limit: None,
        carried_servers: Vec::new(),
        roster: Arc::default(),
        accepts_any_user: false,
        federation: Arc::new(Federation::new(Vec::new(), 1, 1)?),
        links: Vec::new(),
        modems: Vec::new(),
        nets: Vec::new(),
        text_model: 0,
    })
}
