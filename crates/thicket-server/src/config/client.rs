//! The `[client]` section.

use std::path::Path;

use serde::{Deserialize, Serialize};

/// Settings of the client APIs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientConfig {}

impl ClientConfig {
    /// Interprets relative paths as relative to the directory of the configuration file.
    pub(super) fn resolve_paths(&mut self, _base_directory: &Path) {}
}
