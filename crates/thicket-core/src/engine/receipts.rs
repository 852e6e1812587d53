//! Carries the records of delivery queries over links and nets.

use super::Engine;
use crate::message::{MessageId, Neighbor, RoomId};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::control::Record;
use crate::wire::receipt::{ReceiptRecord, encode_net_receipt};

impl Engine {
    /// Asks the servers that message `id` was sent to, or the subscribers of `room` if it is not stored.
    pub fn request_receipts(&mut self, now: Instant, store: &mut Store, id: MessageId, room: RoomId) -> bool {
        let message = store.read_message(id);
        let (room, addressing) =
            message.map(|message| (message.room, message.addressing.clone())).unwrap_or((room, Default::default()));
        self.receipts.start_query(
            &build_view!(self, now, store),
            &self.broadcaster,
            None,
            id,
            room,
            &addressing.recipients,
        )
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
