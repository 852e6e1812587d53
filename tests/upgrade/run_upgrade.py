#!/usr/bin/env python3
"""Upgrades a running federation of an earlier release by the steps in CHANGELOG.md, and checks that nothing is lost.

Usage: tests/upgrade/run_upgrade.py OLD_BINARY NEW_BINARY EMPTY_DIRECTORY

The camps hq, relay, field and far form a chain. The camps hill and ford share a KISS channel with hq, and the camp
late is added by a signed update. The camp far upgrades a day after the others.
"""

import contextlib
import json
import re
import signal
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from servers import Server, User, run_command, start_kiss_channel, wait_until

FOUNDERS = ["hq", "relay", "field", "far", "hill", "ford"]
TEXTS = ["Two trucks leave at 14:30", "Потрібна вода", "पानी चाहिए 💧", "مطلوب دواء", "Long report. " * 30 + "End"]
MIXED_PERIOD_S = 10
TIME_SCALE = 10
DAY_S = 86_400
DAY_TIME_SCALE = 400
CHECKED_FIELDS = ["message_id", "origin", "user", "body", "priority"]


class Upgrade:
    def __init__(self, old_binary: Path, new_binary: Path, directory: Path) -> None:
        self.old_binary, self.new_binary, self.directory = old_binary, new_binary, directory
        self.servers = {name: Server(name, old_binary, directory / "site") for name in [*FOUNDERS, "late"]}
        self.kiss_address = start_kiss_channel()
        self.fault_path = directory / "faults.json"
        # The provisioned files that far installs with its upgrade. Only the links of 0.1.0 need any.
        self.new_files: dict[Path, bytes] = {}
        self.users: dict[str, User] = {}
        self.members: dict[str, list[User]] = {}
        # By room: each acknowledged message, with its sender and idempotency key.
        self.sent: dict[str, list[tuple[dict[str, str], User, str]]] = defaultdict(list)
        # By user and room: the last page that the old release returned.
        self.old_pages: dict[tuple[User, str], Any] = {}

    def provision_camps(self, binary: Path, camps: list[str], room_fields: str = "") -> None:
        text = f"[[rooms]]\nname = 'operations'\n{room_fields}\n"
        for name in camps:
            address = self.servers[name].address
            text += f"[[camps]]\nname = '{name}'\naddress = '{address}'\nlisten = '{address}'\n"
            text += f"testing = {{ time_scale = {TIME_SCALE}, fault_file = '{self.fault_path}' }}\n"
            text += "modems = [{ name = 'vhf', bps = 1200 }]\n"
        for a, b in [("hq", "relay"), ("relay", "field"), ("field", "far"), ("hq", "late")]:
            text += f"[[links]]\na = '{a}'\nb = '{b}'\nbps = 2000\nlatency_ms = 700\njitter = 1\n" if b in camps else ""
        for station, name in enumerate(["hill", "ford"], 1):
            text += f"[[links]]\na = 'hq'\nb = '{name}'\nbps = 1200\nlatency_ms = 700\njitter = 1\nmodem = 'vhf'\n"
            text += f"a_kiss = {{ tcp = '{self.kiss_address}', station = 0, peer_station = {station} }}\n"
            text += f"b_kiss = {{ tcp = '{self.kiss_address}', station = {station}, peer_station = 0 }}\n"
        (self.directory / "federation.toml").write_text(text)
        run_command(binary, "provision", self.directory / "federation.toml", "--out", self.directory / "site")

    def create_room(self, creator: User, members: list[User], invitees: list[User], **fields: str) -> str:
        invite = [user.address for user in members + invitees if fields["access"] != "open"]
        room = creator.call_api("POST", "/v1/rooms", {**fields, "invite": invite})["room"]
        for user in members:
            user.join_room(room)
        self.members[room] = [creator, *members]
        return room

    def send_messages(self, *camps: str) -> None:
        """Each member at `camps` sends two messages to each of its rooms."""
        for room, members in self.members.items():
            for user in [user for user in members if user.server.name in camps] * 2:
                index = sum(map(len, self.sent.values()))
                body = {
                    "body": f"{index}: {TEXTS[index % len(TEXTS)]}",
                    "priority": "normal" if index % 3 else "urgent",
                }
                reply = user.call_api("POST", f"/v1/rooms/{room}/messages", body, key=str(index))
                message = {**body, "message_id": reply["message_id"], "origin": user.server.name, "user": user.name}
                self.sent[room].append((message, user, str(index)))

    def wait_for_delivery(self) -> None:
        for room, members in self.members.items():
            expected = sorted([message[field] for field in CHECKED_FIELDS] for message, *_ in self.sent[room])
            for user in members:

                def is_complete(user: User = user, room: str = room, expected: object = expected) -> bool:
                    status, page = user.send_request("GET", f"/v1/rooms/{room}/messages?limit=1000")
                    messages = page["messages"] if status == 200 else []
                    return sorted([message[field] for field in CHECKED_FIELDS] for message in messages) == expected

                wait_until(is_complete, f"{user.address} has exactly the {len(expected)} messages of {room}")
                assert not user.read_page(room)["gaps"], f"{user.address} has a gap in {room}"

    def record_pages(self, *camps: str) -> None:
        for room, members in self.members.items():
            for user in members:
                if user.server.name in camps:
                    self.old_pages[user, room] = user.read_page(room)

    def run_old_release(self) -> None:
        servers, users = self.servers, self.users
        self.provision_camps(self.old_binary, FOUNDERS)
        self.provision_camps(self.old_binary, list(servers))
        for name, server in servers.items():
            users[name] = User(server, f"lead-{name}", *(["operations"] if name in FOUNDERS else []))
            server.start_process()
        servers["hq"].run_command("roster", "apply", self.directory / "site/roster-updates.txt")
        for name in ["invitee", "former", "disabled", "outsider"]:
            users[name] = User(servers["far"], name)
        hq, field, far, hill, late = (users[name] for name in ["hq", "field", "far", "hill", "late"])
        wait_until(lambda: "late" in str(far.call_api("GET", "/v1/servers")), "far has the roster update")
        self.members["operations"] = [users[name] for name in FOUNDERS]
        self.create_room(field, [late, hill], [], name="logistics", access="open")
        self.create_room(far, [hill], [], access="direct")
        members, invitees = [field, far, late, users["former"]], [users["invitee"]]
        self.private_room = self.create_room(hq, members, invitees, name="security", access="invite_only")
        self.members[self.private_room].remove(users["former"])
        users["former"].call_api("POST", f"/v1/rooms/{self.private_room}/leave")
        servers["far"].run_command("user", "disable", "disabled")
        self.send_messages(*servers)
        self.wait_for_delivery()
        read_message_id = hq.read_page("operations")["messages"][5]["message_id"]
        hq.call_api("PUT", "/v1/rooms/operations/read", {"message_id": read_message_id})
        self.sync_token = far.call_api("GET", "/_matrix/client/v3/sync")["next_batch"]

        # Messages stay on each side of a cut, in the write-ahead log of a crashed server, and at an isolated origin.
        for name in ["relay", "ford"]:
            self.record_pages(name)
            servers[name].stop_process()
        self.send_messages("hq", "field", "far", "hill", "late")
        self.record_pages("field")
        servers["field"].stop_process(signal.SIGKILL)
        self.unsent_room = self.create_room(far, [], [hq], name="made-while-cut-off", access="invite_only")
        self.send_messages("hq", "far")
        self.record_pages("hq", "far", "hill", "late")
        assert far.call_api("GET", "/v1/status")["unsent_count"] > 0

    def apply_changelog_steps(self) -> None:
        """Upgrades all camps but far, in two groups. In between, both releases run and accept messages."""
        self.servers["ford"].start_process()
        for name, server in self.servers.items():
            server.run_command("backup", self.directory / f"{name}.db")
        if "[[nets]]" not in (self.servers["hq"].directory / "thicket.toml").read_text():
            old_files = {path: path.read_bytes() for path in self.servers["far"].directory.glob("*.toml")}
            self.provision_camps(self.new_binary, list(self.servers), f"camps = {FOUNDERS}")
            for path, content in old_files.items():
                self.new_files[path] = path.read_bytes()
                path.write_bytes(content)
        for group in [["hq", "field"], ["relay", "hill", "ford", "late"]]:
            for server in map(self.servers.__getitem__, group):
                server.stop_process()
                server.binary = self.new_binary
                server.start_process()
            self.send_messages(*(name for name in self.servers if name != "relay"))
            time.sleep(MIXED_PERIOD_S)

    def restart_servers(self, time_scale: int) -> None:
        for server in self.servers.values():
            server.stop_process()
            path = server.directory / "thicket.toml"
            path.write_text(re.sub(r"time_scale = .*", f"time_scale = {time_scale}", path.read_text()))
            server.start_process()

    def upgrade_last_camp(self) -> None:
        """Runs both releases with traffic for a day of protocol time, advances the wall clocks, and upgrades far."""
        self.restart_servers(DAY_TIME_SCALE)
        for hours in range(6, 25, 6):
            time.sleep(DAY_S / 4 / DAY_TIME_SCALE)
            pending_path = self.fault_path.with_suffix(".new")
            pending_path.write_text(json.dumps({"disk_full": False, "clock_offset_s": hours * 3600}))
            pending_path.replace(self.fault_path)
            self.send_messages("hq", "far")
        self.servers["far"].binary = self.new_binary
        for path, content in self.new_files.items():
            path.write_bytes(content)
        self.restart_servers(TIME_SCALE)

    def check_history(self) -> None:
        self.wait_for_delivery()
        for (user, room), old_page in self.old_pages.items():
            pages = [user.read_page(room), old_page, user.read_page(room, old_page["next"])]
            all_ids, old_ids, later_ids = ([message["message_id"] for message in page["messages"]] for page in pages)
            assert all_ids == old_ids + later_ids, f"the order or the cursor of {user.address} in {room} changed"
        for room, entries in self.sent.items():
            for message, user, key in entries:
                body = {"body": message["body"], "priority": message["priority"]}
                reply = user.call_api("POST", f"/v1/rooms/{room}/messages", body, key)
                assert reply["message_id"] == message["message_id"], f"the retry of {key=} is a new message"

    def check_accounts(self) -> None:
        users = self.users
        for name, user in users.items():
            login_status, _ = user.send_request("POST", "/v1/login", {"user": user.name, "password": user.password})
            statuses = (login_status, user.send_request("GET", "/v1/me")[0])
            assert statuses == ((403, 401) if name == "disabled" else (200, 200)), f"{user.address} has {statuses=}"
        for name in ["former", "outsider"]:
            status, _ = users[name].send_request("GET", f"/v1/rooms/{self.private_room}/messages")
            assert status in (403, 404), f"{name} reads the private room with {status=}"
        messages = users["hq"].read_page("operations")["messages"]
        expected = sum(message["user"] != users["hq"].name for message in messages[6:])
        room = next(room for room in users["hq"].call_api("GET", "/v1/rooms")["rooms"] if room["name"] == "operations")
        assert room["unread_count"] == expected, f"{room=}, expected {expected} unread messages"
        sync = users["far"].call_api("GET", f"/_matrix/client/v3/sync?since={self.sync_token}")
        body = self.sent["operations"][-1][0]["body"]
        assert body in json.dumps(sync, ensure_ascii=False), "the old sync token omits later messages"

    def check_new_traffic(self) -> None:
        for name, room in [("invitee", self.private_room), ("hq", self.unsent_room)]:
            self.users[name].join_room(room)
            self.members[room].append(self.users[name])
        self.send_messages(*self.servers)
        self.wait_for_delivery()

    def check_old_backup(self) -> None:
        server = self.servers["field"]
        server.stop_process()
        server.run_command("restore", self.directory / "field.db", "--discard-unsent")
        server.start_process()
        self.wait_for_delivery()


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    old_binary, new_binary, directory = (Path(argument).absolute() for argument in sys.argv[1:])
    directory.mkdir(exist_ok=True)
    upgrade = Upgrade(old_binary, new_binary, directory)
    with contextlib.ExitStack() as stack:
        for server in upgrade.servers.values():
            stack.callback(server.stop_process)
        for step in [
            upgrade.run_old_release,
            upgrade.apply_changelog_steps,
            upgrade.upgrade_last_camp,
            upgrade.check_history,
            upgrade.check_accounts,
            upgrade.check_new_traffic,
            upgrade.check_old_backup,
        ]:
            step()
            print(f"ok: {step.__name__}, with {sum(map(len, upgrade.sent.values()))} messages", flush=True)


if __name__ == "__main__":
    main()
