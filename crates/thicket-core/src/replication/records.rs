//! Passes each record from a peer to the part of replication that handles it.

use super::Replicator;
use super::offers::handle_offer;
use super::peer::Peer;
use super::session::StreamTarget;
use super::subscriptions::SubscriptionKey;
use super::view::{Action, View};
use crate::message::LinkId;
use crate::range_set::OPEN_END;
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::LogRecord;

impl Replicator {
    /// The caller adds the log of a `Name` to the logs first, and passes a `Successor` as the `Name` that it stands for.
    pub fn handle_record(&mut self, view: &View, link: LinkId, record: LogRecord) -> DecodeResult<()> {
        let Some(peer) = self.peers.get_mut(&link) else { return Ok(()) };
        let Peer { session, subscriptions, scheduler, .. } = &mut **peer;
        let get_key = |target: StreamTarget| SubscriptionKey { log: target.log, replica: target.replica };
        match record {
            LogRecord::Name { log, .. } => {
                view.logs.find_log(log).map_or(Ok(()), |log| session.add_peer_name(view, log))?
            }
            LogRecord::Successor { .. } => {}
            LogRecord::NameList(list) => session.handle_name_list(view, &list)?,
            LogRecord::NameReply(reply) => session.handle_name_reply(view, &reply)?,
            LogRecord::NameVerdict { is_match } => session.handle_name_verdict(view, is_match)?,
            LogRecord::Watch(watch) => self.lazy.handle_watch(view, &mut self.peers, link, watch),
            LogRecord::Pull(pull) => self.lazy.handle_pull(view, &mut self.peers, link, pull)?,
            LogRecord::Ready => session.is_ready = true,
            LogRecord::Open { log, replica, is_unfiltered } => {
                session.handle_open(view, StreamTarget { log: session.resolve_name(log)?, replica, is_unfiltered })?;
            }
            LogRecord::Want { stream, missing } => peer.handle_want(view, stream, &missing)?,
            LogRecord::Subscribe(subscription) => {
                for (stream, start) in session.handle_subscription(view, *subscription)? {
                    peer.handle_want(view, stream, &(start..OPEN_END).into())?;
                }
            }
            LogRecord::SubscribeReply { is_match } => {
                for request in session.handle_subscribe_reply(is_match)? {
                    subscriptions.repeat_request(view, session, request);
                }
            }
            LogRecord::Cancel { stream } => {
                let key = get_key(session.compressor.get_target(stream)?);
                peer.handle_cancel(key);
            }
            LogRecord::Skipped { stream, sequences, rooms } => {
                check_below("end of skipped sequences", sequences.get_span().end, OPEN_END as usize)?;
                check_below("stream", stream, session.decompressor.get_stream_count())?;
                let key = get_key(session.decompressor.get_target(stream));
                subscriptions.handle_skipped(view, session, key, &sequences, &rooms);
                for peer in self.peers.values_mut() {
                    peer.subscriptions.forward_skipped(view, &mut peer.session, key, &sequences, &rooms);
                }
            }
            LogRecord::Pause { is_paused, supplier_count } => {
                subscriptions.handle_pause(view.now, is_paused, supplier_count);
                session.add_action(Action::DivideModem(link, supplier_count));
            }
            LogRecord::Flush { tree } => subscriptions.handle_flush(view, session, tree),
            LogRecord::Extent { log, end } => {
                let log = session.resolve_name(log)?;
                peer.handle_relay_start(view, log, end);
                peer.subscriptions.handle_extent(&mut peer.session, log, end);
            }
            LogRecord::Closed { log, end } => session.handle_closure(session.resolve_name(log)?, end),
            LogRecord::Gap { log, sequences } => {
                check_below("end of gap", sequences.get_span().end, OPEN_END as usize)?;
                session.add_action(Action::MarkUnavailable(session.resolve_name(log)?, sequences));
            }
            LogRecord::Barrier => session.send_record(LogRecord::BarrierEcho),
            LogRecord::BarrierEcho => subscriptions
                .handle_barrier_echo(|log| scheduler.list_unresolved(log).chain(scheduler.lazy.list_pulled(log))),
            LogRecord::Partial { stream, sequence, bytes } => {
                scheduler.transfers.record_partial((session.compressor.get_target(stream)?.log, sequence), bytes);
            }
            LogRecord::Fetch { stream, sequences } => {
                let log = session.compressor.get_target(stream)?.log;
                subscriptions.handle_fetch(view, session, log, stream, &sequences);
            }
            LogRecord::Query { log, sequences } => {
                let log = session.resolve_name(log)?;
                self.searches.handle_query(view, peer, log, sequences);
            }
            LogRecord::Repair { log, sequences } => {
                let log = session.resolve_name(log)?;
                self.searches.handle_repair(peer, log, &sequences);
            }
            LogRecord::Have { log, sequences } => {
                let log = session.resolve_name(log)?;
                subscriptions.record_holdings(view, session, log, &sequences);
                self.searches.handle_have(link, log, &sequences);
            }
            LogRecord::Located { log, sequences } => {
                self.searches.handle_located(link, session.resolve_name(log)?, sequences)
            }
            LogRecord::Unavailable { log, sequences } => {
                self.searches.handle_unavailable(link, session.resolve_name(log)?, &sequences)
            }
            LogRecord::Offer { log, sequences } => {
                let log = session.resolve_name(log)?;
                handle_offer(view, peer, log, &sequences)?;
                // An older request of the peer may still list a message that it is about to send.
                let missing = view.find_unstored(log, &sequences);
                peer.subscriptions.record_holdings(view, &mut peer.session, log, &missing);
            }
        }
        Ok(())
    }
}
