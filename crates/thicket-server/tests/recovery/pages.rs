//! Whichever pages are damaged, a repair keeps every readable fact, and the server vouches for nothing that it lacks.

use std::fs;
use std::sync::LazyLock;

use tempfile::TempDir;
use thicket_core::directory::{Access, Change, Description, RoomOptions, UserId};
use thicket_core::{Delivery, MessageId, MessageKind, RoomId, Storage, parse_log_state_key};
use thicket_store::client::accounts::{Device, find_token, insert_token, insert_user, list_users};
use thicket_store::rusqlite::Connection;
use thicket_store::timeline::TimelineItem;
use thicket_store::{DATABASE_FILE_NAME, create_backup};

use crate::check_in_parallel;
use crate::network::*;

const PAGE_BYTES: usize = 4096;
/// Their rows need more than one page.
const USER_COUNT: usize = 60;
/// Longer than any search for a lost message.
const SETTLING_S: u64 = 900;

/// `FIELD` has expired, corrected, withdrawn, private, signed and unsent messages, from two starts.
struct Fixture {
    disks: (TempDir, u8),
    private_room: RoomId,
    corrected: MessageId,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut network = Network::new();
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    network.run_sql(FIELD, |connection| {
        (0..USER_COUNT)
            .try_for_each(|index| insert_user(connection, &format!("user-{index}"), Some(&"h".repeat(90))).map(drop))
    });
    network.run_for(120);
    let (now, invitees) = (network.now, vec![UserId { server: get_identity(HQ).id, name: "amina".into() }]);
    let description = Description { name: String::new(), access: Access::Direct, is_urgent: false };
    let private_room = network.get_node(FIELD).create_room(now, &"amina".into(), description, invitees).unwrap();
    let signed_rooms = [Access::InviteOnly, Access::Open].map(|access| {
        let description = Description { name: format!("{access:?}"), access, is_urgent: false };
        let invitees = Vec::from_iter(
            (access != Access::Open).then(|| UserId { server: get_identity(HQ).id, name: "amina".into() }),
        );
        let now = network.now;
        let room = network
            .get_node(FIELD)
            .create_room_with_options(
                now,
                &"amina".into(),
                description,
                invitees,
                RoomOptions { is_signed: true, ..RoomOptions::default() },
            )
            .unwrap();
        network.run_for(60);
        let now = network.now;
        network.get_node(HQ).change_room(now, room, &"amina".into(), Change::Join).unwrap();
        network.run_for(60);
        room
    });
    let expired = [HQ, FIELD].map(|camp| network.send_text(camp, ROOM, &format!("expired {camp}")));
    let mut ids = Vec::new();
    for index in 0..120 {
        if index == 60 {
            network.restart_node(FIELD);
            network.run_for(60);
        }
        let room = [signed_rooms[0], ROOM, signed_rooms[1], ROOM, private_room][index % 5];
        ids.push(network.send_text(index % 2, room, &format!("report {index}: {}", "water ".repeat(index % 9))));
    }
    for (kind, target, text) in [(MessageKind::WITHDRAWAL, ids[1], ""), (MessageKind::CORRECTION, ids[3], "correction")]
    {
        let now = network.now;
        network.get_node(FIELD).send_relation(now, build_draft(ROOM, kind, text), target).unwrap();
    }
    network.run_for(120);
    expired.into_iter().for_each(|id| network.get_node(FIELD).expire_text(id.log, id.sequence + 1));
    network.is_cut = true;
    for (index, room) in [ROOM, private_room, ROOM].into_iter().enumerate() {
        network.send_text(FIELD, room, &format!("unsent {index}"));
    }
    Fixture { disks: network.into_disks(), private_room, corrected: ids[3] }
});

fn copy_fixture() -> Network {
    Network::copy_disks(FIXTURE.disks.0.path(), FIXTURE.disks.1)
}

/// Returns the indexes of the leaf pages of `FIELD` for which the SQL `condition` on `dbstat` holds.
pub fn find_leaves(network: &Network, condition: &str) -> Vec<usize> {
    let connection = Connection::open(network.get_data_directory(FIELD).join(DATABASE_FILE_NAME)).unwrap();
    let mut statement = connection
        .prepare(&format!("SELECT pageno - 1 FROM dbstat WHERE pagetype = 'leaf' AND ({condition})"))
        .unwrap();
    statement.query_map([], |row| row.get::<_, u32>(0)).unwrap().map(|index| index.unwrap() as usize).collect()
}

/// Zeroes the pages with `indexes`, and returns what they held.
pub fn zero_pages(network: &Network, indexes: &[usize]) -> String {
    let path = network.get_data_directory(FIELD).join(DATABASE_FILE_NAME);
    let (mut bytes, mut content) = (fs::read(&path).unwrap(), String::new());
    for page in
        bytes.chunks_mut(PAGE_BYTES).enumerate().filter_map(|(index, page)| indexes.contains(&index).then_some(page))
    {
        content += &String::from_utf8_lossy(page);
        page.fill(0);
    }
    fs::write(path, bytes).unwrap();
    content
}

/// The sorted texts of both nodes, and then of `HQ` once it has lost its disk and fetched everything from `FIELD`.
fn list_final_texts(network: &mut Network) -> [Vec<String>; 3] {
    network.is_cut = false;
    network.run_for(SETTLING_S);
    for (camp, room) in [(FIELD, ROOM), (FIELD, FIXTURE.private_room), (HQ, ROOM), (HQ, FIXTURE.private_room)] {
        network.send_text(camp, room, "new");
    }
    network.run_for(120);
    let now = network.now;
    let status = network.get_node(FIELD).get_status(now);
    assert_eq!((status.unforwarded_count, status.missing_count), (Some(0), 0));
    let [field, hq] = [FIELD, HQ].map(|camp| network.list_texts(camp));
    network.erase_disk(HQ);
    network.start_node(HQ);
    network.run_for(SETTLING_S);
    // A search can make `FIELD` store expired text again, which it does not show but passes on.
    let refilled = Vec::from_iter(network.list_texts(HQ).into_iter().filter(|text| !text.starts_with("expired")));
    [field, hq, refilled].map(|mut texts| {
        texts.sort();
        texts
    })
}

static CONTROL: LazyLock<[Vec<String>; 3]> = LazyLock::new(|| {
    let mut network = copy_fixture();
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    let texts = list_final_texts(&mut network);
    assert_eq!(texts.each_ref().map(Vec::len), [128, 130, 128], "{texts:?}");
    texts
});

/// Omits the notice that `HQ` sends after [`list_final_texts`] has erased its disk.
fn count_own_losses(network: &mut Network) -> usize {
    network.count_loss_reports_of(FIELD, |origin| origin == get_identity(FIELD).id)
}

/// Repairs `FIELD` after the loss of each set of pages, and compares the outcome with that of an undamaged database.
fn assert_repairs_lose_nothing(page_sets: &[Vec<usize>], is_cut: bool) {
    let (mut network, mut destroyed, mut reports) = (copy_fixture(), String::new(), Vec::new());
    network.is_cut = is_cut;
    network.start_node(HQ);
    for pages in page_sets {
        network.stop_node(FIELD);
        destroyed += &zero_pages(&network, pages);
        reports.push(network.repair_database(FIELD).to_string());
        network.start_node(FIELD);
        network.run_for(200);
    }
    let context = format!("pages {page_sets:?}, is_cut={is_cut}, {reports:?}");
    let user_names = Vec::from_iter(network.run_sql(FIELD, list_users).into_iter().map(|user| user.name));
    let mut lost_names = (0..USER_COUNT).map(|index| format!("user-{index}")).filter(|name| !user_names.contains(name));
    assert!(lost_names.all(|name| destroyed.contains(&name)), "{context}: intact accounts are lost");
    let is_destroyed = |text: &&String| text.starts_with("unsent") && destroyed.contains(*text);
    for (index, (actual, expected)) in list_final_texts(&mut network).iter().zip(&*CONTROL).enumerate() {
        let is_lost = |text: &&String| is_destroyed(text) && !actual.contains(text);
        let lost_count = expected.iter().filter(is_lost).count();
        let difference = Vec::from_iter(
            actual.iter().chain(expected).filter(|text| actual.contains(text) != expected.contains(text)),
        );
        assert!(
            actual.iter().eq(expected.iter().filter(|text| !is_lost(text))),
            "{context}: timeline {index}: {difference:?}"
        );
        assert!(lost_count == 0 || count_own_losses(&mut network) > 0, "{context}: a loss is not reported");
    }
    let may_have_lost_messages = destroyed.contains("unsent");
    assert!(may_have_lost_messages || count_own_losses(&mut network) == 0, "{context}: a false loss is reported");
    assert!(!network.run_sql(FIELD, thicket_store::recovery::is_recovering), "{context}");
    let relations = network.get_node(FIELD).get_storage_mut().list_relations(FIXTURE.corrected).unwrap();
    assert_eq!(relations.len(), 1, "{context}");
    create_backup(&network.get_data_directory(FIELD), &network.directory.path().join("backup.db")).unwrap();
}

#[test]
fn every_page_is_repaired_twice_without_losing_readable_facts() {
    let length = fs::metadata(copy_fixture().get_data_directory(FIELD).join(DATABASE_FILE_NAME)).unwrap().len();
    let cases = Vec::from_iter((0..length as usize / PAGE_BYTES).flat_map(|index| [(index, false), (index, true)]));
    check_in_parallel(&cases, |&(index, is_cut)| assert_repairs_lose_nothing(&[vec![index], vec![index]], is_cut));
}

#[test]
fn every_pair_of_protocol_tables_is_repaired_without_losing_readable_facts() {
    let network = copy_fixture();
    let connection = Connection::open(network.get_data_directory(FIELD).join(DATABASE_FILE_NAME)).unwrap();
    let find_last_leaf = |name| {
        let sql = "SELECT pageno - 1 FROM dbstat WHERE name = ? AND pagetype = 'leaf' ORDER BY path DESC";
        connection.query_row(sql, [name], |row| row.get::<_, u32>(0)).unwrap() as usize
    };
    let names =
        ["messages", "messages_by_log", "timeline", "state", "directory", "relations", "sqlite_sequence", "recovery"];
    let pages = names.map(find_last_leaf);
    let cases = Vec::from_iter(
        (0..pages.len()).flat_map(|second| (0..second).map(move |first| vec![pages[first], pages[second]])),
    );
    check_in_parallel(&cases, |pages| assert_repairs_lose_nothing(std::slice::from_ref(pages), true));
}

#[test]
fn messages_return_to_their_positions_although_their_index_is_lost() {
    let mut network = copy_fixture();
    network.start_node(FIELD);
    let expected = network.read_timeline(FIELD);
    let mut network = copy_fixture();
    let pages = find_leaves(&network, "name = 'messages_by_log' OR name = 'messages' AND path = '/001/'");
    assert!(zero_pages(&network, &pages).contains("report"));
    assert_eq!(network.repair_database(FIELD).lost_message_count, None);
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    assert_eq!(network.read_timeline(FIELD).len(), expected.len());
    assert!(network.count_loss_reports(FIELD) > 10);
    network.run_for(SETTLING_S);
    assert_eq!(network.read_timeline(FIELD)[..expected.len()], expected);
}

/// Sends `text` in a new room of `HQ` alone. `FIELD` stores it as the second copy, and does not show it.
pub fn send_unshared_text(network: &mut Network, text: &str) -> MessageId {
    let (now, description) = (network.now, Description { name: text.into(), access: Access::Open, is_urgent: false });
    let room = network.get_node(HQ).create_room(now, &"amina".into(), description, Vec::new()).unwrap();
    let id = network.send_text(HQ, room, text);
    network.run_for(200);
    id
}

/// `FIELD` loses every message and timeline row of an earlier log of `HQ`. `prepare_loss` gets the last message of the later log,
/// and returns an SQL list of the trees that are lost whole.
fn assert_earlier_log_returns_as_recovered(prepare_loss: impl FnOnce(&mut Network, MessageId) -> &'static str) {
    let mut network = Network::new();
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    let mut ids = Vec::new();
    for (text, count) in [("earlier", 3), ("later", 200)] {
        network.restart_node(HQ);
        network.run_for(200);
        ids.extend((0..count).map(|_| network.send_text(HQ, ROOM, text)));
        network.run_for(60);
    }
    let names = prepare_loss(&mut network, ids[ids.len() - 1]);
    network.stop_node(FIELD);
    let condition = format!("name IN ({names}) OR name IN ('messages', 'timeline') AND path = '/000/'");
    assert!(zero_pages(&network, &find_leaves(&network, &condition)).contains("earlier"));
    network.repair_database(FIELD);
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
    network.send_text(HQ, ROOM, "new");
    network.run_for(60);
    let timeline = network.read_timeline(FIELD);
    let list_deliveries = |text: &str| {
        Vec::from_iter(timeline.iter().filter_map(|item| match item {
            TimelineItem::Message(message, delivery) if *message.payload.bytes == *text.as_bytes() => Some(*delivery),
            _ => None,
        }))
    };
    assert_eq!(list_deliveries("earlier"), [Delivery::Recovered; 3]);
    assert_eq!(list_deliveries("new"), [Delivery::InOrder]);
}

#[test]
fn earlier_log_that_a_repair_has_lost_whole_returns_as_recovered() {
    assert_earlier_log_returns_as_recovered(|_, _| "'state', 'messages_by_log'");
}

#[test]
fn earlier_log_returns_as_recovered_although_the_later_log_ends_with_a_relayed_message() {
    assert_earlier_log_returns_as_recovered(|network, _| {
        send_unshared_text(network, "relayed");
        "'state', 'messages_by_log'"
    });
}

#[test]
fn earlier_log_returns_as_recovered_although_only_the_later_log_has_lost_its_state() {
    assert_earlier_log_returns_as_recovered(|network, last_id| {
        let storage = network.get_node(FIELD).get_storage_mut();
        let mut keys = storage.load_state().unwrap().into_iter().map(|(key, _)| key);
        storage.delete_state(&keys.find(|key| parse_log_state_key(key) == Some(last_id.log)).unwrap()).unwrap();
        storage.commit().unwrap();
        "'messages_by_log'"
    });
}

#[test]
fn unsent_messages_stay_counted_after_loss_of_protocol_state() {
    let mut network = copy_fixture();
    network.start_node(FIELD);
    network.run_sql(FIELD, |connection| {
        connection.execute("INSERT INTO state VALUES (x'7f', CAST('marker' AS BLOB))", [])
    });
    network.stop_node(FIELD);
    let bytes = fs::read(network.get_data_directory(FIELD).join(DATABASE_FILE_NAME)).unwrap();
    let index = bytes.chunks(PAGE_BYTES).position(|page| String::from_utf8_lossy(page).contains("\x7fmarker")).unwrap();
    zero_pages(&network, &[index]);
    assert!(network.repair_database(FIELD).incomplete_tables.contains("state"));
    network.start_node(FIELD);
    let now = network.now;
    let status = network.get_node(FIELD).get_status(now);
    let unforwarded_count = status.unforwarded_count.unwrap();
    assert!((3..10).contains(&unforwarded_count), "unforwarded_count={unforwarded_count}");
    assert!(status.unsent_count >= status.unforwarded_count, "unsent_count={:?}", status.unsent_count);
}

#[test]
fn restore_keeps_choice_of_followed_messages_and_deletes_expired_text() {
    let (mut network, server) = (copy_fixture(), get_identity(FIELD));
    let (directory, backup_path) = (network.get_data_directory(FIELD), network.directory.path().join("backup.db"));
    create_backup(&directory, &backup_path).unwrap();
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    network.run_for(120);
    network.send_text(FIELD, ROOM, "last");
    let now = network.now;
    network.get_node(FIELD).expire_text(FIXTURE.corrected.log, u32::MAX);
    network.get_node(FIELD).set_urgent_only(now, ROOM, true).unwrap();
    network.run_for(120);
    let expected = network.list_texts(FIELD);
    network.stop_node(FIELD);
    thicket_store::restore_backup(&backup_path, &directory, server, thicket_store::UnsentPolicy::Discard).unwrap();
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
    assert_eq!(network.list_texts(FIELD), expected);
    let now = network.now;
    assert_eq!(network.get_node(FIELD).get_status(now).urgent_only_rooms, [0]);
}

#[test]
fn restore_shows_no_withdrawn_text_while_it_is_cut_off() {
    let mut network = copy_fixture();
    let (directory, backup_path) = (network.get_data_directory(FIELD), network.directory.path().join("backup.db"));
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    network.run_for(120);
    let orders = [ROOM, FIXTURE.private_room].map(|room| (room, network.send_text(HQ, room, "order")));
    network.run_for(120);
    create_backup(&directory, &backup_path).unwrap();
    assert_eq!(network.list_texts(FIELD).iter().filter(|text| *text == "order").count(), 2);
    for (room, target) in orders {
        let now = network.now;
        network.get_node(HQ).send_relation(now, build_draft(room, MessageKind::WITHDRAWAL, ""), target).unwrap();
    }
    network.run_for(120);
    let expected = network.list_texts(FIELD);
    network.stop_node(FIELD);
    thicket_store::restore_backup(&backup_path, &directory, get_identity(FIELD), thicket_store::UnsentPolicy::Discard)
        .unwrap();
    network.start_node(FIELD);
    assert_eq!(network.list_texts(FIELD), expected);
    network.run_for(SETTLING_S);
    assert_eq!(network.list_texts(FIELD), expected);
}

#[test]
fn message_whose_withdrawal_a_restore_discards_can_be_withdrawn_again() {
    let mut network = copy_fixture();
    let (directory, backup_path) = (network.get_data_directory(FIELD), network.directory.path().join("backup.db"));
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    network.run_for(120);
    create_backup(&directory, &backup_path).unwrap();
    let withdraw_order = |network: &mut Network| {
        let (now, draft) = (network.now, build_draft(ROOM, MessageKind::WITHDRAWAL, ""));
        network.get_node(FIELD).send_relation(now, draft, FIXTURE.corrected).unwrap();
        network.run_for(120);
    };
    let has_order =
        |network: &mut Network| [HQ, FIELD].map(|camp| network.list_texts(camp).contains(&"correction".to_owned()));
    network.is_cut = true;
    withdraw_order(&mut network);
    assert_eq!(has_order(&mut network), [true, false]);
    network.stop_node(FIELD);
    thicket_store::restore_backup(&backup_path, &directory, get_identity(FIELD), thicket_store::UnsentPolicy::Discard)
        .unwrap();
    network.is_cut = false;
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
    assert_eq!(has_order(&mut network), [true, true]);
    withdraw_order(&mut network);
    assert_eq!(has_order(&mut network), [false, false]);
}

/// Repairs `FIELD` after the loss of all leaves of the tables and indexes in the SQL list `names`, and lets it recover.
fn repair_without_trees(network: &mut Network, names: &str) {
    network.run_for(200);
    network.stop_node(FIELD);
    zero_pages(network, &find_leaves(network, &format!("name IN ({names})")));
    network.repair_database(FIELD);
    network.start_node(FIELD);
    network.run_for(SETTLING_S);
}

#[test]
fn repair_of_messages_and_their_index_revokes_no_token() {
    let mut network = copy_fixture();
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    network.run_sql(FIELD, |connection| insert_token(connection, b"token", "user-0", &Device::default()));
    repair_without_trees(&mut network, "'messages', 'messages_by_log'");
    assert!(network.run_sql(FIELD, |connection| find_token(connection, b"token")).is_some(), "the token is revoked");
}

#[test]
fn repair_of_messages_and_the_protocol_state_revokes_no_token() {
    for names in [&["'messages', 'state'"][..], &["'messages'", "'state'"]] {
        let mut network = Network::new();
        [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
        network.run_sql(FIELD, |connection| {
            insert_user(connection, "amina", None)?;
            insert_token(connection, b"token", "amina", &Device::default())
        });
        for text_count in [1, 0, 1, 0] {
            network.restart_node(FIELD);
            (0..text_count).for_each(|_| _ = network.send_text(FIELD, ROOM, "report"));
            network.run_for(300);
        }
        network.is_cut = true;
        names.iter().for_each(|trees| repair_without_trees(&mut network, trees));
        network.is_cut = false;
        network.run_for(SETTLING_S);
        assert_eq!(network.list_texts(FIELD), ["report"; 2], "{names:?}");
        assert!(network.run_sql(FIELD, |connection| find_token(connection, b"token")).is_some(), "{names:?}");
    }
}

#[test]
fn own_tombstone_of_a_signed_room_returns_to_its_position_after_a_repair() {
    let mut network = Network::new();
    [HQ, FIELD].into_iter().for_each(|camp| network.start_node(camp));
    network.run_for(200);
    let (now, description) =
        (network.now, Description { name: "orders".into(), access: Access::Open, is_urgent: false });
    let room = network
        .get_node(FIELD)
        .create_room_with_options(
            now,
            &"amina".into(),
            description,
            Vec::new(),
            RoomOptions { is_signed: true, ..RoomOptions::default() },
        )
        .unwrap();
    network.run_for(60);
    let now = network.now;
    network.get_node(HQ).change_room(now, room, &"amina".into(), Change::Join).unwrap();
    network.run_for(60);
    let withdraw_order = |network: &mut Network, target| {
        let now = network.now;
        network.get_node(FIELD).send_relation(now, build_draft(room, MessageKind::WITHDRAWAL, ""), target).unwrap();
    };
    let ids = [(); 20].map(|()| network.send_text(FIELD, room, &"order ".repeat(20)));
    ids.into_iter().step_by(4).for_each(|id| withdraw_order(&mut network, id));
    repair_without_trees(&mut network, "'messages'");
    assert_eq!(network.list_texts(FIELD).iter().filter(|text| text.starts_with("order")).count(), 15);
    assert!(network.count_loss_reports(FIELD) == 0, "a tombstone is still a gap");
}
