//! The entry point for the `roster_update` target in `fuzz/`, and a property test of the same function.

use ed25519_dalek::SigningKey;

use super::update::sign_body;
use super::{ConnectionUpdate, RoomUpdate, Roster, RosterServer, Update};
use crate::keys::{CoalitionKey, PublicKey};

const RETIRED_OFFSET: usize = 4;
const NAME_OFFSET: usize = 37;

/// Gives `body` a valid signature, then parses it, checks its round trip and applies it to a roster.
pub fn check_signed_update(body: &[u8]) {
    let key = CoalitionKey(SigningKey::from_bytes(&[7; 32]));
    let servers = vec![RosterServer::new("hq", PublicKey([9; 32]))];
    let mut roster = Roster { coalition_key: Some(key.get_public_key()), servers, ..Roster::default() };
    let payload = sign_body(body, &key);
    let result = roster.verify_update(&payload);
    assert_eq!(result.is_ok(), body.get(NAME_OFFSET..).is_some_and(|name| str::from_utf8(name).is_ok()));
    if let Ok(Update::Server(update)) = result {
        let mut canonical_body = body.to_vec();
        canonical_body[RETIRED_OFFSET] = body[RETIRED_OFFSET].min(1);
        assert_eq!(update.sign_payload(&key), sign_body(&canonical_body, &key));
    }
    roster.apply_updates(&[payload]);
    roster.apply_room_updates(Vec::from_iter(RoomUpdate::parse_body(body)));
    ConnectionUpdate::parse_body(body).into_iter().for_each(|update| roster.apply_connection_update(update));
    _ = roster.find_problems();
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn signed_body_is_rejected_or_round_trips(server in 0..3u16, fields in vec(any::<u8>(), 0..40), name in ".{0,20}") {
            let body = [&server.to_be_bytes()[..], &fields, name.as_bytes()].concat();
            super::check_signed_update(&fields);
            super::check_signed_update(&body);
        }
    }
}
