//! Nets through an ARDOP modem in its connectionless FEC mode.
//!
//! The modem has a command port with lines of text, and a data port with length-prefixed blocks. It cuts its buffer into frames
//! without regard to those blocks, so it gets one datagram at a time, and the next when it reports that one as transmitted.

#[cfg(any(test, fuzzing))]
pub mod fuzzing;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::{sleep, timeout};

use super::Adapters;
use super::device::{DeviceModem, FrameQueue, FrameSink, IO_TIMEOUT, Protocol, connect_tcp};
use super::replies::ReplyReader;

/// The modem may not answer while it transmits, which takes up to 6 s for a frame and 3 s for its periodic identification.
const TRANSMISSION_TIMEOUT: Duration = Duration::from_secs(15);
/// A frame that the modem takes only after this time has missed its turn.
const MAX_LOADING_TIME: Duration = Duration::from_secs(3);
/// An idle modem is asked this often whether it still has its settings.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn open_modem(adapters: &mut Adapters, address: SocketAddr, mode: &'static str) -> DeviceModem {
    DeviceModem(adapters.open_device(format!("ardop {address}"), Settings { address, mode }))
}

#[derive(Debug)]
struct Settings {
    address: SocketAddr,
    mode: &'static str,
}

impl Settings {
    /// The net's schedule replaces the detection of a busy channel, and its parity the repetitions.
    fn list_values(&self) -> [(&'static str, &'static str); 6] {
        [
            ("PROTOCOLMODE", "FEC"),
            ("FECMODE", self.mode),
            ("FECREPEATS", "0"),
            ("FECID", "FALSE"),
            ("LISTEN", "FALSE"),
            ("BUSYDET", "0"),
        ]
    }
}

impl Protocol for Settings {
    async fn run_connection(&self, outgoing: &mut FrameQueue, incoming: &FrameSink) -> io::Result<Infallible> {
        let (reader, writer) = connect_tcp(self.address).await?.into_split();
        let data_address = SocketAddr::new(self.address.ip(), self.address.port().wrapping_add(1));
        let (data_reader, data_writer) = connect_tcp(data_address).await?.into_split();
        let mut connection = Connection { replies: ReplyReader::new(reader), commands: writer, data: data_writer };
        tokio::select! {
            result = receive_frames(data_reader, incoming) => result,
            result = connection.send_frames(self, outgoing) => result,
        }
    }
}

async fn receive_frames(reader: impl AsyncRead + Unpin, sink: &FrameSink) -> io::Result<Infallible> {
    let mut reader = BufReader::new(reader);
    loop {
        if let Some(datagram) = read_data_block(&mut reader).await? {
            sink.deliver_frame(0, datagram).await;
        }
    }
}

struct Connection {
    replies: ReplyReader<OwnedReadHalf>,
    commands: OwnedWriteHalf,
    data: OwnedWriteHalf,
}

impl Connection {
    async fn send_frames(&mut self, settings: &Settings, frames: &mut FrameQueue) -> io::Result<Infallible> {
        // This also empties the modem's buffer.
        self.run_command("INITIALIZE", "").await?;
        for (name, value) in settings.list_values() {
            self.run_command(name, value).await?;
        }
        if self.run_command("MYCALL", "").await?.is_empty() {
            return Err(io::Error::other("the modem has no callsign; start it with --hostcommands \"MYCALL ...\""));
        }
        frames.state.lock_status().transmitted_datagrams.get_or_insert(0);
        frames.resume_sending();
        let mut check_timer = Box::pin(sleep(CHECK_INTERVAL));
        loop {
            tokio::select! {
                biased;
                frame = frames.wait_for_frame() => self.transmit_frame(&frame.data, frames).await?,
                () = &mut check_timer => {
                    self.check_settings(settings).await?;
                    frames.discard_frames(1);
                    check_timer = Box::pin(sleep(CHECK_INTERVAL));
                }
                reply = self.replies.read_reply() => drop(reply?),
            }
        }
    }

    async fn check_settings(&mut self, settings: &Settings) -> io::Result<()> {
        for (name, expected) in settings.list_values().into_iter().take(3) {
            let actual = self.run_command(name, "").await?;
            if actual != expected {
                return Err(io::Error::other(format!(
                    "another program has set {name} to {actual:?} instead of {expected}"
                )));
            }
        }
        Ok(())
    }

    async fn transmit_frame(&mut self, datagram: &[u8], frames: &mut FrameQueue) -> io::Result<()> {
        let (start, block) = (tokio::time::Instant::now(), [&(datagram.len() as u16).to_be_bytes(), datagram].concat());
        timeout(IO_TIMEOUT, self.data.write_all(&block)).await??;
        // The command could otherwise overtake the data.
        let expected = datagram.len().to_string();
        self.wait_for_reply("BUFFER", |byte_count| byte_count == expected).await?;
        if start.elapsed() > MAX_LOADING_TIME {
            self.send_command("PURGEBUFFER").await?;
            self.wait_for_reply("BUFFER", |byte_count| byte_count == "0").await?;
            frames.state.lock_status().unsent_datagrams += 1;
            frames.discard_frames(0);
            return Ok(());
        }
        self.send_command("FECSEND TRUE").await?;
        self.wait_for_reply("NEWSTATE", |state| state.eq_ignore_ascii_case("FECSEND")).await?;
        self.wait_for_reply("NEWSTATE", |state| state == "DISC").await?;
        frames.record_transmission();
        // The node offers the next frame shortly before this one ends. More wait only if the modem is late.
        frames.discard_frames(1);
        Ok(())
    }

    /// Sets `name` to `value`, or queries it if that is empty. Returns the rest of the reply.
    async fn run_command(&mut self, name: &str, value: &str) -> io::Result<String> {
        self.send_command(format!("{name} {value}").trim_end()).await?;
        self.wait_for_reply(name, |_| true).await
    }

    async fn send_command(&mut self, command: &str) -> io::Result<()> {
        timeout(IO_TIMEOUT, self.commands.write_all(format!("{command}\r").as_bytes())).await?
    }

    /// Skips the modem's other reports.
    async fn wait_for_reply(&mut self, name: &str, is_expected: impl Fn(&str) -> bool) -> io::Result<String> {
        let read_replies = async {
            loop {
                let (reply_name, value) = self.replies.read_reply().await?;
                if reply_name == name && is_expected(&value) {
                    return Ok(value);
                }
            }
        };
        timeout(TRANSMISSION_TIMEOUT, read_replies).await.unwrap_or_else(|_| {
            Err(io::Error::other(format!(
                "the modem has not reported {name} within {} s",
                TRANSMISSION_TIMEOUT.as_secs()
            )))
        })
    }
}

/// Returns the content of the next block if that is an intact FEC frame. Other tags mark damaged frames and identifications.
async fn read_data_block(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<Vec<u8>>> {
    let mut block = vec![0; reader.read_u16().await?.into()];
    reader.read_exact(&mut block).await?;
    Ok(block.strip_prefix(b"FEC").map(<[u8]>::to_vec))
}
