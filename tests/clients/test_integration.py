"""What other programs build on: the OpenAPI document, the event stream, `thicket tail` and the metrics."""

import json
import os
import secrets
import signal
import subprocess
import sys
from pathlib import Path
from urllib.request import urlopen

from federation import run_thicket
from openapi_spec_validator import validate
from support import REPOSITORY, THICKET, wait_until


def is_serving(camp):
    try:
        return bool(camp.call_api("status"))
    except OSError:
        return False


def test_openapi_document_is_valid(camps):
    validate(camps[0].call_api("openapi.json"))


def test_bridge_example_sends_and_receives_for_its_own_users(camps, tmp_path, request):
    camp, peer, token = camps[0], camps[1], secrets.token_hex()
    token_path, output_path = tmp_path / "service.token", tmp_path / "received.jsonl"
    token_path.touch(mode=0o600)
    token_path.write_text(token)
    with Path(camp.config).open("a") as config:
        config.write(f"\n[client]\nservice_token_file = {json.dumps(str(token_path))}\n")
    os.kill(camp.pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{camp.pid}").exists())
    request.session.addfinalizer(subprocess.Popen([THICKET, "serve", "--config", camp.config]).kill)
    wait_until(lambda: is_serving(camp))

    command = [sys.executable, REPOSITORY / "examples/bridge.py", "operations"]
    environment = {"THICKET_URL": camp.url, "THICKET_TOKEN": token}
    with output_path.open("w") as output:
        bridge = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=output)
    request.addfinalizer(bridge.kill)
    bridge.stdin.write(b"Dr. Osei: outbound\n")
    bridge.stdin.close()
    peer.call_api("rooms/operations/messages", {"body": "inbound"})
    wait_until(lambda: "inbound" in output_path.read_text())
    wait_until(
        lambda: "dr. osei" in [message["user"] for message in peer.call_api("rooms/operations/messages")["messages"]]
    )


def test_npm_eventsource_misses_no_message_across_a_restart(start_federation, request):
    federation = start_federation(["hq"])
    amina = federation.add_user("hq", "amina")
    command = ["node", REPOSITORY / "tests/clients/eventsource_client.js", amina.url, amina.token]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    request.addfinalizer(client.kill)
    assert client.stdout.readline() == "ready\n"
    client.send_signal(signal.SIGSTOP)
    federation.stop_server("hq")
    federation.start_server("hq")
    amina.send_message("operations", "while away")
    client.send_signal(signal.SIGCONT)
    assert client.stdout.readline() == "ready\n"
    amina.send_message("operations", "afterwards")
    assert client.stdout.readline() == "while away\n"


def test_tail_prints_a_held_urgent_message_at_once_and_marks_its_repetition(start_federation, request):
    federation = start_federation(["hq", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    amina.send_message("operations", "first")
    wait_until(lambda: jean.list_bodies("operations"))
    environment = {"THICKET_URL": jean.url, "THICKET_TOKEN": jean.token}
    tail = subprocess.Popen([THICKET, "tail", "operations"], env=environment, stdout=subprocess.PIPE, text=True)
    request.addfinalizer(tail.kill)
    assert tail.stdout.readline().endswith(": first\n")
    long_body = secrets.token_hex(3000)
    amina.send_message("operations", long_body)
    amina.send_message("operations", "evacuate", "urgent")
    assert tail.stdout.readline().endswith("URGENT (preview, held for earlier messages): evacuate\n")
    assert tail.stdout.readline().endswith(f": {long_body}\n")
    assert tail.stdout.readline().endswith("URGENT (previewed above): evacuate\n")


def test_promtool_accepts_the_metrics(start_federation):
    federation = start_federation(["hq", "field"])
    operator_url = run_thicket("status", "--config", federation.get_config_path("hq")).split()[-1]
    with urlopen(f"{operator_url.rstrip('/')}/metrics") as response:
        metrics = response.read()
    assert b"thicket_link_sent_bytes_total" in metrics
    subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)
