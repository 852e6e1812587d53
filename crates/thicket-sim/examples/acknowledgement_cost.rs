//! Measures what acknowledgements add to a scenario: `acknowledgement_cost SCENARIO.json INTERVAL_S MEAN_DELAY_S QUERY_SHARE`.
//!
//! At each interval, the next urgent message of one of the largest rooms is an order. One user of every other server of that
//! room acknowledges it, an exponentially distributed delay after it is shown there. Five minutes after a share of the
//! orders, one of those servers asks who has acknowledged it. An interval of 0 has no orders.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use thicket_core::{Draft, Event, Message, MessageId, MessageKind, Order, Priority, RoomId, Storage};
use thicket_sim::latency::LatencyHistogram;
use thicket_sim::scenario::{MICROSECONDS_PER_SECOND, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

const USAGE: &str = "usage: acknowledgement_cost SCENARIO.json INTERVAL_S MEAN_DELAY_S QUERY_SHARE";
const QUERY_DELAY_S: u64 = 300;
const DRAIN_S: u64 = 900;
/// The users of one server who acknowledge orders.
const USER_COUNT: u32 = 3;

/// The time, the server, the order, and whether it is a query.
type Request = (u64, usize, MessageId, bool);

struct Workload {
    interval_s: u64,
    mean_delay_s: f64,
    query_share: f64,
    rng: Xoshiro256PlusPlus,
    next_order_s: u64,
    orders: BTreeMap<MessageId, RoomId>,
    requests: BTreeSet<Request>,
    /// When each acknowledgement was saved, until it reaches the origin of its order.
    sent_times_s: BTreeMap<(MessageId, usize), u64>,
    latencies: LatencyHistogram,
    refused_count: u64,
}

impl Workload {
    fn handle_shown(&mut self, scenario: &Scenario, time_s: u64, node: usize, message: &Message) {
        let Some(room) = message.room.get_configured_index().map(|index| &scenario.rooms[index]) else { return };
        if usize::from(message.id.log.origin.0) != node {
            if self.orders.contains_key(&message.id) {
                let delay_s = -self.mean_delay_s * (1.0 - self.rng.random::<f64>()).ln();
                self.requests.insert((time_s + delay_s as u64, node, message.id, false));
            }
        } else if self.interval_s > 0
            && time_s >= self.next_order_s
            && message.priority == Priority::Urgent
            && scenario.rooms.iter().all(|other| other.nodes.len() <= room.nodes.len())
        {
            self.next_order_s = (time_s / self.interval_s + 1) * self.interval_s;
            self.orders.insert(message.id, message.room);
            let others = Vec::from_iter(room.nodes.iter().filter(|&&other| other != node));
            let query = (time_s + QUERY_DELAY_S, *others[self.rng.random_range(0..others.len())], message.id, true);
            self.requests.extend((self.rng.random::<f64>() < self.query_share).then_some(query));
        }
    }

    fn send_request(&mut self, simulator: &mut Simulator, request: Request) -> Result<(), Box<dyn Error>> {
        let (time_s, node, order, is_query) = request;
        let kind = if is_query { MessageKind::ACKNOWLEDGEMENT_QUERY } else { MessageKind::ACKNOWLEDGEMENT };
        let user = build_user_name(node, self.rng.random_range(0..USER_COUNT));
        let draft =
            Draft { room: self.orders[&order], kind, priority: Priority::Normal, user, payload: Default::default() };
        match simulator.call_node(node, |core, now| core.send_relation(now, draft, order))? {
            Some(Ok(_)) => self.sent_times_s.extend((!is_query).then_some(((order, node), time_s))),
            _ => self.refused_count += 1,
        }
        Ok(())
    }

    /// Records the latencies of the acknowledgements that have reached the origin of `order`.
    fn record_arrivals(
        &mut self,
        simulator: &mut Simulator,
        time_s: u64,
        order: MessageId,
    ) -> Result<(), Box<dyn Error>> {
        let room = self.orders[&order];
        let list_stored = |core: &mut thicket_core::Node<_>, _| {
            Storage::list_acknowledgements(core.get_storage_mut(), Order { id: order, room })
        };
        for stored in simulator.call_node(order.log.origin.0.into(), list_stored)?.transpose()?.unwrap_or_default() {
            if let Some(sent_s) = self.sent_times_s.remove(&(order, stored.entry.server.0.into())) {
                self.latencies.add_sample((time_s - sent_s) as f64);
            }
        }
        Ok(())
    }
}

/// Returns 9 letters that differ between servers, as real names do.
fn build_user_name(node: usize, index: u32) -> Arc<str> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64((node as u64) << 8 | u64::from(index));
    String::from_iter((0..9).map(|_| rng.random_range('a'..='z'))).into()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [path, interval_s, mean_delay_s, query_share] =
        Vec::from_iter(std::env::args().skip(1)).try_into().map_err(|_| USAGE)?;
    let (scenario, shown) = (Scenario::load(path.as_ref())?, RefCell::new(Vec::new()));
    let mut workload = Workload {
        interval_s: interval_s.parse()?,
        mean_delay_s: mean_delay_s.parse()?,
        query_share: query_share.parse()?,
        rng: Xoshiro256PlusPlus::seed_from_u64(0),
        next_order_s: 0,
        orders: BTreeMap::new(),
        requests: BTreeSet::new(),
        sent_times_s: BTreeMap::new(),
        latencies: LatencyHistogram::default(),
        refused_count: 0,
    };
    let mut simulator = Simulator::new(&scenario, SimulatorOptions::default())?;
    simulator.set_event_filter(|_, node, event| {
        if let Event::Shown(message, _) = &event {
            shown.borrow_mut().push((node, message.clone()));
        }
        vec![event]
    });
    for time_s in 1..scenario.duration_s as u64 + DRAIN_S {
        simulator.run_until_time(time_s * MICROSECONDS_PER_SECOND)?;
        for (node, message) in shown.take() {
            match message.get_target() {
                None => workload.handle_shown(&scenario, time_s, node, &message),
                Some(order) if usize::from(order.log.origin.0) == node => {
                    workload.record_arrivals(&mut simulator, time_s, order)?
                }
                Some(_) => {}
            }
        }
        while let Some(&request) = workload.requests.first().filter(|request| request.0 <= time_s) {
            workload.requests.pop_first();
            workload.send_request(&mut simulator, request)?;
        }
    }
    let wire_bytes = simulator.compute_totals().sent_bits.get_total() / 8;
    let (result, latency) = (simulator.finish()?, workload.latencies.compute_summary());
    let [p99, urgent_p99, worst_p99, median, slowest] = [
        result.latency.all.p99,
        result.latency.urgent.p99,
        result.latency.worst_server_p99_s,
        latency.p50,
        latency.p99,
    ]
    .map(|value| value.unwrap_or(f64::NAN));
    println!(
        "interval_s={interval_s} mean_delay_s={mean_delay_s} query_share={query_share} p99_s={p99} urgent_p99_s={urgent_p99} worst_server_p99_s={worst_p99} \
         busy={} violations={} wire_bytes={wire_bytes} orders={} acknowledgements={} undelivered={} refused={} \
         acknowledgement_p50_s={median} acknowledgement_p99_s={slowest}",
        result.replies.busy,
        result.violations.len(),
        workload.orders.len(),
        latency.count,
        workload.sent_times_s.len(),
        workload.refused_count,
    );
    Ok(())
}
