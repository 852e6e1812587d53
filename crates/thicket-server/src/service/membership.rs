//! Changes rooms, and keeps the node's subscriptions equal to the directory.

use std::sync::Arc;

use thicket_core::directory::{Access, Change, Description, HistoryScope, Membership, Plan, UserId};
use thicket_core::{Instant, Message, RoomId, SendError, StorageError};
use thicket_store::client::rooms;

use super::session::AccessVersion;
use super::{Authenticator, Error, Feed, Result, Rooms, Session};
use crate::ServerContext;
use crate::driver::SqliteNode;

/// Serializes the changes to rooms.
pub struct RoomChanges {
    context: ServerContext,
    rooms: Arc<Rooms>,
    authenticator: Arc<Authenticator>,
    feed: Arc<Feed>,
    /// Held from planning a room change until its records are applied.
    room_change_lock: tokio::sync::Mutex<()>,
}

impl RoomChanges {
    pub(super) fn new(
        context: ServerContext,
        rooms: Arc<Rooms>,
        authenticator: Arc<Authenticator>,
        feed: Arc<Feed>,
    ) -> Self {
        Self { context, rooms, authenticator, feed, room_change_lock: tokio::sync::Mutex::default() }
    }

    /// Takes `room_change_lock`, and gives the directory the node's current lineage.
    pub(super) async fn lock_room_changes(&self) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        let guard = self.room_change_lock.lock().await;
        let lineage = self.context.node.inspect(|node, _| node.get_lineage()).await?;
        self.rooms.lock_directory().set_lineage(lineage);
        Ok(guard)
    }

    /// For a direct room, returns the existing room of the two users if there is one.
    pub async fn create_room(
        self: &Arc<Self>,
        session: &mut Session,
        description: Description,
        invitees: Vec<UserId>,
    ) -> Result<RoomId> {
        let visible_rooms = self.rooms.list_rooms(session);
        if let (Access::Direct, [peer]) = (description.access, &invitees[..]) {
            let address = self.rooms.get_address(peer.server, &peer.name);
            let (name, user) = (format!("{}@{}", address.user, address.server), session.get_user()?);
            let is_member =
                |room| self.rooms.lock_directory().directory.get_local_membership(room, user) == Membership::Joined;
            let existing = visible_rooms
                .iter()
                .find(|room| room.access == Access::Direct && room.name == name && is_member(room.id));
            if let Some(room) = existing {
                return self.change_room(session, room.id, Change::Invite(peer.clone())).await.map(|()| room.id);
            }
        } else if visible_rooms.iter().any(|room| room.name == description.name) {
            return Err(Error::Conflict(format!("a room with the name {:?} exists", description.name))
                .with_reason("name_taken"));
        }
        let nonce = getrandom::u32().expect("the operating system has a random number generator");
        let room = RoomId::from_creator(self.context.server_id, nonce);
        self.change_room(session, room, Change::Create { description, invitees }).await.map(|()| room)
    }

    /// Returns once the change is durable, with `session` updated.
    pub async fn change_room(self: &Arc<Self>, session: &mut Session, room: RoomId, change: Change) -> Result<()> {
        let access = match &change {
            Change::Create { description, .. } => description.access,
            _ => self.rooms.describe_room(session, room)?.access,
        };
        if access == Access::Open && matches!(change, Change::Invite(_)) {
            return Err(thicket_core::directory::ChangeError::OpenRoom.into());
        }
        // A task of its own, so that a client that disconnects cannot release the lock in the middle of the change.
        let (changes, user) = (self.clone(), session.get_user()?.clone());
        tokio::spawn(async move {
            let _guard = changes.lock_room_changes().await?;
            let result = changes.commit_change(room, user, change, access == Access::Open).await;
            changes.update_subscription(room, HistoryScope::Recent).await?;
            changes.feed.publish_timeline().await?;
            result
        })
        .await??;
        self.authenticator.refresh_session(session, AccessVersion { accounts: i64::MAX, directory: u64::MAX }).await
    }

    /// Writes the records of `change` and, if `has_member_row`, the user's row of `room_members`, in one transaction.
    async fn commit_change(&self, room: RoomId, user: Arc<str>, change: Change, has_member_row: bool) -> Result<()> {
        let is_leaving = change == Change::Leave;
        let plan = room
            .is_created()
            .then(|| self.rooms.lock_directory().directory.plan_change(room, &user, change))
            .transpose()?;
        self.commit_records(move |node, now| {
            let local_users = node.get_storage_mut().read(|connection| rooms::list_room_users(connection, room))?;
            let keeps_server = is_leaving && local_users.iter().any(|name| **name != *user);
            let (records, result) =
                plan.filter(|_| !keeps_server).map_or((Vec::new(), Ok(())), |plan| plan.send_records(node, now));
            if has_member_row && result.is_ok() {
                node.get_storage_mut().write(|connection| rooms::set_member(connection, &user, room, !is_leaving))?;
            }
            Ok((records, result))
        })
        .await
    }

    /// Applies the records that `send_records` has sent, once they are durable. Its result is that of [`Plan::send_records`].
    async fn commit_records<F>(&self, send_records: F) -> Result<()>
    where
        F: FnOnce(&mut SqliteNode, Instant) -> Result<(Vec<Message>, Result<(), SendError>), StorageError>
            + Send
            + 'static,
    {
        let (lineage, outcome) =
            self.context.node.call(|node, now| (node.get_lineage(), send_records(node, now))).await?;
        let (records, result) = outcome?;
        self.rooms.lock_directory().set_lineage(lineage);
        records.iter().for_each(|record| self.rooms.lock_directory().apply_message(record));
        result.map_err(|error| Error::from_send_error(error, self.context.node.get_clock()))
    }

    /// Makes the node follow the records that have arrived. After an error, the next call resumes.
    pub(super) async fn update_changed_subscriptions(&self) -> Result<()> {
        if self.rooms.lock_directory().changed_rooms.is_empty() {
            return Ok(());
        }
        let _guard = self.lock_room_changes().await?;
        let changed_rooms = self.rooms.lock_directory().changed_rooms.clone();
        for (room, version) in changed_rooms {
            match self.reconcile_room(room).await {
                Err(Error::Busy { .. }) => continue,
                result => result?,
            }
            // A concurrent `publish_timeline` may have applied another record of the room.
            let changed_rooms = &mut self.rooms.lock_directory().changed_rooms;
            if changed_rooms.get(&room) == Some(&version) {
                changed_rooms.remove(&room);
            }
        }
        Ok(())
    }

    /// Sends the records that recovered ones have made necessary, and updates the node's subscription to `room`.
    async fn reconcile_room(&self, room: RoomId) -> Result<()> {
        let corrections: Option<Plan> = self.rooms.lock_directory().directory.plan_corrections(room);
        let result = match corrections {
            Some(plan) => self.commit_records(|node, now| Ok(plan.send_records(node, now))).await,
            None => Ok(()),
        };
        // A backup may list local users of an open room that the server left afterwards. It then joins again.
        if self.update_subscription(room, HistoryScope::Full).await? {
            self.commit_change(room, Arc::default(), Change::Join, false).await?;
            self.update_subscription(room, HistoryScope::Full).await?;
        }
        result
    }

    /// Returns whether `room` has rows in `room_members` although the server has left it.
    async fn update_subscription(&self, room: RoomId, scope: HistoryScope) -> Result<bool> {
        let subscription = self.rooms.lock_directory().directory.get_subscription(room, scope);
        let operation = move |node: &mut SqliteNode, now: Instant| -> Result<bool, StorageError> {
            let stored_origins =
                node.get_storage_mut().read(|connection| rooms::list_fetched_origins(connection, room))?;
            let mut origins = stored_origins.clone();
            subscription.update_node(node, now, &mut origins);
            let storage = node.get_storage_mut();
            if origins != stored_origins {
                storage.write(|connection| rooms::set_fetched_origins(connection, room, &origins))?;
            }
            Ok(origins.is_empty() && !storage.read(|connection| rooms::list_room_users(connection, room))?.is_empty())
        };
        Ok(self.context.node.call(operation).await??)
    }
}
