//! Answers the queries for an order's acknowledgements, in short lists.
//!
//! A message holds the later ones of its origin until it has passed, and 200 names take 13,000 bits. So a server sends the next
//! list only when a neighbour has stored the previous one, and its users' messages go between them. A restart forgets the
//! queries. Their servers can ask again, and then get only what they lack.

use std::collections::VecDeque;

use super::Engine;
use super::acknowledgements::{MAX_LIST_LENGTH, list_acknowledgements};
use crate::message::{MessageId, ServerId};
use crate::storage::{Order, Store};
use crate::time::Instant;

const MAX_OPEN_QUERIES: usize = 256;

struct OpenQuery {
    order: Order,
    server: ServerId,
    /// How many of the order's first acknowledgements `server` has or was sent.
    sent_count: usize,
}

#[derive(Default)]
pub(super) struct Answers {
    /// They take turns.
    queries: VecDeque<OpenQuery>,
    last_list: Option<MessageId>,
}

impl Answers {
    /// Ignores the query if `server` is being answered already, or if too many are.
    pub fn add_query(&mut self, order: Order, server: ServerId, known_count: usize) {
        let is_open = self.queries.iter().any(|query| (query.order, query.server) == (order, server));
        if !is_open && self.queries.len() < MAX_OPEN_QUERIES {
            self.queries.push_back(OpenQuery { order, server, sent_count: known_count });
        }
    }
}

impl Engine {
    pub(super) fn send_next_answer(&mut self, now: Instant, store: &mut Store) {
        if self.answers.queries.is_empty() || self.answers.last_list.is_some_and(|id| !self.is_forwarded(store, id)) {
            return;
        }
        // A server that has been removed from a private room since its query gets no more.
        self.answers.queries.retain(|query| self.directory.may_read_acknowledgements(query.order.room, query.server));
        let Some(OpenQuery { order, server, sent_count }) = self.answers.queries.pop_front() else { return };
        let stored = list_acknowledgements(store, order);
        let list =
            Vec::from_iter(stored.iter().skip(sent_count).take(MAX_LIST_LENGTH).map(|stored| stored.entry.clone()));
        let sent_count = sent_count + list.len();
        let draft = self.build_list_draft(order, &list, sent_count >= stored.len());
        self.answers.last_list = Some(self.append_addressed_draft(now, store, draft, order, server));
        self.answers.queries.extend((sent_count < stored.len()).then_some(OpenQuery { order, server, sent_count }));
    }
}
