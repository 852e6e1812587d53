//! The keys of the protocol's durable state, and the coding of keys and values with postcard.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{StateEntry, StorageError, Store};
use crate::message::{FileId, LogId, MessageId, ServerId};

/// A build reads the state of earlier versions, and refuses that of later ones.
const STATE_VERSION: u32 = 6;

/// A key starts with the index of its variant, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StateKey {
    Version,
    JoinedRooms,
    Log(LogId),
    RetiredServers,
    /// Version 3 wrote keys with these three indexes. Their values are ignored.
    Unused4,
    Unused5,
    Unused6,
    LastHeaderIncarnation,
    /// A link is identified by its peer and by the index that `LedgerNames` gives its name.
    LinkLedger(ServerId, usize),
    ModemLedger(usize),
    PeerSpending(ServerId, usize),
    Checkpoints,
    LogExtension(LogId),
    Tree(usize),
    UrgentOnlyOverrides,
    Repair,
    /// The running time since the logs were last aged.
    UnagedTime,
    LedgerNames,
    /// The fragments that have arrived over the first link to a neighbour.
    PartialMessage(ServerId, MessageId),
    /// Its values are ignored.
    Unused19,
    Unused20(Option<ServerId>, LogId),
    /// Present during the first catch-up of a server that was added to a running federation, with the minute of its start.
    JoinMinute,
    /// The ledgers of the links and modems that others have replaced.
    ReplacedLedgers,
    /// The damaged messages of one of this server's logs that no lineage record declares as lost yet.
    UndeclaredGaps(LogId),
    /// Unused. It keeps the positions of the later variants.
    TrafficMinute,
    /// Like `PartialMessage`, for the link with this index among those to the neighbour.
    ParallelPartialMessage(ServerId, usize, MessageId),
    Unused26,
    Unused27,
    /// For how long this server has searched for the messages of retired origins.
    RetiredWaits,
    Unused29(LogId),
    /// What the database that a restore has replaced knew of the other origins' logs.
    ReplacedLogs,
    Unused31(ServerId, LogId, u64),
    /// The clock of a frontier on the net with this index. The flag is set for the stream that this station sends.
    NetClock(usize, bool),
    /// The position of a log in that frontier.
    NetPosition(usize, bool, LogId),
    /// The last term of the net with this index.
    NetTerm(usize),
    /// The servers that have acknowledged the messages of this server's log with this incarnation.
    Copies(u32),
    /// The state of each of those servers.
    Holders,
    /// The last token with which this server has acknowledged messages, and the last of each run before that one.
    LastDiskToken,
    EarlierDiskTokens,
    /// This server may have acknowledged messages in the scoped logs of that origin.
    PinnedOrigin(ServerId),
    /// The positions in the last bundle that was imported from this server.
    BundlePositions(ServerId),
    /// How far a courier has covered this log for the servers that it carries, after the digest of their rooms.
    CarriedEnd(LogId),
    /// The scoped logs of this origin that are backfilled, although their audience does not contain this server.
    StrangerHistory(ServerId),
    /// A user of this server waits for this file.
    FileRequest(FileId),
}

impl StateKey {
    /// Returns whether the value is one of the estimates of second copies that 0.3.0 wrote.
    pub fn is_obsolete(self) -> bool {
        matches!(self, Self::Unused20(..) | Self::Unused26 | Self::Unused27 | Self::Unused29(_) | Self::Unused31(..))
    }

    pub fn encode(self) -> Vec<u8> {
        postcard::to_extend(&self, Vec::new()).expect("the key is serializable")
    }
}

/// Returns the log whose progress `key` holds, if any.
pub fn parse_log_state_key(key: &[u8]) -> Option<LogId> {
    if let Ok(StateKey::Log(log)) = postcard::from_bytes(key) { Some(log) } else { None }
}

/// Returns the key of the operator's choices to follow all messages of a room, or only the urgent ones.
pub fn get_followed_rooms_key() -> Vec<u8> {
    StateKey::UrgentOnlyOverrides.encode()
}

/// The stored values at a node's start.
pub struct StoredState(BTreeMap<StateKey, Vec<u8>>);

impl StoredState {
    pub fn from_entries(entries: Vec<StateEntry>) -> Result<Self, StorageError> {
        let decode_key = |(key, value): StateEntry| Ok((postcard::from_bytes(&key).map_err(describe_damage)?, value));
        entries.into_iter().map(decode_key).collect::<Result<_, _>>().map(Self)
    }

    /// Reads all values, and marks the state as that of this version.
    pub fn load(store: &mut Store) -> Result<Self, StorageError> {
        let state = Self::from_entries(store.storage.load_state()?)?;
        let version: u32 = state.get_value(StateKey::Version)?.unwrap_or_default();
        if version > STATE_VERSION {
            return Err(StorageError::Other(format!(
                "the protocol state has version {version}, but this build reads up to {STATE_VERSION}"
            )));
        }
        store.put_value(StateKey::Version, &STATE_VERSION);
        Ok(state)
    }

    pub fn get_value<T: DeserializeOwned>(&self, key: StateKey) -> Result<Option<T>, StorageError> {
        self.0.get(&key).map(|bytes| postcard::from_bytes(bytes).map_err(describe_damage)).transpose()
    }

    pub fn list_keys(&self) -> impl Iterator<Item = StateKey> {
        self.0.keys().copied()
    }
}

impl Store {
    /// Writes `value` in the open transaction.
    pub fn put_value(&mut self, key: StateKey, value: &impl Serialize) {
        self.run_operation(|storage| {
            let bytes = postcard::to_extend(&key, Vec::with_capacity(64)).map_err(describe_damage)?;
            let key_length = bytes.len();
            let bytes = postcard::to_extend(value, bytes).map_err(describe_damage)?;
            storage.put_state(&bytes[..key_length], &bytes[key_length..])
        });
    }

    pub fn delete_value(&mut self, key: StateKey) {
        self.run_operation(|storage| storage.delete_state(&key.encode()));
    }

    /// Replaces the values of `log` that a start loads by `value`, which [`Self::read_archived_logs`] returns.
    pub fn archive_log(&mut self, log: LogId, value: &impl Serialize) {
        self.delete_value(StateKey::Log(log));
        self.delete_value(StateKey::LogExtension(log));
        self.run_operation(|storage| {
            storage.put_archived_log(log, &postcard::to_extend(value, Vec::new()).map_err(describe_damage)?)
        });
    }

    pub fn read_archived_logs<T: DeserializeOwned>(&mut self, logs: RangeInclusive<LogId>) -> Vec<(LogId, T)> {
        let decode_value =
            |(log, bytes): (_, Vec<u8>)| Ok((log, postcard::from_bytes(&bytes).map_err(describe_damage)?));
        self.run_operation(|storage| storage.read_archived_logs(logs)?.into_iter().map(decode_value).collect())
    }
}

pub fn describe_damage(error: impl Display) -> StorageError {
    StorageError::Damaged(format!("the stored protocol state is damaged: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_keys_keep_their_indexes() {
        let log = LogId { origin: ServerId(0), incarnation: 0 };
        let indexed_keys = [
            (2, StateKey::Log(log)),
            (12, StateKey::LogExtension(log)),
            (17, StateKey::LedgerNames),
            (23, StateKey::UndeclaredGaps(log)),
            (30, StateKey::ReplacedLogs),
            (31, StateKey::Unused31(log.origin, log, 0)),
        ];
        for (index, key) in indexed_keys {
            assert_eq!(key.encode()[0], index, "{key:?}");
        }
    }
}
