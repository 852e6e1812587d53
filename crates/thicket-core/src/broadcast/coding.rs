//! Translates between statements about logs and the items of one stream, with the tables that both ends keep alike.

use std::ops::Range;
use std::sync::Arc;

use indexmap::{IndexMap, IndexSet};
use rustc_hash::{FxBuildHasher, FxHashMap};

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
/// The longest item, which bounds what a sender can make its receivers buffer.
const MAX_ITEM_BITS: usize = 1 << 20;

#[derive(Default)]
struct NamedLog {
    text_model: u32,
    is_live: bool,
    /// The end of the highest live answer.
    live_end: u32,
    /// The origin's wall clock minus the sender's, in minutes. Camps' clocks may differ by hours.
    minute_offset: u32,
}

#[derive(Default)]
struct Tables {
    logs: IndexMap<LogId, NamedLog, FxBuildHasher>,
    users: UserTable,
    rooms: IndexSet<RoomId, FxBuildHasher>,
    /// The highest clock of each room so far.
    room_clocks: FxHashMap<RoomId, u32>,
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
            (log.is_live, log.live_end) = (true, start);
        }
    }

    /// Returns the ID and the text model of message `sequence` of the log with `index`.
    fn identify_message(&self, index: usize, sequence: u32) -> (MessageId, u32) {
        let (&log, named) = self.logs.get_index(index).expect("the index is below the number of logs");
        (MessageId { log, sequence }, named.text_model)
    }

    fn predict_minute(&self, index: usize, is_continued: bool) -> u32 {
        if is_continued { self.requested_minute } else { self.minute.wrapping_add(self.logs[index].minute_offset) }
    }

    fn get_clock_reference(&self, room: RoomId) -> u32 {
        self.room_clocks.get(&room).copied().unwrap_or(0)
    }

    fn record_answer(&mut self, index: usize, is_live: bool, end: u32, message: Option<&Message>) {
        let is_newest = is_live && end >= self.logs[index].live_end;
        if is_newest {
            self.logs[index].live_end = end;
        } else {
            self.requested_end = Some((index, end, is_live));
        }
        if let Some(message) =
            message.filter(|message| is_clock_reference(message) && self.room_clocks.len() < MAX_TABLE_LENGTH)
        {
            self.room_clocks.insert(message.room, message.room_clock.max(self.get_clock_reference(message.room)));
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

    fn encode_body(&self, federation: &Federation, message: &Message, base_minute: u32) -> Body {
        let encode_room = |room| RoomCode::from_room(federation, room, |room| self.rooms.get_index_of(&room));
        let encode_user = |name: &Arc<str>| match self.users.find_index(message.id.log.origin, name) {
            Some(index) => UserCode::Index(index),
            None => UserCode::Literal { name: name.clone(), new_index: None },
        };
        let reference = self.get_clock_reference(message.room);
        let clock_code = ClockCode::from_clock(message.room_clock, reference..=reference);
        let mut body = Body::from_message(message, encode_room, encode_user, clock_code);
        body.envelope
            .iter_mut()
            .for_each(|envelope| envelope.sent_minute = envelope.sent_minute.wrapping_sub(base_minute));
        body
    }

    fn decode_body(
        &self,
        federation: &Federation,
        mut body: Body,
        (id, text_model): (MessageId, u32),
        base_minute: u32,
    ) -> DecodeResult<Arc<Message>> {
        body.envelope
            .iter_mut()
            .for_each(|envelope| envelope.sent_minute = envelope.sent_minute.wrapping_add(base_minute));
        let decode_room = |code: RoomCode| code.resolve(federation, |index| self.rooms.get_index(index).copied());
        let decode_user = |code| match code {
            UserCode::Literal { name, .. } => Ok(name),
            UserCode::Index(index) => {
                let name = self.users.get_name(UserKey::new(id.log.origin, index)).cloned();
                name.ok_or(DecodeError::InvalidValue { field: "user index", value: index.into() })
            }
        };
        body.into_message(id, text_model, decode_room, decode_user, |room| self.get_clock_reference(room)).map(Arc::new)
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
        self.coder.encode_item(item, self.tables.logs.len() as u32, self.position, &mut self.bits);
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
        let base_minute = self.tables.predict_minute(index, is_continued);
        self.write_item(&NetItem::Answer(Answer {
            is_live: is_live && !is_continued,
            log: (!is_continued).then_some(index as u32),
            start: (!is_adjacent).then_some(sequences.start),
            skipped_count: sequences.len() as u32 - u32::from(message.is_some()),
            body: message.map(|message| self.tables.encode_body(federation, message, base_minute)),
        }));
        self.tables.record_answer(index, is_live, sequences.end, message);
    }
}

/// Returns the body of a message that is sent in parts. It uses no table, since those change between the parts.
pub fn encode_long_body(federation: &Federation, message: &Message) -> Payload {
    let mut writer = BitWriter::default();
    let mut body = Tables::default().encode_body(federation, message, 0);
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
    pub fn read_statements(&mut self, federation: &Federation, bytes: Vec<u8>) -> DecodeResult<Vec<Statement>> {
        let mut input = BitWriter::default();
        input.write_payload(&self.unread);
        input.write_payload(&bytes.into());
        let (mut reader, mut statements) = (BitReader::new(input.as_payload()), Vec::new());
        while let Some(item) = self.coder.decode_item(&mut reader, self.tables.logs.len() as u32)? {
            statements.extend(self.resolve_item(federation, item)?);
        }
        let bit_count = check_below("item length", reader.get_remaining_bits() as u64, MAX_ITEM_BITS)?;
        self.unread = reader.read_payload(bit_count as usize)?;
        Ok(statements)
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
        let base_minute = self.tables.predict_minute(index, log.is_none());
        let message = body
            .map(|body| {
                self.tables.decode_body(federation, body, self.tables.identify_message(index, end - 1), base_minute)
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
        let message = Some(self.tables.decode_body(federation, body, key, 0)?);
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
