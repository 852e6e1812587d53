//! Translates between statements about logs and the items of one stream, with the tables that both ends keep alike.

use std::ops::Range;
use std::sync::Arc;

use indexmap::{IndexMap, IndexSet};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::catalog::Catalog;
use crate::federation::Federation;
use crate::log::Log;
use crate::message::{LogId, Message, MessageId, Payload, RoomId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::wire::bits::{BitReader, BitWriter, DecodeError, DecodeResult, check_below};
use crate::wire::body::{Body, MAX_BODY_BYTES};
use crate::wire::net_frame::SYMBOL_BITS;
use crate::wire::net_item::{Answer, NetItem};
use crate::wire::room_clock::{ClockCode, is_clock_reference};
use crate::wire::room_code::RoomCode;
use crate::wire::stream_coder::StreamCoder;
use crate::wire::user_code::UserCode;
use crate::wire::user_table::{UserKey, UserTable};

/// Further rooms are sent in full each time. A stream that names more logs is malformed.
const MAX_TABLE_LENGTH: usize = 1 << 14;
const MAX_LOG_COUNT: usize = 1 << 18;
/// A reference is the highest clock so far, unless a clock is lower by this much. A disk loss makes its rooms' clocks jump.
const MAX_CLOCK_LAG: u32 = 1024;
/// The longest item, which bounds what a sender can make its receivers buffer.
const MAX_ITEM_BITS: usize = 1 << 20;

#[derive(Default)]
struct NamedLog {
    text_model: u32,
    is_live: bool,
    /// A catalog has given the log its index. Its first live answer then stands for a name with the catalog's end.
    is_listed: bool,
    /// The end of the highest live answer.
    live_end: u32,
    /// The origin's wall clock minus the sender's, in minutes. Camps' clocks may differ by hours.
    minute_offset: u32,
}

/// What the code of a message is relative to.
#[derive(Clone, Copy, Default)]
struct Prediction {
    minute: u32,
    /// The message is backlog, requested or overtaken, so its room's clock is behind that of the new ones.
    is_old: bool,
}

#[derive(Default)]
struct Tables {
    logs: IndexMap<LogId, NamedLog, FxBuildHasher>,
    /// The number of the last catalog that has added logs.
    catalog_number: Option<u32>,
    users: UserTable,
    rooms: IndexSet<RoomId, FxBuildHasher>,
    /// The reference for the clocks of each room: that of new messages, and with `true` that of the others.
    room_clocks: FxHashMap<(RoomId, bool), u32>,
    minute: u32,
    audience: u32,
    is_backlog: bool,
    /// The log's index, the end and the liveness of the last answer that was requested or overtaken, and the minute of the last such message.
    requested_end: Option<(usize, u32, bool)>,
    requested_minute: u32,
}

impl Tables {
    fn name_log(&mut self, id: LogId, text_model: u32, live_start: Option<u32>) {
        let log = self.logs.entry(id).or_insert(NamedLog { text_model, ..NamedLog::default() });
        if let Some(start) = live_start {
            (log.is_live, log.is_listed, log.live_end) = (true, false, start);
        }
    }

    fn add_catalog(&mut self, catalog: &Catalog, get_text_model: impl Fn(LogId) -> u32) {
        self.catalog_number = Some(catalog.number);
        for &(id, live_end) in &catalog.logs {
            let build_log =
                || NamedLog { text_model: get_text_model(id), is_listed: true, live_end, ..NamedLog::default() };
            self.logs.entry(id).or_insert_with(build_log);
        }
    }

    /// Makes the log at `index` live if it is only listed, and then returns its ID and its start.
    fn start_listed_log(&mut self, index: usize) -> Option<(LogId, u32)> {
        let (&id, log) = self.logs.get_index_mut(index).filter(|(_, log)| log.is_listed)?;
        (log.is_live, log.is_listed) = (true, false);
        Some((id, log.live_end))
    }

    /// Returns the ID and the text model of message `sequence` of the log with `index`.
    fn identify_message(&self, index: usize, sequence: u32) -> (MessageId, u32) {
        let (&log, named) = self.logs.get_index(index).expect("the index is below the number of logs");
        (MessageId { log, sequence }, named.text_model)
    }

    /// Returns what is expected of the message in the answer of log `index` that ends at `end`.
    fn predict_message(&self, index: usize, (is_live, is_continued): (bool, bool), end: u32) -> Prediction {
        let minute = self.minute.wrapping_add(self.logs[index].minute_offset);
        let is_old = !is_live || self.is_backlog || end < self.logs[index].live_end;
        Prediction { minute: if is_continued { self.requested_minute } else { minute }, is_old }
    }

    fn get_clock_reference(&self, room: RoomId, is_old: bool) -> u32 {
        self.room_clocks.get(&(room, is_old)).or(self.room_clocks.get(&(room, !is_old))).copied().unwrap_or(0)
    }

    fn record_answer(&mut self, index: usize, is_live: bool, end: u32, message: Option<&Message>) {
        let is_newest = is_live && end >= self.logs[index].live_end;
        let is_old = self.predict_message(index, (is_live, false), end).is_old;
        if is_newest {
            self.logs[index].live_end = end;
        } else {
            self.requested_end = Some((index, end, is_live));
        }
        if let Some(message) =
            message.filter(|message| is_clock_reference(message) && self.room_clocks.len() < MAX_TABLE_LENGTH)
        {
            let reference = self.room_clocks.entry((message.room, is_old)).or_default();
            if !(1..MAX_CLOCK_LAG).contains(&reference.wrapping_sub(message.room_clock)) {
                *reference = message.room_clock;
            }
        }
        let Some(message) = message.filter(|message| message.sent_minute != 0) else { return };
        if is_newest {
            self.logs[index].minute_offset = message.sent_minute.wrapping_sub(self.minute);
        } else {
            self.requested_minute = message.sent_minute;
        }
        self.users.find_or_add_name(message.id.log.origin, &message.user);
        if message.room.is_created() && self.rooms.len() < MAX_TABLE_LENGTH {
            self.rooms.insert(message.room);
        }
    }

    fn encode_body(&self, federation: &Federation, message: &Message, prediction: Prediction) -> Body {
        let encode_room = |room| RoomCode::from_room(federation, room, |room| self.rooms.get_index_of(&room));
        let encode_user = |name: &Arc<str>| match self.users.find_index(message.id.log.origin, name) {
            Some(index) => UserCode::Index(index),
            None => UserCode::Literal { name: name.clone(), new_index: None },
        };
        let reference = self.get_clock_reference(message.room, prediction.is_old);
        let clock_code = ClockCode::from_clock(message.room_clock, reference..=reference);
        let mut body = Body::from_message(message, encode_room, encode_user, clock_code);
        body.envelope
            .iter_mut()
            .for_each(|envelope| envelope.sent_minute = envelope.sent_minute.wrapping_sub(prediction.minute));
        body
    }

    fn decode_body(
        &self,
        federation: &Federation,
        mut body: Body,
        (id, text_model): (MessageId, u32),
        prediction: Prediction,
    ) -> DecodeResult<Arc<Message>> {
        body.envelope
            .iter_mut()
            .for_each(|envelope| envelope.sent_minute = envelope.sent_minute.wrapping_add(prediction.minute));
        let decode_room = |code: RoomCode| code.resolve(federation, |index| self.rooms.get_index(index).copied());
        let decode_user = |code| match code {
            UserCode::Literal { name, .. } => Ok(name),
            UserCode::Index(index) => {
                let name = self.users.get_name(UserKey::new(id.log.origin, index)).cloned();
                name.ok_or(DecodeError::InvalidValue { field: "user index", value: index.into() })
            }
        };
        body.into_message(id, text_model, decode_room, decode_user, |room| {
            self.get_clock_reference(room, prediction.is_old)
        })
        .map(Arc::new)
    }
}

#[derive(Default)]
pub struct ItemWriter {
    tables: Tables,
    coder: StreamCoder,
    bits: BitWriter,
    /// The number of bits that have been taken.
    position: u64,
    /// The position from which the tables were last empty.
    reset_position: u64,
}

impl ItemWriter {
    pub fn count_pending_bits(&self) -> usize {
        self.bits.get_bit_count()
    }

    /// Returns the number of bits written since the stream's start.
    pub fn get_position(&self) -> u64 {
        self.position + self.bits.get_bit_count() as u64
    }

    pub fn take_bits(&mut self) -> Payload {
        self.position = self.get_position();
        std::mem::take(&mut self.bits).into_payload()
    }

    pub fn write_item(&mut self, item: &NetItem) {
        let position = self.get_position();
        self.coder.encode_item(item, self.tables.logs.len() as u32, self.position, &mut self.bits);
        let bit_count = self.get_position() - position;
        match item {
            NetItem::Answer(_) => tracing::trace!("wrote bits={bit_count} Answer"),
            NetItem::Part { .. } => tracing::trace!("wrote bits={bit_count} Part"),
            _ => tracing::trace!("wrote bits={bit_count} {item:?}"),
        }
    }

    pub fn is_aligned(&self) -> bool {
        self.get_position().is_multiple_of(SYMBOL_BITS as u64)
    }

    pub fn pad_symbol(&mut self) {
        if !self.is_aligned() {
            self.write_item(&NetItem::Padding);
        }
    }

    /// Ends the current symbol, after which a receiver needs nothing that came before.
    pub fn reset_tables(&mut self) {
        if self.get_position() > self.reset_position {
            self.tables = Tables::default();
            self.write_item(&NetItem::Reset);
            self.reset_position = self.get_position();
        }
    }

    /// Returns whether the receivers have been told where the live answers of log `id` start.
    pub fn is_announced(&self, id: LogId) -> bool {
        self.tables.logs.get(&id).is_some_and(|log| log.is_live)
    }

    pub fn forget_announcement(&mut self, id: LogId) {
        self.tables.logs.get_mut(&id).into_iter().for_each(|log| log.is_live = false);
    }

    /// Returns whether a live answer of log `id` tells the receivers that its live answers start at `start`.
    pub fn is_listed(&self, id: LogId, start: u32) -> bool {
        self.tables.logs.get(&id).is_some_and(|log| log.is_listed && log.live_end == start)
    }

    /// Returns the index of log `id` if the receivers know that its live answers have reached `end`.
    pub fn find_answered_log(&self, id: LogId, end: u32) -> Option<u32> {
        let (index, _, log) = self.tables.logs.get_full(&id)?;
        (log.live_end == end).then_some(index as u32)
    }

    /// Returns the number of the last catalog that has been written since the tables were empty.
    pub fn get_catalog_number(&self) -> Option<u32> {
        self.tables.catalog_number
    }

    pub fn write_catalog(&mut self, catalog: &Catalog) {
        self.write_item(&NetItem::Catalog(catalog.number));
        // Only a receiver needs the text models.
        self.tables.add_catalog(catalog, |_| 0);
    }

    pub fn write_name(&mut self, log: &Log, end: u32, is_live: bool) {
        self.write_item(&NetItem::Name { log: log.id, descriptor: log.get_descriptor(), end, is_live });
        self.tables.name_log(log.id, log.state.text_model, is_live.then_some(end));
    }

    /// Says whether the following live messages are backlog, unless the receivers know.
    pub fn set_backlog(&mut self, is_backlog: bool) {
        if std::mem::replace(&mut self.tables.is_backlog, is_backlog) != is_backlog {
            self.write_item(&NetItem::Backlog(is_backlog));
        }
    }

    /// Returns the index of `log`, after naming it if it has none.
    pub fn find_or_name_log(&mut self, log: &Log) -> u32 {
        if !self.tables.logs.contains_key(&log.id) {
            self.write_name(log, 0, false);
        }
        self.tables.logs.get_index_of(&log.id).expect("the log was just named") as u32
    }

    /// Answers `sequences`, the last of which is `message` if there is one. `audience` is `None` for a live answer.
    pub fn write_answer(
        &mut self,
        (federation, minute): (&Federation, u32),
        log: &Log,
        sequences: Range<u32>,
        message: Option<&Message>,
        audience: Option<u32>,
    ) {
        let (index, is_live) = (self.find_or_name_log(log) as usize, audience.is_none());
        if is_live {
            self.tables.start_listed_log(index);
        }
        if let Some(audience) = audience.filter(|&audience| audience != self.tables.audience) {
            self.tables.audience = audience;
            self.write_item(&NetItem::Audience(audience));
        }
        if message.is_some() && minute != self.tables.minute {
            self.write_item(&NetItem::Tick(minute.wrapping_sub(self.tables.minute)));
            self.tables.minute = minute;
        }
        let is_continued = self.tables.requested_end == Some((index, sequences.start, is_live));
        let is_adjacent = is_continued || is_live && self.tables.logs[index].live_end == sequences.start;
        let prediction = self.tables.predict_message(index, (is_live, is_continued), sequences.end);
        tracing::trace!(
            "answering {:?} {sequences:?} audience={audience:?} {:?}",
            log.id,
            message.map(|message| (message.kind, message.payload.bit_count))
        );
        self.write_item(&NetItem::Answer(Answer {
            is_live: is_live && !is_continued,
            log: (!is_continued).then_some(index as u32),
            start: (!is_adjacent).then_some(sequences.start),
            skipped_count: sequences.len() as u32 - u32::from(message.is_some()),
            body: message.map(|message| self.tables.encode_body(federation, message, prediction)),
        }));
        self.tables.record_answer(index, is_live, sequences.end, message);
    }
}

/// Returns the body of a message that is sent in parts. It uses no table, since those change between the parts.
pub fn encode_long_body(federation: &Federation, message: &Message) -> Payload {
    let mut writer = BitWriter::default();
    let mut body = Tables::default().encode_body(federation, message, Prediction::default());
    let clock_codes = body.envelope.iter_mut().filter_map(|envelope| envelope.room_clock.as_mut());
    clock_codes.for_each(|code| *code = ClockCode::from_absolute(message.room_clock));
    body.encode(0, &mut writer);
    writer.into_payload()
}

/// What a receiver learns from an item.
pub enum Statement {
    /// `audience` is `None` for a live answer.
    Answer {
        log: LogId,
        sequences: Range<u32>,
        message: Option<Arc<Message>>,
        audience: Option<u32>,
        /// The answer is live, but its message is old.
        is_backlog: bool,
    },
    Unavailable {
        log: LogId,
        sequences: RangeSet,
    },
    /// The sender answers all of `log` from `start` on without a request.
    LiveStart {
        log: LogId,
        start: u32,
    },
    /// The position of `log` is closed at `end`.
    Closed {
        log: LogId,
        end: u32,
    },
    /// An item that refers to no table.
    Item(NetItem),
}

#[derive(Default)]
pub struct ItemReader {
    tables: Tables,
    coder: StreamCoder,
    /// The start of an item whose end has not arrived.
    unread: Payload,
    /// The ID, the text model and the parts so far of a long message.
    long_message: Option<((MessageId, u32), BitWriter)>,
}

impl ItemReader {
    /// Stops after a [`NetItem::Catalog`]. The caller then calls [`Self::add_catalog`], and this again.
    pub fn read_statements(&mut self, federation: &Federation, bytes: Vec<u8>) -> DecodeResult<Vec<Statement>> {
        let mut input = BitWriter::default();
        input.write_payload(&self.unread);
        input.write_payload(&bytes.into());
        let (mut reader, mut statements) = (BitReader::new(input.as_payload()), Vec::new());
        while let Some(item) = self.coder.decode_item(&mut reader, self.tables.logs.len() as u32)? {
            let is_catalog = matches!(item, NetItem::Catalog(_));
            if let NetItem::Answer(Answer { is_live: true, log: Some(index), .. }) = item {
                let started = self.tables.start_listed_log(index as usize);
                statements.extend(started.map(|(log, start)| Statement::LiveStart { log, start }));
            }
            statements.extend(self.resolve_item(federation, item)?);
            if is_catalog {
                break;
            }
        }
        let bit_count = check_below("item length", reader.get_remaining_bits() as u64, MAX_ITEM_BITS)?;
        self.unread = reader.read_payload(bit_count as usize)?;
        Ok(statements)
    }

    pub fn add_catalog(&mut self, catalog: &Catalog, get_text_model: impl Fn(LogId) -> u32) {
        self.tables.add_catalog(catalog, get_text_model);
    }

    fn get_log(&self, index: usize) -> LogId {
        *self.tables.logs.get_index(index).expect("the index is below the number of logs").0
    }

    fn resolve_item(&mut self, federation: &Federation, item: NetItem) -> DecodeResult<Option<Statement>> {
        match item {
            NetItem::Padding => {}
            NetItem::Reset => self.tables = Tables::default(),
            NetItem::Tick(minutes) => self.tables.minute = self.tables.minute.wrapping_add(minutes),
            NetItem::Audience(stations) => self.tables.audience = stations,
            NetItem::Backlog(is_backlog) => self.tables.is_backlog = is_backlog,
            NetItem::Answer(answer) => return self.resolve_answer(federation, answer).map(Some),
            NetItem::Part { first, is_last, bits } => return self.add_part(federation, first, is_last, &bits),
            NetItem::Unavailable { log, sequences } => {
                check_below("end of unavailable sequences", sequences.get_span().end, OPEN_END as usize)?;
                return Ok(Some(Statement::Unavailable { log: self.get_log(log as usize), sequences }));
            }
            NetItem::Closed(index) => {
                let (log, end) = (self.get_log(index as usize), self.tables.logs[index as usize].live_end);
                return Ok(Some(Statement::Closed { log, end }));
            }
            NetItem::Name { log, descriptor, end, is_live } => {
                check_below("log count", self.tables.logs.len() as u64, MAX_LOG_COUNT)?;
                self.tables.name_log(log, descriptor.text_model, is_live.then_some(end));
                return Ok(Some(Statement::Item(item)));
            }
            item => return Ok(Some(Statement::Item(item))),
        }
        Ok(None)
    }

    fn resolve_answer(&mut self, federation: &Federation, answer: Answer) -> DecodeResult<Statement> {
        let Answer { is_live, log, start, skipped_count, body } = answer;
        let (index, default_start, is_live) = match log {
            Some(index) => (index as usize, self.tables.logs[index as usize].live_end, is_live),
            None => {
                self.tables.requested_end.ok_or(DecodeError::InvalidValue { field: "continued answer", value: 0 })?
            }
        };
        let start = start.unwrap_or(default_start);
        let end = u64::from(start) + u64::from(skipped_count) + u64::from(body.is_some());
        let end = check_below("end of answer", end, OPEN_END as usize - 1)?;
        let prediction = self.tables.predict_message(index, (is_live, log.is_none()), end);
        let message = body
            .map(|body| {
                self.tables.decode_body(federation, body, self.tables.identify_message(index, end - 1), prediction)
            })
            .transpose()?;
        self.tables.record_answer(index, is_live, end, message.as_deref());
        let audience = (!is_live).then_some(self.tables.audience);
        let is_backlog = is_live && message.is_some() && self.tables.is_backlog;
        Ok(Statement::Answer { log: self.get_log(index), sequences: start..end, message, audience, is_backlog })
    }

    fn add_part(
        &mut self,
        federation: &Federation,
        first: Option<(u32, u32)>,
        is_last: bool,
        bits: &Payload,
    ) -> DecodeResult<Option<Statement>> {
        if let Some((index, sequence)) = first {
            self.long_message = Some((self.tables.identify_message(index as usize, sequence), BitWriter::default()));
        }
        // The sender repeats a message whose first part preceded this receiver's entry.
        let Some((key, body)) = &mut self.long_message else { return Ok(None) };
        body.write_payload(bits);
        check_below("body length", body.get_bit_count() as u64, 8 * MAX_BODY_BYTES)?;
        if !is_last {
            return Ok(None);
        }
        let (key, body) = (*key, Body::decode(&mut BitReader::new(body.as_payload()), 0)?);
        self.long_message = None;
        let message = Some(self.tables.decode_body(federation, body, key, Prediction::default())?);
        let (MessageId { log, sequence }, _) = key;
        Ok(Some(Statement::Answer {
            log,
            sequences: sequence..sequence + 1,
            message,
            audience: None,
            is_backlog: false,
        }))
    }
}
