//! Decides which text a reaction acknowledges.
//!
//! A client shows an edit in place of its original, and its reaction names the original. So a reaction acknowledges the current
//! text if the device is known to have that, and is refused otherwise.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{Version, header};
use thicket_core::RoomId;

use crate::http::connections::ConnectionHandle;
use crate::service::{Content, Entry, Error, Item, MessageView, Result, Revision, Service, Session};

/// The connection of a request, unless it is that of a proxy, whose TCP says nothing about the client.
pub struct DirectConnection(Option<ConnectionHandle>);

impl<S: Sync> FromRequestParts<S> for DirectConnection {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let proxy_headers = [header::FORWARDED.as_str(), header::VIA.as_str(), "x-forwarded-for", "x-real-ip"];
        let is_proxy =
            parts.version == Version::HTTP_10 || proxy_headers.iter().any(|&name| parts.headers.contains_key(name));
        Ok(Self(parts.extensions.get().filter(|_| !is_proxy).cloned()))
    }
}

/// Returns the revisions that the events of `entries` have or bundle.
pub fn list_revisions(entries: &[Arc<Entry>]) -> Vec<Revision> {
    let find_revision = |entry: &Arc<Entry>| {
        let build_revision = |id: &String| Revision { message_id: id.clone(), position: Some(entry.cursor.position) };
        match &entry.item {
            Item::Message(message) if message.corrects.is_some() => Some(build_revision(&message.message_id)),
            Item::Message(message) => message.last_revision.clone(),
            Item::Withdrawal(withdrawal) => Some(build_revision(&withdrawal.message_id)),
            _ => None,
        }
    };
    entries.iter().filter_map(find_revision).collect()
}

impl DirectConnection {
    /// Records that the response has the events of `entries`.
    pub fn record_entries(&self, service: &Service, session: &Session, entries: &[Arc<Entry>]) {
        self.record_revisions(service, session, list_revisions(entries));
    }

    /// Records that the response has the current text of `message`.
    pub fn record_message(&self, service: &Service, session: &Session, message: &MessageView) {
        self.record_revisions(service, session, Vec::from_iter(message.last_revision.clone()));
    }

    fn record_revisions(&self, service: &Service, session: &Session, revisions: Vec<Revision>) {
        if !revisions.is_empty() {
            service.devices.record_revisions(session, revisions, self.0.as_ref().map(ConnectionHandle::track_response));
        }
    }
}

/// Returns the acknowledgement `content` with the current text of its target as the target.
pub(super) async fn select_acknowledged_text(
    service: &Service,
    session: &Session,
    room: RoomId,
    content: Content,
) -> Result<Content> {
    let Some((kind, target)) = content.relation else { return Ok(content) };
    let message = match service.history.find_message(session, room, &target.to_string()).await {
        Ok(message) if !message.withdrawn => message,
        Err(error @ Error::Unavailable(_)) => return Err(error),
        _ => return Ok(content),
    };
    let Some(revision) = &message.last_revision else { return Ok(content) };
    let current_id = message.corrections.last().map_or(&message.message_id, |correction| &correction.message_id);
    if !service.devices.has_revision(session, revision).await {
        return Err(Error::Conflict(format!(
            "the text of ${target} has changed, and this device may still show an earlier one; nothing was acknowledged. Sync, \
             or reload the room if that shows no change, read the text and react again{}",
            message.corrections.last().map_or_else(String::new, |_| format!(", or react to the edit ${current_id}"))
        )));
    }
    Content::from_relation(kind, current_id, content.body, content.priority)
}
