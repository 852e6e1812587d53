//! Chooses the few peers, among the many that one modem can reach, with which the node keeps sessions.

use rand::RngExt;
use rand_chacha::ChaCha12Rng;

use super::Links;
use crate::message::LinkId;
use crate::time::Instant;

/// A modem with at most this many links keeps a session on each.
const MAX_LINKS_WITHOUT_SELECTION: usize = 24;
/// A selected peer is replaced after this many unanswered handshakes.
const MAX_DIAL_COUNT: u32 = 3;
/// While its trees span only a minority of the servers, a node selects one more peer at this interval.
const EXPLORATION_INTERVAL_S: f64 = 120.0;

impl Links {
    /// Keeps a session on `link`, whose peer has selected this node.
    pub fn activate_link(&mut self, link: LinkId) {
        if !self.active.contains(&link) {
            self.active.push(link);
        }
    }

    pub fn select_peers(&mut self, now: Instant, is_in_minority: bool, rng: &mut ChaCha12Rng) {
        let should_explore = is_in_minority && now >= self.next_exploration_at;
        if should_explore || !is_in_minority {
            self.next_exploration_at = now.add_seconds(EXPLORATION_INTERVAL_S);
        }
        for modem in std::iter::once(None).chain((0..self.modems.len()).map(Some)) {
            let links: Vec<_> =
                (0..self.links.len()).map(LinkId).filter(|&link| self[link].path.get_config().modem == modem).collect();
            match modem {
                Some(index) if links.len() > MAX_LINKS_WITHOUT_SELECTION => {
                    let target_count = if self.modems[index].bps < 600.0 { 2 } else { 4 };
                    self.select_modem_peers(&links, target_count, should_explore, rng);
                }
                _ => links.iter().for_each(|&link| self.activate_link(link)),
            }
            if modem.is_some() {
                let sharing_count = self.count_active(&links).max(1);
                links.iter().for_each(|&link| self[link].set_sharing_count(sharing_count));
            }
        }
    }

    fn count_active(&self, sorted_links: &[LinkId]) -> usize {
        self.active.iter().filter(|link| sorted_links.binary_search(link).is_ok()).count()
    }

    fn select_modem_peers(
        &mut self,
        links: &[LinkId],
        target_count: usize,
        should_explore: bool,
        rng: &mut ChaCha12Rng,
    ) {
        for &link in links {
            if self[link].dial_count > MAX_DIAL_COUNT {
                self[link].dial_count = 0;
                self.active.retain(|&other| other != link);
            }
        }
        for _ in 0..target_count.saturating_sub(self.count_active(links)).max(should_explore.into()) {
            // A weighted random choice that favours fast links, so that no peer is everybody's first choice.
            let standby = links.iter().filter(|link| !self.active.contains(link));
            let keys =
                standby.map(|&link| (-rng.random::<f64>().ln() / self[link].path.get_sustained_bps().powi(3), link));
            self.active.extend(keys.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, link)| link));
        }
    }
}
