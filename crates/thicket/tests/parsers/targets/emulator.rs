//! The emulator's inputs: link commands, and the datagrams of its tunnel between hosts.

use std::net::{Ipv4Addr, UdpSocket};
use std::time::SystemTime;

use thicket_cluster::cluster::ports::reserve_ports;
use thicket_cluster::emulator::control::LinkCommand;
use thicket_cluster::emulator::{Emulator, EmulatorOptions, Endpoint, Proxies, ScenarioClock, Tunnel};
use thicket_sim::input::parse_json;
use thicket_sim::link_model::LinkModel;

use super::SCENARIO;

const RUN_ID: u32 = 0;

/// Applies `input` as a request to the control socket, and then uses the link. Returns whether the command is valid.
pub fn apply_link_command(input: &[u8]) -> bool {
    let Ok(command) = parse_json::<LinkCommand>(&String::from_utf8_lossy(input)) else { return false };
    let mut links = LinkModel::new(&SCENARIO, 1);
    let result = command.apply_to_links(&SCENARIO, &mut links, 0);
    for (time_us, from, byte_count) in [(0, 0, 40), (1, 1, 0), (60_000_000, 0, 240)] {
        while links.poll_arrival(time_us).is_some() {}
        links.offer_frame(time_us, thicket_sim::scenario::Medium::Link(0), from, vec![0; byte_count]);
    }
    result.is_ok()
}

/// Sends `input` to the tunnel of a new emulator, from the address of its other host. Returns whether it was routed.
pub fn send_tunnel_datagram(input: &[u8]) -> bool {
    let [node_socket, host_socket] = [(); 2].map(|()| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    let tunnel_port = reserve_ports(1).unwrap().remove(0);
    let tunnel = Tunnel::bind(&[tunnel_port.address, host_socket.local_addr().unwrap()], 0, RUN_ID).unwrap();
    let endpoints = vec![Endpoint::Fixed(node_socket.local_addr().unwrap()), Endpoint::Remote(1)];
    let proxies = Proxies::bind(&SCENARIO, endpoints, (Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let clock = ScenarioClock::new(SystemTime::now(), 1000.0).unwrap();
    let options = EmulatorOptions { seed: 1, clock, proxies, tunnel: Some(tunnel), is_recording: false };
    let emulator = Emulator::start(&SCENARIO, options).unwrap();

    host_socket.send_to(input, tunnel_port.address).unwrap();
    let sent_us = clock.get_now_us();
    while emulator.take_observations().complete_until_us <= sent_us {
        // A heartbeat ends the emulator's poll.
        host_socket.send_to(&[RUN_ID, u32::MAX].map(u32::to_be_bytes).concat(), tunnel_port.address).unwrap();
        emulator.check_running().unwrap();
        std::thread::yield_now();
    }
    emulator.compute_figures().unroutable_datagrams == 0
}
