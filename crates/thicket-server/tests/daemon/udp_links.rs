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
