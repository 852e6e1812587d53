//! What a node can learn only from its neighbours about the service that its users get: which servers are cut off, how
//! late messages arrive, and how many wait. It is only shown to people, and no protocol decision depends on it. A healthy
//! federation sends these reports only for a survey, or when a link becomes idle for long or busy again.

mod backlog;
mod claims;
mod delays;
mod freshness;
mod lag;
mod reachability;
mod survey;

pub(crate) use backlog::{BACKLOG_DELAY_S, BacklogReports, round_paced_count};
pub(crate) use delays::DelayReports;
pub(crate) use freshness::{Freshness, Role, Supplier};
pub(crate) use lag::LagReports;
pub(crate) use reachability::{Reachability, Route};
pub(crate) use survey::{Survey, SurveyView};

use crate::message::{LinkId, NetId, NetPeer};

/// The other end of a report. On a net, a parent reports once for all its children, and a child reports only its delays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReportPeer {
    Link(LinkId),
    NetParent(NetId),
    NetChildren(NetId),
    NetChild(NetPeer),
}
