//! Passes each part of a received datagram to the module that handles it.

use super::Engine;
use crate::event::Event;
use crate::message::{LinkId, MessageId, Neighbor, Payload};
use crate::storage::Store;
use crate::time::Instant;
use crate::trace::trace_link_event;
use crate::wire::WIRE_VERSION;
use crate::wire::batch::BatchCoder;
use crate::wire::bits::{BitReader, DecodeResult};
use crate::wire::control::{Record, TreeRecord};
use crate::wire::durability::LINK_DURABILITY_KIND;
use crate::wire::expiry::{EXPIRY_KIND, decode_expiry};
use crate::wire::file::{Chunk, FileRecord, LINK_FILE_KIND};
use crate::wire::link_name::{LINK_NAME_KIND, LinkName};
use crate::wire::vouched::VOUCHED_KIND;

impl Engine {
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        store: &mut Store,
        link: LinkId,
        datagram: &[u8],
    ) -> Option<Vec<MessageId>> {
        if let Some(session) = self.replicator.get_session_mut(link) {
            session.last_fragments.clear();
            session.last_pulled_ids.clear();
            session.last_copy_ids.clear();
        }
        if self.handle_mailbox_input(now, link, datagram) {
            return None;
        }
        let reception = self.links.handle_datagram(now, link, datagram, &mut self.rng)?;
        self.links.activate_link(link);
        if reception.is_new_session {
            self.forest.record_new_session(now, link);
            self.forget_peer(now, link);
            self.links.cancel_release(link);
            self.links.enqueue_record(
                link,
                Record::Hello {
                    wire_version: WIRE_VERSION,
                    federation_digest: self.config.federation.digest,
                    is_resuming: self.forest.is_resuming(),
                },
            );
            self.links.announce_name(&self.config, link);
            self.links.return_peer_spending(now, link);
            self.links[link].announce_modem();
        }
        let mut arrivals = Vec::new();
        if let Some((number, plaintext)) = reception.frame
            && let Err(error) = self.handle_frame(now, store, link, number, &plaintext, &mut arrivals)
        {
            trace_link_event(now, &self.config, link, format_args!("malformed frame {number}: {error}"));
            self.links[link].counters.malformed_frames += 1;
            self.end_session(now, link);
        }
        Some(arrivals)
    }

    pub fn list_last_fragments(&self, link: LinkId) -> &[(MessageId, u32, u32)] {
        self.replicator.get_session(link).map_or(&[], |session| &session.last_fragments)
    }

    pub fn list_last_pulled_ids(&self, link: LinkId) -> &[MessageId] {
        self.replicator.get_session(link).map_or(&[], |session| &session.last_pulled_ids)
    }

    pub fn list_last_copy_ids(&self, link: LinkId) -> &[MessageId] {
        self.replicator.get_session(link).map_or(&[], |session| &session.last_copy_ids)
    }

    fn handle_frame(
        &mut self,
        now: Instant,
        store: &mut Store,
        link: LinkId,
        number: u64,
        plaintext: &Payload,
        arrivals: &mut Vec<MessageId>,
    ) -> DecodeResult<()> {
        let summary = self.links[link].read_frame(now, number, plaintext)?;
        self.report_silence(now, link);
        if !summary.outcomes.is_empty() {
            self.forest.record_acknowledgement(link, number, self.links.get_acknowledged_position(link));
            self.call_replicator(now, store, |replicator, view| {
                replicator.handle_outcomes(view, link, &summary.outcomes)
            });
            self.files.handle_outcomes(link, &summary.outcomes);
        }
        for body in &summary.bodies {
            for batch in &body.batches {
                let (mut reader, mut coder) =
                    (BitReader::new(batch), BatchCoder::new(self.config.federation.tree_count));
                while reader.get_remaining_bits() > 0 && self.links[link].incompatibility.is_none() {
                    self.handle_record(now, store, link, coder.decode(&mut reader)?)?;
                }
                if self.forest.has_neighbor(link) {
                    self.links.confirm_spending(now, link, store);
                }
            }
            self.handle_data(now, store, link, body.number, &body.data, arrivals)?;
        }
        if let Some((session, link_session)) =
            self.replicator.get_session_mut(link).zip(self.links[link].session.as_ref())
        {
            session.decompressor.settle_frames(link_session.get_first_unresolved_received());
        }
        Ok(())
    }

    /// Reads the data section and the hint section of frame `number`.
    fn handle_data(
        &mut self,
        now: Instant,
        store: &mut Store,
        link: LinkId,
        number: u64,
        data: &Payload,
        arrivals: &mut Vec<MessageId>,
    ) -> DecodeResult<()> {
        if let Some(chunk) = Chunk::decode_section(data)? {
            self.files.handle_record(now, store, Neighbor::Link(link), FileRecord::Chunk(chunk));
            return Ok(());
        }
        let (Some(session), mut reader) = (self.replicator.get_session_mut(link), BitReader::new(data)) else {
            return Ok(());
        };
        let answers = session.read_data(&build_view!(self, now, store), number, &mut reader, arrivals)?;
        let unfiltered_answers = answers.iter().filter(|answer| answer.target.is_unfiltered);
        let ids = unfiltered_answers.filter_map(|answer| Some(answer.message.as_ref()?.id));
        session.last_copy_ids.extend(ids.filter(|&id| self.durability.is_copy_requested(Neighbor::Link(link), id)));
        let hints = self.hints.read_hints(&build_view!(self, now, store), session, &mut reader)?;
        self.call_replicator(now, store, |replicator, view| replicator.record_frame(view, link, &answers));
        answers.into_iter().for_each(|answer| self.accept_answer(now, store, link, answer));
        self.events.extend(hints.into_iter().map(Event::Hint));
        Ok(())
    }

    fn handle_record(&mut self, now: Instant, store: &mut Store, link: LinkId, record: Record) -> DecodeResult<()> {
        trace_link_event(now, &self.config, link, format_args!("{record:?}"));
        if self.links[link].is_mailbox() {
            self.links[link].mailbox.record_peer_record(now, &record);
        }
        match (record, self.forest.has_neighbor(link)) {
            (Record::Hello { wire_version, federation_digest, is_resuming }, false) => {
                self.handle_hello(now, store, link, wire_version, federation_digest);
                self.forest.resume_link(now, link, is_resuming);
                self.forest.record_acknowledgement(link, 0, self.links.get_acknowledged_position(link));
            }
            (Record::Hello { .. }, true) | (_, false) => {}
            (Record::Optional { kind: EXPIRY_KIND, body }, _) => {
                let (log, end) = decode_expiry(&body)?;
                self.logs.record_remote_expiry(log, end);
            }
            (Record::Optional { kind: LINK_DURABILITY_KIND, body }, _) => {
                self.handle_durability_record(now, store, Neighbor::Link(link), &body)?
            }
            (Record::Optional { kind: LINK_FILE_KIND, body }, _) => {
                self.handle_file_record(now, store, Neighbor::Link(link), &body)?
            }
            (Record::Optional { kind: VOUCHED_KIND, body }, _) => self.handle_vouched_record(&body)?,
            (Record::Optional { kind: LINK_NAME_KIND, body }, _) => {
                if self.links.check_name(now, &self.config, link, LinkName::decode(&body)?) {
                    self.forget_peer(now, link);
                }
            }
            (Record::Optional { kind, body }, _) => self.handle_health_record(now, link, kind, &body)?,
            (Record::LateFrame, _) => self.links[link].path.record_late_frame(),
            (Record::Congestion(changes), _) => self.admission.handle_changes(link, &changes),
            (Record::Modem(modem), _) => self.links[link].path.peer_modem = Some(modem),
            (Record::Spending(record), _) => self.links.handle_spending(now, link, record, store),
            (Record::Release, _) => self.links.handle_release(link),
            (Record::Stall(trees, stall), _) => self.forest.handle_stall(now, link, trees, stall),
            (Record::Load(load), _) => self.forest.handle_load(link, load),
            (Record::Tree(tree, record), _) => {
                if record == TreeRecord::Prune {
                    self.call_replicator(now, store, |replicator, view| replicator.handle_prune(view, link, tree));
                }
                let is_graft = matches!(record, TreeRecord::Graft { .. } | TreeRecord::Absent(_));
                let old_rooms = self.forest.get_child_rooms(tree, link).filter(|_| is_graft).cloned();
                self.forest.handle_record(now, link, tree, record)?;
                if let Some(old_rooms) = old_rooms {
                    self.call_replicator(now, store, |replicator, view| {
                        replicator.handle_changed_rooms(view, link, tree, &old_rooms)
                    });
                }
            }
            (Record::Receipt(id, record), _) => {
                self.handle_receipt_record(now, store, Neighbor::Link(link), id, record)
            }
            (Record::Log(record), _) => self.handle_log_record(now, store, link, record)?,
        }
        Ok(())
    }

    fn handle_hello(
        &mut self,
        now: Instant,
        store: &mut Store,
        link: LinkId,
        wire_version: u32,
        federation_digest: u32,
    ) {
        let own_digest = self.config.federation.digest;
        if wire_version != WIRE_VERSION {
            self.links[link].incompatibility =
                Some(format!("the peer has wire version {wire_version}, but this node has version {WIRE_VERSION}"));
        } else if federation_digest != own_digest {
            self.links[link].incompatibility = Some(format!(
                "the peer's roster numbers the founding servers or rooms differently, or has another tree_count, redundancy or layout: digest {federation_digest:08x}, not {own_digest:08x}"
            ));
        } else {
            if self.forest.is_isolated() {
                self.links.end_dial_backoffs(now);
            }
            self.forest.add_neighbor(now, link, self.config.links[link.0].peer, self.build_link_profile(now, link));
            self.call_replicator(now, store, |replicator, view| replicator.start_session(view, link));
            self.durability.start_session(now, self.config.links[link.0].peer);
        }
    }
}
