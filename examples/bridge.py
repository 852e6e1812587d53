#!/usr/bin/env python3
"""Use Thicket as the transport of another chat server, through a service token.

The "chat server" here reads `USER: TEXT` lines from standard input and prints what other camps send:

    THICKET_URL=http://127.0.0.1:8008 THICKET_TOKEN=$(cat service.token) examples/bridge.py operations

A real one would use its own message IDs as idempotency keys, and store the cursor with each message that it receives.
"""

import argparse
import json
import os
import sys
import threading
import time
import uuid
from collections.abc import Iterator
from http.client import HTTPException, HTTPResponse
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen

TIMEOUT_S = 40
RETRY_INTERVAL_S = 2


def open_request(path: str, headers: dict[str, str], data: bytes | None = None) -> HTTPResponse:
    headers = {"Authorization": f"Bearer {os.environ['THICKET_TOKEN']}", **headers}
    return urlopen(Request(f"{os.environ['THICKET_URL']}/v1/{path}", data, headers), timeout=TIMEOUT_S)


def wait_before_retry(error: Exception) -> None:
    """Sleep as long as the server asks, or raise `error` if a retry cannot succeed."""
    if not isinstance(error, HTTPError):
        time.sleep(RETRY_INTERVAL_S)
    elif error.code in (429, 502, 503, 504):
        time.sleep(int(error.headers.get("Retry-After", RETRY_INTERVAL_S)))
    else:
        raise error


def send_message(room_id: str, user: str, body: str, idempotency_key: str, is_new_key: bool = False) -> str:
    """Return the message's ID once it is saved. `idempotency_key` makes every retry safe.

    With `is_new_key`, a server that has lost its disk does not take the first attempt for the retry of an equal text.
    """
    path = f"rooms/{quote(room_id, safe='')}/messages?user={quote(user)}"
    while True:
        headers = {"Idempotency-Key": idempotency_key, **({"Idempotency-Mode": "new"} if is_new_key else {})}
        try:
            with open_request(path, headers, json.dumps({"body": body}).encode()) as reply:
                return json.load(reply)["message_id"]
        except (OSError, HTTPException) as error:
            is_refused = isinstance(getattr(error, "reason", None), ConnectionRefusedError)
            is_new_key = is_new_key and (is_refused or getattr(error, "code", None) == 429)
            wait_before_retry(error)


def receive_messages(cursor: str) -> Iterator[tuple[dict[str, Any], str]]:
    """Yield each message after `cursor` once, with its own cursor, across reconnections."""
    while True:
        try:
            with open_request("events", {"Last-Event-ID": cursor}) as stream:
                fields: dict[str, str] = {}
                for line in stream:
                    name, _, value = line.decode().removesuffix("\n").partition(": ")
                    fields[name] = value
                    if line == b"\n":
                        cursor = fields.get("id", cursor)
                        if fields.get("event") == "message":
                            yield json.loads(fields["data"]), cursor
                        fields = {}
        except (OSError, HTTPException) as error:
            wait_before_retry(error)


def send_input_lines(room_id: str) -> None:
    for line in sys.stdin:
        user, _, body = line.strip().partition(": ")
        try:
            send_message(room_id, user, body, str(uuid.uuid4()), is_new_key=True)
        except HTTPError as error:
            print(f"not sent: {json.load(error)['message']}", file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("room", help="the room's name or identifier")
    room = json.load(open_request(f"rooms/{quote(parser.parse_args().room, safe='')}", {}))
    own_server = json.load(open_request("status", {}))["server"]
    threading.Thread(target=send_input_lines, args=[room["path_id"]], daemon=True).start()
    for message, _cursor in receive_messages("0"):
        if message["room"] == room["room"] and message["origin"] != own_server:
            print(json.dumps({field: message[field] for field in ("origin", "user", "body")}), flush=True)


if __name__ == "__main__":
    main()
