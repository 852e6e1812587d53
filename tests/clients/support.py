"""Clients of the demo's camps."""

import asyncio
import json
import os
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.request import Request, urlopen

import nio
from playwright.async_api import expect

THICKET = os.environ.get("THICKET", "thicket")
REPOSITORY = Path(__file__).parents[2]
# The links run in real time, and a repair after a relay's death takes minutes.
TIMEOUT_S = int(os.environ.get("THICKET_TEST_TIMEOUT_S", "600"))
PHONE = {"viewport": {"width": 360, "height": 740}, "is_mobile": True, "has_touch": True}


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline, f"timed out after {TIMEOUT_S} s"
        time.sleep(0.2)


@dataclass
class Camp:
    """An entry of `nodes` in demo.json."""

    name: str
    url: str
    pid: int
    config: str
    user: str
    password: str
    token: str

    @property
    def matrix_id(self):
        return f"@{self.user}:{self.name}"

    def call_api(self, path, body=None, method=None):
        """The default `method` is GET, or POST if there is a `body`."""
        data = None if body is None else json.dumps(body).encode()
        request = Request(f"{self.url}/v1/{path}", data, {"Authorization": f"Bearer {self.token}"}, method=method)
        with urlopen(request, timeout=TIMEOUT_S) as response:
            return json.loads(response.read() or "null")

    def send_message(self, room, body, priority="normal"):
        return self.call_api(f"rooms/{room}/messages", {"body": body, "priority": priority})["message_id"]

    def list_bodies(self, room):
        return [message["body"] for message in self.call_api(f"rooms/{room}/messages?limit=1000")["messages"]]

    def count_unread(self, room):
        """Return the counts of unread messages and of unread urgent messages."""
        [summary] = [summary for summary in self.call_api("rooms")["rooms"] if summary["name"] == room]
        return summary["unread_count"], summary["unread_urgent_count"]


class MatrixClient(nio.AsyncClient):
    """matrix-nio, with a record of the text messages that it received."""

    def __init__(self, camp):
        super().__init__(camp.url, camp.user)
        self.received = []
        self.add_event_callback(lambda room, event: self.received.append((room.room_id, event)), nio.RoomMessageText)

    def list_bodies(self, room_id):
        return [event.body for event_room_id, event in self.received if event_room_id == room_id]

    async def sync_until(self, predicate, before_sync=None):
        """Sync until `predicate` returns a true value, and return that value."""
        async with asyncio.timeout(TIMEOUT_S):
            while not (result := predicate()):
                if before_sync:
                    check_response(await before_sync())
                check_response(await self.sync(timeout=5000))
        return result

    async def send_text(self, room_id, body, transaction_id=None):
        content = {"msgtype": "m.text", "body": body}
        return check_response(await self.room_send(room_id, "m.room.message", content, transaction_id)).event_id


def check_response(response):
    assert not isinstance(response, nio.ErrorResponse), response
    return response


async def click_button(page, name):
    await page.get_by_role("button", name=name, exact=True).click()


async def sign_in(page, camp):
    await page.locator("#login [name=user]").fill(camp.user)
    await page.locator("#login [name=password]").fill(camp.password)
    await page.locator("#login button").click()
    await expect(page.locator("#own-user")).to_have_text(camp.user)


async def open_room(page, name):
    await page.locator(".room-link", has_text=name).click()
    await expect(page.locator("#draft")).to_be_visible()


async def send_from_page(page, body):
    await page.locator("#draft").fill(body)
    await click_button(page, "Send")
    await expect(page.locator("#draft")).to_have_value("")
