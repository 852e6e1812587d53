"""Proves that each check can fail, by inserting one defect at a time into a correct record."""

from checks import Audit
from federation import USER


def build_correct_record():
    attempts, messages = [], []
    for index, room in enumerate(["first", "second", "first"]):
        common = dict(message_id=f"0-1-{index}", room=room, body=str(index), priority="normal")
        attempts.append(dict(common, server="a", start=index, end=index + 0.5, status=201, error=None))
        messages.append(dict(common, origin="a", user=USER, recovered=False, history=False, time=index + 1))
    return dict(
        time_scale=1,
        open_room="second",
        changing_room=None,
        matrix_room_ids={"first": "!1"},
        timelines={"b": {"!1": ["0-1-0", "0-1-2"]}},
        full_disks=[dict(server="a", start=-22, unwritable_start=-21, end=-20)],
        rooms={"first": "ab", "second": "ab"},
        attempts=attempts,
        feeds={"b": [messages]},
        histories=[dict(server="b", room="first", status=200, messages=messages[::2], gaps=[])],
        polls=[dict(server="b", room="first", time=7, last_id="0-1-0", catching_up=False)],
        disk_losses=[],
        start_times={"a": [1.6, 1.7]},
        links=[dict(name="a to b", sender="a", bps=800, budget_bytes=250, frames=[(0, 100), (1, 100)])],
        statuses={"b": dict(connected=True, catching_up=False, unsent_count=0, held_count=0, exit_codes=[])},
    )


def forget_key_in_backup(record):
    record["disk_losses"].append(dict(server="a", start=5, end=6))
    record["attempts"].append(dict(record["attempts"][0], start=7, end=8, message_id="0-2-1"))


def refuse_send_after_restore(record, join_intervals):
    record["disk_losses"].append(dict(server="a", start=5, end=6))
    refusal = dict(body="refused", start=7, end=8, status=404, message_id=None, join_intervals=join_intervals)
    record["attempts"].append(record["attempts"][0] | refusal)


MUTATIONS = [
    ("check_delivery", lambda record: record["histories"][0]["messages"].pop()),
    ("check_idempotency", forget_key_in_backup),
    ("check_content", lambda record: record["feeds"]["b"][0][0].update(body="corrupted")),
    ("check_content", lambda record: record["attempts"][1].update(message_id="0-1-0")),
    ("check_duplicates", lambda record: record["feeds"]["b"][0].extend(record["feeds"]["b"][0][-1:])),
    ("check_order", lambda record: record["feeds"]["b"][0].append(record["feeds"]["b"][0].pop(1))),
    ("check_order", lambda record: record["feeds"]["b"][0][0].update(recovered=True)),
    ("check_gaps", lambda record: record["histories"][0]["messages"].pop(0)),
    ("check_isolation", lambda record: record["rooms"].update(second="a")),
    ("check_paging", lambda record: record["histories"][0]["messages"].pop()),
    ("check_paging", lambda record: record["feeds"]["b"].insert(0, [])),
    ("check_sync", lambda record: record["timelines"]["b"]["!1"].reverse()),
    ("check_full_disks", lambda record: record["full_disks"][0].update(end=1)),
    ("check_catch_up", lambda record: record["disk_losses"].append(dict(server="b", start=0, end=6))),
    ("check_refusals", lambda record: record["attempts"][0].update(status=429, error="busy", retry_after="1")),
    ("check_refusals", lambda record: record["attempts"][0].update(status=500)),
    ("check_refusals", lambda record: record["attempts"][0].update(status=503)),
    ("check_refusals", lambda record: record["attempts"][0].update(has_left=True)),
    ("check_refusals", lambda record: refuse_send_after_restore(record, [(4, 4.5), (5.2, 5.5)])),
    ("check_refusals", lambda record: refuse_send_after_restore(record, [(5.2, 5.5), (6.2, 6.5)])),
    ("check_budgets", lambda record: record["links"][0]["frames"].append((1.5, 10))),
    ("check_budgets", lambda record: record["links"][0]["frames"].append((30, 100))),
    ("check_budgets", lambda record: record["links"][0]["frames"].extend([(1.65, 40), (1.75, 5)])),
    ("check_status", lambda record: record["statuses"]["b"].update(catching_up=True)),
    ("check_status", lambda record: record["statuses"]["b"].update(exit_codes=[101])),
]


def verify_checks():
    results = Audit(build_correct_record()).run_checks()
    assert not any(results.values()), f"the correct record has violations: {results}"
    refuse_send_after_restore(record := build_correct_record(), [(4.9, 5.1), (5.2, 5.5)])
    assert not any(Audit(record).check_refusals()), "check_refusals rejects a 404 after a restore removed every join"
    assert results.keys() == dict(MUTATIONS).keys(), "a check has no mutation"
    for index, (name, mutate_record) in enumerate(MUTATIONS):
        mutate_record(record := build_correct_record())
        assert Audit(record).run_checks()[name], f"{name} does not detect MUTATIONS[{index}]"
    print(f"The checks detect all {len(MUTATIONS)} inserted defects.", flush=True)
