//! Reserves loopback ports for node processes, which bind them later and again after each restart.
//!
//! The ports are below the ephemeral range, so the kernel never assigns them to another socket. Each has an even
//! number, and its owner keeps the following UDP port bound as a lock, so concurrent clusters never select the same.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

use crate::emulator::raise_open_file_limit;

const PORT_RANGE: Range<u16> = 20_000..32_768;

/// An address for both a node's HTTP listener and its UDP socket. Dropping the reservation releases it.
pub struct PortReservation {
    pub address: SocketAddr,
    _lock: UdpSocket,
}

pub fn reserve_ports(count: usize) -> Result<Vec<PortReservation>> {
    raise_open_file_limit();
    let attempts = PORT_RANGE.step_by(2).map(reserve_port);
    let results = attempts.filter(|result| !matches!(result, Err(error) if error.kind() == ErrorKind::AddrInUse));
    let reservations: Vec<_> =
        results.take(count).collect::<Result<_, _>>().context("cannot reserve a loopback port")?;
    ensure!(reservations.len() == count, "{count} ports are required, but {PORT_RANGE:?} has {}", reservations.len());
    Ok(reservations)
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
