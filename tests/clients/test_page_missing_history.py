"""The web page says where messages may be missing."""

import re
import time

from federation import run_thicket
from page_support import PREVIEW_BPS, search_messages, send_preview
from playwright.async_api import expect
from support import click_button, open_room, wait_until


async def test_returning_member_sees_where_the_invitation_left_messages_out(start_federation, open_page):
    federation = start_federation(["hq", "field"], bps=20_000)
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    room = amina.call_api("rooms", {"name": "ward"})["room"]

    def list_memberships():
        return [(summary["room"], summary["membership"]) for summary in jean.call_api("rooms")["rooms"]]

    def add_member():
        amina.call_api(f"rooms/{room}/invite", {"user": "jean@field"})
        invitation = (room, "invited")
        wait_until(lambda: invitation in list_memberships())
        jean.call_api(f"rooms/{room}/join", {})

    add_member()
    amina.send_message(room, "dose 50 mg")
    wait_until(lambda: jean.list_bodies(room))
    jean.call_api(f"rooms/{room}/leave", {})
    wait_until(lambda: amina.call_api(f"rooms/{room}")["servers"] == ["hq"])
    for index in range(105):
        amina.send_message(room, f"bed {index}")
    add_member()
    wait_until(lambda: "bed 104" in jean.list_bodies(room))

    page = await open_page(jean)
    await open_room(page, "ward")
    rows = page.locator("#timeline :is(.body, .gap)")
    await expect(rows.nth(0)).to_have_text("dose 50 mg")
    await expect(rows.nth(1)).to_contain_text("Messages may be missing here")
    await expect(rows.nth(2)).to_have_text("bed 5")
    await expect(page.locator("#timeline-start")).to_contain_text("may not have this room's earlier messages")
    await expect(page.locator("#fetch-earlier")).to_have_count(0)

    await search_messages(page, '"bed 0"')
    await expect(page.locator("#search-outcome")).to_contain_text("may not have the earlier messages of a room")


async def test_search_marks_a_preview_and_says_that_messages_are_on_their_way(start_federation, open_page):
    federation = start_federation(["hq", "field"], bps=PREVIEW_BPS)
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    send_preview(federation, amina, jean, "Cholera confirmed")
    page = await open_page(jean)
    await search_messages(page, "cholera")
    await expect(page.locator("#search-results .message")).to_contain_text("preview")
    await expect(page.locator("#search-outcome")).to_contain_text("still on their way")
    await click_button(page, "Show in room")
    await expect(page.locator("#held .body")).to_have_text("Cholera confirmed")


async def test_search_says_that_the_camp_gets_only_urgent_messages(start_federation, open_page):
    jean = start_federation(["hq", "field"]).add_user("field", "jean")
    run_thicket("room", "follow", "medical", "urgent", "--config", jean.config)
    wait_until(lambda: jean.call_api("status")["urgent_only_rooms"])
    page = await open_page(jean)
    await search_messages(page, "cholera")
    await expect(page.locator("#search-outcome")).to_contain_text("receives only the urgent messages")


async def test_camp_that_has_only_started_was_not_last_heard_of_in_1970(start_federation, open_page):
    federation = start_federation(["hq", "south", "west"])
    amina = federation.add_user("hq", "amina")
    wait_until(lambda: not amina.call_api("status")["catching_up"])
    federation.stop_server("west")
    # In this zone it is noon, so no test runs across midnight.
    page = await open_page(amina, timezone_id=f"Etc/GMT{time.gmtime().tm_hour - 12:+d}")
    await click_button(page, "All camps")
    # Only a time of another day has a date.
    text = await page.locator("#camps-dialog tbody tr", has_text="west").locator("td").last.inner_text()
    assert re.fullmatch(r"unknown|\d\d:\d\d", text), text
