//! A text in a direct room ends a leave that its sender did not know of, as it ends one that the sender knew of.

use std::sync::Arc;

use super::local_state::WrittenText;
use super::marks::{Mark, MarkKind};
use super::record::{Attachment, LogTag};
use super::state::RoomState;
use super::{Access, Directory, Room};
use thicket_base::message::{LogId, Message};
use thicket_base::storage::{HistoryQuery, Store};

/// This many ranks fit in the record of a leave.
const MAX_PREVIEWED_TEXTS: usize = 256;

/// This many log tags fit in the record of a leave.
const MAX_WRITTEN_LOGS: usize = 1000;

pub(super) fn get_log_tag(log: LogId) -> LogTag {
    (log.incarnation as u16).to_be_bytes()
}

impl Directory {
    pub(super) fn has_own_leave(&self, room: &Room, state: &RoomState) -> bool {
        room.get_access() == Some(Access::Direct)
            && state.list_server_members(self.server).any(|member| member.marks.has_active(&[MarkKind::LEFT]))
    }

    /// If `difference` has the local user's leave of the direct `room`, records which messages precede it.
    pub(super) fn record_direct_leave(
        &self,
        store: &mut Store,
        room: &mut Room,
        difference: &RoomState,
        held_messages: &[Arc<Message>],
    ) -> Vec<Attachment> {
        if !self.has_own_leave(room, difference) {
            return Vec::new();
        }
        let mut logs = room.extension.written_logs.clone();
        logs.extend(room.extension.written_texts.values().map(|text| get_log_tag(text.log)));
        let written_logs = (logs.len() <= MAX_WRITTEN_LOGS).then_some(Attachment::WrittenLogs(logs));
        let leave_rank = self.record_leave_rank(store, room);
        let previews = held_messages.iter().filter_map(|message| self.preview_held_message(message));
        let previews = previews.filter(|preview| preview.room == room.id && preview.id.log.origin != self.server);
        let ranks = Vec::from_iter(previews.map(|preview| preview.get_rank()).take(MAX_PREVIEWED_TEXTS));
        room.extension.previewed_ranks.retain(|&rank| rank > leave_rank);
        room.extension.previewed_ranks.extend(&ranks);
        let previewed_texts = (!ranks.is_empty()).then_some(Attachment::PreviewedTexts(ranks));
        [Attachment::DirectLeave(leave_rank)].into_iter().chain(written_logs).chain(previewed_texts).collect()
    }

    /// Returns the messages of the other server of the direct `room` that match `query`.
    fn read_peer_messages(&self, store: &mut Store, room: &Room, query: HistoryQuery) -> Vec<Arc<Message>> {
        let origin = room.list_past_servers().into_iter().find(|&server| server != self.server);
        origin.map(|_| store.read_room_history(room.id, HistoryQuery { origin, ..query })).unwrap_or_default()
    }

    /// Records what the newly shown `plaintext` means for the leaves of `room`, if that is direct.
    pub(super) fn record_direct_text(&self, room: &mut Room, plaintext: &Message) {
        if self.may_end_leave(room, plaintext) {
            room.extension.peer_text_rank = room.extension.peer_text_rank.max(plaintext.get_rank());
        } else if room.get_access() == Some(Access::Direct) && plaintext.id.log.origin == self.server {
            room.extension.written_logs.insert(get_log_tag(plaintext.id.log));
        }
    }

    pub(super) fn record_leave_rank(&self, store: &mut Store, room: &mut Room) -> u64 {
        let messages = self.read_peer_messages(store, room, HistoryQuery { limit: 1, ..HistoryQuery::ALL });
        let rank = messages.first().map_or(0, |message| message.get_rank());
        room.extension.leave_rank = room.extension.leave_rank.max(Some(rank));
        room.extension.peer_text_rank = 0;
        rank
    }

    /// Returns whether `plaintext`, which has just been shown or previewed, may end a leave of `room`.
    pub(super) fn may_end_leave(&self, room: &Room, plaintext: &Message) -> bool {
        // During a recovery, the leave may return after the text.
        room.get_access() == Some(Access::Direct)
            && plaintext.kind.has_text()
            && plaintext.id.log.origin != self.server
            && (self.is_recovering() || self.has_own_leave(room, &room.state))
    }

    /// Cancels the leaves in `state`, which this server's own `record` has, of each user who has written in the direct `room`
    /// after that record and without knowledge of it. The record is then from a lost disk.
    pub(super) fn review_recovered_leave(
        &self,
        room: &mut Room,
        record: &Message,
        state: &RoomState,
        attachments: &[Attachment],
    ) {
        // A leave of an earlier release does not say which texts precede it.
        let Some(known_logs) = attachments.iter().find_map(|attachment| match attachment {
            Attachment::WrittenLogs(logs) => Some(logs),
            _ => None,
        }) else {
            return;
        };
        // Each start has new logs, so the disk that has made the leave knew all of a log's texts or none.
        let is_later = |text: &WrittenText| text.log != record.id.log && !known_logs.contains(&get_log_tag(text.log));
        let mut new_state = room.state.clone();
        for (author, _) in room.extension.written_texts.iter().filter(|(_, text)| is_later(text)) {
            let Some(member) = state.find_member(&self.get_local_user(author)) else { continue };
            for tag in member.marks.list_active_tags(MarkKind::LEFT) {
                new_state.edit_member(&member.user).marks.merge_mark(Mark {
                    kind: MarkKind::LEFT,
                    tag,
                    is_cancelled: true,
                });
            }
        }
        room.apply_own_state(new_state);
    }

    fn cancel_own_leave(&self, room: &mut Room) {
        let mut state = room.state.clone();
        let own_members = state.members.iter_mut().filter(|member| member.user.server == self.server);
        own_members.for_each(|member| member.marks.cancel(&[MarkKind::LEFT]));
        room.apply_own_state(state);
    }

    pub(super) fn review_direct_leave(&self, store: &mut Store, room: &mut Room) {
        if room.extension.peer_text_rank == 0 || self.is_recovering() {
            return;
        }
        let text_rank = std::mem::take(&mut room.extension.peer_text_rank);
        let Some(leave_rank) = room.extension.leave_rank.filter(|&rank| text_rank > rank) else { return };
        let is_unseen = |rank| rank > leave_rank && !room.extension.previewed_ranks.contains(&rank);
        // A recovery keeps only the highest rank, so an unseen text may precede a previewed one.
        let mut has_earlier_text = || {
            let messages =
                self.read_peer_messages(store, room, HistoryQuery { min_rank: leave_rank, ..HistoryQuery::ALL });
            messages.iter().any(|message| message.kind.has_text() && is_unseen(message.get_rank()))
        };
        if self.has_own_leave(room, &room.state) && (is_unseen(text_rank) || has_earlier_text()) {
            self.cancel_own_leave(room);
        }
    }
}
