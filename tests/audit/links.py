"""A UDP proxy that delays, loses and cuts datagrams, and records what servers offer. Only a net limits the rate."""

import heapq
import itertools
import random
import selectors
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

LOOPBACK = "127.0.0.1"
FRAME_OVERHEAD_BYTES = 28
JITTER = 0.4
LOSS = 0.03
DISTORTION_PROBABILITY = 0.3
MAX_DISTORTION_DELAY_S = 120  # On the protocol's clock.
BUDGET_WINDOW_S = 60
SO_TIMESTAMPNS = 35  # Linux; the socket module has no name for it.


@dataclass
class Link:
    ends: tuple[str, str]
    bps: int
    latency_ms: int
    budget_bytes: int | None
    server_ports: dict[str, int]
    cut_count: int = 0
    distortion_count: int = 0  # While positive, some datagrams are corrupted, duplicated or delayed.
    cut_senders: list[str] = field(default_factory=list)
    drop_filter: Callable[[str, bytes], bool] | None = None  # Replaces random loss. Takes sender and datagram.
    sockets: dict[str, socket.socket] = field(default_factory=dict)
    budget_window_s: int = BUDGET_WINDOW_S
    offered_frames: dict[str, list[tuple[float, int]]] = field(default_factory=dict)  # Time and wire bytes, by sender.

    def is_dropping(self, sender, datagram, generator):
        is_lost = self.drop_filter(sender, datagram) if self.drop_filter else generator.random() < LOSS
        return is_lost or self.cut_count or sender in self.cut_senders


@dataclass
class Net:
    """A shared frequency. `links` has each pair of stations that hear each other, so that faults can cut a pair."""

    name: str
    stations: str
    bps: int
    latency_ms: int
    has_carrier_sense: bool
    hidden_pairs: list[str]
    server_ports: dict[str, int]
    sockets: dict[str, socket.socket] = field(default_factory=dict)
    transmissions: deque[tuple[str, float, float]] = field(default_factory=lambda: deque(maxlen=200))

    def __post_init__(self):
        pairs = [pair for pair in itertools.combinations(self.stations, 2) if "".join(pair) not in self.hidden_pairs]
        settings = self.bps, self.latency_ms, None, self.server_ports
        self.links = [Link(pair, *settings, sockets=self.sockets) for pair in pairs]

    def list_audible_transmissions(self, station):
        """Returns the sender, start and end of each, the station's own included."""
        senders = {name for link in self.links if station in link.ends and not link.cut_count for name in link.ends}
        return [transmission for transmission in self.transmissions if transmission[0] in senders | {station}]


class LinkProxy(threading.Thread):
    def __init__(self, links, nets, record, seed, time_scale):
        super().__init__(daemon=True)
        self.record, self.time_scale = record, time_scale
        self.random = random.Random(seed)
        self.selector = selectors.DefaultSelector()
        self.queue, self.queue_indexes = [], itertools.count()
        record.update(links=[], collision_count=0)
        for link in links:
            for sender, receiver in (link.ends, link.ends[::-1]):
                handle_frame = partial(self.send_on_link, link, sender, receiver)
                offers = self.open_socket(link, f"{sender} to {receiver}", sender, link.budget_bytes, handle_frame)
                link.offered_frames[sender] = offers["frames"]
        for net in nets:
            for sender in net.stations:
                self.open_socket(net, f"{sender} on {net.name}", sender, None, partial(self.send_on_net, net, sender))

    def open_socket(self, medium, name, sender, budget_bytes, handle_frame):
        medium.sockets[sender] = endpoint = socket.socket(type=socket.SOCK_DGRAM)
        endpoint.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        endpoint.bind((LOOPBACK, 0))
        offers = dict(name=name, sender=sender, bps=medium.bps, budget_bytes=budget_bytes, frames=[])
        self.record["links"].append(offers)
        self.selector.register(endpoint, selectors.EVENT_READ, (offers, handle_frame))
        return offers

    def schedule_arrival(self, link, transmission_end, callback):
        delay_s = link.latency_ms / 1000 * self.random.uniform(1 - JITTER, 1 + JITTER) / self.time_scale
        heapq.heappush(self.queue, (transmission_end + delay_s, next(self.queue_indexes), callback))

    def send_on_link(self, link, sender, receiver, datagram, offer_time, airtime):
        if not link.is_dropping(sender, datagram, self.random):
            self.schedule_arrival(link, offer_time + airtime, partial(self.deliver_datagram, link, receiver, datagram))

    def send_on_net(self, net, sender, datagram, offer_time, airtime):
        audible = net.list_audible_transmissions(sender)
        start = max([offer_time, *(end for name, _, end in audible if net.has_carrier_sense or name == sender)])
        net.transmissions.append(transmission := (sender, start, start + airtime))
        for link in net.links:
            if sender in link.ends and not link.is_dropping(sender, datagram, self.random):
                receiver = link.ends[link.ends[0] == sender]
                callback = partial(self.deliver_unless_collided, net, link, receiver, datagram, transmission)
                self.schedule_arrival(link, start + airtime, callback)

    def deliver_unless_collided(self, net, link, receiver, datagram, transmission):
        sender, start, end = transmission
        audible = net.list_audible_transmissions(receiver)
        if any(name != sender and other_start < end and start < other_end for name, other_start, other_end in audible):
            self.record["collision_count"] += 1
        else:
            self.deliver_datagram(link, receiver, datagram)

    def deliver_datagram(self, link, receiver, datagram):
        if link.distortion_count and self.random.random() < DISTORTION_PROBABILITY:
            distortion = self.random.choice(["corruption", "duplication", "delay"])
            if distortion == "corruption":
                datagram = bytearray(datagram)
                datagram[self.random.randrange(len(datagram))] ^= 1 << self.random.randrange(8)
            else:
                delay_s = self.random.uniform(0, MAX_DISTORTION_DELAY_S) / self.time_scale
                callback = partial(self.deliver_datagram, link, receiver, datagram)
                self.schedule_arrival(link, time.time() + delay_s, callback)
            if distortion == "delay":
                return
        if not link.cut_count:
            link.sockets[receiver].sendto(datagram, (LOOPBACK, link.server_ports[receiver]))

    def run(self):
        while True:
            for key, _ in self.selector.select(max(0, self.queue[0][0] - time.time()) if self.queue else None):
                offers, handle_frame = key.data
                datagram, ancillary, _, _ = key.fileobj.recvmsg(65536, 64)
                seconds, nanoseconds = struct.unpack("ll", ancillary[0][2])
                offer_time, byte_count = seconds + nanoseconds / 1e9, len(datagram) + FRAME_OVERHEAD_BYTES
                offers["frames"].append((offer_time, byte_count))
                handle_frame(datagram, offer_time, byte_count * 8 / offers["bps"] / self.time_scale)
            while self.queue and self.queue[0][0] <= time.time():
                heapq.heappop(self.queue)[2]()
