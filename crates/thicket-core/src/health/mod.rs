//! What a node can learn only from its neighbours about the service that its users get: which servers are cut off, and
//! how late messages arrive. It is only shown to people, and no protocol decision depends on it. A healthy federation
//! sends none of these reports.

mod lag;
mod reachability;

pub(crate) use lag::LagReports;
pub(crate) use reachability::{Reachability, Route};
