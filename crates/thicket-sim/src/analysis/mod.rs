//! Properties of a scenario that hold for any protocol: connectivity, thin cuts and physical limits.

mod cuts;
mod demand;
mod network;

pub(crate) use cuts::find_thin_cuts;
pub(crate) use demand::{Demand, PLANNED_MESSAGE_BITS};
pub(crate) use network::{Components, Network};
