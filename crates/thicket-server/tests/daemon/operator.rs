//! The operator's listener.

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
            r#"thicket_link_allowed_bits_per_second{link="<b>\"hf\"\\",peer="north"} 300"#,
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
