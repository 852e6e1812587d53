//! Sends the other servers of a private room the enclosures and the offers that `history` and `queries` have queued for them.
//!
//! All tasks of a room share one pass over its history. That goes from the highest rank down, and reads one page in each call.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::frontier::{CompareMessages, get_clock};
use super::local_state::Task;
use super::queries::MAX_RECORD_ENTRIES;
use super::record::{Attachment, OfferedMessage};
use super::{Access, Directory, Room};
use thicket_base::message::{Message, MessageKind, ServerId};
use thicket_base::storage::{HistoryQuery, Store};
use thicket_base::time::Instant;

/// The next page is read after this long at the latest.
const PAGE_INTERVAL_S: f64 = 0.1;

impl Task {
    /// Returns the lowest rank that the pass has to reach.
    fn find_min_rank(&self) -> Option<u64> {
        [self.own_rank, self.offer_rank, self.has_forwarding.then_some(0)].into_iter().flatten().min()
    }
}

impl Directory {
    /// Returns whether to call [`Self::serve_members`].
    pub fn has_unserved_members(&self) -> bool {
        // A recovering server may have forgotten a removal, and some of its own messages.
        !self.unserved_rooms.is_empty() && !self.is_recovering()
    }

    /// Advances the [`Task`]s for the servers that are in their rooms. None of this server's own messages may be held.
    pub fn serve_members(&mut self, now: Instant, store: &mut Store, compare_messages: CompareMessages) {
        for id in std::mem::take(&mut self.unserved_rooms) {
            let mut room = self.copy_room(id);
            // Its opening queues it again.
            if !self.table.is_closed(&room) {
                self.serve_room(now, store, &mut room, compare_messages);
                self.save_room(now, store, room);
            }
        }
    }

    fn serve_room(&mut self, now: Instant, store: &mut Store, room: &mut Room, compare_messages: CompareMessages) {
        // A recovery returns messages and invitations in any order, so it ends with a pass over the whole history.
        if std::mem::take(&mut room.extension.has_unforwarded_messages)
            && (room.get_min_clock() > 0 || room.predates_spans() && room.get_access() == Some(Access::InviteOnly))
        {
            for server in room.list_servers().into_iter().filter(|&server| server != self.server) {
                room.edit_task(server).has_forwarding = true;
            }
        }
        let tasks =
            BTreeMap::from_iter(room.extension.tasks.extract_if(.., |&server, _| room.state.has_server(server)));
        let (page, page_rank) = match self.build_history_query(room, &tasks) {
            Some(query) => store.read_room_page(room.id, query),
            None => Default::default(),
        };
        for (server, mut task) in tasks {
            let (mut messages, mut offers) =
                self.select_messages(store, (room, server), &task, &page, compare_messages);
            offers.extend(std::mem::take(&mut task.late_ids).into_iter().map(|id| OfferedMessage { id, target: None }));
            // A lost disk can return an erased enclosure before its messages.
            task.due_ids.retain(|&id| store.read_message(id).map(|message| messages.push(message)).is_none());
            messages.retain(|message| !store.is_enclosed(server, message.id));
            messages.sort_by_key(|message| (message.get_rank(), message.id));
            messages.dedup_by_key(|message| message.id);
            self.send_enclosures(room, &[server], &messages, true);
            for chunk in offers.chunks(MAX_RECORD_ENTRIES) {
                self.send_attachment(room, server, Attachment::Offer(chunk.to_vec()));
            }
            if task.find_min_rank().is_some_and(|rank| rank < page_rank) {
                task.examined_rank = Some(task.examined_rank.unwrap_or(u64::MAX).min(page_rank));
                self.deadlines.insert((now.add_seconds(PAGE_INTERVAL_S), room.id));
            } else {
                task = Task { due_ids: task.due_ids, ..Task::default() };
            }
            room.extension.tasks.extend((task != Task::default()).then_some((server, task)));
        }
    }

    /// Returns the query for the next page that `tasks` need, if they need one.
    fn build_history_query(&self, room: &Room, tasks: &BTreeMap<ServerId, Task>) -> Option<HistoryQuery> {
        let min_rank = tasks.values().filter_map(Task::find_min_rank).min()?;
        let (tasks, seniors) =
            (tasks.iter().filter(|(_, task)| task.find_min_rank().is_some()), room.list_senior_members());
        let needs_other_origins = |(&server, task): (&ServerId, &Task)| {
            let end_clock = room.get_offered_end_clock(self.server, server, &seniors);
            task.has_forwarding && room.local.sponsored_servers.contains(&server)
                || task.offer_rank.is_some_and(|rank| get_clock(rank) < end_clock)
        };
        let needs_texts = |task: &Task| task.own_rank.is_some() || task.has_forwarding || task.exit_frontier.is_some();
        Some(HistoryQuery {
            min_rank,
            end_rank: tasks.clone().map(|(_, task)| task.examined_rank.unwrap_or(u64::MAX)).max()?,
            origin: (!tasks.clone().any(needs_other_origins)).then_some(self.server),
            has_only_revisions: !tasks.clone().any(|(_, task)| needs_texts(task)),
            ..HistoryQuery::PAGE
        })
    }

    /// Returns the messages of `page` that `task` sends `server`, and those that it offers.
    fn select_messages(
        &self,
        store: &mut Store,
        (room, server): (&Room, ServerId),
        task: &Task,
        page: &[Arc<Message>],
        compare_messages: CompareMessages,
    ) -> (Vec<Arc<Message>>, Vec<OfferedMessage>) {
        let (mut messages, mut offers) = (Vec::new(), Vec::new());
        let end_clock =
            task.offer_rank.map_or(0, |_| room.get_offered_end_clock(self.server, server, &room.list_senior_members()));
        for message in page.iter().filter(|message| !message.is_addressed_to(server)) {
            let (rank, is_own) = (message.get_rank(), message.id.log.origin == self.server);
            let is_from = |min_rank: Option<u64>| min_rank.is_some_and(|min_rank| rank >= min_rank);
            if is_from(task.examined_rank) {
                continue;
            }
            let is_delivered = room.is_delivered(server, message);
            let is_queued = is_own && is_from(task.own_rank) && (task.precedes_subscription || !is_delivered)
                || task.has_forwarding && !is_delivered;
            if is_queued && self.is_due(store, (room, server), message, false, compare_messages) {
                messages.push(message.clone());
            } else if is_from(task.offer_rank) && (is_own || message.room_clock < end_clock) {
                let offer = match &task.exit_frontier {
                    Some(frontier) if is_delivered => (!frontier.contains(store, message, compare_messages))
                        .then_some(OfferedMessage { id: message.id, target: None }),
                    _ if is_delivered => None,
                    _ => self.build_revision_offer(message),
                };
                offers.extend(offer.filter(|_| !store.is_enclosed(server, message.id)));
            }
        }
        (messages, offers)
    }

    fn build_revision_offer(&self, message: &Arc<Message>) -> Option<OfferedMessage> {
        let target = message.kind.is_revision().then(|| self.preview_message(message))??.get_target()?;
        let clock = if message.kind == MessageKind::WITHDRAWAL { u32::MAX } else { message.room_clock };
        Some(OfferedMessage { id: message.id, target: Some((target, clock)) })
    }
}
