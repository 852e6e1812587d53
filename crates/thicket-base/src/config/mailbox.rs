//! What a node and its driver know of a link that stores, forwards and bills each datagram. See `docs/protocol/mailbox.md`.

use std::time::Duration;

use super::LinkConfig;
use crate::config_error::{ConfigError, check_value};

/// The smallest budget whose margin after a start holds a handshake.
const MIN_BUDGET_BYTES: u64 = 10_000;
const MIN_BUDGET_WINDOW_S: u64 = 86_400;
const MAX_BATCH_DELAY_S: u64 = 6 * 3600;
const MIN_CHECK_IN_S: u64 = 3600;
/// The smallest budget's margin also holds two messages of this size.
const MAX_BILLED_STEP_BYTES: usize = 50;

/// Makes the node itself decide when an on-demand link transmits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mailbox {
    /// How long a normal message waits for others.
    pub batch_delay: Duration,
    pub billing: Billing,
}

impl Mailbox {
    pub(super) fn validate(self, link: &LinkConfig) -> Result<(), ConfigError> {
        let (batch_s, Billing { increment_bytes, minimum_bytes }) = (self.batch_delay.as_secs(), self.billing);
        check_value(
            batch_s <= MAX_BATCH_DELAY_S,
            "mailbox.batch_s",
            batch_s,
            format_args!("at most {MAX_BATCH_DELAY_S}"),
        )?;
        let check_in_s = link.on_demand.map_or(0, |on_demand| on_demand.idle_timeout.as_secs());
        check_value(
            check_in_s >= MIN_CHECK_IN_S,
            "mailbox.check_in_s",
            check_in_s,
            format_args!("at least {MIN_CHECK_IN_S}"),
        )?;
        for (field, bytes, minimum) in
            [("mailbox.increment_bytes", increment_bytes, 1), ("mailbox.minimum_bytes", minimum_bytes, 0)]
        {
            let is_valid = (minimum..=MAX_BILLED_STEP_BYTES).contains(&bytes);
            check_value(is_valid, field, bytes, format_args!("{minimum} to {MAX_BILLED_STEP_BYTES}"))?;
        }
        let has_other_medium = link.modem.is_some() || link.turnaround.is_some();
        check_value(!has_other_medium, "modem or half_duplex", "set", "absent on a mailbox link")?;
        let Some(budget) = link.budget else { return Ok(()) };
        let requirement = format_args!("at least {MIN_BUDGET_BYTES} on a mailbox link; use a longer window_s");
        check_value(budget.bytes >= MIN_BUDGET_BYTES, "budget.bytes", budget.bytes, requirement)?;
        let (window_s, requirement) =
            (budget.window.as_secs(), format_args!("at least {MIN_BUDGET_WINDOW_S} on a mailbox link"));
        check_value(window_s >= MIN_BUDGET_WINDOW_S, "budget.window_s", window_s, requirement)
    }
}

/// How the provider rounds the size of a message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Billing {
    pub increment_bytes: usize,
    pub minimum_bytes: usize,
}

impl Billing {
    /// A mailbox check counts as a message of 0 bytes.
    pub fn count_billed_bytes(self, message_bytes: usize) -> usize {
        message_bytes.max(self.minimum_bytes).max(1).next_multiple_of(self.increment_bytes)
    }
}

/// What the device of a [`Mailbox`] link tells its node. It is passed as a datagram of one byte, which no peer sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MailboxReport {
    /// All datagrams that this end has offered have crossed the satellite.
    Emptied,
    /// The modem has made a mailbox check: a transfer without a message of its own.
    Checked,
    /// A datagram in either direction may have been lost.
    Interrupted,
}

impl MailboxReport {
    pub fn encode(self) -> Vec<u8> {
        vec![self as u8]
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        [Self::Emptied, Self::Checked, Self::Interrupted].into_iter().find(|&report| datagram == [report as u8])
    }
}
