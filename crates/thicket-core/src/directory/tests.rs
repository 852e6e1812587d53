use proptest::prelude::*;

use super::*;
use crate::message::{Draft, LogId, Priority};

const SERVER_COUNT: usize = 3;
const ROOM: RoomId = RoomId::from_creator(ServerId(0), 7);

fn build_user(server: usize, name: &str) -> UserId {
    UserId { server: ServerId(server as u16), name: name.into() }
}

/// Servers that see each other's records only when they synchronize.
struct Servers {
    directories: Vec<Directory>,
    records: Vec<Message>,
}

impl Servers {
    /// User `a` of server 0 creates the room, and invites user `a` of server 1 to a private one.
    fn with_room(access: Access) -> Self {
        let directories = (0..SERVER_COUNT).map(|server| Directory::new(ServerId(server as u16))).collect();
        let mut servers = Self { directories, records: Vec::new() };
        let description = Description { name: "water".to_owned(), access, is_urgent: false };
        let invitees = Vec::from_iter((access != Access::Open).then(|| build_user(1, "a")));
        servers.apply_change(0, "a", Change::Create { description, invitees }).unwrap();
        servers.synchronize_all();
        servers
    }

    fn apply_change(&mut self, server: usize, user: &str, change: Change) -> Result<(), ChangeError> {
        let plan = self.directories[server].plan_change(ROOM, &user.into(), change)?;
        plan.drafts.into_iter().for_each(|draft| self.send_draft(server, draft));
        Ok(())
    }

    fn send_draft(&mut self, server: usize, draft: Draft) {
        let incarnation = self.directories[server].lineage.current.unwrap_or(0);
        let log = LogId { origin: ServerId(server as u16), incarnation };
        let record = draft.into_message(MessageId { log, sequence: self.records.len() as u32 }, 0, 0);
        self.directories[server].apply_message(&record);
        self.records.push(record);
    }

    /// Delivers the federation's records, and then the room's if the server is subscribed.
    fn synchronize_server(&mut self, server: usize) {
        let directory = &mut self.directories[server];
        for room in [RoomId::FEDERATION, ROOM] {
            if room == RoomId::FEDERATION || directory.is_subscribed(room) {
                for record in self.records.iter().filter(|record| record.room == room) {
                    directory.apply_message(record);
                }
            }
        }
    }

    fn synchronize_all(&mut self) {
        (0..SERVER_COUNT).for_each(|server| self.synchronize_server(server));
    }

    fn list_global_sizes(&self) -> Vec<usize> {
        self.records
            .iter()
            .filter(|record| record.room == RoomId::FEDERATION)
            .map(|record| record.payload.bytes.len())
            .collect()
    }
}

#[test]
fn open_room_costs_one_record_for_each_server_and_none_for_further_users() {
    let mut servers = Servers::with_room(Access::Open);
    servers.apply_change(1, "a", Change::Join).unwrap();
    servers.apply_change(1, "b", Change::Join).unwrap();
    assert_eq!((servers.list_global_sizes(), servers.records.len()), (vec![10, 7], 2));
}

#[test]
fn direct_room_is_joined_without_accepting_and_unknown_to_other_servers() {
    let mut servers = Servers::with_room(Access::Direct);
    assert_eq!(servers.list_global_sizes(), [7]);
    assert_eq!(servers.directories[1].get_local_membership(ROOM, &"a".into()), Membership::Joined);
    assert_eq!(servers.directories[2].list_rooms().count(), 0);
    assert_eq!(servers.apply_change(1, "a", Change::Invite(build_user(2, "a"))), Err(ChangeError::DirectRoom));
}

#[test]
fn invitation_admits_only_its_user_and_only_once() {
    let mut servers = Servers::with_room(Access::InviteOnly);
    assert_eq!(servers.apply_change(1, "b", Change::Join), Err(ChangeError::NotInvited("b".into())));
    assert_eq!(
        servers.apply_change(1, "a", Change::Invite(build_user(1, "b"))),
        Err(ChangeError::NotMember("a".into()))
    );
    servers.apply_change(1, "a", Change::Join).unwrap();
    servers.apply_change(1, "a", Change::Leave).unwrap();
    assert!(!servers.directories[1].is_subscribed(ROOM));
    assert_eq!(servers.apply_change(1, "a", Change::Join), Err(ChangeError::NotInvited("a".into())));
}

#[test]
fn invitation_reaches_server_that_leaves_concurrently() {
    for has_seen_server_record in [false, true] {
        let mut servers = Servers::with_room(Access::InviteOnly);
        servers.apply_change(0, "a", Change::Invite(build_user(1, "b"))).unwrap();
        if has_seen_server_record {
            servers.directories[1].apply_message(&servers.records[servers.records.len() - 2]);
        }
        servers.apply_change(1, "a", Change::Leave).unwrap();
        servers.synchronize_all();
        assert_eq!(servers.directories[1].get_local_membership(ROOM, &"b".into()), Membership::Invited);
    }
}

#[test]
fn own_records_alone_restore_membership_of_user_who_has_written() {
    for access in [Access::InviteOnly, Access::Direct] {
        let mut servers = Servers::with_room(access);
        servers.apply_change(1, "a", Change::Join).unwrap();
        for _ in 0..2 {
            let plan = servers.directories[1].plan_implicit_join(ROOM, &"a".into(), Priority::Normal);
            plan.drafts.into_iter().for_each(|draft| servers.send_draft(1, draft));
        }
        servers.records.retain(|record| record.id.log.origin == ServerId(1));
        assert_eq!(servers.records.len(), 1);
        assert_eq!(find_subscribed_room(&servers.records[0], ServerId(1)), Some(ROOM));
        assert_eq!(find_subscribed_room(&servers.records[0], ServerId(2)), None);
        let mut recovered = Directory::new(ServerId(1));
        recovered.apply_message(&servers.records[0]);
        assert_eq!(recovered.get_local_membership(ROOM, &"a".into()), Membership::Joined);
        assert_eq!(recovered.get_local_membership(ROOM, &"b".into()), Membership::Left);
    }
}

#[test]
fn leave_overrides_concurrent_implicit_join() {
    let mut servers = Servers::with_room(Access::Direct);
    let plan = servers.directories[1].plan_implicit_join(ROOM, &"a".into(), Priority::Normal);
    servers.apply_change(1, "a", Change::Leave).unwrap();
    plan.drafts.into_iter().for_each(|draft| servers.send_draft(1, draft));
    assert!(!servers.directories[1].is_subscribed(ROOM));
}

#[test]
fn leave_of_open_room_without_known_join_writes_one_record_in_each_log() {
    let mut servers = Servers::with_room(Access::Open);
    let initial_count = servers.records.len();
    servers.directories[1].set_lineage(build_lineage(1, &[(1, 0)]));
    (0..2).for_each(|_| servers.apply_change(1, "a", Change::Leave).unwrap());
    assert_eq!(servers.records.len(), initial_count + 1);
}

/// Returns the lineage of a server that runs log `current`. `edges` lists each log with a predecessor.
fn build_lineage(current: u32, edges: &[(u32, u32)]) -> Lineage {
    let list_predecessors = |log| edges.iter().filter(|edge| edge.0 == log).map(|edge| edge.1).collect();
    let predecessors = (0..=current).map(|log| (log, list_predecessors(log))).collect();
    Lineage { current: Some(current), predecessors, is_complete: true }
}

#[test]
fn change_after_wipe_overrides_recovered_changes_and_survives_another_wipe() {
    for (access, is_joined) in
        [(Access::Open, true), (Access::Open, false), (Access::InviteOnly, true), (Access::InviteOnly, false)]
    {
        let mut servers = Servers::with_room(access);
        let without_own_records = servers.directories[1].clone();
        for is_join in [true, false, true, false, true].into_iter().take(5 - usize::from(is_joined)) {
            servers.apply_change(0, "a", Change::Invite(build_user(1, "a"))).ok();
            servers.synchronize_all();
            servers.apply_change(1, "a", if is_join { Change::Join } else { Change::Leave }).unwrap();
            servers.synchronize_all();
        }
        servers.directories[1] = without_own_records;
        servers.directories[1].set_lineage(build_lineage(1, &[]));
        for change in [Change::Join, Change::Leave].into_iter().take(2 - usize::from(is_joined)) {
            servers.apply_change(1, "a", change).unwrap();
        }
        let has_server =
            |directory: &Directory| directory.get_room(ROOM).unwrap().list_servers().contains(&ServerId(1));

        // Log 0 turns up after a restart, so it has no known order with log 1.
        servers.directories[1].set_lineage(build_lineage(2, &[(2, 1), (2, 0)]));
        servers.synchronize_all();
        assert_eq!(has_server(&servers.directories[1]), is_joined);
        let plan = servers.directories[1].plan_corrections(ROOM).unwrap();
        plan.drafts.into_iter().for_each(|draft| servers.send_draft(1, draft));
        servers.synchronize_all();

        let mut wiped = Directory::new(ServerId(1));
        let lineage = build_lineage(3, &[(3, 2), (2, 1), (2, 0)]);
        wiped.set_lineage(Lineage { is_complete: false, ..lineage.clone() });
        for record in &servers.records {
            wiped.apply_message(record);
            assert!(wiped.plan_corrections(ROOM).is_none());
        }
        wiped.set_lineage(lineage);
        assert_eq!(has_server(&servers.directories[0]), is_joined);
        for directory in [&servers.directories[1], &wiped] {
            assert_eq!((has_server(directory), directory.is_subscribed(ROOM)), (is_joined, is_joined));
            assert!(directory.plan_corrections(ROOM).is_none());
        }
    }
}

#[test]
fn last_change_stays_in_force_without_lineage_records_between_its_logs() {
    for (log_count, is_reversed, has_middle_logs) in
        [(2, false, true), (2, true, true), (4, false, false), (10, false, true)]
    {
        let mut servers = Servers::with_room(Access::Open);
        let mut restored = servers.directories[1].clone();
        servers.records.clear();
        for log in 0..log_count {
            servers.directories[1].set_lineage(build_lineage(log, &[]));
            servers.apply_change(1, "a", if log % 2 == 0 { Change::Join } else { Change::Leave }).unwrap();
        }
        servers.records.retain(|record| has_middle_logs || [0, log_count - 1].contains(&record.id.log.incarnation));
        if is_reversed {
            servers.records.reverse();
        }

        restored.set_lineage(build_lineage(log_count, &Vec::from_iter((0..log_count).map(|log| (log_count, log)))));
        for record in &servers.records {
            restored.apply_message(record);
        }
        assert!(!restored.is_subscribed(ROOM), "log_count={log_count} is_reversed={is_reversed}");
        assert!(restored.plan_corrections(ROOM).is_none());
    }
}

proptest! {
    #[test]
    fn servers_converge_whatever_the_order_of_records(
        access in prop_oneof![Just(Access::Open), Just(Access::InviteOnly), Just(Access::Direct)],
        steps in prop::collection::vec((0..5, 0..SERVER_COUNT, "[ab]", 0..SERVER_COUNT, "[ab]"), 0..60),
        reordering in prop::collection::vec(any::<prop::sample::Index>(), 0..100),
    ) {
        let mut servers = Servers::with_room(access);
        for (kind, server, user, invitee_server, invitee) in steps {
            match kind {
                0 => drop(servers.apply_change(server, &user, Change::Invite(build_user(invitee_server, &invitee)))),
                1 => drop(servers.apply_change(server, &user, Change::Join)),
                2 => drop(servers.apply_change(server, &user, Change::Leave)),
                _ => servers.synchronize_server(server),
            }
        }
        servers.synchronize_all();
        for directory in &servers.directories {
            let mut reordered = Directory::new(directory.server);
            for record in reordering.iter().map(|index| index.get(&servers.records)).chain(servers.records.iter().rev()) {
                reordered.apply_message(record);
            }
            let expected_room = reordered.get_room(ROOM).unwrap();
            let member_servers = expected_room.list_servers();
            prop_assert_eq!(directory.is_subscribed(ROOM), member_servers.contains(&directory.server));
            for server in member_servers.iter().map(|server| usize::from(server.0)) {
                let room = servers.directories[server].get_room(ROOM).unwrap();
                prop_assert!(room.list_users().eq(expected_room.list_users()));
                prop_assert_eq!(&room.list_servers(), &member_servers);
            }
        }
    }

    #[test]
    fn arbitrary_payload_is_ignored_or_round_trips(header in 0..64u8, rest in prop::collection::vec(any::<u8>(), 0..28), is_global: bool) {
        let payload = [vec![header], rest].concat();
        if let Some(record) = Record::decode(&payload) {
            prop_assert_eq!(Record::decode(&record.encode()), Some(record));
        }
        let mut servers = Servers::with_room(Access::InviteOnly);
        let room = if is_global { RoomId::FEDERATION } else { ROOM };
        servers.send_draft(2, Draft { room, kind: MessageKind::Directory, priority: Priority::Normal, user: "a".into(), payload: payload.into() });
        servers.synchronize_all();
        prop_assert_eq!(servers.directories[0].get_local_membership(ROOM, &"a".into()), Membership::Joined);
        prop_assert_eq!(&servers.directories[0].get_room(ROOM).unwrap().get_description().unwrap().name, "water");
    }
}

#[test]
fn last_change_overrides_request_with_low_version() {
    for old_log_count in [3, 4] {
        let mut servers = Servers::with_room(Access::Open);
        let empty = servers.directories[1].clone();
        let build_chain = |end: u32| Vec::from_iter((1..=end).map(|log| (log, log - 1)));
        for log in 0..old_log_count {
            servers.directories[1].set_lineage(build_lineage(log, &build_chain(log)));
            servers.apply_change(1, "a", Change::Join).unwrap();
            servers.apply_change(1, "a", Change::Leave).unwrap();
        }
        // After a wipe the server joins, recovers its history and sends the correction.
        let wiped = old_log_count;
        servers.directories[1] = empty;
        servers.directories[1].set_lineage(build_lineage(wiped, &build_chain(wiped)));
        servers.apply_change(1, "a", Change::Join).unwrap();
        servers.synchronize_all();
        let plan = servers.directories[1].plan_corrections(ROOM).unwrap();
        plan.drafts.into_iter().for_each(|draft| servers.send_draft(1, draft));
        let backup = servers.directories[1].clone();
        // It restarts and leaves. A restore destroys only the new log's lineage record.
        servers.directories[1].set_lineage(build_lineage(wiped + 1, &build_chain(wiped + 1)));
        servers.apply_change(1, "a", Change::Leave).unwrap();
        servers.directories[1] = backup;
        let edges = [build_chain(wiped), vec![(wiped + 2, wiped), (wiped + 2, wiped + 1)]].concat();
        servers.directories[1].set_lineage(build_lineage(wiped + 2, &edges));
        servers.synchronize_all();
        assert!(!servers.directories[1].is_subscribed(ROOM), "old_log_count={old_log_count}");
    }
}
