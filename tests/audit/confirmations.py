"""Asks where urgent messages have arrived, and then asks each confirmed server for the message."""

import time

QUERY_POLL_COUNT = 20


def find_message(server, attempt):
    """Returns whether `server` holds or shows the message of `attempt`, or None if it cannot tell."""
    held_status, held, _ = server.send_request("GET", "/held")
    status = server.send_request("GET", f"/rooms/{attempt['room']}/messages/{attempt['message_id']}")[0]
    if status == 200 or any(message["message_id"] == attempt["message_id"] for message in held.get("held", [])):
        return True
    return False if (held_status, status) == (200, 404) else None


def query_deliveries(server, servers, record, stop):
    room = next(room for room, members in record["rooms"].items() if len(members) == len(servers))
    expected = dict(server=server.name, room=room, priority="urgent", status=201)
    while not stop.wait(2):
        attempt = next((entry for entry in reversed(record["attempts"]) if expected.items() <= entry.items()), None)
        if not attempt:
            continue
        path, confirmed = f"/rooms/{room}/messages/{attempt['message_id']}/delivery", set()
        for method in ["POST"] + ["GET"] * QUERY_POLL_COUNT:
            for name in set(server.send_request(method, path)[1].get("confirmed", [])) - confirmed:
                confirmed.add(name)
                entry = dict(server=name, is_found=find_message(servers[name], attempt))
                record["confirmations"].append(dict(entry, message_id=attempt["message_id"], time=time.time()))
            if stop.wait(0.5):
                return
