//! Sends, records and reports the acknowledgements of a message, the *order*.
//!
//! An acknowledgement is an entry of its server's log that names one recipient, so it survives what a message survives and
//! reaches no other member. That recipient is the order's origin, or a [collector](super::collection). The order's origin
//! thus gets them all, and [answers](super::answers) the query of any other server of the room.

use std::sync::Arc;

use sha2::{Digest, Sha256};

use super::Engine;
use crate::directory::Outgoing;
use crate::event::SendError;
use crate::message::{Acknowledgement, Draft, Message, MessageId, Priority, ServerId};
use crate::storage::{AcknowledgementState, Order, Relation, Store, StoredAcknowledgement};
use crate::time::Instant;
use crate::wire::relation::AcknowledgementBody;

/// A longer list would delay the messages behind it.
pub(super) const MAX_LIST_LENGTH: usize = 16;

pub(super) fn list_acknowledgements(store: &mut Store, order: Order) -> Vec<StoredAcknowledgement> {
    store.run_operation(|storage| storage.list_acknowledgements(order))
}

/// Records the `entries` that message `carrier` has.
pub(super) fn put_acknowledgements(
    store: &mut Store,
    order: Order,
    carrier: MessageId,
    entries: &[Acknowledgement],
    state: AcknowledgementState,
) {
    for entry in entries.iter().cloned() {
        store.run_operation(|storage| {
            storage.put_acknowledgement(order, &StoredAcknowledgement { entry, carrier, state })
        });
    }
}

/// Does not depend on the order of `entries`.
fn compute_digest(entries: &[StoredAcknowledgement]) -> u32 {
    let hash_entry = |StoredAcknowledgement { entry, .. }: &StoredAcknowledgement| {
        let digest = Sha256::new_with_prefix(entry.server.0.to_be_bytes()).chain_update(&*entry.user).finalize();
        u32::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
    };
    entries.iter().map(hash_entry).fold(0, u32::wrapping_add)
}

impl Engine {
    /// Returns the earlier message instead if `user` has acknowledged `order` already.
    pub(super) fn send_acknowledgement(
        &mut self,
        now: Instant,
        store: &mut Store,
        order: Order,
        user: Arc<str>,
    ) -> Result<MessageId, SendError> {
        let entry = Acknowledgement { server: self.config.server, user, sent_minute: self.minute };
        if let Some(stored) =
            list_acknowledgements(store, order).iter().find(|stored| stored.entry.has_same_user(&entry))
        {
            return Ok(stored.carrier);
        }
        let draft = self.build_draft(order, entry.user.clone(), &AcknowledgementBody::Single);
        self.admit_addressed_draft(now, &draft, order.get_origin())?;
        let recipient = self.choose_collector(order).unwrap_or(order.get_origin());
        let id = self.append_addressed_draft(now, store, draft, order, recipient);
        // The message may be held, and a repeated request must find it meanwhile.
        let state = self.find_initial_state(now, order, recipient);
        put_acknowledgements(store, order, id, &[entry], state);
        Ok(id)
    }

    pub(super) fn send_acknowledgement_query(
        &mut self,
        now: Instant,
        store: &mut Store,
        order: Order,
    ) -> Result<MessageId, SendError> {
        if order.get_origin() == self.config.server {
            return Err(SendError::InvalidDraft(format!(
                "message {} is from this server, which needs no query",
                order.id
            )));
        }
        let mut known = list_acknowledgements(store, order);
        known.retain(|stored| stored.state == AcknowledgementState::Confirmed);
        let body = AcknowledgementBody::Query { known_count: known.len() as u32, digest: compute_digest(&known) };
        let draft = self.build_draft(order, Arc::default(), &body);
        self.admit_addressed_draft(now, &draft, order.get_origin())?;
        let message = self.append_addressed_draft(now, store, draft, order, order.get_origin());
        let relation = Relation { message, kind: body.get_kind(), room: order.room };
        store.run_operation(|storage| storage.put_relation(order.id, relation));
        Ok(message)
    }

    /// Records or answers the plaintext `message`, which has just been shown.
    pub(super) fn receive_acknowledgement(&mut self, now: Instant, store: &mut Store, message: &Message) {
        let Ok((id, room, body)) = AcknowledgementBody::decode(message) else { return };
        let (order, server, own_server) = (Order { id, room }, message.id.log.origin, self.config.server);
        match body {
            AcknowledgementBody::Single => {
                let entry = Acknowledgement { server, user: message.user.clone(), sent_minute: message.sent_minute };
                let has_entry = |stored: &StoredAcknowledgement| stored.entry.has_same_user(&entry);
                if server != own_server {
                    let state = self.find_initial_state(now, order, own_server);
                    put_acknowledgements(store, order, message.id, &[entry], state);
                } else if !list_acknowledgements(store, order).iter().any(has_entry) {
                    // It has returned after a disk loss.
                    put_acknowledgements(store, order, message.id, &[entry], AcknowledgementState::Delegated);
                }
            }
            AcknowledgementBody::List { entries, ends_answer }
                if server == order.get_origin() && server != own_server =>
            {
                put_acknowledgements(store, order, message.id, &entries, AcknowledgementState::Confirmed);
                if ends_answer {
                    let relation = Relation { message: message.id, kind: message.kind, room };
                    store.run_operation(|storage| storage.put_relation(id, relation));
                }
            }
            AcknowledgementBody::List { entries, .. }
                if own_server == server || own_server == order.get_origin() && !self.directory.is_signed(room) =>
            {
                put_acknowledgements(store, order, message.id, &entries, AcknowledgementState::Forwarded);
            }
            // A server that is recovering a lost disk gets the old queries again, and may lack acknowledgements.
            AcknowledgementBody::Query { known_count, digest }
                if own_server == order.get_origin() && !self.is_recovering_disk() =>
            {
                let stored = list_acknowledgements(store, order);
                let known = stored.get(..known_count as usize).filter(|known| compute_digest(known) == digest);
                self.answers.add_query(order, server, known.map_or(0, <[_]>::len));
            }
            _ => {}
        }
    }

    pub(super) fn is_recovering_disk(&self) -> bool {
        // Only the directory remembers a rollback across a restart.
        (self.logs.is_rolled_back() || self.directory.is_recovering())
            && (self.is_catching_up() || !self.logs.are_earlier_logs_complete())
    }

    fn build_draft(&self, order: Order, user: Arc<str>, body: &AcknowledgementBody) -> Draft {
        let payload = body.encode(Some(order.room).filter(|&room| !self.directory.is_private(room)), self.minute);
        Draft { room: order.room, kind: body.get_kind(), priority: Priority::Normal, user, payload }
    }

    pub(super) fn build_list_draft(&self, order: Order, entries: &[Acknowledgement], ends_answer: bool) -> Draft {
        self.build_draft(order, Arc::default(), &AcknowledgementBody::List { entries: entries.to_vec(), ends_answer })
    }

    /// The message waits for [`Self::publish_written`].
    pub(super) fn append_addressed_draft(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        order: Order,
        recipient: ServerId,
    ) -> MessageId {
        let outgoing = self.directory.prepare_addressed_draft(now, store, draft, order.id, recipient);
        self.run_directory_actions(now, store);
        self.append_outgoing(store, Outgoing { target: Some(order.id), ..outgoing }, None)
    }
}
