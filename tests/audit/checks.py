"""Checks a record against the promises. Each check yields one description for each violation."""

import math
from collections import Counter, defaultdict
from itertools import pairwise

from access_checks import AccessChecks
from creation_checks import CreationChecks
from federation import USER
from links import BUDGET_WINDOW_S
from revision_checks import RevisionChecks


class Audit(AccessChecks, CreationChecks, RevisionChecks):
    def check_delivery(self):
        surviving = self.find_surviving_messages()
        for history in self.record["histories"]:
            server, room = history["server"], history["room"]
            if server not in self.record["rooms"][room]:
                continue
            if history["status"] != 200:
                yield f"server {server} answers status {history['status']} for room {room}"
            for message_id in surviving.keys() - {message["message_id"] for message in history["messages"]}:
                if surviving[message_id]["room"] == room and self.is_due(server, surviving[message_id]):
                    yield f"server {server} lacks {message_id} of room {room}"

    def check_idempotency(self):
        """A key may give one more message for each disk loss that destroyed it, as docs/manual/api.md states."""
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
        that servers leave and rejoin, and in a private room whose key the server or the origin has lost with its disk.
        """
        for server, view in self.views:
            latest = defaultdict(lambda: (0, ""))
            for message in view:
                message_id, origin = message["message_id"], message["origin"]
                if message["recovered"]:
                    if not self.may_lack_position(message):
                        yield f"server {server} marks {message_id} as recovered, but no disk loss has affected it"
                    continue
                sent = self.acknowledgements.get(message_id, {"end": math.inf})
                if message["history"] and (
                    message["room"] == self.record["changing_room"]
                    or (message["room"] in self.list_private_rooms() and self.may_lack_key(server, message))
                ):
                    continue
                if sent["end"] < latest[origin][0]:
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
                is_due = attempt["room"] == history["room"] and self.is_due(history["server"], attempt)
                if is_due and sequence < ends.get(log, 0) and (log, sequence) not in shown:
                    yield f"server {history['server']} skips {message_id} without a gap"

    def check_isolation(self):
        for server, view in self.views:
            for message in view:
                if server not in self.record["rooms"][message["room"]]:
                    yield f"server {server} shows {message['message_id']}, but is not in room {message['room']}"

    def check_paging(self):
        """Forward pages, backward pages and the resumed stream agree, and only a disk loss invalidates a cursor."""
        history_ids = self.list_paged_ids(is_backward=True)
        for (server, room), actual in self.list_paged_ids(is_backward=False).items():
            if sorted(actual) != sorted(history_ids[server, room]):
                yield f"server {server}, room {room}: forward and backward pages have different messages"
            expected = [entry["message_id"] for entry in self.record["feeds"][server][-1] if entry["room"] == room]
            if room == self.record["open_room"] and self.is_write_lost(server, 0, 0):
                # The new account joined again, and the stream does not replay what precedes a join.
                actual = actual[len(actual) - len(expected) :]
            was_closed = room in self.list_private_rooms() and self.list_state_losses(server)
            if room == self.record["changing_room"] or was_closed:
                # The stream omits what the server showed while the user was out of the room, or the room was closed.
                actual = [message_id for message_id in actual if message_id in expected]
            if actual != expected:
                yield f"server {server}, room {room}: {len(actual)} paged IDs differ from {len(expected)} streamed IDs"
        for server, feeds in self.record["feeds"].items():
            if len(feeds) - 1 > len(self.list_disk_losses(server)):
                yield f"server {server} rejected {len(feeds) - 1} cursors, more than it lost disks"

    def check_sync(self):
        """A Matrix client has the history of what had arrived at its initial sync, and the rest in order of arrival.

        In a room that has returned, the history of what the client had precedes that of what it skipped.
        """
        for (server, room), arrival_ids in self.list_paged_ids(is_backward=False).items():
            timeline = self.record["timelines"][server].get(self.record["matrix_room_ids"][room]) or {}
            initial_count = len(timeline.get("initial_ids", []))
            left_count = timeline.get("left_count", 0)
            segments = [set(arrival_ids[:left_count]), set(arrival_ids[left_count:initial_count])]
            history_ids = self.list_paged_ids(is_backward=True)[server, room]
            expected = [entry for segment in segments for entry in history_ids if entry in segment]
            expected += arrival_ids[initial_count:]
            if (actual := timeline.get("initial_ids", []) + timeline.get("later_ids", [])) != expected:
                yield f"server {server}, room {room}: {len(actual)} synced IDs differ from {len(expected)} paged IDs"

    def check_causal_order(self):
        """A history has each message after all that its origin had streamed in the room since its last disk loss."""
        events = [(loss["end"], loss["server"], "loss", None) for loss in self.record["disk_losses"]]
        events += [
            (entry["time"], server, "show", entry["message_id"]) for server, feed in self.feeds for entry in feed
        ]
        for message_id, attempt in self.acknowledgements.items():
            start = self.attempts_by_body[attempt["body"]][0]["start"]
            if not any(start <= loss["end"] <= attempt["end"] for loss in self.list_disk_losses(attempt["server"])):
                events.append((start, attempt["server"], "send", message_id))
        raised_ids = self.find_raised_messages()
        events = sorted(
            (event for event in events if event[2] != "show" or event[3] not in raised_ids), key=lambda event: event[0]
        )
        for (server, room), message_ids in self.list_paged_ids(is_backward=True).items():
            indexes, last_indexes = {message_id: index for index, message_id in enumerate(message_ids)}, {}
            for _, origin, kind, message_id in events:
                last_index = last_indexes.get(origin, -1)
                if kind == "send" and indexes.get(message_id, math.inf) < last_index:
                    yield f"server {server}, room {room}: {message_id} precedes {message_ids[last_index]}"
                elif kind != "send":
                    last_indexes[origin] = -1 if kind == "loss" else max(last_index, indexes.get(message_id, -1))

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
        for history in (history for history in self.record["histories"] if not history["is_backward"]):
            server, room = history["server"], history["room"]
            loss_time = max((loss["end"] for loss in self.list_disk_losses(server)), default=math.inf)
            discovery_time = max(map(self.find_discovery_time, self.list_disk_losses(server)), default=math.inf)
            streamed = (message for feed in self.record["feeds"][server] for message in feed)
            old_ids = {message["message_id"] for message in streamed if message["time"] < loss_time}
            missing_count, missing_counts = 0, {}
            for message in reversed(history["messages"]):
                missing_counts[message["message_id"]] = missing_count
                missing_count += message["message_id"] in old_ids and not message["recovered"]
            missing_counts[None] = missing_count
            for poll in self.record["polls"]:
                is_after_loss = (poll["server"], poll["room"]) == (server, room) and poll["time"] > discovery_time
                if is_after_loss and not poll["catching_up"] and (count := missing_counts.get(poll["last_id"])):
                    elapsed_s = (poll["time"] - loss_time) * self.record["time_scale"]
                    yield f"server {server} lacks {count} messages {elapsed_s:.0f} s after a loss, catching_up=false"

    def check_budgets(self):
        """Between any two frames lie at most the line rate's bytes, and in any window at most the budget's.

        The first frame of a process may queue behind the previous frame, of which it cannot know, but behind no other.
        """
        scale, tolerance_s = self.record["time_scale"], self.record["scheduling_tolerance_s"]
        for link in self.record["links"]:
            frames, idle_time, window_index, window_bytes = link["frames"], 0, 0, 0
            start_times, previous_time, previous_airtime = self.record["start_times"][link["sender"]], 0, 0
            for send_time, byte_count in frames:
                is_first = any(previous_time < start_time <= send_time for start_time in start_times)
                if idle_time - send_time > (previous_airtime if is_first else 0) + tolerance_s:
                    yield f"{link['name']}: a frame is {idle_time - send_time:.3f} s early for bps={link['bps']}"
                previous_time, previous_airtime = send_time, byte_count * 8 / link["bps"] / scale
                idle_time = max(idle_time, send_time) + previous_airtime
                window_bytes += byte_count
                while frames[window_index][0] < send_time - BUDGET_WINDOW_S / scale + tolerance_s:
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

    def check_forwarding(self):
        """Once no message is unsent, each that a server has written is marked as forwarded."""
        for history in self.record["histories"]:
            for message in (message for message in history["messages"] if message.get("forwarded") is False):
                yield f"server {history['server']} has {message['message_id']} with forwarded=false"

    def check_confirmations(self):
        """A server that a delivery query confirms has the message, unless it has lost a disk since the send."""
        for entry in (entry for entry in self.record["confirmations"] if entry["is_found"] is False):
            start = self.attempts_by_body[self.acknowledgements[entry["message_id"]]["body"]][0]["start"]
            if not any(start <= loss["end"] <= entry["time"] for loss in self.list_disk_losses(entry["server"])):
                yield f"server {entry['server']} is confirmed for {entry['message_id']}, but lacks it"

    def run_checks(self):
        return {name: list(getattr(self, name)()) for name in dir(self) if name.startswith("check_")}


def split_id(message_id):
    log, _, sequence = message_id.rpartition("-")
    return log, int(sequence)
