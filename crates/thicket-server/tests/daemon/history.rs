//! A room's history on a server that catches up or joins late.

use std::sync::Arc;

use serde_json::json;
use thicket_core::{Draft, Message, MessageId, MessageKind, Priority, RoomId, Storage};
use thicket_store::{UnsentPolicy, create_backup, restore_backup};

use crate::client::*;
use crate::federation::{build_chain, start_chain, start_chain_servers};
use crate::remote_messages::{build_message, show_message};
use crate::support::*;

/// Reads the history backward, three messages at a time.
async fn list_history(client: &Client, room: &str) -> Vec<String> {
    let (mut bodies, mut cursor) = (Vec::new(), "end".to_owned());
    loop {
        let page = client.fetch_json(&format!("/v1/rooms/{room}/messages?limit=3&before={cursor}")).await;
        bodies.splice(..0, list_strings(&page["messages"], "/body").into_iter().map(str::to_owned));
        if page["has_more"] == false {
            return bodies;
        }
        cursor = get_string(&page, "previous");
    }
}

async fn wait_for_message_count(client: &Client, room: &str, count: usize) {
    let path = format!("/v1/rooms/{room}/messages");
    client.wait_for_reply(&path, |page| list_strings(&page["messages"], "/body").len() == count).await;
}

#[tokio::test]
async fn camp_that_catches_up_or_is_invited_shows_each_answer_after_its_question() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain_servers(&deployment).await;
    let [amina, omar, jean] =
        [(&hq, "amina"), (&relay, "omar"), (&field, "jean")].map(|(server, name)| Client::add_user(server, name));
    field.stop().await.unwrap();
    let private_room = get_string(
        &amina.call_api("POST /v1/rooms", json!({"name": "private", "invite": ["omar@relay"]})).await,
        "room",
    );
    let join_room = async |client: &Client| {
        let request_line = format!("POST /v1/rooms/{private_room}/join");
        wait_until("the invitation", async || client.fetch_status_code(&request_line).await == 204).await;
    };
    join_room(&omar).await;
    let bodies = Vec::from_iter((0..8).map(|index| format!("{} {}", ["question", "answer"][index % 2], index / 2)));
    for room in ["operations", &private_room] {
        for (index, body) in bodies.iter().enumerate() {
            let sender = [&amina, &omar][index % 2];
            wait_for_message_count(sender, room, index).await;
            sender.send_text(room, body).await;
        }
    }
    wait_for_message_count(&amina, &private_room, bodies.len()).await;

    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &jean.token);
    amina.call_api(&format!("POST /v1/rooms/{private_room}/invite"), json!({"user": "jean@field"})).await;
    join_room(&jean).await;
    for room in ["operations", &private_room] {
        wait_for_message_count(&jean, room, bodies.len()).await;
        assert_eq!(list_history(&jean, room).await, bodies);
    }
    let page = jean.fetch_json("/_matrix/client/v3/rooms/!1:thicket/messages?dir=b&limit=20").await;
    assert!(list_strings(&page["chunk"], "/content/body").iter().rev().eq(&bodies), "{page}");
}

#[tokio::test]
async fn late_arrival_sorts_further_up_and_is_unread_and_last_in_order_of_arrival() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain(&deployment).await;
    let jean = Client::add_user(&field, "jean");
    relay.stop().await.unwrap();
    send_text(&hq, "late").await.unwrap();
    let id = jean.send_text("operations", "second").await;
    jean.call_api("PUT /v1/rooms/operations/read", json!({"message_id": id})).await;
    let _relay = deployment.start_server("relay").await;
    jean.wait_for_bodies("operations", &["first", "second", "late"]).await;
    assert_eq!(list_history(&jean, "operations").await, ["first", "late", "second"]);
    assert_eq!(jean.count_unread().await, json!([1, 0]));
}

/// If `is_isolated`, `hq` stays cut off until it has shown its new message, which then has no record of its position.
async fn assert_message_from_empty_disk_follows_earlier_ones(is_isolated: bool, restart_count: u32) {
    let mut deployment = Deployment::new(&build_chain(""));
    let [hq, relay, mut field] = start_chain(&deployment).await;
    let mut jean = Client::add_user(&field, "jean");
    jean.send_text("operations", "second").await;
    wait_for_texts(&hq, &["first", "second"]).await;
    send_text(&hq, "third").await.unwrap();
    wait_for_message_count(&jean, "operations", 3).await;
    for server in [hq, relay] {
        server.stop().await.unwrap();
    }
    std::fs::remove_dir_all(deployment.load_config("hq").data_directory).unwrap();
    if !is_isolated {
        // `relay` must answer before `hq` stops waiting for a neighbour. In real time that is 60 s, which outlasts a stall of the host.
        field.stop().await.unwrap();
        deployment.time_scale = 1.0;
        field = deployment.start_server("field").await;
        jean = Client::new(&field, &jean.token);
    }
    let mut hq = deployment.start_server("hq").await;
    send_text(&hq, "fourth").await.unwrap();
    if is_isolated {
        wait_for_texts(&hq, &["fourth"]).await;
    }
    for _ in 0..restart_count {
        hq.stop().await.unwrap();
        hq = deployment.start_server("hq").await;
    }
    let _relay = deployment.start_server("relay").await;
    wait_for_message_count(&jean, "operations", 4).await;
    if is_isolated {
        // Only the notice of the loss puts a message in order that is marked as recovered.
        let is_in_order =
            |page: &serde_json::Value| page["messages"][3]["recovered"] == false || page["disk_losses"][0].is_object();
        jean.wait_for_reply("/v1/rooms/operations/messages", is_in_order).await;
    }
    assert_eq!(list_history(&jean, "operations").await, ["first", "second", "third", "fourth"]);
}

#[tokio::test]
async fn message_sent_from_an_empty_disk_stays_after_the_earlier_ones_of_its_camp() {
    assert_message_from_empty_disk_follows_earlier_ones(false, 0).await;
}

#[tokio::test]
async fn message_sent_from_an_empty_disk_during_a_long_cut_moves_after_the_earlier_ones_of_its_camp() {
    for restart_count in 0..2 {
        assert_message_from_empty_disk_follows_earlier_ones(true, restart_count).await;
    }
}

#[tokio::test]
async fn fetched_history_has_a_message_from_a_restored_disk_after_the_earlier_ones_of_its_camp() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain(&deployment).await;
    let [amina, omar, jean] =
        [(&hq, "amina"), (&relay, "omar"), (&field, "jean")].map(|(server, name)| Client::add_user(server, name));
    amina.call_api("POST /v1/rooms", json!({"name": "water", "access": "open"})).await;
    let join_room = async |client: &Client| {
        client.wait_for_reply("/v1/rooms", |reply| list_strings(&reply["rooms"], "/name").contains(&"water")).await;
        client.call_api("POST /v1/rooms/water/join", json!({})).await;
    };
    join_room(&omar).await;
    let (data_directory, backup_path) = (deployment.load_config("hq").data_directory, deployment.get_path("hq.db"));
    create_backup(&data_directory, &backup_path).unwrap();
    // Each change from `omar` to `amina` advances the room's clock.
    let bodies = ["first", "second", "third", "fourth", "fifth"];
    for (index, client) in [&omar, &amina, &omar, &amina].into_iter().enumerate() {
        client.send_text("water", bodies[index]).await;
        for reader in [&amina, &omar] {
            wait_for_message_count(reader, "water", index + 1).await;
        }
    }
    for server in [hq, relay] {
        server.stop().await.unwrap();
    }
    restore_backup(&backup_path, &data_directory, &deployment.load_identity("hq"), UnsentPolicy::Discard).unwrap();
    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &amina.token);
    amina.send_text("water", bodies[4]).await;
    amina.send_text("operations", "restored").await;
    let _relay = deployment.start_server("relay").await;
    wait_for_message_count(&jean, "operations", 2).await;

    join_room(&jean).await;
    wait_for_message_count(&jean, "water", bodies.len()).await;
    assert_eq!(list_history(&jean, "water").await, bodies);
}

#[tokio::test]
async fn camp_that_joins_an_open_room_reports_earlier_messages_and_fetches_them_on_request() {
    let [hq_address, field_address] = [(); 2].map(|()| allocate_udp_address());
    let deployment = Deployment::new(&format!(
        "rooms = [{{ name = 'operations', camps = ['hq'] }}]
         camps = [{{ name = 'hq', address = '{hq_address}' }}, {{ name = 'field', address = '{field_address}' }}]
         links = [{{ a = 'hq', b = 'field', bps = 2000, latency_ms = 1000, jitter = 1.0 }}]"
    ));
    let [hq, field] = [deployment.start_server("hq").await, deployment.start_server("field").await];
    let amina = Client::add_user(&hq, "amina");
    let mut accounts = open_accounts(&field);
    accounts.add_user("jean", None, &[]).unwrap();
    let jean = Client::new(&field, &accounts.create_token("jean").unwrap().token);
    let create_room = async |name| amina.call_api("POST /v1/rooms", json!({"name": name, "access": "open"})).await;
    create_room("orders").await;
    amina.send_text("orders", "boil all water").await;
    let (room, kind, priority) = (RoomId::from_configured_index(0), MessageKind::Text, Priority::Normal);
    let payload = hq.get_context().codec.encode_text("a").unwrap();
    let draft = Draft { room, kind, priority, user: "amina".into(), payload };
    let send_messages = hq
        .get_context()
        .node
        .call(move |node, now| (0..1100).try_for_each(|_| node.send_message(now, draft.clone()).map(drop)));
    send_messages.await.unwrap().unwrap();
    amina.send_text("orders", "shift change").await;
    create_room("last").await;
    jean.wait_for_reply("/v1/rooms", |reply| list_strings(&reply["rooms"], "/name").contains(&"last")).await;

    jean.call_api("POST /v1/rooms/orders/join", json!({})).await;
    let wait_for_page = async |expected: &[&str]| {
        let path = "/v1/rooms/orders/messages?before=end";
        jean.wait_for_reply(path, |page| {
            page["fetching_earlier"] == false && list_strings(&page["messages"], "/body") == expected
        })
        .await
    };
    assert_eq!(wait_for_page(&["shift change"]).await["has_earlier"], true);
    jean.call_api("POST /v1/rooms/orders/history", json!({})).await;
    assert_eq!(wait_for_page(&["boil all water", "shift change"]).await["has_earlier"], false);
}

#[tokio::test]
async fn answer_follows_a_question_whose_notice_of_the_disk_loss_is_behind_a_backlog() {
    let deployment = Deployment::new(&build_chain("").replace("'operations' }", "'operations' }, { name = 'other' }"));
    let [hq, relay, field] = start_chain(&deployment).await;
    let [amina, omar, jean] =
        [(&hq, "amina"), (&relay, "omar"), (&field, "jean")].map(|(server, name)| Client::add_user(server, name));
    // Unless `field` has a message of the lost log, nothing but the notice tells it of the loss.
    for client in [&omar, &jean] {
        client.call_api("POST /v1/rooms/other/join", json!({})).await;
    }
    omar.send_text("other", "before the loss").await;
    wait_for_message_count(&jean, "other", 1).await;
    field.stop().await.unwrap();
    for (index, client) in [&amina, &omar].repeat(3).into_iter().enumerate() {
        client.send_text("operations", "only at hq").await;
        for reader in [&amina, &omar] {
            wait_for_message_count(reader, "operations", index + 2).await;
        }
    }
    for server in [hq, relay] {
        server.stop().await.unwrap();
    }
    std::fs::remove_dir_all(deployment.load_config("relay").data_directory).unwrap();
    let relay = deployment.start_server("relay").await;
    send_text(&relay, "question").await.unwrap();
    let (room, kind, priority) = (RoomId::from_configured_index(0), MessageKind::Extension(100), Priority::Normal);
    let draft = Draft { room, kind, priority, user: "amina".into(), payload: vec![0; 8000].into() };
    let node = &relay.get_context().node;
    let send_backlog =
        node.call(move |node, now| (0..20).try_for_each(|_| node.send_message(now, draft.clone()).map(drop)));
    send_backlog.await.unwrap().unwrap();
    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &jean.token);
    wait_for_message_count(&jean, "operations", 2).await;
    jean.send_text("operations", "answer").await;
    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &amina.token);
    wait_for_message_count(&amina, "operations", 9).await;
    let mut history = list_history(&amina, "operations").await;
    history.retain(|body| body == "question" || body == "answer");
    assert_eq!(history, ["question", "answer"]);
}

#[tokio::test]
#[should_panic(expected = "the answer is out of order")]
async fn known_issue_answer_precedes_a_question_if_its_server_has_no_sign_of_the_disk_loss() {
    let deployments = [(); 2].map(|()| Deployment::new(SINGLE_CAMP));
    let [holder, answerer] = [deployments[0].start_server("hq").await, deployments[1].start_server("hq").await];
    let [amina, jean] = [&holder, &answerer].map(|server| Client::add_user(server, "jean"));
    show_message(&holder, &build_message(&holder, 9, Priority::Normal, "lost")).await;
    let mut question = Message::clone(&build_message(&holder, 1, Priority::Normal, "question"));
    question.id.log.incarnation += 100;
    for server in [&holder, &answerer] {
        show_message(server, &Arc::new(question.clone())).await;
    }
    let id: MessageId = jean.send_text("operations", "answer").await.parse().unwrap();
    let read_answer = answerer
        .get_context()
        .node
        .call(move |node, _| node.get_storage_mut().read_messages(id.log, id.sequence..id.sequence + 1, 1));
    show_message(&holder, &read_answer.await.unwrap().unwrap()[0]).await;
    wait_for_message_count(&amina, "operations", 3).await;
    assert_eq!(list_history(&amina, "operations").await, ["lost", "question", "answer"], "the answer is out of order");
}

#[tokio::test]
async fn clock_does_not_jump_for_a_new_camp_whose_first_log_stayed_empty() {
    let deployment = Deployment::new(&build_chain(""));
    deployment.start_server("hq").await.stop().await.unwrap();
    let [_hq, relay, _field] = start_chain(&deployment).await;
    let omar = Client::add_user(&relay, "omar");
    wait_for_message_count(&omar, "operations", 1).await;
    let id: MessageId = omar.send_text("operations", "second").await.parse().unwrap();
    let node = &relay.get_context().node;
    let messages =
        node.call(move |node, _| node.get_storage_mut().read_messages(id.log, id.sequence..id.sequence + 1, 1));
    assert_eq!(messages.await.unwrap().unwrap()[0].room_clock, 1);
}

#[derive(PartialEq)]
enum QuestionTime {
    BeforeContact,
    AfterContact,
    AfterRestart,
}

/// `relay` loses its disk while only `hq` has its last messages, and asks a question that `field` answers.
async fn assert_answer_follows_question_after_disk_loss(time: QuestionTime) {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain(&deployment).await;
    let [amina, omar, jean] =
        [(&hq, "amina"), (&relay, "omar"), (&field, "jean")].map(|(server, name)| Client::add_user(server, name));
    omar.send_text("operations", "second").await;
    wait_for_message_count(&jean, "operations", 2).await;
    field.stop().await.unwrap();
    // Each change from `omar` to `amina` advances the room's clock.
    for (index, client) in [&amina, &omar].repeat(3).into_iter().enumerate() {
        client.send_text("operations", "only at hq").await;
        for reader in [&amina, &omar] {
            wait_for_message_count(reader, "operations", index + 3).await;
        }
    }
    for server in [hq, relay] {
        server.stop().await.unwrap();
    }
    std::fs::remove_dir_all(deployment.load_config("relay").data_directory).unwrap();
    let mut relay = deployment.start_server("relay").await;
    let mut omar = Client::add_user(&relay, "omar");
    if time == QuestionTime::BeforeContact {
        omar.send_text("operations", "question").await;
    }
    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &jean.token);
    let wait_for_body = async |client: &Client, body: &str| {
        let has_body = |page: &serde_json::Value| list_strings(&page["messages"], "/body").contains(&body);
        client.wait_for_reply("/v1/rooms/operations/messages", has_body).await;
    };
    wait_for_body(&omar, "second").await;
    if time != QuestionTime::AfterContact {
        let has_notice = |page: &serde_json::Value| page["disk_losses"][0].is_object();
        for client in [&omar, &jean] {
            client.wait_for_reply("/v1/rooms/operations/messages", has_notice).await;
        }
    }
    if time == QuestionTime::AfterRestart {
        relay.stop().await.unwrap();
        relay = deployment.start_server("relay").await;
        omar = Client::new(&relay, &omar.token);
    }
    if time != QuestionTime::BeforeContact {
        omar.send_text("operations", "question").await;
    }
    wait_for_body(&jean, "question").await;
    jean.send_text("operations", "answer").await;

    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &amina.token);
    wait_for_message_count(&amina, "operations", 10).await;
    assert_eq!(list_history(&amina, "operations").await[8..], ["question", "answer"], "the answer is out of order");
}

#[tokio::test]
async fn answer_follows_the_question_of_an_origin_whose_lost_messages_neither_server_has() {
    assert_answer_follows_question_after_disk_loss(QuestionTime::AfterContact).await;
}

#[tokio::test]
async fn answer_follows_a_question_from_before_the_disk_loss_was_revealed() {
    assert_answer_follows_question_after_disk_loss(QuestionTime::BeforeContact).await;
}

#[tokio::test]
async fn answer_follows_a_question_from_a_later_start_than_the_one_that_revealed_the_disk_loss() {
    assert_answer_follows_question_after_disk_loss(QuestionTime::AfterRestart).await;
}
