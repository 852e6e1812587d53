//! Draws the scenarios of [`FuzzMode::Fades`](super::FuzzMode::Fades), in which many messages are announced and pulled.
//!
//! The other modes seldom have all that this takes at once: spare links with their own transmitters, silences, and steady traffic.

use rand::RngExt;

use super::random::{FuzzRng, choose_value, draw_log_uniform};
use super::{topology, workload};
use crate::scenario::{Fade, Link, Scenario};

const NODE_COUNTS: std::ops::RangeInclusive<usize> = 3..=16;
/// The share of the links that keep a shared modem, a budget or half duplex, and so carry no announcements.
const INELIGIBLE_LINK_SHARE: f64 = 0.1;

/// Returns a mesh in which most links fade.
pub(super) fn draw_fading_topology(rng: &mut FuzzRng) -> Scenario {
    let (nodes, mut links) = topology::draw_topology(rng, NODE_COUNTS);
    for _ in 0..nodes.len() * choose_value(rng, &[1, 1, 2]) {
        let (a, template) = (rng.random_range(0..nodes.len()), &links[rng.random_range(0..links.len())]);
        let b = (a + rng.random_range(1..nodes.len())) % nodes.len();
        links.push(Link { name: format!("l{}", links.len()), modem: None, ..template.with_ends(a, b) });
    }
    let (mean_interval_s, mean_duration_s) =
        choose_value(rng, &[(40.0, 10.0), (100.0, 30.0), (300.0, 30.0), (240.0, 120.0)]);
    for link in &mut links {
        if !rng.random_bool(INELIGIBLE_LINK_SHARE) {
            (link.modem, link.budget, link.half_duplex) = (None, None, None);
        }
        link.fade = rng.random_bool(0.8).then_some(Fade { mean_interval_s, mean_duration_s });
    }
    Scenario { nodes, links, ..Scenario::default() }
}

/// Adds a message every few seconds during a part of `period_s`.
pub(super) fn add_steady_traffic(rng: &mut FuzzRng, scenario: &mut Scenario, period_s: f64) {
    let rooms = scenario.rooms.iter().enumerate();
    let memberships = Vec::from_iter(rooms.flat_map(|(index, room)| room.nodes.iter().map(move |&node| (node, index))));
    let (count, interval_s) = (draw_log_uniform(rng, 60.0, 400.0) as usize, choose_value(rng, &[0.5, 2.0, 5.0]));
    let start_s = rng.random_range(0.0..period_s);
    let draw_send =
        |index| (start_s + (index as f64 + rng.random::<f64>()) * interval_s, choose_value(rng, &memberships));
    let sends = Vec::from_iter((0..count).map(draw_send));
    scenario.workload.extend(workload::draw_actions(rng, &sends));
    scenario.workload.sort_by_key(|action| action.at_us);
}
