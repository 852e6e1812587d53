//! Decides when an update that changes or removes a connection is in effect, and when it stays so.
//!
//! The server applies the update, and sends a *check* to each server at the other end of that connection. If all answer, a path still
//! joins them, so a correction would reach whichever of them it would have reached before. Otherwise it returns to what it had.

use std::collections::BTreeSet;

use thicket_core::{Instant, ServerId};

use crate::roster::ConnectionUpdate;

/// How long an unconfirmed update stays in effect.
const TRIAL_TIMEOUT_S: f64 = 900.0;
/// A trial starts this long after the last answer, so that the peer gets this server's answer and starts at about the same time.
const START_DELAY_S: f64 = 60.0;
/// The first interval between checks, for each peer. It doubles up to the limit.
const CHECK_INTERVAL_S: f64 = 60.0;
const MAX_CHECK_INTERVAL_S: f64 = 6.0 * 3600.0;
/// The time between a failed trial and the next, while the peers answer. It doubles with each failure.
const RETRY_INTERVAL_S: f64 = 3600.0;
const MAX_RETRY_DOUBLINGS: u32 = 5;
/// A link that is down this long after the update's arrival may need the update to come up.
const LINK_TIMEOUT_S: f64 = 120.0;
/// After a failure, such a link keeps its old settings for a random time from one to two trial timeouts. That doubles this often.
const MAX_ALTERNATION_DOUBLINGS: u32 = 2;

pub(crate) struct Trial {
    pub update: ConnectionUpdate,
    peers: BTreeSet<ServerId>,
    /// Those of `peers` that have not answered a check with `nonce`.
    pub silent_peers: BTreeSet<ServerId>,
    pub nonce: u64,
    check_at: Instant,
    check_interval_s: f64,
    /// `Some` while the update is in effect.
    deadline: Option<Instant>,
    /// Otherwise, when it may take effect once all peers have answered, and when regardless of that if its link is down.
    retry_at: Instant,
    forced_at: Instant,
    pub failure_count: u32,
}

impl Trial {
    /// A removal waits for the answers of `peers` over the old connection, since it would fail while one of them is switched off.
    pub fn new(now: Instant, update: ConnectionUpdate, peers: BTreeSet<ServerId>, random_value: u64) -> Self {
        let mut trial = Self {
            update,
            peers,
            silent_peers: BTreeSet::new(),
            nonce: 0,
            check_at: now,
            check_interval_s: 0.0,
            deadline: None,
            retry_at: now,
            forced_at: now.add_seconds(LINK_TIMEOUT_S),
            failure_count: 0,
        };
        trial.start_checks(now, random_value);
        trial
    }

    fn start_checks(&mut self, check_at: Instant, nonce: u64) {
        (self.silent_peers, self.nonce, self.check_at) = (self.peers.clone(), nonce, check_at);
        self.check_interval_s = CHECK_INTERVAL_S * self.peers.len() as f64;
    }

    pub fn is_in_effect(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn has_passed(&self) -> bool {
        self.is_in_effect() && self.silent_peers.is_empty()
    }

    pub fn handle_answer(&mut self, now: Instant, peer: ServerId, nonce: u64) {
        if nonce == self.nonce && self.silent_peers.remove(&peer) {
            self.retry_at = self.retry_at.max(now.add_seconds(START_DELAY_S));
        }
    }

    /// Call it repeatedly while the update is due to be in effect but cannot be applied. Answers would prove nothing then.
    pub fn postpone_checks(&mut self, now: Instant, random_value: u64) {
        self.deadline = Some(now.add_seconds(TRIAL_TIMEOUT_S));
        self.start_checks(now.add_seconds(CHECK_INTERVAL_S), random_value);
    }

    /// A retired peer will never answer.
    pub fn retain_peers(&mut self, is_active: impl Fn(&ServerId) -> bool) {
        self.peers.retain(&is_active);
        self.silent_peers.retain(&is_active);
    }

    /// Returns whether [`Self::is_in_effect`] has changed. `is_link_down` says that the update changes a link that does not work.
    pub fn update_state(&mut self, now: Instant, is_link_down: bool, random_value: u64) -> bool {
        match self.deadline {
            None if self.silent_peers.is_empty() && now >= self.retry_at || is_link_down && now >= self.forced_at => {
                self.deadline = Some(now.add_seconds(TRIAL_TIMEOUT_S));
                self.start_checks(now, random_value);
            }
            Some(deadline) if now >= deadline && !self.has_passed() => {
                let get_factor = |max_doublings| f64::from(1 << self.failure_count.min(max_doublings));
                // The two ends alternate independently, so that each combination of their settings occurs.
                let random_factor = 1.0 + random_value as f64 / u64::MAX as f64;
                self.forced_at =
                    now.add_seconds(TRIAL_TIMEOUT_S * random_factor * get_factor(MAX_ALTERNATION_DOUBLINGS));
                self.retry_at = now.add_seconds(RETRY_INTERVAL_S * get_factor(MAX_RETRY_DOUBLINGS));
                (self.deadline, self.failure_count) = (None, self.failure_count + 1);
                self.start_checks(self.retry_at, random_value);
            }
            _ => return false,
        }
        true
    }

    /// Returns the peers that are due a check. It is repeated because a server that is recovering its disk ignores it.
    pub fn take_due_checks(&mut self, now: Instant) -> Vec<ServerId> {
        if now < self.check_at {
            return Vec::new();
        }
        self.check_at = now.add_seconds(self.check_interval_s);
        self.check_interval_s = (2.0 * self.check_interval_s).min(MAX_CHECK_INTERVAL_S);
        self.silent_peers.iter().copied().collect()
    }
}

/// The payload of a [`thicket_core::MessageKind::PATH_CHECK`]: whether it is an answer (1 byte), and the nonce (8).
pub(crate) fn encode_check(is_answer: bool, nonce: u64) -> Vec<u8> {
    [&[u8::from(is_answer)][..], &nonce.to_be_bytes()].concat()
}

pub(crate) fn decode_check(payload: &[u8]) -> Option<(bool, u64)> {
    let (&is_answer, nonce) = payload.split_first()?;
    Some((is_answer != 0, u64::from_be_bytes(nonce.try_into().ok()?)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Connection;

    const PEER: ServerId = ServerId(1);

    fn get_time(time_s: f64) -> Instant {
        Instant::default().add_seconds(time_s)
    }

    fn create_trial() -> Trial {
        let entry = Connection::RemovedLink { camp: "hq".to_owned(), name: "hq-north".to_owned() };
        Trial::new(get_time(0.0), ConnectionUpdate { version: 1, entry }, [PEER].into(), 1)
    }

    #[test]
    fn only_an_answer_to_a_check_of_the_running_trial_confirms_it() {
        let mut trial = create_trial();
        assert!(!trial.update_state(get_time(8000.0), false, 2), "the trial has started while the peer is off");
        trial.handle_answer(get_time(9000.0 - START_DELAY_S), PEER, 1);
        assert!(!trial.update_state(get_time(8999.0), false, 2), "the trial has started before the peer's");
        assert!(trial.update_state(get_time(9000.0), false, 2));
        trial.handle_answer(get_time(9000.0), PEER, 1);
        assert!(trial.is_in_effect() && !trial.has_passed());

        assert!(trial.update_state(get_time(9000.0 + TRIAL_TIMEOUT_S), false, 3));
        trial.handle_answer(get_time(9000.0 + TRIAL_TIMEOUT_S), PEER, 2);
        let retry_at = get_time(9000.0 + TRIAL_TIMEOUT_S + RETRY_INTERVAL_S);
        assert!(!trial.update_state(retry_at, false, 4), "an answer over the restored link has started a trial");
        assert_eq!(trial.take_due_checks(retry_at), [PEER]);
        trial.handle_answer(retry_at, PEER, 3);
        let start = retry_at.add_seconds(START_DELAY_S);
        assert!(trial.update_state(start, false, 4));
        trial.handle_answer(start, PEER, 4);
        assert!(trial.has_passed());
    }

    #[test]
    fn link_that_stays_down_alternates_between_its_settings_with_few_checks() {
        let (mut trial, mut change_count, mut check_count) = (create_trial(), 0, 0);
        for time_s in (0..86_400).step_by(10) {
            change_count += u32::from(trial.update_state(get_time(time_s.into()), true, u64::MAX / 2));
            check_count += trial.take_due_checks(get_time(time_s.into())).len();
        }
        assert!(
            (24..=36).contains(&change_count) && check_count < 100,
            "change_count={change_count} check_count={check_count}"
        );
    }
}
