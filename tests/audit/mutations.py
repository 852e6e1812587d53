"""Proves that each check can fail, by inserting one defect at a time into a correct record."""

from checks import Audit
from federation import USER

READ = dict(start=9, interface="/events")


def build_correct_revisions():
    """Message 0 is corrected and acknowledged, and message 1 is withdrawn."""
    steps = [("send", None), ("send", None), ("corrections", "0"), ("withdrawal", "1"), ("acknowledgements", "0")]
    common = dict(server="a", room="orders", start=30, end=31, status=201)
    revisions = [
        dict(common, action=action, target=target, message_id=str(index), body=f"x{index}x")
        for index, (action, target) in enumerate(steps)
    ]
    messages = [
        dict(message_id="0", body="x0x", withdrawn=False, corrections=[dict(body="x2x")]),
        dict(message_id="1", body="[withdrawn]", withdrawn=True),
    ]
    view = dict(server="a", room="orders", messages=messages, text="x0x", acknowledgers={"0": ["a"]})
    return dict(revisions=revisions, revised_views=[view])


def build_correct_creations():
    """Server a creates a private room with server b, and writes two messages."""
    common = dict(server="a", room="new", end=50, status=201)
    sends = [dict(common, start=41 + index, body=str(index), due_servers=["a", "b"]) for index in range(2)]
    views = [dict(server=server, room="new", status=200, servers=["a", "b"], signed=True) for server in "ab"]
    for view in views:
        view["messages"] = [dict(body=send["body"], origin="a", history=False, recovered=False) for send in sends]
    creation = dict(common, start=40, invitees=["b"], access="invite_only", signed=True)
    return dict(creations=[creation], invitations=[], created_sends=sends, created_views=views)


def build_correct_record():
    attempts, messages = [], []
    for index, room in enumerate(["first", "second", "first"]):
        common = dict(message_id=f"0-1-{index}", room=room, body=str(index), priority="normal")
        attempts.append(dict(common, server="a", start=index, end=index + 0.5, status=201, error=None))
        messages.append(dict(common, origin="a", user=USER, recovered=False, history=False, order="", time=index + 1))
    return dict(
        time_scale=1,
        scheduling_tolerance_s=0.1,
        open_room="second",
        changing_room="third",
        changes=[],
        due_servers={},
        matrix_room_ids={"first": "!1"},
        timelines={"b": {"!1": dict(initial_ids=[], later_ids=["0-1-0", "0-1-2"])}},
        full_disks=[dict(server="a", start=-22, unwritable_start=-21, end=-20)],
        rooms={"first": "ab", "second": "ab"},
        attempts=attempts,
        feeds={"b": [messages]},
        histories=[
            dict(server="b", room="first", is_backward=is_backward, status=200, messages=messages[::2], gaps=[])
            for is_backward in (False, True)
        ],
        staff_room="first",
        reads={"kofi@b": {"0": READ}, "nadia@b": {"0": READ}},
        access={"kofi@b": [dict(start=1, time=1, status=200), dict(start=2, time=2, status=404)]},
        removals=[dict(user="kofi@b", start=1.5)],
        final_access={"kofi@b": 404},
        revocations=[dict(server="a", start=11, end=11.1, accepted_times=[])],
        token_renewals=[],
        **build_correct_revisions(),
        **build_correct_creations(),
        confirmations=[dict(server="b", message_id="0-1-0", is_found=True, time=3)],
        polls=[dict(server="b", room="first", time=7, end=7.1, last_id="0-1-0", catching_up=False)],
        disk_losses=[],
        start_times={"a": [1.6, 1.7]},
        links=[dict(name="a to b", sender="a", bps=800, budget_bytes=250, frames=[(0, 100), (1, 100)])],
        statuses={"b": dict(connected=True, catching_up=False, unsent_count=0, held_count=0, exit_codes=[])},
    )


def forget_key_in_restore(record):
    record["disk_losses"].append(dict(server="a", kind="restore", start=0.1, end=6))
    record["attempts"].append(dict(record["attempts"][0], start=7, end=8, message_id="0-2-1"))


def answer_before_question(record):
    """Server b answers message 0-1-2, but its history has the answer first."""
    fields = dict(message_id="1-1-0", body="answer")
    record["attempts"].append(record["attempts"][2] | fields | dict(server="b", start=4, end=5))
    record["histories"][1]["messages"].insert(1, record["feeds"]["b"][0][2] | fields | dict(origin="b"))


def accept_token_after_restore(record):
    record["disk_losses"].append(RESTORE[1])
    record["revocations"][0]["accepted_times"].append(16)


def add_recovered_loss(record, server, kind="wipe"):
    """Adds a disk loss from which `server` has caught up before the first send."""
    record["disk_losses"].append(dict(server=server, kind=kind, start=-60, end=-50))
    record["polls"].insert(0, dict(server=server, room="first", time=-41, end=-40, last_id=None, catching_up=False))


def omit_message_after_recovery_of_inviter(record):
    add_recovered_loss(record, "a")
    record["due_servers"]["2"] = ["a"]
    record["histories"][0]["messages"].pop()


def mark_later_message_as_recovered(record):
    add_recovered_loss(record, "a")
    record["feeds"]["b"][0][0].update(recovered=True)


def reorder_as_history_after_recovery(record):
    """Server b has streamed message 0-1-0 in order since its disk loss, and shows 0-1-2 after a later one."""
    add_recovered_loss(record, "b")
    fields, feed = dict(message_id="0-1-3", body="3"), record["feeds"]["b"][0]
    record["attempts"].append(record["attempts"][2] | fields | dict(start=4, end=5))
    feed[2:] = [feed[2] | fields, feed[2] | dict(history=True)]


def undo_removal(record):
    record["access"]["kofi@b"].append(dict(start=9, time=9, status=200))


def undo_removal_that_follows_recovery(record):
    add_recovered_loss(record, "b")
    undo_removal(record)


def undo_removal_that_administrator_still_has(record):
    record["disk_losses"].append(build_loss(0, 6, "b")[1])
    undo_removal(record)


def build_loss(start, end, server="a", kind=None):
    return "disk_losses", dict(server=server, kind=kind or ("restore" if start else "wipe"), start=start, end=end)


def build_change(action, start, status=200):
    return "changes", dict(server="a", action=action, start=start, end=start + 0.1, status=status)


def is_refusal_reported(room, status, entries):
    """Adds `entries` to the correct record, and then a send to `room` that server a answers with `status`."""
    record = build_correct_record()
    send = record["attempts"][0] | dict(room=room, body="later", message_id="0-2-1")
    for field, entry in [*entries, ("attempts", dict(start=20, end=21, status=status))]:
        record[field].append((send if field == "attempts" else {"room": room}) | entry)
    return any(Audit(record).check_refusals())


WIPE, RESTORE = build_loss(0, 6), build_loss(10, 15)
BLIND_RESTORE = build_loss(10, 15, kind="restore_without_database")
CAUGHT_UP = "polls", dict(server="a", time=12, end=12.1, catching_up=False)
ACCEPTED_SEND = "attempts", dict(start=12, end=12.1)
EARLY_JOIN, LATE_JOIN = build_change("join", 7), build_change("join", 12)  # Before and after the backup of RESTORE.
# The arguments of `is_refusal_reported`, and its expected result.
REFUSALS = [
    ("first", 404, [], True),
    ("first", 401, [build_loss(0, 20.5)], False),
    ("first", 401, [build_loss(10, 20.5)], True),
    ("first", 401, [WIPE], True),
    ("first", 401, [BLIND_RESTORE], False),
    ("first", 401, [BLIND_RESTORE, ("token_renewals", dict(server="a", time=16))], True),
    ("first", 503, [BLIND_RESTORE], False),
    ("first", 503, [RESTORE], True),
    ("first", 503, [WIPE, CAUGHT_UP], True),
    ("direct-1", 409, [WIPE], True),
    ("operations", 403, [WIPE], True),
    ("first", 404, [RESTORE], True),
    ("first", 404, [WIPE], False),
    ("first", 404, [WIPE, ACCEPTED_SEND], True),
    ("first", 404, [WIPE, CAUGHT_UP], True),
    ("first", 403, [WIPE, CAUGHT_UP], True),
    ("first", 404, [WIPE, CAUGHT_UP, ACCEPTED_SEND, RESTORE], False),
    ("first", 404, [WIPE, CAUGHT_UP, build_loss(0, 8, "b")], False),
    ("first", 404, [WIPE, CAUGHT_UP, build_loss(0, 13, "b")], True),
    ("first", 404, [WIPE, CAUGHT_UP, build_loss(0, 6, "b")], True),  # Server b has caught up at time 7.
    ("second", 403, [WIPE, CAUGHT_UP], False),
    ("second", 404, [WIPE, CAUGHT_UP], True),
    ("second", 403, [WIPE, LATE_JOIN], True),
    ("third", 404, [WIPE, LATE_JOIN], True),
    ("third", 404, [build_loss(0, 1), build_change("join", 1.2)], False),  # Server a restarts at time 1.6.
    ("third", 404, [build_loss(0, 1), build_change("join", 1.2), CAUGHT_UP], True),
    ("third", 404, [WIPE, LATE_JOIN, RESTORE], False),
    ("third", 404, [WIPE, LATE_JOIN, RESTORE, build_change("join", 16)], True),
    ("third", 404, [WIPE, EARLY_JOIN, LATE_JOIN, RESTORE], True),
]
REFUSALS += [
    ("third", 404, [EARLY_JOIN, build_change("leave", 8, status), LATE_JOIN, RESTORE], is_reported)
    for status, is_reported in [(200, False), (0, False), (503, False), (404, True), (429, True)]
]

MUTATIONS = [
    ("check_delivery", lambda record: record["histories"][0]["messages"].pop()),
    ("check_idempotency", forget_key_in_restore),
    ("check_delivery", omit_message_after_recovery_of_inviter),
    ("check_order", mark_later_message_as_recovered),
    ("check_order", reorder_as_history_after_recovery),
    ("check_removals", undo_removal_that_follows_recovery),
    ("check_removals", undo_removal_that_administrator_still_has),
    ("check_content", lambda record: record["feeds"]["b"][0][0].update(body="corrupted")),
    ("check_content", lambda record: record["attempts"][1].update(message_id="0-1-0")),
    ("check_duplicates", lambda record: record["feeds"]["b"][0].extend(record["feeds"]["b"][0][-1:])),
    ("check_order", lambda record: record["feeds"]["b"][0].append(record["feeds"]["b"][0].pop(1))),
    ("check_order", lambda record: record["feeds"]["b"][0][0].update(recovered=True)),
    ("check_gaps", lambda record: record["histories"][0]["messages"].pop(0)),
    ("check_isolation", lambda record: record["rooms"].update(second="a")),
    ("check_paging", lambda record: record["histories"][0]["messages"].pop()),
    ("check_paging", lambda record: record["feeds"]["b"].insert(0, [])),
    ("check_sync", lambda record: record["timelines"]["b"]["!1"]["later_ids"].reverse()),
    ("check_paging", lambda record: record["histories"][1]["messages"].pop()),
    ("check_causal_order", answer_before_question),
    ("check_privacy", lambda record: record["attempts"][0].update(removed_users=["kofi@b"])),
    ("check_privacy", lambda record: record["reads"].update({"omar@b": {"0": READ}})),
    ("check_privacy", lambda record: record["reads"]["kofi@b"].update({"1": READ})),
    ("check_privacy", lambda record: record["disk_losses"].append(build_loss(0, 6, "b")[1])),
    ("check_removals", lambda record: record["access"]["kofi@b"].reverse()),
    ("check_final_access", lambda record: record["final_access"].update({"kofi@b": 200})),
    ("check_revised_delivery", lambda record: record["revised_views"][0]["messages"].pop()),
    ("check_revised_delivery", lambda record: record["revised_views"][0].update(text="")),
    ("check_corrections", lambda record: record["revised_views"][0]["messages"][0]["corrections"].clear()),
    ("check_corrections", lambda record: record["revisions"][2].update(status=403)),
    ("check_withdrawals", lambda record: record["revised_views"][0].update(text="x0x x1x")),
    ("check_withdrawals", lambda record: record["revisions"][3].update(status=403)),
    ("check_acknowledgements", lambda record: record["revised_views"][0]["acknowledgers"]["0"].clear()),
    ("check_acknowledgements", lambda record: record["revised_views"][0]["acknowledgers"]["0"].append("b")),
    ("check_created_delivery", lambda record: record["created_views"][1]["messages"].pop()),
    ("check_created_delivery", lambda record: record["created_views"][1].update(status=404, messages=[])),
    ("check_created_order", lambda record: record["created_views"][1]["messages"].reverse()),
    ("check_created_order", lambda record: record["created_sends"][0].update(status=429)),
    ("check_created_access", lambda record: record["creations"][0]["invitees"].clear()),
    ("check_created_access", lambda record: record["created_views"][1].update(signed=False)),
    ("check_created_membership", lambda record: record["created_views"][0]["servers"].pop()),
    ("check_confirmations", lambda record: record["confirmations"][0].update(is_found=False)),
    ("check_forwarding", lambda record: record["histories"][0]["messages"][0].update(forwarded=False)),
    ("check_revocations", accept_token_after_restore),
    ("check_full_disks", lambda record: record["full_disks"][0].update(end=1)),
    ("check_catch_up", lambda record: record["disk_losses"].append(build_loss(0, 6, "b")[1])),
    ("check_refusals", lambda record: record["attempts"][0].update(status=429, error="busy", retry_after="1")),
    ("check_refusals", lambda record: record["attempts"][1].update(status=409, reason="possible_duplicate")),
    ("check_refusals", lambda record: record["attempts"][0].update(status=500)),
    ("check_refusals", lambda record: record["attempts"][0].update(status=503)),
    ("check_refusals", lambda record: record["attempts"][0].update(status=503, reason="recovering")),
    ("check_refusals", lambda record: record["attempts"][0].update(has_left=True)),
    ("check_budgets", lambda record: record["links"][0]["frames"].append((1.5, 10))),
    ("check_budgets", lambda record: record["links"][0]["frames"].append((30, 100))),
    ("check_budgets", lambda record: record["links"][0]["frames"].extend([(1.65, 40), (1.75, 5)])),
    ("check_status", lambda record: record["statuses"]["b"].update(catching_up=True)),
    ("check_status", lambda record: record["statuses"]["b"].update(exit_codes=[101])),
]


def verify_checks():
    results = Audit(build_correct_record()).run_checks()
    assert not any(results.values()), f"the correct record has violations: {results}"
    for index, (*arguments, expected) in enumerate(REFUSALS):
        assert is_refusal_reported(*arguments) == expected, f"REFUSALS[{index}]: expected reported={expected}"
    assert results.keys() == dict(MUTATIONS).keys(), "a check has no mutation"
    for index, (name, mutate_record) in enumerate(MUTATIONS):
        mutate_record(record := build_correct_record())
        assert Audit(record).run_checks()[name], f"{name} does not detect MUTATIONS[{index}]"
    defect_count = len(MUTATIONS) + sum(expected for *_, expected in REFUSALS)
    print(f"The checks detect all {defect_count} inserted defects.", flush=True)
