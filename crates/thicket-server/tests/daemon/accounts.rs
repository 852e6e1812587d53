//! Logins, tokens and the listener's defaults.

use serde_json::json;
use thicket_server::Server;
use thicket_server::accounts::generate_token;
use thicket_server::files::create_private_file;

use crate::client::*;
use crate::support::*;

#[tokio::test]
async fn login_gives_a_revocable_token_and_stores_no_secret() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    Client::add_user(&server, "amina");
    let anonymous = Client::new(&server, "unknown");
    let login = anonymous.call_api("POST /v1/login", json!({"user": "amina", "password": PASSWORD})).await;
    let client = Client::new(&server, &get_string(&login, "token"));
    assert_eq!(client.fetch_json("/v1/me").await, json!({"user": "amina", "server": "hq"}));
    for file in std::fs::read_dir(&server.get_context().config.data_directory).unwrap() {
        let content = String::from_utf8_lossy(&std::fs::read(file.unwrap().path()).unwrap_or_default()).into_owned();
        assert!(!content.contains(PASSWORD) && !content.contains(&client.token));
    }
    assert_eq!(client.fetch_status_code("POST /v1/logout").await, 204);
    assert_eq!(client.fetch_status_code("GET /v1/me").await, 401);
}

#[tokio::test]
async fn every_operation_in_the_openapi_document_except_login_requires_a_token() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let anonymous = Client::new(&server, "unknown");
    let document = anonymous.fetch_json("/v1/openapi.json").await;
    assert!(document["paths"]["/v1/rooms/{room}/messages"]["post"].is_object());
    for (path, operations) in document["paths"].as_object().unwrap().iter().filter(|(path, _)| *path != "/v1/login") {
        for method in operations.as_object().unwrap().keys() {
            let request_line = format!("{} {path}", method.to_uppercase());
            assert_eq!(anonymous.fetch_status_code(&request_line).await, 401, "{request_line}");
        }
    }
}

#[tokio::test]
async fn failed_logins_are_rate_limited() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    for (password, expected) in [("incorrect", 403); 5].into_iter().chain([(PASSWORD, 429)]) {
        assert_eq!(
            client.send_request("POST /v1/login", json!({"user": "amina", "password": password})).await.0,
            expected
        );
    }
}

#[tokio::test]
async fn disabling_a_user_ends_open_streams_before_the_next_message() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let mut stream = jean.open_stream("", "").await;
    open_accounts(&server).set_disabled("jean", true).unwrap();
    amina.send_text("operations", "confidential").await;
    assert_eq!(stream.read_event("message").await, None);
    assert_eq!(jean.send_request("POST /v1/login", json!({"user": "jean", "password": PASSWORD})).await.0, 403);
}

#[tokio::test]
async fn only_a_service_token_acts_for_other_users() {
    let (deployment, token) = (Deployment::new(SINGLE_CAMP), generate_token());
    let mut config = deployment.load_config("hq");
    create_private_file(config.client.service_token_file.insert(deployment.get_path("service.token")), &token).unwrap();
    let server = Server::start(config).await.unwrap();
    let (service, amina) = (Client::new(&server, &token), Client::add_user(&server, "amina"));
    for (client, query, expected) in [(&service, "", 400), (&amina, "user=Kofi", 403), (&service, "user=Kofi", 201)] {
        let request_line = format!("POST /v1/rooms/operations/messages?{query}");
        assert_eq!(client.send_request(&request_line, json!({"body": "bridged"})).await.0, expected);
    }
    assert_eq!(service.wait_for_bodies("operations", &["bridged"]).await["messages"][0]["user"], "kofi");
}

#[test]
fn plain_http_beyond_loopback_needs_a_setting() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let mut config = deployment.load_config("hq");
    config.listen = "0.0.0.0:0".parse().unwrap();
    let load_files = thicket_server::loaded_config::LoadedFiles::load;
    assert_contains(load_files(config.clone()).err().unwrap(), &["listen is 0.0.0.0:0", "client.allow_plain_http"]);
    config.client.allow_plain_http = true;
    assert!(load_files(config).is_ok());
}
