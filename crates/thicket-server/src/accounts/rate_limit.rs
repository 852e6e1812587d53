//! Limits failed logins.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use lru::LruCache;

const WINDOW: Duration = Duration::from_secs(60);
const MAX_COUNTERS: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

type Key = (Option<String>, Option<IpAddr>);

/// Returns each counter that applies, with its limit. One address alone cannot exhaust a user's limit.
fn list_limits(user: &str, address: IpAddr) -> [(Key, u32); 3] {
    let user = Some(user.to_owned());
    [((user.clone(), Some(address)), 5), ((user, None), 20), ((None, Some(address)), 60)]
}

/// An attempt counts as failed from its start until it succeeds, so an abandoned one counts too.
pub(crate) struct LoginLimiter {
    /// The end of the window, and the failures within it.
    counters: LruCache<Key, (Instant, u32)>,
}

impl Default for LoginLimiter {
    fn default() -> Self {
        Self { counters: LruCache::new(MAX_COUNTERS) }
    }
}

impl LoginLimiter {
    /// Returns the time until an attempt is allowed, if it is not now.
    pub fn check_limits(&mut self, now: Instant, user: &str, address: IpAddr) -> Result<(), Duration> {
        for (key, limit) in &list_limits(user, address) {
            match self.counters.get(key) {
                Some(&(window_end, _)) if window_end <= now => drop(self.counters.pop(key)),
                Some(&(window_end, count)) if count >= *limit => return Err(window_end - now),
                _ => {}
            }
        }
        Ok(())
    }

    /// Like [`Self::check_limits`], but also counts the attempt.
    pub fn begin_attempt(&mut self, now: Instant, user: &str, address: IpAddr) -> Result<(), Duration> {
        self.check_limits(now, user, address)?;
        for (key, _) in list_limits(user, address) {
            self.counters.get_or_insert_mut(key, || (now + WINDOW, 0)).1 += 1;
        }
        Ok(())
    }

    pub fn record_success(&mut self, user: &str, address: IpAddr) {
        for (key, _) in list_limits(user, address) {
            if let Some((_, count)) = self.counters.get_mut(&key) {
                *count = count.saturating_sub(1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_sixth_failure_from_one_address_until_window_ends() {
        let (mut limiter, now) = (LoginLimiter::default(), Instant::now());
        let [first_address, second_address] = [1, 2].map(|host| IpAddr::from([127, 0, 0, host]));
        (0..5).for_each(|_| limiter.begin_attempt(now, "amina", first_address).unwrap());
        assert_eq!(limiter.begin_attempt(now, "amina", first_address), Err(WINDOW));
        assert_eq!(limiter.begin_attempt(now, "amina", second_address), Ok(()));
        assert_eq!(limiter.begin_attempt(now + WINDOW, "amina", first_address), Ok(()));
    }
}
