//! The counters of the operator's status.

use std::sync::Arc;

use thicket_core::{Message, MessageId, Storage};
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
        .filter(|line| !line.starts_with('#'))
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
async fn counters_of_remaining_link_continue_after_retirement_of_neighbor() {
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

#[tokio::test]
async fn second_message_under_one_id_is_reported_once() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain(&deployment).await;
    let MessageId { log, sequence } = send_text(&hq, "second").await.unwrap();
    wait_for_texts(&field, &["first", "second"]).await;
    // An origin never reuses the ID of a text, so a copy of its last message is stored under its next ID.
    let id = MessageId { log, sequence: sequence + 1 };
    let insert_copy = field.get_context().node.call(move |node, _| {
        let stored = node.get_storage_mut().read_messages(log, sequence..sequence + 1, 1)?.remove(0);
        node.get_storage_mut().insert_message(&Arc::new(Message { id, ..Message::clone(&stored) }))
    });
    assert!(insert_copy.await.unwrap().unwrap());
    assert_eq!(send_text(&hq, "third").await.unwrap(), id);
    send_text(&hq, "fourth").await.unwrap();

    wait_for_texts(&field, &["first", "second", "second", "fourth"]).await;
    assert_contains(fetch_metrics(&field).await, &["thicket_conflicting_messages_total 1\n", "thicket_warnings 1"]);
    assert_contains(get_report(&field).await, &[&format!("most recently {id}")]);
    assert!(get_report(&relay).await.warnings.is_empty());
}
