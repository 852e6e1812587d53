//! What alerts a device, and what its topic gives access to.

use serde_json::json;
use thicket_core::Priority;

use crate::alert_client::*;
use crate::client::*;
use crate::remote_messages::*;
use crate::rooms::create_room;
use crate::support::*;

const MESSAGES_PATH: &str = "/v1/rooms/operations/messages";

#[tokio::test]
async fn only_urgent_messages_direct_messages_and_mentions_of_others_alert() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    amina.send_urgent_text("before the topic").await;
    let topic = enable_alerts(&jean).await;
    let mut stream = AlertStream::open(&jean, &topic, "since=all").await;
    let other_room = create_room(&amina, json!({"name": "water", "access": "open", "urgent": true})).await;
    amina.send_text(&other_room, "another room, @jean").await;
    jean.send_urgent_text("own order, @jean").await;
    amina.send_text("operations", "plain text for @jeanne").await;

    amina.send_urgent_text("evacuate").await;
    let alert = stream.read_alert(false).await.unwrap();
    assert_eq!(
        json!([alert["event"], alert["topic"], alert["title"], alert["message"], alert["priority"], alert["click"]]),
        json!([
            "message",
            topic,
            "URGENT in operations · amina@hq",
            "evacuate",
            5,
            format!("{}/#room=operations", jean.base_url)
        ])
    );
    amina.send_text("operations", "@Jean, call me").await;
    let alert = stream.read_alert(false).await.unwrap();
    assert_eq!(json!([alert["title"], alert["priority"]]), json!(["Mention in operations · amina@hq", 4]));
    // The earlier order of this room is history for a user who joins now.
    jean.call_api(&format!("POST /v1/rooms/{other_room}/join"), json!({})).await;
    let direct_room = create_room(&amina, json!({"access": "direct", "invite": ["jean"]})).await;
    amina.send_text(&direct_room, "hello").await;
    let alert = stream.read_alert(false).await.unwrap();
    assert_eq!(json!([alert["title"], alert["priority"]]), json!(["Message from amina@hq", 4]));
    assert_eq!(poll_texts_until(&jean, &topic, &[]).await, ["@Jean, call me", "evacuate", "hello"]);
    stream.wait_for_repeat("Still unread: 1 ·", "evacuate").await;
}

#[tokio::test]
async fn one_repeat_covers_the_unread_orders_with_their_current_text() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let topic = enable_alerts(&jean).await;
    let mut stream = AlertStream::open(&jean, &topic, "").await;
    let [first, second] = [amina.send_urgent_text("give 50 mg").await, amina.send_urgent_text("patient Okoro").await];
    let repeat = stream.wait_for_repeat("Still unread: 2 ·", "patient Okoro").await;
    assert_ne!(stream.read_alert(true).await.unwrap()["id"], repeat["id"]);
    assert_eq!(poll_alerts(&jean, &topic, &format!("since={}", get_string(&repeat, "id"))).await, json!([]));

    amina.call_api(&format!("POST {MESSAGES_PATH}/{second}/withdrawal"), json!({})).await;
    let correction =
        amina.call_api(&format!("POST {MESSAGES_PATH}/{first}/corrections"), json!({"body": "give 5 mg"})).await;
    assert_eq!(stream.read_alert(false).await.unwrap()["title"], "URGENT in operations · amina@hq · corrected");
    assert_eq!(poll_texts_until(&jean, &topic, &[]).await, ["give 5 mg", "give 5 mg"]);
    jean.call_api("PUT /v1/rooms/operations/read", json!({"message_ids": [correction["message_id"]]})).await;
    stream.wait_for_repeat("Still unread: 1 ·", "give 5 mg").await;

    jean.call_api("PUT /v1/rooms/operations/read", json!({"message_ids": [first]})).await;
    let mut stream = AlertStream::open(&jean, &topic, "since=all").await;
    wait_for_hours(&server, 0.05).await;
    server.stop().await.unwrap();
    assert_eq!(stream.read_alert(true).await, None);
}

#[tokio::test]
async fn preview_alerts_once_and_history_never() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let mut stream = AlertStream::open(&jean, &enable_alerts(&jean).await, "").await;
    let history = build_message(&server, 1, Priority::Urgent, "old order");
    let write_row = server.get_context().node.call(move |node, _| {
        use thicket_core::{Delivery, Storage};
        let storage = node.get_storage_mut();
        storage.insert_message(&history).and_then(|_| storage.show_message(&history, Delivery::History))
    });
    assert!(write_row.await.unwrap().unwrap());
    let order = build_message(&server, 2, Priority::Urgent, "evacuate");
    preview_message(&server, &order).await;
    let alert = stream.read_alert(false).await.unwrap();
    assert_eq!(alert["message"], "evacuate");
    assert!(get_string(&alert, "title").ends_with("preview"), "{alert}");
    show_message(&server, &order).await;
    amina.send_urgent_text("next").await;
    assert_eq!(stream.read_text().await, "next");
    stream.wait_for_repeat("Still unread: 2 ·", "next").await;
}

#[tokio::test]
async fn alert_of_a_private_room_has_its_text_only_for_a_member() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean, omar] = ["amina", "jean", "omar"].map(|name| Client::add_user(&server, name));
    let topics = [enable_alerts(&jean).await, enable_alerts(&omar).await];
    let room = create_room(&amina, json!({"name": "ward", "urgent": true, "invite": ["jean"]})).await;
    amina.send_text(&room, "patient Okoro, @omar").await;
    let invitation = "You are invited to this room. Join it to read the message.";
    assert_eq!(poll_texts_until(&jean, &topics[0], &[invitation]).await, [invitation]);
    jean.call_api(&format!("POST /v1/rooms/{room}/join"), json!({})).await;
    let mut stream = AlertStream::open(&jean, &topics[0], "").await;
    assert_eq!(stream.read_text().await, "patient Okoro, @omar");

    amina.call_api(&format!("POST /v1/rooms/{room}/remove"), json!({"user": "jean"})).await;
    amina.send_text(&room, "after the removal").await;
    amina.send_urgent_text("evacuate").await;
    assert_eq!(stream.read_text().await, "evacuate");
    assert_contains(&stream.read_alert(true).await.unwrap()["title"], &["Still unread: 1 ·"]);
    for topic in &topics {
        assert_eq!(poll_texts_until(&jean, topic, &["evacuate"]).await, ["evacuate"]);
    }
}

#[tokio::test]
async fn whatever_revokes_the_token_ends_the_topic() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let (omar, mut revoked_topics) = (Client::add_user(&server, "omar"), Vec::new());
    for name in ["off", "logout", "revoke", "reset", "disable"] {
        let client = Client::add_user(&server, name);
        let topic = enable_alerts(&client).await;
        assert_eq!(enable_alerts(&client).await, topic);
        assert!(!has_bytes_on_disk(&server, topic.as_bytes()));
        assert_eq!(Client::new(&server, &topic).fetch_status_code("GET /v1/rooms").await, 401);
        let mut stream = AlertStream::open(&client, &topic, "").await;
        match name {
            "off" => _ = client.call_api("DELETE /v1/me/alerts", json!({})).await,
            "logout" => _ = client.call_api("POST /v1/logout", json!({})).await,
            "revoke" => _ = open_accounts(&server).revoke_tokens(name, None).unwrap(),
            "reset" => open_accounts(&server).reset_password(name, "another password").unwrap(),
            _ => open_accounts(&server).set_disabled(name, true).unwrap(),
        }
        amina.send_urgent_text("evacuate").await;
        assert_eq!(stream.read_alert(false).await, None, "{name}");
        assert_eq!(request_topic(&client, &format!("{topic}/auth")).await.status(), 403, "{name}");
        if name == "off" {
            assert_eq!(client.fetch_status_code("POST /v1/me/alerts/test").await, 404);
            assert_ne!(enable_alerts(&client).await, topic);
        }
        revoked_topics.push(topic);
    }
    // The app asks for all of its topics at once.
    let topics = format!("{},{}", revoked_topics.join(","), enable_alerts(&omar).await);
    let mut stream = AlertStream::open(&omar, &topics, "since=all").await;
    amina.send_urgent_text("return").await;
    assert_eq!(stream.read_text().await, "return");
}

#[tokio::test]
async fn topic_has_each_format_and_filter_and_refuses_bad_input() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let settings =
        jean.call_api("PUT /v1/me/alerts", json!({"language": "fr", "base_url": "https://hq.example/"})).await;
    let topic = get_string(&settings, "topic");
    assert_eq!(
        json!([settings["app_link"], settings["connected"]]),
        json!([format!("ntfy://hq.example/{topic}"), false])
    );
    let long_text = format!("@jean {}", "é".repeat(3000));
    let cut_text = format!("@jean {}…", "é".repeat(2043));
    amina.send_text("operations", &long_text).await;
    poll_texts_until(&jean, &topic, &[&cut_text]).await;
    amina.send_urgent_text("go\nnorth").await;
    poll_texts_until(&jean, &topic, &["go\nnorth"]).await;
    for (query, expected_count) in
        [("since=1h", 2), ("since=latest", 1), ("SI=none", 0), ("p=high", 1), ("tags=bell", 0)]
    {
        assert_eq!(poll_alerts(&jean, &topic, query).await.as_array().unwrap().len(), expected_count, "{query}");
    }
    let read_body =
        async |format: &str| request_topic(&jean, &format!("{topic}/{format}?poll=1&p=5")).await.text().await.unwrap();
    assert_eq!(read_body("raw").await, "go north\n");
    assert_contains(read_body("sse").await, &["data: {", "URGENT dans operations"]);

    let response = request_topic(&jean, &format!("{topic}/json?since=yesterday")).await;
    assert_contains(response.text().await.unwrap(), &["\"http\":400", "yesterday"]);
    assert_eq!(jean.fetch_status_code(&format!("POST /{topic}")).await, 404);
    for settings in [json!({"language": "de"}), json!({"base_url": "hq:8008"}), json!({"base_url": "http://a@hq/?x"})] {
        assert_eq!(jean.send_request("PUT /v1/me/alerts", settings.clone()).await.0, 400, "{settings}");
    }
    jean.call_api("PUT /v1/me/alerts", json!({"language": "en"})).await;
    let mut stream = AlertStream::open(&jean, &topic, "since=none").await;
    assert_eq!(jean.call_api("POST /v1/me/alerts/test", json!({})).await["connected"], true);
    assert_eq!(stream.read_alert(false).await.unwrap()["title"], "Test alert");
}

#[tokio::test]
async fn text_that_a_withdrawn_correction_restores_is_alerted() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let order = amina.send_urgent_text("give 50 mg").await;
    let correction =
        amina.call_api(&format!("POST {MESSAGES_PATH}/{order}/corrections"), json!({"body": "give 5 mg"})).await;
    let topic = enable_alerts(&jean).await;
    let path = format!("POST {MESSAGES_PATH}/{}/withdrawal", get_string(&correction, "message_id"));
    amina.call_api(&path, json!({})).await;
    amina.send_urgent_text("next order").await;
    let texts = poll_texts_until(&jean, &topic, &["next order"]).await;
    assert_eq!(texts, ["give 50 mg", "next order"]);
    assert_contains(&poll_alerts(&jean, &topic, "").await[0]["title"], &["URGENT", "correction withdrawn"]);
    amina.call_api(&format!("POST {MESSAGES_PATH}/{order}/withdrawal"), json!({})).await;
    assert_eq!(poll_texts_until(&jean, &topic, &[]).await, ["next order"]);
}
