//! This node as an origin: it appends to its current log, and links that log to its earlier ones.
//!
//! A node cannot tell a restored disk from a current one, so each start begins a new log. Its sequence 0 names the
//! earlier logs and their lengths, and is written ("sealed") only after the neighbours have said what they know.

use std::ops::Range;
use std::sync::Arc;

use super::gap_timer::GapTimer;
use super::{Log, LogIndex, Logs};
use crate::directory::Lineage;
use crate::event::Event;
use crate::message::{Draft, Gap, LogId, Message, MessageId};
use crate::range_set::RangeSet;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::control::SearchOutcome;
use crate::wire::lineage::{LineageEntry, LineageRecord, encode_lineage};

/// The origin declares its missing messages lost when the search for them has been exhausted for this long.
const GAP_TIMEOUT_S: f64 = 1200.0;
/// This many entries fit in the largest payload. The rest go into a later record.
const MAX_LINEAGE_ENTRIES: usize = 300;

fn build_predecessor_entries(logs: &[&Log], is_final: bool) -> Vec<LineageEntry> {
    let build_entry = |log: &&Log| LineageEntry::Predecessor {
        incarnation: log.id.incarnation,
        text_model: log.state.text_model,
        end: log.state.known_end,
        is_final,
    };
    logs.iter().take(MAX_LINEAGE_ENTRIES).map(build_entry).collect()
}

impl Logs {
    pub(super) fn start_own_log(&mut self, store: &mut Store, text_model: u32, draw_incarnation: impl FnMut() -> u32) {
        let own_logs = self.list_own_logs().to_vec();
        let is_unused = |incarnation: &u32| own_logs.iter().all(|&index| self[index].id.incarnation != *incarnation);
        let incarnation = std::iter::repeat_with(draw_incarnation).find(is_unused).expect("the iterator is endless");
        self.current = self.find_or_add_log(LogId { origin: self.server, incarnation }, text_model);
        self.logs[self.current].state.lacks_header = true;
        if let Some(&interrupted) = own_logs.iter().find(|&&index| self[index].state.lacks_header) {
            self.edit_state(interrupted).lacks_header = false;
            if self[interrupted].state.known_end > 0 {
                self.write_header(store, interrupted);
            }
        }
    }

    pub fn has_header(&self) -> bool {
        !self[self.current].state.lacks_header
    }

    /// Writes sequence 0. If the log has messages, a restored snapshot of it may be sealed again with other entries, and
    /// servers then hold different records under one ID. The entries of such a record are therefore not final.
    pub fn write_header(&mut self, store: &mut Store, index: LogIndex) -> Arc<Message> {
        self.edit_state(index).lacks_header = false;
        let is_final = self[index].state.known_end == 0;
        let mut predecessors = self.list_undeclared_logs(index, is_final);
        let continued =
            self.list_earlier_logs(index).find(|log| Some(log.id.incarnation) == self.last_header_incarnation);
        if let Some(continued) = continued {
            predecessors.retain(|log| log.id != continued.id);
            predecessors.insert(0, continued);
        }
        let entries = build_predecessor_entries(&predecessors, is_final);
        let draft =
            Draft::from_lineage(encode_lineage(&LineageRecord { entries, continues_first_entry: continued.is_some() }));
        self.record_header(store, index);
        self.write_message(store, index, 0, draft, 0)
    }

    pub fn append_message(&mut self, store: &mut Store, draft: Draft, sent_minute: u32) -> Arc<Message> {
        self.write_message(store, self.current, self[self.current].state.known_end.max(1), draft, sent_minute)
    }

    fn write_message(
        &mut self,
        store: &mut Store,
        index: LogIndex,
        sequence: u32,
        draft: Draft,
        sent_minute: u32,
    ) -> Arc<Message> {
        let id = MessageId { log: self[index].id, sequence };
        let message = Arc::new(draft.into_message(id, sent_minute, self[index].state.text_model));
        self.store_message(store, index, &message);
        self.show_messages(store, index, Some(&message));
        message
    }

    fn list_earlier_logs(&self, successor: LogIndex) -> impl Iterator<Item = &Log> {
        let indexes = self.list_own_logs().iter();
        indexes.filter(move |&&index| index != successor && index != self.current).map(|&index| &self[index])
    }

    pub fn get_lineage(&self) -> Lineage {
        let own_logs = self.list_own_logs().iter().map(|&index| &self[index]);
        Lineage {
            current: Some(self[self.current].id.incarnation),
            predecessors: own_logs.map(|log| (log.id.incarnation, log.state.predecessors.to_vec())).collect(),
            is_complete: self.list_earlier_logs(self.current).all(|log| log.state.shown_end == log.state.known_end),
        }
    }

    fn list_undeclared_logs(&self, successor: LogIndex, is_final: bool) -> Vec<&Log> {
        let unsettled = self.list_earlier_logs(successor).filter(|log| !log.is_settled());
        // A log that another one already follows is ordered transitively, so it needs only a final entry.
        let (unordered, ordered): (Vec<_>, Vec<_>) =
            unsettled.partition(|log| log.state.ordered_end < log.state.known_end);
        unordered.into_iter().chain(ordered.into_iter().filter(|_| is_final)).collect()
    }

    /// Appends a lineage record if earlier logs or messages have turned up, or if the search for some has failed.
    /// `find_offered` returns the missing messages of a log that a neighbour holds, and `outcome` is about the others.
    pub fn maintain_lineage(
        &mut self,
        now: Instant,
        store: &mut Store,
        outcome: SearchOutcome,
        find_offered: impl Fn(LogIndex) -> RangeSet,
    ) -> Option<Arc<Message>> {
        let mut entries = build_predecessor_entries(&self.list_undeclared_logs(self.current, true), true);
        if entries.is_empty() {
            let gaps = self.find_own_gaps(store, find_offered);
            if gaps.is_empty() || gaps != self.undeclared_gaps {
                (self.undeclared_gaps, self.gap_timer) = (gaps.clone(), GapTimer::default());
            }
            if !self.gap_timer.advance_time(now, outcome, GAP_TIMEOUT_S) {
                return None;
            }
            for (gap, text_model) in gaps {
                let (incarnation, sequences) = (gap.log.incarnation, gap.start..gap.end);
                entries.push(LineageEntry::Gap { incarnation, text_model, sequences });
                self.events.push(Event::GapDeclared(gap));
            }
        }
        let record = LineageRecord { entries, continues_first_entry: false };
        Some(self.append_message(store, Draft::from_lineage(encode_lineage(&record)), 0))
    }

    /// Returns this server's undeclared gaps, each with the text model of its log.
    fn find_own_gaps(&self, store: &mut Store, find_offered: impl Fn(LogIndex) -> RangeSet) -> Vec<(Gap, u32)> {
        let mut gaps = Vec::new();
        for &index in self.list_own_logs().iter().filter(|&&index| index != self.current) {
            let Log { id, state, .. } = &self[index];
            let mut missing = store.find_unstored(*id, &RangeSet::from(state.shown_end..state.known_end));
            state.gaps.iter().for_each(|gap| missing.remove(gap.clone()));
            missing.subtract(&find_offered(index));
            gaps.extend(missing.iter().map(|Range { start, end }| (Gap { log: *id, start, end }, state.text_model)));
        }
        gaps.truncate(MAX_LINEAGE_ENTRIES);
        gaps
    }
}
