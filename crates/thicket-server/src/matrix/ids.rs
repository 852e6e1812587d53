//! Converts between Matrix identifiers and the service's.

use thicket_core::RoomId;
use thicket_core::directory::UserId;

use crate::service::{Error, Result, Service, Session, UserAddress};

/// The server part of every room ID, since a room belongs to no single server.
const ROOM_DOMAIN: &str = "thicket";
/// Ends the hexadecimal form of a server name that is not a valid host name.
const ENCODED_SERVER_SUFFIX: &str = ".hex";

pub fn format_room_id(room: RoomId) -> String {
    format!("!{:x}:{ROOM_DOMAIN}", room.0)
}

/// Removes `:HOST` or `:HOST:PORT` from the end of `alias`. A room's name may contain colons too.
fn strip_server_name(alias: &str) -> &str {
    fn strip_part(text: &str, is_allowed: fn(&u8) -> bool) -> Option<&str> {
        let (rest, part) = text.rsplit_once(':')?;
        (!part.is_empty() && part.as_bytes().iter().all(is_allowed)).then_some(rest)
    }
    fn strip_host(text: &str) -> Option<&str> {
        match text.strip_suffix(']') {
            Some(text) => Some(text.rsplit_once(":[")?.0),
            None => strip_part(text, |byte| byte.is_ascii_alphanumeric() || b".-_".contains(byte)),
        }
    }
    strip_part(alias, u8::is_ascii_digit).and_then(strip_host).or_else(|| strip_host(alias)).unwrap_or(alias)
}

/// Accepts a room ID, or an alias `#NAME:SERVER` whose server is ignored.
pub fn parse_room_id(service: &Service, session: &Session, text: &str) -> Result<RoomId> {
    if let Some(alias) = text.strip_prefix('#') {
        return service.rooms.resolve_room(session, strip_server_name(alias));
    }
    let local_part = text.split_once(':').map_or(text, |(local_part, _)| local_part);
    let room = local_part.strip_prefix('!').and_then(|digits| u64::from_str_radix(digits, 16).ok());
    room.map(RoomId).ok_or_else(|| Error::NotFound(format!("room {text:?} is unknown")))
}

/// Escapes each byte that Matrix does not allow in a user name as `=XX`.
pub fn format_user_id(user: &str, server: &str) -> String {
    let mut id = String::from("@");
    for byte in user.bytes() {
        match byte {
            b'a'..=b'z' | b'0'..=b'9' | b'.' | b'_' | b'-' => id.push(byte.into()),
            _ => id += &format!("={byte:02x}"),
        }
    }
    let is_host_name = server.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-".contains(&byte));
    if is_host_name && !server.ends_with(ENCODED_SERVER_SUFFIX) {
        id + ":" + server
    } else {
        id + ":" + &hex::encode(server) + ENCODED_SERVER_SUFFIX
    }
}

pub fn format_address(address: &UserAddress) -> String {
    format_user_id(&address.user, &address.server)
}

pub fn parse_address(user_id: &str) -> Result<UserAddress> {
    let parse_parts = || {
        let (escaped_user, server) = user_id.strip_prefix('@')?.split_once(':')?;
        let mut segments = escaped_user.split('=');
        let mut user = Vec::from(segments.next()?);
        for segment in segments {
            let (digits, rest) = segment.split_at_checked(2)?;
            user.extend(hex::decode(digits).ok()?.into_iter().chain(rest.bytes()));
        }
        let server = server.strip_suffix(ENCODED_SERVER_SUFFIX).map_or(Ok(server.into()), hex::decode).ok()?;
        Some(UserAddress { user: String::from_utf8(user).ok()?, server: String::from_utf8(server).ok()? })
    };
    parse_parts().ok_or_else(|| Error::Invalid(format!("user ID {user_id:?} does not have the form @USER:SERVER")))
}

pub fn resolve_user_id(service: &Service, user_id: &str) -> Result<UserId> {
    let address = parse_address(user_id)?;
    service.rooms.resolve_user(&address.user, &address.server)
}

/// Fails unless `user_id` is the user of `session`.
pub fn check_own_user_id(service: &Service, session: &Session, user_id: &str) -> Result<()> {
    let own_address = service.rooms.get_own_address(session)?;
    if resolve_user_id(service, user_id).ok()
        != Some(service.rooms.resolve_user(&own_address.user, &own_address.server)?)
    {
        return Err(Error::Forbidden(format!("user ID {user_id:?} is not the token's user")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_ids_round_trip_for_any_name() {
        assert_eq!(format_user_id("amina", "camp-1"), "@amina:camp-1");
        for (user, server) in [("amina", "hq"), ("Jean Ré:=", "Port 2"), ("=", "a.hex")] {
            let expected = UserAddress { user: user.to_owned(), server: server.to_owned() };
            assert_eq!(parse_address(&format_address(&expected)).unwrap(), expected);
        }
    }
}
