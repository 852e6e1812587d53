//! Checks the promises about withdrawals and acknowledgements: withdrawn text is erased wherever the withdrawal is readable
//! and no other text is, a shown text gets its corrections, and each acknowledgement reaches its order's origin and is never made up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use thicket_core::directory::UserId;
use thicket_core::{MemoryStorage, Message, MessageId, MessageKind, Order, RoomId, ServerId, Storage};

use super::convergence::count_disk_losses;
use super::room_checks::{Losses, find_room, is_destroyed, list_servers, list_shown_messages};
use crate::simulator::Simulator;

pub(super) struct SentCorrection {
    pub target: MessageId,
    pub room: RoomId,
}

pub(super) struct SentWithdrawal {
    pub target: MessageId,
    pub room: RoomId,
    /// Whether a relay can read and verify it, whatever it knows of the room.
    pub is_public: bool,
}

pub(super) struct SentAcknowledgement {
    pub order: Order,
    pub user: UserId,
    /// Whether its origin needs a key for it, which a lost disk or a replaced key may take away.
    pub needs_key: bool,
}

#[derive(Default)]
pub(super) struct RelationChecker {
    pub corrections: BTreeMap<MessageId, SentCorrection>,
    pub withdrawals: BTreeMap<MessageId, SentWithdrawal>,
    pub acknowledgements: BTreeMap<MessageId, SentAcknowledgement>,
}

fn find_stored_message(disk: &mut MemoryStorage, id: MessageId) -> Option<Arc<Message>> {
    disk.read_messages(id.log, id.sequence..id.sequence + 1, 1).ok()?.pop()
}

fn find_stored_kind(disk: &mut MemoryStorage, id: MessageId) -> Option<MessageKind> {
    Some(find_stored_message(disk, id)?.kind)
}

fn list_acknowledging_users(disk: &mut MemoryStorage, order: Order) -> Vec<UserId> {
    let stored = disk.list_acknowledgements(order).unwrap_or_default().into_iter();
    stored.map(|stored| UserId { server: stored.entry.server, name: stored.entry.user }).collect()
}

/// Returns whether lost disks may have destroyed the key with which `reader` decrypts or verifies the message `id`.
fn may_lack_key(losses: &Losses, id: MessageId, reader: ServerId) -> bool {
    losses.has_gap(id.log.origin) || losses.has_lost_key(id.log.origin) || losses.has_lost_key(reader)
}

/// Checks that a server encloses each of `text_ids` once for a recipient, and once more for each of its lost disks. An enclosure
/// that a withdrawal has erased does not count.
pub(super) fn check_enclosures(simulator: &Simulator, text_ids: &[MessageId]) -> Result<(), String> {
    for server in list_servers(simulator) {
        let mut disk = simulator.get_disk(server.0.into()).contents.clone();
        let limit = 1 + count_disk_losses(simulator.get_scenario(), server.0.into());
        for &id in text_ids {
            let mut counts = BTreeMap::<ServerId, usize>::new();
            for relation in disk.list_relations(id).unwrap_or_default() {
                let enclosure = find_stored_message(&mut disk, relation.message)
                    .filter(|message| message.kind == MessageKind::ROOM_HISTORY && message.id.log.origin == server);
                for &recipient in enclosure.iter().flat_map(|enclosure| &enclosure.addressing.recipients) {
                    *counts.entry(recipient).or_default() += 1;
                }
            }
            if let Some((recipient, count)) = counts.into_iter().find(|&(_, count)| count > limit) {
                return Err(format!("{server:?} has enclosed message {id} for {recipient:?} {count} times"));
            }
        }
    }
    Ok(())
}

impl RelationChecker {
    /// Returns `target` and its corrections.
    pub fn list_erased_ids(&self, target: MessageId) -> impl Iterator<Item = MessageId> {
        let corrections = self.corrections.iter().filter(move |(_, other)| other.target == target);
        corrections.map(|(&id, _)| id).chain([target])
    }

    pub fn list_withdrawn_ids(&self) -> BTreeSet<MessageId> {
        self.withdrawals.values().flat_map(|withdrawal| self.list_erased_ids(withdrawal.target)).collect()
    }

    /// Checks what must hold at any time. `text_ids` are all messages that had text.
    pub fn check_disks(&self, simulator: &Simulator, text_ids: &[MessageId]) -> Result<(), String> {
        let (withdrawn_ids, orders) =
            (self.list_withdrawn_ids(), BTreeSet::from_iter(self.acknowledgements.values().map(|sent| sent.order)));
        for server in list_servers(simulator) {
            let mut disk = simulator.get_disk(server.0.into()).contents.clone();
            let shown_ids = BTreeSet::from_iter(list_shown_messages(simulator, server).map(|(id, _)| id));
            for &id in text_ids.iter().filter(|id| !withdrawn_ids.contains(id)) {
                if find_stored_kind(&mut disk, id) == Some(MessageKind::TOMBSTONE) {
                    return Err(format!("{server:?} has erased message {id}, which nobody withdrew"));
                }
            }
            for (id, &SentWithdrawal { target, is_public, .. }) in &self.withdrawals {
                let can_read = |disk: &MemoryStorage, id| shown_ids.contains(&id) || is_public && disk.has_message(id);
                let has_text = |&erased: &MessageId| {
                    can_read(&disk, erased) && find_stored_kind(&mut disk, erased).is_some_and(MessageKind::has_text)
                };
                let remaining = self.list_erased_ids(target).find(has_text);
                if let Some(remaining) = remaining.filter(|_| can_read(&disk, *id)) {
                    return Err(format!("{server:?} has withdrawal {id}, and still the text of message {remaining}"));
                }
            }
            for &order in &orders {
                let was_sent = |user: &UserId| {
                    self.acknowledgements.values().any(|sent| (sent.order, &sent.user) == (order, user))
                };
                if let Some(user) = list_acknowledging_users(&mut disk, order).into_iter().find(|user| !was_sent(user))
                {
                    return Err(format!("{server:?} lists {user:?}, who has not acknowledged message {}", order.id));
                }
            }
        }
        Ok(())
    }

    /// Checks what must hold once the faults are over and everything has arrived.
    pub fn check_convergence(&self, simulator: &Simulator, losses: &Losses) -> Result<(), String> {
        let withdrawn_ids = self.list_withdrawn_ids();
        for origin in list_servers(simulator) {
            let mut disk = simulator.get_disk(origin.0.into()).contents.clone();
            let shown_ids = BTreeSet::from_iter(list_shown_messages(simulator, origin).map(|(id, _)| id));
            for (&id, &SentWithdrawal { target, room, is_public }) in &self.withdrawals {
                let is_present = find_room(simulator, origin, room).is_some_and(|room| room.has_server(origin));
                // A server that has left a private room does not hear that another one has returned.
                let is_known =
                    is_public || find_room(simulator, id.log.origin, room).is_some_and(|room| room.has_server(origin));
                let may_be_unreadable = !is_public && may_lack_key(losses, id, origin);
                if is_present
                    && is_known
                    && shown_ids.contains(&target)
                    && find_stored_kind(&mut disk, target).is_some_and(MessageKind::has_text)
                    && !may_be_unreadable
                    && !is_destroyed(simulator, id)
                {
                    return Err(format!(
                        "{origin:?} is in room {:x} and shows message {target}, despite withdrawal {id}",
                        room.0
                    ));
                }
            }
            for (&id, &SentCorrection { target, room }) in &self.corrections {
                let is_member = |holder| find_room(simulator, holder, room).is_some_and(|room| room.has_server(origin));
                if shown_ids.contains(&target)
                    && !shown_ids.contains(&id)
                    && [origin, id.log.origin].into_iter().all(is_member)
                    && !(withdrawn_ids.contains(&id) || may_lack_key(losses, id, origin) || is_destroyed(simulator, id))
                {
                    return Err(format!(
                        "{origin:?} shows message {target} of room {:x} without correction {id}",
                        room.0
                    ));
                }
            }
            for (&id, sent) in self.acknowledgements.iter().filter(|(_, sent)| sent.order.get_origin() == origin) {
                // The creator's record has the only key of a new room, and lost disks can destroy it along with the order.
                let is_room_destroyed = is_destroyed(simulator, sent.order.id)
                    && list_servers(simulator).all(|server| find_room(simulator, server, sent.order.room).is_none());
                let may_be_unreadable = sent.needs_key && (may_lack_key(losses, id, origin) || is_room_destroyed);
                if !may_be_unreadable
                    && !is_destroyed(simulator, id)
                    && !list_acknowledging_users(&mut disk, sent.order).contains(&sent.user)
                {
                    return Err(format!("{origin:?} lacks acknowledgement {id} of message {}", sent.order.id));
                }
            }
        }
        Ok(())
    }
}
