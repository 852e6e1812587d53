//! The distributions that the fuzz generators share.

use rand::RngExt;

pub(super) type FuzzRng = rand::rngs::Xoshiro256PlusPlus;

/// `values` must not be empty.
pub(super) fn choose_value<Value: Copy>(rng: &mut FuzzRng, values: &[Value]) -> Value {
    values[rng.random_range(0..values.len())]
}

/// Returns a whole number in `minimum..maximum` whose logarithm is uniform.
pub(super) fn draw_log_uniform(rng: &mut FuzzRng, minimum: f64, maximum: f64) -> f64 {
    (minimum * (maximum / minimum).powf(rng.random())).floor()
}
