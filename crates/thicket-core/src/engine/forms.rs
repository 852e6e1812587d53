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
    ) -> Result<MessageId, SendError> {
        self.publish_written(now, store);
        let outgoing = self.directory.prepare_form_message(store, draft, recipients)?;
        let mut servers = BTreeSet::from_iter(outgoing.recipients.iter().copied());
        servers.extend((outgoing.draft.kind != MessageKind::FORM).then_some(self.config.server));
        self.admit_draft(now, &outgoing.draft, Vec::from_iter(servers))?;
        let id = self.append_outgoing(store, outgoing, None);
        self.publish_written(now, store);
        Ok(id)
    }
}
