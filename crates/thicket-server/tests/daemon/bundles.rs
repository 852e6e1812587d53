//! Bundles between servers without links, through the operator's listener.

use serde_json::json;
use thicket_server::Server;
use thicket_server::keys::ServerKey;
use thicket_server::operator::find_operator_address;
use thicket_server::testing::InjectedFaults;

use crate::client::*;
use crate::federation::apply_updates;
use crate::support::*;

const FEDERATION: &str =
    "rooms = [{ name = 'operations' }]\ncamps = [{ name = 'hq' }, { name = 'north' }, { name = 'south' }]";
const MESSAGES_PATH: &str = "/v1/rooms/operations/messages";

async fn request_bundle(server: &Server, method: reqwest::Method, query: &str, body: &[u8]) -> (u16, Vec<u8>) {
    let url = format!("http://{}/bundle{query}", find_operator_address(&server.get_context().config).unwrap());
    let client = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
    let response = client.request(method, url).body(body.to_vec()).send().await.unwrap();
    (response.status().as_u16(), response.bytes().await.unwrap().into())
}

async fn export_bundle(server: &Server, recipient: &str) -> Vec<u8> {
    let (status, bundle) = request_bundle(server, reqwest::Method::GET, &format!("?for={recipient}"), &[]).await;
    assert_eq!(status, 200, "{}", String::from_utf8_lossy(&bundle));
    bundle
}

async fn import_bundle(server: &Server, bundle: &[u8]) -> (u16, String) {
    let (status, report) = request_bundle(server, reqwest::Method::PUT, "", bundle).await;
    (status, String::from_utf8(report).unwrap())
}

async fn carry_bundle(exporter: &Server, importer: &Server) {
    let (status, report) =
        import_bundle(importer, &export_bundle(exporter, &importer.get_context().config.name).await).await;
    assert!(status == 200 && !report.contains("held"), "{status}: {report}");
}

#[tokio::test]
async fn bundle_carries_corrections_withdrawals_rooms_and_roster_updates() {
    let deployment = Deployment::new(FEDERATION);
    let [hq, north] = [deployment.start_server("hq").await, deployment.start_server("north").await];
    let (amina, kofi) = (Client::add_user(&hq, "amina"), Client::add_user(&north, "kofi"));
    let (corrected, withdrawn) =
        (amina.send_text("operations", "4").await, amina.send_text("operations", "secret").await);
    amina.call_api(&format!("POST {MESSAGES_PATH}/{corrected}/corrections"), json!({"body": "41"})).await;
    amina.call_api(&format!("POST {MESSAGES_PATH}/{withdrawn}/withdrawal"), json!({})).await;
    let room = json!({"name": "medical", "access": "invite_only", "invite": ["kofi@north"]});
    let room = get_string(&amina.call_api("POST /v1/rooms", room).await, "room");
    amina.send_text(&room, "private").await;
    deployment.provision_text(&FEDERATION.replace("'south' }", "'south' }, { name = 'east' }")).unwrap();
    assert_contains(apply_updates(&deployment, &hq).await, &["east", "sent"]);

    carry_bundle(&hq, &north).await;
    let page = kofi.wait_for_reply(MESSAGES_PATH, |page| page.to_string().contains("\"41\"")).await;
    assert!(!page.to_string().contains("secret"), "{page}");
    wait_until("the update", async || north.get_context().node.get_roster().find_server("east").is_some()).await;
    kofi.call_api(&format!("POST /v1/rooms/{room}/join"), json!({})).await;
    kofi.send_text(&room, "reply").await;
    carry_bundle(&north, &hq).await;
    for client in [amina, kofi] {
        client.wait_for_bodies(&room, &["private", "reply"]).await;
    }
}

#[tokio::test]
async fn invalid_file_gets_an_error_and_changes_nothing() {
    let [deployment, other] = [FEDERATION; 2].map(Deployment::new);
    let [hq, north] = [deployment.start_server("hq").await, deployment.start_server("north").await];
    send_text(&hq, "first").await.unwrap();
    let bundle = export_bundle(&hq, "north").await;
    let unknown_camp = Deployment::new(&FEDERATION.replace("south", "west"));
    for (file, expected) in [
        (b"camp,count\n".repeat(200_000), "not a Thicket bundle"),
        (Vec::new(), "truncated: it ends after 0 bytes"),
        (bundle[..bundle.len() - 1].to_vec(), "truncated"),
        (bundle.repeat(2), "but the file continues"),
        (export_bundle(&hq, "south").await, r#"the bundle is for "south", not for "north""#),
        (export_bundle(&other.start_server("hq").await, "north").await, "cannot be decrypted"),
        (export_bundle(&unknown_camp.start_server("hq").await, "north").await, "another federation"),
    ] {
        let (status, error) = import_bundle(&north, &file).await;
        assert_eq!(status, 400, "{error}");
        assert_contains(error, &[expected]);
    }
    for index in (0..bundle.len()).step_by(3) {
        let mut altered = bundle.clone();
        altered[index] ^= 1;
        assert_eq!(import_bundle(&north, &altered).await.0, 400, "byte {index}");
    }
    assert!(read_texts(&north).is_empty());
    for recipient in ["hq", "nowhere"] {
        assert_eq!(request_bundle(&hq, reqwest::Method::GET, &format!("?for={recipient}"), &[]).await.0, 400);
    }

    inject_faults(&north, InjectedFaults { disk_full: true, ..InjectedFaults::default() }).await;
    assert_eq!(import_bundle(&north, &bundle).await.0, 503);
    inject_faults(&north, InjectedFaults::default()).await;
    wait_until("the import", async || import_bundle(&north, &bundle).await.0 == 200).await;
    assert_contains(import_bundle(&north, &bundle).await.1, &["imported 0 new", "2 were stored already"]);
    assert_eq!(read_texts(&north), ["first"]);
}

#[tokio::test]
async fn errors_are_in_the_language_of_the_request() {
    let [deployment, other_keys, other_roster] =
        [FEDERATION, FEDERATION, &FEDERATION.replace("south", "west")].map(Deployment::new);
    let [hq, north] = [deployment.start_server("hq").await, deployment.start_server("north").await];
    let url = format!("http://{}/bundle", find_operator_address(&north.get_context().config).unwrap());
    let client = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
    let fetch_error = async |request: reqwest::RequestBuilder, language: &str| {
        request.header("Accept-Language", language).send().await.unwrap().text().await.unwrap()
    };
    for (exporter, language, expected) in
        [(&other_keys, "fr", "ne peut pas être déchiffré"), (&other_roster, "es", "de otra federación")]
    {
        let bundle = export_bundle(&exporter.start_server("hq").await, "north").await;
        assert_contains(fetch_error(client.put(&url).body(bundle), language).await, &[expected]);
    }
    assert_contains(fetch_error(client.get(format!("{url}?for=north")), "ar").await, &["يجب أن يكون المستلم"]);
    send_text(&hq, "first").await.unwrap();
    let bundle = export_bundle(&hq, "north").await;
    inject_faults(&north, InjectedFaults { disk_full: true, ..InjectedFaults::default() }).await;
    assert_contains(fetch_error(client.put(&url).body(bundle), "fr").await, &["Le transfert s’est arrêté"]);
    inject_faults(&north, InjectedFaults::default()).await;
}

#[tokio::test]
async fn bundle_of_a_retired_camp_is_refused() {
    let deployment = Deployment::new(FEDERATION);
    let [hq, north] = [deployment.start_server("hq").await, deployment.start_server("north").await];
    deployment.provision_text(&FEDERATION.replace("'north'", "'north', retired = true")).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_until("the update", async || hq.get_context().node.get_roster().servers[1].retired).await;
    assert_contains(import_bundle(&hq, &export_bundle(&north, "hq").await).await.1, &["not that of an active camp"]);
    assert_eq!(request_bundle(&hq, reqwest::Method::GET, "?for=north", &[]).await.0, 400);
}

#[tokio::test]
async fn bundle_is_sealed_to_the_key_of_the_latest_roster_update() {
    let deployment = Deployment::new(FEDERATION);
    let [hq, replaced_north] = [deployment.start_server("hq").await, deployment.start_server("north").await];
    let key = ServerKey::generate();
    key.save(&deployment.get_path("camps/north/new.key")).unwrap();
    let fields = format!("'north', public_key = '{}', key_file = 'new.key' }}, {{ name = 'east'", key.get_public_key());
    deployment.provision_text(&FEDERATION.replace("'north'", &fields)).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_until("the updates", async || {
        let roster = hq.get_context().node.get_roster();
        roster.servers[1].public_key == key.get_public_key() && roster.find_server("east").is_some()
    })
    .await;
    send_text(&hq, "first").await.unwrap();
    assert_contains(
        import_bundle(&replaced_north, &export_bundle(&hq, "north").await).await.1,
        &["cannot be decrypted"],
    );

    replaced_north.stop().await.unwrap();
    let north = deployment.start_server("north").await;
    carry_bundle(&hq, &north).await;
    assert_eq!(read_texts(&north), ["first"]);
    carry_bundle(&hq, &deployment.start_server("east").await).await;
}

#[tokio::test]
async fn bundle_returns_the_own_messages_of_a_camp_that_has_lost_its_disk() {
    let deployment = Deployment::new(FEDERATION);
    let [hq, north] = [deployment.start_server("hq").await, deployment.start_server("north").await];
    send_text(&north, "before the loss").await.unwrap();
    carry_bundle(&north, &hq).await;
    north.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.load_config("north").data_directory).unwrap();
    let north = deployment.start_server("north").await;
    carry_bundle(&north, &hq).await;
    carry_bundle(&hq, &north).await;
    wait_for_texts(&north, &["before the loss"]).await;
}
