//! Parses the results of `+SBDIX` and `+SBDRB`, as the ISU AT Command Reference defines them.

use std::io;

use tokio::io::{AsyncRead, AsyncWrite};

use crate::links::at::AtPort;

/// The longest message that any model receives.
const MAX_MESSAGE_BYTES: usize = 1890;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct TransferResult {
    pub status: u32,
    pub has_message: bool,
    /// The messages that still wait at the gateway.
    pub queued_count: u32,
}

impl TransferResult {
    pub fn parse(lines: &[String]) -> io::Result<Self> {
        let parse_line = |line: &String| {
            let fields = line.strip_prefix("+SBDIX:").or(line.strip_prefix("+SBDIXA:"))?.split(',');
            match fields.map(|field| field.trim().parse().ok()).collect::<Option<Vec<u32>>>()?[..] {
                [status, _, message_status, _, _, queued_count] => {
                    Some(Self { status, has_message: message_status == 1, queued_count })
                }
                _ => None,
            }
        };
        let result = lines.iter().find_map(parse_line);
        result.ok_or_else(|| io::Error::other(format!("the result of +SBDIX is {lines:?}, expected six numbers")))
    }

    /// Returns `None` after a success.
    pub fn describe_failure(&self) -> Option<String> {
        let cause = match self.status {
            0..=4 => return None,
            11 => "the gateway's queue for the hub is full",
            15 => "the gateway denies access, so check the subscription",
            16 => "the modem is locked",
            10 | 13 | 17..=19 | 32 => "no satellite is in view for long enough, so check the antenna",
            33 => "the antenna has a fault",
            34 => "the modem's radio is disabled",
            35 | 36 => "the modem is busy or has to wait",
            _ => "see +SBDIX in the modem's manual",
        };
        Some(format!("{cause} (status {})", self.status))
    }
}

pub(super) fn compute_checksum(message: &[u8]) -> [u8; 2] {
    message.iter().fold(0u16, |sum, &byte| sum.wrapping_add(byte.into())).to_be_bytes()
}

/// Reads the binary output of `+SBDRB`.
pub(super) async fn read_message(port: &mut AtPort<impl AsyncRead + AsyncWrite + Unpin>) -> io::Result<Vec<u8>> {
    let mut field = [0; 2];
    fill_buffer(port, &mut field).await?;
    let byte_count = usize::from(u16::from_be_bytes(field));
    if byte_count > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!(
            "+SBDRB announces {byte_count} bytes, expected at most {MAX_MESSAGE_BYTES}"
        )));
    }
    let mut message = vec![0; byte_count];
    fill_buffer(port, &mut message).await?;
    fill_buffer(port, &mut field).await?;
    match field == compute_checksum(&message) {
        true => Ok(message),
        false => Err(io::Error::other("the checksum of +SBDRB is wrong, so the serial line corrupts bytes")),
    }
}

async fn fill_buffer(port: &mut AtPort<impl AsyncRead + AsyncWrite + Unpin>, buffer: &mut [u8]) -> io::Result<()> {
    let mut filled_count = 0;
    while filled_count < buffer.len() {
        filled_count += port.read_data(&mut buffer[filled_count..]).await?;
    }
    Ok(())
}
