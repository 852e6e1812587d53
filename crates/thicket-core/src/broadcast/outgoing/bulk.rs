//! Moves the answers for the children with a long catch-up to the net's catch-up stream.

use std::collections::VecDeque;

use super::{FindRooms, Outgoing};
use crate::broadcast::coding::ItemWriter;
use crate::broadcast::tuning::MIN_BULK_LENGTH;
use crate::log::LogIndex;
use crate::message::Payload;
use crate::net::list_stations;
use crate::replication::View;
use crate::wire::net_item::NetItem;

#[derive(Default)]
pub struct Bulk {
    /// The bit set of the stations whose requests are answered in the catch-up stream.
    pub stations: u32,
    /// Those, and the stations that still read the stream.
    pub receivers: u32,
    /// Set while that stream's state has taken the place of the main one's in [`Outgoing`].
    pub(super) is_writing: bool,
    /// The two streams overtake each other, so each says for which subscription of a station its answers hold.
    pub subscriptions: VecDeque<NetItem>,
    pub(super) writer: ItemWriter,
    pub(super) own_messages: VecDeque<(u64, LogIndex, u32)>,
}

impl Outgoing {
    /// Returns those of the bit set `children` that have a long catch-up, or that are `members` of the stream and have some left.
    pub fn choose_bulk_stations(&self, view: &View, children: u32, members: u32) -> u32 {
        let counts = self.count_requested_sequences(view);
        let get_min_count = |station: usize| if members >> station & 1 == 1 { 1 } else { MIN_BULK_LENGTH };
        let stations = list_stations(children).filter(|&station| counts[station] >= get_min_count(station));
        stations.fold(0, |stations, station| stations | 1 << station)
    }

    /// Calls `write` with the catch-up stream in the place of the main one.
    pub fn use_bulk_stream<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        let swap_streams = |outgoing: &mut Self| {
            std::mem::swap(&mut outgoing.writer, &mut outgoing.bulk.writer);
            std::mem::swap(&mut outgoing.own_messages, &mut outgoing.bulk.own_messages);
            outgoing.bulk.is_writing ^= true;
        };
        swap_streams(self);
        let result = write(self);
        swap_streams(self);
        result
    }

    pub fn restart_bulk_stream(&mut self) -> Payload {
        self.bulk.writer.reset_tables();
        self.bulk.writer.take_bits()
    }

    pub fn take_bulk_bits(&mut self, view: &View, find_rooms: FindRooms, min_bits: usize) -> Payload {
        self.scan_requests(view, find_rooms);
        self.use_bulk_stream(|outgoing| {
            outgoing.write_due_catalog();
            while outgoing.writer.count_pending_bits() < min_bits {
                if let Some(item) = outgoing.bulk.subscriptions.pop_front() {
                    outgoing.writer.write_item(&item);
                } else if !outgoing.write_requested(view, find_rooms) {
                    outgoing.writer.pad_symbol();
                    break;
                }
            }
            outgoing.writer.take_bits()
        })
    }

    /// Returns the bit set of the stations whose requests are answered in the stream that is being written.
    pub(super) fn get_served_stations(&self) -> u32 {
        if self.bulk.is_writing { self.bulk.stations } else { !self.bulk.stations }
    }
}
