//! The operator's listener.

use serde_json::json;
use thicket_core::{Draft, MessageKind, Priority, RoomId};
use thicket_server::Server;
use thicket_server::config::RemoteAddress;
use thicket_server::keys::generate_secret;
use thicket_server::testing::InjectedFaults;
use thicket_store::client::open_shared_connection;

use crate::client::{Client, open_accounts};
use crate::federation::build_chain;
use crate::support::*;

#[tokio::test]
async fn page_and_metrics_escape_names() {
    let [hq, north] = [(); 2].map(|()| allocate_udp_address());
    let deployment = Deployment::new(&format!(
        r#"camps = [{{ name = 'hq', address = '{hq}' }}, {{ name = 'north', address = '{north}' }}]
           links = [{{ name = '<b>"hf"\', a = 'hq', b = 'north', bps = 300, latency_ms = 1000 }}]"#
    ));
    let servers = [deployment.start_server("hq").await, deployment.start_server("north").await];
    assert_contains(request_operator(&servers[0], "localhost", "GET /", "").await.1, &["&lt;b&gt;&quot;hf&quot;"]);
    assert_contains(
        request_operator(&servers[0], "[::1]:9000", "GET /metrics", "").await.1,
        &[
            r#"thicket_link_allowed_bytes_per_second{link="<b>\"hf\"\\",peer="north"} 37.5"#,
            "thicket_refused_sends_total",
        ],
    );
}

#[tokio::test]
async fn loopback_listener_rejects_other_host_names() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    assert_eq!(request_operator(&server, "127.0.0.1:9000", "GET /status", "").await.0, 200);
    assert_eq!(request_operator(&server, "localhost.example", "GET /status", "").await.0, 403);
}

#[tokio::test]
async fn update_signed_by_another_coalition_is_rejected() {
    let [deployment, other] = [SINGLE_CAMP; 2].map(Deployment::new);
    other.provision_text(&SINGLE_CAMP.replace("'hq' }", "'hq' }, { name = 'east' }")).unwrap();
    let server = deployment.start_server("hq").await;
    let (status, body) =
        request_operator(&server, "localhost", "POST /roster", &other.read_file("roster-updates.txt")).await;
    assert_eq!(status, 400);
    assert_contains(body, &["line 2", "not signed by coalition_key"]);
    assert_eq!(get_report(&server).await.server_names, ["hq"]);
}

#[tokio::test]
async fn full_disk_reports_unsent_messages_and_incomplete_history() {
    let deployment = Deployment::new(&build_chain(""));
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    amina.send_text("operations", "unsent").await;
    inject_faults(&server, InjectedFaults { disk_full: true, ..InjectedFaults::default() }).await;
    assert!(send_text(&server, "refused").await.is_err());

    let status = amina.fetch_json("/v1/status").await;
    assert_eq!(json!([status["unsent_count"], status["catching_up"]]), json!([1, true]));
    assert_contains(get_report(&server).await, &["1 messages wait", "nothing is received"]);
    assert_contains(
        request_operator(&server, "localhost", "GET /metrics", "").await.1,
        &["thicket_unsent_messages 1\n", "thicket_catching_up 1\n", "thicket_missing_messages NaN"],
    );
    assert_eq!(amina.fetch_status_code("GET /v1/held").await, 503);
}

#[tokio::test]
async fn server_that_starts_on_full_disk_reports_unsent_messages() {
    let deployment = Deployment::new(&build_chain(""));
    let server = deployment.start_server("hq").await;
    send_text(&server, "unsent").await.unwrap();
    server.stop().await.unwrap();
    let data_directory = deployment.load_config("hq").data_directory;
    let sql = "CREATE TRIGGER reject_write BEFORE INSERT ON state BEGIN SELECT RAISE(ABORT, 'full'); END";
    open_shared_connection(&data_directory, &deployment.load_identity("hq")).unwrap().execute_batch(sql).unwrap();

    let status = get_report(&deployment.start_server("hq").await).await.node;
    assert_eq!((status.storage_error.is_some(), status.is_catching_up, status.unsent_count), (true, true, Some(1)));
}

#[tokio::test]
async fn unsent_count_is_unknown_while_messages_cannot_be_read() {
    let deployment = Deployment::new(&build_chain(""));
    let server = deployment.start_server("hq").await;
    send_text(&server, "unsent").await.unwrap();
    // In the node's own transaction, the damage would be rolled back if the node happened to read a message.
    let data_directory = &server.get_context().config.data_directory;
    let writer = thicket_store::client::open_shared_connection(data_directory, &deployment.load_identity("hq"));
    writer.unwrap().execute_batch("UPDATE messages SET checksum = 0").unwrap();
    inject_faults(&server, InjectedFaults { disk_full: true, ..InjectedFaults::default() }).await;
    assert!(send_text(&server, "refused").await.is_err());
    assert_contains(get_report(&server).await, &["unknown, because the database cannot be read"]);
}

fn build_pair(bps: u32) -> String {
    let [hq, field] = [(); 2].map(|()| allocate_udp_address());
    format!(
        "rooms = [{{ name = 'operations' }}]
         camps = [{{ name = 'hq', address = '{hq}' }}, {{ name = 'field', address = '{field}' }}]
         links = [{{ name = 'hf', a = 'hq', b = 'field', bps = {bps}, latency_ms = 1000, jitter = 1.0 }}]"
    )
}

#[tokio::test]
async fn status_of_a_cut_off_camp_leads_with_the_problem_its_duration_and_an_action() {
    let deployment = Deployment::new(&build_pair(2000));
    let [hq, field] = [deployment.start_server("hq").await, deployment.start_server("field").await];
    send_text(&hq, "first").await.unwrap();
    wait_for_texts(&field, &["first"]).await;
    hq.stop().await.unwrap();
    send_text(&field, "need medevac").await.unwrap();
    wait_until("the alert", async || !get_report(&field).await.alerts.is_empty()).await;

    let report = get_report(&field).await;
    assert!(report.to_string().starts_with("warning: this camp is cut off from all others"), "{report}");
    assert!((report.alerts[0].duration_s - report.node.links[0].last_heard_s.unwrap()).abs() < 0.001, "{report}");
    assert_contains(
        &report,
        &["Check the modems", "link hf to hq is silent", "last heard", "unknown while no other server"],
    );
}

#[tokio::test]
async fn urgent_only_camp_can_post_and_its_operator_can_switch_to_all_messages() {
    let deployment =
        Deployment::new(&build_pair(9600).replace("'operations'", "'operations', urgent_only_camps = ['field']"));
    let [hq, field] = [deployment.start_server("hq").await, deployment.start_server("field").await];
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    assert_eq!(jean.fetch_json("/v1/status").await["urgent_only_rooms"], json!(["operations"]));
    amina.send_text("operations", "chat").await;
    amina.send_urgent_text("order").await;
    jean.wait_for_bodies("operations", &["order"]).await;
    jean.send_text("operations", "reply").await;
    amina.wait_for_bodies("operations", &["chat", "order", "reply"]).await;

    assert!(open_accounts(&field).set_urgent_only("unknown", false).is_err());
    open_accounts(&field).set_urgent_only("operations", false).unwrap();
    jean.wait_for_reply("/v1/status", |status| status["urgent_only_rooms"] == json!([])).await;
    amina.send_text("operations", "more chat").await;
    jean.wait_for_bodies("operations", &["order", "reply", "more chat"]).await;
}

#[tokio::test]
async fn camp_that_is_behind_says_so_until_it_has_caught_up() {
    let deployment = Deployment::new(&build_pair(300));
    let [hq, field] = [deployment.start_server("hq").await, deployment.start_server("field").await];
    let (amina, jean) = (Client::add_user(&hq, "amina"), Client::add_user(&field, "jean"));
    amina.send_text("operations", "first").await;
    jean.wait_for_bodies("operations", &["first"]).await;
    // One transaction, since coding each text could take longer than its link does.
    let payload =
        hq.get_context().codec.encode_text(&String::from_iter((0..4).map(|_| hex::encode(generate_secret())))).unwrap();
    let (room, kind, priority) = (RoomId::from_configured_index(0), MessageKind::Text, Priority::Urgent);
    let draft = Draft { room, kind, priority, user: "amina".into(), payload };
    let send_messages = hq
        .get_context()
        .node
        .call(move |node, now| (0..50).try_for_each(|_| node.send_message(now, draft.clone()).map(drop)));
    send_messages.await.unwrap().unwrap();
    jean.wait_for_reply("/v1/status", |status| status["behind_s"].as_u64() >= Some(90)).await;
    assert_contains(
        get_report(&field).await,
        &["warning: this camp is behind", "more than a link carries", "its busiest rooms (operations)"],
    );
    let behind_at_ms = field.get_context().node.get_clock().get_unix_time_ms();
    assert!(jean.fetch_json("/v1/status").await["up_to_date_at_ms"].as_u64() < Some(behind_at_ms));
    jean.wait_for_reply("/v1/status", |status| status["behind_s"].is_null()).await;
    jean.wait_for_reply("/v1/status", |status| status["all_up_to_date_at_ms"].is_u64()).await;
    assert_contains(get_report(&field).await, &["Up to date", "as of "]);
}

#[tokio::test]
async fn station_reports_its_net_and_warns_when_it_hears_nobody() {
    let [hq_address, field_address] = [(); 2].map(|()| allocate_udp_address());
    let deployment = Deployment::new(
        "rooms = [{ name = 'operations' }]
         camps = [{ name = 'hq' }, { name = 'field' }]
         [[nets]]
         name = 'valley'
         stations = ['hq', 'field']
         bps = 1200
         latency_ms = 1000
         jitter = 1.0
         kiss = { serial = 'replaced below' }",
    );
    let start_station = async |name, bind, remote| {
        let mut config = deployment.load_config(name);
        (config.nets[0].kiss, config.nets[0].udp) = (None, Some(thicket_server::config::UdpConfig::new(bind, remote)));
        Server::start(config).await.unwrap()
    };
    let hq = start_station("hq", hq_address, field_address).await;
    let field = start_station("field", field_address, hq_address).await;
    send_text(&hq, "first").await.unwrap();
    wait_for_texts(&field, &["first"]).await;
    wait_until("a status without alerts", async || {
        let report = get_report(&field).await;
        report.uptime_s > 240.0 && report.node.is_connected && report.alerts.is_empty()
    })
    .await;
    assert_contains(get_report(&field).await, &["Stations", "valley  hq"]);
    hq.stop().await.unwrap();
    wait_until("the alert", async || !get_report(&field).await.node.is_connected).await;
    assert_contains(get_report(&field).await, &["cut off from all others", "net valley hears no other station"]);
}

#[tokio::test]
async fn link_that_is_heard_but_never_connects_raises_a_warning() {
    let deployment = Deployment::new(&build_chain(""));
    let (mut config, unread_socket) = (deployment.load_config("hq"), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let mut relay_config = deployment.load_config("relay");
    // The relay's datagrams reach hq from the address at which hq's own are discarded.
    let (hq_address, proxy_address) = (config.links[0].udp.as_ref().unwrap().bind, unread_socket.local_addr().unwrap());
    config.links[0].udp.as_mut().unwrap().remote = Some(RemoteAddress::Ip(proxy_address));
    relay_config.links[0].udp.as_mut().unwrap().remote = Some(RemoteAddress::Ip(proxy_address));
    unread_socket.set_nonblocking(true).unwrap();
    let proxy = tokio::net::UdpSocket::from_std(unread_socket).unwrap();
    tokio::spawn(async move {
        let mut buffer = [0; 2048];
        while let Ok((length, source)) = proxy.recv_from(&mut buffer).await {
            if source != hq_address {
                proxy.send_to(&buffer[..length], hq_address).await.ok();
            }
        }
    });
    let (hq, _relay) = (Server::start(config).await.unwrap(), Server::start(relay_config).await.unwrap());
    // The warning must not depend on an earlier report, so this reads only the node's own status.
    let started_at = hq.get_context().node.inspect(|_, now| now).await.unwrap();
    wait_until("a recent handshake after 6 minutes", async || {
        let (status, now) = hq.get_context().node.inspect(|node, now| (node.get_status(now), now)).await.unwrap();
        (now - started_at).as_secs() > 360 && status.links[0].last_heard_s.is_some_and(|age_s| age_s < 100.0)
    })
    .await;
    assert_contains(get_report(&hq).await, &["link hq-relay to relay is silent"]);
}

#[tokio::test]
async fn status_does_not_advise_closing_a_camp_that_is_catching_up() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let mut report = get_report(&deployment.start_server("hq").await).await;
    (report.node.unsent_count, report.node.unforwarded_count) = (Some(0), Some(0));
    for (is_catching_up, expected) in [(true, "do not close this camp"), (false, "closing this camp loses none")] {
        report.node.is_catching_up = is_catching_up;
        assert_contains(&report, &[expected]);
    }
}
