//! The chat service, over which the native API and the Matrix API are thin layers.

mod database;
mod delivery;
mod error;
mod feed;
mod follower;
mod hints;
mod history;
mod membership;
mod rooms;
mod sending;
mod session;
mod unread;
mod views;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub(crate) use error::{Error, Result};
pub(crate) use feed::{FeedPosition, Notice, Updates};
pub(crate) use history::PageQuery;
pub(crate) use sending::SendRequest;
pub(crate) use session::Session;
use tokio::sync::watch;
pub(crate) use unread::UnreadCount;
pub(crate) use views::*;

use crate::ServerContext;
use crate::accounts::{LoginLimiter, PasswordVerifier, TokenHash, hash_token};

pub(crate) struct Service {
    pub context: ServerContext,
    service_tokens: Vec<TokenHash>,
    lookups: Mutex<database::LookupQueue>,
    password_verifier: PasswordVerifier,
    login_limiter: Mutex<LoginLimiter>,
    directory: Mutex<membership::DirectoryState>,
    /// Held from planning a room change until its records are applied.
    room_change_lock: tokio::sync::Mutex<()>,
    hints: Mutex<hints::Hints>,
    recent_messages: Mutex<unread::RecentMessages>,
    feed: watch::Sender<feed::Feed>,
    publishing_lock: tokio::sync::Mutex<()>,
}

impl Service {
    /// Returns the service, and the future that keeps it up to date until shutdown.
    pub async fn start(context: ServerContext) -> anyhow::Result<(Arc<Self>, impl Future<Output = ()>)> {
        let events = context.node.subscribe_events();
        let service = Arc::new(Self {
            service_tokens: context
                .config
                .client
                .load_service_tokens()?
                .iter()
                .map(|token| hash_token(token))
                .collect(),
            lookups: Mutex::default(),
            password_verifier: PasswordVerifier::default(),
            login_limiter: Mutex::default(),
            directory: Mutex::new(membership::DirectoryState::new(context.server_id)),
            room_change_lock: tokio::sync::Mutex::default(),
            hints: Mutex::default(),
            recent_messages: Mutex::default(),
            feed: watch::Sender::new(feed::Feed::new(context.readers.read(history::get_end_cursor)?)),
            publishing_lock: tokio::sync::Mutex::default(),
            context,
        });
        service.load_directory().await?;
        Ok((service.clone(), follower::follow_node(service, events)))
    }

    pub async fn fetch_status(&self) -> Result<StatusView> {
        let status = self.context.node.inspect(|node, now| node.get_status(now)).await?;
        Ok(StatusView {
            server: self.context.config.name.clone(),
            connected: status.links.iter().any(|link| link.state == thicket_core::LinkState::Up),
            catching_up: status.is_catching_up,
            missing_count: status.missing_count,
            catch_up_remaining_s: status.catch_up_remaining_s,
            unsent_count: status.unsent_count,
            shedding: status.is_shedding,
            storage_error: status.storage_error,
        })
    }
}

/// A panic in one request must not fail all later ones.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
