//! The servers that were in a room whenever this server wrote in it.
//!
//! A server that joined later need not have the earlier messages, so its being reachable says nothing about their copies.

use std::collections::{BTreeMap, BTreeSet};

use super::Audience;
use crate::message::{LogId, ServerId};
use crate::storage::{StateKey, StorageError, Store, StoredState};

/// For each of this server's logs and each audience. A set omits the servers that always get the audience's messages.
#[derive(Default)]
pub struct ConstantMembers(BTreeMap<LogId, BTreeMap<Audience, BTreeSet<ServerId>>>);

impl ConstantMembers {
    pub fn load(stored: &StoredState) -> Result<Self, StorageError> {
        let mut members = Self::default();
        for key in stored.list_keys() {
            if let StateKey::ConstantMembers(log) = key {
                members.0.insert(log, stored.get_value(key)?.unwrap_or_default());
            }
        }
        Ok(members)
    }

    pub fn get_servers(&self, log: LogId, audience: &Audience) -> Option<&BTreeSet<ServerId>> {
        self.0.get(&log)?.get(audience)
    }

    /// Records that `servers` were the members for a message of `log` to `audience`.
    pub fn intersect_servers(
        &mut self,
        store: &mut Store,
        log: LogId,
        audience: &Audience,
        servers: BTreeSet<ServerId>,
    ) {
        let previous = self.get_servers(log, audience);
        if previous.is_none_or(|previous| !previous.is_subset(&servers)) {
            let common = previous.map(|previous| previous & &servers).unwrap_or(servers);
            let audiences = self.0.entry(log).or_default();
            audiences.insert(audience.clone(), common);
            store.put_value(StateKey::ConstantMembers(log), audiences);
        }
    }

    pub fn retain_logs(&mut self, store: &mut Store, is_needed: impl Fn(LogId) -> bool) {
        for (log, _) in self.0.extract_if(.., |&log, _| !is_needed(log)) {
            store.delete_value(StateKey::ConstantMembers(log));
        }
    }
}
