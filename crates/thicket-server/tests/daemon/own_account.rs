//! Display names, password changes and devices.

use serde_json::{Value, json};
use thicket_server::Server;
use thicket_store::{UnsentPolicy, create_backup, restore_backup};

use crate::client::*;
use crate::support::*;

const NEW_PASSWORD: &str = "كلمة سر جديدة";

async fn try_login(server: &Server, password: &str) -> u16 {
    Client::new(server, "").send_request("POST /v1/login", json!({"user": "amina", "password": password})).await.0
}

/// Returns the new client and its device.
async fn log_in(server: &Server, user_agent: &str) -> (Client, String) {
    let request = Client::new(server, "").build_request("POST /v1/login").header("User-Agent", user_agent);
    let (_, login) = read_reply(request.json(&json!({"user": "amina", "password": PASSWORD}))).await;
    (Client::new(server, &get_string(&login, "token")), get_string(&login, "device"))
}

fn build_change(current_password: &str, new_password: &str) -> Value {
    json!({"current_password": current_password, "new_password": new_password})
}

#[tokio::test]
async fn display_name_appears_beside_the_address_in_both_apis() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    amina.send_text("operations", "before").await;
    assert_eq!(
        amina.call_api("PUT /v1/me", json!({"display_name": " أمينة  Diallo"})).await["display_name"],
        "أمينة Diallo"
    );
    assert_eq!(
        amina.send_request("PUT /v1/me", json!({"display_name": "a\u{202e}b"})).await.1["reason"],
        "invalid_name"
    );
    assert_eq!(jean.fetch_json("/v1/rooms/operations/messages").await["messages"][0]["display_name"], "أمينة Diallo");
    assert_eq!(
        list_strings(&jean.fetch_json("/v1/rooms/operations").await["members"], "/display_name"),
        ["أمينة Diallo"]
    );

    let since = get_string(&jean.fetch_json("/_matrix/client/v3/sync").await, "next_batch");
    let (path, edited) =
        ("/_matrix/client/v3/profile/@amina:hq/displayname", json!({"displayname": "Dr Diallo (amina@hq)"}));
    assert_eq!(jean.send_request(&format!("PUT {path}"), edited.clone()).await.0, 403);
    amina.call_api(&format!("PUT {path}"), edited.clone()).await;
    assert_eq!(jean.fetch_json(path).await, edited);
    assert_eq!(amina.fetch_json("/v1/me").await["display_name"], "Dr Diallo");
    let sync_path = format!("/_matrix/client/v3/sync?since={since}");
    jean.wait_for_reply(&sync_path, |reply| reply.to_string().contains("Dr Diallo (amina@hq)")).await;
}

#[tokio::test]
async fn password_change_needs_the_current_one_and_signs_other_devices_out() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, (phone, _)) = (Client::add_user(&server, "amina"), log_in(&server, "phone").await);
    for (change, expected) in [
        (build_change("incorrect", NEW_PASSWORD), "incorrect_password"),
        (build_change(PASSWORD, "short"), "password_length"),
    ] {
        assert_eq!(amina.send_request("PUT /v1/me/password", change).await.1["reason"], expected);
    }
    assert_eq!(phone.fetch_status_code("GET /v1/me").await, 200);
    amina.call_api("PUT /v1/me/password", build_change(PASSWORD, NEW_PASSWORD)).await;
    assert_eq!([amina.fetch_status_code("GET /v1/me").await, phone.fetch_status_code("GET /v1/me").await], [200, 401]);
    assert_eq!([try_login(&server, PASSWORD).await, try_login(&server, NEW_PASSWORD).await], [403, 200]);
}

#[tokio::test]
async fn matrix_password_change_challenges_for_the_current_one() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let (amina, (phone, _)) = (Client::add_user(&server, "amina"), log_in(&server, "phone").await);
    for (password, expected) in [(None, 401), (Some("incorrect"), 401), (Some(PASSWORD), 200)] {
        let auth = password.map(|password| json!({"type": "m.login.password", "password": password}));
        let request = json!({"new_password": NEW_PASSWORD, "logout_devices": false, "auth": auth});
        let (status, reply) = amina.send_request("POST /_matrix/client/v3/account/password", request).await;
        assert_eq!((status, reply["flows"].is_array()), (expected, expected == 401));
    }
    assert_eq!([phone.fetch_status_code("GET /v1/me").await, try_login(&server, NEW_PASSWORD).await], [200, 200]);
}

#[tokio::test]
async fn user_recognizes_renames_and_signs_out_only_own_devices() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let (phone, device) = log_in(&server, "Mozilla/5.0 (Android 14; Mobile; rv:133.0) Gecko/133.0 Firefox/133.0").await;
    let mut stream = phone.open_stream("", "").await;
    let devices = &amina.fetch_json("/v1/me/devices").await["devices"];
    assert_eq!(list_strings(devices, "/name"), ["thicket user token", "Firefox, Android"]);
    assert_eq!([&devices[0]["current"], &devices[1]["current"]], [true, false]);
    assert!(devices[1]["last_used_at_ms"].as_u64() >= devices[1]["created_at_ms"].as_u64());

    let matrix_path = format!("/_matrix/client/v3/devices/{device}");
    amina.call_api(&format!("PUT {matrix_path}"), json!({"display_name": "Clinic phone"})).await;
    assert_eq!(amina.fetch_json(&matrix_path).await["display_name"], "Clinic phone");
    assert_eq!(jean.fetch_status_code(&format!("DELETE /v1/me/devices/{device}")).await, 404);
    jean.call_api("POST /_matrix/client/v3/delete_devices", json!({"devices": [device]})).await;
    assert_eq!(phone.fetch_status_code("GET /v1/me").await, 200);
    assert_eq!(amina.fetch_status_code(&format!("DELETE /v1/me/devices/{device}")).await, 204);
    jean.send_text("operations", "confidential").await;
    assert_eq!(stream.read_event("message").await, None);

    let config = server.get_context().config.clone();
    server.stop().await.unwrap();
    let devices = thicket_server::accounts::Accounts::open(&config).unwrap().list_devices("amina").unwrap();
    assert_eq!(Vec::from_iter(devices.iter().map(|device| device.last_used_at_ms.is_some())), [true]);
}

#[tokio::test]
async fn restore_brings_back_neither_a_signed_out_device_nor_an_old_password() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (server, backup_path) = (deployment.start_server("hq").await, deployment.get_path("backup.db"));
    let data_directory = server.get_context().config.data_directory.clone();
    let (amina, (phone, device)) = (Client::add_user(&server, "amina"), log_in(&server, "phone").await);
    create_backup(&data_directory, &backup_path).unwrap();
    amina.call_api(&format!("DELETE /v1/me/devices/{device}"), json!({})).await;
    amina.call_api("PUT /v1/me/password", build_change(PASSWORD, NEW_PASSWORD)).await;
    server.stop().await.unwrap();

    restore_backup(&backup_path, &data_directory, &deployment.load_identity("hq"), UnsentPolicy::Discard).unwrap();
    let server = deployment.start_server("hq").await;
    for (client, expected) in [(amina, 200), (phone, 401)] {
        assert_eq!(Client::new(&server, &client.token).fetch_status_code("GET /v1/me").await, expected);
    }
    assert_eq!([try_login(&server, PASSWORD).await, try_login(&server, NEW_PASSWORD).await], [403, 200]);
}

#[tokio::test]
async fn restore_without_previous_database_locks_the_passwords_of_the_backup() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (server, backup_path) = (deployment.start_server("hq").await, deployment.get_path("backup.db"));
    let config = server.get_context().config.clone();
    let [amina, _] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    create_backup(&config.data_directory, &backup_path).unwrap();
    amina.call_api("PUT /v1/me/password", build_change(PASSWORD, NEW_PASSWORD)).await;
    server.stop().await.unwrap();

    std::fs::remove_dir_all(&config.data_directory).unwrap();
    restore_backup(&backup_path, &config.data_directory, &deployment.load_identity("hq"), UnsentPolicy::Protect)
        .unwrap();
    let server = deployment.start_server("hq").await;
    assert_eq!(try_login(&server, PASSWORD).await, 403);
    let mut accounts = thicket_server::accounts::Accounts::open(&config).unwrap();
    accounts.reset_password("jean", NEW_PASSWORD).unwrap();
    assert_eq!(accounts.unlock_passwords().unwrap(), 1);
    assert_eq!(try_login(&server, PASSWORD).await, 200);
}
