//! Two camps continue from the files that each release left in `tests/fixtures`, whose keys are for this test alone.
//!
//! `hq` had several starts, and sent its last three messages while `east` was down. Its last log has no header. The camps of
//! 0.2.0 and 0.3.0 were killed, so their write-ahead logs have commits. In 0.3.0, `hq` also has the signed room `orders`, and has spent
//! most of its allowance on reports to a third camp, `west`, which holds their second copies.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde_json::json;
use thicket_core::{BUILTIN_TEXT_MODEL, Message};
use thicket_server::Server;
use thicket_server::accounts::Accounts;
use thicket_server::config::{ServerConfig, UdpConfig};
use thicket_store::DATABASE_FILE_NAME;
use thicket_store::client::room_requests::list_requests;
use thicket_store::timeline::{TimelineItem, TimelineQuery, read_rows};

use crate::client::{Client, list_strings, open_accounts};
use crate::support::*;

/// The name of each fixture, and the ID of its private room.
const RELEASES: [(&str, &str); 3] =
    [("release-0.1.0", "0-e49aab96"), ("release-0.2.0", "direct-4001977651938800"), ("release-0.3.0", "0-19be6f118")];
const OPEN_TEXTS: [&str; 5] = ["first start", "reply from east", "third start", "unsent", "unsent, without a header"];
const PRIVATE_TEXTS: [&str; 3] = ["private, delivered", "private reply", "private, unsent"];

/// Copies the files of `camp`. Its first link gets the addresses `bind` and `remote`, and any other has no peer.
fn install_fixture(
    deployment: &Deployment,
    (release, camp, is_restored): (&str, &str, bool),
    [bind, remote]: [SocketAddr; 2],
) -> (ServerConfig, String) {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release).join(camp);
    let target = deployment.get_path(&format!("camps/{camp}"));
    fs::create_dir_all(target.join("data")).unwrap();
    for name in ["thicket.toml", "roster.toml", "server.key"] {
        fs::copy(source.join(name), target.join(name)).unwrap();
    }
    fs::set_permissions(target.join("server.key"), fs::Permissions::from_mode(0o600)).unwrap();
    let data_files = [DATABASE_FILE_NAME, "thicket.db-log", "change-count", "page-checksums"];
    for name in data_files.into_iter().filter(|name| source.join(name).exists()) {
        fs::copy(source.join(name), target.join("data").join(name)).unwrap();
    }
    let mut config = deployment.load_config(camp);
    if is_restored {
        // A backup of the first release is a copy of its stopped server's database.
        let backup =
            ["backup.db", DATABASE_FILE_NAME].map(|name| source.join(name)).into_iter().find(|path| path.exists());
        fs::copy(backup.unwrap(), target.join("backup.db")).unwrap();
        let (identity, policy) = (deployment.load_identity(camp), thicket_store::UnsentPolicy::Protect);
        thicket_store::restore_backup(&target.join("backup.db"), &config.data_directory, &identity, policy).unwrap();
    }
    config.links[0].udp = Some(UdpConfig::new(bind, remote));
    for link in &mut config.links[1..] {
        link.udp = Some(UdpConfig::new(bind, allocate_udp_address()));
    }
    (config, fs::read_to_string(source.join("token")).unwrap())
}

async fn start_installed_server((config, token): (ServerConfig, String)) -> (Server, Client) {
    let server = Server::start(config).await.unwrap();
    let client = Client::new(&server, &token);
    (server, client)
}

async fn start_upgraded_server(
    deployment: &Deployment,
    fixture: (&str, &str, bool),
    addresses: [SocketAddr; 2],
) -> (Server, Client) {
    start_installed_server(install_fixture(deployment, fixture, addresses)).await
}

#[tokio::test]
async fn signed_room_survives_upgrade() {
    const TEXTS: [&str; 3] = ["signed, delivered", "signed, stored by west", "signed, unsent"];
    let (deployment, [hq_address, east_address]) = (Deployment::new_empty(), [(); 2].map(|()| allocate_udp_address()));
    let (_hq, lena) =
        start_upgraded_server(&deployment, (RELEASES[2].0, "hq", false), [hq_address, east_address]).await;
    let (_east, omar) =
        start_upgraded_server(&deployment, (RELEASES[2].0, "east", false), [east_address, hq_address]).await;
    omar.wait_for_bodies("orders", &TEXTS).await;
    omar.send_text("orders", "new from east").await;
    lena.wait_for_bodies("orders", &[&TEXTS[..], &["new from east"]].concat()).await;
    assert_eq!(lena.fetch_json("/v1/rooms/orders").await["administrator"], true);
}

#[tokio::test]
async fn spent_allowance_survives_upgrade() {
    const STOP_UNIX_TIME_S: f64 = 1_799_562_968.0;
    let (deployment, addresses) = (Deployment::new_empty(), [(); 2].map(|()| allocate_udp_address()));
    let (config, token) = install_fixture(&deployment, (RELEASES[2].0, "hq", false), addresses);
    let clock_offset_s = STOP_UNIX_TIME_S - UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let faults = json!({"clock_offset_s": clock_offset_s}).to_string();
    fs::write(config.testing.fault_file.as_ref().unwrap(), faults).unwrap();
    let (hq, _) = start_installed_server((config, token)).await;
    // The emulator counted 13,379 of the 20,000 bytes.
    let remaining_bytes = get_report(&hq).await.node.links[1].remaining_budget_bytes.unwrap();
    assert!((1..=20_000 - 13_379).contains(&remaining_bytes), "remaining_budget_bytes is {remaining_bytes}");
}

#[tokio::test]
async fn unsent_messages_and_private_rooms_of_each_release_survive_upgrade_and_restore() {
    for (release, private_room) in RELEASES {
        for is_restored in [false, true] {
            assert_upgrade_keeps_messages(release, private_room, is_restored).await;
        }
    }
}

async fn assert_upgrade_keeps_messages(release: &str, private_room: &str, is_restored: bool) {
    let (deployment, [hq_address, east_address]) = (Deployment::new_empty(), [(); 2].map(|()| allocate_udp_address()));
    let (hq, lena) = start_upgraded_server(&deployment, (release, "hq", is_restored), [hq_address, east_address]).await;
    lena.wait_for_bodies("ops", &OPEN_TEXTS).await;
    // A restore over a database that this release has never run closes the private rooms until a neighbour answers.
    if !is_restored {
        lena.wait_for_bodies(private_room, &PRIVATE_TEXTS).await;
    }
    assert_eq!(get_report(&hq).await.node.unsent_count.map(|count| count >= 3), Some(true));

    let (_east, omar) = start_upgraded_server(&deployment, (release, "east", false), [east_address, hq_address]).await;
    for (room, old_texts) in [("ops", &OPEN_TEXTS[..]), (private_room, &PRIVATE_TEXTS)] {
        omar.wait_for_bodies(room, old_texts).await;
        omar.send_text(room, "new from east").await;
        lena.wait_for_bodies(room, &[old_texts, &["new from east"]].concat()).await;
        lena.send_text(room, "new from hq").await;
        let page = omar.wait_for_bodies(room, &[old_texts, &["new from east", "new from hq"]].concat()).await;
        assert!(!page.to_string().contains(r#""recovered":true"#), "{page}");
    }
}

/// The previous release stored the messages of some of the first release's logs with the present model.
#[tokio::test]
async fn message_that_was_fetched_with_the_wrong_model_gets_its_text_back() {
    let (deployment, addresses) = (Deployment::new_empty(), [(); 2].map(|()| allocate_udp_address()));
    let (hq, lena) = start_upgraded_server(&deployment, ("release-0.1.0", "hq", false), addresses).await;
    lena.wait_for_bodies("ops", &OPEN_TEXTS).await;
    let query = TimelineQuery { rooms: None, positions: 0..u64::MAX, is_newest_first: false, limit: usize::MAX };
    let rows = hq.get_context().readers.read(|connection| read_rows(connection, &query)).unwrap();
    let decode_text = |item| match item {
        TimelineItem::Message(message, _) => hq
            .get_context()
            .codec
            .decode_text(&Message { text_model: BUILTIN_TEXT_MODEL, ..Message::clone(&message) })
            .ok(),
        _ => None,
    };
    let texts = Vec::from_iter(rows.into_iter().map(|row| row.item).filter_map(decode_text));
    assert!(OPEN_TEXTS.iter().all(|&text| texts.contains(&text.to_owned())), "{texts:?}");
}

#[tokio::test]
async fn account_in_an_early_image_of_an_upgraded_server_keeps_its_role() {
    let (deployment, [hq_address, east_address]) = (Deployment::new_empty(), [(); 2].map(|()| allocate_udp_address()));
    let (east, _) =
        start_upgraded_server(&deployment, (RELEASES[1].0, "east", false), [east_address, hq_address]).await;
    let (config, image) = (ServerConfig::clone(&east.get_context().config), deployment.get_path("image"));
    east.stop().await.unwrap();
    Accounts::open(&config).unwrap().add_user("jean", None, &[]).unwrap();
    let east = Server::start(config.clone()).await.unwrap();
    // No later log names an empty one.
    send_text(&east, "cut off").await.unwrap();
    east.stop().await.unwrap();
    copy_files(&config.data_directory, &image);
    let (_hq, lena) =
        start_upgraded_server(&deployment, (RELEASES[1].0, "hq", false), [hq_address, east_address]).await;
    let start_east = async || {
        let east = Server::start(config.clone()).await.unwrap();
        wait_until("the catch-up", async || east.get_context().readers.read(list_requests).unwrap().is_empty()).await;
        (Client::new(&east, &open_accounts(&east).create_token("jean").unwrap().token), east)
    };
    let (jean, east) = start_east().await;
    crate::rooms::create_room(&jean, json!({"name": "water", "access": "open"})).await;
    lena.wait_for_reply("/v1/rooms", |list| list_strings(&list["rooms"], "/name").contains(&"water")).await;
    east.stop().await.unwrap();

    copy_files(&image, &config.data_directory);
    let (jean, _east) = start_east().await;
    jean.call_api("POST /v1/rooms/water/join", json!({})).await;
    assert_eq!(jean.fetch_json("/v1/rooms/water").await["administrator"], true);
}
