//! The hosts of a run, some of which other threads may hold.

use std::ops::{Index, IndexMut};

use super::Host;

/// Indexing panics for a host that is taken.
pub(in crate::simulator) struct HostTable(Vec<Option<Box<Host>>>);

impl HostTable {
    pub fn new(hosts: impl Iterator<Item = Host>) -> Self {
        Self(hosts.map(|host| Some(Box::new(host))).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn take_host(&mut self, node: usize) -> Box<Host> {
        self.0[node].take().expect("no other thread has the host")
    }

    pub fn return_host(&mut self, node: usize, host: Box<Host>) {
        self.0[node] = Some(host);
    }
}

impl Index<usize> for HostTable {
    type Output = Host;

    fn index(&self, node: usize) -> &Host {
        self.0[node].as_deref().expect("no other thread has the host")
    }
}

impl IndexMut<usize> for HostTable {
    fn index_mut(&mut self, node: usize) -> &mut Host {
        self.0[node].as_deref_mut().expect("no other thread has the host")
    }
}
