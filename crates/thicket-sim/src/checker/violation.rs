//! The promises, and the ways in which a run can violate them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    Delivered,
    OrderedOnce,
    LostDisks,
    Crossings,
    Budgets,
    HealthyPath,
    Overload,
}

impl Promise {
    pub const ALL: [Self; 8] = [
        Self::Saved,
        Self::Delivered,
        Self::OrderedOnce,
        Self::LostDisks,
        Self::Crossings,
        Self::Budgets,
        Self::HealthyPath,
        Self::Overload,
    ];

    pub fn get_title(self) -> &'static str {
        match self {
            Self::Saved => "Saved",
            Self::Delivered => "Delivered",
            Self::OrderedOnce => "Ordered, once",
            Self::LostDisks => "Lost disks",
            Self::Crossings => "Crossings",
            Self::Budgets => "Budgets",
            Self::HealthyPath => "Healthy path",
            Self::Overload => "Overload",
        }
    }

    /// Returns what the checker verifies for this promise.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Saved => "Each send gets one reply, and fails only around a fault of its server.",
            Self::Delivered => "Every reachable member shows each saved message unchanged, and no other server does.",
            Self::OrderedOnce => "A server shows each origin's messages in send order, each once.",
            Self::LostDisks => "A server with an empty or old disk reuses no ID and gets its history back.",
            Self::Crossings => {
                "A message crosses a link, or leaves a station unasked, at most as often as the configured redundancy."
            }
            Self::Budgets => "No server offers more than an MTU, a line rate or a configured budget.",
            Self::HealthyPath => "Delivery over an idle, lossless path finishes within the stated bound.",
            Self::Overload => "A server drops hints before it refuses sends, and a refused send is never shown.",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    NoReply,
    SecondReply,
    /// A record names a line that is not a message of that node, or a fault that the scenario does not have.
    InvalidRecord,
    ErrorWithoutFault,
    Undelivered,
    WrongContent,
    ShownToNonMember,
    Duplicate,
    OutOfOrder,
    MessageIdReused,
    /// A node showed a message, lost it with its disk, and did not show it again.
    HistoryNotRestored,
    /// An origin declared a message lost that a reachable node held. Reported by a driver that can read the disks.
    FalseGap,
    /// A node's status denied a missing message, an unsent one or a cut. Reported by a driver that can read the disks.
    FalseStatus,
    RedundancyExceeded,
    ArrivalWithoutOffer,
    ShownWithoutArrival,
    MtuExceeded,
    LineRateExceeded,
    BudgetExceeded,
    /// Reported by a driver that knows the trees, with [`Checker::report_violation`](super::Checker::report_violation).
    HealthyPathExceeded,
    BusyBeforeHintsDropped,
    RefusedMessageShown,
}

impl ViolationKind {
    /// Returns whether it means that something had not happened by the end of the run.
    pub fn needs_complete_run(self) -> bool {
        matches!(self, Self::NoReply | Self::Undelivered | Self::HistoryNotRestored)
    }

    pub fn get_promise(self) -> Promise {
        match self {
            Self::NoReply | Self::SecondReply | Self::InvalidRecord | Self::ErrorWithoutFault => Promise::Saved,
            Self::Undelivered | Self::WrongContent | Self::ShownToNonMember | Self::FalseStatus => Promise::Delivered,
            Self::Duplicate | Self::OutOfOrder => Promise::OrderedOnce,
            Self::MessageIdReused | Self::HistoryNotRestored | Self::FalseGap => Promise::LostDisks,
            Self::RedundancyExceeded | Self::ArrivalWithoutOffer | Self::ShownWithoutArrival => Promise::Crossings,
            Self::MtuExceeded | Self::LineRateExceeded | Self::BudgetExceeded => Promise::Budgets,
            Self::HealthyPathExceeded => Promise::HealthyPath,
            Self::BusyBeforeHintsDropped | Self::RefusedMessageShown => Promise::Overload,
        }
    }
}

impl fmt::Display for ViolationKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub count: u64,
    /// Describes the first occurrence.
    pub example: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} (count {}): {}", self.kind, self.count, self.example)
    }
}

#[derive(Default)]
pub(super) struct ViolationLog(pub(super) BTreeMap<ViolationKind, Violation>);

impl ViolationLog {
    /// Calls `describe_example` only for the first violation of `kind`.
    pub(super) fn add_violation(&mut self, kind: ViolationKind, describe_example: impl FnOnce() -> String) {
        self.0.entry(kind).or_insert_with(|| Violation { kind, count: 0, example: describe_example() }).count += 1;
    }
}
