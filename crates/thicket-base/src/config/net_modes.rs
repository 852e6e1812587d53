//! The modes of a net's modems.

use std::sync::Arc;
use std::time::Duration;

use super::{NetConfig, get_min_net_mtu_bytes};
use crate::config_error::{ConfigError, check_value};

/// Includes the base mode.
pub const MAX_NET_MODES: usize = 8;
/// The most that the fields of modes add to the header of a frame.
pub const MODE_FIELD_BYTES: usize = 9;

/// The fields have the meanings of those of [`NetConfig`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetMode {
    pub bps: f64,
    pub mtu_bytes: usize,
    pub block_bytes: usize,
    pub preamble: Duration,
}

/// The values of [`NetConfig`] itself are mode 0, the *base mode*.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NetModes {
    /// Modes 1 and higher, by ascending rate.
    pub faster: Arc<[NetMode]>,
    /// Whether a modem receives every mode. Otherwise it receives only the one that it is set to.
    pub has_detection: bool,
}

impl NetConfig {
    pub fn count_modes(&self) -> usize {
        1 + self.modes.faster.len()
    }

    /// Panics unless `index` is below [`Self::count_modes`].
    pub fn get_mode(&self, index: usize) -> NetMode {
        let Self { bps, mtu_bytes, block_bytes, preamble, .. } = *self;
        index.checked_sub(1).map_or(NetMode { bps, mtu_bytes, block_bytes, preamble }, |index| self.modes.faster[index])
    }

    /// Returns the length of the datagram that holds the longest header.
    pub fn get_min_mtu_bytes(&self) -> usize {
        get_min_net_mtu_bytes(self.stations.len()) + MODE_FIELD_BYTES * usize::from(self.count_modes() > 1)
    }

    pub(super) fn validate_modes(&self) -> Result<(), ConfigError> {
        let (count, min_bytes) = (self.count_modes(), self.get_min_mtu_bytes());
        check_value(count <= MAX_NET_MODES, "modes.count", count, format_args!("at most {MAX_NET_MODES}"))?;
        for index in 1..count {
            let (NetMode { bps, mtu_bytes, block_bytes, .. }, slower) =
                (self.get_mode(index), self.get_mode(index - 1));
            check_value(bps > slower.bps, "modes.bps", bps, format_args!("above the previous mode's {}", slower.bps))?;
            check_value(mtu_bytes >= min_bytes, "modes.mtu_bytes", mtu_bytes, format_args!("at least {min_bytes}"))?;
            check_value(block_bytes >= 1, "modes.block_bytes", block_bytes, "at least 1")?;
        }
        Ok(())
    }
}
