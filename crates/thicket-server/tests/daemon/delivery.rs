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

#[tokio::test]
async fn query_that_overtakes_its_message_ends_with_every_server_confirmed() {
    let deployment = Deployment::new(&build_chain(""));
    let servers = start_chain(&deployment).await;
    let amina = Client::add_user(&servers[0], "amina");
    let body = String::from_iter((0..40).map(|_| hex::encode(thicket_server::keys::generate_secret())));
    let path = format!("/v1/rooms/operations/messages/{}/delivery", amina.send_urgent_text(&body).await);
    assert_eq!(amina.call_api(&format!("POST {path}"), json!({})).await["in_progress"], true);
    let reply = amina.wait_for_reply(&path, |reply| reply["in_progress"] == false).await;
    assert_eq!(json!([reply["confirmed"], reply["missing"]]), json!([["hq", "relay", "field"], []]));
}

#[tokio::test]
async fn camp_that_lost_its_disk_tells_its_rooms_and_an_ordinary_restart_does_not() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, relay, field] = start_chain(&deployment).await;
    let jean = Client::add_user(&field, "jean");
    let mut stream = jean.open_stream("", "").await;
    hq.stop().await.unwrap();
    let hq = deployment.start_server("hq").await;
    send_text(&hq, "second").await.unwrap();
    assert_eq!(jean.wait_for_bodies("operations", &["first", "second"]).await["disk_losses"], json!([]));

    relay.stop().await.unwrap();
    send_text(&hq, "destroyed").await.unwrap();
    hq.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.load_config("hq").data_directory).unwrap();
    let _servers = [deployment.start_server("hq").await, deployment.start_server("relay").await];
    assert_eq!(stream.read_event("disk_loss").await.unwrap().1["origin"], "hq");
    let page = jean.fetch_json("/v1/rooms/operations/messages?before=end").await;
    assert_eq!(json!([page["disk_losses"][0]["origin"], page["gaps"]]), json!(["hq", []]));
    let events = jean.fetch_json("/_matrix/client/v3/rooms/!1:thicket/messages?dir=b").await["chunk"].take();
    assert_contains(&events[0]["content"]["body"], &["hq lost its stored data"]);
}
