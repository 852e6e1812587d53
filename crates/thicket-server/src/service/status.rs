//! The server's state, as its users need to know it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use thicket_core::RoomId;
use thicket_store::timeline::get_last_position;

use super::{Database, Feed, MissingHistory, Notice, Result, Rooms, Selection, Session, StatusView, lock_mutex};
use crate::ServerContext;

/// How many held messages are examined for their rooms.
const MAX_HELD_SCAN_COUNT: usize = 5000;

pub struct ServerStatus {
    context: ServerContext,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    feed: Arc<Feed>,
    /// As of the last [`Self::fetch_status`].
    silent_servers: Mutex<SilentServers>,
}

/// The names of the servers whose messages may be missing without any other sign.
#[derive(Clone, Default, PartialEq)]
struct SilentServers {
    unreachable: BTreeSet<String>,
    rarely_heard: BTreeSet<String>,
}

impl ServerStatus {
    pub(super) fn new(context: ServerContext, database: Arc<Database>, rooms: Arc<Rooms>, feed: Arc<Feed>) -> Self {
        Self { context, database, rooms, feed, silent_servers: Mutex::default() }
    }

    /// Also publishes a notice if the set of unreachable or of rarely heard servers has changed.
    pub async fn fetch_status(&self) -> Result<StatusView> {
        let mut status = self.context.node.inspect(|node, now| node.get_status(now)).await?;
        status.is_catching_up |= self.feed.has_backlog();
        let (roster, own_name) = (self.context.node.get_roster(), &self.context.config.name);
        let servers = Vec::from_iter(roster.servers.iter().filter(|server| !server.retired).map(|server| &server.name));
        let reported_names = Vec::from_iter(status.unreachable_servers.iter().map(|&id| roster.get_server_name(id)));
        let is_unreachable =
            |name: &String| name != own_name && (!status.is_connected || reported_names.contains(name));
        let unreachable: BTreeSet<_> = servers.iter().copied().filter(|name| is_unreachable(name)).cloned().collect();
        let rarely_heard = status.rarely_heard_servers.iter().map(|&id| roster.get_server_name(id));
        let rarely_heard = rarely_heard.filter(|name| !unreachable.contains(name)).collect();
        let silent = SilentServers { unreachable, rarely_heard };
        if std::mem::replace(&mut *lock_mutex(&self.silent_servers), silent.clone()) != silent {
            self.feed.publish_notice(Notice::Status { is_catching_up: status.is_catching_up });
        }
        let convert_age = |age_s| self.context.node.get_clock().convert_age_to_unix_ms(age_s);
        Ok(StatusView {
            server: own_name.clone(),
            radio: self.context.node.get_radio_status().await?,
            connected: status.is_connected,
            behind_s: status.lag.map(|lag| lag.delay_s),
            server_count: servers.len(),
            unreachable_servers: silent.unreachable.into_iter().collect(),
            rarely_heard_servers: silent.rarely_heard.into_iter().collect(),
            catching_up: status.is_catching_up,
            up_to_date_at_ms: status.up_to_date_age_s.map(convert_age),
            all_up_to_date_at_ms: status.all_up_to_date_age_s.map(convert_age),
            missing_count: status.missing_count,
            catch_up_remaining_s: status.catch_up_remaining_s,
            unsent_count: status.unsent_count,
            unforwarded_count: status.unforwarded_count,
            shedding: status.is_shedding,
            storage_error: status.storage_error,
            private_rooms_closed: self.context.node.get_room_table().0.are_private_rooms_closed(),
            urgent_only_rooms: roster.list_room_names(&status.urgent_only_rooms),
        })
    }

    /// Returns why messages may be missing from each of the rooms of `selection`, if they are read up to the feed's end afterwards.
    pub async fn list_missing_history(
        &self,
        session: &Session,
        selection: &Selection,
    ) -> Result<BTreeMap<RoomId, MissingHistory>> {
        let status = self.fetch_status().await?;
        // The rooms of missing messages are unknown.
        let is_behind = status.is_behind();
        // A message can also be held for its room's invitation or key.
        let held = match is_behind {
            true => Vec::new(),
            false => self.context.node.call(|node, _| node.list_held_messages(MAX_HELD_SCAN_COUNT)).await?,
        };
        let held_rooms = BTreeSet::from_iter(held.iter().map(|message| message.room));
        let last_position = self.database.read(get_last_position).await?;
        self.feed.publish_unless_backlogged().await?;
        let is_feed_behind = self.feed.get_end().position < last_position;
        let describe_room = |room| MissingHistory {
            has_earlier: session.table.get_room(room).is_some_and(|room| room.has_earlier_messages()),
            catching_up: is_behind || is_feed_behind || held_rooms.contains(&room),
            unreachable: self.count_unreachable_servers(room) > 0,
            urgent_only: status.urgent_only_rooms.contains(&self.rooms.format_room(room)),
        };
        Ok(selection.list_rooms(&self.rooms, session)?.into_iter().map(|room| (room, describe_room(room))).collect())
    }

    pub fn count_unreachable_servers(&self, room: RoomId) -> usize {
        self.count_room_servers(room, |silent| &silent.unreachable)
    }

    pub fn count_rarely_heard_servers(&self, room: RoomId) -> usize {
        self.count_room_servers(room, |silent| &silent.rarely_heard)
    }

    fn count_room_servers(&self, room: RoomId, select_names: fn(&SilentServers) -> &BTreeSet<String>) -> usize {
        if select_names(&lock_mutex(&self.silent_servers)).is_empty() {
            return 0;
        }
        let (servers, silent) = (self.rooms.list_room_servers(room), lock_mutex(&self.silent_servers));
        servers.iter().filter(|&name| select_names(&silent).contains(name)).count()
    }
}
