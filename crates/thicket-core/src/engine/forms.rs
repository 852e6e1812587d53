//! Sends the messages of forms.

use std::collections::BTreeSet;

use super::Engine;
use crate::event::SendError;
use crate::message::{Draft, MessageId, MessageKind, ServerId};
use crate::storage::Store;
use crate::time::Instant;

impl Engine {
    pub fn send_form_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        recipients: &BTreeSet<ServerId>,
        notice: Option<(Draft, BTreeSet<ServerId>)>,
    ) -> Result<(MessageId, Option<MessageId>), SendError> {
        self.publish_written(now, store);
        let notice =
            notice.map(|(draft, servers)| self.directory.prepare_form_message(store, draft, &servers)).transpose()?;
        let outgoing = self.directory.prepare_form_message(store, draft, recipients)?;
        let mut servers = BTreeSet::from_iter(outgoing.recipients.iter().copied());
        servers.extend(notice.iter().flat_map(|notice| &notice.recipients));
        servers.extend((outgoing.draft.kind != MessageKind::FORM).then_some(self.config.server));
        self.admit_draft(now, &outgoing.draft, Vec::from_iter(servers))?;
        let notice_id = notice.map(|notice| self.append_outgoing(store, notice, None));
        let id = self.append_outgoing(store, outgoing, None);
        self.publish_written(now, store);
        Ok((id, notice_id))
    }
}
