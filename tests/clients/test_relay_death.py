"""A browser and a Matrix client talk while a relay between their camps dies."""

import itertools
import json
import os
import signal
import subprocess

from playwright.async_api import expect
from support import THICKET, click_button, send_from_page


def fetch_node_status(camp):
    return json.loads(subprocess.check_output([THICKET, "status", "--json", "--config", camp.config]))["node"]


def find_relayed_pair(camps):
    """Return an origin, the relay of its messages, and a receiver that has another path to the origin."""
    statuses = [fetch_node_status(camp) for camp in camps]
    peers = [[link["peer"] for link in status["links"]] for status in statuses]

    def is_tree_edge(origin, first, second):
        trees = statuses[first]["trees"]
        tree = trees[origin % len(trees)]
        return second in [peers[first][link] for link in [tree["parent"], *tree["children"]] if link is not None]

    for origin, relay, receiver in itertools.permutations(range(len(camps)), 3):
        reachable = {origin}
        for _ in camps:
            reachable |= {peer for index in reachable for peer in peers[index] if peer != relay}
        if is_tree_edge(origin, origin, relay) and is_tree_edge(origin, relay, receiver) and receiver in reachable:
            return camps[origin], camps[relay], camps[receiver]
    raise AssertionError("no relay in the demo can be bypassed")


async def test_browser_and_matrix_client_talk_across_a_relay_death(isolated_camps, open_page, open_matrix_client):
    browser_camp, relay, matrix_camp = find_relayed_pair(isolated_camps)
    page, client = await open_page(browser_camp), await open_matrix_client(matrix_camp)
    await click_button(page, "New room")
    await page.get_by_label("Name", exact=True).fill("bridge repair")
    for name in ["Create", "Details", "Invite"]:
        await click_button(page, name)
    await page.get_by_label("User name").fill(matrix_camp.user)
    await page.locator("#user-dialog select").select_option(matrix_camp.name)
    await click_button(page, "Continue")
    await expect(page.locator("#user-dialog")).to_be_hidden()
    await send_from_page(page, "before")
    room_id = await client.sync_until(lambda: next(iter(client.invited_rooms), None))
    await client.join(room_id)
    await client.sync_until(lambda: client.list_bodies(room_id))

    os.kill(relay.pid, signal.SIGKILL)
    await page.get_by_label("Urgent", exact=True).check()
    await send_from_page(page, "after")
    await client.sync_until(lambda: "after" in client.list_bodies(room_id))
    await client.send_text(room_id, "reply")
    await expect(page.locator("#timeline .body")).to_have_text(["before", "after", "reply"])
    await client.sync_until(lambda: client.list_bodies(room_id) == ["before", "after", "reply"])
    await click_button(page, "Who has it?")
    await expect(page.locator("#delivery")).to_contain_text("Confirmed at 2 of 2 camps")
