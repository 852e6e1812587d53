//! Links and nets change on running servers, and no change cuts a camp off from its correction.

use std::net::SocketAddr;

use thicket_core::{Draft, LinkState, MessageKind, Priority, RoomId};
use thicket_server::Server;
use thicket_server::config::RemoteAddress;
use thicket_server::connections::{Device, LinkRequest};
use thicket_server::keys::generate_secret;
use thicket_server::loaded_config::{LoadedFiles, add_unlisted_link, remove_unlisted_link, set_device};
use thicket_server::provision::{ServerExport, rebuild_directory};

use crate::air::Air;
use crate::federation::{LINK_FIELDS, apply_updates};
use crate::support::*;

/// `hq`, `relay` and `field`, with addresses.
struct Camps([SocketAddr; 3]);

impl Camps {
    fn new() -> Self {
        Self([(); 3].map(|()| allocate_udp_address()))
    }

    /// Each of `links` is its two ends, and further fields.
    fn format_file(&self, links: &[(&str, &str, &str)]) -> String {
        let camps = ["hq", "relay", "field"].iter().zip(self.0);
        let camps = camps.map(|(name, address)| format!("[[camps]]\nname = '{name}'\naddress = '{address}'\n"));
        let links = links.iter().map(|(a, b, fields)| format!("{{ {fields} a = '{a}', b = '{b}', {LINK_FIELDS} }},"));
        format!(
            "rooms = [{{ name = 'operations' }}]\nlinks = [{}]\n{}",
            String::from_iter(links),
            String::from_iter(camps)
        )
    }
}

const CHAIN: [(&str, &str, &str); 2] = [("hq", "relay", ""), ("relay", "field", "")];

async fn start_servers<const COUNT: usize>(deployment: &Deployment, names: [&str; COUNT]) -> [Server; COUNT] {
    let mut servers = Vec::new();
    for name in names {
        servers.push(deployment.start_installed_server(name).await);
    }
    servers.try_into().ok().unwrap()
}

/// Sends `text` from `sender`, and waits for it at `receiver`.
async fn assert_delivery(sender: &Server, receiver: &Server, text: &str) {
    send_text(sender, text).await.unwrap();
    wait_until(text, async || read_texts(receiver).iter().any(|shown| shown == text)).await;
}

/// Waits until the links of `server` are those named, all are up, and no update is pending.
async fn wait_for_links(server: &Server, expected: &[&str]) {
    let description = format!("{expected:?} at {}", server.get_context().config.name);
    wait_until(&description, async || {
        let report = get_report(server).await;
        let names = report.list_links().filter(|(_, status)| status.state == LinkState::Up).map(|(link, _)| &link.name);
        names.eq(expected)
            && report.links.len() == expected.len()
            && !report.warnings.iter().any(|warning| warning.contains("version"))
    })
    .await;
}

async fn wait_for_warning(server: &Server, expected: &str) {
    wait_until(expected, async || get_report(server).await.warnings.iter().any(|warning| warning.contains(expected)))
        .await;
}

async fn reload_files(server: &Server) {
    assert_eq!(request_operator(server, "localhost", "POST /roster/reload", "").await, (200, String::new()));
}

#[tokio::test]
async fn link_is_added_and_another_removed_without_new_files_and_both_outlast_a_restart() {
    let camps = Camps::new();
    let deployment = Deployment::new(&camps.format_file(&CHAIN));
    let [hq, relay, field] = start_servers(&deployment, ["hq", "relay", "field"]).await;
    assert_delivery(&hq, &field, "before").await;
    let summary = deployment.provision_text(&camps.format_file(&[CHAIN[0], ("hq", "field", "")])).unwrap();
    assert_eq!((summary.changed_camps.len(), summary.changed_connections.len()), (0, 4));
    assert_contains(apply_updates(&deployment, &hq).await, &["link relay/relay-field version 1 (removed): sent"]);
    wait_for_links(&field, &["hq-field"]).await;
    wait_for_links(&relay, &["hq-relay"]).await;

    relay.stop().await.unwrap();
    field.stop().await.unwrap();
    let field = deployment.start_installed_server("field").await;
    assert_eq!(get_report(&field).await.links[0].name, "hq-field");
    assert_eq!(get_report(&field).await.links[0].mtu_bytes, Some(240));
    assert_delivery(&field, &hq, "after").await;
    assert_eq!(read_texts(&hq), ["before", "after"]);
}

#[tokio::test]
async fn change_of_a_link_does_not_reach_a_distant_camp() {
    let names = ["hq", "a", "b", "c", "d", "e"];
    let camps =
        String::from_iter(names.map(|name| format!("{{ name = '{name}', address = '{}' }},", allocate_udp_address())));
    let links = String::from_iter(
        names.windows(2).map(|ends| format!("{{ a = '{}', b = '{}', {LINK_FIELDS} }},", ends[0], ends[1])),
    );
    let file = format!("rooms = [{{ name = 'operations' }}]\ncamps = [{camps}]\nlinks = [{links}]");
    let deployment = Deployment::new(&file);
    let servers = start_servers(&deployment, names).await;
    assert_delivery(&servers[0], &servers[5], "before").await;
    deployment.provision_text(&file.replacen("bps = 2000", "bps = 2400", 1)).unwrap();
    apply_updates(&deployment, &servers[0]).await;
    wait_until("the change", async || get_report(&servers[1]).await.links[0].bps == 2400).await;
    assert_delivery(&servers[0], &servers[5], "after").await;
    assert_eq!(servers[5].get_context().node.get_roster().connections.len(), 0);
}

#[tokio::test]
async fn mistaken_removal_of_the_only_link_is_undone_and_its_correction_arrives() {
    let camps = Camps::new();
    let deployment = Deployment::new(&camps.format_file(&CHAIN));
    let [hq, relay, field] = start_servers(&deployment, ["hq", "relay", "field"]).await;
    assert_delivery(&hq, &field, "before").await;
    deployment.provision_text(&camps.format_file(&CHAIN[..1])).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_until("the removal", async || get_report(&relay).await.links.len() + get_report(&field).await.links.len() < 3)
        .await;
    send_text(&field, "during").await.unwrap();
    deployment.provision_text(&camps.format_file(&CHAIN)).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_until("the correction", async || {
        field.get_context().node.get_roster().connections.values().any(|update| update.version == 2)
    })
    .await;
    wait_for_links(&field, &["relay-field"]).await;
    wait_for_texts(&hq, &["before", "during"]).await;
}

#[tokio::test]
async fn mistaken_addresses_are_undone_and_correct_ones_stay() {
    let camps = Camps::new();
    let deployment = Deployment::new(&camps.format_file(&CHAIN[..1]));
    let [hq, relay] = start_servers(&deployment, ["hq", "relay"]).await;
    assert_delivery(&hq, &relay, "before").await;
    let [hq_address, relay_address, unused_address] = [(); 3].map(|()| allocate_udp_address());
    let build_file = |hq_remote, relay_remote| {
        let a_udp = format!("a_udp = {{ bind = '{hq_address}', remote = '{hq_remote}' }}");
        camps.format_file(&[(
            "hq",
            "relay",
            &format!("{a_udp}, b_udp = {{ bind = '{relay_address}', remote = '{relay_remote}' }},"),
        )])
    };
    deployment.provision_text(&build_file(unused_address, unused_address)).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_for_warning(&hq, "was undone").await;
    wait_for_warning(&relay, "was undone").await;
    assert_delivery(&hq, &relay, "reconnected").await;
    deployment.provision_text(&build_file(relay_address, hq_address)).unwrap();
    apply_updates(&deployment, &hq).await;
    for (server, remote) in [(&hq, relay_address), (&relay, hq_address)] {
        let get_remote = async || get_report(server).await.links[0].udp.clone().unwrap().remote;
        wait_until("the correction", async || get_remote().await == Some(RemoteAddress::Ip(remote))).await;
        wait_for_links(server, &["hq-relay"]).await;
    }
    assert_delivery(&relay, &hq, "after").await;
}

#[tokio::test]
async fn correction_of_a_budget_that_is_far_too_small_arrives_after_both_ends_have_spent_it() {
    let camps = Camps::new();
    let build_file = |bytes: u64| {
        camps.format_file(&[("hq", "relay", &format!("budget = {{ bytes = {bytes}, window_s = 2678400 }},"))])
    };
    let deployment = Deployment::new(&camps.format_file(&CHAIN[..1]));
    let [hq, relay] = start_servers(&deployment, ["hq", "relay"]).await;
    deployment.provision_text(&build_file(30_000)).unwrap();
    apply_updates(&deployment, &hq).await;
    let wait_for_budget = async |server, bytes| {
        wait_until("the budget", async || {
            get_report(server).await.links[0].budget.is_some_and(|budget| budget.bytes == bytes)
        })
        .await;
        wait_for_links(server, &["hq-relay"]).await;
    };
    wait_for_budget(&hq, 30_000).await;
    wait_for_budget(&relay, 30_000).await;
    let payload =
        hq.get_context().codec.encode_text(&hex::encode([(); 4].map(|()| generate_secret()).concat())).unwrap();
    let (room, kind) = (RoomId::from_configured_index(0), MessageKind::Text);
    let draft = Draft { room, kind, priority: Priority::Urgent, user: "amina".into(), payload };
    wait_until("the spent budgets", async || {
        let mut is_spent = true;
        for server in [&hq, &relay] {
            let draft = draft.clone();
            // A full queue refuses it.
            server.get_context().node.call(|node, now| node.send_message(now, draft)).await.unwrap().ok();
            is_spent &= get_report(server).await.node.links[0].remaining_budget_bytes.unwrap() < 900;
        }
        is_spent
    })
    .await;
    deployment.provision_text(&build_file(30_000_000)).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_for_budget(&relay, 30_000_000).await;
    assert!(!get_report(&relay).await.warnings.concat().contains("raises its budget"));
}

#[tokio::test]
#[should_panic(expected = "cut off")]
async fn known_issue_server_with_a_lost_disk_and_outdated_files_lacks_its_only_link() {
    let camps = Camps::new();
    let deployment = Deployment::new(&camps.format_file(&CHAIN));
    let [hq, relay, field] = start_servers(&deployment, ["hq", "relay", "field"]).await;
    deployment.provision_text(&camps.format_file(&[CHAIN[0], ("hq", "field", "")])).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_for_links(&field, &["hq-field"]).await;
    wait_for_links(&relay, &["hq-relay"]).await;
    field.stop().await.unwrap();
    std::fs::remove_dir_all(deployment.install_files("field").data_directory).unwrap();
    let field = deployment.start_installed_server("field").await;
    wait_for_hours(&field, 0.03).await;
    assert!(get_report(&field).await.node.is_connected, "the server is cut off");
}

#[tokio::test]
async fn renamed_link_replaces_the_one_whose_addresses_it_needs() {
    let camps = Camps::new();
    let deployment = Deployment::new(&camps.format_file(&CHAIN[..1]));
    let [hq, relay] = start_servers(&deployment, ["hq", "relay"]).await;
    deployment.provision_text(&camps.format_file(&[("hq", "relay", "name = 'satellite',")])).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_for_links(&hq, &["satellite"]).await;
    wait_for_links(&relay, &["satellite"]).await;
}

#[tokio::test]
async fn new_kiss_link_waits_until_its_camp_names_the_device() {
    let (camps, listener) = (Camps::new(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let deployment = Deployment::new(&camps.format_file(&CHAIN[..1]));
    let [hq, relay] = start_servers(&deployment, ["hq", "relay"]).await;
    let kiss_fields = "name = 'radio', a_kiss.serial = '/dev/radio-a', b_kiss.serial = '/dev/radio-b',";
    let summary = deployment.provision_text(&camps.format_file(&[CHAIN[0], ("hq", "relay", kiss_fields)])).unwrap();
    assert_eq!(summary.changed_camps, ["hq", "relay"]);
    assert!(!deployment.read_file("roster-updates.txt").contains(&hex::encode("/dev/")));
    apply_updates(&deployment, &hq).await;
    for (name, server) in [("hq", &hq), ("relay", &relay)] {
        wait_for_warning(server, "thicket link device \"radio\"").await;
        let (files, device) = (
            LoadedFiles::load(deployment.install_files(name)).unwrap(),
            Device { tcp: listener.local_addr().ok(), ..Device::default() },
        );
        assert_contains(
            set_device(&files, "raido", device.clone()).unwrap_err(),
            &["is none of the KISS links and nets"],
        );
        set_device(&files, "radio", device).unwrap();
        reload_files(server).await;
    }
    tokio::spawn(async move {
        let mut ends = (listener.accept().await?.0, listener.accept().await?.0);
        tokio::io::copy_bidirectional(&mut ends.0, &mut ends.1).await
    });
    wait_for_links(&relay, &["hq-relay", "radio"]).await;
}

#[tokio::test]
async fn camp_connects_by_itself_only_to_a_hub_that_accepts_unlisted_links() {
    let camps = Camps::new();
    let hub_fields = format!("name = 'hq'\nunlisted_links.bind = '{}'", camps.0[0]);
    let deployment = Deployment::new(&camps.format_file(&CHAIN[..1]).replace("name = 'hq'", &hub_fields));
    let [hq, relay, field] = start_servers(&deployment, ["hq", "relay", "field"]).await;
    let load_files = || LoadedFiles::load(deployment.install_files("field")).unwrap();
    let budget = Some(thicket_server::config::BudgetConfig { bytes: 50_000, window_s: 86_400.0 });
    let request = LinkRequest { version: 1, bps: 256_000, latency_ms: 1000, budget };
    let add_link =
        |hub, index: usize| add_unlisted_link(&load_files(), hub, RemoteAddress::Ip(camps.0[index]), request.clone());
    assert_contains(add_link("depot", 0).unwrap_err(), &["not in the roster"]);
    assert_contains(add_link("field", 2).unwrap_err(), &["must be another server"]);
    add_link("relay", 1).unwrap();
    reload_files(&field).await;
    wait_until("the refusal", async || get_report(&relay).await.adapters[0].unmatched_datagrams > 1).await;
    remove_unlisted_link(&load_files(), "relay").unwrap();
    add_link("hq", 0).unwrap();
    reload_files(&field).await;
    assert_delivery(&field, &relay, "terminal is up").await;
    wait_for_links(&relay, &["hq-relay"]).await;

    hq.stop().await.unwrap();
    let hq = deployment.start_installed_server("hq").await;
    wait_for_links(&hq, &["hq-relay", "field-hq (unlisted)"]).await;
    assert_eq!(get_report(&hq).await.links[1].budget, budget);

    let retirement = camps
        .format_file(&CHAIN[..1])
        .replace("name = 'hq'", &hub_fields)
        .replace("name = 'field'", "name = 'field'\nretired = true");
    deployment.provision_text(&retirement).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_for_links(&hq, &["hq-relay"]).await;
}

fn format_camps(names: &[&str]) -> String {
    let camps =
        String::from_iter(names.iter().map(|name| format!("{{ name = '{name}', mobile = {} }}, ", *name == "team")));
    format!("rooms = [{{ name = 'operations' }}]\ncamps = [{camps}]\n")
}

#[tokio::test]
async fn station_joins_a_running_net_while_another_is_off_and_returns_with_its_old_files() {
    let (air, names) = (Air::start().await, ["hq", "ridge", "delta", "ferry"]);
    let deployment = Deployment::for_nets(&(format_camps(&names[..3]) + &air.format_net("valley", &names[..3])));
    let [hq, ridge, delta] = start_servers(&deployment, ["hq", "ridge", "delta"]).await;
    assert_delivery(&hq, &delta, "before").await;
    delta.stop().await.unwrap();

    // The order in the file does not decide the numbers.
    let summary = deployment
        .provision_text(&(format_camps(&names) + &air.format_net("valley", &["ferry", "delta", "hq", "ridge"])));
    assert_eq!(summary.unwrap().changed_camps, ["ferry"]);
    apply_updates(&deployment, &ridge).await;
    let ferry = deployment.start_installed_server("ferry").await;
    assert_delivery(&hq, &ferry, "welcome").await;
    assert_delivery(&ferry, &ridge, "we are here").await;
    let delta = deployment.start_installed_server("delta").await;
    assert_delivery(&delta, &ferry, "we are back").await;
    wait_until("all messages", async || read_texts(&delta).len() == 4).await;
    wait_until("the new list", async || get_report(&delta).await.node.nets[0].stations.len() == 3).await;
}

#[tokio::test]
async fn station_that_is_mistakenly_removed_from_its_only_net_returns_to_it() {
    let (air, names) = (Air::start().await, ["hq", "ridge", "delta"]);
    let build_file = |stations| format_camps(&names) + &air.format_net("valley", stations);
    let deployment = Deployment::for_nets(&build_file(&names));
    let [hq, _ridge, delta] = start_servers(&deployment, names).await;
    deployment.provision_text(&build_file(&names[..2])).unwrap();
    apply_updates(&deployment, &hq).await;
    wait_until("the removal", async || get_report(&delta).await.net_names.is_empty()).await;
    wait_for_warning(&delta, "was undone").await;
    deployment.provision_text(&build_file(&names)).unwrap();
    apply_updates(&deployment, &hq).await;
    assert_delivery(&hq, &delta, "corrected").await;
    wait_for_links(&delta, &[]).await;
    assert_eq!(get_report(&delta).await.net_names, ["valley"]);
}

/// Starts `north` and `south`, which share a link and have a net each, on frequencies 0 and 1, and a `team` that lists both nets.
async fn start_mobile_team() -> (Deployment, Air, [Server; 3]) {
    let (air, [north_address, south_address]) = (Air::start().await, [(); 2].map(|()| allocate_udp_address()));
    let camps = format_camps(&["north", "south", "team"])
        .replace("'north'", &format!("'north', address = '{north_address}'"))
        .replace("'south'", &format!("'south', address = '{south_address}'"));
    let nets = air.format_net("hills", &["north", "team"]) + &air.format_net("coast", &["south", "team"]);
    let deployment =
        Deployment::for_nets(&format!("{camps}links = [{{ a = 'north', b = 'south', {LINK_FIELDS} }}]{nets}"));
    air.tune_radio("south", 1);
    let servers = start_servers(&deployment, ["north", "south", "team"]).await;
    (deployment, air, servers)
}

#[tokio::test]
async fn mobile_team_joins_whichever_of_its_nets_it_hears() {
    let (_deployment, air, [north, south, team]) = start_mobile_team().await;
    for (index, frequency) in [0, 1, 0].into_iter().enumerate() {
        air.tune_radio("team", frequency);
        assert_delivery(&north, &team, &format!("order {index}")).await;
        assert_delivery(&team, &south, &format!("answer {index}")).await;
        let nets = get_report(&team).await.node.nets;
        assert_eq!(nets[1 - usize::from(frequency)].coordinator, None, "index={index}");
        assert!(nets.iter().all(|net| net.counters.term_count == 0), "the team has coordinated: {nets:?}");
    }
}

#[test]
fn rebuilt_directory_keeps_the_numbers_of_stations_and_the_versions() {
    let names = ["hq", "ridge", "delta", "ferry"];
    let build_file = |stations: &[&str]| {
        format!("{}[[nets]]\nname = 'valley'\nstations = {stations:?}\nprofile = 'ardop-500'", format_camps(&names))
    };
    let (original, rebuilt) = (Deployment::new(&build_file(&["ridge", "ferry"])), Deployment::new_empty());
    for stations in [&["delta", "ridge", "ferry"][..], &["hq", "delta", "ridge"]] {
        assert!(original.provision_text(&build_file(stations)).unwrap().changed_camps.is_empty(), "{stations:?}");
    }
    assert_eq!(original.load_config("hq").nets[0].later_stations, ["delta", "hq"]);
    let export = ServerExport::read_from_server(&original.get_path("camps/ridge/thicket.toml")).unwrap();
    rebuild_directory(&[export], &rebuilt.get_path("")).unwrap();
    std::fs::copy(original.get_path("coalition.key"), rebuilt.get_path("coalition.key")).unwrap();
    assert_eq!(rebuilt.provision_text(&rebuilt.read_file("federation.toml")).unwrap().changed_connections, []);
    assert_eq!(rebuilt.read_file("camps/ridge/thicket.toml"), original.read_file("camps/ridge/thicket.toml"));
}

#[test]
fn directory_of_an_earlier_release_gets_updates_only_for_what_changes() {
    let camps = Camps::new();
    let deployment = Deployment::new(&camps.format_file(&CHAIN));
    std::fs::copy(deployment.get_path("camps/hq/roster.toml"), deployment.get_path("roster.toml")).unwrap();
    assert!(!deployment.read_file("roster.toml").contains("connections"));
    let updates = deployment.provision_text(&camps.format_file(&CHAIN[..1])).unwrap().changed_connections;
    let expected = ["link field/relay-field version 1 (removed)", "link relay/relay-field version 1 (removed)"];
    assert_eq!(Vec::from_iter(updates.iter().map(ToString::to_string)), expected);
}

#[tokio::test]
async fn update_from_an_outdated_directory_is_refused_and_cannot_renumber_a_net() {
    let names = ["hq", "ridge", "delta", "ferry"];
    let air = Air::start().await;
    let build_file = |stations: &[&str]| format_camps(&names) + &air.format_net("valley", stations);
    let deployment = Deployment::new(&build_file(&names[..2]));
    let outdated_roster = deployment.read_file("roster.toml");
    deployment.provision_text(&build_file(&names[..3])).unwrap();
    let hq = deployment.start_installed_server("hq").await;

    std::fs::write(deployment.get_path("roster.toml"), outdated_roster).unwrap();
    deployment.provision_text(&build_file(&["hq", "ridge", "ferry"])).unwrap();
    assert_contains(apply_updates(&deployment, &hq).await, &["already has net valley version 1", "outdated directory"]);
    deployment.provision_text(&build_file(&["hq", "ridge", "ferry", "delta"])).unwrap();
    let update_text = deployment.read_file("roster-updates.txt");
    assert_contains(apply_updates(&deployment, &hq).await, &["follows another net valley version 1"]);
    let payload = update_text.lines().find(|line| !line.starts_with('#')).unwrap();
    assert_eq!(request_operator(&hq, "localhost", "POST /roster", payload).await.0, 200);
    wait_for_warning(&hq, "do not continue this server's").await;
    assert_eq!(get_report(&hq).await.node.nets[0].stations.len(), 2);
}
