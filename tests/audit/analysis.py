"""Indexes a record, and derives from it what each fault may have destroyed."""

import math
from collections import defaultdict

from federation import CONFIGURED_ROOMS

RANK_DIGIT_COUNT = 16  # The start of a message's `order`. The rest is its position on one server.


class RecordAnalysis:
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
        histories = (history["messages"] for history in record["histories"])
        self.final_messages = {message["message_id"]: message for messages in histories for message in messages}

    def list_disk_losses(self, server):
        return [loss for loss in self.record["disk_losses"] if loss["server"] == server]

    def list_paged_ids(self, is_backward):
        """Returns the IDs by server and room. Backward pages are the history, and forward ones the order of arrival."""
        return {
            (history["server"], history["room"]): [message["message_id"] for message in history["messages"]]
            for history in self.record["histories"]
            if history["is_backward"] == is_backward
        }

    def is_due(self, server, message):
        """A server that had left at the time of a send gets that message from its inviter.

        The inviter may be unable to pass it on only after a disk loss from which it had not caught up before the send.
        """
        if server in self.record["due_servers"].get(message["body"], server):
            return True
        inviter, start = self.record["rooms"][message["room"]][0], self.attempts_by_body[message["body"]][0]["start"]
        return all(self.find_catch_up_poll(loss)[1] < start for loss in self.list_disk_losses(inviter))

    def find_write_interval(self, message):
        """Returns the times between which the origin wrote `message`."""
        attempts = self.attempts_by_body.get(message["body"], [{"start": 0}])
        return attempts[0]["start"], self.acknowledgements.get(message["message_id"], {"end": math.inf})["end"]

    def may_lack_position(self, message):
        """Whether the origin has lost `message`, or wrote it before it had found its earlier logs after a disk loss."""
        origin, interval = message["origin"], self.find_write_interval(message)
        return self.is_write_lost(origin, *interval) or origin in self.find_recovering_servers(*interval)

    def may_lack_key(self, server, message):
        """Whether a disk loss at the origin of the private `message`, or at `server`, may have delayed its key.

        `server` has its keys back once it streams in order a message that this origin wrote to the room after the loss.
        """
        start, end = self.find_write_interval(message)
        if self.is_write_lost(message["origin"], start, end):
            return True
        loss_times = [loss["end"] for loss in self.list_disk_losses(server)]
        entries = (entry for feed in self.record["feeds"][server] for entry in feed if entry["time"] < start)
        return bool(loss_times) and not any(
            (entry["room"], entry["origin"]) == (message["room"], message["origin"])
            and not (entry["history"] or entry["recovered"])
            and max(loss_times) < self.find_write_interval(entry)[0]
            for entry in entries
        )

    def find_raised_messages(self):
        """Returns the messages that only some servers have moved behind older ones, which their origin had lost."""
        ranks = defaultdict(set)
        for message in (message for history in self.record["histories"] for message in history["messages"]):
            if self.list_disk_losses(message["origin"]):
                ranks[message["message_id"]].add(message["order"][:RANK_DIGIT_COUNT])
        return {message_id for message_id, values in ranks.items() if len(values) > 1}

    def list_private_rooms(self):
        return [room for room in self.record["rooms"] if room not in (*CONFIGURED_ROOMS, self.record["open_room"])]

    def is_write_lost(self, server, start, end, before=math.inf):
        """Whether a disk loss earlier than `before` may have destroyed a write made between `start` and `end`."""
        return any(loss["start"] <= end and start <= loss["end"] <= before for loss in self.list_disk_losses(server))

    def list_state_losses(self, server, before=math.inf):
        """Returns the disk losses after which no `thicket restore` could read the replaced database."""
        return [loss for loss in self.list_disk_losses(server) if loss["kind"] != "restore" and loss["end"] <= before]

    def is_key_lost(self, attempt, retry):
        """A restore keeps a key unless it destroys its message. A Matrix key belongs to a token's device."""
        server, message = attempt["server"], self.final_messages.get(attempt["message_id"], {"recovered": True})
        if message["recovered"] and self.is_write_lost(server, attempt["start"], attempt["end"], retry["end"]):
            return True
        losses = [loss for loss in self.list_state_losses(server, retry["end"]) if attempt["start"] <= loss["end"]]
        has_new_token = attempt.get("api") == "matrix" and any(
            renewal["server"] == server and attempt["start"] <= renewal["time"] <= retry["end"]
            for renewal in self.record["token_renewals"]
        )
        return has_new_token or any(loss["start"] <= attempt["end"] for loss in losses)

    def find_discovery_time(self, loss):
        """Returns a time by which the server knew of `loss`: for a rollback, when a lost message returned."""
        if loss["kind"] != "rollback":
            return loss["end"]
        for message in (message for feed in self.record["feeds"][loss["server"]] for message in feed):
            sent = self.acknowledgements.get(message["message_id"], {"server": None})
            if (
                sent["server"] == loss["server"]
                and sent["end"] < loss["end"] < message["time"]
                and (loss["snapshot_end"] < self.attempts_by_body[message["body"]][0]["start"])
            ):
                return message["time"]
        return math.inf

    def is_snapshot_current(self, loss):
        """Whether the server had caught up before the snapshot. Otherwise it expects a rollback."""
        start = max(
            (other["end"] for other in self.list_disk_losses(loss["server"]) if other["end"] < loss["end"]), default=0
        )
        polls = [poll for poll in self.record["polls"] if poll["server"] == loss["server"] and not poll["catching_up"]]
        return any(start < poll["time"] and poll["end"] < loss["start"] for poll in polls)

    def find_catch_up_poll(self, loss):
        """Returns the start and end of the first poll after `loss` with catching_up=false."""
        polls = (poll for poll in self.record["polls"] if poll["server"] == loss["server"] and not poll["catching_up"])
        start = self.find_discovery_time(loss)
        return next(((poll["time"], poll["end"]) for poll in polls if poll["time"] > start), (math.inf, math.inf))

    def find_recovering_servers(self, start, end):
        """Returns the servers that may have been catching up after a disk loss between `start` and `end`."""
        losses = (loss for loss in self.record["disk_losses"] if loss["end"] <= end)
        return {loss["server"] for loss in losses if start <= self.find_catch_up_poll(loss)[1]}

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
