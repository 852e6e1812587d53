//! Logins behind a proxy and on a full disk, and the certificate that protects them.

use futures_util::future::join_all;
use serde_json::{Value, json};
use thicket_server::Server;
use thicket_server::config::TlsConfig;
use thicket_server::testing::InjectedFaults;

use crate::client::*;
use crate::support::*;

async fn log_in(client: &Client, password: &str, forwarded_for: &str) -> (u16, Value) {
    let request = client.build_request("POST /v1/login").header("X-Forwarded-For", forwarded_for);
    read_reply(request.json(&json!({"user": "amina", "password": password}))).await
}

#[tokio::test]
async fn concurrent_logins_count_only_when_they_fail() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    for (password, status, expected_count) in [(PASSWORD, 200, 12), ("incorrect", 403, 5)] {
        let replies = join_all((0..12).map(|_| log_in(&client, password, ""))).await;
        assert_eq!(replies.iter().filter(|reply| reply.0 == status).count(), expected_count);
    }
}

#[tokio::test]
async fn only_trusted_proxy_names_address_that_failures_count_against() {
    for (trusted_proxies, expected) in [(vec![[127, 0, 0, 1].into()], 200), (Vec::new(), 429)] {
        let deployment = Deployment::new(SINGLE_CAMP);
        let mut config = deployment.load_config("hq");
        config.client.trusted_proxies = trusted_proxies;
        let server = Server::start(config).await.unwrap();
        let client = Client::add_user(&server, "amina");
        for index in 0..5 {
            assert_eq!(log_in(&client, "incorrect", &format!("192.0.2.{index}, 192.0.2.7")).await.0, 403);
        }
        assert_eq!(log_in(&client, PASSWORD, "192.0.2.7").await.0, 429);
        assert_eq!(log_in(&client, PASSWORD, "192.0.2.8").await.0, expected);
    }
}

#[tokio::test]
async fn login_on_full_disk_reads_history_until_it_is_revoked() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let client = Client::add_user(&server, "amina");
    client.send_text("operations", "saved").await;
    client.wait_for_bodies("operations", &["saved"]).await;
    inject_faults(&server, InjectedFaults { disk_full: true, ..InjectedFaults::default() }).await;
    assert_eq!(log_in(&client, "incorrect", "").await.0, 403);
    let reader = Client::new(&server, &get_string(&log_in(&client, PASSWORD, "").await.1, "token"));
    reader.wait_for_bodies("operations", &["saved"]).await;
    let device = reader.fetch_json("/_matrix/client/v3/account/whoami").await;
    open_accounts(&server).revoke_tokens("amina", device["device_id"].as_str()).unwrap();
    assert_eq!(reader.fetch_status_code("GET /v1/me").await, 401);
}

#[tokio::test]
async fn certificate_raises_warning_before_and_after_it_expires() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (key, mut parameters) = (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
    parameters.not_after = rcgen::date_time_ymd(2100, 1, 1);
    let remaining_s =
        parameters.not_after.unix_timestamp() as f64 - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let tls = TlsConfig { certificate_file: deployment.get_path("tls.crt"), key_file: deployment.get_path("tls.key") };
    std::fs::write(&tls.certificate_file, parameters.self_signed(&key).unwrap().pem()).unwrap();
    std::fs::write(&tls.key_file, key.serialize_pem()).unwrap();
    let mut config = deployment.load_config("hq");
    config.client.tls = Some(tls);
    let server = Server::start(config).await.unwrap();
    assert!(!get_report(&server).await.to_string().contains("certificate"));
    for (day_count, expected) in [(-10.0, "certificate expires on Jan  1"), (1.0, "certificate expired on Jan  1")] {
        let clock_offset_s = remaining_s + day_count * 86_400.0;
        inject_faults(&server, InjectedFaults { clock_offset_s, ..InjectedFaults::default() }).await;
        assert_contains(get_report(&server).await, &[expected]);
    }
}
