//! Lets a holder prove that its disk has not been replaced or rolled back since it acknowledged some messages.
//!
//! Each acknowledgement carries a token, which is saved in the same transaction. A disk that lacks a token has lost that transaction.

use std::collections::VecDeque;

use super::tuning::MAX_RUN_COUNT;
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::wire::durability::{DiskToken, RUN_BITS};

pub struct DiskHistory {
    /// The last token of each earlier run that has issued one, oldest first.
    earlier_tokens: VecDeque<DiskToken>,
    /// Its count is 0 until this run has issued one.
    last_token: DiskToken,
}

/// Returns the run of a server whose first log since its start has `incarnation`.
pub fn get_run(incarnation: u32) -> u32 {
    incarnation % (1 << RUN_BITS)
}

impl DiskHistory {
    pub fn load(stored: &StoredState, incarnation: u32) -> Result<Self, StorageError> {
        let mut earlier_tokens: VecDeque<_> = stored.get_value(StateKey::EarlierDiskTokens)?.unwrap_or_default();
        earlier_tokens.extend(stored.get_value::<DiskToken>(StateKey::LastDiskToken)?);
        earlier_tokens.drain(..earlier_tokens.len().saturating_sub(MAX_RUN_COUNT));
        Ok(Self { earlier_tokens, last_token: DiskToken { run: get_run(incarnation), count: 0 } })
    }

    pub fn issue_token(&mut self, store: &mut Store) -> DiskToken {
        if self.last_token.count == 0 {
            store.put_value(StateKey::EarlierDiskTokens, &self.earlier_tokens);
        }
        self.last_token.count += 1;
        store.put_value(StateKey::LastDiskToken, &self.last_token);
        self.last_token
    }

    pub fn contains_token(&self, token: DiskToken) -> bool {
        let mut last_tokens = self.earlier_tokens.iter().chain([&self.last_token]);
        last_tokens.any(|last| last.run == token.run && last.count >= token.count)
    }

    /// Invalidates all tokens, because stored messages are damaged.
    pub fn revoke_tokens(&mut self, store: &mut Store) {
        self.earlier_tokens.clear();
        self.last_token = DiskToken { run: get_run(self.last_token.run + 1), count: 0 };
        store.delete_value(StateKey::EarlierDiskTokens);
        store.delete_value(StateKey::LastDiskToken);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::MemoryStorage;

    fn start_run(store: &mut Store, incarnation: u32) -> DiskHistory {
        DiskHistory::load(&StoredState::load(store).unwrap(), incarnation).unwrap()
    }

    #[test]
    fn token_survives_restarts_but_no_rollback_or_revocation() {
        let store: &mut Store = &mut Store { error: None, storage: MemoryStorage::default() };
        let mut history = start_run(store, 7);
        let saved_token = history.issue_token(store);
        store.storage.commit().unwrap();
        let lost_token = history.issue_token(store);
        store.storage.roll_back();
        for incarnation in [8, 9] {
            history = start_run(store, incarnation);
            (0..5).for_each(|_| _ = history.issue_token(store));
            assert_eq!([saved_token, lost_token].map(|token| history.contains_token(token)), [true, false]);
        }
        let token = history.issue_token(store);
        history.revoke_tokens(store);
        (0..9).for_each(|_| _ = history.issue_token(store));
        assert!(!history.contains_token(token) && !start_run(store, 20).contains_token(saved_token));
    }
}
