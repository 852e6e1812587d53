"""Runs scripted cases that random faults rarely reach, each on new servers. Exits with status 1 if one fails.

The server under test is usually f, whose only link is `links[-1]`, to e.
"""

import contextlib
import http.client
import itertools
import json
import random
import resource
import shutil
import string
import subprocess
import sys
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

from clients import submit_http_message
from federation import USER, build_parser, run_federation, wait_until
from links import LOOPBACK
from matrix import MATRIX_PREFIX, find_matrix_room_id

BODIES = [f"Send 100 litres to camp {index}." for index in range(20)]
JOURNAL_MAGIC = bytes.fromhex("d9d505f920a163d7")


def get_status(server):
    return server.send_request("GET", "/status")[1]


def list_bodies(server, room="medical"):
    status, page, _ = server.send_request("GET", f"/rooms/{room}/messages")
    return [message["body"] for message in page["messages"]] if status == 200 else None


def post_bodies(server, room="medical"):
    for body in BODIES:
        assert submit_http_message(server, dict(key=body, room=room, body=body, priority="normal"))[0] == 201


def create_room(server, name):
    return server.send_request("POST", "/rooms", {"name": name, "invite": [f"{USER}@f"]})[1]["room"]


def change_room(server, room, action, body=None):
    wait_until(lambda: server.send_request("POST", f"/rooms/{room}/{action}", body)[0] == 204, f"{action} of {room}")


def wait_for_catch_up(server):
    wait_until(lambda: (status := get_status(server)).get("connected") and not status["catching_up"], "catch-up", 180)


def wipe_server(server):
    server.kill_process()
    shutil.rmtree(server.directory / "data")
    server.recreate_accounts()
    server.start_process()


def restore_and_leave_during_cut(server, link, backup_path, room):
    """Restores `backup_path` and leaves `room` while `link` is cut. Returns once `server` has caught up afterwards."""
    server.kill_process()
    link.cut_count = 1
    server.run_command("restore", "--discard-unsent", backup_path)
    server.start_process()
    change_room(server, room, "leave")
    link.cut_count = 0
    wait_for_catch_up(server)


def read_stream(server):
    """Returns the text of the event stream, from its start to the last of `BODIES`."""
    with server.open_request("GET", "/events", headers={"Last-Event-ID": "0"}) as response:
        return "".join(itertools.takewhile(lambda line: BODIES[-1] not in line, map(bytes.decode, response)))


def has_hot_journal(data_directory):
    with contextlib.suppress(FileNotFoundError):
        return (data_directory / "thicket.db-journal").read_bytes().startswith(JOURNAL_MAGIC)
    return False


def assert_refusal(server, *arguments):
    result = subprocess.run(server.build_command(*arguments), capture_output=True, timeout=60)
    assert result.returncode == 1, f"{arguments[0]} exited with status {result.returncode}"
    return result.stderr.decode()


def assert_damage_is_reported_or_harmless(server):
    server.start_process()
    wait_until(lambda: server.process.poll() or get_status(server), "startup or exit")
    bodies = list_bodies(server)
    is_reported = bodies is None or get_status(server)["storage_error"]
    assert is_reported or bodies == BODIES, f"{len(set(BODIES) - set(bodies))} bodies are wrong or absent"


def test_second_process_is_refused(servers, _links):
    assert "in use by another process" in assert_refusal(servers["f"], "serve")


def test_restore_refuses_to_drop_own_messages(servers, _links):
    path = servers["f"].create_backup()
    post_bodies(servers["f"])
    servers["f"].kill_process()
    assert "--discard-unsent" in assert_refusal(servers["f"], "restore", path)


def test_retry_of_message_that_restore_discarded_is_delivered(servers, links):
    server, request = servers["f"], dict(key="order", room="medical", body="order", priority="normal")
    wait_for_catch_up(server)
    path, links[-1].cut_count = server.create_backup(), 1
    assert submit_http_message(server, request)[0] == 201
    server.kill_process()
    server.run_command("restore", "--discard-unsent", path)
    server.start_process()
    wait_until(lambda: get_status(server), "restart")
    assert submit_http_message(server, request)[0] == 503, "a destroyed message was acknowledged"
    links[-1].cut_count = 0
    wait_until(lambda: submit_http_message(server, request)[0] == 201, "acceptance of the retry")
    wait_until(lambda: list_bodies(servers["a"]) == ["order"], "delivery at a")


def test_restore_refuses_backup_of_other_server(servers, _links):
    wait_for_catch_up(servers["e"])
    servers["f"].kill_process()
    assert_refusal(servers["f"], "restore", servers["e"].create_backup())


def test_status_reports_unsent_messages_and_catch_up_on_full_disk(servers, links):
    server, links[-1].cut_count = servers["f"], 1
    post_bodies(server)
    expected = get_status(server)
    resource.prlimit(server.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    assert server.send_request("POST", "/rooms/medical/messages", {"body": "refused"})[0] == 503
    status = get_status(server)
    assert all(status[field] == expected[field] for field in ("unsent_count", "catching_up")), f"{expected}, {status}"


def test_flipped_bit_in_stored_body_is_not_shown(servers, _links):
    server, path = servers["f"], servers["f"].directory / "data/thicket.db"
    wait_for_catch_up(server)  # A server then stores each decoded body in the transaction of its send.
    post_bodies(server)
    server.process.terminate()  # This checkpoints the write-ahead log.
    server.process.wait()
    path.write_bytes(path.read_bytes().replace(b"100 litres to camp 7.", b"900 litres to camp 7."))
    assert_damage_is_reported_or_harmless(server)


def test_flipped_bit_in_write_ahead_log_after_shutdown_loses_no_message(servers, links):
    server, links[-1].cut_count = servers["f"], 1
    post_bodies(server)
    server.process.terminate()
    server.process.wait()
    if (path := server.directory / "data/thicket.db-log").exists() and (content := bytearray(path.read_bytes())):
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    assert_damage_is_reported_or_harmless(server)


def test_sync_reports_join_and_leave_across_restart(servers, _links):
    server, (joined, left) = servers["f"], (create_room(servers["e"], name) for name in ("joined", "left"))
    joined_id, left_id = (find_matrix_room_id(servers["e"], room) for room in (joined, left))
    post_bodies(servers["e"], joined)
    servers["e"].send_request("POST", f"/rooms/{left}/messages", {"body": "last"})
    change_room(server, left, "join")
    wait_until(lambda: list_bodies(server, left), "delivery")
    since = server.send_request("GET", "/sync", prefix=MATRIX_PREFIX)[1]["next_batch"]
    change_room(server, joined, "join")
    change_room(server, left, "leave")
    server.kill_process()
    server.start_process()
    wait_until(lambda: get_status(server), "restart")
    rooms = server.send_request("GET", f"/sync?since={since}", prefix=MATRIX_PREFIX)[1]["rooms"]
    is_limited, has_leave = rooms["join"][joined_id]["timeline"]["limited"], left_id in rooms.get("leave", {})
    assert is_limited and has_leave, f"{is_limited=}, {has_leave=}"


def test_leave_after_restore_overrides_older_join(servers, links):
    inviter, server, room = servers["e"], servers["f"], create_room(servers["e"], "private")

    def wait_for_members(expected):
        wait_until(lambda: inviter.send_request("GET", f"/rooms/{room}")[1]["servers"] == list(expected), expected)

    change_room(server, room, "join")
    path = server.create_backup()
    change_room(server, room, "leave")
    wait_for_members("e")
    change_room(inviter, room, "invite", {"user": f"{USER}@f"})
    change_room(server, room, "join")
    post_bodies(server, room)
    wait_until(lambda: list_bodies(inviter, room) == BODIES, "delivery")
    restore_and_leave_during_cut(server, links[-1], path, room)
    assert list_bodies(server, room) is None, "the user is in the room again"


def test_leave_of_open_room_after_restore_overrides_older_join(servers, links):
    creator, server = servers["e"], servers["f"]
    room = creator.send_request("POST", "/rooms", {"name": "public", "access": "open"})[1]["room"]

    def is_listed():
        return "f" in creator.send_request("GET", f"/rooms/{room}")[1]["servers"]

    wait_until(lambda: server.send_request("GET", f"/rooms/{room}/messages")[0] == 403, "announcement")
    path = server.create_backup()
    change_room(server, room, "join")
    wait_until(is_listed, "join at e")
    restore_and_leave_during_cut(server, links[-1], path, room)
    wait_until(lambda: not is_listed(), "leave at e")


def test_leave_after_restore_overrides_join_in_log_without_lineage_record(servers, links):
    creator, server, link = servers["e"], servers["f"], links[-1]
    room = creator.send_request("POST", "/rooms", {"name": "public", "access": "open"})[1]["room"]
    reported, dropped = threading.Event(), threading.Event()

    def is_listed():
        return "f" in creator.send_request("GET", f"/rooms/{room}")[1]["servers"]

    def drop_lineage_record(sender, datagram):
        """Drops the first frame with a payload after f's tree reports, and then e's frames, which prevents a repair."""
        if dropped.is_set() or sender == "e":
            return dropped.is_set() and sender == "e"
        if len(datagram) > 100:
            reported.set()
        elif reported.is_set() and len(datagram) > 20:
            dropped.set()
        return dropped.is_set()

    change_room(server, room, "join")
    wait_until(is_listed, "join at e")
    wait_for_catch_up(server)
    path = server.create_backup()
    server.kill_process()
    link.drop_filter = drop_lineage_record
    server.start_process()
    assert reported.wait(30), "precondition: f sent no tree reports"
    wait_for_catch_up(server)
    # A log gets its lineage record with its first message.
    server.send_request("POST", "/rooms/operations/messages", {"body": "before the leave"})
    assert dropped.wait(30), "precondition: no frame was dropped"
    for action in ("leave", "join"):
        change_room(server, room, action)
    server.send_request("POST", "/rooms/operations/messages", {"body": "after the join"})
    wait_until(lambda: "after the join" in str(creator.send_request("GET", "/held")[1]), "precondition", 10)
    server.kill_process()
    link.cut_count, link.drop_filter = 1, None
    server.run_command("restore", "--discard-unsent", path)
    server.start_process()
    change_room(server, room, "leave")
    server.kill_process()
    server.start_process()
    link.cut_count = 0
    wait_until(lambda: "after the join" in list_bodies(creator, "operations"), "gap at e", 300)
    wait_for_catch_up(server)
    wait_until(lambda: not is_listed(), "leave at e")


def test_restore_succeeds_after_kill_during_first_start(servers, _links):
    server, data_directory = servers["f"], servers["f"].directory / "data"
    old_path = server.create_backup().rename(server.directory / "old.db")
    for index in range(200):  # The two backups then differ in their page count.
        server.send_request("POST", "/rooms/operations/messages", {"body": f"{index} {BODIES[0] * 8}"})
    post_bodies(server)
    new_path = server.create_backup()
    server.kill_process()
    for _ in range(20):
        server.run_command("restore", "--discard-unsent", old_path)
        server.start_process()
        # SQLite uses a rollback journal for about one fsync, while it enables the write-ahead log.
        while server.process.poll() is None and not (data_directory / "thicket.db-log").exists():
            if has_hot_journal(data_directory):
                break
        server.kill_process()
        if has_hot_journal(data_directory):
            break
    server.run_command("restore", "--discard-unsent", new_path)
    server.start_process()
    wait_until(lambda: get_status(server), "restart")
    assert list_bodies(server) == BODIES, get_status(server)


def test_new_member_gets_history_after_gap(servers, links):
    inviter, origin, invitee = (servers[name] for name in "efd")
    room = create_room(inviter, "private")
    change_room(origin, room, "join")
    wait_for_catch_up(origin)
    wait_until(lambda: get_status(origin)["unsent_count"] == 0, "forwarding of the join")
    links[-1].cut_count = 1
    for index in range(3):  # The urgent message overtakes these, and the wipe destroys them.
        origin.send_request("POST", "/rooms/operations/messages", {"body": random.Random(index).randbytes(4000).hex()})
    origin.send_request("POST", f"/rooms/{room}/messages", {"body": "after the gap", "priority": "urgent"})
    links[-1].cut_count = 0
    wait_until(lambda: "after the gap" in str(inviter.send_request("GET", "/held")[1]), "held message at e")
    origin.kill_process()
    shutil.rmtree(origin.directory / "data")
    origin.start_process()
    wait_until(lambda: list_bodies(inviter, room) == ["after the gap"], "delivery at e", 300)
    wait_until(lambda: invitee.send_request("GET", "/rooms/operations/messages")[1].get("gaps"), "gap at d")
    change_room(inviter, room, "invite", {"user": f"{USER}@d"})
    change_room(invitee, room, "join")
    wait_until(lambda: list_bodies(invitee, room) == ["after the gap"], "history at d")


def test_former_member_gets_no_message_after_wipe_and_restart(servers, links):
    inviter, server, room = servers["e"], servers["f"], create_room(servers["e"], "private")
    server.create_account("kofi")
    other_client = server.create_client("kofi")
    change_room(inviter, room, "invite", {"user": "kofi@f"})
    for client, body in [(server, "before the leave"), (other_client, "after the leave")]:
        change_room(client, room, "join")
        assert client.send_request("POST", f"/rooms/{room}/messages", {"body": body})[0] == 201
        change_room(client, room, "leave")
    post_bodies(server)
    wait_until(lambda: list_bodies(servers["a"]) == BODIES, "delivery at a")
    assert "after the leave" not in read_stream(server), "streamed before the wipe"
    wipe_server(server)
    wait_until(lambda: list_bodies(server) == BODIES, "return of the server's own log")
    links[-1].cut_count = 1  # The room's description, in the log of e, has not been shown yet.
    assert "after the leave" not in read_stream(server), "streamed before the restart"
    server.kill_process()
    server.start_process()
    wait_until(lambda: get_status(server), "restart")
    assert "after the leave" not in read_stream(server), "streamed after the restart"


def test_request_that_began_before_removal_gets_no_later_message(servers, _links):
    servers["f"].create_account("kofi")
    room, guest = create_room(servers["a"], "private"), servers["f"].create_client("kofi")
    change_room(servers["a"], room, "invite", {"user": "kofi@f"})
    for client in (servers["f"], guest):
        change_room(client, room, "join")
    body = json.dumps({"search_categories": {"room_events": {"search_term": "removal"}}}).encode()
    connection = http.client.HTTPConnection(LOOPBACK, guest.port, timeout=60)
    headers = {"Authorization": f"Bearer {guest.tokens[guest.user]}", "Content-Length": len(body)}
    connection.request("POST", f"{MATRIX_PREFIX}/search", headers=headers)
    change_room(servers["a"], room, "remove", {"user": "kofi@f"})
    servers["a"].send_request("POST", f"/rooms/{room}/messages", {"body": "after the removal"})
    wait_until(lambda: list_bodies(servers["f"], room) == ["after the removal"], "delivery at f")
    connection.send(body)
    assert b"after the removal" not in connection.getresponse().read(), "the search found the later message"


def test_restore_rooms_waits_for_old_rooms_although_user_has_new_one(servers, links):
    creator, server, room = servers["e"], servers["f"], create_room(servers["e"], "private")
    change_room(server, room, "join")
    post_bodies(server, room)
    wait_until(lambda: list_bodies(creator, room) == BODIES, "delivery at e")
    links[-1].cut_count = 1
    wipe_server(server)
    wait_until(lambda: server.send_request("POST", "/rooms", {"name": "notes"})[0] == 201, "creation of a room")
    wait_until(lambda: "f" in get_status(creator)["unreachable_servers"], "detection of the cut")
    links[-1].cut_count = 0
    wait_for_catch_up(server)
    wait_until(lambda: list_bodies(server, room) == BODIES, "access to the old room", 20)


def test_account_with_pending_restore_rooms_is_not_reported_as_unknown(servers, _links):
    sender, server = servers["e"], servers["f"]
    room = sender.send_request("POST", "/rooms", {"name": "", "access": "direct", "invite": [f"{USER}@f"]})[1]["room"]
    wait_until(lambda: list_bodies(server, room) == [], "invitation")
    post_bodies(server, room)
    wait_until(lambda: list_bodies(sender, room) == BODIES, "delivery at e")
    wipe_server(server)
    wait_for_catch_up(server)
    for _ in range(100):
        membership = sender.send_request("GET", f"/rooms/{room}")[1]["peer_membership"]
        assert membership == "joined", f"peer_membership is {membership}"
        time.sleep(0.05)


def test_removal_that_restore_carried_over_reaches_removed_server(servers, links):
    creator, server, room = servers["e"], servers["f"], create_room(servers["e"], "private")
    change_room(server, room, "join")
    wait_for_catch_up(creator)
    path, creator_links = creator.create_backup(), [link for link in links if "e" in link.ends]
    for link in creator_links:
        link.cut_count = 1
    change_room(creator, room, "remove", {"user": f"{USER}@f"})
    creator.kill_process()
    creator.run_command("restore", "--discard-unsent", path)
    creator.start_process()
    for link in creator_links:
        link.cut_count = 0
    wait_for_catch_up(creator)
    wait_until(lambda: list_bodies(server, room) is None, "removal at f")


def test_join_of_open_room_that_restore_carried_over_reaches_other_servers(servers, links):
    creator, server, newcomer = (servers[name] for name in "efa")
    room = creator.send_request("POST", "/rooms", {"name": "public", "access": "open"})[1]["room"]
    wait_until(lambda: server.send_request("GET", f"/rooms/{room}/messages")[0] == 403, "announcement")
    wait_for_catch_up(server)
    path, links[-1].cut_count = server.create_backup(), 1
    change_room(server, room, "join")
    server.kill_process()
    server.run_command("restore", "--discard-unsent", path)
    server.start_process()
    links[-1].cut_count = 0
    wait_for_catch_up(server)
    change_room(server, room, "join")
    post_bodies(server, room)
    wait_until(lambda: list_bodies(creator, room) == BODIES, "delivery at e")
    server.send_request("POST", "/rooms/medical/messages", {"body": "later"})
    wait_until(lambda: list_bodies(newcomer) == ["later"], "delivery of a later message at a")
    change_room(newcomer, room, "join")
    wait_until(lambda: list_bodies(newcomer, room) == BODIES, "history at a", 30)
    assert "f" in creator.send_request("GET", f"/rooms/{room}")[1]["servers"], "e does not list f"


def test_last_message_of_retired_neighbour_reaches_other_neighbour(servers, links):
    retired, relay, receiver = (servers[name] for name in "cde")
    links_by_ends, site_directory = {"".join(link.ends): link for link in links}, relay.directory.parents[1]
    for server in (retired, relay, receiver):
        wait_for_catch_up(server)
    for ends in ("bc", "de", "ea"):
        links_by_ends[ends].cut_count = 1
    retired.send_request("POST", "/rooms/operations/messages", {"body": "last"})
    wait_until(lambda: list_bodies(relay, "operations") == ["last"], "delivery at d")
    retired.kill_process()
    path = site_directory.with_name("federation.toml")
    path.write_text(path.read_text().replace('name = "c"', 'name = "c"\nretired = true'))
    subprocess.run([relay.binary, "provision", path, "--out", site_directory], check=True, capture_output=True)
    relay.run_command("roster", "apply", site_directory / "roster-updates.txt")  # Link de gets the index of link cd.
    links_by_ends["de"].cut_count = 0
    wait_until(lambda: "last" in list_bodies(receiver, "operations"), "delivery at e without further messages")


def test_authors_are_correct_after_distorted_frames_and_restarts(servers, links):
    """Each link learns its codes for user names, so both ends must agree on which frames they have learned from."""
    generator, clients, expected = random.Random(1), [], {}
    for server, index in itertools.product(servers.values(), range(12)):
        user = "".join(generator.choices(string.ascii_lowercase, k=generator.randint(1, 12))) + str(index)
        server.run_command("user", "add", user, "--room=operations")
        server.tokens[user] = server.run_command("user", "token", user)
        clients.append(server.create_client(user))
    for link in links:
        link.distortion_count = 1
    for index in range(400):
        client, body = generator.choice(clients), f"Report {index}"
        status, reply, _ = client.send_request("POST", "/rooms/operations/messages", {"body": body})
        assert status in (201, 429), f"a send returned status {status}"
        if status == 201:
            expected[reply["message_id"]] = (client.name, client.user, body)
        time.sleep(0.1)
        if index % 100 == 50:
            server = generator.choice(list(servers.values()))
            server.kill_process()
            server.start_process()
            wait_until(partial(get_status, server), "restart")
    assert len(expected) > 300, f"precondition: only {len(expected)} sends were accepted"
    for link in links:
        link.distortion_count = 0

    def read_messages(server):
        messages = server.send_request("GET", "/rooms/operations/messages?limit=1000")[1]["messages"]
        return {message["message_id"]: (message["origin"], message["user"], message["body"]) for message in messages}

    wait_until(lambda: all(len(read_messages(server)) >= len(expected) for server in servers.values()), "delivery", 180)
    for server in servers.values():
        assert read_messages(server) == expected, f"server {server.name} shows a wrong origin, user or body"


def main():
    cases = {name: function for name, function in globals().items() if name.startswith("test_")}
    parser = build_parser(__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases, metavar="NAME")
    options, failure_count = parser.parse_args(), 0
    for name in options.cases:
        with tempfile.TemporaryDirectory() as directory, run_federation(options, Path(directory), {}) as federation:
            try:
                cases[name](*federation)
                print(f"{name}: passed", flush=True)
            except (AssertionError, TimeoutError) as error:
                failure_count += 1
                print(f"{name}: FAILED: {error}", flush=True)
    return min(failure_count, 1)


if __name__ == "__main__":
    sys.exit(main())
