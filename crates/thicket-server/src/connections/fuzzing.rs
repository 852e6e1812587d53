//! The entry point for the `link_request` target in `fuzz/`, and a property test of the same function.

use thicket_core::{ServerId, derive_public_key};

use super::LinkRequest;
use super::budget_notice::NoticeContext;
use super::unlisted::read_request_sender;
use crate::config::BudgetConfig;

/// Decodes a valid request and a valid notice after an XOR with `input`. Only the unchanged one, from its sender to its hub, is accepted.
pub fn check_link_request(input: &[u8]) {
    let [camp_key, hub_key, other_key] = [[1; 32], [2; 32], [3; 32]];
    let budget = BudgetConfig { bytes: 5_000_000_000, window_s: 86_400.0 };
    let request = LinkRequest { version: 7, bps: 256_000, latency_ms: 600, budget: Some(budget) };
    let mut datagram = request.encode(ServerId(300), &camp_key, &derive_public_key(&hub_key)).unwrap();
    assert_eq!(read_request_sender(&datagram), Some(ServerId(300)));
    let original = datagram.clone();
    datagram.iter_mut().zip(input).for_each(|(byte, input_byte)| *byte ^= input_byte);
    let camp_public_key = derive_public_key(&camp_key);
    assert_eq!(LinkRequest::decode(&datagram, &hub_key, &camp_public_key), (datagram == original).then_some(request));
    assert_eq!(LinkRequest::decode(&datagram, &other_key, &camp_public_key), None);
    assert_eq!(LinkRequest::decode(input, &other_key, &camp_public_key), None);

    let context = NoticeContext {
        link_name: "link",
        old_budget: budget,
        private_key: &hub_key,
        peer_public_key: &camp_public_key,
    };
    let original = context.encode_notice(None).unwrap();
    let datagram =
        Vec::from_iter(original.iter().zip(input.iter().chain([0].iter().cycle())).map(|(byte, mask)| byte ^ mask));
    assert_eq!(context.decode_notice(&datagram).is_some(), datagram == original);
    assert_eq!(context.decode_notice(input), None);
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn only_the_unchanged_request_is_accepted(input in vec(prop_oneof![40 => Just(0), 1 => any::<u8>()], 0..60)) {
            super::check_link_request(&input);
        }
    }
}
