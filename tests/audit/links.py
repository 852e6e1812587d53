"""A UDP proxy that delays, loses and cuts datagrams. It never limits the rate, but records what servers offer."""

import heapq
import random
import selectors
import socket
import struct
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

LOOPBACK = "127.0.0.1"
FRAME_OVERHEAD_BYTES = 28
JITTER = 0.4
LOSS = 0.03
BUDGET_WINDOW_S = 60
SO_TIMESTAMPNS = 35  # Linux; the socket module has no name for it.


@dataclass
class Link:
    ends: tuple[str, str]
    bps: int
    latency_ms: int
    budget_bytes: int | None
    cut_count: int = 0
    cut_senders: list[str] = field(default_factory=list)
    drop_filter: Callable[[str, bytes], bool] | None = None  # Replaces random loss. Takes sender and datagram.
    sockets: dict[str, socket.socket] = field(default_factory=dict)


class LinkProxy(threading.Thread):
    def __init__(self, links, server_ports, record, seed, time_scale):
        super().__init__(daemon=True)
        self.server_ports, self.record, self.time_scale = server_ports, record, time_scale
        self.random = random.Random(seed)
        self.selector = selectors.DefaultSelector()
        for link in links:
            for sender, receiver in (link.ends, link.ends[::-1]):
                link.sockets[sender] = endpoint = socket.socket(type=socket.SOCK_DGRAM)
                endpoint.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
                endpoint.bind((LOOPBACK, 0))
                frames = []
                name = f"{sender} to {receiver}"
                limits = dict(bps=link.bps, budget_bytes=link.budget_bytes)
                record.setdefault("links", []).append(dict(limits, name=name, sender=sender, frames=frames))
                self.selector.register(endpoint, selectors.EVENT_READ, (link, sender, receiver, frames))

    def run(self):
        queue = []
        while True:
            timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
            for key, _ in self.selector.select(timeout):
                link, sender, receiver, frames = key.data
                datagram, ancillary, _, _ = key.fileobj.recvmsg(65536, 64)
                seconds, nanoseconds = struct.unpack("ll", ancillary[0][2])
                frames.append((seconds + nanoseconds / 1e9, len(datagram) + FRAME_OVERHEAD_BYTES))
                drop_filter = link.drop_filter
                is_lost = drop_filter(sender, datagram) if drop_filter else self.random.random() < LOSS
                if not link.cut_count and sender not in link.cut_senders and not is_lost:
                    delay_s = link.latency_ms / 1000 * self.random.uniform(1 - JITTER, 1 + JITTER)
                    delay_s += frames[-1][1] * 8 / link.bps
                    heapq.heappush(queue, (time.monotonic() + delay_s / self.time_scale, datagram, receiver, link))
            while queue and queue[0][0] <= time.monotonic():
                _, datagram, receiver, link = heapq.heappop(queue)
                if not link.cut_count:
                    link.sockets[receiver].sendto(datagram, (LOOPBACK, self.server_ports[receiver]))
