//! Several servers: mixed adapters, a full disk, re-keying, retirement and incompatible settings.

use thicket_core::LinkState;
use thicket_server::Server;
use thicket_server::config::{ServerConfig, TextConfig};
use thicket_server::keys::ServerKey;
use thicket_server::roster::Roster;
use thicket_server::testing::InjectedFaults;
use tokio_serial::{SerialPort, SerialStream};

use crate::support::*;

pub const LINK_FIELDS: &str = "bps = 2000, latency_ms = 1000, jitter = 1.0";

/// Returns a federation file in which `relay` is the only path between `hq` and `field`.
pub fn build_chain(field_link_adapters: &str) -> String {
    let [hq, relay, field] = [(); 3].map(|()| allocate_udp_address());
    format!(
        "rooms = [{{ name = 'operations' }}]
         camps = [{{ name = 'hq', address = '{hq}' }}, {{ name = 'relay', address = '{relay}' }},
                  {{ name = 'field', address = '{field}' }}]
         links = [{{ a = 'hq', b = 'relay', {LINK_FIELDS} }},
                  {{ {field_link_adapters} a = 'relay', b = 'field', {LINK_FIELDS} }}]"
    )
}

pub async fn start_chain_servers(deployment: &Deployment) -> [Server; 3] {
    [
        deployment.start_server("hq").await,
        deployment.start_server("relay").await,
        deployment.start_server("field").await,
    ]
}

/// Starts the chain, and returns once the message `first` has crossed it.
pub async fn start_chain(deployment: &Deployment) -> [Server; 3] {
    let servers = start_chain_servers(deployment).await;
    send_text(&servers[0], "first").await.unwrap();
    wait_for_texts(&servers[2], &["first"]).await;
    servers
}

pub async fn apply_updates(deployment: &Deployment, server: &Server) -> String {
    request_operator(server, "localhost", "POST /roster", &deployment.read_file("roster-updates.txt")).await.1
}

#[tokio::test]
async fn messages_cross_udp_kiss_tcp_and_kiss_serial_across_tnc_restart() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut master, slave) = SerialStream::pair().unwrap();
    let deployment = Deployment::new(&build_chain(&format!(
        "a_kiss = {{ tcp = '{}', callsign = 'RELAY', peer_callsign = 'FIELD-2' }}, \
         b_kiss = {{ serial = '{}', callsign = 'FIELD-2', peer_callsign = 'RELAY' }},",
        listener.local_addr().unwrap(),
        slave.name().unwrap(),
    )));
    let (disconnect_sender, mut disconnect_receiver) = tokio::sync::mpsc::channel(1);
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut stream, &mut master) => {}
                Some(()) = disconnect_receiver.recv() => {}
            }
        }
    });
    let [hq, _relay, field] = start_chain(&deployment).await;
    disconnect_sender.send(()).await.unwrap();
    send_text(&field, "second").await.unwrap();
    wait_for_texts(&hq, &["first", "second"]).await;
}

#[tokio::test]
async fn rekeying_reaches_camp_behind_rekeyed_relay() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let [hq, relay, field] = start_chain(&deployment).await;
    let key = ServerKey::generate();
    key.save(&deployment.get_path("camps/relay/new.key")).unwrap();
    let public_key = key.get_public_key();
    let fields =
        format!("name = 'relay', public_key = '{public_key}', key_file = 'new.key', previous_key_file = 'server.key'");
    deployment.provision_text(&chain.replace("name = 'relay'", &fields)).unwrap();

    relay.stop().await.unwrap();
    assert_eq!(apply_updates(&deployment, &hq).await, "relay version 1: sent\n");
    assert_eq!(apply_updates(&deployment, &hq).await, "relay version 1: already sent\n");
    let relay = deployment.start_server("relay").await;
    wait_until("the update", async || field.get_context().node.get_roster().servers[1].public_key == public_key).await;

    relay.stop().await.unwrap();
    let mut config = deployment.load_config("relay");
    config.previous_key_file = None;
    let _relay = Server::start(config).await.unwrap();
    send_text(&field, "second").await.unwrap();
    wait_for_texts(&hq, &["first", "second"]).await;
}

#[tokio::test]
async fn retired_server_stays_excluded_after_neighbor_restarts_with_old_files() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let [hq, relay, field] = start_chain(&deployment).await;
    let (old_config, old_roster) = (deployment.load_config("relay"), deployment.read_file("roster.toml"));
    deployment.provision_text(&chain.replace("name = 'field'", "name = 'field', retired = true")).unwrap();
    assert_eq!(apply_updates(&deployment, &hq).await, "field version 1 (retired): sent\n");
    wait_until("the update", async || get_report(&relay).await.links.len() == 1).await;

    relay.stop().await.unwrap();
    std::fs::write(&old_config.roster_file, old_roster).unwrap();
    let relay = Server::start(old_config).await.unwrap();
    assert_contains(get_report(&relay).await, &[r#"links[1].peer "field" is retired"#]);
    send_text(&field, "from the retired server").await.unwrap();
    send_text(&hq, "second").await.unwrap();
    wait_for_texts(&relay, &["first", "second"]).await;
    wait_until("the link to fail", async || get_report(&field).await.node.links[0].state != LinkState::Up).await;
    assert_eq!(read_texts(&relay), ["first", "second"]);
    assert_eq!(read_texts(&field), ["first", "from the retired server"]);
}

#[tokio::test]
async fn different_federation_settings_are_reported() {
    let deployment = Deployment::new(&build_chain(""));
    let path = deployment.get_path("camps/relay/roster.toml");
    Roster { redundancy: 2, ..Roster::load(&path).unwrap() }.save(&path).unwrap();
    for server in &[deployment.start_server("hq").await, deployment.start_server("relay").await] {
        wait_until("the report", async || get_report(server).await.to_string().contains("incompatible: ")).await;
    }
}

#[tokio::test]
async fn relay_with_full_disk_fails_clearly_and_then_catches_up() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain(&deployment).await;
    inject_faults(&relay, InjectedFaults { disk_full: true, ..InjectedFaults::default() }).await;
    for _ in 0..3 {
        assert_contains(send_text(&relay, "refused").await.unwrap_err(), &["storage failed"]);
    }
    assert_eq!(request_operator(&relay, "localhost", "GET /health", "").await.0, 503);
    assert_contains(get_report(&relay).await, &["sends fail until storage recovers"]);
    send_text(&hq, "second").await.unwrap();
    // Long enough for the periodic tasks to observe the failure, and then the recovery.
    wait_for_hours(&relay, 0.04).await;
    assert_eq!(read_texts(&relay), ["first"]);

    inject_faults(&relay, InjectedFaults::default()).await;
    wait_for_texts(&field, &["first", "second"]).await;
    wait_for_hours(&relay, 0.04).await;
    assert_eq!(request_operator(&relay, "localhost", "GET /health", "").await.0, 200);
    send_text(&relay, "third").await.unwrap();
    wait_for_texts(&field, &["first", "second", "third"]).await;
    // Returns the error of any task that has failed.
    relay.run_until(tokio::task::yield_now()).await.unwrap();
}

#[tokio::test]
async fn text_in_unknown_model_is_relayed_and_readable_once_model_is_loaded() {
    let deployment = Deployment::new(&build_chain(""));
    let model = thicket_codec::train_model(&["convoy delayed"; 100], &Default::default()).unwrap();
    let model_path = deployment.get_path("convoy.model");
    std::fs::write(&model_path, model.as_bytes()).unwrap();
    let start_server =
        async |camp, text| Server::start(ServerConfig { text, ..deployment.load_config(camp) }).await.unwrap();
    let decoding_only = TextConfig { model: None, additional_models: vec![model_path.clone()] };

    let hq = start_server("hq", TextConfig { model: Some(model_path), ..TextConfig::default() }).await;
    let relay = start_server("relay", TextConfig::default()).await;
    let field = start_server("field", decoding_only.clone()).await;
    send_text(&hq, "trained model").await.unwrap();
    wait_for_texts(&field, &["trained model"]).await;
    send_text(&field, "built-in model").await.unwrap();
    wait_for_texts(&hq, &["trained model", "built-in model"]).await;

    let model_name = format!("text model {:08x}", model.get_id().to_u32());
    assert_contains(&read_texts(&relay)[0], &[&model_name, "text.additional_models"]);
    assert_contains(get_report(&relay).await, &[&model_name]);
    for server in [hq, field, relay] {
        server.stop().await.unwrap();
    }
    let relay = start_server("relay", TextConfig::default()).await;
    assert_contains(get_report(&relay).await, &[&model_name]);
    relay.stop().await.unwrap();
    let relay = start_server("relay", decoding_only).await;
    assert_eq!(read_texts(&relay), ["trained model", "built-in model"]);
    assert!(!get_report(&relay).await.to_string().contains(&model_name));
}
