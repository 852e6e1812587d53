//! Keeps one server ID from meaning two servers.
//!
//! An outdated copy of the coordinator's directory gives a new camp the ID of one that it does not know. A server
//! refuses to send such an update. If two were sent on the two sides of a cut, the ID is disputed until it is retired.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Result, bail};
use sha2::{Digest, Sha256};
use thicket_core::ServerId;

use super::{Roster, RosterServer, RosterUpdate};
use crate::keys::PublicKey;

pub(super) const REBUILD_ADVICE: &str =
    "rebuild the coordinator's directory with `thicket roster export` and `thicket roster rebuild`";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DisputedNumber {
    Server(ServerId),
    /// An index in [`Roster::rooms`].
    Room(u16),
}

impl fmt::Display for DisputedNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(server) => write!(formatter, "server ID {}", server.0),
            Self::Room(index) => write!(formatter, "room number {index}"),
        }
    }
}

/// A number that signed entries give to several names.
#[derive(Clone, Debug, PartialEq)]
pub struct Dispute {
    pub number: DisputedNumber,
    pub names: BTreeSet<String>,
}

impl fmt::Display for Dispute {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number, names } = self;
        write!(
            formatter,
            "{number} was given to each of {names:?}, so it is not used. To retire it, {REBUILD_ADVICE}; then add those \
             again, a camp with an empty data directory"
        )
    }
}

/// Returns the entry that `entries` of `server` amount to, or `None` if there is none.
///
/// The entry of a disputed ID has a name that no link or address mentions, and a key that nobody holds.
pub(super) fn merge_entries(server: ServerId, entries: &[RosterServer]) -> Option<(RosterServer, Option<Dispute>)> {
    // Retirement outranks every version, so it is permanent.
    let best = entries.iter().max_by_key(|entry| (entry.retired, entry.version, entry.public_key.0, &entry.name))?;
    let names: BTreeSet<_> = entries.iter().map(|entry| entry.name.clone()).collect();
    if best.retired || names.len() == 1 {
        return Some((best.clone(), None));
    }
    let name = format!("disputed-{}", server.0);
    let entry = RosterServer { public_key: PublicKey(Sha256::digest(&name).into()), name, ..best.clone() };
    Some((entry, Some(Dispute { number: DisputedNumber::Server(server), names })))
}

impl Roster {
    pub(super) fn find_dispute(&self, number: DisputedNumber) -> Option<&Dispute> {
        self.disputes.iter().find(|dispute| dispute.number == number)
    }

    /// Fails if `update`, which this roster has not applied, was signed without knowledge of one that it has.
    pub fn check_conflicts(&self, update: &RosterUpdate) -> Result<()> {
        let RosterUpdate { server, entry } = update;
        if let Some(dispute) = self.find_dispute(DisputedNumber::Server(*server)) {
            return if entry.retired { Ok(()) } else { bail!("{entry}: {dispute}") };
        }
        let duplicate = self.servers.iter().zip(0..).find(|(other, index)| {
            *index != server.0 && (other.name == entry.name || other.public_key == entry.public_key)
        });
        let cause = match (self.get_server(*server), duplicate) {
            (Some(current), _) if current.name != entry.name => format!("server ID {} belongs to {current}", server.0),
            _ if update.is_replaced_key() => return Ok(()),
            (_, Some((other, index))) => format!("{other} has the same name or key, and server ID {index}"),
            (Some(current), _)
                if current != entry && !entry.retired && (current.retired || current.version >= entry.version) =>
            {
                format!("this server already has {current}, with public key {}", current.public_key)
            }
            _ => return Ok(()),
        };
        bail!("{entry} conflicts with the roster: {cause}. It was signed from an outdated directory; {REBUILD_ADVICE}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::CoalitionKey;

    fn create_update(index: u16, name: &str, key_byte: u8, version: u16, retired: bool) -> RosterUpdate {
        let entry = RosterServer { name: name.to_owned(), public_key: PublicKey([key_byte; 32]), version, retired };
        RosterUpdate { server: ServerId(index), entry }
    }

    fn build_roster(updates: &[&RosterUpdate]) -> Roster {
        let key = CoalitionKey::generate();
        let servers = vec![RosterServer::new("hq", PublicKey([0; 32]))];
        let mut roster = Roster { coalition_key: Some(key.get_public_key()), servers, ..Roster::default() };
        roster.apply_updates(&updates.iter().map(|update| update.sign_payload(&key)).collect::<Vec<_>>());
        roster
    }

    #[test]
    fn station_keeps_its_id_during_dispute_and_after_its_retirement() {
        let [mesa, ford] =
            [("mesa", 1), ("ford", 2)].map(|(name, key_byte)| create_update(1, name, key_byte, 1, false));
        let retirement = create_update(1, "ford", 2, 2, true);
        for updates in [&[&mesa, &ford][..], &[&mesa, &ford, &retirement]] {
            let roster = build_roster(updates);
            assert_eq!((roster.find_server("mesa"), roster.find_station("mesa")), (None, Some(ServerId(1))));
        }
    }

    #[test]
    fn refuses_each_kind_of_update_from_outdated_directory() {
        let roster = build_roster(&[&create_update(1, "mesa", 1, 2, false)]);
        for (update, expected) in [
            (create_update(1, "ford", 2, 1, false), "server ID 1 belongs to mesa"),
            (create_update(1, "ford", 2, 3, true), "server ID 1 belongs to mesa"),
            (create_update(2, "mesa", 2, 1, false), "same name or key, and server ID 1"),
            (create_update(2, "ford", 1, 1, false), "same name or key, and server ID 1"),
            (create_update(1, "mesa", 2, 2, false), "already has mesa version 2"),
            (create_update(1, "mesa", 2, 1, false), "already has mesa version 2"),
        ] {
            let error = roster.check_conflicts(&update).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
        for (index, name, key_byte, version, retired) in
            [(1, "mesa", 1, 2, false), (1, "mesa", 2, 3, false), (1, "mesa", 1, 1, true), (2, "ford", 2, 1, false)]
        {
            roster.check_conflicts(&create_update(index, name, key_byte, version, retired)).unwrap();
        }
    }

    #[test]
    fn disputed_id_belongs_to_neither_camp_until_it_is_retired() {
        let [mesa, ford] =
            [("mesa", 1), ("ford", 2)].map(|(name, key_byte)| create_update(1, name, key_byte, 1, false));
        let later = create_update(2, "ford", 2, 1, false);
        let roster = build_roster(&[&mesa, &ford, &later]);
        assert_eq!(roster.servers, build_roster(&[&later, &ford, &mesa]).servers);
        assert_eq!(["mesa", "ford"].map(|name| roster.find_server(name)), [None, Some(ServerId(2))]);
        assert_eq!(roster.disputes[0].names, ["ford", "mesa"].map(str::to_owned).into());

        let retirement = create_update(1, "disputed-1", 3, 2, true);
        roster.check_conflicts(&retirement).unwrap();
        assert_eq!(build_roster(&[&mesa, &ford, &retirement]).disputes, []);
    }
}
