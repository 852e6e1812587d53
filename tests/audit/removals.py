"""Removes users from a private room and revokes tokens during the load, and records what they can still read."""

import itertools
import json
import time

from clients import iterate_events, post_message
from federation import wait_until
from matrix import MATRIX_PREFIX

STAFF_ROOM_MEMBERS = "abce"  # The servers of `USER`. The others leave the room with their last guest.
GUESTS = ["kofi", "lucia"]  # Each server has these members, and each is removed at most once.
SUCCESSOR = "nadia"  # A member at the servers of `USER`, whose new account gets no rooms after a wipe.
OUTSIDER = "omar"  # In no room.


def list_readers(server):
    return [*GUESTS, OUTSIDER] + [SUCCESSOR] * (server.name in STAFF_ROOM_MEMBERS)


def create_staff_room(servers, record):
    members = [servers[name] for name in STAFF_ROOM_MEMBERS]
    for server in servers.values():
        server.returning_users += GUESTS
        for user in list_readers(server):
            server.create_account(user)
            members += [server.create_client(user)] * (user != OUTSIDER)
    request = {"name": "staff", "invite": [f"{member.user}@{member.name}" for member in members[1:]]}
    room = record["staff_room"] = members[0].send_request("POST", "/rooms", request)[1]["room"]
    for member in members[1:]:
        wait_until(lambda member=member: member.send_request("POST", f"/rooms/{room}/join")[0] == 204, "join", 300)
    for member in members[: len(STAFF_ROOM_MEMBERS)]:
        wait_until(lambda member=member: len(list_members(member, room, "joined")) == len(members), "all joins", 300)
    record["rooms"][room] = STAFF_ROOM_MEMBERS


def list_members(server, room, membership):
    members = server.send_request("GET", f"/rooms/{room}")[1].get("members", [])
    return [f"{member['user']}@{member['server']}" for member in members if member["membership"] == membership]


def remove_guest(administrator, record, generator, server_name):
    removal = {"user": f"{generator.choice(GUESTS)}@{server_name}", "start": time.time()}
    path = f"/rooms/{record['staff_room']}/remove"
    record["removals"].append(
        dict(removal, status=administrator.send_request("POST", path, {"user": removal["user"]})[0])
    )


def remove_guests(servers, record, generator, mean_interval_s, stop):
    while not stop.wait(generator.expovariate(1 / mean_interval_s)):
        remove_guest(servers[STAFF_ROOM_MEMBERS[0]], record, generator, generator.choice(list(servers)))


def send_staff_messages(server, record, generator, stop):
    """Records with each message the removals that its origin has just reported."""
    for index in itertools.count():
        if stop.wait(generator.expovariate(0.7)):
            return
        key, room = f"{server.name} staff {index}", record["staff_room"]
        request = dict(key=key, room=room, body=key, priority=generator.choice(["normal", "urgent"]))
        request.update(listing_time=time.time(), removed_users=list_members(server, room, "removed"))
        post_message(server, record, request)


def revoke_token(server, record, token):
    revocation = {"server": server.name, "token": token, "start": time.time(), "accepted_times": []}
    if server.send_request("POST", "/logout", headers={"Authorization": f"Bearer {token}"})[0] // 100 == 2:
        record["revocations"].append(dict(revocation, end=time.time()))


def try_revoked_tokens(server, record, stop):
    while not stop.wait(0.3):
        for revocation in [entry for entry in record["revocations"] if entry["server"] == server.name]:
            start, headers = time.time(), {"Authorization": f"Bearer {revocation['token']}"}
            if server.send_request("GET", "/me", headers=headers)[0] == 200:
                revocation["accepted_times"].append(start)


def renew_tokens(server, record, stop):
    """Acts as the operator of a server that has revoked every token."""
    while not stop.wait(0.3):
        with server.command_lock:
            clients = [server.create_client(user) for user in list(server.tokens)]
            if any(client.send_request("GET", "/me")[0] == 401 for client in (clients[0], clients[-1])):
                server.tokens.update({user: server.run_command("user", "token", user) for user in server.tokens})
                record["token_renewals"].append({"server": server.name, "time": time.time()})


def list_bodies(value):
    """Returns every "body" in a JSON reply, except those of the notices that Matrix clients get of lost messages."""
    if isinstance(value, dict) and value.get("sender") != "@thicket:thicket":
        return ([value["body"]] if "body" in value else []) + list_bodies(list(value.values()))
    return [body for item in value for body in list_bodies(item)] if isinstance(value, list) else []


def record_read(client, record, start, interface, reply):
    """Keeps the time at which each body was last read."""
    last_reads = record["reads"].setdefault(f"{client.user}@{client.name}", {})
    last_reads.update({body: {"start": start, "interface": interface} for body in list_bodies(reply)})


def poll_as_readers(server, record, generator, stop):
    """Asks for messages through every interface, and records each change of the staff room's status code."""
    while not stop.wait(0.3):
        for client in map(server.create_client, list_readers(server)):
            room = generator.choice(list(record["rooms"])) if client.user == OUTSIDER else record["staff_room"]
            start, path = time.time(), f"/rooms/{room}/messages?before=end&limit=30"
            status, page, _ = client.send_request("GET", path)
            record_read(client, record, start, path, page)
            statuses = record["access"].setdefault(f"{client.user}@{client.name}", [])
            if status in (200, 403, 404) and status not in [entry["status"] for entry in statuses[-1:]]:
                statuses.append({"start": start, "time": time.time(), "status": status})
            prefix, path = generator.choice(
                [
                    ("/v1", "/held"),
                    ("/v1", "/search?query=staff"),
                    ("/v1", f"/rooms/{room}/messages/{generator.choice(record['attempts'] or [{}]).get('message_id')}"),
                    (MATRIX_PREFIX, "/sync"),
                    (MATRIX_PREFIX, f"/rooms/{record['matrix_room_ids'][room]}/messages?dir=b"),
                ]
            )
            record_read(client, record, start, path, client.send_request("GET", path, prefix=prefix)[1])


def stream_as_reader(client, record, stop):
    """Keeps one stream open for as long as the server does, so that it is open at the removal."""
    while not stop.wait(0.5):
        start = time.time()
        for _, fields in iterate_events(client, {}):
            record_read(client, record, start, "/events", json.loads(fields.get("data", "{}")))
            if stop.is_set():
                return


def record_final_access(servers, record):
    """Records the status code of each user whom any server lists as removed."""
    room = record["staff_room"]
    removed_users = {user for name in STAFF_ROOM_MEMBERS for user in list_members(servers[name], room, "removed")}
    clients = {address: servers[address[-1]].create_client(address[:-2]) for address in removed_users}
    path = f"/rooms/{room}/messages?limit=1"
    record["final_access"] = {address: client.send_request("GET", path)[0] for address, client in clients.items()}
