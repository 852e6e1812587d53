//! Password hashing with Argon2id.

use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{OnceLock, mpsc};

use anyhow::{Result, anyhow, ensure};
use argon2::password_hash::phc::PasswordHash;
use argon2::password_hash::{PasswordHasher, PasswordVerifier as _};
use argon2::{Argon2, Params};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tokio::sync::oneshot;

use crate::keys::generate_secret;

const PASSWORD_BYTES: RangeInclusive<usize> = 8..=1024;
/// Less memory and more passes than the default of 19 MiB and 2, so that a server stays within 32 MB.
const MEMORY_KIB: u32 = 7168;
const PASS_COUNT: u32 = 5;
const MAX_QUEUED_JOBS: usize = 256;

/// Returns a password of 80 random bits, without characters that are easily confused.
pub fn generate_password() -> String {
    const ALPHABET: &[u8; 32] = b"abcdefghijkmnpqrstuvwxyz23456789";
    let encode_group = |bytes: &[u8]| bytes.iter().map(|byte| char::from(ALPHABET[usize::from(byte % 32)])).collect();
    generate_secret()[..16].chunks(4).map(encode_group).collect::<Vec<String>>().join("-")
}

pub(super) fn hash_password(password: &str) -> Result<String> {
    let byte_count = password.len();
    let (minimum, maximum) = PASSWORD_BYTES.into_inner();
    ensure!(
        PASSWORD_BYTES.contains(&byte_count),
        "password has {byte_count} bytes, but must have {minimum} to {maximum}"
    );
    let hasher = Argon2::from(Params::new(MEMORY_KIB, PASS_COUNT, 1, None).expect("the constants are within range"));
    let hash =
        hasher.hash_password(password.as_bytes()).map_err(|error| anyhow!("cannot hash the password: {error}"))?;
    Ok(hash.to_string())
}

/// Returns `count` pairs of a new password and its hash, computed on all cores.
pub(super) fn generate_hashed_passwords(count: usize) -> Result<Vec<(String, String)>> {
    let generate_pair = |_| {
        let password = generate_password();
        hash_password(&password).map(|hash| (password, hash))
    };
    (0..count).into_par_iter().map(generate_pair).collect()
}

pub(super) fn is_password_correct(password: &str, hash: Option<&str>) -> bool {
    if !PASSWORD_BYTES.contains(&password.len()) {
        return false;
    }
    let Some(hash) = hash.and_then(|hash| PasswordHash::new(hash).ok()) else {
        // The response time must not reveal whether the user exists.
        std::hint::black_box(hash_password(password).ok());
        return false;
    };
    Argon2::default().verify_password(password.as_bytes(), &hash).is_ok()
}

type Job = Box<dyn FnOnce() + Send>;

/// Runs Argon2 on one thread. On a thread pool, the allocator would retain its memory for each thread.
#[derive(Default)]
pub(crate) struct PasswordWorker(OnceLock<mpsc::SyncSender<Job>>);

impl PasswordWorker {
    /// Returns the result of `job`, or `None` if the queue is full or `job` panics.
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let queue = self.0.get_or_init(|| {
            let (sender, receiver) = mpsc::sync_channel::<Job>(MAX_QUEUED_JOBS);
            // A job that panics drops its reply, and must not end the thread for the later ones.
            std::thread::spawn(move || receiver.into_iter().for_each(|job| drop(catch_unwind(AssertUnwindSafe(job)))));
            sender
        });
        let (reply, result) = oneshot::channel();
        queue.try_send(Box::new(move || drop(reply.send(job())))).ok()?;
        result.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn worker_runs_later_jobs_after_a_panic() {
        let worker = PasswordWorker::default();
        assert_eq!(worker.run_job::<()>(|| panic!("injected failure")).await, None);
        assert_eq!(worker.run_job(|| 7).await, Some(7));
    }
}
