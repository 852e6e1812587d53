//! Checks the passwords of logins, within the limits on failed attempts.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Semaphore};

use super::password::{PasswordWorker, hash_password, is_password_correct};
use super::rate_limit::LoginLimiter;
use crate::mutex::lock_mutex;

/// At about 20 ms each, the last login in a full queue waits 5 s.
const MAX_QUEUED_LOGINS: usize = 256;
const FULL_QUEUE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct PasswordChecker {
    queue_permits: Semaphore,
    /// Held from counting an attempt until its outcome is known, so that logins in progress never count as failures.
    worker: Mutex<PasswordWorker>,
    limiter: std::sync::Mutex<LoginLimiter>,
}

impl Default for PasswordChecker {
    fn default() -> Self {
        Self { queue_permits: Semaphore::new(MAX_QUEUED_LOGINS), worker: Mutex::default(), limiter: Default::default() }
    }
}

impl PasswordChecker {
    /// Returns whether `password` matches `hash`, or the time after which to retry.
    pub async fn check_password(
        &self,
        user: &str,
        address: IpAddr,
        password: String,
        hash: Option<String>,
    ) -> Result<bool, Duration> {
        lock_mutex(&self.limiter).check_limits(Instant::now(), user, address)?;
        let _permit = self.queue_permits.try_acquire().map_err(|_| FULL_QUEUE_RETRY_INTERVAL)?;
        let worker = self.worker.lock().await;
        lock_mutex(&self.limiter).begin_attempt(Instant::now(), user, address)?;
        let is_correct = worker
            .run_job(move || is_password_correct(&password, hash.as_deref()))
            .await
            .ok_or(FULL_QUEUE_RETRY_INTERVAL)?;
        if is_correct {
            lock_mutex(&self.limiter).record_success(user, address);
        }
        Ok(is_correct)
    }

    /// Returns the outcome of hashing `password`, or the time after which to retry.
    pub async fn hash_password(&self, password: String) -> Result<anyhow::Result<String>, Duration> {
        self.worker.lock().await.run_job(move || hash_password(&password)).await.ok_or(FULL_QUEUE_RETRY_INTERVAL)
    }
}
