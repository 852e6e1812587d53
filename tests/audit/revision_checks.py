"""Checks the final state of corrections, withdrawals and acknowledgements. Each check yields its violations."""

from collections import defaultdict

from analysis import RecordAnalysis


class RevisionChecks(RecordAnalysis):
    def group_revisions(self, action):
        """Returns by target the requests that may have been saved, and those that are saved on a surviving disk."""
        possible, surviving = defaultdict(list), defaultdict(list)
        for entry in self.record["revisions"]:
            if entry["action"] == action and entry["status"] // 100 != 4:
                possible[entry["target"]].append(entry)
                if entry["status"] == 201 and not self.is_write_lost(entry["server"], entry["start"], entry["end"]):
                    surviving[entry["target"]].append(entry)
        return possible, surviving

    def iterate_originals(self):
        sent_ids = {entry["message_id"] for entry in self.record["revisions"] if entry["action"] == "send"}
        for view in self.record["revised_views"]:
            yield from ((view, message) for message in view["messages"] if message["message_id"] in sent_ids)

    def check_revised_delivery(self):
        """Every server has the same messages and corrections, the surviving ones among them."""
        expected = {(entry["room"], entry["message_id"]) for entry in self.group_revisions("send")[1][None]}
        views = self.record["revised_views"]
        expected |= {(view["room"], message["message_id"]) for view in views for message in view["messages"]}
        for view in views:
            actual = {message["message_id"] for message in view["messages"]}
            if any(message["body"] not in view["text"] for message in view["messages"] if not message["withdrawn"]):
                yield f"server {view['server']} exports less than it shows of room {view['room']}"
            for room, message_id in expected:
                if room == view["room"] and message_id not in actual:
                    yield f"server {view['server']} lacks {message_id} of room {room}"

    def check_corrections(self):
        """A message lists its surviving corrections in the order sent, and no others than its author's."""
        possible, surviving = self.group_revisions("corrections")
        for view, message in self.iterate_originals():
            message_id = message["message_id"]
            actual = [correction["body"] for correction in message.get("corrections", [])]
            required = set() if message["withdrawn"] else {entry["body"] for entry in surviving[message_id]}
            expected = [entry["body"] for entry in possible[message_id] if entry["body"] in required.union(actual)]
            if actual != expected:
                yield f"server {view['server']} has the corrections {actual} of {message_id}, expected {expected}"

    def check_withdrawals(self):
        """A withdrawal that any server has erases the message and its corrections on all, in every interface."""
        possible, surviving = self.group_revisions("withdrawal")
        withdrawn_ids = {message["message_id"] for _, message in self.iterate_originals() if message["withdrawn"]}
        yield from (f"{message_id} is withdrawn without a request" for message_id in withdrawn_ids - possible.keys())
        withdrawn_ids |= surviving.keys()
        erased = [
            entry for entry in self.record["revisions"] if (entry["target"] or entry["message_id"]) in withdrawn_ids
        ]
        for view in self.record["revised_views"]:
            text = view["text"] + str(view["messages"])
            for entry in erased:
                if entry["body"] in text:
                    yield f"server {view['server']} still has the text of {entry['message_id']}"

    def check_acknowledgements(self):
        """A message's origin lists each surviving acknowledgement once, and no other."""
        possible, surviving = self.group_revisions("acknowledgements")
        for view in self.record["revised_views"]:
            for message_id, actual in view["acknowledgers"].items():
                required, allowed = (
                    {entry["server"] for entry in group[message_id]} for group in (surviving, possible)
                )
                if not required <= set(actual) <= allowed or len(set(actual)) < len(actual):
                    yield f"server {view['server']} lists {actual} for {message_id}, expected {sorted(required)}"
