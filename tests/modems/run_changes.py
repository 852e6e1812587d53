"""Changes a network of real modems while it carries messages, and prints how long that took.

`join` adds a ninth station to a net while another one is off, which then returns with its old files. `retune` moves a
team's one radio between two nets. The exit status is 1 if a message is lost.
"""

import argparse
import json
import random
import sys
import time
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import numpy as np
from modems import PROFILES, Rig, format_radio, wait_until
from run_net import DEFAULT_TEXT, FIRST_HTTP_PORT, Message, Station, format_federation, provision_camps, start_stations

TIMEOUT_S = 900


class Chat:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.generator, self.interval_s = random.Random(arguments.seed), arguments.interval_s
        self.bodies = DEFAULT_TEXT.read_text(encoding="utf-8-sig").splitlines()
        self.messages: dict[str, Message] = {}

    def post_message(self, station: Station, priority: str = "normal") -> str:
        message = Message(station.index, self.generator.choice(self.bodies), time.monotonic())
        self.messages[message_id := station.post_message(message.body, priority)] = message
        return message_id

    def post_messages(self, stations: list[Station], duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            self.post_message(self.generator.choice(stations))
            time.sleep(self.generator.expovariate(1 / self.interval_s))

    def time_order(self, sender: Station, receiver: Station, other_stations: list[Station]) -> float:
        """Returns the latency of an urgent message, while `other_stations` go on posting."""
        message_id = self.post_message(sender, "urgent")
        sent_s = self.messages[message_id].sent_s
        while not (times_s := [shown_s for shown_id, _, shown_s in receiver.shown if shown_id == message_id]):
            if time.monotonic() > sent_s + TIMEOUT_S:
                return float("inf")
            self.post_messages(other_stations, 0.1)
        return round(times_s[0] - sent_s, 1)

    def count_missing(self, stations: list[Station]) -> int:
        """Waits for the last deliveries."""

        def count_at(station: Station) -> int:
            with urlopen(station.build_request("rooms/operations/messages?limit=1000")) as response:
                shown_ids = {message["message_id"] for message in json.load(response)["messages"]}
            return len(self.messages.keys() - shown_ids)

        wait_until(lambda: not any(map(count_at, stations)), TIMEOUT_S)
        return sum(map(count_at, stations))


def run_join(rig: Rig, arguments: argparse.Namespace, chat: Chat) -> dict[str, Any]:
    provision_camps(rig, format_federation(arguments.profile, 8, []))
    channel = rig.start_modems(arguments.profile, ~np.eye(9, dtype=bool))
    stations = start_stations(rig, range(8), arguments.log_level)
    time.sleep(arguments.start_s)
    chat.post_messages(stations, 60)
    stopped_station = stations.pop(5)
    stopped_station.process.terminate()
    chat.post_messages(stations, 30)

    provision_camps(rig, format_federation(arguments.profile, 9, []))
    stations[3].run_command("roster", "apply", str(rig.directory / "site/roster-updates.txt"))
    change_s = time.monotonic()
    chat.post_messages(stations, 30)
    [new_station] = start_stations(rig, [8], arguments.log_level)
    result: dict[str, Any] = {"order_to_new_station_s": chat.time_order(stations[0], new_station, stations)}
    chat.post_messages([*stations, new_station], 30)
    [old_station] = start_stations(rig, [stopped_station.index], arguments.log_level)
    result["order_from_new_to_returned_station_s"] = chat.time_order(new_station, old_station, stations)
    result["missing"] = chat.count_missing([*stations, new_station, old_station])
    for name, is_later in (("bystander_max_before_s", False), ("bystander_max_after_s", True)):
        shown = ((chat.messages[key], shown_s) for station in stations for key, _, shown_s in station.shown)
        indexes = {station.index for station in stations}
        result[name] = max(
            round(shown_s - message.sent_s, 1)
            for message, shown_s in shown
            if message.station in indexes and (message.sent_s > change_s) == is_later
        )
    return result | {"messages": len(chat.messages), "channel_lag_s": round(channel.max_lag_s, 2)}


def run_retune(rig: Rig, arguments: argparse.Namespace, chat: Chat) -> dict[str, Any]:
    """Camps 0 and 3 share a link, and each has a net with two further camps. Camp 6 is the team."""
    groups, team = [[0, 1, 2], [3, 4, 5]], 6
    lines = ["rooms = [{ name = 'operations' }]"]
    lines.append("links = [{ a = 'camp-0', b = 'camp-3', bps = 2000, latency_ms = 700, jitter = 1.0 }]")
    for index in range(team + 1):
        address = f"127.0.0.1:{FIRST_HTTP_PORT + index}"
        lines.append(f"[[camps]]\nname = 'camp-{index}'\nlisten = '{address}'\naddress = '{address}'")
    lines.append("mobile = true")
    hears = np.zeros((team + 1, team + 1), dtype=bool)
    for number, group in enumerate(groups):
        names = [f"camp-{index}" for index in [*group, team]]
        lines.append(f"[[nets]]\nname = 'net-{number}'\nprofile = '{arguments.profile}'\nstations = {names}")
        lines += [f"radios.camp-{index}.{format_radio(arguments.profile, index)}" for index in [*group, team]]
        hears[np.ix_(group, group)] = ~np.eye(len(group), dtype=bool)

    def tune_radio(group: list[int]) -> None:
        hears[team, :] = hears[:, team] = np.isin(range(team + 1), group)

    tune_radio(groups[0])
    provision_camps(rig, "\n".join(lines))
    channel = rig.start_modems(arguments.profile, hears)
    stations, latencies_s = start_stations(rig, range(team + 1), arguments.log_level), []
    time.sleep(arguments.start_s)
    for number in (1, 0, 1, 0):
        chat.post_messages(stations, 60)
        tune_radio(groups[number])
        latencies_s.append(chat.time_order(stations[0], stations[team], stations[:team]))
    lag_s = round(channel.max_lag_s, 2)
    return {"order_after_retuning_s": latencies_s, "missing": chat.count_missing(stations), "channel_lag_s": lag_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("change", choices=("join", "retune"))
    parser.add_argument("output_directory", type=Path, help="must not exist; receives the logs")
    parser.add_argument("--profile", choices=PROFILES, default="direwolf-1200")
    parser.add_argument("--start-s", type=float, default=150, help="time for the nets to form")
    parser.add_argument("--interval-s", type=float, default=3, help="mean time between messages, of all stations")
    parser.add_argument("--log-level", default="info", help="of the servers; trace logs each frame")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    with Rig(arguments.output_directory) as rig:
        result = (run_join if arguments.change == "join" else run_retune)(rig, arguments, Chat(arguments))
    print(json.dumps(result))
    sys.exit(result["missing"] > 0)


if __name__ == "__main__":
    main()
