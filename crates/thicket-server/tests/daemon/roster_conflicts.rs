//! Updates from an outdated coordinator's directory, and founding files that number things differently.

use thicket_core::LinkState;
use thicket_server::Server;
use thicket_server::provision::{ServerExport, provision_federation, rebuild_directory};
use thicket_server::roster::Roster;

use crate::federation::{build_chain, start_chain};
use crate::support::*;

/// Returns the updates that add `mesa` and `ford` to `list`, each signed from a copy of the founding directory.
fn sign_conflicting_updates(deployment: &Deployment, chain: &str, list: &str) -> [String; 2] {
    let founding_roster = deployment.read_file("roster.toml");
    let updates = ["mesa", "ford"].map(|name| {
        std::fs::write(deployment.get_path("roster.toml"), &founding_roster).unwrap();
        deployment
            .provision_text(&chain.replacen(&format!("{list} = ["), &format!("{list} = [{{ name = '{name}' }}, "), 1))
            .unwrap();
        deployment.read_file("roster-updates.txt")
    });
    for camp in ["hq", "relay", "field"] {
        std::fs::write(deployment.load_config(camp).roster_file, &founding_roster).unwrap();
    }
    updates
}

/// Rebuilds the directory from `hq`, which has one dispute, and adds `mesa` to `list`. Returns the updates.
fn rebuild_with_mesa(deployment: &Deployment, list: &str) -> String {
    let export = ServerExport::read_from_server(&deployment.get_path("camps/hq/thicket.toml")).unwrap();
    let directory = deployment.get_path("rebuilt");
    assert_eq!(rebuild_directory(&[export], &directory).unwrap().len(), 1);
    let text = deployment.read_file("rebuilt/federation.toml") + &format!("[[{list}]]\nname = 'mesa'");
    std::fs::write(directory.join("federation.toml"), text).unwrap();
    provision_federation(&directory.join("federation.toml"), &directory, &deployment.get_path("coalition.key"))
        .unwrap();
    deployment.read_file("rebuilt/roster-updates.txt")
}

async fn post_updates(server: &Server, updates: &str) -> (u16, String) {
    request_operator(server, "localhost", "POST /roster", updates).await
}

#[tokio::test]
async fn id_given_twice_across_cut_is_disputed_until_rebuilt_directory_retires_it() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let [mesa_update, ford_update] = sign_conflicting_updates(&deployment, &chain, "camps");
    let [hq, relay, field] = start_chain(&deployment).await;
    relay.stop().await.unwrap();
    assert_eq!(post_updates(&hq, &mesa_update).await.0, 200);
    let (status, reply) = post_updates(&hq, &ford_update).await;
    assert_eq!(status, 409);
    assert_contains(reply, &["server ID 3 belongs to mesa", "thicket roster rebuild"]);

    assert_eq!(post_updates(&field, &ford_update).await.0, 200);
    let _relay = deployment.start_server("relay").await;
    let has_warning = async |server| get_report(server).await.to_string().contains("server ID 3 was given to each of");
    wait_until("the warnings", async || has_warning(&hq).await && has_warning(&field).await).await;
    assert_eq!(["mesa", "ford"].map(|name| hq.get_context().node.get_roster().find_server(name)), [None; 2]);
    send_text(&hq, "second").await.unwrap();
    wait_for_texts(&field, &["first", "second"]).await;

    assert_eq!(post_updates(&hq, &rebuild_with_mesa(&deployment, "camps")).await.0, 200);
    wait_until("the new ID", async || {
        field.get_context().node.get_roster().find_server("mesa").is_some_and(|id| id.0 == 4)
    })
    .await;
    assert!(!has_warning(&field).await);
}

#[tokio::test]
async fn room_number_given_twice_across_cut_is_closed_until_rebuilt_directory_retires_it() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let updates = sign_conflicting_updates(&deployment, &chain, "rooms");
    let (hq, field) = (deployment.start_server("hq").await, deployment.start_server("field").await);
    for (server, update) in [&hq, &field].into_iter().zip(&updates) {
        assert_eq!(post_updates(server, update).await.0, 200);
    }
    let _relay = deployment.start_server("relay").await;
    let has_warning =
        async |server| get_report(server).await.to_string().contains("room number 1 was given to each of");
    wait_until("the warnings", async || has_warning(&hq).await && has_warning(&field).await).await;
    assert!(field.get_context().node.get_roster().rooms[1].servers.is_empty());

    assert_eq!(post_updates(&hq, &rebuild_with_mesa(&deployment, "rooms")).await.0, 200);
    wait_until("the new room", async || field.get_context().node.get_roster().find_room("mesa").is_some()).await;
    assert_eq!(field.get_context().node.get_roster().rooms[2].name, "mesa");
    assert!(!has_warning(&field).await);
}

#[tokio::test]
async fn servers_refuse_each_other_if_founding_files_swap_two_servers_or_rooms() {
    let swaps: [fn(&mut Roster); 2] = [|roster| roster.servers.swap(2, 3), |roster| roster.rooms.swap(0, 1)];
    for swap_entries in swaps {
        let chain = build_chain("").replace("rooms = [", "rooms = [{ name = 'medical' }, ");
        let deployment = Deployment::new(&chain.replace("{ name = 'field',", "{ name = 'mesa' }, { name = 'field',"));
        let path = deployment.load_config("hq").roster_file;
        let mut roster = Roster::load(&path).unwrap();
        swap_entries(&mut roster);
        roster.save(&path).unwrap();
        let (hq, _relay) = (deployment.start_server("hq").await, deployment.start_server("relay").await);
        wait_until("the refusal", async || match &get_report(&hq).await.node.links[0].state {
            LinkState::Incompatible(cause) => cause.contains("numbers the founding servers or rooms differently"),
            _ => false,
        })
        .await;
    }
}

#[tokio::test]
async fn outdated_directory_is_refused_after_any_number_of_edits() {
    let edit_room = |deployment: &Deployment, user: &str| {
        deployment
            .provision_text(&SINGLE_CAMP.replacen(" }", &format!(", administrators = ['{user}@hq'] }}"), 1))
            .unwrap();
        deployment.read_file("roster-updates.txt")
    };
    let (deployment, outdated) = (Deployment::new(SINGLE_CAMP), Deployment::new_empty());
    for name in ["roster.toml", "coalition.key"] {
        std::fs::copy(deployment.get_path(name), outdated.get_path(name)).unwrap();
    }
    let hq = deployment.start_server("hq").await;
    assert_eq!(post_updates(&hq, &edit_room(&deployment, "amina")).await.0, 200);
    wait_until("the update", async || hq.get_context().node.get_roster().rooms[0].version == 1).await;
    for user in ["jean", "omar", "fatou"] {
        let (status, reply) = post_updates(&hq, &edit_room(&outdated, user)).await;
        assert_eq!(status, 409, "{reply}");
        assert_contains(reply, &["outdated directory"]);
    }
    edit_room(&deployment, "never.applied");
    assert_eq!(post_updates(&hq, &edit_room(&deployment, "rita")).await.1, "room operations version 3: sent\n");
}

#[tokio::test]
async fn server_refuses_the_file_that_retires_it() {
    let chain = build_chain("");
    let deployment = Deployment::new(&chain);
    let hq = deployment.start_server("hq").await;
    let text = chain.replace("name = 'hq'", "name = 'hq', retired = true");
    deployment.provision_text(&text.replace("name = 'field'", "name = 'field', retired = true")).unwrap();
    let (status, reply) = post_updates(&hq, &deployment.read_file("roster-updates.txt")).await;
    assert_eq!(status, 409);
    assert_contains(reply, &["apply the file at a server that stays"]);
    assert!(get_report(&hq).await.retired_servers.is_empty());
}
