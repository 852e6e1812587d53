//! Plain-text summaries for the terminal.

use std::fmt;

use super::format::{
    describe_run, describe_undelivered, format_count, format_latency, format_load, format_names, format_percent,
    format_percentiles, list_latency_rows,
};
use super::time_tables::write_time_tables;
use super::{Report, Resource, Verdict};
use crate::analysis::{Bounds, CutLoad, Resilience};
use crate::scenario::Medium;

/// The JSON output has the complete lists.
const MAX_LISTED_ENTRIES: usize = 10;

impl fmt::Display for Report<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (replies, latency) = (&self.check.replies, &self.check.latency);
        writeln!(formatter, "{}: {}\n", self.scenario_name, describe_run(self))?;
        describe_undelivered(self).into_iter().try_for_each(|text| writeln!(formatter, "UNDELIVERED: {text}\n"))?;
        let rows = list_latency_rows(self);
        if !rows.is_empty() {
            write_latency_row(formatter, "latency", "deliveries", ["p50", "p95", "p99", "max"])?;
            for (label, summary) in rows {
                write_latency_row(formatter, label, &format_count(summary.count), format_percentiles(&summary))?;
            }
            writeln!(formatter)?;
        }
        write_time_tables(formatter, self)?;
        if let Some(name) = &latency.worst_server {
            let scope = if self.check.undelivered_count > 0 { " with a path" } else { "" };
            writeln!(formatter, "worst server{scope}: {name}, p99 {}", format_latency(latency.worst_server_p99_s, 1))?;
        }
        if let Some(name) = latency.worst_bystander_server.as_ref().filter(|_| latency.nodes_with_outages > 0) {
            let p99 = format_latency(latency.worst_server_bystander_p99_s, 1);
            writeln!(formatter, "worst server as a bystander: {name}, p99 {p99}")?;
        }
        let [saved, busy, urgent_busy, failed] =
            [replies.ack, replies.busy, replies.urgent_busy, replies.error].map(format_count);
        writeln!(formatter, "sends: {saved} saved, {busy} refused ({urgent_busy} urgent), {failed} failed")?;
        let [shown, dropped] = [self.check.hint_shown, self.check.hint_dropped].map(format_count);
        writeln!(formatter, "hints: {shown} shown, {dropped} dropped")?;
        writeln!(formatter, "wire bytes: {}", format_count(self.totals.offered_wire_bytes))?;
        if let Some(bit_count) = self.check.frames.and_then(|frames| frames.net_wire_bits_per_message) {
            writeln!(formatter, "net wire bits for each message on a net: {}", format_count(bit_count))?;
        }
        let nets =
            self.resources.iter().filter(|activity| matches!(activity.resource, Resource::Medium(Medium::Net(_))));
        let describe_net = |net: &super::ResourceActivity| {
            let (load, collisions) =
                (format_load(net.utilization, net.budget_share), format_percent(net.collision_share));
            format!("{}: {}, {}, {load}, {collisions} of receptions collided", net.name, net.users, net.format_rate())
        };
        if !self.scenario.nets.is_empty() {
            write_list(formatter, "nets, busiest first", Vec::from_iter(nets.map(describe_net)).iter())?;
        }
        if let Some(cut) = self.bounds.congested_cuts.first() {
            writeln!(formatter, "congested cuts: {}, the fullest is {cut}", self.bounds.congested_cuts.len())?;
        }
        for verdict in [Verdict::Kept, Verdict::NotChecked, Verdict::Violated] {
            let promises = self.verdicts.iter().filter(|(_, actual)| **actual == verdict);
            let titles: Vec<_> = promises.map(|(promise, _)| promise.get_title().to_lowercase()).collect();
            if !titles.is_empty() {
                writeln!(formatter, "promises {}: {}", verdict.get_label(), titles.join("; "))?;
            }
        }
        self.check.violations.iter().try_for_each(|violation| writeln!(formatter, "  {violation}"))
    }
}

impl CutLoad {
    /// A monthly budget can leave less than 1 bps.
    pub fn format_rates(&self) -> String {
        let precision = if self.capacity_bps < 10.0 { 2 } else { 0 };
        format!("{:.precision$} of {:.precision$} bps", self.demand_bps, self.capacity_bps)
    }
}

impl fmt::Display for CutLoad {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} ({})", format_names(&self.nodes), self.format_rates())
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            formatter,
            "load: {:.2} messages/s, mean fan-out {:.1} servers",
            self.messages_per_s, self.mean_fan_out
        )?;
        let [p50, _, p99, _] = format_percentiles(&self.floor);
        writeln!(formatter, "latency floor: p50 {p50}, p99 {p99}")?;
        let [with_parity, with_resends] =
            [self.floor_with_parity, self.floor_with_resends].map(|floor| format_latency(floor.p99, floor.count));
        writeln!(
            formatter,
            "latency floor with loss: p99 {with_parity} with ideal parity, {with_resends} with ideal resends"
        )?;
        if let (Some(rate), Some(cut)) = (self.max_messages_per_s, &self.tightest_cut) {
            let precision = if rate < 0.1 { 4 } else { 1 };
            writeln!(formatter, "capacity bound: {rate:.precision$} messages/s, limited by {cut}")?;
        }
        match self.catch_up_s {
            Some(0.0) => {}
            Some(seconds) => writeln!(formatter, "catch-up bound: {seconds:.0} s")?,
            None => writeln!(formatter, "catch-up bound: infinite, since live traffic fills a partitioned cut")?,
        }
        write_list(formatter, "cuts more than 80% full", self.congested_cuts.iter())
    }
}

impl fmt::Display for Resilience {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if !self.disconnected_nodes.is_empty() {
            writeln!(formatter, "disconnected even without faults: {}", format_names(&self.disconnected_nodes))?;
        }
        for (subject, failures) in [("links", &self.critical_links), ("relays", &self.critical_relays)] {
            let entries = failures
                .iter()
                .map(|failure| format!("{}: {}", failure.name, format_names(&failure.disconnected_nodes)));
            write_list(formatter, &format!("{subject} whose loss disconnects a server"), entries)?;
        }
        Ok(())
    }
}

fn write_latency_row(
    formatter: &mut fmt::Formatter,
    label: &str,
    count: &str,
    [p50, p95, p99, max]: [impl fmt::Display; 4],
) -> fmt::Result {
    writeln!(formatter, "{label:<22}{count:>12}{p50:>11}{p95:>11}{p99:>11}{max:>11}")
}

fn write_list(
    formatter: &mut fmt::Formatter,
    title: &str,
    entries: impl ExactSizeIterator<Item: fmt::Display>,
) -> fmt::Result {
    let entry_count = entries.len();
    writeln!(formatter, "{title}: {entry_count}")?;
    entries.take(MAX_LISTED_ENTRIES).try_for_each(|entry| writeln!(formatter, "  {entry}"))?;
    if entry_count > MAX_LISTED_ENTRIES {
        writeln!(formatter, "  and {} more", entry_count - MAX_LISTED_ENTRIES)?;
    }
    Ok(())
}
