//! Checks the promises about rooms: states converge, a removal or leave stays in force, texts reach the servers at which
//! they are due, and nobody else can read them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use thicket_core::directory::{Access, AccountId, Change, Membership, Role, Room, UserId};
use thicket_core::{Delivery, Message, MessageId, Node, Priority, RoomId, ServerId, Storage, TimelineEntry};

use super::convergence::count_disk_losses;
use crate::simulator::{Disk, Simulator};

/// A private text consists of this byte only.
pub(super) const PRIVATE_TEXT_BYTE: u8 = b'p';
/// Above this many servers, a room's messages follow subscriptions, which a server ends when it leaves.
const MAX_ADDRESSED_SERVERS: usize = 12;

/// What the origin of a text knew when it sent it.
struct SentText {
    room: RoomId,
    rank: u64,
    has_text: bool,
    is_urgent: bool,
    is_private: bool,
    is_signed: bool,
    /// A withdrawal of another server's message takes effect in a signed room only with the record that names its administrator.
    needs_authority: bool,
    servers: BTreeSet<ServerId>,
    reachable_users: Vec<UserId>,
    /// The users who had left or were removed, each with the revision of that state.
    former_users: Vec<(UserId, u32)>,
}

/// An invitation of a user of another server to an existing private room.
struct SentInvitation {
    room: RoomId,
    inviter: ServerId,
    record: MessageId,
    invitee: UserId,
    /// The texts that the inviter had shown.
    shown_ids: BTreeSet<MessageId>,
}

struct SentExit {
    record: MessageId,
    /// The servers that were sent the record, and have not had their key replaced since.
    key_holders: BTreeSet<ServerId>,
    /// In a direct room, the highest rank among the peer's messages that had been shown at the leave.
    leave_rank: u64,
    /// The texts of a direct room that end the leave although their origin did not know of it.
    crossing_ids: Vec<MessageId>,
}

/// The removal of another server's user. It undoes that user's changes that the remover's server had not shown.
struct Revocation {
    room: RoomId,
    administrator: UserId,
    revoker: UserId,
    shown_ids: BTreeSet<MessageId>,
    /// The remover's view, which also has what it has learned from a whole state.
    view: Room,
    /// The index of the removal in [`RoomChecker::changes`].
    change_index: usize,
}

#[derive(Default)]
pub(super) struct RoomChecker {
    pub rooms: Vec<RoomId>,
    /// The servers whose key was replaced.
    rekeyed_servers: BTreeSet<ServerId>,
    /// Those whose key was replaced again, which discards it.
    twice_rekeyed_servers: BTreeSet<ServerId>,
    texts: BTreeMap<MessageId, SentText>,
    invitations: Vec<SentInvitation>,
    /// The record of each leave or removal that no invitation or join has followed. An empty name stands for the server.
    final_exits: BTreeMap<(RoomId, UserId), SentExit>,
    /// The servers that were ever invited to each room or joined it, and those of them that had a leave or a removal.
    entered_servers: BTreeSet<(RoomId, ServerId)>,
    exited_servers: BTreeSet<(RoomId, ServerId)>,
    exited_users: BTreeSet<(RoomId, UserId)>,
    /// Each change that has stored a record, with its room, its author and that record.
    changes: Vec<(RoomId, UserId, Change, MessageId)>,
    revocations: Vec<Revocation>,
}

pub(super) fn find_room<'a>(simulator: &'a Simulator, server: ServerId, room: RoomId) -> Option<&'a Arc<Room>> {
    simulator.get_node(server.0.into())?.get_room_table()?.get_room(room)
}

pub(super) fn list_servers(simulator: &Simulator) -> impl Iterator<Item = ServerId> + use<> {
    (0..simulator.get_scenario().nodes.len() as u16).map(ServerId)
}

pub(super) fn list_shown_messages<'a>(
    simulator: &'a Simulator,
    server: ServerId,
) -> impl Iterator<Item = (MessageId, Delivery)> + use<'a> {
    simulator.get_disk(server.0.into()).contents.get_timeline().iter().filter_map(|entry| match *entry {
        TimelineEntry::Message(id, delivery) => Some((id, delivery)),
        TimelineEntry::Gap(_) => None,
    })
}

/// Returns whether every copy of `id` was on a disk that is lost.
pub(super) fn is_destroyed(simulator: &Simulator, id: MessageId) -> bool {
    has_lost_disk(simulator, id.log.origin)
        && !list_servers(simulator).any(|holder| simulator.get_disk(holder.0.into()).contents.has_message(id))
}

/// What lost disks have destroyed in a case.
pub(super) struct Losses {
    /// The origins of which a message is known to have been destroyed. It may have been a key or any other record.
    gap_origins: BTreeSet<ServerId>,
    /// The servers that have lost a disk and had their key replaced, or had it replaced twice. They cannot unwrap what was sent to an earlier key.
    keyless_servers: BTreeSet<ServerId>,
}

impl Losses {
    pub fn has_gap(&self, origin: ServerId) -> bool {
        self.gap_origins.contains(&origin)
    }

    pub fn has_lost_key(&self, server: ServerId) -> bool {
        self.keyless_servers.contains(&server)
    }
}

fn has_lost_disk(simulator: &Simulator, server: ServerId) -> bool {
    count_disk_losses(simulator.get_scenario(), server.0.into()) > 0
}

impl RoomChecker {
    /// `previous` is the author's view of a direct room that exists already. Opening it ends only the leaves in that view.
    pub fn record_creation<'a>(
        &mut self,
        room: RoomId,
        previous: Option<&Room>,
        users: impl Iterator<Item = &'a UserId>,
    ) {
        self.rooms.extend((!self.rooms.contains(&room)).then_some(room));
        for user in users {
            self.entered_servers.insert((room, user.server));
            if previous.is_some_and(|previous| previous.get_membership(user) == Some(Membership::Left)) {
                self.record_entry(room, user);
            }
        }
    }

    fn record_entry(&mut self, room: RoomId, user: &UserId) {
        self.final_exits.remove(&(room, user.clone()));
        self.entered_servers.insert((room, user.server));
    }

    /// `record` is the last message that the change stored. `room` is the author's view before it.
    pub fn record_change(
        &mut self,
        simulator: &Simulator,
        room: &Room,
        author: UserId,
        change: Change,
        record: Option<MessageId>,
    ) {
        if let Change::Remove(user) = &change
            && user.server != author.server
        {
            let shown_ids = list_shown_messages(simulator, author.server).map(|(id, _)| id).collect();
            let (administrator, revoker) = (user.clone(), author.clone());
            self.revocations.push(Revocation {
                room: room.get_id(),
                administrator,
                revoker,
                shown_ids,
                view: room.clone(),
                change_index: self.changes.len(),
            });
        }
        self.changes.extend(record.map(|record| (room.get_id(), author.clone(), change.clone(), record)));
        self.record_membership(room, author, change, record);
        self.record_undone_changes();
    }

    /// Records the invitees that a revocation removes.
    fn record_undone_changes(&mut self) {
        for Revocation { room, administrator, revoker, shown_ids, view, change_index } in &self.revocations {
            let mut authors = BTreeSet::from([administrator]);
            let appointment =
                Change::SetRole { user: administrator.clone(), role: Role::Administrator, is_granted: true };
            for (index, (other_room, author, change, record)) in self.changes.iter().enumerate() {
                let is_known_invitation =
                    index < *change_index && matches!(change, Change::Invite(user) if view.has_user(user));
                if index > *change_index && (other_room, author.server, change) == (room, revoker.server, &appointment)
                {
                    // The remover's server ends the revocation, but not those that it has derived from it.
                    authors.remove(administrator);
                }
                if other_room != room || shown_ids.contains(record) || is_known_invitation || !authors.contains(author)
                {
                    continue;
                }
                match change {
                    Change::Invite(user) => {
                        authors.insert(user);
                        self.exited_servers.insert((*room, user.server));
                        self.exited_users.insert((*room, user.clone()));
                    }
                    Change::SetRole { user, role: Role::Administrator, is_granted: true } => _ = authors.insert(user),
                    _ => {}
                }
            }
        }
    }

    fn record_membership(&mut self, room: &Room, author: UserId, change: Change, record: Option<MessageId>) {
        let id = room.get_id();
        let author = if room.is_private() { author } else { UserId { name: Arc::default(), ..author } };
        let (exited_user, record) = match change {
            Change::Invite(user) => return self.record_entry(id, &user),
            // In a private room a join cannot undo an exit, even one that the author's server has not heard of.
            Change::Join if !room.is_private() => return self.record_entry(id, &author),
            Change::Remove(user) => (user, record),
            Change::Leave => (author, record),
            _ => return,
        };
        self.exited_servers.insert((room.get_id(), exited_user.server));
        self.exited_users.insert((room.get_id(), exited_user.clone()));
        let exit = record.map(|record| SentExit {
            record,
            key_holders: room.list_servers(),
            leave_rank: 0,
            crossing_ids: Vec::new(),
        });
        self.final_exits.extend(exit.map(|exit| ((room.get_id(), exited_user), exit)));
    }

    /// Records the peer's texts that are on their way to `user`, who has just left the direct `room`, and rank above those shown.
    pub fn record_crossing_texts(&mut self, simulator: &Simulator, room: RoomId, user: &UserId) {
        let Some(exit) = self.final_exits.get_mut(&(room, user.clone())) else { return };
        let shown_ids = BTreeSet::from_iter(list_shown_messages(simulator, user.server).map(|(id, _)| id));
        let texts = self.texts.iter().filter(|(id, text)| text.room == room && id.log.origin != user.server);
        let shown_ranks = texts.clone().filter(|(id, _)| shown_ids.contains(id)).map(|(_, text)| text.rank);
        exit.leave_rank = shown_ranks.max().unwrap_or(0);
        exit.crossing_ids =
            texts.filter(|(_, text)| text.has_text && text.rank > exit.leave_rank).map(|(id, _)| *id).collect();
    }

    pub fn record_invitation(&mut self, simulator: &Simulator, room: RoomId, record: MessageId, invitee: UserId) {
        let inviter = record.log.origin;
        let shown_ids =
            list_shown_messages(simulator, inviter).map(|(id, _)| id).filter(|id| self.texts.contains_key(id));
        // The inviter has shown its own texts, also those that are on a lost disk for now.
        let lost_ids = self
            .texts
            .keys()
            .filter(|id| id.log.origin == inviter && !simulator.get_disk(inviter.0.into()).contents.has_message(**id));
        let shown_ids = shown_ids.chain(lost_ids.copied()).collect();
        self.invitations.push(SentInvitation { room, inviter, record, invitee, shown_ids });
    }

    pub fn find_losses(&self, simulator: &Simulator) -> Losses {
        let entries =
            list_servers(simulator).flat_map(|server| simulator.get_disk(server.0.into()).contents.get_timeline());
        let gap_origins =
            entries.filter_map(|entry| if let TimelineEntry::Gap(gap) = entry { Some(gap.log.origin) } else { None });
        let keyless_servers = self.rekeyed_servers.iter().copied().filter(|&server| has_lost_disk(simulator, server));
        Losses {
            gap_origins: gap_origins.collect(),
            keyless_servers: keyless_servers.chain(self.twice_rekeyed_servers.clone()).collect(),
        }
    }

    /// Checks that an invitee that stays has every text that was on its way to its inviter.
    fn check_invitees(
        &self,
        simulator: &Simulator,
        losses: &Losses,
        erasable_ids: &BTreeSet<MessageId>,
    ) -> Result<(), String> {
        for SentInvitation { room, inviter, record, invitee, shown_ids } in &self.invitations {
            let is_member =
                |server| find_room(simulator, server, *room).is_some_and(|room| room.has_server(invitee.server));
            if self.exited_users.contains(&(*room, invitee.clone()))
                || !is_member(invitee.server)
                || is_destroyed(simulator, *record)
                || losses.has_lost_key(invitee.server)
            {
                continue;
            }
            let invitee_ids = BTreeSet::from_iter(list_shown_messages(simulator, invitee.server).map(|(id, _)| id));
            let is_missing = |(id, text): &(&MessageId, &SentText)| {
                // The inviter passes on what it gets while the invitee is a member, whatever becomes of the origin.
                let is_source = |server| {
                    is_member(server)
                        && !losses.has_gap(server)
                        && list_shown_messages(simulator, server).any(|(shown_id, _)| shown_id == **id)
                };
                text.room == *room
                    && text.servers.contains(inviter)
                    && !(shown_ids.contains(id)
                        || invitee_ids.contains(id)
                        || text.is_signed && erasable_ids.contains(id))
                    && [*inviter, id.log.origin].into_iter().any(is_source)
            };
            if let Some((id, _)) = self.texts.iter().find(is_missing) {
                return Err(format!(
                    "{invitee:?} lacks message {id} of room {:x}, which {inviter:?} had not shown at the invitation",
                    room.0
                ));
            }
        }
        Ok(())
    }

    pub fn record_new_key(&mut self, server: ServerId) {
        self.twice_rekeyed_servers.extend(self.rekeyed_servers.replace(server));
        self.final_exits.values_mut().for_each(|exit| _ = exit.key_holders.remove(&server));
    }

    /// `room` is the view of the author's server before it has sent `text`.
    pub fn record_direct_text(&mut self, simulator: &Simulator, room: &Room, author: &UserId, text: &Message) {
        let Some(peer) = room.find_peer(author.server, Some(&author.name)) else { return };
        if room.get_membership(peer) == Some(Membership::Left) {
            self.record_entry(room.get_id(), peer);
        } else if let Some(exit) = self.final_exits.get_mut(&(room.get_id(), peer.clone())) {
            exit.crossing_ids.extend((text.get_rank() > exit.leave_rank).then_some(text.id));
        }
        // The author's own leave is on a lost disk.
        if has_lost_disk(simulator, author.server)
            && let Some(exit) = self.final_exits.get_mut(&(room.get_id(), author.clone()))
        {
            exit.crossing_ids.extend((room.get_membership(author) == Some(Membership::Joined)).then_some(text.id));
        }
    }

    /// Records a message that is due at all servers of `room`.
    pub fn record_message(&mut self, room: &Room, message: &Message, needs_authority: bool) {
        let id = message.id;
        let former_members = room.list_members().into_iter().filter(|member| {
            room.is_private() && matches!(member.membership, Some(Membership::Left | Membership::Removed))
        });
        let former_users = former_members.map(|member| (member.user, member.revision)).collect();
        let mut reachable_members = room.list_members();
        reachable_members.retain(|member| member.membership.is_some_and(Membership::is_reachable));
        let text = SentText {
            reachable_users: reachable_members.into_iter().map(|member| member.user).collect(),
            room: room.get_id(),
            rank: message.get_rank(),
            has_text: message.kind.has_text(),
            is_urgent: message.kind.has_text() && message.priority == Priority::Urgent,
            is_private: room.is_private(),
            is_signed: room.is_signed(),
            needs_authority,
            servers: room.list_servers(),
            former_users,
        };
        self.texts.insert(id, text);
    }

    /// Checks that no user can now read or preview a text whose origin knew of an exit that the user's own server lacks.
    pub fn check_readers(&self, simulator: &mut Simulator) -> Result<(), String> {
        for (id, text) in &self.texts {
            for (user, revision) in &text.former_users {
                let table = simulator.get_node(user.server.0.into()).and_then(|node| node.get_room_table());
                let Some((table, room)) = table.zip(find_room(simulator, user.server, text.room)) else { continue };
                let (node, room) = (usize::from(user.server.0), room.clone());
                let has_preview = |core: &mut Node<Disk>, _| {
                    core.list_held_messages(usize::MAX).iter().any(|message| message.id == *id)
                };
                if table.get_local_membership(&room, &user.name, AccountId::SHARED) == Some(Membership::Joined)
                    && room.list_members().iter().any(|member| member.user == *user && member.revision < *revision)
                    // The origin's record that has the exit may be destroyed.
                    && !self.find_losses(simulator).has_gap(id.log.origin)
                    && (list_shown_messages(simulator, user.server).any(|(shown_id, _)| shown_id == *id)
                        || text.is_urgent
                            && simulator.get_disk(node).contents.has_message(*id)
                            && simulator.call_node(node, has_preview).is_ok_and(|result| result == Some(true)))
                {
                    return Err(format!(
                        "{user:?} can read message {id}, whose origin knew revision {revision}: {room:?}"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Checks what must hold once the faults are over and everything has arrived. A signed room need not show `erasable_ids`.
    pub fn check_convergence(
        &self,
        simulator: &Simulator,
        losses: &Losses,
        erasable_ids: &BTreeSet<MessageId>,
    ) -> Result<(), String> {
        for server in list_servers(simulator) {
            let table = simulator.get_node(server.0.into()).and_then(|node| node.get_room_table());
            if table.is_none_or(|table| table.are_private_rooms_closed()) {
                return Err(format!("the private rooms of {server:?} are closed"));
            }
            for room in self.rooms.iter().filter_map(|&room| find_room(simulator, server, room)) {
                self.check_room(simulator, server, room, losses)?;
            }
            let shown_ids: BTreeSet<_> = list_shown_messages(simulator, server).map(|(id, _)| id).collect();
            let is_due = |(id, text): &(&MessageId, &SentText)| {
                let is_large =
                    self.entered_servers.iter().filter(|entry| entry.0 == text.room).count() >= MAX_ADDRESSED_SERVERS;
                let has_stayed =
                    |user: &UserId| user.server == server && !self.exited_users.contains(&(text.room, user.clone()));
                let may_have_left =
                    self.exited_servers.contains(&(text.room, server)) && !text.reachable_users.iter().any(has_stayed);
                // A server that is back in a private room requests what its exit has overtaken from the present members.
                let has_returned = || {
                    let room = find_room(simulator, server, text.room)
                        .filter(|room| text.is_private && room.has_server(server));
                    room.is_some_and(|room| {
                        let is_holder =
                            |holder| list_shown_messages(simulator, holder).any(|(shown_id, _)| shown_id == **id);
                        room.list_servers().into_iter().any(is_holder)
                    })
                };
                // The record of the subscription may be destroyed.
                let may_be_unsubscribed = is_large && (may_have_left && !has_returned() || losses.has_gap(server));
                let may_lack_key = text.is_private && may_key_be_destroyed(simulator, losses, **id);
                let may_be_erased = text.is_signed && erasable_ids.contains(id);
                text.servers.contains(&server)
                    && !may_be_unsubscribed
                    && !may_lack_key
                    && !may_be_erased
                    && !is_destroyed(simulator, **id)
            };
            if let Some((id, text)) = self.texts.iter().filter(|(id, _)| !shown_ids.contains(id)).find(is_due) {
                // Only the present members of a room are given a key that a lost disk has taken away.
                let is_member =
                    find_room(simulator, id.log.origin, text.room).is_some_and(|room| room.has_server(server));
                // If all of its servers lose their disks and keys, the room itself is destroyed.
                let mut copies = list_servers(simulator).filter_map(|holder| find_room(simulator, holder, text.room));
                let is_room_destroyed =
                    losses.has_lost_key(id.log.origin) && copies.all(|room| room.get_description().is_none());
                let may_lose_keys = losses.has_gap(id.log.origin)
                    || [server, id.log.origin].into_iter().any(|other| losses.has_lost_key(other));
                if is_member && !is_room_destroyed || !may_lose_keys {
                    let rooms = [server, id.log.origin].map(|holder| find_room(simulator, holder, text.room));
                    return Err(format!(
                        "{server:?} lacks message {id} of room {:x}; it and the origin have {rooms:?}",
                        text.room.0
                    ));
                }
            }
        }
        self.check_invitees(simulator, losses, erasable_ids)
    }

    fn check_room(&self, simulator: &Simulator, server: ServerId, room: &Room, losses: &Losses) -> Result<(), String> {
        let (id, is_open) = (room.get_id(), room.get_access() == Some(Access::Open));
        if !is_open && !room.has_server(server) {
            return Ok(());
        }
        for ((_, user), SentExit { record, key_holders, crossing_ids, .. }) in
            self.final_exits.iter().filter(|((other, _), _)| *other == id)
        {
            let is_present = match user.name.is_empty() {
                true => room.has_server(user.server),
                false if is_open => !room.is_removed(user),
                false => room.get_membership(user).is_some_and(Membership::is_reachable),
            };
            // A record that no server has applied, and none can decrypt, is destroyed too. A room of one server then suspends its users.
            let is_applied =
                |other: &Arc<Room>| matches!(other.get_membership(user), Some(Membership::Left | Membership::Removed));
            let is_key_lost =
                key_holders.is_empty() && room.count_servers() > 1 && losses.has_lost_key(record.log.origin);
            let is_unreadable = !is_open
                && (is_key_lost || losses.has_gap(record.log.origin))
                && !list_servers(simulator).filter_map(|holder| find_room(simulator, holder, id)).any(is_applied);
            if is_present
                && !is_unreadable
                && crossing_ids.iter().all(|&text| is_destroyed(simulator, text))
                && !is_destroyed(simulator, *record)
            {
                return Err(format!("at {server:?}, {user:?} is back in room {:x} after the exit in {record}", id.0));
            }
        }
        let peers = if is_open { list_servers(simulator).collect() } else { room.list_servers() };
        let differs = |&peer: &ServerId| find_room(simulator, peer, id).is_none_or(|other| !other.has_same_state(room));
        match peers.into_iter().find(differs) {
            Some(peer) => {
                Err(format!("{server:?} has {room:?}, but {peer:?} has {:?}", find_room(simulator, peer, id)))
            }
            None => Ok(()),
        }
    }

    /// Checks the order of each timeline, and that a private text is encrypted on every disk and shown only in its room.
    pub fn check_history(&self, simulator: &Simulator, withdrawn_ids: &BTreeSet<MessageId>) -> Result<(), String> {
        let has_disk_loss = simulator.get_scenario().faults.iter().any(|fault| fault.is_disk_loss());
        let may_be_late = has_disk_loss || !self.rekeyed_servers.is_empty();
        for server in list_servers(simulator) {
            let mut last_sequences = BTreeMap::new();
            for (id, delivery) in list_shown_messages(simulator, server) {
                if delivery == Delivery::InOrder && last_sequences.insert(id.log, id.sequence) >= Some(id.sequence) {
                    return Err(format!("{server:?} shows message {id} out of order"));
                }
                let Some(text) = self.texts.get(&id).filter(|text| text.is_private) else { continue };
                if !self.entered_servers.contains(&(text.room, server)) {
                    return Err(format!(
                        "{server:?} shows message {id} of room {:x}, which it was never in",
                        text.room.0
                    ));
                }
                let has_exit = self.exited_servers.contains(&(text.room, server));
                // A signed room shows a tombstone only once its withdrawal has arrived.
                let may_be_late =
                    may_be_late || text.is_signed && (withdrawn_ids.contains(&id) || text.needs_authority);
                if text.servers.contains(&server) && delivery != Delivery::InOrder && !may_be_late && !has_exit {
                    return Err(format!("{server:?} shows message {id} as {delivery:?}, although no disk was lost"));
                }
            }
            let mut disk = simulator.get_disk(server.0.into()).contents.clone();
            for id in self.texts.iter().filter(|(_, text)| text.is_private).map(|(id, _)| id) {
                let messages =
                    disk.read_messages(id.log, id.sequence..id.sequence + 1, 1).map_err(|error| error.to_string())?;
                let has_plaintext = |bytes: &[u8]| bytes.windows(8).any(|window| window == [PRIVATE_TEXT_BYTE; 8]);
                if messages.iter().any(|message| !message.user.is_empty() || has_plaintext(&message.payload.bytes)) {
                    return Err(format!("{server:?} would relay message {id} unencrypted"));
                }
            }
        }
        Ok(())
    }
}

/// A key at the destroyed end of a log leaves no gap, but then its origin has lost a disk and nobody can read `id`.
fn may_key_be_destroyed(simulator: &Simulator, losses: &Losses, id: MessageId) -> bool {
    let (origin, is_reader) =
        (id.log.origin, |server| list_shown_messages(simulator, server).any(|(shown_id, _)| shown_id == id));
    !is_reader(origin)
        && (losses.has_gap(origin)
            || losses.has_lost_key(origin)
            || has_lost_disk(simulator, origin) && !list_servers(simulator).any(is_reader))
}
