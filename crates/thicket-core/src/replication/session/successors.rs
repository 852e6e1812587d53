//! Makes a start cheap: the record that names a log also stands for its header. After a restart that is a `Successor`, and for a
//! server's first log a flag in the `Name`.

use super::Session;
use crate::log::LogIndex;
use crate::message::{Draft, LogId, Message, MessageId, Payload};
use crate::replication::view::View;
use crate::wire::bits::DecodeResult;
use crate::wire::control::{LogName, LogRecord};
use crate::wire::descriptor::LogDescriptor;
use crate::wire::lineage::{LineageEntry, Succession, decode_lineage};

/// Returns the header of `log` with the lineage record `payload`.
pub fn build_header(log: LogId, descriptor: LogDescriptor, payload: Payload) -> Message {
    Draft::from_lineage(payload).into_message(MessageId { log, sequence: 0 }, 0, descriptor.text_model)
}

impl Session {
    /// Returns the `Name` or `Successor` for `log`. A settled log is named only in order to request it, so the peer has no use
    /// for its header.
    pub(super) fn build_name_record(&self, view: &View, log: LogIndex) -> LogRecord {
        let header = view.read_messages(log, 0..1, 1).pop().filter(|_| !view.logs[log].is_settled());
        header.as_ref().and_then(|header| self.build_successor(view, log, header)).unwrap_or(LogRecord::Name {
            log: view.logs[log].id,
            descriptor: view.logs[log].get_descriptor(),
            has_empty_header: header.is_some_and(|header| header.payload.bit_count == 0),
        })
    }

    /// Returns the `Successor` that names `log`, if the peer can rebuild `header` from one.
    fn build_successor(&self, view: &View, log: LogIndex, header: &Message) -> Option<LogRecord> {
        let &[incarnation] = view.logs[log].state.predecessors.as_slice() else { return None };
        let earlier = view.logs.find_log(LogId { incarnation, ..view.logs[log].id })?;
        let (predecessor, descriptor) = (*self.names.get(&earlier)?, view.logs[earlier].get_descriptor());
        let LineageEntry::Predecessor { end, is_final, .. } = decode_lineage(&header.payload).ok()?.entries.pop()?
        else {
            return None;
        };
        let audience = view.logs[log].get_audience();
        let succession = Succession { incarnation: header.id.log.incarnation, end, is_final, audience };
        let is_exact = descriptor.with_audience(audience) == view.logs[log].get_descriptor()
            && succession.build_header(incarnation, descriptor) == header.payload;
        (is_exact && incarnation != succession.incarnation).then_some(LogRecord::Successor { predecessor, succession })
    }

    /// Returns the header and the descriptor of the log that a `Successor` of the peer names.
    pub fn resolve_successor(
        &self,
        view: &View,
        predecessor: LogName,
        succession: Succession,
    ) -> DecodeResult<(Message, LogDescriptor)> {
        let predecessor = &view.logs[self.resolve_name(predecessor)?];
        let descriptor = predecessor.get_descriptor().with_audience(succession.audience);
        let log = LogId { incarnation: succession.incarnation, ..predecessor.id };
        Ok((
            build_header(
                log,
                descriptor,
                succession.build_header(predecessor.id.incarnation, predecessor.get_descriptor()),
            ),
            descriptor,
        ))
    }
}
