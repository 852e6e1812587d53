#!/usr/bin/env python3
"""Measures one of three cases between a sender and a receiver.

contact: a link of 10 Mbit/s appears beside one of 2 kbps, while a backlog waits.
swing: a link of 10 Mbit/s falls to 2 kbps and recovers, under a backlog and an urgent message every 5 s.
writes: the receiver's disk writes at 17 messages a second.
"""

import argparse
import itertools
import time
from pathlib import Path

from federation import Federation, Json, create_federation, load_texts, print_result, start_thread, wait_until

SERVERS = ["sender", "receiver"]
ENDS = {"a": "sender", "b": "receiver"}
FAST_LINK = ENDS | {"name": "fast", "bps": 10_000_000, "latency_ms": 50, "mtu_bytes": 1400, "buffer_bytes": 65_536}
SLOW_LINK = ENDS | {"name": "slow", "bps": 2000, "latency_ms": 2000, "jitter": 0.4}


def count_sent_messages(federation: Federation, link: str) -> float:
    return federation.sum_metric("sender", rf'link_sent_messages_total\{{(?=\S*"{link}")(?=\S*"first")')


def send_texts(federation: Federation, texts: list[str], interval_s: float) -> None:
    client, start_time = federation.connect_client("sender"), time.monotonic()
    for index, text in enumerate(texts):
        time.sleep(max(0, start_time + index * interval_s - time.monotonic()))
        client.send_message("reports", f"user-{index % 40}", text)


def measure_contact(federation: Federation, texts: list[str], options: argparse.Namespace) -> Json:
    federation.change_link("cut", "fast")
    federation.change_link("cut", "slow")
    start_time = time.monotonic()
    send_texts(federation, texts[:4000], 0)
    federation.change_link("heal", "slow")
    time.sleep(max(0, start_time + options.period_s - time.monotonic()))
    start_count, start_time = count_sent_messages(federation, "fast"), time.monotonic()
    federation.change_link("heal", "fast")
    wait_until(lambda: count_sent_messages(federation, "fast") > start_count, 300, "the fast link carries a message")
    first_message_s = time.monotonic() - start_time
    federation.wait_for_status(["sender"], lambda status: status["unforwarded_count"] == 0, 900)
    return {"first_message_s": first_message_s, "all_sent_s": time.monotonic() - start_time}


def measure_swing(federation: Federation, texts: list[str], options: argparse.Namespace) -> Json:
    send_times: dict[str, float] = {}
    arrival_times: dict[str, float] = {}

    def read_stream() -> None:
        for _, message in federation.connect_client("receiver").read_events():
            arrival_times.setdefault(message.get("body", ""), time.monotonic())

    def send_orders() -> None:
        for index in itertools.count():
            send_times[f"order {index}"] = time.monotonic()
            federation.connect_client("sender").send_message("reports", f"officer-{index}", f"order {index}", "urgent")
            time.sleep(5)

    start_thread(read_stream)
    start_thread(send_texts, federation, texts * 100, 0.01)
    time.sleep(10)
    federation.change_link("set", "fast", "bps=2000")
    start_thread(send_orders)
    time.sleep(options.period_s)
    federation.change_link("set", "fast", "bps=10000000")
    start_time, orders = time.monotonic(), dict(send_times)
    federation.wait_for_status(["sender"], lambda status: status["unforwarded_count"] < 100, 900)
    recovery_s = time.monotonic() - start_time
    wait_until(lambda: orders.keys() <= arrival_times.keys(), 300, "all urgent messages have arrived")
    delays_s = sorted(arrival_times[body] - send_time for body, send_time in orders.items())
    return {"urgent_p50_s": delays_s[len(delays_s) // 2], "urgent_max_s": delays_s[-1], "recovery_s": recovery_s}


def measure_writes(federation: Federation, texts: list[str], options: argparse.Namespace) -> Json:
    start_bytes = federation.read_process_field("receiver", "io", "write_bytes")
    send_texts(federation, (texts * 10)[: int(17 * options.period_s)], 1 / 17)
    written_bytes = federation.read_process_field("receiver", "io", "write_bytes") - start_bytes
    return {"gigabytes_per_day": written_bytes / options.period_s * 86_400 / 1e9}


CASES = {
    "contact": (measure_contact, [SLOW_LINK, FAST_LINK]),
    "swing": (measure_swing, [FAST_LINK]),
    "writes": (measure_writes, [FAST_LINK]),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--period-s", type=float, default=120, help="of the fast link's absence, or of the writes")
    parser.add_argument("--corpus", type=Path, help="a file with one text a line; the default is generated text")
    options = parser.parse_args()
    measure_case, links = CASES[options.case]
    with create_federation(options.binary, SERVERS, links) as federation:
        federation.provision_servers({"reports": SERVERS})
        federation.start_servers(*SERVERS)
        federation.wait_for_catch_up(SERVERS, 180)
        print_result(measure_case(federation, load_texts(options.corpus), options))


if __name__ == "__main__":
    main()
