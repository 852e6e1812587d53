//! Encrypts the frames of a net, and hands its key to the stations.
//!
//! Each coordinator draws a key for its *term*. A *grant* carries that key to one station, under a key that the two derive
//! from their static keys. Stations share no counter that survives a restart, so the cipher uses a synthetic nonce: the tag
//! is a keyed hash of the plaintext, and selects the key stream.

use std::cmp::Reverse;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::config::{Key, MAX_NET_STATIONS, NetConfig, Station};
use crate::link::compute_shared_secret;

pub const TAG_BYTES: usize = 8;
const SECRET_BYTES: usize = 16;
pub const GRANT_BYTES: usize = TAG_BYTES + SECRET_BYTES + 7;
/// Some modems drop shorter frames. A key request has this length.
pub const MIN_DATAGRAM_BYTES: usize = 15;
/// The end of a key request identifies the term that its station follows.
const FINGERPRINT_BYTES: usize = 4;
const MAX_TERMS: usize = 4;

struct Cipher {
    tag_key: [u8; 32],
    stream_key: [u8; 32],
}

impl Cipher {
    fn new(secret: &[u8]) -> Self {
        Self {
            tag_key: blake3::derive_key("thicket 2027-01 net tag", secret),
            stream_key: blake3::derive_key("thicket 2027-01 net key stream", secret),
        }
    }

    fn compute_tag(&self, plaintext: &[u8]) -> [u8; TAG_BYTES] {
        *blake3::keyed_hash(&self.tag_key, plaintext).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    fn apply_key_stream(&self, tag: &[u8], input: &[u8]) -> Vec<u8> {
        let mut output = vec![0; input.len()];
        blake3::Hasher::new_keyed(&self.stream_key).update(tag).finalize_xof().fill(&mut output);
        output.iter_mut().zip(input).for_each(|(byte, input_byte)| *byte ^= input_byte);
        output
    }

    fn encrypt(&self, plaintext: &[u8]) -> Vec<u8> {
        let tag = self.compute_tag(plaintext);
        [&tag[..], &self.apply_key_stream(&tag, plaintext)].concat()
    }

    fn decrypt(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        let (tag, ciphertext) = datagram.split_first_chunk::<TAG_BYTES>()?;
        let plaintext = self.apply_key_stream(tag, ciphertext);
        // Comparing two words takes constant time.
        (u64::from_ne_bytes(self.compute_tag(&plaintext)) == u64::from_ne_bytes(*tag)).then_some(plaintext)
    }
}

/// One station's time as the coordinator.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    secret: [u8; SECRET_BYTES],
    pub coordinator: usize,
    /// The length of the longest station list that the coordinator knows of. The term's frames and plans are for that many.
    pub station_count: usize,
    /// How fast the coordinator's other links and nets are.
    pub capacity_class: u8,
    /// Above that of a working term that this one has replaced. Otherwise 1, or 0 if the coordinator has a small budget.
    pub priority: u8,
    /// The bit set of the stations that the coordinator knows to be retired. Nobody grants them the key.
    pub excluded_stations: u32,
}

impl Term {
    fn compute_fingerprint(self) -> [u8; FINGERPRINT_BYTES] {
        let hash = blake3::derive_key("thicket 2027-01 net term fingerprint", &self.secret);
        *hash.first_chunk().expect("a hash has 32 bytes")
    }

    /// When two coordinators meet, the one with the greater rank stays.
    pub fn get_rank(&self) -> (u32, usize, u8, u8, Reverse<usize>) {
        (
            self.excluded_stations.count_ones(),
            self.station_count,
            self.capacity_class,
            self.priority,
            Reverse(self.coordinator),
        )
    }

    fn to_bytes(self) -> Vec<u8> {
        let fields = (self.station_count << 10 | self.coordinator << 5) as u16 | u16::from(self.capacity_class.min(31));
        [&self.secret[..], &fields.to_be_bytes(), &[self.priority], &self.excluded_stations.to_be_bytes()].concat()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&secret, &[high, low, priority, ref excluded @ ..]) = bytes.split_first_chunk()? else {
            return None;
        };
        let excluded_stations = u32::from_be_bytes(excluded.try_into().ok()?);
        let fields = usize::from(u16::from_be_bytes([high, low]));
        let (station_count, coordinator, capacity_class) = (fields >> 10, fields >> 5 & 31, low & 31);
        let term = Self { secret, coordinator, station_count, capacity_class, priority, excluded_stations };
        (coordinator < station_count && station_count <= MAX_NET_STATIONS).then_some(term)
    }
}

/// Returns the bit set of the retired ones of `stations`.
pub fn find_retired_stations(stations: &[Station]) -> u32 {
    stations.iter().rfold(0, |set, station| set << 1 | u32::from(station.is_retired))
}

pub enum Opened {
    Frame(Term, Vec<u8>),
    /// Grants, with the term of the one for this station.
    Grants(Option<Term>),
    KeyRequest(usize),
    /// A request from a station that has the current key and has heard noise or another term, or that the current term has no slot for.
    RedundantKeyRequest,
    /// A request from a station that runs a release before 0.4.0, and can read nothing of this one.
    IncompatibleKeyRequest(usize),
    /// Noise, another network's frame, or a frame of a term that this station does not know.
    Unreadable,
}

pub struct KeyRing {
    /// For each station, a cipher for each of this server's private keys. There is none for a retired station.
    pair_ciphers: Vec<Vec<Cipher>>,
    key_requests: Vec<[u8; MIN_DATAGRAM_BYTES - FINGERPRINT_BYTES]>,
    /// The requests that those stations send with a release before 0.4.0.
    incompatible_requests: Vec<[u8; MIN_DATAGRAM_BYTES - FINGERPRINT_BYTES]>,
    own: usize,
    retired_stations: u32,
    /// The most recently learned term is last.
    terms: VecDeque<(Term, Cipher)>,
    grant_count: usize,
}

impl KeyRing {
    /// `own` is this station's index.
    pub fn new(net: &NetConfig, own: usize, private_keys: &[Key]) -> Self {
        // Two stations share a key only if they agree on both their indexes and all lower ones. Later additions do not matter.
        let encode_prefix = |last_index: usize| {
            let servers = net.stations[..=last_index].iter().flat_map(|station| station.server.0.to_be_bytes());
            Vec::from_iter(blake3::hash(net.name.as_bytes()).as_bytes().iter().copied().chain(servers))
        };
        let make_ciphers = |(index, station): (usize, &Station)| {
            let keys = private_keys.iter().filter(|_| !station.is_retired);
            let secrets = keys.filter_map(|key| compute_shared_secret(key, &station.public_key));
            secrets.map(|secret| Cipher::new(&[&secret[..], &encode_prefix(index.max(own))].concat())).collect()
        };
        let make_request = |input: Vec<u8>| {
            let hash = blake3::derive_key("thicket 2027-01 net key request", &input);
            *hash.first_chunk().expect("a hash has 32 bytes")
        };
        // Earlier releases hashed the index and the whole list.
        let list = Vec::from_iter(net.stations.iter().flat_map(|station| station.server.0.to_be_bytes()));
        let make_incompatible_request = |index: usize| make_request([&[index as u8], &list[..]].concat());
        Self {
            pair_ciphers: net.stations.iter().enumerate().map(make_ciphers).collect(),
            key_requests: (0..net.stations.len()).map(encode_prefix).map(make_request).collect(),
            incompatible_requests: (0..net.stations.len()).map(make_incompatible_request).collect(),
            own,
            retired_stations: find_retired_stations(&net.stations),
            terms: VecDeque::new(),
            grant_count: 0,
        }
    }

    /// Applies new stations, public keys and retirements, and keeps the known terms.
    pub fn set_stations(&mut self, net: &NetConfig, private_keys: &[Key]) {
        *self = Self { terms: std::mem::take(&mut self.terms), ..Self::new(net, self.own, private_keys) };
    }

    pub fn start_term(
        &mut self,
        secret: [u8; SECRET_BYTES],
        (coordinator, station_count): (usize, usize),
        (capacity_class, priority): (u8, u8),
    ) -> Term {
        let excluded_stations = self.retired_stations;
        let term = Term { secret, coordinator, station_count, capacity_class, priority, excluded_stations };
        self.add_term(term, None);
        term
    }

    pub fn add_term(&mut self, term: Term, current: Option<Term>) {
        if self.terms.iter().all(|(known, _)| *known != term) {
            self.terms.push_back((term, Cipher::new(&term.secret)));
        }
        if self.terms.len() > MAX_TERMS {
            self.terms.remove(usize::from(Some(self.terms[0].0) == current));
        }
    }

    /// Returns whether `term` was learned after `other`.
    pub fn is_newer(&self, term: Term, other: Term) -> bool {
        let find_index = |term| self.terms.iter().position(|(known, _)| *known == term);
        find_index(term) > find_index(other)
    }

    /// The stations that follow `known_term` do not answer the request.
    pub fn build_key_request(&self, station: usize, known_term: Option<Term>) -> Vec<u8> {
        [&self.key_requests[station][..], &known_term.map_or([0; FINGERPRINT_BYTES], Term::compute_fingerprint)]
            .concat()
    }

    /// Returns nothing for a retired station, or one that this station's list or `term` lacks. During a key rotation, grants use this server's private keys in turn.
    pub fn build_grant(&mut self, term: Term, station: usize) -> Vec<u8> {
        let ciphers = self.pair_ciphers.get(station).filter(|_| station < term.station_count);
        let ciphers = ciphers.map_or(&[][..], Vec::as_slice);
        if ciphers.is_empty() || term.excluded_stations >> station & 1 == 1 {
            return Vec::new();
        }
        self.grant_count += 1;
        ciphers[self.grant_count.count_ones() as usize % ciphers.len()].encrypt(&term.to_bytes())
    }

    pub fn encrypt_frame(&self, term: Term, plaintext: &[u8]) -> Vec<u8> {
        let (_, cipher) =
            self.terms.iter().find(|(known, _)| *known == term).expect("the current term is never evicted");
        cipher.encrypt(plaintext)
    }

    /// Stores the term of a grant to this station, without evicting the `current` one.
    pub fn open_datagram(&mut self, datagram: &[u8], current: Option<Term>) -> Opened {
        let opened = self.read_datagram(datagram, current);
        if let Opened::Grants(Some(term)) = opened {
            self.add_term(term, current);
        }
        opened
    }

    pub fn read_datagram(&self, datagram: &[u8], current: Option<Term>) -> Opened {
        let decrypt = |(term, cipher): &(Term, Cipher)| Some(Opened::Frame(*term, cipher.decrypt(datagram)?));
        if let Some(frame) = self.terms.iter().rev().find_map(decrypt) {
            return frame;
        }
        if let Some((start, &fingerprint)) = datagram.split_last_chunk()
            && let Some(station) = self.key_requests.iter().position(|request| request == start)
        {
            let is_redundant =
                current.is_some_and(|term| term.compute_fingerprint() == fingerprint || station >= term.station_count);
            return if is_redundant { Opened::RedundantKeyRequest } else { Opened::KeyRequest(station) };
        }
        if let Some(station) = self.incompatible_requests.iter().position(|request| datagram.starts_with(request)) {
            return Opened::IncompatibleKeyRequest(station);
        }
        if datagram.is_empty() || !datagram.len().is_multiple_of(GRANT_BYTES) {
            return Opened::Unreadable;
        }
        let open_grant = |grant| self.pair_ciphers.iter().flatten().find_map(|cipher| cipher.decrypt(grant));
        let term = datagram.chunks(GRANT_BYTES).find_map(open_grant).and_then(|bytes| Term::from_bytes(&bytes));
        Opened::Grants(term.filter(|term| self.own < term.station_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::derive_public_key;
    use crate::message::ServerId;

    fn make_ring(own_index: u8, retired_index: Option<u8>) -> KeyRing {
        let make_station = |index: u8| Station {
            server: ServerId(index.into()),
            public_key: derive_public_key(&[index + 1; 32]),
            is_retired: Some(index) == retired_index,
        };
        let net = NetConfig { stations: [0, 1, 2].map(make_station).into(), ..crate::net::tests::build_net_config() };
        KeyRing::new(&net, own_index.into(), &[[own_index + 1; 32]])
    }

    #[test]
    fn opens_frame_only_after_own_grant_and_only_unchanged() {
        let (mut coordinator, mut station) = (make_ring(0, None), make_ring(1, None));
        let term = coordinator.start_term([7; 16], (0, 3), (3, 0));
        let mut datagram = coordinator.encrypt_frame(term, b"evacuate");
        assert!(!datagram.windows(8).any(|bytes| bytes == b"evacuate"));
        station.open_datagram(&coordinator.build_grant(term, 2), None);
        assert!(matches!(station.open_datagram(&datagram, None), Opened::Unreadable));
        station.open_datagram(&[2, 1].map(|index| coordinator.build_grant(term, index)).concat(), None);
        assert!(matches!(station.open_datagram(&datagram, None), Opened::Frame(_, text) if text == b"evacuate"));
        datagram[10] ^= 1;
        assert!(matches!(station.open_datagram(&datagram, None), Opened::Unreadable));
    }

    #[test]
    fn stations_share_a_key_only_if_their_lists_agree_up_to_the_later_one() {
        let net = crate::net::tests::build_net_config();
        let mut coordinator = KeyRing::new(&net, 0, &[[1; 32]]);
        let term = coordinator.start_term([7; 16], (0, 4), (3, 0));
        for (name, indexes, is_shared) in
            [("net", &[0, 1, 2][..], true), ("net", &[0, 3, 2], false), ("other", &[0, 1, 2, 3], false)]
        {
            let stations = indexes.iter().map(|&index| net.stations[index]).collect();
            let station = KeyRing::new(&NetConfig { name: name.into(), stations, ..net.clone() }, 2, &[[3; 32]]);
            let opened = station.read_datagram(&coordinator.build_grant(term, 2), None);
            assert_eq!(matches!(opened, Opened::Grants(Some(granted)) if granted == term), is_shared, "{indexes:?}");
        }
    }

    #[test]
    fn grants_nothing_to_retired_station_even_from_station_with_outdated_roster() {
        let (mut coordinator, mut outdated) = (make_ring(0, Some(2)), make_ring(1, None));
        let term = coordinator.start_term([7; 16], (0, 3), (3, 0));
        outdated.open_datagram(&coordinator.build_grant(term, 1), None);
        assert!(coordinator.build_grant(term, 2).is_empty());
        assert!(outdated.build_grant(outdated.terms[0].0, 2).is_empty());
        assert_eq!(outdated.build_grant(outdated.terms[0].0, 0).len(), GRANT_BYTES);
    }
}
