//! The alternatives. None stores, orders or encrypts messages, and none carries hints.

mod flooding;
mod net_flooding;
mod plumtree;

pub use flooding::Flooding;
pub use net_flooding::NetFlooding;
pub use plumtree::{Plumtree, Tuning};
