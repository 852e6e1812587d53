//! Sends the messages of files, and carries the records and chunks of `files` over links and nets.

use std::time::Duration;

use rand::RngExt;

use super::Engine;
use crate::admission::BusyReason;
use crate::directory::RoomError;
use crate::event::SendError;
use crate::files::{
    Content, FileHop, Files, Routes, apply_key, compute_hash, derive_key, estimate_link_bps, get_net_pace,
    is_link_paused,
};
use crate::message::{
    Attachment, Draft, FileDraft, FileId, FileStatus, MessageId, MessageKind, Neighbor, NetId, Payload, ServerId,
};
use crate::net::StreamId;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::bits::DecodeResult;
use crate::wire::control::Record;
use crate::wire::file::{Availability, FileRecord, LINK_FILE_KIND, NET_FILE_KIND};
use crate::wire::net_frame::Direction;

const REQUEST_RETRY_AFTER: Duration = Duration::from_secs(60);

impl Engine {
    /// The payload of `draft` is the caption.
    pub fn send_file(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        FileDraft { format, name, mut content }: FileDraft,
    ) -> Result<MessageId, SendError> {
        let key = self.directory.is_private(draft.room).then(|| derive_key(&self.rng.random(), &content));
        key.iter().for_each(|key| apply_key(key, &mut content));
        let file = FileId { message: MessageId::MIN, byte_count: content.len() as u32, hash: compute_hash(&content) };
        let attachment = Attachment { file, format, name, key, origin_bps: self.estimate_origin_bps(now) };
        let id = self.send_message(now, store, Draft { payload: attachment.encode(&draft.payload), ..draft }, None)?;
        Content::save_own(store, FileId { message: id, ..file }, content);
        Ok(id)
    }

    /// Returns the rate of the hop over which most requests for this server's files arrive.
    fn estimate_origin_bps(&mut self, now: Instant) -> Option<f64> {
        let parent = self.forest.get_supplying_parent(self.config.federation.get_tree(self.config.server, 0));
        self.call_files(now, |_, routes| {
            let hop = parent.and_then(|link| routes.find_hop(Neighbor::Link(link)));
            hop.map(|hop| hop.bps).or_else(|| routes.hops.iter().map(|hop| hop.bps).reduce(f64::max))
        })
    }

    /// A new request is admitted like `draft`, as a message to the file's origin.
    pub fn request_file(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        file: FileId,
    ) -> Result<(), SendError> {
        match store.read_message(file.message).map(|message| message.kind) {
            Some(MessageKind::FILE) => {}
            Some(MessageKind::TOMBSTONE) => return Err(RoomError::Withdrawn(file.message).into()),
            _ => return Err(RoomError::UnknownTarget(file.message).into()),
        }
        if !self.files.is_requested(file) && !Content::load(store, file).is_complete() {
            if !self.files.reserve_request(store) {
                return Err(SendError::Busy { reason: BusyReason::FileRequests, retry_after: REQUEST_RETRY_AFTER });
            }
            let payload = FileRecord::Probe(file).encode();
            self.admit_addressed_draft(now, &Draft { payload, ..draft }, file.message.log.origin)?;
        }
        self.files.request_file(now, store, file);
        self.review_files(now, store);
        Ok(())
    }

    pub fn get_file_status(&mut self, now: Instant, store: &mut Store, attachment: &Attachment) -> FileStatus {
        self.call_files(now, |files, routes| files.get_status(store, routes, attachment))
    }

    fn call_files<T>(&mut self, now: Instant, operation: impl FnOnce(&mut Files, &Routes) -> T) -> T {
        let view = build_durability_view!(self, now);
        let hops = view.list_hops();
        let find_neighbor = |origin: ServerId| {
            let tree = self.config.federation.get_tree(origin, 0);
            view.find_hop_toward(&hops, tree, origin).map(|hop| hop.neighbor)
        };
        let find_outage = |origin| match self.logs.is_server_retired(origin) {
            true => Some(Availability::Missing),
            false => (!view.is_reachable(origin)).then_some(Availability::Unreachable),
        };
        let file_hops = hops.iter().map(|hop| {
            let (bps, is_paused) = match hop.neighbor {
                Neighbor::Link(link) => (estimate_link_bps(&self.links, link), is_link_paused(&self.links, link)),
                Neighbor::Net(peer) => {
                    let (chunk_bytes, interval_s) =
                        get_net_pace(&self.config.nets[peer.net.0], self.nets.get_cycle_s(peer.net));
                    (8.0 * chunk_bytes as f64 / interval_s, false)
                }
            };
            FileHop { neighbor: hop.neighbor, server: hop.server, bps, has_budget: hop.has_budget, is_paused }
        });
        let routes = Routes {
            server: self.config.server,
            hops: file_hops.collect(),
            find_neighbor: &find_neighbor,
            find_outage: &find_outage,
        };
        operation(&mut self.files, &routes)
    }

    pub(super) fn handle_file_record(
        &mut self,
        now: Instant,
        store: &mut Store,
        source: Neighbor,
        body: &Payload,
    ) -> DecodeResult<()> {
        self.files.handle_record(now, store, source, FileRecord::decode(body)?);
        Ok(())
    }

    pub(super) fn end_parent_file_session(&mut self, net: NetId) {
        let is_parent = |peer| self.broadcaster.get_child_rooms(peer).is_none();
        self.files
            .end_sessions(|neighbor| matches!(neighbor, Neighbor::Net(peer) if peer.net == net && is_parent(peer)));
    }

    pub(super) fn review_files(&mut self, now: Instant, store: &mut Store) {
        if self.files.review_at > now {
            return;
        }
        for (neighbor, record) in self.call_files(now, |files, routes| files.review_transfers(now, store, routes)) {
            tracing::trace!(
                "t_ms={} server={} to={neighbor:?} {record:?}",
                now.as_micros() / 1000,
                self.config.server.0
            );
            match neighbor {
                Neighbor::Link(link) if self.forest.has_neighbor(link) => {
                    let position = self
                        .links
                        .enqueue_record(link, Record::Optional { kind: LINK_FILE_KIND, body: record.encode() });
                    // An advisory record would wait for a call with another reason.
                    if self.links[link].is_on_demand() && !self.links[link].is_mailbox() {
                        self.links[link].expedite_records(position);
                    }
                }
                Neighbor::Link(_) => {}
                Neighbor::Net(peer) => {
                    self.broadcaster.enqueue_optional(&self.config, peer, NET_FILE_KIND, &record.encode())
                }
            }
        }
        self.enqueue_net_chunks(now);
    }

    fn enqueue_net_chunks(&mut self, now: Instant) {
        let peers = self.broadcaster.list_peers(&self.config);
        for (index, config) in self.config.nets.iter().enumerate() {
            let net = NetId(index);
            for direction in [Direction::Up, Direction::Down] {
                let stream = StreamId { net, direction };
                if !self.broadcaster.has_background_space(stream) {
                    continue;
                }
                let is_receiver = |neighbor| matches!(neighbor, Neighbor::Net(peer) if peer.net == net && peers.contains(&(peer, direction)));
                let pace = get_net_pace(config, self.nets.get_cycle_s(net));
                for record in self.files.take_net_records(now, net, pace, direction == Direction::Down, &is_receiver) {
                    self.broadcaster.enqueue_background(stream, NET_FILE_KIND, &record.encode());
                }
            }
        }
    }
}
