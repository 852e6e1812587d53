//! Builds the status report on the node's thread.

use std::collections::BTreeMap;

use thicket_core::{Instant, LinkId};
use thicket_store::files::count_unfetched_files;
use thicket_store::retention::get_used_bytes;

use super::{CallError, Driver, NodeHandle};
use crate::config::{LinkConfig, RetentionConfig};
use crate::status::StatusReport;

impl NodeHandle {
    /// Also succeeds while storage fails.
    pub async fn get_status_report(&self) -> Result<StatusReport, CallError> {
        Ok(self.call_driver(Driver::build_status_report).await?.0)
    }
}

impl Driver {
    fn build_status_report(&mut self, now: Instant) -> StatusReport {
        let (config, roster) = (&self.files.config, self.roster.borrow().clone());
        let adapters = self.modems.iter().map(|modem| modem.get_status());
        let adapters = adapters.chain(self.unlisted_links.socket.iter().map(|socket| socket.get_status()));
        let adapters_by_name: BTreeMap<_, _> = adapters.map(|status| (status.name.clone(), status)).collect();
        let retired_servers = roster.servers.iter().filter(|server| server.retired);
        let database_bytes = self.node.get_storage_mut().read(get_used_bytes).ok();
        let mut warnings = self.files.find_roster_conflicts(&roster).into_messages();
        warnings.extend(self.files.certificate_periods.check_time((self.clock.get_unix_time_ms() / 1000) as i64));
        warnings.extend(self.list_resolution_errors());
        warnings.extend(self.list_device_warnings(now));
        warnings.extend(self.list_budget_warnings());
        warnings.extend(self.list_update_warnings(&roster));
        warnings.extend(self.list_recovery_warnings());
        warnings.extend(database_bytes.and_then(|bytes| check_size_limit(config.retention, bytes)));
        warnings.extend(self.unknown_text_model.map(|model| {
            format!("messages arrive in text model {model:08x}; add its file to text.additional_models to read them")
        }));
        warnings.extend(self.last_conflict_id.map(|id| {
            let count = self.conflict_count;
            format!("{count} received messages differed from the stored one with the same ID, most recently {id}")
        }));
        let node = self.node.get_status(now);
        let links = self.resolved.link_indexes.iter().map(|&index| &config.links[index]);
        let is_available = |server| {
            let is_other = roster.get_server(server).is_some_and(|entry| !entry.retired && entry.name != config.name);
            is_other && node.is_connected && !node.unreachable_servers.contains(&server)
        };
        // As for messages, one holder is enough only if the roster has no third server.
        let min_holder_count = if roster.servers.iter().filter(|server| !server.retired).count() > 2 { 2 } else { 1 };
        let storage = self.node.get_storage_mut();
        let unfetched_file_count =
            storage.read(|connection| count_unfetched_files(connection, min_holder_count, is_available)).ok();
        let report = StatusReport {
            alerts: Vec::new(),
            name: config.name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_s: (now - self.node_start).as_secs_f64(),
            warnings,
            server_names: roster.servers.iter().map(|server| server.name.clone()).collect(),
            retired_servers: retired_servers.map(|server| server.name.clone()).collect(),
            links: links.map(|link| LinkConfig { mtu_bytes: Some(link.get_mtu_bytes()), ..link.clone() }).collect(),
            net_names: self.resolved.net_indexes.iter().map(|&index| config.nets[index].name.clone()).collect(),
            calls: (0..self.resolved.link_indexes.len()).map(|link| self.find_call_status(LinkId(link))).collect(),
            is_mobile: config.mobile,
            radio: self.get_radio_status(now),
            modems: config.modems.clone(),
            adapters: adapters_by_name.into_values().collect(),
            database_bytes,
            unfetched_file_count,
            conflicting_messages: self.conflict_count,
            urgent_only_rooms: roster.list_room_names(&node.urgent_only_rooms),
            busiest_rooms: roster.list_room_names(&node.busiest_rooms),
            node,
        };
        self.alert_tracker.add_alerts(report)
    }
}

/// Returns a warning if `database_bytes` is above the limit.
fn check_size_limit(config: RetentionConfig, database_bytes: u64) -> Option<String> {
    let max_bytes = config.max_bytes.filter(|&max_bytes| database_bytes > max_bytes)?;
    let min_days = config.min_days.unwrap_or(config.days);
    Some(format!(
        "the database exceeds retention.max_bytes {max_bytes}; only text older than {min_days} days is being deleted"
    ))
}
