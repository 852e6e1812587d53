//! Finds people: this server's accounts, and the lists that other servers send on request.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::Serialize;
use thicket_core::directory::MAX_NAME_BYTES;
use thicket_core::{Instant, Message, MessageKind, ServerId};
use thicket_store::client::accounts;
use thicket_store::client::remote_users::{self, ListedUser};
use thicket_store::rusqlite::{self, Connection};
use thicket_store::search::fold_text;
use tokio::sync::Notify;
use utoipa::ToSchema;

use super::user_list_format::{UserList, matches_search};
use super::{Database, Error, Result, UserAddress, lock_mutex};
use crate::ServerContext;
use crate::accounts::normalize_label;

/// An answer is used until this long after its request, since it may have been on its way for all the time since.
const ANSWER_LIFETIME: Duration = Duration::from_secs(900);
/// No other request goes to a server for this long, unless it answers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// In real time: how often the requests whose answer was refused as busy are examined.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_RESULT_COUNT: usize = 200;

#[derive(Serialize, ToSchema)]
#[schema(as = ListedUser)]
pub struct ListedUserView {
    #[serde(flatten)]
    pub address: UserAddress,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UserListState {
    /// The list has every matching user, as of at most 15 minutes ago.
    Complete,
    /// More users match. A longer search finds them.
    Truncated,
    /// A request to the server waits for its answer. The list has the users of earlier answers.
    Fetching,
    /// The list has only the users of earlier answers.
    Outdated,
}

#[derive(Serialize, ToSchema)]
#[schema(as = UserList)]
pub struct UserListView {
    /// At most 200. Disabled accounts are not listed.
    pub users: Vec<ListedUserView>,
    #[schema(inline)]
    pub state: UserListState,
}

struct Answer {
    search: String,
    is_complete: bool,
    expires_at: Instant,
}

/// The requests and answers between this server and one other.
#[derive(Default)]
struct Exchange {
    /// When the unanswered request of this server times out.
    request_expires_at: Option<Instant>,
    /// When this server sent its first request since the last answer.
    first_requested_at: Option<Instant>,
    answers: Vec<Answer>,
    /// The other server's latest request, and when to try to answer it.
    unanswered_request: Option<(Arc<Message>, Instant)>,
    unprocessed_answers: Vec<Arc<Message>>,
}

impl Exchange {
    fn get_state(&self, now: Instant, search: &str) -> UserListState {
        let mut answers = self.answers.iter().filter(|answer| now < answer.expires_at);
        if answers.clone().any(|answer| answer.is_complete && search.contains(&answer.search)) {
            UserListState::Complete
        } else if answers.any(|answer| answer.search == search) {
            UserListState::Truncated
        } else if self.request_expires_at.is_some_and(|deadline| now < deadline) {
            UserListState::Fetching
        } else {
            UserListState::Outdated
        }
    }
}

pub struct UserLists {
    context: ServerContext,
    database: Arc<Database>,
    exchanges: Arc<Mutex<BTreeMap<ServerId, Exchange>>>,
    message_signal: Notify,
    answer_signal: Notify,
}

fn clean_search(text: &str) -> Result<String> {
    normalize_label("search", text).map(Option::unwrap_or_default).map_err(|error| Error::Invalid(error.to_string()))
}

fn normalize_search(text: &str) -> Result<String> {
    let search = fold_text(&clean_search(text)?);
    match search.len() {
        ..=MAX_NAME_BYTES => Ok(search),
        byte_count => Err(Error::Invalid(format!("search has {byte_count} bytes, but the limit is {MAX_NAME_BYTES}"))),
    }
}

fn list_local_users(connection: &Connection, server: ServerId) -> rusqlite::Result<Vec<ListedUser>> {
    let users = accounts::list_users(connection)?.into_iter().filter(|user| !user.is_disabled);
    Ok(users.map(|user| ListedUser { server, name: user.name, display_name: user.display_name }).collect())
}

impl UserLists {
    pub(super) fn new(context: ServerContext, database: Arc<Database>) -> Self {
        Self {
            context,
            database,
            exchanges: Arc::default(),
            message_signal: Notify::new(),
            answer_signal: Notify::new(),
        }
    }

    fn get_now(&self) -> Instant {
        self.context.node.get_clock().get_now()
    }

    fn get_state(&self, server: ServerId, search: &str) -> UserListState {
        match server == self.context.server_id {
            true => UserListState::Complete,
            false => lock_mutex(&self.exchanges).entry(server).or_default().get_state(self.get_now(), search),
        }
    }

    /// Lists the known users of `server`, or of all servers, whose name or display name contains `search`. Sends nothing.
    pub async fn find_users(&self, server: Option<ServerId>, search: &str) -> Result<UserListView> {
        let (search, own_server, roster) =
            (normalize_search(search)?, self.context.server_id, self.context.node.get_roster());
        // The state changes after the rows do, so it is read before them.
        let state = server.map_or(UserListState::Outdated, |server| self.get_state(server, &search));
        let query = self.database.read(move |connection| {
            let is_local = server.is_none_or(|server| server == own_server);
            let mut users = if is_local { list_local_users(connection, own_server)? } else { Vec::new() };
            users.extend(remote_users::list_users(connection, server)?);
            users.retain(|user| matches_search(user, &search));
            users.sort_by_cached_key(|user| fold_text(&user.name) != search);
            Ok(users)
        });
        let mut users = query.await?;
        users.retain(|user| roster.get_server(user.server).is_some_and(|entry| !entry.retired));
        let is_truncated = state == UserListState::Complete && users.len() > MAX_RESULT_COUNT;
        let build_view = |ListedUser { server, name, display_name }| ListedUserView {
            address: UserAddress { user: name, server: roster.get_server_name(server) },
            display_name,
        };
        Ok(UserListView {
            users: users.into_iter().take(MAX_RESULT_COUNT).map(build_view).collect(),
            state: if is_truncated { UserListState::Truncated } else { state },
        })
    }

    /// Asks `server` for its users who match `search`, unless it has answered that recently or has a request already.
    pub async fn request_users(&self, server: ServerId, search: &str) -> Result<()> {
        // Releases fold text differently, so each server folds the search itself.
        let (text, search) = (clean_search(search)?, normalize_search(search)?);
        if self.get_state(server, &search) != UserListState::Outdated {
            return Ok(());
        }
        let exchanges = self.exchanges.clone();
        let result = self.context.node.call(move |node, now| {
            let mut exchanges = lock_mutex(&exchanges);
            let exchange = exchanges.entry(server).or_default();
            // A concurrent call may have sent the request since the first check.
            if exchange.get_state(now, &search) == UserListState::Outdated {
                node.send_server_message(now, server, MessageKind::USER_LIST_REQUEST, text.into_bytes().into())?;
                exchange.request_expires_at = Some(now + REQUEST_TIMEOUT);
                exchange.first_requested_at.get_or_insert(now);
            }
            Ok(())
        });
        result.await?.map_err(|error| Error::from_send_error(error, self.context.node.get_clock()))
    }

    /// Like [`Self::request_users`], and returns once `search` is answered. Use it with a timeout.
    pub async fn fetch_users(&self, server: ServerId, search: &str) -> Result<()> {
        loop {
            let next_answer = self.answer_signal.notified();
            self.request_users(server, search).await?;
            if self.get_state(server, &normalize_search(search)?) != UserListState::Fetching {
                return Ok(());
            }
            next_answer.await;
        }
    }

    /// Like [`Self::fetch_users`], but does not use an earlier answer. Returns whether the new one is complete, and cannot be
    /// for an earlier request.
    pub(super) async fn refresh_users(&self, server: ServerId, search: &str) -> Result<bool> {
        let has_earlier_request = {
            let mut exchanges = lock_mutex(&self.exchanges);
            let exchange = exchanges.entry(server).or_default();
            exchange.answers.clear();
            exchange.first_requested_at.is_some()
        };
        self.fetch_users(server, search).await?;
        Ok(!has_earlier_request && self.get_state(server, &normalize_search(search)?) == UserListState::Complete)
    }

    /// Queues `message` for [`Self::process_messages`].
    pub(super) fn receive_message(&self, message: Arc<Message>) {
        let mut exchanges = lock_mutex(&self.exchanges);
        let exchange = exchanges.entry(message.id.log.origin).or_default();
        if message.kind == MessageKind::USER_LIST_REQUEST {
            exchange.unanswered_request = Some((message, self.get_now()));
        } else if message.kind == MessageKind::USER_LIST && exchange.request_expires_at.is_some() {
            exchange.unprocessed_answers.push(message);
        }
        self.message_signal.notify_one();
    }

    /// Has its own task, because coding a list takes long enough to delay the feed.
    pub(super) async fn run_until_shutdown(&self) {
        let wait_for_work = || tokio::time::timeout(RETRY_INTERVAL, self.message_signal.notified());
        while self.context.shutdown.run_until_cancelled(wait_for_work()).await.is_some() {
            // The requester asks again after its timeout, and the status reports a storage failure.
            self.process_messages().await.ok();
        }
    }

    async fn process_messages(&self) -> Result<()> {
        let (now, mut requests, mut answers) = (self.get_now(), Vec::new(), Vec::new());
        for exchange in lock_mutex(&self.exchanges).values_mut() {
            requests.extend(exchange.unanswered_request.take_if(|(_, due_at)| *due_at <= now));
            answers.append(&mut exchange.unprocessed_answers);
        }
        for (request, _) in requests {
            self.answer_request(request).await?;
        }
        for answer in answers {
            self.store_answer(answer).await?;
        }
        Ok(())
    }

    async fn answer_request(&self, request: Arc<Message>) -> Result<()> {
        let text = String::from_utf8_lossy(&request.payload.bytes);
        let (Ok(text), Ok(search)) = (clean_search(&text), normalize_search(&text)) else { return Ok(()) };
        let (requester, own_server, codec) =
            (request.id.log.origin, self.context.server_id, self.context.codec.clone());
        let build_list = self.database.read(move |connection| {
            let mut list = UserList::from_search(&list_local_users(connection, own_server)?, &search);
            // The requester must not conclude that no such user exists, since it would refuse to remove that user.
            if accounts::list_users(connection)?.iter().any(|user| user.is_disabled && fold_text(&user.name) == search)
            {
                list.users.retain(|user| matches_search(user, &search));
                (list.search, list.is_complete) = (search, false);
            }
            // The requester recognizes its search only in its own folding.
            Ok(if list.search.is_empty() { list } else { UserList { search: text, ..list } })
        });
        let list = build_list.await?;
        let encode_list = move || codec.encode_text(&list.format_text());
        let payload = tokio::task::spawn_blocking(encode_list).await?.expect("a list is below the limit of a text");
        let result = self
            .context
            .node
            .call(move |node, now| node.send_server_message(now, requester, MessageKind::USER_LIST, payload));
        if let Err(thicket_core::SendError::Busy { retry_after, .. }) = result.await? {
            let mut exchanges = lock_mutex(&self.exchanges);
            exchanges
                .entry(requester)
                .or_default()
                .unanswered_request
                .get_or_insert((request, self.get_now() + retry_after));
        }
        Ok(())
    }

    async fn store_answer(&self, answer: Arc<Message>) -> Result<()> {
        let (server, codec) = (answer.id.log.origin, self.context.codec.clone());
        let text = tokio::task::spawn_blocking(move || codec.decode_text(&answer)).await?;
        let Some(UserList { search, is_complete, users }) =
            text.ok().and_then(|text| UserList::parse_text(server, &text))
        else {
            return Ok(());
        };
        let search = fold_text(&search);
        let answered_search = search.clone();
        let statements = move |connection: &Connection| {
            let mut replaced_users = remote_users::list_users(connection, Some(server))?;
            replaced_users.retain(|user| is_complete && matches_search(user, &search));
            replaced_users.iter().try_for_each(|user| remote_users::delete_user(connection, user))?;
            users.iter().try_for_each(|user| remote_users::put_user(connection, user))
        };
        self.database.write(statements).await?;
        let (now, mut exchanges) = (self.get_now(), lock_mutex(&self.exchanges));
        let exchange = exchanges.entry(server).or_default();
        exchange.answers.retain(|answer| now < answer.expires_at);
        let expires_at = exchange.first_requested_at.take().map_or(now, |requested_at| requested_at + ANSWER_LIFETIME);
        exchange.answers.push(Answer { search: answered_search, is_complete, expires_at });
        exchange.request_expires_at = None;
        self.answer_signal.notify_waiters();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_complete_answer_covers_longer_search_and_only_until_it_expires() {
        let (now, expires_at) = (Instant::default(), Instant::default() + ANSWER_LIFETIME);
        let answers = [("am", true), ("b", false)].map(|(search, is_complete)| Answer {
            search: search.to_owned(),
            is_complete,
            expires_at,
        });
        let mut exchange = Exchange { answers: answers.into(), ..Exchange::default() };
        assert_eq!(exchange.get_state(now, "amina"), UserListState::Complete);
        assert_eq!(exchange.get_state(now, "b"), UserListState::Truncated);
        assert_eq!(exchange.get_state(now, "bo"), UserListState::Outdated);
        exchange.request_expires_at = Some(now + REQUEST_TIMEOUT);
        assert_eq!(exchange.get_state(now, "bo"), UserListState::Fetching);
        assert_eq!(exchange.get_state(expires_at, "amina"), UserListState::Outdated);
    }
}
