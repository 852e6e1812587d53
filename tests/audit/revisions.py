"""Corrects, withdraws and acknowledges messages during the load, as a separate user in rooms of its own."""

import contextlib
import itertools
import time

from clients import read_history
from federation import TRANSPORT_ERRORS, wait_until
from matrix import MATRIX_PREFIX

EDITOR = "ines"


def create_revised_rooms(servers, record):
    for server in servers.values():
        server.returning_users.append(EDITOR)
        server.create_account(EDITOR)
    creator, *others = (server.create_client(EDITOR) for server in servers.values())
    invitees = [f"{EDITOR}@{other.name}" for other in others]
    requests = [{"name": "orders", "access": "open"}, {"name": "cases", "invite": invitees}]
    record["revised_rooms"] = [creator.send_request("POST", "/rooms", request)[1]["room"] for request in requests]
    for client, room in itertools.product([creator, *others], record["revised_rooms"]):
        wait_until(lambda client=client, room=room: join_room(client, room), f"join of {room}", 300)


def join_room(client, room):
    return client.send_request("POST", f"/rooms/{room}/join")[0] == 204


def revise_messages(client, record, generator, stop):
    """Each text has a unique word, so that a search of any reply finds it."""
    for index in itertools.count():
        if stop.wait(generator.expovariate(1)):
            return
        action = generator.choice(["send", "send", "corrections", "withdrawal", "acknowledgements"])
        sends = [entry for entry in record["revisions"] if entry["action"] == "send" and entry["status"] == 201]
        targets = [entry for entry in sends if (entry["server"] == client.name) != (action == "acknowledgements")]
        revision = dict(server=client.name, action=action, body=f"x{client.name}{index}x", start=time.time())
        if action == "send":
            revision.update(room=generator.choice(record["revised_rooms"]), target=None)
            path = f"/rooms/{revision['room']}/messages"
        elif targets:
            target = generator.choice(targets[-12:])
            revision.update(room=target["room"], target=target["message_id"])
            path = f"/rooms/{target['room']}/messages/{target['message_id']}/{action}"
        else:
            continue
        content = {"body": revision["body"]} if action in ("send", "corrections") else None
        status, reply, _ = client.send_request("POST", path, content)
        record["revisions"].append(dict(revision, end=time.time(), status=status, message_id=reply.get("message_id")))
        if status == 403:  # A wipe ends the membership of the open room.
            join_room(client, revision["room"])


def read_text(client, path, prefix="/v1"):
    with contextlib.suppress(*TRANSPORT_ERRORS), client.open_request("GET", path, prefix=prefix) as response:
        return response.read().decode()
    return ""


def record_final_revisions(servers, record):
    """Records each server's messages and acknowledgements, and all the text that its other interfaces give."""
    views = []
    for server, room in itertools.product(servers.values(), record["revised_rooms"]):
        client = server.create_client(EDITOR)
        join_room(client, room)
        view = read_history(client, room, is_backward=True)
        own_ids = [message["message_id"] for message in view["messages"] if message["origin"] == server.name]
        paths = {message_id: f"/rooms/{room}/messages/{message_id}/acknowledgements" for message_id in own_ids}
        reports = {message_id: client.send_request("GET", path)[1] for message_id, path in paths.items()}
        view["acknowledgers"] = {
            message_id: [user["server"] for user in report.get("acknowledged", [])]
            for message_id, report in reports.items()
        }
        matrix_path = f"/rooms/%23{room}:thicket/messages?dir=b&limit=1000"
        view["text"] = read_text(client, f"/export?room={room}") + read_text(client, matrix_path, MATRIX_PREFIX)
        views.append(view)
    record["revised_views"] = views
