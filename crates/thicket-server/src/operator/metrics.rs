//! Prometheus metrics, derived from one status report.

use prometheus::core::{MetricVec, MetricVecBuilder};
use prometheus::{GaugeVec, IntCounterVec, Opts, Registry, TextEncoder};
use thicket_core::{LinkState, LinkStatus, NetStatus};

use crate::config::LinkConfig;
use crate::status::{StatusReport, compute_allowed_bps};

pub(super) const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

type Labels = Vec<(&'static str, String)>;

struct Metrics<'a> {
    registry: Registry,
    report: &'a StatusReport,
}

pub(super) fn encode_metrics(report: &StatusReport) -> String {
    let mut metrics = Metrics { registry: Registry::new(), report };
    metrics.add_node_metrics();
    metrics.add_link_metrics();
    metrics.add_net_metrics();
    metrics.add_adapter_metrics();
    TextEncoder::new().encode_to_string(&metrics.registry.gather()).expect("gather omits empty families")
}

fn build_labels<const N: usize>(labels: [(&'static str, &str); N]) -> Labels {
    labels.map(|(name, value)| (name, value.to_owned())).into()
}

impl Metrics<'_> {
    fn add_node_metrics(&mut self) {
        let StatusReport { node, uptime_s, database_bytes, warnings, .. } = self.report;
        let missing_count = if node.storage_error.is_some() { f64::NAN } else { node.missing_count as f64 };
        let [unsent_count, unforwarded_count] =
            [node.unsent_count, node.unforwarded_count].map(|count| count.map_or(f64::NAN, |count| count as f64));
        for (name, help, value) in [
            ("uptime_seconds", "Time since the server started", *uptime_s),
            ("storage_failing", "1 while writes fail", node.storage_error.is_some().into()),
            ("database_bytes", "Size without free pages", database_bytes.map_or(f64::NAN, |bytes| bytes as f64)),
            ("warnings", "Number of warnings in the status report", warnings.len() as f64),
            ("catching_up", "1 while the history may be incomplete", node.is_catching_up.into()),
            ("catch_up_remaining_seconds", "Estimate, or NaN", node.catch_up_remaining_s.unwrap_or(f64::NAN)),
            ("missing_messages", "Upper bound of the messages not yet received, or NaN", missing_count),
            ("unsent_messages", "Own messages that lack two copies at other servers, or NaN", unsent_count),
            ("unforwarded_messages", "Own messages that wait for a neighbour, or NaN", unforwarded_count),
            ("connected", "1 while any other server answers", node.is_connected.into()),
            ("unreachable_servers", "Servers to which there is no path", node.unreachable_servers.len() as f64),
            ("behind_seconds", "Delay that a neighbour reports, or 0", node.lag.map_or(0, |lag| lag.delay_s).into()),
            (
                "up_to_date_age_seconds",
                "Time since it was last known to be up to date, or NaN",
                node.up_to_date_age_s.unwrap_or(f64::NAN),
            ),
            ("shedding", "1 while overload drops all hints", node.is_shedding.into()),
        ] {
            self.add_gauges(name, help, [(Labels::new(), value)]);
        }
        for (name, help, value) in [
            ("refused_sends", "Sends answered with busy", node.counters.refused_sends),
            ("dropped_hints", "Typing and presence hints dropped", node.counters.dropped_hints),
            ("duplicate_messages", "Messages received again", node.counters.duplicate_messages),
            ("conflicting_messages", "Different messages under a stored ID", self.report.conflicting_messages),
            ("tree_repairs", "Parents lost to a failure", node.counters.repairs),
            ("tree_moves", "Parents changed for balance", node.counters.moves),
        ] {
            self.add_counters(name, help, [(Labels::new(), value)]);
        }
        let trees = node.trees.iter().enumerate();
        let depths = trees.map(|(index, tree)| (build_labels([("tree", &index.to_string())]), tree.depth.into()));
        self.add_gauges("tree_depth", "Hops from the root", depths);
    }

    fn add_link_metrics(&mut self) {
        self.add_link_gauges("link_up", "1 while the peer answers", |_, link| (link.state == LinkState::Up).into());
        self.add_link_gauges("link_allowed_bytes_per_second", "The lower of line rate and budget", |config, _| {
            compute_allowed_bps(config.bps, config.budget) / 8.0
        });
        self.add_link_gauges("link_measured_bytes_per_second", "Estimated sending rate", |_, link| {
            link.measured_bps / 8.0
        });
        self.add_link_gauges("link_round_trip_seconds", "Estimate, or NaN", |_, link| {
            link.round_trip_s.unwrap_or(f64::NAN)
        });
        self.add_link_gauges("link_last_heard_seconds", "Time since the peer's last datagram, or NaN", |_, link| {
            link.last_heard_s.unwrap_or(f64::NAN)
        });
        self.add_link_gauges("link_remaining_budget_bytes", "NaN without a budget", |_, link| {
            link.remaining_budget_bytes.map_or(f64::NAN, |bytes| bytes as f64)
        });
        self.add_link_gauges("link_loss_ratio", "Recent fraction of frames lost", |_, link| link.loss);
        self.add_link_gauges("link_queue_delay_seconds", "Age of the oldest live message", |_, link| {
            link.queue_delay_s
        });
        self.add_link_gauges("link_backlog_messages", "Upper bound of what the peer lacks", |_, link| {
            link.backlog as f64
        });
        self.add_link_counters("link_sent_bytes", "Wire bytes offered", "class", |link| {
            link.counters.sent_bits.iter().map(|(class, bit_count)| (class, bit_count / 8))
        });
        self.add_link_counters("link_frames", "Frames by outcome", "outcome", |LinkStatus { counters, .. }| {
            [
                ("sent", counters.sent_frames),
                ("lost", counters.lost_frames),
                ("received", counters.received_frames),
                ("unauthenticated", counters.unauthenticated_datagrams),
                ("replayed", counters.replayed_datagrams),
                ("late", counters.late_frames),
                ("echoed", counters.echoed_datagrams),
                ("malformed", counters.malformed_frames),
            ]
        });
        self.add_link_counters("link_sent_messages", "Messages sent", "attempt", |LinkStatus { counters, .. }| {
            [("first", counters.sent_messages), ("resend", counters.resent_messages)]
        });
    }

    fn add_net_metrics(&mut self) {
        let report = self.report;
        let list_samples = |get_value: fn(&NetStatus) -> f64| {
            report.list_nets().map(move |(name, net)| (build_labels([("net", name)]), get_value(net)))
        };
        let heard_counts = list_samples(|net| net.list_heard_stations().count() as f64);
        self.add_gauges("net_heard_stations", "Stations heard within four cycles", heard_counts);
        self.add_gauges("net_mode_bps", "Rate of the modem's current mode", list_samples(|net| net.mode_bps));
        self.add_gauges(
            "net_queue_delay_seconds",
            "Age of the oldest live message",
            list_samples(|net| net.queue_delay_s),
        );
    }

    fn add_adapter_metrics(&mut self) {
        let adapters = self.report.adapters.iter();
        let states = adapters
            .clone()
            .map(|adapter| (build_labels([("adapter", &adapter.name)]), adapter.error.is_none().into()));
        self.add_gauges("adapter_up", "1 while the socket or TNC works", states);
        let drop_counts = adapters.flat_map(|adapter| {
            [("unsent", adapter.unsent_datagrams), ("unmatched", adapter.unmatched_datagrams)]
                .map(|(reason, count)| (build_labels([("adapter", &adapter.name), ("reason", reason)]), count))
        });
        self.add_counters("adapter_dropped_datagrams", "Datagrams dropped by the adapter", drop_counts);
    }

    fn add_link_gauges(&mut self, name: &str, help: &str, get_value: impl Fn(&LinkConfig, &LinkStatus) -> f64) {
        let samples = self.report.list_links().map(|(config, status)| {
            (build_labels([("link", &config.name), ("peer", &config.peer)]), get_value(config, status))
        });
        self.add_gauges(name, help, samples);
    }

    /// `list_counts` returns a count for each value of the label `label_name`.
    fn add_link_counters<Counts: IntoIterator<Item = (&'static str, u64)>>(
        &mut self,
        name: &str,
        help: &str,
        label_name: &'static str,
        list_counts: impl Fn(&LinkStatus) -> Counts,
    ) {
        let samples = self.report.list_links().flat_map(|(config, status)| {
            list_counts(status).into_iter().map(|(label, count)| {
                (build_labels([("link", &config.name), ("peer", &config.peer), (label_name, label)]), count)
            })
        });
        self.add_counters(name, help, samples);
    }

    fn add_gauges(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (Labels, f64)>) {
        let options = Opts::new(format!("thicket_{name}"), help);
        self.add_family(|names| GaugeVec::new(options, names), samples, |gauge, value| gauge.set(value));
    }

    fn add_counters(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (Labels, u64)>) {
        let options = Opts::new(format!("thicket_{name}_total"), help);
        self.add_family(|names| IntCounterVec::new(options, names), samples, |counter, value| counter.inc_by(value));
    }

    /// All `samples` must have the same label names.
    fn add_family<Builder: MetricVecBuilder + 'static, Value>(
        &mut self,
        create_family: impl FnOnce(&[&str]) -> prometheus::Result<MetricVec<Builder>>,
        samples: impl IntoIterator<Item = (Labels, Value)>,
        set_value: impl Fn(Builder::M, Value),
    ) {
        let mut samples = samples.into_iter().peekable();
        let Some((labels, _)) = samples.peek() else { return };
        let family = create_family(&Vec::from_iter(labels.iter().map(|label| label.0))).expect("the names are valid");
        for (labels, value) in samples {
            set_value(family.with_label_values(&Vec::from_iter(labels.iter().map(|label| &label.1))), value);
        }
        self.registry.register(Box::new(family)).expect("each family has its own name");
    }
}
