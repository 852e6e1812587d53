//! The parts of a node that replication, hints, receipts and admission all work on.

use crate::config::Config;
use crate::link::Links;
use crate::log::{LogIndex, Logs};
use crate::message::LinkId;
use crate::storage::Store;
use crate::time::Instant;
use crate::tree::Forest;
use crate::wire::control::{LogRecord, Record};

pub struct Context<'a> {
    pub now: Instant,
    pub config: &'a Config,
    pub links: &'a mut Links,
    pub logs: &'a mut Logs,
    pub forest: &'a mut Forest,
    pub store: &'a mut Store,
}

impl Context<'_> {
    pub fn send_record(&mut self, link: LinkId, record: LogRecord) -> u64 {
        self.links.enqueue_record(link, Record::Log(record))
    }

    /// Iterates over the logs that travel on any tree in the bit set `trees`.
    pub fn list_tree_logs(&self, trees: u32) -> impl Iterator<Item = LogIndex> {
        let redundancy = self.config.federation.redundancy;
        (0..self.logs.count_logs())
            .filter(move |&log| (0..redundancy).any(|replica| trees >> self.get_tree(log, replica) & 1 == 1))
    }

    pub fn get_tree(&self, log: LogIndex, replica: usize) -> usize {
        self.config.federation.get_tree(self.logs[log].id.origin, replica)
    }
}
