//! The X25519 results that are the same in every handshake on a link.

use snow::params::DHChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Dh, Random};

use crate::config::Key;

fn create_key_pair() -> Box<dyn Dh> {
    DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("snow is built with Curve25519")
}

#[derive(Clone, Copy)]
pub struct StaticKey {
    pub private_key: Key,
    pub public_key: Key,
    peer_public_key: Key,
    shared_secret: Key,
}

impl StaticKey {
    pub fn new(private_key: Key, peer_public_key: Key) -> Result<Self, snow::Error> {
        let (mut key_pair, mut shared_secret) = (create_key_pair(), Key::default());
        key_pair.set(&private_key);
        key_pair.dh(&peer_public_key, &mut shared_secret)?;
        let public_key = key_pair.pubkey().try_into().expect("an X25519 public key has 32 bytes");
        Ok(Self { private_key, public_key, peer_public_key, shared_secret })
    }
}

/// Equivalent to snow's X25519, but does not compute what `static_key` holds.
pub struct CachingKeyPair {
    key_pair: Box<dyn Dh>,
    static_key: StaticKey,
    /// Whether the private key is that of `static_key`. `key_pair` is then unused.
    is_static: bool,
}

impl CachingKeyPair {
    pub fn new(static_key: StaticKey) -> Self {
        Self { key_pair: create_key_pair(), static_key, is_static: false }
    }
}

impl Dh for CachingKeyPair {
    fn name(&self) -> &'static str {
        self.key_pair.name()
    }

    fn pub_len(&self) -> usize {
        self.key_pair.pub_len()
    }

    fn priv_len(&self) -> usize {
        self.key_pair.priv_len()
    }

    fn set(&mut self, private_key: &[u8]) {
        self.is_static = private_key == self.static_key.private_key;
        if !self.is_static {
            self.key_pair.set(private_key);
        }
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        self.is_static = false;
        self.key_pair.generate(rng)
    }

    fn pubkey(&self) -> &[u8] {
        if self.is_static { &self.static_key.public_key } else { self.key_pair.pubkey() }
    }

    fn privkey(&self) -> &[u8] {
        if self.is_static { &self.static_key.private_key } else { self.key_pair.privkey() }
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        if !self.is_static {
            return self.key_pair.dh(public_key, output);
        }
        let public_key: Key = *public_key.first_chunk().ok_or(snow::Error::Dh)?;
        *output.first_chunk_mut().ok_or(snow::Error::Dh)? = if public_key == self.static_key.peer_public_key {
            self.static_key.shared_secret
        } else {
            curve25519_dalek::MontgomeryPoint(public_key).mul_clamped(self.static_key.private_key).to_bytes()
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_uncached_key_pair() {
        let (mut cached, mut expected) =
            (CachingKeyPair::new(StaticKey::new([1; 32], [2; 32]).unwrap()), create_key_pair());
        for [private_key, public_key] in [[1, 2], [1, 3], [4, 2]].map(|bytes| bytes.map(|byte| [byte; 32])) {
            let [actual, expected] = [&mut cached as &mut dyn Dh, &mut *expected].map(|key_pair| {
                let mut secret = [0; 32];
                key_pair.set(&private_key);
                key_pair.dh(&public_key, &mut secret).unwrap();
                (key_pair.pubkey().to_vec(), secret)
            });
            assert_eq!(actual, expected);
        }
    }
}
