//! The delivery status of a user's own messages.
//!
//! The node keeps the answers to a query in memory. This part stores them, and repeats the query for as long as a client
//! keeps reading an answer in which a server has not confirmed.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use thicket_core::{Instant, MessageId, Priority, Receipts, RoomId};
use thicket_store::client::deliveries::{self, DeliveryAnswers};
use thicket_store::client::messages::SentMessage;

use super::{Database, DeliveryView, Error, History, Result, Rooms, Session, lock_mutex};
use crate::ServerContext;

const QUERY_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// Repeats are this far apart over all messages, which leaves half of the node's allowance to new queries.
const REPEAT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct RunningQuery {
    /// Whether a client asked for it, rather than read an incomplete answer.
    is_requested: bool,
    /// The node's answers when they were last stored.
    stored_receipts: Option<Receipts>,
}

/// Answers which servers have a message.
pub struct Deliveries {
    context: ServerContext,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    history: Arc<History>,
    /// Held while the node is asked, so that an older answer never overwrites a newer one.
    queries: tokio::sync::Mutex<BTreeMap<MessageId, RunningQuery>>,
    repeated_at: Arc<Mutex<Option<Instant>>>,
}

impl Deliveries {
    pub(super) fn new(
        context: ServerContext,
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        history: Arc<History>,
    ) -> Self {
        Self { context, database, rooms, history, queries: Default::default(), repeated_at: Arc::default() }
    }

    async fn find_own_message(
        &self,
        session: &Session,
        room: RoomId,
        message_id: &str,
    ) -> Result<(SentMessage, Priority)> {
        let (user, message) = (session.get_user()?, self.history.find_message(session, room, message_id).await?);
        match message.sent_message {
            Some(sent) if *sent.user == **user => Ok((sent, message.priority)),
            _ => Err(Error::Forbidden(format!("this server has no record that {user:?} sent message {message_id}"))),
        }
    }

    /// Starts a query over the links, unless one is in progress.
    pub async fn request_receipts(&self, session: &Session, room: RoomId, message_id: &str) -> Result<()> {
        let (SentMessage { id, .. }, Priority::Urgent) = self.find_own_message(session, room, message_id).await? else {
            return Err(Error::Invalid(format!(
                "message {message_id} is not urgent, so its delivery cannot be queried"
            )));
        };
        let mut queries = self.queries.lock().await;
        let is_running = self.context.node.call(move |node, now| {
            node.request_receipts(now, id, room) || node.get_receipts(id).is_some_and(|receipts| !receipts.is_final)
        });
        if !is_running.await? {
            return Err(Error::RateLimited { requests: "delivery queries", retry_after: QUERY_RETRY_INTERVAL });
        }
        queries.insert(id, RunningQuery { is_requested: true, stored_receipts: None });
        Ok(())
    }

    async fn repeat_query(&self, id: MessageId, room: RoomId) -> Result<()> {
        let (mut queries, repeated_at) = (self.queries.lock().await, self.repeated_at.clone());
        if queries.contains_key(&id) {
            return Ok(());
        }
        let is_started = self.context.node.call(move |node, now| {
            let mut repeated_at = lock_mutex(&repeated_at);
            let is_due = repeated_at.is_none_or(|time| now - time >= REPEAT_INTERVAL);
            let is_started = is_due && node.request_receipts(now, id, room);
            *repeated_at = if is_started { Some(now) } else { *repeated_at };
            is_started
        });
        if is_started.await? {
            queries.insert(id, RunningQuery::default());
        }
        Ok(())
    }

    /// Stores the answers that have changed, and forgets the queries that have ended.
    pub(super) async fn store_answers(&self) -> Result<()> {
        let mut queries = self.queries.lock().await;
        for (id, stored_receipts) in
            Vec::from_iter(queries.iter().map(|(&id, query)| (id, query.stored_receipts.clone())))
        {
            let receipts = self.context.node.call(move |node, _| {
                let receipts = node.get_receipts(id).cloned();
                if let Some(receipts) = receipts.as_ref().filter(|_| receipts != stored_receipts) {
                    let storage = node.get_storage_mut();
                    let unix_time_ms = storage.get_unix_time_ms();
                    storage.write(|connection| {
                        let previous = deliveries::find_answers(connection, id)?.unwrap_or_default();
                        deliveries::put_answers(connection, id, &merge_answers(previous, receipts, unix_time_ms))
                    })?;
                }
                Ok::<_, thicket_core::StorageError>(receipts)
            });
            match receipts.await??.filter(|receipts| !receipts.is_final) {
                Some(receipts) => queries.entry(id).or_default().stored_receipts = Some(receipts),
                None => drop(queries.remove(&id)),
            }
        }
        Ok(())
    }

    pub async fn get_delivery(&self, session: &Session, room: RoomId, message_id: &str) -> Result<DeliveryView> {
        let (SentMessage { id, is_forwarded, .. }, _) = self.find_own_message(session, room, message_id).await?;
        // While storage fails, the stored answers are still valid.
        self.store_answers().await.ok();
        let in_progress = self.queries.lock().await.get(&id).is_some_and(|query| query.is_requested);
        let answers = self.database.read(move |connection| deliveries::find_answers(connection, id)).await?;
        let updated_at_ms = answers.as_ref().map(|answers| answers.updated_at_ms);
        let (mut answers, roster) = (answers.unwrap_or_default(), self.context.node.get_roster());
        answers.stored.insert(self.context.server_id);
        let (mut unanswered, mut unreachable) = (self.rooms.list_room_servers(room), Vec::new());
        for (server, is_intended) in self.rooms.list_unreachable_servers(room) {
            answers.missing.remove(&server);
            if answers.stored.remove(&server) || is_intended {
                unreachable.push(roster.get_server_name(server));
            }
        }
        // A relay answers too if it is or was in the room.
        let [confirmed, mut missing] = [answers.stored, answers.missing].map(|servers| {
            let names = servers.into_iter().map(|id| roster.get_server_name(id));
            Vec::from_iter(names.filter(|name| unanswered.contains(name)))
        });
        unanswered.retain(|name| [&confirmed, &missing, &unreachable].iter().all(|names| !names.contains(name)));
        if updated_at_ms.is_some() && !(missing.is_empty() && unanswered.is_empty()) {
            self.repeat_query(id, room).await.ok();
        }
        missing.append(&mut unreachable);
        Ok(DeliveryView { forwarded: is_forwarded, confirmed, missing, unanswered, in_progress, updated_at_ms })
    }
}

/// A confirmation stays valid. A server's report that it lacks the message lasts until a query ends without it.
fn merge_answers(previous: DeliveryAnswers, receipts: &Receipts, unix_time_ms: u64) -> DeliveryAnswers {
    let stored = &previous.stored | &receipts.stored;
    let missing = if receipts.is_final { receipts.missing.clone() } else { &previous.missing | &receipts.missing };
    DeliveryAnswers { missing: &missing - &stored, stored, updated_at_ms: unix_time_ms }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use thicket_core::ServerId;

    use super::*;

    fn collect_servers(servers: &[u16]) -> BTreeSet<ServerId> {
        servers.iter().map(|&server| ServerId(server)).collect()
    }

    #[test]
    fn merge_keeps_confirmations_and_drops_old_missing_reports_only_when_query_ends() {
        for (is_final, expected_missing) in [(false, &[3, 4][..]), (true, &[4])] {
            let previous =
                DeliveryAnswers { stored: collect_servers(&[1]), missing: collect_servers(&[2, 3]), updated_at_ms: 5 };
            let receipts = Receipts { stored: collect_servers(&[2]), missing: collect_servers(&[1, 4]), is_final };
            let merged = merge_answers(previous, &receipts, 9);
            assert_eq!(merged.stored, collect_servers(&[1, 2]));
            assert_eq!(merged.missing, collect_servers(expected_missing), "is_final={is_final}");
        }
    }
}
