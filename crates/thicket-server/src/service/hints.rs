//! Typing and presence. Both are held only in memory, and expire.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use thicket_core::{Hint, HintKind, Message, Presence, RoomId};

use super::{Feed, Notice, PresenceView, Result, Rooms, Session, UserAddress, lock_mutex};
use crate::ServerContext;

const TYPING_TIMEOUT: Duration = Duration::from_secs(30);
const PRESENCE_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const PRESENCE_HOLD_TIME: Duration = Duration::from_secs(5 * 60);
/// How often an unchanged state is sent to other servers again.
const TYPING_RESEND_INTERVAL: Duration = Duration::from_secs(20);
const PRESENCE_RESEND_INTERVAL: Duration = Duration::from_secs(20 * 60);
/// The limit for each of the two tables. Further hints are ignored.
const MAX_HINT_COUNT: usize = 10_000;

/// Each entry has the time at which it was last received or sent.
#[derive(Default)]
struct HintTables {
    typing: BTreeMap<(RoomId, UserAddress), Instant>,
    presence: BTreeMap<UserAddress, (Presence, Instant)>,
}

/// Exchanges typing and presence with clients and other servers.
pub struct Hints {
    context: ServerContext,
    rooms: Arc<Rooms>,
    feed: Arc<Feed>,
    tables: Mutex<HintTables>,
}

impl Hints {
    pub(super) fn new(context: ServerContext, rooms: Arc<Rooms>, feed: Arc<Feed>) -> Self {
        Self { context, rooms, feed, tables: Mutex::default() }
    }

    /// Only the start of typing is sent to other servers, where it expires or ends with the user's message.
    pub async fn set_typing(&self, session: &Session, room: RoomId, is_typing: bool) -> Result<()> {
        self.rooms.describe_joined_room(session, room)?;
        let key = (room, self.rooms.get_own_address(session)?);
        if !is_typing {
            self.remove_typing(&key);
            return Ok(());
        }
        let is_fresh =
            lock_mutex(&self.tables).typing.get(&key).is_some_and(|time| time.elapsed() < TYPING_RESEND_INTERVAL);
        if is_fresh { Ok(()) } else { self.send_hint(session, HintKind::Typing(room)).await }
    }

    pub async fn set_presence(&self, session: &Session, status: Presence) -> Result<()> {
        let current = self.find_presence(&self.rooms.get_own_address(session)?);
        let is_fresh =
            current.is_some_and(|(current, time)| current == status && time.elapsed() < PRESENCE_RESEND_INTERVAL);
        if is_fresh { Ok(()) } else { self.send_hint(session, HintKind::Presence(status)).await }
    }

    /// Like [`Self::set_presence`], but keeps a recent status, so that two polling clients cannot make it oscillate.
    pub async fn report_activity(&self, session: &Session, status: Presence) -> Result<()> {
        match self.find_presence(&self.rooms.get_own_address(session)?) {
            Some((_, time)) if time.elapsed() < PRESENCE_HOLD_TIME => Ok(()),
            _ => self.set_presence(session, status).await,
        }
    }

    /// Returns a user's status and when it was reported.
    pub fn find_presence(&self, address: &UserAddress) -> Option<(Presence, Instant)> {
        lock_mutex(&self.tables).presence.get(address).copied()
    }

    async fn send_hint(&self, session: &Session, kind: HintKind) -> Result<()> {
        let user = session.get_user()?.clone();
        self.receive_hint(&Hint { origin: self.context.server_id, user: user.clone(), kind, recipients: Vec::new() });
        // A hint may be dropped, so a storage failure does not fail the request.
        self.context.node.call(move |node, now| node.send_hint(now, user, kind)).await.ok();
        Ok(())
    }

    pub(super) fn receive_hint(&self, hint: &Hint) {
        let address = self.rooms.get_address(hint.origin, &hint.user);
        let mut hints = lock_mutex(&self.tables);
        let notice = match hint.kind {
            HintKind::Typing(room) if hints.typing.len() < MAX_HINT_COUNT => {
                hints.typing.insert((room, address), Instant::now()).is_none().then_some(Notice::Typing(room))
            }
            HintKind::Presence(status)
                if hints.presence.len() < MAX_HINT_COUNT || hints.presence.contains_key(&address) =>
            {
                let previous = hints.presence.insert(address.clone(), (status, Instant::now()));
                previous
                    .is_none_or(|previous| previous.0 != status)
                    .then_some(Notice::Presence(PresenceView { address, status }))
            }
            _ => None,
        };
        drop(hints);
        notice.into_iter().for_each(|notice| self.feed.publish_notice(notice));
    }

    pub(super) fn clear_typing(&self, message: &Message) {
        self.remove_typing(&(message.room, self.rooms.get_address(message.id.log.origin, &message.user)));
    }

    fn remove_typing(&self, key: &(RoomId, UserAddress)) {
        let was_typing = lock_mutex(&self.tables).typing.remove(key).is_some();
        if was_typing {
            self.feed.publish_notice(Notice::Typing(key.0));
        }
    }

    pub(super) fn expire_hints(&self) {
        let mut hints = lock_mutex(&self.tables);
        let typing = hints.typing.extract_if(.., |_, time| time.elapsed() > TYPING_TIMEOUT);
        let mut notices: Vec<_> = typing.map(|((room, _), _)| Notice::Typing(room)).collect();
        let presence = hints.presence.extract_if(.., |_, (_, time)| time.elapsed() > PRESENCE_TIMEOUT);
        notices
            .extend(presence.map(|(address, _)| Notice::Presence(PresenceView { address, status: Presence::Offline })));
        drop(hints);
        notices.into_iter().for_each(|notice| self.feed.publish_notice(notice));
    }

    pub fn list_typing_users(&self, room: RoomId) -> Vec<UserAddress> {
        lock_mutex(&self.tables).typing.keys().filter(|key| key.0 == room).map(|key| key.1.clone()).collect()
    }

    /// Users who are not listed are offline, or their hints did not arrive.
    pub fn list_presence(&self) -> Vec<PresenceView> {
        let hints = lock_mutex(&self.tables);
        hints.presence.iter().map(|(address, &(status, _))| PresenceView { address: address.clone(), status }).collect()
    }
}
