//! Asks the kernel what a TNC has not read, which KISS itself does not report.

use std::io;

use tokio::net::TcpStream;
use tokio_serial::SerialPort;
use tokio_util::either::Either;

use crate::links::stream::Stream;

/// Returns 0 for a pseudo-terminal and for a TNC on another machine, whose queues this kernel does not show.
pub(super) async fn count_unread_bytes(stream: &mut Stream) -> io::Result<u32> {
    match stream {
        Either::Left(stream) => count_socket_bytes(stream).await,
        Either::Right(port) => Ok(port.bytes_to_write()?),
    }
}

/// The format is that of proc_net(5). A TNC that listens on IPv6 also takes IPv4 connections there.
async fn count_socket_bytes(stream: &TcpStream) -> io::Result<u32> {
    let addresses = [stream.peer_addr()?, stream.local_addr()?];
    if !addresses[0].ip().is_loopback() && addresses[0].ip() != addresses[1].ip() {
        return Ok(0);
    }
    let port_suffixes = addresses.map(|address| format!(":{:04X}", address.port()));
    for path in ["/proc/self/net/tcp", "/proc/self/net/tcp6"] {
        for line in tokio::fs::read_to_string(path).await.unwrap_or_default().lines() {
            if let [_, local, remote, "01", queues, ..] = Vec::from_iter(line.split_whitespace())[..]
                && local.ends_with(&port_suffixes[0])
                && remote.ends_with(&port_suffixes[1])
            {
                return Ok(queues
                    .split_once(':')
                    .and_then(|(_, count)| u32::from_str_radix(count, 16).ok())
                    .unwrap_or(0));
            }
        }
    }
    Ok(0)
}
