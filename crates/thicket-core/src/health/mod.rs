//! What a node can learn only from its neighbours about the service that its users get: which servers are cut off, and
//! how late messages arrive. It is only shown to people, and no protocol decision depends on it. A healthy federation
//! sends none of these reports, unless somebody asks for a survey.

mod lag;
mod reachability;
mod survey;

pub(crate) use lag::{LagReports, START_DELAY_S};
pub(crate) use reachability::{Reachability, Route};
pub(crate) use survey::{Neighbor, Survey, SurveyView};
