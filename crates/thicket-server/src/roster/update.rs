//! Roster updates signed by the coalition's key.
//!
//! An update carries the whole entry of one server, and the entry with the highest version wins. So updates apply in
//! any order, and a lost one never blocks the retirement of another server.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use ed25519_dalek::{SIGNATURE_LENGTH, Signature, Signer, VerifyingKey};
use thicket_core::{MAX_DRAFT_BYTES, ServerId};

use super::conflicts::merge_entries;
use super::{ConnectionUpdate, RoomUpdate, Roster, RosterServer};
use crate::keys::{CoalitionKey, PublicKey};

/// Signed before the body, so that a signature is valid for no other purpose or format.
const SIGNATURE_CONTEXT: &[u8] = b"thicket roster update 1";
const ROOM_SIGNATURE_CONTEXT: &[u8] = b"thicket room update 1";
const CONNECTION_SIGNATURE_CONTEXT: &[u8] = b"thicket connection update 1";
/// Precedes the payload of a replaced key. The previous release would refuse that update, and takes the line for a comment.
const REPLACED_KEY_PREFIX: &str = "#key ";

#[derive(Clone, Debug, PartialEq)]
pub enum Update {
    Server(RosterUpdate),
    Room(RoomUpdate),
    Connection(Box<ConnectionUpdate>),
}

impl fmt::Display for Update {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(update) if update.is_replaced_key() => {
                write!(formatter, "replaced key of {}", update.entry.name)
            }
            Self::Room(update) if update.is_history() => formatter.write_str(&update.name),
            Self::Server(update) => update.entry.fmt(formatter),
            Self::Room(update) => update.fmt(formatter),
            Self::Connection(update) => update.fmt(formatter),
        }
    }
}

impl Update {
    pub(super) fn encode_body(&self) -> Vec<u8> {
        match self {
            Self::Server(update) => update.encode_body(),
            Self::Room(update) => update.encode_body(),
            Self::Connection(update) => update.encode_body(),
        }
    }

    /// Fails if the signed update does not fit into a message.
    pub fn check_length(&self) -> Result<()> {
        let byte_count = self.encode_body().len() + SIGNATURE_LENGTH;
        ensure!(
            byte_count <= MAX_DRAFT_BYTES,
            "the update of {self} has {byte_count} bytes, but the limit is {MAX_DRAFT_BYTES}; list fewer administrators or use shorter names"
        );
        Ok(())
    }

    fn sign_payload(&self, key: &CoalitionKey) -> Vec<u8> {
        match self {
            Self::Server(update) => update.sign_payload(key),
            Self::Room(update) => append_signature(ROOM_SIGNATURE_CONTEXT, &update.encode_body(), key),
            Self::Connection(update) => append_signature(CONNECTION_SIGNATURE_CONTEXT, &update.encode_body(), key),
        }
    }
}

/// Encoded as: server index (2 bytes), version (2), retired (1), public key (32), name, signature (64).
#[derive(Clone, Debug, PartialEq)]
pub struct RosterUpdate {
    pub server: ServerId,
    pub entry: RosterServer,
}

impl RosterUpdate {
    /// Returns the payload of the message that carries this update.
    pub fn sign_payload(&self, key: &CoalitionKey) -> Vec<u8> {
        sign_body(&self.encode_body(), key)
    }

    /// Returns whether the update only lists a key that the server had before. Every other update outranks its version.
    pub(super) fn is_replaced_key(&self) -> bool {
        self.entry.version == 0
    }

    fn encode_body(&self) -> Vec<u8> {
        let RosterServer { name, public_key, version, retired } = &self.entry;
        let (server, version) = (self.server.0.to_be_bytes(), version.to_be_bytes());
        [&server[..], &version, &[u8::from(*retired)], &public_key.0, name.as_bytes()].concat()
    }

    fn parse_body(body: &[u8]) -> Option<Self> {
        let (server, rest) = body.split_first_chunk()?;
        let (version, rest) = rest.split_first_chunk()?;
        let (retired, rest) = rest.split_first()?;
        let (public_key, name) = rest.split_first_chunk()?;
        let entry = RosterServer {
            name: str::from_utf8(name).ok()?.to_owned(),
            public_key: PublicKey(*public_key),
            version: u16::from_be_bytes(*version),
            retired: *retired != 0,
        };
        Some(Self { server: ServerId(u16::from_be_bytes(*server)), entry })
    }
}

/// Returns `body` followed by its signature as the update of a server.
pub(super) fn sign_body(body: &[u8], key: &CoalitionKey) -> Vec<u8> {
    append_signature(SIGNATURE_CONTEXT, body, key)
}

fn append_signature(context: &[u8], body: &[u8], key: &CoalitionKey) -> Vec<u8> {
    [body, &key.0.sign(&[context, body].concat()).to_bytes()].concat()
}

impl Roster {
    /// Decodes `payload` if this roster's `coalition_key` signed it.
    pub fn verify_update(&self, payload: &[u8]) -> Result<Update> {
        let key = self.coalition_key.context("the roster has no coalition_key, so it accepts no update")?;
        let (body, signature) = payload.split_last_chunk::<SIGNATURE_LENGTH>().context("the update is truncated")?;
        let is_signed = |context: &[u8]| {
            VerifyingKey::from_bytes(&key.0)
                .and_then(|key| key.verify_strict(&[context, body].concat(), &Signature::from_bytes(signature)))
                .is_ok()
        };
        if !is_signed(SIGNATURE_CONTEXT) {
            if is_signed(CONNECTION_SIGNATURE_CONTEXT) {
                let update = ConnectionUpdate::parse_body(body).context("the update is signed but malformed")?;
                return Ok(Update::Connection(update.into()));
            }
            ensure!(
                is_signed(ROOM_SIGNATURE_CONTEXT),
                "the update is altered, or is not signed by coalition_key {key}"
            );
            return RoomUpdate::parse_body(body).map(Update::Room).context("the update is signed but malformed");
        }
        let update = RosterUpdate::parse_body(body).context("the update is signed but malformed")?;
        // Neighbours compare the names of the founders.
        if let Some(RosterServer { name, .. }) =
            self.get_server(update.server).filter(|old| old.name != update.entry.name)
        {
            let is_listed =
                self.rooms.iter().filter_map(|room| room.get_founding_servers()).flatten().any(|listed| listed == name);
            ensure!(
                !is_listed,
                "the update renames {name:?}, which is in a configured room, to {:?}",
                update.entry.name
            );
        }
        Ok(Update::Server(update))
    }

    /// Fails if `update`, which this roster has not applied, was signed without knowledge of one that it has.
    pub fn check_update(&self, update: &Update) -> Result<()> {
        match update {
            Update::Server(update) => self.check_conflicts(update),
            Update::Room(update) => self.check_room_conflicts(update),
            Update::Connection(update) => self.check_connection_conflicts(update),
        }
    }

    pub(super) fn build_server_update(&self, server: ServerId) -> Option<RosterUpdate> {
        Some(RosterUpdate { server, entry: self.get_server(server)?.clone() })
    }

    /// Lists every entry that changed after the federation was founded.
    pub fn list_updates(&self) -> Vec<Update> {
        let servers = (0..=u16::MAX).map_while(|index| self.build_server_update(ServerId(index)));
        let rooms = (0..=u16::MAX).map_while(|index| self.build_room_update(index));
        let servers = servers.filter(|update| update.entry.version > 0).map(Update::Server);
        let connections = self.connections.values().filter(|update| update.version > 0);
        let connections = connections.map(|update| Update::Connection(update.clone().into()));
        servers.chain(connections).chain(rooms.filter(|update| update.version > 0).map(Update::Room)).collect()
    }

    /// A server that trusts a new coalition key ignores the earlier updates that it had not received, and with them the keys that
    /// verify and decrypt earlier messages. So the new key signs those again.
    fn list_replaced_key_updates(&self) -> impl Iterator<Item = Update> {
        let keys = self.replaced_keys.iter().filter(|_| self.founding_key.is_some());
        keys.flat_map(|(name, keys)| keys.iter().map(move |&key| RosterServer::new(name, key)))
            .filter_map(|entry| Some(Update::Server(RosterUpdate { server: self.find_server(&entry.name)?, entry })))
    }

    /// Applies the valid updates among `payloads`. One that adds a server has no effect while a lower index is missing.
    pub fn apply_updates(&mut self, payloads: &[Vec<u8>]) {
        let (mut entries, mut room_updates) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for update in Vec::from_iter(payloads.iter().filter_map(|payload| self.verify_update(payload).ok())) {
            match update {
                Update::Server(RosterUpdate { server, entry }) => {
                    entries
                        .entry(server)
                        .or_insert_with(|| Vec::from_iter(self.get_server(server).cloned()))
                        .push(entry);
                }
                Update::Room(update) => room_updates.push(update),
                Update::Connection(update) => self.apply_connection_update(*update),
            }
        }
        for (server, entries) in entries {
            let index = usize::from(server.0);
            let Some((entry, dispute)) = merge_entries(server, &entries).filter(|_| index <= self.servers.len()) else {
                break;
            };
            let displaced = entries.iter().filter(|other| other.name != entry.name);
            self.displaced_names.extend(displaced.map(|other| (other.name.clone(), server)));
            match self.servers.get_mut(index) {
                Some(current) => {
                    let listed_names = self.rooms.iter_mut().flat_map(|room| &mut room.servers);
                    listed_names.filter(|name| **name == current.name).for_each(|name| name.clone_from(&entry.name));
                    *current = entry;
                }
                None => self.servers.push(entry),
            }
            entries.iter().for_each(|entry| self.record_replaced_key(entry));
            self.disputes.extend(dispute);
        }
        let replaced_entries =
            Vec::from_iter(room_updates.iter().filter_map(|update| self.build_room_update(update.index)));
        self.apply_room_updates(room_updates);
        let bodies = payloads.iter().filter_map(|payload| Some(payload.split_last_chunk::<SIGNATURE_LENGTH>()?.0));
        bodies
            .filter_map(RoomUpdate::parse_body)
            .chain(replaced_entries)
            .for_each(|update| self.record_past_servers(update));
    }
}

/// Returns the text of an update file: every entry of `roster` that changed after the federation was founded.
pub fn format_update_file(roster: &Roster, key: &CoalitionKey) -> String {
    let histories = roster.list_room_history_updates().into_iter().map(Update::Room);
    // A server applies each update on arrival, and a room's update has its full effect only together with its history.
    let updates = histories.chain(roster.list_updates()).map(|update| ("", update));
    let format_update =
        |(prefix, update): (&str, Update)| format!("# {update}\n{prefix}{}\n", hex::encode(update.sign_payload(key)));
    updates
        .chain(roster.list_replaced_key_updates().map(|update| (REPLACED_KEY_PREFIX, update)))
        .map(format_update)
        .collect()
}

/// Returns each update in `text` with its payload. A line is blank, a `#` comment, or a payload in hexadecimal.
pub fn parse_update_file(text: &str, roster: &Roster) -> Result<Vec<(Update, Vec<u8>)>> {
    let mut updates = Vec::new();
    for (index, line) in text.lines().map(str::trim).enumerate() {
        let line = line.strip_prefix(REPLACED_KEY_PREFIX).unwrap_or(line);
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        let payload = hex::decode(line.replace(char::is_whitespace, "")).context("the update is not hexadecimal");
        let update = payload.and_then(|payload| {
            let update = roster.verify_update(&payload)?;
            update.check_length().map(|()| (update, payload))
        });
        updates.push(update.with_context(|| format!("line {}", index + 1))?);
    }
    ensure!(!updates.is_empty(), "the file contains no update");
    Ok(updates)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::RosterRoom;

    fn create_roster(key: &CoalitionKey) -> Roster {
        let servers = vec![RosterServer::new("camp-0", PublicKey([0; 32]))];
        Roster { coalition_key: Some(key.get_public_key()), servers, ..Roster::default() }
    }

    fn sign_entry(key: &CoalitionKey, index: u16, version: u16, retired: bool) -> Vec<u8> {
        let entry = RosterServer {
            name: format!("camp-{index}"),
            public_key: PublicKey([version as u8; 32]),
            version,
            retired,
        };
        RosterUpdate { server: ServerId(index), entry }.sign_payload(key)
    }

    #[test]
    fn result_does_not_depend_on_update_order() {
        let key = CoalitionKey::generate();
        let mut payloads = [(0, 1, false), (0, 2, false), (1, 1, false), (1, 2, true), (1, 3, false), (2, 1, false)]
            .map(|(index, version, retired)| sign_entry(&key, index, version, retired));
        for iteration in 0..2 * payloads.len() {
            payloads.rotate_left(1);
            if iteration == payloads.len() {
                payloads.reverse();
            }
            let mut roster = create_roster(&key);
            roster.apply_updates(&payloads);
            let entries: Vec<_> = roster.servers.iter().map(|entry| (entry.version, entry.retired)).collect();
            assert_eq!(entries, [(2, false), (2, true), (1, false)]);
        }
    }

    #[test]
    fn missing_addition_blocks_only_later_additions() {
        let key = CoalitionKey::generate();
        let mut roster = create_roster(&key);
        roster.apply_updates(&[sign_entry(&key, 2, 1, false), sign_entry(&key, 0, 1, true)]);
        assert_eq!(roster.servers.len(), 1);
        assert!(roster.servers[0].retired);
    }

    #[test]
    fn last_update_file_alone_gives_the_former_administrators_and_the_unrestricted_version() {
        let key = CoalitionKey::generate();
        let mut roster = create_roster(&key);
        roster.rooms.push(RosterRoom { name: "orders".to_owned(), signed: true, ..RosterRoom::default() }.into());
        let mut latest = roster.clone();
        let room = &mut latest.rooms[0];
        (room.version, room.founding_servers, room.restricted) = (4, Some(Vec::new()), true);
        room.unrestricted_version = Some(3);
        room.former_administrators = (0..300).map(|index| format!("{index:064}@{}", "c".repeat(64))).collect();
        // The previous release skips every comment.
        let text = format_update_file(&latest, &key);
        let text = Vec::from_iter(text.lines().filter(|line| !line.starts_with('#'))).join("\n");
        let updates = parse_update_file(&text, &roster).unwrap();
        updates.iter().for_each(|(update, _)| latest.check_update(update).unwrap());
        roster.apply_updates(&Vec::from_iter(updates.into_iter().rev().map(|(_, payload)| payload)));
        assert_eq!(roster, latest);
    }

    #[test]
    fn no_prefix_of_an_update_file_restricts_a_room_without_its_unrestricted_version() {
        let key = CoalitionKey::generate();
        let mut founding = create_roster(&key);
        founding.rooms.push(RosterRoom { name: "orders".to_owned(), ..RosterRoom::default() }.into());
        let mut latest = founding.clone();
        let room = &mut latest.rooms[0];
        (room.version, room.founding_servers, room.restricted) = (1, Some(Vec::new()), true);
        room.unrestricted_version = Some(0);
        let updates = parse_update_file(&format_update_file(&latest, &key), &founding).unwrap();
        let payloads = Vec::from_iter(updates.into_iter().map(|(_, payload)| payload));
        for count in 0..=payloads.len() {
            let mut roster = founding.clone();
            roster.apply_updates(&payloads[..count]);
            assert_eq!(&roster, if count < payloads.len() { &founding } else { &latest }, "count={count}");
        }
    }

    #[test]
    fn rejects_rename_of_configured_room_member() {
        let key = CoalitionKey::generate();
        let mut roster = create_roster(&key);
        roster.servers[0].name = "hq".to_owned();
        roster.rooms.push(RosterRoom { servers: vec!["hq".to_owned()], ..RosterRoom::default() }.into());
        let error = roster.verify_update(&sign_entry(&key, 0, 1, false)).unwrap_err();
        assert!(error.to_string().contains(r#"renames "hq""#), "{error}");
    }

    #[test]
    fn rejects_altered_truncated_and_foreign_updates() {
        let key = CoalitionKey::generate();
        let (roster, payload) = (create_roster(&key), sign_entry(&key, 0, 1, true));
        assert!(roster.verify_update(&payload).is_ok());
        for index in 0..payload.len() {
            let mut altered = payload.clone();
            altered[index] ^= 1;
            assert!(roster.verify_update(&altered).is_err(), "byte {index}");
            assert!(roster.verify_update(&payload[..index]).is_err(), "length {index}");
        }
        assert!(roster.verify_update(&sign_entry(&CoalitionKey::generate(), 0, 1, true)).is_err());
        assert!(Roster::default().verify_update(&payload).is_err());
    }
}
