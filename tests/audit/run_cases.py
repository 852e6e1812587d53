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
import tomllib
from functools import partial
from pathlib import Path

from clients import read_history, submit_http_message
from federation import DEFAULT_VARIANT, USER, Variant, build_parser, run_federation, wait_until
from links import LOOPBACK
from matrix import MATRIX_PREFIX, find_matrix_room_id

BODIES = [f"Send 100 litres to camp {index}." for index in range(20)]
JOURNAL_MAGIC = bytes.fromhex("d9d505f920a163d7")
RETENTION_S = 1800
ALLOWANCE_BYTES, ALLOWANCE_WINDOW_S = 30_000, 3700


def get_status(server):
    return server.send_request("GET", "/status")[1]


def read_time_scale(server):
    return tomllib.loads((server.directory / "thicket.toml").read_text())["testing"]["time_scale"]


def restart_server(server):
    server.kill_process()
    server.start_process()
    wait_until(lambda: get_status(server), "restart")


def post_body(server, room, body, priority="normal"):
    """Retries while the server is busy or recovering."""
    request = dict(key=body[:100], room=room, body=body, priority=priority)
    wait_until(lambda: submit_http_message(server, request)[0] == 201, f"send at {server.name}", 600)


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


def has_stored_text(server, text):
    paths = (server.directory / "data").glob("thicket.db*")
    return any(text.encode() in path.read_bytes() for path in paths if path.is_file())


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
    wait_until(lambda: get_status(origin)["unforwarded_count"] == 0, "forwarding of the join")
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


def test_retention_deletes_old_text_but_no_unsent_message_and_absent_server_shows_gap(servers, links):
    origin, absent, room = servers["a"], servers["f"], "operations"
    others, retention_s = [servers[name] for name in "abcde"], RETENTION_S / read_time_scale(origin)

    for server in servers.values():
        wait_for_catch_up(server)
    links[-1].cut_count = 1
    post_body(absent, "medical", "unsent")
    start = time.monotonic()
    post_bodies(origin, room)
    wait_until(lambda: all(list_bodies(server, room) == BODIES for server in others), "delivery")
    assert has_stored_text(origin, "litres"), "precondition: the database files of a do not contain the text"
    wait_until(lambda: any(list_bodies(server, room) != BODIES for server in others), "deletion", 4 * retention_s)
    age_s = time.monotonic() - start
    assert age_s >= retention_s, f"text was deleted at {age_s=:.0f}, before {retention_s=:.0f}"
    wait_until(lambda: all(list_bodies(server, room) == [] for server in others), "all deletions", 4 * retention_s)
    time.sleep(retention_s / 2)  # Longer than the interval between deletions, so that f has also made one.
    for server in others:
        assert server.send_request("GET", "/search?query=litres")[1]["messages"] == [], f"{server.name} finds the text"
        restart_server(server)
        wait_until(
            lambda server=server: not has_stored_text(server, "litres"), f"erasure from the files of {server.name}"
        )
    links[-1].cut_count = 0
    post_body(origin, room, "later")
    wait_until(lambda: list_bodies(servers["c"]) == ["unsent"], "delivery of the unsent message", 180)
    wait_until(lambda: list_bodies(absent, room) == ["later"], "delivery at f", 180)
    gaps = read_history(absent, room, is_backward=False)["gaps"]
    assert {gap["origin"] for gap in gaps} == {"a"}, f"f shows {gaps=}"
    assert sum(gap["message_count"] for gap in gaps) >= len(BODIES), f"f shows {gaps=}"
    for server in others:
        assert read_history(server, room, is_backward=False)["gaps"] == [], (
            f"{server.name} missed nothing but has a gap"
        )


def test_allowance_holds_across_wipe_and_restarts_and_keeps_reserve_for_urgent_message(servers, links):
    server, receiver, room = servers["f"], servers["e"], "operations"
    window_s, generator = ALLOWANCE_WINDOW_S / read_time_scale(server), random.Random(1)
    bodies = [generator.randbytes(400).hex() for _ in range(64)]  # With headers, they exceed the allowance.

    def count_window_bytes(sender, end):
        # Half a second is left for the delay between a server's decision and the proxy's timestamp.
        frames = list(links[-1].offered_frames[sender])
        return sum(byte_count for offer_time, byte_count in frames if end - window_s + 0.5 < offer_time <= end)

    def has_urgent_message():
        return "evacuate" in str(receiver.send_request("GET", "/held")[1]) or "evacuate" in list_bodies(receiver, room)

    wait_for_catch_up(server)
    for body in bodies[:16]:
        post_body(server, room, body)
    wait_until(lambda: list_bodies(receiver, room) == bodies[:16], "delivery before the wipe", window_s)
    wipe_server(server)
    wait_until(lambda: list_bodies(server, room) == bodies[:16], "return of the history", 3 * window_s)
    for body in bodies[16:]:
        post_body(server, room, body)
    wait_until(lambda: count_window_bytes("f", time.time()) > 0.6 * ALLOWANCE_BYTES, "spending", 3 * window_s)
    for _ in range(3):
        restart_server(server)
        time.sleep(window_s / 50)
    post_body(server, room, "evacuate", "urgent")
    wait_until(has_urgent_message, "arrival of the urgent message", window_s / 4)
    assert len(list_bodies(receiver, room)) < len(bodies), "precondition: no normal message waits for the allowance"
    wait_until(lambda: list_bodies(servers["a"], room) == [*bodies, "evacuate"], "delivery in order", 5 * window_s)
    for sender, frames in links[-1].offered_frames.items():
        byte_count = max(count_window_bytes(sender, offer_time) for offer_time, _ in list(frames))
        assert byte_count <= ALLOWANCE_BYTES, f"{sender} offered {byte_count} bytes in one window"
    assert sum(byte_count for _, byte_count in links[-1].offered_frames["f"]) > ALLOWANCE_BYTES, "precondition"


def test_private_room_of_over_12_servers_survives_invitation_removal_and_wipe(servers, _links):
    """Such a room's messages do not name their recipients. Server d only relays them."""
    creator, relay, newcomer, removed, wiped = (servers[name] for name in "adfik")
    members = [server for server in servers.values() if server not in (relay, newcomer)]
    request = {"name": "large", "invite": [f"{USER}@{server.name}" for server in members[1:]]}
    room, expected = creator.send_request("POST", "/rooms", request)[1]["room"], []

    def list_joined_servers(server):
        entries = server.send_request("GET", f"/rooms/{room}")[1].get("members", [])
        return {entry["server"] for entry in entries if entry["membership"] == "joined"}

    def has_all_bodies(server):
        return sorted(list_bodies(server, room) or []) == sorted(expected)

    def post_from_all_members(text):
        names = {server.name for server in members}
        wait_until(lambda: all(list_joined_servers(server) == names for server in members), f"members {text}", 300)
        for server in members:
            expected.append(f"{server.name} {text}")
            post_body(server, room, expected[-1])
        wait_until(lambda: all(map(has_all_bodies, members)), f"delivery {text}", 300)

    assert len(members) > 12
    for server in members[1:]:
        change_room(server, room, "join")
    post_from_all_members("at the start")
    change_room(creator, room, "invite", {"user": f"{USER}@{newcomer.name}"})
    change_room(newcomer, room, "join")
    members.append(newcomer)
    post_from_all_members("after the invitation")
    change_room(creator, room, "remove", {"user": f"{USER}@{removed.name}"})
    members.remove(removed)
    post_from_all_members("after the removal")
    wipe_server(wiped)
    wait_until(lambda: has_all_bodies(wiped), "return of the history", 300)
    post_from_all_members("after the wipe")
    for server in members:
        # Each round began after every server had shown the previous one.
        history = read_history(server, room, is_backward=True)
        rounds = [message["body"][2:] for message in history["messages"]]
        assert rounds == [body[2:] for body in expected] and not history["gaps"], f"{server.name} has {history}"
    assert has_stored_text(creator, "after the removal"), "precondition: the files of a do not contain the text"
    for server, text in [(relay, "at the start"), (removed, "after the removal")]:
        assert list_bodies(server, room) is None, f"{server.name} shows the room"
        assert not has_stored_text(server, text), f"{server.name} has decrypted {text!r}"


VARIANTS = {
    test_retention_deletes_old_text_but_no_unsent_message_and_absent_server_shows_gap: Variant(
        retention_days=RETENTION_S / 86400
    ),
    test_allowance_holds_across_wipe_and_restarts_and_keeps_reserve_for_urgent_message: Variant(
        last_link_budget=(ALLOWANCE_BYTES, ALLOWANCE_WINDOW_S)
    ),
    test_private_room_of_over_12_servers_survives_invitation_removal_and_wipe: Variant(extra_server_names="ghijklmno"),
}


def main():
    cases = {name: function for name, function in globals().items() if name.startswith("test_")}
    parser = build_parser(__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases, metavar="NAME")
    options, failure_count = parser.parse_args(), 0
    for name in options.cases:
        variant = VARIANTS.get(cases[name], DEFAULT_VARIANT)
        with (
            tempfile.TemporaryDirectory() as directory,
            run_federation(options, Path(directory), {}, variant) as federation,
        ):
            try:
                cases[name](*federation)
                print(f"{name}: passed", flush=True)
            except (AssertionError, TimeoutError) as error:
                failure_count += 1
                print(f"{name}: FAILED: {error}", flush=True)
    return min(failure_count, 1)


if __name__ == "__main__":
    sys.exit(main())
