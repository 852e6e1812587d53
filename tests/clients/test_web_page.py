"""The web page in Chromium."""

import asyncio
import re

from playwright.async_api import expect
from support import PHONE, click_button, open_room, send_from_page, wait_until


async def test_phone_shows_unread_history_and_text_as_text(camps, open_page):
    camp, sender = camps[2], camps[0]
    older_bodies = [f"item {index}" for index in range(55)]
    room = camp.call_api("rooms", {"name": "inventory"})["room"]
    for body in older_bodies:
        camp.call_api(f"rooms/{room}/messages", {"body": body})
    page = await open_page(camp, **PHONE)
    await page.get_by_role("link", name="inventory").click()
    await click_button(page, "Earlier messages")
    await expect(page.locator("#timeline .body")).to_have_text(older_bodies)
    await page.get_by_label("Back to rooms").click()

    bodies = ["<img src=x onerror=alert(1)>", "w" * 100, "وصلت القافلة"]
    for body in bodies:
        sender.call_api("rooms/medical/messages", {"body": body, "priority": "urgent"})
    badge = page.locator(".room-link", has_text="medical").locator(".badge.urgent")
    await expect(badge).to_have_text("! 3")
    await badge.click()
    await expect(page.locator("#timeline .urgent .body")).to_have_text(bodies)
    await expect(page.locator("#timeline .body").last).to_have_css("direction", "rtl")
    # The orders may have been held for longer than the 15 s after an input in which they count as seen.
    await page.keyboard.press("Shift")
    await expect(badge).to_have_count(0)
    assert await page.locator("#scroller").evaluate("element => element.scrollWidth") <= PHONE["viewport"]["width"]


async def test_draft_survives_busy_and_a_lost_reply_without_a_duplicate(camps, open_page):
    page = await open_page(camps[3])
    await page.get_by_role("link", name="logistics").click()
    busy_reply = {"error": "busy", "message": "busy: the links are congested", "retry_after_s": 42}
    await page.route("**/messages", lambda route: route.fulfill(status=429, json=busy_reply), times=1)
    await page.locator("#draft").fill("40 blankets")
    await click_button(page, "Send")
    await expect(page.locator("#composer .error")).to_contain_text("Try again in 42 s")

    async def drop_reply(route):
        await route.fetch()
        await route.abort()

    await page.route("**/messages", drop_reply, times=1)
    await click_button(page, "Send")
    await expect(page.locator("#composer .error")).to_contain_text("did not answer")
    await page.reload()
    await expect(page.locator("#draft")).to_have_value("40 blankets")
    await page.locator("#draft").fill("40  blankets ")
    await click_button(page, "Send")
    await expect(page.locator("#draft")).to_have_value("")
    await send_from_page(page, "end")
    photo_caption = "The bridge on the north road"
    demo_examples = re.compile(f"New form:|{photo_caption}")
    bodies = page.locator("#timeline .body").filter(has_not_text=demo_examples)
    await expect(bodies).to_have_text(["40 blankets", "end"])
    last_message = page.locator("#timeline .message").filter(has_not_text=demo_examples).last
    await expect(last_message).to_contain_text("left this camp")
    assert await page.locator("#timeline .message").filter(has_text=photo_caption).count() <= 1


async def test_gaps_and_catch_up_are_visible(start_federation, open_page):
    """The replies are mocked, because these states are brief on a healthy federation."""
    amina = start_federation(["hq"]).add_user("hq", "amina")
    gap = {"origin": "hq", "first_message_id": "0-1-1", "message_count": 2, "shown_at_ms": 0, "order": "0"}
    status = {"catching_up": True, "missing_count": 900, "catch_up_remaining_s": 600}
    page = await open_page(amina)
    for pattern, reply in {
        "**/v1/status": amina.call_api("status") | status,
        "**/messages?*": amina.call_api("rooms/operations/messages") | {"gaps": [gap]},
    }.items():
        await page.route(pattern, lambda route, _request, reply=reply: route.fulfill(json=reply))
    await open_room(page, "operations")
    await expect(page.locator("#status")).to_contain_text("900 messages may still be missing. About 10 min left")
    await expect(page.locator(".gap")).to_contain_text("hq lost 2 messages")


async def test_slow_send_is_shown_as_sending_and_its_tick_updates_after_the_browser_was_offline(
    start_federation, open_page
):
    federation = start_federation(["hq", "field"])
    amina = federation.add_user("hq", "amina")
    federation.stop_server("field")
    page = await open_page(amina)
    await open_room(page, "operations")
    requests = asyncio.Queue()
    await page.route("**/messages", requests.put, times=1)
    await page.locator("#draft").fill("need fuel")
    await click_button(page, "Send")
    await expect(page.locator("#send")).to_have_text("Sending…")
    await (await requests.get()).continue_()
    await expect(page.locator("#timeline .state")).to_have_text("✓ saved")

    await page.route("**/v1/**", lambda route: route.abort())
    federation.stop_server("hq")
    for name in ["hq", "field"]:
        federation.start_server(name)
    wait_until(lambda: amina.call_api("rooms/operations/messages")["messages"][0]["forwarded"])
    await page.unroute("**/v1/**")
    await expect(page.locator("#timeline .state")).to_have_text("✓✓ left this camp")


async def test_camps_that_are_cut_off_together_see_how_many_can_be_reached(start_federation, open_page):
    federation = start_federation(["hill", "river", "relay", "hq"])
    amina, jean = federation.add_user("hill", "amina"), federation.add_user("hq", "jean")
    page = await open_page(amina, **PHONE)
    await open_room(page, "operations")
    jean.send_message("operations", "first")
    await expect(page.locator("#timeline .body")).to_have_text(["first"])
    federation.stop_server("relay")
    await send_from_page(page, "need medevac")
    await expect(page.locator("#reachability")).to_contain_text("2 of this room's 4 camps cannot be reached")
    await expect(page.locator("#status")).to_contain_text("This camp is cut off")
    await expect(page.locator("#timeline .state")).to_have_text("✓ left this camp, but 2 camps cannot be reached now")


async def test_late_arrival_is_put_before_later_messages_and_earlier_ones_can_be_requested(start_federation, open_page):
    federation = start_federation(["hq", "relay", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    federation.stop_server("relay")
    amina.send_message("operations", "late")
    page = await open_page(jean, **PHONE)

    async def report_earlier_messages(route):
        """A real room needs over 1,000 messages for this flag, which the server's tests provide."""
        await route.fulfill(json=await (await route.fetch()).json() | {"has_earlier": True})

    await page.route("**/messages?*", report_earlier_messages)
    await open_room(page, "operations")
    await send_from_page(page, "early")
    federation.start_server("relay")
    await expect(page.locator("#timeline .body")).to_have_text(["late", "early"])
    (path_id,) = (room["path_id"] for room in jean.call_api("rooms")["rooms"] if room["room"] == "operations")
    async with page.expect_response(f"**/rooms/{path_id}/history") as response:
        await click_button(page, "Fetch earlier messages")
    assert (await response.value).status == 204
    await page.unroute_all(behavior="ignoreErrors")
