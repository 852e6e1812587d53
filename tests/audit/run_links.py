"""Checks on real servers that no message crosses a link twice, and that a healthy path meets the latency bound.

The proxy records every frame, and each receiver's trace names the messages in it. Exits with status 1 on a violation.
"""

import copy
import json
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from clients import post_message, read_events, send_messages
from faults import FaultInjector
from federation import CONFIGURED_ROOMS, Variant, build_parser, run_federation, wait_until
from links import JITTER, LOSS

SETTLING_S = 300  # On the protocol's clock.
ROUND_COUNT = 3
FAULT_KINDS = ["kill_server", "pause_server", "cut_links", "cut_one_direction"]


class RecordingInjector(FaultInjector):
    def kill_server(self, server):
        self.record["kills"].append({"server": server.name, "time": time.time()})
        super().kill_server(server)


def record_frame(record, link, sender, datagram):
    """Returns whether the frame is lost."""
    offer_time, byte_count = link.offered_frames[sender][-1]
    frame = dict(link="-".join(link.ends), sender=sender, fingerprint=int.from_bytes(datagram[-4:]), time=offer_time)
    frame.update(airtime=byte_count * 8 / link.bps / record["time_scale"])
    record["frames"].append(dict(frame, max_latency=link.latency_ms / 1000 * (1 + JITTER) / record["time_scale"]))
    return random.random() < record["loss"]


def read_traces(servers, event):
    for name, server in servers.items():
        for entry in map(json.loads, server.trace_path.read_text().splitlines()):
            if entry["event"] == event and entry["messages"]:
                yield dict(entry, server=name, time=entry["unix_time_us"] / 1e6)


def list_arrivals(servers, record):
    """Returns one entry for each message in each frame, with that frame as the proxy has seen it."""
    frames = {(frame["link"], frame["fingerprint"]): frame for frame in record["frames"]}
    return [
        dict(entry, message_id=message_id, frame=frames[entry["link"], entry["fingerprint"]])
        for entry in read_traces(servers, "arrive")
        for message_id in entry["messages"]
    ]


def check_crossings(record):
    """A frame counts as lost if it exceeded its link's delay and was dropped, or if its receiver was killed at once."""

    def is_lost(arrival):
        frame, kills = arrival["frame"], (kill for kill in record["kills"] if kill["server"] == arrival["server"])
        is_overdue = arrival["time"] > frame["time"] + frame["airtime"] + frame["max_latency"]
        is_killed = any(abs(kill["time"] - arrival["time"]) < record["tolerance_s"] for kill in kills)
        return (arrival["is_late"] and is_overdue) or is_killed

    counts = Counter((entry["link"], entry["message_id"]) for entry in record["arrivals"] if not is_lost(entry))
    for (link, message_id), count in counts.items():
        if count > 1:
            yield f"{message_id} has crossed link {link} {count} times"


def check_unasked_transmissions(record):
    """A station transmits a message unasked once on each of its nets, in each of its starts."""
    counts = Counter(
        (entry["server"], sum(start < entry["time"] for start in record["start_times"][entry["server"]]), message_id)
        for entry in record["unasked"]
        for message_id in entry["messages"]
    )
    for (server, _, message_id), count in counts.items():
        if count > record["net_counts"][server]:
            yield f"station {server} has transmitted {message_id} unasked {count} times"


def compute_hop_bound(record, arrival, ready_time):
    """Returns the formula of docs/protocol/latency-bound.md, for a message that is ready since `ready_time`."""
    frame, idle_time, queued_airtime = arrival["frame"], 0, 0
    for other in record["frames"]:
        if (other["link"], other["sender"]) == (frame["link"], frame["sender"]) and other["time"] <= frame["time"]:
            airtime = other["airtime"] / 0.995 + 0.001 / record["time_scale"]
            if other["time"] < ready_time:
                idle_time = max(idle_time, other["time"]) + airtime
            else:
                queued_airtime += airtime
    return frame["max_latency"] + max(0, idle_time - ready_time) + queued_airtime + record["tolerance_s"]


def check_healthy_paths(record):
    """Each message follows one tree, and each server shows it within the sum of the bounds of its hops."""
    for send in record["healthy_sends"]:
        arrivals = {entry["server"]: entry for entry in record["arrivals"] if entry["message_id"] == send["message_id"]}
        links = {arrival["link"] for arrival in arrivals.values()}
        if not any(links <= set(tree) for tree in record["trees"]):
            yield f"{send['message_id']} has crossed {sorted(links)}, which are in none of {record['trees']}"
        ready_times, deadlines = {send["server"]: send["start"]}, {send["server"]: send["end"]}
        for arrival in sorted(arrivals.values(), key=lambda arrival: arrival["time"]):
            server, sender = arrival["server"], arrival["frame"]["sender"]
            bound = compute_hop_bound(record, arrival, ready_times[sender])
            ready_times[server], deadlines[server] = arrival["time"], deadlines[sender] + bound
            if (excess_s := (send["shown_times"][server] - deadlines[server]) * record["time_scale"]) > 0:
                yield f"server {server} has shown {send['message_id']} {excess_s:.1f} s after the bound"


def insert_crossing(record):
    record["arrivals"] += [dict(record["arrivals"][0], is_late=False, time=0)] * 2


def insert_transmission(record):
    record["unasked"] += record["unasked"][:1] * 2


def insert_delay(record):
    """Each server shows the first message one slow hop later."""
    shown_times = record["healthy_sends"][0]["shown_times"]
    delay = max(frame["max_latency"] for frame in record["frames"]) + 2 * record["tolerance_s"]
    shown_times.update({server: shown_time + delay for server, shown_time in shown_times.items()})


def list_tree_links(servers):
    """Returns the names of the links of each tree."""
    reports = [json.loads(server.run_command("status", "--json")) for server in servers.values()]
    trees = [[] for _ in reports[0]["node"]["trees"]]
    for report in reports:
        for links, tree in zip(trees, report["node"]["trees"], strict=True):
            links += [] if tree["parent"] is None else [report["links"][tree["parent"]]["name"]]
    return trees


def find_shown_time(record, server, message_id):
    events = (event for feed in record["feeds"].get(server, []) for event in feed)
    return next((event["time"] for event in events if event["message_id"] == message_id), None)


def send_alone(servers, record, origin):
    """Returns the attempt, once every server has shown its message."""
    key = f"alone {len(record['attempts'])}"
    status = post_message(origin, record, dict(key=key, room="operations", body=key, priority="normal"))
    assert status == 201, f"server {origin.name} has answered a send with status={status}"
    send = record["attempts"][-1]
    wait_until(lambda: all(find_shown_time(record, name, send["message_id"]) for name in servers), key, 300)
    return dict(send, shown_times={name: find_shown_time(record, name, send["message_id"]) for name in servers})


def run_healthy_rounds(servers, record):
    """The first message of each origin starts its log, and is outside the bound."""
    for origin in servers.values():
        send_alone(servers, record, origin)
    for _ in range(10):
        record["trees"] = list_tree_links(servers)
        time.sleep(SETTLING_S / record["time_scale"])
        if list_tree_links(servers) == record["trees"]:
            sends = [send_alone(servers, record, origin) for origin in [*servers.values()] * ROUND_COUNT]
            if list_tree_links(servers) == record["trees"]:
                return sends
    raise TimeoutError("the trees have changed in each of 10 attempts")


def run_faults(options, servers, links, record, pool):
    record["loss"], stop, tasks = LOSS, threading.Event(), []
    try:
        for name, server in servers.items():
            generator = random.Random(f"{options.seed} {name}")
            tasks.append(pool.submit(send_messages, server, record, "http", generator, stop, threading.Event()))
        injector = RecordingInjector([*servers.values()], None, links, record, random.Random(options.seed), stop)
        tasks.append(pool.submit(injector.inject_faults, FAULT_KINDS))
        time.sleep(options.load_seconds)
    finally:
        stop.set()
    for task in tasks:
        task.result()
    sends = [send for send in record["attempts"] if send["status"] == 201 and send["room"] == "operations"]
    expected_ids = {send["message_id"] for send in sends}

    def has_all_messages(feeds):
        return expected_ids <= {event["message_id"] for feed in feeds for event in feed}

    wait_until(lambda: all(map(has_all_messages, record["feeds"].values())), "delivery", 600)


def record_run(options, directory):
    record = dict(attempts=[], feeds={}, faults=[], kills=[], frames=[], healthy_sends=[], loss=0)
    record.update(rooms=CONFIGURED_ROOMS, changing_room=None)
    record.update(time_scale=options.time_scale, tolerance_s=options.scheduling_tolerance_s)
    variant, stop = Variant(has_budgets=False, has_traces=True), threading.Event()
    with (
        ThreadPoolExecutor(32) as pool,
        run_federation(options, directory, record, variant) as (servers, links),
    ):
        try:
            for link in (link for link in links if link.offered_frames):
                link.drop_filter = partial(record_frame, record, link)
            for name, server in servers.items():
                pool.submit(read_events, server, record, random.Random(name), stop)
            if not options.nets:
                record["healthy_sends"] = run_healthy_rounds(servers, record)
            run_faults(options, servers, links, record, pool)
        finally:
            stop.set()
    record.update(arrivals=list_arrivals(servers, record), unasked=list(read_traces(servers, "unasked")))
    record["net_counts"] = {name: len(server.net_reservations) for name, server in servers.items()}
    return record


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--load-seconds", type=float, default=120, help="real duration of the load and the faults")
    parser.add_argument("--nets", action="store_true", help="check transmissions on nets instead of the bound")
    parser.add_argument(
        "--scheduling-tolerance-s", type=float, default=0.1, help="real time for each hop's fsync and scheduling"
    )
    options, violation_count = parser.parse_args(), 0
    with tempfile.TemporaryDirectory(prefix="thicket-audit-") as directory:
        record = record_run(options, Path(directory))
    print("Faults:", dict(Counter(fault["kind"] for fault in record["faults"])))
    print(", ".join(f"{name}: {len(record[name])}" for name in ("arrivals", "unasked", "healthy_sends")))
    for check, insert_defect in [
        (check_crossings, insert_crossing),
        (check_unasked_transmissions, insert_transmission) if options.nets else (check_healthy_paths, insert_delay),
    ]:
        violations = list(check(record))
        print(f"{check.__name__}: {len(violations)} violations", *violations[:8], sep="\n    ")
        violation_count += len(violations)
        insert_defect(defective_record := copy.deepcopy(record))
        assert any(check(defective_record)), f"{check.__name__} does not detect {insert_defect.__name__}"
    return min(violation_count, 1)


if __name__ == "__main__":
    sys.exit(main())
