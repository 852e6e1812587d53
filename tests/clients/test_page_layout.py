"""What is on a phone's screen, and what stays under a finger."""

import re

import pytest
from page_support import (
    BUSY_REPLY,
    PREVIEW_BPS,
    WAIT_FOR_SAMPLES,
    find_row,
    find_row_by_id,
    send_filler_messages,
    send_preview,
)
from playwright.async_api import expect
from support import PHONE, click_button, open_room

MEASURE_CHARACTER = """(element, index) => {
  const range = document.createRange();
  const text = [...element.childNodes].find((node) => node.nodeType === Node.TEXT_NODE && node.length > index);
  range.setStart(text, index);
  range.setEnd(text, index + 1);
  return range.getBoundingClientRect().toJSON();
}"""


@pytest.mark.parametrize("device", ["mouse", "touch"])
async def test_row_stays_under_the_pointer_while_messages_arrive(device, colleagues, open_page):
    amina, jean = colleagues
    send_filler_messages(jean, 12)
    amina.send_message("operations", "3 trucks")
    page = await open_page(jean, **PHONE)
    # A slow machine must not turn the press into a long one, or reach the page's limit for a press.
    await page.evaluate("""() => {
      const startTimer = setTimeout;
      window.setTimeout = (callback, delayMs) => (delayMs === 10_000 ? 0 : startTimer(callback, delayMs));
    }""")
    await open_room(page, "operations")
    await expect(find_row(page, "3 trucks")).not_to_contain_class("unread")
    await expect(page.locator("#navigation")).to_be_hidden()
    button = find_row(page, "3 trucks").get_by_role("button", name="Reply")
    await button.hover()
    if device == "mouse":
        await page.mouse.down()
    else:
        # Chromium makes a context menu of a touch that lasts as long as this one, so its events are dispatched here.
        await button.dispatch_event("pointerdown", {"pointerType": "touch"})
    expected_box = await button.bounding_box()
    async with page.expect_response(re.compile(r"/messages\?.*after=")), page.expect_response("**/v1/rooms"):
        amina.send_message("medical", "evacuate", "urgent")
        amina.send_message("operations", "4 tents")
    await page.evaluate(WAIT_FOR_SAMPLES)
    assert await button.bounding_box() == expected_box
    if device == "mouse":
        await page.mouse.up()
    else:
        await page.touchscreen.tap(expected_box["x"] + 5, expected_box["y"] + 5)
    await expect(page.locator("#reply-target")).to_contain_text("3 trucks")
    await expect(find_row(page, "4 tents")).to_be_visible()


async def test_tall_message_is_read_only_after_its_start_and_its_end(colleagues, open_page):
    amina, jean = colleagues
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await expect(page.get_by_text("No messages yet")).to_be_visible()
    body = "\n".join(f"step {index}" for index in range(35))
    row = find_row_by_id(page, amina.send_message("operations", body, "urgent"))
    await expect(row.locator(".sender")).to_be_in_viewport()
    await page.evaluate(WAIT_FOR_SAMPLES)
    assert "unread" in await row.get_attribute("class")
    await page.locator("#next-urgent").click()
    await expect(page.locator("#next-urgent")).to_have_count(0)

    await page.get_by_label("Back to rooms").click()
    row = find_row_by_id(page, amina.send_message("medical", body, "urgent"))
    await open_room(page, "medical")
    await expect(row.locator(".sender")).to_be_in_viewport()
    await page.evaluate(WAIT_FOR_SAMPLES)
    assert "unread" in await row.get_attribute("class")
    await page.locator("#next-urgent").click()
    await expect(page.locator("#next-urgent")).to_have_count(0)


async def test_quotation_shows_its_start_in_the_other_text_direction(colleagues, open_page):
    amina, _jean = colleagues
    target_id = amina.send_message("operations", "وصلت القافلة إلى المخيم " * 10)
    amina.call_api("rooms/operations/messages", {"body": "noted", "reply_to": target_id})
    page = await open_page(amina, **PHONE)
    await open_room(page, "operations")
    quotation = find_row(page, "noted").locator("button.quotation")
    character = await quotation.locator("bdi").evaluate(MEASURE_CHARACTER, 0)
    box = await quotation.bounding_box()
    assert box["x"] <= character["left"] < character["right"] <= box["x"] + box["width"]


async def test_send_stays_on_a_screen_that_the_keyboard_has_shrunk(start_federation, open_page):
    federation = start_federation(["hq", "field"], bps=PREVIEW_BPS)
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    order_id = send_preview(federation, amina, jean, "evacuate\nto the north\nbefore dark")
    federation.add_user("field", "omar").send_message("medical", "need blood", "urgent")
    page = await open_page(jean, **PHONE)
    await page.route("**/messages", lambda route: route.fulfill(**BUSY_REPLY))
    await open_room(page, "operations")
    await click_button(find_row_by_id(page, order_id), "Reply")
    await page.locator("#draft").fill("we\nleave\nin\nten\nminutes")
    await click_button(page, "Send")
    await expect(page.locator("#composer .error")).to_be_visible()
    await page.set_viewport_size({"width": 360, "height": 330})
    await expect(page.locator("#send")).to_be_in_viewport(ratio=1)


async def test_long_room_name_does_not_widen_search_and_export(colleagues, open_page):
    amina, _jean = colleagues
    amina.call_api("rooms", {"name": "Water and sanitation coordination, northern sector"})
    page = await open_page(amina, **PHONE)
    await expect(page.locator(".room-link")).to_have_count(3)
    for name in ["Search", "Export as CSV"]:
        await click_button(page, name)
        await expect(page.locator("#dialog-title")).to_have_text(name)
        assert await page.locator("dialog").evaluate("element => element.scrollWidth <= element.clientWidth")


async def test_urgent_message_without_visible_text_can_be_read(colleagues, open_page):
    amina, jean = colleagues
    message_id = amina.send_message("operations", "\r", "urgent")
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await expect(find_row_by_id(page, message_id)).to_be_visible()
    await expect(find_row_by_id(page, message_id)).not_to_contain_class("unread")
