//! Frame encryption: AES-256-CCM with an 8-byte tag, and the frame number as the nonce.

use aes::Aes256Enc;
use aes::cipher::{BlockCipherEncBackend, BlockCipherEncClosure, BlockCipherEncrypt, BlockSizeUser};
use ccm::consts::{U8, U13, U16};
use ccm::{AeadInOut, Ccm, KeyInit};

use crate::config::Key;
use crate::prefetch::prefetch_value;
use crate::wire::frame::expand_number;

const TAG_BYTES: usize = 8;
/// The low byte of the frame number, and the tag.
pub const ENVELOPE_BYTES: usize = 1 + TAG_BYTES;

pub struct FrameCipher {
    sending: Box<Aes256Enc>,
    receiving: Box<Aes256Enc>,
}

impl FrameCipher {
    pub fn new(sending_key: Key, receiving_key: Key) -> Self {
        Self {
            sending: Box::new(Aes256Enc::new(&sending_key.into())),
            receiving: Box::new(Aes256Enc::new(&receiving_key.into())),
        }
    }

    pub fn prefetch_sending_key(&self) {
        prefetch_value(&*self.sending);
    }

    pub fn prefetch_receiving_key(&self) {
        prefetch_value(&*self.receiving);
    }

    pub fn encrypt_frame(&self, number: u64, plaintext: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(plaintext.len() + ENVELOPE_BYTES);
        datagram.push(number as u8);
        datagram.extend_from_slice(plaintext);
        self.sending.encrypt_with_backend(Operation::Encrypt { number, datagram: &mut datagram });
        datagram
    }

    /// Returns the number and the plaintext of an authentic frame numbered from `minimum` to `minimum + 255`.
    pub fn decrypt_frame(&self, minimum: u64, datagram: &[u8]) -> Option<(u64, Vec<u8>)> {
        let (&low_byte, rest) = datagram.split_first()?;
        let (ciphertext, &tag) = rest.split_last_chunk::<TAG_BYTES>()?;
        let number = expand_number(low_byte.into(), 8, minimum);
        let (mut buffer, mut is_authentic) = (ciphertext.to_vec(), false);
        self.receiving.encrypt_with_backend(Operation::Decrypt {
            number,
            buffer: &mut buffer,
            tag,
            is_authentic: &mut is_authentic,
        });
        is_authentic.then_some((number, buffer))
    }
}

/// Runs CCM on one AES backend. CCM on the cipher itself sets up a backend for each block, which costs more than AES.
enum Operation<'a> {
    /// Encrypts `datagram` after its first byte, and appends the tag.
    Encrypt {
        number: u64,
        datagram: &'a mut Vec<u8>,
    },
    Decrypt {
        number: u64,
        buffer: &'a mut [u8],
        tag: [u8; TAG_BYTES],
        is_authentic: &'a mut bool,
    },
}

impl BlockSizeUser for Operation<'_> {
    type BlockSize = U16;
}

impl BlockCipherEncClosure for Operation<'_> {
    fn call<B: BlockCipherEncBackend<BlockSize = U16>>(self, backend: &B) {
        let mode = Ccm::<_, U8, U13>::from(BackendCipher(backend));
        match self {
            Self::Encrypt { number, datagram } => {
                let tag = mode.encrypt_inout_detached(&make_nonce(number).into(), &[], (&mut datagram[1..]).into());
                datagram.extend_from_slice(&tag.expect("frames are shorter than the 65,535 bytes that CCM allows"));
            }
            Self::Decrypt { number, buffer, tag, is_authentic } => {
                *is_authentic =
                    mode.decrypt_inout_detached(&make_nonce(number).into(), &[], buffer.into(), &tag.into()).is_ok();
            }
        }
    }
}

struct BackendCipher<'a, B>(&'a B);

impl<B> BlockSizeUser for BackendCipher<'_, B> {
    type BlockSize = U16;
}

impl<B: BlockCipherEncBackend<BlockSize = U16>> BlockCipherEncrypt for BackendCipher<'_, B> {
    fn encrypt_with_backend(&self, closure: impl BlockCipherEncClosure<BlockSize = U16>) {
        closure.call(self.0);
    }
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
    fn matches_ccm_on_the_plain_cipher() {
        let (key, plaintext) = ([7; 32], [9; 1400]);
        let (cipher, mut expected) = (FrameCipher::new(key, key), plaintext.to_vec());
        let mode = Ccm::<Aes256Enc, U8, U13>::new(&key.into());
        let tag = mode.encrypt_inout_detached(&make_nonce(300).into(), &[], expected.as_mut_slice().into()).unwrap();
        expected.extend(tag);
        let datagram = cipher.encrypt_frame(300, &plaintext);
        assert_eq!(datagram[1..], expected);
        assert_eq!(cipher.decrypt_frame(200, &datagram), Some((300, plaintext.to_vec())));
        assert_eq!(cipher.decrypt_frame(0, &datagram), None);
    }
}
