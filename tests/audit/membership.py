"""Leaves and rejoins an invite-only room during the load. The room's first server stays, and invites the others."""

import itertools
import time

from clients import post_message
from federation import USER


def invite_former_members(server, record, stop):
    room = record["changing_room"]
    while not stop.wait(1):
        status, details, _ = server.send_request("GET", f"/rooms/{room}")
        if status == 200:
            for name in set(record["rooms"][room]) - set(details["servers"]):
                server.send_request("POST", f"/rooms/{room}/invite", {"user": f"{USER}@{name}"})


def change_membership(server, record, generator, load_end, stop):
    """Joins, writes and leaves until `load_end` is set, and from then on only joins."""
    room, indexes = record["changing_room"], itertools.count()
    join_intervals = []  # The start and end of each acknowledged join since the last attempt to leave.

    def request_change(action):
        start = time.time()
        is_acknowledged = server.send_request("POST", f"/rooms/{room}/{action}")[0] // 100 == 2
        if action == "leave":
            join_intervals.clear()
        elif is_acknowledged:
            join_intervals.append((start, time.time()))
        return is_acknowledged

    def send_message(**fields):
        key = f"{server.name} membership {next(indexes)}"
        post_message(server, record, dict(key=key, room=room, body=key, priority="normal", **fields))

    while not stop.wait(0.5):
        if request_change("join") and not load_end.wait(generator.expovariate(1)):
            send_message(join_intervals=list(join_intervals))
            if server.name != record["rooms"][room][0] and generator.random() < 0.3 and request_change("leave"):
                send_message(has_left=True)
