//! The fields at the end of a frame on a net with several modes. Modes are named by their index, and 0 is the base mode.

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use super::net_frame::{NetFrame, read_option, write_option};
use crate::config::MAX_NET_MODES;

pub const FRAME_NUMBER_BITS: u32 = 5;
/// The most probes in one series.
pub const MAX_PROBE_COUNT: u8 = 4;
/// In eighths of a second.
pub const MAX_PAUSE_LENGTH: u32 = 8191;

/// The part of a plan that concerns modes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CycleModes {
    pub mode: u8,
    pub next_mode: u8,
    /// The pause holds a probe: frames of the coordinator in `mode + 1`.
    pub has_probe: bool,
    /// The time after the last slot, in eighths of a second.
    pub pause_length: u32,
    /// Identifies the coordinator's list of modes. It is 0 in the base mode, except during a series of probes.
    pub digest: u16,
}

/// A station's comparison of the current mode with the adjacent ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vote {
    /// The slower mode is no better, and no frame of the current probes has arrived.
    Same,
    Faster,
    /// Some frames of the probes have arrived, but too few.
    Undecided,
    Slower,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ModeRole {
    Vote(Vote),
    /// A frame of the coordinator, with the number of its earlier ones modulo 2^[`FRAME_NUMBER_BITS`].
    Numbered(u8),
    /// A frame of a probe, with its index in the series. Its fields other than the sender have no meaning.
    Probe(u8),
}

/// In a vote, `mode` and `probe_count` repeat the coordinator's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModeState {
    pub mode: u8,
    /// The number of probes that have started in the current series, or 0 outside of one.
    pub probe_count: u8,
    pub role: ModeRole,
}

fn read_mode(reader: &mut BitReader) -> DecodeResult<u8> {
    Ok(check_below("mode", reader.read_golomb(0)?, MAX_NET_MODES)? as u8)
}

impl CycleModes {
    fn encode(self, writer: &mut BitWriter) {
        writer.write_golomb(self.mode.into(), 0);
        write_option(Some(self.next_mode).filter(|&mode| mode != self.mode), writer, |mode, writer| {
            writer.write_golomb(mode.into(), 0)
        });
        writer.write_flag(self.has_probe);
        write_option(Some(self.pause_length).filter(|&length| length > 0), writer, |length, writer| {
            writer.write_bounded(length, MAX_PAUSE_LENGTH + 1)
        });
        writer.write_bits(self.digest, 16);
    }

    fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let mode = read_mode(reader)?;
        Ok(Self {
            mode,
            next_mode: read_option(reader, read_mode)?.unwrap_or(mode),
            has_probe: reader.read_flag()?,
            pause_length: read_option(reader, |reader| reader.read_bounded(MAX_PAUSE_LENGTH + 1))?.unwrap_or(0),
            digest: reader.read_bits(16)? as u16,
        })
    }
}

impl ModeState {
    fn encode(self, writer: &mut BitWriter) {
        writer.write_golomb(self.mode.into(), 0);
        writer.write_golomb(self.probe_count.into(), 0);
        writer.write_flag(matches!(self.role, ModeRole::Vote(_)));
        match self.role {
            ModeRole::Vote(vote) => writer.write_unary(vote as u32),
            ModeRole::Numbered(number) | ModeRole::Probe(number) => {
                writer.write_flag(matches!(self.role, ModeRole::Probe(_)));
                writer.write_bits(number, FRAME_NUMBER_BITS);
            }
        }
    }

    fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let mode = read_mode(reader)?;
        let probe_count = check_below("probe count", reader.read_golomb(0)?, usize::from(MAX_PROBE_COUNT) + 1)? as u8;
        let role = if reader.read_flag()? {
            ModeRole::Vote([Vote::Same, Vote::Faster, Vote::Undecided, Vote::Slower][reader.read_unary(4)? as usize])
        } else {
            let build_role = if reader.read_flag()? { ModeRole::Probe } else { ModeRole::Numbered };
            build_role(reader.read_bits(FRAME_NUMBER_BITS)? as u8)
        };
        Ok(Self { mode, probe_count, role })
    }
}

impl NetFrame {
    /// Writes nothing for a net without modes.
    pub(super) fn encode_modes(&self, writer: &mut BitWriter) {
        let modes = self.plan.as_ref().map(|plan| plan.modes).filter(|&modes| modes != CycleModes::default());
        if modes.is_some() || self.mode_state.is_some() {
            writer.write_flag(true);
            write_option(self.mode_state, writer, ModeState::encode);
            if self.plan.is_some() {
                write_option(modes, writer, CycleModes::encode);
            }
        }
    }

    /// The padding of a frame without these fields is zeros.
    pub(super) fn decode_modes(&mut self, reader: &mut BitReader) -> DecodeResult<()> {
        if reader.get_remaining_bits() > 0 && reader.read_flag()? {
            self.mode_state = read_option(reader, ModeState::decode)?;
            if let Some(plan) = &mut self.plan {
                plan.modes = read_option(reader, CycleModes::decode)?.unwrap_or_default();
            }
        }
        Ok(())
    }
}
