//! Fetches files on request. `docs/protocol/files.md` specifies it.
//!
//! A request goes from neighbour to neighbour toward the file's origin, as far as the first server that holds the file. Each
//! server on the way merges the requests that it gets into one of its own, for the bytes that it lacks, and stores what it
//! passes on. So a byte crosses each link once, and a transfer resumes at every hop. Only the requests of this server's own
//! users are stored, since its neighbours repeat theirs in a new session.

mod content;
mod routes;
mod sending;
mod transfer;
mod tuning;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

pub use content::{Content, apply_key, compute_hash, derive_key};
pub use routes::{FileHop, Routes};
use sending::{LinkQueue, NetQueue};
pub use sending::{estimate_link_bps, get_net_pace, is_link_paused};
pub use transfer::Outbox;
use transfer::{Demand, Transfer};
use tuning::*;
pub use tuning::{MAX_FILE_CACHE_BYTES, MAX_FILE_REQUESTS};

use crate::message::{Attachment, FileId, FileState, FileStatus, LinkId, MessageId, MessageKind, Neighbor, NetId};
use crate::range_set::RangeSet;
use crate::storage::{StateKey, Store, StoredState};
use crate::time::Instant;
use crate::wire::file::{Availability, Chunk, FileRecord};

pub struct Files {
    transfers: BTreeMap<FileId, Transfer>,
    link_queues: BTreeMap<LinkId, LinkQueue>,
    net_queues: BTreeMap<NetId, NetQueue>,
    outbox: Outbox,
    /// When to call [`Self::review_transfers`].
    pub review_at: Instant,
}

fn is_withdrawn(store: &mut Store, id: MessageId) -> bool {
    store.read_message(id).is_some_and(|message| message.kind == MessageKind::TOMBSTONE)
}

impl Files {
    pub fn load(now: Instant, stored: &StoredState, store: &mut Store) -> Self {
        let (transfers, link_queues, net_queues, outbox) = Default::default();
        let mut files = Self { transfers, link_queues, net_queues, outbox, review_at: Instant::NEVER };
        for key in stored.list_keys() {
            if let StateKey::FileRequest(file) = key {
                files.open_transfer(now, store, file).is_requested = true;
            }
        }
        // A restore or a repair may have removed their messages.
        files.end_obsolete_requests(store);
        files
    }

    /// Returns the transfer of `file`, which it starts if necessary.
    fn open_transfer(&mut self, now: Instant, store: &mut Store, file: FileId) -> &mut Transfer {
        self.review_at = Instant::default();
        if let Entry::Vacant(entry) = self.transfers.entry(file) {
            let content = Content::load(store, file);
            let is_complete = content.is_complete();
            entry.insert(Transfer::new(now, content));
            if !is_complete {
                let unfinished = self.transfers.values().filter(|transfer| !transfer.content.is_complete());
                let reserved_bytes: u64 = unfinished.map(|transfer| u64::from(transfer.content.file.byte_count)).sum();
                store.run_operation(|storage| storage.trim_file_cache(MAX_FILE_CACHE_BYTES - reserved_bytes));
            }
        }
        self.transfers.get_mut(&file).expect("the transfer has been inserted")
    }

    fn count_transfers(&self, is_requested: bool) -> usize {
        self.transfers.values().filter(|transfer| transfer.is_requested == is_requested).count()
    }

    fn can_relay(&self, file: FileId) -> bool {
        self.transfers.contains_key(&file) || self.count_transfers(false) < MAX_RELAYED_FILES
    }

    pub fn is_requested(&self, file: FileId) -> bool {
        self.transfers.get(&file).is_some_and(|transfer| transfer.is_requested)
    }

    /// Returns whether a further request is within [`MAX_FILE_REQUESTS`]. If not, it ends one for a missing file to make space.
    pub fn reserve_request(&mut self, store: &mut Store) -> bool {
        let is_missing = |transfer: &&Transfer| transfer.is_requested && transfer.availability == Availability::Missing;
        if self.count_transfers(true) >= MAX_FILE_REQUESTS
            && let Some(file) = self.transfers.values().find(is_missing).map(|transfer| transfer.content.file)
        {
            self.cancel_request(store, file);
        }
        self.count_transfers(true) < MAX_FILE_REQUESTS
    }

    /// Fetches `file` for this server's users, also after a restart, and then keeps it outside the cache.
    pub fn request_file(&mut self, now: Instant, store: &mut Store, file: FileId) {
        store.put_value(StateKey::FileRequest(file), &());
        let transfer = self.open_transfer(now, store, file);
        transfer.is_requested = true;
        transfer.expedite_retry(now);
    }

    /// The bytes that have arrived stay in the cache.
    pub fn cancel_request(&mut self, store: &mut Store, file: FileId) {
        if let Some(transfer) = self.transfers.get_mut(&file).filter(|transfer| transfer.is_requested) {
            (transfer.is_requested, self.review_at) = (false, Instant::default());
            store.delete_value(StateKey::FileRequest(file));
        }
    }

    /// Ends the requests of this server's users whose messages are no longer stored.
    pub fn end_obsolete_requests(&mut self, store: &mut Store) {
        let ids = self.transfers.iter().filter(|(_, transfer)| transfer.is_requested).map(|(file, _)| file.message);
        for id in Vec::from_iter(ids) {
            if store.read_message(id).is_none_or(|message| message.kind != MessageKind::FILE) {
                self.erase_files(store, id);
            }
        }
    }

    /// Ends the transfers for the withdrawn or expired message `id`, and deletes what the cache has of its file.
    pub fn erase_files(&mut self, store: &mut Store, id: MessageId) {
        for (file, mut transfer) in self.transfers.extract_if(.., |file, _| file.message == id) {
            transfer.cancel_request(&mut self.outbox);
            let answer = FileRecord::Answer(file.into(), Availability::Missing);
            self.outbox.extend(transfer.demands.into_keys().map(|neighbor| (neighbor, answer.clone())));
            store.delete_value(StateKey::FileRequest(file));
            self.review_at = Instant::default();
        }
        store.run_operation(|storage| storage.delete_cached_files(id));
    }

    pub fn handle_record(&mut self, now: Instant, store: &mut Store, source: Neighbor, record: FileRecord) {
        self.review_at = Instant::default();
        match record {
            FileRecord::Request(file, ranges) => self.handle_request(now, store, source, file, &ranges),
            FileRecord::Answer(tag, answer) => {
                let transfers = self.transfers.iter_mut().filter(|(file, _)| tag == (**file).into());
                transfers.for_each(|(_, transfer)| transfer.handle_answer(now, source, answer));
            }
            FileRecord::Probe(file) => {
                if Content::load(store, file).is_complete() {
                    self.outbox.push((source, FileRecord::Answer(file.into(), Availability::Held)));
                }
            }
            FileRecord::Notice(file) => {
                if matches!(source, Neighbor::Net(_)) && self.can_relay(file) && !is_withdrawn(store, file.message) {
                    let transfer = self.open_transfer(now, store, file);
                    transfer.overheard_until = now.add_seconds(OVERHEARING_TIMEOUT_S);
                    transfer.sources.insert(source);
                }
            }
            FileRecord::Chunk(chunk) => self.handle_chunk(now, store, source, &chunk),
        }
    }

    fn handle_request(&mut self, now: Instant, store: &mut Store, source: Neighbor, file: FileId, ranges: &RangeSet) {
        let ranges = ranges.get_intersection(&(0..file.byte_count).into());
        if ranges.is_empty() {
            self.transfers.get_mut(&file).map(|transfer| transfer.demands.remove(&source));
        } else if is_withdrawn(store, file.message) {
            self.outbox.push((source, FileRecord::Answer(file.into(), Availability::Missing)));
        } else if !self.can_relay(file) {
            self.outbox.push((source, FileRecord::Answer(file.into(), Availability::Busy)));
        } else {
            let transfer = self.open_transfer(now, store, file);
            let in_flight = transfer.demands.remove(&source).map(|demand| demand.in_flight).unwrap_or_default();
            let (unsent, in_flight) = (ranges.get_difference(&in_flight), ranges.get_intersection(&in_flight));
            // The sender may have an earlier refusal, of which this server has no state.
            transfer.demands.insert(source, Demand { unsent, in_flight, answer: None });
            if let Neighbor::Net(peer) = source {
                self.net_queues.entry(peer.net).or_default().noticed_file = None;
            }
        }
    }

    fn handle_chunk(&mut self, now: Instant, store: &mut Store, source: Neighbor, chunk: &Chunk) {
        for (file, transfer) in &mut self.transfers {
            if chunk.tag == (*file).into() && transfer.sources.contains(&source) {
                transfer.handle_chunk(now, store, source, chunk);
            }
        }
    }

    /// Forgets the requests to and from the neighbours whose sessions have ended.
    pub fn end_sessions(&mut self, has_ended: impl Fn(Neighbor) -> bool) {
        self.link_queues.retain(|&link, _| !has_ended(Neighbor::Link(link)));
        self.outbox.retain(|&(neighbor, _)| !has_ended(neighbor));
        for transfer in self.transfers.values_mut() {
            transfer.end_sessions(&has_ended);
            self.review_at = Instant::default();
        }
    }

    /// Returns the records to send.
    pub fn review_transfers(&mut self, now: Instant, store: &mut Store, routes: &Routes) -> Outbox {
        for (&file, transfer) in &mut self.transfers {
            if transfer.content.is_complete() && std::mem::take(&mut transfer.is_requested) {
                transfer.content.keep_file(store);
                store.delete_value(StateKey::FileRequest(file));
            }
            transfer.review_requests(now, store, routes, &mut self.outbox);
        }
        self.transfers.retain(|_, transfer| !transfer.is_finished(now));
        self.schedule_links(now, routes);
        self.review_at = if self.transfers.is_empty() { Instant::NEVER } else { now.add_seconds(REVIEW_INTERVAL_S) };
        std::mem::take(&mut self.outbox)
    }

    /// The slower of the first hop and the origin's own link stands for the path, since thin links are mostly at its ends.
    pub fn get_status(&self, store: &mut Store, routes: &Routes, attachment: &Attachment) -> FileStatus {
        let (file, origin) = (attachment.file, attachment.file.message.log.origin);
        let transfer = self.transfers.get(&file);
        let received_bytes = match transfer {
            Some(transfer) => transfer.content.count_stored_bytes(),
            None => Content::load(store, file).count_stored_bytes(),
        };
        let state = match transfer.filter(|transfer| transfer.is_requested).map(|transfer| transfer.availability) {
            _ if received_bytes == file.byte_count => {
                return FileStatus { state: FileState::Stored, received_bytes, expected_wait_s: Some(0.0) };
            }
            None => FileState::Remote,
            Some(Availability::Held | Availability::Relayed) => FileState::Fetching,
            Some(Availability::Paused | Availability::Busy) => FileState::Paused,
            Some(Availability::Unreachable) => FileState::Unreachable,
            Some(Availability::Missing) => FileState::Missing,
        };
        let supplier = transfer.and_then(Transfer::get_supplier);
        let hop = supplier.map_or_else(|| routes.find_hop_toward(origin), |(neighbor, _)| routes.find_hop(neighbor));
        let estimate_wait_s = |hop: FileHop| {
            let is_holder = hop.server == origin || supplier.is_some_and(|(_, answer)| answer == Availability::Held);
            let path_bps = attachment.origin_bps.filter(|_| !is_holder).map_or(hop.bps, |bps| bps.min(hop.bps));
            let bps = transfer.and_then(Transfer::get_measured_bps).unwrap_or(path_bps);
            8.0 * f64::from(file.byte_count - received_bytes) / bps
                + if received_bytes == 0 { REQUEST_DELAY_S } else { 0.0 }
        };
        let has_path =
            state == FileState::Fetching || state == FileState::Remote && (routes.find_outage)(origin).is_none();
        FileStatus {
            state,
            received_bytes,
            expected_wait_s: hop.filter(|hop| has_path && !hop.is_paused).map(estimate_wait_s),
        }
    }
}
