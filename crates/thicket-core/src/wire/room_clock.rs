//! The code of [`Message::room_clock`](crate::Message::room_clock).
//!
//! A live message's clock is close to the highest one that its receiver has had in that room, which is the reference of its
//! [`WindowCode`].

use std::ops::RangeInclusive;

use super::bits::{BitSink, BitSource, DecodeResult, Reader, Writer, check_below};
use super::window_code::{Window, WindowCode, WindowTable};
use crate::message::{MAX_ROOM_CLOCK, Message};

/// Returns whether `message` counts toward the reference of its room. One that names its recipients does not, so that a
/// small room needs no state at relays. Its clock is small anyway.
pub fn is_clock_reference(message: &Message) -> bool {
    message.room_clock > 0 && message.addressing.recipients.is_empty()
}

/// They are fitted to links with a queue, where bits are scarcest; see `journal/capacity.md`.
pub(super) const CLOCK_WINDOWS: WindowTable = WindowTable(&[
    Window::Near { width: 1, lead: 1 },
    Window::Near { width: 3, lead: 4 },
    Window::Near { width: 5, lead: 8 },
    Window::Near { width: 7, lead: 20 },
    Window::Absolute { order: 2 },
    Window::Near { width: 11, lead: 256 },
]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockCode {
    Window(WindowCode),
    /// The wrapping difference from a reference that the sender knows exactly, because it is in the same frame.
    Difference(u32),
}

impl ClockCode {
    pub fn from_absolute(clock: u32) -> Self {
        Self::from_clock(clock, 0..=u32::MAX)
    }

    /// Returns the shortest code that [`Self::resolve`] turns into `clock` for every reference in `references`.
    pub fn from_clock(clock: u32, references: RangeInclusive<u32>) -> Self {
        Self::Window(CLOCK_WINDOWS.find_code(clock, references))
    }

    pub fn resolve(self, reference: u32) -> DecodeResult<u32> {
        let clock = match self {
            Self::Window(code) => CLOCK_WINDOWS.expand_code(code, reference),
            Self::Difference(difference) => reference.wrapping_add(difference).into(),
        };
        check_below("room clock", clock.cast_unsigned(), MAX_ROOM_CLOCK as usize + 1)
    }

    pub fn encode(self, writer: &mut Writer<impl BitSink>) {
        match self {
            Self::Window(code) => CLOCK_WINDOWS.write_code(code, writer),
            Self::Difference(difference) => writer.write_difference(difference, 0),
        }
    }

    /// Reads a [`Self::Window`]. Only the frame's earlier messages tell that a code is a [`Self::Difference`].
    pub fn decode(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        CLOCK_WINDOWS.read_code(reader).map(Self::Window)
    }
}
