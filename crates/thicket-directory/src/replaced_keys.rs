//! The private keys that the server had before. Servers without the roster update go on encrypting for them.
//!
//! Each is stored encrypted with the key that replaced it, so a database or a backup gives no private key to whoever lacks the key file.

use std::collections::BTreeMap;

use super::entries::{EntryKey, put_entry};
use super::keys::{derive_bytes, derive_public_key};
use thicket_base::config::{Config, Key};
use thicket_base::storage::Store;

/// Encrypts or decrypts the private key of `public_key`.
fn apply_pad(wrapping_key: &Key, public_key: &Key, bytes: &Key) -> Key {
    let pad: Key = derive_bytes(wrapping_key, &[b"replaced private key", public_key]);
    std::array::from_fn(|index| bytes[index] ^ pad[index])
}

/// Returns the private keys of `config`, followed by those of `wrapped_keys` that they decrypt, also through each other. Stores
/// the configured previous key.
pub(super) fn load_private_keys(config: &Config, store: &mut Store, wrapped_keys: &BTreeMap<Key, Key>) -> Vec<Key> {
    if let Some(key) = &config.previous_private_key {
        let public_key = derive_public_key(key);
        put_entry(
            store,
            &EntryKey::ReplacedPrivateKey(public_key),
            Some(&apply_pad(&config.private_key, &public_key, key)),
        );
    }
    let (mut private_keys, mut tried_count) = (config.list_private_keys(), 0);
    while let Some(&wrapping_key) = private_keys.get(tried_count) {
        for (public_key, wrapped_key) in wrapped_keys {
            let key = apply_pad(&wrapping_key, public_key, wrapped_key);
            if derive_public_key(&key) == *public_key && !private_keys.contains(&key) {
                private_keys.push(key);
            }
        }
        tried_count += 1;
    }
    private_keys
}
