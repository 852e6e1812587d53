//! Draws the scenarios of [`FuzzMode::Calls`](super::FuzzMode::Calls), in which most links are dialled.

use std::collections::BTreeSet;

use rand::RngExt;

use super::random::{FuzzRng, choose_value};
use super::topology;
use crate::scenario::{Dial, Link, Scenario};

/// One frequency carries one call at a time, so more stations would only make the runs longer.
const NODE_COUNTS: std::ops::RangeInclusive<usize> = 2..=6;

pub(super) fn draw_dialled_topology(rng: &mut FuzzRng) -> Scenario {
    let (nodes, mut links) = topology::draw_topology(rng, NODE_COUNTS);
    let (dialled_share, frequency_count) = (choose_value(rng, &[0.5, 1.0]), choose_value(rng, &[1, 1, 2]));
    let (hold_s, busy_detector) = (choose_value(rng, &[0.0, Dial::default().hold_s]), rng.random_bool(0.7));
    let mut dialled_pairs = BTreeSet::new();
    for link in &mut links {
        let frequency = format!("f{}", rng.random_range(0..frequency_count));
        let is_dialled = dialled_pairs.is_empty() || rng.random_bool(dialled_share);
        if is_dialled && dialled_pairs.insert((frequency.clone(), link.a.min(link.b), link.a.max(link.b))) {
            let dial = Some(Dial { frequency, hold_s, busy_detector, ..Dial::default() });
            let Link { bps, loss, fade, corrupt, .. } = *link;
            *link = Link { dial, loss, fade, corrupt, ..Link::new(link.name.clone(), link.a, link.b, bps, 500) };
        }
    }
    Scenario { nodes, links, ..Scenario::default() }
}
