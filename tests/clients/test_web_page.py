"""The web page in Chromium."""

from playwright.async_api import expect
from support import click_button, send_from_page

PHONE = {"viewport": {"width": 360, "height": 740}, "is_mobile": True, "has_touch": True}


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
    await click_button(page, "Send")
    await expect(page.locator("#draft")).to_have_value("")
    await send_from_page(page, "end")
    await expect(page.locator("#timeline .body")).to_have_text(["40 blankets", "end"])
    await expect(page.locator("#timeline .message").last).to_contain_text("left this camp")


async def test_held_messages_gaps_and_catch_up_are_visible(camps, open_page):
    """The replies are mocked, because these states are brief on a healthy federation."""
    held = {"room": "operations", "origin": "hq", "user": "jean", "body": "Evacuate", "priority": "urgent"}
    gap = {"origin": "hq", "message_count": 2, "shown_at_ms": 0}
    page = await open_page(camps[4])
    await page.get_by_role("link", name="operations").click()
    for pattern, reply in {
        "**/v1/held": {"held": [{**held, "sent_at_ms": 0, "shown_at_ms": None}]},
        "**/v1/status": {"connected": True, "catching_up": True, "missing_count": 900, "catch_up_remaining_s": 600},
        "**/messages?*": {"messages": [], "gaps": [gap], "has_more": False},
    }.items():
        await page.route(pattern, lambda route, _request, reply=reply: route.fulfill(json=reply))
    await page.reload()
    await expect(page.locator("#status")).to_contain_text("900 messages may still be missing. About 10 min left")
    await expect(page.locator(".gap").first).to_contain_text("hq lost 2 messages")
    await expect(page.get_by_text("Evacuate")).to_be_hidden()
    await page.get_by_text("1 URGENT").click()
    await expect(page.get_by_text("Evacuate")).to_be_visible()
