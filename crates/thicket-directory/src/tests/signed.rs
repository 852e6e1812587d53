//! Signed rooms, against servers that run modified software.

use super::*;
use crate::marks::MarkKind;
use thicket_base::wire::relation::AcknowledgementBody;

impl Cluster {
    /// Returns a signed room of `amina@0` that `members` have joined.
    pub(super) fn create_signed_room(&mut self, access: Access, members: &[&str]) -> RoomId {
        let description = Description { name: "orders".to_owned(), access, is_urgent: false };
        let invitees = members.iter().copied().map(get_user).filter(|_| access != Access::Open).collect();
        let room = self.commit_plan("amina@0", |directory, store, name| {
            directory.plan_creation(
                store,
                name,
                description,
                invitees,
                RoomOptions { is_signed: true, ..RoomOptions::default() },
            )
        });
        self.synchronize_all();
        members.iter().for_each(|member| self.change_room(member, room.clone().unwrap(), Change::Join).unwrap());
        self.synchronize_all();
        room.unwrap()
    }

    /// Makes server `index` send the result of `edit`, without the checks of a plan.
    pub(super) fn force_change(&mut self, index: usize, id: RoomId, edit: impl FnOnce(&mut state::RoomState)) {
        self.call_directory(index, |directory, now, store| {
            let mut room = directory.copy_room(id);
            let mut state = room.state.clone();
            edit(&mut state);
            room.apply_own_state(state);
            directory.send_deferred_records(&mut room, Priority::Normal);
            directory.save_room(now, store, room);
        });
    }

    /// Runs `action` at server `index`, which writes the ID of server `victim` into what it sends.
    fn impersonate_server(&mut self, index: usize, victim: usize, action: impl FnOnce(&mut Self)) {
        let mut impostor =
            self.start_server(victim, self.servers[index].private_key, self.servers[index].store.storage.clone());
        std::mem::swap(&mut self.servers[victim], &mut impostor);
        action(self);
        self.servers[victim] = impostor;
    }
}

#[test]
fn member_cannot_forge_text_or_change_of_another_server() {
    for access in [Access::Open, Access::InviteOnly] {
        let mut cluster = Cluster::new();
        let room = cluster.create_signed_room(access, &["jean@1", "jean@2"]);
        cluster.impersonate_server(2, 0, |cluster| {
            cluster.send_text("amina@0", room, "forged").unwrap();
            cluster.change_room("amina@0", room, Change::Remove(get_user("jean@1"))).unwrap();
        });
        cluster.send_text("amina@0", room, "genuine").unwrap();
        cluster.synchronize_all();
        for index in 0..2 {
            assert_eq!(cluster.list_texts(index), ["genuine"]);
            assert!(!cluster.get_room(index, room).is_removed(&get_user("jean@1")));
        }
    }
}

#[test]
fn signature_covers_every_field() {
    let mut cluster = Cluster::new();
    let [room, other_room] = [(); 2].map(|()| cluster.create_signed_room(Access::Open, &["jean@1"]));
    let message = cluster.send_text("amina@0", room, "stay").unwrap();
    assert!(cluster.can_decrypt(1, &message));
    let alterations: [&dyn Fn(&mut Message); 10] = [
        &|message| message.id.sequence += 1,
        &|message| message.id.log.incarnation += 1,
        &|message| message.room = other_room,
        &|message| message.priority = Priority::Urgent,
        &|message| message.user = "jean".into(),
        &|message| message.sent_minute += 1,
        &|message| message.room_clock += 1,
        &|message| message.text_model += 1,
        &|message| message.payload.bytes[0] ^= 1,
        &|message| message.addressing.signature = None,
    ];
    for (index, alter_message) in alterations.iter().enumerate() {
        let mut forgery = Message::clone(&message);
        alter_message(&mut forgery);
        assert!(!cluster.can_decrypt(1, &Arc::new(forgery)), "alteration {index}");
    }
}

#[test]
fn server_without_administrator_cannot_change_open_room() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::Open, &["jean@1", "jean@2"]);
    cluster.change_room("amina@0", room, Change::SetRestricted(true)).unwrap();
    cluster.synchronize_all();
    let expected = cluster.get_room(1, room).clone();
    cluster.force_change(2, room, |state| {
        state.marks.cancel(&[MarkKind::RESTRICTED]);
        state.edit_member(&get_user("jean@2")).marks.add(MarkKind::ADMINISTRATOR, 0);
        state.edit_member(&UserId::from_server(ServerId(1))).marks.add(MarkKind::LEFT, 1);
    });
    cluster.synchronize_all();
    assert!(cluster.get_room(1, room).has_same_state(&expected));
}

#[test]
fn change_that_overtakes_its_authors_promotion_takes_effect_with_it() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::Open, &["jean@1", "jean@2"]);
    let promotion = Change::SetRole { user: get_user("jean@1"), role: Role::Administrator, is_granted: true };
    cluster.change_room("amina@0", room, promotion).unwrap();
    cluster.synchronize_servers(&[0, 1]);
    cluster.delete_certificates(1, room);
    cluster.change_room("jean@1", room, Change::SetRestricted(true)).unwrap();
    cluster.synchronize_servers(&[1, 2]);
    assert!(!cluster.get_room(2, room).is_restricted());
    cluster.synchronize_all();
    assert!(cluster.get_room(2, room).is_restricted());
}

#[test]
fn members_of_room_without_administrator_remove_each_other() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::InviteOnly, &["amina@1", "jean@1", "jean@2"]);
    cluster.change_room("amina@0", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    cluster.change_room("jean@1", room, Change::Remove(get_user("jean@2"))).unwrap();
    cluster.change_room("jean@2", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.send_text("jean@2", room, "later").unwrap();
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Removed));
    assert_eq!(cluster.list_texts(1), ["later"]);
}

#[test]
fn text_waits_for_earlier_removal_that_lacks_authority() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::InviteOnly, &["amina@1", "jean@1"]);
    cluster.change_room("amina@0", room, Change::Invite(get_user("jean@2"))).unwrap();
    let promotion = Change::SetRole { user: get_user("jean@2"), role: Role::Administrator, is_granted: true };
    cluster.change_room("amina@0", room, promotion).unwrap();
    cluster.synchronize_servers(&[0, 2]);
    cluster.delete_certificates(2, room);
    cluster.change_room("jean@2", room, Change::Join).unwrap();
    cluster.change_room("jean@2", room, Change::Remove(get_user("jean@1"))).unwrap();
    cluster.send_text("jean@2", room, "later").unwrap();
    cluster.synchronize_servers(&[1, 2]);
    assert_eq!((cluster.get_membership(1, room, "jean@1"), cluster.list_texts(1)), (Some(Membership::Joined), vec![]));
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Removed));
    assert_eq!(cluster.list_texts(1), ["later"]);
}

#[test]
fn removed_server_can_neither_return_nor_supply_the_next_key() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::InviteOnly, &["jean@1", "jean@2"]);
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@2"))).unwrap();
    cluster.synchronize_all();
    cluster.call_directory(2, |directory, now, store| {
        let mut forged_room = directory.copy_room(room);
        let epoch = keys::derive_epoch(&forged_room.state, &directory.roster);
        forged_room.keys.push(keys::RoomKey { secret: [7; 16], epoch, holders: Vec::new() });
        forged_room.local.outdated_servers = [ServerId(0), ServerId(1)].into();
        directory.save_room(now, store, forged_room);
    });
    cluster.synchronize_all();
    cluster.force_change(2, room, |state| {
        state.edit_member(&get_user("jean@2")).marks.cancel(&MarkKind::EXITS);
        state.edit_member(&get_user("amina@2")).accept_membership();
    });
    cluster.synchronize_all();
    let message = cluster.send_text("jean@1", room, "later").unwrap();
    cluster.synchronize_all();
    assert!(!cluster.get_room(1, room).has_server(ServerId(2)));
    assert!(cluster.can_decrypt(0, &message) && !cluster.can_decrypt(2, &message));
}

#[test]
fn replaced_key_verifies_only_history_and_new_key_waits_for_the_roster() {
    for access in [Access::Open, Access::InviteOnly] {
        let mut cluster = Cluster::new();
        let room = cluster.create_signed_room(access, &["jean@1"]);
        cluster.send_text("amina@0", room, "old key").unwrap();
        cluster.synchronize_all();
        let old_roster = cluster.roster.clone();
        cluster.edit_roster(|roster| {
            roster.replaced_keys.push((ServerId(0), roster.servers[0].public_key));
            roster.servers[0] = RosterServer { public_key: derive_public_key(&[99; 32]), version: 1, is_retired: false }
        });
        cluster.servers[0] = cluster.start_server(0, [99; 32], cluster.servers[0].store.storage.clone());
        cluster.call_directory(1, |directory, now, store| directory.set_roster(now, store, old_roster));
        cluster.send_text("amina@0", room, "new key").unwrap();
        cluster.synchronize_all();
        assert_eq!(cluster.list_texts(1), ["old key"]);
        cluster.edit_roster(|_| {});
        assert_eq!(cluster.list_texts(1), ["old key", "new key"]);

        cluster.wipe_server(1);
        cluster.synchronize_all();
        let is_old = |(message, _): &&(Arc<Message>, _)| message.payload.bytes == b"old key";
        assert_eq!(cluster.servers[1].shown.iter().find(is_old).unwrap().1, Delivery::History);
        assert_eq!(cluster.list_texts(1).len(), 2);
    }
}

#[test]
fn private_room_takes_no_unencrypted_text_before_its_invitation() {
    let mut cluster = Cluster::new();
    let room = cluster.create_joined_room(&["jean@1"]);
    let message = Message::clone(&cluster.send_text("amina@0", room, "secret").unwrap());
    let forgery = Message { room, user: "amina".into(), addressing: Default::default(), ..message };
    assert!(!cluster.can_decrypt(2, &Arc::new(forgery)));
}

impl Cluster {
    /// Makes the server of `author` send a message of `kind` about `target`, without checking that it may.
    pub(super) fn force_relation(
        &mut self,
        author: &str,
        room: RoomId,
        kind: MessageKind,
        target: MessageId,
    ) -> Arc<Message> {
        let UserId { server, name: user } = get_user(author);
        let outgoing = self.call_directory(server.0.into(), |directory, now, store| {
            let draft = Draft { room, kind, priority: Priority::Normal, user, payload: Payload::default() };
            if kind != MessageKind::ACKNOWLEDGEMENT {
                return directory.prepare_draft(now, store, draft);
            }
            let payload = AcknowledgementBody::Single.encode(Some(room).filter(|&room| !directory.is_private(room)), 0);
            directory.prepare_addressed_draft(now, store, Draft { payload, ..draft }, target, target.log.origin)
        });
        self.append_message(server.0.into(), Outgoing { target: Some(target), ..outgoing })
    }
}

#[test]
fn only_origin_and_administering_server_withdraw() {
    for access in [Access::Open, Access::InviteOnly] {
        let mut cluster = Cluster::new();
        let room = cluster.create_signed_room(access, &["jean@1", "jean@2"]);
        let id = cluster.send_text("jean@1", room, "report").unwrap().id;
        let withdrawals = ["amina@0", "jean@1", "jean@2"]
            .map(|author| cluster.force_relation(author, room, MessageKind::WITHDRAWAL, id));
        cluster.synchronize_all();
        assert_eq!(withdrawals.each_ref().map(|withdrawal| cluster.can_decrypt(1, withdrawal)), [true, true, false]);
    }
}

#[test]
fn acknowledgement_has_no_signature_and_cannot_be_forged() {
    for access in [Access::Open, Access::InviteOnly] {
        let mut cluster = Cluster::new();
        let room = cluster.create_signed_room(access, &["jean@1", "jean@2"]);
        let order = cluster.send_text("amina@0", room, "evacuate").unwrap().id;
        cluster.synchronize_all();
        let genuine = cluster.force_relation("jean@1", room, MessageKind::ACKNOWLEDGEMENT, order);
        cluster.impersonate_server(2, 1, |cluster| drop(cluster.force_relation("jean@1", room, genuine.kind, order)));
        let forged = cluster.messages.last().unwrap().clone();
        cluster.synchronize_all();
        assert_eq!((&genuine.addressing.signature, forged.kind), (&None, genuine.kind));
        assert!(
            cluster.can_decrypt(0, &genuine) && cluster.can_decrypt(1, &genuine) && !cluster.can_decrypt(0, &forged)
        );
    }
}

#[test]
fn text_does_not_wait_for_author_name_in_unauthorized_withdrawal() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::InviteOnly, &["jean@1"]);
    let target = cluster.send_text("amina@0", room, "report").unwrap().id;
    cluster.change_room("amina@0", room, Change::Invite(get_user("jean@2"))).unwrap();
    cluster.synchronize_servers(&[0, 1]);
    cluster.force_relation("jean@1", room, MessageKind::WITHDRAWAL, target);
    cluster.send_text("jean@1", room, "reply").unwrap();

    // The log of server 1 overtakes the invitation.
    cluster.pass_log(2, ServerId(1), cluster.messages.len());
    assert_eq!(cluster.list_texts(2), ["reply"]);
    assert_eq!(cluster.servers[2].shown[0].1, Delivery::InOrder);
}

/// A receiver cannot tell such a text from one that an unmodified server accepted before it heard of the restriction.
#[test]
#[should_panic(expected = "the text of a user without a role is shown")]
fn known_issue_modified_server_posts_in_restricted_room() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::Open, &["jean@1"]);
    cluster.change_room("amina@0", room, Change::SetRestricted(true)).unwrap();
    cluster.synchronize_all();
    cluster.call_directory(1, |directory, now, store| {
        let mut forged_room = directory.copy_room(room);
        forged_room.state.marks.cancel(&[MarkKind::RESTRICTED]);
        directory.save_room(now, store, forged_room);
    });
    cluster.send_text("jean@1", room, "not an order").unwrap();
    cluster.synchronize_all();
    assert!(cluster.list_texts(0).is_empty(), "the text of a user without a role is shown");
}

/// A receiver cannot tell such a change from one that an unmodified server made before it heard of the demotion.
#[test]
#[should_panic(expected = "the change of a former administrator takes effect")]
fn known_issue_modified_server_keeps_authority_after_demotion() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::Open, &["jean@1"]);
    for is_granted in [true, false] {
        let change = Change::SetRole { user: get_user("jean@1"), role: Role::Administrator, is_granted };
        cluster.change_room("amina@0", room, change).unwrap();
    }
    cluster.synchronize_all();
    cluster.force_change(1, room, |state| state.marks.add(MarkKind::RESTRICTED, 1));
    cluster.synchronize_all();
    assert!(!cluster.get_room(0, room).is_restricted(), "the change of a former administrator takes effect");
}

/// No receiver can therefore refuse what a modified server sends in the two tests above.
#[test]
fn cut_off_server_sends_the_same_messages_as_a_modified_one() {
    let [unmodified, modified] = [false, true].map(|is_modified| {
        let mut cluster = Cluster::new();
        let room = cluster.create_signed_room(Access::Open, &["jean@1"]);
        cluster.appoint_administrator("amina@0", room, "jean@1");
        cluster.synchronize_all();
        let earlier_room = cluster.get_room(1, room).clone();
        let demotion = Change::SetRole { user: get_user("jean@1"), role: Role::Administrator, is_granted: false };
        cluster.change_room("amina@0", room, demotion).unwrap();
        cluster.change_room("amina@0", room, Change::SetRestricted(true)).unwrap();
        if is_modified {
            cluster.pass_whole_log(1, 0);
            cluster.call_directory(1, |directory, now, store| directory.save_room(now, store, earlier_room));
        }
        cluster.send_text("amina@1", room, "report").unwrap();
        cluster.change_room("jean@1", room, Change::Remove(get_user("jean@2"))).unwrap();
        cluster.pass_whole_log(0, 1);
        assert_eq!(cluster.list_texts(0), ["report"], "a confirmed text is lost");
        assert!(cluster.get_room(0, room).is_removed(&get_user("jean@2")), "a confirmed removal is void");
        cluster.messages
    });
    assert_eq!(unmodified, modified);
}
