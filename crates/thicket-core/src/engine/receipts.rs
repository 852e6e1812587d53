//! Carries the records of delivery queries over links and nets.

use std::collections::BTreeSet;

use super::Engine;
use crate::message::{MessageId, Neighbor, RoomId};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::control::Record;
use crate::wire::receipt::{ReceiptRecord, encode_net_receipt};

impl Engine {
    /// Asks the servers that message `id` was sent to, or the subscribers of `room` if it is not stored. If only its
    /// recipients address the message, also asks the servers that were invited after it.
    pub fn request_receipts(&mut self, now: Instant, store: &mut Store, id: MessageId, room: RoomId) -> bool {
        let message = store.read_message(id);
        let destination = message.as_ref().map_or(room, |message| message.room);
        let mut recipients =
            BTreeSet::from_iter(message.iter().flat_map(|message| &message.addressing.recipients).copied());
        if destination == RoomId::UNDISCLOSED {
            recipients.extend(self.directory.list_room_servers(room).into_iter().flatten());
            recipients.remove(&self.config.server);
        }
        let (view, recipients) = (build_view!(self, now, store), Vec::from_iter(recipients));
        self.receipts.start_query(&view, &self.broadcaster, None, id, destination, &recipients)
    }

    pub(super) fn handle_receipt_record(
        &mut self,
        now: Instant,
        store: &mut Store,
        source: Neighbor,
        id: MessageId,
        record: ReceiptRecord,
    ) {
        self.receipts.handle_record(&build_view!(self, now, store), &self.broadcaster, source, id, record);
    }

    pub(super) fn send_receipt_records(&mut self, now: Instant, store: &mut Store) {
        self.receipts.apply_changes(&build_view!(self, now, store));
        for (neighbor, id, record) in self.receipts.outbox.drain(..) {
            match neighbor {
                Neighbor::Link(link) if self.forest.has_neighbor(link) => {
                    self.links.enqueue_record(link, Record::Receipt(id, record));
                }
                Neighbor::Link(_) => {}
                Neighbor::Net(peer) => {
                    let (kind, body) = encode_net_receipt(id, &record);
                    self.broadcaster.enqueue_optional(&self.config, peer, kind, &body);
                }
            }
        }
    }
}
