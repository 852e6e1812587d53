"""Runs real servers under load and faults, and checks what clients saw. Exits with status 1 on a violation."""

import contextlib
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from checks import Audit
from clients import (
    CHANGING_ROOM_MEMBERS,
    create_rooms,
    poll_last_page,
    read_events,
    read_history,
    rejoin_open_room,
    send_messages,
)
from confirmations import query_deliveries
from creations import CREATOR, create_creator_accounts, record_final_creations, use_new_rooms
from faults import EXTRA_FAULT_KINDS, FAULT_KINDS, FaultInjector
from federation import build_parser, run_federation
from matrix import find_matrix_room_id, follow_sync
from membership import change_membership, invite_former_members
from mutations import verify_checks
from overload import run_overload
from removals import (
    GUESTS,
    STAFF_ROOM_MEMBERS,
    create_staff_room,
    poll_as_readers,
    record_final_access,
    remove_guests,
    renew_tokens,
    send_staff_messages,
    stream_as_reader,
    try_revoked_tokens,
)
from revisions import EDITOR, create_revised_rooms, record_final_revisions, revise_messages

CONVERGENCE_TIMEOUT_S = 1800  # On the protocol's clock.
CONVERGENCE_CHECKS = ["check_delivery", "check_final_access", "check_revised_delivery", "check_corrections"]
CONVERGENCE_CHECKS += ["check_withdrawals", "check_acknowledgements", "check_forwarding"]
CONVERGENCE_CHECKS += ["check_created_delivery", "check_created_membership"]
FAULT_REQUEST_TIMEOUT_S = 3  # Shorter than a pause, so that some outcomes are unknown.
BACKLOG_TIMEOUT_S = 9000  # A full backlog of 320 KiB takes 4,400 s at 600 bps, without headers or loss.


def parse_options():
    parser = build_parser(__doc__)
    parser.add_argument("--load-seconds", type=float, default=240, help="real duration of the load and the faults")
    fault_kinds = FAULT_KINDS + EXTRA_FAULT_KINDS
    parser.add_argument("--faults", nargs="+", choices=fault_kinds, default=FAULT_KINDS, help="the kinds to inject")
    parser.add_argument("--nets", action="store_true", help="put half of the servers on radio nets")
    parser.add_argument("--overload", choices=["congestion", "origin_backlog"], help="provoke `busy`, without faults")
    parser.add_argument(
        "--scheduling-tolerance-s",
        type=float,
        default=0.1,
        help="real time by which the operating system may delay a frame",
    )
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps record.json, logs and data")
    return parser.parse_args()


def wait_for_convergence(servers, record, timeout_s):
    """Returns once delivery and status are correct in three consecutive polls, or at the timeout."""
    deadline, correct_count = time.monotonic() + timeout_s / record["time_scale"], 0
    while correct_count < 3 and time.monotonic() < deadline:
        time.sleep(2)
        for name, server in servers.items():
            status = server.send_request("GET", "/status")[1]
            held_count = len(server.send_request("GET", "/held")[1].get("held", [None]))
            record["statuses"][name] = dict(status, held_count=held_count, exit_codes=server.unexpected_exit_codes)
        is_correct = not any(Audit(record).check_status())
        if is_correct:
            record_histories(servers, record)
            audit = Audit(record)
            is_correct = not any(any(getattr(audit, name)()) for name in CONVERGENCE_CHECKS)
        correct_count = correct_count + 1 if is_correct else 0


def record_histories(servers, record):
    queries = product(servers.values(), record["rooms"], (False, True))
    record["histories"] = [read_history(server, room, is_backward) for server, room, is_backward in queries]
    record_final_access(servers, record)
    record_final_revisions(servers, record)
    record_final_creations(servers, record)


def create_generator(options, purpose):
    return random.Random(f"{options.seed} {purpose}")


def run_load_with_faults(options, servers, links, record, pool, stop):
    burst, tasks = threading.Event(), []
    try:
        for name, server in servers.items():
            for api in ("http", "matrix"):
                generator = create_generator(options, f"{name} {api}")
                tasks.append(pool.submit(send_messages, server, record, api, generator, stop, burst))
            generator = create_generator(options, f"{name} revisions")
            tasks.append(pool.submit(revise_messages, server.create_client(EDITOR), record, generator, stop))
            generator = create_generator(options, f"{name} creations")
            tasks.append(pool.submit(use_new_rooms, server.create_client(CREATOR), record, generator, stop))
            tasks.append(pool.submit(query_deliveries, server, servers, record, stop))
        for name in STAFF_ROOM_MEMBERS:
            generator = create_generator(options, f"{name} staff")
            tasks.append(pool.submit(send_staff_messages, servers[name], record, generator, stop))
        generator, administrator = create_generator(options, "removals"), servers[STAFF_ROOM_MEMBERS[0]]
        tasks.append(pool.submit(remove_guests, servers, record, generator, options.load_seconds / 8, stop))
        shuffled = create_generator(options, "groups").sample(list(servers.values()), len(servers))
        for index in range(2):
            generator = create_generator(options, index)
            injector = FaultInjector(shuffled[index::2], administrator, links, record, generator, stop)
            tasks.append(pool.submit(injector.inject_faults, options.faults))
        for fraction, end_phase in [(0.4, burst.set), (0.15, burst.clear), (0.45, stop.set)]:
            time.sleep(options.load_seconds * fraction)
            end_phase()
        for task in tasks:
            task.result()
    finally:
        stop.set()


def run_workload(options, servers, links, record):
    load_end, stop, client_tasks = threading.Event(), threading.Event(), []
    with ThreadPoolExecutor(128) as pool:
        try:
            for name, server in servers.items():
                client_tasks.append(pool.submit(read_events, server, record, create_generator(options, name), stop))
                client_tasks.append(pool.submit(rejoin_open_room, server, record, stop))
                client_tasks.append(pool.submit(poll_last_page, server, record, stop))
                client_tasks.append(pool.submit(follow_sync, server, record, create_generator(options, name), stop))
                client_tasks.append(pool.submit(renew_tokens, server, record, stop))
                client_tasks.append(pool.submit(try_revoked_tokens, server, record, stop))
                client_tasks.append(pool.submit(poll_as_readers, server, record, create_generator(options, name), stop))
                client_tasks.append(pool.submit(stream_as_reader, server.create_client(GUESTS[0]), record, stop))
            if options.overload:
                run_overload(options.overload, servers, links, record, create_generator(options, "overload"))
            else:
                client_tasks.append(pool.submit(invite_former_members, servers[CHANGING_ROOM_MEMBERS[0]], record, stop))
                for name in CHANGING_ROOM_MEMBERS:
                    generator = create_generator(options, f"{name} membership")
                    client_tasks.append(
                        pool.submit(change_membership, servers[name], record, generator, load_end, stop)
                    )
                run_load_with_faults(options, servers, links, record, pool, load_end)
            start = time.monotonic()
            wait_for_convergence(servers, record, BACKLOG_TIMEOUT_S if options.overload else CONVERGENCE_TIMEOUT_S)
            print(f"Waited {time.monotonic() - start:.0f} s for convergence.")
            record_histories(servers, record)
        finally:
            stop.set()
    for task in client_tasks:
        task.result()


def record_run(options, directory):
    record = dict(attempts=[], feeds={}, histories=[], polls=[], faults=[], disk_losses=[], statuses={})
    record.update(changes=[], due_servers={}, timelines={}, full_disks=[], time_scale=options.time_scale)
    record.update(revisions=[], revised_views=[], scheduling_tolerance_s=options.scheduling_tolerance_s)
    record.update(removals=[], revocations=[], token_renewals=[], reads={}, access={}, final_access={})
    record.update(creations=[], invitations=[], created_sends=[], created_views=[], confirmations=[])
    with run_federation(options, directory, record) as (servers, links):
        record["rooms"] = create_rooms(servers)
        create_staff_room(servers, record)
        create_revised_rooms(servers, record)
        create_creator_accounts(servers)
        record["open_room"] = servers["a"].send_request("GET", "/rooms/open")[1]["room"]
        record["changing_room"] = servers["a"].send_request("GET", f"/rooms/{CHANGING_ROOM_MEMBERS}")[1]["room"]
        rooms = record["rooms"].items()
        record["matrix_room_ids"] = {room: find_matrix_room_id(servers[members[0]], room) for room, members in rooms}
        if not options.overload:
            for server in servers.values():
                server.request_timeout_s = FAULT_REQUEST_TIMEOUT_S
        print("All servers have joined their rooms. Starting the load and the faults.", flush=True)
        run_workload(options, servers, links, record)
    return record


def print_report(record):
    """Returns whether the record has acknowledged messages and no violation."""
    audit = Audit(record)
    destroyed_ids = audit.acknowledgements.keys() - audit.find_surviving_messages().keys()
    print("Faults:", dict(Counter(fault["kind"] for fault in record["faults"])))
    print("Replies by status (0 is no reply):", dict(Counter(attempt["status"] for attempt in record["attempts"])))
    print(
        f"Acknowledged messages: {len(audit.acknowledgements)}; destroyed with every known copy: {len(destroyed_ids)}"
    )
    events = [message for _, feed in audit.feeds for message in feed]
    print(f"Streamed messages: {len(events)}; marked recovered: {sum(message['recovered'] for message in events)}")
    print(f"Keys that gave a second message: {len(audit.find_duplicated_bodies())}")
    guarded_count = sum(len(attempt.get("removed_users", [])) for attempt in audit.acknowledgements.values())
    print(f"Removed users: {len(record['final_access'])}; messages that one of them must not read: {guarded_count}")
    print(f"Revoked tokens: {len(record['revocations'])}; receptions that collided: {record['collision_count']}")
    print(
        "Saved by the editors:",
        dict(Counter(entry["action"] for entry in record["revisions"] if entry["status"] == 201)),
    )
    created_count = len({entry["room"] for entry in record["creations"] if entry["room"]})
    print(f"Rooms created under load: {created_count}; confirmed deliveries: {len(record['confirmations'])}")
    results = audit.run_checks()
    for name, violations in results.items():
        print(f"{name}: {len(violations)} violations", *violations[:4], sep="\n    ")
    return bool(audit.acknowledgements) and not any(results.values())


def main():
    options = parse_options()
    verify_checks()
    with contextlib.ExitStack() as stack:
        if directory := options.output_directory:
            directory.mkdir(parents=True)
        else:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="thicket-audit-")))
        return 0 if print_report(record_run(options, directory)) else 1


if __name__ == "__main__":
    sys.exit(main())
