#!/usr/bin/env python3
"""Measures how long a hub's restart of 5 s stops its camps' messages, and the CPU time that the hub then needs.

Each camp has one link of 2 kbps and 700 ms to the hub. Pairs of camps share a room, and one room has all camps. Five
messages are sent each second, a fifth of them to that room. Times are from the hub's second start.
"""

import argparse
import itertools
import random
import time
from pathlib import Path

from federation import Federation, Json, create_federation, load_texts, print_result, start_thread

MESSAGE_INTERVAL_S = 0.2
OBSERVED_CAMP_COUNT = 10


def measure_restart(federation: Federation, camps: list[str], options: argparse.Namespace) -> Json:
    federation.start_servers("hub", cores=options.hub_cores)
    federation.start_servers(*camps, cores=options.camp_cores)
    federation.wait_for_catch_up(federation.names, 900)
    founding_cpu_s, generator, texts = federation.read_cpu_seconds("hub"), random.Random(options.seed), load_texts(None)
    observed_camps = generator.sample(camps, OBSERVED_CAMP_COUNT)
    # By body, for the room of all camps: the origin and the send time. By camp and body: the arrival time.
    sends: dict[str, tuple[str, float]] = {}
    arrival_times: dict[tuple[str, str], float] = {}

    def read_stream(camp: str) -> None:
        for event_name, message in federation.connect_client(camp).read_events():
            if event_name == "message" and message["origin"] != camp:
                arrival_times[camp, message["body"]] = time.monotonic()

    def send_messages() -> None:
        for index in itertools.count():
            camp_index, body = generator.randrange(len(camps)), f"{index} {texts[index % len(texts)]}"
            room = f"pair-{camp_index // 2}" if index % 5 else "all"
            federation.connect_client(camps[camp_index]).send_message(room, "amina", body)
            if room == "all":
                sends[body] = (camps[camp_index], time.monotonic())
            time.sleep(MESSAGE_INTERVAL_S)

    for camp in observed_camps:
        start_thread(read_stream, camp)
    start_thread(send_messages)
    time.sleep(options.settling_s)
    start_cpu_s = federation.read_cpu_seconds("hub")
    time.sleep(10)
    steady_core_share = (federation.read_cpu_seconds("hub") - start_cpu_s) / 10
    federation.stop_processes("hub")
    time.sleep(5)
    start_time = time.monotonic()
    federation.start_servers("hub", cores=options.hub_cores)
    due_sends = [(body, origin) for body, (origin, _) in list(sends.items())]
    due = [(camp, body) for camp in observed_camps for body, origin in due_sends if origin != camp]
    while time.monotonic() < start_time + options.timeout_s and not all(pair in arrival_times for pair in due):
        time.sleep(0.25)
    delivered_s, delivered_cpu_s = time.monotonic() - start_time, federation.read_cpu_seconds("hub")
    time.sleep(max(0, start_time + 30 - time.monotonic()))
    return {
        "camp_count": len(camps),
        "founding_cpu_s": founding_cpu_s,
        "steady_core_share": steady_core_share,
        "first_delivery_s": min(
            (at - start_time for at in list(arrival_times.values()) if at > start_time), default=None
        ),
        "backlog_delivered_s": delivered_s,
        "missing_count": sum(pair not in arrival_times for pair in due),
        "cpu_until_delivered_s": delivered_cpu_s,
        "cpu_s": federation.read_cpu_seconds("hub"),
        "hub_private_kib": federation.read_process_field("hub", "status", "RssAnon"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--camp-count", type=int, default=500)
    parser.add_argument("--hub-cores", default="0", help="a list for taskset")
    parser.add_argument("--camp-cores", default="1-3")
    parser.add_argument("--settling-s", type=float, default=30, help="the length of the traffic before the restart")
    parser.add_argument("--timeout-s", type=float, default=180)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    camps = [f"camp-{index}" for index in range(options.camp_count)]
    links = [{"name": camp, "a": "hub", "b": camp, "bps": 2000, "latency_ms": 700} for camp in camps]
    rooms = {f"pair-{index // 2}": camps[index : index + 2] for index in range(0, len(camps), 2)} | {"all": camps}
    with create_federation(options.binary, ["hub", *camps], links) as federation:
        federation.provision_servers(rooms)
        print_result(measure_restart(federation, camps, options))


if __name__ == "__main__":
    main()
