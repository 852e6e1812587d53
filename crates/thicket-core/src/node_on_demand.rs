//! The part of the node's interface for links with [`LinkConfig::on_demand`](crate::LinkConfig::on_demand).
//!
//! [`Node::poll_transmit`] and [`Node::poll_timeout`] ignore such a link. Its driver calls [`Node::get_demand`] after each commit.

use crate::engine::Transmit;
use crate::link::Demand;
use crate::message::LinkId;
use crate::node::Node;
use crate::storage::Storage;
use crate::time::Instant;

impl<S: Storage + 'static> Node<S> {
    pub fn get_demand(&mut self, now: Instant, link: LinkId) -> Demand {
        self.poll_engine(now, |engine, now, store| Some(engine.get_demand(now, store, link))).unwrap_or(Demand::NONE)
    }

    /// Builds one datagram with all that waits for `link` and fits. Returns `None` unless a time of its [`Demand`] has come.
    pub fn poll_link_transmit(&mut self, now: Instant, link: LinkId) -> Option<Transmit> {
        self.poll_engine(now, |engine, now, store| engine.poll_link_transmit(now, store, link))
    }

    /// Reports that datagrams of `link` may have been lost. If any with content is unacknowledged, or the link is unreachable, a frame
    /// becomes due, to which the peer answers with those that it lacks. Without a session, a handshake becomes due.
    pub fn report_link_interruption(&mut self, now: Instant, link: LinkId) {
        if let Ok(engine) = &mut self.engine {
            engine.links[link].record_interruption(now);
        }
    }

    /// While `link` is not reachable, the trees and the status treat it as unresponsive. A repeated call changes nothing.
    pub fn set_link_reachable(&mut self, now: Instant, link: LinkId, is_reachable: bool) {
        if self.engine.as_ref().is_ok_and(|engine| engine.links[link].is_reachable() != is_reachable) {
            self.apply_timed_input(now, |engine, _| engine.set_link_reachable(now, link, is_reachable)).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use super::*;
    use crate::fuzzing::build_config;
    use crate::*;

    const LINK: LinkId = LinkId(0);
    const IDLE_TIMEOUT_S: f64 = 7200.0;

    /// Two nodes with one on-demand link, whose trees have settled.
    struct Pair {
        now: Instant,
        nodes: [Node<MemoryStorage>; 2],
    }

    impl Pair {
        fn connect() -> Self {
            let federation = Arc::new(Federation::new(vec![[0, 1].map(ServerId).into()], 2, 1).unwrap());
            let nodes = [0, 1].map(|index| {
                let config = build_config(index, &federation);
                let on_demand = Some(OnDemand { idle_timeout: Duration::from_secs_f64(IDLE_TIMEOUT_S) });
                let links = vec![LinkConfig { on_demand, modem: None, ..config.links[index].clone() }];
                let config = Config { links, ..config };
                Node::new(config, MemoryStorage::default(), [index as u8; 32], Instant::default(), 0).unwrap()
            });
            let mut pair = Self { now: Instant::default(), nodes };
            for _ in 0..300 {
                pair.advance_time(5.0);
                pair.exchange_datagrams();
            }
            pair
        }

        fn advance_time(&mut self, duration_s: f64) {
            let end = self.now.add_seconds(duration_s);
            while self.now < end {
                self.now = self.nodes.iter().map(Node::poll_timeout).fold(end, Instant::min).max(self.now);
                for node in &mut self.nodes {
                    node.handle_timeout(self.now);
                    assert_eq!(node.poll_transmit(self.now), None);
                }
            }
        }

        /// Returns the text messages that the datagrams carried.
        fn exchange_datagrams(&mut self) -> Vec<MessageId> {
            let mut ids = Vec::new();
            while let Some((sender, transmit)) =
                (0..2).find_map(|index| Some((index, self.nodes[index].poll_link_transmit(self.now, LINK)?)))
            {
                self.nodes[1 - sender].handle_datagram(self.now, LINK, &transmit.datagram);
                ids.extend(transmit.messages);
            }
            ids
        }

        fn send_text(&mut self, priority: Priority) -> MessageId {
            let (room, payload) = (RoomId::from_configured_index(0), vec![7; 20].into());
            let draft = Draft { room, kind: MessageKind::Text, priority, user: "amina".into(), payload };
            self.nodes[0].send_message(self.now, draft).unwrap()
        }

        fn get_demand(&mut self, index: usize) -> Demand {
            self.nodes[index].get_demand(self.now, LINK)
        }
    }

    #[test]
    fn demand_has_the_class_of_what_waits() {
        let mut pair = Pair::connect();
        pair.advance_time(IDLE_TIMEOUT_S / 2.0);
        assert_eq!([0, 1].map(|index| pair.get_demand(index).normal_at), [Instant::NEVER; 2]);
        pair.send_text(Priority::Normal);
        assert_eq!((pair.get_demand(0).normal_at, pair.get_demand(0).urgent_at), (pair.now, Instant::NEVER));
        pair.send_text(Priority::Urgent);
        assert_eq!(pair.get_demand(0).urgent_at, pair.now);
        let transmit = pair.nodes[0].poll_link_transmit(pair.now, LINK).unwrap();
        assert_eq!(pair.nodes[1].handle_datagram(pair.now, LINK, &transmit.datagram).unwrap().len(), 2);
        assert_eq!((pair.get_demand(1).normal_at, pair.get_demand(1).upkeep_at <= pair.now), (Instant::NEVER, true));
    }

    #[test]
    fn only_an_interruption_causes_a_resend_and_only_of_what_the_peer_lacks() {
        let mut pair = Pair::connect();
        let ids = [true, false].map(|is_delivered| {
            let id = pair.send_text(Priority::Normal);
            let transmit = pair.nodes[0].poll_link_transmit(pair.now, LINK).unwrap();
            is_delivered.then(|| pair.nodes[1].handle_datagram(pair.now, LINK, &transmit.datagram));
            id
        });
        pair.advance_time(1800.0);
        assert_eq!(pair.get_demand(0).normal_at, Instant::NEVER);
        assert_eq!(pair.nodes[0].get_status(pair.now).links[0].state, LinkState::Up);
        pair.nodes[0].report_link_interruption(pair.now, LINK);
        assert_eq!(pair.exchange_datagrams(), [ids[1]]);
        pair.nodes[0].report_link_interruption(pair.now, LINK);
        assert_eq!(pair.get_demand(0).normal_at, Instant::NEVER);
    }

    #[test]
    fn link_is_unresponsive_while_its_driver_reports_it_unreachable() {
        let mut pair = Pair::connect();
        for (is_reachable, expected) in [(false, LinkState::Unresponsive), (true, LinkState::Up)] {
            pair.nodes[0].set_link_reachable(pair.now, LINK, is_reachable);
            pair.advance_time(60.0);
            assert_eq!(pair.nodes[0].get_status(pair.now).links[0].state, expected);
        }
    }
}
