#!/usr/bin/env python3
"""Measures how a bundle catches up a camp that has never had contact.

Four origins post to headquarters, which exports a bundle. Replies return in another, and then the link heals.
The exit status is 1 unless the camp shows every message once and in order, and the healed link carries none.
"""

import argparse
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from federation import Federation, Json, create_federation, load_texts, print_result

ORIGINS = [f"origin-{index}" for index in range(4)]
SERVERS = [*ORIGINS, "hq", "camp"]
FILL_THREAD_COUNT = 32
REPLY_COUNT = 100


def post_backlog(federation: Federation, message_count: int, texts: list[str]) -> None:
    def post_texts(thread_index: int) -> None:
        client = federation.connect_client(ORIGINS[thread_index % len(ORIGINS)])
        for index in range(thread_index, message_count, FILL_THREAD_COUNT):
            client.send_message("reports", f"user-{index % 160}", texts[index % len(texts)])

    with ThreadPoolExecutor(FILL_THREAD_COUNT) as executor:
        list(executor.map(post_texts, range(FILL_THREAD_COUNT)))
    federation.wait_for_status(ORIGINS, lambda status: status["unforwarded_count"] == 0, 300)
    federation.wait_for_status(["hq"], lambda status: status["missing_count"] == 0, 300)


def carry_bundle(federation: Federation, exporter: str, importer: str) -> Json:
    start_time = time.monotonic()
    config_path = federation.get_config_path(exporter)
    federation.run_command("bundle", "export", "--config", config_path, "--for", importer, importer)
    export_s = time.monotonic() - start_time
    federation.run_command("bundle", "import", "--config", federation.get_config_path(importer), importer)
    byte_count = (federation.directory / importer).stat().st_size
    return {"export_s": export_s, "import_s": time.monotonic() - start_time - export_s, "bytes": byte_count}


def count_order_violations(federation: Federation, token: str, message_count: int) -> int:
    events = federation.connect_client("camp", token).read_events("?after=0")
    messages = (message for event_name, message in events if event_name == "message")
    last_sequences: dict[str, int] = {}
    violation_count = 0
    for message in itertools.islice(messages, message_count):
        log, _, sequence = message["message_id"].rpartition("-")
        violation_count += int(sequence) <= last_sequences.get(log, -1) or bool(message.get("recovered"))
        last_sequences[log] = int(sequence)
    return violation_count


def measure_bundles(federation: Federation, options: argparse.Namespace) -> Json:
    token = federation.create_token("camp", "reader", ["reports"])
    federation.change_link("cut", "camp")
    federation.start_servers(*ORIGINS, "hq")
    federation.start_servers("camp", cores=options.camp_cores)
    federation.wait_for_status(ORIGINS, lambda status: status["connected"], 180)
    post_backlog(federation, options.message_count, load_texts(options.corpus))
    start_time = time.monotonic()
    result = carry_bundle(federation, "hq", "camp")
    result["order_violation_count"] = count_order_violations(federation, token, options.message_count)
    result["shown_s"] = time.monotonic() - start_time
    result["camp_cpu_s"] = federation.read_cpu_seconds("camp")
    result["camp_peak_kib"] = federation.read_process_field("camp", "status", "VmHWM")

    for index in range(REPLY_COUNT):
        federation.connect_client("camp").send_message("reports", f"user-{index}", f"reply {index}")
    result["reply_bytes"] = carry_bundle(federation, "camp", "hq")["bytes"]
    federation.change_link("heal", "camp")
    federation.wait_for_status(["camp"], lambda status: status["connected"] and status["unsent_count"] == 0, 900)
    time.sleep(30)
    pattern = r'link_sent_messages_total\{(?=\S*"camp")'
    return result | {"resent_count": sum(federation.sum_metric(name, pattern) for name in ("hq", "camp"))}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--message-count", type=int, default=86_400)
    parser.add_argument("--camp-cores", default="0-3", help="a list for taskset")
    parser.add_argument("--corpus", type=Path, help="a file with one text a line; the default is generated text")
    options = parser.parse_args()
    fast_link = {"b": "hq", "bps": 10_000_000, "latency_ms": 5, "mtu_bytes": 1400, "buffer_bytes": 65_536}
    links: list[Json] = [fast_link | {"name": name, "a": name} for name in ORIGINS]
    links.append({"name": "camp", "a": "hq", "b": "camp", "bps": 2000, "latency_ms": 1000})
    with create_federation(options.binary, SERVERS, links) as federation:
        federation.provision_servers({"reports": SERVERS})
        result = measure_bundles(federation, options)
    print_result(result)
    return 0 if result["order_violation_count"] == 0 and result["resent_count"] == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
