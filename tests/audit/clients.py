"""HTTP clients that append every request and reply to the record."""

import contextlib
import itertools
import json
import time

from federation import CONFIGURED_ROOMS, SERVER_NAMES, TRANSPORT_ERRORS, USER, wait_until
from matrix import submit_matrix_message

RUN_TIME_ROOMS = [("open", "abdef"), ("invite_only", "bcdf"), ("direct", "ad"), ("direct", "ce")]
CHANGING_ROOM_MEMBERS = "abcef"
RUN_TIME_ROOMS += [("invite_only", CHANGING_ROOM_MEMBERS)]
PHRASES = ["We need water", "Road closed", "Shift change at noon", "Où est le médecin ?", "ok"]


def create_rooms(servers):
    """Returns the member servers of each room, once all of them know of each other."""
    listing = servers["a"].send_request("GET", "/rooms")[1]["rooms"]
    rooms = {room["room"]: CONFIGURED_ROOMS[room["name"]] for room in listing}
    for access, members in RUN_TIME_ROOMS:
        invitees = [] if access == "open" else [f"{USER}@{name}" for name in members[1:]]
        request = {"name": {"direct": "", "open": "open"}.get(access, members), "access": access, "invite": invitees}
        rooms[servers[members[0]].send_request("POST", "/rooms", request)[1]["room"]] = members

    def join_room(server, room):
        status, details, _ = server.send_request("GET", f"/rooms/{room}")
        if status != 200:
            server.send_request("POST", f"/rooms/{room}/join")
        return sorted(details.get("servers", [])) == list(rooms[room])

    memberships = [(servers[name], room) for room, members in rooms.items() for name in members]
    wait_until(lambda: all([join_room(*membership) for membership in memberships]), "room membership", 300)
    return rooms


def request_change(server, record, room, action):
    """Returns whether `action`, which is "join" or "leave", was acknowledged."""
    change = {"server": server.name, "room": room, "action": action, "start": time.time()}
    status = server.send_request("POST", f"/rooms/{room}/{action}")[0]
    record["changes"].append(dict(change, end=time.time(), status=status))
    return status // 100 == 2


def rejoin_open_room(server, record, stop):
    """A user's membership of an open room belongs to the account, so the user joins again after a wipe."""
    room = record["open_room"]
    while server.name in record["rooms"][room] and not stop.wait(2):
        if server.send_request("GET", f"/rooms/{room}")[0] == 403:
            request_change(server, record, room, "join")


def submit_http_message(server, request):
    content = {"body": request["body"], "priority": request["priority"]}
    path, headers = f"/rooms/{request['room']}/messages", {"Idempotency-Key": request["key"]}
    return server.send_request("POST", path, content, headers)


def post_message(server, record, request):
    attempt = {**request, "server": server.name, "start": time.time()}
    submit_message = submit_matrix_message if request.get("api") == "matrix" else submit_http_message
    status, reply, retry_after = submit_message(server, request)
    attempt.update(end=time.time(), status=status, message_id=reply.get("message_id"))
    attempt.update(error=reply.get("error"), reason=reply.get("reason"), retry_after=retry_after)
    record["attempts"].append(attempt)
    return status


def send_messages(server, record, api, generator, stop, burst):
    """Sends until `stop` is set, faster while `burst` is set. Retries unknown outcomes and repeats some old keys."""
    rooms = [room for room, members in record["rooms"].items() if server.name in members]
    rooms = [room for room in rooms if room != record["changing_room"]]
    acknowledged = []
    for index in itertools.count():
        key = f"{server.name}{api[0]} {index}"
        request = {"key": key, "room": generator.choice(rooms), "body": f"{generator.choice(PHRASES)} {key}"}
        request.update(api=api, priority="urgent" if generator.random() < 0.1 else "normal")
        while (status := post_message(server, record, request)) in (0, 401, 503):
            if stop.wait(0.1):
                return
        if status == 201:
            acknowledged.append(request)
            if generator.random() < 0.2:
                post_message(server, record, generator.choice(acknowledged[-60:]))
        if generator.random() < 0.05:
            server.send_request("POST", f"/rooms/{request['room']}/typing", {})
        if stop.wait(generator.expovariate(15 if burst.is_set() else 1)):
            return


def iterate_events(server, headers):
    """Yields the status and the fields of each server-sent event, or one status without fields if it is not 200."""
    with contextlib.suppress(*TRANSPORT_ERRORS), server.open_request("GET", "/events", headers=headers) as response:
        if response.status != 200:
            yield response.status, {}
        fields = {}
        while response.status == 200 and (line := response.readline()).endswith(b"\n"):
            if line.strip():
                name, _, value = line.decode().partition(":")
                fields[name] = value.strip()
            else:
                yield response.status, fields
                fields = {}


def read_events(server, record, generator, stop):
    """Follows the event stream, disconnecting at random. Status 410 starts a new feed from the first message."""
    feeds = record["feeds"][server.name] = [[]]
    cursor = "0"
    while not stop.wait(0.1):
        for status, fields in iterate_events(server, {"Last-Event-ID": cursor}):
            if status == 410:
                cursor = "0"
                feeds.append([])
            if fields.get("event", "message") == "message" and "data" in fields:
                feeds[-1].append({**json.loads(fields["data"]), "time": time.time()})
            cursor = fields.get("id", cursor)
            if stop.is_set() or generator.random() < 0.005:
                break


def poll_last_page(server, record, stop):
    """Records the last arrival in the room that has every server, and whether the server claims to be catching up."""
    room = next(room for room, members in record["rooms"].items() if members == SERVER_NAMES)
    cursor, last_id = "0", None
    while not stop.wait(0.25):
        poll = {"server": server.name, "room": room, "time": time.time()}
        status, page, _ = server.send_request("GET", f"/rooms/{room}/messages?limit=1000&after={cursor}")
        if status == 410:
            cursor, last_id = "0", None
        elif status == 200:
            cursor, last_id = page["next"], page["messages"][-1]["message_id"] if page["messages"] else last_id
            if not page["has_more"]:
                record["polls"].append(dict(poll, end=time.time(), last_id=last_id, catching_up=page["catching_up"]))


def read_history(server, room, is_backward):
    history = {"server": server.name, "room": room, "is_backward": is_backward, "messages": [], "gaps": []}
    query = "limit=97&before=end" if is_backward else "limit=61"
    while True:
        history["status"], page, _ = server.send_request("GET", f"/rooms/{room}/messages?{query}")
        if history["status"] != 200:
            return history
        index = 0 if is_backward else len(history["messages"])
        history["messages"][index:index] = page["messages"]
        history["gaps"] += page["gaps"]
        if not page["has_more"]:
            return history
        query = f"limit=97&before={page['previous']}" if is_backward else f"limit=61&after={page['next']}"
