//! A bounded set of timeline positions that a client may lack, although its cursor is beyond them.

use std::fmt;

/// Its text form is `end` and `positions` in hexadecimal, separated by `_`.
#[derive(Clone, Default)]
pub struct OmittedPositions {
    /// Any position up to this one may have been omitted.
    pub end: u64,
    /// The later ones, in ascending order.
    pub positions: Vec<u64>,
}

impl OmittedPositions {
    pub const MAX_POSITION_COUNT: usize = 32;

    /// Raises `end` past all but the last [`Self::MAX_POSITION_COUNT`] of `positions`.
    pub fn new(end: u64, mut positions: Vec<u64>) -> Self {
        let excess_count = positions.len().saturating_sub(Self::MAX_POSITION_COUNT);
        let end = positions.drain(..excess_count).next_back().unwrap_or(end);
        Self { end, positions }
    }

    pub fn get_first_position(&self) -> Option<u64> {
        if self.end > 0 { Some(0) } else { self.positions.first().copied() }
    }

    pub fn contains(&self, position: u64) -> bool {
        position <= self.end || self.positions.contains(&position)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let numbers: Option<Vec<_>> = text.split('_').map(|field| u64::from_str_radix(field, 16).ok()).collect();
        numbers?.split_first().map(|(&end, positions)| Self::new(end, positions.to_vec()))
    }
}

impl fmt::Display for OmittedPositions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.end)?;
        self.positions.iter().try_for_each(|position| write!(formatter, "_{position:x}"))
    }
}
