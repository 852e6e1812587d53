//! Passes what happens in a run to the checker, the files and the delay figures, in batches where possible.
//!
//! The nodes evict the state of those from the CPU cache between events, whereas a batch loads it once.

use smallvec::SmallVec;
use thicket_core::{Event, MessageId};

use super::{SimulationError, Simulator};
use crate::checker::Fragment;
use crate::history::{FrameEvent, FrameRecord, HistoryEvent};
use crate::link_model::{Arrival, Transmission};
use crate::scenario::Medium;

pub(super) enum Observation {
    Send {
        line: usize,
        id: MessageId,
        member_count: usize,
    },
    FrameOffer {
        medium: Medium,
        from: usize,
        bytes: usize,
        unasked: Vec<MessageId>,
    },
    Transmission(Transmission),
    MessageOffer {
        id: MessageId,
        to: usize,
        serialization_us: Option<u64>,
    },
    /// An arrival without its datagram, and the messages in that datagram.
    Arrival(Arrival, SmallVec<[MessageId; 2]>, bool),
    Fragment(Fragment),
    Event {
        node: usize,
        event: Event,
    },
    History(HistoryEvent<'static>),
}

impl Simulator<'_> {
    /// Equivalent to [`Self::run_until_time`], but holds the observations in memory until `time_us`.
    pub(super) fn run_batch(&mut self, time_us: u64) -> Result<(), SimulationError> {
        // The healthy-path checker compares each observation with the current state of the nodes.
        self.is_batching = !self.healthy_paths.periods.overlaps_interval(self.now_us, time_us);
        let result = self.run_until_time(time_us);
        self.is_batching = false;
        let (end_us, mut observations) = (self.now_us, std::mem::take(&mut self.observations));
        for (time_us, observation) in observations.drain(..) {
            self.now_us = time_us;
            self.record_observation(observation);
        }
        (self.now_us, self.observations) = (end_us, observations);
        result
    }

    #[inline]
    pub(super) fn add_observation(&mut self, observation: Observation) {
        if self.is_batching {
            self.observations.push((self.now_us, observation));
        } else {
            self.record_observation(observation);
        }
    }

    fn record_observation(&mut self, observation: Observation) {
        match observation {
            Observation::Send { line, id, member_count } => self.record_send(line, id, member_count),
            Observation::FrameOffer { medium, from, bytes, unasked } => {
                let ids: Vec<_> = unasked.iter().map(MessageId::to_string).collect();
                let unasked: Vec<_> = ids.iter().map(String::as_str).collect();
                let event = FrameEvent::Offer { medium, from, bytes, unasked: &unasked };
                self.recorder.record_frame(&FrameRecord { time_us: self.now_us, event });
            }
            Observation::Transmission(transmission) => self.recorder.record_frame(&transmission.into()),
            Observation::MessageOffer { id, to, serialization_us } => {
                self.delays.record_offer(self.now_us, id, to, serialization_us)
            }
            Observation::Fragment(fragment) => {
                let time_us = self.now_us;
                self.get_checker_mut().record_fragment(time_us, fragment)
            }
            Observation::Arrival(arrival, ids, is_late) => self.record_arrival(&arrival, &ids, is_late),
            Observation::Event { node, event } => self.record_event(node, event),
            Observation::History(event) => self.recorder.record_history(self.now_us, event),
        }
    }
}
