//! Withdrawals in signed rooms whose key is replaced or retired.

use super::*;

const ACCESSES: [Access; 2] = [Access::Open, Access::InviteOnly];

impl Cluster {
    /// Returns a signed room of the servers 0 to 2, and a withdrawal by `author` of its own text, which only `informed` have.
    fn create_withdrawal(access: Access, author: &str, informed: &[usize]) -> (Self, RoomId, MessageId) {
        let mut cluster = Self::new();
        let room = cluster.create_signed_room(access, &["jean@1", "jean@2"]);
        let order = cluster.send_text(author, room, "cross the river").unwrap().id;
        cluster.synchronize_all();
        let withdrawal = cluster.force_relation(author, room, MessageKind::WITHDRAWAL, order);
        cluster.synchronize_servers(informed);
        (cluster, room, withdrawal.id)
    }

    fn is_shown(&mut self, index: usize, id: MessageId) -> bool {
        self.servers[index].store.storage.is_shown(id).unwrap()
    }
}

#[test]
fn withdrawal_that_arrives_after_its_key_is_replaced_applies() {
    for access in ACCESSES {
        let (mut cluster, _, withdrawal) = Cluster::create_withdrawal(access, "jean@2", &[2]);
        cluster.replace_key(2, [99; 32]);
        cluster.synchronize_all();
        assert!(cluster.is_shown(1, withdrawal), "{access:?}");

        // The second replacement outdates the first confirmation.
        cluster.replace_key(2, [98; 32]);
        (0..2).for_each(|index| cluster.wipe_server(index));
        (0..2).for_each(|_| cluster.synchronize_all());
        assert!(cluster.is_shown(1, withdrawal), "{access:?}");

        let message_count = cluster.messages.len();
        (0..3).for_each(|index| cluster.restart_server(index));
        cluster.synchronize_servers(&[2]);
        assert_eq!(cluster.messages.len(), message_count, "{access:?}");
    }
}

#[test]
fn administering_server_confirms_withdrawal_of_retired_server() {
    for access in ACCESSES {
        let (mut cluster, _, withdrawal) = Cluster::create_withdrawal(access, "jean@2", &[0, 2]);
        cluster.edit_roster(|roster| roster.servers[2].is_retired = true);
        cluster.pass_whole_log(1, 2);
        assert!(!cluster.is_shown(1, withdrawal), "{access:?}");
        cluster.synchronize_servers(&[0, 1]);
        assert!(cluster.is_shown(1, withdrawal), "{access:?}");
    }
}

#[test]
fn later_invitee_gets_withdrawal_whose_key_is_replaced() {
    let (mut cluster, room, withdrawal) = Cluster::create_withdrawal(Access::InviteOnly, "jean@2", &[0, 1, 2]);
    cluster.replace_key(2, [99; 32]);
    cluster.synchronize_all();
    cluster.invite_user("amina@0", room, "jean@3");
    (0..2).for_each(|_| cluster.synchronize_all());
    assert!(cluster.is_shown(3, withdrawal));
}

#[test]
fn former_member_gets_withdrawal_whose_key_is_replaced() {
    let (mut cluster, room, withdrawal) = Cluster::create_withdrawal(Access::InviteOnly, "amina@0", &[0, 1, 2]);
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    cluster.replace_key(0, [99; 32]);
    cluster.wipe_server(1);
    (0..30).for_each(|_| cluster.synchronize_all());
    assert!(cluster.is_shown(1, withdrawal) && cluster.servers[1].unreadable_ids.is_empty());
}

#[test]
fn thief_of_replaced_key_withdraws_nothing() {
    let mut cluster = Cluster::new();
    let room = cluster.create_signed_room(Access::Open, &["jean@1", "jean@2"]);
    let order = cluster.send_text("amina@0", room, "cross the river").unwrap().id;
    cluster.synchronize_all();
    let mut thief = cluster.start_server(0, cluster.servers[0].private_key, cluster.servers[0].store.storage.clone());
    cluster.replace_key(0, [99; 32]);
    std::mem::swap(&mut cluster.servers[0], &mut thief);
    let forgery = cluster.force_relation("amina@0", room, MessageKind::WITHDRAWAL, order).id;
    // Neither the stolen key nor a server without authority can confirm it.
    for index in [0, 2] {
        cluster.call_directory(index, |directory, _, _| {
            let record = record::Record::Confirmation(room, vec![(forgery, order)]);
            directory.send_record(&mut directory.copy_room(room), &record, &[], Priority::Normal, false);
        });
    }
    cluster.servers[0] = thief;
    cluster.synchronize_all();
    assert_eq!([0, 1, 2].map(|index| cluster.is_shown(index, forgery)), [false; 3]);
}

impl Cluster {
    /// Calls `send_message` at a copy of server 2 from before the replacement of its key. Server 0 administers the room, and gets
    /// the message before the roster update. Returns whether server 1, which gets it afterwards, shows it.
    fn is_shown_with_replaced_key(send_message: impl FnOnce(&mut Self, RoomId, MessageId) -> MessageId) -> bool {
        let mut cluster = Self::new();
        let room = cluster.create_signed_room(Access::Open, &["jean@1", "jean@2"]);
        let order = cluster.send_text("jean@2", room, "cross the river").unwrap().id;
        cluster.synchronize_all();
        let mut copy =
            cluster.start_server(2, cluster.servers[2].private_key, cluster.servers[2].store.storage.clone());
        std::mem::swap(&mut cluster.servers[2], &mut copy);
        let id = send_message(&mut cluster, room, order);
        cluster.servers[2] = copy;
        cluster.pass_whole_log(0, 2);
        cluster.replace_key(2, [99; 32]);
        cluster.synchronize_all();
        cluster.is_shown(1, id)
    }
}

#[test]
#[should_panic(expected = "the text is shown")]
fn known_issue_text_with_a_replaced_key_is_shown_as_history() {
    let send_text = |cluster: &mut Cluster, room, _| cluster.send_text("jean@2", room, "turn back").unwrap().id;
    assert!(!Cluster::is_shown_with_replaced_key(send_text), "the text is shown");
}

#[test]
#[should_panic(expected = "the withdrawal applies")]
fn known_issue_withdrawal_with_a_replaced_key_applies_if_it_precedes_the_update_at_an_administering_server() {
    let withdraw_order =
        |cluster: &mut Cluster, room, order| cluster.force_relation("jean@2", room, MessageKind::WITHDRAWAL, order).id;
    assert!(!Cluster::is_shown_with_replaced_key(withdraw_order), "the withdrawal applies");
}

#[test]
fn verified_withdrawal_applies_after_retirement_and_restore() {
    let (mut cluster, _, withdrawal) = Cluster::create_withdrawal(Access::Open, "amina@0", &[0]);
    let backup = cluster.servers[1].store.storage.clone();
    cluster.synchronize_servers(&[0, 1]);
    // A retired server's confirmation has no effect.
    cluster.edit_roster(|roster| roster.servers[0].is_retired = true);
    cluster.restore_server(1, backup);
    assert_eq!([1, 2].map(|index| cluster.is_shown(index, withdrawal)), [true, false]);
}

/// No server can tell this withdrawal from that of [`thief_of_replaced_key_withdraws_nothing`].
#[test]
#[should_panic(expected = "the withdrawal is ignored")]
fn known_issue_withdrawal_is_ignored_if_only_administering_server_loses_disk_and_key() {
    let (mut cluster, _, withdrawal) = Cluster::create_withdrawal(Access::Open, "amina@0", &[0]);
    cluster.wipe_server(0);
    cluster.replace_key(0, [99; 32]);
    (0..30).for_each(|_| cluster.synchronize_all());
    assert_eq!(cluster.servers[1].unreadable_ids, [withdrawal]);
    assert!(cluster.is_shown(1, withdrawal), "the withdrawal is ignored");
}

#[test]
fn former_member_of_large_room_gets_one_confirmation_and_no_later_key() {
    let (mut cluster, members) = (Cluster::new(), Vec::from_iter((1..14).map(|index| format!("jean@{index}"))));
    let room = cluster.create_signed_room(Access::InviteOnly, &Vec::from_iter(members.iter().map(String::as_str)));
    let order = cluster.send_text("amina@0", room, "cross the river").unwrap().id;
    cluster.synchronize_all();
    cluster.change_room("amina@0", room, Change::Remove(get_user("jean@3"))).unwrap();
    let later_text = cluster.send_text("amina@0", room, "secret").unwrap();
    cluster.synchronize_all();
    let withdrawal = cluster.force_relation("amina@0", room, MessageKind::WITHDRAWAL, order).id;
    let withdrawal_index = cluster.messages.len() - 1;
    cluster.synchronize_servers(&[0]);
    cluster.replace_key(0, [99; 32]);
    // The server stores the withdrawal after the roster update, and leaves before the confirmation is sent.
    cluster.deliver_message(1, withdrawal_index);
    cluster.change_room("jean@1", room, Change::Leave).unwrap();
    (0..30).for_each(|_| cluster.synchronize_all());
    assert!(cluster.is_shown(2, withdrawal));
    assert!(cluster.is_shown(1, withdrawal), "the former subscriber ignores the withdrawal");
    assert!(!cluster.can_decrypt(3, &later_text));

    let first_index = cluster.messages.len();
    cluster.change_room("jean@2", room, Change::Leave).unwrap();
    cluster.synchronize_all();
    assert!(
        cluster.messages[first_index..].iter().all(|message| !message.addressing.recipients.contains(&ServerId(1)))
    );
}
