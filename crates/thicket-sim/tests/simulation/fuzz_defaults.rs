//! The cases of a default campaign.

use thicket_sim::fuzz::{FuzzCase, FuzzMode};

use crate::support::assert_seeds_pass;

#[test]
fn first_seeds_pass_in_all_modes() {
    FuzzMode::ALL.into_iter().for_each(|mode| assert_seeds_pass(0..16, mode));
}

#[test]
fn room_mode_draws_federations_that_can_have_large_rooms() {
    let is_large = |&seed: &u64| FuzzCase::from_seed(seed, FuzzMode::Rooms).scenario.nodes.len() > 12;
    assert_eq!((0..100).filter(is_large).count(), 20);
}
