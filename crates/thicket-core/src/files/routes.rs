//! What `files` needs to know of this server's neighbours.

use crate::message::{Neighbor, ServerId};
use crate::wire::file::Availability;

/// A neighbour that can be sent a record now.
#[derive(Clone, Copy)]
pub struct FileHop {
    pub neighbor: Neighbor,
    pub server: ServerId,
    /// The rate at which the bytes of a file cross it while no text competes.
    pub bps: f64,
    pub has_budget: bool,
    /// Whether this server's allowance on it has nothing left for files.
    pub is_paused: bool,
}

pub struct Routes<'a> {
    pub server: ServerId,
    pub hops: Vec<FileHop>,
    /// Returns the neighbour toward an origin, in that origin's first tree.
    pub find_neighbor: &'a dyn Fn(ServerId) -> Option<Neighbor>,
    /// Returns [`Availability::Missing`] for a retired origin, and [`Availability::Unreachable`] for one that is reported as such.
    pub find_outage: &'a dyn Fn(ServerId) -> Option<Availability>,
}

impl Routes<'_> {
    pub fn find_hop(&self, neighbor: Neighbor) -> Option<FileHop> {
        self.hops.iter().find(|hop| hop.neighbor == neighbor).copied()
    }

    pub fn find_hop_toward(&self, origin: ServerId) -> Option<FileHop> {
        self.find_hop((self.find_neighbor)(origin).filter(|_| origin != self.server)?)
    }
}
