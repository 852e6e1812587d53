//! History pages, unread messages, retries and the event stream of one server.

use serde_json::json;

use crate::client::*;
use crate::support::*;

const ROOM_PATH: &str = "/v1/rooms/operations";

#[tokio::test]
async fn urgent_messages_among_300_stay_unread_until_each_is_read() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&server, name));
    let mut ids = Vec::new();
    for index in 0..300 {
        let is_urgent = [20, 90].contains(&index);
        ids.push(if is_urgent {
            amina.send_urgent_text("order").await
        } else {
            amina.send_text("operations", "a").await
        });
    }
    assert_eq!((jean.count_unread().await, amina.count_unread().await), (json!([100, 2]), json!([0, 0])));

    let mark_read = async |ids: &[String]| {
        jean.call_api(&format!("PUT {ROOM_PATH}/read"), json!({"message_ids": ids})).await;
        let unread = jean.fetch_json(&format!("{ROOM_PATH}/unread")).await;
        (jean.count_unread().await, json!([unread["first_message_id"], unread["first_urgent_message_id"]]))
    };
    assert_eq!(mark_read(&ids[91..]).await, (json!([91, 2]), json!([ids[0], ids[20]])));
    assert_eq!(mark_read(&ids[20..21]).await, (json!([90, 1]), json!([ids[0], ids[90]])));
    let page = jean.fetch_json(&format!("{ROOM_PATH}/messages?around={}&limit=4", ids[20])).await;
    assert_eq!(list_strings(&page["messages"], "/message_id"), ids[18..22]);
    let flags = Vec::from_iter(page["messages"].as_array().unwrap().iter().map(|message| &message["unread"]));
    assert_eq!(flags, [true, true, false, true]);
    assert_eq!(mark_read(&ids[..90]).await, (json!([1, 1]), json!([ids[90], ids[90]])));
    assert_eq!(mark_read(&ids[90..91]).await, (json!([0, 0]), json!([null, null])));
    let count_ranges = "SELECT count(*) FROM read_ranges";
    let range_count =
        server.get_context().readers.read(|connection| connection.query_row(count_ranges, [], |row| row.get(0)));
    assert_eq!(range_count, Ok(1));
}

#[tokio::test]
async fn history_pages_and_later_arrivals_have_each_message_once() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let mut ids = Vec::new();
    for body in ["0", "1", "2", "3", "4", "5", "6"] {
        ids.push(amina.send_text("operations", body).await);
    }
    let fetch_page = async |query: String| {
        let page = amina.fetch_json(&format!("{ROOM_PATH}/messages?limit=2&{query}")).await;
        (list_strings(&page["messages"], "/body").concat(), page)
    };
    let (bodies, middle) = fetch_page(format!("around={}", ids[3])).await;
    assert_eq!(bodies, "23");
    amina.send_text("operations", "7").await;
    let (bodies, page) = fetch_page(format!("before={}", get_string(&middle, "previous"))).await;
    assert_eq!((&*bodies, &page["has_more"]), ("01", &json!(false)));
    let (bodies, page) = fetch_page(format!("later={}", get_string(&middle, "later"))).await;
    assert_eq!(bodies, "45");
    let (bodies, page) = fetch_page(format!("later={}", get_string(&page, "later"))).await;
    assert_eq!((&*bodies, &page["later"]), ("6", &json!(null)));
    assert_eq!(fetch_page(format!("after={}", get_string(&middle, "next"))).await.0, "7");
    assert_eq!(fetch_page(format!("after={}", get_string(&middle, "previous"))).await.0, "23");
}

#[tokio::test]
async fn unknown_query_parameter_is_refused() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    for path in ["/v1/rooms/operations/messages?limit=5&q=injured", "/v1/rooms?q=injured", "/v1/events?q=injured"] {
        let (status, reply) = amina.send_request(&format!("GET {path}"), json!({})).await;
        assert_eq!(status, 400, "{path}");
        assert_contains(&reply["message"], &["query parameter", "q"]);
    }
}

#[tokio::test]
async fn retry_after_leaving_the_room_returns_the_first_id() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    let private_room = get_string(&amina.call_api("POST /v1/rooms", json!({"name": "private"})).await, "room");
    for room in ["operations", &private_room] {
        let send_message = async |key: &str, body: &str| {
            let request = amina.build_request(&format!("POST /v1/rooms/{room}/messages"));
            read_reply(request.header("Idempotency-Key", key).json(&json!({"body": body}))).await
        };
        let first_reply = send_message(room, "3 casualties").await;
        amina.call_api(&format!("POST /v1/rooms/{room}/leave"), json!({})).await;
        assert_eq!((first_reply.0, send_message(room, "3 casualties").await), (201, first_reply));
        assert_eq!(send_message(room, "4 casualties").await.0, 409);
        assert!([403, 404].contains(&send_message("unused key", "3 casualties").await.0));
    }
}

#[tokio::test]
async fn stream_opens_with_an_event_that_has_data_and_disables_proxy_buffering() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let amina = Client::add_user(&server, "amina");
    assert_eq!(amina.build_request("GET /v1/events").send().await.unwrap().headers()["x-accel-buffering"], "no");
    let (cursor, _) = amina.open_stream("", "").await.read_event("ready").await.unwrap();
    amina.send_text("operations", "missed").await;
    assert_eq!(amina.open_stream("", &cursor).await.read_event("message").await.unwrap().1["body"], "missed");
}
