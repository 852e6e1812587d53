//! The Noise KK handshake that gives each session fresh keys.
//!
//! Both of its messages are 48 bytes, the smallest MTU, so they carry no type field and are recognised by trial.
//!
//! A peer that has restarted cannot tell whose frames arrive from an address that it does not know. So a node whose session is silent
//! also sends *recovery* initiations. Only a peer without a session answers one, so they cannot end a session that is in a fade.

use std::collections::VecDeque;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use crate::config::{Key, MIN_MTU_BYTES};
use crate::link::session::cipher::FrameCipher;
use crate::link::tuning::*;
use crate::time::Instant;

/// Returns the X25519 public key of `private_key`, which is any 32 random bytes.
pub fn derive_public_key(private_key: &Key) -> Key {
    let mut key_pair = DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("snow is built with Curve25519");
    key_pair.set(private_key);
    key_pair.pubkey().try_into().expect("an X25519 public key has 32 bytes")
}

/// Returns `None` if `public_key` is a point of low order, with which the result would not be secret.
pub fn compute_shared_secret(private_key: &Key, public_key: &Key) -> Option<Key> {
    let (mut key_pair, mut secret) = (DefaultResolver.resolve_dh(&DHChoice::Curve25519)?, Key::default());
    key_pair.set(private_key);
    key_pair.dh(public_key, &mut secret).ok()?;
    (secret != Key::default()).then_some(secret)
}

/// Makes snow draw its ephemeral key from the node's seed.
pub struct SeededResolver {
    pub seed: [u8; 32],
}

struct SeededRandom(ChaCha12Rng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(ChaCha12Rng::from_seed(self.seed))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Initiation {
    Ordinary,
    Recovery,
}

impl Initiation {
    fn get_prologue(self) -> &'static [u8] {
        match self {
            Self::Ordinary => b"thicket",
            Self::Recovery => b"thicket recovery",
        }
    }
}

pub enum HandshakeOutcome {
    /// The peer answered one of this node's initiations.
    Established(Box<FrameCipher>),
    /// The datagram was a new initiation from the peer.
    Initiated,
    Replayed,
    Unauthenticated,
}

pub struct Handshaker {
    /// Not empty. Initiations use them in turn, and the next handshake state is built with the first.
    private_keys: Vec<Key>,
    peer_public_key: Key,
    initiations: VecDeque<HandshakeState>,
    /// When both ends initiate at once, the one with the lower public key ignores the other until this time.
    precedence_deadline: Instant,
    unsent_response: Option<Vec<u8>>,
    /// The keys of answered initiations. An initiation may be a replay, so only a frame under them starts a session.
    unconfirmed_ciphers: VecDeque<FrameCipher>,
    seen_initiations: VecDeque<[u8; 8]>,
}

impl Handshaker {
    pub fn new(private_keys: Vec<Key>, peer_public_key: Key) -> Self {
        Self {
            private_keys,
            peer_public_key,
            initiations: VecDeque::new(),
            precedence_deadline: Instant::default(),
            unsent_response: None,
            unconfirmed_ciphers: VecDeque::new(),
            seen_initiations: VecDeque::new(),
        }
    }

    fn build_state(
        &mut self,
        rng: &mut ChaCha12Rng,
        kind: Initiation,
        is_initiator: bool,
    ) -> Result<HandshakeState, snow::Error> {
        let resolver = SeededResolver { seed: rng.random() };
        let builder = Builder::with_resolver("Noise_KK_25519_ChaChaPoly_SHA256".parse()?, Box::new(resolver))
            .prologue(kind.get_prologue())?
            .local_private_key(&self.private_keys[0])?
            .remote_public_key(&self.peer_public_key)?;
        if is_initiator { builder.build_initiator() } else { builder.build_responder() }
    }

    /// Returns `None` if the peer's public key is not a usable point.
    pub fn build_initiation(
        &mut self,
        rng: &mut ChaCha12Rng,
        kind: Initiation,
        response_deadline: Instant,
    ) -> Option<Vec<u8>> {
        let mut state = self.build_state(rng, kind, true).ok()?;
        let datagram = write_message(&mut state)?;
        push_bounded(&mut self.initiations, state, MAX_OPEN_HANDSHAKES);
        self.precedence_deadline = response_deadline;
        self.private_keys.rotate_left(1);
        Some(datagram)
    }

    pub fn has_response(&self) -> bool {
        self.unsent_response.is_some()
    }

    pub fn take_response(&mut self) -> Option<Vec<u8>> {
        self.unsent_response.take()
    }

    pub fn handle_datagram(
        &mut self,
        now: Instant,
        datagram: &[u8],
        has_session: bool,
        rng: &mut ChaCha12Rng,
    ) -> HandshakeOutcome {
        let Some(&tag) = datagram.last_chunk().filter(|_| datagram.len() == MIN_MTU_BYTES) else {
            return HandshakeOutcome::Unauthenticated;
        };
        if self.seen_initiations.contains(&tag) {
            return HandshakeOutcome::Replayed;
        }
        for state in &mut self.initiations {
            if state.read_message(datagram, &mut []).is_ok() {
                let (initiator_key, responder_key) = state.dangerously_get_raw_split();
                self.close_handshakes();
                return HandshakeOutcome::Established(Box::new(FrameCipher::new(initiator_key, responder_key)));
            }
        }
        let Some((mut state, kind)) = self.read_initiation(datagram, rng) else {
            return HandshakeOutcome::Unauthenticated;
        };
        push_bounded(&mut self.seen_initiations, tag, MAX_REMEMBERED_INITIATIONS);
        if kind == Initiation::Recovery && has_session {
            return HandshakeOutcome::Initiated;
        }
        // During a rotation, both ends must compare the key that the peer knows, which is now the first.
        let has_precedence = derive_public_key(&self.private_keys[0]) < self.peer_public_key;
        if !has_precedence || now >= self.precedence_deadline {
            // On a link far below its rate, initiations can cross after the deadline. Both ends then answer, and the one with
            // precedence must still accept its answer.
            if !has_precedence {
                self.initiations.clear();
            }
            self.unsent_response = write_message(&mut state);
            let (initiator_key, responder_key) = state.dangerously_get_raw_split();
            push_bounded(
                &mut self.unconfirmed_ciphers,
                FrameCipher::new(responder_key, initiator_key),
                MAX_OPEN_HANDSHAKES,
            );
        }
        HandshakeOutcome::Initiated
    }

    /// Returns whether `datagram` is a new initiation from the peer, or the frame that confirms an answered one.
    pub fn is_from_peer(&mut self, datagram: &[u8], rng: &mut ChaCha12Rng) -> bool {
        let is_new = datagram.len() == MIN_MTU_BYTES
            && datagram.last_chunk().is_some_and(|tag| !self.seen_initiations.contains(tag));
        self.unconfirmed_ciphers.iter().any(|cipher| cipher.decrypt_frame(0, datagram).is_some())
            || is_new && self.read_initiation(datagram, rng).is_some()
    }

    /// Tries each private key, and leaves the one that the peer knows first.
    fn read_initiation(&mut self, datagram: &[u8], rng: &mut ChaCha12Rng) -> Option<(HandshakeState, Initiation)> {
        for _ in 0..self.private_keys.len() {
            for kind in [Initiation::Ordinary, Initiation::Recovery] {
                let mut state = self.build_state(rng, kind, false).ok()?;
                if state.read_message(datagram, &mut []).is_ok() {
                    return Some((state, kind));
                }
            }
            self.private_keys.rotate_left(1);
        }
        None
    }

    /// Returns the keys of the answered initiation under which `datagram` is an authentic frame.
    pub fn confirm_response(&mut self, datagram: &[u8]) -> Option<FrameCipher> {
        let index = self.unconfirmed_ciphers.iter().position(|cipher| cipher.decrypt_frame(0, datagram).is_some())?;
        let cipher = self.unconfirmed_ciphers.remove(index);
        self.close_handshakes();
        cipher
    }

    fn close_handshakes(&mut self) {
        self.initiations = VecDeque::new();
        self.unconfirmed_ciphers = VecDeque::new();
        self.unsent_response = None;
        self.precedence_deadline = Instant::default();
    }
}

fn write_message(state: &mut HandshakeState) -> Option<Vec<u8>> {
    let mut datagram = vec![0; MIN_MTU_BYTES];
    state.write_message(&[], &mut datagram).ok().map(|_| datagram)
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, limit: usize) {
    if queue.len() == limit {
        queue.pop_front();
    }
    queue.push_back(value);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn initiations_that_cross_after_the_deadline_establish_one_session() {
        assert_crossing_initiations_establish_one_session(&[1]);
    }

    #[test]
    fn initiation_with_a_key_that_the_peer_does_not_know_gives_no_precedence() {
        for known_key in 3..10 {
            (10..17).for_each(|new_key| assert_crossing_initiations_establish_one_session(&[new_key, known_key]));
        }
    }

    /// The first end has initiated with each of `keys`, and its peer knows only the last.
    fn assert_crossing_initiations_establish_one_session(keys: &[u8]) {
        let (rng, late) = (&mut ChaCha12Rng::from_seed([0; 32]), Instant::default().add_seconds(60.0));
        let mut ends = [(keys, 2), (&[2], keys[keys.len() - 1])].map(|(own, peer)| {
            Handshaker::new(own.iter().map(|&key| [key; 32]).collect(), derive_public_key(&[peer; 32]))
        });
        let initiations = ends.each_mut().map(|end| {
            let deadline = Instant::default().add_seconds(5.0);
            (0..end.private_keys.len())
                .map(|_| end.build_initiation(rng, Initiation::Ordinary, deadline).unwrap())
                .last()
                .unwrap()
        });
        let responses = [0, 1].map(|index| {
            ends[index].handle_datagram(late, &initiations[1 - index], false, rng);
            ends[index].take_response().unwrap()
        });
        let outcomes = [0, 1].map(|index| ends[index].handle_datagram(late, &responses[1 - index], false, rng));
        assert_eq!(outcomes.iter().filter(|outcome| matches!(outcome, HandshakeOutcome::Established(_))).count(), 1);
    }
}
