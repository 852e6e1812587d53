//! The records with which a neighbour keeps a copy of what a node has spent of a budget.

use serde::{Deserialize, Serialize};

use super::bits::{BitReader, BitWriter, DecodeResult};

pub const SPENDING_UNIT_BYTES: u64 = 64;
const UNITS_ORDER: u32 = 8;
const VALUE_ORDER: u32 = 6;

/// Upper bounds in [`SPENDING_UNIT_BYTES`], which hold until the next announcement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spending {
    /// On all bytes that were ever offered under the budget.
    pub total_units: u32,
    /// On the bytes in the budget's window.
    pub window_units: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpendingKind {
    /// The sender's spending, the rate at which its budget lasts exactly for the window, and whether it paces its
    /// acknowledgements.
    Announced { mean_bps: u32, is_paced: bool },
    /// The receiver's last announcement, which the sender has had for at least this time.
    Recorded { age_s: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpendingRecord {
    /// Whether the budget is that of a shared modem, or of the link.
    pub is_modem: bool,
    pub spending: Spending,
    pub kind: SpendingKind,
}

impl SpendingRecord {
    pub fn encode(&self, writer: &mut BitWriter) {
        let (SpendingKind::Announced { mean_bps: value, .. } | SpendingKind::Recorded { age_s: value }) = self.kind;
        writer.write_flag(self.is_modem);
        writer.write_golomb(self.spending.total_units, UNITS_ORDER);
        writer.write_golomb(self.spending.window_units, UNITS_ORDER);
        writer.write_golomb(value, VALUE_ORDER);
        writer.write_flag(matches!(self.kind, SpendingKind::Recorded { .. }));
        if let SpendingKind::Announced { is_paced, .. } = self.kind {
            writer.write_flag(is_paced);
        }
    }

    pub fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let is_modem = reader.read_flag()?;
        let spending =
            Spending { total_units: reader.read_golomb(UNITS_ORDER)?, window_units: reader.read_golomb(UNITS_ORDER)? };
        let value = reader.read_golomb(VALUE_ORDER)?;
        let kind = if reader.read_flag()? {
            SpendingKind::Recorded { age_s: value }
        } else {
            SpendingKind::Announced { mean_bps: value, is_paced: reader.read_flag()? }
        };
        Ok(Self { is_modem, spending, kind })
    }
}
