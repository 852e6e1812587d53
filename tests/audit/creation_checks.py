"""Checks the final state of the rooms that were created during the load. Each check yields its violations."""

from collections import Counter, defaultdict

from analysis import RecordAnalysis


class CreationChecks(RecordAnalysis):
    def is_surviving(self, entry):
        return entry["status"] // 100 == 2 and not self.is_write_lost(entry["server"], entry["start"], entry["end"])

    def check_created_delivery(self):
        """A surviving message reaches each server that its origin listed, if the room's creation survives too."""
        rooms = {entry["room"] for entry in self.record["creations"] if self.is_surviving(entry)}
        views = [view for view in self.record["created_views"] if view["room"] in rooms]
        shown = {(view["server"], message["body"]) for view in views for message in view["messages"]}
        shown_bodies = {body for _, body in shown}
        members = {(view["server"], view["room"]) for view in views if view["status"] == 200}
        for entry in filter(self.is_surviving, self.record["creations"] + self.record["invitations"]):
            members.update((server, entry["room"]) for server in [entry["server"], *entry["invitees"]])
        for send in self.record["created_sends"]:
            if send["room"] in rooms and (self.is_surviving(send) or send["body"] in shown_bodies):
                for server in send["due_servers"]:
                    if (server, send["room"]) in members and (server, send["body"]) not in shown:
                        yield f"server {server} lacks {send['body']!r} of room {send['room']}"

    def check_created_order(self):
        """A server shows only what was sent to the room, once, and in send order unless it is marked."""
        sends = {send["body"]: send for send in self.record["created_sends"] if send["status"] // 100 != 4}
        for view in self.record["created_views"]:
            counts, latest_starts = Counter(message["body"] for message in view["messages"]), defaultdict(int)
            for message in view["messages"]:
                body, origin, send = message["body"], message["origin"], sends.get(message["body"], {})
                if (send.get("room"), send.get("server"), counts[body]) != (view["room"], origin, 1):
                    yield f"server {view['server']} shows {body!r} {counts[body]} times in room {view['room']}"
                elif not message["history"] and not (message["recovered"] and self.list_disk_losses(origin)):
                    if send["start"] < latest_starts[origin]:
                        yield f"server {view['server']} shows {body!r} after a later message of room {view['room']}"
                    latest_starts[origin] = send["start"]

    def check_created_access(self):
        """Only invited users read a private room, and a room is signed exactly if its creator asked for that."""
        creations = {entry["room"]: entry for entry in self.record["creations"]}
        requests = self.record["creations"] + self.record["invitations"]
        requests = [entry for entry in requests if entry["status"] // 100 != 4]
        invited = {(server, entry["room"]) for entry in requests for server in [entry["server"], *entry["invitees"]]}
        for view in (view for view in self.record["created_views"] if view["status"] == 200):
            server, creation = view["server"], creations[view["room"]]
            if creation["access"] != "open" and (server, view["room"]) not in invited:
                yield f"server {server} reads room {view['room']} without an invitation"
            if view["signed"] != creation["signed"]:
                yield f"server {server} has signed={view['signed']} for room {view['room']}"

    def check_created_membership(self):
        """The servers that can read a room list each other."""
        readers = defaultdict(list)
        for view in (view for view in self.record["created_views"] if view["status"] == 200):
            readers[view["room"]].append(view)
        for room, views in readers.items():
            expected = sorted(view["server"] for view in views)
            for view in (view for view in views if view["servers"] != expected):
                yield f"server {view['server']} lists {view['servers']} for room {room}, expected {expected}"
