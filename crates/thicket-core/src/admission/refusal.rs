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
}

pub struct Refusal {
    pub reason: BusyReason,
    pub retry_after: Duration,
}
