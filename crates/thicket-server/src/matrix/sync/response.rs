//! Builds the response of a sync from the feed's updates and the changes to the client's rooms.

use std::collections::btree_map::Entry::Vacant;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::{Value, json};
use thicket_core::RoomId;
use thicket_core::directory::{Access, Membership};
use thicket_store::client::previews::OpenPreview;
use thicket_store::timeline::Cursor;

use super::token::{KnownRooms, MAX_LEFT_ROOM_COUNT, MAX_TOKEN_ROOM_COUNT, SyncToken};
use super::{Snapshot, SyncState};
use crate::matrix::events::{self, compute_hash};
use crate::matrix::ids::{format_address, format_room_id, parse_address};
use crate::matrix::messages::DEFAULT_PAGE_LIMIT;
use crate::matrix::responses::{
    EphemeralEvent, Event, EventList, JoinedRoom, KEY_COUNTS, Rooms, SyncResponse, Timeline, UnreadCounts,
};
use crate::matrix::timeline::{
    SyncTimeline, build_reset_timeline, read_covering_timeline, read_incremental_timeline, read_initial_timeline,
    read_rejoined_timeline,
};
use crate::mutex::lock_mutex;
use crate::service::{
    Entry, FeedPosition, MemberView, Notice, OmittedPositions, PresenceView, Result, RoomView, Service, Session,
    Updates,
};

/// In an open room with more local users, a user appears in a sync only after writing. `/members` lists all.
const MAX_SYNCED_MEMBER_COUNT: usize = 50;

pub fn list_known_rooms(snapshot: &Snapshot) -> KnownRooms {
    snapshot.iter().map(|(&room, &hash)| (room, hash != ResponseBuilder::INVITED)).collect()
}

pub struct ResponseBuilder {
    pub service: Arc<Service>,
    pub session: Session,
    /// `None` for an initial sync.
    pub since: Option<SyncToken>,
    /// The token from before a lost disk that this initial sync answers.
    pub stale_token: Option<SyncToken>,
    /// `None` if neither the client's token nor a snapshot lists them.
    pub known_rooms: Option<KnownRooms>,
    pub position: FeedPosition,
    pub updates: Updates,
    pub timeline_limit: Option<usize>,
}

/// How the client's rooms differ from its snapshot.
#[derive(Default)]
struct RoomChanges {
    /// The members of each room whose state is to be sent.
    members: BTreeMap<RoomId, Vec<MemberView>>,
    newly_joined: BTreeSet<RoomId>,
    left: Vec<RoomId>,
    /// The content of `m.direct`, if it was recomputed.
    direct_rooms: Option<BTreeMap<String, Vec<String>>>,
    /// The client's rooms once it has applied the changes.
    known_rooms: Option<KnownRooms>,
    snapshot_hash: u64,
}

impl ResponseBuilder {
    /// The value in a [`Snapshot`] for a room to which the user is invited.
    const INVITED: u64 = 0;

    pub async fn build_response(&self, state: &SyncState, is_full_state: bool) -> Result<SyncResponse> {
        let (process_tag, version_hash) = (state.process_tag, compute_hash(self.session.access_version));
        let (_permit, mut changes) = match &self.since {
            Some(since) if !is_full_state && (since.process_tag, since.version_hash) == (process_tag, version_hash) => {
                let known_rooms = self.known_rooms.clone();
                (None, RoomChanges { known_rooms, snapshot_hash: since.snapshot_hash, ..RoomChanges::default() })
            }
            _ => (state.response_permits.acquire().await.ok(), self.find_room_changes(state, is_full_state).await?),
        };
        let (left_rooms, has_unlisted_rooms) = self.list_left_rooms();
        let reset_rooms = self.list_reset_rooms(&changes.newly_joined);
        let mut token = SyncToken {
            omitted_previews: OmittedPositions::default(),
            left_rooms,
            has_unlisted_rooms,
            needs_reset: reset_rooms.is_some(),
            reset_rooms: reset_rooms.unwrap_or_default(),
            private_cursor: self.session.are_private_rooms_closed().then(|| {
                self.since
                    .as_ref()
                    .map_or(self.position.cursor, |since| since.private_cursor.unwrap_or(since.position.cursor))
            }),
            position: self.position,
            process_tag,
            version_hash,
            snapshot_hash: changes.snapshot_hash,
            rooms: changes.known_rooms.take().filter(|rooms| rooms.len() <= MAX_TOKEN_ROOM_COUNT),
        };
        let (mut rooms, mut sent_entries) = (Rooms::default(), Vec::new());
        for &id in
            self.session.list_rooms().iter().filter(|id| changes.members.contains_key(id) || self.has_updates(**id))
        {
            let Ok(room) = self.service.rooms.describe_room(&self.session, id) else { continue };
            let state_events =
                changes.members.get(&id).map_or_else(Vec::new, |members| events::format_room_state(&room, members));
            if self.session.has_joined(id) {
                let is_new = changes.newly_joined.contains(&id);
                let timeline = self.read_timeline(id, is_new).await?;
                let joined_room = self.format_joined_room(&room, state_events, &timeline, is_new).await?;
                rooms.join.insert(format_room_id(id), joined_room);
                sent_entries.extend(timeline.entries);
            } else if !state_events.is_empty() {
                rooms.invite.insert(format_room_id(id), json!({"invite_state": {"events": state_events}}));
            }
        }
        token.omitted_previews = self.find_omitted_previews(&sent_entries, &changes.newly_joined).await?;
        for &id in &changes.left {
            let address = self.service.rooms.get_own_address(&self.session)?;
            let mut event = events::format_member(id, &address, None, Membership::Left);
            // Nothing is stored of a membership that has ended, so the token tells this leave from an earlier one.
            event.event_id += &format!("-{:x}", compute_hash((process_tag, version_hash)));
            rooms.leave.insert(format_room_id(id), json!({"state": {"events": [event]}, "timeline": {"events": []}}));
        }
        let account_events = self.format_account_data(state, changes).await?;
        Ok(SyncResponse {
            next_batch: token.to_string(),
            presence: EventList { events: self.format_presence_events(&rooms) },
            account_data: EventList { events: account_events },
            rooms,
            device_one_time_keys_count: KEY_COUNTS,
        })
    }

    fn needs_reset(&self, room: RoomId) -> bool {
        let is_listed = |since: &SyncToken| since.reset_rooms.is_empty() || since.reset_rooms.contains(&room);
        self.since.as_ref().is_some_and(|since| since.needs_reset && is_listed(since))
    }

    /// Returns [`SyncToken::reset_rooms`] after a response that has `new_rooms`, or `None` if no reset is needed.
    fn list_reset_rooms(&self, new_rooms: &BTreeSet<RoomId>) -> Option<Vec<RoomId>> {
        let mut rooms = Vec::new();
        if let Some(since) = self.since.as_ref().filter(|since| since.has_unlisted_rooms) {
            let is_unlisted = |&room: &RoomId| since.left_rooms.iter().all(|&(left_room, _)| left_room != room);
            rooms.extend(new_rooms.iter().copied().filter(is_unlisted).filter(|&room| self.session.has_joined(room)));
        }
        if self.stale_token.is_some() || self.has_recovered_room() || rooms.len() > MAX_LEFT_ROOM_COUNT {
            return Some(Vec::new());
        }
        (!rooms.is_empty()).then_some(rooms)
    }

    /// Returns whether a room returns that the client may still have from before a lost disk.
    fn has_recovered_room(&self) -> bool {
        let mut left_rooms = self.since.iter().flat_map(|since| &since.left_rooms);
        left_rooms.any(|&(room, cursor)| cursor.position == 0 && self.session.has_joined(room))
    }

    /// Returns [`SyncToken::left_rooms`] and [`SyncToken::has_unlisted_rooms`] after this response.
    fn list_left_rooms(&self) -> (Vec<(RoomId, Cursor)>, bool) {
        let cursor = self.since.as_ref().map(|since| since.position.cursor).unwrap_or_default();
        let joined_rooms = self.known_rooms.iter().flatten().filter(|&(_, &is_joined)| is_joined);
        let earlier_rooms = self.since.iter().flat_map(|since| &since.left_rooms).copied();
        let stale_rooms = self.stale_token.iter().flat_map(|token| &token.left_rooms).map(|(room, _)| room);
        let rooms =
            earlier_rooms.chain(stale_rooms.chain(joined_rooms.map(|(room, _)| room)).map(|&room| (room, cursor)));
        let mut rooms = Vec::from_iter(rooms.filter(|&(room, _)| !self.session.has_joined(room)));
        let last_rooms = rooms.split_off(rooms.len().saturating_sub(MAX_LEFT_ROOM_COUNT));
        let had_unlisted_rooms = self.since.iter().chain(&self.stale_token).any(|token| token.has_unlisted_rooms);
        (last_rooms, had_unlisted_rooms || !rooms.is_empty())
    }

    /// Returns [`SyncToken::omitted_previews`] after a response with `sent_entries`. A timeline omits a preview if it is
    /// limited, or if the message has replaced the preview and is left for a later sync.
    async fn find_omitted_previews(
        &self,
        sent_entries: &[Arc<Entry>],
        new_rooms: &BTreeSet<RoomId>,
    ) -> Result<OmittedPositions> {
        let previous = self.since.as_ref().map(|since| since.omitted_previews.clone()).unwrap_or_default();
        if new_rooms.is_empty()
            && self.since.as_ref().is_some_and(|since| since.position.cursor == self.position.cursor)
        {
            return Ok(previous);
        }
        let positions = previous.end.saturating_add(1)..self.position.cursor.position + 1;
        let previews = self.service.history.list_urgent_previews(positions).await?;
        let is_omitted = |preview: &&OpenPreview| {
            (new_rooms.contains(&preview.room) || !self.has_preview(preview.preview_position))
                && self.session.has_joined(preview.room)
                && sent_entries.iter().all(|entry| entry.cursor.position != preview.preview_position)
        };
        let positions = previews.iter().filter(is_omitted).map(|preview| preview.preview_position);
        Ok(OmittedPositions::new(previous.end, positions.collect()))
    }

    /// Returns whether an earlier sync has sent the urgent preview at `position`.
    fn has_preview(&self, position: u64) -> bool {
        let has_preview = |since: &SyncToken| {
            position <= since.position.cursor.position && !since.omitted_previews.contains(position)
                || since.position.previewed.is_some_and(|rows| rows.contains(position))
        };
        self.since.as_ref().is_some_and(has_preview)
    }

    async fn read_timeline(&self, room: RoomId, is_new: bool) -> Result<SyncTimeline> {
        let (Self { service, session, updates, .. }, end) = (self, self.position.cursor);
        // A direct room, or one that was closed, appears without the user's doing, and with any number of messages.
        let due_since = self.since.as_ref().filter(|_| self.timeline_limit.is_none() && session.is_private_room(room));
        let due = due_since.map(|since| since.private_cursor.unwrap_or(since.position.cursor));
        let left = self
            .since
            .iter()
            .flat_map(|since| &since.left_rooms)
            .find(|&&(id, cursor)| id == room && cursor.position > 0);
        let limit = self.timeline_limit.unwrap_or(DEFAULT_PAGE_LIMIT);
        match (&self.since, left, due) {
            _ if !is_new && self.needs_reset(room) => Ok(build_reset_timeline(end)),
            (Some(since), ..) if !is_new => {
                let span = (since.position.cursor, end);
                let mut timeline =
                    read_incremental_timeline(service, session, room, updates, span, self.timeline_limit).await?;
                // The latest events of a backlog would hide the urgent ones.
                if timeline.is_limited && (updates.unreached_end.is_some() || service.feed.is_catching_up()) {
                    let skipped = span.0.position + 1..timeline.previous.cursor.arrival.position + 1;
                    let complete_end = since.position.get_complete_end();
                    let previews = service.history.read_skipped_previews(session, room, skipped, limit, complete_end);
                    timeline.entries.splice(..0, previews.await?);
                }
                // A repeated preview would notify again, and a client takes an event that it knows as proof that there is no gap.
                if let Some(rows) = since.position.previewed.filter(|_| timeline.is_limited || self.skips_entries()) {
                    rows.mark_entries(&mut timeline.entries);
                }
                Ok(timeline)
            }
            (_, Some(&(_, left)), _) => {
                read_rejoined_timeline(service, session, room, [left, due.unwrap_or(end), end], limit).await
            }
            (_, None, Some(due)) => read_covering_timeline(service, session, room, (due, end)).await,
            (_, None, None) => read_initial_timeline(service, session, room, end, limit).await,
        }
    }

    /// Returns whether the timelines are read from the end, and not taken from `updates`.
    fn skips_entries(&self) -> bool {
        self.timeline_limit.and(self.updates.unreached_end).is_some()
    }

    fn has_updates(&self, id: RoomId) -> bool {
        let concerns_room =
            |notice: &Notice| matches!(notice, Notice::Typing(room) | Notice::Read { room, .. } if *room == id);
        self.needs_reset(id)
            || self.updates.notices.iter().any(concerns_room)
            || self.skips_entries()
            || self.updates.entries.iter().any(|entry| self.service.history.is_entry_in_room(entry, id))
    }

    async fn find_room_changes(&self, state: &SyncState, is_full_state: bool) -> Result<RoomChanges> {
        let find_snapshot = |since: &SyncToken| lock_mutex(&state.snapshots).get(&since.snapshot_hash).cloned();
        let previous = self.since.as_ref().and_then(find_snapshot).unwrap_or_default();
        let own_address = self.service.rooms.get_own_address(&self.session)?;
        let (mut changes, mut snapshot) = (RoomChanges::default(), Snapshot::new());
        let direct_rooms = changes.direct_rooms.insert(BTreeMap::new());
        for id in self.session.list_rooms() {
            let Ok(room) = self.service.rooms.describe_room(&self.session, id) else { continue };
            let mut members = self.service.rooms.list_members(&room).await?;
            if room.access == Access::Open && members.len() > MAX_SYNCED_MEMBER_COUNT {
                members.retain(|member| member.address == own_address || member.administrator || member.poster);
            }
            for peer in members.iter().filter(|member| room.access == Access::Direct && member.address != own_address) {
                direct_rooms.entry(format_address(&peer.address)).or_default().push(format_room_id(id));
            }
            let hash = if self.session.has_joined(id) {
                compute_hash((&members, room.restricted, room.urgent))
            } else {
                Self::INVITED
            };
            if self.since.is_none() || self.known_rooms.as_ref().and_then(|rooms| rooms.get(&id)) != Some(&true) {
                changes.newly_joined.insert(id);
            }
            if is_full_state || previous.get(&id) != Some(&hash) {
                changes.members.insert(id, members);
            }
            snapshot.insert(id, hash);
        }
        changes.left = match &self.known_rooms {
            Some(rooms) => rooms.keys().copied().collect(),
            None => self.service.rooms.list_disclosed_rooms(&self.session),
        };
        changes.left.retain(|id| !snapshot.contains_key(id));
        changes.known_rooms = Some(list_known_rooms(&snapshot));
        changes.snapshot_hash = compute_hash(&snapshot);
        lock_mutex(&state.snapshots).put(changes.snapshot_hash, snapshot);
        Ok(changes)
    }

    async fn format_joined_room(
        &self,
        room: &RoomView,
        mut state_events: Vec<Event>,
        SyncTimeline { entries, is_limited, previous }: &SyncTimeline,
        is_new: bool,
    ) -> Result<JoinedRoom> {
        let Self { service, session, .. } = self;
        let unread = service.unread.count_unread(session, vec![room.id]).await?[0];
        let typing_users = service.hints.list_typing_users(room.id);
        let typing = EphemeralEvent::Typing { user_ids: typing_users.iter().map(format_address).collect() };
        let mut active_users = events::list_senders(entries);
        for user in typing_users {
            if let Vacant(entry) = active_users.entry(user) {
                let id = service.rooms.resolve_user(&entry.key().user, &entry.key().server);
                entry.insert(if let Ok(id) = id { service.profiles.find_display_name(id).await? } else { None });
            }
        }
        active_users.retain(|user, _| {
            let user_id = Some(format_address(user));
            state_events.iter().all(|event| event.state_key != user_id)
        });
        state_events.extend(events::format_inferred_members(service, room, active_users));

        let timeline_events = entries
            .iter()
            .flat_map(|entry| {
                events::format_entry(session, room.id, entry, |position| !is_new && self.has_preview(position))
            })
            .collect();
        Ok(JoinedRoom {
            state: EventList { events: state_events },
            timeline: Timeline { events: timeline_events, limited: *is_limited, prev_batch: previous.to_string() },
            ephemeral: EventList { events: vec![typing] },
            unread_notifications: UnreadCounts { notification_count: unread.total, highlight_count: unread.urgent },
        })
    }

    /// An initial sync has the presence of only the members that `rooms.join` lists.
    fn format_presence_events(&self, rooms: &Rooms) -> Vec<Value> {
        let format_event = |view: &PresenceView| json!({"type": "m.presence", "sender": format_address(&view.address), "content": events::format_presence(view.status)});
        if self.since.is_none() {
            let state_events = rooms.join.values().flat_map(|room| &room.state.events);
            let users: BTreeSet<_> =
                state_events.filter_map(|event| parse_address(event.state_key.as_ref()?).ok()).collect();
            let find_view =
                |address| Some(PresenceView { status: self.service.hints.find_presence(&address)?.0, address });
            return users.into_iter().filter_map(find_view).map(|view| format_event(&view)).collect();
        }
        let format_notice =
            |notice: &Notice| if let Notice::Presence(view) = notice { Some(format_event(view)) } else { None };
        self.updates.notices.iter().filter_map(format_notice).collect()
    }

    async fn format_account_data(&self, state: &SyncState, changes: RoomChanges) -> Result<Vec<Value>> {
        // The notices of an earlier process are lost.
        let is_same_process = self.since.as_ref().is_some_and(|since| since.process_tag == state.process_tag);
        let has_changed = self.updates.notices.iter().any(|notice| matches!(notice, Notice::AccountData { .. }));
        let mut contents = if has_changed || !is_same_process {
            self.service.account_data.list_account_data(&self.session).await?
        } else {
            BTreeMap::new()
        };
        contents.extend(changes.direct_rooms.map(|rooms| ("m.direct".to_owned(), json!(rooms))));
        Ok(contents.iter().map(|(data_type, content)| json!({"type": data_type, "content": content})).collect())
    }
}
