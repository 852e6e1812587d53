//! Makes a restart cheap: one `Successor` record replaces the new log's name and its header, at half their length.

use super::Session;
use crate::log::LogIndex;
use crate::message::{Draft, LogId, Message, MessageId};
use crate::replication::view::View;
use crate::wire::bits::DecodeResult;
use crate::wire::control::{LogName, LogRecord};
use crate::wire::descriptor::LogDescriptor;
use crate::wire::lineage::{LineageEntry, Succession, decode_lineage};

impl Session {
    /// Returns the `Successor` that names `log`, if the peer can rebuild its header from one. A settled log is named only in
    /// order to request it, so the peer has no use for its header.
    pub(super) fn build_successor(&self, view: &View, log: LogIndex) -> Option<LogRecord> {
        let &[incarnation] = view.logs[log].state.predecessors.as_slice() else { return None };
        let predecessor = *self.names.get(&view.logs.find_log(LogId { incarnation, ..view.logs[log].id })?)?;
        let header = view.read_messages(log, 0..1, 1).pop().filter(|_| !view.logs[log].is_settled())?;
        let LineageEntry::Predecessor { end, is_final, .. } = decode_lineage(&header.payload).ok()?.entries.pop()?
        else {
            return None;
        };
        let succession = Succession { incarnation: header.id.log.incarnation, end, is_final };
        let is_exact = succession.build_header(incarnation, view.logs[log].get_descriptor()) == header.payload;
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
        let descriptor = predecessor.get_descriptor();
        let id = MessageId { log: LogId { incarnation: succession.incarnation, ..predecessor.id }, sequence: 0 };
        let draft = Draft::from_lineage(succession.build_header(predecessor.id.incarnation, descriptor));
        Ok((draft.into_message(id, 0, descriptor.text_model), descriptor))
    }
}
