//! Gives the survey its view of the tree and the nets, and sends its records.

use super::Engine;
use super::health::TREE;
use crate::health::{Survey, SurveyView};
use crate::message::{Neighbor, Payload};
use crate::status::SurveyStatus;
use crate::time::Instant;
use crate::wire::bits::DecodeResult;
use crate::wire::control::Record;
use crate::wire::survey::{Condition, MAX_MINUTES, SurveyRecord};

fn round_to_minutes(seconds: f64) -> u32 {
    ((seconds / 60.0).round() as u32).min(MAX_MINUTES)
}

impl Engine {
    fn build_survey_view(&self, now: Instant) -> SurveyView {
        let (lag, is_catching_up) = (self.get_lag(now).unwrap_or_default(), self.is_history_incomplete(now));
        // Some message is always on its way, which does not make a server late.
        let is_behind = is_catching_up || lag.delay_s > 0;
        let missing_count = if is_behind { self.count_missing(now) } else { 0 };
        let missing_bit_count = (u64::BITS - missing_count.leading_zeros()).min(u32::BITS);
        let condition =
            Condition { delay_minutes: round_to_minutes(lag.delay_s.into()), missing_bit_count, is_catching_up };
        let links = self
            .forest
            .list_tree_links(TREE)
            .into_iter()
            .filter(|&link| self.is_link_up(now, link) && !self.links[link].is_mailbox());
        let net_peers = self.broadcaster.list_peers(&self.config).into_iter().map(|(peer, _)| Neighbor::Net(peer));
        let neighbors = links.map(Neighbor::Link).chain(net_peers).collect();
        SurveyView {
            now,
            server: self.config.server,
            condition,
            is_starting: !self.start_recovery.is_finished(),
            neighbors,
        }
    }

    fn call_survey(&mut self, now: Instant, operation: impl FnOnce(&mut Survey, &SurveyView)) {
        let view = self.build_survey_view(now);
        operation(&mut self.survey, &view);
        for (neighbor, record) in self.survey.outbox.drain(..) {
            let (kind, body) = record.encode();
            match neighbor {
                Neighbor::Link(link) => drop(self.links.enqueue_record(link, Record::Optional { kind, body })),
                Neighbor::Net(peer) => self.broadcaster.enqueue_optional(&self.config, peer, kind, &body),
            }
        }
    }

    pub fn start_survey(&mut self, now: Instant) {
        self.call_survey(now, Survey::start_survey);
    }

    pub(super) fn advance_survey(&mut self, now: Instant) {
        if self.survey.is_active() {
            self.call_survey(now, Survey::apply_changes);
        }
    }

    /// Ignores an optional record of another kind.
    pub(super) fn handle_survey_record(
        &mut self,
        now: Instant,
        source: Neighbor,
        kind: u32,
        body: &Payload,
    ) -> DecodeResult<()> {
        if let Some(record) = SurveyRecord::decode(kind, body)? {
            self.call_survey(now, |survey, view| survey.handle_record(view, source, record));
        }
        Ok(())
    }

    pub fn get_survey(&self, now: Instant) -> SurveyStatus {
        let mut survey = self.survey.get_status(&self.build_survey_view(now), self.get_server_index_end());
        let status = self.get_status(now);
        let peers = status.links.iter().map(|link| (link.peer, link.last_heard_s));
        let stations =
            status.nets.iter().flat_map(|net| &net.stations).map(|station| (station.server, station.last_heard_s));
        for (server, heard_s) in peers.chain(stations) {
            if let Some(observation) = survey.servers.get_mut(usize::from(server.0)) {
                observation.last_heard_s = observation.last_heard_s.into_iter().chain(heard_s).reduce(f64::min);
            }
        }
        survey
    }
}
