//! The view of all camps.

use serde_json::Value;

use crate::client::*;
use crate::federation::{build_chain, start_chain};
use crate::support::*;

fn list_states(list: &Value) -> Vec<(&str, &str)> {
    list_strings(&list["camps"], "/server").into_iter().zip(list_strings(&list["camps"], "/state")).collect()
}

#[tokio::test]
async fn stopped_camp_is_listed_first_and_keeps_its_last_time_across_a_restart() {
    let deployment = Deployment::new(&build_chain(""));
    let [hq, _relay, field] = start_chain(&deployment).await;
    let amina = Client::add_user(&hq, "amina");
    let expected = ["field", "hq", "relay"].map(|server| (server, "up_to_date"));
    amina.wait_for_reply("/v1/camps", |list| list_states(list) == expected).await;
    field.stop().await.unwrap();
    let stopped_at_ms = hq.get_context().node.get_clock().get_unix_time_ms();

    let list = amina.wait_for_reply("/v1/camps", |list| list_states(list)[0] == ("field", "unreachable")).await;
    let heard_at_ms = list["camps"][0]["last_heard_at_ms"].as_u64().unwrap();
    assert!(heard_at_ms < stopped_at_ms + 1000, "{list}");
    hq.stop().await.unwrap();

    let hq = deployment.start_server("hq").await;
    let list: Value = request_operator(&hq, "localhost", "GET /camps", "").await.1.parse().unwrap();
    let camp = list["camps"].as_array().unwrap().iter().find(|camp| camp["server"] == "field").unwrap();
    assert!(
        camp["last_heard_at_ms"].as_u64().unwrap().abs_diff(heard_at_ms) < 5000 && camp["answered_at_ms"].is_null(),
        "{camp}"
    );
}
