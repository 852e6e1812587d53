//! Logs changes of status. The report holds neither message text nor keys, so the log cannot either.

use std::time::Duration;

use anyhow::Result;
use thicket_core::LinkState;

use crate::driver::NodeHandle;
use crate::status::{StatusReport, describe_link_state};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn log_status_changes(node: NodeHandle) -> Result<()> {
    let mut previous = StatusReport::default();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let current = node.get_status_report().await?;
        log_differences(&previous, &current);
        previous = current;
    }
}

fn log_differences(previous: &StatusReport, current: &StatusReport) {
    let has_alert = |report: &StatusReport, id: &str| report.alerts.iter().any(|alert| alert.id == id);
    for alert in current.alerts.iter().filter(|alert| !has_alert(previous, &alert.id)) {
        tracing::warn!(alert = alert.problem, action = alert.action, "alert raised");
    }
    for alert in previous.alerts.iter().filter(|alert| !has_alert(current, &alert.id)) {
        tracing::info!(alert = alert.problem, "alert cleared");
    }
    let has_same_links = previous.links == current.links;
    for (index, (config, status)) in current.list_links().enumerate() {
        if has_same_links && previous.node.links.get(index).is_some_and(|link| link.state == status.state) {
            continue;
        }
        let (link, peer, state) = (&config.name, &config.peer, describe_link_state(&status.state));
        match status.state {
            LinkState::Unresponsive | LinkState::Incompatible(_) => tracing::warn!(link, peer, state, "link changed"),
            LinkState::Up | LinkState::Connecting => tracing::info!(link, peer, state, "link changed"),
            LinkState::Standby => tracing::debug!(link, peer, state, "link changed"),
        }
    }
    if previous.node.is_shedding != current.node.is_shedding {
        tracing::warn!(active = current.node.is_shedding, "overload changed");
    }
    if previous.node.is_catching_up != current.node.is_catching_up {
        let (active, missing_count) = (current.node.is_catching_up, current.node.missing_count);
        tracing::info!(active, missing_count, "catch-up changed");
    }
}
