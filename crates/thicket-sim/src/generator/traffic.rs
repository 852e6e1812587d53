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
use crate::scenario::{Action, ActionKind, PresenceStatus, Priority, Scenario};

const USER_NAMES: [&str; 40] = [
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

pub(super) struct TrafficModel {
    pub(super) interval_s: Range<f64>,
    pub(super) messages_per_s: f64,
    pub(super) profile: LoadProfile,
}

impl TrafficModel {
    /// Returns an upper estimate of the number of messages and hints.
    pub(super) fn estimate_action_count(&self, node_count: usize) -> f64 {
        (2.0 * self.messages_per_s * self.get_maximum_factor() + compute_presence_rate(node_count))
            * self.interval_s.end
    }

    pub(super) fn generate_workload(
        &self,
        scenario: &Scenario,
        room_weights: &[f64],
        corpus: &[String],
        rng: &mut Random,
    ) -> Vec<Action> {
        let mut actions = self.generate_messages(scenario, room_weights, corpus, rng);
        for time_s in draw_poisson_times(compute_presence_rate(scenario.nodes.len()), &self.interval_s, rng) {
            let kind = ActionKind::Presence { status: *PRESENCE_STATUSES.choose(rng).expect("the array is not empty") };
            let node = rng.random_range(0..scenario.nodes.len());
            actions.push(Action { at_us: truncate_time(time_s), node, user: draw_user(rng), kind });
        }
        actions.sort_by_key(|action| action.at_us);
        actions
    }

    /// Returns the messages, each with a typing hint before it.
    fn generate_messages(
        &self,
        scenario: &Scenario,
        room_weights: &[f64],
        corpus: &[String],
        rng: &mut Random,
    ) -> Vec<Action> {
        let Ok(room_distribution) = WeightedIndex::new(room_weights) else { return Vec::new() };
        let sender_distributions = build_sender_distributions(scenario, rng);
        let mut bodies = BodySource::new(corpus, rng);
        let mut actions = Vec::new();
        for start_s in self.draw_conversation_times(rng) {
            let room = rng.sample(&room_distribution);
            let members = &scenario.rooms[room].nodes;
            let urgent_probability = if members.len() >= LARGE_ROOM_SIZE { 0.2 } else { 0.06 };
            for time_s in draw_message_times(start_s, rng).into_iter().filter(|time_s| self.interval_s.contains(time_s))
            {
                let (node, user, body) =
                    (members[rng.sample(&sender_distributions[room])], draw_user(rng), bodies.draw_body(rng));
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

/// Returns, for each room, a distribution over its members. Better-connected camps have more active staff.
fn build_sender_distributions(scenario: &Scenario, rng: &mut Random) -> Vec<WeightedIndex<f64>> {
    let draw_activity =
        |bps: f64| bps.clamp(1.0, 4000.0).powf(2.0 / 3.0) * (0.8 * rng.sample::<f64, _>(StandardNormal)).exp();
    let activities: Vec<f64> =
        Network::new(scenario).compute_node_capacities().into_iter().map(draw_activity).collect();
    let distributions =
        scenario.rooms.iter().map(|room| WeightedIndex::new(room.nodes.iter().map(|&node| activities[node])));
    distributions.collect::<Result<_, _>>().expect("each room has a member, and each activity is positive")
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

fn compute_presence_rate(node_count: usize) -> f64 {
    (node_count * USER_NAMES.len()) as f64 / PRESENCE_INTERVAL_S
}

/// Converts to microseconds, rounding down to a whole millisecond.
fn truncate_time(time_s: f64) -> u64 {
    (time_s * 1000.0) as u64 * 1000
}
