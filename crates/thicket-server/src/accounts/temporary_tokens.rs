//! The tokens of logins that could not be saved, so that staff can read while the disk is full.

use std::num::NonZeroUsize;

use lru::LruCache;

use super::TokenHash;

const MAX_TOKEN_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// No command can delete a token in memory. Instead, each is valid only for the access version at its login, which any
/// revocation changes.
pub(crate) struct TemporaryTokens(LruCache<TokenHash, (i64, String, String)>);

impl Default for TemporaryTokens {
    fn default() -> Self {
        Self(LruCache::new(MAX_TOKEN_COUNT))
    }
}

impl TemporaryTokens {
    pub fn insert_token(&mut self, hash: TokenHash, access_version: i64, user: String, device: String) {
        self.0.put(hash, (access_version, user, device));
    }

    /// Returns the user and the device of a token.
    pub fn find_token(&mut self, hash: &TokenHash, access_version: i64) -> Option<(String, String)> {
        let (_, user, device) = self.0.get(hash).filter(|(version, ..)| *version == access_version)?;
        Some((user.clone(), device.clone()))
    }

    /// Returns whether the token existed.
    pub fn remove_token(&mut self, hash: &TokenHash) -> bool {
        self.0.pop(hash).is_some()
    }
}
