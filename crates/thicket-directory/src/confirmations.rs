//! Keeps the withdrawals of a signed room valid after the key that signed them is replaced or retired.
//!
//! That key may be stolen, so its signature erases nothing. A server that has verified such a withdrawal earlier, and has the
//! authority to withdraw its target, therefore sends a *confirmation* under its own present key.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::entries::{EntryKey, put_entry};
use super::frontier::get_clock;
use super::keys::Secret;
use super::marks::MarkKind;
use super::obstacle::Obstacle;
use super::record::{Record, WithdrawalIds, encode_value};
use super::state::get_digest_prefix;
use super::{Action, Directory, Outgoing, Room};
use thicket_base::message::{Message, MessageId, Priority, ServerId};
use thicket_base::storage::Store;

/// This many withdrawals fit in a record.
const MAX_CONFIRMED_WITHDRAWALS: usize = 200;

/// The withdrawals of one room that this server has confirmed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SentConfirmations {
    /// The result of [`Directory::compute_confirmation_scope`] at the time.
    scope: u64,
    withdrawals: BTreeSet<WithdrawalIds>,
}

impl Room {
    /// Returns whether `server` has the authority to withdraw `target`.
    pub(super) fn may_withdraw(&self, server: ServerId, target: MessageId) -> bool {
        target.log.origin == server || self.is_administering_server(server)
    }

    /// Returns whether the former member `server` has ever subscribed, and may have left after the text with `rank`.
    fn may_have_subscribed_text(&self, server: ServerId, rank: u64) -> bool {
        self.state.list_server_members(server).any(|member| member.marks.has_active(&[MarkKind::SUBSCRIBED]))
            && self.list_server_spans(server).last().is_none_or(|span| get_clock(rank) < span.end)
    }
}

impl Directory {
    /// Returns whether the withdrawal `id` of `room` is stored, and its key is replaced or retired.
    pub(super) fn is_withdrawal_outdated(&self, store: &mut Store, room: &Room, id: MessageId) -> bool {
        let may_be_outdated =
            self.roster.get_server(id.log.origin).is_some_and(|entry| entry.version > 0 || entry.is_retired);
        may_be_outdated
            .then(|| store.read_message(id))
            .flatten()
            .is_some_and(|message| self.has_outdated_signature(&message, room.id, self.find_secret(&message).as_ref()))
    }

    /// Returns a digest that changes with this server's key and with the recipients of a confirmation in `room`.
    fn compute_confirmation_scope(&self, room: &Room) -> u64 {
        let recipients = room.state.list_servers().into_iter().filter(|_| room.is_private());
        let recipients = Vec::from_iter(recipients.map(|server| (server, room.state.count_exits(server))));
        get_digest_prefix(Sha256::new_with_prefix(encode_value(&(self.pairwise_keys.get_own_public_key(), recipients))))
    }

    /// Lists the withdrawals of `room` that [`Self::send_confirmations`] would confirm.
    pub(super) fn list_unconfirmed_withdrawals(&self, store: &mut Store, room: &Room) -> Vec<WithdrawalIds> {
        let sent =
            self.sent_confirmations.get(&room.id).filter(|sent| sent.scope == self.compute_confirmation_scope(room));
        let is_unconfirmed = |ids @ (id, target): &WithdrawalIds| {
            room.may_withdraw(self.server, *target)
                && sent.is_none_or(|sent| !sent.withdrawals.contains(ids))
                && self.is_withdrawal_outdated(store, room, *id)
        };
        room.extension.verified_withdrawals.iter().copied().filter(is_unconfirmed).collect()
    }

    pub(super) fn send_confirmations(&mut self, store: &mut Store, room: &mut Room) {
        let withdrawals = self.list_unconfirmed_withdrawals(store, room);
        if withdrawals.is_empty() {
            return;
        }
        for chunk in withdrawals.chunks(MAX_CONFIRMED_WITHDRAWALS) {
            self.send_record(room, &Record::Confirmation(room.id, chunk.to_vec()), &[], Priority::Normal, false);
        }
        if room.is_private() {
            self.confirm_to_former_members(store, room, &withdrawals);
        }
        let scope = self.compute_confirmation_scope(room);
        let sent = self.sent_confirmations.entry(room.id).or_default();
        if std::mem::replace(&mut sent.scope, scope) != scope {
            sent.withdrawals.clear();
        }
        sent.withdrawals.extend(withdrawals);
        put_entry(store, &EntryKey::SentConfirmations(room.id), Some(sent));
    }

    /// Confirms each of `withdrawals` to those of its recipients that have left `room` since, and may still have the text.
    fn confirm_to_former_members(&mut self, store: &mut Store, room: &mut Room, withdrawals: &[WithdrawalIds]) {
        let read_withdrawal = |&ids: &WithdrawalIds| {
            let target_rank = store.read_message(ids.1).map_or(0, |target| target.get_rank());
            Some((ids, store.read_message(ids.0)?, target_rank))
        };
        let messages = Vec::from_iter(withdrawals.iter().filter_map(read_withdrawal));
        for &server in room.list_past_servers().difference(&room.list_servers()) {
            let Some(entry) = self.roster.get_server(server).filter(|entry| !entry.is_retired && server != self.server)
            else {
                continue;
            };
            let is_named = |message: &Message| message.addressing.recipients.contains(&server);
            let due = Vec::from_iter(messages.iter().filter(|(_, message, target_rank)| {
                is_named(message) || message.room == room.id && room.may_have_subscribed_text(server, *target_rank)
            }));
            let due_ids = Vec::from_iter(due.iter().map(|(ids, ..)| *ids));
            // The scope of the other confirmations changes with each join, and a large room has many former members.
            let content = (self.pairwise_keys.get_own_public_key(), entry.public_key, &due_ids);
            let digest = get_digest_prefix(Sha256::new_with_prefix(encode_value(&content)));
            if due.is_empty() || room.extension.former_confirmations.insert(server, digest) == Some(digest) {
                continue;
            }
            // A subscriber may have left before the key of the withdrawal was drawn.
            let shared_secret = due
                .iter()
                .find(|(_, message, _)| is_named(message))
                .and_then(|(_, message, _)| self.find_secret(message));
            for chunk in due_ids.chunks(MAX_CONFIRMED_WITHDRAWALS) {
                let encryption = self.send_pairwise_key(room, server, shared_secret, true);
                let record = Record::Confirmation(room.id, chunk.to_vec());
                let outgoing =
                    Outgoing::from_private_record(room.id, (&record, &[]), Priority::Normal, vec![server], encryption);
                self.actions.push_back(Action::Send(outgoing));
            }
        }
    }

    /// Accepts the `withdrawals` that the authentic `record`, which is encrypted with `secret` if that is given, confirms.
    /// Returns what those wait for that its origin is not known to have the authority for.
    pub(super) fn apply_confirmation(
        &mut self,
        room: &mut Room,
        record: &Message,
        secret: Option<&Secret>,
        withdrawals: &[WithdrawalIds],
    ) -> Option<Obstacle> {
        if withdrawals.is_empty() || !room.is_signed() || self.has_outdated_signature(record, room.id, secret) {
            return None;
        }
        let (authorized, unauthorized): (Vec<_>, Vec<_>) =
            withdrawals.iter().copied().partition(|&(_, target)| room.may_withdraw(record.id.log.origin, target));
        if authorized.iter().any(|ids| !room.extension.verified_withdrawals.contains(ids)) {
            room.extension.verified_withdrawals.extend(authorized);
            self.mark_hints_stale(room);
        }
        (!unauthorized.is_empty()).then_some(Obstacle::Authority(room.id))
    }
}
