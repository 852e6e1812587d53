//! Reserves loopback ports for node processes, which bind them later and again after each restart.
//!
//! The ports are outside the ephemeral range, so the kernel never assigns them to another socket. Each has an even
//! number, and its owner keeps the following UDP port bound as a lock, so concurrent clusters never select the same.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};

use crate::emulator::raise_open_file_limit;

/// Above 10080, the highest port to which web browsers refuse to connect.
const FIRST_PORT: u16 = 10_100;
const DEFAULT_EPHEMERAL_PORTS: RangeInclusive<u16> = 32_768..=65_535;

/// An address for both a node's HTTP listener and its UDP socket. Dropping the reservation releases it.
pub struct PortReservation {
    pub address: SocketAddr,
    _lock: UdpSocket,
}

pub fn reserve_ports(count: usize) -> Result<Vec<PortReservation>> {
    raise_open_file_limit();
    let ephemeral_ports = read_ephemeral_ports().unwrap_or(DEFAULT_EPHEMERAL_PORTS);
    let attempts = (FIRST_PORT..u16::MAX).step_by(2).filter(|port| !ephemeral_ports.contains(port)).map(reserve_port);
    let results = attempts.filter(|result| !matches!(result, Err(error) if error.kind() == ErrorKind::AddrInUse));
    let reservations: Vec<_> =
        results.take(count).collect::<Result<_, _>>().context("cannot reserve a loopback port")?;
    ensure!(
        reservations.len() == count,
        "{count} ports are required, but only {} are free outside the ephemeral range {ephemeral_ports:?}",
        reservations.len()
    );
    Ok(reservations)
}

fn read_ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = text.trim().split_once('\t')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

fn reserve_port(port: u16) -> std::io::Result<PortReservation> {
    let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + 1))?;
    let address = (Ipv4Addr::LOCALHOST, port).into();
    // These binds detect an unrelated program on the port.
    TcpListener::bind(address)?;
    UdpSocket::bind(address)?;
    Ok(PortReservation { address, _lock: lock })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn concurrent_reservations_are_disjoint() {
        let threads: Vec<_> = (0..4).map(|_| std::thread::spawn(|| reserve_ports(50).unwrap())).collect();
        let reservations: Vec<_> = threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect();
        let addresses: HashSet<_> = reservations.iter().map(|reservation| reservation.address).collect();
        assert_eq!(addresses.len(), 200);
    }
}
