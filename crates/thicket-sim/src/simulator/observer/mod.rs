//! Passes what happens in a run to the checker, the files and the delay figures.
//!
//! They read no node, and get the observations in batches. They can therefore run on other threads than the nodes, and
//! load their state into the CPU cache once for each batch.

mod delay;
mod delay_sums;
mod healthy_path;
mod paths;
mod receiver_wait;
mod records;
mod tree_history;

use std::thread;

pub(super) use delay_sums::{CAUSE_NAMES, DelaySum, DeliveryGroup};
pub(super) use paths::PathObserver;
pub(super) use records::RecordObserver;
use thicket_core::{Event, LogId, MessageId, Placement, RoomId};
pub(super) use tree_history::{MAX_SETTLING_TIME_US, TreeLinks, TreeSample};

use super::gaps::GapCopies;
use super::{SimulationError, Simulator};
use crate::checker::{Fragment, ViolationKind};
use crate::history::HistoryEvent;
use crate::link_model::{Arrival, Transmission};

/// The event loop records the observations itself when it has this many, unless other threads are recording.
const MAX_BATCH_LENGTH: usize = 1 << 14;
/// A shorter batch takes less time than the start of a thread.
const MIN_CONCURRENT_BATCH_LENGTH: usize = 1000;

pub(super) enum Observation {
    Send {
        line: usize,
        id: MessageId,
        member_count: usize,
    },
    /// `placement` is `None` if the origin does not know `log`.
    LogUse {
        log: LogId,
        placement: Option<Placement>,
    },
    RoomCreation {
        id: RoomId,
        index: usize,
    },
    LinkOffer(LinkOffer),
    /// `messages` are unasked, unless the frame belongs to the baseline's link to `peer`.
    NetOffer {
        net: usize,
        from: usize,
        bytes: usize,
        mode: usize,
        messages: Vec<MessageId>,
        peer: Option<usize>,
    },
    Transmission(Transmission),
    /// Only in a healthy period, and before the [`Self::Arrival`] of the same frame.
    Reception(Box<Reception>),
    /// `arrival` lacks its datagram, and `ids` are the messages that the node decoded from it.
    Arrival {
        arrival: Arrival,
        ids: Vec<MessageId>,
        is_late: bool,
    },
    Fragment(Fragment),
    /// Only in a healthy period.
    Trees {
        node: usize,
        sample: TreeSample,
    },
    DeclaredGap(Box<GapCopies>),
    Event {
        node: usize,
        event: Event,
    },
    History(HistoryEvent<'static>),
}

pub(super) struct LinkOffer {
    pub link: usize,
    pub from: usize,
    pub bytes: usize,
    pub frame_id: u64,
    pub messages: Vec<MessageId>,
    /// The frame has messages, and is known not to arrive.
    pub is_lost: bool,
    pub transmission_end_us: u64,
    pub frame_interval_s: f64,
    /// The sender takes its peer as unresponsive, although that has a session.
    pub is_failure_assumed: bool,
}

/// What the healthy-path checker needs to know of a datagram that a node has handled.
pub(super) struct Reception {
    pub arrival: Arrival,
    pub datagram_bytes: usize,
    /// The frames that full queues have dropped in this direction of the link. The event loop sets it.
    pub overflow_count: u64,
    /// The directory records that the node has stored since its previous datagram.
    pub changes: Vec<MessageId>,
    /// The messages of the datagram before which the node lacks a record.
    pub blocked_ids: Vec<MessageId>,
    /// Those that the node has pulled, ahead of their copies on the trees.
    pub pulled_ids: Vec<MessageId>,
    /// Those that the node has requested as second copies, each with whether it stores all earlier messages of the log.
    pub second_copies: Vec<(MessageId, bool)>,
}

pub(super) struct Observer<'a> {
    pub records: RecordObserver<'a>,
    pub paths: PathObserver<'a>,
}

impl Observer<'_> {
    /// Records and removes `observations`, on two threads if `is_concurrent`.
    fn record_batch(&mut self, observations: &mut Vec<(u64, Observation)>, is_concurrent: bool) {
        let Self { records, paths } = self;
        let mut record_paths =
            || observations.iter().for_each(|(time_us, item)| paths.record_observation(*time_us, item));
        let mut write_records =
            || observations.iter().for_each(|(time_us, item)| records.record_observation(*time_us, item));
        if is_concurrent {
            thread::scope(|scope| {
                scope.spawn(record_paths);
                write_records();
            });
        } else {
            record_paths();
            write_records();
        }
        observations.clear();
        for example in paths.violations.drain(..) {
            records.recorder.get_checker_mut().report_violation(ViolationKind::HealthyPathExceeded, example);
        }
    }
}

impl<'a> Simulator<'a> {
    /// Calls [`Self::run_windows`], while other threads record the observations of the previous call.
    pub(super) fn run_batch(&mut self, time_us: u64) -> Result<(), SimulationError> {
        // The checks of statuses read the checker.
        if !self.is_batch_concurrent() || self.status_checker.next_sample_us.is_some() {
            return self.run_windows(time_us);
        }
        let mut observations = std::mem::replace(&mut self.observations, std::mem::take(&mut self.spare_observations));
        let mut observer = self.observer.take().expect("no other batch is running");
        let result = thread::scope(|scope| {
            scope.spawn(|| observer.record_batch(&mut observations, true));
            self.run_windows(time_us)
        });
        (self.observer, self.spare_observations) = (Some(observer), observations);
        result
    }

    fn is_batch_concurrent(&self) -> bool {
        self.windows.get_thread_count() > 1 && self.observations.len() >= MIN_CONCURRENT_BATCH_LENGTH
    }

    #[inline]
    pub(super) fn add_observation(&mut self, observation: Observation) {
        self.observations.push((self.now_us, observation));
        if self.observations.len() >= MAX_BATCH_LENGTH && self.observer.is_some() {
            self.update_observer();
        }
    }

    /// Returns the observer after it has recorded every observation.
    pub(super) fn update_observer(&mut self) -> &mut Observer<'a> {
        let is_concurrent = self.is_batch_concurrent();
        let observer = self.observer.as_mut().expect("no batch is running");
        observer.record_batch(&mut self.observations, is_concurrent);
        observer
    }
}
