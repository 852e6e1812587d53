//! UDP links whose addresses are missing, change, or are host names.

use std::net::{SocketAddr, UdpSocket};

use thicket_core::LinkState;
use thicket_server::Server;
use thicket_server::config::UdpConfig;

use crate::federation::{build_chain, start_chain_servers};
use crate::support::*;

const LINK_FIELDS: &str = "bps = 2000, latency_ms = 1000, jitter = 1.0";

/// `field` and `relay` have no address, and reach `hq` at `hq_address`.
fn build_star(hq_address: &str) -> String {
    format!(
        "rooms = [{{ name = 'operations' }}]
         camps = [{{ name = 'hq', address = '{hq_address}' }}, {{ name = 'relay' }}, {{ name = 'field' }}]
         links = [{{ a = 'hq', b = 'relay', {LINK_FIELDS} }}, {{ a = 'hq', b = 'field', {LINK_FIELDS} }}]"
    )
}

async fn count_sessions(server: &Server) -> u64 {
    get_report(server).await.node.links[0].counters.established_sessions
}

#[tokio::test]
async fn link_that_cannot_bind_is_reported_and_retried_while_others_work() {
    let [relay_address, field_address] = [(); 2].map(|()| allocate_udp_address());
    let deployment = Deployment::new(&build_chain(&format!(
        "a_udp = {{ bind = '{relay_address}', remote = '{field_address}' }}, \
         b_udp = {{ bind = '{field_address}', remote = '{relay_address}' }},"
    )));
    let occupant = UdpSocket::bind(relay_address).unwrap();
    let [hq, relay, field] = start_chain_servers(&deployment).await;
    send_text(&relay, "first").await.unwrap();
    wait_for_texts(&hq, &["first"]).await;
    assert_contains(get_report(&relay).await, &[&format!("udp {relay_address}"), "cannot bind, retrying"]);
    drop(occupant);
    wait_for_texts(&field, &["first"]).await;
    assert!(!get_report(&relay).await.to_string().contains("cannot bind"));
}

#[tokio::test]
async fn camps_without_address_reach_host_name_across_restarts() {
    let port = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let deployment = Deployment::new(&build_star(&format!("localhost:{port}")));
    let start_server = async |camp| {
        let mut config = deployment.load_config(camp);
        config.links.iter_mut().flat_map(|link| &mut link.udp).for_each(|udp| udp.bind.set_ip([127, 0, 0, 1].into()));
        Server::start(config).await.unwrap()
    };
    let (hq, relay, field) = (start_server("hq").await, start_server("relay").await, start_server("field").await);
    send_text(&relay, "first").await.unwrap();
    wait_for_texts(&field, &["first"]).await;
    for server in [field, hq] {
        server.stop().await.unwrap();
    }
    let (_hq, field) = (start_server("hq").await, start_server("field").await);
    send_text(&relay, "second").await.unwrap();
    wait_for_texts(&field, &["first", "second"]).await;
}

#[tokio::test]
async fn session_follows_new_port_and_ignores_replay_from_another_one() {
    let hq_address = allocate_udp_address();
    let deployment = Deployment::new(&build_star(&hq_address.to_string()));
    let bind_socket = async || tokio::net::UdpSocket::bind(SocketAddr::new(hq_address.ip(), 0)).await.unwrap();
    let (inner, replayer, field_address) = (bind_socket().await, bind_socket().await, allocate_udp_address());
    let mut config = deployment.load_config("field");
    config.links[0].udp =
        Some(UdpConfig { keep_alive_s: Some(25.0), ..UdpConfig::new(field_address, inner.local_addr().unwrap()) });
    let (hq, field) = (deployment.start_server("hq").await, Server::start(config).await.unwrap());

    let mut texts = Vec::new();
    for text in ["first", "second"] {
        let outer = bind_socket().await;
        let translate_addresses = async {
            let (mut outgoing, mut incoming) = ([0; 2048], [0; 2048]);
            loop {
                tokio::select! {
                    Ok(length) = inner.recv(&mut outgoing) => {
                        for socket in [&outer, &replayer] {
                            socket.send_to(&outgoing[..length], hq_address).await.unwrap();
                        }
                    }
                    Ok(length) = outer.recv(&mut incoming) => drop(inner.send_to(&incoming[..length], field_address).await),
                }
            }
        };
        texts.push(text);
        let deliver_text = async {
            send_text(&hq, text).await.unwrap();
            wait_for_texts(&field, &texts).await;
        };
        tokio::select! {
            () = translate_addresses => {}
            () = deliver_text => {}
        }
    }
    assert_eq!(get_report(&field).await.node.links[0].state, LinkState::Up);
    assert_eq!(count_sessions(&field).await, 1);
    assert!(replayer.try_recv(&mut [0; 2048]).is_err(), "a replay redirected the link");
}

#[tokio::test]
async fn peer_is_followed_to_configured_address_of_another_peer() {
    let [hq_address, pool_address, former_address] = [(); 3].map(|()| allocate_udp_address());
    let deployment = Deployment::new(&build_star(&hq_address.to_string()));
    let (mut hq_config, mut field_config) = (deployment.load_config("hq"), deployment.load_config("field"));
    for link in &mut hq_config.links {
        link.udp = Some(UdpConfig::new(hq_address, if link.peer == "relay" { pool_address } else { former_address }));
    }
    field_config.links[0].udp = Some(UdpConfig::new(pool_address, hq_address));
    let (hq, field) = (Server::start(hq_config).await.unwrap(), Server::start(field_config).await.unwrap());
    send_text(&hq, "first").await.unwrap();
    wait_for_texts(&field, &["first"]).await;
}

/// Two links from `field` end on one port of `hq`, and the second one is metered.
fn build_parallel_links(hq_address: SocketAddr, hq_remotes: [String; 2], field_addresses: [SocketAddr; 2]) -> String {
    let links = [0, 1].map(|index| {
        format!(
            "{{ name = 'link{index}', a = 'hq', b = 'field', {LINK_FIELDS}, {} a_udp = {{ bind = '{hq_address}' {} }}, \
             b_udp = {{ bind = '{}', remote = '{hq_address}' }} }}",
            ["", "budget = { bytes = 30000, window_s = 600 },"][index],
            hq_remotes[index],
            field_addresses[index]
        )
    });
    format!(
        "rooms = [{{ name = 'operations' }}]\ncamps = [{{ name = 'hq' }}, {{ name = 'field' }}]\nlinks = [{}]",
        links.join(", ")
    )
}

#[test]
fn metered_link_that_cannot_be_told_from_parallel_one_is_refused() {
    let text =
        build_parallel_links(allocate_udp_address(), Default::default(), [(); 2].map(|()| allocate_udp_address()));
    let error = Deployment::new_empty().provision_text(&text).err().unwrap();
    assert_contains(format!("{error:#}"), &["udp.bind", "one of them has a budget"]);
}

/// Only Linux has several loopback hosts.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn handshake_from_new_port_goes_to_parallel_link_of_same_host() {
    let [hq_address, other_address, metered_address] = [(); 3].map(|()| allocate_udp_address());
    let former_address = SocketAddr::new(metered_address.ip(), metered_address.port() ^ 1);
    let remotes = [other_address, former_address].map(|address| format!(", remote = '{address}'"));
    let deployment = Deployment::new(&build_parallel_links(hq_address, remotes, [other_address, metered_address]));
    let mut field_config = deployment.load_config("field");
    field_config.links.remove(0);
    let (hq, field) = (deployment.start_server("hq").await, Server::start(field_config).await.unwrap());
    send_text(&hq, "first").await.unwrap();
    wait_for_texts(&field, &["first"]).await;
    let links = get_report(&hq).await.node.links;
    assert_eq!([0, 1].map(|index| links[index].counters.established_sessions > 0), [false, true]);
}

#[tokio::test]
async fn links_whose_paths_are_exchanged_are_suspended_until_that_is_corrected() {
    let [hq_address, free_address, metered_address] = [(); 3].map(|()| allocate_udp_address());
    let remotes = [free_address, metered_address].map(|address| format!(", remote = '{address}'"));
    let deployment = Deployment::new(&build_parallel_links(hq_address, remotes, [free_address, metered_address]));
    let mut field_config = deployment.load_config("field");
    let [free_link, metered_link] = &mut field_config.links[..] else { panic!("field has two links") };
    std::mem::swap(&mut free_link.udp, &mut metered_link.udp);
    let (hq, field) = (deployment.start_server("hq").await, Server::start(field_config).await.unwrap());
    send_text(&hq, "first").await.unwrap();
    for server in [&hq, &field] {
        let names_both = |state: &LinkState| matches!(state, LinkState::Incompatible(cause) if cause.contains("link0") && cause.contains("link1"));
        wait_until("both links are suspended", async || {
            get_report(server).await.node.links.iter().all(|link| names_both(&link.state))
        })
        .await;
    }
    assert!(read_texts(&field).is_empty());
    field.stop().await.unwrap();
    wait_for_texts(&deployment.start_server("field").await, &["first"]).await;
}
