#!/usr/bin/env python3
"""Measures photos and files on real servers.

crossing: a photo crosses a link of 100 bps beside text, and another one through a cut and a crash. It takes 20 minutes.
large: uploads of the photo, and thousands of files over a link of 10 Mbit/s.
"""

import argparse
import json
import random
import statistics
import time
from pathlib import Path

from federation import Client, Federation, Json, create_federation, print_result, start_thread, wait_until

SERVERS = ["hq", "relay", "field", "bystander"]
SLOW_LINK = {"bps": 1200, "latency_ms": 2000, "jitter": 0.4}
FAST_LINK = {"bps": 10_000_000, "latency_ms": 50, "mtu_bytes": 1400, "buffer_bytes": 65_536}
ROOM_PATH = "/v1/rooms/reports"


def post_file(client: Client, content: bytes, query: str = "") -> str:
    """Returns the path of the message's file."""
    client.connection.request("POST", f"{ROOM_PATH}/files?{query}", content, client.headers)
    return f"{ROOM_PATH}/messages/{json.load(client.connection.getresponse())['message_id']}/file"


def call_api(client: Client, method: str, path: str) -> bytes:
    """Returns nothing after an error status."""
    response = client.open_response(method, path)
    body = response.read()
    return body if response.status == 200 else b""


def fetch_file(client: Client, path: str) -> bytes:
    wait_until(lambda: call_api(client, "POST", path), 600, f"{path} is requested", 0.01)
    wait_until(lambda: client.fetch_json(path)["state"] == "stored", 3600, f"{path} is stored", 0.01)
    return call_api(client, "GET", f"{path}/content")


def measure_crossing(federation: Federation, tokens: dict[str, str], photo: bytes) -> Json:
    def connect_client(name: str) -> Client:
        return federation.connect_client(name, tokens[name])

    arrival_times: dict[str, float] = {}

    def read_stream() -> None:
        for _, message in connect_client("field").read_events():
            arrival_times.setdefault(message.get("body", ""), time.monotonic())

    def measure_texts(label: str) -> Json:
        generator, send_times = random.Random(1), {}
        for index in range(20):
            time.sleep(generator.uniform(8, 22))
            send_times[body := f"truck {index} has left {label}"] = time.monotonic()
            federation.connect_client("hq").send_message("reports", "driver", body)
        wait_until(lambda: send_times.keys() <= arrival_times.keys(), 300, "all texts have arrived")
        delays_s = [arrival_times[body] - send_time for body, send_time in send_times.items()]
        return {f"text_median_{label}_s": statistics.median(delays_s), f"text_max_{label}_s": max(delays_s)}

    start_thread(read_stream)
    first_path, second_path = (post_file(connect_client("hq"), photo, query) for query in ("size=large", "size=small"))
    result = measure_texts("alone")
    call_api(connect_client("field"), "POST", first_path)
    result |= measure_texts("beside")
    call_api(connect_client("field"), "DELETE", first_path)
    status, start_time = connect_client("field").fetch_json(second_path), time.monotonic()
    call_api(connect_client("field"), "POST", second_path)
    time.sleep(100)
    federation.change_link("cut", "to-field")
    time.sleep(120)
    result["state_in_cut"] = connect_client("field").fetch_json(second_path)["state"]
    federation.change_link("heal", "to-field")
    time.sleep(100)
    result["bytes_before_crash"] = connect_client("field").fetch_json(second_path)["received_bytes"]
    federation.processes["field"].kill()
    federation.stop_processes("field")
    federation.start_servers("field")
    result["bytes_after_crash"] = connect_client("field").fetch_json(second_path)["received_bytes"]
    wait_until(lambda: connect_client("field").fetch_json(second_path)["state"] == "stored", 900, "the photo is stored")
    contents = [call_api(connect_client(name), "GET", f"{second_path}/content") for name in ("hq", "field")]
    assert contents[0] and contents[0] == contents[1], "the photo differs from its origin's"
    return result | {
        "photo_bytes": status["bytes"],
        "expected_wait_s": status["expected_wait_s"],
        "elapsed_s": time.monotonic() - start_time,
        "bystander_bytes": federation.sum_metric("relay", r'link_sent_bytes_total\{(?=\S*"bystander")(?=\S*"file")'),
        "field_bytes": federation.sum_metric("relay", r'link_sent_bytes_total\{(?=\S*"field")(?=\S*"file")'),
    }


def measure_large(federation: Federation, tokens: dict[str, str], photo: bytes) -> Json:
    sender, reader = (federation.connect_client(name, tokens[name]) for name in ("hq", "field"))
    result: Json = {}
    for size in ("small", "large"):
        start_time = time.monotonic()
        paths = [post_file(sender, photo, f"size={size}") for _ in range(5)]
        result[f"{size}_upload_s"] = (time.monotonic() - start_time) / len(paths)
        result[f"{size}_bytes"] = sender.fetch_json(paths[0])["bytes"]
    result["peak_megabytes"] = federation.read_process_field("hq", "status", "VmHWM") / 1000
    generator, start_time = random.Random(1), time.monotonic()
    contents = [generator.randbytes(generator.randrange(1, 32_000)) for _ in range(3000)]
    paths = [post_file(sender, content) for content in contents]
    result["post_ms"] = 1000 * (time.monotonic() - start_time) / len(paths)
    wait_until(lambda: call_api(reader, "GET", paths[-1]), 600, "the last message has arrived")
    start_time = time.monotonic()
    for index, (path, content) in enumerate(zip(paths, contents, strict=True)):
        # Further requests stay open, so that the links never idle.
        for later_path in paths[:100] if index == 0 else paths[index + 99 : index + 100]:
            call_api(reader, "POST", later_path)
        assert fetch_file(reader, path) == content, f"{path} differs from its origin's"
    result["megabytes"], result["fetch_all_s"] = sum(map(len, contents)) / 1e6, time.monotonic() - start_time
    start_time = time.monotonic()
    reader.fetch_json(f"{ROOM_PATH}/messages?limit=1000")
    result["page_of_1000_ms"], start_time = 1000 * (time.monotonic() - start_time), time.monotonic()
    for path in paths:
        reader.fetch_json(path)
    result["status_ms"] = 1000 * (time.monotonic() - start_time) / len(paths)
    return result | {f"{name}_cpu_s": federation.read_cpu_seconds(name) for name in ("hq", "relay", "field")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("case", choices=["crossing", "large"])
    parser.add_argument("photo", type=Path)
    options = parser.parse_args()
    fields = SLOW_LINK if options.case == "crossing" else FAST_LINK
    links = [fields | {"name": f"to-{name}", "a": "relay", "b": name} for name in SERVERS if name != "relay"]
    if options.case == "crossing":
        links[1]["bps"] = 100
    with create_federation(options.binary, SERVERS, links) as federation:
        federation.provision_servers({"reports": SERVERS})
        tokens = {name: federation.create_token(name, "amina", ["reports"]) for name in SERVERS}
        federation.start_servers(*SERVERS)
        federation.wait_for_catch_up(SERVERS, 900)
        measure_case = measure_crossing if options.case == "crossing" else measure_large
        print_result(measure_case(federation, tokens, options.photo.read_bytes()))


if __name__ == "__main__":
    main()
