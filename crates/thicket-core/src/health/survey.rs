//! Finds out, on demand, when each server was last heard of and how far behind it is.
//!
//! A query spreads over one tree and the nets, and each relay merges the answers on their way back. A relay asks a neighbour
//! at most once in [`RELAY_INTERVAL_S`] and otherwise repeats that neighbour's answers with their age, so the cost of a link
//! is bounded however many servers ask.

use std::collections::{BTreeMap, BTreeSet};

use crate::message::{Neighbor, ServerId};
use crate::status::{ServerAnswer, ServerObservation, SurveyStatus};
use crate::time::Instant;
use crate::wire::survey::{AnswerGroup, Condition, MAX_MINUTES, ROUND_BITS, SurveyContent, SurveyRecord};

const ORIGIN_INTERVAL_S: f64 = 600.0;
/// Shorter than [`ORIGIN_INTERVAL_S`], so that a query which travels faster than the one before it still gets new answers.
const RELAY_INTERVAL_S: f64 = 480.0;
/// A relay stops waiting for a neighbour after this time.
const ANSWER_TIMEOUT_S: f64 = 450.0;
/// A relay merges answers for this long. It then passes on what it has, so that one slow branch does not hide the others.
const MERGE_TIMEOUT_S: f64 = 120.0;
/// The least time between such partial reports. It is short, because each relay above a slow branch adds it.
const REPORT_INTERVAL_S: f64 = 10.0;
/// An answer outlasts one round that misses its server, as when a subtree moves.
const ANSWER_LIFETIME_S: f64 = 3.0 * ORIGIN_INTERVAL_S;
/// Keeps a report below the length limit of an item on a net.
const MAX_REPORT_SERVER_COUNT: usize = 128;

/// What the survey needs to know of the rest of the node.
pub struct SurveyView {
    pub now: Instant,
    pub server: ServerId,
    pub condition: Condition,
    /// Whether the node has yet to learn from its neighbours what it lacks.
    pub is_starting: bool,
    /// The working neighbours in the tree and on the nets.
    pub neighbors: BTreeSet<Neighbor>,
}

/// This node's last query to a neighbour.
struct SentQuery {
    round: u32,
    sent_at: Instant,
    is_pending: bool,
}

/// A neighbour's query that is not completely answered.
struct ReceivedQuery {
    round: u32,
    received_at: Instant,
    reported_at: Instant,
    /// The answers up to this [`Answer::number`] are reported; `None` before the first report.
    reported_number: Option<u64>,
}

/// Times are seconds of the node's clock, which are negative before its start.
struct Answer {
    /// A lower bound.
    answered_s: f64,
    condition: Condition,
    source: Neighbor,
    /// The time of the query that it answers.
    asked_at: Instant,
    /// Counts the reports that this node has received.
    number: u64,
}

#[derive(Default)]
pub struct Survey {
    sent_queries: BTreeMap<Neighbor, SentQuery>,
    received_queries: BTreeMap<Neighbor, ReceivedQuery>,
    answers: BTreeMap<ServerId, Answer>,
    report_count: u64,
    /// When each origin sent its newest message that has arrived here, by server ID.
    message_times_s: Vec<f64>,
    /// The records that the caller has to send.
    pub outbox: Vec<(Neighbor, SurveyRecord)>,
}

impl Survey {
    pub fn record_message(&mut self, now: Instant, origin: ServerId, age_minutes: u32) {
        let index = usize::from(origin.0);
        if self.message_times_s.len() <= index {
            self.message_times_s.resize(index + 1, f64::NEG_INFINITY);
        }
        let time_s = &mut self.message_times_s[index];
        *time_s = time_s.max(now.as_seconds() - 60.0 * f64::from(age_minutes));
    }

    /// Returns whether [`Self::apply_changes`] can have an effect.
    pub fn is_active(&self) -> bool {
        !self.received_queries.is_empty() || self.sent_queries.values().any(|query| query.is_pending)
    }

    /// The neighbour has forgotten this node's query, and may be asked again at once.
    pub fn end_session(&mut self, neighbor: Neighbor) {
        self.sent_queries.remove(&neighbor);
        self.received_queries.remove(&neighbor);
    }

    /// Asks the neighbours that were not asked lately.
    pub fn start_survey(&mut self, view: &SurveyView) {
        self.ask_neighbors(view, None, ORIGIN_INTERVAL_S);
    }

    fn ask_neighbors(&mut self, view: &SurveyView, source: Option<Neighbor>, interval_s: f64) {
        for &neighbor in view.neighbors.iter().filter(|&&neighbor| Some(neighbor) != source) {
            let previous = self.sent_queries.get(&neighbor);
            if previous.is_none_or(|query| view.now.get_seconds_since(query.sent_at) >= interval_s) {
                let round = previous.map_or(0, |query| (query.round + 1) % (1 << ROUND_BITS));
                self.sent_queries.insert(neighbor, SentQuery { round, sent_at: view.now, is_pending: true });
                self.outbox.push((neighbor, SurveyRecord { round, content: SurveyContent::Query }));
            }
        }
    }

    pub fn handle_record(&mut self, view: &SurveyView, source: Neighbor, record: SurveyRecord) {
        let (now, round) = (view.now, record.round);
        match record.content {
            SurveyContent::Query => {
                self.received_queries
                    .insert(source, ReceivedQuery { round, received_at: now, reported_at: now, reported_number: None });
                self.ask_neighbors(view, Some(source), RELAY_INTERVAL_S);
            }
            SurveyContent::Report { groups, is_final } => {
                let Some(query) = self.sent_queries.get_mut(&source).filter(|query| query.round == round) else {
                    return;
                };
                query.is_pending &= !is_final;
                self.report_count += 1;
                for AnswerGroup { age_minutes, condition, servers } in groups {
                    // The query arrived after it was sent, so this holds however long it and the report were on their way.
                    let answered_s = query.sent_at.as_seconds() - 60.0 * f64::from(age_minutes);
                    for server in servers.into_iter().filter(|&server| server != view.server) {
                        if self
                            .answers
                            .get(&server)
                            .is_none_or(|answer| answer.answered_s <= answered_s || answer.source == source)
                        {
                            let answer = Answer {
                                answered_s,
                                condition,
                                source,
                                asked_at: query.sent_at,
                                number: self.report_count,
                            };
                            self.answers.insert(server, answer);
                        }
                    }
                }
            }
        }
        self.apply_changes(view);
    }

    /// Ends the waits that have timed out, and sends the reports that are due.
    pub fn apply_changes(&mut self, view: &SurveyView) {
        for (neighbor, query) in &mut self.sent_queries {
            query.is_pending &=
                view.neighbors.contains(neighbor) && view.now.get_seconds_since(query.sent_at) < ANSWER_TIMEOUT_S;
        }
        for (target, mut query) in std::mem::take(&mut self.received_queries) {
            // A neighbour that has joined since the query arrived is asked too.
            self.ask_neighbors(view, Some(target), f64::INFINITY);
            let age_s = view.now.get_seconds_since(query.received_at);
            // An answer stands for ten minutes, and a start usually ends within seconds.
            let is_waiting = view.is_starting && age_s < MERGE_TIMEOUT_S
                || self.sent_queries.iter().any(|(&neighbor, sent)| neighbor != target && sent.is_pending);
            let is_final = !is_waiting || age_s >= ANSWER_TIMEOUT_S;
            if is_final
                || age_s >= MERGE_TIMEOUT_S && view.now.get_seconds_since(query.reported_at) >= REPORT_INTERVAL_S
            {
                self.send_report(view, target, &query, is_final);
                (query.reported_at, query.reported_number) = (view.now, Some(self.report_count));
            }
            if !is_final {
                self.received_queries.insert(target, query);
            }
        }
    }

    fn send_report(&mut self, view: &SurveyView, target: Neighbor, query: &ReceivedQuery, is_final: bool) {
        let is_due = |answer: &Answer| {
            answer.source != target
                && query.reported_number < Some(answer.number)
                && view.neighbors.contains(&answer.source)
                && self.sent_queries.get(&answer.source).is_some_and(|sent| sent.sent_at == answer.asked_at)
        };
        let get_age_minutes =
            |answer: &Answer| ((query.received_at.as_seconds() - answer.answered_s) / 60.0).ceil() as u32;
        let answers = self.answers.iter().filter(|(_, answer)| is_due(answer));
        let mut entries = Vec::from_iter(
            answers.map(|(&server, answer)| (get_age_minutes(answer).min(MAX_MINUTES), answer.condition, server)),
        );
        entries.extend(query.reported_number.is_none().then_some((0, view.condition, view.server)));
        entries.sort_unstable();
        let part_count = entries.len().div_ceil(MAX_REPORT_SERVER_COUNT).max(is_final.into());
        let mut parts = entries.chunks(MAX_REPORT_SERVER_COUNT);
        for index in 1..=part_count {
            let groups =
                parts.next().unwrap_or_default().chunk_by(|first, second| (first.0, first.1) == (second.0, second.1));
            let groups = groups.map(|group| AnswerGroup {
                age_minutes: group[0].0,
                condition: group[0].1,
                servers: group.iter().map(|entry| entry.2).collect(),
            });
            let content = SurveyContent::Report { groups: groups.collect(), is_final: is_final && index == part_count };
            self.outbox.push((target, SurveyRecord { round: query.round, content }));
        }
    }

    /// Describes the servers whose IDs are below `server_count`.
    pub fn get_status(&self, view: &SurveyView, server_count: usize) -> SurveyStatus {
        let now_s = view.now.as_seconds();
        let observe_server = |server: ServerId| {
            let answer = match self.answers.get(&server) {
                _ if server == view.server => Some((now_s, view.condition)),
                answer => answer.map(|answer| (answer.answered_s, answer.condition)),
            };
            let message_s =
                self.message_times_s.get(usize::from(server.0)).copied().filter(|time_s| time_s.is_finite());
            let heard_s = message_s.into_iter().chain(answer.map(|answer| answer.0)).reduce(f64::max);
            let answer = answer.filter(|(answered_s, _)| now_s - answered_s < ANSWER_LIFETIME_S);
            ServerObservation {
                last_heard_s: heard_s.map(|time_s| now_s - time_s),
                answer: answer.map(|(answered_s, condition)| ServerAnswer {
                    age_s: now_s - answered_s,
                    delay_s: 60 * condition.delay_minutes,
                    missing_count: (1 << condition.missing_bit_count) - 1,
                    is_catching_up: condition.is_catching_up,
                }),
            }
        };
        SurveyStatus {
            is_in_progress: self.sent_queries.values().any(|query| query.is_pending),
            servers: (0..server_count).map(|index| observe_server(ServerId(index as u16))).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::LinkId;

    const NEIGHBORS: [Neighbor; 2] = [Neighbor::Link(LinkId(0)), Neighbor::Link(LinkId(1))];

    fn build_view(time_s: f64) -> SurveyView {
        let neighbors = NEIGHBORS.into();
        SurveyView {
            now: Instant::default().add_seconds(time_s),
            server: ServerId(1),
            condition: Condition::default(),
            is_starting: false,
            neighbors,
        }
    }

    /// Each pair is an age in minutes and a server.
    fn build_report(answers: &[(u32, u16)], is_final: bool) -> SurveyContent {
        let build_group = |&(age_minutes, server)| AnswerGroup {
            age_minutes,
            condition: Condition::default(),
            servers: vec![ServerId(server)],
        };
        SurveyContent::Report { groups: answers.iter().map(build_group).collect(), is_final }
    }

    /// Returns what `survey` sends.
    fn receive_record(
        survey: &mut Survey,
        time_s: f64,
        source: usize,
        round: u32,
        content: SurveyContent,
    ) -> Vec<(Neighbor, SurveyContent)> {
        survey.handle_record(&build_view(time_s), NEIGHBORS[source], SurveyRecord { round, content });
        survey.outbox.drain(..).map(|(neighbor, record)| (neighbor, record.content)).collect()
    }

    #[test]
    fn relay_repeats_recent_answers_with_their_age_instead_of_asking_again() {
        let (mut survey, [asker, branch]) = (Survey::default(), NEIGHBORS);
        assert_eq!(receive_record(&mut survey, 0.0, 0, 0, SurveyContent::Query), [(branch, SurveyContent::Query)]);
        let expected = build_report(&[(0, 1), (2, 5)], true);
        assert_eq!(receive_record(&mut survey, 9.0, 1, 0, build_report(&[(2, 5)], true)), [(asker, expected)]);
        let expected = build_report(&[(0, 1), (7, 5)], true);
        assert_eq!(receive_record(&mut survey, 290.0, 0, 1, SurveyContent::Query), [(asker, expected)]);
        for time_s in [300.0, 310.0] {
            survey.start_survey(&build_view(time_s));
        }
        assert_eq!(Vec::from_iter(survey.outbox.drain(..).map(|(neighbor, _)| neighbor)), [asker]);
        assert_eq!(receive_record(&mut survey, 480.0, 0, 2, SurveyContent::Query), [(branch, SurveyContent::Query)]);
    }

    #[test]
    fn silent_branch_ends_the_round_and_its_late_report_does_not_count_for_the_next() {
        let (mut survey, [asker, _]) = (Survey::default(), NEIGHBORS);
        receive_record(&mut survey, 0.0, 0, 0, SurveyContent::Query);
        [120.0, 240.0, 450.0].into_iter().for_each(|time_s| survey.apply_changes(&build_view(time_s)));
        let reports = Vec::from_iter(survey.outbox.drain(..).map(|(neighbor, record)| (neighbor, record.content)));
        assert_eq!(reports, [(asker, build_report(&[(0, 1)], false)), (asker, build_report(&[], true))]);
        receive_record(&mut survey, 600.0, 0, 1, SurveyContent::Query);
        assert_eq!(receive_record(&mut survey, 601.0, 1, 0, build_report(&[(0, 5)], true)), []);
        assert_eq!(survey.get_status(&build_view(602.0), 6).servers[5], ServerObservation::default());
    }
}
