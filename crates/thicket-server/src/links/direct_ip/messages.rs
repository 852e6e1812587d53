//! The messages of Iridium's DirectIP protocol. Each is a list of *elements*, and has a TCP connection of its own.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt};

use crate::config::Imei;

const PROTOCOL_REVISION: u8 = 1;
/// The longest payload of any modem, with room for all other elements.
const MAX_MESSAGE_BYTES: u16 = 4096;
pub(super) const UPLINK_HEADER: u8 = 0x01;
pub(super) const UPLINK_PAYLOAD: u8 = 0x02;
const UPLINK_CONFIRMATION: u8 = 0x05;
pub(super) const DOWNLINK_HEADER: u8 = 0x41;
pub(super) const DOWNLINK_PAYLOAD: u8 = 0x42;
pub(super) const DOWNLINK_CONFIRMATION: u8 = 0x44;
const RING_ALERT_FLAG: u16 = 0x0002;

/// The type and the content of each element.
pub(super) struct Message(pub Vec<(u8, Vec<u8>)>);

/// What the gateway says about one transfer of a modem.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Transfer {
    pub imei: Imei,
    pub has_succeeded: bool,
    /// Whether the gateway had a message for the modem.
    pub has_downlink: bool,
    /// Empty for a mailbox check.
    pub payload: Vec<u8>,
}

impl Message {
    /// Without a `payload`, the gateway only sends a ring alert.
    pub fn build_downlink(message_id: u32, imei: Imei, payload: Option<&[u8]>) -> Self {
        let flags = if payload.is_none() { RING_ALERT_FLAG } else { 0 };
        let header = (DOWNLINK_HEADER, [&message_id.to_be_bytes()[..], &imei.0, &flags.to_be_bytes()].concat());
        Self([header].into_iter().chain(payload.map(|payload| (DOWNLINK_PAYLOAD, payload.to_vec()))).collect())
    }

    pub fn build_uplink_confirmation() -> Self {
        Self(vec![(UPLINK_CONFIRMATION, vec![1])])
    }

    pub fn encode(&self) -> Vec<u8> {
        let add_header =
            |first: u8, content: &[u8]| [&[first][..], &(content.len() as u16).to_be_bytes(), content].concat();
        add_header(
            PROTOCOL_REVISION,
            &Vec::from_iter(self.0.iter().flat_map(|(kind, content)| add_header(*kind, content))),
        )
    }

    pub async fn read(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let (revision, byte_count) = (reader.read_u8().await?, reader.read_u16().await?);
        if revision != PROTOCOL_REVISION || byte_count > MAX_MESSAGE_BYTES {
            return Err(io::Error::other(format!(
                "a message has revision {revision} and {byte_count} bytes, expected DirectIP's revision {PROTOCOL_REVISION} and at most {MAX_MESSAGE_BYTES}"
            )));
        }
        let mut body = vec![0; byte_count.into()];
        reader.read_exact(&mut body).await?;
        let (mut remaining, mut elements) = (&body[..], Vec::new());
        while let [kind, high, low, rest @ ..] = remaining
            && let Some((content, rest)) = rest.split_at_checked(u16::from_be_bytes([*high, *low]).into())
        {
            elements.push((*kind, content.to_vec()));
            remaining = rest;
        }
        match remaining {
            [] => Ok(Self(elements)),
            _ => Err(io::Error::other("an element exceeds the length of its DirectIP message")),
        }
    }

    pub fn find_element(&self, kind: u8) -> Option<&[u8]> {
        self.0.iter().find(|element| element.0 == kind).map(|element| &element.1[..])
    }

    fn get_fixed_element<const BYTES: usize>(&self, kind: u8) -> io::Result<&[u8; BYTES]> {
        let content = self.find_element(kind).and_then(|content| content.try_into().ok());
        content
            .ok_or_else(|| io::Error::other(format!("a DirectIP message lacks element {kind:#04x} of {BYTES} bytes")))
    }

    pub fn parse_transfer(&self) -> io::Result<Transfer> {
        // The call record's number, the IMEI, the status, the sequence numbers of both directions, and the time.
        let [_, _, _, _, imei @ .., status, _, _, high, low, _, _, _, _] =
            *self.get_fixed_element::<28>(UPLINK_HEADER)?;
        let payload = self.find_element(UPLINK_PAYLOAD).unwrap_or_default().to_vec();
        Ok(Transfer { imei: Imei(imei), has_succeeded: status <= 2, has_downlink: [high, low] != [0, 0], payload })
    }

    /// Returns the position in the modem's queue that the gateway confirms, which is 0 for a ring alert.
    pub fn parse_confirmation(&self) -> io::Result<u32> {
        let [.., high, low] = *self.get_fixed_element::<25>(DOWNLINK_CONFIRMATION)?;
        let status = i16::from_be_bytes([high, low]);
        let cause = match status {
            0.. => return Ok(status.unsigned_abs().into()),
            -2..=-1 => "imei is not provisioned",
            -3 => "the modem takes no message of that size, so set a lower mtu_bytes",
            -5 => "the modem's queue is full",
            -6 => "the gateway has no resources",
            -8 => "ring alerts are not provisioned for the modem",
            -9 => "the modem has not registered for ring alerts yet",
            -10 => "this server's IP address may not send to the modem",
            _ => "see the DirectIP documentation",
        };
        Err(io::Error::other(format!("the gateway has refused a message: {cause} (status {status})")))
    }
}

/// Checks that `input` is rejected, or parsed without a loss.
#[cfg(any(test, fuzzing))]
pub(crate) fn check_direct_ip_message(input: &[u8]) {
    if let Some(Ok(message)) = futures_util::FutureExt::now_or_never(Message::read(&mut &input[..])) {
        assert!(input.starts_with(&message.encode()));
        assert!(message.parse_transfer().is_err() || message.find_element(UPLINK_HEADER).is_some());
        assert!(message.parse_confirmation().is_err() || message.find_element(DOWNLINK_CONFIRMATION).is_some());
    }
}
