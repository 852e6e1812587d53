//! Waits for the inputs of the node's thread. That thread reads the UDP sockets itself, so a datagram wakes no other.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use tokio::sync::OwnedSemaphorePermit;

use super::handle::Input;
use crate::links::SharedSocket;

/// The most inputs that one transaction takes from the queue. It bounds the delay of the first.
const MAX_BATCH_INPUTS: usize = 256;
/// The same for each socket, which also stops after these bytes. They may be hundreds of messages, and a client's send waits for all.
const MAX_BATCH_DATAGRAM_BYTES: usize = 12_000;
const MAX_UDP_DATAGRAM_BYTES: usize = 65_536;

type QueuedInput = (Input, Option<OwnedSemaphorePermit>);

pub(super) struct InputSender {
    queue: mpsc::Sender<QueuedInput>,
    wake_socket: UnixStream,
}

impl InputSender {
    /// Drops `input` if the node's thread has exited. `permit` is released when that thread takes `input`.
    pub fn send_input(&self, input: Input, permit: Option<OwnedSemaphorePermit>) {
        drop(self.queue.send((input, permit)));
        // If the socket is full, its earlier bytes wake the thread.
        drop((&self.wake_socket).write_all(&[0]));
    }
}

pub(super) struct InputReceiver {
    queue: mpsc::Receiver<QueuedInput>,
    wake_socket: UnixStream,
    buffer: Vec<u8>,
}

pub(super) fn create_input_channel() -> io::Result<(InputSender, InputReceiver)> {
    let ((sender, receiver), (writer, reader)) = (mpsc::channel(), UnixStream::pair()?);
    [&writer, &reader].iter().try_for_each(|socket| socket.set_nonblocking(true))?;
    let buffer = vec![0; MAX_UDP_DATAGRAM_BYTES];
    Ok((
        InputSender { queue: sender, wake_socket: writer },
        InputReceiver { queue: receiver, wake_socket: reader, buffer },
    ))
}

impl InputReceiver {
    /// Waits for at most `timeout`. The batch may be empty even before that. Returns `None` once the sender is dropped.
    pub fn wait_for_batch<'a>(
        &'a mut self,
        udp_sockets: &[Arc<SharedSocket>],
        timeout: Duration,
    ) -> io::Result<Option<impl Iterator<Item = Input> + use<'a>>> {
        let first_input = match self.queue.try_recv() {
            Err(TryRecvError::Disconnected) => return Ok(None),
            result => result.ok(),
        };
        let sockets: Vec<_> =
            udp_sockets.iter().filter_map(|socket| Some((socket, socket.get_descriptor()?))).collect();
        let descriptors = std::iter::once(self.wake_socket.as_fd()).chain(sockets.iter().map(|socket| socket.1));
        let is_readable = poll_descriptors(descriptors, if first_input.is_some() { Duration::ZERO } else { timeout })?;
        // The queue is read after this, so no input remains in it unnoticed.
        if is_readable[0] {
            drop(self.wake_socket.read(&mut self.buffer));
        }
        let mut datagrams = Vec::new();
        for ((socket, _), _) in sockets.into_iter().zip(&is_readable[1..]).filter(|(_, is_readable)| **is_readable) {
            let mut byte_count = 0;
            for (source, datagram) in socket.receive_datagrams(&mut self.buffer, MAX_BATCH_INPUTS) {
                byte_count += datagram.len();
                datagrams.push(Input::UdpDatagram { socket: socket.clone(), source, datagram });
                if byte_count >= MAX_BATCH_DATAGRAM_BYTES {
                    break;
                }
            }
        }
        let queued = first_input.into_iter().chain(self.queue.try_iter()).take(MAX_BATCH_INPUTS);
        Ok(Some(datagrams.into_iter().chain(queued.map(|(input, _permit)| input))))
    }
}

/// Returns whether each of `descriptors` is readable.
fn poll_descriptors<'a>(descriptors: impl Iterator<Item = BorrowedFd<'a>>, timeout: Duration) -> io::Result<Vec<bool>> {
    let mut requests: Vec<_> =
        descriptors.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN)).collect();
    match poll(&mut requests, Some(&Timespec::try_from(timeout).map_err(io::Error::other)?)) {
        Ok(_) | Err(Errno::INTR) => Ok(requests.iter().map(|request| !request.revents().is_empty()).collect()),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;

    use super::*;

    #[test]
    fn returns_queued_inputs_beyond_one_batch_without_waiting() {
        let (sender, mut receiver) = create_input_channel().unwrap();
        let (permits, timeout) = (Arc::new(Semaphore::new(4 * MAX_BATCH_INPUTS)), Duration::from_secs(60));
        while let Ok(permit) = permits.clone().try_acquire_owned() {
            sender.send_input(Input::Stop, Some(permit));
        }
        let start = std::time::Instant::now();
        for _ in 0..4 {
            assert_eq!(receiver.wait_for_batch(&[], timeout).unwrap().unwrap().count(), MAX_BATCH_INPUTS);
        }
        drop(sender);
        assert!(receiver.wait_for_batch(&[], timeout).unwrap().is_none());
        assert!(start.elapsed() < timeout);
    }
}
