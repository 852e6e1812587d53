//! Positions on the map: a projection of coordinates, a force-directed layout without them, and the labels.

use rayon::prelude::*;

use crate::scenario::Node;

const ITERATION_COUNT: u32 = 400;
const GOLDEN_ANGLE: f64 = 2.399_963_229_728_653;
/// Pulls each node toward the center, so that disconnected nodes stay near the others.
const GRAVITY: f64 = 0.05;
const MIN_SQUARED_DISTANCE: f64 = 1e-4;
const MIN_NODES_PER_TASK: usize = 64;

const LABEL_HEIGHT: f64 = 13.0;
const LABEL_CHARACTER_WIDTH: f64 = 6.8;
const LABEL_MARGIN: f64 = 8.0;

/// Returns an equirectangular projection that fits the unit square when that is `aspect_ratio` times as wide as high.
/// Returns `None` unless every node has a position.
pub(super) fn project_positions(nodes: &[Node], aspect_ratio: f64) -> Option<Vec<[f64; 2]>> {
    let positions: Vec<_> = nodes.iter().map(|node| node.position).collect::<Option<_>>()?;
    let mean_latitude = positions.iter().map(|position| position.latitude).sum::<f64>() / positions.len() as f64;
    // Longitudes are relative to the first node's, so that a region may span the 180th meridian.
    let get_east = |longitude: f64| (longitude - positions[0].longitude + 180.0).rem_euclid(360.0);
    let x_scale = mean_latitude.to_radians().cos() / aspect_ratio;
    let points: Vec<_> =
        positions.iter().map(|position| [x_scale * get_east(position.longitude), -position.latitude]).collect();
    let ranges = [0, 1].map(|axis| {
        points.iter().fold((f64::MAX, f64::MIN), |(minimum, maximum), point| {
            (minimum.min(point[axis]), maximum.max(point[axis]))
        })
    });
    let extent = ranges.iter().map(|(minimum, maximum)| maximum - minimum).fold(1e-6, f64::max);
    let centers = ranges.map(|(minimum, maximum)| minimum.midpoint(maximum));
    Some(points.iter().map(|point| [0, 1].map(|axis| 0.5 + (point[axis] - centers[axis]) / extent)).collect())
}

/// Places labels one at a time, so that none overlaps an earlier one.
pub(super) struct LabelPlacer {
    size: [f64; 2],
    /// The left end, the baseline and the width of each label.
    labels: Vec<[f64; 3]>,
}

impl LabelPlacer {
    pub(super) fn new(size: [f64; 2]) -> Self {
        Self { size, labels: Vec::new() }
    }

    /// Returns the start of the baseline of `text` above, below or beside a point, or `None` if there is no room.
    pub(super) fn place_label(&mut self, [x, y]: [f64; 2], text: &str) -> Option<[f64; 2]> {
        let width = text.chars().count() as f64 * LABEL_CHARACTER_WIDTH;
        let candidates = [
            [x - width / 2.0, y - LABEL_MARGIN - 2.0],
            [x - width / 2.0, y + LABEL_MARGIN + LABEL_HEIGHT],
            [x + LABEL_MARGIN, y + LABEL_HEIGHT / 3.0],
            [x - LABEL_MARGIN - width, y + LABEL_HEIGHT / 3.0],
        ];
        let [left, baseline] = candidates.into_iter().find(|&[left, baseline]| {
            let overlaps = |&[other_left, other_baseline, other_width]: &[f64; 3]| {
                left < other_left + other_width
                    && other_left < left + width
                    && (baseline - other_baseline).abs() < LABEL_HEIGHT
            };
            left >= 0.0 && left + width <= self.size[0] && !self.labels.iter().any(overlaps)
        })?;
        self.labels.push([left, baseline, width]);
        Some([left, baseline])
    }
}

/// Returns a deterministic layout (Fruchterman and Reingold), with both coordinates from 0 to 1.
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
    let compute_repulsion = |&[x, y]: &[f64; 2]| {
        positions.iter().fold([-GRAVITY * x, -GRAVITY * y], |[force_x, force_y], [other_x, other_y]| {
            let (offset_x, offset_y) = (x - other_x, y - other_y);
            let factor = (offset_x * offset_x + offset_y * offset_y).max(MIN_SQUARED_DISTANCE).recip();
            [force_x + offset_x * factor, force_y + offset_y * factor]
        })
    };
    let mut forces: Vec<_> = positions.par_iter().with_min_len(MIN_NODES_PER_TASK).map(compute_repulsion).collect();
    for &[first, second] in edges {
        let offset = [0, 1].map(|axis| positions[first][axis] - positions[second][axis]);
        let distance = offset[0].hypot(offset[1]);
        for (axis, offset) in offset.into_iter().enumerate() {
            forces[first][axis] -= offset * distance;
            forces[second][axis] += offset * distance;
        }
    }
    forces
}
