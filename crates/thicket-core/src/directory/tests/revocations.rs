//! What an administrator does after being removed or demoted, before that record has arrived.

use super::*;

impl Cluster {
    /// Returns a room of the servers 0 to 2 that `amina@0` and `jean@1` administer.
    fn create_room_with_two_administrators(access: Access) -> (Self, RoomId) {
        let mut cluster = Self::new();
        let room = cluster.create_signed_room(access, &["jean@1", "jean@2"]);
        cluster.appoint_administrator("amina@0", room, "jean@1");
        cluster.change_room("amina@0", room, Change::SetRestricted(true)).unwrap();
        cluster.synchronize_all();
        cluster.unix_time_s = 6000;
        (cluster, room)
    }

    fn change_room_later(&mut self, author: &str, room: RoomId, change: Change) {
        self.unix_time_s += 1;
        self.change_room(author, room, change).unwrap();
    }

    fn list_administrators(&self, index: usize, room: RoomId) -> Vec<UserId> {
        let members = self.get_room(index, room).list_members().into_iter();
        members.filter(|member| member.is_administrator).map(|member| member.user).collect()
    }
}

fn build_appointment(user: &str, is_granted: bool) -> Change {
    Change::SetRole { user: get_user(user), role: Role::Administrator, is_granted }
}

#[test]
fn revoked_administrator_cannot_take_the_room_during_a_cut() {
    for access in [Access::Open, Access::InviteOnly] {
        for revocation in [Change::Remove(get_user("jean@1")), build_appointment("jean@1", false)] {
            let (mut cluster, room) = Cluster::create_room_with_two_administrators(access);
            cluster.change_room_later("amina@0", room, revocation);
            cluster.change_room_later("jean@1", room, Change::Remove(get_user("amina@0")));
            cluster.change_room_later("jean@1", room, Change::SetRestricted(false));
            if access == Access::InviteOnly {
                cluster.change_room_later("jean@1", room, Change::Invite(get_user("amina@1")));
                cluster.change_room_later("amina@1", room, Change::Join);
            }
            cluster.change_room_later("jean@1", room, build_appointment("amina@1", true));
            cluster.change_room_later("amina@1", room, build_appointment("jean@2", true));
            cluster.change_room_later(
                "amina@0",
                room,
                Change::SetRole { user: get_user("jean@2"), role: Role::Poster, is_granted: true },
            );
            cluster.restart_server(1);
            (0..8).for_each(|_| cluster.synchronize_all());
            cluster.send_text("jean@2", room, "report").unwrap();
            cluster.synchronize_all();
            for index in [0, 2] {
                assert_eq!(cluster.list_administrators(index, room), [get_user("amina@0")], "{access:?}");
                assert!(cluster.get_room(index, room).is_restricted() && cluster.list_texts(index) == ["report"]);
                assert!(!cluster.get_room(index, room).has_user(&get_user("amina@1")));
            }
        }
    }
}

#[test]
fn revoked_administrators_earlier_invitation_and_later_removal_of_another_user_stand() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
    cluster.change_room_later("jean@1", room, Change::Invite(get_user("jean@3")));
    cluster.change_room_later("amina@0", room, Change::Remove(get_user("jean@1")));
    cluster.change_room_later("jean@1", room, Change::Remove(get_user("jean@2")));
    cluster.synchronize_all();
    let memberships = ["jean@2", "jean@3"].map(|user| cluster.get_membership(0, room, user));
    assert_eq!(memberships, [Some(Membership::Removed), Some(Membership::Invited)]);
}

#[test]
fn wrong_clock_undoes_nothing_that_the_revoker_knew_of() {
    let (mut cluster, room) = Cluster::create_room_with_two_administrators(Access::InviteOnly);
    cluster.change_room_later("jean@1", room, Change::Invite(get_user("jean@3")));
    cluster.synchronize_all();
    cluster.unix_time_s = 0;
    cluster.change_room_later("amina@0", room, Change::Remove(get_user("jean@1")));
    cluster.synchronize_all();
    assert_eq!(cluster.get_membership(0, room, "jean@3"), Some(Membership::Invited));
}
