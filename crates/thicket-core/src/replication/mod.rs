//! Moves the logs along the trees.
//!
//! Everything is pulled. A node requests ranges of each log from its supplier, with the last range open-ended, and the
//! supplier answers each sequence number once: with the message, or with the statement that the requester does not
//! need it. What the supplier cannot answer becomes a request of its own. Live forwarding, repair after a graft and
//! catch-up after a cut are all this one mechanism, and it is safe whatever shape the trees have.

mod added_rooms;
mod channel;
mod compression;
mod exhaustion;
mod expiry;
mod fair_queue;
mod handover;
mod needs;
mod offers;
mod reassembly;
mod receiving;
mod recovery;
mod release;
mod requests;
mod scheduler;
mod scopes;
mod send_queues;
mod sending;
mod supply;
mod transfers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use channel::{Channel, Stream};
use compression::{Compressor, Decompressor};
use reassembly::Reassembler;
pub use receiving::resolve_room;
use rustc_hash::FxHashMap;
use send_queues::{SendQueues, SubscriptionKey};
use sending::SentData;
pub use sending::encode_room;
use transfers::Transfers;

use crate::bit_set::BitSet;
use crate::context::Context;
use crate::link::Links;
use crate::log::{LogIndex, Logs};
use crate::message::LinkId;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::tree::Forest;
use crate::wire::control::{LogRecord, Record};

/// The state of one session that is not specific to a log.
#[derive(Default)]
struct Peer {
    /// When the peer's `Hello` arrived.
    started_at: Instant,
    /// The logs in the order of this node's `Name` records, and of the peer's.
    own_names: Vec<LogIndex>,
    peer_names: Vec<LogIndex>,
    sent_digests: VecDeque<handover::SentDigest>,
    /// Set if the names that `sent_digests` may save would take longer to send than the replies take to arrive.
    awaits_digest_replies: bool,
    /// The logs whose channel `release` has dropped.
    released_logs: BitSet<1>,
    is_ready: bool,
    /// The stream position of this node's last `Want`.
    want_position: u64,
    awaits_barrier_echo: bool,
    compressor: Compressor,
    decompressor: Decompressor,
    scopes: scopes::SessionScopes,
    /// The unsent messages that this node has listed in an `Offer`, by log and sequence number.
    offered: BTreeSet<(LogIndex, u32)>,
    queues: SendQueues,
    transfers: Transfers,
    /// The data sections of the unresolved frames, in ascending order of frame number.
    sent_data: VecDeque<SentData>,
    /// The subscriptions that wait for the acknowledgement of a `Cancel`, with its position, in ascending order.
    cancelled_subscriptions: VecDeque<(u64, SubscriptionKey)>,
}

/// The channels of each log.
#[derive(Default)]
struct Channels(Vec<Vec<Channel>>);

impl Channels {
    fn list_mut(&mut self, log: LogIndex) -> &mut Vec<Channel> {
        if log >= self.0.len() {
            self.0.resize_with(log + 1, Vec::new);
        }
        &mut self.0[log]
    }

    fn find_or_add(&mut self, context: &Context, link: LinkId, log: LogIndex) -> &mut Channel {
        let channels = self.list_mut(log);
        let index = channels.iter().position(|channel| channel.link == link).unwrap_or_else(|| {
            channels.reserve_exact(1);
            channels.push(Channel::new(link, context.config.federation.redundancy));
            channels.len() - 1
        });
        &mut channels[index]
    }
}

/// The state of each link's session, by link index.
struct Peers(Vec<Option<Box<Peer>>>);

impl Peers {
    fn get_mut(&mut self, link: LinkId) -> &mut Peer {
        self.0[link.0].get_or_insert_default()
    }
}

pub struct Replicator {
    peers: Peers,
    channels: Channels,
    /// Outlives sessions, so that a long message resumes after a cut.
    reassemblers: FxHashMap<LinkId, Reassembler>,
    /// This server's own messages that a neighbour has stored, until `admission` takes them.
    forwarded: Vec<(LogIndex, Range<u32>)>,
    /// The link of the last `Offer` of each message, until another link's peer stores it. Outlives sessions.
    offer_links: BTreeMap<(LogIndex, u32), LinkId>,
    searches: BTreeMap<LogIndex, recovery::LogSearch>,
    all_rooms: Arc<RoomSet>,
    /// The wall clock when the last frame was built.
    minute: u32,
    pub duplicate_count: u64,
    /// The number of new messages that arrived as catch-up, or that are older than their link.
    pub history_count: u64,
}

impl Replicator {
    pub fn new(link_count: usize) -> Self {
        Self {
            peers: Peers(std::iter::repeat_with(|| None).take(link_count).collect()),
            channels: Channels::default(),
            reassemblers: FxHashMap::default(),
            forwarded: Vec::new(),
            offer_links: BTreeMap::new(),
            searches: BTreeMap::new(),
            all_rooms: Arc::new(RoomSet::new_universal()),
            minute: 0,
            duplicate_count: 0,
            history_count: 0,
        }
    }

    fn list_channels(&self, log: LogIndex) -> &[Channel] {
        self.channels.0.get(log).map_or(&[], Vec::as_slice)
    }

    fn find_channel(&self, log: LogIndex, link: LinkId) -> Option<&Channel> {
        self.list_channels(log).iter().find(|channel| channel.link == link)
    }

    /// Forgets everything about the session on `link`, because the peer may come back with another disk.
    pub fn end_session(&mut self, logs: &mut Logs, link: LinkId) {
        if self.peers.0[link.0].take().is_none() {
            return;
        }
        for (log, channels) in self.channels.0.iter_mut().enumerate() {
            channels.extract_if(.., |channel| channel.link == link).for_each(|_| logs.mark_changed(log));
        }
        if let Some(reassembler) = self.reassemblers.get_mut(&link) {
            reassembler.end_session();
        }
    }

    /// Returns whether the peer has said what it knows of this node's own logs.
    pub fn is_peer_ready(&self, link: LinkId) -> bool {
        self.peers.0[link.0].as_ref().is_some_and(|peer| peer.is_ready)
    }

    pub fn has_unacknowledged_requests(&self, links: &Links) -> bool {
        links.get_active().iter().any(|&link| {
            let is_waiting =
                |peer: &Peer| !peer.sent_digests.is_empty() || !links.is_processed(link, peer.want_position);
            links.is_responsive(link) && self.peers.0[link.0].as_deref().is_some_and(is_waiting)
        })
    }

    /// Brings the requests and the answers up to date with the logs and the trees.
    pub fn apply_changes(&mut self, context: &mut Context) {
        let changed_trees = context.forest.take_changed_trees();
        if changed_trees != 0 {
            for log in context.list_tree_logs(changed_trees).collect::<Vec<_>>() {
                context.logs.mark_changed(log);
                self.schedule_all_subscriptions(context, log);
            }
        }
        for log in context.logs.take_changed() {
            self.announce_log(context, log);
            self.announce_expiry(context, log);
            self.answer_scopes(context, log);
            self.update_requests(context, log);
            self.schedule_due_filtered_range(context, log);
        }
    }

    /// Starts to forget which messages each peer holds, which bounds the memory of a long session. A request that was
    /// written before a message arrived may be delayed without limit, so the entries stay until a `BarrierEcho`.
    pub fn send_barriers(&mut self, links: &mut Links, logs: &Logs) {
        let mut marked_links = BTreeSet::new();
        for (channels, log) in self.channels.0.iter_mut().zip(logs.iter()) {
            for channel in channels {
                channel.shrink_sets();
                if !self.peers.get_mut(channel.link).awaits_barrier_echo && channel.mark_holdings(log.is_settled()) {
                    marked_links.insert(channel.link);
                }
            }
        }
        for link in marked_links {
            self.peers.get_mut(link).awaits_barrier_echo = true;
            links.enqueue_record(link, Record::Log(LogRecord::Barrier));
        }
    }

    fn handle_barrier_echo(&mut self, link: LinkId) {
        let peer = self.peers.get_mut(link);
        peer.awaits_barrier_echo = false;
        for (log, channels) in self.channels.0.iter_mut().enumerate() {
            for channel in channels.iter_mut().filter(|channel| channel.link == link) {
                channel.expire_holdings(peer.sent_data.iter().flat_map(|data| data.list_answered_ranges(log)));
            }
        }
    }

    /// Returns how many existing sequence numbers the peer on `link` has requested and not been sent.
    pub fn count_backlog(&self, logs: &Logs, link: LinkId) -> u64 {
        let channels = self.channels.0.iter().zip(logs.iter()).filter_map(|(channels, log)| {
            Some((channels.iter().find(|channel| channel.link == link)?, log.state.known_end))
        });
        let subscriptions = channels
            .flat_map(|(channel, end)| channel.subscriptions.iter().map(move |subscription| (subscription, end)));
        subscriptions
            .filter(|(subscription, _)| subscription.is_scheduled.contains(&true))
            .map(|(subscription, end)| u64::from(subscription.pending.count_below(end)))
            .sum()
    }
}

/// Returns the rooms that `stream` carries to the peer on `link`, or `None` if the peer is not a child that can use it.
fn get_supply_filter<'a>(
    forest: &'a Forest,
    all_rooms: &'a RoomSet,
    link: LinkId,
    tree: usize,
    stream: Stream,
) -> Option<&'a RoomSet> {
    if stream.is_unfiltered { Some(all_rooms) } else { forest.get_child_rooms(tree, link) }
}
