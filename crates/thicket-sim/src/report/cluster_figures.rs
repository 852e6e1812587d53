//! The figures that only a run of real processes has: resource use, and the lag of the test equipment.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::lag::LagSummary;

/// Above this 99th percentile, lag is no longer negligible beside the latency of a link.
const MAX_NEGLIGIBLE_LAG_MS: f64 = 250.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterFigures {
    pub time_scale: f64,
    /// From the modelled arrival of a frame until the emulator sent it, in scenario time.
    pub emulator_lag: LagSummary,
    /// From the time of a workload action until it was passed to its node's client, in scenario time.
    pub client_lag: LagSummary,
    /// The scenario time that it took to launch all the processes of one host.
    pub launch_duration_s: f64,
    pub unroutable_datagrams: u64,
    /// The number of failed sends and hints, by cause.
    pub request_errors: BTreeMap<String, u64>,
    /// By node name.
    pub nodes: BTreeMap<String, NodeUsage>,
}

/// The resources that all processes of one node used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeUsage {
    /// The largest sample of resident anonymous memory.
    pub peak_private_bytes: u64,
    pub cpu_s: f64,
    /// The time for which threads were runnable without a core.
    pub core_wait_s: f64,
    /// The part of `uptime_s` whose samples found a thread in an uninterruptible wait.
    pub disk_wait_s: f64,
    /// The scenario time for which a process existed.
    pub uptime_s: f64,
    /// The largest use of one core in a minute of scenario time, or 0 if no process ran for that long.
    pub peak_cpu_percent: f64,
}

impl NodeUsage {
    pub fn merge_usage(&mut self, other: &Self) {
        self.peak_private_bytes = self.peak_private_bytes.max(other.peak_private_bytes);
        self.cpu_s += other.cpu_s;
        self.core_wait_s += other.core_wait_s;
        self.disk_wait_s += other.disk_wait_s;
        self.uptime_s += other.uptime_s;
        self.peak_cpu_percent = self.peak_cpu_percent.max(other.peak_cpu_percent);
    }
}

impl ClusterFigures {
    /// Adds the figures of another host, or of another start of the same host.
    pub fn merge_figures(&mut self, other: &Self) {
        self.time_scale = other.time_scale;
        self.emulator_lag.merge_summary(&other.emulator_lag);
        self.client_lag.merge_summary(&other.client_lag);
        self.launch_duration_s = self.launch_duration_s.max(other.launch_duration_s);
        self.unroutable_datagrams += other.unroutable_datagrams;
        for (cause, count) in &other.request_errors {
            *self.request_errors.entry(cause.clone()).or_default() += count;
        }
        for (name, usage) in &other.nodes {
            self.nodes.entry(name.clone()).or_default().merge_usage(usage);
        }
    }

    /// Returns the label and the text of each line of the summary.
    pub fn list_rows(&self) -> Vec<(&'static str, String)> {
        let get_mean_cpu_percent = |usage: &NodeUsage| 100.0 * usage.cpu_s / usage.uptime_s.max(1.0);
        let mut rows = vec![
            ("private memory", self.summarize_nodes(" MB", |usage| usage.peak_private_bytes as f64 / 1e6)),
            ("CPU, whole run", self.summarize_nodes("% of a core", get_mean_cpu_percent)),
            ("CPU, busiest minute", self.summarize_nodes("% of a core", |usage| usage.peak_cpu_percent)),
            ("time scale", self.time_scale.to_string()),
            ("launch duration", format!("{:.1} s", self.launch_duration_s)),
            ("emulator lag", self.emulator_lag.to_string()),
            ("client lag", self.client_lag.to_string()),
        ];
        if self.unroutable_datagrams > 0 {
            rows.push(("unroutable datagrams", self.unroutable_datagrams.to_string()));
        }
        rows.extend(self.request_errors.iter().map(|(cause, count)| ("failed requests", format!("{count}, {cause}"))));
        if self.emulator_lag.p99_ms.max(self.client_lag.p99_ms) > MAX_NEGLIGIBLE_LAG_MS {
            let advice = "the host was overloaded, which inflates the latencies; lower --time-scale or add hosts";
            rows.push(("warning", advice.to_owned()));
        }
        rows
    }

    fn summarize_nodes(&self, unit: &str, get_value: impl Fn(&NodeUsage) -> f64) -> String {
        let mut values: Vec<_> = self.nodes.iter().map(|(name, usage)| (get_value(usage), name)).collect();
        values.sort_by(|first, second| first.0.total_cmp(&second.0));
        values.last().map_or("not measured".to_owned(), |(maximum, name)| {
            format!("median {:.2}{unit}, max {maximum:.2}{unit} ({name})", values[values.len() / 2].0)
        })
    }
}

impl fmt::Display for ClusterFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.list_rows().iter().try_for_each(|(label, text)| writeln!(formatter, "{label}: {text}"))
    }
}
