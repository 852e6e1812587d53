//! Keeps the stored messages that this server cannot use yet, and requests missing keys. `receiving` retries them.
//!
//! An origin sends a key before it uses it, so a message normally decrypts when it is released. After a disk loss or a
//! change of server key it may not. It is then *pending*: it holds back nothing else, and is shown once its key arrives.

use std::collections::{BTreeMap, BTreeSet};

use super::entries::{EntryKey, put_entry};
use super::keys::{Envelope, RoomKey, get_fingerprint};
use super::obstacle::{FIRST_ROOM_HINT, Obstacle, REQUEST_HINT, ROSTER_HINT};
use super::record::Record;
use super::{Action, Directory, Outgoing, Room};
use thicket_base::message::{Delivery, Message, MessageId, MessageKind, Priority, RoomId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

/// A key is requested this long after a message needed it, since the log that has it is probably on its way.
pub(super) const KEY_REQUEST_DELAY_S: f64 = 600.0;
/// The same for a message whose own copy of the key does not unwrap, which no other log will cure.
const GRANT_REQUEST_DELAY_S: f64 = 10.0;
/// An answer may be as useless as the grant that it replaces, so the requests for one origin and hint are limited.
const MAX_UNANSWERED_REQUESTS: usize = 4;
/// Without the origin's answer after this long, up to [`MAX_OTHER_HOLDERS`] of the message's other recipients are asked.
const ANSWER_TIMEOUT_S: f64 = 2400.0;
const MAX_OTHER_HOLDERS: usize = 3;
/// A message is reported as a gap after this long without its key, or without the proof of its authority.
const UNREADABLE_TIMEOUT_S: f64 = 6.0 * 3600.0;
/// The same if its log has an earlier gap, which has probably had the key.
const DESTROYED_KEY_TIMEOUT_S: f64 = 120.0;

#[derive(Clone, Copy, Default)]
pub(super) struct PendingMessage {
    /// When to ask another server for the key. [`Instant::NEVER`] once that is done.
    pub request_at: Instant,
    pub is_requested: bool,
    /// When to report the message as unreadable. [`Instant::NEVER`] once that is done.
    pub report_at: Instant,
}

impl PendingMessage {
    pub fn new(request_at: Instant) -> Self {
        let report_at =
            if request_at == Instant::NEVER { request_at } else { request_at.add_seconds(UNREADABLE_TIMEOUT_S) };
        Self { request_at, is_requested: false, report_at }
    }
}

fn follows_gap(store: &mut Store, id: MessageId) -> bool {
    store.run_operation(|storage| storage.list_gaps(id.log)).iter().any(|gap| gap.start < id.sequence)
}

/// Why a message is processed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pass {
    /// Its log has released it for the first time.
    First(Delivery),
    Pending(Delivery),
    /// Its log has released it again, for a fetch of history or after a repair. It gets no answer.
    Replay(Delivery),
    /// It is a held record, which takes effect either in whole or not at all, and gets no answer.
    Held,
}

impl Pass {
    pub(super) fn get_delivery(self) -> Delivery {
        match self {
            Self::First(delivery) | Self::Pending(delivery) | Self::Replay(delivery) => delivery,
            Self::Held => Delivery::History,
        }
    }

    pub(super) fn is_first(self) -> bool {
        matches!(self, Self::First(_) | Self::Pending(_))
    }
}

#[derive(Default)]
pub(super) struct HeldMessages {
    pub unusable_ids: BTreeSet<MessageId>,
    /// The held records that have taken effect, and that their logs have yet to release.
    pub applied_ids: BTreeSet<MessageId>,
    /// Whether a room or the roster has changed since the last attempt at `unusable_ids`.
    pub is_stale: bool,
    /// Whether the held messages of earlier starts have been added.
    pub is_loaded: bool,
}

impl HeldMessages {
    /// The parts of a state have consecutive sequence numbers.
    pub fn follows_applied_record(&self, id: MessageId) -> bool {
        id.sequence.checked_sub(1).is_some_and(|sequence| self.applied_ids.contains(&MessageId { sequence, ..id }))
    }
}

impl Directory {
    pub(super) fn add_pending_message(&mut self, now: Instant, store: &mut Store, id: MessageId, obstacle: Obstacle) {
        let request_at = match obstacle {
            Obstacle::Key(_) => now.add_seconds(KEY_REQUEST_DELAY_S),
            Obstacle::WrappedKey(_) => now.add_seconds(GRANT_REQUEST_DELAY_S),
            _ => Instant::NEVER,
        };
        let hint = obstacle.get_hint();
        let mut pending = PendingMessage::new(request_at);
        if hint < FIRST_ROOM_HINT && follows_gap(store, id) {
            pending.report_at = now.add_seconds(DESTROYED_KEY_TIMEOUT_S);
        } else if matches!(obstacle, Obstacle::Authority(_)) {
            pending.report_at = now.add_seconds(UNREADABLE_TIMEOUT_S);
        }
        self.pending_messages.entry((hint, id)).or_insert(pending);
        self.key_request_at = self.key_request_at.min(request_at).min(pending.report_at);
        put_entry(store, &EntryKey::PendingMessage(hint, id), Some(&()));
    }

    /// Schedules another attempt at the messages that `room`'s keys may decrypt, or that its state may authorize.
    pub(super) fn mark_hints_stale(&mut self, room: &Room) {
        self.held_messages.is_stale = true;
        if !self.pending_messages.is_empty() {
            let other_hints = [Obstacle::RequestedKey, Obstacle::Authority(room.id)].map(Obstacle::get_hint);
            self.stale_hints.extend(room.keys.iter().map(RoomKey::get_hint).chain(other_hints));
        }
    }

    /// Returns whether this server has wrapped a key for itself alone, under a private key that it no longer has.
    pub(super) fn has_unreadable_local_grant(&self, store: &mut Store) -> bool {
        let own_ids =
            self.pending_messages.keys().filter(|(hint, id)| *hint < FIRST_ROOM_HINT && id.log.origin == self.server);
        own_ids.filter_map(|&(_, id)| store.read_message(id)).any(|message| {
            message.addressing.recipients.is_empty()
                && Envelope::parse(&message).is_some_and(|envelope| !envelope.wrapped_keys.is_empty())
        })
    }

    /// Reports the messages for this server whose key or authority is overdue. One for which that still arrives is shown then.
    fn report_unreadable_messages(&mut self, now: Instant, store: &mut Store) {
        let mut due_keys = Vec::new();
        for (&(hint, id), pending) in &mut self.pending_messages {
            // After a restart, the first request has the earlier deadline.
            let is_key_overdue =
                hint < FIRST_ROOM_HINT && pending.request_at <= now && pending.report_at != Instant::NEVER;
            if pending.report_at <= now || is_key_overdue && follows_gap(store, id) {
                pending.report_at = Instant::NEVER;
                due_keys.push((hint, id));
            }
        }
        for (hint, id) in due_keys {
            let Some(message) = store.read_message(id) else { continue };
            let room = self.table.get_room(message.room).filter(|room| room.has_server(self.server));
            let is_expected = message.addressing.recipients.contains(&self.server)
                || id.log.origin == self.server
                || room.is_some_and(|room| room.is_shown_directly(self.server, &message));
            let is_missing = match hint {
                ..FIRST_ROOM_HINT => message.kind.has_text(),
                ROSTER_HINT | REQUEST_HINT => false,
                // A text that can be opened waits only because it may not be due here.
                _ => {
                    message.kind == MessageKind::WITHDRAWAL
                        || message.kind.has_text() && self.open_message(&message).is_none()
                }
            };
            self.actions.extend((is_expected && is_missing).then_some(Action::ReportUnreadable(id)));
        }
    }

    /// Asks for the keys of the pending messages whose delay has passed.
    pub(super) fn request_keys(&mut self, now: Instant, store: &mut Store) {
        self.report_unreadable_messages(now, store);
        let fingerprint = get_fingerprint(&self.pairwise_keys.get_own_public_key());
        let mut unanswered_counts = BTreeMap::<_, usize>::new();
        for (&(hint, id), _) in self.pending_messages.iter().filter(|(_, pending)| pending.is_requested) {
            *unanswered_counts.entry((hint, id.log.origin)).or_default() += 1;
        }
        for (&(hint, id), pending) in self.pending_messages.iter_mut().filter(|(_, pending)| pending.request_at <= now)
        {
            let unanswered_count = unanswered_counts.entry((hint, id.log.origin)).or_default();
            pending.request_at = Instant::NEVER;
            let Some(message) = store.read_message(id).filter(|_| hint < FIRST_ROOM_HINT) else { continue };
            // Messages of one origin and hint nearly always share a key, but each grant may be for another room.
            let is_grant = Envelope::parse(&message).is_some_and(|envelope| !envelope.wrapped_keys.is_empty());
            let is_own = id.log.origin == self.server;
            let mut holders = message.addressing.recipients.clone();
            if pending.is_requested {
                // The origin has not answered, and may be closed for good.
                holders.retain(|&server| server != self.server);
                holders.truncate(MAX_OTHER_HOLDERS);
            } else if *unanswered_count >= if is_grant { MAX_UNANSWERED_REQUESTS } else { 1 } {
                pending.request_at = now.add_seconds(ANSWER_TIMEOUT_S);
                continue;
            } else if !is_own {
                (holders, pending.request_at) = (vec![id.log.origin], now.add_seconds(ANSWER_TIMEOUT_S));
            }
            if !holders.is_empty() {
                *unanswered_count += usize::from(!std::mem::replace(&mut pending.is_requested, true));
                let record = Record::KeyRequest { fingerprint, message: id };
                self.actions.push_back(Action::Send(Outgoing::from_record(
                    RoomId::UNDISCLOSED,
                    &record,
                    Priority::Normal,
                    holders,
                )));
            }
        }
        self.key_request_at = self
            .pending_messages
            .values()
            .map(|pending| pending.request_at.min(pending.report_at))
            .fold(Instant::NEVER, Instant::min);
    }

    /// Keeps the stored `tombstone` of a signed room pending until a withdrawal proves it.
    pub fn defer_tombstone(&mut self, now: Instant, store: &mut Store, tombstone: &Message) {
        self.add_pending_message(now, store, tombstone.id, Obstacle::Authority(tombstone.room));
    }
}
