"""The web page marks only what its user can have seen as read."""

import asyncio
import re

from page_support import WAIT_FOR_SAMPLES, find_row, find_row_by_id, send_filler_messages
from playwright.async_api import expect
from support import PHONE, open_room, wait_until

IDLE_TIMEOUT_MS = 15_000


async def test_reconnecting_page_stays_at_the_first_new_message(colleagues, open_page):
    amina, jean = colleagues
    send_filler_messages(jean, 12)
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await expect(find_row(page, "item 11.")).to_be_in_viewport()
    await page.context.set_offline(True)

    async def delay_response(route):
        await asyncio.sleep(0.8)
        await route.continue_()

    await page.route(re.compile(r"/messages\?.*after="), delay_response)
    # Each order is at the end of a page of 50, or in its middle.
    for index in range(1, 251):
        amina.send_message("operations", f"new {index}.", "urgent" if index % 25 == 0 else "normal")
    await page.context.set_offline(False)
    await expect(find_row(page, "new 250.")).to_be_attached()
    await page.evaluate(WAIT_FOR_SAMPLES)
    assert jean.count_unread("operations") == (100, 10)
    await expect(page.locator(".divider")).to_be_in_viewport()
    await expect(page.locator(".divider + .message .body")).to_have_text("new 1.")
    await page.get_by_text("Next urgent (10)").click()
    await expect(find_row(page, "new 25.")).to_be_in_viewport()


async def test_page_follows_messages_that_fit_on_the_screen(colleagues, open_page):
    amina, jean = colleagues
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    for index in range(10):
        row = find_row_by_id(page, amina.send_message("operations", f"item {index}."))
        await expect(row).to_be_in_viewport()
        await expect(row).not_to_contain_class("unread")
    await expect(page.locator(".divider")).to_have_count(0)


async def test_unattended_page_does_not_read_an_urgent_message(colleagues, open_page):
    amina, jean = colleagues
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await page.evaluate("offset => { const now = Date.now; Date.now = () => now() + offset; }", IDLE_TIMEOUT_MS)
    row = find_row_by_id(page, amina.send_message("operations", "evacuate", "urgent"))
    await expect(row).to_be_in_viewport()
    await page.evaluate(WAIT_FOR_SAMPLES)
    assert jean.count_unread("operations") == (1, 1)
    await row.locator(".body").tap()
    await expect(page.locator("#next-urgent")).to_have_count(0)


async def test_tall_message_is_not_read_from_its_start_and_its_end(colleagues, open_page):
    amina, jean = colleagues
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await expect(page.get_by_text("No messages yet")).to_be_visible()
    row = find_row_by_id(page, amina.send_message("operations", "\n".join(map(str, range(72))), "urgent"))
    await expect(row.locator(".sender")).to_be_in_viewport()
    await page.evaluate(WAIT_FOR_SAMPLES)
    await page.locator("#scroll-down").click()
    await page.evaluate(WAIT_FOR_SAMPLES)
    assert jean.count_unread("operations") == (1, 1)
    while "unread" in await row.get_attribute("class"):
        await page.locator("#next-urgent").click()
        await page.evaluate(WAIT_FOR_SAMPLES)
    wait_until(lambda: jean.count_unread("operations") == (0, 0))
