//! One file that this server fetches, relays or serves: whom it asks for it, and who has asked for which bytes.

use std::collections::{BTreeMap, BTreeSet};

use super::content::{Content, HashMismatch};
use super::routes::{FileHop, Routes};
use super::tuning::*;
use crate::message::Neighbor;
use crate::range_set::RangeSet;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::file::{Availability, Chunk, FileRecord};

pub type Outbox = Vec<(Neighbor, FileRecord)>;

/// A neighbour's request.
pub struct Demand {
    pub unsent: RangeSet,
    /// The bytes in frames of a link whose fate is unknown.
    pub in_flight: RangeSet,
    /// The last answer, or `None` if the next review has to send one in any case.
    pub answer: Option<Availability>,
}

/// The neighbour that has this server's request.
#[derive(Clone, Copy)]
struct Supplier {
    neighbor: Neighbor,
    answer: Availability,
}

/// The chunks that have arrived since the last interruption.
#[derive(Clone, Copy)]
struct Progress {
    first_chunk_at: Instant,
    chunk_count: u32,
    /// Without the first chunk.
    byte_count: u32,
}

pub struct Transfer {
    pub content: Content,
    /// Whether a user of this server waits for the file.
    pub is_requested: bool,
    pub demands: BTreeMap<Neighbor, Demand>,
    /// The neighbours whose chunks are accepted.
    pub sources: BTreeSet<Neighbor>,
    /// Until when the chunks that a parent on a net sends to others are expected.
    pub overheard_until: Instant,
    /// The result of the last review.
    pub availability: Availability,
    supplier: Option<Supplier>,
    /// A neighbour that has answered a probe.
    holder: Option<Neighbor>,
    /// The supplier whose file did not match the hash. It is not asked again before `retry_at`.
    faulty_supplier: Option<Neighbor>,
    mismatch_count: u32,
    /// The neighbours that have been probed since the last retry.
    probed: BTreeSet<Neighbor>,
    progress: Option<Progress>,
    last_chunk_at: Option<Instant>,
    retry_at: Instant,
    retry_interval_s: f64,
}

impl Transfer {
    pub fn new(now: Instant, content: Content) -> Self {
        Self {
            content,
            is_requested: false,
            demands: BTreeMap::new(),
            sources: BTreeSet::new(),
            overheard_until: Instant::default(),
            availability: Availability::Relayed,
            supplier: None,
            holder: None,
            faulty_supplier: None,
            mismatch_count: 0,
            probed: BTreeSet::new(),
            progress: None,
            last_chunk_at: None,
            retry_at: now.add_seconds(FIRST_RETRY_INTERVAL_S),
            retry_interval_s: FIRST_RETRY_INTERVAL_S,
        }
    }

    fn is_needed(&self) -> bool {
        !self.content.is_complete() && (self.is_requested || !self.demands.is_empty())
    }

    pub fn is_finished(&self, now: Instant) -> bool {
        !self.is_requested && self.demands.is_empty() && (self.content.is_complete() || now >= self.overheard_until)
    }

    pub fn get_supplier(&self) -> Option<(Neighbor, Availability)> {
        self.supplier.map(|supplier| (supplier.neighbor, supplier.answer))
    }

    pub fn get_measured_bps(&self) -> Option<f64> {
        let progress = self.progress.filter(|progress| progress.chunk_count >= MIN_MEASURED_CHUNKS)?;
        let elapsed_s = self.last_chunk_at?.get_seconds_since(progress.first_chunk_at);
        (elapsed_s > 0.0).then(|| 8.0 * f64::from(progress.byte_count) / elapsed_s)
    }

    /// Makes the next review repeat the request and the probes, unless chunks are arriving.
    pub fn expedite_retry(&mut self, now: Instant) {
        if !self.availability.is_obtainable() {
            (self.retry_at, self.retry_interval_s) = (now, FIRST_RETRY_INTERVAL_S);
        }
    }

    pub fn handle_answer(&mut self, now: Instant, source: Neighbor, answer: Availability) {
        if let Some(supplier) = self.supplier.as_mut().filter(|supplier| supplier.neighbor == source)
            && std::mem::replace(&mut supplier.answer, answer) != answer
            && answer == Availability::Busy
        {
            (self.retry_at, self.retry_interval_s) = (now.add_seconds(BUSY_RETRY_INTERVAL_S), BUSY_RETRY_INTERVAL_S);
        }
        if answer != Availability::Held {
            self.holder.take_if(|holder| *holder == source);
        } else if self.probed.contains(&source) {
            self.holder.get_or_insert(source);
        }
    }

    pub fn handle_chunk(&mut self, now: Instant, store: &mut Store, source: Neighbor, chunk: &Chunk) {
        match self.content.add_chunk(store, chunk.offset, &chunk.bytes) {
            Ok(0) => {}
            Ok(byte_count) => self.record_progress(now, byte_count),
            Err(HashMismatch) => {
                // A relay passes chunks on before it can verify them, so its first mismatch may be another server's.
                self.mismatch_count += 1;
                self.faulty_supplier = (self.mismatch_count > 1).then_some(source);
                (self.supplier, self.holder, self.progress) = (None, None, None);
                self.sources.clear();
                self.probed = BTreeSet::from([source]);
                self.retry_at = now.add_seconds(self.retry_interval_s);
            }
        }
    }

    fn record_progress(&mut self, now: Instant, byte_count: u32) {
        self.progress = Some(match self.progress {
            Some(last) => {
                Progress { chunk_count: last.chunk_count + 1, byte_count: last.byte_count + byte_count, ..last }
            }
            None => Progress { first_chunk_at: now, chunk_count: 1, byte_count: 0 },
        });
        // A supplier that keeps sending wrong bytes keeps its backoff.
        if self.mismatch_count == 0 {
            self.retry_interval_s = FIRST_RETRY_INTERVAL_S;
        }
        (self.last_chunk_at, self.retry_at) = (Some(now), now.add_seconds(self.retry_interval_s));
        if self.overheard_until > now {
            self.overheard_until = now.add_seconds(OVERHEARING_TIMEOUT_S);
        }
    }

    /// Forgets the requests to and from the neighbours whose sessions have ended.
    pub fn end_sessions(&mut self, has_ended: &dyn Fn(Neighbor) -> bool) {
        self.demands.retain(|&neighbor, _| !has_ended(neighbor));
        self.probed.retain(|&neighbor| !has_ended(neighbor));
        self.supplier.take_if(|supplier| has_ended(supplier.neighbor));
        self.holder.take_if(|holder| has_ended(*holder));
    }

    /// Brings the request, the probes and the answers up to date.
    pub fn review_requests(&mut self, now: Instant, store: &mut Store, routes: &Routes, outbox: &mut Outbox) {
        let is_answered = |_: &Neighbor, demand: &mut Demand| demand.unsent.is_empty() && demand.in_flight.is_empty();
        for hop in self.demands.extract_if(.., is_answered).filter_map(|(neighbor, _)| routes.find_hop(neighbor)) {
            // On a net, a demand ends when its last chunk is queued, which does not prove that the neighbour has stored it.
            if matches!(hop.neighbor, Neighbor::Link(_)) {
                self.content.record_copy(store, hop.server);
            }
        }
        if self.is_needed() {
            self.availability = self.review_supplier(now, routes, outbox);
        } else if self.content.is_complete() {
            (self.availability, self.supplier) = (Availability::Held, None);
        } else {
            self.cancel_request(outbox);
        }
        self.progress.take_if(|_| !self.availability.is_obtainable());
        for (&neighbor, demand) in &mut self.demands {
            let is_paused = routes.find_hop(neighbor).is_some_and(|hop| hop.is_paused);
            let answer = if is_paused { Availability::Paused } else { self.availability };
            if demand.answer.replace(answer) != Some(answer) {
                outbox.push((neighbor, FileRecord::Answer(self.content.file.into(), answer)));
            }
        }
    }

    pub fn cancel_request(&mut self, outbox: &mut Outbox) {
        let record = FileRecord::Request(self.content.file, RangeSet::default());
        outbox.extend(self.supplier.take().map(|supplier| (supplier.neighbor, record)));
    }

    /// Returns what this server can do for a request.
    fn review_supplier(&mut self, now: Instant, routes: &Routes, outbox: &mut Outbox) -> Availability {
        let is_retry = now >= self.retry_at;
        if is_retry {
            self.retry_interval_s = (2.0 * self.retry_interval_s).min(MAX_RETRY_INTERVAL_S);
            (self.retry_at, self.faulty_supplier) = (now.add_seconds(self.retry_interval_s), None);
            self.probed.clear();
        }
        let (origin, hop) = (self.content.file.message.log.origin, self.choose_supplier(now, routes));
        let availability = match hop {
            Some(hop) if hop.is_paused => {
                self.cancel_request(outbox);
                Availability::Paused
            }
            Some(hop) => {
                if self.supplier.is_none_or(|supplier| supplier.neighbor != hop.neighbor) {
                    self.cancel_request(outbox);
                    self.send_request(hop.neighbor, outbox);
                } else if is_retry {
                    self.send_request(hop.neighbor, outbox);
                }
                match self.supplier.map(|supplier| supplier.answer) {
                    Some(Availability::Busy) => Availability::Paused,
                    answer => answer.filter(|answer| !answer.is_obtainable()).unwrap_or(Availability::Relayed),
                }
            }
            None if origin == routes.server || self.faulty_supplier.is_some() => Availability::Missing,
            // The request stays with a silent supplier, since most silences are short.
            None => (routes.find_outage)(origin).unwrap_or(Availability::Unreachable),
        };
        // A relay looks beside the path only if the path fails.
        let is_holder = |hop: FileHop| hop.server == origin || Some(hop.neighbor) == self.holder;
        if !availability.is_obtainable() {
            self.send_probes(routes, 0.0, outbox);
        } else if let Some(hop) = hop.filter(|&hop| self.mismatch_count > 0 || self.is_requested && !is_holder(hop)) {
            self.send_probes(routes, MIN_PROBED_RATE_SHARE * hop.bps, outbox);
        }
        availability
    }

    /// Prefers a supplier that holds the file or is sending it, then a neighbour that holds it, then the path to its origin.
    fn choose_supplier(&self, now: Instant, routes: &Routes) -> Option<FileHop> {
        let is_sending = self.last_chunk_at.is_some_and(|time| now.get_seconds_since(time) < ROUTE_CHANGE_DELAY_S);
        let supplier = self.supplier.filter(|supplier| match supplier.answer {
            Availability::Held => true,
            answer => answer == Availability::Relayed && is_sending && self.holder.is_none(),
        });
        let known = supplier.map(|supplier| supplier.neighbor).into_iter().chain(self.holder);
        let known = known.filter_map(|neighbor| routes.find_hop(neighbor)).filter(|hop| !hop.is_paused);
        known
            .chain(routes.find_hop_toward(self.content.file.message.log.origin))
            .find(|hop| !self.demands.contains_key(&hop.neighbor) && Some(hop.neighbor) != self.faulty_supplier)
    }

    fn send_request(&mut self, neighbor: Neighbor, outbox: &mut Outbox) {
        let (file, mut ranges) = (self.content.file, self.content.find_missing());
        let last_range = ranges.iter().nth(MAX_REQUESTED_RANGES - 1);
        last_range.into_iter().for_each(|range| ranges.insert(range.start..file.byte_count));
        outbox.push((neighbor, FileRecord::Request(file, ranges)));
        self.sources.insert(neighbor);
        self.supplier.get_or_insert(Supplier { neighbor, answer: Availability::Relayed });
        self.progress = None;
    }

    /// Asks the fastest neighbours of at least `min_bps` that have no budget whether they hold the file.
    fn send_probes(&mut self, routes: &Routes, min_bps: f64, outbox: &mut Outbox) {
        let supplier = self.supplier.map(|supplier| supplier.neighbor);
        let mut hops = routes.hops.clone();
        hops.retain(|hop| {
            let is_involved = Some(hop.neighbor) == supplier || self.demands.contains_key(&hop.neighbor);
            hop.bps >= min_bps
                && !hop.has_budget
                && !hop.is_paused
                && !is_involved
                && !self.probed.contains(&hop.neighbor)
        });
        hops.sort_by(|first, second| second.bps.total_cmp(&first.bps));
        for hop in hops.into_iter().take(MAX_PROBE_COUNT.saturating_sub(self.probed.len())) {
            self.probed.insert(hop.neighbor);
            outbox.push((hop.neighbor, FileRecord::Probe(self.content.file)));
        }
    }
}
