"""Checks a record against the promises. Each check yields one description for each violation."""

import math
from collections import Counter, defaultdict
from itertools import pairwise

from federation import CONFIGURED_ROOMS, USER
from links import BUDGET_WINDOW_S

# Real time by which the operating system may delay one send relative to the next.
SCHEDULING_TOLERANCE_S = 0.1
STORAGE_RECOVERY_TIMEOUT_S = 10  # On the protocol's clock; docs/operations.md states "within seconds".


class Audit:
    def __init__(self, record):
        self.record = record
        self.attempts_by_body = defaultdict(list)
        self.acknowledgements = {}
        for attempt in sorted(record["attempts"], key=lambda attempt: attempt["start"]):
            self.attempts_by_body[attempt["body"]].append(attempt)
            if attempt["status"] == 201:
                self.acknowledgements.setdefault(attempt["message_id"], attempt)
        self.feeds = [(server, feed) for server, feeds in record["feeds"].items() for feed in feeds]
        self.views = self.feeds + [(history["server"], history["messages"]) for history in record["histories"]]
        self.shown = {message["message_id"]: message for _, view in self.views for message in view}

    def list_disk_losses(self, server):
        return [loss for loss in self.record["disk_losses"] if loss["server"] == server]

    def list_private_rooms(self):
        return [room for room in self.record["rooms"] if room not in (*CONFIGURED_ROOMS, self.record["open_room"])]

    def is_write_lost(self, server, start, end, before=math.inf):
        """Whether a disk loss earlier than `before` may have destroyed a write made between `start` and `end`."""
        return any(loss["start"] <= end and start <= loss["end"] <= before for loss in self.list_disk_losses(server))

    def is_key_lost(self, attempt, retry):
        return self.is_write_lost(attempt["server"], attempt["start"], attempt["end"], retry["end"])

    def find_catch_up_poll(self, loss):
        """Returns the start and end of the first poll after `loss` with catching_up=false."""
        polls = (poll for poll in self.record["polls"] if poll["server"] == loss["server"] and not poll["catching_up"])
        return next(((poll["time"], poll["end"]) for poll in polls if poll["time"] > loss["end"]), (math.inf, math.inf))

    def find_recovering_servers(self, start, end):
        """Returns the servers that may have been catching up after a disk loss between `start` and `end`."""
        losses = (loss for loss in self.record["disk_losses"] if loss["end"] <= end)
        return {loss["server"] for loss in losses if start <= self.find_catch_up_poll(loss)[1]}

    def is_access_lost(self, attempt):
        """Whether disk losses explain the status of `attempt`, by removing its token or every proof of membership."""
        server, room, status = attempt["server"], attempt["room"], attempt["status"]
        if status == 401:
            wipe_times = [loss["end"] for loss in self.list_disk_losses(server) if loss["start"] == 0]
            return any(attempt["start"] <= wipe_time <= attempt["end"] for wipe_time in wipe_times)
        if status not in (403, 404) or room in CONFIGURED_ROOMS:
            return False
        intervals = [(0, 0)]  # In each, the server had the user's membership. Every user joins before the first fault.
        for request in sorted(self.record["changes"] + self.record["attempts"], key=lambda request: request["end"]):
            if (request["server"], request["room"]) == (server, room) and request["end"] <= attempt["start"]:
                if request.get("action") == "leave" and request["status"] // 100 != 4:
                    intervals.clear()
                elif request["status"] // 100 == 2:
                    intervals.append((request["start"], request["end"]))
        if room == self.record["changing_room"]:
            # Until the server has caught up, a recovered leave can override a join that precedes a restart.
            if server in self.find_recovering_servers(attempt["start"], attempt["end"]):
                restart_time = max(time for time in self.record["start_times"][server] if time <= attempt["end"])
                intervals = [(start, end) for start, end in intervals if start > restart_time]
        elif (room, status) != (self.record["open_room"], 403):  # An open room's local users never return.
            for start, end in map(self.find_catch_up_poll, self.list_disk_losses(server)):
                # Catching up can end early if a supplier is itself waiting for the history.
                if end <= attempt["start"] and self.find_recovering_servers(start, end) == {server}:
                    intervals.append((start, end))
        return all(self.is_write_lost(server, *interval, attempt["end"]) for interval in intervals)

    def find_duplicated_bodies(self):
        ids_by_body = defaultdict(set)
        for message_id, message in (self.acknowledgements | self.shown).items():
            ids_by_body[message["body"]].add(message_id)
        return {body: ids for body, ids in ids_by_body.items() if len(ids) > 1}

    def find_surviving_messages(self):
        """Returns the messages that were acknowledged or shown by a server whose disk still has that write."""
        surviving = {
            message_id: attempt
            for message_id, attempt in self.acknowledgements.items()
            if not self.is_write_lost(attempt["server"], attempt["start"], attempt["end"])
        }
        for server, feed in self.feeds:
            is_final = feed is self.record["feeds"][server][-1]
            for message in feed:
                if is_final or not self.is_write_lost(server, message["time"], message["time"]):
                    surviving[message["message_id"]] = message
        for history in self.record["histories"]:
            surviving.update((message["message_id"], message) for message in history["messages"])
        return surviving

    def check_delivery(self):
        surviving = self.find_surviving_messages()
        for history in self.record["histories"]:
            server, room = history["server"], history["room"]
            if server not in self.record["rooms"][room]:
                continue
            if history["status"] != 200:
                yield f"server {server} answers status {history['status']} for room {room}"
            for message_id in surviving.keys() - {message["message_id"] for message in history["messages"]}:
                if surviving[message_id]["room"] == room:
                    yield f"server {server} lacks {message_id} of room {room}"

    def check_idempotency(self):
        """A key may give one more message for each disk loss that destroyed it, as docs/api.md states."""
        for body, ids in self.find_duplicated_bodies().items():
            attempts = [attempt for attempt in self.attempts_by_body[body] if attempt["status"] in (0, 201, 503)]
            replies = [attempt for attempt in attempts if attempt["status"] == 201]
            if not any(self.is_key_lost(attempt, attempts[-1]) for attempt in attempts) or any(
                first["message_id"] != retry["message_id"]
                and not self.is_key_lost(self.acknowledgements[first["message_id"]], retry)
                for first, retry in pairwise(replies)
            ):
                yield f"body {body!r} has the IDs {sorted(ids)}"

    def check_content(self):
        bodies = {}
        for attempt in self.record["attempts"]:
            if (
                attempt["status"] == 201
                and bodies.setdefault(attempt["message_id"], attempt["body"]) != attempt["body"]
            ):
                yield f"ID {attempt['message_id']} was acknowledged for two bodies"
        for server, view in self.views:
            for message in view:
                actual = [message[field] for field in ("origin", "room", "priority", "user", "body")]
                body = bodies.setdefault(message["message_id"], message["body"])
                attempts = self.attempts_by_body.get(body, [])[:1]
                if actual not in [[sent["server"], sent["room"], sent["priority"], USER, body] for sent in attempts]:
                    yield f"server {server} shows {message['message_id']} as {actual}, which no client sent"

    def check_duplicates(self):
        for server, view in self.views:
            for message_id, count in Counter(message["message_id"] for message in view).items():
                if count > 1:
                    yield f"server {server} shows {message_id} {count} times"

    def check_order(self):
        """A message acknowledged before another was submitted precedes it, across rooms.

        Every server joins its rooms before the first send, so the `history` flag permits an exception only in the room
        that servers leave and rejoin, and in a private room whose key a server has lost with its disk.
        """
        for server, view in self.views:
            latest = defaultdict(lambda: (0, ""))
            for message in view:
                message_id, origin = message["message_id"], message["origin"]
                if message["recovered"]:
                    if not self.list_disk_losses(origin):
                        yield f"server {server} marks {message_id} as recovered, but its origin lost no disk"
                    continue
                may_lack_key = message["room"] in self.list_private_rooms() and self.list_disk_losses(server)
                if message["history"] and (message["room"] == self.record["changing_room"] or may_lack_key):
                    continue
                if self.acknowledgements.get(message_id, {"end": math.inf})["end"] < latest[origin][0]:
                    details = f"room={message['room']}, history={message['history']}"
                    yield f"server {server} shows {message_id} ({details}) after {latest[origin][1]}"
                for attempt in self.attempts_by_body.get(message["body"], [])[:1]:
                    latest[origin] = max(latest[origin], (attempt["start"], message_id))

    def check_gaps(self):
        """A destroyed message is a visible gap wherever a later message of its log is shown."""
        for history in self.record["histories"]:
            shown = {split_id(message["message_id"]) for message in history["messages"]}
            ends = dict(sorted(shown))
            for gap in history["gaps"]:
                log, start = split_id(gap["first_message_id"])
                shown.update((log, start + offset) for offset in range(gap["message_count"]))
                if not self.list_disk_losses(gap["origin"]):
                    yield f"server {history['server']} shows {gap}, but its origin lost no disk"
            for message_id, attempt in self.acknowledgements.items():
                log, sequence = split_id(message_id)
                if attempt["room"] == history["room"] and sequence < ends.get(log, 0) and (log, sequence) not in shown:
                    yield f"server {history['server']} skips {message_id} without a gap"

    def check_isolation(self):
        for server, view in self.views:
            for message in view:
                if server not in self.record["rooms"][message["room"]]:
                    yield f"server {server} shows {message['message_id']}, but is not in room {message['room']}"

    def check_paging(self):
        """Forward pages, backward pages and the resumed stream agree, and only a disk loss invalidates a cursor."""
        for history in self.record["histories"]:
            server, room = history["server"], history["room"]
            expected = [entry["message_id"] for entry in self.record["feeds"][server][-1] if entry["room"] == room]
            actual = [entry["message_id"] for entry in history["messages"]]
            if room == self.record["open_room"] and self.is_write_lost(server, 0, 0):
                # The new account joined again, and the stream does not replay what precedes a join.
                actual = actual[len(actual) - len(expected) :]
            was_closed = room in self.list_private_rooms() and self.is_write_lost(server, 0, 0)
            if room == self.record["changing_room"] or was_closed:
                # The stream omits what the server showed while the user was out of the room, or the room was closed.
                actual = [message_id for message_id in actual if message_id in expected]
            if actual != expected:
                yield f"server {server}, room {room}: {len(actual)} paged IDs differ from {len(expected)} streamed IDs"
        for server, feeds in self.record["feeds"].items():
            if len(feeds) - 1 > len(self.list_disk_losses(server)):
                yield f"server {server} rejected {len(feeds) - 1} cursors, more than it lost disks"

    def check_sync(self):
        """A Matrix client that pages back only from `limited` timelines has the same timeline as the HTTP API."""
        for history in self.record["histories"]:
            server, room = history["server"], history["room"]
            expected = [message["message_id"] for message in history["messages"]]
            actual = self.record["timelines"][server].get(self.record["matrix_room_ids"][room], [])
            if actual != expected:
                yield f"server {server}, room {room}: {len(actual)} synced IDs differ from {len(expected)} paged IDs"

    def check_full_disks(self):
        """No send that is first attempted while every write fails is acknowledged before writes succeed again."""
        for disk in self.record["full_disks"]:
            for message_id, attempt in self.acknowledgements.items():
                start, end = self.attempts_by_body[attempt["body"]][0]["start"], attempt["end"]
                if attempt["server"] == disk["server"] and disk["unwritable_start"] < start and end < disk["end"]:
                    yield f"server {disk['server']} acknowledged {message_id} while its disk was full"

    def check_catch_up(self):
        """After its last disk loss, a server reports `catching_up` while it lacks messages that it had shown before.

        Messages that never return, or that return marked `recovered`, may have had no reachable copy.
        """
        histories = {(history["server"], history["room"]): history for history in self.record["histories"]}
        for (server, room), history in histories.items():
            loss_time = max((loss["end"] for loss in self.list_disk_losses(server)), default=math.inf)
            streamed = (message for feed in self.record["feeds"][server] for message in feed)
            old_ids = {message["message_id"] for message in streamed if message["time"] < loss_time}
            missing_count, missing_counts = 0, {}
            for message in reversed(history["messages"]):
                missing_counts[message["message_id"]] = missing_count
                missing_count += message["message_id"] in old_ids and not message["recovered"]
            missing_counts[None] = missing_count
            for poll in self.record["polls"]:
                is_after_loss = (poll["server"], poll["room"]) == (server, room) and poll["time"] > loss_time
                if is_after_loss and not poll["catching_up"] and (count := missing_counts.get(poll["last_id"])):
                    elapsed_s = (poll["time"] - loss_time) * self.record["time_scale"]
                    yield f"server {server} lacks {count} messages {elapsed_s:.0f} s after a loss, catching_up=false"

    def check_refusals(self):
        for message_id, message in self.shown.items():
            attempts = self.attempts_by_body.get(message["body"])
            if attempts and all(400 <= attempt["status"] < 500 for attempt in attempts):
                yield f"{message_id} is shown, but every attempt to send it was refused"
        recovery_s = STORAGE_RECOVERY_TIMEOUT_S / self.record["time_scale"]
        for attempt in self.record["attempts"]:
            status = attempt["status"]
            is_busy = status == 429 and attempt["error"] == "busy" and attempt["retry_after"]
            is_disk_full = status == 503 and any(
                disk["start"] <= attempt["end"] and attempt["start"] <= disk["end"] + recovery_s
                for disk in self.record["full_disks"]
                if disk["server"] == attempt["server"]
            )
            is_closed = (
                status == 503
                and attempt["room"] not in CONFIGURED_ROOMS
                and self.is_write_lost(attempt["server"], 0, 0, attempt["end"])
                and attempt["server"] in self.find_recovering_servers(attempt["start"], attempt["end"])
            )
            expected_statuses = (0, 403, 404) if attempt.get("has_left") else (0, 201)
            # The peer's account counts as lost until the sender has the record that restores it.
            is_peer_lost = (
                status == 409
                and attempt["room"].startswith("direct-")
                and any(
                    self.is_write_lost(name, 0, 0, attempt["end"]) for name in self.record["rooms"][attempt["room"]]
                )
            )
            is_explained = is_busy or is_disk_full or is_closed or is_peer_lost
            if status not in expected_statuses and not (is_explained or self.is_access_lost(attempt)):
                yield f"unexpected reply: {attempt}"

    def check_budgets(self):
        """Between any two frames lie at most the line rate's bytes, and in any window at most the budget's.

        The first frame of a process may queue behind the previous frame, of which it cannot know, but behind no other.
        """
        scale = self.record["time_scale"]
        for link in self.record["links"]:
            frames, idle_time, window_index, window_bytes = link["frames"], 0, 0, 0
            start_times, previous_time, previous_airtime = self.record["start_times"][link["sender"]], 0, 0
            for send_time, byte_count in frames:
                is_first = any(previous_time < start_time <= send_time for start_time in start_times)
                if idle_time - send_time > (previous_airtime if is_first else 0) + SCHEDULING_TOLERANCE_S:
                    yield f"{link['name']}: a frame is {idle_time - send_time:.3f} s early for bps={link['bps']}"
                previous_time, previous_airtime = send_time, byte_count * 8 / link["bps"] / scale
                idle_time = max(idle_time, send_time) + previous_airtime
                window_bytes += byte_count
                while frames[window_index][0] < send_time - BUDGET_WINDOW_S / scale + SCHEDULING_TOLERANCE_S:
                    window_bytes -= frames[window_index][1]
                    window_index += 1
                if window_bytes > (link["budget_bytes"] or math.inf):
                    yield f"{link['name']}: {window_bytes} bytes in a window, budget_bytes={link['budget_bytes']}"

    def check_status(self):
        for server, status in self.record["statuses"].items():
            if not status.get("connected") or status["catching_up"] or status["unsent_count"] or status["held_count"]:
                yield f"server {server} has not converged: {status}"
            if status["exit_codes"]:
                yield f"server {server} exited by itself with the codes {status['exit_codes']}"

    def run_checks(self):
        return {name: list(getattr(self, name)()) for name in vars(Audit) if name.startswith("check_")}


def split_id(message_id):
    log, _, sequence = message_id.rpartition("-")
    return log, int(sequence)
