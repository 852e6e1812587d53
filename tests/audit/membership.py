"""Leaves and rejoins an invite-only room during the load. The room's first server stays, and invites the others."""

import itertools

from clients import post_message, request_change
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

    def list_servers():
        return server.send_request("GET", f"/rooms/{room}")[1].get("servers", [])

    def send_message(**fields):
        key = f"{server.name} membership {next(indexes)}"
        due_servers = list_servers()
        post_message(server, record, dict(key=key, room=room, body=key, priority="normal", **fields))
        record["due_servers"][key] = [name for name in list_servers() if name in due_servers]

    while not stop.wait(0.5):
        if request_change(server, record, room, "join") and not load_end.wait(generator.expovariate(1)):
            send_message()
            is_leaving = server.name != record["rooms"][room][0] and generator.random() < 0.3
            if is_leaving and request_change(server, record, room, "leave"):
                send_message(has_left=True)
