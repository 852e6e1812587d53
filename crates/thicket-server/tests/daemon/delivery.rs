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
