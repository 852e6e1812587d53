//! Adaptive modes. Each station measures the delivery of the coordinator's frames and votes (`voter`), the coordinator chooses one
//! mode for each cycle (`chooser`), and the plan determines when the modems change it (`timing`).
//!
//! Invariant: a net leaves the base mode only for as long as every station answers, and a station without plans is in the base mode.
//! `journal/adaptive-modes.md` has the measurements behind the constants.

mod chooser;
mod timing;
mod voter;

pub use chooser::{ModeChooser, NetConditions};
pub use voter::ModeVoter;

use crate::config::NetConfig;
use crate::wire::net_modes::CycleModes;

/// The number of frames in one probe.
pub const PROBE_FRAME_COUNT: u8 = 4;

fn compute_digest(net: &NetConfig) -> u16 {
    let mut hasher = blake3::Hasher::new();
    for mode in net.modes.faster.iter() {
        // The MTU depends on a station's own AX.25 header.
        for value in [mode.bps as u64, mode.block_bytes as u64, mode.preamble.as_millis() as u64] {
            hasher.update(&value.to_be_bytes());
        }
    }
    u16::from_be_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Returns whether the indexes in `modes` name the same modes in `net` as at the coordinator.
pub fn is_compatible(net: &NetConfig, modes: CycleModes) -> bool {
    let highest_mode = usize::from(modes.next_mode.max(modes.mode + u8::from(modes.has_probe)));
    modes == CycleModes::default() || highest_mode < net.count_modes() && modes.digest == compute_digest(net)
}
