//! Sums the delays of groups of deliveries by cause.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use crate::scenario::{ActionKind, Scenario};

/// The names of the entries of [`Delay`].
pub const CAUSE_NAMES: [&str; 6] = ["propagation", "serialization", "queueing", "loss recovery", "order", "outage"];

/// Milliseconds by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Delay([u32; CAUSE_NAMES.len()]);

impl Delay {
    pub(super) fn from_us(delays_us: [u64; CAUSE_NAMES.len()]) -> Self {
        Self(delays_us.map(|delay_us| ((delay_us + 500) / 1000).try_into().unwrap_or(u32::MAX)))
    }

    pub(super) fn get_total_us(&self) -> u64 {
        self.0.iter().map(|&delay_ms| 1000 * u64::from(delay_ms)).sum()
    }

    pub(super) fn add_delay(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum_ms, added_ms)| *sum_ms = sum_ms.saturating_add(added_ms));
    }
}

/// The sum of the delays of `count` deliveries.
#[derive(Clone, Copy, Debug, Default)]
pub struct DelaySum {
    pub totals_ms: [u64; CAUSE_NAMES.len()],
    pub count: u64,
}

impl DelaySum {
    fn add_sample(&mut self, delay: &Delay) {
        self.totals_ms.iter_mut().zip(delay.0).for_each(|(total_ms, delay_ms)| *total_ms += u64::from(delay_ms));
        self.count += 1;
    }
}

/// The first arrival of a message at a node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Hop {
    pub link: usize,
    pub from: usize,
    /// From the arrival at `from` to this arrival.
    pub delay: Delay,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SlowDelivery {
    total_us: u64,
    delay: Delay,
    path: Vec<Hop>,
}

/// A group of deliveries, with the paths of the slowest.
#[derive(Default)]
pub struct DeliveryGroup {
    pub sum: DelaySum,
    slow_deliveries: BinaryHeap<Reverse<SlowDelivery>>,
}

impl DeliveryGroup {
    /// Retains at most `slow_capacity` paths.
    fn add_delivery(&mut self, total_us: u64, delay: &Delay, slow_capacity: usize, list_hops: impl Fn() -> Vec<Hop>) {
        self.sum.add_sample(delay);
        let is_full = self.slow_deliveries.len() >= slow_capacity;
        if !is_full || self.slow_deliveries.peek().is_some_and(|Reverse(fastest)| fastest.total_us < total_us) {
            self.slow_deliveries.push(Reverse(SlowDelivery { total_us, delay: *delay, path: list_hops() }));
            if is_full {
                self.slow_deliveries.pop();
            }
        }
    }

    /// Returns the sum over the slowest 1% of the deliveries, and its parts by (link, sender).
    pub fn sum_tail(&self) -> (DelaySum, BTreeMap<(usize, usize), DelaySum>) {
        let mut slowest_first: Vec<_> = self.slow_deliveries.iter().collect();
        slowest_first.sort_unstable();
        let (mut total, mut by_link) = (DelaySum::default(), BTreeMap::<_, DelaySum>::new());
        for Reverse(delivery) in slowest_first.into_iter().take(self.sum.count.div_ceil(100) as usize) {
            total.add_sample(&delivery.delay);
            for hop in &delivery.path {
                by_link.entry((hop.link, hop.from)).or_default().add_sample(&hop.delay);
            }
        }
        (total, by_link)
    }
}

#[derive(Default)]
pub struct DelaySums {
    pub all: DeliveryGroup,
    /// The deliveries whose ends were neither stopped, cut off nor catching up. Empty without faults.
    pub bystanders: DeliveryGroup,
    /// The deliveries to the first 90% of each message's receivers, and to the others.
    pub first: DelaySum,
    pub last: DelaySum,
    /// By cause, the deliveries of `last` of which it is the largest part.
    pub last_main_cause_counts: [u64; CAUSE_NAMES.len()],
    /// 1% of the deliveries that occur if no send is refused.
    slow_capacity: usize,
    has_faults: bool,
}

impl DelaySums {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let pair_counts = scenario.get_actions().iter().map(|action| match action.kind {
            ActionKind::Message { room, priority, .. } => scenario.rooms[room].list_receivers(priority).count(),
            _ => 0,
        });
        let slow_capacity = pair_counts.sum::<usize>().div_ceil(100);
        Self { slow_capacity, has_faults: !scenario.faults.is_empty(), ..Self::default() }
    }

    pub(super) fn add_delivery(
        &mut self,
        total_us: u64,
        delay: &Delay,
        is_last: bool,
        is_bystander: bool,
        list_hops: impl Fn() -> Vec<Hop>,
    ) {
        self.all.add_delivery(total_us, delay, self.slow_capacity, &list_hops);
        if is_bystander && self.has_faults {
            self.bystanders.add_delivery(total_us, delay, self.slow_capacity, &list_hops);
        }
        if is_last {
            self.last.add_sample(delay);
            let main_cause = (0..CAUSE_NAMES.len()).max_by_key(|&cause| delay.0[cause]).expect("there are causes");
            self.last_main_cause_counts[main_cause] += 1;
        } else {
            self.first.add_sample(delay);
        }
    }
}
