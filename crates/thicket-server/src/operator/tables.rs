//! Arranges the status report in tables, for the terminal and for the operator's page.

use thicket_core::{BitClass, BitCounts, Status};

use crate::status::{StatusReport, compute_allowed_bps, describe_link_state, format_seconds};

pub(super) struct Table {
    pub title: &'static str,
    pub header: Vec<String>,
    pub rows: Vec<Vec<String>>,
}

impl Table {
    fn new<const N: usize>(title: &'static str, header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Self {
        Self { title, header: header.map(str::to_owned).into(), rows: rows.map(Vec::from).collect() }
    }
}

impl StatusReport {
    pub(super) fn list_summary_fields(&self) -> [(&'static str, String); 9] {
        let counters = &self.node.counters;
        let is_late = self.node.lag.is_some() || self.alerts.iter().any(|alert| alert.id.ends_with(" queue"));
        let load = match (self.node.is_shedding, is_late) {
            (true, _) => "overloaded, so sends may be refused",
            (false, true) => "more than a link carries",
            (false, false) => "normal",
        };
        let describe_unsent = |counts| match counts {
            // An undeclared gap would hold the later messages at the other camps.
            (0, _) if self.node.is_catching_up => {
                "0 messages, but do not close this camp while it catches up".to_owned()
            }
            (0, _) if let Some(count @ 1..) = self.unfetched_file_count => {
                format!(
                    "0 messages, but closing this camp can lose {count} photos or files that lack two known copies at other camps"
                )
            }
            (0, _) => "0 messages, so closing this camp loses none".to_owned(),
            (count, unforwarded_count) => {
                format!("{unforwarded_count} messages wait for a neighbour, and {count} lack two copies at other camps")
            }
        };
        let unsent = self.node.unsent_count.zip(self.node.unforwarded_count).map(describe_unsent);
        let format_if_running = |text: String| format_optional(self.node.storage_error.is_none().then_some(text));
        let (server_count, retired_count) = (self.server_names.len(), self.retired_servers.len());
        [
            ("Server", format!("{}, Thicket {}, up {}", self.name, self.version, format_seconds(self.uptime_s))),
            ("Roster", format!("{} active, {retired_count} retired", server_count.saturating_sub(retired_count))),
            (
                "Urgent only",
                if self.urgent_only_rooms.is_empty() {
                    "no room".to_owned()
                } else {
                    self.urgent_only_rooms.join(", ")
                },
            ),
            ("Catch-up", describe_catch_up(&self.node)),
            ("Up to date", describe_freshness(&self.node)),
            ("Unsent", unsent.unwrap_or_else(|| "unknown, because the database cannot be read".to_owned())),
            (
                "Load",
                format_if_running(format!(
                    "{load}; {} sends refused, {} hints dropped",
                    counters.refused_sends, counters.dropped_hints
                )),
            ),
            (
                "Parents",
                format_if_running(format!(
                    "{} replaced after a failure, {} changed for balance",
                    counters.repairs, counters.moves
                )),
            ),
            ("Database", format_optional(self.database_bytes.map(|bytes| format!("{:.1} MB", bytes as f64 / 1e6)))),
        ]
    }

    pub(super) fn list_tables(&self) -> impl Iterator<Item = Table> {
        let tables = [
            self.build_link_table(),
            self.build_call_table(),
            self.build_net_table(),
            self.build_station_table(),
            self.build_condition_table(),
            self.build_budget_table(),
            self.build_frame_table(),
            self.build_adapter_table(),
            self.build_tree_table(),
        ];
        tables.into_iter().filter(|table| !table.rows.is_empty())
    }

    fn build_link_table(&self) -> Table {
        let header = [
            "link",
            "peer",
            "state",
            "last heard",
            "budget left",
            "measured rate",
            "round trip",
            "loss",
            "queue delay",
            "backlog",
        ];
        let rows = self.list_links().map(|(config, status)| {
            [
                config.name.clone(),
                config.peer.clone(),
                describe_link_state(&status.state),
                format_last_heard(status.last_heard_s),
                format_optional(status.remaining_budget_bytes.map(|bytes| format!("{:.1} kB", bytes as f64 / 1e3))),
                format!("{:.0} of {} bps", status.measured_bps, config.bps),
                format_optional(status.round_trip_s.map(format_seconds)),
                format_percent(status.loss),
                format_seconds(status.queue_delay_s),
                status.backlog.to_string(),
            ]
        });
        Table::new("Links", header, rows)
    }

    fn build_call_table(&self) -> Table {
        let rows = self.links.iter().zip(&self.calls).filter_map(|(config, status)| {
            let status = status.as_ref()?;
            let state = if status.is_connected {
                "connected"
            } else if status.is_dialing {
                "dialling"
            } else {
                "idle"
            };
            let counts =
                [status.call_count, status.dial_count, status.failure_count.into()].map(|count| count.to_string());
            let [call_count, dial_count, failure_count] = counts;
            Some([config.name.clone(), state.to_owned(), call_count, dial_count, failure_count])
        });
        Table::new("Calls", ["link", "state", "calls", "attempts", "failed since last heard"], rows)
    }

    fn build_net_table(&self) -> Table {
        let header = ["net", "coordinator", "parent", "cycle", "queue delay", "frames sent", "received", "unreadable"];
        let rows = self.list_nets().map(|(name, net)| {
            [
                name.clone(),
                format_optional(net.coordinator.map(|server| self.get_server_name(server))),
                format_optional(net.parent.map(|server| self.get_server_name(server))),
                format_seconds(net.cycle_s),
                format_seconds(net.queue_delay_s),
                net.counters.sent_frames.to_string(),
                net.counters.received_frames.to_string(),
                net.counters.unreadable_frames.to_string(),
            ]
        });
        Table::new("Nets", header, rows)
    }

    fn build_station_table(&self) -> Table {
        let stations = self.list_nets().flat_map(|(name, net)| net.stations.iter().map(move |station| (name, station)));
        let rows = stations.map(|(name, station)| {
            let (server, is_child) =
                (self.get_server_name(station.server), if station.is_child { "yes" } else { "no" });
            [name.clone(), server.to_owned(), format_last_heard(station.last_heard_s), is_child.to_owned()]
        });
        Table::new("Stations", ["net", "station", "last heard", "child"], rows)
    }

    fn build_condition_table(&self) -> Table {
        let header = ["link", "goodput", "availability", "mean outage", "longest frame", "takes turns"];
        let rows = self.list_links().map(|(config, status)| {
            [
                config.name.clone(),
                format!("{:.0} bps", status.goodput_bps),
                format_percent(status.availability),
                format_seconds(status.mean_outage_s),
                format!("{} of {} bytes", status.max_frame_bytes, config.get_mtu_bytes()),
                if status.is_alternating { "yes" } else { "no" }.to_owned(),
            ]
        });
        Table::new("Link conditions", header, rows)
    }

    fn build_budget_table(&self) -> Table {
        let build_row = |name: String, allowed_bps: f64, bits: BitCounts| {
            let allowed_bits = (allowed_bps * self.uptime_s).max(1.0);
            let counts = [bits.get_total()].into_iter().chain(bits.iter().map(|(_, count)| count));
            [name].into_iter().chain(counts.map(|count| format_percent(count as f64 / allowed_bits))).collect()
        };
        let link_rows = self.list_links().map(|(config, status)| {
            build_row(config.name.clone(), compute_allowed_bps(config.bps, config.budget), status.counters.sent_bits)
        });
        let modem_rows = self.modems.iter().map(|modem| {
            let mut bits = BitCounts::default();
            let links = self.list_links().filter(|(config, _)| config.modem.as_ref() == Some(&modem.name));
            links.for_each(|(_, status)| bits.add_counts(&status.counters.sent_bits));
            build_row(format!("modem {}", modem.name), compute_allowed_bps(modem.bps, modem.budget), bits)
        });
        Table {
            title: "Budget use since the start",
            header: ["link", "total"].iter().chain(&BitClass::NAMES).map(|name| name.replace('_', " ")).collect(),
            rows: link_rows.chain(modem_rows).collect(),
        }
    }

    fn build_frame_table(&self) -> Table {
        let header = [
            "link",
            "sent",
            "lost",
            "received",
            "unauthenticated",
            "replayed",
            "late",
            "echoed",
            "malformed",
            "sessions",
        ];
        let rows = self.list_links().map(|(config, status)| {
            let counters = &status.counters;
            [
                config.name.clone(),
                counters.sent_frames.to_string(),
                counters.lost_frames.to_string(),
                counters.received_frames.to_string(),
                counters.unauthenticated_datagrams.to_string(),
                counters.replayed_datagrams.to_string(),
                counters.late_frames.to_string(),
                counters.echoed_datagrams.to_string(),
                counters.malformed_frames.to_string(),
                counters.established_sessions.to_string(),
            ]
        });
        Table::new("Frames", header, rows)
    }

    fn build_adapter_table(&self) -> Table {
        let rows = self.adapters.iter().map(|adapter| {
            [
                adapter.name.clone(),
                if adapter.error.is_some() { "failing" } else { "ok" }.to_owned(),
                adapter.unsent_datagrams.to_string(),
                adapter.unmatched_datagrams.to_string(),
                format_optional(adapter.transmitted_datagrams),
                adapter.failure_count.to_string(),
            ]
        });
        Table::new(
            "Adapters",
            ["adapter", "state", "dropped on send", "from unknown address", "transmitted", "failures"],
            rows,
        )
    }

    fn build_tree_table(&self) -> Table {
        let rows = self.node.trees.iter().enumerate().map(|(index, tree)| {
            let children: Vec<_> = tree.children.iter().map(|&link| self.get_link_name(link)).collect();
            [
                index.to_string(),
                format_optional(tree.root.map(|root| self.get_server_name(root))),
                tree.depth.to_string(),
                format_optional(tree.parent.map(|link| self.get_link_name(link))),
                format_optional((!children.is_empty()).then(|| children.join(", "))),
            ]
        });
        Table::new("Trees", ["tree", "root", "depth", "parent link", "child links"], rows)
    }
}

fn describe_freshness(status: &Status) -> String {
    match [status.up_to_date_age_s, status.all_up_to_date_age_s].map(|age_s| age_s.map(format_seconds)) {
        [Some(age), Some(all_age)] if age == all_age => format!("as of {age} ago"),
        [Some(age), Some(all_age)] => {
            format!("as of {age} ago; for the most distant or rarely heard camp, as of {all_age} ago")
        }
        [Some(age), None] => format!("as of {age} ago; not confirmed yet for the most distant or a returning camp"),
        [None, _] => "not confirmed since the start".to_owned(),
    }
}

fn describe_catch_up(status: &Status) -> String {
    match (status.is_catching_up, status.missing_count, status.catch_up_remaining_s) {
        _ if status.storage_error.is_some() => "nothing is received until storage recovers".to_owned(),
        _ if !status.is_connected && status.links.len() + status.nets.len() > 0 => {
            "unknown while no other server answers".to_owned()
        }
        (false, count, _) if let Some(lag) = status.lag => {
            format!(
                "{} behind, with up to {} messages on their way",
                format_seconds(lag.delay_s.into()),
                count.max(lag.message_count.into())
            )
        }
        (false, 0, _) => "no message is known to be missing".to_owned(),
        (false, count, _) => format!("up to {count} messages in transit"),
        (true, 0, _) => "checking with the other servers for missed messages".to_owned(),
        (true, count, None) => format!("up to {count} messages missing, no estimate yet"),
        (true, count, Some(seconds)) => {
            format!("up to {count} messages missing, about {} left", format_seconds(seconds))
        }
    }
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

fn format_last_heard(seconds: Option<f64>) -> String {
    seconds.map_or_else(|| "never".to_owned(), |seconds| format!("{} ago", format_seconds(seconds)))
}

fn format_percent(fraction: f64) -> String {
    format!("{:.1}%", fraction * 100.0)
}
