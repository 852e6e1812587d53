//! Which of the peer's frames have arrived, and which are declared lost.
//!
//! A declaration is final: a frame that arrives after it is dropped. A resend therefore never duplicates anything.

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::link::tuning::*;
use crate::wire::frame::LossRun;

/// Only this many frame numbers are accepted, from the first unresolved one.
pub const RECEIVE_WINDOW_FRAMES: u64 = u128::BITS as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    Replayed,
    DeclaredLost,
}

#[derive(Default)]
pub struct ReceiveWindow {
    /// The first frame number that is neither received nor declared lost.
    first_unresolved: u64,
    /// Bit `i` is set if frame `first_unresolved + i` has arrived.
    received: u128,
    /// The declared losses that the peer may not know of yet, in ascending order.
    losses: VecDeque<u64>,
    /// Bit `i` is set if frame `first_unresolved - 1 - i` was declared lost and has not arrived since.
    missing: u128,
}

impl ReceiveWindow {
    pub fn get_first_unresolved(&self) -> u64 {
        self.first_unresolved
    }

    /// Returns the first of the 256 frame numbers that a datagram can have.
    pub fn get_minimum_number(&self) -> u64 {
        self.first_unresolved.saturating_sub(RECEIVE_WINDOW_FRAMES)
    }

    pub fn check_frame(&self, number: u64) -> Result<(), Rejection> {
        match number.checked_sub(self.first_unresolved) {
            Some(offset) if offset < RECEIVE_WINDOW_FRAMES && self.received >> offset & 1 == 0 => Ok(()),
            None if self.missing & self.get_missing_bit(number) != 0 => Err(Rejection::DeclaredLost),
            _ => Err(Rejection::Replayed),
        }
    }

    /// Records a frame that passed [`Self::check_frame`].
    pub fn record_frame(&mut self, number: u64) {
        self.received |= 1 << (number - self.first_unresolved);
    }

    /// Declares the missing frames below `first_unexposed` lost, and returns whether there were any.
    pub fn resolve_frames(&mut self, first_unexposed: u64) -> bool {
        let loss_count = self.losses.len();
        while self.received & 1 == 1 || self.first_unresolved < first_unexposed {
            if self.received & 1 == 0 {
                self.losses.push_back(self.first_unresolved);
            }
            self.missing = self.missing << 1 | !self.received & 1;
            self.received >>= 1;
            self.first_unresolved += 1;
        }
        let has_new_loss = self.losses.len() > loss_count;
        // The peer cannot have sent so many further frames without knowing of a loss.
        self.forget_losses(self.get_minimum_number());
        has_new_loss
    }

    /// `number` is below `first_unresolved`.
    fn get_missing_bit(&self, number: u64) -> u128 {
        1u128.checked_shl((self.first_unresolved - 1 - number) as u32).unwrap_or(0)
    }

    /// Records the arrival of a frame that was declared lost, so that a copy of it counts as a replay.
    pub fn mark_late(&mut self, number: u64) {
        self.missing &= !self.get_missing_bit(number);
    }

    /// Returns the unconfirmed losses, newest first.
    pub fn list_loss_runs(&self) -> SmallVec<[LossRun; 4]> {
        let (mut runs, mut next) = (SmallVec::<[LossRun; 4]>::new(), self.first_unresolved);
        for &number in self.losses.iter().rev() {
            match runs.last_mut() {
                Some(run) if number + 1 == next => run.length += 1,
                _ => runs.push(LossRun { distance: (next - number - 1) as u32, length: 1 }),
            }
            next = number;
        }
        runs
    }

    /// Returns whether the list of losses leaves too little of a short frame for content.
    pub fn has_long_loss_list(&self) -> bool {
        self.losses.len() > MAX_LOSS_LIST_BITS / 32 && LossRun::count_bits(&self.list_loss_runs()) > MAX_LOSS_LIST_BITS
    }

    /// Stops listing the losses below `acknowledgement`, which the peer has received.
    pub fn forget_losses(&mut self, acknowledgement: u64) {
        while self.losses.pop_front_if(|number| *number < acknowledgement).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_frame_that_arrives_within_reorder_count() {
        let mut window = ReceiveWindow::default();
        window.record_frame(1);
        assert!(!window.resolve_frames(0));
        assert_eq!(window.check_frame(1), Err(Rejection::Replayed));
        assert_eq!(window.check_frame(0), Ok(()));
        window.record_frame(0);
        assert!(!window.resolve_frames(0));
        assert_eq!(window.get_first_unresolved(), 2);
    }

    #[test]
    fn rejects_frame_after_declaring_it_lost() {
        let mut window = ReceiveWindow::default();
        window.record_frame(2);
        assert!(window.resolve_frames(1));
        assert_eq!(window.check_frame(0), Err(Rejection::DeclaredLost));
        assert_eq!(window.check_frame(1), Ok(()));
        window.mark_late(0);
        assert_eq!(window.check_frame(0), Err(Rejection::Replayed));
    }

    #[test]
    fn lists_fade_as_one_run() {
        let mut window = ReceiveWindow::default();
        window.record_frame(100);
        window.resolve_frames(100);
        assert_eq!(window.list_loss_runs()[..], [LossRun { distance: 1, length: 100 }]);
        assert!(!window.has_long_loss_list());
    }

    #[test]
    fn longest_loss_list_fits_beside_other_fields_in_smallest_mtu() {
        for (lost_count, received_count) in (1..5).flat_map(|lost| (1..5).map(move |received| (lost, received))) {
            let mut window = ReceiveWindow::default();
            for number in (0..1000).filter(|number| number % (lost_count + received_count) >= lost_count) {
                window.record_frame(number);
                window.resolve_frames(number);
                assert!(LossRun::count_bits(&window.list_loss_runs()) <= 240);
            }
            assert!(window.has_long_loss_list());
        }
    }
}
