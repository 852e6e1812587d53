//! Replays a scenario's workload at any rate, and gives each message its size.

use crate::scenario::{Action, ActionKind, Scenario, convert_us_to_seconds};
use anyhow::{Result, ensure};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use thicket_codec::Model;

/// Origin, sequence number and room in 2 bytes each; user and length in 1 byte each.
const MESSAGE_HEADER_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum TextEncoding {
    /// UTF-8
    Raw,
    /// Thicket's text codec, padded to whole bytes
    Coded,
}

#[derive(Clone, Copy, Debug)]
pub struct Message {
    pub sent_us: u64,
    pub origin: usize,
    pub room: usize,
    /// The header and the text.
    pub payload_bytes: usize,
}

pub struct Workload {
    /// The scenario without faults or actions.
    topology: Scenario,
    /// The actions from the first message to the last.
    actions: Vec<Action>,
    /// The coded size of each action's body.
    coded_bytes: Vec<usize>,
    /// The time after which `actions` repeat, at the original rate.
    period_us: u64,
    pub messages_per_s: f64,
}

impl Workload {
    pub fn new(scenario: Scenario) -> Result<Self> {
        let actions = scenario.get_actions();
        let message_lines: Vec<usize> = (0..actions.len()).filter(|&line| get_body(&actions[line]).is_some()).collect();
        let message_count = message_lines.len();
        ensure!(message_count >= 2, "the workload has {message_count} messages, expected 2 or more to define a rate");
        let actions = actions[message_lines[0]..=message_lines[message_count - 1]].to_vec();
        let span_us = actions[actions.len() - 1].at_us - actions[0].at_us;
        ensure!(span_us > 0, "all {message_count} messages have the same at_ms, which defines no rate");
        let period_us = span_us + span_us / (message_count as u64 - 1);
        let measure_body = |body| Ok((body, Model::get_builtin().encode(body)?.bit_count.div_ceil(8)));
        let bodies: FxHashSet<&str> = actions.iter().filter_map(get_body).collect();
        let bytes_by_body: FxHashMap<_, _> = bodies.into_par_iter().map(measure_body).collect::<Result<_>>()?;
        Ok(Self {
            coded_bytes: actions.iter().map(|action| get_body(action).map_or(0, |body| bytes_by_body[body])).collect(),
            topology: Scenario { faults: Vec::new(), workload: Vec::new(), ..scenario },
            actions,
            period_us,
            messages_per_s: message_count as f64 / convert_us_to_seconds(period_us),
        })
    }

    pub fn get_name(&self) -> &str {
        &self.topology.name
    }

    pub fn has_nets(&self) -> bool {
        !self.topology.nets.is_empty()
    }

    /// Returns a scenario without faults or actions that ends `drain_s` after the last send.
    pub fn build_topology(&self, drain_s: f64) -> Scenario {
        Scenario { drain_s, ..self.topology.clone() }
    }

    pub fn list_actions(&self, messages_per_s: f64) -> Vec<Action> {
        self.iter_schedule(messages_per_s)
            .map(|(at_us, index)| Action { at_us, ..self.actions[index].clone() })
            .collect()
    }

    pub fn list_messages(&self, messages_per_s: f64, encoding: TextEncoding) -> Vec<Message> {
        let messages = self.iter_schedule(messages_per_s).filter_map(|(sent_us, index)| {
            let Action { node: origin, kind: ActionKind::Message { room, ref body, .. }, .. } = self.actions[index]
            else {
                return None;
            };
            let text_bytes = if encoding == TextEncoding::Raw { body.len() } else { self.coded_bytes[index] };
            Some(Message { sent_us, origin, room, payload_bytes: MESSAGE_HEADER_BYTES + text_bytes })
        });
        messages.collect()
    }

    /// Returns (time, index in `actions`). Time is scaled from the first message, and the actions repeat until
    /// `duration_s`, so every rate has the same warm-up and lasts equally long.
    fn iter_schedule(&self, messages_per_s: f64) -> impl Iterator<Item = (u64, usize)> {
        let (start_us, time_factor) = (self.actions[0].at_us, self.messages_per_s / messages_per_s);
        let schedule = (0..).map(move |count: usize| {
            let (cycle, index) = (count / self.actions.len(), count % self.actions.len());
            let offset_us = cycle as u64 * self.period_us + self.actions[index].at_us - start_us;
            (start_us + (offset_us as f64 * time_factor) as u64, index)
        });
        schedule.take_while(|&(time_us, _)| time_us <= self.topology.get_duration_us())
    }
}

fn get_body(action: &Action) -> Option<&str> {
    if let ActionKind::Message { body, .. } = &action.kind { Some(body) } else { None }
}
