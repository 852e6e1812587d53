//! Decodes a stream in order, by Gaussian elimination over GF(2).

use std::collections::VecDeque;

use super::{POSITION_ORIGIN, Window, expand_position};
use crate::wire::net_frame::{Acknowledgement, MAX_WINDOW_SYMBOLS, PeerParity, Segment};

/// The XOR of the symbols whose bits are set in `words` equals `value`.
struct Equation {
    /// The position of bit 0 of the first word, divided by 64.
    first_block: u64,
    words: Vec<u64>,
    value: u32,
}

impl Equation {
    fn find_last_position(&mut self) -> Option<u64> {
        while self.words.pop_if(|word| *word == 0).is_some() {}
        let last_word = self.words.last()?;
        Some(64 * (self.first_block + self.words.len() as u64 - 1) + u64::from(last_word.ilog2()))
    }

    /// Removes the term of the position that [`Self::find_last_position`] has returned.
    fn substitute_last(&mut self, position: u64, symbol: u32) {
        self.words[(position / 64 - self.first_block) as usize] ^= 1 << (position % 64);
        self.value ^= symbol;
    }

    /// `other` has the same last position.
    fn add_equation(&mut self, other: &Self) {
        if other.first_block < self.first_block {
            self.words.splice(0..0, std::iter::repeat_n(0, (self.first_block - other.first_block) as usize));
            self.first_block = other.first_block;
        }
        let words = self.words.iter_mut().skip((other.first_block - self.first_block) as usize);
        words.zip(&other.words).for_each(|(word, other_word)| *word ^= other_word);
        self.value ^= other.value;
    }
}

#[derive(Default)]
enum Slot {
    #[default]
    Missing,
    Known(u32),
    /// An equation whose last position is this one. It is solved once all earlier symbols are known.
    Pivot(Box<Equation>),
}

pub struct StreamReceiver {
    start: u64,
    /// The position of the first of `slots`.
    base: u64,
    /// The first position that is not decoded.
    next: u64,
    slots: VecDeque<Slot>,
    missing_count: usize,
}

impl StreamReceiver {
    pub fn new(start: u32) -> Self {
        let base = POSITION_ORIGIN + u64::from(start);
        Self { start: base, base, next: base, slots: VecDeque::new(), missing_count: 0 }
    }

    fn get_end(&self) -> u64 {
        self.base + self.slots.len() as u64
    }

    pub fn count_decoded(&self) -> u64 {
        self.next - self.start
    }

    /// Returns how many of the last `symbol_count` decoded symbols are still kept.
    pub fn limit_window(&self, symbol_count: u64) -> u32 {
        symbol_count.min(self.next - self.base) as u32
    }

    /// Returns the number of known symbols after the last one that is not.
    pub fn count_tail(&self) -> u32 {
        let undecoded = self.slots.range((self.next - self.base) as usize..);
        undecoded.rev().take_while(|slot| matches!(slot, Slot::Known(_))).count() as u32
    }

    /// Computes the repair symbols of `parity`, for a frame with timestamp `time`.
    pub fn fill_repairs(&self, parity: &mut PeerParity, time: u16) {
        // The other slots are in the window's hole.
        let get_symbol = |position| match self.slots[(position - self.base) as usize] {
            Slot::Known(symbol) => symbol,
            _ => 0,
        };
        let window = Window::from_peer_parity(self.next, self.get_acknowledgement().span, parity);
        window.compute_repairs(&mut parity.repairs, time, get_symbol);
    }

    pub fn get_acknowledgement(&self) -> Acknowledgement {
        let span = (self.get_end() - self.next) as u32;
        Acknowledgement { next: self.next as u32, span, deficit: self.missing_count as u32 }
    }

    /// Returns the bytes that `segment`, from a frame with timestamp `time`, has made decodable. Returns `None` if it
    /// belongs to another stream.
    pub fn handle_segment(&mut self, time: u16, segment: &Segment) -> Option<Vec<u8>> {
        let end = expand_position(segment.end, self.next);
        self.extend_slots(end)?;
        let source_start = end - u64::from(segment.source_offset) - segment.source.len() as u64;
        for (position, &symbol) in (source_start..).zip(&segment.source) {
            if position >= self.next {
                self.insert_symbol(position, symbol);
            }
        }
        self.insert_repairs(time, &Window::from_range(end - u64::from(segment.window_length)..end), &segment.repairs);
        Some(self.take_decoded_bytes())
    }

    /// The same for the `parity` of another receiver, which is in `state`.
    pub fn handle_peer_parity(&mut self, time: u16, state: Acknowledgement, parity: &PeerParity) -> Option<Vec<u8>> {
        let window = Window::from_peer_parity(expand_position(state.next, self.next), state.span, parity);
        self.extend_slots(window.range.end)?;
        self.insert_repairs(time, &window, &parity.repairs);
        Some(self.take_decoded_bytes())
    }

    /// Adds the positions below `end`. Returns `None` if that is too far away to be in this stream.
    fn extend_slots(&mut self, end: u64) -> Option<()> {
        (end.abs_diff(self.next) <= MAX_WINDOW_SYMBOLS as u64).then(|| {
            let added_count = end.saturating_sub(self.get_end()) as usize;
            self.slots.resize_with(self.slots.len() + added_count, Slot::default);
            self.missing_count += added_count;
        })
    }

    fn insert_repairs(&mut self, time: u16, window: &Window, repairs: &[u32]) {
        for (index, &value) in repairs.iter().enumerate() {
            if self.missing_count > 0 && window.range.start >= self.base {
                let words = window.draw_coefficients(time, index);
                self.insert_equation(Equation { first_block: window.range.start / 64, words, value });
            }
        }
    }

    fn insert_symbol(&mut self, position: u64, symbol: u32) {
        match std::mem::replace(&mut self.slots[(position - self.base) as usize], Slot::Known(symbol)) {
            Slot::Missing => self.missing_count -= 1,
            Slot::Known(_) => {}
            Slot::Pivot(equation) => self.insert_equation(*equation),
        }
    }

    fn insert_equation(&mut self, mut equation: Equation) {
        while let Some(position) = equation.find_last_position().filter(|&position| position >= self.next) {
            match &mut self.slots[(position - self.base) as usize] {
                Slot::Known(symbol) => equation.substitute_last(position, *symbol),
                Slot::Pivot(other) => equation.add_equation(other),
                slot @ Slot::Missing => {
                    *slot = Slot::Pivot(Box::new(equation));
                    self.missing_count -= 1;
                    return;
                }
            }
        }
    }

    fn take_decoded_bytes(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        while let Some(slot) = self.slots.get_mut((self.next - self.base) as usize) {
            let symbol = match std::mem::take(slot) {
                Slot::Missing => break,
                Slot::Known(symbol) => symbol,
                Slot::Pivot(mut equation) => {
                    while let Some(position) = equation.find_last_position() {
                        let slot = position.checked_sub(self.base).map(|index| &self.slots[index as usize]);
                        // The only term that is not known is the one that the equation is solved for.
                        equation
                            .substitute_last(position, if let Some(&Slot::Known(symbol)) = slot { symbol } else { 0 });
                    }
                    equation.value
                }
            };
            self.slots[(self.next - self.base) as usize] = Slot::Known(symbol);
            bytes.extend(symbol.to_be_bytes());
            self.next += 1;
        }
        // A later repair symbol may combine a whole window of symbols that are decoded here.
        let obsolete_count = (self.next - self.base).saturating_sub(MAX_WINDOW_SYMBOLS as u64);
        self.slots.drain(..obsolete_count as usize);
        self.base += obsolete_count;
        bytes
    }
}
