//! The `forwarded` flag of a message whose acknowledgement or event was lost.

use thicket_core::{Draft, MessageKind, Priority, RoomId};
use thicket_server::Server;
use thicket_store::client::open_shared_connection;
use thicket_store::{UnsentPolicy, create_backup, restore_backup};
use tokio::sync::broadcast::error::TryRecvError;

use crate::client::*;
use crate::federation::build_chain;
use crate::support::*;

/// Starts `hq` without its neighbour and sends one message. Returns the server, the sender's token and the message's ID.
async fn send_in_isolation(deployment: &Deployment) -> (Server, String, String) {
    let hq = deployment.start_server("hq").await;
    let amina = Client::add_user(&hq, "amina");
    let id = amina.send_text("operations", "first").await;
    assert_eq!(amina.wait_for_bodies("operations", &["first"]).await["messages"][0]["forwarded"], false);
    (hq, amina.token, id)
}

/// Returns the flags of the room's first two messages, once the first is true.
async fn wait_until_forwarded(server: &Server, token: &str) -> [Option<bool>; 2] {
    let (client, path) = (Client::new(server, token), "/v1/rooms/operations/messages");
    let page = client.wait_for_reply(path, |page| page["messages"][0]["forwarded"] == true).await;
    [0, 1].map(|index| page["messages"][index]["forwarded"].as_bool())
}

#[tokio::test]
async fn flag_is_set_if_origin_restarts_before_acknowledgement() {
    let deployment = Deployment::new(&build_chain(""));
    let (hq, token, _) = send_in_isolation(&deployment).await;
    let (data_directory, snapshot_path) = (deployment.load_config("hq").data_directory, deployment.get_path("hq.db"));
    create_backup(&data_directory, &snapshot_path).unwrap();
    let relay = deployment.start_server("relay").await;
    wait_for_texts(&relay, &["first"]).await;
    hq.stop().await.unwrap();
    // The snapshot is what a crash before the acknowledgement would leave.
    restore_backup(&snapshot_path, &data_directory, &deployment.load_identity("hq"), UnsentPolicy::Discard).unwrap();
    wait_until_forwarded(&deployment.start_server("hq").await, &token).await;
}

#[tokio::test]
async fn flag_is_set_if_origin_restarts_between_acknowledgement_and_write() {
    let deployment = Deployment::new(&build_chain(""));
    let (hq, token, _) = send_in_isolation(&deployment).await;
    let relay = deployment.start_server("relay").await;
    wait_until_forwarded(&hq, &token).await;
    relay.stop().await.unwrap();
    Client::new(&hq, &token).send_text("operations", "unsent").await;
    hq.stop().await.unwrap();
    let connection =
        open_shared_connection(&deployment.load_config("hq").data_directory, &deployment.load_identity("hq")).unwrap();
    connection.execute("UPDATE sent_messages SET is_forwarded = 0", []).unwrap();
    // More unforwarded messages than one batch of the scan, which sort before the forwarded one.
    let sql = "WITH RECURSIVE sequences (value) AS (SELECT 0 UNION ALL SELECT value + 1 FROM sequences LIMIT 5000)
               INSERT INTO sent_messages SELECT 0, value, 'amina', '', NULL, 0, 0 FROM sequences";
    connection.execute(sql, []).unwrap();
    assert_eq!(wait_until_forwarded(&deployment.start_server("hq").await, &token).await, [Some(true), Some(false)]);
}

#[tokio::test]
async fn flag_is_set_if_event_receiver_lags() {
    let deployment = Deployment::new(&build_chain(""));
    let (hq, token, id) = send_in_isolation(&deployment).await;
    let (context, id) = (hq.get_context(), id.parse().unwrap());
    let overflow_events = async || {
        let relay = deployment.start_server("relay").await;
        let is_forwarded = async || context.node.call(move |node, _| node.is_forwarded(id)).await.unwrap();
        wait_until("the acknowledgement", is_forwarded).await;
        relay.stop().await.unwrap();

        let mut events = context.node.subscribe_events();
        let (room, payload) = (RoomId::from_configured_index(0), context.codec.encode_text("later").unwrap());
        let draft = Draft { room, kind: MessageKind::Text, priority: Priority::Normal, user: "amina".into(), payload };
        let sends =
            context.node.call(move |node, now| (0..2000).all(|_| node.send_message(now, draft.clone()).is_ok()));
        assert!(sends.await.unwrap());
        assert!(matches!(events.try_recv(), Err(TryRecvError::Lagged(_))));
    };
    // Blocks this test's single-threaded runtime, and so the follower of `hq`, while the node's thread continues.
    std::thread::scope(|scope| {
        scope.spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(overflow_events()));
    });
    wait_until_forwarded(&hq, &token).await;
}

#[tokio::test]
async fn replayed_event_has_current_flag() {
    let deployment = Deployment::new(&build_chain(""));
    let (hq, token, _) = send_in_isolation(&deployment).await;
    let client = Client::new(&hq, &token);
    let replay_message = async || client.open_stream("", "0").await.read_event("message").await.unwrap().1;
    assert_eq!(replay_message().await["forwarded"], false);
    let _relay = deployment.start_server("relay").await;
    wait_until_forwarded(&hq, &token).await;
    assert_eq!(replay_message().await["forwarded"], true);
}
