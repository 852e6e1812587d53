//! The figures that only the simulator can measure, for `report.json` and the terminal.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use thicket_core::{BitClass, Node, TreeStatus};

use super::observer::{CAUSE_NAMES, DelaySum, DeliveryGroup};
use super::utilization::AirtimeSample;
use super::{ProtocolTotals, Simulator};
use crate::report::{NamedAmount, ProtocolDetails, Tree, format_load, get_actual_link, get_budget_share};

const MAX_REPORTED_LINKS: usize = 30;
const MAX_PRINTED_LINKS: usize = 10;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SimulatorFigures {
    /// Reported in [`ProtocolDetails::counters`].
    #[serde(skip)]
    pub totals: ProtocolTotals,
    pub header_bits_per_crossing: f64,
    pub text_bits_per_crossing: f64,
    /// The mean of a frame's header, acknowledgement and tag.
    pub frame_header_bytes: f64,
    /// The link direction, shared modem or net with the highest utilization in the traffic period. Without a
    /// workload, this is the cost of an idle federation.
    pub busiest_transmitter: Option<NamedAmount>,
    /// The mean seconds of all deliveries, by cause.
    pub mean_delay_s: Vec<NamedAmount>,
    /// Reported in [`ProtocolDetails::tail_delay_by_cause_s`].
    #[serde(skip)]
    pub tail_delay_s: Vec<NamedAmount>,
    /// The link directions on which the slowest 1% of deliveries spent the most time.
    pub tail_links: Vec<TailLink>,
    /// The last two for the deliveries whose ends were neither stopped, cut off nor catching up. Empty without faults.
    pub bystander_tail_delay_s: Vec<NamedAmount>,
    pub bystander_tail_links: Vec<TailLink>,
    /// The mean seconds of the deliveries to the first 90% of each message's receivers, and to the others, by cause.
    pub first_delay_s: Vec<NamedAmount>,
    pub last_delay_s: Vec<NamedAmount>,
    /// By cause, the share of the latter of which it is the largest part.
    pub last_main_cause_shares: Vec<NamedAmount>,
    /// By receiver and link, the time spent there by the deliveries above [`Simulator::set_late_threshold`].
    #[serde(skip)]
    pub late_delays_us: BTreeMap<(usize, usize), u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TailLink {
    pub name: String,
    /// An index in the scenario's links.
    pub index: usize,
    /// Both include the faults that degraded the link in the traffic period.
    pub bps: u32,
    pub loss: f64,
    /// In the traffic period.
    pub utilization: f64,
    /// The largest part of a budget that one window held.
    pub budget_share: f64,
    /// The fraction of the slowest 1% of deliveries that crossed the link.
    pub tail_share: f64,
    /// The mean seconds that those deliveries spent on it, by cause.
    pub delay_s: Vec<NamedAmount>,
}

impl Simulator<'_> {
    /// Attributes the time of each later delivery that takes more than `threshold_us` to the links of its path.
    pub fn set_late_threshold(&mut self, threshold_us: u64) {
        self.update_observer().paths.delays.late_threshold_us = threshold_us;
    }

    /// Returns the part of a report that the nodes and the delay tracer supply, with utilization over `interval`.
    pub(super) fn compute_details(&mut self, interval: &AirtimeSample) -> ProtocolDetails {
        self.update_observer();
        let (totals, paths) = (self.compute_totals(), &self.observer.as_ref().expect("no batch is running").paths);
        let sums = &paths.delays.sums;
        let [(tail, tail_links), (bystander_tail, bystander_tail_links)] =
            [&sums.all, &sums.bystanders].map(|group| self.describe_tail(group, interval));
        let get_main_cause_share = |(name, count)| NamedAmount::new(name, count as f64 / sums.last.count.max(1) as f64);

        let get_mean_bits = |class, count: u64| totals.sent_bits.get(class) as f64 / count.max(1) as f64;
        let frame_classes = [BitClass::FrameHeader, BitClass::Acknowledgement].into_iter();
        let get_tail_delay =
            |link: &TailLink| NamedAmount::new(&link.name, link.tail_share * sum_amounts(&link.delay_s));
        ProtocolDetails {
            trees: self.list_trees(),
            datagram_bits: totals.list_datagram_bits(),
            tail_delay_by_cause_s: list_mean_delays(&tail),
            tail_delay_by_link_s: tail_links.iter().map(get_tail_delay).collect(),
            healthy_path_check_count: paths.healthy_paths.check_count,
            counters: totals.list_counters(),
            cluster: None,
            simulator: Some(SimulatorFigures {
                totals,
                header_bits_per_crossing: get_mean_bits(BitClass::MessageHeader, totals.sent_messages),
                text_bits_per_crossing: get_mean_bits(BitClass::Text, totals.sent_messages),
                frame_header_bytes: frame_classes.map(|class| get_mean_bits(class, totals.sent_frames) / 8.0).sum(),
                busiest_transmitter: interval.find_busiest_transmitter(self.scenario),
                mean_delay_s: list_mean_delays(&sums.all.sum),
                tail_delay_s: list_mean_delays(&tail),
                tail_links,
                bystander_tail_delay_s: list_mean_delays(&bystander_tail),
                bystander_tail_links,
                first_delay_s: list_mean_delays(&sums.first),
                last_delay_s: list_mean_delays(&sums.last),
                last_main_cause_shares: CAUSE_NAMES
                    .into_iter()
                    .zip(sums.last_main_cause_counts)
                    .map(get_main_cause_share)
                    .collect(),
                late_delays_us: paths.delays.late_delays_us.clone(),
            }),
        }
    }

    /// Returns the sum over the slowest 1% of `group`, and the links on which those spent the most time.
    fn describe_tail(&self, group: &DeliveryGroup, interval: &AirtimeSample) -> (DelaySum, Vec<TailLink>) {
        let (tail, tail_by_link) = group.sum_tail();
        let mut tail_by_link: Vec<_> = tail_by_link.into_iter().collect();
        tail_by_link.sort_by_key(|(_, sum)| Reverse(sum.totals_ms.iter().sum::<u64>()));
        tail_by_link.truncate(MAX_REPORTED_LINKS);
        let build_tail_link = |((index, from), sum): ((usize, usize), DelaySum)| TailLink {
            name: super::utilization::format_direction(self.scenario, index, from),
            index,
            bps: get_actual_link(self.scenario, index).bps,
            loss: get_actual_link(self.scenario, index).loss,
            budget_share: get_budget_share(&self.links.get_sender_counters(index, from)),
            utilization: interval.compute_link_utilization(self.scenario, index, from),
            tail_share: sum.count as f64 / tail.count as f64,
            delay_s: list_mean_delays(&sum),
        };
        (tail, tail_by_link.into_iter().map(build_tail_link).collect())
    }

    /// Returns the current spanning trees of the running nodes.
    pub fn list_trees(&self) -> Vec<Tree> {
        let mut trees = vec![Tree::default(); self.options.tree_count];
        for node in 0..self.hosts.len() {
            add_to_trees(
                &mut trees,
                node,
                &self.hosts[node].link_indexes,
                &self.get_node(node).map(Node::list_trees).unwrap_or_default(),
            );
        }
        trees
    }
}

/// Adds `node` or its parent link to each tree. `link_indexes` has the scenario's index of each of its links.
pub fn add_to_trees(trees: &mut [Tree], node: usize, link_indexes: &[usize], statuses: &[TreeStatus]) {
    for (tree, tree_status) in trees.iter_mut().zip(statuses) {
        match tree_status.parent {
            Some(link) => tree.links.extend(link_indexes.get(link.0)),
            None => tree.roots.push(node),
        }
    }
}

fn list_mean_delays(sum: &DelaySum) -> Vec<NamedAmount> {
    let means_s = sum.totals_ms.map(|total_ms| total_ms as f64 / 1000.0 / sum.count.max(1) as f64);
    CAUSE_NAMES.into_iter().zip(means_s).map(|(name, mean_s)| NamedAmount::new(name, mean_s)).collect()
}

fn sum_amounts(amounts: &[NamedAmount]) -> f64 {
    amounts.iter().map(|entry| entry.amount).sum()
}

impl fmt::Display for SimulatorFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let ProtocolTotals { announced_messages, pulled_messages, .. } = self.totals;
        let ProtocolTotals { sent_bits, sent_frames, lost_frames, resent_messages, repairs, moves, .. } = self.totals;
        let percent_per_bit = 100.0 / sent_bits.get_total().max(1) as f64;
        let shares = sent_bits.iter().map(|(name, bits)| format!("{name} {:.1}%", bits as f64 * percent_per_bit));
        writeln!(formatter, "wire bits on links: {}", shares.collect::<Vec<_>>().join(", "))?;
        writeln!(
            formatter,
            "per crossing: {:.1} text bits, {:.1} header bits; per frame: {:.1} bytes of header, acknowledgement and tag",
            self.text_bits_per_crossing, self.header_bits_per_crossing, self.frame_header_bytes
        )?;
        writeln!(
            formatter,
            "frames: {sent_frames}, {lost_frames} lost; resends: {resent_messages}; repairs: {repairs}; moves: {moves}; \
             announcements: {announced_messages}; pulls: {pulled_messages}"
        )?;
        if let ProtocolTotals {
            net_frames: frames @ 1..,
            net_source_symbols,
            net_repair_symbols,
            net_sessions,
            net_terms,
            ..
        } = self.totals
        {
            let symbols = format!("{net_source_symbols} source and {net_repair_symbols} repair symbols");
            writeln!(
                formatter,
                "on nets: {frames} frames, {symbols}; joins: {net_sessions}; coordinator terms: {net_terms}"
            )?;
        }
        if let Some(NamedAmount { name, amount }) = &self.busiest_transmitter {
            writeln!(formatter, "busiest transmitter in the traffic period: {name}, {:.2}%", 100.0 * amount)?;
        }
        if self.tail_links.is_empty() {
            return Ok(());
        }
        writeln!(formatter, "\n  total  {}  (mean seconds)", CAUSE_NAMES.join("  "))?;
        write_delay_row(formatter, &self.mean_delay_s, format_args!("all deliveries"))?;
        write_tail(formatter, "slowest 1%", &self.tail_delay_s, &self.tail_links)?;
        if !self.bystander_tail_links.is_empty() {
            write_tail(
                formatter,
                "slowest 1% of bystanders",
                &self.bystander_tail_delay_s,
                &self.bystander_tail_links,
            )?;
        }
        Ok(())
    }
}

fn write_tail(formatter: &mut fmt::Formatter, title: &str, delay_s: &[NamedAmount], links: &[TailLink]) -> fmt::Result {
    write_delay_row(formatter, delay_s, format_args!("{title}, of which"))?;
    for TailLink { name, bps, loss, utilization, budget_share, tail_share, delay_s, .. } in
        links.iter().take(MAX_PRINTED_LINKS)
    {
        let ([share, loss], load) =
            ([tail_share, loss].map(|fraction| 100.0 * fraction), format_load(*utilization, *budget_share));
        let label = format_args!("{share:3.0}% on {name}: {bps} bps, {load}, {loss:.0}% loss");
        write_delay_row(formatter, delay_s, label)?;
    }
    Ok(())
}

fn write_delay_row(formatter: &mut fmt::Formatter, delay_s: &[NamedAmount], label: fmt::Arguments) -> fmt::Result {
    write!(formatter, "{:7.1}", sum_amounts(delay_s))?;
    for NamedAmount { name, amount } in delay_s {
        write!(formatter, "  {amount:width$.1}", width = name.len())?;
    }
    writeln!(formatter, "  {label}")
}
