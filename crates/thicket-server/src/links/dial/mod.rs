//! Links through a connected modem. The node's thread has the [`Dialer`](thicket_core::dialing::Dialer), and the drivers here
//! translate its commands and events.

mod at;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod settings;
#[cfg(test)]
mod tests;
mod vara;

use std::convert::Infallible;
use std::sync::Arc;
use std::{fmt, io};

pub(crate) use settings::Settings;
use thicket_core::dialing::{CallEvent, encode_stream_frame};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};

use super::device::{Device, DeviceTask, FrameQueue, FrameSink, Protocol};
use super::{AdapterStatus, Modem, ReceivedFrame};
use crate::config::DialDriver;

/// A [`CallCommand`](thicket_core::dialing::CallCommand) with the address of the peer.
#[derive(Debug)]
pub(crate) enum DeviceCommand {
    Listen(bool),
    Dial(String),
    /// Encoded frames.
    Send(Vec<u8>),
    HangUp,
    Abort,
}

/// All links of the device share it.
pub(crate) struct DialModem {
    device: Device,
    /// The dialer limits what waits here.
    commands: mpsc::UnboundedSender<DeviceCommand>,
}

impl DialModem {
    pub(super) fn open(runtime: &Handle, settings: Settings, sink: mpsc::Sender<ReceivedFrame>) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let name = format!("{} {}", if settings.driver == DialDriver::Vara { "vara" } else { "at" }, settings.endpoint);
        let protocol = DialProtocol { settings, commands: Mutex::new(receiver) };
        Self { device: DeviceTask::spawn(runtime, name, protocol, sink), commands }
    }

    pub fn send_command(&self, command: DeviceCommand) {
        // Sending fails only while the server stops.
        drop(self.commands.send(command));
    }

    pub fn send_frame(&self, frame: &[u8]) {
        self.send_command(DeviceCommand::Send(encode_stream_frame(frame)));
    }

    pub fn has_received(&self, frame: &ReceivedFrame) -> bool {
        self.device.has_received(frame)
    }
}

impl Modem for DialModem {
    fn offer_datagram(&self, _: thicket_core::Instant, datagram: &[u8]) {
        self.send_frame(datagram);
    }

    fn get_status(&self) -> AdapterStatus {
        self.device.get_status()
    }

    fn get_dial_modem(self: Arc<Self>) -> Option<Arc<DialModem>> {
        Some(self)
    }
}

struct DialProtocol {
    settings: Settings,
    commands: Mutex<mpsc::UnboundedReceiver<DeviceCommand>>,
}

impl fmt::Debug for DialProtocol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.settings.fmt(formatter)
    }
}

impl Protocol for DialProtocol {
    async fn run_connection(&self, queue: &mut FrameQueue, sink: &FrameSink) -> io::Result<Infallible> {
        let mut host = Host { commands: &mut *self.commands.lock().await, queue, sink };
        let result = match self.settings.driver {
            DialDriver::Vara => vara::run_connection(&self.settings, &mut host).await,
            DialDriver::At => at::run_connection(&self.settings, &mut host).await,
        };
        sink.deliver_call_event(CallEvent::Failed).await;
        result
    }
}

/// A driver's side of the channels to the node's thread.
struct Host<'a> {
    commands: &'a mut mpsc::UnboundedReceiver<DeviceCommand>,
    queue: &'a mut FrameQueue,
    sink: &'a FrameSink,
}

impl Host<'_> {
    /// Discards the commands for the previous connection.
    async fn report_ready(&mut self) {
        while self.commands.try_recv().is_ok() {}
        self.queue.resume_sending();
        self.sink.deliver_call_event(CallEvent::Ready).await;
    }

    /// Safe to cancel.
    async fn wait_for_command(&mut self) -> DeviceCommand {
        match self.commands.recv().await {
            Some(command) => command,
            None => std::future::pending().await,
        }
    }
}
