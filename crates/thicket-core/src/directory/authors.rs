//! Local users whose text was shown in a room that has no record of them, because a lost disk had their join.
//!
//! Such an *undeclared author* counts as joined until the invitation returns. A server shows its own messages before
//! those of others, so the user's event stream would otherwise skip them. Plans and subscriptions ignore these users.

use std::sync::Arc;

use super::{Directory, Membership, UserId};
use crate::message::{Message, MessageKind, RoomId};

impl Directory {
    /// Returns whether `message` is a text of this server that adds an undeclared author.
    pub fn apply_own_text(&mut self, message: &Message) -> bool {
        let is_own_text = message.kind == MessageKind::Text && message.id.log.origin == self.server;
        is_own_text && message.room.is_created() && self.record_author(message.room, message.user.clone())
    }

    /// Records that the local user `name` has written in `room`. Returns whether that adds an undeclared author.
    pub fn record_author(&mut self, room: RoomId, name: Arc<str>) -> bool {
        self.is_undeclared(room, &name) && self.undeclared_authors.insert((room, name))
    }

    fn is_undeclared(&self, room: RoomId, name: &Arc<str>) -> bool {
        let user = UserId { server: self.server, name: name.clone() };
        self.get_room(room).is_none_or(|room| !room.is_open && !room.users.contains_key(&user))
    }

    /// Returns whether `room` may be private, and has no record of any local user.
    pub fn lacks_local_users(&self, room: RoomId) -> bool {
        let room = self.get_room(room);
        room.is_none_or(|room| !room.is_open && room.list_users().all(|(user, _)| user.server != self.server))
    }

    /// Lists the private rooms that the local user `name` has joined, is invited to, or is an undeclared author in.
    pub fn list_private_rooms(&self, name: &Arc<str>) -> impl Iterator<Item = (RoomId, Membership)> {
        let declared = self.rooms.keys().map(|&room| (room, self.get_local_membership(room, name)));
        let authored = self
            .undeclared_authors
            .iter()
            .filter(move |(room, author)| author == name && self.is_undeclared(*room, name));
        declared
            .filter(|(_, membership)| *membership != Membership::Left)
            .chain(authored.map(|&(room, _)| (room, Membership::Joined)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LogId, MessageId, Priority, ServerId};

    #[test]
    fn undeclared_author_loses_access_with_recovered_leave() {
        let (server, room, name) = (ServerId(1), RoomId::from_creator(ServerId(0), 7), Arc::<str>::from("amina"));
        let text = Message {
            id: MessageId { log: LogId { origin: server, incarnation: 0 }, sequence: 1 },
            room,
            kind: MessageKind::Text,
            priority: Priority::Normal,
            user: name.clone(),
            sent_minute: 0,
            text_model: 0,
            addressing: Default::default(),
            payload: Vec::new().into(),
        };
        // A `DeclareUser` of version 1 that is not a join.
        let leave = Message { kind: MessageKind::Directory, payload: vec![0x28, 1].into(), ..text.clone() };
        let mut directory = Directory::new(server);
        for (message, expected_count) in [(&text, 1), (&leave, 0), (&text, 0)] {
            directory.apply_message(message);
            directory.apply_own_text(message);
            assert_eq!(directory.list_private_rooms(&name).count(), expected_count);
            assert_eq!(directory.list_private_rooms(&"kofi".into()).count(), 0);
        }
    }
}
