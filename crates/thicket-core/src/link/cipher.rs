//! Frame encryption: AES-256-CCM with an 8-byte tag, and the frame number as the nonce.

use aes::Aes256;
use ccm::consts::{U8, U13};
use ccm::{AeadInOut, Ccm, KeyInit};

use crate::config::Key;
use crate::wire::frame::expand_number;

const TAG_BYTES: usize = 8;
/// The low byte of the frame number, and the tag.
pub const ENVELOPE_BYTES: usize = 1 + TAG_BYTES;

pub struct FrameCipher {
    sending: Ccm<Aes256, U8, U13>,
    receiving: Ccm<Aes256, U8, U13>,
}

impl FrameCipher {
    pub fn new(sending_key: Key, receiving_key: Key) -> Self {
        Self { sending: Ccm::new(&sending_key.into()), receiving: Ccm::new(&receiving_key.into()) }
    }

    pub fn encrypt_frame(&self, number: u64, plaintext: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(plaintext.len() + ENVELOPE_BYTES);
        datagram.push(number as u8);
        datagram.extend_from_slice(plaintext);
        let tag = self.sending.encrypt_inout_detached(&make_nonce(number).into(), &[], (&mut datagram[1..]).into());
        datagram.extend_from_slice(&tag.expect("frames are shorter than the 65,535 bytes that CCM allows"));
        datagram
    }

    /// Returns the number and the plaintext of an authentic frame numbered from `minimum` to `minimum + 255`.
    pub fn decrypt_frame(&self, minimum: u64, datagram: &[u8]) -> Option<(u64, Vec<u8>)> {
        let (&low_byte, rest) = datagram.split_first()?;
        let (ciphertext, &tag) = rest.split_last_chunk::<TAG_BYTES>()?;
        let number = expand_number(low_byte.into(), 8, minimum);
        let mut plaintext = ciphertext.to_vec();
        let buffer = plaintext.as_mut_slice().into();
        self.receiving.decrypt_inout_detached(&make_nonce(number).into(), &[], buffer, &tag.into()).ok()?;
        Some((number, plaintext))
    }
}

fn make_nonce(number: u64) -> [u8; 13] {
    let mut nonce = [0; 13];
    nonce[5..].copy_from_slice(&number.to_be_bytes());
    nonce
}
