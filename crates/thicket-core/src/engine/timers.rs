//! The node's named timers. `link` and `tree` keep the deadlines of single links and trees themselves.

use crate::time::Instant;

/// Timers that expire together run in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// Chooses the peers on shared modems, and how often dead links are dialled. Sends the reports of `health`.
    SelectPeers,
    /// Looks for better parents.
    Rebalance,
    /// Samples the progress of a catch-up.
    SampleCatchUp,
    /// Takes the next step of each search for missing messages, and declares gaps.
    Search,
    /// Offers a neighbour this server's messages that nobody requests, and reviews their copies.
    Offer,
    /// Decides over how many trees this server spreads its messages.
    Spread,
    /// Asks suppliers for the answers that they have deferred, and ages the logs.
    Audit,
    /// Frees the state of settled logs.
    Compact,
}

impl Timer {
    const ALL: [Self; 8] = [
        Self::SelectPeers,
        Self::Rebalance,
        Self::SampleCatchUp,
        Self::Search,
        Self::Offer,
        Self::Spread,
        Self::Audit,
        Self::Compact,
    ];

    /// Returns the mean interval at which the timer repeats.
    pub fn get_interval_s(self) -> f64 {
        match self {
            Self::SelectPeers | Self::Rebalance | Self::SampleCatchUp | Self::Search | Self::Offer | Self::Spread => {
                10.0
            }
            Self::Audit => 300.0,
            Self::Compact => 3600.0,
        }
    }
}

/// The deadline of each [`Timer`].
pub struct TimerTable([Instant; Timer::ALL.len()]);

impl TimerTable {
    /// Sets the timers to expire at `now`.
    pub fn new(now: Instant) -> Self {
        Self([now; Timer::ALL.len()])
    }

    /// Makes `timer` expire at `deadline`, unless it expires sooner.
    pub fn schedule(&mut self, timer: Timer, deadline: Instant) {
        self.0[timer as usize] = self.0[timer as usize].min(deadline);
    }

    /// Stops and returns the first timer that has expired at `now`.
    pub fn take_expired(&mut self, now: Instant) -> Option<Timer> {
        let timer = Timer::ALL.into_iter().find(|&timer| self.0[timer as usize] <= now)?;
        self.0[timer as usize] = Instant::NEVER;
        Some(timer)
    }

    pub fn get_next_deadline(&self) -> Instant {
        self.0.into_iter().min().unwrap_or(Instant::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_expire_once_in_declaration_order_and_keep_earlier_deadline() {
        let (start, later) = (Instant::default(), Instant::from_micros(5));
        let mut timers = TimerTable::new(start);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| timers.take_expired(start.add_seconds(1e6)))), Timer::ALL);
        assert_eq!(timers.get_next_deadline(), Instant::NEVER);
        timers.schedule(Timer::Search, later);
        timers.schedule(Timer::Search, Instant::from_micros(9));
        assert_eq!((timers.take_expired(start), timers.get_next_deadline()), (None, later));
        assert_eq!(timers.take_expired(later), Some(Timer::Search));
    }
}
