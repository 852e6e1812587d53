//! Delivers control records reliably and in order.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;

use crate::link::recovery::send_window::SegmentIndexes;
use crate::link::tuning::*;
use crate::message::Payload;
use crate::wire::batch::BatchCoder;
use crate::wire::bits::{BitReader, BitWriter, DecodeResult, check_below};
use crate::wire::control::{LogName, LogRecord, Record, TreeRecord};
use crate::wire::frame::{MAX_SEGMENT_BITS, SEGMENT_HEADER_BITS, SEGMENT_INDEX_BITS, Segment, expand_number};
use crate::wire::log_list::IndexKind;

const MAX_BATCH_BITS: usize = 1 << 19;

struct SentSegment {
    segment: Segment,
    /// The number of records that the peer has processed once it has this segment and all before it.
    record_count: u64,
    is_acknowledged: bool,
    /// Whether all records of the batch are advisory.
    is_advisory: bool,
}

#[derive(Default)]
pub struct ControlSender {
    records: VecDeque<Record>,
    batched_count: u64,
    acknowledged_count: u64,
    /// The position of the last record that is not advisory. It includes the advisory ones that this has overtaken.
    required_position: u64,
    /// The segments from the first unacknowledged one onward.
    segments: VecDeque<SentSegment>,
    first_index: u64,
    /// The indexes of the segments to send, in ascending order.
    unsent_indexes: VecDeque<u64>,
}

impl ControlSender {
    /// Returns the value that [`Self::get_acknowledged_count`] reaches when the peer has processed `record`.
    pub fn enqueue_record(&mut self, record: Record) -> u64 {
        let is_advisory = record.is_advisory();
        if let Some(index) = self.find_superseded(&record) {
            self.records[index] = record;
        } else {
            self.records.insert(self.find_insertion_index(&record), record);
        }
        if !is_advisory {
            self.required_position = self.get_last_position();
        }
        self.get_last_position()
    }

    /// Returns whether something may wait for the peer's acknowledgement: a caller of [`Self::enqueue_record`], or soon the window.
    pub fn needs_acknowledgement(&self) -> bool {
        self.acknowledged_count < self.required_position || self.segments.len() >= 1 << (SEGMENT_INDEX_BITS - 1)
    }

    pub fn get_last_position(&self) -> u64 {
        self.batched_count + self.records.len() as u64
    }

    /// A request for a log that the peer named overtakes announcements, so that a new child's messages do not wait
    /// until it has the name of every log. So does a withdrawal, which ends duplicate messages. An overtaken
    /// record's position is then too low, so it may only pace.
    fn find_insertion_index(&self, record: &Record) -> usize {
        let can_overtake = match record {
            Record::Log(LogRecord::Want { .. } | LogRecord::Open { log: LogName { is_own: false, .. }, .. }) => true,
            Record::Log(LogRecord::Cancel { .. }) | Record::Tree(_, TreeRecord::Prune) => true,
            Record::Log(LogRecord::Subscribe(list)) => !matches!(list.kind, IndexKind::Name { is_own: true, .. }),
            _ => false,
        };
        if !can_overtake {
            return self.records.len();
        }
        let is_announcement = |record: &Record| {
            record.is_advisory()
                || matches!(
                    record,
                    Record::Log(LogRecord::Name { .. } | LogRecord::Successor { .. })
                        | Record::Tree(_, TreeRecord::Root(_))
                        | Record::Congestion(_)
                )
        };
        self.records.iter().rposition(|record| !is_announcement(record)).map_or(0, |index| index + 1)
    }

    /// Returns the index of a waiting record whose value `record` replaces. On a link that is slower than the trees
    /// change, outdated routes would otherwise delay the requests behind them by many minutes.
    fn find_superseded(&self, record: &Record) -> Option<usize> {
        let mut newest_first = self.records.iter().enumerate().rev().take(MAX_SUPERSEDED_DISTANCE);
        let &Record::Tree(tree, ref new @ (TreeRecord::Root(Some(_)) | TreeRecord::Summary(_))) = record else {
            return None;
        };
        // A `Root` is followed by a `Summary`, which then replaces the one that follows the old `Root`.
        let (index, old) = newest_first.find_map(|(index, old)| match (old, new) {
            (Record::Tree(_, TreeRecord::Summary(_)), TreeRecord::Root(_)) => None,
            (Record::Tree(old_tree, old), _) if *old_tree == tree => Some((index, old)),
            _ => None,
        })?;
        (discriminant(old) == discriminant(new)).then_some(index)
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.acknowledged_count
    }

    pub fn get_queued_count(&self) -> usize {
        self.records.len() + self.unsent_indexes.len()
    }

    /// Lists the records that are in no segment yet.
    pub fn list_waiting_records(&self) -> impl Iterator<Item = &Record> {
        self.records.iter()
    }

    pub fn has_unsent_segments(&self) -> bool {
        !self.unsent_indexes.is_empty()
    }

    pub fn count_unacknowledged_segments(&self) -> usize {
        self.segments.len() - self.unsent_indexes.len()
    }

    pub fn can_send(&self) -> bool {
        let next_new = (!self.records.is_empty()).then_some(self.first_index + self.segments.len() as u64);
        let next_index = self.unsent_indexes.front().copied().or(next_new);
        next_index.is_some_and(|index| index - self.first_index < 1 << SEGMENT_INDEX_BITS)
    }

    /// Returns whether only advisory records are waiting.
    pub fn can_defer(&self) -> bool {
        self.unsent_indexes.is_empty() && self.records.iter().all(Record::is_advisory)
    }

    /// Returns whether a record that is not advisory has yet to be sent, or sent again.
    pub fn has_unsent_required(&self) -> bool {
        !self.unsent_indexes.iter().all(|&index| self.is_advisory(index))
            || !self.records.iter().all(Record::is_advisory)
    }

    /// Returns whether the peer has yet to acknowledge a record that is not advisory.
    pub fn has_pending_records(&self) -> bool {
        self.segments.iter().any(|sent| !sent.is_advisory) || !self.records.iter().all(Record::is_advisory)
    }

    /// Writes segments while `writer` stays within `limit_bits`, and returns their indexes.
    pub fn write_segments(&mut self, writer: &mut BitWriter, limit_bits: usize, tree_count: usize) -> SegmentIndexes {
        let mut indexes = SegmentIndexes::new();
        while self.can_send() {
            if self.unsent_indexes.is_empty() {
                self.build_batch(tree_count);
            }
            let segment = &self.segments[(self.unsent_indexes[0] - self.first_index) as usize].segment;
            if writer.get_bit_count() + SEGMENT_HEADER_BITS + segment.content.bit_count > limit_bits {
                break;
            }
            segment.encode(writer);
            indexes.extend(self.unsent_indexes.pop_front());
        }
        indexes
    }

    /// Returns whether the unacknowledged segment `index` has only advisory records.
    pub fn is_advisory(&self, index: u64) -> bool {
        self.segments[(index - self.first_index) as usize].is_advisory
    }

    fn build_batch(&mut self, tree_count: usize) {
        let (mut batch, mut coder, previous_count) =
            (BitWriter::default(), BatchCoder::new(tree_count), self.batched_count);
        let mut is_advisory = true;
        while let Some(record) = self.records.pop_front_if(|_| batch.get_bit_count() < TARGET_BATCH_BITS) {
            coder.encode(&record, &mut batch);
            is_advisory &= record.is_advisory();
            self.batched_count += 1;
        }
        if self.records.is_empty() {
            self.records.shrink_to(RETAINED_RECORD_CAPACITY);
        }
        let mut reader = BitReader::new(batch.as_payload());
        while let bit_count @ 1.. = reader.get_remaining_bits().min(MAX_SEGMENT_BITS) {
            let content = reader.read_payload(bit_count).expect("bit_count bits remain");
            let (index, ends_batch) = (self.first_index + self.segments.len() as u64, reader.get_remaining_bits() == 0);
            self.segments.push_back(SentSegment {
                segment: Segment { index, ends_batch, content },
                record_count: if ends_batch { self.batched_count } else { previous_count },
                is_acknowledged: false,
                is_advisory,
            });
            self.unsent_indexes.push_back(index);
        }
    }

    pub fn handle_outcome(&mut self, index: u64, is_lost: bool) {
        if is_lost {
            self.unsent_indexes.insert(self.unsent_indexes.partition_point(|&other| other < index), index);
            return;
        }
        self.segments[(index - self.first_index) as usize].is_acknowledged = true;
        while let Some(sent) = self.segments.pop_front_if(|sent| sent.is_acknowledged) {
            self.acknowledged_count = sent.record_count;
            self.first_index += 1;
        }
    }
}

#[derive(Default)]
pub struct ControlReceiver {
    next_index: u64,
    early_segments: BTreeMap<u64, Segment>,
    batch: BitWriter,
}

impl ControlReceiver {
    /// Returns whether records wait behind a lost segment.
    pub fn has_early_segments(&self) -> bool {
        !self.early_segments.is_empty()
    }

    /// Appends the batches that `segment` completes to `batches`. No segment arrives twice; see `receive_window`.
    pub fn handle_segment(&mut self, segment: Segment, batches: &mut Vec<Payload>) -> DecodeResult<()> {
        self.early_segments.insert(expand_number(segment.index, SEGMENT_INDEX_BITS, self.next_index), segment);
        while let Some(segment) = self.early_segments.remove(&self.next_index) {
            self.next_index += 1;
            self.batch.write_payload(&segment.content);
            check_below("batch length", self.batch.get_bit_count() as u64, MAX_BATCH_BITS)?;
            if segment.ends_batch {
                batches.push(std::mem::take(&mut self.batch).into_payload());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{LogId, ServerId};
    use crate::wire::control::{Root, Summary};

    fn build_route(tree: usize, server: u16) -> Vec<Record> {
        let root = Root::new(ServerId(server), 0);
        let summary = Summary { depth: server.into(), ..Summary::default() };
        vec![Record::Tree(tree, TreeRecord::Root(Some((root, 0)))), Record::Tree(tree, TreeRecord::Summary(summary))]
    }

    #[test]
    fn route_replaces_waiting_route_unless_other_record_of_tree_follows_it() {
        let (mut sender, confirm) = (ControlSender::default(), vec![Record::Tree(1, TreeRecord::Confirm)]);
        for record in
            [build_route(0, 1), build_route(1, 1), confirm.clone(), build_route(0, 2), build_route(1, 2)].concat()
        {
            sender.enqueue_record(record);
        }
        assert_eq!(sender.records, [build_route(0, 2), build_route(1, 1), confirm, build_route(1, 2)].concat());
    }

    #[test]
    fn request_overtakes_announcements_unless_it_needs_their_name() {
        let log = LogId { origin: ServerId(1), incarnation: 1 };
        let (name, ready) = (
            Record::Log(LogRecord::Name { log, descriptor: Default::default(), has_empty_header: false }),
            Record::Log(LogRecord::Ready),
        );
        let [own_open, peer_open] = [true, false].map(|is_own| {
            Record::Log(LogRecord::Open { log: LogName { is_own, index: 0 }, replica: 0, is_unfiltered: true })
        });
        let mut sender = ControlSender::default();
        for record in [&ready, &name, &peer_open, &own_open] {
            sender.enqueue_record(record.clone());
        }
        assert_eq!(sender.records, [ready, peer_open, name, own_open]);
    }
}
