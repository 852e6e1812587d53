//! Search and export through the client APIs.

use serde_json::{Value, json};
use thicket_server::testing::InjectedFaults;
use thicket_store::client::open_shared_connection;
use thicket_store::search::list_unindexed_blocks;

use crate::client::*;
use crate::support::*;

async fn search_page(client: &Client, parameters: &[(&str, &str)]) -> (u16, Value) {
    let url = reqwest::Url::parse_with_params("http://localhost/", parameters).unwrap();
    client.send_request(&format!("GET /v1/search?{}", url.query().unwrap()), json!({})).await
}

async fn search_bodies(client: &Client, query: &str) -> Vec<String> {
    let (status, page) = search_page(client, &[("query", query)]).await;
    assert_eq!((status, &page["next"]), (200, &Value::Null), "{page}");
    list_strings(&page["messages"], "/body").into_iter().map(str::to_owned).collect()
}

/// Returns the cells of `columns` in each row of an export.
async fn export_cells(client: &Client, query: &str, columns: &[&str]) -> Vec<Vec<String>> {
    let response = client.build_request(&format!("GET /v1/export?{query}")).send().await.unwrap();
    let bytes = response.error_for_status().unwrap().bytes().await.unwrap();
    assert!(bytes.starts_with("\u{feff}".as_bytes()));
    let delimiter = if query.contains("semicolon") { b';' } else { b',' };
    let mut reader = csv::ReaderBuilder::new().delimiter(delimiter).from_reader(&bytes[..]);
    let header = reader.headers().unwrap().clone();
    let find_index = |column: &&str| header.iter().position(|heading| heading == *column).unwrap();
    let select_cells =
        |row: csv::StringRecord| columns.iter().map(|column| row[find_index(column)].to_owned()).collect();
    reader.records().map(|row| select_cells(row.unwrap())).collect()
}

#[tokio::test]
async fn search_finds_parts_of_words_in_any_script_and_spelling() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let bodies = [
        "Pont Nord fermé à l’école",
        "北桥需要帐篷和水",
        "وصلنا إِلى المستشفى مع ٤٠ خيمة",
        "शिविर में पानी की ज़रूरत है",
        "nord: 100%_ pont",
    ];
    for body in bodies {
        amina.send_text("operations", body).await;
    }
    for (query, expected) in [
        ("L'ECOLE", &[0][..]),
        ("pont nord", &[4, 0]),
        ("\"pont nord\"", &[0]),
        ("帐篷", &[1]),
        ("水", &[1]),
        ("مستشفي 40", &[2]),
        ("जरूरत पानी", &[3]),
        ("%_", &[4]),
        ("pont 水", &[]),
        ("' OR 1 --", &[]),
    ] {
        assert_eq!(
            search_bodies(&amina, query).await,
            Vec::from_iter(expected.iter().map(|&index| bodies[index])),
            "{query}"
        );
    }
    assert_eq!(search_page(&amina, &[("query", " ")]).await.1["reason"], "invalid_query");
}

#[tokio::test]
async fn search_and_export_cover_only_rooms_that_the_user_has_joined() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let room =
        get_string(&amina.call_api("POST /v1/rooms", json!({"name": "cases", "invite": ["jean@hq"]})).await, "room");
    amina.send_text("operations", "cholera: public").await;
    amina.send_text(&room, "cholera: private").await;
    let check_access = async |expected: &[&str], expected_status: u16| {
        assert_eq!(search_bodies(&jean, "cholera").await, expected);
        assert_eq!(export_cells(&jean, "", &["text"]).await.len(), expected.len());
        let request = json!({"search_categories": {"room_events": {"search_term": "cholera"}}});
        let reply = jean.call_api("POST /_matrix/client/v3/search", request).await;
        assert_eq!(
            list_strings(&reply["search_categories"]["room_events"]["results"], "/result/content/body"),
            expected
        );
        for path in ["search?query=cholera&", "export?"] {
            assert_eq!(jean.fetch_status_code(&format!("GET /v1/{path}room={room}")).await, expected_status);
        }
    };
    check_access(&["cholera: public"], 403).await;
    jean.call_api(&format!("POST /v1/rooms/{room}/join"), json!({})).await;
    check_access(&["cholera: private", "cholera: public"], 200).await;
    amina.call_api(&format!("POST /v1/rooms/{room}/remove"), json!({"user": "jean@hq"})).await;
    check_access(&["cholera: public"], 404).await;
}

#[tokio::test]
async fn export_selects_a_period_and_keeps_text_as_text() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    amina.call_api("PUT /v1/me", json!({"display_name": "=A1"})).await;
    amina.send_text("operations", "count of day one").await;
    inject_faults(&server, InjectedFaults { clock_offset_s: 86_400.0, ..InjectedFaults::default() }).await;
    for body in ["=count(A:A)", "0041", "count \"two\";\nيوم"] {
        amina.send_text("operations", body).await;
    }
    let page = amina.fetch_json("/v1/rooms/operations/messages").await;
    let boundary_ms = page["messages"][1]["sent_at_ms"].to_string();
    let rows = export_cells(&amina, &format!("since_ms={boundary_ms}&delimiter=semicolon"), &["name", "text"]).await;
    assert_eq!(rows, [["'=A1", "'=count(A:A)"], ["'=A1", "'0041"], ["'=A1", "count \"two\";\nيوم"]]);
    let rows =
        export_cells(&amina, &format!("room=operations&until_ms={boundary_ms}"), &["room", "camp", "user", "text"])
            .await;
    assert_eq!(rows, [["operations", "hq", "amina", "count of day one"]]);
    let (_, page) = search_page(&amina, &[("query", "count"), ("until_ms", &boundary_ms)]).await;
    assert_eq!(list_strings(&page["messages"], "/body"), ["count of day one"]);
    assert_eq!(amina.fetch_status_code("GET /v1/export?since_ms=2&until_ms=1").await, 400);
}

#[tokio::test]
async fn history_without_decoded_bodies_is_indexed_after_the_start_and_paged() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (token, config) = (Client::add_user(&server, "amina").token, server.get_context().config.clone());
    for index in 0..300 {
        send_text(&server, &format!("n{index}.")).await.unwrap();
    }
    server.stop().await.unwrap();
    let connection = open_shared_connection(&config.data_directory, &deployment.load_identity("hq")).unwrap();
    connection.execute("DELETE FROM decoded_bodies", []).unwrap();

    let server = deployment.start_server("hq").await;
    let amina = Client::new(&server, &token);
    wait_until("the index", async || list_unindexed_blocks(&connection, 1, true).unwrap().is_empty()).await;
    let (mut bodies, mut next_batch) = (Vec::new(), Some(String::new()));
    while let Some(token) = next_batch {
        let request = json!({"search_categories": {"room_events": {"search_term": "7.", "filter": {"limit": 7, "senders": ["@amina:hq"]}}}});
        let reply = amina.call_api(&format!("POST /_matrix/client/v3/search?next_batch={token}"), request).await;
        let reply = &reply["search_categories"]["room_events"];
        bodies.extend(list_strings(&reply["results"], "/result/content/body").into_iter().map(str::to_owned));
        next_batch = reply["next_batch"].as_str().map(str::to_owned);
    }
    assert_eq!(bodies, Vec::from_iter((0..30).rev().map(|index| format!("n{}.", index * 10 + 7))));
    assert_eq!(search_page(&amina, &[("query", "absent")]).await.1["unsearched_count"], 0);
}

#[tokio::test]
async fn withdrawn_text_leaves_an_indexed_block_and_the_disk() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let id = amina.send_text("operations", "Patient KOFI MENSAH").await;
    amina.send_text("operations", "Patient count").await;
    for _ in 0..260 {
        send_text(&server, "a").await.unwrap();
    }
    let is_indexed = || {
        server.get_context().readers.read(|connection| list_unindexed_blocks(connection, 1, false)).unwrap().is_empty()
    };
    wait_until("the index", async || is_indexed() && has_bytes_on_disk(&server, b"kofi mensah")).await;
    amina.call_api(&format!("POST /v1/rooms/operations/messages/{id}/withdrawal"), json!({})).await;
    assert_eq!(search_bodies(&amina, "patient").await, ["Patient count"]);
    wait_for_erasure(async || is_indexed() && !has_bytes_on_disk(&server, b"kofi mensah")).await;
    assert_eq!(search_bodies(&amina, "patient").await, ["Patient count"]);
}
