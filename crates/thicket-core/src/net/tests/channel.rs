//! One frequency in memory, on which all stations hear each other and frames that overlap are lost.

use std::cmp::Reverse;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::*;
use crate::net::medium::Medium;
use crate::wire::net_frame::SYMBOL_BITS;

const NET: NetId = NetId(0);
/// More steps than this in one call mean that a station is in a busy loop.
const MAX_STEP_COUNT: usize = 200_000;

/// Feeds one stream of a station with whole symbols.
pub struct ByteSource {
    pub direction: Direction,
    pub bytes: Vec<u8>,
}

impl StreamSource for ByteSource {
    fn is_feeding(&self, _: NetId) -> bool {
        self.direction == Direction::Down
    }

    fn get_backlog(&self, stream: StreamId) -> Backlog {
        Backlog {
            live_bits: if stream.direction == self.direction { 8 * self.bytes.len() } else { 0 },
            catch_up_bits: 0,
        }
    }

    fn take_bits(&mut self, stream: StreamId, min_bits: usize) -> Payload {
        let bit_count = min_bits.next_multiple_of(SYMBOL_BITS).min(self.get_backlog(stream).live_bits);
        Vec::from_iter(self.bytes.drain(..bit_count / 8)).into()
    }

    fn find_awaited_stations(&self, _: NetId) -> u32 {
        0
    }

    fn choose_catch_up_stations(&mut self, _: NetId, _: u32, _: u32) -> u32 {
        0
    }

    fn restart_stream(&mut self, _: StreamId) -> Payload {
        Payload::default()
    }
}

pub struct End {
    pub nets: Nets,
    pub local_path: Path,
    /// All other stations are in the subtree of this one.
    pub is_root: bool,
    busy_until: Instant,
    pub source: ByteSource,
    /// The bytes of the stream from each station.
    pub received: [Vec<u8>; STATION_COUNT],
    pub is_running: bool,
}

impl End {
    fn new(station: usize, net: &NetConfig) -> Self {
        let (backbone, direction) = match station {
            GATEWAY => (Backbone::Majority, Direction::Down),
            _ => (Backbone::Minority { capacity_class: 0, root: Reverse(ServerId(station as u16)) }, Direction::Up),
        };
        let local_path = Path { backbone, depth: 0, has_majority: station == GATEWAY };
        Self {
            nets: Nets::new(Instant::default(), &build_config(station, net), local_path),
            local_path,
            is_root: false,
            busy_until: Instant::default(),
            source: ByteSource { direction, bytes: Vec::new() },
            received: Default::default(),
            is_running: true,
        }
    }
}

struct Transmission {
    sender: usize,
    airtime: Range<Instant>,
    arrives_at: Instant,
    has_collided: bool,
    datagram: Vec<u8>,
}

pub struct Channel {
    now: Instant,
    rng: ChaCha12Rng,
    medium: Medium,
    in_flight: Vec<Transmission>,
    pub ends: [End; STATION_COUNT],
    /// Applies to each receiver of each frame.
    pub loss_probability: f64,
    /// No station receives the frames of this one.
    pub muted_station: Option<usize>,
    pub collision_count: usize,
    pub airtime_s: f64,
}

impl Channel {
    pub fn new() -> Self {
        Self::with_config(&build_net_config())
    }

    pub fn with_config(net: &NetConfig) -> Self {
        Self::with_budgets(net, [net.budget; STATION_COUNT])
    }

    pub fn with_budgets(net: &NetConfig, budgets: [Option<Budget>; STATION_COUNT]) -> Self {
        Self {
            now: Instant::default(),
            rng: ChaCha12Rng::seed_from_u64(1),
            medium: Medium::new(net),
            in_flight: Vec::new(),
            ends: std::array::from_fn(|station| {
                End::new(station, &NetConfig { budget: budgets[station], ..net.clone() })
            }),
            loss_probability: 0.0,
            muted_station: None,
            collision_count: 0,
            airtime_s: 0.0,
        }
    }

    /// Gives `station` the first `station_count` entries of the list, in a start or else as an update.
    pub fn set_station_count(&mut self, station: usize, station_count: usize, is_start: bool) {
        let mut net = self.medium.config.clone();
        net.stations.truncate(station_count);
        let (config, end) = (build_config(station, &net), &mut self.ends[station]);
        match is_start {
            true => (end.nets, end.is_running) = (Nets::new(self.now, &config, end.local_path), true),
            false => end.nets.update_stations(self.now, &config),
        }
    }

    pub fn get_status(&self, station: usize) -> NetStatus {
        self.ends[station].nets.get_status(self.now, |_| 0.0).remove(0)
    }

    pub fn advance_time(&mut self, duration_s: f64) {
        let deadline = self.now.add_seconds(duration_s);
        for _ in 0..MAX_STEP_COUNT {
            self.deliver_frames();
            (0..STATION_COUNT).for_each(|station| self.poll_station(station));
            let timeouts = self.ends.iter().filter(|end| end.is_running).map(|end| end.nets.get_timeout());
            let arrivals = self.in_flight.iter().map(|frame| frame.arrives_at);
            self.now = timeouts.chain(arrivals).fold(deadline, Instant::min).max(self.now);
            if self.now == deadline {
                return;
            }
        }
        panic!("{MAX_STEP_COUNT} steps did not advance the time from {:?} to {deadline:?}", self.now);
    }

    /// Gives `station` a datagram that no key opens.
    pub fn receive_noise(&mut self, station: usize) {
        self.receive_datagram(station, &[0x55; 40]);
    }

    pub fn receive_datagram(&mut self, station: usize, datagram: &[u8]) {
        self.ends[station].nets.handle_datagram(self.now, NET, datagram, &mut self.rng);
    }

    fn deliver_frames(&mut self) {
        for frame in self.in_flight.extract_if(.., |frame| frame.arrives_at <= self.now) {
            for (station, end) in self.ends.iter_mut().enumerate() {
                let is_audible = station != frame.sender && self.muted_station != Some(frame.sender);
                if is_audible && !frame.has_collided && !self.rng.random_bool(self.loss_probability) {
                    end.nets.handle_datagram(self.now, NET, &frame.datagram, &mut self.rng);
                }
            }
        }
    }

    fn poll_station(&mut self, sender: usize) {
        let (now, end) = (self.now, &mut self.ends[sender]);
        end.nets.apply_changes(now, end.local_path, |_| end.is_root, &mut self.rng);
        for event in end.nets.take_events() {
            if let NetEvent::Received { station, bytes, .. } = event {
                end.received[station].extend(bytes);
            }
        }
        while end.is_running
            && let Some((_, datagram)) = end.nets.poll_transmit(now, &mut end.source, &mut self.rng)
        {
            assert!(datagram.len() <= self.medium.config.mtu_bytes, "datagram has {} bytes", datagram.len());
            let preamble_s = if now < end.busy_until { 0.0 } else { self.medium.preamble_s };
            let (start, airtime_s) = (now.max(end.busy_until), preamble_s + self.medium.get_airtime_s(datagram.len()));
            end.busy_until = start.add_seconds(airtime_s);
            self.airtime_s += airtime_s;
            let (airtime, mut has_collided) = (start..end.busy_until, false);
            for other in &mut self.in_flight {
                if other.airtime.start < airtime.end && airtime.start < other.airtime.end {
                    (other.has_collided, has_collided) = (true, true);
                    self.collision_count += 1;
                }
            }
            let arrives_at = airtime.end.add_seconds(self.medium.latency_s);
            self.in_flight.push(Transmission { sender, airtime, arrives_at, has_collided, datagram });
        }
    }
}
