//! An answer that may lack messages says so, and none has a message that is gone.

use serde_json::{Value, json};
use thicket_server::keys::generate_secret;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::client::*;
use crate::federation::build_chain;
use crate::remote_messages::*;
use crate::rooms::start_camps;
use crate::support::*;

#[tokio::test]
async fn search_and_export_report_a_room_of_which_only_urgent_messages_arrive() {
    let deployment = Deployment::new(&build_chain(""));
    let (servers, [_, _, jean]) = start_camps(&deployment).await;
    for is_urgent_only in [false, true] {
        open_accounts(&servers[2]).set_urgent_only("operations", is_urgent_only).unwrap();
        jean.wait_for_reply("/v1/search?query=x", |page| page["urgent_only"] == is_urgent_only).await;
        let file = jean.build_request("GET /v1/export").send().await.unwrap().text().await.unwrap();
        assert_eq!(file.contains("incomplete: this camp receives only the urgent"), is_urgent_only, "{file}");
    }
}

#[tokio::test]
async fn search_and_export_report_a_cut_off_camp_until_it_has_caught_up() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, relay, _field], [_, _, jean]) = start_camps(&deployment).await;
    let is_complete = |page: &Value| page["catching_up"] == false && page["unreachable"] == false;
    jean.wait_for_reply("/v1/search?query=x", is_complete).await;
    relay.stop().await.unwrap();
    jean.wait_for_reply("/v1/status", |status| status["connected"] == false).await;
    assert_eq!(jean.fetch_json("/v1/search?query=x").await["unreachable"], true);
    let file = jean.build_request("GET /v1/export").send().await.unwrap().text().await.unwrap();
    assert_contains(file, &["incomplete: some camps of this room cannot be reached"]);
    let _relay = deployment.start_server("relay").await;
    jean.wait_for_reply("/v1/search?query=x", is_complete).await;
}

#[tokio::test]
async fn search_reports_a_held_message_as_soon_as_it_is_previewed() {
    let deployment =
        Deployment::new(&build_chain("").replace(crate::federation::LINK_FIELDS, "bps = 600, latency_ms = 1000"));
    let (_servers, [amina, kofi, _]) = start_camps(&deployment).await;
    kofi.wait_for_reply("/v1/search?query=x", |page| page["catching_up"] == false).await;
    let mut stream = kofi.open_stream("", "").await;
    amina.send_text("operations", &String::from_iter((0..120).map(|_| hex::encode(generate_secret())))).await;
    amina.send_urgent_text("evacuate").await;
    stream.read_event("preview").await.unwrap();
    let page = kofi.fetch_json("/v1/search?query=evacuate").await;
    assert!(page["catching_up"] == true || page["messages"][0]["shown_at_ms"].is_u64(), "{page}");
}

#[tokio::test]
async fn export_over_http_1_0_states_its_length() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    amina.send_text("operations", "3 casualties").await;
    let mut stream = tokio::net::TcpStream::connect(server.get_client_address()).await.unwrap();
    let request = format!("GET /v1/export HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", amina.token);
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    assert_contains(head, &[&format!("content-length: {}", body.len())]);
    assert_contains(body, &["3 casualties"]);
}

#[tokio::test]
async fn expired_message_is_neither_streamed_nor_unread() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let (cursor, _) = jean.open_stream("", "").await.read_event("ready").await.unwrap();
    let id = amina.send_urgent_text("expired").await;
    amina.send_text("operations", "kept").await;
    assert_eq!(jean.count_unread().await, json!([2, 1]));
    expire_messages(&server, &id).await;
    wait_until("the unread count", async || jean.count_unread().await == json!([1, 0])).await;
    wait_until("the stream", async || {
        jean.open_stream("", &cursor).await.read_event("message").await.unwrap().1["body"] == "kept"
    })
    .await;
}
