//! Several nets on one radio. The server is on the net that it hears, and silent on the others except for key requests.

use super::NetStation;
use crate::net::NetEvent;
use crate::net::grants::Grants;
use crate::net::keys::Opened;
use crate::net::neighbors::Neighbors;
use crate::time::Instant;

/// Returns the indexes of the mobile `stations` that get `datagram`: the one whose keys open it, or else all. A frame of one net
/// shows that the radio is not tuned to the others.
pub fn select_mobile_nets(
    now: Instant,
    stations: &mut [NetStation],
    datagram: &[u8],
    events: &mut Vec<NetEvent>,
) -> Vec<usize> {
    let indexes = Vec::from_iter((0..stations.len()).filter(|&index| stations[index].medium.config.is_mobile));
    for &index in &indexes {
        match stations[index].keys.read_datagram(datagram, None) {
            Opened::Unreadable | Opened::IncompatibleKeyRequest(_) | Opened::Grants(None) => {}
            Opened::KeyRequest(_) | Opened::RedundantKeyRequest => return vec![index],
            Opened::Frame(..) | Opened::Grants(Some(_)) => {
                let others = indexes.iter().filter(|&&other| other != index);
                others.for_each(|&other| stations[other].leave_net(now, events));
                return vec![index];
            }
        }
    }
    indexes
}

impl NetStation {
    /// Without plans, the radio may be on another net, where the old slot is somebody else's.
    pub fn leave_silent_mobile_net(&mut self, now: Instant, events: &mut Vec<NetEvent>) {
        if self.medium.config.is_mobile && self.election.is_orphan(now, &self.medium) {
            self.leave_net(now, events);
        }
    }

    /// The known keys stay, so a return within the same term needs no request.
    fn leave_net(&mut self, now: Instant, events: &mut Vec<NetEvent>) {
        self.end_sessions(events);
        self.election.leave_term(now);
        self.neighbors = Neighbors::new(self.neighbors.own, self.medium.count_stations());
        self.grants = Grants::new(Instant::NEVER);
    }
}
