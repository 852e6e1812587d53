//! Keys and key files. Both halves of a key are written as 64 hexadecimal digits.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result};
use ed25519_dalek::SigningKey;
use hex::FromHex;
use serde::{Deserialize, Serialize};
use thicket_core::Key;

use crate::files::{COALITION_KEY_LABEL, SERVER_KEY_LABEL, create_private_file, read_private_text};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PublicKey(pub Key);

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Key::from_hex(text.trim()).map(Self).map_err(|_| format!("public key {text:?} is not 64 hexadecimal digits"))
    }
}

impl TryFrom<String> for PublicKey {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<PublicKey> for String {
    fn from(key: PublicKey) -> Self {
        key.to_string()
    }
}

/// A server's X25519 private key, which authenticates its links.
#[derive(Clone)]
pub struct ServerKey(pub Key);

impl ServerKey {
    const LABEL: &str = SERVER_KEY_LABEL;

    pub fn generate() -> Self {
        Self(generate_secret())
    }

    pub fn load(path: &Path) -> Result<Self> {
        read_key_file(path, Self::LABEL).map(Self)
    }

    /// Creates the key file, private to its owner. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<()> {
        write_key_file(path, Self::LABEL, &self.0)
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(thicket_core::derive_public_key(&self.0))
    }
}

/// The Ed25519 private key that signs roster updates. No server needs it.
pub struct CoalitionKey(pub(crate) SigningKey);

impl CoalitionKey {
    const LABEL: &str = COALITION_KEY_LABEL;

    pub fn generate() -> Self {
        Self(SigningKey::from_bytes(&generate_secret()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        Ok(Self(SigningKey::from_bytes(&read_key_file(path, Self::LABEL)?)))
    }

    /// Creates the key file, private to its owner. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<()> {
        write_key_file(path, Self::LABEL, self.0.as_bytes())
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }
}

/// Returns 32 bytes from the operating system's random number generator.
pub fn generate_secret() -> [u8; 32] {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).expect("the operating system has a random number generator");
    secret
}

fn write_key_file(path: &Path, label: &str, key: &Key) -> Result<()> {
    create_private_file(path, &format!("{label} {}\n", hex::encode(key)))
}

/// Errors never quote the content of the file.
fn read_key_file(path: &Path, label: &str) -> Result<Key> {
    let text = read_private_text(path)?;
    let path = path.display();
    let key = text.trim().strip_prefix(label).and_then(|digits| Key::from_hex(digits.trim()).ok());
    key.with_context(|| format!("key file {path} must contain `{label}` followed by 64 hexadecimal digits"))
}
