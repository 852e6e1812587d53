//! Sends, records and reports the acknowledgements of a message, the *order*.
//!
//! An acknowledgement is an entry of its server's log that names one recipient, so it survives what a message survives and
//! reaches no other member. The order's origin has them all, and answers the query of any other server of the room.

use std::sync::Arc;

use sha2::{Digest, Sha256};

use super::Engine;
use crate::directory::Outgoing;
use crate::event::SendError;
use crate::message::{Acknowledgement, Draft, MAX_USER_NAME_BYTES, Message, MessageId, Priority, RoomId, ServerId};
use crate::storage::{Relation, Store, StoredAcknowledgement};
use crate::time::Instant;
use crate::wire::relation::AcknowledgementBody;

/// This many entries fit in a payload. Besides its name, an entry has at most 16 bytes.
const MAX_LIST_LENGTH: usize = 8000 / (MAX_USER_NAME_BYTES + 16);

/// An order, and the room that it is in.
#[derive(Clone, Copy)]
struct Order {
    id: MessageId,
    room: RoomId,
}

impl Order {
    fn list_acknowledgements(self, store: &mut Store) -> Vec<StoredAcknowledgement> {
        store.run_operation(|storage| storage.list_acknowledgements(self.room, self.id))
    }

    /// Records the `entries` that message `carrier` has.
    fn put_acknowledgements(self, store: &mut Store, carrier: MessageId, entries: Vec<Acknowledgement>) {
        for entry in entries {
            let stored =
                StoredAcknowledgement { entry, carrier, is_confirmed: carrier.log.origin == self.id.log.origin };
            store.run_operation(|storage| storage.put_acknowledgement(self.room, self.id, &stored));
        }
    }
}

/// Does not depend on the order of `entries`.
fn compute_digest<'a>(entries: impl Iterator<Item = &'a StoredAcknowledgement>) -> u32 {
    let hash_entry = |StoredAcknowledgement { entry, .. }: &StoredAcknowledgement| {
        let digest = Sha256::new_with_prefix(entry.server.0.to_be_bytes()).chain_update(&*entry.user).finalize();
        u32::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
    };
    entries.map(hash_entry).fold(0, u32::wrapping_add)
}

impl Engine {
    /// Returns the earlier message instead if the user of `draft` has acknowledged `target` already.
    pub(super) fn send_acknowledgement(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        target: MessageId,
    ) -> Result<MessageId, SendError> {
        self.directory.check_draft(store, &draft)?;
        let order = Order { id: target, room: draft.room };
        let entry = Acknowledgement { server: self.config.server, user: draft.user, sent_minute: self.minute };
        let is_same_user = |stored: &StoredAcknowledgement| stored.entry.has_same_user(&entry);
        if let Some(stored) = order.list_acknowledgements(store).into_iter().find(is_same_user) {
            return Ok(stored.carrier);
        }
        let draft = self.admit_body(now, order, &entry.user, &AcknowledgementBody::Single, target.log.origin)?;
        let id = self.append_addressed_draft(now, store, draft, order, target.log.origin);
        // The message may be held, and a repeated request must find it meanwhile.
        order.put_acknowledgements(store, id, vec![entry]);
        self.publish_written(now, store);
        Ok(id)
    }

    pub(super) fn send_acknowledgement_query(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        target: MessageId,
    ) -> Result<MessageId, SendError> {
        self.directory.check_draft(store, &draft)?;
        if target.log.origin == self.config.server {
            return Err(SendError::InvalidDraft(format!("message {target} is from this server, which needs no query")));
        }
        let order = Order { id: target, room: draft.room };
        let mut known = order.list_acknowledgements(store);
        known.retain(|stored| stored.is_confirmed);
        let body = AcknowledgementBody::Query { known_count: known.len() as u32, digest: compute_digest(known.iter()) };
        let draft = self.admit_body(now, order, &Arc::default(), &body, target.log.origin)?;
        let relation = Relation { kind: draft.kind, room: order.room, message: MessageId::MIN };
        let message = self.append_addressed_draft(now, store, draft, order, target.log.origin);
        store.run_operation(|storage| storage.put_relation(target, Relation { message, ..relation }));
        self.publish_written(now, store);
        Ok(message)
    }

    /// Records or answers the plaintext `message`, which has just been shown.
    pub(super) fn receive_acknowledgement(&mut self, now: Instant, store: &mut Store, message: &Message) {
        let Ok((id, room, body)) = AcknowledgementBody::decode(message) else { return };
        let (order, server) = (Order { id, room }, message.id.log.origin);
        match body {
            AcknowledgementBody::Single => {
                let entry = Acknowledgement { server, user: message.user.clone(), sent_minute: message.sent_minute };
                order.put_acknowledgements(store, message.id, vec![entry]);
            }
            AcknowledgementBody::List(entries) => {
                order.put_acknowledgements(store, message.id, entries);
                if server == id.log.origin && server != self.config.server {
                    let relation = Relation { message: message.id, kind: message.kind, room };
                    store.run_operation(|storage| storage.put_relation(id, relation));
                }
            }
            // A server that is recovering a lost disk gets the old queries again, and may lack acknowledgements.
            AcknowledgementBody::Query { .. } if self.logs.is_rolled_back() && self.is_catching_up() => {}
            AcknowledgementBody::Query { known_count, digest } => {
                if id.log.origin == self.config.server && self.directory.may_read_acknowledgements(room, server) {
                    self.answer_query(now, store, order, server, (known_count as usize, digest));
                }
            }
        }
    }

    /// Sends `server` the acknowledgements that it lacks, unless this server is busy. The user can then ask again.
    fn answer_query(&mut self, now: Instant, store: &mut Store, order: Order, server: ServerId, known: (usize, u32)) {
        let (stored, (known_count, digest)) = (order.list_acknowledgements(store), known);
        let is_known = stored.get(..known_count).is_some_and(|known| compute_digest(known.iter()) == digest);
        let entries = stored.into_iter().skip(if is_known { known_count } else { 0 }).map(|stored| stored.entry);
        let entries = Vec::from_iter(entries);
        let lists = entries.chunks(MAX_LIST_LENGTH).chain(entries.is_empty().then_some(&[][..]));
        let admit_list = |list: &[_]| {
            self.admit_body(now, order, &Arc::default(), &AcknowledgementBody::List(list.to_vec()), server)
        };
        for draft in lists.map(admit_list).collect::<Result<Vec<_>, _>>().unwrap_or_default() {
            self.append_addressed_draft(now, store, draft, order, server);
        }
    }

    /// Returns the draft that carries `body` to `recipient`, unless this server is busy.
    fn admit_body(
        &mut self,
        now: Instant,
        order: Order,
        user: &Arc<str>,
        body: &AcknowledgementBody,
        recipient: ServerId,
    ) -> Result<Draft, SendError> {
        let payload = body.encode(Some(order.room).filter(|&room| !self.directory.is_private(room)), self.minute);
        let draft =
            Draft { room: order.room, kind: body.get_kind(), priority: Priority::Normal, user: user.clone(), payload };
        let servers = std::collections::BTreeSet::from([self.config.server, recipient]);
        self.admit_draft(now, &draft, servers.into_iter().collect()).map(|()| draft)
    }

    fn append_addressed_draft(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        order: Order,
        recipient: ServerId,
    ) -> MessageId {
        let outgoing = self.directory.prepare_addressed_draft(now, store, draft, recipient);
        self.run_directory_actions(now, store);
        self.append_outgoing(store, Outgoing { target: Some(order.id), ..outgoing }, None)
    }
}
