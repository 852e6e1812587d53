"""A Matrix client that adds to the record in the form of the HTTP API's clients."""

from urllib.parse import quote

MATRIX_PREFIX = "/_matrix/client/v3"


def find_matrix_room_id(server, room):
    return server.send_request("GET", f"/directory/room/%23{room}:thicket", prefix=MATRIX_PREFIX)[1]["room_id"]


def submit_matrix_message(server, request):
    path = f"/rooms/%23{request['room']}:thicket/send/m.room.message/{quote(request['key'])}"
    content = {"msgtype": "m.text", "body": request["body"], "thicket.priority": request["priority"]}
    status, reply, retry_after = server.send_request("PUT", path, content, prefix=MATRIX_PREFIX)
    if status == 200:
        return 201, {"message_id": reply["event_id"][1:]}, None
    return status, {"error": "busy"} if reply.get("errcode") == "M_LIMIT_EXCEEDED" else reply, retry_after


def list_message_ids(events):
    return [event["event_id"][1:] for event in events if not event["event_id"].startswith(("$gap-", "$preview-"))]


def read_earlier_ids(server, room_id, token):
    """Returns the message IDs before `token`, oldest first, or None if a request fails."""
    message_ids = []
    while token:
        path = f"/rooms/{room_id}/messages?dir=b&limit=200&from={token}"
        status, page, _ = server.send_request("GET", path, prefix=MATRIX_PREFIX)
        if status != 200:
            return None
        message_ids += list_message_ids(page["chunk"])
        token = page.get("end")
    return message_ids[::-1]


def follow_sync(server, record, generator, stop):
    """Builds each room's timeline from one chain of `/sync` tokens. Discards some replies, as if they were lost.

    A timeline has the `initial_ids` of the room's last initial sync with all pages before it, and then `later_ids`.
    A room that has returned also has `left_count`, the number of IDs that the client had when it left.
    """
    timelines, since, left_counts = record["timelines"].setdefault(server.name, {}), "", {}
    while not stop.wait(0.1):
        status, reply, _ = server.send_request("GET", f"/sync?timeout=1000&since={since}", prefix=MATRIX_PREFIX)
        if status != 200 or generator.random() < 0.1:
            continue
        updates = dict.fromkeys(reply["rooms"].get("leave", {}))
        for room_id, update in reply["rooms"].get("join", {}).items():
            timeline, known = update["timeline"], timelines.get(room_id)
            message_ids = list_message_ids(timeline["events"])
            if known and not timeline["limited"]:
                updates[room_id] = dict(known, later_ids=known["later_ids"] + message_ids)
                continue
            earlier_ids = read_earlier_ids(server, room_id, timeline["limited"] and timeline["prev_batch"])
            if earlier_ids is None:
                break
            if not known and room_id in left_counts:
                updates[room_id] = dict(initial_ids=earlier_ids, later_ids=message_ids, left_count=left_counts[room_id])
            else:
                updates[room_id] = dict(initial_ids=earlier_ids + message_ids, later_ids=[])
        else:
            for room_id, update in updates.items():
                if update is None and (known := timelines.get(room_id)):
                    left_counts[room_id] = len(known["initial_ids"] + known["later_ids"])
            timelines.update(updates)
            since = reply["next_batch"]
