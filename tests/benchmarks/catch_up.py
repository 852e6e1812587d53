#!/usr/bin/env python3
"""Measures how a camp catches up over a fast link, and how long urgent messages take to its clients meanwhile.

Four origins post a backlog to a relay while the camp is stopped. The camp then starts and fetches it. Times are from
that start. The exit status is 1 unless the camp's event stream has every message once, and in order.
"""

import argparse
import itertools
import json
import shutil
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

from federation import Client, Federation, Json, create_federation, load_texts, print_result, start_thread

ORIGINS = [f"origin-{index}" for index in range(4)]
SERVERS = [*ORIGINS, "relay", "camp"]
ROOMS = {name: [name, "relay", "camp"] for name in ORIGINS} | {"orders": ["origin-0", "relay", "camp"]}
FILL_THREAD_COUNT = 32
# The server and the room of each kind of urgent message. Only the rooms named after origins have a backlog.
PROBES = [("origin-0", "origin-0"), ("relay", "origin-0"), ("camp", "origin-0"), ("origin-0", "orders")]
PROBE_PREFIX = "Evacuate, order "


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--message-count", type=int, default=200_000)
    parser.add_argument("--bps", type=int, default=10_000_000)
    parser.add_argument("--latency-ms", type=int, default=50, help="one way")
    parser.add_argument("--loss", type=float, default=0.01)
    parser.add_argument("--mtu-bytes", type=int, help="in the servers' configuration; the default is theirs")
    parser.add_argument("--camp-cores", default="0-3", help="a list for taskset")
    parser.add_argument("--all-clients", action="store_true", help="also read the backlog by polling and by Matrix")
    parser.add_argument("--until", choices=["stored", "shown"], default="shown")
    parser.add_argument("--timeout-s", type=float, default=900)
    parser.add_argument("--corpus", type=Path, help="a file with one text a line; the default is generated text")
    parser.add_argument("--cache-directory", type=Path, help="keeps the filled servers for later runs")
    return parser.parse_args()


def fill_relay(federation: Federation, message_count: int, texts: list[str]) -> None:
    tokens = {"reader": federation.create_token("camp", "reader", list(ROOMS))}
    tokens["officer"] = federation.create_token("camp", "officer", ["orders"])
    (federation.directory / "site" / "tokens.json").write_text(json.dumps(tokens))
    federation.start_servers(*SERVERS)
    federation.wait_for_catch_up(SERVERS, 180)
    federation.stop_processes("camp")

    def post_texts(thread_index: int) -> None:
        origin = ORIGINS[thread_index % len(ORIGINS)]
        client = federation.connect_client(origin)
        for index in range(thread_index, message_count, FILL_THREAD_COUNT):
            client.send_message(origin, f"user-{index % 160}", texts[index % len(texts)])

    with ThreadPoolExecutor(FILL_THREAD_COUNT) as executor:
        list(executor.map(post_texts, range(FILL_THREAD_COUNT)))
    federation.wait_for_status(ORIGINS, lambda status: status["unforwarded_count"] == 0, 300)
    federation.wait_for_catch_up(["relay"], 900)
    federation.stop_processes(*ORIGINS, "relay")


class Measurement:
    def __init__(self, federation: Federation) -> None:
        self.federation, self.start_time, self.is_finished = federation, time.monotonic(), False
        self.shown_times: list[float] = []
        self.last_sequences: dict[str, int] = {}
        self.order_violation_count = 0
        # By body: the room and the send time of a probe. By client and body: when it first had the probe.
        self.probes: dict[str, tuple[str, float]] = {}
        self.arrival_times: dict[str, dict[str, float]] = defaultdict(dict)

    def get_elapsed_s(self) -> float:
        return time.monotonic() - self.start_time

    def record_body(self, client_name: str, body: str) -> bool:
        """Returns whether `body` is that of a probe. Matrix has a prefix before that of a preview."""
        _, prefix, rest = body.partition(PROBE_PREFIX)
        if prefix:
            self.arrival_times[client_name].setdefault(prefix + rest, self.get_elapsed_s())
        return bool(prefix)

    def read_stream(self, client_name: str, client: Client) -> None:
        for event_name, message in client.read_events("?after=0"):
            is_probe = self.record_body(client_name, message.get("body", ""))
            if event_name == "message" and client_name == "stream":
                log, _, sequence = message["message_id"].rpartition("-")
                self.order_violation_count += int(sequence) <= self.last_sequences.get(log, -1)
                self.last_sequences[log] = int(sequence)
                self.shown_times += [] if is_probe else [self.get_elapsed_s()]

    def poll_pages(self, client_name: str, client: Client) -> None:
        cursor = "0"
        while True:
            page = client.fetch_json(f"/v1/rooms/origin-0/messages?after={cursor}")
            for message in page["messages"] + page["previews"]:
                self.record_body(client_name, message["body"])
            cursor = page["next"]
            time.sleep(0.2)

    def run_syncs(self, client_name: str, client: Client, query: str) -> None:
        since = ""
        while True:
            reply = client.fetch_json(f"/_matrix/client/v3/sync?timeout=30000&since={since}{query}")
            for room in reply.get("rooms", {}).get("join", {}).values():
                for event in room["timeline"]["events"]:
                    self.record_body(client_name, event["content"].get("body", ""))
            since = reply["next_batch"]
            time.sleep(0.2)

    def send_probes(self, server: str, room: str) -> None:
        client = self.federation.connect_client(server)
        for index in itertools.count():
            # The interval doubles every 10 probes, which keeps them within a server's quota for urgent messages.
            time.sleep(2 ** min(index // 10 + 1, 4))
            if self.is_finished:
                return
            body, send_time = f"{PROBE_PREFIX}{index} of {server} in {room}", self.get_elapsed_s()
            client.send_message(room, f"probe-{index}", body, "urgent")
            self.probes[body] = (room, send_time)

    def start_clients(self, has_all_clients: bool) -> dict[str, list[str]]:
        """Returns the rooms of each client."""
        tokens = json.loads((self.federation.directory / "site" / "tokens.json").read_text())
        limit_query = f"&filter={quote(json.dumps({'room': {'timeline': {'limit': 10}}}))}"
        clients = [
            (self.read_stream, "stream", "reader", list(ROOMS), []),
            (self.read_stream, "stream_of_other_room", "officer", ["orders"], []),
            (self.poll_pages, "pages", "reader", ["origin-0"], []),
            (self.run_syncs, "matrix", "reader", list(ROOMS), [""]),
            (self.run_syncs, "limited_matrix", "reader", list(ROOMS), [limit_query]),
        ][: None if has_all_clients else 2]
        for target, name, user, _, arguments in clients:
            start_thread(target, name, self.federation.connect_client("camp", tokens[user]), *arguments)  # type: ignore[arg-type]
        return {name: rooms for _, name, _, rooms, _ in clients}

    def summarize_delays(self, client_name: str, rooms: list[str]) -> Json:
        """A probe that has not arrived counts with its age."""
        arrivals, end_s = self.arrival_times[client_name], self.get_elapsed_s()
        probes = {body: sent_s for body, (room, sent_s) in self.probes.items() if room in rooms}
        delays_s = sorted(round(arrivals.get(body, end_s) - sent_s, 2) for body, sent_s in probes.items()) or [0.0]
        missing_count = len(probes.keys() - arrivals.keys())
        return {
            "count": len(probes),
            "missing": missing_count,
            "p50_s": delays_s[len(delays_s) // 2],
            "max_s": delays_s[-1],
        }


def measure_catch_up(federation: Federation, options: argparse.Namespace) -> Json:
    federation.start_servers("relay", *ORIGINS)
    # The origins make second copies of the backlog for minutes, which the measurement does not wait for.
    federation.wait_for_status(ORIGINS, lambda status: status["connected"], 300)
    measurement, message_count = Measurement(federation), options.message_count
    federation.start_servers("camp", cores=options.camp_cores)
    client_rooms = measurement.start_clients(options.all_clients)
    first_s = stored_s = up_to_date_s = None
    while len(measurement.shown_times) < message_count and measurement.get_elapsed_s() < options.timeout_s:
        sent_count = federation.sum_metric("relay", r'link_sent_messages_total\{(?=\S*camp)(?=\S*"first")')
        status, elapsed_s = federation.fetch_status("camp"), measurement.get_elapsed_s()
        if first_s is None and sent_count >= 50:
            first_s = elapsed_s
            for probe in PROBES:
                start_thread(measurement.send_probes, *probe)
        if stored_s is None and sent_count >= message_count and status["missing_count"] == 0:
            stored_s = elapsed_s
            if options.until == "stored":
                break
        up_to_date_s = up_to_date_s or (elapsed_s if first_s and not status["catching_up"] else None)
        time.sleep(0.25)
    measurement.is_finished = True
    end_s, shown_count = measurement.get_elapsed_s(), len(measurement.shown_times)
    time.sleep(3)
    return {
        "shown_count": shown_count,
        "order_violation_count": measurement.order_violation_count,
        "transfer_start_s": first_s,
        "stored_s": stored_s,
        "up_to_date_s": up_to_date_s,
        "end_s": end_s,
        "stored_per_s": stored_s and round(message_count / (stored_s - (first_s or 0))),
        "shown_per_s": round(shown_count / (end_s - (first_s or 0))),
        "camp_cpu_s": federation.read_cpu_seconds("camp"),
        "camp_private_kib": federation.read_process_field("camp", "status", "RssAnon"),
        "urgent": {name: measurement.summarize_delays(name, rooms) for name, rooms in client_rooms.items()},
    }


def main() -> int:
    options = parse_arguments()
    links: list[Json] = [{"name": name, "a": name, "b": "relay", "latency_ms": 5} for name in ORIGINS]
    links.append({"name": "camp", "a": "relay", "b": "camp", "latency_ms": options.latency_ms, "loss": options.loss})
    links = [link | {"bps": options.bps, "mtu_bytes": 1400, "buffer_bytes": 65_536} for link in links]
    links[-1]["configured"] = {"mtu_bytes": options.mtu_bytes}
    with create_federation(options.binary, SERVERS, links) as federation:
        site_directory, cache_directory = federation.directory / "site", options.cache_directory
        is_cached = cache_directory and cache_directory.exists()
        if is_cached:
            shutil.copytree(cache_directory, federation.directory, dirs_exist_ok=True)
        federation.provision_servers(ROOMS)
        if not is_cached:
            fill_relay(federation, options.message_count, load_texts(options.corpus))
            if cache_directory:
                shutil.copytree(site_directory.parent, cache_directory, ignore=shutil.ignore_patterns("*.sock"))
        result = measure_catch_up(federation, options)
    print_result(result)
    is_complete = result["stored_s"] if options.until == "stored" else result["shown_count"] == options.message_count
    return 0 if is_complete and result["order_violation_count"] == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
