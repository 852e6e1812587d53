//! Moves the logs over the streams of nets.
//!
//! A request for each log from each station would fill a net, so a stream is pushed: a parent sends what any of its children
//! subscribes to, once, and a child sends all that comes from behind it. A new stream continues at the net's `frontier`, and
//! a receiver requests what it lacks below that. Each answer says for which sequence numbers it holds, as on a link, so a
//! wrong guess about a start costs airtime and never a message.

mod answers;
mod catalog;
mod coding;
mod congestion;
mod downstream;
mod frontier;
mod hints;
mod incoming;
mod optional;
mod outgoing;
mod receiving;
mod resumption;
mod second_copies;
mod source;
#[cfg(test)]
mod tests;
mod tuning;
mod upstream;
mod waiting;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub use congestion::{NetCongestion, NetLevels, Prices as NetPrices};
use downstream::Downstream;
use frontier::Frontier;
use incoming::Incoming;
use outgoing::{Control, Outgoing};
use rustc_hash::FxHashMap;
pub use source::BroadcastSource;
use upstream::Upstream;

use crate::log::{LogIndex, RelayedNeeds};
use crate::message::{LogId, Message, MessageId, NetId, NetPeer, Payload};
use crate::net::StreamId;
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;
use crate::tree::Interest;
use crate::wire::descriptor::LogDescriptor;
use crate::wire::net_frame::Direction;
use crate::wire::net_item::NetItem;

/// The end of the text of each log that a station has sent on one net without a request. No later stream repeats it.
type SentEnds = FxHashMap<LogId, u32>;

/// Returns where a neighbour starts to lack this server's log `log`. Its header is not tracked, so it goes with the first message.
fn find_first_unsent(view: &View, log: LogIndex) -> u32 {
    Some(view.logs[log].state.forwarded_end).filter(|&end| end > 1).unwrap_or(0)
}

/// The caller carries out the actions in order.
pub enum Action {
    /// The log exists, with at least this length.
    AddLog(LogId, LogDescriptor, u32),
    /// Stores `message`. With `rooms`, the node then holds every message of those rooms within `sequences`.
    Answer {
        peer: NetPeer,
        log: LogId,
        sequences: Range<u32>,
        message: Option<Arc<Message>>,
        rooms: Option<Arc<RoomSet>>,
        is_live: bool,
    },
    MarkUnavailable(LogId, RangeSet),
    /// The log's text below this has expired at the sender.
    RecordExpiry(LogId, u32),
    /// A station has stored this message of this server.
    MarkForwarded(LogIndex, u32),
    /// These messages are stored.
    CoverStored(LogIndex, RangeSet),
    /// A record that `peer` has sent to this server.
    Optional {
        peer: NetPeer,
        kind: u32,
        body: Payload,
    },
    /// A report in a stream in `direction`, from a parent to all its children or from a child.
    Announcement {
        peer: NetPeer,
        direction: Direction,
        kind: u32,
        body: Payload,
    },
    /// An encoded hint from `station` on the incoming `stream`.
    Hint {
        stream: StreamId,
        station: usize,
        bits: Payload,
    },
    /// Another child has subscribed for the server of this one.
    ChildMoved(NetPeer),
    Review(LogIndex),
    ReviewAll,
}

#[derive(Default)]
struct NetState {
    upstream: Option<Upstream>,
    downstream: Option<Downstream>,
    sent_ends: SentEnds,
    /// Its deficit tells whether the net is idle enough for hints.
    traffic: TokenBucket,
    /// The frontier of the streams from parents, and that of the stream to children while there is none.
    heard: Frontier,
    sent: Frontier,
}

pub struct Broadcaster {
    nets: Vec<NetState>,
    /// The requests that have arrived for logs that the node may only just have added.
    received_requests: Vec<receiving::ReceivedRequest>,
    have_children_changed: bool,
    catch_up_at: Option<Instant>,
    /// When the frontiers are saved next.
    save_at: Instant,
    actions: Vec<Action>,
}

impl Broadcaster {
    fn new(net_count: usize) -> Self {
        Self {
            nets: std::iter::repeat_with(NetState::default).take(net_count).collect(),
            received_requests: Vec::new(),
            have_children_changed: false,
            catch_up_at: None,
            save_at: Instant::default(),
            actions: Vec::new(),
        }
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    fn get_outgoing(&self, stream: StreamId) -> Option<&Outgoing> {
        let net = &self.nets[stream.net.0];
        match stream.direction {
            Direction::Up => net.upstream.as_ref().map(|upstream| &upstream.outgoing),
            Direction::Down | Direction::CatchUp => net.downstream.as_ref().map(|downstream| &downstream.outgoing),
        }
    }

    fn get_outgoing_mut(&mut self, stream: StreamId) -> Option<&mut Outgoing> {
        let net = &mut self.nets[stream.net.0];
        match stream.direction {
            Direction::Up => net.upstream.as_mut().map(|upstream| &mut upstream.outgoing),
            Direction::Down | Direction::CatchUp => net.downstream.as_mut().map(|downstream| &mut downstream.outgoing),
        }
    }

    fn list_upstreams(&self) -> impl Iterator<Item = &Upstream> {
        self.nets.iter().filter_map(|net| net.upstream.as_ref())
    }

    fn list_downstreams(&self) -> impl Iterator<Item = &Downstream> {
        self.nets.iter().filter_map(|net| net.downstream.as_ref())
    }

    /// Returns the servers and rooms behind this server's children, if they have changed since the last call.
    pub fn take_attached_interest(&mut self) -> Option<Interest> {
        std::mem::take(&mut self.have_children_changed).then(|| {
            let mut interest = Interest::default();
            let children = self.list_downstreams().flat_map(|downstream| downstream.children.by_station.values());
            children.for_each(|child| interest.union_with(&child.interest));
            interest
        })
    }

    /// Subscribes to the interest of `route` at the parent on its net, and only listens on the other nets.
    pub fn set_interest(&mut self, view: &View, route: Option<&(NetId, Interest)>) {
        let nothing = Interest::default();
        for (index, net) in self.nets.iter_mut().enumerate() {
            let interest = route.filter(|(net, _)| net.0 == index).map_or(&nothing, |(_, interest)| interest);
            if net.upstream.as_mut().is_some_and(|upstream| upstream.set_interest(view, interest)) {
                self.actions.push(Action::ReviewAll);
            }
        }
    }

    /// Returns whether a parent or a child has said what it knows of this server's logs.
    pub fn has_ready_peer(&self) -> bool {
        self.list_upstreams().any(|upstream| upstream.is_confirmed && upstream.is_subscribed())
            || self.list_downstreams().any(|downstream| downstream.children.has_subscribers())
    }

    /// Call it for each new message that arrives live.
    pub fn record_live_arrival(&mut self, log: LogIndex, sequence: u32) {
        for downstream in self.nets.iter_mut().filter_map(|net| net.downstream.as_mut()) {
            downstream.live_arrivals.entry(log).or_default().insert(sequence..sequence + 1);
        }
    }

    /// Queues what log `log` has gained, and returns what the streams need of it that the node may lack.
    pub fn update_log(&mut self, view: &View, log: LogIndex) -> RelayedNeeds {
        let mut needs = RelayedNeeds::new();
        for NetState { upstream, downstream, sent_ends, .. } in &mut self.nets {
            if let Some(upstream) = upstream {
                upstream.update_log(view, log, sent_ends);
                upstream.report_gaps(view, log);
                if upstream.supplies_origin(view.logs[log].id.origin) {
                    let live = upstream.outgoing.live.get(&log).map(|live| live.unresolved.clone());
                    let requested = upstream.outgoing.find_requested(log).map(|(sequences, _)| sequences);
                    // A search does not pass a query on toward the origin.
                    let queried = upstream.queries.get(&log).map(|(sequences, _)| sequences.clone());
                    needs.extend(
                        live.into_iter()
                            .chain(requested)
                            .chain(queried)
                            .map(|sequences| (sequences, RoomSet::get_universal().clone())),
                    );
                }
            }
            if let Some(downstream) = downstream {
                let goes_up =
                    upstream.as_ref().is_some_and(|upstream| upstream.supplies_origin(view.logs[log].id.origin));
                downstream.update_log(view, log, sent_ends, goes_up);
                let Downstream { outgoing, children, .. } = downstream;
                let supplier = children.find_supplier(view.logs[log].id.origin);
                outgoing.report_gaps(view, log, supplier.map_or(0, |station| 1 << station));
                let live = outgoing.live.get(&log).zip(children.find_live_rooms(view, log));
                needs.extend(live.map(|(live, rooms)| (live.unresolved.clone(), rooms.clone())));
                let requested = outgoing.find_requested(log);
                needs.extend(
                    requested
                        .map(|(sequences, audience)| (sequences, children.find_requested_rooms(view, audience, log))),
                );
            }
        }
        needs
    }

    /// Returns the messages of `log` that its origin, which is behind a child, has asked for.
    fn find_origin_requests(&self, view: &View, log: LogIndex) -> RangeSet {
        let find_request = |downstream: &Downstream| {
            let station = downstream.children.find_supplier(view.logs[log].id.origin)?;
            downstream.outgoing.requests.get(&log)?.get_sequences(station).cloned()
        };
        self.list_downstreams().find_map(find_request).unwrap_or_default()
    }

    pub fn list_origin_requests(&self, view: &View) -> BTreeMap<LogIndex, RangeSet> {
        let logs = self.list_downstreams().flat_map(|downstream| downstream.outgoing.requests.keys());
        logs.map(|&log| (log, self.find_origin_requests(view, log)))
            .filter(|(_, sequences)| !sequences.is_empty())
            .collect()
    }

    /// Returns the queries of the parent through which this server reaches the federation.
    pub fn list_parent_queries(&self) -> Vec<(LogIndex, RangeSet)> {
        let queries =
            self.list_upstreams().filter(|upstream| upstream.is_subscribed()).flat_map(|upstream| &upstream.queries);
        queries.map(|(&log, (sequences, _))| (log, sequences.clone())).collect()
    }

    /// Returns when the last answer to one of this server's requests arrived.
    pub fn get_catch_up_time(&self) -> Option<Instant> {
        self.catch_up_at
    }

    /// Requests those of `needs` that are not on their way, from the station that supplies log `log`.
    pub fn request_needs(&mut self, view: &View, log: LogIndex, find_needs: impl Fn() -> RangeSet) {
        let (origin, origin_requests) = (view.logs[log].id.origin, self.find_origin_requests(view, log));
        let mut request = |incoming: &mut Incoming, needs: &RangeSet| {
            let unrequested = incoming.find_unrequested(&view.logs[log], needs);
            let sequences = view.find_unstored(log, &unrequested);
            if sequences != unrequested {
                self.actions.push(Action::CoverStored(log, unrequested.get_difference(&sequences)));
            }
            (!sequences.is_empty()).then(|| (incoming.record_request(&view.logs[log], &sequences), sequences))
        };
        for NetState { upstream, downstream, .. } in &mut self.nets {
            if let Some(upstream) =
                upstream.as_mut().filter(|upstream| upstream.is_subscribed() && upstream.is_confirmed)
                && (!upstream.awaits_checkpoint || upstream.supplies_origin(origin))
            {
                // The parent waits for what this station supplies.
                if upstream.supplies_origin(origin) {
                    upstream.incoming.forget_overtaken(view.logs[log].id);
                }
                let is_supplied = view.logs[log].is_own || !upstream.supplies_origin(origin);
                let mut needs = if is_supplied { find_needs() } else { origin_requests.clone() };
                needs.union_with(&upstream.take_lost_sequences(log));
                if let Some((reference, sequences)) = request(&mut upstream.incoming, &needs) {
                    upstream.queue_request((view.logs[log].id, reference), sequences);
                }
            }
            if let Some(Downstream { outgoing, children, .. }) = downstream
                && let Some((&station, child)) =
                    children.by_station.iter_mut().find(|(_, child)| child.interest.contains_server(origin))
                && let Some((log, sequences)) =
                    request(&mut child.incoming, &find_needs().get_difference(&origin_requests))
            {
                // What a parent lacks holds back its origin's later messages at every server.
                outgoing.control.push_back(Control::Item(NetItem::Want { station: Some(station), log, sequences }));
            }
        }
    }

    /// Answers the parents' queries, and asks the children for `missing` and for what those queries still lack.
    pub fn update_queries(&mut self, view: &View, mut missing: BTreeMap<LogIndex, RangeSet>) {
        for upstream in self.nets.iter_mut().filter_map(|net| net.upstream.as_mut()) {
            upstream.answer_queries(view);
            self.actions.extend(upstream.update_lost_sequences(view, &missing).into_iter().map(Action::Review));
        }
        if self.list_downstreams().next().is_none() {
            return;
        }
        for (&log, (sequences, _)) in self.list_upstreams().flat_map(|upstream| &upstream.queries) {
            missing.entry(log).or_default().union_with(&view.find_unstored(log, sequences));
        }
        missing.retain(|_, sequences| !sequences.is_empty());
        let downstreams = self.nets.iter_mut().filter_map(|net| net.downstream.as_mut());
        downstreams
            .filter(|downstream| downstream.children.has_subscribers())
            .for_each(|downstream| downstream.update_queries(view, &missing));
    }

    /// Call it periodically.
    pub fn audit_logs(&mut self, view: &View) {
        for NetState { upstream, heard, .. } in &mut self.nets {
            upstream.iter_mut().for_each(|upstream| upstream.audit_logs(view, heard));
        }
    }

    /// Returns the logs whose messages had to wait for space in a queue.
    pub fn take_postponed_logs(&mut self) -> Vec<LogIndex> {
        let outgoing = self.nets.iter_mut().flat_map(|NetState { upstream, downstream, .. }| {
            upstream
                .iter_mut()
                .map(|upstream| &mut upstream.outgoing)
                .chain(downstream.iter_mut().map(|downstream| &mut downstream.outgoing))
        });
        outgoing
            .filter(|outgoing| outgoing.has_queue_space())
            .flat_map(|outgoing| std::mem::take(&mut outgoing.postponed_logs))
            .collect()
    }

    /// Returns the text messages that the streams of `net` have sent without a request since the last call.
    pub fn take_written_messages(&mut self, net: NetId) -> Vec<MessageId> {
        let mut messages = Vec::new();
        for direction in [Direction::Up, Direction::Down] {
            let outgoing = self.get_outgoing_mut(StreamId { net, direction });
            outgoing.into_iter().for_each(|outgoing| messages.append(&mut outgoing.written_messages));
        }
        for id in &messages {
            let end = self.nets[net.0].sent_ends.entry(id.log).or_default();
            *end = (id.sequence + 1).max(*end);
        }
        messages
    }

    /// Returns how long the oldest live message of `stream` has waited.
    pub fn get_queue_delay_s(&self, now: Instant, stream: StreamId) -> f64 {
        self.get_outgoing(stream).map_or(0.0, |outgoing| outgoing.queue.get_delay_s(now))
    }
}
