//! Authenticated, encrypted and paced sessions with the neighbours.
//!
//! Each module imports only from those after it: `connection`, `session`, `recovery`, `medium`, `congestion`, `tuning`.

mod budgets;
mod congestion;
mod connection;
mod crossed_links;
mod ledger_indexes;
mod mailbox;
mod medium;
mod on_demand;
mod peer_selection;
mod recovery;
mod session;
#[cfg(test)]
mod tests;
mod tuning;

use std::cell::Cell;
use std::ops::{Index, IndexMut};

pub use connection::Link;
use connection::Reception;
use ledger_indexes::LedgerIndexes;
pub use mailbox::MailboxContent;
use medium::allowance::AllowanceTimes;
use medium::modem::Modem;
pub use medium::pacer::Pacer;
pub use on_demand::Demand;
use peer_selection::PeerSelection;
use rand_chacha::ChaCha12Rng;
pub use recovery::receive_window::RECEIVE_WINDOW_FRAMES;
pub use session::FrameBuilder;
pub use session::handshake::{SeededResolver, compute_shared_secret, derive_public_key};
use smallvec::SmallVec;

use crate::config::Config;
use crate::link::tuning::*;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::Record;

/// A result of [`Links::compute_turn`] for one link and `data_at`, and the link's shared modem.
#[derive(Clone, Copy)]
struct CachedTurn {
    data_at: Instant,
    modem: Option<usize>,
    turn: (Instant, Instant),
}

/// All links and shared modems of a node.
pub struct Links {
    links: Vec<Link>,
    modems: Vec<Modem>,
    /// By link index. Each mutable access to a link clears its entry.
    cached_turns: Vec<Cell<Option<CachedTurn>>>,
    /// The links that have a session or try to get one; see `peer_selection`.
    active: SmallVec<[LinkId; 8]>,
    selection: PeerSelection,
    ledger_indexes: LedgerIndexes,
    /// Whether any link or modem has a budget. Without one, scheduling need not look for allowances.
    has_budget: bool,
    has_mailbox: bool,
}

impl Links {
    pub fn new(now: Instant, config: &Config) -> Self {
        let modems: Vec<_> = (0..config.modems.len()).map(|index| Modem::new(now, config, index)).collect();
        let links = config
            .links
            .iter()
            .map(|link| Link::new(now, link, config.list_private_keys(), link.modem.map(|index| &modems[index])));
        let cached_turns = vec![Cell::new(None); config.links.len()];
        Self {
            links: links.collect(),
            modems,
            cached_turns,
            active: SmallVec::new(),
            selection: PeerSelection::new(now),
            ledger_indexes: LedgerIndexes::default(),
            has_mailbox: config.links.iter().any(|link| link.mailbox.is_some()),
            has_budget: config.links.iter().any(|link| link.budget.is_some())
                || config.modems.iter().any(|modem| modem.budget.is_some()),
        }
    }

    pub fn get_active(&self) -> &[LinkId] {
        &self.active
    }

    /// Appends `record` to the control stream of `link`, and returns its position for [`Self::is_processed`].
    pub fn enqueue_record(&mut self, link: LinkId, record: Record) -> u64 {
        self[link].session.as_mut().map_or(0, |session| session.control.enqueue_record(record))
    }

    /// Returns whether the peer has acknowledged the record with `position` and all before it.
    pub fn is_processed(&self, link: LinkId, position: u64) -> bool {
        self[link].session.as_ref().is_some_and(|session| session.control.get_acknowledged_count() >= position)
    }

    /// Returns the position of the last record that was appended in this session.
    pub fn get_last_position(&self, link: LinkId) -> u64 {
        self[link].session.as_ref().map_or(0, |session| session.control.get_last_position())
    }

    /// Returns the position up to which the peer has acknowledged the records of this session.
    pub fn get_acknowledged_position(&self, link: LinkId) -> u64 {
        self[link].session.as_ref().map_or(0, |session| session.control.get_acknowledged_count())
    }

    pub fn is_responsive(&self, link: LinkId) -> bool {
        self[link].is_reachable() && self[link].session.as_ref().is_some_and(|session| session.is_responsive())
    }

    fn get_modem(&self, link: LinkId) -> Option<&Modem> {
        self[link].path.get_config().modem.map(|index| &self.modems[index])
    }

    /// Returns the rate that the shared modem of `link` would sustain on that link alone, given its budget and the
    /// preamble and MTU of the link.
    pub fn get_modem_bps(&self, link: LinkId) -> Option<f64> {
        let modem = self.get_modem(link)?;
        Some(
            self[link]
                .path
                .get_modem_equivalent_bps(modem.bps)
                .min(modem.pacer.get_sustained_bps())
                .min(self[link].path.paced_bps),
        )
    }

    /// Returns the line rate of the shared modem of `link`. No budget or preamble reduces what it receives.
    pub fn get_receiver_bps(&self, link: LinkId) -> Option<f64> {
        self.get_modem(link).map(|modem| modem.bps)
    }

    /// Returns the longest frame body after which no message would wait for the budget of `link` or its modem.
    pub fn get_spare_budget_bits(&self, now: Instant, link: LinkId) -> usize {
        let modem_bytes = self.get_modem(link).map_or(f64::INFINITY, |modem| modem.pacer.get_spare_budget_bytes(now));
        let spare_bytes = self[link].pacer.get_spare_budget_bytes(now).min(modem_bytes);
        (spare_bytes * 8.0 - self[link].path.get_frame_overhead_bits()) as usize
    }

    /// See [`MIN_NOTICEABLE_LOSS`].
    pub fn is_lossy(&self, link: LinkId) -> bool {
        self[link].path.get_loss() >= MIN_NOTICEABLE_LOSS
    }

    /// Returns whether a [background](FrameBuilder::is_background) frame could come between a lost message and its resend.
    pub fn may_delay_recovery(&self, now: Instant, link: LinkId) -> bool {
        let Link { path, session, .. } = &self[link];
        self.is_lossy(link) && session.as_ref().is_some_and(|session| session.may_need_recovery(path, now))
    }

    /// See [`Pacer::is_budget_full`].
    pub fn is_budget_full(&self, now: Instant, link: LinkId) -> bool {
        self[link].pacer.is_budget_full(now) && self.get_modem(link).is_none_or(|modem| modem.pacer.is_budget_full(now))
    }

    /// Returns `link`, and the responsive links that share its modem.
    pub fn list_competing_links(&self, link: LinkId) -> impl Iterator<Item = LinkId> {
        let modem = self[link].path.get_config().modem;
        self.active.iter().copied().filter(move |&other| {
            other == link
                || modem.is_some() && self[other].path.get_config().modem == modem && self.is_responsive(other)
        })
    }

    /// Returns the link that sends next, and when. Of the links that can send at `now`, the longest waiting is first.
    pub fn find_next_sender(
        &self,
        now: Instant,
        get_data_time: impl Fn(LinkId) -> Instant,
        get_urgent_time: impl Fn(LinkId) -> Instant,
    ) -> Option<(Instant, LinkId)> {
        let candidates = self.active.iter().filter(|&&link| !self[link].is_on_demand()).map(|&link| {
            let allowed = if self.has_budget { self.get_allowance_times(link) } else { Default::default() };
            let mut data_at = get_data_time(link).max(allowed.normal_at);
            if allowed.urgent_at < allowed.normal_at {
                data_at = data_at.min(get_urgent_time(link).max(allowed.urgent_at));
            }
            let CachedTurn { modem, turn: (send_at, rank), .. } = self.get_turn(link, data_at);
            let upkeep_at = self.get_upkeep_allowed_time(link, &allowed, send_at.max(now));
            let send_at = match upkeep_at > send_at.max(now) {
                true => upkeep_at.min(get_urgent_time(link).max(allowed.urgent_at)).max(send_at),
                false => send_at,
            };
            let send_at = send_at.max(allowed.frame_at).max(if allowed.dial_at > now && self[link].is_dialing() {
                allowed.dial_at
            } else {
                now
            });
            let modem_ready_at = modem.map_or(now, |index| self.modems[index].pacer.get_ready_time().max(now));
            (send_at.max(modem_ready_at), rank, link)
        });
        candidates.min().map(|(send_at, _, link)| (send_at, link))
    }

    /// Returns which of the `allowed` times applies to a frame without an urgent message that is sent at `send_at`.
    fn get_upkeep_allowed_time(&self, link: LinkId, allowed: &AllowanceTimes, send_at: Instant) -> Instant {
        if self.has_budget && self[link].has_expedited_records() {
            allowed.expedited_at
        } else if self.has_budget && self[link].is_new_session_at(send_at) {
            allowed.session_start_at
        } else {
            allowed.upkeep_at
        }
    }

    fn get_turn(&self, link: LinkId, data_at: Instant) -> CachedTurn {
        let cache = &self.cached_turns[link.0];
        if let Some(cached) = cache.get().filter(|cached| cached.data_at == data_at) {
            debug_assert_eq!(cached.turn, self.compute_turn(link, data_at), "the cached turn of {link:?} is stale");
            return cached;
        }
        let modem = self[link].path.get_config().modem;
        let turn = CachedTurn { data_at, modem, turn: self.compute_turn(link, data_at) };
        // The deadline of a hole also depends on the modem's other links.
        cache.set((modem.is_none() || self[link].get_hole_deadline(None) == Instant::NEVER).then_some(turn));
        turn
    }

    /// Returns when `link` would send on an idle modem, and the key that orders the links that can send at one time.
    fn compute_turn(&self, link: LinkId, data_at: Instant) -> (Instant, Instant) {
        let (required_at, optional_at) = self[link].get_due_times(data_at);
        let required_at = required_at.min(self[link].get_hole_deadline(self.get_modem(link)));
        let send_at = self[link].get_ready_time().max(required_at.min(optional_at));
        // Until the peer has the first records, its timeouts do not allow for the other links of a shared modem.
        let required_at = if self[link].is_session_starting() { Instant::default() } else { required_at };
        let due_at = required_at.min(optional_at.add_seconds(OPTIONAL_FRAME_TIMEOUT_S));
        let lead_s = self[link].backlog_lead_s.max(if self[link].has_resend { RESEND_LEAD_S } else { 0.0 });
        // An acknowledgement has the whole lead, because the peer's timeouts allow for only one round of the modem.
        let session = self[link].session.as_ref();
        let acknowledge_at = session.map_or(Instant::NEVER, |session| session.get_acknowledgement_time());
        (send_at, due_at.add_seconds((MAX_LEAD_S - lead_s).max(0.0)).min(acknowledge_at))
    }

    fn split_link(&mut self, link: LinkId) -> (&mut Link, Option<&mut Modem>) {
        self.cached_turns[link.0].set(None);
        let link = &mut self.links[link.0];
        let modem = link.path.get_config().modem.map(|index| &mut self.modems[index]);
        (link, modem)
    }

    /// Returns `None` if the datagram was dropped.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        link: LinkId,
        datagram: &[u8],
        rng: &mut ChaCha12Rng,
    ) -> Option<Reception> {
        // A peer that still uses a session from before this node's start would not dial until that session times out.
        if self[link].counters.unauthenticated_datagrams + self[link].counters.established_sessions == 0 {
            self.activate_link(link);
        }
        let (link, modem) = self.split_link(link);
        link.handle_datagram(now, datagram, modem, rng)
    }

    pub fn begin_frame(&mut self, now: Instant, link: LinkId, tree_count: usize) -> Option<FrameBuilder> {
        let allowed = self.get_allowance_times(link);
        let (link, modem) = self.split_link(link);
        link.is_frame_expedited = link.has_expedited_records();
        let mut frame = link.begin_frame(now, modem.as_deref(), tree_count)?;
        frame.is_urgent_only = now < allowed.piggyback_at;
        if now < allowed.urgent_at {
            (frame.limit_bits, frame.target_bits) = (0, 0);
        }
        Some(frame)
    }

    pub fn record_offer(&mut self, now: Instant, link: LinkId, datagram: &[u8]) {
        if std::mem::take(&mut self[link].is_frame_expedited) {
            let wire_bytes = self[link].path.get_config().get_wire_bytes(datagram.len());
            self.list_allowances_mut(link)
                .into_iter()
                .flatten()
                .for_each(|allowance| allowance.record_expedited_offer(now, wire_bytes));
        }
        let (link, modem) = self.split_link(link);
        link.record_offer(now, datagram, modem);
    }
}

impl Index<LinkId> for Links {
    type Output = Link;

    fn index(&self, link: LinkId) -> &Link {
        &self.links[link.0]
    }
}

impl IndexMut<LinkId> for Links {
    fn index_mut(&mut self, link: LinkId) -> &mut Link {
        self.cached_turns[link.0].set(None);
        &mut self.links[link.0]
    }
}
