//! The keys of the directory's stored entries.

use serde::{Deserialize, Serialize};

use super::record::encode_value;
use super::spans::Boundary;
use thicket_base::config::Key;
use thicket_base::message::{MessageId, RoomId, ServerId};
use thicket_base::storage::Store;

/// The room, the invited server and the start of the invited user's span.
pub(super) type EntitlementKey = (RoomId, ServerId, Boundary);

/// Keys and values are encoded with postcard, so new variants go at the end.
#[derive(Serialize, Deserialize)]
pub(super) enum EntryKey {
    /// The server's public key at its last start. Without this entry, the records of wire version 6 are not imported yet.
    OwnPublicKey,
    /// Present while private rooms are closed.
    Closed,
    /// Present from a restore that has carried the rooms over until the server has recovered.
    CarriedOver,
    Room(RoomId),
    PendingMessage(u8, MessageId),
    LegacyExtension(RoomId),
    /// Present once the oversized records, the direct rooms' leaves and the withdrawals of an earlier release are converted.
    Converted,
    RefillLogs,
    AnnouncedSeed(RoomId),
    EarlyStart(RoomId, ServerId),
    /// An encrypted private key that the server had before, by its public key.
    ReplacedPrivateKey(Key),
    SentConfirmations(RoomId),
    /// Present while this private room stays closed after the others have opened.
    ClosedRoom(RoomId),
    /// Written by 0.3.0.
    Unused13(RoomId, ServerId),
    RoomExtension(RoomId),
    /// An origin's last message that this server has shown in a room.
    Position(RoomId, ServerId),
    Entitlement(EntitlementKey),
    /// Present once the positions are derived from the timeline of an earlier release.
    ImportedHistories,
}

/// `None` deletes the entry.
pub(super) fn put_entry<T: Serialize>(store: &mut Store, key: &EntryKey, value: Option<&T>) {
    store.run_operation(|storage| storage.put_directory_entry(&encode_value(key), value.map(encode_value).as_deref()));
}
