"""What other programs build on: the OpenAPI document and the service-token example."""

import json
import os
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path

from openapi_spec_validator import validate
from support import REPOSITORY, THICKET, TIMEOUT_S


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline, f"timed out after {TIMEOUT_S} s"
        time.sleep(0.2)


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
        lambda: "Dr. Osei" in [message["user"] for message in peer.call_api("rooms/operations/messages")["messages"]]
    )
