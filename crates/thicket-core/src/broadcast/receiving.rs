//! Handles the events of the nets: sessions that start and end, and the items of incoming streams.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use super::coding::{ItemReader, Statement};
use super::congestion::{DELAYS_KIND, PRICE_KIND, Prices, decode_delayed_servers};
use super::downstream::Downstream;
use super::hints::HINT_KIND;
use super::incoming::Incoming;
use super::outgoing::Outgoing;
use super::upstream::Upstream;
use super::{Action, Broadcaster, NetState};
use crate::log::LogIndex;
use crate::message::{LogId, Message, MessageKind, NetId, NetPeer};
use crate::net::StreamId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::wire::bits::{DecodeError, DecodeResult};
use crate::wire::expiry::{EXPIRY_KIND, decode_expiry};
use crate::wire::net_frame::Direction;
use crate::wire::net_item::{LogReference, NetItem};
use crate::wire::net_lists::ListedRange;

/// A `Want` or a `Query`, from `station` on the incoming `stream`.
pub struct ReceivedRequest {
    stream: StreamId,
    station: usize,
    log: LogReference,
    sequences: RangeSet,
    is_query: bool,
}

impl Broadcaster {
    pub fn set_parent(&mut self, view: &View, id: NetId, parent: Option<usize>) {
        let net = &mut self.nets[id.0];
        net.upstream = parent.map(|station| Upstream::new(view.config.nets[id.0].stations[station].server));
        net.resume_upstream();
        self.received_requests.retain(|request| request.stream != StreamId { net: id, direction: Direction::Down });
        self.actions.push(Action::ReviewAll);
    }

    pub fn add_child(&mut self, view: &View, id: NetId, station: usize) {
        let NetState { downstream, sent, .. } = &mut self.nets[id.0];
        downstream
            .get_or_insert_with(|| Downstream::new(std::mem::take(sent), view.config.nets[id.0].bps))
            .add_child(station);
    }

    pub fn remove_child(&mut self, id: NetId, station: usize) {
        let net = &mut self.nets[id.0];
        if let Some(downstream) = &mut net.downstream {
            downstream.remove_child(station);
            downstream.reconsider_rooms();
        }
        if let Some(mut downstream) = net.downstream.take_if(|downstream| downstream.children.by_station.is_empty()) {
            net.sent = std::mem::take(downstream.outgoing.get_frontier_mut());
        }
        self.received_requests.retain(|request| (request.stream.net, request.station) != (id, station));
        self.have_children_changed = true;
        self.actions.push(Action::ReviewAll);
    }

    pub fn handle_acknowledgement(&mut self, stream: StreamId, station: usize, symbols: Range<u64>) {
        if let Some(outgoing) = self.get_outgoing_mut(stream).filter(|_| stream.direction == Direction::Down) {
            outgoing.checkpoints.record_acknowledgement(station, symbols.end);
        }
        let take_forwarded = |outgoing: &mut Outgoing| match stream.direction {
            Direction::CatchUp => outgoing.use_bulk_stream(|outgoing| outgoing.take_forwarded(symbols)),
            _ => outgoing.take_forwarded(symbols),
        };
        let forwarded = self.get_outgoing_mut(stream).map(take_forwarded).unwrap_or_default();
        self.actions.extend(forwarded.into_iter().map(|(log, sequence)| Action::MarkForwarded(log, sequence)));
    }

    fn get_incoming(&mut self, stream: StreamId, station: usize) -> Option<&mut Incoming> {
        let net = &mut self.nets[stream.net.0];
        match stream.direction {
            Direction::Up => Some(&mut net.downstream.as_mut()?.children.by_station.get_mut(&station)?.incoming),
            Direction::Down | Direction::CatchUp => Some(&mut net.upstream.as_mut()?.incoming),
        }
    }

    pub fn restart_bulk_reader(&mut self, net: NetId) {
        if let Some(upstream) = &mut self.nets[net.0].upstream {
            (upstream.bulk_reader, upstream.bulk_subscription_count) = Default::default();
        }
    }

    /// Reads the next `bytes` of the incoming `stream` from `station`.
    pub fn read_stream(
        &mut self,
        view: &View,
        stream: StreamId,
        station: usize,
        mut bytes: Vec<u8>,
    ) -> DecodeResult<()> {
        self.nets[stream.net.0].record_traffic(view, stream.net, 8 * bytes.len());
        while let Some(reader) = self.get_reader(stream, station) {
            let statements = reader.read_statements(&view.config.federation, std::mem::take(&mut bytes))?;
            let has_stopped = matches!(statements.last(), Some(Statement::Item(NetItem::Catalog(_))));
            for statement in statements {
                match statement {
                    Statement::Item(NetItem::Catalog(number)) => self.apply_catalog(view, stream, number)?,
                    Statement::Item(NetItem::WantListed { number, ranges }) => {
                        self.add_listed_requests(view, (stream, station), number, ranges)?
                    }
                    statement => self.handle_statement(view, stream, station, statement),
                }
            }
            if !has_stopped {
                break;
            }
        }
        Ok(())
    }

    fn get_reader(&mut self, stream: StreamId, station: usize) -> Option<&mut ItemReader> {
        match stream.direction {
            Direction::CatchUp => self.nets[stream.net.0].upstream.as_mut().map(|upstream| &mut upstream.bulk_reader),
            _ => self.get_incoming(stream, station).map(|incoming| &mut incoming.reader),
        }
    }

    /// Adds the logs of the catalog with `number` to the tables of the incoming `stream` from the parent.
    fn apply_catalog(&mut self, view: &View, stream: StreamId, number: u32) -> DecodeResult<()> {
        let upstream = self.nets[stream.net.0].upstream.as_mut().filter(|_| stream.direction != Direction::Up);
        let Some(Upstream { catalogs, incoming, bulk_reader, .. }) = upstream else {
            return Err(DecodeError::InvalidValue { field: "catalog from a child", value: number.into() });
        };
        // The frontier has only logs that the node has, or that the items just before this one have named.
        let get_text_model = |id| {
            let find_named = |action: &Action| match *action {
                Action::AddLog(log, descriptor, _) if log == id => Some(descriptor.text_model),
                _ => None,
            };
            let stored = view.logs.find_log(id).map(|log| view.logs[log].state.text_model);
            stored.or_else(|| self.actions.iter().find_map(find_named)).unwrap_or_default()
        };
        let reader = if stream.direction == Direction::CatchUp { bulk_reader } else { &mut incoming.reader };
        reader.add_catalog(catalogs.find_catalog(number)?, get_text_model);
        Ok(())
    }

    /// Handles a [`NetItem::WantListed`] from the child `station`.
    fn add_listed_requests(
        &mut self,
        view: &View,
        (stream, station): (StreamId, usize),
        number: u32,
        ranges: BTreeSet<ListedRange>,
    ) -> DecodeResult<()> {
        let downstream = self.nets[stream.net.0].downstream.as_mut().filter(|_| stream.direction == Direction::Up);
        let Some(checkpoints) = downstream.map(|downstream| &mut downstream.outgoing.checkpoints) else {
            return Ok(());
        };
        checkpoints.record_confirmation(station, number);
        for range in ranges {
            let (id, sequences) = checkpoints.catalogs.find_catalog(number)?.decode_range(range)?;
            let log = view.logs.find_log(id).map(|log| LogReference::Full(id, view.logs[log].get_descriptor()));
            let build_request =
                |log| ReceivedRequest { stream, station, log, sequences: sequences.into(), is_query: false };
            self.received_requests.extend(log.map(build_request));
        }
        Ok(())
    }

    fn handle_statement(&mut self, view: &View, stream: StreamId, station: usize, statement: Statement) {
        let (own, is_from_child) = (view.config.find_own_station(stream.net), stream.direction == Direction::Up);
        if let Statement::Item(item) = &statement {
            tracing::trace!("server={} {stream:?} station={station} {item:?}", view.config.server.0);
        }
        match statement {
            Statement::Answer { log, sequences, message, audience, is_backlog } => {
                let is_backlog =
                    is_backlog && message.as_ref().is_some_and(|message| message.kind != MessageKind::Lineage);
                self.handle_answer(view, (stream, station), log, sequences, message, (audience, is_backlog));
            }
            Statement::Unavailable { log, sequences } => {
                if is_from_child || self.nets[stream.net.0].upstream.as_ref().is_some_and(Upstream::is_subscribed) {
                    self.actions.push(Action::MarkUnavailable(log, sequences));
                }
            }
            Statement::LiveStart { log, start } => {
                self.get_incoming(stream, station)
                    .into_iter()
                    .for_each(|incoming| incoming.record_name(log, start, true));
                self.nets[stream.net.0].heard.record_name(log, start, false);
            }
            Statement::Closed { log, end } if stream.direction == Direction::Down => {
                self.get_incoming(stream, station).into_iter().for_each(|incoming| incoming.record_position(log, end));
                self.nets[stream.net.0].heard.record_name(log, end, true);
            }
            Statement::Item(NetItem::Name { log, descriptor, end, is_live }) => {
                self.get_incoming(stream, station)
                    .into_iter()
                    .for_each(|incoming| incoming.record_name(log, end, is_live));
                if is_live && !is_from_child {
                    self.nets[stream.net.0].heard.record_name(log, end, false);
                }
                self.actions.push(Action::AddLog(log, descriptor, end));
            }
            Statement::Item(
                item @ (NetItem::Position { .. }
                | NetItem::Resume { .. }
                | NetItem::Changes { .. }
                | NetItem::Checkpoint { .. }),
            ) => {
                if let NetItem::Position { log, descriptor, end, .. } = item {
                    self.actions.push(Action::AddLog(log, descriptor, end));
                }
                match stream.direction {
                    Direction::Up => self.nets[stream.net.0].handle_child_position(view, station, &item),
                    Direction::Down | Direction::CatchUp => {
                        self.nets[stream.net.0].handle_parent_position(view, stream.net, &item, &mut self.actions)
                    }
                }
            }
            Statement::Item(NetItem::Want { station: target, log, sequences })
                if is_from_child || target == Some(own) =>
            {
                self.add_request(ReceivedRequest { stream, station, log, sequences, is_query: false });
            }
            Statement::Item(NetItem::Query { log, sequences }) if !is_from_child => {
                self.add_request(ReceivedRequest { stream, station, log, sequences, is_query: true });
            }
            Statement::Item(NetItem::Subscribe { servers, absent_servers, rooms }) if is_from_child => {
                if let Some(downstream) = &mut self.nets[stream.net.0].downstream {
                    downstream.handle_subscription(view, station, (&servers, &absent_servers), &rooms);
                    let moved = downstream.children.by_station.keys().filter(|&&other| {
                        let server = view.config.nets[stream.net.0].stations[other].server;
                        other != station
                            && servers.contains(&server)
                            && downstream
                                .children
                                .by_station
                                .get(&station)
                                .is_some_and(|child| child.interest.contains_server(server))
                    });
                    self.actions.extend(moved.map(|&station| Action::ChildMoved(NetPeer { net: stream.net, station })));
                }
                self.have_children_changed = true;
                self.actions.push(Action::ReviewAll);
            }
            Statement::Item(NetItem::Subscribed { station: target, count })
                if stream.direction == Direction::CatchUp =>
            {
                let upstream = self.nets[stream.net.0].upstream.iter_mut().filter(|_| target == own);
                upstream.for_each(|upstream| upstream.bulk_subscription_count = count);
            }
            Statement::Item(NetItem::Subscribed { station: target, count }) if !is_from_child && target == own => {
                self.nets[stream.net.0].upstream.iter_mut().for_each(|upstream| upstream.confirm_subscriptions(count));
                self.actions.push(Action::ReviewAll);
            }
            Statement::Item(NetItem::Optional { kind: PRICE_KIND, bits }) if !is_from_child => {
                let upstream = self.nets[stream.net.0].upstream.iter_mut();
                upstream.for_each(|upstream| upstream.prices = Prices::decode(&bits));
            }
            Statement::Item(NetItem::Optional { kind: DELAYS_KIND, bits }) if is_from_child => {
                let downstream = self.nets[stream.net.0].downstream.as_mut();
                if let Some(child) = downstream.and_then(|downstream| downstream.children.by_station.get_mut(&station))
                {
                    child.delayed_servers = decode_delayed_servers(&bits);
                }
            }
            Statement::Item(NetItem::Optional { kind: DELAYS_KIND, bits }) => {
                let upstream = self.nets[stream.net.0].upstream.iter_mut();
                upstream.for_each(|upstream| upstream.parent_delays = decode_delayed_servers(&bits));
            }
            Statement::Item(NetItem::Optional { kind: EXPIRY_KIND, bits }) => {
                self.actions.extend(decode_expiry(&bits).map(|(log, end)| Action::RecordExpiry(log, end)));
            }
            Statement::Item(NetItem::Optional { kind: HINT_KIND, bits }) => {
                self.actions.push(Action::Hint { stream, station, bits });
            }
            Statement::Item(NetItem::Optional { kind, bits }) => {
                self.handle_optional(view, stream, station, kind, &bits)
            }
            Statement::Item(_) | Statement::Closed { .. } => {}
        }
    }

    /// Decides for which rooms an answer from `station` holds. `audience` is `None` for a live answer.
    fn handle_answer(
        &mut self,
        view: &View,
        (stream, station): (StreamId, usize),
        log: LogId,
        sequences: Range<u32>,
        message: Option<Arc<Message>>,
        (audience, is_backlog): (Option<u32>, bool),
    ) {
        let (own, is_from_child) = (view.config.find_own_station(stream.net), stream.direction == Direction::Up);
        let (is_live, is_own_request) =
            (audience.is_none(), audience.is_some_and(|audience| is_from_child || audience >> own & 1 == 1));
        self.catch_up_at = (is_own_request || is_backlog).then_some(view.now).or(self.catch_up_at);
        let Some(incoming) = self.get_incoming(stream, station) else { return };
        incoming.record_answer(log, sequences.clone(), is_live, is_own_request);
        // The requested answers of such a log stand in for live ones.
        if incoming.is_announced_only(log) && stream.direction == Direction::Down && message.is_some() {
            view.logs.find_log(log).into_iter().for_each(|log| self.record_live_arrival(log, sequences.end - 1));
        }
        if is_live && !is_from_child {
            self.nets[stream.net.0].heard.record_answer(log, sequences.end);
        }
        let mut upstream = self.nets[stream.net.0].upstream.as_mut().filter(|_| !is_from_child);
        if is_live && let Some((upstream, index)) = upstream.as_mut().zip(view.logs.find_log(log)) {
            upstream.handle_live_answer(index, sequences.clone());
        }
        let peer = NetPeer { net: stream.net, station };
        let rooms = match &upstream {
            Some(upstream) if stream.direction == Direction::CatchUp && !upstream.is_bulk_current() => None,
            Some(upstream) => upstream.find_answered_rooms(log.origin, is_live).filter(|_| is_live || is_own_request),
            None => Some(RoomSet::get_universal().clone()),
        };
        if let Some((index, message)) = view.logs.find_log(log).zip(message.as_ref()) {
            upstream.into_iter().for_each(|upstream| upstream.exclude_message(index, message.id.sequence));
            self.actions.extend(view.logs[index].is_own.then_some(Action::MarkForwarded(index, message.id.sequence)));
        }
        self.actions.push(Action::Answer { peer, log, sequences, message, rooms, is_live: is_live && !is_backlog });
    }

    fn add_request(&mut self, request: ReceivedRequest) {
        if let LogReference::Full(log, descriptor) = request.log {
            self.actions.push(Action::AddLog(log, descriptor, 0));
        }
        self.received_requests.push(request);
    }

    /// Call it after the actions of [`Self::read_stream`]. A child answers a query after `get_delay_s`.
    pub fn handle_requests(&mut self, view: &View, get_delay_s: impl Fn(NetId) -> f64) {
        for ReceivedRequest { stream, station, log, sequences, is_query } in std::mem::take(&mut self.received_requests)
        {
            for log in resolve_reference(view, log) {
                let net = &mut self.nets[stream.net.0];
                match (stream.direction, &mut net.upstream, &mut net.downstream) {
                    (Direction::Up, _, Some(downstream)) => {
                        downstream.outgoing.add_request(log, &sequences, 1 << station)
                    }
                    (Direction::Down, Some(upstream), _) if !is_query => {
                        upstream.outgoing.add_request(log, &sequences, 0)
                    }
                    (Direction::Down, Some(upstream), _) if sequences.is_empty() => drop(upstream.queries.remove(&log)),
                    (Direction::Down, Some(upstream), _) => {
                        // A repeated or changed query does not postpone the answer.
                        let due_at = upstream.queries.get(&log).map(|&(_, due_at)| due_at);
                        let due_at = due_at.unwrap_or_else(|| view.now.add_seconds(get_delay_s(stream.net)));
                        upstream.queries.insert(log, (sequences.clone(), due_at));
                    }
                    _ => {}
                }
                let (log_id, descriptor) = (view.logs[log].id, view.logs[log].get_descriptor());
                let end = Some(sequences.get_span().end).filter(|&end| end != OPEN_END && !is_query);
                self.actions.extend(
                    end.filter(|_| is_unambiguous(view, log)).map(|end| Action::AddLog(log_id, descriptor, end)),
                );
                self.actions.push(Action::Review(log));
            }
        }
    }
}

fn resolve_reference(view: &View, reference: LogReference) -> Vec<LogIndex> {
    match reference {
        LogReference::Full(log, _) => Vec::from_iter(view.logs.find_log(log)),
        LogReference::Short(origin, low_byte) => {
            let logs = view.logs.list_origin_logs(origin).iter().copied();
            logs.filter(|&log| view.logs[log].id.incarnation as u8 == low_byte).collect()
        }
    }
}

/// Returns whether a short reference can only have meant `log`.
fn is_unambiguous(view: &View, log: LogIndex) -> bool {
    let id = view.logs[log].id;
    resolve_reference(view, LogReference::Short(id.origin, id.incarnation as u8)).len() == 1
}
