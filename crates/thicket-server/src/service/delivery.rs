//! The delivery status of a user's own messages.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use thicket_core::{Priority, Receipts, RoomId, ServerId};
use thicket_store::client::messages::SentMessage;

use super::{DeliveryView, Error, History, Result, Rooms, Session};
use crate::ServerContext;

const QUERY_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Answers which servers have a message.
pub struct Deliveries {
    context: ServerContext,
    rooms: Arc<Rooms>,
    history: Arc<History>,
}

impl Deliveries {
    pub(super) fn new(context: ServerContext, rooms: Arc<Rooms>, history: Arc<History>) -> Self {
        Self { context, rooms, history }
    }

    async fn find_own_message(
        &self,
        session: &Session,
        room: RoomId,
        message_id: &str,
    ) -> Result<(SentMessage, Priority)> {
        let (user, (message, _)) = (session.get_user()?, self.history.find_message(session, room, message_id).await?);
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
        let is_running = self.context.node.call(move |node, now| {
            node.request_receipts(now, id, room) || node.get_receipts(id).is_some_and(|receipts| !receipts.is_final)
        });
        let refusal = Error::RateLimited { requests: "delivery queries", retry_after: QUERY_RETRY_INTERVAL };
        is_running.await?.then_some(()).ok_or(refusal)
    }

    pub async fn get_delivery(&self, session: &Session, room: RoomId, message_id: &str) -> Result<DeliveryView> {
        let (SentMessage { id, is_forwarded, .. }, _) = self.find_own_message(session, room, message_id).await?;
        let receipts = self.context.node.inspect(move |node, _| node.get_receipts(id).cloned()).await?;
        let own_receipt =
            Receipts { stored: [self.context.server_id].into(), missing: BTreeSet::new(), is_final: true };
        let (receipts, roster) = (receipts.unwrap_or(own_receipt), self.context.node.get_roster());
        let list_names =
            |servers: BTreeSet<ServerId>| Vec::from_iter(servers.into_iter().map(|id| roster.get_server_name(id)));
        let (confirmed, missing) = (list_names(receipts.stored), list_names(receipts.missing));
        let mut unanswered = self.rooms.list_room_servers(room);
        unanswered.retain(|name| !confirmed.contains(name) && !missing.contains(name));
        Ok(DeliveryView { forwarded: is_forwarded, confirmed, missing, unanswered, in_progress: !receipts.is_final })
    }
}
