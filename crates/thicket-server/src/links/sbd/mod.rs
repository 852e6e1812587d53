//! A link through an Iridium Short Burst Data modem with an AT interface.
//!
//! The modem has one buffer for each direction, and exchanges both with the gateway in a *transfer* (`+SBDIX`). A successful one is
//! billed, so the adapter starts one only for a datagram of the node or after a ring alert.

#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod replies;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use replies::{TransferResult, compute_checksum, read_message};
use thicket_core::MailboxReport;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::Adapters;
use super::at::AtPort;
use super::device::{Device, DeviceModem, FrameQueue, FrameSink, IO_TIMEOUT, Protocol};
use super::stream::{Endpoint, Stream};
use crate::clock::Clock;
use crate::config::{Imei, SbdConfig, get_sbd_retry_delay};

const DEFAULT_BAUD: u32 = 19_200;
const RING_ALERT: &str = "SBDRING";
/// The other two report the signal and registrations, if another program has enabled them.
const UNSOLICITED_PREFIXES: [&str; 3] = [RING_ALERT, "+CIEV", "+AREG"];
/// A transfer takes up to about a minute without a satellite in view.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
/// An idle modem is asked this often whether it still has its settings. That involves no satellite.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Fewer failed transfers in a row are normal.
const MIN_REPORTED_FAILURE_COUNT: u32 = 5;

pub(crate) fn build_endpoint(config: &SbdConfig) -> Result<Endpoint> {
    Endpoint::new(config.tcp, config.serial.as_deref(), config.baud, DEFAULT_BAUD)
}

pub(super) fn open_modem(adapters: &mut Adapters, config: &SbdConfig) -> Result<DeviceModem> {
    let (endpoint, clock) = (build_endpoint(config)?, adapters.clock.clone());
    let device: Arc<Device> = adapters.open_device(
        format!("sbd {endpoint}"),
        Transceiver { endpoint, imei: config.imei, clock, progress: Mutex::default() },
    );
    Ok(DeviceModem(device))
}

struct Transceiver {
    endpoint: Endpoint,
    imei: Option<Imei>,
    clock: Arc<Clock>,
    progress: Mutex<Progress>,
}

impl std::fmt::Debug for Transceiver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "sbd {:?} {:?}", self.endpoint, self.imei)
    }
}

/// Outlasts a connection.
#[derive(Default)]
struct Progress {
    datagrams: VecDeque<Vec<u8>>,
    /// The gateway has a message for the modem.
    has_mail: bool,
    /// Set from the start of a transfer until its message is read.
    is_transfer_open: bool,
    failure_count: u32,
    retry_at: Option<Instant>,
}

impl Protocol for Transceiver {
    async fn run_connection(&self, outgoing: &mut FrameQueue, incoming: &FrameSink) -> io::Result<Infallible> {
        let progress = &mut *self.progress.lock().await;
        let run_transfers = |stream| async move {
            let port = AtPort::new(stream, &UNSOLICITED_PREFIXES);
            Connection { port, progress, outgoing, incoming, clock: &self.clock }.run_transfers(self.imei).await
        };
        self.endpoint.run_with_stream(run_transfers).await
    }
}

struct Connection<'a> {
    port: AtPort<Stream>,
    progress: &'a mut Progress,
    outgoing: &'a mut FrameQueue,
    incoming: &'a FrameSink,
    clock: &'a Clock,
}

impl Connection<'_> {
    async fn run_transfers(mut self, imei: Option<Imei>) -> io::Result<Infallible> {
        self.configure_modem(imei).await?;
        if std::mem::take(&mut self.progress.is_transfer_open) {
            self.incoming.deliver_report(MailboxReport::Interrupted).await;
        }
        loop {
            let has_work = self.progress.has_mail || !self.progress.datagrams.is_empty();
            let transfer_at = self.progress.retry_at.unwrap_or_else(Instant::now);
            tokio::select! {
                biased;
                // Either may mean that the antenna has a view again.
                frame = self.outgoing.wait_for_frame() => {
                    self.progress.datagrams.push_back(frame.data);
                    self.progress.retry_at = None;
                }
                line = self.port.read_unsolicited_line() => if line? == RING_ALERT {
                    (self.progress.has_mail, self.progress.retry_at) = (true, None);
                },
                () = sleep_until(transfer_at), if has_work => self.run_transfer().await?,
                () = tokio::time::sleep(self.clock.convert_to_real(CHECK_INTERVAL)) => self.check_settings().await?,
            }
        }
    }

    async fn configure_modem(&mut self, imei: Option<Imei>) -> io::Result<()> {
        // With its default flow control, a modem on three wires would never answer.
        self.port.send_command("AT&K0").await?;
        self.port.initialize().await?;
        for command in ["AT&K0", "AT&D0", "AT+SBDMTA=1"] {
            self.port.run_command(command, IO_TIMEOUT).await?;
        }
        let actual = self.port.run_command("AT+CGSN", IO_TIMEOUT).await?.concat();
        if let Some(expected) = imei.filter(|imei| imei.0 != actual.as_bytes()) {
            return Err(io::Error::other(format!("the modem has the IMEI {actual:?}, but sbd.imei is {expected}")));
        }
        let state = &self.outgoing.state;
        state.lock_status().transmitted_datagrams.get_or_insert(0);
        state.set_error(None);
        Ok(())
    }

    /// A power cut that the host does not notice also restores the stored settings.
    async fn check_settings(&mut self) -> io::Result<()> {
        self.port.send_command("AT+SBDMTA?").await?;
        let lines = self.port.read_response("AT+SBDMTA?", IO_TIMEOUT).await?.lines;
        match lines.iter().any(|line| line.strip_prefix("+SBDMTA:").is_some_and(|mode| mode.trim() == "0")) {
            true => Err(io::Error::other("a power cut or another program has disabled the modem's ring alerts")),
            false => Ok(()),
        }
    }

    async fn run_transfer(&mut self) -> io::Result<()> {
        // An echo could not be told from the start of a message.
        self.port.run_command("ATE0", IO_TIMEOUT).await?;
        self.load_buffer().await?;
        self.progress.is_transfer_open = true;
        let command = if self.progress.has_mail { "AT+SBDIXA" } else { "AT+SBDIX" };
        let result = TransferResult::parse(&self.port.run_command(command, TRANSFER_TIMEOUT).await?)?;
        if let Some(cause) = result.describe_failure() {
            let progress = &mut *self.progress;
            (progress.is_transfer_open, progress.failure_count) = (false, progress.failure_count.saturating_add(1));
            progress.retry_at =
                Some(Instant::now() + self.clock.convert_to_real(get_sbd_retry_delay(progress.failure_count)));
            if progress.failure_count >= MIN_REPORTED_FAILURE_COUNT {
                let message = format!("{} transfers in a row have failed: {cause}", progress.failure_count);
                self.outgoing.state.set_error(Some(io::Error::other(message)));
            }
            return Ok(());
        }
        // The gateway can complete a transfer that the modem reports as failed, and then no longer has its message.
        let is_message_lost = self.progress.has_mail && self.progress.failure_count > 0 && !result.has_message;
        (self.progress.failure_count, self.progress.retry_at) = (0, None);
        self.outgoing.state.set_error(None);
        // A message that the modem cannot take would otherwise cause mailbox checks without end.
        self.progress.has_mail = result.has_message && result.queued_count > 0;
        // Such a ring alert was for what the transfer has fetched or announced. If not, the hub rings again.
        while self.port.take_unsolicited_line().is_some() {}
        let was_sent = self.progress.datagrams.pop_front().is_some();
        if was_sent {
            self.outgoing.record_transmission();
        } else {
            self.incoming.deliver_report(MailboxReport::Checked).await;
        }
        if result.has_message {
            self.port.send_command("AT+SBDRB").await?;
            let message = timeout(IO_TIMEOUT, read_message(&mut self.port)).await??;
            self.incoming.deliver_mailbox_message(message).await;
            self.port.read_response("AT+SBDRB", IO_TIMEOUT).await?.into_lines("AT+SBDRB")?;
        }
        self.progress.is_transfer_open = false;
        if is_message_lost {
            self.incoming.deliver_report(MailboxReport::Interrupted).await;
        }
        if was_sent && self.progress.datagrams.is_empty() {
            self.incoming.deliver_report(MailboxReport::Emptied).await;
        }
        Ok(())
    }

    /// Writes the oldest datagram to the modem, or else clears its buffer, which a transfer leaves filled.
    async fn load_buffer(&mut self) -> io::Result<()> {
        let datagram = self.progress.datagrams.front();
        let command = datagram.map_or("AT+SBDD0".to_owned(), |datagram| format!("AT+SBDWB={}", datagram.len()));
        self.port.send_command(&command).await?;
        let mut response = self.port.read_response_until(&command, IO_TIMEOUT, Some("READY")).await?;
        if let Some(datagram) = datagram.filter(|_| response.result == "READY") {
            self.port.write_data(&[datagram, &compute_checksum(datagram)[..]].concat()).await?;
            response = self.port.read_response(&command, IO_TIMEOUT).await?;
        }
        let cause = match response.into_lines(&command)?.concat().as_str() {
            "0" => return Ok(()),
            "1" => "it has not got all bytes, or cannot clear its buffer",
            "2" => "the checksum is wrong, so the serial line corrupts bytes",
            "3" => "it takes no message of that size, so set a lower mtu_bytes",
            _ => "its answer is none of the documented ones",
        };
        Err(io::Error::other(format!("the modem has refused {command}: {cause}")))
    }
}
