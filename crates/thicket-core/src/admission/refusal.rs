//! Why a send is answered with `busy`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum BusyReason {
    #[error("too many of this server's messages are waiting for its links")]
    OriginBacklog,
    #[error("the links toward this room's servers are congested")]
    Congestion,
    #[error("the links toward this room's servers are too congested for a message of this length; send a shorter one")]
    MessageLength,
    #[error("this server is already fetching as many files as it can; cancel one, or wait for one to arrive")]
    FileRequests,
}

pub struct Refusal {
    pub reason: BusyReason,
    pub retry_after: Duration,
}
