//! Rooms created at run time, between the ends of a chain of three servers.

use serde_json::{Value, json};
use thicket_core::directory::{Access, Description};
use thicket_server::Server;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::*;
use crate::federation::{build_chain, start_chain_servers};
use crate::support::*;

/// Returns the servers `hq`, `relay` and `field`, and their users `amina`, `kofi` and `jean`.
pub async fn start_camps(deployment: &Deployment) -> ([Server; 3], [Client; 3]) {
    let servers = start_chain_servers(deployment).await;
    let clients = std::array::from_fn(|index| Client::add_user(&servers[index], ["amina", "kofi", "jean"][index]));
    (servers, clients)
}

pub async fn create_room(client: &Client, settings: Value) -> String {
    get_string(&client.call_api("POST /v1/rooms", settings).await, "room")
}

pub async fn wait_for_membership(client: &Client, room: &str, expected: &str) {
    let is_expected = |entry: &Value| entry["room"] == room && entry["membership"] == expected;
    client.wait_for_reply("/v1/rooms", |list| list["rooms"].as_array().unwrap().iter().any(is_expected)).await;
}

#[tokio::test]
async fn server_joins_an_open_room_with_its_first_user_and_leaves_with_its_last() {
    let deployment = Deployment::new(&build_chain(""));
    let (servers, [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "water", "access": "open"})).await;
    amina.send_text("water", "before the join").await;
    amina.send_text("operations", "marker").await;
    jean.wait_for_bodies("operations", &["marker"]).await;
    wait_for_membership(&jean, &room, "left").await;
    assert_eq!(jean.fetch_status_code("GET /v1/rooms/water/messages").await, 403);

    let lucia = Client::add_user(&servers[2], "lucia");
    for client in [&jean, &lucia] {
        assert_eq!(client.fetch_status_code("POST /v1/rooms/water/join").await, 204);
    }
    assert_eq!(jean.wait_for_bodies(&room, &["before the join"]).await["messages"][0]["history"], true);
    assert_eq!(jean.fetch_status_code("POST /v1/rooms/water/leave").await, 204);
    assert_eq!(jean.send_request("POST /v1/rooms/water/messages", json!({"body": "refused"})).await.0, 403);
    lucia.send_text("water", "still here").await;
    amina.wait_for_bodies(&room, &["before the join", "still here"]).await;
    amina.wait_for_reply("/v1/rooms/water", |details| details["servers"] == json!(["hq", "field"])).await;
    assert_eq!(lucia.fetch_status_code("POST /v1/rooms/water/leave").await, 204);
    amina.wait_for_reply("/v1/rooms/water", |details| details["servers"] == json!(["hq"])).await;
}

#[tokio::test]
async fn direct_messages_sent_before_the_peer_runs_arrive_in_order() {
    let deployment = Deployment::new(&build_chain(""));
    let hq = deployment.start_server("hq").await;
    let amina = Client::add_user(&hq, "amina");
    let room = create_room(&amina, json!({"access": "direct", "invite": ["jean@field"]})).await;
    for (room, body) in [(&*room, "first"), ("operations", "second"), (&room, "third")] {
        amina.send_text(room, body).await;
    }
    let field = deployment.start_server("field").await;
    let jean = Client::add_user(&field, "jean");
    let servers = [deployment.start_server("relay").await, field];
    let mut stream = jean.open_stream("after=0", "").await;
    for expected in ["first", "second", "third"] {
        let (_, message) = stream.read_event("message").await.unwrap();
        assert_eq!(json!([message["body"], message["history"]]), json!([expected, false]));
    }
    assert_eq!(create_room(&jean, json!({"access": "direct", "invite": ["amina@hq"]})).await, room);
    for server in &servers {
        assert_eq!(
            Client::add_user(server, "kofi").fetch_status_code(&format!("GET /v1/rooms/{room}/messages")).await,
            404
        );
    }
}

#[tokio::test]
async fn new_account_gets_room_of_lost_disk_only_from_the_operator() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, _relay, field], [amina, kofi, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "medical"})).await;
    amina.send_text(&room, "before the invitation").await;
    amina.call_api("POST /v1/rooms/medical/invite", json!({"user": "jean@field"})).await;
    wait_for_membership(&jean, &room, "invited").await;
    assert_eq!(jean.fetch_status_code("GET /v1/rooms/medical/messages").await, 403);
    assert_eq!(kofi.fetch_status_code(&format!("POST /v1/rooms/{room}/join")).await, 404);
    assert_eq!(jean.fetch_status_code("POST /v1/rooms/medical/join").await, 204);
    jean.wait_for_bodies(&room, &["before the invitation"]).await;
    jean.send_text(&room, "reply").await;
    amina.wait_for_bodies(&room, &["before the invitation", "reply"]).await;

    field.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();
    let field = deployment.start_server("field").await;
    let new_jean = Client::add_user(&field, "jean");
    let is_unknown = |details: &Value| list_strings(&details["members"], "/membership") == ["joined", "unknown"];
    amina.wait_for_reply("/v1/rooms/medical", is_unknown).await;
    assert_eq!(new_jean.fetch_status_code(&format!("GET /v1/rooms/{room}/messages")).await, 404);

    open_accounts(&field).restore_rooms("jean").unwrap();
    let has_both = |page: &Value| list_strings(&page["messages"], "/body").len() == 2;
    new_jean.wait_for_reply("/v1/rooms/medical/messages", has_both).await;
    amina.wait_for_reply("/v1/rooms/medical", |details| !is_unknown(details)).await;
}

#[tokio::test]
async fn rooms_that_the_operator_restores_before_the_first_contact_return() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&jean, json!({"access": "direct", "invite": ["amina@hq"]})).await;
    jean.send_text(&room, "before the loss").await;
    amina.wait_for_bodies(&room, &["before the loss"]).await;
    relay.stop().await.unwrap();
    field.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();

    let field = deployment.start_server("field").await;
    let new_jean = Client::add_user(&field, "jean");
    create_room(&new_jean, json!({"name": "notes"})).await;
    open_accounts(&field).restore_rooms("jean").unwrap();
    wait_for_hours(&field, 0.05).await;
    let _relay = deployment.start_server("relay").await;
    let watch_membership = async {
        loop {
            assert_eq!(amina.fetch_json(&format!("/v1/rooms/{room}")).await["peer_membership"], "joined");
        }
    };
    let recover_room = async {
        new_jean.wait_for_bodies(&room, &["before the loss"]).await;
        new_jean.send_text(&room, "after the loss").await;
        amina.wait_for_bodies(&room, &["before the loss", "after the loss"]).await;
    };
    tokio::select! { () = watch_membership => {}, () = recover_room => {} }
}

#[tokio::test]
async fn request_that_began_before_a_removal_gets_no_later_message() {
    let deployment = Deployment::new(&build_chain(""));
    let (servers, [amina, ..]) = start_camps(&deployment).await;
    let omar = Client::add_user(&servers[0], "omar");
    let room = create_room(&amina, json!({"name": "medical", "invite": ["omar@hq"]})).await;
    assert_eq!(omar.fetch_status_code("POST /v1/rooms/medical/join").await, 204);
    let body = json!({"search_categories": {"room_events": {"search_term": "removal"}}}).to_string();
    let header = format!(
        "POST /_matrix/client/v3/search HTTP/1.1\r\nHost: hq\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\
         Expect: 100-continue\r\nConnection: close\r\n\r\n",
        omar.token,
        body.len()
    );
    let mut connection = TcpStream::connect(servers[0].get_client_address()).await.unwrap();
    connection.write_all(header.as_bytes()).await.unwrap();
    // The server asks for the body once it has authenticated the request.
    connection.read_u8().await.unwrap();

    amina.call_api("POST /v1/rooms/medical/remove", json!({"user": "omar@hq"})).await;
    amina.send_text(&room, "after the removal").await;
    amina.wait_for_reply("/v1/search?query=removal", |page| page["messages"][0].is_object()).await;
    connection.write_all(body.as_bytes()).await.unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("200 OK") && !response.contains("after the removal"), "{response}");
}

#[tokio::test]
async fn sender_in_an_urgent_room_learns_which_servers_have_the_message() {
    let deployment = Deployment::new(&build_chain(""));
    let (_servers, [amina, _, jean]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "orders", "urgent": true, "invite": ["jean@field"]})).await;
    wait_for_membership(&jean, &room, "invited").await;
    assert_eq!(jean.fetch_status_code("POST /v1/rooms/orders/join").await, 204);
    let path = format!("/v1/rooms/orders/messages/{}/delivery", amina.send_text(&room, "evacuate").await);
    assert_eq!(jean.wait_for_bodies(&room, &["evacuate"]).await["messages"][0]["priority"], "urgent");

    let delivery = amina.wait_for_reply(&path, |delivery| delivery["forwarded"] == true).await;
    assert_eq!(delivery["unanswered"], json!(["field"]));
    assert_eq!(jean.fetch_status_code(&format!("POST {path}")).await, 403);
    amina.call_api(&format!("POST {path}"), json!({})).await;
    let delivery = amina.wait_for_reply(&path, |delivery| delivery["in_progress"] == false).await;
    assert_eq!(delivery["confirmed"], json!(["hq", "field"]));
}

#[tokio::test]
async fn identifier_of_left_private_room_does_not_select_open_room_with_that_name() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let room = create_room(&amina, json!({"name": "security"})).await;
    // The API refuses such a name, but an older server does not.
    let description = Description { name: room.clone(), access: Access::Open, is_urgent: false };
    let creation =
        server.get_context().node.call(|node, now| node.create_room(now, &"amina".into(), description, Vec::new()));
    let open_room = creation.await.unwrap().unwrap();
    amina.call_api(&format!("POST /_matrix/client/v3/join/!{:x}:thicket", open_room.0), json!({})).await;
    assert_eq!(amina.fetch_status_code(&format!("POST /v1/rooms/{room}/leave")).await, 204);
    assert_eq!(amina.send_request(&format!("POST /v1/rooms/{room}/messages"), json!({"body": "secret"})).await.0, 404);
}
