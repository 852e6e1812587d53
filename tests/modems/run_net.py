"""Runs Thicket servers on real modems that share one channel, and prints what was delivered and when.

The exit status is 1 unless every message is shown once, unaltered and in order at every running station.
"""

import argparse
import json
import math
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from http.client import HTTPException
from itertools import combinations
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import numpy as np
from modems import FIRST_CONTROL_PORT, PROFILES, START_TIMEOUT_S, Rig, format_radio, is_listening, wait_until

THICKET = os.environ.get("THICKET", "thicket")
DEFAULT_TEXT = Path(__file__).parents[2] / "crates/thicket-codec/tests/data/operational.txt"
FIRST_HTTP_PORT = 8500


@dataclass
class Message:
    station: int
    body: str
    sent_s: float


@dataclass
class Station:
    index: int
    config_path: str
    process: subprocess.Popen[bytes]
    token: str = ""
    # The message ID, the body and the time of each message, in the order shown.
    shown: list[tuple[str, str, float]] = field(default_factory=list)
    last_event_id: str = ""

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output([THICKET, *arguments, "--config", self.config_path], text=True)

    def build_request(self, path: str, body: bytes | None = None) -> Request:
        url = f"http://127.0.0.1:{FIRST_HTTP_PORT + self.index}/v1/{path}"
        return Request(url, body, {"Authorization": f"Bearer {self.token}"})

    def post_message(self, body: str, priority: str = "normal") -> str:
        """Returns the message's ID."""
        content = json.dumps({"body": body, "priority": priority}).encode()
        with urlopen(self.build_request("rooms/operations/messages", content)) as response:
            return str(json.load(response)["message_id"])

    def record_events(self) -> None:
        request = self.build_request("events")
        if self.last_event_id:
            request.add_header("Last-Event-ID", self.last_event_id)
        with suppress(OSError, HTTPException), urlopen(request) as stream:
            event_name = b""
            for line in stream:
                if line.startswith(b"event:"):
                    event_name = line.removeprefix(b"event:").strip()
                elif line.startswith(b"id:"):
                    self.last_event_id = line.removeprefix(b"id:").strip().decode()
                elif line.startswith(b"data:") and event_name == b"message":
                    message = json.loads(line.removeprefix(b"data:"))
                    self.shown.append((message["message_id"], message["body"], time.monotonic()))


def draw_hidden_pairs(station_count: int, share: float, generator: random.Random) -> list[tuple[int, int]]:
    """Neighbours on a ring always hear each other, so the net stays connected without any one station."""
    pairs = list(combinations(range(station_count), 2))
    candidates = [(a, b) for a, b in pairs if b - a not in (1, station_count - 1)]
    return generator.sample(candidates, min(len(candidates), round(share * len(pairs))))


def format_federation(
    profile: str, station_count: int, hidden_pairs: list[tuple[int, int]], faster_profiles: Sequence[str] = ()
) -> str:
    indexes, names = range(station_count), [f"camp-{index}" for index in range(station_count)]
    lines = [f"[[camps]]\nname = '{names[index]}'\nlisten = '127.0.0.1:{FIRST_HTTP_PORT + index}'" for index in indexes]
    lines += ["[[rooms]]\nname = 'operations'", f"[[nets]]\nname = 'net'\nprofile = '{profile}'\nstations = {names}"]
    lines.append(f"hidden = {[[names[a], names[b]] for a, b in hidden_pairs]}")
    lines += [f"radios.{names[index]}.{format_radio(profile, index)}" for index in indexes]
    if faster_profiles:
        lines.append(f"faster_profiles = {list(faster_profiles)}")
        lines += [f"radios.{names[index]}.kiss.control_port = {FIRST_CONTROL_PORT + 2 * index}" for index in indexes]
    return "\n".join(lines) + "\n"


def provision_camps(rig: Rig, federation_text: str) -> None:
    (rig.directory / "federation.toml").write_text(federation_text)
    command = [THICKET, "provision", "federation.toml", "--out", "site"]
    subprocess.run(command, check=True, cwd=rig.directory, stdout=subprocess.DEVNULL)


def start_stations(rig: Rig, indexes: Sequence[int], log_level: str, killed: Station | None = None) -> list[Station]:
    """A camp keeps the files of its first start. The one that was `killed` continues its events."""
    stations, new_indexes = [], [index for index in indexes if not (rig.directory / f"camp-{index}").exists()]
    for index in indexes:
        if index in new_indexes:
            shutil.copytree(rig.directory / f"site/camps/camp-{index}", rig.directory / f"camp-{index}")
        path = str(rig.directory / f"camp-{index}/thicket.toml")
        command = [THICKET, "serve", "--config", path, "--log-level", log_level]
        stations.append(Station(index, path, rig.start_process(f"camp-{index}", command)))
    if not wait_until(lambda: all(is_listening(FIRST_HTTP_PORT + index) for index in indexes), START_TIMEOUT_S):
        raise SystemExit(f"a server did not start; see {rig.directory}/camp-*.log")
    for station in stations:
        if station.index in new_indexes:
            station.run_command("user", "add", "operator", "--room", "operations")
        station.token = station.run_command("user", "token", "operator").split()[-1]
        if killed and killed.index == station.index:
            station.shown, station.last_event_id = killed.shown, killed.last_event_id
        threading.Thread(target=station.record_events, daemon=True).start()
    return stations


def check_deliveries(messages: dict[str, Message], stations: list[Station]) -> dict[str, Any]:
    """`stations` are those that still run. A killed station's message is due only if one of them has it."""
    indexes = {station.index for station in stations}
    known_ids = {message_id for station in stations for message_id, _, _ in station.shown}
    due = {key: message for key, message in messages.items() if message.station in indexes or key in known_ids}
    latencies_s, violations = [], []
    for station in stations:
        counts, latest_s = Counter(message_id for message_id, _, _ in station.shown), dict[int, float]()
        for message_id, body, shown_s in station.shown:
            message = messages.get(message_id)
            if not message or counts[message_id] > 1 or body != message.body:
                violations.append(f"camp-{station.index} shows {message_id} twice, altered or without a send")
                continue
            if message.sent_s < latest_s.get(message.station, 0):
                violations.append(f"camp-{station.index} shows {message_id} out of order")
            latest_s[message.station] = message.sent_s
            if message.station != station.index:
                latencies_s.append(shown_s - message.sent_s)
    percentiles = np.percentile(latencies_s or [np.nan], [50, 90, 100]).round(1).tolist()
    return {
        "expected": sum(len(indexes - {message.station}) for message in due.values()),
        "delivered": len(latencies_s),
        **dict(zip(("p50_s", "p90_s", "max_s"), percentiles, strict=True)),
        "violations": violations,
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="must not exist; receives logs and result.json")
    parser.add_argument("--profile", choices=PROFILES, default="direwolf-1200")
    parser.add_argument("--faster-profiles", choices=PROFILES, nargs="*", default=[], help="for Mercury")
    parser.add_argument("--stations", type=int, default=6)
    parser.add_argument("--hidden-share", type=float, default=0.2, help="of the pairs of stations")
    parser.add_argument("--start-s", type=float, default=180, help="time for the net to form")
    parser.add_argument("--idle-s", type=float, default=120, help="further time without messages")
    parser.add_argument("--chat-s", type=float, default=360)
    parser.add_argument("--interval-s", type=float, default=2, help="mean time between messages, of all stations")
    parser.add_argument("--kill-at-s", type=float, help="time into the chat at which the busiest station is killed")
    parser.add_argument("--downtime-s", type=float, default=math.inf, help="time after which it starts again")
    parser.add_argument("--timeout-s", type=float, default=600, help="for the last deliveries")
    parser.add_argument("--text", type=Path, default=DEFAULT_TEXT, help="one message a line")
    parser.add_argument("--log-level", default="info", help="of the servers; trace logs each frame")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def run_net(rig: Rig, arguments: argparse.Namespace) -> dict[str, Any]:
    generator, bodies = random.Random(arguments.seed), arguments.text.read_text(encoding="utf-8-sig").splitlines()
    hidden_pairs = draw_hidden_pairs(arguments.stations, arguments.hidden_share, generator)
    hears = ~np.eye(arguments.stations, dtype=bool)
    for a, b in hidden_pairs:
        hears[a, b] = hears[b, a] = False
    provision_camps(rig, format_federation(arguments.profile, len(hears), hidden_pairs, arguments.faster_profiles))
    channel = rig.start_modems(arguments.profile, hears)
    stations, start_s = start_stations(rig, range(arguments.stations), arguments.log_level), time.monotonic()
    time.sleep(arguments.start_s + arguments.idle_s)

    messages: dict[str, Message] = {}
    refused_count, killed_station, chat_start_s = 0, None, time.monotonic()
    offset_s, killed = 0.0, None
    while offset_s < arguments.chat_s:
        time.sleep(max(0, chat_start_s + offset_s - time.monotonic()))
        if killed_station is None and arguments.kill_at_s is not None and offset_s >= arguments.kill_at_s:
            killed_station = channel.find_busiest_station(chat_start_s)
            killed = stations.pop(killed_station)
            killed.process.kill()
        if killed and offset_s >= arguments.kill_at_s + arguments.downtime_s:
            stations += start_stations(rig, [killed.index], arguments.log_level, killed)
            killed = None
        station = generator.choice(stations)
        message = Message(station.index, generator.choice(bodies), time.monotonic())
        try:
            messages[station.post_message(message.body)] = message
        except HTTPError:
            refused_count += 1
        offset_s += generator.expovariate(1 / arguments.interval_s)

    def is_complete() -> bool:
        result = check_deliveries(messages, stations)
        return bool(result["delivered"] >= result["expected"])

    wait_until(is_complete, arguments.timeout_s)
    for station in stations:
        (rig.directory / f"camp-{station.index}.status").write_text(station.run_command("status"))
    history = {
        "start_s": start_s,
        "transmissions": [asdict(item) for item in channel.transmissions],
        "messages": {message_id: asdict(message) for message_id, message in messages.items()},
        "shown": {station.index: station.shown for station in stations},
    }
    (rig.directory / "history.json").write_text(json.dumps(history))
    idle_start_s = start_s + arguments.start_s
    return check_deliveries(messages, stations) | {
        "refused": refused_count,
        "hidden_pairs": hidden_pairs,
        "killed_station": killed_station,
        "idle": channel.summarize_interval(idle_start_s, chat_start_s),
        "chat": channel.summarize_interval(chat_start_s, time.monotonic()),
        "channel_lag_s": round(channel.max_lag_s, 2),
    }


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    with Rig(arguments.output_directory) as rig:
        result = run_net(rig, arguments)
    (arguments.output_directory / "result.json").write_text(json.dumps(result))
    print(json.dumps(result))
    sys.exit(bool(result["violations"] or result["refused"] or result["delivered"] < result["expected"]))


if __name__ == "__main__":
    main()
