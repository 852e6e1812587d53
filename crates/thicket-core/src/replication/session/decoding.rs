//! Reads the data section of a frame.

use std::ops::Range;
use std::sync::Arc;

use super::{Session, StreamTarget};
use crate::log::LogIndex;
use crate::message::{LinkId, Message, MessageId, MessageKind, RoomId};
use crate::replication::view::View;
use crate::room_set::RoomSet;
use crate::wire::bits::{BitReader, DecodeResult};
use crate::wire::destination::Destination;
use crate::wire::item::Item;
use crate::wire::lazy::Announcements;
use crate::wire::room_clock::{ClockCode, is_clock_reference};
use crate::wire::room_code::RoomCode;

/// The peer's statement that this node holds every message of `rooms` within `sequences`, once it has stored `message`.
pub struct ReceivedAnswer {
    pub target: StreamTarget,
    pub sequences: Range<u32>,
    pub rooms: Arc<RoomSet>,
    pub message: Option<Arc<Message>>,
    pub is_live: bool,
    /// It answers a `Pull`, and no request of the `target`.
    pub is_pulled: bool,
    /// Those of the last skipped numbers.
    pub destinations: Vec<Destination>,
}

pub enum LazyItem {
    Announcements(Announcements),
    /// `destinations` are those of the numbers directly before `sequence`. The message is in a [`ReceivedAnswer`].
    PullAnswer {
        log: LogIndex,
        sequence: u32,
        destinations: Vec<Destination>,
        has_message: bool,
    },
}

impl Session {
    /// Appends the text messages of frame `frame_number` to `arrivals`, whether or not they were stored already.
    pub fn read_data(
        &mut self,
        view: &View,
        frame_number: u64,
        reader: &mut BitReader,
        arrivals: &mut Vec<MessageId>,
    ) -> DecodeResult<Vec<ReceivedAnswer>> {
        let (mut answers, decompressor) = (Vec::new(), &mut self.decompressor);
        for item in decompressor.read_items(frame_number, reader)? {
            let (is_fragment, is_pulled) = (matches!(item, Item::Fragment { .. }), matches!(item, Item::Pulled { .. }));
            let (target, (start, last), destinations, body, is_live) = match item {
                Item::Message { stream, start, skipped_count, destinations, is_live, body } => {
                    let range = decompressor.decode_range(frame_number, stream, start, skipped_count)?;
                    (decompressor.get_target(stream), range, destinations, Some(body), is_live)
                }
                Item::FilteredRange { stream, start, skipped_count, destinations } => {
                    let range = decompressor.decode_range(frame_number, stream, start, skipped_count)?;
                    (decompressor.get_target(stream), range, destinations, None, true)
                }
                Item::Fragment { stream, sequence, is_live, total_length, offset, bytes } => {
                    let target = decompressor.get_target(stream);
                    let (id, is_stored) =
                        (MessageId { log: view.logs[target.log].id, sequence }, |id| view.has_message(id));
                    self.last_fragments.push((id, bytes.len() as u32, total_length));
                    let (body, is_repeated) =
                        self.reassembler.add_fragment(id, total_length, offset, &bytes, is_stored)?;
                    arrivals.extend(is_repeated.then_some(id));
                    let Some(body) = body else { continue };
                    (target, (sequence, sequence), Vec::new(), Some(body), is_live)
                }
                Item::Announcements(announcements) => {
                    self.lazy_items.push(LazyItem::Announcements(announcements));
                    continue;
                }
                Item::Pulled { index, destinations, body } => {
                    let (log, sequence) = self.open_pulls.take_pull(index)?;
                    self.lazy_items.push(LazyItem::PullAnswer {
                        log,
                        sequence,
                        destinations,
                        has_message: body.is_some(),
                    });
                    let Some(body) = body else { continue };
                    let target = StreamTarget { log, replica: 0, is_unfiltered: true };
                    (target, (sequence, sequence), Vec::new(), Some(body), true)
                }
            };
            let log = &view.logs[target.log];
            let id = MessageId { log: log.id, sequence: last };
            self.last_pulled_ids.extend(is_pulled.then_some(id));
            let decode_room = |code| resolve_room(view, self.link, code);
            let message = body.map(|body| {
                let clock_code = body.envelope.as_ref().and_then(|envelope| envelope.room_clock);
                let get_clock_reference = |room| match clock_code {
                    Some(ClockCode::Difference(_)) => decompressor.room_clocks.get_last_in_frame(frame_number, room),
                    _ => decompressor.room_clocks.get_reference(frame_number, room),
                };
                body.into_message(
                    id,
                    log.state.text_model,
                    decode_room,
                    |code| decompressor.users.decode_user(id.log.origin, code),
                    get_clock_reference,
                )
            });
            let message = message.transpose()?;
            message.iter().filter(|message| !is_fragment && is_clock_reference(message)).for_each(|message| {
                decompressor.room_clocks.record_item(frame_number, message.room, message.room_clock)
            });
            arrivals.extend(message.iter().filter(|message| message.kind == MessageKind::Text).map(|_| id));
            let rooms = if target.is_unfiltered {
                RoomSet::get_universal().clone()
            } else {
                view.forest.get_subscribed_rooms(view.get_tree(target.log, target.replica), self.link, frame_number)
            };
            let message = message.map(Arc::new);
            answers.push(ReceivedAnswer {
                target,
                sequences: start..last + 1,
                rooms,
                message,
                is_live,
                is_pulled,
                destinations,
            });
        }
        Ok(answers)
    }
}

/// Returns the room that `code` stands for in a frame from `link`.
pub fn resolve_room(view: &View, link: LinkId, code: RoomCode) -> DecodeResult<RoomId> {
    code.resolve(&view.config.federation, |index| view.forest.find_grafted_room(link, index))
}
