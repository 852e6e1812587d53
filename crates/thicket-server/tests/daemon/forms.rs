//! Forms through the HTTP API.

use serde_json::{Value, json};
use thicket_server::Server;
use thicket_server::testing::InjectedFaults;
use thicket_store::client::unreached_servers::read_unreached_servers;
use thicket_store::{UnsentPolicy, create_backup, restore_backup};

use crate::alert_client::{enable_alerts, poll_alerts};
use crate::client::*;
use crate::federation::{LINK_FIELDS, build_chain, start_chain_servers};
use crate::rooms::{create_room, wait_for_membership};
use crate::support::*;

const STOCK: &str = "/v1/rooms/operations/forms/stock";
const REQUESTS: &str = "/v1/rooms/operations/forms/supply-request";

/// Makes `amina@hq` the administrator of the room of `federation_text`.
fn create_deployment(federation_text: &str) -> Deployment {
    Deployment::new(
        &federation_text.replace("name = 'operations'", "name = 'operations', administrators = ['amina@hq']"),
    )
}

/// Returns a daily form in whose time zone it is about noon, so that no test crosses the end of a period.
fn build_stock_form() -> Value {
    // A later version of a form cannot change its `utc_offset`.
    static START_HOUR: std::sync::LazyLock<i64> =
        std::sync::LazyLock::new(|| (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 % 24) as i64);
    let hour = *START_HOUR;
    json!({
        "name": "stock", "title": {"en": "Stock", "fr": "Réserves"}, "period_hours": 24, "utc_offset": format!("{:+}", 12 - hour),
        "fields": [
            {"name": "water", "type": "count", "label": "Water (litres)"},
            {"name": "road", "type": "choice", "choices": ["open", "closed"]},
            {"name": "camp", "type": "text"},
            {"name": "well", "type": "position"},
        ],
    })
}

async fn post_form(client: &Client, definition: Value) -> Value {
    client.call_api("POST /v1/rooms/operations/forms", definition).await
}

async fn post_supply_request_form(client: &Client) {
    post_form(client, client.fetch_json("/v1/forms/templates").await["templates"][1].clone()).await;
}

async fn send_answer(client: &Client, values: Value) -> (u16, Value) {
    client.send_request(&format!("PUT {STOCK}/periods/current"), json!({"values": values})).await
}

async fn answer_water(client: &Client, water: u32) {
    assert_eq!(send_answer(client, json!({"water": water})).await.0, 201);
}

/// Returns the current period once it has the sum `water` and lacks `missing_camps`.
async fn wait_for_total(client: &Client, water: u32, missing_camps: &[&str]) -> Value {
    let is_expected = |reply: &Value| {
        reply["summary"]["totals"]["water"]["sum"] == water && list_strings(&reply["missing"], "/camp") == missing_camps
    };
    client.wait_for_reply(&format!("{STOCK}/periods/current"), is_expected).await
}

async fn wait_for_form(client: &Client, path: &str) -> Value {
    client.wait_for_reply(path, |form| form["version"].is_number()).await
}

/// Returns the rows of an export, without the notes on catching up.
async fn fetch_export(client: &Client, path_and_query: &str) -> Vec<String> {
    let text = client.build_request(&format!("GET {path_and_query}")).send().await.unwrap().text().await.unwrap();
    let lines = text.trim_start_matches('\u{feff}').split_terminator("\r\n");
    lines.filter(|line| !line.contains("incomplete:")).map(|line| line.replace('"', "")).collect()
}

/// Starts `hq`, `relay` and `field`, each with one user.
async fn start_camps(deployment: &Deployment) -> ([Server; 3], [Client; 3]) {
    let servers = start_chain_servers(deployment).await;
    let clients = [(0, "amina"), (1, "kofi"), (2, "jean")].map(|(index, name)| Client::add_user(&servers[index], name));
    (servers, clients)
}

#[tokio::test]
async fn collector_gets_totals_and_missing_camps_and_a_relay_reads_nothing() {
    let deployment = create_deployment(&build_chain(""));
    let ([hq, relay, _field], [amina, kofi, jean]) = start_camps(&deployment).await;
    let period = get_string(&post_form(&amina, build_stock_form()).await, "current_period");
    let announcement = "New form: Stock\nWater (litres); road; camp; well\nAnswer it under Forms on your camp's page.";
    jean.wait_for_bodies("operations", &[announcement]).await;
    let mut events = amina.open_stream("notices=true", "").await;
    answer_water(&jean, 5).await;
    let values = json!({"water": "١ ٢٠٠", "road": "Closed", "camp": "=low\nfuel", "well": "18,5392; -72,335"});
    assert_eq!(send_answer(&jean, values).await.1["period"], period);
    assert_eq!(send_answer(&amina, json!({"water": "?", "road": "closed"})).await.0, 201);
    events.read_event("forms").await.unwrap();

    let reply = wait_for_total(&amina, 1200, &["relay"]).await;
    assert_eq!(
        reply["answers"][0]["values"],
        json!({"water": 1200, "road": "closed", "camp": "=low\nfuel", "well": [18.5392, -72.335]})
    );
    let totals = &reply["summary"]["totals"];
    assert_eq!(
        (&totals["water"]["unknown_count"], &totals["road"]["choices"]),
        (&json!(1), &json!({"open": 0, "closed": 2}))
    );
    assert_eq!(amina.fetch_json(&format!("{STOCK}/periods")).await["periods"], json!([reply["summary"]]));
    let rows = fetch_export(&amina, &format!("{STOCK}/export?delimiter=semicolon")).await;
    assert_eq!(
        rows[0],
        "period;camp;status;water;road;camp.field;well.latitude;well.longitude;user;sent_utc;message_id"
    );
    assert!(
        rows[1].starts_with(&format!("{period};field;answered;1200;closed;'=low\nfuel;18,53920;-72,33500;jean;")),
        "{rows:?}"
    );
    assert!(rows[2].starts_with(&format!("{period};hq;answered;;closed;;;;amina;")), "{rows:?}");
    assert_eq!(rows[3..], [format!("{period};relay;missing;;;;;;;;")]);

    assert!(!has_bytes_on_disk(&relay, b"jean") && has_bytes_on_disk(&hq, b"jean"));
    for (client, own_camps) in [(&kofi, &[][..]), (&Client::add_user(&hq, "chen"), &["hq"]), (&jean, &["field"])] {
        let reply = client.fetch_json(&format!("{STOCK}/periods/current")).await;
        assert_eq!((list_strings(&reply["answers"], "/camp"), &reply["summary"]), (own_camps.to_vec(), &Value::Null));
        assert_eq!(fetch_export(client, &format!("{STOCK}/export")).await.len(), 2);
        for request in [
            format!("GET {STOCK}/periods"),
            format!("POST {STOCK}/periods/current/reminders"),
            format!("DELETE {STOCK}"),
        ] {
            assert_eq!(client.fetch_status_code(&request).await, 403, "{request}");
        }
    }

    answer_water(&kofi, 0).await;
    jean.call_api(&format!("DELETE {STOCK}/periods/{period}"), json!({})).await;
    let reply = wait_for_total(&amina, 0, &["field"]).await;
    assert_eq!(amina.fetch_json(&format!("{STOCK}/periods")).await["periods"], json!([reply["summary"]]));
}

#[tokio::test]
async fn reminder_alerts_only_the_missing_camps_until_they_answer() {
    let deployment = create_deployment(&build_chain(""));
    let (_servers, [amina, kofi, jean]) = start_camps(&deployment).await;
    let mut definition = build_stock_form();
    definition["exempt_camps"] = json!(["hq"]);
    let period = get_string(&post_form(&amina, definition).await, "current_period");
    let topic = enable_alerts(&jean).await;
    jean.call_api("PUT /v1/me/alerts", json!({"language": "fr"})).await;
    wait_for_form(&kofi, STOCK).await;
    answer_water(&kofi, 7).await;
    wait_for_total(&amina, 7, &["field"]).await;
    let reminder_request = format!("POST {STOCK}/periods/current/reminders");
    assert_eq!(amina.call_api(&reminder_request, json!({})).await, json!({"camp_count": 1}));

    jean.wait_for_reply(STOCK, |form| form["reminded_periods"] == json!([period])).await;
    let expected = format!("À remplir : Réserves, {period}");
    wait_until("the alert", async || list_strings(&poll_alerts(&jean, &topic, "").await, "/message") == [&expected])
        .await;
    for client in [&amina, &kofi] {
        assert_eq!(client.fetch_json(STOCK).await["reminded_periods"], json!([]));
    }
    answer_water(&jean, 1).await;
    assert_eq!(jean.fetch_json(STOCK).await["reminded_periods"], json!([]));
    assert_eq!(poll_alerts(&jean, &topic, "").await, json!([]));
}

#[tokio::test]
async fn totals_return_after_lost_disks_of_the_collector_and_of_a_camp() {
    let deployment = create_deployment(&build_chain(""));
    let ([hq, _relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    post_form(&amina, build_stock_form()).await;
    wait_for_form(&jean, STOCK).await;
    answer_water(&jean, 5).await;
    answer_water(&jean, 6).await;
    wait_for_total(&amina, 6, &["hq", "relay"]).await;
    let replace_disk = async |server: Server, camp: &str, user: &str| {
        server.stop().await.unwrap();
        std::fs::remove_dir_all(deployment.load_config(camp).data_directory).unwrap();
        let server = deployment.start_server(camp).await;
        let client = Client::add_user(&server, user);
        (server, client)
    };

    let (field, jean) = replace_disk(field, "field", "jean").await;
    inject_faults(&field, InjectedFaults { clock_offset_s: -3600.0, ..Default::default() }).await;
    wait_for_form(&jean, STOCK).await;
    answer_water(&jean, 7).await;
    wait_for_total(&amina, 7, &["hq", "relay"]).await;
    let (_hq, amina) = replace_disk(hq, "hq", "amina").await;
    wait_for_total(&amina, 7, &["hq", "relay"]).await;
    assert_eq!(jean.fetch_json(&format!("{STOCK}/periods/current")).await["answers"][0]["values"], json!({"water": 7}));
}

#[tokio::test]
async fn returning_collector_counts_no_replaced_answer_and_its_reminder_is_shown() {
    let deployment = create_deployment(&build_chain(""));
    let (_servers, [amina, kofi, jean]) = start_camps(&deployment).await;
    let set_collector = async |collector: &str| {
        let mut form = build_stock_form();
        form["collectors"] = json!([collector]);
        post_form(&amina, form).await;
        jean.wait_for_reply(STOCK, |form| form["collectors"] == json!([collector])).await;
    };
    set_collector("amina@hq").await;
    answer_water(&jean, 70).await;
    wait_for_total(&amina, 70, &["hq", "relay"]).await;
    set_collector("kofi@relay").await;
    answer_water(&jean, 7).await;
    wait_for_total(&kofi, 7, &["hq", "relay"]).await;

    set_collector("amina@hq").await;
    amina.wait_for_reply(&format!("{STOCK}/periods/current"), |reply| reply["answers"] == json!([])).await;
    amina.call_api(&format!("POST {STOCK}/periods/current/reminders"), json!({})).await;
    jean.wait_for_reply(STOCK, |form| form["reminded_periods"] == json!([form["current_period"]])).await;
    answer_water(&jean, 7).await;
    wait_for_total(&amina, 7, &["hq", "relay"]).await;
    assert_eq!(jean.fetch_json(STOCK).await["reminded_periods"], json!([]));
}

#[tokio::test]
async fn collector_whose_camp_has_left_the_room_is_sent_no_answer() {
    let deployment = create_deployment(&build_chain(""));
    let (_servers, [amina, kofi, _]) = start_camps(&deployment).await;
    let room = create_room(&amina, json!({"name": "water", "access": "open"})).await;
    let wait_for_servers = async |count: usize| {
        amina.wait_for_reply("/v1/rooms/water", |room| room["servers"].as_array().unwrap().len() == count).await
    };
    wait_for_membership(&kofi, &room, "left").await;
    assert_eq!(kofi.fetch_status_code("POST /v1/rooms/water/join").await, 204);
    wait_for_servers(2).await;
    let mut form = build_stock_form();
    form["collectors"] = json!(["kofi@relay"]);
    amina.call_api("POST /v1/rooms/water/forms", form).await;
    assert_eq!(kofi.fetch_status_code("POST /v1/rooms/water/leave").await, 204);
    wait_for_servers(1).await;
    let request = "PUT /v1/rooms/water/forms/stock/periods/current";
    assert_eq!(amina.send_request(request, json!({"values": {"water": 1}})).await.1["reason"], "no_collector");
}

fn build_request_body(quantity: u32) -> Value {
    json!({"values": {"item": "tents", "quantity": quantity, "needed": "today"}})
}

/// Returns the path of a new supply request of `author`, once `collector` has it.
async fn add_request(author: &Client, collector: &Client) -> String {
    wait_for_form(author, REQUESTS).await;
    let reply = author.call_api(&format!("POST {REQUESTS}/records"), build_request_body(10)).await;
    let record = format!("{REQUESTS}/records/{}", get_string(&reply, "record"));
    collector.wait_for_reply(&record, |record| record["state"] == "requested").await;
    record
}

async fn set_state(client: &Client, record: &str, state: &str) {
    client.call_api(&format!("POST {record}/states"), json!({"state": state, "note": state})).await;
}

async fn wait_for_changes(client: &Client, record: &str, change_count: usize) -> Value {
    client.wait_for_reply(record, |record| record["changes"].as_array().map(Vec::len) == Some(change_count)).await
}

#[tokio::test]
async fn state_and_version_after_a_restore_win_over_those_that_return_whatever_the_clock_says() {
    for clock_offset_s in [60.0, -86_400.0] {
        let deployment = create_deployment(&build_chain(""));
        let ([hq, relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
        let post_fields = async |client: &Client, name: &str| {
            post_form(client, json!({"name": "stock", "fields": [{"name": name, "type": "count"}]})).await
        };
        post_fields(&amina, "first").await;
        post_supply_request_form(&amina).await;
        let record = add_request(&jean, &amina).await;
        let (data_directory, backup_path) =
            (deployment.load_config("hq").data_directory, deployment.get_path("backup.db"));
        create_backup(&data_directory, &backup_path).unwrap();
        post_fields(&amina, "second").await;
        post_fields(&amina, "third").await;
        set_state(&amina, &record, "approved").await;
        set_state(&amina, &record, "dispatched").await;
        wait_for_changes(&jean, &record, 2).await;
        set_state(&jean, &record, "received").await;
        wait_for_changes(&amina, &record, 3).await;
        for server in [hq, relay] {
            server.stop().await.unwrap();
        }

        restore_backup(&backup_path, &data_directory, &deployment.load_identity("hq"), UnsentPolicy::Discard).unwrap();
        let hq = deployment.start_server("hq").await;
        inject_faults(&hq, InjectedFaults { clock_offset_s, ..Default::default() }).await;
        let amina = Client::new(&hq, &amina.token);
        post_fields(&amina, "fourth").await;
        set_state(&amina, &record, "approved").await;
        let _relay = deployment.start_server("relay").await;
        for client in [&jean, &amina] {
            let reply = wait_for_changes(client, &record, 4).await;
            assert_eq!(list_strings(&reply["changes"], "/state"), ["approved", "dispatched", "received", "approved"]);
            assert_eq!(reply["state"], "approved");
            let form = client.wait_for_reply(STOCK, |form| form["columns"][3].is_object()).await;
            assert_eq!(list_strings(&form["columns"], "/name"), ["fourth", "third", "second", "first"]);
        }
    }
}

#[tokio::test]
async fn state_after_a_restore_wins_over_a_lost_one_that_only_unreachable_camps_have() {
    let [hq, relay, field, north, south] = [(); 5].map(|()| allocate_udp_address());
    let links = ["hq', b = 'relay", "relay', b = 'field", "field', b = 'north", "field', b = 'south"];
    let deployment = create_deployment(&format!(
        "rooms = [{{ name = 'operations' }}]
         camps = [{{ name = 'hq', address = '{hq}' }}, {{ name = 'relay', address = '{relay}' }},
                  {{ name = 'field', address = '{field}' }}, {{ name = 'north', address = '{north}' }},
                  {{ name = 'south', address = '{south}' }}]
         links = [{}]",
        links.map(|ends| format!("{{ a = '{ends}', {LINK_FIELDS} }}")).join(", ")
    ));
    let ([hq, relay, field], [amina, _, jean]) = start_camps(&deployment).await;
    let others = [deployment.start_server("north").await, deployment.start_server("south").await];
    post_supply_request_form(&amina).await;
    let record = add_request(&jean, &amina).await;
    // A first start counts as a recovery too.
    for server in [&hq, &field] {
        wait_for_unreached_count(server, 0).await;
    }
    for server in others {
        server.stop().await.unwrap();
    }
    let (data_directory, backup_path) =
        (deployment.load_config("field").data_directory, deployment.get_path("backup.db"));
    create_backup(&data_directory, &backup_path).unwrap();
    set_state(&amina, &record, "dispatched").await;
    wait_for_changes(&jean, &record, 1).await;
    for server in [field, relay] {
        server.stop().await.unwrap();
    }

    std::fs::remove_dir_all(&data_directory).unwrap();
    restore_backup(&backup_path, &data_directory, &deployment.load_identity("field"), UnsentPolicy::Discard).unwrap();
    let field = deployment.start_server("field").await;
    let _others = [deployment.start_server("north").await, deployment.start_server("south").await];
    let jean = Client::add_user(&field, "omar");
    wait_for_unreached_count(&field, 2).await;
    let status = jean.wait_for_reply("/v1/status", |status| status["catching_up"] == false).await;
    assert_eq!(status["unreachable_servers"], json!(["hq", "relay"]));
    assert_eq!(jean.fetch_json(&record).await["state"], "requested");
    set_state(&jean, &record, "approved").await;
    let _relay = deployment.start_server("relay").await;
    for client in [&jean, &amina] {
        assert_eq!(wait_for_changes(client, &record, 2).await["state"], "approved");
    }
}

async fn wait_for_unreached_count(server: &Server, expected_count: usize) {
    let count_servers = || server.get_context().readers.read(read_unreached_servers).unwrap().map(|set| set.len());
    wait_until(&format!("{expected_count} unreached servers"), async || count_servers() == Some(expected_count)).await;
}

#[tokio::test]
async fn restored_server_overrides_a_lost_version_with_the_one_in_its_backup() {
    let deployment = create_deployment(&build_chain(""));
    let ([hq, relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    let post_fields = async |client: &Client, name: &str| {
        post_form(client, json!({"name": "stock", "fields": [{"name": name, "type": "count"}]})).await
    };
    post_fields(&amina, "right").await;
    let (data_directory, backup_path) = (deployment.load_config("hq").data_directory, deployment.get_path("backup.db"));
    create_backup(&data_directory, &backup_path).unwrap();
    post_fields(&amina, "mistaken").await;
    jean.wait_for_reply(STOCK, |form| form["columns"][0]["name"] == "mistaken").await;
    for server in [hq, relay] {
        server.stop().await.unwrap();
    }

    restore_backup(&backup_path, &data_directory, &deployment.load_identity("hq"), UnsentPolicy::Discard).unwrap();
    let hq = deployment.start_server("hq").await;
    let amina = Client::new(&hq, &amina.token);
    let first_reply = post_fields(&amina, "right").await;
    assert_eq!(post_fields(&amina, "right").await, first_reply, "a retry saves no further version");
    let _relay = deployment.start_server("relay").await;
    for client in [&jean, &amina] {
        client.wait_for_reply(STOCK, |form| list_strings(&form["columns"], "/name") == ["right", "mistaken"]).await;
    }
}

#[tokio::test]
async fn form_of_a_fast_clock_takes_answers_once_it_is_posted_again() {
    let deployment = create_deployment(&build_chain(""));
    let ([hq, _relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    inject_faults(&hq, InjectedFaults { clock_offset_s: 365.0 * 86_400.0, ..Default::default() }).await;
    post_form(&amina, build_stock_form()).await;
    let first_version = wait_for_form(&jean, STOCK).await["version"].clone();
    let (status, reply) = send_answer(&jean, json!({"water": 5})).await;
    assert!(status == 400 && reply.to_string().contains("post the form again"), "{status} {reply}");

    inject_faults(&hq, InjectedFaults::default()).await;
    post_form(&amina, build_stock_form()).await;
    jean.wait_for_reply(STOCK, |form| form["version"] != first_version).await;
    answer_water(&jean, 5).await;
}

#[tokio::test]
async fn export_names_the_answers_that_are_later_than_its_clock() {
    let deployment = create_deployment(SINGLE_CAMP);
    let hq = deployment.start_server("hq").await;
    let amina = Client::add_user(&hq, "amina");
    post_form(&amina, build_stock_form()).await;
    let (_, reply) = send_answer(&amina, json!({"water": 4121})).await;
    let period = reply["period"].as_str().unwrap();
    inject_faults(&hq, InjectedFaults { clock_offset_s: -3.0 * 86_400.0, ..Default::default() }).await;
    let text = amina.build_request(&format!("GET {STOCK}/export")).send().await.unwrap().text().await.unwrap();
    assert_contains(&text, &["incomplete: a clock is wrong", period]);
    assert_contains(fetch_export(&amina, &format!("{STOCK}/export?until={period}")).await.last().unwrap(), &["4121"]);
}

#[tokio::test]
async fn name_that_is_posted_again_with_another_period_and_a_slow_clock_hides_no_answer() {
    for is_disk_lost in [true, false] {
        let federation_text = build_chain("")
            .replace("name = 'operations'", "name = 'operations', administrators = ['amina@hq', 'kofi@relay']");
        let deployment = Deployment::new(&federation_text);
        let ([hq, relay, field], [amina, kofi, jean]) = start_camps(&deployment).await;
        let mut form = build_stock_form();
        form["collectors"] = json!(["amina@hq", "kofi@relay"]);
        let mut running_servers = vec![relay, hq];
        if !is_disk_lost {
            running_servers.pop().unwrap().stop().await.unwrap();
        }
        kofi.wait_for_reply("/v1/status", |status| status["connected"] == true).await;
        post_form(if is_disk_lost { &amina } else { &kofi }, form.clone()).await;
        wait_for_form(&jean, STOCK).await;
        answer_water(&jean, 5).await;
        wait_for_total(&kofi, 5, &["hq", "relay"]).await;
        for server in running_servers {
            server.stop().await.unwrap();
        }

        if is_disk_lost {
            std::fs::remove_dir_all(deployment.load_config("hq").data_directory).unwrap();
        }
        let hq = deployment.start_server("hq").await;
        inject_faults(&hq, InjectedFaults { clock_offset_s: -86_400.0, ..Default::default() }).await;
        let amina = if is_disk_lost { Client::add_user(&hq, "amina") } else { Client::new(&hq, &amina.token) };
        form["period_hours"] = json!(168);
        let week = get_string(&post_form(&amina, form).await, "current_period");
        answer_water(&amina, 70).await;
        let relay = deployment.start_server("relay").await;
        let kofi = Client::new(&relay, &kofi.token);
        let (weekly_path, day) =
            (format!("{STOCK}.2/periods/{week}"), get_string(&jean.fetch_json(STOCK).await, "current_period"));
        for client in [&kofi, &amina] {
            for (path, water) in [(&weekly_path, 70), (&format!("{STOCK}/periods/{day}"), 5)] {
                client.wait_for_reply(path, |reply| reply["summary"]["totals"]["water"]["sum"] == water).await;
            }
        }
        amina.call_api(&format!("DELETE {STOCK}.2"), json!({})).await;
        jean.wait_for_reply(&format!("{STOCK}.2"), |form| form["closed"] == true).await;
        answer_water(&jean, 6).await;
        wait_for_total(&kofi, 6, &["hq", "relay"]).await;
        field.stop().await.unwrap();
    }
}

#[tokio::test]
async fn returning_collector_has_the_states_that_were_set_meanwhile_without_their_notes() {
    let deployment = create_deployment(&build_chain(""));
    let (_servers, [amina, kofi, jean]) = start_camps(&deployment).await;
    let set_collectors = async |collectors: &[&str]| {
        let mut form = amina.fetch_json("/v1/forms/templates").await["templates"][1].clone();
        form["collectors"] = json!(collectors);
        post_form(&amina, form).await;
        for client in [&kofi, &jean] {
            client.wait_for_reply(REQUESTS, |form| form["collectors"] == json!(collectors)).await;
        }
    };
    set_collectors(&["amina@hq", "kofi@relay"]).await;
    let record = add_request(&jean, &amina).await;
    set_collectors(&["amina@hq"]).await;
    set_state(&amina, &record, "dispatched").await;
    wait_for_changes(&jean, &record, 1).await;
    set_state(&jean, &record, "received").await;

    set_collectors(&["amina@hq", "kofi@relay"]).await;
    for (client, notes) in
        [(&kofi, ["", ""]), (&amina, ["dispatched", "received"]), (&jean, ["dispatched", "received"])]
    {
        let reply = wait_for_changes(client, &record, 2).await;
        assert_eq!((&reply["state"], list_strings(&reply["changes"], "/note")), (&json!("received"), notes.to_vec()));
    }
    set_state(&kofi, &record, "approved").await;
    assert_eq!(wait_for_changes(&jean, &record, 3).await["state"], "approved");
}

#[tokio::test]
async fn approval_does_not_cover_a_correction_that_crossed_it() {
    let deployment = create_deployment(&build_chain(""));
    let ([_hq, relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    post_supply_request_form(&amina).await;
    let record = add_request(&jean, &amina).await;
    let build_approval = |reply: &Value| json!({"state": "approved", "message_id": reply["message_id"]});
    let (request, first_approval) = (format!("POST {record}/states"), build_approval(&amina.fetch_json(&record).await));
    relay.stop().await.unwrap();
    amina.call_api(&request, first_approval.clone()).await;
    jean.call_api(&format!("PUT {record}"), build_request_body(1000)).await;
    let _relay = deployment.start_server("relay").await;
    let reply = amina.wait_for_reply(&record, |record| record["values"]["quantity"] == 1000).await;
    for reply in [&reply, &wait_for_changes(&jean, &record, 1).await] {
        assert_eq!(reply["state"], "requested", "the approval covers values that its author never saw");
        assert_eq!(reply["changes"][0]["for_earlier_values"], true);
    }

    let (status, error) = amina.send_request(&request, first_approval).await;
    assert_eq!((status, &error["reason"]), (409, &json!("record_changed")));
    amina.call_api(&request, build_approval(&reply)).await;
    let reply = wait_for_changes(&jean, &record, 2).await;
    assert_eq!((&reply["state"], &reply["changes"][1]["for_earlier_values"]), (&json!("approved"), &json!(false)));
}

#[tokio::test]
async fn withdrawn_record_stays_with_a_state_that_crossed_its_withdrawal() {
    let deployment = create_deployment(&build_chain(""));
    let ([_hq, relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    post_supply_request_form(&amina).await;
    let record = add_request(&jean, &amina).await;
    relay.stop().await.unwrap();
    set_state(&amina, &record, "dispatched").await;
    jean.call_api(&format!("DELETE {record}"), json!({})).await;
    let _relay = deployment.start_server("relay").await;
    // This request follows the withdrawal in its origin's order.
    add_request(&jean, &amina).await;
    let rows = fetch_export(&amina, &format!("{REQUESTS}/export")).await;
    assert!(rows.iter().any(|row| row.contains("dispatched")), "the dispatch has vanished from {rows:?}");
    assert_contains(&rows[1], &[",field,dispatched (withdrawn),"]);
    for client in [&amina, &jean] {
        let reply = wait_for_changes(client, &record, 1).await;
        assert_eq!((&reply["state"], &reply["withdrawn"]), (&json!("dispatched"), &json!(true)));
    }
    assert_eq!(jean.send_request(&format!("PUT {record}"), build_request_body(5)).await.1["reason"], "unknown_record");
    set_state(&amina, &record, "requested").await;
    jean.wait_for_reply(&format!("{REQUESTS}/records"), |reply| reply["count"] == 1).await;
}

#[tokio::test]
async fn texts_of_answers_are_stored_on_arrival_and_are_not_searched() {
    let deployment = create_deployment(&build_chain(""));
    let ([hq, _relay, _field], [amina, _, jean]) = start_camps(&deployment).await;
    post_supply_request_form(&amina).await;
    let record = add_request(&jean, &amina).await;
    set_state(&jean, &record, "received").await;
    let sql = "SELECT count(*) FROM decoded_bodies WHERE body IN ('tents', 'received')";
    let count_texts =
        || hq.get_context().readers.read(|connection| connection.query_row(sql, [], |row| row.get::<_, u32>(0)));
    wait_until("the stored texts", async || count_texts().unwrap() == 2).await;
    assert_contains(
        &fetch_export(&amina, &format!("{REQUESTS}/export")).await[1],
        &[",received,received: received,tents,10,"],
    );
    let reply = amina.fetch_json("/v1/search?query=tents").await;
    assert_eq!((&reply["messages"], &reply["unsearched_count"]), (&json!([]), &json!(0)));
}

#[tokio::test]
async fn sender_sees_its_form_and_its_answer_while_they_are_held() {
    let mut deployment = create_deployment(&build_chain(""));
    deployment.time_scale = 1.0;
    let hq = deployment.start_server("hq").await;
    let amina = Client::add_user(&hq, "amina");
    post_form(&amina, build_stock_form()).await;
    for water in [5, 6] {
        answer_water(&amina, water).await;
        let reply = amina.fetch_json(&format!("{STOCK}/periods/current")).await;
        assert_eq!(
            (&reply["summary"]["totals"]["water"]["sum"], &reply["answers"][0]["forwarded"]),
            (&json!(water), &json!(false))
        );
        assert_eq!(
            reply["missing"],
            json!([{"camp": "field", "reachable": false}, {"camp": "relay", "reachable": false}])
        );
    }
    let request = format!("POST {STOCK}/periods/current/reminders");
    assert_eq!(amina.call_api(&request, json!({})).await["camp_count"], 2);
    let (status, error) = amina.send_request(&request, json!({})).await;
    assert_eq!((status, &error["reason"], error["retry_after_s"].is_u64()), (429, &json!("recent_reminder"), true));
}

#[tokio::test]
async fn each_request_is_a_record_whose_state_both_ends_set() {
    let deployment = create_deployment(&build_chain(""));
    let (_servers, [amina, kofi, jean]) = start_camps(&deployment).await;
    post_supply_request_form(&amina).await;
    wait_for_form(&jean, REQUESTS).await;
    let build_body = |item: &str| json!({"values": {"item": item, "quantity": 40, "needed": "today"}});
    let add_record = async |key: &str, item: &str| {
        read_reply(
            jean.build_request(&format!("POST {REQUESTS}/records"))
                .header("Idempotency-Key", key)
                .json(&build_body(item)),
        )
        .await
    };
    let (first, second) = (add_record("a", "tents").await, add_record("b", "tents").await);
    assert_eq!(
        (add_record("a", "tents").await, add_record("a", "tarps").await.1["reason"].clone()),
        (first.clone(), json!("key_reused"))
    );
    let [first, second] =
        [first, second].map(|(_, reply)| format!("{REQUESTS}/records/{}", get_string(&reply, "record")));
    amina
        .wait_for_reply(&format!("{REQUESTS}/records"), |reply| reply["state_counts"] == json!({"requested": 2}))
        .await;

    amina.call_api(&format!("POST {first}/states"), json!({"state": "dispatched", "note": "Truck 4, at 14:00"})).await;
    assert_eq!(
        jean.wait_for_reply(&first, |record| record["state"] == "dispatched").await["changes"][0]["note"],
        "Truck 4, at 14:00"
    );
    let (_, refusal) = jean.send_request(&format!("PUT {first}"), build_body("family tents")).await;
    assert_eq!(refusal["reason"], "record_has_state");
    assert_eq!(jean.send_request(&format!("DELETE {first}"), json!({})).await.1["reason"], "record_has_state");
    jean.call_api(&format!("POST {first}/states"), json!({"state": "requested"})).await;
    jean.call_api(&format!("PUT {first}"), build_body("family tents")).await;
    jean.call_api(&format!("POST {first}/states"), json!({"state": "received"})).await;
    jean.call_api(&format!("DELETE {second}"), json!({})).await;
    let reply = amina.wait_for_reply(&format!("{REQUESTS}/records"), |reply| reply["count"] == 1).await;
    assert_eq!(
        (&reply["state_counts"], &reply["records"][0]["values"]["item"]),
        (&json!({"received": 1}), &json!("family tents"))
    );
    assert_contains(
        &fetch_export(&amina, &format!("{REQUESTS}/export")).await[1],
        &[
            ",field,received,dispatched (for earlier values): Truck 4, at 14:00\nrequested (for earlier values)\nreceived,family tents,40,today,,,,jean,",
        ],
    );
    assert_eq!(amina.fetch_json(&format!("{REQUESTS}/records?state=requested")).await["records"], json!([]));
    assert_eq!(amina.fetch_status_code(&format!("DELETE {first}")).await, 403);
    assert_eq!(
        (
            kofi.fetch_json(&format!("{REQUESTS}/records")).await["count"].clone(),
            kofi.fetch_status_code(&format!("GET {first}")).await
        ),
        (json!(0), 404)
    );
}

#[tokio::test]
async fn changed_form_reads_each_answer_with_its_own_version_and_closed_form_takes_none() {
    let deployment = create_deployment(SINGLE_CAMP);
    let hq = deployment.start_server("hq").await;
    let (amina, mut definition) = (Client::add_user(&hq, "amina"), build_stock_form());
    let version = post_form(&amina, definition.clone()).await["version"].clone();
    assert_eq!(post_form(&amina, definition.clone()).await["version"], version, "an unchanged form saves no version");
    assert_eq!(post_form(&amina, definition.clone()).await["version"], version);
    definition["fields"][0]["label"] = json!("Water (cubic metres)");
    post_form(&amina, definition.clone()).await;
    amina
        .call_api(&format!("PUT {STOCK}/periods/current"), json!({"version": version, "values": {"water": 900}}))
        .await;
    let totals = &amina.fetch_json(&format!("{STOCK}/periods/current")).await["summary"]["totals"];
    assert_eq!((&totals["water"]["sum"], &totals["water.2"]["sum"]), (&Value::Null, &json!(900)));

    amina.call_api(&format!("DELETE {STOCK}"), json!({})).await;
    assert_eq!(send_answer(&amina, json!({"water": 1})).await.1["reason"], "closed_form");
    let withdrawal = amina.send_request(&format!("DELETE {STOCK}/periods/current"), json!({})).await;
    assert_eq!((withdrawal.0, &withdrawal.1["reason"]), (409, &json!("closed_form")));
    assert_eq!(post_form(&amina, definition).await["closed"], false);
    let page = amina.wait_for_reply("/v1/rooms/operations/messages", |page| page["messages"][3].is_object()).await;
    let headings = list_strings(&page["messages"], "/body").into_iter().filter_map(|body| body.split(':').next());
    assert_eq!(Vec::from_iter(headings), ["New form", "Changed form", "Closed form", "Changed form"]);
    let sync = amina.fetch_json("/_matrix/client/v3/sync").await.to_string();
    assert_contains(sync, &["New form: Stock\\nWater (litres); road"]);
}

#[tokio::test]
async fn bad_input_is_refused_with_its_cause_and_saves_nothing() {
    let deployment = create_deployment(SINGLE_CAMP);
    let hq = deployment.start_server("hq").await;
    let [amina, jean] = ["amina", "jean"].map(|name| Client::add_user(&hq, name));
    post_form(&amina, build_stock_form()).await;
    for (values, field, reason) in [
        (json!({"water": "1.200"}), "water", "ambiguous_number"),
        (json!({"water": 1.2}), "water", "invalid_count"),
        (json!({"water": -1}), "water", "invalid_count"),
        (json!({"water": 1, "well": "18.5"}), "well", "invalid_position"),
        (json!({"road": "ajar"}), "road", "unknown_choice"),
        (json!({"Water": 1}), "Water", "unknown_field"),
        (json!({"camp": "x".repeat(4001)}), "camp", "long_answer"),
        (json!({"water": null}), "water", "empty_answer"),
    ] {
        let (status, error) = send_answer(&jean, values).await;
        assert_eq!((status, &error["field"], &error["reason"]), (400, &json!(field), &json!(reason)), "{error}");
    }
    for (request, expected) in [
        (format!("PUT {STOCK}/periods/2007-01-10"), "by the form's age and this server's clock"),
        (format!("PUT {STOCK}/periods/2207-01-10"), "by the form's age and this server's clock"),
        (format!("PUT {STOCK}/periods/10.01.2027"), "must be a local date"),
        (format!("POST {STOCK}/records"), "has periods, and no records"),
        (format!("DELETE {STOCK}/periods/current"), "has no answer"),
        (format!("GET {STOCK}/periods?limit=0"), "limit is 0"),
        (format!("GET {STOCK}/export?since=1980-01-01"), "must select 1 to 10000 periods"),
        (format!("GET {REQUESTS}"), "has no form \"supply-request\""),
    ] {
        assert_contains(
            get_string(&amina.send_request(&request, json!({"values": {"water": 1}})).await.1, "message"),
            &[expected],
        );
    }
    assert_eq!(jean.fetch_json(STOCK).await["answered"], false);

    let private_room =
        get_string(&amina.call_api("POST /v1/rooms", json!({"name": "ward", "access": "invite_only"})).await, "room");
    for (client, room, key, value, expected) in [
        (&jean, "operations", "name", json!("other"), "not an administrator"),
        (&amina, &private_room, "name", json!("other"), "needs an open or seeded room"),
        (&amina, "operations", "period_hours", json!(12), "cannot change"),
        (&amina, "operations", "collectors", json!(["amina@south"]), "the camp \"south\""),
        (&amina, "operations", "period", json!(24), "unknown field `period`"),
    ] {
        let mut definition = build_stock_form();
        definition[key] = value;
        assert_contains(
            get_string(&client.send_request(&format!("POST /v1/rooms/{room}/forms"), definition).await.1, "message"),
            &[expected],
        );
    }
    jean.call_api("POST /v1/rooms/operations/leave", json!({})).await;
    assert_eq!(
        (jean.fetch_json("/v1/forms").await, jean.fetch_status_code(&format!("GET {STOCK}")).await),
        (json!({"forms": []}), 403)
    );
}
