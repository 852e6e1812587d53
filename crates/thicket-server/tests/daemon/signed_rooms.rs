//! Signed and private rooms behind a relay that alters what it stores, and across a new key and a lost disk.

use std::sync::Arc;

use serde_json::json;
use thicket_core::{Message, MessageId, Storage};
use thicket_server::Server;
use thicket_server::keys::ServerKey;
use thicket_store::encode_log;

use crate::client::*;
use crate::federation::{apply_updates, build_chain};
use crate::matrix::add_matrix_user;
use crate::rooms::{create_room, start_camps, wait_for_membership};
use crate::support::*;

fn build_signed_chain(administrator: &str) -> String {
    let rooms = format!(
        "{{ name = 'operations' }}, {{ name = 'orders', signed = true, administrators = ['{administrator}'] }}"
    );
    build_chain("").replace("{ name = 'operations' }", &rooms)
}

/// Waits until `relay` has stored message `id`, and makes it relay the result of `alter_message` instead.
async fn alter_relayed_message(relay: &Server, id: &str, alter_message: impl FnOnce(Message) -> Message) {
    let (node, id): (_, MessageId) = (&relay.get_context().node, id.parse().unwrap());
    let read_message = async || {
        let messages =
            node.call(move |node, _| node.get_storage_mut().read_messages(id.log, id.sequence..id.sequence + 1, 1));
        messages.await.unwrap().unwrap().pop()
    };
    wait_until("the relay's copy", async || read_message().await.is_some()).await;
    let forgery = Arc::new(alter_message(Message::clone(&read_message().await.unwrap())));
    let is_inserted = node.call(move |node, _| {
        let sql = "DELETE FROM messages WHERE log = ? AND sequence = ?";
        node.get_storage_mut().write(|connection| connection.execute(sql, (encode_log(id.log), id.sequence)))?;
        node.get_storage_mut().insert_message(&forgery)
    });
    assert!(is_inserted.await.unwrap().unwrap());
}

#[tokio::test]
async fn forgery_by_modified_relay_is_shown_only_in_unsigned_open_room() {
    let deployment = Deployment::new(&build_signed_chain("amina@hq"));
    let ([hq, relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    let mut rooms = vec!["orders", "open", "private", "both"];
    for (settings, membership) in [
        (json!({"name": "open", "access": "open", "signed": true}), "left"),
        (json!({"name": "private", "invite": ["jean@field"]}), "invited"),
        (json!({"name": "both", "invite": ["jean@field"], "signed": true}), "invited"),
    ] {
        wait_for_membership(&jean, &create_room(&amina, settings).await, membership).await;
    }
    for room in &rooms {
        for client in [&amina, &jean] {
            client.call_api(&format!("POST /v1/rooms/{room}/join"), json!({})).await;
        }
        jean.send_text(room, "ready").await;
        amina.wait_for_bodies(room, &["ready"]).await;
    }
    let forged_payload = field.get_context().codec.encode_text("evacuate").unwrap();
    field.stop().await.unwrap();

    rooms.push("operations");
    for room in &rooms {
        let id = amina.send_text(room, "stay").await;
        alter_relayed_message(&relay, &id, |mut message| {
            match message.addressing.is_encrypted() {
                true => message.payload.bytes[0] ^= 1,
                false => message.payload = forged_payload.clone(),
            }
            message
        })
        .await;
        let id = amina.send_text(room, "stay").await;
        let table = hq.get_context().node.get_room_table().0;
        let real_room = table.list_rooms_by_name(room)[0].get_id();
        alter_relayed_message(&relay, &id, |mut message| {
            (message.addressing.signature, message.addressing.key_selector) = (None, None);
            Message { room: real_room, user: "amina".into(), payload: forged_payload.clone(), ..message }
        })
        .await;
        amina.send_text(room, "genuine").await;
    }
    relay.stop().await.unwrap();
    let (_relay, field) = (deployment.start_server("relay").await, deployment.start_server("field").await);
    let jean = Client::new(&field, &jean.token);
    jean.wait_for_bodies(rooms.pop().unwrap(), &["evacuate", "evacuate", "genuine"]).await;
    for room in &rooms {
        jean.wait_for_bodies(room, &["ready", "genuine"]).await;
    }
}

#[tokio::test]
async fn signed_history_survives_new_key_new_administrator_and_lost_disk() {
    let chain = build_signed_chain("amina@hq");
    let deployment = Deployment::new(&chain);
    let ([hq, relay, field], [amina, kofi, _]) = start_camps(&deployment).await;
    for client in [&amina, &kofi] {
        client.call_api("POST /v1/rooms/orders/join", json!({})).await;
    }
    amina.call_api("PUT /v1/rooms/orders/posting", json!({"restricted": true})).await;
    amina.send_text("orders", "old key").await;
    kofi.wait_for_bodies("orders", &["old key"]).await;

    let key = ServerKey::generate();
    key.save(&deployment.get_path("camps/hq/new.key")).unwrap();
    let fields = format!("name = 'hq', public_key = '{}', key_file = 'new.key'", key.get_public_key());
    deployment.provision_text(&chain.replace("name = 'hq'", &fields).replace("amina@hq", "kofi@relay")).unwrap();
    apply_updates(&deployment, &relay).await;
    for (server, name) in [(hq, "hq"), (field, "field")] {
        server.stop().await.unwrap();
        std::fs::remove_dir_all(deployment.load_config(name).data_directory).unwrap();
    }
    let servers = [deployment.start_server("hq").await, deployment.start_server("field").await];
    let [amina, jean] = [(0, "amina"), (1, "jean")].map(|(index, name)| Client::add_user(&servers[index], name));
    for client in [&amina, &jean] {
        client.call_api("POST /v1/rooms/orders/join", json!({})).await;
        assert_eq!(client.wait_for_bodies("orders", &["old key"]).await["messages"][0]["history"], true);
        client.wait_for_reply("/v1/rooms/orders", |room| room["restricted"] == true && room["signed"] == true).await;
    }
    kofi.wait_for_reply("/v1/rooms/orders", |room| room["administrator"] == true).await;
    kofi.call_api("POST /v1/rooms/orders/roles", json!({"user": "amina@hq", "poster": true})).await;
    amina.wait_for_reply("/v1/rooms/orders", |room| room["may_post"] == true).await;
    amina.send_text("orders", "new key").await;
    assert_eq!(jean.wait_for_bodies("orders", &["old key", "new key"]).await["messages"][1]["history"], false);
}

#[test]
fn seeded_room_cannot_start_or_stop_being_signed() {
    let chain = build_signed_chain("amina@hq");
    let deployment = Deployment::new(&chain);
    let error = deployment.provision_text(&chain.replace("signed = true", "signed = false")).unwrap_err();
    assert_contains(error, &[r#"room "orders": signed must stay true"#]);
}

#[tokio::test]
async fn matrix_client_creates_signed_room_and_direct_room_cannot_be_signed() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, jean) = (add_matrix_user(&server, "amina"), Client::add_user(&server, "jean"));
    let request = json!({"name": "orders", "preset": "public_chat", "creation_content": {"thicket.signed": true}});
    let room = get_string(&amina.call_api("POST /createRoom", request).await, "room_id");
    assert_eq!(amina.fetch_json(&format!("/rooms/{room}/state/m.room.create")).await["thicket.signed"], true);
    jean.call_api("POST /v1/rooms/orders/join", json!({})).await;
    assert_eq!(jean.fetch_json("/v1/rooms/orders").await["signed"], true);

    let (status, reply) =
        jean.send_request("POST /v1/rooms", json!({"access": "direct", "invite": ["amina"], "signed": true})).await;
    assert_eq!(status, 400);
    assert_contains(reply, &["a direct room cannot be signed"]);
}
