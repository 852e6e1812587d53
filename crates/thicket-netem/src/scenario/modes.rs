//! The modes of a net's modems, and the signal-to-noise ratio (SNR) that decides which of them a link delivers.

use serde::{Deserialize, Serialize};

use super::{Link, Net, convert_us_to_seconds};

/// The rate, and the SNR in 3 kHz for a bit error rate of 1e-5, of each serial-tone mode of MIL-STD-188-110 on two paths
/// of 2 ms and 1 Hz. The values below 600 bps are extrapolated.
const SERIAL_TONE_MODES: [(u32, f64); 6] = [(75, -2.0), (150, 1.0), (300, 4.0), (600, 7.0), (1200, 11.0), (2400, 18.0)];
/// If the bit error rate changes tenfold in 2 dB, half of all frames of 1,100 bits arrive this far below that SNR, with this slope.
const SERIAL_TONE_OFFSET_DB: f64 = 3.5;
const SERIAL_TONE_SLOPE_DB: f64 = 0.65;

/// `bps`, `block_bytes`, `mtu_bytes` and `preamble_ms` replace the values of the links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mode {
    pub name: String,
    pub bps: u32,
    pub block_bytes: u32,
    pub mtu_bytes: u32,
    pub preamble_ms: u32,
    /// The SNR at which noise destroys half of all frames.
    pub snr_db: f64,
    /// The odds of a frame's arrival grow by a factor of e in this many decibels.
    pub slope_db: f64,
}

impl Mode {
    /// Returns the modes of MIL-STD-188-110 for a net of links like `link`, and the SNR that the first requires. That one has the
    /// rate of `link`, and the requirement of the slowest standard mode that is at least as fast.
    pub fn list_serial_tone_modes(link: &Link) -> (Vec<Self>, f64) {
        let build_mode = |(bps, required_db): (u32, f64)| Self {
            name: bps.to_string(),
            bps,
            block_bytes: link.block_bytes,
            mtu_bytes: if bps == link.bps { link.mtu_bytes } else { link.mtu_bytes.max((bps / 2).min(240)) },
            preamble_ms: link.preamble_ms,
            snr_db: required_db - SERIAL_TONE_OFFSET_DB,
            slope_db: SERIAL_TONE_SLOPE_DB,
        };
        let index = SERIAL_TONE_MODES.partition_point(|&(bps, _)| bps < link.bps).min(SERIAL_TONE_MODES.len() - 1);
        let (_, required_db) = SERIAL_TONE_MODES[index];
        let faster = SERIAL_TONE_MODES[index + 1..].iter().copied();
        (std::iter::once((link.bps, required_db)).chain(faster).map(build_mode).collect(), required_db)
    }

    /// Returns the probability that noise spares a frame at `snr_db`.
    pub fn compute_success(&self, snr_db: f64) -> f64 {
        1.0 / (1.0 + ((self.snr_db - snr_db) / self.slope_db).exp())
    }
}

/// The values of a link, or of one mode of its net, that determine a frame's airtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameFormat {
    pub bps: u32,
    pub mtu_bytes: u32,
    pub preamble_ms: u32,
    block_bytes: u32,
    frame_overhead_bytes: u32,
}

impl FrameFormat {
    pub fn get_wire_bytes(self, datagram_bytes: usize) -> u64 {
        (datagram_bytes as u64 + u64::from(self.frame_overhead_bytes)).next_multiple_of(u64::from(self.block_bytes))
    }
}

impl<NodeId> Link<NodeId> {
    pub fn get_format(&self, mode: Option<&Mode>) -> FrameFormat {
        let Self { bps, mtu_bytes, preamble_ms, block_bytes, frame_overhead_bytes, .. } = *self;
        match mode {
            Some(&Mode { bps, mtu_bytes, preamble_ms, block_bytes, .. }) => {
                FrameFormat { bps, mtu_bytes, preamble_ms, block_bytes, frame_overhead_bytes }
            }
            None => FrameFormat { bps, mtu_bytes, preamble_ms, block_bytes, frame_overhead_bytes },
        }
    }

    /// Interpolates `snr_db`, whose first and last value hold outside of its times. Returns `None` if it is empty.
    pub fn get_snr_db(&self, time_us: u64) -> Option<f64> {
        let time_s = convert_us_to_seconds(time_us);
        let (earlier, later) = self.snr_db.split_at(self.snr_db.partition_point(|&(at_s, _)| at_s <= time_s));
        match (earlier.last(), later.first()) {
            (Some(&(start_s, start_db)), Some(&(end_s, end_db))) => {
                Some(start_db + (end_db - start_db) * (time_s - start_s) / (end_s - start_s))
            }
            (earlier, later) => earlier.or(later).map(|&(_, snr_db)| snr_db),
        }
    }
}

/// `net` is that of `link`.
pub(super) fn check_snr(link: &Link, net: Option<&Net>) -> Result<(), String> {
    if !link.snr_db.is_empty() && net.is_none_or(|net| net.modes.is_empty()) {
        return Err("snr_db is set, so the link needs a net with modes".to_owned());
    }
    let mut previous_s = 0.0;
    for (index, &(at_s, snr_db)) in link.snr_db.iter().enumerate() {
        if !(at_s.is_finite() && at_s >= previous_s && (-200.0..=200.0).contains(&snr_db)) {
            return Err(format!(
                "snr_db[{index}] is [{at_s}, {snr_db}], expected a time of at least {previous_s} and -200 to 200 dB"
            ));
        }
        previous_s = at_s;
    }
    Ok(())
}

/// `link` is one of `net`.
pub(super) fn check_modes(net: &Net, link: &Link) -> Result<(), String> {
    for (index, mode) in net.modes.iter().enumerate() {
        let earlier = &net.modes[..index];
        let expected = if earlier.iter().any(|other| other.name == mode.name) {
            "a name that no earlier mode has".to_owned()
        } else if index == 0 && link.get_format(Some(mode)) != link.get_format(None) {
            format!("the bps, block_bytes, mtu_bytes and preamble_ms of link {:?}", link.name)
        } else if let Some(slower) = earlier.last().filter(|slower| slower.bps >= mode.bps) {
            format!("bps above {}", slower.bps)
        } else if [mode.block_bytes, mode.mtu_bytes].iter().any(|bytes| !(1..=u32::from(u16::MAX)).contains(bytes)) {
            format!("block_bytes and mtu_bytes from 1 to {}", u16::MAX)
        } else if !(mode.snr_db.is_finite() && mode.slope_db.is_finite() && mode.slope_db > 0.0) {
            "a finite snr_db, and slope_db above 0".to_owned()
        } else {
            continue;
        };
        return Err(format!("modes[{index}] is {mode:?}, expected {expected}"));
    }
    Ok(())
}
