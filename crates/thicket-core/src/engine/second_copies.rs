//! Tells the record of second copies who has stored this server's messages, and who can be reached.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Engine;
use crate::federation::Federation;
use crate::log::LogIndex;
use crate::message::{Message, MessageId, RoomId, ServerId};
use crate::replication::{Audience, CopyReview, Presence, UrgentOnlyServers, View};
use crate::storage::Store;
use crate::time::Instant;

fn is_configured_urgent_only(federation: &Federation, server: ServerId, room: RoomId) -> bool {
    federation.get_configured_rooms(server).is_some_and(|rooms| rooms.contains_urgent(room) && !rooms.contains(room))
}

/// Returns whether `server` gets the messages of `audience` whenever they were sent. A founding member of a room does so even while
/// it is removed.
fn is_permanent_receiver(federation: &Federation, server: ServerId, audience: &Audience) -> bool {
    audience.room == RoomId::FEDERATION
        || audience.recipients.binary_search(&server).is_ok()
        || federation.get_configured_rooms(server).is_some_and(|rooms| rooms.contains(audience.room))
}

impl Engine {
    /// Returns the servers that get the messages of `audience` only while they are in its room, or `None` without such a room.
    fn list_temporary_members(&self, audience: &Audience) -> Option<BTreeSet<ServerId>> {
        let room = self.directory.get_table().get_room(audience.room).map(|room| room.list_servers());
        let mut servers = room.or_else(|| audience.room.get_configured_index().map(|_| BTreeSet::new()))?;
        servers.retain(|&server| !is_permanent_receiver(&self.config.federation, server, audience));
        Some(servers)
    }

    /// Records who is in the room of `message`, which this server has just written.
    pub(super) fn record_members(&mut self, store: &mut Store, message: &Message) {
        let audience = Audience::from_message(message);
        if let Some(servers) = self.list_temporary_members(&audience) {
            self.replicator.copies.members.intersect_servers(store, message.id.log, &audience, servers);
        }
    }

    /// Records that `holder` has stored `sequences` of this server's `log`.
    pub(super) fn record_forwarded(
        &mut self,
        store: &mut Store,
        holder: ServerId,
        log: LogIndex,
        sequences: Range<u32>,
    ) {
        let (id, copies) = (self.logs[log].id, &mut self.replicator.copies);
        copies.record_confirmation(holder, id, &sequences.clone().into());
        for sequence in self.admission.backlog.list_unstored(log, sequences.clone()) {
            let message = store.read_message(MessageId { log: id, sequence });
            message.iter().for_each(|message| copies.add_message(holder, message));
        }
        if self.admission.backlog.remove_messages(log, sequences, true) {
            self.report_forwarded();
            self.save_forwarded_end(log);
        }
    }

    /// Tells the other servers of each room that they cannot rely on this one for its normal messages, also after a switch back.
    fn announce_urgent_only_rooms(&mut self, now: Instant, store: &mut Store) {
        let server = self.config.server;
        for index in Vec::from_iter(self.logs.list_switched_rooms()) {
            if !self.replicator.urgent_only_servers.contains_server(server, index)
                && !is_configured_urgent_only(&self.config.federation, server, RoomId::from_configured_index(index))
            {
                self.logs.append_message(store, UrgentOnlyServers::build_record(index as u16), self.minute);
                self.publish_written(now, store);
            }
        }
    }

    pub(super) fn review_second_copies(&mut self, now: Instant, store: &mut Store) {
        if self.start_recovery.has_reports {
            self.announce_urgent_only_rooms(now, store);
        }
        // A probe repairs what it tests. With this record, a rollback to before the probe is noticed, and all holders are doubted.
        if self.replicator.copies.take_unannounced_loss() {
            self.logs.append_empty_record(store);
            self.publish_written(now, store);
        }
        let unreachable = self.reachability.list_unreachable_servers();
        let (index_end, is_connected) = (self.get_server_index_end(), self.is_connected(now));
        let servers = (0..index_end).map(|index| ServerId(index as u16));
        let retired = BTreeSet::from_iter(servers.clone().filter(|&server| self.logs.is_server_retired(server)));
        let get_server_presence = |server| match unreachable.binary_search(&server) {
            _ if server == self.config.server || retired.contains(&server) => Presence::Nonexistent,
            Ok(_) => Presence::Unreachable,
            Err(_) => Presence::Reachable,
        };
        let get_audience_presence = |audience: &Audience, constant_members: Option<&BTreeSet<ServerId>>| {
            let Audience { room, recipients } = audience;
            let federation = &self.config.federation;
            let members = match (self.directory.get_table().get_room(*room), room.get_configured_index()) {
                _ if *room == RoomId::FEDERATION => servers.clone().collect(),
                (Some(room), _) => Vec::from_iter(room.list_servers()),
                (None, index) => index.and_then(|index| federation.get_rooms().get(index)).cloned().unwrap_or_default(),
            };
            // Such a server may have been a recipient of other messages of the entry, so it still counts while it is unreachable.
            let may_lack_messages = |server| {
                let switches = &self.replicator.urgent_only_servers;
                let has_switched = room.get_seed_index().is_some_and(|index| switches.contains_server(server, index));
                let has_joined_later = constant_members.is_some_and(|members| !members.contains(&server))
                    && !is_permanent_receiver(federation, server, audience);
                (has_switched || has_joined_later) && get_server_presence(server) == Presence::Reachable
            };
            let members = members
                .into_iter()
                .filter(|&server| !is_configured_urgent_only(federation, server, *room) && !may_lack_messages(server));
            let members = members.filter(|server| recipients.binary_search(server).is_err());
            Presence::combine_servers(members.chain(recipients.iter().copied()).map(get_server_presence))
        };
        let (get_server_presence, get_audience_presence) = (&get_server_presence, &get_audience_presence);
        let review = CopyReview { now, is_connected, get_server_presence, get_audience_presence };
        let mut copies = std::mem::take(&mut self.replicator.copies);
        if !self.is_catching_up() {
            // The roster says who was in a founding room all along.
            copies.add_missing_members(store, |audience| match audience.room.get_configured_index() {
                Some(_) => Some(BTreeSet::new()),
                None => self.list_temporary_members(audience),
            });
        }
        copies.review_entries(&review, &mut self.logs, store, |logs, store, log, audience| {
            let (minute, config, links, forest) = (self.minute, &*self.config, &self.links, &self.forest);
            let view = View { now, minute, config, links, logs, forest, messages: store.into() };
            let mut requested = self.replicator.find_requested(&view, log, audience);
            requested.union_with(&self.broadcaster.find_requested(log));
            requested
        });
        self.replicator.copies = copies;
        self.renew_copies_on_nets(now, store);
    }
}
