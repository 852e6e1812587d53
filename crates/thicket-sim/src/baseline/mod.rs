//! Runs other fan-out designs on the link model, over an ideal transport. `thicket plan` and `thicket-compare` use it.

mod full_mesh;
mod measurement;
mod overlay;
mod simulation;
mod stream;
mod transport;
mod workload;

pub use full_mesh::FullMesh;
pub use measurement::{CapacityLimits, Measurement, TIMELY_LIMIT_S};
pub use overlay::{Mapping, Overlay, Overlays};
pub use simulation::{Network, Protocol};
pub use transport::Hop;
pub use workload::{Message, TextEncoding, Workload};
