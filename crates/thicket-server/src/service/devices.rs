//! The devices on which a user is signed in.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};

use lru::LruCache;
use serde::Serialize;
use thicket_store::client::accounts;
use utoipa::ToSchema;

use super::{Database, Error, Result, Session, lock_mutex};
use crate::accounts::normalize_label;
use crate::driver::NodeHandle;

const RESUMED_DEVICE_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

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
    /// Each user and device that a login has named although this server did not have it, as after a disk loss.
    resumed_devices: Mutex<LruCache<(Arc<str>, String), ()>>,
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
            resumed_devices: Mutex::new(LruCache::new(RESUMED_DEVICE_COUNT)),
        }
    }

    pub(super) fn record_resumed_device(&self, user: &str, device: &str) {
        lock_mutex(&self.resumed_devices).put((user.into(), device.to_owned()), ());
    }

    /// Returns whether the client of `session` may have made requests as the same device before a disk loss.
    pub fn may_predate_disk(&self, session: &Session) -> bool {
        let key = session.user.clone().zip(session.device.clone());
        key.is_none_or(|key| lock_mutex(&self.resumed_devices).contains(&key))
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
