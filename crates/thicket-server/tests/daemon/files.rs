//! Photos and files through the client APIs of running servers.

use std::io::Cursor;

use serde_json::{Value, json};
use thicket_core::Storage;
use thicket_server::Server;
use thicket_server::keys::generate_secret;
use thicket_store::UnsentPolicy;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::client::*;
use crate::federation::{LINK_FIELDS, build_chain, start_chain_servers};
use crate::support::*;

fn build_png() -> Vec<u8> {
    let (image, mut png) =
        (image::RgbImage::from_fn(800, 600, |x, y| [x as u8, y as u8, 0].into()), Cursor::new(Vec::new()));
    image.write_to(&mut png, image::ImageFormat::Png).unwrap();
    png.into_inner()
}

/// It does not compress, so its start appears as it is in every unencrypted copy.
fn build_noise() -> Vec<u8> {
    (0..30).flat_map(|_| generate_secret()).collect()
}

async fn upload_file(client: &Client, room_and_query: &str, key: Option<&str>, bytes: &[u8]) -> (u16, Value) {
    let request = client.build_request(&format!("POST /v1/rooms/{}", room_and_query.replace('?', "/files?")));
    read_reply(key.iter().fold(request, |request, key| request.header("Idempotency-Key", *key)).body(bytes.to_vec()))
        .await
}

/// Returns the path of the message.
async fn post_file(client: &Client, room: &str, query: &str, bytes: &[u8]) -> String {
    let (status, reply) = upload_file(client, &format!("{room}?{query}"), None, bytes).await;
    assert_eq!(status, 201, "{reply}");
    format!("/v1/rooms/{room}/messages/{}", get_string(&reply, "message_id"))
}

async fn download_file(client: &Client, path: &str) -> reqwest::Response {
    client.build_request(&format!("GET {path}/file/content")).send().await.unwrap().error_for_status().unwrap()
}

async fn fetch_file(client: &Client, path: &str) -> Vec<u8> {
    client.wait_for_reply(path, |message| message["file"].is_object()).await;
    client.call_api(&format!("POST {path}/file"), json!({})).await;
    client.wait_for_reply(&format!("{path}/file"), |status| status["state"] == "stored").await;
    download_file(client, path).await.bytes().await.unwrap().to_vec()
}

async fn start_single_server(deployment: &Deployment) -> (Server, Client) {
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    (server, client)
}

#[tokio::test]
async fn photo_is_described_to_the_room_and_fetched_on_request() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, _relay, field] = start_chain_servers(&deployment).await;
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    let path = post_file(&amina, "operations", "caption=The+bridge&name=IMG_1.png", &build_png()).await;
    post_file(&amina, "operations", "", &build_png()).await;
    let page = jean.wait_for_bodies("operations", &["The bridge", "[photo]"]).await;
    let file = &page["messages"][0]["file"];
    assert!(file["photo"] == true && file["bytes"].as_u64().unwrap() <= 4000, "{file}");

    let status = jean.fetch_json(&format!("{path}/file")).await;
    assert!(
        status["state"] == "remote" && status["received_bytes"] == 0 && status["expected_wait_s"].is_u64(),
        "{status}"
    );
    let (code, error) = jean.send_request(&format!("GET {path}/file/content"), json!({})).await;
    assert_eq!((code, error["reason"].as_str()), (409, Some("file_not_stored")));
    let photo = fetch_file(&jean, &path).await;
    assert_eq!(photo, download_file(&amina, &path).await.bytes().await.unwrap());
    assert_eq!(image::load_from_memory(&photo).unwrap().into_rgb8().dimensions(), (320, 240));

    let sync = jean.fetch_json("/_matrix/client/v3/sync").await.to_string();
    assert_contains(
        sync,
        &["\"[photo, ", " kB: fetch it on this camp's Thicket page] The bridge\"", "Thicket page]\""],
    );
    assert_eq!(jean.fetch_json("/v1/search?query=bridge").await["messages"][0]["file"], *file);
}

#[tokio::test]
async fn search_finds_a_captioned_file_by_its_name_until_it_is_withdrawn() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (_server, amina) = start_single_server(&deployment).await;
    let path = post_file(&amina, "operations", "caption=Arrivals+today&name=Manifest-7.csv", b"a,b").await;
    for query in ["manifest-7", "arrivals", "today+manifest"] {
        let reply = amina.fetch_json(&format!("/v1/search?query={query}")).await;
        assert_eq!(list_strings(&reply["messages"], "/body"), ["Arrivals today"], "query={query}");
    }
    amina.call_api(&format!("POST {path}/withdrawal"), json!({})).await;
    amina.wait_for_reply("/v1/search?query=manifest", |reply| reply["messages"] == json!([])).await;
}

#[tokio::test]
async fn matrix_edit_of_a_caption_keeps_the_notice_of_its_photo() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (_server, amina) = start_single_server(&deployment).await;
    let path = post_file(&amina, "operations", "caption=North+bridge", &build_png()).await;
    amina.call_api(&format!("POST {path}/corrections"), json!({"body": "South bridge"})).await;
    let sync = amina.fetch_json("/_matrix/client/v3/sync").await;
    let events = &sync["rooms"]["join"][crate::matrix::OPERATIONS]["timeline"]["events"];
    let expected_body = get_string(&events[0]["content"], "body").replace("North", "South");
    assert!(expected_body.starts_with("[photo, "), "{events}");
    for edit in [&events[1], &events[0]["unsigned"]["m.relations"]["m.replace"]] {
        assert_eq!(edit["content"]["m.new_content"]["body"], expected_body);
    }
}

#[tokio::test]
async fn withdrawal_erases_a_file_from_every_disk() {
    let deployment = Deployment::new(&build_chain(""));
    let servers = start_chain_servers(&deployment).await;
    let (amina, jean) = (Client::add_user(&servers[0], "amina"), Client::add_user(&servers[2], "jean"));
    let content = build_noise();
    let path = post_file(&amina, "operations", "name=list.bin", &content).await;
    assert_eq!(fetch_file(&jean, &path).await, content);
    let count_copies = || servers.iter().filter(|server| has_bytes_on_disk(server, &content[..24])).count();
    assert_eq!(count_copies(), 3);
    amina.call_api(&format!("POST {path}/withdrawal"), json!({})).await;
    let message = jean.wait_for_reply(&path, |message| message["withdrawn"] == true).await;
    assert!(message.get("file").is_none());
    assert_eq!(jean.send_request(&format!("GET {path}/file/content"), json!({})).await.1["reason"], "withdrawn");
    wait_for_erasure(async || count_copies() == 0).await;
}

#[tokio::test]
async fn private_file_is_hidden_from_relays_and_from_other_users() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain_servers(&deployment).await;
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    let settings = json!({"name": "medical", "access": "invite_only", "invite": ["jean@field"]});
    let room = get_string(&amina.call_api("POST /v1/rooms", settings).await, "room");
    wait_until("the invitation", async || jean.fetch_status_code(&format!("POST /v1/rooms/{room}/join")).await < 300)
        .await;
    let content = build_noise();
    let path = post_file(&amina, &room, "name=patients.bin", &content).await;
    assert_eq!(fetch_file(&jean, &path).await, content);
    assert!(!has_bytes_on_disk(&relay, &content[..24]) && !has_bytes_on_disk(&relay, b"patients"));

    let stranger = Client::add_user(&field, "omar");
    for path in [path.clone(), path.replace(&room, "operations")] {
        for request_line in ["GET {}/file", "POST {}/file", "DELETE {}/file", "GET {}/file/content"] {
            assert_eq!(stranger.fetch_status_code(&request_line.replace("{}", &path)).await, 404, "{request_line}");
        }
    }
}

#[tokio::test]
async fn markup_is_only_ever_a_download() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (_server, amina) = start_single_server(&deployment).await;
    let markup = "<svg xmlns='http://www.w3.org/2000/svg'><script>alert(1)</script></svg>".repeat(9);
    let path = post_file(&amina, "operations", "name=..%2Fa%20b%0D%0Aé.svg", markup.as_bytes()).await;
    assert_eq!(amina.fetch_json(&path).await["body"], "a b__é.svg");
    let response = download_file(&amina, &path).await;
    let names = ["content-type", "content-disposition", "content-security-policy", "x-content-type-options"];
    let expected = [
        "application/octet-stream",
        "attachment; filename*=UTF-8''a%20b__%C3%A9.svg",
        "sandbox; default-src 'none'",
        "nosniff",
    ];
    assert_eq!(names.map(|name| response.headers()[name].to_str().unwrap()), expected);
    assert_eq!(response.text().await.unwrap(), markup);
}

#[tokio::test]
async fn bad_uploads_are_refused_and_a_retry_saves_one_message() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (_server, amina) = start_single_server(&deployment).await;
    let png = build_png();
    let cases =
        [(&[][..], 400, "empty_file"), (&[7; 65_537], 413, "file_too_large"), (&png[..900], 400, "malformed_file")];
    for (bytes, code, reason) in cases {
        let (status, error) = upload_file(&amina, "operations?", None, bytes).await;
        assert_eq!((status, error["reason"].as_str()), (code, Some(reason)));
    }
    let first = upload_file(&amina, "operations?", Some("key"), &png).await;
    assert_eq!(upload_file(&amina, "operations?", Some("key"), &png).await, first);
    assert_eq!(upload_file(&amina, "operations?", Some("key"), b"other").await.1["reason"], "key_reused");
    amina.wait_for_bodies("operations", &["[photo]"]).await;
}

#[tokio::test]
async fn backup_has_the_files_and_a_restore_keeps_later_ones() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, _relay, field] = start_chain_servers(&deployment).await;
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    let (data_directory, backup_path) = (deployment.load_config("hq").data_directory, deployment.get_path("backup.db"));
    let contents = [build_noise(), build_noise()];
    let earlier_path = post_file(&amina, "operations", "name=earlier", &contents[0]).await;
    thicket_store::create_backup(&data_directory, &backup_path).unwrap();
    assert!(std::fs::read(&backup_path).unwrap().windows(24).any(|bytes| bytes == &contents[0][..24]));
    let later_path = post_file(&amina, "operations", "name=later", &contents[1]).await;
    jean.wait_for_bodies("operations", &["earlier", "later"]).await;
    hq.stop().await.unwrap();
    let identity = deployment.load_identity("hq");
    thicket_store::restore_backup(&backup_path, &data_directory, &identity, UnsentPolicy::Discard).unwrap();
    let _hq = deployment.start_server("hq").await;
    assert_eq!([fetch_file(&jean, &earlier_path).await, fetch_file(&jean, &later_path).await], contents);
}

#[tokio::test]
async fn retention_erases_a_file() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let mut config = deployment.load_config("hq");
    (config.retention.days, config.testing.time_scale) = (0.1, 5000.0);
    let (server, content) = (Server::start(config).await.unwrap(), build_noise());
    post_file(&Client::add_user(&server, "amina"), "operations", "", &content).await;
    wait_until("the deletion", async || !has_bytes_on_disk(&server, &content[..24])).await;
    assert!(get_report(&server).await.uptime_s >= 0.1 * 86_400.0);
}

/// Returns once `origin` has the acknowledgement of the last chunk, which precedes the text `marker`.
async fn fetch_and_confirm(reader: &Client, origin: &Client, path: &str, marker: &str) {
    fetch_file(reader, path).await;
    reader.send_text("operations", marker).await;
    let has_marker = async || origin.fetch_json("/v1/rooms/operations/messages").await.to_string().contains(marker);
    wait_until("the marker", has_marker).await;
}

#[tokio::test]
async fn status_counts_a_file_unless_two_reachable_camps_hold_it() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain_servers(&deployment).await;
    let sender = Client::add_user(&relay, "amina");
    let path = post_file(&sender, "operations", "", &build_noise()).await;
    let has_status = async |text| get_report(&relay).await.to_string().contains(text);
    let get_file_count = async || get_report(&relay).await.unfetched_file_count;
    wait_until("the advice", async || has_status("closing this camp can lose 1 photos or files").await).await;
    fetch_and_confirm(&Client::add_user(&field, "jean"), &sender, &path, "first fetch").await;
    assert_eq!(get_file_count().await, Some(1));

    // The second holder's fetch must not hide the earlier disk loss of the first.
    field.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.load_config("field").data_directory).unwrap();
    let field = deployment.start_server("field").await;
    let jean = Client::add_user(&field, "jean");
    jean.wait_for_reply(&path, |message| message["file"].is_object()).await;
    wait_until("the recovery", async || !get_report(&field).await.node.is_catching_up).await;
    fetch_and_confirm(&Client::add_user(&hq, "omar"), &sender, &path, "second fetch").await;
    wait_until("the reconnection", async || get_report(&relay).await.node.unreachable_servers.is_empty()).await;
    assert_eq!(get_file_count().await, Some(1));

    fetch_file(&jean, &path).await;
    wait_until("the end of the advice", async || has_status("closing this camp loses none").await).await;
    hq.stop().await.unwrap();
    sender.send_text("operations", "after the stop").await;
    wait_until("the count without one holder", async || get_file_count().await == Some(1)).await;
}

#[tokio::test]
async fn one_holder_is_enough_without_a_third_camp() {
    let [hq, field] = [(); 2].map(|()| allocate_udp_address());
    let deployment = Deployment::new(&format!(
        "rooms = [{{ name = 'operations' }}]
         camps = [{{ name = 'hq', address = '{hq}' }}, {{ name = 'field', address = '{field}' }}]
         links = [{{ a = 'hq', b = 'field', {LINK_FIELDS} }}]"
    ));
    let (hq, field) = (deployment.start_server("hq").await, deployment.start_server("field").await);
    let path = post_file(&Client::add_user(&hq, "amina"), "operations", "", &build_noise()).await;
    assert_eq!(get_report(&hq).await.unfetched_file_count, Some(1));
    fetch_file(&Client::add_user(&field, "jean"), &path).await;
    wait_until("the count of 0", async || get_report(&hq).await.unfetched_file_count == Some(0)).await;
    field.stop().await.unwrap();
    Client::add_user(&hq, "omar").send_text("operations", "after the stop").await;
    wait_until("the count without a connection", async || {
        let report = get_report(&hq).await;
        !report.node.is_connected && report.unfetched_file_count == Some(1)
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "the evicted copy still counts")]
async fn known_issue_relay_counts_as_holder_after_its_cache_evicts_the_file() {
    let [west, origin, relay, east] = [(); 4].map(|()| allocate_udp_address());
    let deployment = Deployment::new(&format!(
        "rooms = [{{ name = 'operations' }}]
         camps = [{{ name = 'west', address = '{west}' }}, {{ name = 'origin', address = '{origin}' }},
                  {{ name = 'relay', address = '{relay}' }}, {{ name = 'east', address = '{east}' }}]
         links = [{{ a = 'west', b = 'origin', {LINK_FIELDS} }}, {{ a = 'origin', b = 'relay', {LINK_FIELDS} }},
                  {{ a = 'relay', b = 'east', {LINK_FIELDS} }}]"
    ));
    let (west, origin) = (deployment.start_server("west").await, deployment.start_server("origin").await);
    let (relay, east) = (deployment.start_server("relay").await, deployment.start_server("east").await);
    let sender = Client::add_user(&origin, "amina");
    let path = post_file(&sender, "operations", "", &build_noise()).await;
    fetch_and_confirm(&Client::add_user(&west, "omar"), &sender, &path, "first fetch").await;
    fetch_and_confirm(&Client::add_user(&east, "jean"), &sender, &path, "second fetch").await;
    east.stop().await.unwrap();
    relay.get_context().node.call(|node, _| node.get_storage_mut().trim_file_cache(0).unwrap()).await.unwrap();
    Client::add_user(&relay, "kofi").send_text("operations", "after the eviction").await;
    sender.wait_for_bodies("operations", &["file", "first fetch", "second fetch", "after the eviction"]).await;
    let is_only_east_unreachable = async || {
        let report = get_report(&origin).await;
        let unreachable = report.node.unreachable_servers.iter();
        unreachable.map(|server| &report.server_names[usize::from(server.0)]).eq(["east"])
    };
    wait_until("the loss of east", is_only_east_unreachable).await;
    assert_eq!(get_report(&origin).await.unfetched_file_count, Some(1), "the evicted copy still counts");
}

#[tokio::test]
async fn stalled_uploads_hold_back_no_small_file_and_end_after_a_timeout() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (server, amina) = start_single_server(&deployment).await;
    let head = format!(
        "POST /v1/rooms/operations/files HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: 900000\r\n\r\n",
        amina.token
    );
    let mut streams = Vec::new();
    for _ in 0..4 {
        let mut stream = tokio::net::TcpStream::connect(server.get_client_address()).await.unwrap();
        stream.write_all(&[head.as_bytes(), b"\xff\xd8\xff", &[0; 100_000]].concat()).await.unwrap();
        streams.push(stream);
    }
    post_file(&amina, "operations", "", b"1").await;
    let mut reply = String::new();
    tokio::time::timeout(TIMEOUT, streams[0].read_to_string(&mut reply)).await.unwrap().unwrap();
    assert_contains(reply, &["the request body has stalled for 15 s"]);
}
