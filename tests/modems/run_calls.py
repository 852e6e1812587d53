"""Runs a hub and its stations on real Mercury modems in ARQ mode, and cuts one call in the middle of a frame.

The exit status is 1 unless that cut took place, and every message is shown once, unaltered and in order everywhere.
"""

import argparse
import json
import random
import socket
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from modems import FIRST_CONTROL_PORT, Rig, wait_until
from run_net import DEFAULT_TEXT, FIRST_HTTP_PORT, Message, check_deliveries, provision_camps, start_stations

FIRST_TAP_PORT = 8400
END_OF_FRAME = b"\xc0"
MIN_CUT_FRAME_BYTES = 40


class Tap:
    """Logs both ports between a server and its modem. Once armed, it aborts a call after half of a received frame."""

    def __init__(self, index: int, log_path: Path) -> None:
        self.index, self.log_path = index, log_path
        self.is_armed, self.is_discarding, self.cut_s = False, False, 0.0
        self.modem_sockets: dict[int, socket.socket] = {}
        self.call_count = 0
        for offset in (0, 1):
            listener = socket.create_server(("127.0.0.1", FIRST_TAP_PORT + 2 * index + offset))
            threading.Thread(target=self.accept_clients, args=(listener, offset), daemon=True).start()

    def accept_clients(self, listener: socket.socket, offset: int) -> None:
        while True:
            client = listener.accept()[0]
            modem = socket.create_connection(("127.0.0.1", FIRST_CONTROL_PORT + 2 * self.index + offset))
            self.modem_sockets[offset] = modem
            for ends in ((client, modem, False), (modem, client, True)):
                threading.Thread(target=self.copy_bytes, args=(*ends, offset), daemon=True).start()

    def copy_bytes(self, source: socket.socket, target: socket.socket, is_from_modem: bool, offset: int) -> None:
        with suppress(OSError), source, target:
            while data := source.recv(65_536):
                text = f"{len(data)} bytes, {data.count(END_OF_FRAME)} frames" if offset else data.decode().split("\r")
                with self.log_path.open("a") as log:
                    print(f"{time.monotonic():.1f} camp-{self.index} {'<' if is_from_modem else '>'} {text}", file=log)
                if is_from_modem and offset:
                    data = self.cut_data(data)
                elif is_from_modem and (b"\r" + data).count(b"\rCONNECTED"):
                    self.call_count, self.is_discarding = self.call_count + 1, False
                target.sendall(data)

    def cut_data(self, data: bytes) -> bytes:
        frame_bytes = data.find(END_OF_FRAME)
        if self.is_armed and frame_bytes >= MIN_CUT_FRAME_BYTES:
            self.is_armed, self.is_discarding, self.cut_s = False, True, time.monotonic()
            self.modem_sockets[0].sendall(b"ABORT\r")
            return data[: frame_bytes // 2]
        return b"" if self.is_discarding else data


def format_federation(camp_count: int) -> str:
    def format_dial(index: int) -> str:
        settings = f"driver = 'vara', tcp = '127.0.0.1:{FIRST_TAP_PORT + 2 * index}', address = 'CAMP{index}'"
        return f"{{ {settings}, setup = ['BUSYDETECT ON'] }}"

    lines = [f"[[camps]]\nname = 'camp-{i}'\nlisten = '127.0.0.1:{FIRST_HTTP_PORT + i}'" for i in range(camp_count)]
    lines.append("[[rooms]]\nname = 'operations'")
    for index in range(1, camp_count):
        lines.append(f"[[links]]\na = 'camp-0'\nb = 'camp-{index}'\nbps = 1000\nlatency_ms = 500")
        lines += ["frame_overhead_bytes = 3", f"a_dial = {format_dial(0)}", f"b_dial = {format_dial(index)}"]
    return "\n".join(lines) + "\n"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="must not exist; receives logs and result.json")
    parser.add_argument("--stations", type=int, default=3, help="without the hub")
    parser.add_argument("--messages", type=int, default=100)
    parser.add_argument("--start-s", type=float, default=600, help="time for the first calls")
    parser.add_argument("--interval-s", type=float, default=6, help="mean time between messages, of all camps")
    parser.add_argument("--timeout-s", type=float, default=1800, help="for the last deliveries")
    parser.add_argument("--log-level", default="info", help="of the servers; trace logs each frame")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def run_calls(rig: Rig, arguments: argparse.Namespace) -> dict[str, Any]:
    generator, bodies = random.Random(arguments.seed), DEFAULT_TEXT.read_text(encoding="utf-8-sig").splitlines()
    indexes = range(arguments.stations + 1)
    provision_camps(rig, format_federation(len(indexes)))
    channel = rig.start_modems("mercury-datac3", ~np.eye(len(indexes), dtype=bool))
    taps = [Tap(index, rig.directory / "modems.log") for index in indexes]
    stations = start_stations(rig, indexes, arguments.log_level)
    time.sleep(arguments.start_s)

    messages: dict[str, Message] = {}
    start_s = time.monotonic()
    for index in range(arguments.messages):
        taps[0].is_armed |= index == arguments.messages // 3
        station = generator.choice(stations)
        message = Message(station.index, generator.choice(bodies), time.monotonic())
        messages[station.post_message(message.body)] = message
        time.sleep(generator.expovariate(1 / arguments.interval_s))

    def is_complete() -> bool:
        result = check_deliveries(messages, stations)
        return bool(result["delivered"] >= result["expected"])

    wait_until(is_complete, arguments.timeout_s)
    for station in stations:
        (rig.directory / f"camp-{station.index}.status").write_text(station.run_command("status", "--json"))
    return check_deliveries(messages, stations) | {
        "cut_at_s": round(taps[0].cut_s - start_s) if taps[0].cut_s else None,
        "calls": taps[0].call_count,
        "chat": channel.summarize_interval(start_s, time.monotonic()),
        "channel_lag_s": round(channel.max_lag_s, 2),
    }


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    with Rig(arguments.output_directory) as rig:
        result = run_calls(rig, arguments)
    (arguments.output_directory / "result.json").write_text(json.dumps(result))
    print(json.dumps(result))
    sys.exit(bool(result["violations"] or result["cut_at_s"] is None or result["delivered"] < result["expected"]))


if __name__ == "__main__":
    main()
