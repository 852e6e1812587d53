//! The last messages that arrived on each link, which may have been in flight when the peer stopped; see `detours`.
//!
//! They are saved with their messages, since this node may restart before the peer returns.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::Replicator;
use crate::config::Config;
use crate::context::Context;
use crate::link::Session;
use crate::log::{ArrivalsKey, LogIndex, Logs, StoredArrivals, save_arrivals};
use crate::message::LinkId;
use crate::time::Instant;

/// The limit on the arrivals that are remembered from the ended sessions of a link, and so on those withheld from it.
pub const MAX_FINAL_ARRIVALS: usize = 256;

#[derive(Clone, Copy)]
pub struct Arrival {
    pub log: LogIndex,
    pub sequence: u32,
    /// The number of sessions in which the message was withheld.
    pub withheld_count: u8,
    /// The time in seconds on the monotonic clock. An arrival of an earlier run can precede the start of that clock.
    pub arrived_at_s: f64,
}

impl Arrival {
    fn is_message(&self, log: LogIndex, sequence: u32) -> bool {
        (self.log, self.sequence) == (log, sequence)
    }
}

/// The arrivals of one session that the peer is not known to have outlived, each with this node's next frame number at that time.
#[derive(Default)]
pub struct RecentArrivals(VecDeque<(u64, Arrival)>);

impl RecentArrivals {
    pub fn record_arrival(&mut self, now: Instant, session: &Session, log: LogIndex, sequence: u32) {
        if self.0.len() == MAX_FINAL_ARRIVALS {
            self.0.pop_front();
        }
        let arrival = Arrival { log, sequence, withheld_count: 0, arrived_at_s: now.as_seconds() };
        self.0.push_back((session.get_unresolved_sent().end, arrival));
    }

    /// Forgets each arrival after which this node sent a frame that the peer has resolved. Returns whether there was one.
    pub fn remove_confirmed(&mut self, session: &Session) -> bool {
        let initial_count = self.0.len();
        while self.0.pop_front_if(|(frame_number, _)| *frame_number < session.get_unresolved_sent().start).is_some() {}
        self.0.len() < initial_count
    }

    pub fn list_arrivals(&self) -> Vec<Arrival> {
        self.0.iter().map(|&(_, arrival)| arrival).collect()
    }
}

/// The last arrivals of the ended sessions.
#[derive(Default)]
pub struct FinalArrivals {
    by_link: FxHashMap<LinkId, Vec<Arrival>>,
    /// The changed lists, by link and [`ArrivalsKey::is_final`].
    unsaved: Vec<(LinkId, bool)>,
}

impl FinalArrivals {
    pub fn mark_unsaved(&mut self, link: LinkId, is_final: bool) {
        if !self.unsaved.contains(&(link, is_final)) {
            self.unsaved.push((link, is_final));
        }
    }

    pub fn add_arrivals(&mut self, link: LinkId, added: &[Arrival]) {
        if added.is_empty() {
            return;
        }
        let arrivals = self.by_link.entry(link).or_default();
        arrivals.retain(|arrival| !added.iter().any(|other| other.is_message(arrival.log, arrival.sequence)));
        arrivals.extend(added);
        arrivals.drain(..arrivals.len().saturating_sub(MAX_FINAL_ARRIVALS));
        self.mark_unsaved(link, true);
        self.mark_unsaved(link, false);
    }

    /// Call [`Self::mark_unsaved`] after changing an element.
    pub fn list_arrivals_mut(&mut self, link: LinkId) -> &mut [Arrival] {
        self.by_link.get_mut(&link).map(Vec::as_mut_slice).unwrap_or_default()
    }

    pub fn remove_arrival(&mut self, link: LinkId, log: LogIndex, sequence: u32) {
        self.by_link.entry(link).or_default().retain(|arrival| !arrival.is_message(log, sequence));
        self.mark_unsaved(link, true);
    }
}

/// Returns a key that, unlike `link`, stays the same when links to other peers are added or removed.
fn build_key(config: &Config, link: LinkId, is_final: bool) -> ArrivalsKey {
    let peer = config.links[link.0].peer;
    let link_index = config.links[..link.0].iter().filter(|other| other.peer == peer).count();
    ArrivalsKey { peer, link_index, is_final }
}

impl Replicator {
    /// Loads the last arrivals of the sessions of earlier runs.
    pub fn load_final_arrivals(
        &mut self,
        now: Instant,
        unix_time_s: u64,
        config: &Config,
        logs: &Logs,
        mut lists: Vec<(ArrivalsKey, StoredArrivals)>,
    ) {
        lists.sort_by_key(|(key, _)| !key.is_final);
        for (key, stored) in lists {
            let mut peer_links = (0..config.links.len()).filter(|&index| config.links[index].peer == key.peer);
            let Some(link) = peer_links.nth(key.link_index).map(LinkId) else { continue };
            let arrivals = stored.into_iter().filter_map(|(id, sequence, withheld_count, arrival_unix_s)| {
                let log = *logs.list_origin_logs(id.origin).iter().find(|&&log| logs[log].id == id)?;
                let arrived_at_s = now.as_seconds() - unix_time_s.saturating_sub(arrival_unix_s) as f64;
                (sequence < logs[log].state.known_end).then_some(Arrival {
                    log,
                    sequence,
                    withheld_count,
                    arrived_at_s,
                })
            });
            self.final_arrivals.add_arrivals(link, &arrivals.collect::<Vec<_>>());
        }
    }

    pub fn save_changed_arrivals(&mut self, context: &mut Context, unix_time_s: u64) {
        for (link, is_final) in self.final_arrivals.unsaved.drain(..) {
            let arrivals = if is_final {
                self.final_arrivals.by_link.get(&link).cloned()
            } else {
                self.peers.0[link.0].as_ref().map(|peer| peer.recent_arrivals.list_arrivals())
            };
            let convert_arrival = |arrival: Arrival| {
                let age_s = (context.now.as_seconds() - arrival.arrived_at_s) as u64;
                (
                    context.logs[arrival.log].id,
                    arrival.sequence,
                    arrival.withheld_count,
                    unix_time_s.saturating_sub(age_s),
                )
            };
            let stored = arrivals.into_iter().flatten().map(convert_arrival).collect();
            save_arrivals(context.store, build_key(context.config, link, is_final), &stored);
        }
    }
}
