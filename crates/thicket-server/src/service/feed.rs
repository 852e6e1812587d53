//! The recent end of the timeline and recent notices, from which all waiting clients are served without a query.
//!
//! The feed passes a backlog without decoding it. Clients then read their own rooms from the database, so none waits for the others'.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use thicket_core::{MessageId, RoomId};
use thicket_store::client::accounts::get_access_version;
use thicket_store::client::messages::SentMessage;
use thicket_store::client::previews::count_deleted_rows;
use thicket_store::rusqlite::Connection;
use thicket_store::timeline::{Cursor, get_last_position};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::history::{DECODING_TIMEOUT, Page, cache_bodies, remove_superseded_previews};
use super::session::AccessVersion;
use super::{
    Authenticator, Database, Entry, History, Item, MessageView, PageQuery, PresenceView, PreviewedRows, RecentMessages,
    Result, Session, ViewCache,
};
use crate::ServerContext;

const ENTRY_CAPACITY: usize = 256;
const NOTICE_CAPACITY: usize = 1024;
/// The most messages that one read takes from the database.
const BATCH_MESSAGE_COUNT: usize = 100;
/// More new rows than this are a backlog.
pub(super) const MAX_DECODED_ROW_COUNT: u64 = 256;
/// A read that ends sooner than this needs no previews ahead of its long texts.
const OVERTAKING_DELAY: Duration = Duration::from_millis(100);
/// A send waits for the feed to publish at most this many rows.
const MAX_AWAITED_ROW_COUNT: u64 = 8;

/// A change that is not in the timeline. A client that falls far behind misses notices.
#[derive(Clone, Debug)]
pub enum Notice {
    /// The set of users who are typing in the room changed.
    Typing(RoomId),
    Presence(PresenceView),
    Held {
        room: RoomId,
        id: MessageId,
    },
    Forwarded {
        id: MessageId,
        user: Arc<str>,
    },
    Read {
        room: RoomId,
        user: Arc<str>,
    },
    AccountData {
        user: Arc<str>,
    },
    /// A definition, an answer or a reminder has arrived.
    Forms,
    /// The server started or stopped catching up, or the set of reachable servers changed.
    Status {
        is_catching_up: bool,
    },
}

impl Notice {
    fn is_visible(&self, session: &Session) -> bool {
        match self {
            Self::Typing(room) | Self::Held { room, .. } => session.has_joined(*room),
            Self::Forwarded { user, .. } | Self::Read { user, .. } | Self::AccountData { user } => {
                session.user.as_ref().is_none_or(|name| name == user)
            }
            Self::Presence(_) | Self::Forms | Self::Status { .. } => true,
        }
    }
}

struct FeedState {
    /// `entries` holds every entry after `start`, up to `end`.
    start: Cursor,
    end: Cursor,
    entries: VecDeque<Arc<Entry>>,
    /// The messages whose `forwarded` flag may be set in the database and not yet in `entries`.
    stale_flag_ids: BTreeSet<MessageId>,
    notices: VecDeque<Notice>,
    /// The number of notices ever published.
    notice_count: u64,
    access_version: AccessVersion,
    is_catching_up: bool,
    /// As of which [`count_deleted_rows`] the entries are current.
    deleted_row_count: i64,
}

impl FeedState {
    fn new(end: Cursor) -> Self {
        let (entries, stale_flag_ids, notices, access_version) = Default::default();
        Self {
            start: end,
            end,
            entries,
            stale_flag_ids,
            notices,
            notice_count: 0,
            access_version,
            is_catching_up: true,
            deleted_row_count: 0,
        }
    }

    /// Returns `None` unless `cursor` is known to be valid and recent, and the entries after it are current.
    fn list_entries_after(&self, cursor: Cursor) -> Option<Vec<Arc<Entry>>> {
        let index = self.entries.partition_point(|entry| entry.cursor.position <= cursor.position);
        let previous = index.checked_sub(1).map_or(self.start, |index| self.entries[index].cursor);
        let entries = self.entries.range(index..);
        let is_usable = (cursor == previous || cursor == self.end)
            && !entries.clone().any(|entry| find_sent_message(entry, &self.stale_flag_ids).is_some());
        is_usable.then(|| entries.cloned().collect())
    }

    fn update_stale_flags(&mut self) {
        let ids = std::mem::take(&mut self.stale_flag_ids);
        for entry in &mut self.entries {
            let Some(message) = find_sent_message(entry, &ids) else { continue };
            let sent_message = message.sent_message.clone().map(|sent| SentMessage { is_forwarded: true, ..sent });
            let message = MessageView { forwarded: Some(true), sent_message, ..message.clone() };
            *entry = Arc::new(Entry { item: Item::Message(Box::new(message)), ..**entry });
        }
    }
}

/// Returns the message of `entry` if a client of this server sent it and its ID is in `ids`.
fn find_sent_message<'a>(entry: &'a Entry, ids: &BTreeSet<MessageId>) -> Option<&'a MessageView> {
    let Item::Message(message) = &entry.item else { return None };
    ids.contains(&message.sent_message.as_ref()?.id).then_some(message)
}

fn changes_earlier_message(entry: &Entry) -> bool {
    match &entry.item {
        Item::Message(message) | Item::Preview(message) => message.corrects.is_some(),
        item => matches!(item, Item::Withdrawal(_)),
    }
}

/// What a client has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FeedPosition {
    pub cursor: Cursor,
    pub notice_count: u64,
    pub previewed: Option<PreviewedRows>,
    /// The client may lack previews from this position on, although `cursor` is beyond them.
    pub first_omitted_position: Option<u64>,
}

impl FeedPosition {
    /// Returns the position up to which the client has had every preview.
    pub fn get_complete_end(&self) -> u64 {
        self.cursor.position.min(self.first_omitted_position.map_or(u64::MAX, |first| first.saturating_sub(1)))
    }
}

#[derive(Default)]
pub struct Updates {
    /// They may end with previews of rows beyond the client's cursor; see `early_previews`.
    pub entries: Vec<Arc<Entry>>,
    pub notices: Vec<Notice>,
    /// Whether any room or membership on this server changed.
    pub has_room_changes: bool,
    /// The end of the timeline, if a limit ended `entries` before it.
    pub unreached_end: Option<Cursor>,
}

impl Updates {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.notices.is_empty() && !self.has_room_changes
    }
}

/// Publishes entries and notices, and wakes the clients that wait for them.
pub struct Feed {
    context: ServerContext,
    database: Arc<Database>,
    authenticator: Arc<Authenticator>,
    history: Arc<History>,
    recent_messages: Arc<RecentMessages>,
    state: watch::Sender<FeedState>,
    publishing_lock: tokio::sync::Mutex<()>,
    /// The positions that the feed has passed as a backlog, and whose texts are not stored yet.
    backlog: watch::Sender<Range<u64>>,
    /// Notified when the feed has passed a row without its text.
    pub(super) undecoded_signal: Notify,
}

impl Feed {
    pub(super) fn new(
        context: ServerContext,
        database: Arc<Database>,
        authenticator: Arc<Authenticator>,
        history: Arc<History>,
        recent_messages: Arc<RecentMessages>,
        end: Cursor,
        backlog: Range<u64>,
    ) -> Self {
        Self {
            context,
            database,
            authenticator,
            history,
            recent_messages,
            state: watch::Sender::new(FeedState::new(end)),
            publishing_lock: tokio::sync::Mutex::default(),
            backlog: watch::Sender::new(backlog),
            undecoded_signal: Notify::new(),
        }
    }

    pub(super) fn has_backlog(&self) -> bool {
        !self.backlog.borrow().is_empty()
    }

    pub(super) async fn wait_for_backlog(&self) -> Range<u64> {
        let mut backlog = self.backlog.subscribe();
        backlog.wait_for(|positions| !positions.is_empty()).await.expect("the feed has the sender").clone()
    }

    /// Records that the texts of the backlog before `end_position` are stored.
    pub(super) fn finish_backlog(&self, end_position: u64) {
        self.backlog.send_modify(|positions| positions.start = end_position);
        self.undecoded_signal.notify_one();
    }

    pub fn get_end(&self) -> Cursor {
        self.state.borrow().end
    }

    /// Returns a receiver that is notified of each new row, notice and change of access.
    pub fn subscribe_changes(&self) -> watch::Receiver<impl Send + Sync + use<>> {
        self.state.subscribe()
    }

    /// Returns the entries in memory after `position`, oldest first.
    pub(super) fn list_recent_entries(&self, position: u64) -> Vec<Arc<Entry>> {
        let entries = &self.state.borrow().entries;
        entries.range(entries.partition_point(|entry| entry.cursor.position <= position)..).cloned().collect()
    }

    /// Publishes a notice if the value changes.
    pub(super) fn set_catching_up(&self, is_catching_up: bool) {
        if is_catching_up != self.state.borrow().is_catching_up {
            self.state.send_modify(|state| state.is_catching_up = is_catching_up);
            self.publish_notice(Notice::Status { is_catching_up });
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.state.borrow().is_catching_up || self.has_backlog()
    }

    pub(super) fn publish_notice(&self, notice: Notice) {
        self.state.send_modify(|feed| {
            if feed.notices.len() == NOTICE_CAPACITY {
                feed.notices.pop_front();
            }
            feed.notices.push_back(notice);
            feed.notice_count += 1;
        });
    }

    /// Call this before the `forwarded` flags of `ids` are written. Clients then read these messages from the database,
    /// until [`Self::publish_forwarded_flags`].
    pub(super) fn invalidate_forwarded_flags(&self, ids: BTreeSet<MessageId>) {
        self.state.send_if_modified(|feed| {
            feed.stale_flag_ids = ids;
            false
        });
    }

    /// Sets the invalidated flags, which must be durable, and publishes a notice for each of `messages`.
    pub(super) async fn publish_forwarded_flags(&self, messages: impl Iterator<Item = SentMessage>) {
        // A concurrent `publish_timeline` may be about to add entries from a snapshot that precedes the write.
        let _guard = self.publishing_lock.lock().await;
        self.state.send_if_modified(|feed| {
            feed.update_stale_flags();
            false
        });
        messages.for_each(|sent| self.publish_notice(Notice::Forwarded { id: sent.id, user: sent.user.into() }));
    }

    /// Lets a sender's next sync see its message, unless the sender would have to wait for a backlog to be decoded.
    pub(super) async fn publish_unless_backlogged(self: &Arc<Self>) -> Result<()> {
        let last_position = self.database.run_lookup(self, |_, connection| get_last_position(connection)).await?;
        let backlog_count = last_position.saturating_sub(self.get_end().position);
        if backlog_count > MAX_AWAITED_ROW_COUNT { Ok(()) } else { self.publish_rows(last_position).await }
    }

    pub(super) fn get_access_version(&self) -> AccessVersion {
        self.state.borrow().access_version
    }

    /// Publishes the rows that the database has now, and its access version. Later rows may keep arriving for minutes.
    pub(super) async fn publish_timeline(self: &Arc<Self>) -> Result<()> {
        let last_position = self.database.run_lookup(self, |_, connection| get_last_position(connection)).await?;
        self.publish_rows(last_position + BATCH_MESSAGE_COUNT as u64).await
    }

    /// Publishes at least the rows up to `last_position`. A text that takes long to decode is left to the clients of its
    /// room, so that it delays no others.
    async fn publish_rows(self: &Arc<Self>, last_position: u64) -> Result<()> {
        loop {
            let _guard = self.publishing_lock.lock().await;
            let end = self.state.borrow().end;
            let limit = last_position.saturating_sub(end.position).min(BATCH_MESSAGE_COUNT as u64) as usize;
            if limit == 0 {
                return Ok(());
            }
            // Both are from one snapshot, so no client gets an entry that was saved after it lost access.
            let feed = self.clone();
            let query = Arc::new(move |history: &History, connection: &Connection, cache: &mut ViewCache| {
                let is_backlog =
                    get_last_position(connection)?.min(last_position) > end.position + MAX_DECODED_ROW_COUNT;
                // The empty page at the end of the timeline passes all rows.
                let query =
                    if is_backlog { PageQuery::new(None, true, 0) } else { PageQuery::new_following(end, limit) };
                let page = history.query_page(connection, cache, &query)?;
                let page = page.map(|page| if is_backlog { Page { end: page.start, ..page } } else { page });
                for room in page.iter().flat_map(|page| &page.entries).filter_map(|entry| entry.item.get_room()) {
                    feed.recent_messages.refresh_room(connection, room)?;
                }
                let accounts = get_access_version(connection)?;
                let access_version = AccessVersion { accounts, directory: feed.context.node.wait_for_room_table() };
                Ok((page, access_version, count_deleted_rows(connection)?))
            });
            let (mut snapshot, mut cache) = self.history.run_query(&query, ViewCache::default()).await?;
            let deadline = Instant::now() + DECODING_TIMEOUT;
            while !cache.undecoded.is_empty() && Instant::now() < deadline {
                self.history.decode_bodies(&mut cache, Some(deadline)).await;
                (snapshot, cache) = self.history.run_query(&query, cache).await?;
            }
            let (page, access_version, deleted_row_count) = (snapshot.0?, snapshot.1, snapshot.2);
            let has_deletions = deleted_row_count != self.state.borrow().deleted_row_count;
            if has_deletions {
                self.recent_messages.clear();
            }
            let is_backlog = page.start != end;
            if is_backlog {
                self.backlog.send_modify(|positions| {
                    let start = if Range::is_empty(positions) { end.position + 1 } else { positions.start };
                    *positions = start..page.end.position + 1;
                });
            }
            let outdates_entries =
                is_backlog || has_deletions || page.entries.iter().any(|entry| changes_earlier_message(entry));
            let mut entries = if outdates_entries { self.list_recent_entries(0) } else { Vec::new() };
            entries.extend(page.entries.iter().filter(|_| page.has_more && page.end.position < last_position).cloned());
            if !entries.is_empty() {
                // These entries leave the feed before the follower caches them. After a failure they are decoded again.
                self.database.write(move |connection| cache_bodies(connection, &entries)).await.ok();
            }
            self.state.send_if_modified(|feed| {
                let previous = (feed.end, feed.access_version);
                if outdates_entries {
                    (feed.start, feed.entries) = (page.start, VecDeque::new());
                }
                (feed.end, feed.access_version) = (page.end, access_version);
                feed.deleted_row_count = deleted_row_count;
                feed.entries.extend(page.entries);
                let excess_count = feed.entries.len().saturating_sub(ENTRY_CAPACITY);
                feed.start = feed.entries.drain(..excess_count).next_back().map_or(feed.start, |entry| entry.cursor);
                previous != (feed.end, feed.access_version)
            });
            if !cache.undecoded.is_empty() {
                self.undecoded_signal.notify_one();
            }
            if !page.has_more || page.end.position >= last_position {
                return Ok(());
            }
        }
    }

    /// Returns the position after `cursor`, or after the timeline if there is none, and after all notices so far.
    pub async fn open_feed(self: &Arc<Self>, cursor: Option<Cursor>) -> Result<FeedPosition> {
        let cursor = self.history.read_page(PageQuery::new(cursor, true, 0)).await?.start;
        Ok(FeedPosition { cursor, notice_count: self.state.borrow().notice_count, ..FeedPosition::default() })
    }

    /// Returns what `session` can see after `position`, and advances both. Cancelling it loses no entry or notice.
    pub async fn read_updates(self: &Arc<Self>, session: &mut Session, position: &mut FeedPosition) -> Result<Updates> {
        let (recent_entries, feed_end, access_version) = {
            let feed = self.state.borrow();
            (feed.list_entries_after(position.cursor), feed.end, feed.access_version)
        };
        let previous_version = session.access_version;
        self.authenticator.refresh_session(session, access_version).await?;
        let rooms = session.list_joined_rooms();
        let is_visible = |entry: &Entry| rooms.iter().any(|&room| self.history.is_entry_in_room(entry, room));
        let is_usable =
            |entries: &Vec<Arc<Entry>>| !entries.iter().any(|entry| entry.is_undecoded && is_visible(entry));
        let (mut entries, cursor) = match recent_entries.filter(is_usable) {
            Some(entries) => (entries, feed_end),
            None => {
                let query = PageQuery::new_following(position.cursor, BATCH_MESSAGE_COUNT);
                let page = tokio::select! {
                    biased;
                    page = self.history.read_decoded_prefix(PageQuery { rooms: Some(rooms.clone()), ..query }) => page?,
                    result = self.wait_for_overtaking_previews(session, &rooms, *position) => {
                        let entries;
                        (entries, position.previewed) = result?;
                        let has_room_changes = session.access_version != previous_version;
                        return Ok(Updates { entries, has_room_changes, ..Updates::default() });
                    }
                };
                // Beyond the feed's end there may be messages of a room that `session` does not have yet.
                let last = std::cmp::max_by_key(feed_end, position.cursor, |cursor| cursor.position);
                (page.entries, std::cmp::min_by_key(page.end, last, |cursor| cursor.position))
            }
        };
        entries.retain(|entry| entry.cursor.position <= cursor.position && is_visible(entry));
        self.history.adapt_entries(session, &mut entries);
        remove_superseded_previews(&mut entries);
        let previewed = self.history.add_early_previews(
            session,
            &rooms,
            &mut entries,
            (position.get_complete_end(), cursor, feed_end.position),
            position.previewed,
        );
        let previewed = previewed.await?;

        let feed = self.state.borrow();
        let unread_count = feed.notice_count.saturating_sub(position.notice_count) as usize;
        let notices = feed.notices.range(feed.notices.len().saturating_sub(unread_count)..);
        let notices: Vec<_> = notices.filter(|notice| notice.is_visible(session)).cloned().collect();
        // A message that replaces a preview extends the ranges of those who have read it.
        let is_previewed = |entry: &Arc<Entry>| matches!(&entry.item, Item::Message(message) if message.previewed);
        if notices.iter().any(|notice| matches!(notice, Notice::Read { .. })) || entries.iter().any(is_previewed) {
            session.read_ranges = None;
        }
        *position = FeedPosition { cursor, notice_count: feed.notice_count, previewed, ..*position };
        let unreached_end = (cursor.position < feed_end.position).then_some(feed_end);
        Ok(Updates { entries, notices, has_room_changes: session.access_version != previous_version, unreached_end })
    }

    /// Runs beside a read of `rooms` from `position`. Returns, like [`History::add_early_previews`], the previews of the urgent rows
    /// after `position`, once there are any while a long text of those rooms is being decoded.
    pub async fn wait_for_overtaking_previews(
        self: &Arc<Self>,
        session: &Session,
        rooms: &[RoomId],
        position: FeedPosition,
    ) -> Result<(Vec<Arc<Entry>>, Option<PreviewedRows>)> {
        self.wait_for_previews(session, rooms, position, false).await
    }

    /// Like [`Self::wait_for_overtaking_previews`], beside a read of the latest entries. That read also waits for the batches of a
    /// backlog, once for each room.
    pub async fn wait_for_previews_ahead_of_latest(
        self: &Arc<Self>,
        session: &Session,
        position: FeedPosition,
    ) -> Result<(Vec<Arc<Entry>>, Option<PreviewedRows>)> {
        self.wait_for_previews(session, &session.list_joined_rooms(), position, true).await
    }

    async fn wait_for_previews(
        self: &Arc<Self>,
        session: &Session,
        rooms: &[RoomId],
        position: FeedPosition,
        overtakes_backlog: bool,
    ) -> Result<(Vec<Arc<Entry>>, Option<PreviewedRows>)> {
        tokio::time::sleep(OVERTAKING_DELAY).await;
        let (mut changes, mut session) = (self.subscribe_changes(), session.clone());
        loop {
            tokio::select! {
                () = self.history.coder.wait_for_long_text(rooms) => {}
                _ = self.wait_for_backlog(), if overtakes_backlog => {}
            }
            let end = self.get_end().position;
            self.refresh_session(&mut session).await?;
            if rooms.iter().all(|&room| session.has_joined(room)) {
                let span = (position.get_complete_end(), position.cursor, end);
                let previews =
                    Box::pin(self.history.read_early_previews(&session, rooms, span, position.previewed)).await?;
                if !previews.0.is_empty() {
                    return Ok(previews);
                }
            }
            changes.changed().await.expect("the feed has the sender");
        }
    }

    pub fn is_far_behind(&self, position: &FeedPosition) -> bool {
        self.get_end().position.saturating_sub(position.cursor.position) > MAX_DECODED_ROW_COUNT
    }

    /// Like [`Self::read_updates`], for a client that then reads only the latest entries. It decodes none of the earlier ones.
    pub async fn skip_backlog(self: &Arc<Self>, session: &mut Session, position: &mut FeedPosition) -> Result<Updates> {
        self.open_feed(Some(position.cursor)).await?;
        (position.cursor, position.previewed) = (self.get_end(), None);
        let updates = self.read_updates(session, position).await?;
        Ok(Updates { unreached_end: updates.unreached_end.or(Some(position.cursor)), ..updates })
    }

    pub(super) async fn refresh_session(&self, session: &mut Session) -> Result<()> {
        self.authenticator.refresh_session(session, self.get_access_version()).await
    }

    /// Returns the first entries between `from` and `to` that are in `rooms` and in none of `sent_rooms`, and the cursor
    /// from which to continue. `to` is at most the feed's end.
    pub(super) async fn read_private_entries(
        &self,
        session: &Session,
        (rooms, sent_rooms): (Vec<RoomId>, Vec<RoomId>),
        (from, to): (Cursor, Cursor),
    ) -> Result<(Vec<Arc<Entry>>, Option<Cursor>)> {
        if rooms.is_empty() {
            return Ok((Vec::new(), None));
        }
        let query = PageQuery { rooms: Some(rooms), ..PageQuery::new(Some(from), false, BATCH_MESSAGE_COUNT) };
        let mut page = self.history.read_decoded_prefix(query).await?;
        page.entries.retain(|entry| {
            entry.cursor.position <= to.position
                && !sent_rooms.iter().any(|&room| self.history.is_entry_in_room(entry, room))
        });
        self.history.adapt_entries(session, &mut page.entries);
        for entry in &mut page.entries {
            // The client may have later messages of the same origin from the open rooms.
            if let Item::Message(message) = &entry.item {
                let item = Item::Message(Box::new(MessageView { history: true, ..*message.clone() }));
                *entry = Arc::new(Entry { item, ..**entry });
            }
        }
        Ok((page.entries, Some(page.end).filter(|end| page.has_more && end.position < to.position)))
    }

    /// Like [`Self::read_updates`], but waits until there are any. Fails when the server shuts down.
    pub async fn wait_for_updates(
        self: &Arc<Self>,
        session: &mut Session,
        position: &mut FeedPosition,
    ) -> Result<Updates> {
        let mut changes = self.subscribe_changes();
        loop {
            let updates = self.read_updates(session, position).await?;
            if !updates.is_empty() {
                return Ok(updates);
            }
            if updates.unreached_end.is_some() {
                continue;
            }
            if self.context.shutdown.run_until_cancelled(changes.changed()).await.is_none() {
                return Err(crate::driver::CallError::Stopped.into());
            }
        }
    }
}
