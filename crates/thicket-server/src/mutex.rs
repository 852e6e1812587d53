//! Locking without poisoning.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// A panic in one request must not fail all later ones.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
