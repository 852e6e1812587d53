"""Checks who was refused, and who could read what. Each check yields one description for each violation."""

from itertools import pairwise

from analysis import RecordAnalysis
from federation import CONFIGURED_ROOMS
from removals import OUTSIDER, STAFF_ROOM_MEMBERS, SUCCESSOR

STORAGE_RECOVERY_TIMEOUT_S = 10  # On the protocol's clock; docs/manual/operations.md states "within seconds".
RECOVERY_LAG_S = 2  # Real time from the end of catching up to the deletion of the discarded messages' keys.
# How often a disk loss may invalidate every token. A rollback first loses the newer ones, and later revokes the others.
RENEWAL_COUNTS = {"wipe": 0, "restore_without_database": 1, "rollback": 2}


class AccessChecks(RecordAnalysis):
    def is_token_lost(self, attempt, loss):
        times = [renewal["time"] for renewal in self.record["token_renewals"] if renewal["server"] == loss["server"]]
        renewal_count = sum(loss["end"] < time < attempt["start"] for time in times)
        return attempt["start"] <= loss["end"] or renewal_count < RENEWAL_COUNTS[loss["kind"]]

    def is_access_lost(self, attempt):
        """Whether disk losses explain the status of `attempt`, by removing its token or every proof of membership."""
        server, room, status = attempt["server"], attempt["room"], attempt["status"]
        if status == 401:
            return any(self.is_token_lost(attempt, loss) for loss in self.list_state_losses(server, attempt["end"]))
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
                and self.list_state_losses(attempt["server"], attempt["end"])
                and attempt["server"] in self.find_recovering_servers(attempt["start"], attempt["end"])
            )
            expected_statuses = (0, 403, 404) if attempt.get("has_left") else (0, 201)
            first = self.attempts_by_body[attempt["body"]][0]
            is_discarded = (
                status == 503
                and self.is_write_lost(attempt["server"], first["start"], attempt["start"], attempt["end"])
                and first is not attempt
                and attempt["server"] in self.find_recovering_servers(attempt["start"] - RECOVERY_LAG_S, attempt["end"])
            )
            is_duplicate_refused = (status, attempt.get("reason")) == (409, "possible_duplicate") and any(
                earlier["end"] <= attempt["start"]
                and earlier["status"] in (0, 201, 503)
                and self.is_key_lost(earlier, attempt)
                for earlier in self.attempts_by_body[attempt["body"]]
            )
            awaits_lost_messages = (
                (status, attempt.get("reason")) == (503, "recovering")
                and attempt.get("priority") != "urgent"
                and self.list_state_losses(attempt["server"], attempt["end"])
                and attempt["server"] in self.find_recovering_servers(attempt["start"], attempt["end"])
            )
            is_recovering = is_closed or is_discarded or awaits_lost_messages
            is_explained = is_busy or is_disk_full or is_recovering or is_duplicate_refused
            if status not in expected_statuses and not (is_explained or self.is_access_lost(attempt)):
                yield f"unexpected reply: {attempt}"

    def check_privacy(self):
        """Nobody reads a room without membership, or a message whose origin knew of that reader's removal."""
        for address, reads in self.record["reads"].items():
            user, server = address.split("@")
            wipe_times = [loss["end"] for loss in self.list_disk_losses(server) if loss["kind"] == "wipe"]
            for body, read in reads.items():
                # A Matrix client's preview has a prefix.
                sent = next(iter(self.attempts_by_body.get(body.rpartition("] ")[2], [])), {})
                is_new_account = user == SUCCESSOR and any(time < read["start"] for time in wipe_times)
                is_removed = address in sent.get("removed_users", []) and not any(
                    loss["end"] > sent["listing_time"] for loss in self.list_state_losses(sent["server"], sent["end"])
                )
                if user == OUTSIDER or is_new_account or is_removed or sent.get("room") != self.record["staff_room"]:
                    yield f"{address} read {body!r} through {read['interface']}"

    def is_room_forgotten(self, address, refusal):
        """Whether `refusal` may come from a server that has yet to get the room back after a disk loss."""
        success_times = [entry["time"] for entry in self.record["access"][address] if entry["status"] == 200]
        return any(
            refusal["start"] <= self.find_catch_up_poll(loss)[1] + RECOVERY_LAG_S
            or (loss["kind"] == "wipe" and not any(loss["end"] < time < refusal["time"] for time in success_times))
            for loss in self.list_state_losses(address[-1], refusal["time"])
        )

    def is_removal_lost(self, address, refusal, entry):
        """Whether the server has lost the removal behind `refusal`, and could not know of it again at `entry`.

        That holds until it discovers a rollback, or for ever if the administrator's server has lost the removal too.
        """
        is_destroyed = any(
            self.is_write_lost(STAFF_ROOM_MEMBERS[0], removal["start"], refusal["time"], entry["time"])
            for removal in self.record["removals"]
            if removal["user"] == address and removal["start"] <= refusal["time"]
        )
        return any(
            is_destroyed or (loss["kind"] == "rollback" and self.is_rollback_unknown(loss, entry["start"]))
            for loss in self.list_state_losses(address[-1], entry["time"])
            if loss["start"] <= refusal["time"] <= loss["end"]
        )

    def is_rollback_unknown(self, loss, time):
        return time < self.find_discovery_time(loss) or not self.is_snapshot_current(loss)

    def check_removals(self):
        """A removed user gets no access back, unless disk losses have taken the removal."""
        for address, entries in self.record["access"].items():
            for refusal, entry in pairwise(entries):
                if entry["status"] == 200 and not (
                    self.is_room_forgotten(address, refusal) or self.is_removal_lost(address, refusal, entry)
                ):
                    yield f"{address} got status 200 after {refusal['status']}"

    def check_final_access(self):
        for address, status in self.record["final_access"].items():
            if status not in (403, 404):
                yield f"{address} is removed, but finally gets status {status}"

    def check_revocations(self):
        """A revoked token works again only between a rollback and the server's discovery of it."""
        for revocation in self.record["revocations"]:
            rollbacks = [loss for loss in self.list_disk_losses(revocation["server"]) if loss["kind"] == "rollback"]
            rollbacks = [loss for loss in rollbacks if loss["start"] <= revocation["end"] <= loss["end"]]
            for time in revocation["accepted_times"]:
                if not any(self.is_rollback_unknown(loss, time) for loss in rollbacks):
                    yield f"server {revocation['server']} accepted a revoked token at time {time:.1f}"
