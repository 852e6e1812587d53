//! Dials and answers with the AT commands of ITU-T V.250, which the Codan 3012 and 3212 also have.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use thicket_core::dialing::{CallEvent, StreamDecoder, StreamItem};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_serial::{ClearBuffer, SerialPort};
use tokio_util::either::Either;

use super::{DeviceCommand, Host, Settings};
use crate::links::at::AtPort;
use crate::links::device::IO_TIMEOUT;
use crate::links::stream::Stream;

/// The escape sequence needs a second of silence before and after it.
const GUARD_TIME: Duration = Duration::from_millis(1200);
/// A modem forgets its settings in a power cut that the host does not notice. Repeating them also shows that it works.
const SETTINGS_INTERVAL: Duration = Duration::from_secs(30);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
/// The dialer aborts an attempt sooner.
const DIAL_TIMEOUT: Duration = Duration::from_secs(600);

type Port = AtPort<Stream>;

pub(super) async fn run_connection(settings: &Settings, host: &mut Host<'_>) -> io::Result<Infallible> {
    settings.endpoint.run_with_stream(|stream| serve_calls(AtPort::new(stream, &["RING"]), settings, host)).await
}

async fn serve_calls(mut port: Port, settings: &Settings, host: &mut Host<'_>) -> io::Result<Infallible> {
    // The modem may be in a call of an earlier connection.
    hang_up(&mut port).await?;
    send_settings(&mut port, settings).await?;
    host.report_ready().await;
    let (mut is_listening, mut settings_at) = (false, Instant::now() + SETTINGS_INTERVAL);
    loop {
        let (command, is_outgoing) = tokio::select! {
            biased;
            line = port.read_unsolicited_line() => match line? {
                line if line.starts_with("RING") && is_listening => ("ATA".to_owned(), false),
                line if line.starts_with("CONNECT") => {
                    return Err(io::Error::other("the modem has connected by itself, so another program has changed its settings"));
                }
                _ => continue,
            },
            command = host.wait_for_command() => match command {
                DeviceCommand::Dial(peer_address) => (format!("ATD{peer_address}"), true),
                DeviceCommand::Listen(value) => {
                    is_listening = value;
                    continue;
                }
                DeviceCommand::Abort => {
                    host.sink.deliver_call_event(CallEvent::Disconnected).await;
                    continue;
                }
                DeviceCommand::Send(_) | DeviceCommand::HangUp => continue,
            },
            () = sleep_until(settings_at) => {
                send_settings(&mut port, settings).await?;
                settings_at = Instant::now() + SETTINGS_INTERVAL;
                continue;
            }
        };
        host.sink.deliver_call_event(if is_outgoing { CallEvent::Keyed } else { CallEvent::Answering }).await;
        if connect_call(&mut port, &command, is_outgoing, &mut is_listening, host).await? {
            host.sink.deliver_call_event(CallEvent::Connected { is_outgoing }).await;
            exchange_frames(&mut port, &mut is_listening, host).await?;
        }
        while port.take_unsolicited_line().is_some() {}
        host.sink.deliver_call_event(CallEvent::Disconnected).await;
    }
}

async fn send_settings(port: &mut Port, settings: &Settings) -> io::Result<()> {
    // Automatic answers would ignore a pause of the radio.
    for command in ["ATE0", "ATS0=0"].into_iter().chain(settings.setup.iter().map(String::as_str)) {
        port.run_command(command, IO_TIMEOUT).await?;
    }
    Ok(())
}

/// Ends a call or an attempt, in any state of the modem. The peer's acknowledgements show what that has discarded.
async fn hang_up(port: &mut Port) -> io::Result<()> {
    if let Either::Right(serial) = port.get_stream_mut() {
        serial.clear(ClearBuffer::Output)?;
    }
    // Any character aborts an attempt.
    port.write_data(b"\r").await?;
    discard_input(port).await?;
    port.write_data(b"+++").await?;
    discard_input(port).await?;
    port.initialize().await?;
    // Some modems answer `NO CARRIER` if this ends a call.
    port.send_command("ATH0").await?;
    port.read_response("ATH0", ANSWER_TIMEOUT).await?;
    port.initialize().await
}

/// Waits for [`GUARD_TIME`].
async fn discard_input(port: &mut Port) -> io::Result<()> {
    let read_input = async {
        loop {
            port.read_data(&mut [0; 256]).await?;
        }
    };
    timeout(GUARD_TIME, read_input).await.unwrap_or(Ok(()))
}

/// Returns whether the modem is online after `command`.
async fn connect_call(
    port: &mut Port,
    command: &str,
    is_outgoing: bool,
    is_listening: &mut bool,
    host: &mut Host<'_>,
) -> io::Result<bool> {
    port.send_command(command).await?;
    let wait_for_abort = async {
        loop {
            match host.wait_for_command().await {
                DeviceCommand::Abort => return,
                DeviceCommand::Listen(value) => *is_listening = value,
                _ => {}
            }
        }
    };
    tokio::select! {
        response = port.read_response(command, if is_outgoing { DIAL_TIMEOUT } else { ANSWER_TIMEOUT }) => {
            let result = response?.result;
            // A caller may have given up before `ATA`.
            if is_outgoing && result.contains("ERROR") {
                return Err(io::Error::other(format!("the modem has answered {command} with {result:?}")));
            }
            Ok(result.starts_with("CONNECT"))
        }
        () = wait_for_abort => hang_up(port).await.map(|()| false),
    }
}

/// Returns when the call has ended.
async fn exchange_frames(port: &mut Port, is_listening: &mut bool, host: &mut Host<'_>) -> io::Result<()> {
    // One byte at a time, so that the lines after the call stay in the port.
    let (mut decoder, mut byte) = (StreamDecoder::default(), [0]);
    loop {
        tokio::select! {
            result = port.read_data(&mut byte) => match result.map(|_| decoder.decode_byte(byte[0]))? {
                Some(StreamItem::Frame(frame)) => host.sink.deliver_frame(0, frame).await,
                Some(StreamItem::Line(line)) if line.trim_ascii() == b"NO CARRIER" => return port.initialize().await,
                _ => {}
            },
            command = host.wait_for_command() => match command {
                DeviceCommand::Send(bytes) => port.write_data(&bytes).await?,
                DeviceCommand::Listen(value) => *is_listening = value,
                DeviceCommand::Dial(_) => {}
                DeviceCommand::HangUp | DeviceCommand::Abort => return hang_up(port).await,
            },
        }
    }
}
