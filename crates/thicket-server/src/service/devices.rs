//! The devices on which a user is signed in.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use lru::LruCache;
use serde::Serialize;
use thicket_core::RoomId;
use thicket_store::client::accounts;
use utoipa::ToSchema;

use super::{Database, Error, Result, Revision, Session, lock_mutex};
use crate::accounts::{TokenHash, normalize_label};
use crate::driver::NodeHandle;
use crate::http::receipts::ResponseReceipt;

const SYNCED_DEVICE_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
const SENT_REVISION_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
const SKIPPED_RANGE_COUNT: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// A device, or a service token with one of its users.
type ClientId = (TokenHash, Option<Arc<str>>);

fn get_client_id(session: &Session) -> ClientId {
    (session.token_hash, session.user.clone())
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Device)]
pub struct DeviceView {
    pub device: String,
    /// What the user or the client has called it, or else its browser and operating system.
    pub name: Option<String>,
    /// Null for a token from release 0.1.0.
    pub created_at_ms: Option<i64>,
    /// The time of its last request. A crash of the server loses up to 10 minutes of these.
    pub last_used_at_ms: Option<i64>,
    /// Whether this request came from it.
    pub current: bool,
}

pub struct Devices {
    node: NodeHandle,
    database: Arc<Database>,
    /// The time of the last request by user and device, where it is not yet stored.
    unsaved_uses: Mutex<BTreeMap<(Arc<str>, String), i64>>,
    /// The timeline position from which each Matrix client last asked to continue.
    synced_positions: Mutex<LruCache<ClientId, u64>>,
    /// For a Matrix client and the ID of a [`Revision`], the receipt of a response that had it.
    sent_revisions: Mutex<LruCache<(ClientId, String), Option<ResponseReceipt>>>,
    /// For a Matrix client and a room, a range with every position that its syncs have skipped.
    skipped_positions: Mutex<LruCache<(ClientId, RoomId), Range<u64>>>,
}

/// Returns the name to store for `text`, or `None` if that is blank.
pub fn parse_device_name(text: &str) -> Result<Option<String>> {
    normalize_label("the device's name", text)
        .map_err(|error| Error::Invalid(error.to_string()).with_reason("invalid_name"))
}

fn describe_unknown_device(device: &str) -> Error {
    Error::NotFound(format!("the user has no device {device:?}"))
}

impl Devices {
    pub(super) fn new(node: NodeHandle, database: Arc<Database>) -> Self {
        Self {
            node,
            database,
            unsaved_uses: Mutex::default(),
            synced_positions: Mutex::new(LruCache::new(SYNCED_DEVICE_COUNT)),
            sent_revisions: Mutex::new(LruCache::new(SENT_REVISION_COUNT)),
            skipped_positions: Mutex::new(LruCache::new(SKIPPED_RANGE_COUNT)),
        }
    }

    pub fn set_synced_position(&self, session: &Session, position: u64) {
        lock_mutex(&self.synced_positions).put(get_client_id(session), position);
    }

    /// Records that a limited sync has omitted the entries of `room` at `positions`.
    pub fn record_skipped_positions(&self, session: &Session, room: RoomId, positions: Range<u64>) {
        let mut skipped_positions = lock_mutex(&self.skipped_positions);
        let range = skipped_positions.get_or_insert_mut((get_client_id(session), room), || positions.clone());
        *range = range.start.min(positions.start)..range.end.max(positions.end);
    }

    /// `receipt` is `None` if the response goes to a proxy.
    pub fn record_revisions(&self, session: &Session, revision_ids: Vec<String>, receipt: Option<ResponseReceipt>) {
        let mut sent_revisions = lock_mutex(&self.sent_revisions);
        for key in revision_ids.into_iter().map(|id| (get_client_id(session), id)) {
            if !sent_revisions.get(&key).and_then(Option::as_ref).is_some_and(ResponseReceipt::is_confirmed) {
                sent_revisions.put(key, receipt.clone());
            }
        }
    }

    /// Returns whether, since the server's start, the client has received a response with `revision` of `room`, or has synced
    /// past it. If a sync may have skipped it, another response must have had it.
    pub async fn has_revision(&self, session: &Session, room: RoomId, revision: &Revision) -> bool {
        let client = get_client_id(session);
        let synced_position = lock_mutex(&self.synced_positions).get(&client).copied();
        let skipped_positions = lock_mutex(&self.skipped_positions).get(&(client.clone(), room)).cloned();
        let response = lock_mutex(&self.sent_revisions).get(&(client, revision.message_id.clone())).cloned();
        let is_synced = revision.position.is_some() && revision.position <= synced_position;
        let may_be_skipped =
            skipped_positions.zip(revision.position).is_some_and(|(range, position)| range.contains(&position));
        match response {
            _ if is_synced && !may_be_skipped => true,
            Some(Some(receipt)) => receipt.wait_for_result().await,
            Some(None) => is_synced,
            None => false,
        }
    }

    pub(super) fn record_use(&self, session: &Session) {
        if let Ok(key) = session.get_device() {
            lock_mutex(&self.unsaved_uses).insert(key, self.node.get_clock().get_unix_time_ms() as i64);
        }
    }

    pub(super) async fn save_uses(&self) -> Result<()> {
        let uses = lock_mutex(&self.unsaved_uses).clone();
        if uses.is_empty() {
            return Ok(());
        }
        let saved_uses = self.database.write(move |connection| {
            uses.iter().try_for_each(|((user, device), &time_ms)| {
                accounts::record_device_use(connection, user, device, time_ms)
            })?;
            Ok(uses)
        });
        let saved_uses = saved_uses.await?;
        lock_mutex(&self.unsaved_uses).retain(|key, time_ms| saved_uses.get(key) != Some(time_ms));
        Ok(())
    }

    /// Returns the user's devices, oldest first.
    pub async fn list_devices(&self, session: &Session) -> Result<Vec<DeviceView>> {
        let (user, current_device) = session.get_device()?;
        let name = user.clone();
        let devices = self.database.read(move |connection| accounts::list_devices(connection, &name)).await?;
        let unsaved_uses = lock_mutex(&self.unsaved_uses);
        let build_view = |device: accounts::Device| DeviceView {
            last_used_at_ms: unsaved_uses.get(&(user.clone(), device.id.clone())).copied().or(device.last_used_at_ms),
            current: device.id == current_device,
            device: device.id,
            name: device.name,
            created_at_ms: device.created_at_ms,
        };
        Ok(devices.into_iter().map(build_view).collect())
    }

    pub async fn find_device(&self, session: &Session, device: &str) -> Result<DeviceView> {
        let devices = self.list_devices(session).await?;
        devices.into_iter().find(|view| view.device == device).ok_or_else(|| describe_unknown_device(device))
    }

    pub async fn rename_device(&self, session: &Session, device: &str, name: &str) -> Result<()> {
        let ((user, _), id, name) = (session.get_device()?, device.to_owned(), parse_device_name(name)?);
        let is_found =
            self.database.write(move |connection| accounts::set_device_name(connection, &user, &id, name.as_deref()));
        is_found.await?.then_some(()).ok_or_else(|| describe_unknown_device(device))
    }

    /// Revokes the tokens of those of `devices` that exist, or of all of the user's devices.
    pub async fn sign_out_devices(&self, session: &Session, devices: Option<Vec<String>>) -> Result<()> {
        let (user, _) = session.get_device()?;
        let revocation = self.database.write(move |connection| match devices {
            Some(devices) => {
                devices.iter().try_for_each(|device| accounts::delete_tokens(connection, &user, Some(device)).map(drop))
            }
            // The new access version also ends the tokens that exist only in memory.
            None => accounts::delete_tokens(connection, &user, None).and(accounts::advance_access_version(connection)),
        });
        revocation.await
    }
}
