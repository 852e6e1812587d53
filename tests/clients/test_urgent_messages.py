"""An urgent message cannot be missed on the web page."""

import secrets

from page_support import Proxy
from playwright.async_api import expect
from support import PHONE, open_room, send_from_page, wait_until

COUNT_SOUNDS = """
window.soundCount = 0;
const start = OscillatorNode.prototype.start;
OscillatorNode.prototype.start = function () { window.soundCount += 1; start.call(this); };
"""


async def test_room_opens_at_the_first_unread_message_and_steps_through_urgent_ones(start_federation, open_page):
    federation = start_federation(["hq"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("hq", "jean")
    for index in range(300):
        amina.send_message("operations", f"item {index}.", "urgent" if index in (80, 170) else "normal")
    page = await open_page(jean, **PHONE)
    await expect(page.locator(".room-link .badge.urgent")).to_have_text("! 99+")
    await open_room(page, "operations")
    await expect(page.get_by_text("item 0.")).to_be_in_viewport()
    await expect(page.locator(".message", has_text="item 0.")).not_to_contain_class("unread")
    assert jean.count_unread("operations") == (100, 2)

    for index, remaining_count in [(80, 2), (170, 1)]:
        await page.get_by_text(f"Next urgent ({remaining_count})").click()
        await expect(page.get_by_text(f"item {index}.")).to_be_in_viewport()
    await expect(page.locator("#next-urgent")).to_have_count(0)
    assert jean.count_unread("operations") == (100, 0)
    await page.get_by_text("Mark all read").click()
    await expect(page.get_by_text("item 299.")).to_be_in_viewport()
    assert jean.count_unread("operations") == (0, 0)


async def test_phone_signals_a_held_urgent_message_of_another_room_and_shows_it_once(start_federation, open_page):
    federation = start_federation(["hq", "field"], bps=1000)
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    page = await open_page(jean, **PHONE)
    await page.evaluate(f"() => {{ {COUNT_SOUNDS} }}")
    await open_room(page, "medical")
    amina.send_message("medical", "first")
    await expect(page.locator("#timeline .body")).to_have_text(["first"])

    long_body = secrets.token_hex(3000)
    amina.send_message("operations", long_body)
    amina.send_message("operations", "evacuate", "urgent")
    wait_until(lambda: jean.call_api("held")["held"])
    federation.stop_server("hq")
    await page.get_by_text("URGENT (1) in operations").click()
    await expect(page.locator("#held").get_by_text("evacuate")).to_be_in_viewport()
    await expect(page.locator("#timeline .body")).to_have_count(0)
    wait_until(lambda: jean.count_unread("operations") == (0, 0))

    federation.start_server("hq")
    await expect(page.locator("#timeline .body")).to_have_text([long_body, "evacuate"])
    await expect(page.get_by_text("evacuate")).to_have_count(1)
    assert (await page.evaluate("soundCount"), jean.count_unread("operations")[1]) == (1, 0)


async def test_urgent_message_of_a_new_room_sounds_after_an_interruption_of_the_event_stream(colleagues, open_page):
    amina, jean = colleagues
    async with Proxy(jean) as proxy:
        page = await open_page(proxy.camp)
        await page.evaluate(f"() => {{ {COUNT_SOUNDS} }}")
        await open_room(page, "operations")
        amina.send_message("operations", "connected")
        await expect(page.locator("#timeline .body")).to_have_text(["connected"])
        proxy.silence_event_streams()
        await page.context.set_offline(True)
        room = amina.call_api("rooms", {"access": "direct", "invite": ["jean@hq"]})["room"]
        amina.send_message(room, "evacuate", "urgent")
        await page.context.set_offline(False)
        await expect(page.locator("#urgent-alert")).to_be_visible()
        assert await page.evaluate("soundCount") == 1


async def test_eight_tabs_send_and_receive_also_after_the_last_one_closes(start_federation, open_page):
    amina = start_federation(["hq"]).add_user("hq", "amina")
    pages = [await open_page(amina)]
    await open_room(pages[0], "operations")
    for _ in range(7):
        pages.append(await pages[0].context.new_page())
        await pages[-1].goto(pages[0].url)
        await expect(pages[-1].locator("#draft")).to_be_visible()
    await send_from_page(pages[0], "one")
    await expect(pages[-1].locator("#timeline .body")).to_have_text(["one"])
    await pages.pop().close()
    amina.send_message("operations", "two")
    for page in pages:
        await expect(page.locator("#timeline .body")).to_have_text(["one", "two"])
