//! Decodes a stream in order, by Gaussian elimination over GF(2^8).

use std::collections::VecDeque;

use super::field::{combine_symbols, invert_element, multiply_elements, multiply_symbol};
use super::{POSITION_ORIGIN, Window, expand_position};
use crate::wire::net_frame::{Acknowledgement, MAX_WINDOW_SYMBOLS, PeerParity, Segment};

/// The sum of the symbols at the positions of `terms`, each times its coefficient, equals `value`.
struct Equation {
    /// In ascending order, and without a coefficient of 0.
    terms: Vec<(u64, u8)>,
    value: u32,
}

impl Equation {
    fn multiply_by(&mut self, factor: u8) {
        self.terms.iter_mut().for_each(|(_, coefficient)| *coefficient = multiply_elements(*coefficient, factor));
        self.value = multiply_symbol(self.value, factor);
    }

    /// Adds `other` times `factor`.
    fn add_equation(&mut self, other: &Self, factor: u8) {
        let mut own_terms = std::mem::take(&mut self.terms).into_iter().peekable();
        self.terms.reserve(own_terms.len().max(other.terms.len()));
        for &(position, coefficient) in &other.terms {
            self.terms.extend(std::iter::from_fn(|| own_terms.next_if(|term| term.0 < position)));
            let own_coefficient = own_terms.next_if(|term| term.0 == position).map_or(0, |term| term.1);
            let sum = own_coefficient ^ multiply_elements(coefficient, factor);
            self.terms.extend((sum != 0).then_some((position, sum)));
        }
        self.terms.extend(own_terms);
        self.value ^= multiply_symbol(other.value, factor);
    }
}

#[derive(Default)]
enum Slot {
    #[default]
    Missing,
    Known(u32),
    /// An equation whose last term is this position with the coefficient 1. It is solved once all earlier symbols are known.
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

    fn find_symbol(&self, position: u64) -> Option<u32> {
        match self.slots[(position - self.base) as usize] {
            Slot::Known(symbol) => Some(symbol),
            _ => None,
        }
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
        // The positions that are not known are in the window's hole.
        let get_symbol = |position| self.find_symbol(position).unwrap_or(0);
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
                let equation = self.substitute_symbols(window.draw_coefficients(time, index), value);
                self.insert_equation(equation);
            }
        }
    }

    /// Returns the equation of those of `terms` whose symbols are not known, if all of them add up to `value`.
    fn substitute_symbols(&self, terms: impl Iterator<Item = (u64, u8)>, value: u32) -> Equation {
        let mut unknown_terms = Vec::new();
        let known_sum = combine_symbols(terms.filter_map(|(position, coefficient)| {
            let symbol = self.find_symbol(position);
            if symbol.is_none() {
                unknown_terms.push((position, coefficient));
            }
            Some((symbol?, coefficient))
        }));
        Equation { terms: unknown_terms, value: value ^ known_sum }
    }

    fn insert_symbol(&mut self, position: u64, symbol: u32) {
        match std::mem::replace(&mut self.slots[(position - self.base) as usize], Slot::Known(symbol)) {
            Slot::Missing => self.missing_count -= 1,
            Slot::Known(_) => {}
            Slot::Pivot(equation) => self.insert_equation(*equation),
        }
    }

    fn insert_equation(&mut self, mut equation: Equation) {
        while let Some(&(position, coefficient)) = equation.terms.last().filter(|term| term.0 >= self.next) {
            match &mut self.slots[(position - self.base) as usize] {
                Slot::Known(symbol) => {
                    equation.terms.pop();
                    equation.value ^= multiply_symbol(*symbol, coefficient);
                }
                Slot::Pivot(other) => equation.add_equation(other, coefficient),
                slot @ Slot::Missing => {
                    equation.multiply_by(invert_element(coefficient));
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
                // The only term that is not known is the one that the equation is solved for.
                Slot::Pivot(equation) => self.substitute_symbols(equation.terms.into_iter(), equation.value).value,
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
