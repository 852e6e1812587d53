//! Plans the export of a bundle, and applies the parts of an imported one as answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::RngExt;

use super::Engine;
use crate::bundle::{BundleError, BundleExport, BundlePart, PartContent, Position, Sealer, Slice};
use crate::message::{LogId, ServerId};
use crate::range_set::RangeSet;
use crate::storage::{StateKey, Store, StoredState};
use crate::time::Instant;

/// The result of the parts of a bundle that have been imported so far.
#[derive(Debug, Default)]
pub struct BundleImport {
    /// The messages and records that the importer lacked, and those that it had.
    pub new_count: u64,
    pub duplicate_count: u64,
    /// The logs of which the neighbours may be sending what the bundle has brought.
    changed_logs: BTreeSet<LogId>,
}

/// The messages of an origin that are stored and wait for earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldOrigin {
    pub origin: ServerId,
    pub held_count: u64,
    /// The sequence numbers that are neither stored nor known to be for other rooms.
    pub missing_count: u64,
}

impl Engine {
    pub fn begin_export(
        &mut self,
        store: &mut Store,
        recipient: ServerId,
        includes_acknowledged: bool,
    ) -> Result<BundleExport, BundleError> {
        let sealer = Sealer::new(&self.config, self.directory.get_roster(), recipient, self.rng.random())?;
        if !self.logs.has_header() && self.logs[self.logs.get_current()].state.known_end > 0 {
            return Err(BundleError::MissingHeader);
        }
        let reported: Option<Vec<Position>> = match includes_acknowledged {
            true => Some(Vec::new()),
            false => StoredState::load(store)?.get_value(StateKey::BundlePositions(recipient))?,
        };
        // Acknowledgements over links do not reflect a disk loss since the last contact, so a bundle from the recipient replaces them.
        let (uses_acknowledgements, starts) = (reported.is_none(), BTreeMap::from_iter(reported.unwrap_or_default()));
        let (mut remaining, positions) = (VecDeque::new(), self.logs.list_positions(store));
        for index in self.logs.load_logs_oldest_first(store, recipient, &starts) {
            let (id, known_end) = (self.logs[index].id, self.logs[index].state.known_end);
            let mut sequences = RangeSet::from(starts.get(&id).copied().unwrap_or(0)..known_end);
            if uses_acknowledgements && self.logs[index].is_own {
                sequences.subtract(&self.durability.find_held(recipient, id.incarnation, &sequences));
            }
            remaining.extend((!sequences.is_empty()).then_some((id, sequences)));
        }
        let joined_rooms = self.directory.get_table().list_rooms().filter(|room| room.has_server(recipient));
        let joined_rooms = joined_rooms.map(|room| room.get_id()).collect();
        let rooms = self.config.federation.build_room_set([recipient].into_iter(), &joined_rooms);
        Ok(BundleExport::new(sealer, (recipient, rooms), remaining, positions))
    }

    pub fn import_part(&mut self, now: Instant, store: &mut Store, import: &mut BundleImport, part: BundlePart) {
        match part.content {
            PartContent::Slices(slices) => {
                slices.into_iter().for_each(|slice| self.import_slice(now, store, import, slice))
            }
            PartContent::End(positions) => {
                store.put_value(StateKey::BundlePositions(part.exporter), &positions);
                let logs = Vec::from_iter(import.changed_logs.iter().filter_map(|&id| self.logs.find_log(id)));
                self.call_replicator(now, store, |replicator, view| replicator.renew_requests(view, &logs));
                // A net has no record that cancels a request.
                if !logs.is_empty() {
                    self.nets.restart_parent_sessions(now, &mut self.rng);
                }
            }
        }
    }

    fn import_slice(&mut self, now: Instant, store: &mut Store, import: &mut BundleImport, slice: Slice) {
        let log = self.add_named_log(store, slice.log, slice.descriptor);
        let messages = slice.messages.iter();
        let new_messages =
            Vec::from_iter(messages.filter(|message| self.store_message(now, store, log, message, false)));
        import.new_count += new_messages.len() as u64;
        import.duplicate_count += (slice.messages.len() - new_messages.len()) as u64;
        import.changed_logs.extend(new_messages.first().map(|_| slice.log));
        // An origin needs all of its messages, and only its own search declares one lost.
        if !self.logs[log].is_own {
            self.logs.record_remote_expiry(slice.log, slice.expired_end);
            let unavailable = slice.unavailable.get_intersection(&self.logs.find_own_needs(log));
            if !unavailable.is_empty() {
                let missing = self.logs.mark_unavailable(store, log, &unavailable);
                self.replicator.searches.start_repair(now, log, &missing);
            }
            for (rooms, mut sequences) in Vec::from_iter(slice.list_coverage(self.logs.get_own_rooms())) {
                self.logs[log].coverage.remove_covered(&mut sequences, &rooms);
                sequences.iter().for_each(|range| self.logs.add_coverage(log, range, &rooms));
            }
        }
        for message in new_messages {
            self.publish_received_message(now, store, log, message, false, true);
        }
    }

    pub fn list_held_origins(&self, store: &mut Store) -> Vec<HeldOrigin> {
        let mut origins = BTreeMap::new();
        for index in self.logs.list_incomplete_logs() {
            let LogId { origin, .. } = self.logs[index].id;
            let missing = store.find_unstored(self.logs[index].id, &self.logs.find_blocking_sequences(index));
            let entry = origins.entry(origin).or_insert(HeldOrigin { origin, held_count: 0, missing_count: 0 });
            entry.missing_count += missing.iter().map(|range| range.len() as u64).sum::<u64>();
            entry.held_count += self.logs.count_held_messages(store, index);
        }
        origins.into_values().filter(|entry| entry.held_count > 0).collect()
    }
}
