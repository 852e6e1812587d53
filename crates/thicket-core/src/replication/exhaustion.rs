//! Decides when a search is exhausted, which means that no reachable server holds a missing message.
//!
//! A message can wait for a slow link for any length of time, so no timeout shows that it is lost. Instead each node
//! merges the answers of the links on which it seeks, and reports the result to the peers whose `Seek` it serves.

use super::Replicator;
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::range_set::RangeSet;
use crate::wire::control::LogRecord;

/// A node keeps its previous result while a `Seek` is unanswered for at most this long. Otherwise each move in a large
/// tree would restart the wait for a gap.
const ANSWER_TIMEOUT_S: f64 = 300.0;

/// Whether a search is exhausted. `None` until every link has answered.
#[derive(Clone, Copy, Default)]
pub struct Exhaustion {
    /// Among the servers that this node supplies, directly or not.
    pub downstream: Option<bool>,
    /// Among all reachable servers.
    pub overall: Option<bool>,
}

impl Replicator {
    /// Returns the missing messages of `log` that reachable servers hold, or `None` if that is not known. The origin must be
    /// this server or a retired one.
    pub fn find_reachable(&self, log: LogIndex) -> Option<RangeSet> {
        let Some(search) = self.searches.get(&log) else { return Some(RangeSet::default()) };
        (search.exhaustion.overall == Some(true)).then(|| search.offered_to_origin.clone())
    }

    /// Returns whether no server behind `links` holds any of `missing`, or `previous` while an answer is awaited.
    pub(super) fn merge_answers(
        &self,
        context: &Context,
        log: LogIndex,
        links: &[LinkId],
        missing: &RangeSet,
        previous: Option<bool>,
    ) -> Option<bool> {
        let mut result = Some(true);
        let channels = self.list_responsive_channels(context, log).filter(|channel| links.contains(&channel.link));
        for search in channels.flat_map(|channel| &channel.search).take_while(|_| !missing.is_empty()) {
            let is_overdue = context.now.get_seconds_since(search.sought_at) >= ANSWER_TIMEOUT_S;
            match search.received_exhaustion {
                _ if !search.offered.get_intersection(missing).is_empty() => return Some(false),
                Some(true) => {}
                None if !is_overdue => result = previous,
                _ => return Some(false),
            }
        }
        result
    }

    /// Sends each peer that seeks messages of `log` the result on which it depends, if that has changed.
    pub(super) fn report_exhaustion(
        &mut self,
        context: &mut Context,
        log: LogIndex,
        suppliers: &[LinkId],
        exhaustion: Exhaustion,
    ) {
        let requester_result = exhaustion.overall.filter(|_| context.logs.is_retired(log));
        for channel in self.channels.list_mut(log) {
            let result = if suppliers.contains(&channel.link) { exhaustion.downstream } else { requester_result };
            if let (Some(search), Some(name), Some(is_exhausted)) = (&mut channel.search, channel.name, result)
                && search.sent_exhaustion != result
                && !search.peer_seeks.is_empty()
                && search.announced.is_superset(&search.peer_seeks)
            {
                search.sent_exhaustion = result;
                context.send_record(channel.link, LogRecord::SeekResult { log: name, is_exhausted });
            }
        }
    }
}
