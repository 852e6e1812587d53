//! Replies to, corrects, withdraws and acknowledges the messages of a case. `relation_checks` judges the result.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::IteratorRandom;
use thicket_core::directory::{Room, UserId};
use thicket_core::{Draft, MessageId, MessageKind, Order, Priority, ServerId};

use super::FuzzFailure;
use super::random::choose_value;
use super::relation_checks::{SentAcknowledgement, SentCorrection, SentWithdrawal};
use super::room_checks::list_shown_messages;
use super::rooms::{RoomDriver, USER_NAMES, build_text};

const KINDS: [MessageKind; 8] = [
    MessageKind::REPLY,
    MessageKind::CORRECTION,
    MessageKind::CORRECTION,
    MessageKind::WITHDRAWAL,
    MessageKind::WITHDRAWAL,
    MessageKind::ACKNOWLEDGEMENT,
    MessageKind::ACKNOWLEDGEMENT,
    MessageKind::ACKNOWLEDGEMENT_QUERY,
];
/// A target is one of this many latest texts, so that relations often overtake it or each other.
const RECENT_TEXT_COUNT: usize = 4;

impl RoomDriver<'_, '_> {
    pub(super) fn perform_relation(&mut self) -> Result<(), FuzzFailure> {
        let rng = &mut self.relation_rng;
        match rng.random_range(0..6) {
            0..=2 => self.refer_to_recent_text(),
            3 => self.acknowledge_scenario_message(),
            _ => Ok(()),
        }
    }

    fn refer_to_recent_text(&mut self) -> Result<(), FuzzFailure> {
        let rng = &mut self.relation_rng;
        let Some((order, author)) = self.sent_texts.iter().rev().take(RECENT_TEXT_COUNT).choose(rng).cloned() else {
            return Ok(());
        };
        let (kind, server) = (choose_value(rng, &KINDS), ServerId(choose_value(rng, &self.actors) as u16));
        let needs_author = matches!(kind, MessageKind::CORRECTION | MessageKind::WITHDRAWAL) && rng.random_bool(0.6);
        let user =
            if needs_author { author.clone() } else { UserId { server, name: choose_value(rng, &USER_NAMES).into() } };
        let Some(room) = self.find_room(user.server.0.into(), order.room) else { return Ok(()) };
        let Some(id) = self.send_relation(order, kind, &user, Some(&room))? else { return Ok(()) };
        let is_permitted = match kind {
            MessageKind::CORRECTION => user == author,
            MessageKind::WITHDRAWAL => user == author || room.is_administrator(&user),
            _ => true,
        };
        if !is_permitted {
            return Err(FuzzFailure::Rooms(format!(
                "{user:?} could send {kind:?} for message {} of {author:?}",
                order.id
            )));
        }
        if kind == MessageKind::CORRECTION {
            let target = self.relations.corrections.get(&order.id).map_or(order.id, |correction| correction.target);
            self.relations.corrections.insert(id, SentCorrection { target, room: order.room });
        } else if kind == MessageKind::WITHDRAWAL {
            let is_public = !room.is_private() && !room.is_signed();
            self.relations.withdrawals.insert(id, SentWithdrawal { target: order.id, room: order.room, is_public });
        }
        if !kind.is_acknowledgement() {
            let needs_authority = kind == MessageKind::WITHDRAWAL && user.server != author.server;
            self.record_message(user, &room, id, needs_authority)?;
        }
        Ok(())
    }

    /// The scenario's rooms are the largest, so their acknowledgements go through collectors.
    fn acknowledge_scenario_message(&mut self) -> Result<(), FuzzFailure> {
        let rng = &mut self.relation_rng;
        let server = ServerId(rng.random_range(0..self.simulator.get_scenario().nodes.len()) as u16);
        let Some((id, _)) = list_shown_messages(self.simulator, server).choose(rng) else { return Ok(()) };
        let user = UserId { server, name: choose_value(rng, &USER_NAMES).into() };
        let kind = if rng.random_bool(0.8) { MessageKind::ACKNOWLEDGEMENT } else { MessageKind::ACKNOWLEDGEMENT_QUERY };
        let message = self.read_message(server, id)?;
        let room = message.map(|message| message.room).filter(|room| room.get_configured_index().is_some());
        room.map_or(Ok(()), |room| self.send_relation(Order { id, room }, kind, &user, None).map(drop))
    }

    /// Returns `None` if the message is refused. `room` is the view of the user's server, unless the room is configured.
    fn send_relation(
        &mut self,
        order: Order,
        kind: MessageKind,
        user: &UserId,
        room: Option<&Arc<Room>>,
    ) -> Result<Option<MessageId>, FuzzFailure> {
        let payload = room.filter(|_| kind.has_text()).map(|room| build_text(room, &mut self.relation_rng));
        let draft = Draft {
            room: order.room,
            kind,
            priority: Priority::Normal,
            user: user.name.clone(),
            payload: payload.unwrap_or_default(),
        };
        let result =
            self.commit_operation(user.server.0.into(), |core, now| core.send_relation(now, draft, order.id))?;
        let Some((id, _)) = result else { return Ok(None) };
        tracing::trace!("t_ms={} {user:?} sends {id}, {kind:?} for {order:?}", self.simulator.get_time_us() / 1000);
        if kind == MessageKind::ACKNOWLEDGEMENT {
            let needs_key = room.is_some_and(|room| room.is_private() || room.is_signed());
            self.relations.acknowledgements.entry(id).or_insert(SentAcknowledgement {
                order,
                user: user.clone(),
                needs_key,
            });
        }
        Ok(Some(id))
    }
}
