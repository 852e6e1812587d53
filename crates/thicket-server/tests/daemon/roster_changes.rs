//! Roster updates lose no message and hide no gap, also at a camp that gets them late.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use thicket_core::MessageId;
use thicket_server::Server;
use thicket_server::keys::{PublicKey, ServerKey};
use thicket_server::loaded_config::LoadedFiles;
use thicket_server::provision::replace_coalition_key;

use crate::client::*;
use crate::federation::{apply_updates, build_chain};
use crate::rooms::{create_room, start_camps, wait_for_membership};
use crate::support::*;

pub fn add_room(chain: &str, fields: &str) -> String {
    chain.replace("{ name = 'operations' }", &format!("{{ name = 'operations' }}, {{ {fields} }}"))
}

async fn trust_key(coalition_key: PublicKey, files: &LoadedFiles, server: &Server) {
    files.trust_coalition_key(coalition_key).unwrap();
    assert_eq!(request_operator(server, "localhost", "POST /roster/reload", "").await.0, 200);
}

async fn join_room(client: &Client, room: &str) {
    wait_for_membership(client, room, "left").await;
    client.call_api(&format!("POST /v1/rooms/{room}/join"), json!({})).await;
}

#[tokio::test]
async fn camp_that_learns_late_of_a_large_room_gets_all_of_its_messages() {
    let absent_camps = String::from_iter((0..200).map(|index| format!("{{ name = 'camp-{index}' }}, ")));
    let chain = build_chain("").replace("{ name = 'field'", &format!("{absent_camps}{{ name = 'field'"));
    let deployment = Deployment::new(&chain);
    let ([hq, _relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    let [hq_files, field_files] = ["hq", "field"].map(|camp| LoadedFiles::load(deployment.load_config(camp)).unwrap());
    let coalition_key = replace_coalition_key(&deployment.get_path(""), None).unwrap();
    deployment.provision_text(&add_room(&chain, "name = 'cholera'")).unwrap();
    trust_key(coalition_key, &hq_files, &hq).await;
    apply_updates(&deployment, &hq).await;
    join_room(&amina, "cholera").await;
    let bodies = Vec::from_iter((0..15).map(|index| format!("case {index}")));
    for body in &bodies {
        amina.send_text("cholera", body).await;
    }
    amina.send_text("operations", "radio check").await;
    jean.wait_for_bodies("operations", &["radio check"]).await;

    trust_key(coalition_key, &field_files, &field).await;
    join_room(&jean, "cholera").await;
    jean.wait_for_bodies("cholera", &Vec::from_iter(bodies.iter().map(String::as_str))).await;
}

#[tokio::test]
async fn added_camp_gets_the_history_of_a_camp_that_has_left_the_room() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let ([hq, _relay, _field], [amina, kofi, jean]) = start_camps(&deployment).await;
    deployment.provision_text(&add_room(&chain, "name = 'logistics', camps = ['hq', 'relay']")).unwrap();
    apply_updates(&deployment, &hq).await;
    join_room(&kofi, "logistics").await;
    kofi.send_text("logistics", "the bridge is mined").await;
    kofi.send_text("operations", "good night").await;
    for client in [&amina, &jean] {
        client.wait_for_bodies("operations", &["good night"]).await;
    }
    deployment.provision_text(&add_room(&chain, "name = 'logistics', camps = ['hq', 'field']")).unwrap();
    apply_updates(&deployment, &hq).await;
    join_room(&jean, "logistics").await;
    jean.wait_for_bodies("logistics", &["the bridge is mined"]).await;
}

#[tokio::test]
async fn gap_stays_visible_after_its_origin_has_left_or_is_retired() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let ([hq, _relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "medical", "invite": ["jean@field"]})).await;
    wait_for_membership(&jean, &room, "invited").await;
    jean.call_api(&format!("POST /v1/rooms/{room}/join"), json!({})).await;
    jean.call_api(&format!("POST /v1/rooms/{room}/leave"), json!({})).await;
    let id: MessageId = jean.send_text("operations", "closing").await.parse().unwrap();
    amina.wait_for_bodies("operations", &["closing"]).await;
    deployment.provision_text(&chain.replace("name = 'field'", "name = 'field', retired = true")).unwrap();
    apply_updates(&deployment, &hq).await;
    amina.wait_for_reply("/v1/rooms/operations", |room| room["server_count"] == 2).await;

    let gap = thicket_core::Gap { log: id.log, start: id.sequence + 1, end: id.sequence + 8 };
    let show_gap =
        hq.get_context().node.call(move |node, _| thicket_core::Storage::show_gap(node.get_storage_mut(), gap));
    show_gap.await.unwrap().unwrap();
    for room in ["operations", &room] {
        assert_eq!(
            amina.fetch_json(&format!("/v1/rooms/{room}/messages")).await["gaps"][0]["origin"],
            "field",
            "{room}"
        );
    }
}

#[tokio::test]
async fn message_for_a_replaced_key_is_read_after_that_key_file_is_deleted() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let ([hq, relay, field], [amina, kofi, jean]) = start_camps(&deployment).await;
    relay.stop().await.unwrap();
    let room = create_room(&jean, json!({"access": "direct", "invite": ["amina@hq"]})).await;
    jean.send_text(&room, "we need insulin").await;
    jean.send_text("operations", "the generator is failing").await;
    hq.stop().await.unwrap();
    let relay = deployment.start_server("relay").await;
    Client::new(&relay, &kofi.token).wait_for_bodies("operations", &["the generator is failing"]).await;
    jean.wait_for_reply("/v1/status", |status| status["unforwarded_count"] == 0).await;
    field.stop().await.unwrap();
    relay.stop().await.unwrap();

    let key = ServerKey::generate();
    key.save(&deployment.get_path("camps/hq/new.key")).unwrap();
    let fields = format!("name = 'hq', public_key = '{}', key_file = 'new.key'", key.get_public_key());
    deployment
        .provision_text(&chain.replace("name = 'hq'", &format!("{fields}, previous_key_file = 'server.key'")))
        .unwrap();
    deployment.start_server("hq").await.stop().await.unwrap();
    deployment.provision_text(&chain.replace("name = 'hq'", &fields)).unwrap();
    let replaced_key = ServerKey::load(&deployment.get_path("camps/hq/server.key")).unwrap();
    std::fs::remove_file(deployment.get_path("camps/hq/server.key")).unwrap();
    let (hq, _relay) = (deployment.start_server("hq").await, deployment.start_server("relay").await);
    Client::new(&hq, &amina.token).wait_for_bodies(&room, &["we need insulin"]).await;
    assert!(!has_bytes_on_disk(&hq, &replaced_key.0), "the database has the replaced private key");
}

#[tokio::test]
async fn camp_that_learns_late_of_its_removal_shows_no_later_message_until_it_is_added_again() {
    let build_file = |camps: &str| add_room(&build_chain(""), &format!("name = 'security', camps = [{camps}]"));
    let deployment = Deployment::new(&build_file("'hq', 'field'"));
    let ([hq, _relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    for client in [&amina, &jean] {
        join_room(client, "security").await;
    }
    amina.send_text("security", "the road is open").await;
    let [hq_files, field_files] = ["hq", "field"].map(|camp| LoadedFiles::load(deployment.load_config(camp)).unwrap());
    let coalition_key = replace_coalition_key(&deployment.get_path(""), None).unwrap();
    trust_key(coalition_key, &hq_files, &hq).await;
    deployment.provision_text(&build_file("'hq'")).unwrap();
    apply_updates(&deployment, &hq).await;
    amina.wait_for_reply("/v1/rooms/security", |room| room["server_count"] == 1).await;
    amina.send_text("security", "the convoy leaves at six").await;
    amina.send_text("operations", "radio check").await;
    jean.wait_for_bodies("operations", &["radio check"]).await;
    jean.wait_for_bodies("security", &["the road is open"]).await;

    deployment.provision_text(&build_file("'hq', 'field'")).unwrap();
    apply_updates(&deployment, &hq).await;
    amina.wait_for_reply("/v1/rooms/security", |room| room["server_count"] == 2).await;
    amina.send_text("security", "welcome back").await;
    let path = "/v1/rooms/security/messages";
    jean.wait_for_reply(path, |page| list_strings(&page["messages"], "/body").contains(&"welcome back")).await;
    trust_key(coalition_key, &field_files, &field).await;
    // A server that is in the room again may fetch the withheld message before or after the next one arrives.
    let expected = BTreeSet::from(["the road is open", "the convoy leaves at six", "welcome back"]);
    let is_complete = |page: &Value| BTreeSet::from_iter(list_strings(&page["messages"], "/body")) == expected;
    assert_eq!(list_strings(&jean.wait_for_reply(path, is_complete).await["messages"], "/body").len(), 3);
}

#[tokio::test]
async fn retirement_that_a_restore_discards_is_sent_again() {
    let chain = build_chain("");
    let (deployment, policy) = (Deployment::new(&chain), thicket_store::UnsentPolicy::Discard);
    let (hq, backup_path) = (deployment.start_server("hq").await, deployment.get_path("backup.db"));
    let config = deployment.load_config("hq");
    thicket_store::create_backup(&config.data_directory, &backup_path).unwrap();
    // The coordinator's new roster files must not reach the camps.
    let relay_config = deployment.load_config("relay");
    let rosters = [&config.roster_file, &relay_config.roster_file].map(|path| (path, std::fs::read(path).unwrap()));
    deployment.provision_text(&chain.replace("{ name = 'field',", "{ name = 'field', retired = true,")).unwrap();
    rosters.iter().for_each(|(path, content)| std::fs::write(path, content).unwrap());
    apply_updates(&deployment, &hq).await;
    hq.stop().await.unwrap();
    thicket_store::restore_backup(&backup_path, &config.data_directory, &deployment.load_identity("hq"), policy)
        .unwrap();

    let (_hq, relay) = (deployment.start_server("hq").await, deployment.start_server("relay").await);
    wait_until("the retirement", async || relay.get_context().node.get_roster().servers[2].retired).await;
}
