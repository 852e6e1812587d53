//! Which servers have a message, and which can be reached.

use serde_json::{Value, json};

use crate::client::*;
use crate::federation::{build_chain, start_chain};
use crate::support::*;

#[tokio::test]
async fn delivery_answer_survives_a_restart_and_keeps_updating() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, _relay, field] = start_chain(&deployment).await;
    field.stop().await.unwrap();
    let amina = Client::add_user(&hq, "amina");
    let path = format!("/v1/rooms/operations/messages/{}/delivery", amina.send_urgent_text("evacuate").await);
    assert_eq!(amina.fetch_json(&path).await["updated_at_ms"], Value::Null);
    amina.call_api(&format!("POST {path}"), json!({})).await;
    amina.wait_for_reply(&path, |reply| reply["confirmed"] == json!(["hq", "relay"])).await;

    hq.stop().await.unwrap();
    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &amina.token);
    let reply = amina.fetch_json(&path).await;
    assert_eq!(json!([reply["confirmed"], reply["unanswered"]]), json!([["hq", "relay"], ["field"]]));
    let _field = deployment.start_server("field").await;
    let last_reply = amina.wait_for_reply(&path, |reply| reply["confirmed"] == json!(["hq", "relay", "field"])).await;
    assert!(last_reply["updated_at_ms"].as_u64().unwrap() > reply["updated_at_ms"].as_u64().unwrap());
}

#[tokio::test]
async fn camps_on_both_sides_of_a_cut_count_the_reachable_ones() {
    let names = ["a", "b", "relay", "c", "d", "e"];
    let camps = names.map(|name| format!("{{ name = '{name}', address = '{}' }}", allocate_udp_address()));
    let links = names
        .array_windows()
        .map(|[a, b]| format!("{{ a = '{a}', b = '{b}', bps = 2000, latency_ms = 1000, jitter = 1.0 }}"));
    let (camps, links) = (camps.join(", "), Vec::from_iter(links).join(", "));
    let deployment =
        Deployment::new(&format!("rooms = [{{ name = 'operations' }}]\ncamps = [{camps}]\nlinks = [{links}]"));
    let mut servers = futures_util::future::join_all(names.map(|name| deployment.start_server(name))).await;
    let [amina, jean] = [0, 5].map(|index| Client::add_user(&servers[index], "amina"));
    amina.send_text("operations", "first").await;
    jean.wait_for_bodies("operations", &["first"]).await;

    servers.remove(2).stop().await.unwrap();
    for (client, expected) in [(&amina, json!(["c", "d", "e", "relay"])), (&jean, json!(["a", "b", "relay"]))] {
        client.send_urgent_text("need medevac").await;
        let status = client.wait_for_reply("/v1/status", |status| status["unreachable_servers"] == expected).await;
        assert_eq!(status["connected"], true);
    }
    amina.wait_for_reply("/v1/rooms", |reply| reply["rooms"][0]["reachable_server_count"] == 2).await;
    assert_contains(get_report(&servers[0]).await, &["warning: 4 of 5 other camps cannot be reached: relay, c, d, e"]);

    let _relay = deployment.start_server("relay").await;
    for client in [&amina, &jean] {
        client.wait_for_reply("/v1/rooms", |reply| reply["rooms"][0]["reachable_server_count"] == 6).await;
    }
}
