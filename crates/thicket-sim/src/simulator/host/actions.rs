//! The clients of a host, which perform the workload.

use thicket_core::{Draft, HintKind, MessageKind, Presence, Priority, SendError};

use super::{Environment, Host};
use crate::history::HistoryEvent;
use crate::scenario::{self, ActionKind, PresenceStatus};
use crate::simulator::observer::Observation;

impl Host {
    pub fn perform_action(&mut self, environment: &Environment, line: usize) {
        if self.delay_until_join(environment, line) {
            return;
        }
        let action = &environment.scenario.workload[line];
        let user = action.user.as_str().into();
        let hint_kind = match action.kind {
            ActionKind::Message { room, priority, ref body } => {
                let member_count = environment.scenario.rooms[room].list_receivers(priority).count();
                let priority = match priority {
                    scenario::Priority::Urgent => Priority::Urgent,
                    scenario::Priority::Normal => Priority::Normal,
                };
                let room = environment.rooms.get_id(room).expect("the user has joined the room");
                let payload = environment.text.get_payload(action.node, body).clone();
                let draft = Draft { room, kind: MessageKind::Text, priority, user, payload };
                return self.send_message(environment, line, member_count, draft);
            }
            ActionKind::Typing { room } => match self.find_known_room(environment, room) {
                Some(room) => HintKind::Typing(room),
                None => return,
            },
            ActionKind::Presence { status: PresenceStatus::Online } => HintKind::Presence(Presence::Online),
            ActionKind::Presence { status: PresenceStatus::Unavailable } => HintKind::Presence(Presence::Unavailable),
            ActionKind::Presence { status: PresenceStatus::Offline } => HintKind::Presence(Presence::Offline),
        };
        self.call_node(environment, |core, now| core.send_hint(now, user, hint_kind));
    }

    fn send_message(&mut self, environment: &Environment, line: usize, member_count: usize, draft: Draft) {
        let (node, now) = (self.index, self.get_instant());
        let result = self.node.as_mut().map(|core| {
            let id = core.send_message(now, draft)?;
            core.commit(now)?;
            Ok((id, core.find_placement(id.log)))
        });
        match result {
            Some(Ok((id, placement))) => {
                let previous_sequence = std::mem::replace(&mut self.last_sequence, id.sequence);
                if !environment.healthy_periods.is_empty() {
                    environment.previous_sequences.write().expect("no writer panics").insert(id, previous_sequence);
                }
                self.add_observation(Observation::LogUse { log: id.log, placement });
                self.add_observation(Observation::Send { line, id, member_count });
                self.flush_node(environment);
            }
            Some(Err(SendError::Busy { .. })) => {
                // The `shedding` record that this send caused precedes its reply.
                self.flush_node(environment);
                self.add_observation(Observation::History(HistoryEvent::Busy { node, line }));
            }
            Some(Err(_)) | None => {
                self.add_observation(Observation::History(HistoryEvent::Error { node, line }));
                self.flush_node(environment);
            }
        }
    }
}
