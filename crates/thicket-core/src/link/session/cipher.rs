//! Frame encryption: AES-256-CCM with an 8-byte tag, and the frame number as the nonce.

use aes::Aes256Enc;
use ccm::consts::{U8, U13};
use ccm::{AeadInOut, Ccm, KeyInit};

use crate::config::Key;
use crate::wire::frame::expand_number;

pub const TAG_BYTES: usize = 8;
/// The low byte of the frame number, and the tag.
pub const ENVELOPE_BYTES: usize = 1 + TAG_BYTES;

/// The key of one sender. No two frames may be encrypted under it with the same number.
pub struct FrameKey(Box<Ccm<Aes256Enc, U8, U13>>);

impl FrameKey {
    pub fn new(key: Key) -> Self {
        Self(Box::new(Ccm::new(&key.into())))
    }

    /// Returns `prefix`, the ciphertext and the tag. `prefix` is neither encrypted nor authenticated.
    pub fn encrypt_frame(&self, number: u64, prefix: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let mut datagram = [prefix, plaintext, &[0; TAG_BYTES]].concat();
        let (buffer, tag) = datagram[prefix.len()..].split_at_mut(plaintext.len());
        let result = self.0.encrypt_inout_detached(&make_nonce(number).into(), &[], buffer.into());
        tag.copy_from_slice(&result.expect("frames are shorter than the 65,535 bytes that CCM allows"));
        datagram
    }

    /// `bytes` is the ciphertext and the tag. Returns `None` unless they are authentic.
    pub fn decrypt_frame(&self, number: u64, bytes: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, &tag) = bytes.split_last_chunk::<TAG_BYTES>()?;
        let mut buffer = ciphertext.to_vec();
        self.0
            .decrypt_inout_detached(&make_nonce(number).into(), &[], buffer.as_mut_slice().into(), &tag.into())
            .ok()?;
        Some(buffer)
    }
}

/// The keys of both directions of a session.
pub struct FrameCipher {
    sending: FrameKey,
    receiving: FrameKey,
}

impl FrameCipher {
    pub fn new(sending_key: Key, receiving_key: Key) -> Self {
        Self { sending: FrameKey::new(sending_key), receiving: FrameKey::new(receiving_key) }
    }

    pub fn encrypt_frame(&self, number: u64, plaintext: &[u8]) -> Vec<u8> {
        self.sending.encrypt_frame(number, &[number as u8], plaintext)
    }

    /// Returns the number and the plaintext of an authentic frame numbered from `minimum` to `minimum + 255`.
    pub fn decrypt_frame(&self, minimum: u64, datagram: &[u8]) -> Option<(u64, Vec<u8>)> {
        decrypt_datagram(&self.receiving, minimum, datagram)
    }

    /// Returns whether [`Self::encrypt_frame`] returned `datagram` for a number from `minimum` to `minimum + 255`.
    pub fn is_own_frame(&self, minimum: u64, datagram: &[u8]) -> bool {
        decrypt_datagram(&self.sending, minimum, datagram).is_some()
    }
}

fn decrypt_datagram(key: &FrameKey, minimum: u64, datagram: &[u8]) -> Option<(u64, Vec<u8>)> {
    let (&low_byte, rest) = datagram.split_first()?;
    let number = expand_number(low_byte.into(), 8, minimum);
    Some((number, key.decrypt_frame(number, rest)?))
}

/// Returns a number from 0 to 1 that the tag of `datagram` determines, and that the peer therefore does not share.
pub fn derive_random_fraction(datagram: &[u8]) -> f64 {
    datagram.last().map_or(0.0, |&byte| f64::from(byte) / 256.0)
}

fn make_nonce(number: u64) -> [u8; 13] {
    let mut nonce = [0; 13];
    nonce[5..].copy_from_slice(&number.to_be_bytes());
    nonce
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_unaltered_frame_within_number_range() {
        let cipher = FrameCipher::new([7; 32], [7; 32]);
        let mut datagram = cipher.encrypt_frame(300, b"order");
        assert_eq!(datagram.len(), 5 + ENVELOPE_BYTES);
        assert_eq!(cipher.decrypt_frame(200, &datagram), Some((300, b"order".to_vec())));
        assert_eq!(cipher.decrypt_frame(0, &datagram), None);
        datagram[1] ^= 1;
        assert_eq!(cipher.decrypt_frame(200, &datagram), None);
    }
}
