//! Accepts the neighbours' pulls. The scheduler writes the answers.

use super::ids::{compute_ids_check, resolve_short_id};
use super::tuning::WAITING_PULL_TIMEOUT_S;
use super::{Lazy, lower_deadline};
use crate::message::{LinkId, Priority};
use crate::replication::peer::Peers;
use crate::replication::scheduler::PullAnswer;
use crate::replication::view::View;
use crate::time::Instant;
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::lazy::{MAX_ENTRY_COUNT, Pull};

/// Answers the waiting pulls that satisfy `is_ready`, with the message if this node has it now.
pub fn release_waiting_pulls(peers: &mut Peers, is_ready: impl Fn(&PullAnswer) -> bool) {
    for peer in peers.values_mut() {
        let queue = &mut peer.scheduler.lazy;
        let ready = Vec::from_iter(queue.waiting_answers.extract_if(.., |answer| is_ready(answer)));
        ready.into_iter().for_each(|answer| queue.enqueue_answer(answer));
    }
}

fn get_deadline(answer: &PullAnswer) -> Instant {
    answer.pulled_at.add_seconds(WAITING_PULL_TIMEOUT_S)
}

impl Lazy {
    pub fn handle_pull(&mut self, view: &View, peers: &mut Peers, link: LinkId, pull: Pull) -> DecodeResult<()> {
        let Some(peer) = peers.get_mut(&link) else { return Ok(()) };
        let open_count = peer.scheduler.lazy.count_answers() + pull.entries.len();
        check_below("open pull count", open_count as u64, MAX_ENTRY_COUNT + 1)?;
        let targets = Vec::from_iter(pull.entries.iter().map(|&(id, _)| resolve_short_id(view.logs, id)));
        let is_verified =
            !targets.contains(&None) && compute_ids_check(view.logs, targets.iter().flatten().copied()) == pull.check;
        for (target, (_, lacking_count)) in targets.into_iter().zip(pull.entries) {
            let (number, target) = (peer.lazy.peer_pull_count, target.filter(|_| is_verified));
            peer.lazy.peer_pull_count = number.wrapping_add(1);
            let missing_index = target.and_then(|(log, sequence)| self.find_missing(log, sequence));
            let recent = self.recent.iter().rfind(|recent| target == Some((recent.log, recent.message.id.sequence)));
            let is_urgent = missing_index.is_some()
                || recent
                    .is_some_and(|recent| recent.detour.is_announced() || recent.message.priority == Priority::Urgent);
            let answer = PullAnswer { number, target, lacking_count, pulled_at: view.now, is_urgent, is_resend: false };
            match missing_index {
                // A detour is announced to the next node before the message has arrived.
                Some(index) => {
                    self.missing[index].record_peer_pull(link, lacking_count);
                    peer.scheduler.lazy.waiting_answers.push(answer);
                    self.pull_review_at = Some(view.now);
                }
                None => peer.scheduler.lazy.enqueue_answer(answer),
            }
        }
        Ok(())
    }

    pub(super) fn expire_waiting_pulls(&mut self, now: Instant, peers: &mut Peers) {
        release_waiting_pulls(peers, |answer| get_deadline(answer) <= now);
        for answer in peers.values().flat_map(|peer| &peer.scheduler.lazy.waiting_answers) {
            lower_deadline(&mut self.pull_review_at, get_deadline(answer));
        }
    }
}
