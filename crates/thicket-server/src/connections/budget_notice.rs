//! The datagram that tells the other end of a link that an update has raised its budget.

use thicket_core::Key;

use super::unlisted::{REQUEST_BYTES, TAG_BYTES, compute_tag};
use crate::config::BudgetConfig;

const MAGIC: [u8; 6] = *b"\xd5link\x02";
/// A notice has no signature of the coalition, so it can multiply a budget only by this.
const MAX_FACTOR: u64 = 2;

/// What both ends know. The tag covers it, so a replay has no effect on another link or a later budget.
pub(crate) struct NoticeContext<'a> {
    pub link_name: &'a str,
    pub old_budget: BudgetConfig,
    pub private_key: &'a Key,
    pub peer_public_key: &'a Key,
}

impl NoticeContext<'_> {
    fn compute_tag(&self, body: &[u8]) -> Option<u128> {
        let BudgetConfig { bytes, window_s } = self.old_budget;
        let input = [body, &bytes.to_be_bytes(), &window_s.to_be_bytes(), self.link_name.as_bytes()].concat();
        compute_tag(&input, self.private_key, self.peer_public_key)
    }

    /// Returns [`MAGIC`], the bytes that `new_budget` allows in the old window (8 bytes), zeros (18) and a keyed hash (16).
    pub fn encode_notice(&self, new_budget: Option<BudgetConfig>) -> Option<Vec<u8>> {
        let bytes =
            new_budget.map_or(u64::MAX, |new| (new.bytes as f64 * self.old_budget.window_s / new.window_s) as u64);
        let mut body = [&MAGIC[..], &bytes.to_be_bytes()].concat();
        body.resize(REQUEST_BYTES - TAG_BYTES, 0);
        Some([&body[..], &self.compute_tag(&body)?.to_be_bytes()].concat())
    }

    /// Returns the bytes that the receiver of `datagram` may spend in the old window, if that is a notice.
    pub fn decode_notice(&self, datagram: &[u8]) -> Option<u64> {
        let (body, tag) = datagram.split_last_chunk::<TAG_BYTES>().filter(|_| datagram.len() == REQUEST_BYTES)?;
        let bytes = u64::from_be_bytes(*body.strip_prefix(&MAGIC)?.first_chunk()?);
        let limit = self.old_budget.bytes.saturating_mul(MAX_FACTOR);
        (self.compute_tag(body)? == u128::from_be_bytes(*tag)).then_some(bytes.clamp(self.old_budget.bytes, limit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notice_at_most_doubles_the_budget_that_it_names() {
        let keys = [[1; 32], [2; 32]];
        let public_keys = keys.each_ref().map(thicket_core::derive_public_key);
        let build_budget = |bytes| BudgetConfig { bytes, window_s: 86_400.0 };
        let build_context = |end: usize, link_name, bytes| NoticeContext {
            link_name,
            old_budget: build_budget(bytes),
            private_key: &keys[end],
            peer_public_key: &public_keys[1 - end],
        };
        for (new_bytes, expected) in [(Some(15_000), 15_000), (Some(12_000_000), 24_000), (None, 24_000)] {
            let notice = build_context(0, "satellite", 12_000).encode_notice(new_bytes.map(build_budget)).unwrap();
            assert_eq!(build_context(1, "satellite", 12_000).decode_notice(&notice), Some(expected));
            assert_eq!(build_context(1, "satellite", 11_000).decode_notice(&notice), None);
            assert_eq!(build_context(1, "radio", 12_000).decode_notice(&notice), None);
        }
    }
}
