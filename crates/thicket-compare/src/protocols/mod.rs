//! The alternatives. None stores, orders or encrypts messages, and none carries hints.

mod flooding;
mod full_mesh;
mod plumtree;

pub use flooding::Flooding;
pub use full_mesh::FullMesh;
pub use plumtree::{Plumtree, Tuning};
