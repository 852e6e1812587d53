//! Lets a server of a signed room prove its own authority.
//!
//! The record that has invited or appointed it may reach the other servers late, or be destroyed with lost disks. That record
//! therefore has a *certificate*, which the server stores with the room, and attaches to each record that needs authority.

use super::marks::MarkKind;
use super::member::Member;
use super::record::{Attachment, Certificate, encode_value};
use super::state::RoomState;
use super::{Directory, Role, Room};
use thicket_base::message::{RoomId, SIGNATURE_BYTES, ServerId};

const CERTIFICATE_CONTEXT: &str = "thicket room certificate 1";
/// A chain has only the last certificates of a longer series of appointments.
const MAX_CHAIN_LENGTH: usize = 4;
const MAX_STATE_BYTES: usize = 500;
const MAX_CERTIFICATE_BYTES: usize = MAX_STATE_BYTES + SIGNATURE_BYTES + 6;

fn encode_signed_fields(room: RoomId, issuer: ServerId, subject: ServerId, members: &[Member]) -> Vec<u8> {
    encode_value(&(CERTIFICATE_CONTEXT, room, issuer, subject, members))
}

impl Certificate {
    fn is_appointment(&self) -> bool {
        let mut members = self.members.iter().filter(|member| member.user.server == self.subject);
        members.any(|member| member.marks.count(&[MarkKind::ADMINISTRATOR]) > 0)
    }
}

/// Returns the chain in `attachments`. Each certificate authorizes the issuer of the next.
fn find_chain(attachments: &[Attachment]) -> Option<&[Certificate]> {
    attachments.iter().find_map(|attachment| match attachment {
        Attachment::Certificates(chain) => chain.get(..chain.len().min(MAX_CHAIN_LENGTH + 1)),
        _ => None,
    })
}

impl Room {
    /// Adds the chain of `own_server` to the `attachments` of one of its records, unless they have one. A receiver may know
    /// a server that was once removed only as removed, so all of its records have the chain, whatever `needs_authority` is.
    pub(super) fn attach_certificates(
        &self,
        own_server: ServerId,
        needs_authority: bool,
        attachments: &mut Vec<Attachment>,
    ) {
        let was_removed = self.is_private()
            && self.state.list_server_members(own_server).any(|member| member.marks.count(&[MarkKind::REMOVED]) > 0);
        let chain = &self.extension.certificates;
        if (needs_authority || was_removed) && !chain.is_empty() && find_chain(attachments).is_none() {
            attachments.push(Attachment::Certificates(chain.clone()));
        }
    }
}

impl Directory {
    /// Returns this server's chain with a new certificate, if the change of the signed `room` to `state` invites or appoints
    /// a user of another server. Every server of a new room is sent its whole state, and needs none.
    pub(super) fn issue_certificate(&self, room: &Room, state: &RoomState) -> Option<Attachment> {
        let difference = state.get_difference(&room.state);
        let is_subject = |member: &&Member| {
            ![Some(self.server), room.id.get_creator()].contains(&Some(member.user.server))
                && (member.has_grant(Role::Administrator) || room.is_private() && member.has_invitation_mark())
        };
        let change = difference
            .list_users()
            .find(is_subject)
            .filter(|_| room.is_signed() && room.get_description().is_some())?;
        let select_members = |member: &Member| {
            let mut part = RoomState { members: vec![member.clone()], ..RoomState::default() };
            part.add_remaining_administrators(state);
            (encode_value(&part).len() <= MAX_STATE_BYTES).then_some(part.members)
        };
        // A receiver may lack the user's earlier marks too.
        let members = state.find_member(&change.user).and_then(select_members).or_else(|| select_members(change))?;
        let (issuer, subject) = (self.server, change.user.server);
        let signature = self.sign_bytes(&encode_signed_fields(room.id, issuer, subject, &members));
        let certificate = Certificate { issuer, subject, members, signature };
        Some(Attachment::Certificates(room.extension.certificates.iter().cloned().chain([certificate]).collect()))
    }

    fn is_authentic(&self, room: RoomId, certificate: &Certificate) -> bool {
        let Certificate { issuer, subject, members, signature } = certificate;
        members.iter().all(Member::has_valid_name)
            && self
                .verify_bytes(*issuer, &encode_signed_fields(room, *issuer, *subject, members), signature)
                .is_authentic()
    }

    /// Returns the marks that `room` lacks, and that the chain in the `attachments` of a record of `origin` proves.
    pub(super) fn verify_certificates(&self, room: &Room, origin: ServerId, attachments: &[Attachment]) -> RoomState {
        // A server outside a private room accepts the record as it is.
        let is_inside = !room.is_private() || room.get_description().is_some() && room.has_server(self.server);
        let Some(chain) = find_chain(attachments).filter(|_| room.is_signed() && is_inside) else {
            return RoomState::default();
        };
        // The certificate that the origin has issued repeats a part of the record.
        let own_end = chain.iter().rposition(|certificate| certificate.subject == origin).map_or(0, |index| index + 1);
        let mut certified = room.clone();
        for certificate in &chain[..own_end] {
            let state = RoomState { members: certificate.members.clone(), ..RoomState::default() };
            let mut difference = state.get_difference(&certified.state);
            if !difference.is_empty()
                && !certified.remove_unauthorized_changes(self.server, certificate.issuer, &mut difference)
                && self.is_authentic(room.id, certificate)
            {
                certified.state.merge(&difference);
            }
        }
        certified.state.get_difference(&room.state)
    }

    /// Keeps the part of the chain in `attachments` that ends with a certificate for this server.
    pub(super) fn store_certificates(&self, room: &mut Room, attachments: &[Attachment]) {
        let chain = find_chain(attachments).unwrap_or_default();
        let Some(index) = chain.iter().rposition(|certificate| certificate.subject == self.server) else { return };
        let chain = &chain[(index + 1).saturating_sub(MAX_CHAIN_LENGTH)..=index];
        let is_valid = |certificate: &Certificate| {
            encode_value(certificate).len() <= MAX_CERTIFICATE_BYTES && self.is_authentic(room.id, certificate)
        };
        // An appointment gives a server its authority for good.
        if !room.extension.certificates.last().is_some_and(Certificate::is_appointment) && chain.iter().all(is_valid) {
            room.extension.certificates = chain.to_vec();
        }
    }
}
