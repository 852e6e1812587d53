//! Authority in a signed room whose record is late or destroyed.

use super::*;
use crate::marks::MarkKind;

impl Cluster {
    /// Returns a room in which the removed `jean@2` is an administrator again, which only the servers 0 and 2 know.
    fn reinvite_removed_server() -> (Self, RoomId) {
        let mut cluster = Self::new();
        let room = cluster.create_signed_room(Access::InviteOnly, &["amina@1", "jean@1", "jean@2"]);
        cluster.change_room("amina@0", room, Change::Remove(get_user("jean@2"))).unwrap();
        cluster.synchronize_all();
        cluster.invite_user("amina@0", room, "jean@2");
        cluster.appoint_administrator("amina@0", room, "jean@2");
        cluster.pass_whole_log(2, 0);
        (cluster, room)
    }

    fn remove_user_and_send_text(&mut self, room: RoomId) -> MessageId {
        self.change_room("jean@2", room, Change::Join).unwrap();
        self.change_room("jean@2", room, Change::Remove(get_user("jean@1"))).unwrap();
        self.send_text("jean@2", room, "later").unwrap().id
    }
}

#[test]
fn removal_and_text_take_effect_without_the_new_invitation_of_a_removed_origin() {
    let (mut cluster, room) = Cluster::reinvite_removed_server();
    cluster.remove_user_and_send_text(room);
    cluster.pass_whole_log(1, 2);
    assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Removed));
    assert_eq!(cluster.list_texts(1), ["later"]);
}

#[test]
fn text_that_is_withheld_for_lack_of_a_certificate_becomes_a_gap() {
    let (mut cluster, room) = Cluster::reinvite_removed_server();
    cluster.delete_certificates(2, room);
    let id = cluster.remove_user_and_send_text(room);
    (0..30).for_each(|_| cluster.synchronize_servers(&[1, 2]));
    assert_eq!((cluster.list_texts(1), &cluster.servers[1].unreadable_ids), (vec![], &vec![id]));
}

#[test]
fn chain_proves_an_appointment_by_an_unknown_administrator() {
    for access in [Access::Open, Access::InviteOnly] {
        let mut cluster = Cluster::new();
        let room = cluster.create_signed_room(access, &["jean@1"]);
        for (author, origin, index) in [("amina@0", 0, 2), ("jean@2", 2, 3)] {
            let user = format!("jean@{index}");
            if access == Access::InviteOnly {
                cluster.invite_user(author, room, &user);
            }
            cluster.appoint_administrator(author, room, &user);
            cluster.pass_whole_log(index, 0);
            cluster.pass_whole_log(index, origin);
            cluster.change_room(&user, room, Change::Join).unwrap();
        }
        cluster.change_room("jean@3", room, Change::SetRestricted(true)).unwrap();
        cluster.pass_whole_log(1, 3);
        assert!(cluster.get_room(1, room).is_restricted(), "{access:?}");
    }
}

#[test]
fn appointment_that_only_a_restore_has_kept_gives_power() {
    for access in [Access::Open, Access::InviteOnly] {
        let mut cluster = Cluster::new();
        let room = cluster.create_signed_room(access, &["jean@2"]);
        let (backup, message_count) = (cluster.servers[1].store.storage.clone(), cluster.messages.len());
        if access == Access::InviteOnly {
            cluster.invite_user("amina@0", room, "jean@1");
        }
        cluster.appoint_administrator("amina@0", room, "jean@1");
        cluster.pass_whole_log(1, 0);
        cluster.change_room("jean@1", room, Change::Join).unwrap();
        cluster.messages.truncate(message_count);
        cluster.wipe_server(0);
        cluster.restore_server(1, backup);
        cluster.change_room("jean@1", room, Change::Remove(get_user("jean@2"))).unwrap();
        cluster.synchronize_all();
        assert_eq!(
            [0, 2].map(|index| cluster.get_room(index, room).is_removed(&get_user("jean@2"))),
            [true; 2],
            "{access:?}"
        );
    }
}

#[test]
fn member_whose_invitation_only_a_restore_has_kept_gets_texts() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::InviteOnly, &["jean@2"]);
    let (backup, message_count) = (cluster.servers[1].store.storage.clone(), cluster.messages.len());
    cluster.invite_user("amina@0", room, "jean@1");
    cluster.pass_whole_log(1, 0);
    cluster.change_room("jean@1", room, Change::Join).unwrap();
    cluster.messages.truncate(message_count);
    cluster.wipe_server(0);
    cluster.restore_server(1, backup);
    cluster.send_text("jean@2", room, "early order").unwrap();
    cluster.call_directory(1, |directory, now, store| directory.finish_recovery(now, store));
    (0..8).for_each(|_| cluster.synchronize_all());
    cluster.send_text("jean@2", room, "order").unwrap();
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(1, room, "jean@1"), Some(Membership::Joined));
    assert_eq!(cluster.list_texts(1), ["early order", "order"]);
}

#[test]
fn removed_server_gains_nothing_from_an_old_or_foreign_certificate() {
    let mut cluster = Cluster::new();
    let [room, other_room] = [(); 2].map(|()| cluster.create_signed_room(Access::InviteOnly, &["jean@1"]));
    [room, other_room].into_iter().for_each(|room| cluster.invite_user("amina@0", room, "jean@2"));
    cluster.appoint_administrator("amina@0", other_room, "jean@2");
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@2"))).unwrap();
    cluster.synchronize_all();
    let expected = cluster.get_room(1, room).clone();
    for (tag, source) in [(1, room), (2, other_room)] {
        cluster.call_directory(2, |directory, now, store| {
            let mut forged_room = directory.copy_room(room);
            forged_room.extension.certificates = directory.copy_room(source).extension.certificates.clone();
            assert!(!forged_room.extension.certificates.is_empty());
            directory.save_room(now, store, forged_room);
        });
        cluster.force_change(2, room, |state| state.marks.add(MarkKind::RESTRICTED, tag));
        cluster.synchronize_all();
        assert!(cluster.get_room(1, room).has_same_state(&expected));
    }
}

#[test]
fn removal_from_an_open_room_is_no_longer_for_its_origins_certificates() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::Open, &["jean@1", "jean@2"]);
    cluster.appoint_administrator("amina@0", room, "jean@1");
    cluster.pass_whole_log(1, 0);
    let first_index = cluster.messages.len();
    cluster.change_room("jean@1", room, Change::Remove(get_user("jean@2"))).unwrap();
    assert!(cluster.messages[first_index].payload.bytes.len() < thicket_base::message::SIGNATURE_BYTES);
    cluster.pass_whole_log(2, 1);
    assert!(cluster.get_room(2, room).is_removed(&get_user("jean@2")));
}
