//! Links whose device delivers reliably and in order, but only during a call or at a price.
//!
//! Such a link has no parity, probes, timed resends or estimates. Its driver reads the [`Demand`], decides when to transmit, and
//! reports interruptions and failures, which no timeout could tell from an idle device.

use super::{Link, Links};
use crate::message::LinkId;
use crate::time::Instant;

const KEEP_ALIVE_SPREAD: f64 = 0.2;

/// Since when, or from when, each class of frame waits for an on-demand link. [`Instant::NEVER`] if there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Demand {
    /// An urgent message or a resend.
    pub urgent_at: Instant,
    /// Any message, or a handshake, record or loss report that one may depend on.
    pub normal_at: Instant,
    /// An acknowledgement, an advisory record or a keep-alive.
    pub upkeep_at: Instant,
}

impl Demand {
    pub const NONE: Self = Self { urgent_at: Instant::NEVER, normal_at: Instant::NEVER, upkeep_at: Instant::NEVER };

    pub fn get_earliest_time(&self) -> Instant {
        self.urgent_at.min(self.normal_at).min(self.upkeep_at)
    }
}

#[derive(Default)]
pub(super) struct OnDemandState {
    /// When [`Links::get_demand`] first saw a waiting frame of [`Demand::normal_at`], and of [`Demand::upkeep_at`].
    waiting_since: [Option<Instant>; 2],
    /// Whether a request is due, which exposes the frames that an interruption took.
    needs_request: bool,
    /// When this node last requested an acknowledgement.
    requested_at: Instant,
    /// The share of `idle_timeout` after which the next keep-alive is due. It is random, so the ends do not send it together.
    idle_share: f64,
    pub unreachable_since: Option<Instant>,
}

impl OnDemandState {
    /// `random` is between 0 and 1.
    pub fn record_request(&mut self, now: Instant, random: f64) {
        (self.needs_request, self.requested_at, self.idle_share) = (false, now, 1.0 - KEEP_ALIVE_SPREAD * random);
    }
}

impl Link {
    pub fn is_on_demand(&self) -> bool {
        self.path.is_on_demand()
    }

    /// Records that datagrams in either direction may have been lost.
    pub fn record_interruption(&mut self, now: Instant) {
        match &self.session {
            Some(session) => self.on_demand.needs_request |= session.has_unresolved_content() || !self.is_reachable(),
            None => self.dial_at = self.dial_at.min(now),
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.on_demand.unreachable_since.is_none()
    }

    pub fn set_reachable(&mut self, now: Instant, is_reachable: bool) {
        self.on_demand.unreachable_since = (!is_reachable).then(|| self.on_demand.unreachable_since.unwrap_or(now));
    }

    fn get_keep_alive_time(&self) -> Instant {
        let idle_s = self.path.get_config().on_demand.map_or(f64::INFINITY, |config| config.idle_timeout.as_secs_f64());
        self.on_demand
            .requested_at
            .max(self.heard_at.unwrap_or_default())
            .add_seconds(self.on_demand.idle_share * idle_s)
    }

    pub(super) fn is_on_demand_request_due(&self, now: Instant) -> bool {
        self.on_demand.needs_request || self.get_keep_alive_time() <= now
    }

    /// Returns [`Demand::normal_at`] and [`Demand::upkeep_at`] without the messages and the budgets.
    fn get_record_times(&mut self, now: Instant) -> [Instant; 2] {
        let (is_waiting, timers) = match &self.session {
            _ if self.has_handshake_response() => ([true, false], [Instant::NEVER; 2]),
            None => ([false; 2], [self.dial_at.max(self.resume_at), Instant::NEVER]),
            Some(session) => {
                let has_records = session.control.can_send() && session.can_send_content(&self.path);
                let is_required =
                    has_records && (session.control.has_unsent_required() || self.has_expedited_records());
                let is_normal = is_required || self.on_demand.needs_request || session.has_unreported_loss();
                (
                    [is_normal, has_records],
                    [Instant::NEVER, session.get_acknowledgement_time().min(self.get_keep_alive_time())],
                )
            }
        };
        [0, 1].map(|class| {
            let since = &mut self.on_demand.waiting_since[class];
            *since = is_waiting[class].then(|| since.unwrap_or(now));
            since.unwrap_or(Instant::NEVER).min(timers[class])
        })
    }
}

impl Links {
    /// `data_at` is since when any answer has been waiting for `link`, and `urgent_at` since when an urgent one has.
    pub fn get_demand(&mut self, now: Instant, link: LinkId, data_at: Instant, urgent_at: Instant) -> Demand {
        if !self.active.contains(&link) {
            return Demand::NONE;
        }
        let [record_at, upkeep_at] = self[link].get_record_times(now);
        let (state, allowed) = (&self[link], self.get_allowance_times(link));
        let session = state.session.as_ref().filter(|_| !state.has_handshake_response());
        let modem_at = self.get_modem(link).map(|modem| modem.pacer.get_budget_ready_time()).unwrap_or_default();
        let ready_at = (state.pacer.get_budget_ready_time().max(modem_at).max(allowed.frame_at))
            .max(session.map(|session| session.get_ready_time()).unwrap_or_default())
            .max(if state.is_dialing() { allowed.dial_at } else { Instant::default() });
        let paced_at = ready_at.max(self.get_upkeep_allowed_time(link, &allowed, now));
        let has_window = session.is_some_and(|session| session.can_send_content(&state.path));
        let window_at = if has_window { ready_at } else { Instant::NEVER };
        Demand {
            urgent_at: urgent_at.max(allowed.urgent_at).max(window_at),
            normal_at: data_at.max(allowed.normal_at).max(window_at).min(record_at).max(paced_at),
            upkeep_at: upkeep_at.max(paced_at),
        }
    }
}
