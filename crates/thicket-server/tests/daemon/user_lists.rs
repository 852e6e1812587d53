//! Finding the people of another camp.

use serde_json::{Value, json};
use thicket_core::{Event, MessageKind};

use crate::client::*;
use crate::federation::build_chain;
use crate::matrix::add_matrix_user;
use crate::rooms::start_camps;
use crate::support::*;

async fn start_with_time_scale(deployment: &Deployment, camp: &str, time_scale: f64) -> thicket_server::Server {
    let mut config = deployment.load_config(camp);
    config.testing.time_scale = time_scale;
    thicket_server::Server::start(config).await.unwrap()
}

async fn fetch_list(client: &Client, path: &str) -> Value {
    client.call_api(&format!("POST {path}"), json!({})).await;
    client.wait_for_reply(path, |list| list["state"] != "fetching").await
}

#[tokio::test]
async fn list_is_fetched_on_request_and_kept_across_restart() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, _relay, field], [amina, kofi, jean]) = start_camps(&deployment).await;
    jean.call_api("PUT /v1/me", json!({"display_name": "Jean Émile"})).await;
    for name in ["олена", "former"] {
        open_accounts(&field).add_user(name, None, &[]).unwrap();
    }
    open_accounts(&field).set_disabled("former", true).unwrap();
    let path = "/v1/servers/field/users";
    assert_eq!(amina.fetch_json(path).await, json!({"users": [], "state": "outdated"}));

    let users = json!([{"user": "jean", "server": "field", "display_name": "Jean Émile"}, {"user": "олена", "server": "field"}]);
    assert_eq!(fetch_list(&amina, path).await, json!({"users": users, "state": "complete"}));
    let found = amina.call_api(&format!("POST {path}?search=eMILE"), json!({})).await;
    assert_eq!(found, json!({"users": [users[0]], "state": "complete"}));
    assert_eq!(kofi.fetch_json(path).await["users"], json!([]));
    jean.send_text("operations", "hello").await;
    assert_eq!(amina.wait_for_bodies("operations", &["hello"]).await["messages"][0]["display_name"], "Jean Émile");

    // A restart keeps the users, and the next answer replaces them.
    open_accounts(&field).set_disabled("олена", true).unwrap();
    hq.stop().await.unwrap();
    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &amina.token);
    assert_eq!(amina.fetch_json(path).await, json!({"users": users, "state": "outdated"}));
    assert_eq!(fetch_list(&amina, path).await["users"], json!([users[0]]));

    assert_eq!(amina.fetch_status_code("POST /v1/servers/nowhere/users").await, 404);
    assert_eq!(amina.fetch_status_code(&format!("POST {path}?search={}", "x".repeat(65))).await, 400);
}

#[tokio::test]
async fn large_camp_answers_searches() {
    let deployment = Deployment::new(&build_chain(""));
    let ([_hq, _relay, field], [amina, ..]) = start_camps(&deployment).await;
    let mut accounts = open_accounts(&field);
    (0..150).for_each(|index| accounts.add_user(&format!("driver-{index:03}"), None, &[]).map(drop).unwrap());
    assert_eq!(fetch_list(&amina, "/v1/servers/field/users").await["state"], "truncated");
    let list = fetch_list(&amina, "/v1/servers/field/users?search=149").await;
    assert_eq!((list_strings(&list["users"], "/user"), &list["state"]), (vec!["driver-149"], &json!("complete")));
}

#[tokio::test]
async fn matrix_search_fetches_list_of_the_camp_that_it_names() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, ..], _) = &start_camps(&deployment).await;
    let client = add_matrix_user(hq, "jeanne");
    let search_users =
        async |term: &str| client.call_api("POST /user_directory/search", json!({"search_term": term})).await;
    assert_eq!(list_strings(&search_users("Jea").await["results"], "/user_id"), ["@jeanne:hq"]);
    wait_until("the list", async || search_users("@jea:field").await["limited"] == false).await;
    for term in ["jea@field", "JEAN field", "field"] {
        let expected =
            json!({"results": [{"user_id": "@jean:field", "display_name": "jean (field)"}], "limited": false});
        assert_eq!(search_users(term).await, expected, "{term}");
    }
    assert_eq!(list_strings(&search_users("@jea:fi").await["results"], "/user_id"), ["@jeanne:hq", "@jean:field"]);
}

#[tokio::test]
async fn search_crosses_the_links_as_typed_since_releases_fold_it_differently() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, _relay, field], [amina, ..]) = start_camps(&deployment).await;
    let mut accounts = open_accounts(&field);
    let names = (0..150).map(|index| format!("driver-{index:03}")).chain(["søren".to_owned()]);
    names.for_each(|name| accounts.add_user(&name, None, &[]).map(drop).unwrap());
    let receivers = [&field, &hq].map(|server| {
        let (mut events, codec) = (server.get_context().node.subscribe_events(), server.get_context().codec.clone());
        tokio::spawn(async move {
            loop {
                match events.recv().await.unwrap() {
                    Event::ServerMessage(message) if message.kind == MessageKind::USER_LIST => {
                        break codec.decode_text(&message).unwrap();
                    }
                    Event::ServerMessage(message) => break String::from_utf8(message.payload.bytes.clone()).unwrap(),
                    _ => {}
                }
            }
        })
    });
    let list = fetch_list(&amina, "/v1/servers/field/users?search=søren").await;
    assert_eq!((list_strings(&list["users"], "/user"), &list["state"]), (vec!["søren"], &json!("complete")));
    let texts = futures_util::future::try_join_all(receivers).await.unwrap();
    assert_eq!(texts, ["søren", "=søren\nsøren"]);
}

#[tokio::test]
async fn list_that_a_cut_has_delayed_is_not_complete() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, relay, _field], [amina, ..]) = start_camps(&deployment).await;
    relay.stop().await.unwrap();
    let path = "/v1/servers/field/users";
    amina.call_api(&format!("POST {path}"), json!({})).await;
    wait_for_hours(&hq, 0.26).await;
    let _relay = deployment.start_server("relay").await;
    amina.wait_for_reply(path, |list| list["users"][0]["user"] == "jean").await;
    wait_for_hours(&hq, 0.01).await;
    assert_eq!(amina.fetch_json(path).await["state"], "outdated");
    wait_until("a current list", async || fetch_list(&amina, path).await["state"] == "complete").await;
}

#[tokio::test]
#[should_panic(expected = "the answer to an earlier request is complete")]
async fn known_issue_answer_to_a_request_from_before_a_restart_is_complete() {
    let deployment = Deployment::new(&build_chain(""));
    let ([hq, relay, field], [amina, kofi, jean]) = start_camps(&deployment).await;
    let path = "/v1/servers/field/users";
    field.stop().await.unwrap();
    amina.call_api(&format!("POST {path}"), json!({})).await;
    amina.send_text("operations", "after the request").await;
    kofi.wait_for_bodies("operations", &["after the request"]).await;
    hq.stop().await.unwrap();
    let field = deployment.start_server("field").await;
    let jean = Client::new(&field, &jean.token);
    jean.wait_for_bodies("operations", &["after the request"]).await;
    wait_for_hours(&field, 0.26).await;
    jean.send_text("operations", "after the answer").await;
    kofi.wait_for_bodies("operations", &["after the request", "after the answer"]).await;
    // No later answer can arrive.
    field.stop().await.unwrap();
    relay.stop().await.unwrap();

    // The answer has to arrive within its lifetime, also on a stalled machine.
    let hq = start_with_time_scale(&deployment, "hq", 8.0).await;
    let amina = Client::new(&hq, &amina.token);
    amina.call_api(&format!("POST {path}"), json!({})).await;
    let _relay = start_with_time_scale(&deployment, "relay", 8.0).await;
    amina.wait_for_reply(path, |list| list["users"][0]["user"] == "jean").await;
    let list = amina.wait_for_reply(path, |list| list["state"] != "fetching").await;
    assert!(list["state"] != "complete", "the answer to an earlier request is complete");
}

#[tokio::test]
async fn removal_is_not_refused_on_the_answer_to_an_earlier_request() {
    let deployment = Deployment::new(&build_chain(""));
    let (servers, [amina, ..]) = start_camps(&deployment).await;
    crate::rooms::create_room(&amina, json!({"name": "water", "access": "open"})).await;
    for server in servers {
        server.stop().await.unwrap();
    }
    // In real time, the answer arrives while the removal waits for it.
    let hq = start_with_time_scale(&deployment, "hq", 1.0).await;
    let amina = Client::new(&hq, &amina.token);
    amina.call_api("POST /v1/servers/relay/users", json!({})).await;
    let start_relay = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        start_with_time_scale(&deployment, "relay", 1.0).await
    };
    let removal = amina.send_request("POST /v1/rooms/water/remove", json!({"user": "nurse@relay"}));
    let (reply, _relay) = tokio::join!(removal, start_relay);
    assert_eq!(reply.0, 204, "{}", reply.1);
}
