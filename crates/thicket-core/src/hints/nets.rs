//! Passes hints to and from the streams of radio nets.

use super::{Hints, QueuedHint, build_item, get_room};
use crate::broadcast::Broadcaster;
use crate::message::{Hint, HintKind, NetId, Payload};
use crate::net::StreamId;
use crate::replication::View;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::hint::{HintCode, HintItem};
use crate::wire::user_code::UserCode;

impl Hints {
    /// Offers the hints since the last call to the nets that lead to their receivers.
    pub fn forward_to_nets(&mut self, view: &View, broadcaster: &mut Broadcaster, get_cycle_s: impl Fn(NetId) -> f64) {
        for queued in self.net_queue.drain(..) {
            let QueuedHint { hint, .. } = &queued;
            let room = get_room(hint.kind);
            for stream in
                broadcaster.list_hint_streams(hint.origin, |rooms| rooms.matches_destination(room, &hint.recipients))
            {
                let latency = view.config.nets[stream.net.0].latency;
                let age_steps = queued.get_age_steps((view.now + latency).add_seconds(get_cycle_s(stream.net) / 2.0));
                let is_queued = age_steps.filter(|_| !self.is_shedding).is_some_and(|age_steps| {
                    let user = UserCode::Literal { name: hint.user.clone(), new_index: None };
                    let mut writer = BitWriter::default();
                    build_item(view, hint, age_steps, user, |_| None).encode(&mut writer);
                    broadcaster.enqueue_hint(view, stream, writer.into_payload())
                });
                self.dropped_count += u64::from(!is_queued);
            }
        }
    }

    /// Forwards the hint in `bits`, from `station` on the incoming `stream`, and returns it if it is to be shown.
    pub fn read_net_hint(
        &mut self,
        view: &View,
        broadcaster: &Broadcaster,
        (stream, station): (StreamId, usize),
        bits: &Payload,
    ) -> Option<Hint> {
        let HintItem { code, origin, age_steps, user, recipients } =
            HintItem::decode(&mut BitReader::new(bits)).ok()??;
        let UserCode::Literal { name, .. } = user else { return None };
        let kind = match code {
            HintCode::Typing(room) => HintKind::Typing(room.resolve(&view.config.federation, |_| None).ok()?),
            HintCode::Presence(presence) => HintKind::Presence(presence),
        };
        let hint = broadcaster.is_supplier(stream, station, origin).then_some(Hint {
            origin,
            user: name,
            kind,
            recipients,
        })?;
        self.accept_hint(view, hint, age_steps, None)
    }
}
