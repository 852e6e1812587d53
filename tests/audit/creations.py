"""Creates rooms of every kind during the load, invites to them and writes in them, as a separate user."""

import itertools
import time

from clients import read_history
from federation import SERVER_NAMES

CREATOR = "paul"
RECENT_ROOM_COUNT = 8


def create_creator_accounts(servers):
    for server in servers.values():
        server.returning_users.append(CREATOR)
        server.create_account(CREATOR)


def record_request(client, entries, path, content, **fields):
    entry = dict(fields, server=client.name, start=time.time())
    status, reply, _ = client.send_request("POST", path, content)
    entries.append(entry := {"room": reply.get("room"), **entry, "end": time.time(), "status": status})
    return entry, reply


def create_room(client, record, generator, name):
    access = generator.choice(["open", "invite_only", "invite_only", "direct"])
    invitees = generator.sample(SERVER_NAMES.replace(client.name, ""), 1 if access == "direct" else 2)
    is_signed = access != "direct" and generator.random() < 0.4
    content = dict(name=name * (access != "direct"), access=access, signed=is_signed)
    content["invite"] = [f"{CREATOR}@{invitee}" for invitee in invitees if access != "open"]
    fields = dict(invitees=invitees, access=access, signed=is_signed)
    return record_request(client, record["creations"], "/rooms", content, **fields)[0]["room"]


def send_message(client, record, generator, room, body):
    """Records with the message the servers that its origin has just listed for the room."""
    due_servers = client.send_request("GET", f"/rooms/{room}")[1].get("servers", [])
    content = dict(body=body, priority=generator.choice(["normal", "normal", "urgent"]))
    fields = dict(content, room=room, due_servers=due_servers)
    entry, reply = record_request(client, record["created_sends"], f"/rooms/{room}/messages", content, **fields)
    entry["message_id"] = reply.get("message_id")


def list_offered_rooms(record, server_name):
    """Returns the rooms that the server created or was asked to join, oldest first."""
    entries = (entry for entry in record["creations"] + record["invitations"] if entry["room"])
    rooms = (entry["room"] for entry in entries if server_name in [entry["server"], *entry["invitees"]])
    return list(dict.fromkeys(rooms))


def use_new_rooms(client, record, generator, stop):
    """Nobody leaves these rooms, so a server that is listed once stays a member."""
    for index in itertools.count():
        if stop.wait(generator.expovariate(0.5)):
            return
        name, rooms = f"{client.name} new {index}", list_offered_rooms(record, client.name)[-RECENT_ROOM_COUNT:]
        if not rooms or generator.random() < 0.08:
            room = create_room(client, record, generator, name)
        else:
            client.send_request("POST", f"/rooms/{(room := generator.choice(rooms))}/join")
        if room and generator.random() < 0.2:
            invitee = generator.choice(SERVER_NAMES)
            content, fields = {"user": f"{CREATOR}@{invitee}"}, dict(room=room, invitees=[invitee])
            record_request(client, record["invitations"], f"/rooms/{room}/invite", content, **fields)
        if room:
            send_message(client, record, generator, room, name)


def record_final_creations(servers, record):
    """Joins the offered rooms, and tries to join every private one. Records what each server then shows."""
    views, accesses = [], {entry["room"]: entry["access"] for entry in record["creations"] if entry["room"]}
    for server in servers.values():
        client, offered_rooms = server.create_client(CREATOR), list_offered_rooms(record, server.name)
        for room in (room for room, access in accesses.items() if access != "open" or room in offered_rooms):
            client.send_request("POST", f"/rooms/{room}/join")
            details = client.send_request("GET", f"/rooms/{room}")[1]
            fields = dict(servers=sorted(details.get("servers", [])), signed=details.get("signed"))
            views.append(read_history(client, room, is_backward=False) | fields)
    record["created_views"] = views
