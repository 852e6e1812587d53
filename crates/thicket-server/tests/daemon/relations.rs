//! Replies, corrections, withdrawals and acknowledgements, through the HTTP API and the Matrix API.

use serde_json::{Value, json};
use thicket_server::keys::generate_secret;
use thicket_store::repair::Repair;

use crate::client::*;
use crate::federation::build_chain;
use crate::matrix::{OPERATIONS, add_matrix_user, send_event, sync_until};
use crate::rooms::{create_room, start_camps, wait_for_membership};
use crate::support::*;

async fn post_relation(client: &Client, room: &str, target: &str, operation: &str, body: Value) -> String {
    get_string(
        &client.call_api(&format!("POST /v1/rooms/{room}/messages/{target}/{operation}"), body).await,
        "message_id",
    )
}

/// Returns whether any file in the data directory of `server` contains `bytes`.
#[tokio::test]
async fn reply_and_correction_are_messages_and_the_earlier_text_stays() {
    let deployment = Deployment::new(&build_chain(""));
    let (_servers, [amina, _, jean]) = start_camps(&deployment).await;
    let original = amina.send_urgent_text("12 injured").await;
    let correction = post_relation(&amina, "operations", &original, "corrections", json!({"body": "21 injured"})).await;
    jean.wait_for_bodies("operations", &["12 injured", "21 injured"]).await;
    jean.call_api("POST /v1/rooms/operations/messages", json!({"body": "on our way", "reply_to": original})).await;

    let messages = &amina.wait_for_bodies("operations", &["12 injured", "21 injured", "on our way"]).await["messages"];
    assert_eq!(list_strings(&messages[0]["corrections"], "/message_id"), [&correction]);
    assert_eq!(json!([messages[1]["corrects"], messages[1]["priority"]]), json!([original, "urgent"]));
    assert_eq!(messages[2]["reply_to"], original);
    assert_eq!(jean.count_unread().await, json!([2, 2]));

    let last = post_relation(&amina, "operations", &correction, "corrections", json!({"body": "22 injured"})).await;
    let messages = &amina.fetch_json("/v1/rooms/operations/messages").await["messages"];
    assert_eq!(list_strings(&messages[0]["corrections"], "/body"), ["21 injured", "22 injured"]);
    assert_eq!(list_strings(&messages[1]["corrections"], "/message_id"), [&last]);
    assert_eq!(json!([messages[3]["corrects"], messages[3]["corrections"]]), json!([original, null]));

    let path = format!("POST /v1/rooms/operations/messages/{original}");
    for (client, request_line, body, expected) in [
        (&jean, format!("{path}/corrections"), json!({"body": "0 injured"}), json!([403, "not_author"])),
        (&jean, format!("{path}/withdrawal"), json!({}), json!([403, "not_author"])),
        (&amina, format!("{path}/corrections"), json!({"body": ""}), json!([400, null])),
        (&amina, format!("{path}0/withdrawal"), json!({}), json!([404, "unknown_message"])),
        (
            &amina,
            "POST /v1/rooms/operations/messages".to_owned(),
            json!({"body": "a", "reply_to": "b"}),
            json!([400, null]),
        ),
    ] {
        let (status, reply) = client.send_request(&request_line, body).await;
        assert_eq!(json!([status, reply["reason"]]), expected, "{request_line}");
    }
}

#[tokio::test]
async fn withdrawal_removes_text_from_disks_streams_search_and_export() {
    for access in ["open", "invite_only"] {
        let deployment = Deployment::new(&build_chain(""));
        let (servers, [amina, _, jean]) = start_camps(&deployment).await;
        let invitees = if access == "open" { json!([]) } else { json!(["jean@field"]) };
        let room = create_room(&amina, json!({"name": "medical", "access": access, "invite": invitees})).await;
        wait_for_membership(&jean, &room, if access == "open" { "left" } else { "invited" }).await;
        jean.call_api(&format!("POST /v1/rooms/{room}/join"), json!({})).await;
        let texts = [(); 2].map(|()| format!("patient {}", &hex::encode(generate_secret())[..24]));
        let send_original = || {
            let request = jean.build_request(&format!("POST /v1/rooms/{room}/messages")).header("Idempotency-Key", "1");
            read_reply(request.json(&json!({"body": texts[0]})))
        };
        let original = get_string(&send_original().await.1, "message_id");
        let correction = post_relation(&jean, &room, &original, "corrections", json!({"body": texts[1]})).await;
        amina.wait_for_bodies(&room, &[&texts[0], &texts[1]]).await;
        amina.wait_for_reply("/v1/search?query=patient", |page| page["messages"][1].is_object()).await;
        let payloads = texts.each_ref().map(|text| servers[0].get_context().codec.encode_text(text).unwrap().bytes);
        assert!(has_bytes_on_disk(&servers[2], texts[0].as_bytes()) && has_bytes_on_disk(&servers[0], &payloads[0]));

        let mut stream = jean.open_stream("", "").await;
        post_relation(&amina, &room, &original, "withdrawal", json!({})).await;
        let (_, event) = stream.read_event("withdrawal").await.unwrap();
        assert_eq!(
            json!([event["withdraws"], event["correction_ids"], event["user"]]),
            json!([original, [correction], "amina"])
        );
        for client in [&amina, &jean] {
            let page = client.wait_for_bodies(&room, &["[withdrawn]"; 2]).await;
            assert_eq!(list_strings(&page["messages"], "/withdrawal/origin"), ["hq"; 2]);
            assert_eq!(
                client.open_stream("after=0", "").await.read_event("message").await.unwrap().1["withdrawn"],
                true
            );
            assert_eq!(client.fetch_json("/v1/search?query=patient").await["messages"], json!([]));
            let export = client.build_request("GET /v1/export").send().await.unwrap().text().await.unwrap();
            assert!(export.contains("withdrawn by amina@hq") && !export.contains("patient"), "{export}");
        }
        for server in &servers {
            let copies = || texts.iter().map(String::as_bytes).chain([&payloads[0][..]]);
            wait_for_erasure(async || !copies().any(|bytes| has_bytes_on_disk(server, bytes))).await;
        }
        assert_eq!(send_original().await, (201, json!({"message_id": original})));
        let request_line = format!("POST /v1/rooms/{room}/messages/{original}/corrections");
        assert_eq!(jean.send_request(&request_line, json!({"body": "again"})).await.1["reason"], "withdrawn");
    }
}

#[tokio::test]
async fn origin_gets_acknowledgements_and_other_members_ask_for_them() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, relay, _field], [amina, kofi, jean]) = start_camps(&deployment).await;
    let order = amina.send_urgent_text("evacuate").await;
    let path = format!("/v1/rooms/operations/messages/{order}/acknowledgements");
    jean.wait_for_bodies("operations", &["evacuate"]).await;
    let cursor = get_string(&amina.fetch_json("/v1/rooms/operations/messages").await, "next");
    hq.stop().await.unwrap();
    let first_id = post_relation(&jean, "operations", &order, "acknowledgements", json!({})).await;
    assert_eq!(post_relation(&jean, "operations", &order, "acknowledgements", json!({})).await, first_id);
    let message = jean.fetch_json(&format!("/v1/rooms/operations/messages/{order}")).await;
    assert_eq!(message["acknowledgements"], json!({"server_count": 1, "local_users": ["jean"]}));

    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &amina.token);
    let (_, event) = amina.open_stream("", &cursor).await.read_event("acknowledgements").await.unwrap();
    assert_eq!(
        json!([event["acknowledges"], event["users"][0]["user"], event["users"][0]["server"]]),
        json!([order, "jean", "field"])
    );
    assert_eq!(amina.fetch_json(&path).await["missing"], json!(["relay"]));
    assert_eq!(amina.count_unread().await, json!([0, 0]));

    let report = kofi.fetch_json(&path).await;
    assert_eq!(json!([report["acknowledged"], report["missing"], report["updated_at_ms"]]), json!([[], null, null]));
    kofi.call_api(&format!("POST {path}/query"), json!({})).await;
    let report = kofi.wait_for_reply(&path, |report| report["missing"] == json!(["relay"])).await;
    assert_eq!(
        json!([list_strings(&report["acknowledged"], "/user"), report["in_progress"]]),
        json!([["jean"], false])
    );
    relay.stop().await.unwrap();
    assert_eq!(Client::new(&deployment.start_server("relay").await, &kofi.token).fetch_json(&path).await, report);
}

/// Stops `server`, overwrites the first page of `table`, and repairs the database.
pub async fn repair_without_table(server: thicket_server::Server, table: &'static str) {
    let (data_directory, readers) =
        (server.get_context().config.data_directory.clone(), server.get_context().readers.clone());
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
    let page_number: u32 = readers.read(|connection| connection.query_row(sql, [table], |row| row.get(0))).unwrap();
    server.stop().await.unwrap();

    let database_path = data_directory.join(thicket_store::DATABASE_FILE_NAME);
    let mut bytes = std::fs::read(&database_path).unwrap();
    bytes.chunks_mut(4096).nth(page_number as usize - 1).unwrap().fill(0);
    std::fs::write(database_path, bytes).unwrap();
    let report = Repair::begin(&data_directory).unwrap().finish(Default::default()).unwrap();
    assert!(report.incomplete_tables.contains(table), "{report}");
}

#[tokio::test]
async fn repair_derives_damaged_acknowledgements_from_their_messages() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, _relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    let order = amina.send_urgent_text("evacuate").await;
    jean.wait_for_bodies("operations", &["evacuate"]).await;
    post_relation(&jean, "operations", &order, "acknowledgements", json!({})).await;
    let path = format!("/v1/rooms/operations/messages/{order}/acknowledgements");
    let is_complete = |report: &Value| list_strings(&report["acknowledged"], "/user") == ["jean"];
    amina.wait_for_reply(&path, is_complete).await;
    repair_without_table(hq, "acknowledgements").await;
    let hq = deployment.start_server("hq").await;
    Client::new(&hq, &amina.token).wait_for_reply(&path, is_complete).await;
}

#[tokio::test]
async fn held_withdrawal_erases_a_preview_at_once() {
    let [hq_address, field_address] = [(); 2].map(|()| allocate_udp_address());
    let deployment = Deployment::new(&format!(
        "rooms = [{{ name = 'operations' }}]
         camps = [{{ name = 'hq', address = '{hq_address}' }}, {{ name = 'field', address = '{field_address}' }}]
         links = [{{ a = 'hq', b = 'field', bps = 300, latency_ms = 1000, jitter = 1.0 }}]"
    ));
    let [hq, field] = [deployment.start_server("hq").await, deployment.start_server("field").await];
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    amina.send_text("operations", "first").await;
    jean.wait_for_bodies("operations", &["first"]).await;
    // On a loaded machine, the link would carry each long text faster than the next one is coded.
    field.stop().await.unwrap();
    for _ in 0..3 {
        amina.send_text("operations", &String::from_iter((0..120).map(|_| hex::encode(generate_secret())))).await;
    }
    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &jean.token);
    let mut stream = jean.open_stream("", "").await;
    let order = amina.send_urgent_text("evacuate").await;
    stream.read_event("preview").await.unwrap();
    post_relation(&amina, "operations", &order, "withdrawal", json!({})).await;
    assert_eq!(stream.read_event("withdrawal").await.unwrap().1["withdraws"], order);
    hq.stop().await.unwrap();

    assert_eq!(jean.fetch_json("/v1/held").await["held"], json!([]));
    let sync = jean.fetch_json("/_matrix/client/v3/sync").await;
    let redacted_ids = list_strings(&sync["rooms"]["join"][OPERATIONS]["timeline"]["events"], "/redacts");
    assert_eq!(redacted_ids, [format!("${order}"), format!("$preview-{order}")]);
    assert!(!sync.to_string().contains("evacuate"));
    let held_event_ids = list_strings(&sync["rooms"]["join"][OPERATIONS]["timeline"]["events"], "/event_id");
    wait_for_erasure(async || !has_bytes_on_disk(&field, b"evacuate")).await;

    // A client that has the preview may not sync again until the withdrawn message is in the timeline.
    let _hq = deployment.start_server("hq").await;
    jean.wait_for_reply("/v1/rooms/operations/messages", |page| page["messages"][4]["message_id"] == order).await;
    let sync = jean.fetch_json("/_matrix/client/v3/sync").await;
    let events = sync["rooms"]["join"][OPERATIONS]["timeline"]["events"].as_array().unwrap();
    assert_eq!(Vec::from_iter(events.iter().filter_map(|event| event["redacts"].as_str())), redacted_ids);
    // A client takes a known event in a limited timeline as proof that it has all earlier ones.
    let mut redactions = events.iter().filter(|event| event["redacts"].is_string());
    assert!(redactions.all(|event| !held_event_ids.contains(&event["event_id"].as_str().unwrap())), "{sync}");
}

#[tokio::test]
async fn edits_that_arrive_together_have_increasing_times() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    relay.stop().await.unwrap();
    let original = amina.send_text("operations", "0").await;
    for body in ["1", "2", "3"] {
        post_relation(&amina, "operations", &original, "corrections", json!({"body": body})).await;
    }
    let _relay = deployment.start_server("relay").await;
    jean.wait_for_bodies("operations", &["0", "1", "2", "3"]).await;
    let sync = jean.fetch_json("/_matrix/client/v3/sync").await;
    let events = sync["rooms"]["join"][OPERATIONS]["timeline"]["events"].as_array().unwrap();
    let times = Vec::from_iter(events.iter().map(|event| event["origin_server_ts"].as_u64().unwrap()));
    assert!(times.len() == 4 && times.is_sorted_by(|first, second| first < second), "{times:?}");
    assert_eq!(events[0]["unsigned"]["m.relations"]["m.replace"], events[3]);
}

#[tokio::test]
async fn matrix_client_replies_edits_reacts_and_redacts() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let original = send_event(&amina, OPERATIONS, "1", "12 injured").await;
    let mut response = jean.fetch_json("/sync").await;
    let mut exchange_event = async |client: &Client, path: &str, content: Value| {
        let reply = client.call_api(&format!("PUT /rooms/{OPERATIONS}/{path}"), content).await;
        let event = sync_until(&jean, &mut response, &format!("/rooms/join/{OPERATIONS}/timeline/events/0")).await;
        assert_eq!(event["event_id"], reply["event_id"]);
        jean.call_api(
            &format!("POST /rooms/{OPERATIONS}/receipt/m.read/{}", get_string(&event, "event_id")),
            json!({}),
        )
        .await;
        event
    };

    let relation = json!({"m.in_reply_to": {"event_id": original}});
    let content = json!({"msgtype": "m.text", "body": "> <@amina:hq> 12 injured\n\ncoming", "m.relates_to": relation});
    let event = exchange_event(&jean, "send/m.room.message/2", content).await;
    assert_eq!(event["content"], json!({"msgtype": "m.text", "body": "coming", "m.relates_to": relation}));

    let content = json!({
        "msgtype": "m.text", "body": "* 21 injured", "m.new_content": {"msgtype": "m.text", "body": "21 injured"},
        "m.relates_to": {"rel_type": "m.replace", "event_id": original}, "m.mentions": {},
    });
    let edit = exchange_event(&amina, "send/m.room.message/3", content.clone()).await;
    assert_eq!(edit["content"], content);
    let original_path = format!("/rooms/{OPERATIONS}/event/{original}");
    assert_eq!(jean.fetch_json(&original_path).await["unsigned"]["m.relations"]["m.replace"], edit);
    assert_eq!(
        jean.fetch_json(&format!("/../v1/rooms/{OPERATIONS}/relations/{original}/m.replace")).await["chunk"],
        json!([edit])
    );

    let content = json!({"m.relates_to": {"rel_type": "m.annotation", "event_id": edit["event_id"], "key": "👍️"}});
    let event = exchange_event(&jean, "send/m.reaction/4", content).await;
    assert_eq!(
        json!([event["content"]["m.relates_to"]["key"], event["unsigned"]["transaction_id"]]),
        json!(["✅", "4"])
    );

    let redaction = exchange_event(&amina, &format!("redact/{original}/5"), json!({})).await;
    assert_eq!(json!([redaction["type"], redaction["redacts"]]), json!(["m.room.redaction", original]));
    assert_eq!(jean.fetch_json(&original_path).await["unsigned"], json!({"redacted_because": redaction}));
    assert!(!jean.fetch_json("/sync").await.to_string().contains("injured"));
}
