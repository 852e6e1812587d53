//! The earlier entries that the coordinator's directory has signed.
//!
//! Version numbers alone do not reveal an outdated copy of the directory, since two edits take it past the servers' version. So
//! an update file lists a digest of each earlier entry, and a server refuses it if its own entry of that version differs.

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::{Result, ensure};
use sha2::{Digest, Sha256};

use super::conflicts::REBUILD_ADVICE;
use super::{Roster, Update};

/// It starts as a comment, which the previous release skips.
const LINE_PREFIX: &str = "# supersedes ";
const DIGEST_BYTES: usize = 8;

/// The digest of each entry, by a label such as `room 3 version 2`.
#[derive(Debug, Default)]
pub struct RosterHistory(BTreeMap<String, String>);

fn describe_entry(update: &Update) -> (String, String) {
    let label = match update {
        Update::Server(update) => format!("server {} version {}", update.server.0, update.entry.version),
        Update::Room(update) => format!("room {} version {}", update.index, update.version),
        Update::Connection(update) => format!("{} version {}", update.entry.get_label(), update.version),
    };
    (label, hex::encode(&Sha256::digest(update.encode_body())[..DIGEST_BYTES]))
}

impl RosterHistory {
    /// Reads the lines of [`Self::format_lines`] in `text`, and skips all others.
    pub fn parse_lines(text: &str) -> Self {
        let entries = text.lines().filter_map(|line| line.trim().strip_prefix(LINE_PREFIX)?.rsplit_once(' '));
        Self(entries.map(|(label, digest)| (label.to_owned(), digest.to_lowercase())).collect())
    }

    pub fn format_lines(&self) -> String {
        self.0.iter().fold(String::new(), |mut text, (label, digest)| {
            writeln!(text, "{LINE_PREFIX}{label} {digest}").expect("writing to a string succeeds");
            text
        })
    }

    /// Adds the entries of `previous` that `current` has replaced.
    pub fn record_superseded(&mut self, previous: &Roster, current: &Roster) {
        let current_entries = BTreeMap::from_iter(current.list_updates().iter().map(describe_entry));
        let entries = previous.list_updates().iter().map(describe_entry).collect::<Vec<_>>();
        self.0.extend(entries.into_iter().filter(|(label, _)| !current_entries.contains_key(label)));
    }

    /// Fails if `update` would replace an entry of `roster` that its directory never had. A retirement is valid from any directory.
    pub fn check_update(&self, roster: &Roster, update: &Update) -> Result<()> {
        let current = match update {
            Update::Server(update) if update.entry.retired => None,
            Update::Server(update) => roster.build_server_update(update.server).map(Update::Server),
            Update::Room(update) => roster.build_room_update(update.index).map(Update::Room),
            Update::Connection(update) => roster
                .connections
                .get(&update.entry.get_label())
                .map(|current| Update::Connection(current.clone().into())),
        };
        let Some(current) = current else { return Ok(()) };
        let (label, digest) = describe_entry(&current);
        ensure!(
            self.0.get(&label).is_none_or(|superseded| *superseded == digest),
            "{update} conflicts with the roster: it follows another {current} than this server has. It was signed from an \
             outdated directory; {REBUILD_ADVICE}"
        );
        Ok(())
    }
}
