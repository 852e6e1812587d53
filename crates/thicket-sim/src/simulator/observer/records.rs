//! Converts observations to the records of the checker and the files.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use thicket_core::{Delivery, Event, MessageId, MessageKind, RoomId};

use super::{LinkOffer, Observation};
use crate::history::{self, FrameEvent, FrameRecord, HistoryEvent};
use crate::link_model::Arrival;
use crate::recorder::{HintOutcome, Recorder};
use crate::scenario::{Medium, Scenario};
use crate::simulator::host::Environment;
use crate::simulator::text::TextCache;

/// How many frames of each node are remembered, in order to list the messages of one that arrives late.
const REMEMBERED_FRAME_COUNT: usize = 512;

type MessageIds = SmallVec<[MessageId; 2]>;

pub struct RecordObserver<'a> {
    scenario: &'a Scenario,
    pub recorder: Recorder<'a>,
    text: Arc<TextCache<'a>>,
    /// The history has only the scenario's rooms. `fuzz::rooms` checks its own.
    room_indexes: FxHashMap<RoomId, usize>,
    id_strings: IdStrings,
    /// By node, the IDs and the messages of the last frames that had any, newest first.
    sent_messages: Vec<VecDeque<(u64, MessageIds)>>,
}

/// The text form of each message ID, so that it is formatted once.
#[derive(Default)]
struct IdStrings(FxHashMap<MessageId, Box<str>>);

impl IdStrings {
    fn format_id(&mut self, id: MessageId) -> &str {
        self.0.entry(id).or_insert_with(|| id.to_string().into())
    }

    fn format_ids(&mut self, ids: &[MessageId]) -> SmallVec<[&str; 16]> {
        for &id in ids {
            self.format_id(id);
        }
        ids.iter().map(|id| &*self.0[id]).collect()
    }
}

impl<'a> RecordObserver<'a> {
    pub(in crate::simulator) fn new(environment: &Environment<'a>, recorder: Recorder<'a>) -> Self {
        Self {
            scenario: environment.scenario,
            recorder,
            text: environment.text.clone(),
            room_indexes: environment.rooms.list_indexes(),
            id_strings: IdStrings::default(),
            sent_messages: vec![VecDeque::new(); environment.scenario.nodes.len()],
        }
    }

    pub(super) fn record_observation(&mut self, time_us: u64, observation: &Observation) {
        match *observation {
            Observation::Send { line, id, .. } => {
                let (node, message_id) = (self.scenario.workload[line].node, self.id_strings.format_id(id));
                self.recorder.record_history(time_us, HistoryEvent::Ack { node, line, message_id });
            }
            Observation::RoomCreation { id, index } => {
                self.room_indexes.insert(id, index);
            }
            Observation::LinkOffer(LinkOffer { link, from, bytes, frame_id, ref messages, .. }) => {
                let event = FrameEvent::Offer { medium: Medium::Link(link), from, bytes, mode: 0, unasked: &[] };
                self.recorder.record_frame(&FrameRecord { time_us, event });
                if !messages.is_empty() {
                    self.sent_messages[from].truncate(REMEMBERED_FRAME_COUNT - 1);
                    self.sent_messages[from].push_front((frame_id, MessageIds::from_slice(messages)));
                }
            }
            Observation::NetOffer { net, from, bytes, mode, ref messages, peer } => {
                let unasked = self.id_strings.format_ids(if peer.is_none() { messages } else { &[] });
                let event = FrameEvent::Offer { medium: Medium::Net(net), from, bytes, mode, unasked: &unasked };
                self.recorder.record_frame(&FrameRecord { time_us, event });
            }
            Observation::Transmission(transmission) => self.recorder.record_frame(&transmission.into()),
            Observation::Arrival { ref arrival, ref ids, is_late } => {
                let Arrival { link, from, to, frame_id, offered_us, .. } = *arrival;
                let sent = is_late.then(|| self.sent_messages[from].iter().find(|(other, _)| *other == frame_id));
                let messages = self.id_strings.format_ids(sent.flatten().map_or(ids, |(_, ids)| ids));
                let event = FrameEvent::Arrive { link, to, messages: &messages, offered_us: Some(offered_us), is_late };
                self.recorder.record_frame(&FrameRecord { time_us, event });
            }
            Observation::Fragment(fragment) => self.recorder.get_checker_mut().record_fragment(time_us, fragment),
            Observation::DeclaredGap(ref copies) => {
                copies.check_paths(self.scenario, self.recorder.get_checker_mut(), time_us)
            }
            Observation::Event { node, ref event } => self.record_event(time_us, node, event),
            Observation::History(event) => self.recorder.record_history(time_us, event),
            Observation::LogUse { .. } | Observation::Reception(_) | Observation::Trees { .. } => {}
        }
    }

    fn record_event(&mut self, time_us: u64, node: usize, event: &Event) {
        match *event {
            Event::Shown(ref message, delivery) if message.kind == MessageKind::Text => {
                let Some(&room) = self.room_indexes.get(&message.room) else { return };
                let origin = message.id.log.origin.0.into();
                let delivery = history::Delivery {
                    node,
                    message_id: self.id_strings.format_id(message.id),
                    origin,
                    room,
                    user: &message.user,
                    body_crc32: self.text.get_decoded_crc32(origin, &message.payload),
                    recovered: delivery == Delivery::Recovered,
                    history: delivery == Delivery::History,
                };
                self.recorder.record_history(time_us, HistoryEvent::Deliver(delivery));
            }
            Event::Held(ref message)
                if message.kind == MessageKind::Text && self.room_indexes.contains_key(&message.room) =>
            {
                let message_id = self.id_strings.format_id(message.id);
                self.recorder.record_history(time_us, HistoryEvent::Held { node, message_id });
            }
            Event::Shedding(active) => self.recorder.record_history(time_us, HistoryEvent::Shedding { node, active }),
            Event::Hint(_) => self.recorder.record_hints(time_us, node, HintOutcome::Shown, 1),
            Event::HintsDropped(count) => self.recorder.record_hints(time_us, node, HintOutcome::Dropped, count.into()),
            _ => {}
        }
    }
}
