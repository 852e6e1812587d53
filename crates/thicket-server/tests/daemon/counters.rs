//! The counters of the operator's status.

use thicket_server::Server;
use thicket_server::testing::InjectedFaults;

use crate::federation::{apply_updates, build_chain, start_chain};
use crate::support::*;

async fn fetch_metrics(server: &Server) -> String {
    request_operator(server, "localhost", "GET /metrics", "").await.1
}

/// Returns the name, with labels, and the value of the uptime and of each counter.
async fn fetch_counters(server: &Server) -> Vec<(String, f64)> {
    let metrics = fetch_metrics(server).await;
    let samples = metrics.lines().filter(|line| line.contains("_total") || line.starts_with("thicket_uptime"));
    samples
        .filter_map(|line| line.rsplit_once(' '))
        .map(|(name, value)| (name.into(), value.parse().unwrap()))
        .collect()
}

async fn assert_no_counter_decreased(server: &Server, previous_counters: &[(String, f64)]) {
    let counters = fetch_counters(server).await;
    for (name, previous) in previous_counters {
        let current = counters.iter().find(|counter| counter.0 == *name).map(|counter| counter.1);
        assert!(current >= Some(*previous), "{name} decreased from {previous} to {current:?}");
    }
}

#[tokio::test]
async fn counters_continue_after_storage_failures() {
    let deployment = Deployment::new(&build_chain(""));
    let [_hq, relay, _field] = start_chain(&deployment).await;
    for _ in 0..2 {
        let counters = fetch_counters(&relay).await;
        inject_faults(&relay, InjectedFaults { disk_full: true, ..InjectedFaults::default() }).await;
        assert!(send_text(&relay, "refused").await.is_err());
        inject_faults(&relay, InjectedFaults::default()).await;
        wait_until("the recovery", async || get_report(&relay).await.node.storage_error.is_none()).await;
        assert_no_counter_decreased(&relay, &counters).await;
    }
}

#[tokio::test]
async fn counters_of_remaining_link_continue_after_retirement_of_neighbour() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let [_hq, relay, _field] = start_chain(&deployment).await;
    deployment.provision_text(&chain.replace("name = 'hq'", "name = 'hq', retired = true")).unwrap();
    let mut counters = fetch_counters(&relay).await;
    counters.retain(|(name, _)| !name.contains(r#"peer="hq""#));
    apply_updates(&deployment, &relay).await;
    wait_until("the update", async || get_report(&relay).await.links.len() == 1).await;
    assert_no_counter_decreased(&relay, &counters).await;
}
