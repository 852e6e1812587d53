//! The hub's end of a link to an Iridium SBD modem, through the gateway's DirectIP service.
//!
//! The gateway queues the hub's messages until the modem fetches them, and reports each of the modem's transfers. It rings the modem
//! only twice for a message, so the adapter has it ring again until that message is fetched.

mod listener;
mod messages;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::{fmt, io};

pub(super) use listener::Listener;
#[cfg(any(test, fuzzing))]
pub(super) use messages::check_direct_ip_message;
use messages::{Message, Transfer};
use thicket_core::MailboxReport;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until, timeout};

use super::device::{DeviceModem, FrameQueue, FrameSink, IO_TIMEOUT, Protocol};
use super::{AdapterStatus, Adapters, Modem, ReceivedFrame};
use crate::clock::Clock;
use crate::config::{DirectIpConfig, get_sbd_retry_delay, get_sbd_ring_delay};

pub(super) struct DirectIpModem {
    device: DeviceModem,
    listener: Arc<Listener>,
}

impl DirectIpModem {
    pub fn open(adapters: &mut Adapters, config: &DirectIpConfig) -> Self {
        let spawn_listener = || Listener::spawn(&adapters.runtime, config.listen);
        let listener = adapters.direct_ip_listeners.get_or_open(config.listen.to_string(), spawn_listener);
        let gateway = Gateway { config: config.clone(), listener: listener.clone(), clock: adapters.clock.clone() };
        Self { device: DeviceModem(adapters.open_device(format!("direct_ip {}", config.imei), gateway)), listener }
    }
}

impl Modem for DirectIpModem {
    fn offer_datagram(&self, now: thicket_core::Instant, datagram: &[u8]) {
        self.device.offer_datagram(now, datagram);
    }

    fn get_status(&self) -> AdapterStatus {
        let (status, listener) = (self.device.get_status(), self.listener.get_status());
        AdapterStatus {
            error: listener.error.or(status.error),
            unmatched_datagrams: listener.unmatched_datagrams,
            ..status
        }
    }

    fn extract_datagram<'a>(&self, frame: &'a ReceivedFrame) -> Option<&'a [u8]> {
        self.device.extract_datagram(frame)
    }
}

struct Gateway {
    config: DirectIpConfig,
    listener: Arc<Listener>,
    clock: Arc<Clock>,
}

impl fmt::Debug for Gateway {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.config.fmt(formatter)
    }
}

/// The datagrams for the modem.
#[derive(Default)]
struct Downlink {
    /// Those that the gateway has not taken yet.
    datagrams: VecDeque<Vec<u8>>,
    /// The number that wait at the gateway.
    queued_count: u32,
    /// The ring alerts since the last message or transfer, and the requests in a row that have failed.
    ring_count: u32,
    failure_count: u32,
    message_id: u32,
}

impl Protocol for Gateway {
    async fn run_connection(&self, outgoing: &mut FrameQueue, incoming: &FrameSink) -> io::Result<Infallible> {
        let mut transfers = self.listener.add_route(self.config.imei, self.config.sources.clone());
        outgoing.state.lock_status().transmitted_datagrams.get_or_insert(0);
        outgoing.state.set_error(None);
        let (mut downlink, mut request_at) = (Downlink::default(), Instant::now());
        loop {
            let has_request = downlink.queued_count > 0 || !downlink.datagrams.is_empty();
            tokio::select! {
                biased;
                Some(transfer) = transfers.recv() => if transfer.has_succeeded {
                    downlink.handle_transfer(transfer, outgoing, incoming).await;
                    if downlink.datagrams.is_empty() {
                        // A refusal concerned a ring alert, which is no longer needed.
                        outgoing.state.set_error(None);
                        request_at = Instant::now() + self.clock.convert_to_real(get_sbd_ring_delay(0));
                    }
                },
                frame = outgoing.wait_for_frame() => {
                    downlink.datagrams.push_back(frame.data);
                    request_at = Instant::now();
                }
                () = sleep_until(request_at), if has_request => {
                    let result = self.send_request(&mut downlink).await;
                    downlink.failure_count = if result.is_ok() { 0 } else { downlink.failure_count.saturating_add(1) };
                    let delay = match (downlink.datagrams.is_empty(), downlink.failure_count) {
                        (true, _) => get_sbd_ring_delay(downlink.ring_count),
                        (false, 0) => std::time::Duration::ZERO,
                        (false, failure_count) => get_sbd_retry_delay(failure_count),
                    };
                    request_at = Instant::now() + self.clock.convert_to_real(delay);
                    outgoing.state.set_error(result.err());
                }
            }
        }
    }
}

impl Gateway {
    /// Submits the oldest datagram, or else requests a ring alert.
    async fn send_request(&self, downlink: &mut Downlink) -> io::Result<()> {
        let payload = downlink.datagrams.front().map(Vec::as_slice);
        downlink.message_id = downlink.message_id.wrapping_add(1);
        downlink.ring_count = if payload.is_some() { 0 } else { downlink.ring_count.saturating_add(1) };
        let request = Message::build_downlink(downlink.message_id, self.config.imei, payload).encode();
        let address = self.config.gateway.to_string();
        let exchange_messages = async {
            let mut stream = TcpStream::connect(&address).await?;
            stream.write_all(&request).await?;
            Message::read(&mut stream).await
        };
        let reply = timeout(3 * IO_TIMEOUT, exchange_messages).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let reply =
            reply.map_err(|error| io::Error::other(format!("the gateway {address} gives no answer: {error}")))?;
        let position = reply.parse_confirmation()?;
        if downlink.datagrams.pop_front().is_some() {
            // The queue may have messages of an earlier run.
            downlink.queued_count = position.max(downlink.queued_count + 1);
        }
        Ok(())
    }
}

impl Downlink {
    async fn handle_transfer(&mut self, transfer: Transfer, outgoing: &FrameQueue, incoming: &FrameSink) {
        let (is_mailbox_check, previous_count) = (transfer.payload.is_empty(), self.queued_count);
        self.ring_count = 0;
        if is_mailbox_check {
            incoming.deliver_report(MailboxReport::Checked).await;
        } else {
            incoming.deliver_mailbox_message(transfer.payload).await;
        }
        if transfer.has_downlink && previous_count > 0 {
            self.queued_count -= 1;
            outgoing.record_transmission();
        } else if is_mailbox_check && previous_count > 0 {
            // The gateway deletes a queue that is not fetched for days.
            self.queued_count = 0;
            incoming.deliver_report(MailboxReport::Interrupted).await;
        }
        if previous_count > 0 && self.queued_count == 0 && self.datagrams.is_empty() {
            incoming.deliver_report(MailboxReport::Emptied).await;
        }
    }
}
