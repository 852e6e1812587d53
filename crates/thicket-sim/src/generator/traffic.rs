//! Generates a workload of conversations: a Poisson process starts them, and each message may draw a reply.

use std::f64::consts::TAU;
use std::ops::Range;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand_distr::{Exp1, StandardNormal};

use super::Random;
use super::text::BodySource;
use crate::analysis::Network;
use crate::scenario::{Action, ActionKind, PresenceStatus, Priority, Room, Scenario};

pub(super) const STAFF_PER_NODE: usize = 40;
const USER_NAMES: [&str; STAFF_PER_NODE] = [
    "amina", "jean", "olena", "tomas", "priya", "kofi", "lucia", "hassan", "mei", "daniel", "fatou", "ivan", "grace",
    "mateo", "noor", "samuel", "yuki", "farid", "elena", "baraka", "chloe", "omar", "ines", "pavel", "zainab", "liam",
    "rosa", "tariq", "hana", "emeka", "sofia", "arjun", "leila", "marc", "neema", "diego", "asha", "nils", "mariam",
    "joel",
];
const PRESENCE_STATUSES: [PresenceStatus; 3] =
    [PresenceStatus::Online, PresenceStatus::Unavailable, PresenceStatus::Offline];
/// The mean time between two presence changes of one user.
const PRESENCE_INTERVAL_S: f64 = 3600.0;
const REPLY_PROBABILITY: f64 = 0.5;
const MEAN_REPLY_DELAY_S: f64 = 30.0;
const TYPING_BYTES_PER_S: f64 = 5.0;
const MAX_TYPING_S: f64 = 30.0;
const MEAN_ALERT_INTERVAL_S: f64 = 120.0;
const SURGE_FACTOR: f64 = 5.0;
/// Rooms with at least this many servers carry orders, so more of their messages are urgent.
const LARGE_ROOM_SIZE: usize = 150;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LoadProfile {
    Constant,
    /// [`SURGE_FACTOR`] times the rate from one ninth to four ninths of the interval.
    Surge,
    /// The full rate at noon, and a tenth of it at midnight.
    DailyCycle,
}

/// Who sends how much in a federation that a user describes.
#[derive(Clone, Debug, Default)]
pub struct TrafficPlan {
    /// Indexed by node. A room's members send in proportion to these.
    pub staff_counts: Vec<u32>,
    /// Indexed by room.
    pub rooms: Vec<RoomTraffic>,
}

#[derive(Clone, Copy, Debug)]
pub struct RoomTraffic {
    /// The rooms divide the messages in proportion to this.
    pub weight: f64,
    /// Every message is urgent.
    pub is_urgent: bool,
}

pub(super) struct TrafficModel {
    pub(super) interval_s: Range<f64>,
    pub(super) messages_per_s: f64,
    pub(super) profile: LoadProfile,
}

impl TrafficModel {
    /// Returns an upper estimate of the number of messages and hints.
    pub(super) fn estimate_action_count(&self, staff_count: usize) -> f64 {
        (2.0 * self.messages_per_s * self.get_maximum_factor() + staff_count as f64 / PRESENCE_INTERVAL_S)
            * self.interval_s.end
    }

    pub(super) fn generate_workload(
        &self,
        scenario: &Scenario,
        room_weights: &[f64],
        corpus: &[String],
        rng: &mut Random,
    ) -> Vec<Action> {
        let rooms: Vec<_> = room_weights.iter().map(|&weight| RoomTraffic { weight, is_urgent: false }).collect();
        let messages = self.generate_messages(scenario, &rooms, &draw_activities(scenario, rng), corpus, rng);
        let node_count = scenario.nodes.len();
        self.add_presence(messages, node_count * STAFF_PER_NODE, |rng| rng.random_range(0..node_count), rng)
    }

    pub(super) fn generate_planned_workload(
        &self,
        scenario: &Scenario,
        plan: &TrafficPlan,
        corpus: &[String],
        rng: &mut Random,
    ) -> Vec<Action> {
        let activities: Vec<f64> = plan.staff_counts.iter().copied().map(f64::from).collect();
        let Ok(node_distribution) = WeightedIndex::new(&activities) else { return Vec::new() };
        let messages = self.generate_messages(scenario, &plan.rooms, &activities, corpus, rng);
        self.add_presence(messages, activities.iter().sum::<f64>() as usize, |rng| rng.sample(&node_distribution), rng)
    }

    /// Adds a room of all nodes, in which `senders` post urgent messages.
    pub(super) fn add_alert_room(
        &self,
        scenario: &mut Scenario,
        senders: &[usize],
        corpus: &[String],
        rng: &mut Random,
    ) {
        let (room, mut bodies) = (scenario.rooms.len(), BodySource::new(corpus, rng));
        scenario.rooms.push(Room::new("alerts".to_owned(), (0..scenario.nodes.len()).collect()));
        for time_s in draw_poisson_times(1.0 / MEAN_ALERT_INTERVAL_S, &self.interval_s, rng) {
            let kind = ActionKind::Message { room, priority: Priority::Urgent, body: bodies.draw_body(rng) };
            let node = *senders.choose(rng).expect("there is a district");
            scenario.workload.push(Action { at_us: truncate_time(time_s), node, user: draw_user(rng), kind });
        }
        scenario.workload.sort_by_key(|action| action.at_us);
    }

    /// Adds the presence changes of `staff_count` users to `actions`, and sorts them.
    fn add_presence(
        &self,
        mut actions: Vec<Action>,
        staff_count: usize,
        draw_node: impl Fn(&mut Random) -> usize,
        rng: &mut Random,
    ) -> Vec<Action> {
        for time_s in draw_poisson_times(staff_count as f64 / PRESENCE_INTERVAL_S, &self.interval_s, rng) {
            let kind = ActionKind::Presence { status: *PRESENCE_STATUSES.choose(rng).expect("the array is not empty") };
            actions.push(Action { at_us: truncate_time(time_s), node: draw_node(rng), user: draw_user(rng), kind });
        }
        actions.sort_by_key(|action| action.at_us);
        actions
    }

    /// Returns the messages, each with a typing hint before it. `activities` weights the nodes as senders.
    fn generate_messages(
        &self,
        scenario: &Scenario,
        rooms: &[RoomTraffic],
        activities: &[f64],
        corpus: &[String],
        rng: &mut Random,
    ) -> Vec<Action> {
        let build_distribution = |room: &Room| WeightedIndex::new(room.nodes.iter().map(|&node| activities[node])).ok();
        let sender_distributions: Vec<_> = scenario.rooms.iter().map(build_distribution).collect();
        let weights = rooms
            .iter()
            .zip(&sender_distributions)
            .map(|(room, senders)| senders.as_ref().map_or(0.0, |_| room.weight));
        let Ok(room_distribution) = WeightedIndex::new(weights) else { return Vec::new() };
        let mut bodies = BodySource::new(corpus, rng);
        let mut actions = Vec::new();
        for start_s in self.draw_conversation_times(rng) {
            let room = rng.sample(&room_distribution);
            let members = &scenario.rooms[room].nodes;
            let senders = sender_distributions[room].as_ref().expect("a room without senders has no weight");
            let urgent_probability = match members.len() {
                _ if rooms[room].is_urgent => 1.0,
                LARGE_ROOM_SIZE.. => 0.2,
                _ => 0.06,
            };
            for time_s in draw_message_times(start_s, rng).into_iter().filter(|time_s| self.interval_s.contains(time_s))
            {
                let (node, user, body) = (members[rng.sample(senders)], draw_user(rng), bodies.draw_body(rng));
                let typing_s = (1.0 + body.len() as f64 / TYPING_BYTES_PER_S).min(MAX_TYPING_S);
                let at_us = truncate_time(time_s - typing_s);
                actions.push(Action { at_us, node, user: user.clone(), kind: ActionKind::Typing { room } });
                let priority = if rng.random_bool(urgent_probability) { Priority::Urgent } else { Priority::Normal };
                let kind = ActionKind::Message { room, priority, body };
                actions.push(Action { at_us: truncate_time(time_s), node, user, kind });
            }
        }
        actions
    }

    /// Thins a Poisson process to the profile. It starts at time 0, so that replies are at their full rate by the
    /// start of the interval.
    fn draw_conversation_times(&self, rng: &mut Random) -> Vec<f64> {
        let maximum_rate = self.messages_per_s * self.get_maximum_factor() * (1.0 - REPLY_PROBABILITY);
        let mut times_s = draw_poisson_times(maximum_rate, &(0.0..self.interval_s.end), rng);
        times_s.retain(|&time_s| rng.random::<f64>() * self.get_maximum_factor() < self.get_rate_factor(time_s));
        times_s
    }

    fn get_maximum_factor(&self) -> f64 {
        if self.profile == LoadProfile::Surge { SURGE_FACTOR } else { 1.0 }
    }

    fn get_rate_factor(&self, time_s: f64) -> f64 {
        let elapsed_share = (time_s - self.interval_s.start) / (self.interval_s.end - self.interval_s.start);
        match self.profile {
            LoadProfile::Surge if (1.0..4.0).contains(&(9.0 * elapsed_share)) => SURGE_FACTOR,
            LoadProfile::Constant | LoadProfile::Surge => 1.0,
            LoadProfile::DailyCycle => 0.1 + 0.9 * ((1.0 - (TAU * time_s / 86_400.0).cos()) / 2.0).powi(2),
        }
    }
}

/// Returns the weight of each node as a sender. Better-connected camps have more active staff.
fn draw_activities(scenario: &Scenario, rng: &mut Random) -> Vec<f64> {
    let draw_activity =
        |bps: f64| bps.clamp(1.0, 4000.0).powf(2.0 / 3.0) * (0.8 * rng.sample::<f64, _>(StandardNormal)).exp();
    Network::new(scenario).compute_node_capacities().into_iter().map(draw_activity).collect()
}

fn draw_poisson_times(rate: f64, interval_s: &Range<f64>, rng: &mut Random) -> Vec<f64> {
    let times_s =
        std::iter::successors(Some(interval_s.start), |time_s| Some(time_s + rng.sample::<f64, _>(Exp1) / rate));
    times_s.skip(1).take_while(|&time_s| time_s < interval_s.end).collect()
}

fn draw_message_times(start_s: f64, rng: &mut Random) -> Vec<f64> {
    let draw_reply_time = |time_s: &f64| {
        rng.random_bool(REPLY_PROBABILITY).then(|| time_s + MEAN_REPLY_DELAY_S * rng.sample::<f64, _>(Exp1))
    };
    std::iter::successors(Some(start_s), draw_reply_time).collect()
}

/// The rank is log-uniform, which approximates Zipf's law.
fn draw_user(rng: &mut Random) -> String {
    let rank = (USER_NAMES.len() as f64 + 1.0).powf(rng.random()) as usize;
    USER_NAMES[rank.min(USER_NAMES.len()) - 1].to_owned()
}

/// Converts to microseconds, rounding down to a whole millisecond.
fn truncate_time(time_s: f64) -> u64 {
    (time_s * 1000.0) as u64 * 1000
}
