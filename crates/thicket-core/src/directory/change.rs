//! Turns a user's request into records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::record::{Declaration, Record};
use super::{
    Access, Description, Directory, MAX_NAME_BYTES, Member, Membership, Room, UserId, get_creator, is_valid_name,
};
use crate::{Draft, Instant, Message, MessageKind, Node, Priority, RoomId, SendError, Storage};

#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// Creates the room, whose ID comes from [`RoomId::from_creator`], and invites `invitees` to it.
    Create {
        description: Description,
        invitees: Vec<UserId>,
    },
    Invite(UserId),
    Join,
    /// For an open room this makes the server leave, so request it only for the last local user.
    Leave,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("name {0:?} must have 1 to {MAX_NAME_BYTES} bytes, without control characters or surrounding spaces")]
    InvalidName(String),
    #[error("room ID {:x} is in use or belongs to another server", .0.0)]
    UnavailableId(RoomId),
    #[error("the room is unknown")]
    UnknownRoom,
    #[error("user {0:?} is not in the room")]
    NotMember(Arc<str>),
    #[error("the room is invite-only, and user {0:?} has no invitation")]
    NotInvited(Arc<str>),
    #[error("an open room has no invitations, since every user can join it")]
    OpenRoom,
    #[error("a direct room has exactly two users")]
    DirectRoom,
}

/// The records that make one change.
#[derive(Clone, Debug)]
pub struct Plan {
    room: RoomId,
    pub(super) drafts: Vec<Draft>,
}

impl Plan {
    /// Sends the records, or none if the node is busy. Returns those sent, to be applied once they are committed,
    /// and any error. Call [`Subscription::update_node`](super::Subscription::update_node) afterwards in either case.
    pub fn send_records<S: Storage + 'static>(
        self,
        node: &mut Node<S>,
        now: Instant,
    ) -> (Vec<Message>, Result<(), SendError>) {
        let mut messages = Vec::new();
        let result = self.drafts.into_iter().try_for_each(|draft| {
            node.join_room(now, self.room);
            let id = node.send_draft(now, draft.clone(), !messages.is_empty())?;
            messages.push(draft.into_message(id, 0, 0));
            Ok(())
        });
        (messages, result)
    }
}

impl Directory {
    /// Returns the records by which this server's user `user` makes `change` to `room`. There may be none.
    pub fn plan_change(&self, room: RoomId, user: &Arc<str>, change: Change) -> Result<Plan, ChangeError> {
        let author = UserId { server: self.server, name: user.clone() };
        let records = match change {
            Change::Create { description, invitees } => self.plan_creation(room, &author, description, invitees)?,
            Change::Invite(invitee) => self.plan_invitation(room, &author, invitee)?,
            Change::Join => self.plan_declaration(room, &author, true)?,
            Change::Leave => self.plan_declaration(room, &author, false)?,
        };
        Ok(self.build_plan(room, user, Priority::Normal, records))
    }

    /// Returns the record that must precede a text of `priority` from `user`, if the user is in the direct room `room`
    /// only by invitation. Otherwise the plan is empty.
    pub fn plan_implicit_join(&self, room: RoomId, user: &Arc<str>, priority: Priority) -> Plan {
        let author = UserId { server: self.server, name: user.clone() };
        let is_joined = self.get_local_membership(room, user) == Membership::Joined;
        let member = self.get_room(room).and_then(|room| room.users.get(&author));
        let undeclared = member.filter(|member| is_joined && !member.declaration.is_joined);
        // The version stays the same, so that a concurrent `Change::Leave` wins.
        let record = undeclared.map(|member| {
            Record::DeclareUser(Declaration { is_joined: true, is_correction: false, ..member.declaration })
        });
        self.build_plan(room, user, priority, record)
    }

    fn build_plan(
        &self,
        room: RoomId,
        user: &Arc<str>,
        priority: Priority,
        records: impl IntoIterator<Item = Record>,
    ) -> Plan {
        let build_draft = |mut record: Record| {
            let author = (!record.is_global()).then_some(user);
            if let Record::DeclareServer { declaration, .. } | Record::DeclareUser(declaration) = &mut record {
                let history = self.find_history(room, author);
                declaration.earlier_logs =
                    history.map(|history| history.list_earlier_logs(&self.lineage)).unwrap_or_default();
            }
            Draft {
                room: if record.is_global() { RoomId::FEDERATION } else { room },
                kind: MessageKind::Directory,
                priority,
                user: author.cloned().unwrap_or_default(),
                payload: record.encode().into(),
            }
        };
        Plan { room, drafts: records.into_iter().map(build_draft).collect() }
    }

    fn find_described_room(&self, id: RoomId) -> Result<(&Room, Access), ChangeError> {
        let room = self.get_room(id).ok_or(ChangeError::UnknownRoom)?;
        Ok((room, room.get_description().ok_or(ChangeError::UnknownRoom)?.access))
    }

    fn plan_creation(
        &self,
        id: RoomId,
        author: &UserId,
        description: Description,
        invitees: Vec<UserId>,
    ) -> Result<Vec<Record>, ChangeError> {
        if !id.is_created() || get_creator(id) != self.server || self.rooms.contains_key(&id) {
            return Err(ChangeError::UnavailableId(id));
        }
        if description.access != Access::Direct && !is_valid_name(&description.name) {
            return Err(ChangeError::InvalidName(description.name));
        }
        let invitees: BTreeSet<_> = invitees.into_iter().filter(|invitee| invitee != author).collect();
        let mut records = vec![match description.access {
            Access::Open if !invitees.is_empty() => return Err(ChangeError::OpenRoom),
            Access::Direct if invitees.len() != 1 => return Err(ChangeError::DirectRoom),
            Access::Open => {
                Record::Announce { nonce: id.0 as u32, name: description.name, is_urgent: description.is_urgent }
            }
            Access::InviteOnly | Access::Direct => Record::Describe(description),
        }];
        for invitee in invitees {
            records.extend(self.build_invitation(id, invitee)?);
        }
        // The invited servers then receive the description before any text, and not later as history.
        records.sort_by_key(|record| !record.is_global());
        Ok(records)
    }

    fn plan_invitation(&self, id: RoomId, author: &UserId, invitee: UserId) -> Result<Vec<Record>, ChangeError> {
        let (room, access) = self.find_described_room(id)?;
        match (access, room.get_membership(&invitee)) {
            (Access::Open, _) => Err(ChangeError::OpenRoom),
            _ if self.get_local_membership(id, &author.name) != Membership::Joined => {
                Err(ChangeError::NotMember(author.name.clone()))
            }
            (Access::Direct, None) => Err(ChangeError::DirectRoom),
            (_, Some(Membership::Joined | Membership::Invited)) => Ok(Vec::new()),
            _ => self.build_invitation(id, invitee),
        }
    }

    /// Invites the invitee's server even if it appears to be in the room, because it may be leaving concurrently.
    fn build_invitation(&self, room: RoomId, invitee: UserId) -> Result<Vec<Record>, ChangeError> {
        if !is_valid_name(&invitee.name) {
            return Err(ChangeError::InvalidName(invitee.name.to_string()));
        }
        let server = invitee.server;
        let server_record = (server != self.server).then_some(Record::InviteServer { room, server });
        Ok(server_record.into_iter().chain([Record::InviteUser(invitee)]).collect())
    }

    fn plan_declaration(&self, id: RoomId, author: &UserId, is_joined: bool) -> Result<Vec<Record>, ChangeError> {
        let (room, access) = self.find_described_room(id)?;
        // A declaration in an earlier log is repeated, because one that this disk lacks may have followed it.
        let is_current =
            |user| self.find_history(id, user).is_some_and(|history| history.has_current_request(&self.lineage));
        if access == Access::Open {
            let is_needed = self.is_subscribed(id) != is_joined || !is_joined && !is_current(None);
            let declaration = build_declaration(room.servers.get(&self.server), is_joined, 0);
            let record = Record::DeclareServer { room: id, is_open: true, declaration };
            return Ok(Vec::from_iter(is_needed.then_some(record)));
        }
        match (self.get_local_membership(id, &author.name), is_joined) {
            (Membership::Joined, true) if is_current(Some(&author.name)) => return Ok(Vec::new()),
            (Membership::Left, false) => return Ok(Vec::new()),
            (Membership::Left, true) => return Err(ChangeError::NotInvited(author.name.clone())),
            _ => {}
        }
        let mut records = vec![Record::DeclareUser(build_declaration(room.users.get(author), is_joined, usize::MAX))];
        if !is_joined && let Some(declaration) = self.build_server_leave(room, Some(author)) {
            records.push(Record::DeclareServer { room: id, is_open: false, declaration });
        }
        Ok(records)
    }

    /// Returns `None` if this server has a user other than `leaving_user` in the private room `room`.
    fn build_server_leave(&self, room: &Room, leaving_user: Option<&UserId>) -> Option<Declaration> {
        let local_users = room.users.iter().filter(|(user, _)| user.server == self.server);
        let have_all_left = local_users
            .clone()
            .all(|(user, member)| Some(user) == leaving_user || member.get_membership() == Membership::Left);
        // An `InviteServer` whose `InviteUser` has not arrived stays unanswered, and so keeps the server subscribed.
        let invitations = local_users.flat_map(|(_, member)| &member.invitations);
        let answered_count = invitations.filter(|id| id.log.origin != self.server).count();
        have_all_left.then(|| build_declaration(room.servers.get(&self.server), false, answered_count))
    }

    /// Returns the records that make the other servers follow the latest joins and leaves of this server and its users
    /// in room `id`. There are none unless older ones have been recovered.
    pub fn plan_corrections(&self, id: RoomId) -> Option<Plan> {
        let room = self.get_room(id)?;
        let mut corrections: BTreeMap<_, _> = (self.own_declarations.get(&id)?.iter())
            .filter_map(|(user, history)| Some((user.clone(), history.build_correction(&self.lineage)?)))
            .collect();
        // A recovered join may have answered an invitation that the server's own leave did not.
        if !room.is_open
            && !corrections.is_empty()
            && let Some(declaration) = self.build_server_leave(room, None)
            && declaration.answered_count > room.servers.get(&self.server)?.declaration.answered_count
        {
            corrections.insert(None, declaration);
        }
        let build_drafts = |(user, declaration): (Option<Arc<str>>, _)| {
            let record = match user {
                Some(_) => Record::DeclareUser(declaration),
                None => Record::DeclareServer { room: id, is_open: room.is_open, declaration },
            };
            self.build_plan(id, &user.unwrap_or_default(), Priority::Normal, [record]).drafts
        };
        (!corrections.is_empty())
            .then(|| Plan { room: id, drafts: corrections.into_iter().flat_map(build_drafts).collect() })
    }
}

/// Returns the successor of the declaration of `member`, which answers up to `max_answered_count` known invitations.
fn build_declaration(member: Option<&Member>, is_joined: bool, max_answered_count: usize) -> Declaration {
    let previous = member.map(|member| member.declaration).unwrap_or_default();
    let invitation_count = member.map_or(0, |member| member.invitations.len().min(max_answered_count) as u32);
    Declaration {
        version: previous.version.saturating_add(1),
        is_joined,
        // After a disk loss, an answer may return before its invitation.
        answered_count: invitation_count.max(previous.answered_count),
        ..Declaration::default()
    }
}
