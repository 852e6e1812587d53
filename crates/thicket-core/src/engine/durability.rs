//! Carries the records and the copies of `durability` over links and nets, and tells it each message's recipients.

use std::collections::{BTreeMap, BTreeSet};

use super::Engine;
use super::timers::Timer;
use crate::durability::{Action, Durability, DurabilityView};
use crate::log::LogIndex;
use crate::message::{Message, Neighbor, Payload, Priority, RoomId, ServerId};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::bits::DecodeResult;
use crate::wire::control::Record;
use crate::wire::durability::{DurabilityRecord, LINK_DURABILITY_KIND, NET_DURABILITY_KIND};

/// The limit for one call of [`Engine::resend_lineage_records`].
const MAX_RESENT_RECORDS: usize = 64;

type ListRecipients<'a> = &'a mut dyn FnMut(&Message) -> BTreeSet<ServerId>;

impl Engine {
    /// Call it for each newly stored message.
    pub(super) fn record_copy(&mut self, now: Instant, store: &mut Store, log: LogIndex, message: &Message) {
        self.durability.record_message(now, &self.logs, store, log, message);
        if let Some(delay_s) = self.durability.find_review_delay_s(message.id) {
            self.timers.schedule(Timer::Offer, now.add_seconds(delay_s));
        }
    }

    pub(super) fn review_copies(&mut self, now: Instant, store: &mut Store) {
        // A start reads the backlog from its first unforwarded message on, which includes later ones that need no further query.
        for log in self.logs.list_own_logs().to_vec() {
            let (id, state) = (self.logs[log].id, &self.logs[log].state);
            if !self.logs.is_current(log) && state.forwarded_end < state.known_end {
                let acknowledged =
                    self.durability.find_acknowledged(id.incarnation, &(state.forwarded_end..state.known_end).into());
                acknowledged.iter().for_each(|sequences| self.record_forwarded(log, sequences));
            }
        }
        let is_connected = self.is_connected(now);
        self.call_durability(now, store, |durability, view, store, list_recipients| {
            durability.review_copies(view, store, is_connected, list_recipients)
        });
    }

    /// A message is forwarded only after the lineage records of earlier logs, whose acknowledgement a restart may have lost. On a link
    /// an `Offer` settles those, and a parent on a net requests them. A server that has only children sends them again.
    pub(super) fn resend_lineage_records(&mut self, now: Instant, store: &mut Store) {
        let peers = self.broadcaster.list_peers(&self.config);
        let has_link = self.links.get_active().iter().any(|&link| self.is_link_up(now, link));
        let Some(&(child, _)) = peers.first().filter(|_| !has_link && !self.forest.has_uplink()) else { return };
        let earlier_records =
            self.admission.backlog.list_lineage_records().filter(|&(log, _)| !self.logs.is_current(log));
        for (log, sequence) in Vec::from_iter(earlier_records.take(MAX_RESENT_RECORDS)) {
            self.broadcaster.send_copies(&build_view!(self, now, store), child, log, &(sequence..sequence + 1).into());
        }
    }

    pub(super) fn handle_durability_record(
        &mut self,
        now: Instant,
        store: &mut Store,
        source: Neighbor,
        body: &Payload,
    ) -> DecodeResult<()> {
        let record = DurabilityRecord::decode(body)?;
        tracing::trace!("t_ms={} server={} source={source:?} {record:?}", now.as_micros() / 1000, self.config.server.0);
        self.logs.pin_origin(store, record.id.origin);
        self.call_durability(now, store, |durability, view, store, list_recipients| {
            durability.handle_record(view, store, source, record, list_recipients)
        });
        Ok(())
    }

    /// Calls `operation`, and then carries out the actions that it returns.
    fn call_durability(
        &mut self,
        now: Instant,
        store: &mut Store,
        operation: impl FnOnce(&mut Durability, &DurabilityView, &mut Store, ListRecipients) -> Vec<Action>,
    ) {
        // After a disk loss, a room may lack members that it had when a message was sent.
        let are_rooms_known = !(self.directory.is_recovering() || self.logs.is_rolled_back() && self.is_catching_up());
        let (server_index_end, view) = (self.get_server_index_end(), build_durability_view!(self, now));
        let (config, logs, directory) = (&self.config, &self.logs, &self.directory);
        let list_servers = || (0..server_index_end).map(|index| ServerId(index as u16));
        let list_members = |room: RoomId, priority| {
            let federation = &config.federation;
            let members = match (directory.get_table().get_room(room), room.get_configured_index()) {
                _ if room == RoomId::UNDISCLOSED => Some(BTreeSet::new()),
                _ if room == RoomId::FEDERATION || !are_rooms_known => None,
                (Some(room), _) => Some(room.list_servers()),
                (None, index) => {
                    index.and_then(|index| Some(federation.get_rooms().get(index)?.iter().copied().collect()))
                }
            };
            let mut members = members.unwrap_or_else(|| list_servers().collect());
            if let Some(alias) = room.get_urgent_alias().filter(|_| priority == Priority::Urgent) {
                let follows_room =
                    |&server: &_| federation.get_configured_rooms(server).is_some_and(|rooms| rooms.contains(alias));
                members.extend(list_servers().filter(follows_room));
            }
            members
        };
        let mut members = BTreeMap::new();
        let mut list_recipients = |&Message { room, priority, ref addressing, .. }: &Message| {
            let members =
                members.entry((room, priority == Priority::Urgent)).or_insert_with(|| list_members(room, priority));
            let servers = members.iter().chain(&addressing.recipients).copied();
            servers.filter(|&server| server != config.server && !logs.is_server_retired(server)).collect()
        };
        for action in operation(&mut self.durability, &view, store, &mut list_recipients) {
            self.apply_durability_action(now, store, action);
        }
    }

    fn apply_durability_action(&mut self, now: Instant, store: &mut Store, action: Action) {
        match action {
            Action::Send(Neighbor::Link(link), record) if self.forest.has_neighbor(link) => {
                self.links.enqueue_record(link, Record::Optional { kind: LINK_DURABILITY_KIND, body: record.encode() });
            }
            Action::Send(Neighbor::Link(_), _) => {}
            Action::Send(Neighbor::Net(peer), record) => {
                let (body, key_bits) = (record.encode(), record.id.encode_slot().get_bit_count());
                self.broadcaster.replace_optional(&self.config, peer, NET_DURABILITY_KIND, &body, key_bits)
            }
            Action::Copy(neighbor, id, sequences) => match (neighbor, self.logs.find_or_load_log(store, id)) {
                (Neighbor::Link(link), Some(log)) => self.call_replicator(now, store, |replicator, view| {
                    replicator.offer_copies(view, link, log, &sequences)
                }),
                (Neighbor::Net(peer), Some(log)) => {
                    self.broadcaster.send_copies(&build_view!(self, now, store), peer, log, &sequences)
                }
                (_, None) => {}
            },
            Action::MarkForwarded(id, sequences) => {
                if let Some(log) = self.logs.find_log(id) {
                    sequences.iter().for_each(|sequences| self.record_forwarded(log, sequences));
                }
            }
        }
    }
}
