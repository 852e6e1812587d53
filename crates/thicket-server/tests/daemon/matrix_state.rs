//! A Matrix request for a restriction takes effect, or fails.

use serde_json::json;

use crate::client::*;
use crate::matrix::add_matrix_user;
use crate::support::*;

#[tokio::test]
async fn room_is_not_created_with_less_privacy_than_requested() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = add_matrix_user(&server, "amina");
    for (preset, event_type, content, expected) in [
        ("private_chat", "m.room.history_visibility", json!({"history_visibility": "joined"}), 403),
        ("private_chat", "m.room.history_visibility", json!({"history_visibility": "shared"}), 200),
        ("private_chat", "m.room.history_visibility", json!({"history_visibility": "invited"}), 200),
        ("public_chat", "m.room.history_visibility", json!({"history_visibility": "invited"}), 403),
        ("public_chat", "m.room.join_rules", json!({"join_rule": "invite"}), 403),
        ("public_chat", "m.room.join_rules", json!({"join_rule": "public"}), 200),
    ] {
        let request = json!({"preset": preset, "initial_state": [{"type": event_type, "content": content}]});
        assert_eq!(amina.send_request("POST /createRoom", request).await.0, expected, "{content}");
    }
}

#[tokio::test]
async fn power_levels_that_take_posting_away_are_applied_or_refused() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| add_matrix_user(&server, name));
    let reply = amina.call_api("POST /createRoom", json!({"name": "orders", "preset": "public_chat"})).await;
    let path = format!("/rooms/{}", get_string(&reply, "room_id"));
    jean.call_api(&format!("POST {path}/join"), json!({})).await;
    let levels_path = format!("{path}/state/m.room.power_levels/");
    for (index, (jean_level, message_level, kick_level, expected)) in [
        (-1, 0, 100, [403, 200]),
        (0, 101, 100, [403, 200]),
        (0, 0, 50, [403, 200]),
        (50, 50, 100, [200, 200]),
        (50, 100, 100, [200, 403]),
    ]
    .into_iter()
    .enumerate()
    {
        let mut levels = amina.fetch_json(&levels_path).await;
        levels["users"]["@jean:hq"] = json!(jean_level);
        (levels["events"]["m.room.message"], levels["kick"]) = (json!(message_level), json!(kick_level));
        let status = amina.send_request(&format!("PUT {levels_path}"), levels).await.0;
        let request_line = format!("PUT {path}/send/m.room.message/{index}");
        let send_status = jean.send_request(&request_line, json!({"msgtype": "m.text", "body": "x"})).await.0;
        assert_eq!([status, send_status], expected, "case {index}");
    }
}
