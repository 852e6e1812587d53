//! Properties of a scenario that hold for any protocol: connectivity, thin cuts and physical limits.

mod bounds;
mod cuts;
mod demand;
mod floor;
mod limit;
mod network;
mod outages;
mod paths;
mod resilience;

pub(crate) use bounds::SizedMessage;
pub use bounds::{Bounds, CutLoad, MessageSize};
pub(crate) use cuts::{Cut, find_cluster_cuts, find_thin_cuts};
pub(crate) use demand::{Demand, PLANNED_MESSAGE_BITS, get_audience_index, list_audiences};
pub(crate) use limit::compute_ideal_latencies_s;
pub(crate) use network::{Components, Network};
pub(crate) use outages::LinkOutages;
pub use paths::{PathFinder, PathTree};
pub use resilience::{FailurePoint, Resilience};
