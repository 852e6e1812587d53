//! Where each membership of an invite-only room starts and ends in the room's history.
//!
//! An invitation and an exit each add a *boundary* to their user's marks: a value of the [room clock](Message::room_clock) above all
//! that their server has shown. A server gives its messages at least the highest boundary that it knows. A message whose origin knew
//! of the change is thus at or above its boundary, and one that the changing server had shown is below it. A *span* is the range of
//! clocks between the two boundaries of a membership. Spans are replicated state, so every server derives the same ones.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::frontier::{Frontier, get_clock};
use super::marks::MarkKind;
use super::member::Member;
use super::state::RoomState;
use super::{ACCOUNT_ID_BITS, Access, Room, UserId};
use thicket_base::message::{MAX_ROOM_CLOCK, Message, MessageId, ServerId};

/// The end of the span of a membership that lasts.
const OPEN_END: u32 = u32::MAX;
/// A boundary is this far above the clock of its server, so that concurrent messages are below it too. A larger step lengthens the code
/// of the clock in later messages, and matters only if the room hides what is below.
const CLOCK_STEP: u32 = 128;
const HIDING_CLOCK_STEP: u32 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Boundary {
    pub clock: u32,
    /// The server that has added it.
    pub origin: ServerId,
}

impl Boundary {
    /// That of a founder, and of an invitation of an earlier release.
    pub const FIRST: Self = Self { clock: 0, origin: ServerId(0) };

    fn from_tag(tag: u64) -> Self {
        Self { clock: (tag >> u16::BITS).min(MAX_ROOM_CLOCK.into()) as u32, origin: ServerId(tag as u16) }
    }

    fn get_tag(self) -> u64 {
        u64::from(self.clock) << u16::BITS | u64::from(self.origin.0)
    }
}

impl Member {
    pub fn list_boundaries(&self, kind: MarkKind) -> impl Iterator<Item = u32> {
        self.marks.list_active_tags(kind).map(|tag| Boundary::from_tag(tag).clock)
    }

    fn list_all_boundaries(&self) -> impl Iterator<Item = u32> {
        self.list_boundaries(MarkKind::SPAN_START).chain(self.list_boundaries(MarkKind::SPAN_END))
    }

    /// Returns the start of the span that has no end, if there is one.
    fn find_open_start(&self) -> Option<u32> {
        let last_end = self.list_boundaries(MarkKind::SPAN_END).max();
        self.list_boundaries(MarkKind::SPAN_START).find(|&start| Some(start) > last_end)
    }

    /// Like [`Self::list_spans`], but only from the last invitation on if the name has had several accounts.
    fn list_account_spans(&self) -> Vec<Range<u32>> {
        let bindings = self.marks.iter().filter(|mark| mark.kind == MarkKind::ACCOUNT);
        let accounts = BTreeSet::from_iter(bindings.map(|mark| mark.tag % (1 << ACCOUNT_ID_BITS)));
        let first_clock = self.list_boundaries(MarkKind::SPAN_START).max().filter(|_| accounts.len() > 1).unwrap_or(0);
        let spans = self.list_spans(true).into_iter().map(|span| span.start.max(first_clock)..span.end);
        spans.filter(|span| !span.is_empty()).collect()
    }

    /// Lists the spans in ascending order. Unless `has_all_starts`, a membership may be older than boundaries.
    fn list_spans(&self, has_all_starts: bool) -> Vec<Range<u32>> {
        let starts = self.list_boundaries(MarkKind::SPAN_START).map(|clock| (clock, false));
        let mut boundaries =
            Vec::from_iter(starts.chain(self.list_boundaries(MarkKind::SPAN_END).map(|clock| (clock, true))));
        boundaries.sort();
        let is_old = !has_all_starts && boundaries.first().is_none_or(|&(_, is_end)| is_end);
        let (mut spans, mut start) = (Vec::new(), is_old.then_some(0));
        for (clock, is_end) in boundaries {
            match is_end {
                true => spans.extend(start.take().map(|start| start..clock)),
                false => start = start.or(Some(clock)),
            }
        }
        // An exit that a server has derived has no boundary, and leaves an empty span.
        spans.extend(start.filter(|_| self.is_present()).map(|start| start..OPEN_END));
        spans
    }
}

impl Room {
    /// Returns whether a user reads only the messages from the user's invitation on.
    pub fn hides_earlier_messages(&self) -> bool {
        self.state.marks.iter().any(|mark| mark.kind == MarkKind::HISTORY && mark.tag > 0)
    }

    /// Lists the [clocks](Message::room_clock) of the messages that `user` may read while in the room, in ascending order. A
    /// correction or a withdrawal counts with the clock of its target.
    pub fn list_readable_clocks(&self, user: &UserId) -> Vec<Range<u32>> {
        match self.hides_earlier_messages() {
            true => self.state.find_member(user).map(Member::list_account_spans).unwrap_or_default(),
            false => Vec::from_iter(Some(0..OPEN_END)),
        }
    }

    /// Returns whether `room_clock` is among [`Self::list_readable_clocks`].
    pub fn is_readable(&self, user: &UserId, room_clock: u32) -> bool {
        self.list_readable_clocks(user).iter().any(|clocks| clocks.contains(&room_clock))
    }

    /// Returns whether 0.3.0 or an earlier release has created the room. Its memberships of that time have no start.
    pub(super) fn predates_spans(&self) -> bool {
        self.get_description().is_some() && self.state.marks.count(&[MarkKind::HISTORY]) == 0
    }

    /// Lists the clocks at which `server` had a user in the room, as disjoint ranges in ascending order.
    pub(super) fn list_server_spans(&self, server: ServerId) -> Vec<Range<u32>> {
        if self.get_access().is_some_and(|access| access != Access::InviteOnly) {
            return Vec::from_iter(Some(0..OPEN_END));
        }
        let users = self.state.list_server_members(server).filter(|member| !member.is_server());
        let mut spans = Vec::from_iter(users.flat_map(|member| member.list_spans(!self.predates_spans())));
        spans.sort_by_key(|span| span.start);
        spans.dedup_by(|span, previous| {
            let is_adjacent = span.start <= previous.end;
            previous.end = previous.end.max(if is_adjacent { span.end } else { 0 });
            is_adjacent
        });
        spans
    }

    /// Returns the clock since which `server` has been in the room without interruption.
    pub(super) fn find_entry_clock(&self, server: ServerId) -> Option<u32> {
        self.list_server_spans(server).last().filter(|span| span.end == OPEN_END).map(|span| span.start)
    }

    pub(super) fn is_in_span(&self, server: ServerId, message: &Message) -> bool {
        self.list_server_spans(server).iter().any(|span| span.contains(&message.room_clock))
    }

    /// Lists the starts of the present memberships of the users of `server`. Concurrent invitations give a user several.
    pub(super) fn list_open_starts(&self, server: ServerId) -> impl Iterator<Item = Boundary> {
        self.state.list_server_members(server).filter(|member| member.is_present()).flat_map(|member| {
            let open_start = member.find_open_start().unwrap_or(OPEN_END);
            let starts = member.marks.list_active_tags(MarkKind::SPAN_START).map(Boundary::from_tag);
            starts.filter(move |start| start.clock >= open_start)
        })
    }

    /// Returns whether `message` is below the end of the membership in which its inviter has added `start`. An inviter may not
    /// know of its own exit, and cannot give what followed that.
    pub(super) fn precedes_inviter_exit(&self, start: Boundary, message: &Message) -> bool {
        let spans = self.list_server_spans(start.origin);
        start == Boundary::FIRST
            || self.state.count_exits(start.origin) == 0
            || spans.iter().rfind(|span| span.start < start.clock).is_some_and(|span| message.room_clock < span.end)
    }

    /// Returns the lowest clock that a new message may have.
    pub(super) fn get_min_clock(&self) -> u32 {
        self.state.members.iter().flat_map(Member::list_all_boundaries).max().unwrap_or(0)
    }

    /// Returns the distance from the clock of a server to the boundary that it adds. In the upper half of the clock's range, that is 1.
    fn get_clock_step(&self, clock: u32) -> u32 {
        match clock < MAX_ROOM_CLOCK / 2 {
            true if self.hides_earlier_messages() => HIDING_CLOCK_STEP,
            true => CLOCK_STEP,
            false => 1,
        }
    }

    /// Returns the lowest clock of which the inviter that has added the boundary `start` is certain to have shown no message.
    pub(super) fn get_first_due_clock(&self, start: u32) -> u32 {
        (start + 1).saturating_sub(self.get_clock_step(start))
    }

    /// Returns whether `difference` has a boundary that was added without knowledge of the entry of `server`.
    pub(super) fn may_precede_entry(&self, server: ServerId, difference: &RoomState) -> bool {
        let entry = self.find_entry_clock(server).unwrap_or(0);
        let mut boundaries = difference.members.iter().flat_map(Member::list_all_boundaries);
        entry > 0 && boundaries.any(|boundary| boundary < entry + self.get_clock_step(entry))
    }

    /// Adds to `state`, which a local user's change has derived from that of this invite-only room, a boundary for each user who
    /// enters or exits. `last_rank` is the highest that this server, `origin`, has shown.
    pub(super) fn add_boundaries(&self, state: &mut RoomState, origin: ServerId, last_rank: u64) {
        let clock = get_clock(last_rank).max(self.get_min_clock());
        let boundary = match self.get_description() {
            Some(_) => Boundary { clock: (clock + self.get_clock_step(clock)).min(MAX_ROOM_CLOCK), origin },
            None => Boundary::FIRST,
        };
        for change in state.get_difference(&self.state).list_users() {
            let (was_present, member) = (self.has_user(&change.user), state.edit_member(&change.user));
            // An invitation of a name whose account is lost only cancels that account.
            let has_new_account = change.marks.iter().any(|mark| mark.kind == MarkKind::ACCOUNT && mark.is_cancelled);
            if member.is_present() && (!was_present || change.has_invitation_mark() || has_new_account) {
                let unended_start = member.find_open_start().and(member.list_boundaries(MarkKind::SPAN_START).max());
                if let Some(clock) = unended_start.filter(|_| !was_present) {
                    member.marks.add(MarkKind::SPAN_END, Boundary { clock, origin }.get_tag());
                }
                member.marks.add(MarkKind::SPAN_START, boundary.get_tag());
            } else if was_present && !member.is_present() {
                member.marks.add(MarkKind::SPAN_END, boundary.get_tag());
            }
        }
    }

    /// Returns whether `message` reaches `server` and is shown there, provided that it was subscribed in time.
    pub(super) fn is_delivered(&self, server: ServerId, message: &Message) -> bool {
        message.is_addressed_to(server) || message.room == self.id && self.is_in_span(server, message)
    }

    /// Returns whether this server, `own_server`, shows the chat `message` without an enclosure.
    pub(super) fn is_shown_directly(&self, own_server: ServerId, message: &Message) -> bool {
        // After its origin's disk loss, a later message can have a lower rank.
        let precedes_entry = |(frontier, minute): &(Frontier, u32)| {
            message.get_rank() < frontier.get_end_rank(message.id.log.origin) && message.sent_minute <= *minute
        };
        message.is_addressed_to(own_server)
            || self.is_in_span(own_server, message) && !self.extension.legacy_entry.as_ref().is_some_and(precedes_entry)
            || self.is_below_own_start(message)
                && message.get_rank() >= self.extension.inherited_frontier.get_end_rank(message.id.log.origin)
    }

    /// Returns whether `message` is below the start of an invitation whose frontier this server has. Its origin then knew of no later exit.
    fn is_below_own_start(&self, message: &Message) -> bool {
        self.extension.window_ranks.last_key_value().is_some_and(|(&start, _)| message.room_clock < start)
    }

    /// Returns the last message of the origin of `message` that preceded this server's invitations, if `message` may be a later one
    /// despite its rank, because that origin has lost its disk.
    pub(super) fn find_outranking_id(&self, message: &Message) -> Option<MessageId> {
        let last = self.extension.inherited_frontier.find_last_id(message.id.log.origin);
        last.filter(|last| last.log != message.id.log && self.is_below_own_start(message))
    }
}
