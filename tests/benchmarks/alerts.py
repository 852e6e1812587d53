"""Times alerts from an order's send, or the end of a cut, to many open topics, and to ntfy's client if installed."""

import argparse
import contextlib
import json
import random
import shutil
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from federation import Federation, Json, create_federation, load_texts, print_result, start_thread, wait_until

ROOM = "operations"
USER_COUNT = 20
# The Unix times in milliseconds at which clients have received each text.
Receipts = dict[str, list[float]]


def record_alerts(lines: Iterable[bytes], receipts: Receipts) -> None:
    for line in lines:
        time_ms, event = time.time() * 1000, json.loads(line)
        if event.get("title", "").startswith("URGENT"):
            receipts[event["message"]].append(time_ms)


def create_topic(federation: Federation, user: str) -> Json:
    token = federation.run_command("user", "token", user, f"--config={federation.get_config_path('field')}").strip()
    return json.load(federation.connect_client("field", token).open_response("PUT", "/v1/me/alerts"))


@contextlib.contextmanager
def run_ntfy(federation: Federation, receipts: Receipts) -> Iterator[None]:
    config_path = federation.directory / "client.yml"
    config_path.write_text(f"default-host: http://127.0.0.1:{federation.ports['field']}\n")
    command = ["ntfy", "subscribe", f"--config={config_path}", create_topic(federation, "user-0")["url"]]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        start_thread(record_alerts, process.stdout, receipts)
        try:
            yield
        finally:
            process.kill()


def summarize_delays(receipts: Receipts, start_times_ms: dict[str, float]) -> Json:
    delays_ms = [time_ms - start_ms for body, start_ms in start_times_ms.items() for time_ms in receipts[body]]
    return {"count": len(delays_ms), "median_ms": round(statistics.median(delays_ms)), "max_ms": round(max(delays_ms))}


def measure_alerts(binary: Path, topic_count: int, backlog_count: int) -> None:
    links = [{"name": "link", "a": "hq", "b": "field", "bps": 10_000_000, "latency_ms": 20, "jitter": 0}]
    with create_federation(binary, ["hq", "field"], links) as federation, contextlib.ExitStack() as stack:
        federation.provision_servers({ROOM: ["hq", "field"]})
        for index in range(USER_COUNT):
            federation.create_token("field", f"user-{index}", [ROOM])
        federation.start_servers("hq", "field")
        federation.wait_for_catch_up(["hq", "field"], 300)
        receipts: Receipts = defaultdict(list)
        ntfy_receipts: Receipts = defaultdict(list)
        if shutil.which("ntfy"):
            stack.enter_context(run_ntfy(federation, ntfy_receipts))
        for index in range(topic_count):
            topic = create_topic(federation, f"user-{index % USER_COUNT}")["topic"]
            start_thread(
                record_alerts, federation.connect_client("field").open_response("GET", f"/{topic}/json"), receipts
            )

        sender, texts = federation.connect_client("hq"), load_texts(None)
        for case, order_count in [("single", 10), ("burst", 50), ("overtaking", 3), ("backlog", 1)]:
            if case == "backlog":
                federation.change_link("cut", "link")
                for index in range(backlog_count):
                    sender.send_message(ROOM, "amina", texts[index % len(texts)])
            bodies = [f"{case} order {index}" for index in range(order_count)]
            start_times_ms: dict[str, float] = {}
            start_cpu_s = federation.read_cpu_seconds("field")
            for body in bodies:
                if case == "overtaking":
                    sender.send_message(ROOM, "amina", " ".join(random.sample(texts, 100)), "urgent")
                start_times_ms[body] = time.time() * 1000
                sender.send_message(ROOM, "amina", body, "urgent")
                if case == "backlog":
                    start_times_ms[body] = time.time() * 1000
                    federation.change_link("heal", "link")
                if case != "burst" or body == bodies[-1]:
                    wait_until(lambda body=body: len(receipts[body]) >= topic_count, 300, "every topic has the order")  # type: ignore[misc]
            cpu_s = federation.read_cpu_seconds("field") - start_cpu_s
            federation.wait_for_catch_up(["field"], 600)
            assert all(len(receipts[body]) == topic_count for body in bodies), (
                f"an alert of case={case} is lost or repeated"
            )
            result = {"case": case, "topics": topic_count, "cpu_s": cpu_s} | summarize_delays(receipts, start_times_ms)
            print_result(result | ({"ntfy": summarize_delays(ntfy_receipts, start_times_ms)} if ntfy_receipts else {}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--topics", type=int, default=40)
    parser.add_argument("--backlog", type=int, default=2000)
    arguments = parser.parse_args()
    measure_alerts(arguments.binary, arguments.topics, arguments.backlog)
