//! Checks the names that administrators give in an open room, which lists no members to check them against.

use std::sync::Arc;
use std::time::Duration;

use thicket_core::RoomId;
use thicket_core::directory::{Access, Membership, UserId};
use thicket_store::client::{accounts, messages, remote_users};

use super::history::AUTHOR_SCAN_COUNT;
use super::{Database, Error, MemberView, Result, RoomView, Rooms, UserLists};
use crate::ServerContext;

/// A removal is urgent, and must work during a cut. So it waits no longer than this for the user's server.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

pub struct KnownUsers {
    context: ServerContext,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    user_lists: Arc<UserLists>,
}

impl KnownUsers {
    pub(super) fn new(
        context: ServerContext,
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        user_lists: Arc<UserLists>,
    ) -> Self {
        Self { context, database, rooms, user_lists }
    }

    /// Returns whether `user` has an account here, is in a list from its server, or has recently written in `room`, as
    /// the users of a service token do without an account.
    async fn is_known(&self, room: RoomId, UserId { server, name }: UserId) -> Result<bool> {
        let is_local = server == self.context.server_id;
        let query = self.database.read(move |connection| {
            let is_listed = match is_local {
                true => accounts::find_user(connection, &name)?.is_some(),
                false => remote_users::has_user(connection, server, &name)?,
            };
            Ok(is_listed || messages::is_recent_author(connection, room, server, &name, AUTHOR_SCAN_COUNT)?)
        });
        query.await
    }

    /// Fails if `user` is certain not to exist. Asks the user's server unless this one knows the user.
    pub(super) async fn check_user(&self, room: RoomId, user: &UserId) -> Result<()> {
        let has_service_token = self.context.config.client.service_token_file.is_some();
        if self.is_known(room, user.clone()).await? || user.server == self.context.server_id && has_service_token {
            return Ok(());
        }
        if user.server != self.context.server_id {
            let timeout = self.context.node.get_clock().convert_to_real(ANSWER_TIMEOUT);
            let answer = tokio::time::timeout(timeout, self.user_lists.refresh_users(user.server, &user.name)).await;
            if !matches!(answer, Ok(Ok(true))) || self.is_known(room, user.clone()).await? {
                return Ok(());
            }
        }
        let address = self.rooms.get_address(user.server, &user.name);
        let message = format!("server {:?} has no user {:?}", address.server, address.user);
        Err(Error::NotFound(message).with_reason("unknown_user"))
    }

    /// Sets [`MemberView::unverified`].
    pub async fn mark_unverified(&self, room: &RoomView, members: &mut [MemberView]) -> Result<()> {
        let is_checked = |member: &&mut MemberView| {
            room.access == Access::Open && (member.membership == Membership::Removed || member.poster)
        };
        for member in members.iter_mut().filter(is_checked) {
            if let Ok(user) = self.rooms.resolve_user(&member.address.user, &member.address.server) {
                member.unverified = !self.is_known(room.id, user).await?;
            }
        }
        Ok(())
    }
}
