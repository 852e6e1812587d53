//! Reports who has acknowledged a message, and asks the message's origin for that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use thicket_core::{Draft, MessageKind, Order, Priority, RoomId, SendError};
use thicket_store::client::messages::find_original_clock;
use thicket_store::relations::{list_acknowledgements, list_relations};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::timeline::{TimelineItem, find_position, read_row};

use super::entries::convert_minute_to_ms;
use super::history::{describe_absent_message, find_row, parse_message_id};
use super::relations::list_related_rows;
use super::{AcknowledgementReport, Database, Error, History, MemberView, Result, Rooms, Session};
use crate::ServerContext;
use crate::driver::SqliteNode;

/// A query that has no answer after this time may be repeated, since a busy or recovering origin ignores it.
const QUERY_TIMEOUT: Duration = Duration::from_secs(600);
/// An answer is current for this long, so that the users of one server cause one query between them.
const ANSWER_LIFETIME: Duration = Duration::from_secs(30);

/// The latest query about an order, and the latest answer.
struct QueryState {
    /// The origin's clock when it answered.
    answered_at_ms: Option<u64>,
    is_in_progress: bool,
    is_answer_current: bool,
}

fn read_query_state(context: &ServerContext, connection: &Connection, order: Order) -> rusqlite::Result<QueryState> {
    let (clock, relations) = (context.node.get_clock(), list_relations(connection, order.id)?);
    let is_recent = |time_ms: u64, timeout| {
        u128::from(clock.get_unix_time_ms().abs_diff(time_ms)) < clock.convert_to_real(timeout).as_millis()
    };
    let answer = list_related_rows(connection, &relations, MessageKind::ACKNOWLEDGEMENT_LIST, order.room)?.pop();
    let query = relations.iter().rfind(|relation| relation.kind == MessageKind::ACKNOWLEDGEMENT_QUERY);
    let is_in_progress = match query.map(|query| find_position(connection, query.message)).transpose()? {
        None => false,
        // After a start, a server holds its own messages until a neighbour has answered.
        Some(None) => true,
        Some(Some(position)) => {
            answer.as_ref().is_none_or(|(row, _)| row.position < position)
                && is_recent(read_row(connection, position)?.shown_at_ms, QUERY_TIMEOUT)
        }
    };
    Ok(QueryState {
        answered_at_ms: answer.as_ref().map(|(_, message)| convert_minute_to_ms(message.sent_minute)),
        is_in_progress,
        is_answer_current: answer.is_some_and(|(row, _)| is_recent(row.shown_at_ms, ANSWER_LIFETIME)),
    })
}

pub struct Acknowledgements {
    context: ServerContext,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    history: Arc<History>,
}

impl Acknowledgements {
    pub(super) fn new(
        context: ServerContext,
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        history: Arc<History>,
    ) -> Self {
        Self { context, database, rooms, history }
    }

    fn parse_order(&self, session: &Session, room: RoomId, message_id: &str) -> Result<Order> {
        self.rooms.describe_joined_room(session, room)?;
        Ok(Order { id: parse_message_id(message_id)?, room })
    }

    /// Sends a query, unless the message is from this server, a query is in progress or an answer has just arrived.
    pub async fn request_report(&self, session: &Session, room: RoomId, message_id: &str) -> Result<()> {
        let (order, context) = (self.parse_order(session, room, message_id)?, self.context.clone());
        if order.get_origin() == context.server_id {
            return Ok(());
        }
        let (kind, user) = (MessageKind::ACKNOWLEDGEMENT_QUERY, session.get_user()?.clone());
        let draft = Draft { room, kind, priority: Priority::Normal, user, payload: Default::default() };
        let operation = move |node: &mut SqliteNode, now| -> Result<(), SendError> {
            let state = node.get_storage_mut().read(|connection| read_query_state(&context, connection, order))?;
            if !state.is_in_progress && !state.is_answer_current {
                node.send_relation(now, draft, order.id)?;
            }
            Ok(())
        };
        let result = self.context.node.call(operation).await?;
        result.map_err(|error| Error::from_send_error(error, self.context.node.get_clock()))
    }

    pub async fn get_report(
        self: &Arc<Self>,
        session: &Session,
        room: RoomId,
        message_id: &str,
    ) -> Result<AcknowledgementReport> {
        let order = self.parse_order(session, room, message_id)?;
        let members = self.rooms.list_members(&self.rooms.describe_room(session, room)?).await?;
        let clocks = session.get_readable_clocks(room);
        let report = self.database.read_with(self, move |part, connection| {
            let is_readable = clocks.contains(find_original_clock(connection, order.id)?);
            if is_readable { part.build_report(connection, order, &members) } else { Ok(None) }
        });
        report.await?.ok_or_else(|| describe_absent_message(order.id))
    }

    /// Returns `None` if the order is not in its room's timeline.
    fn build_report(
        &self,
        connection: &Connection,
        order: Order,
        members: &[MemberView],
    ) -> rusqlite::Result<Option<AcknowledgementReport>> {
        let Some(TimelineItem::Message(message, _) | TimelineItem::Preview(message)) =
            find_row(connection, order.room, order.id)?.map(|row| row.item)
        else {
            return Ok(None);
        };
        let stored = list_acknowledgements(connection, order)?;
        let views = stored.iter().map(|stored| self.history.build_acknowledgement_view(connection, &stored.entry));
        let acknowledged = views.collect::<rusqlite::Result<Vec<_>>>()?;
        let state = read_query_state(&self.context, connection, order)?;
        let is_origin = order.get_origin() == self.context.server_id;
        let updated_at_ms =
            is_origin.then(|| self.context.node.get_clock().get_unix_time_ms()).or(state.answered_at_ms);
        let origin = self.context.node.get_roster().get_server_name(order.get_origin());
        let excluded: BTreeSet<_> = acknowledged.iter().map(|view| &view.address.server).chain([&origin]).collect();
        let mut missing = self.rooms.list_room_servers(order.room);
        missing.retain(|server| !excluded.contains(server));
        let missing = updated_at_ms.map(|_| missing);
        let origin_has_recipients = members.iter().any(|MemberView { address, membership, .. }| {
            membership.is_reachable() && address.server == origin && address.user != *message.user
        });
        Ok(Some(AcknowledgementReport {
            acknowledged,
            missing,
            origin_has_recipients,
            updated_at_ms,
            in_progress: state.is_in_progress,
        }))
    }
}
