//! Streams records from JSON Lines files. Unknown fields are ignored, since the formats may gain fields.

use std::borrow::Cow;
use std::path::Path;

use serde::Deserialize;

use super::{Delivery, FrameEvent, FrameRecord, HistoryEvent, HistoryRecord};
use crate::input::{FileError, LineReader, parse_json, read_lines, require_field};
use crate::scenario::{Media, Medium, NameIndex, Scenario, ScenarioNames};

/// A string that borrows from the line unless it has escapes. serde never borrows a bare `Cow` inside a container.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
struct HistoryJson<'a> {
    t_ms: f64,
    #[serde(borrow)]
    event: Text<'a>,
    node: Option<Text<'a>>,
    line: Option<usize>,
    message_id: Option<Text<'a>>,
    origin: Option<Text<'a>>,
    room: Option<Text<'a>>,
    user: Option<Text<'a>>,
    body_crc32: Option<u32>,
    #[serde(default)]
    recovered: bool,
    #[serde(default)]
    history: bool,
    active: Option<bool>,
    count: Option<u64>,
    index: Option<usize>,
}

#[derive(Deserialize)]
struct FrameJson<'a> {
    t_ms: f64,
    #[serde(borrow)]
    event: Text<'a>,
    link: Option<Text<'a>>,
    net: Option<Text<'a>>,
    #[serde(borrow)]
    mode: Option<Text<'a>>,
    from: Option<Text<'a>>,
    to: Option<Text<'a>>,
    bytes: Option<u32>,
    offered_ms: Option<f64>,
    end_ms: Option<f64>,
    #[serde(default)]
    late: bool,
    #[serde(default)]
    unasked: Vec<Text<'a>>,
    #[serde(default)]
    messages: Vec<Text<'a>>,
}

impl HistoryJson<'_> {
    fn to_event(&self, names: &ScenarioNames) -> Result<HistoryEvent<'_>, String> {
        let get_node = || resolve_field(&names.nodes, &self.node, "node");
        let get_line = || require_field(self.line, "line");
        let get_count = || require_field(self.count, "count");
        let get_message_id = || require_text(&self.message_id, "message_id");
        Ok(match &*self.event.0 {
            "deliver" => HistoryEvent::Deliver(Delivery {
                node: get_node()?,
                message_id: get_message_id()?,
                origin: resolve_field(&names.nodes, &self.origin, "origin")?,
                room: resolve_field(&names.rooms, &self.room, "room")?,
                user: require_text(&self.user, "user")?,
                body_crc32: require_field(self.body_crc32, "body_crc32")?,
                recovered: self.recovered,
                history: self.history,
            }),
            "ack" => HistoryEvent::Ack { node: get_node()?, line: get_line()?, message_id: get_message_id()? },
            "busy" => HistoryEvent::Busy { node: get_node()?, line: get_line()? },
            "error" => HistoryEvent::Error { node: get_node()?, line: get_line()? },
            "held" => HistoryEvent::Held { node: get_node()?, message_id: get_message_id()? },
            "shedding" => HistoryEvent::Shedding { node: get_node()?, active: require_field(self.active, "active")? },
            "hint_dropped" => HistoryEvent::HintDropped { node: get_node()?, count: get_count()? },
            "hint_shown" => HistoryEvent::HintShown { node: get_node()?, count: get_count()? },
            "fault" => HistoryEvent::Fault {
                index: require_field(self.index, "index")?,
                node: self.node.is_some().then(get_node).transpose()?,
            },
            event => return Err(format!("event is {event:?}, which is not a history event")),
        })
    }
}

/// Calls `handle_record` with each record of the `history.jsonl` at `path`.
pub fn read_history(
    path: &Path,
    scenario: &Scenario,
    mut handle_record: impl FnMut(&HistoryRecord),
) -> Result<(), FileError> {
    let names = ScenarioNames::new(scenario);
    read_lines(path, |line| {
        let json: HistoryJson = parse_json(line)?;
        handle_record(&HistoryRecord { time_us: convert_time(json.t_ms)?, event: json.to_event(&names)? });
        Ok(())
    })
}

/// Calls `handle_record` with each record of the `frames.jsonl` at `path`.
pub fn read_frames(
    path: &Path,
    scenario: &Scenario,
    mut handle_record: impl FnMut(&FrameRecord),
) -> Result<(), FileError> {
    FrameReader::open(path, scenario)?.read_until(u64::MAX, &mut handle_record)
}

/// Reads `frames.jsonl` in steps, so that it can be merged with the history by time.
pub(crate) struct FrameReader<'a> {
    scenario: &'a Scenario,
    names: ScenarioNames,
    media: Media,
    lines: LineReader,
    /// The time of the current line, if it was too late for the last call of `read_until`.
    pending_time_us: Option<u64>,
}

impl<'a> FrameReader<'a> {
    pub(crate) fn open(path: &Path, scenario: &'a Scenario) -> Result<Self, FileError> {
        Ok(Self {
            scenario,
            names: ScenarioNames::new(scenario),
            media: Media::new(scenario),
            lines: LineReader::open(path)?,
            pending_time_us: None,
        })
    }

    /// Calls `handle_record` with each unread record before the first that is later than `limit_us`.
    pub(crate) fn read_until(
        &mut self,
        limit_us: u64,
        handle_record: &mut impl FnMut(&FrameRecord),
    ) -> Result<(), FileError> {
        while self.pending_time_us.is_none_or(|time_us| time_us <= limit_us) {
            if self.pending_time_us.is_none() && !self.lines.read_next_line()? {
                break;
            }
            let mut pending_time_us = None;
            let result = self.parse_line(|record| {
                if record.time_us <= limit_us {
                    handle_record(record);
                } else {
                    pending_time_us = Some(record.time_us);
                }
            });
            result.map_err(|message| self.lines.locate_error(message))?;
            self.pending_time_us = pending_time_us;
        }
        Ok(())
    }

    fn parse_line(&self, handle_record: impl FnOnce(&FrameRecord)) -> Result<(), String> {
        let Self { scenario, names, media, lines, .. } = self;
        let json: FrameJson = parse_json(lines.get_line())?;
        let get_link = || resolve_field(&names.links, &json.link, "link");
        let get_net = || resolve_field(&names.nets, &json.net, "net");
        let get_bytes = || require_field(json.bytes, "bytes").map(|bytes| bytes as usize);
        let get_mode = || {
            let Some(Text(name)) = &json.mode else { return Ok(0) };
            let net = &scenario.nets[get_net()?];
            let index = net.modes.iter().position(|mode| mode.name == *name);
            index.ok_or_else(|| format!("mode is {name:?}, which is not a mode of net {:?}", net.name))
        };
        let resolve_end = |medium: Medium, name: &Option<Text>, field: &str| {
            let node = resolve_field(&names.nodes, name, field)?;
            let role = if matches!(medium, Medium::Link(_)) { "an end of link" } else { "a station of net" };
            media.find_transmitter(&scenario.links, medium, node).map(|_| node).ok_or_else(|| {
                let (node_name, medium_name) = (&scenario.nodes[node].name, scenario.get_medium_name(medium));
                format!("{field} is {node_name:?}, which is not {role} {medium_name:?}")
            })
        };
        let [messages, unasked]: [Vec<&str>; 2] =
            [&json.messages, &json.unasked].map(|ids| ids.iter().map(|message_id| &*message_id.0).collect());
        let event = match &*json.event.0 {
            "offer" => {
                let medium = if json.net.is_some() { Medium::Net(get_net()?) } else { media.get_medium(get_link()?) };
                let from = resolve_end(medium, &json.from, "from")?;
                FrameEvent::Offer { medium, from, bytes: get_bytes()?, mode: get_mode()?, unasked: &unasked }
            }
            "transmit" => FrameEvent::Transmit {
                net: get_net()?,
                from: resolve_end(Medium::Net(get_net()?), &json.from, "from")?,
                bytes: get_bytes()?,
                mode: get_mode()?,
                offered_us: convert_time(require_field(json.offered_ms, "offered_ms")?)?,
                end_us: convert_time(require_field(json.end_ms, "end_ms")?)?,
            },
            "arrive" => {
                let link = get_link()?;
                let to = resolve_end(Medium::Link(link), &json.to, "to")?;
                let offered_us = json.offered_ms.map(convert_time).transpose()?;
                FrameEvent::Arrive { link, to, messages: &messages, offered_us, is_late: json.late }
            }
            event => return Err(format!("event is {event:?}, expected offer, transmit or arrive")),
        };
        handle_record(&FrameRecord { time_us: convert_time(json.t_ms)?, event });
        Ok(())
    }
}

fn convert_time(t_ms: f64) -> Result<u64, String> {
    if t_ms < 0.0 { Err(format!("t_ms is {t_ms}, expected 0 or more")) } else { Ok((t_ms * 1000.0).round() as u64) }
}

fn require_text<'a>(text: &'a Option<Text>, field: &str) -> Result<&'a str, String> {
    require_field(text.as_ref().map(|text| &*text.0), field)
}

fn resolve_field(names: &NameIndex, name: &Option<Text>, field: &str) -> Result<usize, String> {
    names.resolve_name(field, require_text(name, field)?)
}
