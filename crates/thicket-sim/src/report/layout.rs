//! A deterministic force-directed graph layout (Fruchterman and Reingold), since scenarios have no coordinates.

const ITERATION_COUNT: u32 = 400;
const GOLDEN_ANGLE: f64 = 2.399_963_229_728_653;
/// Pulls each node toward the center, so that disconnected nodes stay near the others.
const GRAVITY: f64 = 0.05;

/// Returns a position for each node, with both coordinates from 0 to 1.
pub(super) fn compute_layout(node_count: usize, edges: &[[usize; 2]]) -> Vec<[f64; 2]> {
    let get_spiral_position = |node: usize| {
        let (radius, angle) = ((node as f64 + 0.5).sqrt(), node as f64 * GOLDEN_ANGLE);
        [radius * angle.cos(), radius * angle.sin()]
    };
    let mut positions: Vec<_> = (0..node_count).map(get_spiral_position).collect();
    for iteration in 0..ITERATION_COUNT {
        let remaining_share = 1.0 - f64::from(iteration) / f64::from(ITERATION_COUNT);
        let maximum_step = 0.5 * (node_count as f64).sqrt() * remaining_share.powi(3) + 0.01;
        for ([force_x, force_y], [x, y]) in compute_forces(&positions, edges).into_iter().zip(&mut positions) {
            let scale = (maximum_step / force_x.hypot(force_y)).min(1.0);
            *x += force_x * scale;
            *y += force_y * scale;
        }
    }
    for axis in 0..2 {
        let minimum = positions.iter().map(|position| position[axis]).fold(f64::INFINITY, f64::min);
        let extent = positions.iter().map(|position| position[axis] - minimum).fold(1.0, f64::max);
        positions.iter_mut().for_each(|position| position[axis] = (position[axis] - minimum) / extent);
    }
    positions
}

fn compute_forces(positions: &[[f64; 2]], edges: &[[usize; 2]]) -> Vec<[f64; 2]> {
    let mut forces: Vec<_> = positions.iter().map(|position| position.map(|value| -GRAVITY * value)).collect();
    // `get_factor` maps the squared distance to the repulsion for each unit of distance.
    let mut apply_force = |first: usize, second: usize, get_factor: fn(f64) -> f64| {
        let offset = [0, 1].map(|axis| positions[first][axis] - positions[second][axis]);
        let factor = get_factor((offset[0] * offset[0] + offset[1] * offset[1]).max(1e-4));
        for (axis, distance) in offset.into_iter().enumerate() {
            forces[first][axis] += distance * factor;
            forces[second][axis] -= distance * factor;
        }
    };
    for first in 0..positions.len() {
        (0..first).for_each(|second| apply_force(first, second, f64::recip));
    }
    for &[first, second] in edges {
        apply_force(first, second, |squared_distance| -squared_distance.sqrt());
    }
    forces
}
