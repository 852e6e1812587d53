//! Starts and ends this server's subscription to a room, and requests the backfills that follow.

use super::local_state::Subscription;
use super::marks::MarkKind;
use super::{Action, Directory, Room, UserId};
use thicket_base::time::Instant;

/// The servers of a private room subscribe to it once it has had more than this many. A list of recipients costs about 7 bits
/// for each in every message, and a subscription costs a record in every tree and memory at every relay.
pub(super) const MAX_ADDRESSED_SERVERS: usize = 12;
/// A server that joins an open room examines this many recent messages, divided among the room's servers.
const RECENT_HISTORY_COUNT: usize = 2000;
/// Each request for more history reaches this many times as far back.
const HISTORY_GROWTH_FACTOR: u32 = 8;
/// It checks at this interval whether that has finished.
const HISTORY_CHECK_INTERVAL_S: f64 = 600.0;

impl Directory {
    /// `is_requested` is whether a local user has just joined. Otherwise an open room's whole history is fetched.
    pub(super) fn update_subscription(&mut self, now: Instant, room: &mut Room, is_requested: bool) {
        let (is_present, is_private) = (room.has_server(self.server), room.is_private());
        let is_large = !room.is_seeded() && room.state.list_known_servers().len() > MAX_ADDRESSED_SERVERS;
        let is_open = room.get_description().is_some() && !is_private;
        if is_open && room.local.subscription.is_some() && is_present == room.local.has_history {
            room.extension.has_interrupted_backfill = !is_present;
        }
        room.local.has_history &= is_present;
        room.local.truncation.take_if(|_| !is_present);
        let is_needed = if room.is_seeded() {
            let founding_rooms = self.federation.get_configured_rooms(self.server);
            is_present && !founding_rooms.is_some_and(|rooms| rooms.contains_urgent(room.id))
        } else if room.local.has_legacy_messages {
            is_present || !is_open
        } else {
            // Without the description, an open room is known only from records that overtook the creator's.
            // An open room has no inviter to pass on the messages of an origin that has not heard of this server's join.
            // Every origin has heard of the creator, so a new room costs the relays nothing until another server joins.
            let is_founder = room.id.get_creator() == Some(self.server) && room.state.count_exits(self.server) == 0;
            is_present && (is_large || !is_private && !is_founder)
        };
        if is_needed != room.local.subscription.is_some() {
            self.actions.push_back(Action::SetSubscription { room: room.id, is_subscribed: is_needed });
            room.local.has_skipped_messages |= is_needed
                && !is_open
                && (room.local.has_legacy_messages
                    || self.table.are_private_rooms_closed
                    || self.table.is_closed(room));
            // The next subscription would otherwise fetch the absence. A late record can repeat an exit that the server has returned from.
            room.local.has_skipped_messages &= is_needed
                || !is_private
                || self.is_refilling()
                || self.is_recovering()
                || room.state.has_subscribed_since_exits(self.server);
            // A restored creator may have skipped messages whose origins knew of a subscription that its disk has lost.
            room.local.has_history &= room.is_seeded() || room.local.has_legacy_messages;
            room.local.subscription = is_needed.then(Subscription::default);
        }
        self.request_history(now, room, is_requested);
        if !is_present || !is_large || self.table.is_closed(room) || room.get_description().is_none() {
            return;
        }
        if !room.state.is_subscribed(self.server) {
            let (mut state, exit_count) = (room.state.clone(), room.state.count_exits(self.server));
            state.edit_member(&UserId::from_server(self.server)).marks.add(MarkKind::SUBSCRIBED, exit_count);
            room.apply_own_state(state);
        }
    }

    fn request_history(&mut self, now: Instant, room: &mut Room, is_requested: bool) {
        let (is_seeded, is_private) = (room.is_seeded(), room.is_private());
        let mut origins = room.list_past_servers();
        origins.extend(room.id.get_creator());
        let local = &mut *room.local;
        let Some(subscription) = &mut local.subscription else { return };
        // A server that is learned of later needs a fetch only if it has relied on a subscription that this one lost.
        let is_first_request = !is_private && !local.has_history && subscription.backfilled_origins.is_empty();
        if !is_first_request && !local.has_skipped_messages {
            return;
        }
        // A roster update that arrives during a recovery may be one that the lost disk had.
        let is_limited = !is_private && if is_seeded { !self.is_recovering() } else { is_requested };
        let first_depth = if is_limited { RECENT_HISTORY_COUNT.div_ceil(origins.len()) as u32 } else { u32::MAX };
        let previous_depth = local.truncation.take_if(|_| is_first_request).map(|previous| previous.depth);
        let depth = previous_depth.map_or(first_depth, |depth| depth.saturating_mul(HISTORY_GROWTH_FACTOR));
        origins.retain(|origin| !subscription.backfilled_origins.contains(origin));
        self.actions.extend(origins.iter().map(|&origin| Action::Backfill { room: room.id, origin, depth }));
        subscription.backfilled_origins.extend(origins);
        if is_first_request {
            self.schedule_history_check(now, room);
        }
    }

    pub(super) fn schedule_history_check(&mut self, now: Instant, room: &Room) {
        if !room.is_private() && !room.is_seeded() && room.local.subscription.is_some() && !room.local.has_history {
            self.history_checks.push_back((now.add_seconds(HISTORY_CHECK_INTERVAL_S), room.id));
        }
    }

    /// Examines the withheld messages of `room` again if its spans have gained some since `previous`, as during a refill.
    pub(super) fn release_withheld_messages(&self, room: &mut Room, previous: Option<&Room>) {
        let end_clock = room.extension.withheld_end_clock;
        if let Some(previous) = previous.filter(|previous| end_clock > 0 && previous.state != room.state) {
            let previous_spans = previous.list_server_spans(self.server);
            room.extension.has_withheld_messages |= room.list_server_spans(self.server).iter().any(|span| {
                let end = span.end.min(end_clock);
                span.start < end && !previous_spans.iter().any(|other| other.start <= span.start && end <= other.end)
            });
        }
        if !self.is_recovering() && std::mem::take(&mut room.extension.has_withheld_messages) {
            room.local.has_skipped_messages = true;
            room.local.subscription.iter_mut().for_each(|subscription| subscription.backfilled_origins.clear());
        }
    }
}
