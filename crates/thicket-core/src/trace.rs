//! The protocol log, which is emitted at the `trace` level and contains no message text.

use std::fmt;

use crate::config::Config;
use crate::message::LinkId;
use crate::time::Instant;

/// Logs something that arrived on `link` or happened to its session.
pub(crate) fn trace_link_event(now: Instant, config: &Config, link: LinkId, description: fmt::Arguments) {
    tracing::trace!(
        "t_ms={} server={} peer={} link={} {description}",
        now.as_micros() / 1000,
        config.server.0,
        config.links[link.0].peer.0,
        link.0
    );
}
