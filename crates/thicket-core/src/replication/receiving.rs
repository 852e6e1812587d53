//! Reads the data section of a frame, and stores, shows and forwards what it holds.

use std::ops::Range;
use std::sync::Arc;

use super::Replicator;
use super::compression::StreamTarget;
use super::send_queues::predates_link;
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::{Draft, LinkId, Message, MessageId, MessageKind, RoomId};
use crate::trace::trace_link_event;
use crate::wire::bits::{BitReader, DecodeError, DecodeResult};
use crate::wire::item::{Body, ContextCode, Item, RoomCode};
use crate::wire::lineage::decode_lineage;

impl Replicator {
    /// Appends the text messages of frame `frame_number` to `arrivals`, whether or not they were stored already.
    pub fn read_data(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame_number: u64,
        reader: &mut BitReader,
        arrivals: &mut Vec<MessageId>,
    ) -> DecodeResult<()> {
        let Some(code) = ContextCode::decode(reader)? else { return Ok(()) };
        let frame_context = self.peers.get_mut(link).decompressor.decode_context(frame_number, code)?;
        let mut run = None;
        while let Some(item) = Item::decode(reader, frame_context.stream_count, frame_context.minute, run)? {
            run = item.get_run();
            let target = self.peers.get_mut(link).decompressor.get_target(item.get_stream());
            let decompressor = &mut self.peers.get_mut(link).decompressor;
            let ((start, last), body, is_live) = match item {
                Item::Message { stream, start, skipped_count, is_live, body } => {
                    (decompressor.decode_range(frame_number, stream, start, skipped_count)?, Some(body), is_live)
                }
                Item::FilteredRange { stream, start, skipped_count } => {
                    (decompressor.decode_range(frame_number, stream, start, skipped_count)?, None, true)
                }
                Item::Fragment { sequence, is_live, total_length, offset, bytes, .. } => {
                    let id = MessageId { log: context.logs[target.log].id, sequence };
                    let reassembler = self.reassemblers.entry(link).or_default();
                    let (body, is_repeated) =
                        reassembler.add_fragment(context.store, id, total_length, offset, &bytes)?;
                    arrivals.extend(is_repeated.then_some(id));
                    let Some(body) = body else { continue };
                    ((sequence, sequence), Some(body), is_live)
                }
            };
            let (log, kind) = (context.logs[target.log].id, body.as_ref().map(|body| body.kind));
            trace_link_event(
                context.now,
                context.config,
                link,
                format_args!("Answer {log:?} {start}..={last} {kind:?}"),
            );
            let message = body.map(|body| self.resolve_body(context, link, target.log, last, body)).transpose()?;
            arrivals
                .extend(message.iter().filter(|message| message.kind == MessageKind::Text).map(|message| message.id));
            let new_message = message.filter(|message| self.store_message(context, link, target.log, message));
            self.record_answered(context, link, frame_number, target, start..last + 1);
            context.logs.show_messages(context.store, target.log, new_message.as_ref());
            if let Some(message) = &new_message {
                self.history_count += u64::from(!is_live || predates_link(context, link, message, self.minute));
                if is_live {
                    context.forest.record_message(context.now, message);
                }
                self.forward_message(context, target.log, message, is_live);
            }
        }
        Ok(())
    }

    /// Drops the decoding state that only frames numbered below `first_unresolved` could refer to.
    pub fn settle_frames(&mut self, link: LinkId, first_unresolved: u64) {
        self.peers.get_mut(link).decompressor.settle_frames(first_unresolved);
    }

    fn resolve_body(
        &mut self,
        context: &Context,
        link: LinkId,
        log: LogIndex,
        sequence: u32,
        body: Body,
    ) -> DecodeResult<Arc<Message>> {
        let Body { kind, envelope, payload } = body;
        let (id, text_model) = (MessageId { log: context.logs[log].id, sequence }, context.logs[log].state.text_model);
        let Some(envelope) = envelope else {
            decode_lineage(&payload)?;
            return Ok(Arc::new(Draft::from_lineage(payload).into_message(id, 0, text_model)));
        };
        let room = resolve_room(context, link, envelope.room)?;
        let user = self.decode_user(link, envelope.user)?;
        let draft = Draft { room, kind, priority: envelope.priority, user, payload };
        Ok(Arc::new(Message {
            addressing: envelope.addressing,
            ..draft.into_message(id, envelope.sent_minute, text_model)
        }))
    }

    /// Returns `false` if the message was stored already.
    fn store_message(&mut self, context: &mut Context, link: LinkId, log: LogIndex, message: &Arc<Message>) -> bool {
        let channel = self.channels.find_or_add(context, link, log);
        if channel.subscriptions.iter().any(|subscription| subscription.outgoing.is_some()) {
            channel.peer_holds.insert(message.id.sequence..message.id.sequence + 1);
        }
        let is_new = context.logs.store_message(context.store, log, message);
        self.duplicate_count += u64::from(!is_new);
        is_new
    }

    fn record_answered(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame_number: u64,
        target: StreamTarget,
        sequences: Range<u32>,
    ) {
        self.channels.find_or_add(context, link, target.log).subscriptions[target.replica]
            .requested
            .remove(sequences.clone());
        let rooms = if target.is_unfiltered {
            self.all_rooms.clone()
        } else {
            context.forest.get_subscribed_rooms(context.get_tree(target.log, target.replica), link, frame_number)
        };
        context.logs.add_coverage(target.log, sequences, &rooms);
    }
}

pub fn resolve_room(context: &Context, link: LinkId, code: RoomCode) -> DecodeResult<RoomId> {
    let index = match code {
        RoomCode::Literal(room) => return Ok(room),
        RoomCode::Index(index) => index as usize,
    };
    let configured = &context.config.federation.rooms_by_rank;
    match index.checked_sub(configured.len()) {
        None => Ok(RoomId::from_configured_index(configured[index])),
        Some(created_index) => context
            .forest
            .find_grafted_room(link, created_index)
            .ok_or(DecodeError::InvalidValue { field: "room index", value: index as u64 }),
    }
}
