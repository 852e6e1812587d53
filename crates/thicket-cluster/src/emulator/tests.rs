use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::SystemTime;

use super::control::LinkCommand;
use super::*;
use thicket_sim::scenario::{Link, Node};

const RECEIVE_TIMEOUT: Duration = Duration::from_secs(60);

/// Nodes `a` and `b`, joined by two parallel links of 800 bps and 1 s.
struct Fixture {
    scenario: Scenario,
    emulator: Emulator,
    clock: ScenarioClock,
    sockets: [UdpSocket; 2],
    /// By link and node.
    peer_addresses: [[SocketAddr; 2]; 2],
}

impl Fixture {
    fn start() -> Self {
        let links = ["first", "second"].map(|name| Link::new(name, 0, 1, 800, 1000)).into();
        let scenario = Scenario { nodes: vec![Node::new("a"), Node::new("b")], links, ..Scenario::default() };
        let sockets = [bind_socket(), bind_socket()];
        let endpoints = sockets.iter().map(|socket| Endpoint::Fixed(socket.local_addr().unwrap())).collect();
        let proxies = Proxies::bind(&scenario, endpoints, (Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let peer_addresses = [0, 1].map(|link| [0, 1].map(|node| proxies.get_peer_address(link, node)));
        let clock = ScenarioClock::new(SystemTime::now(), 100.0).unwrap();
        let options = EmulatorOptions { seed: 1, clock, proxies, tunnel: None, is_recording: true };
        Self { emulator: Emulator::start(&scenario, options).unwrap(), scenario, clock, sockets, peer_addresses }
    }

    fn send_datagram(&self, link: usize, from: usize, payload: &[u8]) {
        self.sockets[from].send_to(payload, self.peer_addresses[link][from]).unwrap();
    }

    fn receive_datagram(&self, node: usize) -> (Vec<u8>, SocketAddr) {
        let mut buffer = [0; 512];
        let (length, source) = self.sockets[node].recv_from(&mut buffer).unwrap();
        (buffer[..length].to_vec(), source)
    }

    fn apply_command(&self, command: LinkCommand) -> Result<String> {
        self.emulator.access_links(|links, now_us| command.apply_to_links(&self.scenario, links, now_us))
    }
}

fn bind_socket() -> UdpSocket {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT)).unwrap();
    socket
}

#[test]
fn net_delivers_one_datagram_to_every_station_that_hears_the_sender() {
    let build_link = |(a, b)| Link { net: Some("hf".to_owned()), ..Link::new(format!("{a}-{b}"), a, b, 800, 1000) };
    let (nodes, links) = (["a", "b", "c"].map(Node::new).into(), [(0, 1), (1, 2)].map(build_link).into());
    let scenario = Scenario { nodes, links, nets: vec![thicket_sim::scenario::Net::new("hf")], ..Scenario::default() };
    let sockets = [(); 3].map(|()| bind_socket());
    let endpoints = sockets.iter().map(|socket| Endpoint::Fixed(socket.local_addr().unwrap())).collect();
    let proxies = Proxies::bind(&scenario, endpoints, (Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let (address, clock) = (proxies.get_peer_address(0, 2), ScenarioClock::new(SystemTime::now(), 100.0).unwrap());
    let options = EmulatorOptions { seed: 1, clock, proxies, tunnel: None, is_recording: true };
    let emulator = Emulator::start(&scenario, options).unwrap();
    let receive_byte = |node: usize| {
        let mut buffer = [0];
        (sockets[node].recv_from(&mut buffer).unwrap().1, buffer[0])
    };

    sockets[0].send_to(&[7], address).unwrap();
    assert_eq!(receive_byte(1), (address, 7));
    sockets[1].send_to(&[8], address).unwrap();
    assert_eq!([0, 2].map(receive_byte), [(address, 8); 2]);
    let observations = emulator.take_observations();
    let offers = Vec::from_iter(observations.offers.iter().map(|offer| (offer.from, offer.time_us)));
    assert_eq!(offers, Vec::from_iter(observations.transmissions.iter().map(|frame| (frame.from, frame.offered_us))));
}

#[test]
fn delays_frames_by_serialization_and_latency() {
    let fixture = Fixture::start();
    let start_us = fixture.clock.get_now_us();
    // Each frame has 100 wire bytes, which take 1 s.
    (0..3).for_each(|index| fixture.send_datagram(0, 0, &[index; 72]));
    for index in 0..3 {
        assert_eq!(fixture.receive_datagram(1).0, [index; 72]);
        assert!(fixture.clock.get_now_us() - start_us >= (u64::from(index) + 2) * 1_000_000 - 1000);
    }
    assert_eq!(fixture.emulator.take_observations().offers.len(), 3);
    assert_eq!(fixture.emulator.compute_figures().lag.count, 3);
}

#[test]
fn parallel_links_have_distinct_source_addresses() {
    let fixture = Fixture::start();
    assert_ne!(fixture.peer_addresses[0][1], fixture.peer_addresses[1][1]);
    for link in [0, 1] {
        fixture.send_datagram(link, 0, b"frame");
        assert_eq!(fixture.receive_datagram(1).1, fixture.peer_addresses[link][1]);
    }
}

#[test]
fn stall_is_reported_as_lag_and_does_not_change_offer_times() {
    let fixture = Fixture::start();
    // The kernel enables timestamps asynchronously, so one exchange precedes the measurement.
    fixture.send_datagram(0, 0, b"frame");
    fixture.receive_datagram(1);
    let sent_us = fixture.emulator.access_links(|_, _| {
        fixture.send_datagram(0, 0, b"frame");
        let sent_us = fixture.clock.get_now_us();
        thread::sleep(Duration::from_secs(1));
        sent_us
    });
    fixture.receive_datagram(1);
    assert!(fixture.emulator.take_observations().offers[1].time_us < sent_us + 90_000_000);
    assert!(fixture.emulator.compute_figures().lag.max_ms > 10_000.0);
}

#[test]
fn drops_and_counts_datagram_from_unknown_address() {
    let fixture = Fixture::start();
    bind_socket().send_to(b"unknown", fixture.peer_addresses[0][0]).unwrap();
    fixture.send_datagram(0, 0, b"known");
    assert_eq!(fixture.receive_datagram(1).0, b"known");
    assert_eq!(fixture.emulator.compute_figures().unroutable_datagrams, 1);
}

#[test]
fn repeated_one_way_cut_loses_one_direction_until_one_heal() {
    let fixture = Fixture::start();
    for _ in 0..2 {
        let table = fixture.apply_command(LinkCommand::Cut { target: "first".into(), from: Some("a".into()) });
        assert!(table.unwrap().contains("cut from a"));
    }
    fixture.send_datagram(0, 0, b"lost");
    fixture.send_datagram(0, 1, b"reverse");
    assert_eq!(fixture.receive_datagram(0).0, b"reverse");
    fixture.apply_command(LinkCommand::Heal { target: Some("b".into()) }).unwrap();
    fixture.send_datagram(0, 0, b"healed");
    assert_eq!(fixture.receive_datagram(1).0, b"healed");
}

#[test]
fn invalid_setting_is_named_and_changes_nothing() {
    let fixture = Fixture::start();
    for (setting, expected) in [("loss=2", "loss is 2"), ("speed=1", "speed"), ("bps", "FIELD=VALUE"), ("a=1", "\"a\"")]
    {
        let settings = vec!["latency_ms=5".to_owned(), setting.to_owned()];
        let error = fixture.apply_command(LinkCommand::Set { target: "a".into(), settings }).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    fixture.emulator.access_links(|links, _| assert_eq!(links.get_links(), fixture.scenario.links));
}

#[test]
fn full_mesh_uses_one_socket_for_each_node() {
    let nodes = (0..300).map(|index| Node::new(format!("camp-{index}"))).collect();
    let links = (0..300).flat_map(|a| (0..a).map(move |b| Link::new(format!("{a}-{b}"), a, b, 100, 0))).collect();
    let scenario = Scenario { nodes, links, ..Scenario::default() };
    let endpoints = (1..=300).map(|port| Endpoint::Fixed((Ipv4Addr::LOCALHOST, port).into())).collect();
    let proxies = Proxies::bind(&scenario, endpoints, (Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let links = scenario.links.iter().enumerate();
    let addresses: HashSet<_> =
        links.flat_map(|(index, link)| link.get_ends().map(|node| proxies.get_peer_address(index, node))).collect();
    assert_eq!((scenario.links.len(), addresses.len()), (44_850, 300));
}
