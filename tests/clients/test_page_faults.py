"""The web page stays current, or says that it is not, while its requests fail, hang or are answered late."""

import re

import pytest
from page_support import (
    PREVIEW_BPS,
    UNAVAILABLE_REPLY,
    DelayedResponse,
    Proxy,
    find_row,
    find_row_by_id,
    freeze_page,
    post_relation,
    search_messages,
    send_filler_messages,
    send_preview,
)
from playwright.async_api import expect
from support import PHONE, click_button, open_room, wait_until

ARRIVALS = re.compile(r"/messages\?.*after=")
OLDER_MESSAGES = re.compile(r"/messages\?.*before=(?!end)")
ONE_MESSAGE = re.compile(r"/messages/[^/]+$")
OUTDATED_WARNING = "This page may be out of date"
# A test that uses this cannot pass by waiting for the timeout of a request or of the event stream.
DISABLE_TIMEOUTS = """
const startTimer = setTimeout;
window.setTimeout = (callback, delayMs) => (delayMs > 15_000 ? 0 : startTimer(callback, delayMs));
AbortSignal.timeout = () => new AbortController().signal;
"""
# A route could not tell the room list that follows the user's change from that of a refresh. The leave is mocked, so no
# event causes another refresh.
DELAY_RESPONSE_AFTER_LEAVE = """() => {
  const sendRequest = fetch;
  window.fetch = async (url, options) => {
    if (!url.endsWith("/leave")) return sendRequest(url, options);
    window.fetch = async (...request) => {
      window.fetch = sendRequest;
      const response = await sendRequest(...request);
      await new Promise((resolve) => (window.releaseResponse = resolve));
      return response;
    };
    return new Response(null, { status: 204 });
  };
}"""


async def disable_timeouts(page):
    await page.add_init_script(DISABLE_TIMEOUTS)
    await page.reload()


@pytest.mark.parametrize("pattern", [ARRIVALS, ONE_MESSAGE, "**/v1/rooms"], ids=["arrivals", "message", "rooms"])
async def test_failed_load_is_reported_and_repeated_while_the_stream_stays_open(pattern, colleagues, open_page):
    amina, jean = colleagues
    count_id = amina.send_message("operations", "Dead: 3")
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await expect(find_row(page, "Dead: 3")).not_to_contain_class("unread")
    await page.route(pattern, lambda route: route.abort())
    post_relation(amina, count_id, "corrections", body="Dead: 7")
    amina.send_message("medical", "evacuate", "urgent")
    await expect(page.locator("#status")).to_contain_text(OUTDATED_WARNING)

    await page.unroute(pattern)
    await expect(page.locator("#timeline .body")).to_have_text(["Dead: 7", "Dead: 7"])
    await expect(page.locator("#urgent-alert")).to_have_text("URGENT (1) in medical")
    await expect(page.locator("#status")).to_be_hidden()


async def test_failed_loads_of_previews_and_read_marks_are_repeated(start_federation, open_page):
    federation = start_federation(["hq", "field"], bps=PREVIEW_BPS)
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await page.route("**/v1/held", lambda route: route.abort())
    send_preview(federation, amina, jean, "evacuate")
    await expect(page.locator("#status")).to_contain_text(OUTDATED_WARNING)
    # An order counts as seen only within 15 s of an input, and the preview may have taken longer.
    await page.keyboard.press("Shift")
    await page.route("**/read", lambda route: route.abort(), times=1)
    async with page.expect_response("**/read"):
        await page.unroute("**/v1/held")
    await expect(page.locator("#held .body")).to_have_text("evacuate")
    wait_until(lambda: jean.count_unread("operations") == (0, 0))


async def test_refused_event_stream_is_reported(colleagues, open_page):
    amina, jean = colleagues
    page = await open_page(jean, **PHONE)
    await page.route("**/v1/events*", lambda route: route.fulfill(**UNAVAILABLE_REPLY))
    await page.reload()
    await open_room(page, "operations")
    await expect(page.locator("#status")).to_contain_text(OUTDATED_WARNING)
    amina.send_message("operations", "evacuate", "urgent")
    await page.unroute("**/v1/events*")
    await expect(page.locator("#timeline .body")).to_have_text(["evacuate"])
    await expect(page.locator("#status")).to_be_hidden()


async def test_unanswered_load_is_reported_and_does_not_block_another_room(colleagues, open_page):
    amina, jean = colleagues
    amina.send_message("medical", "12 injured")
    page = await open_page(jean)
    await disable_timeouts(page)
    await open_room(page, "operations")
    await expect(page.get_by_text("No messages yet")).to_be_visible()
    await page.route(ARRIVALS, lambda _route: None, times=1)
    amina.send_message("operations", "evacuate")
    await expect(page.locator("#status")).to_contain_text(OUTDATED_WARNING)
    await open_room(page, "medical")
    await expect(page.locator("#timeline .body")).to_have_text(["12 injured"])
    await expect(page.locator("#status")).to_be_hidden()


async def test_page_replaces_dead_connections_after_sleep_and_after_roaming(colleagues, open_page):
    amina, jean = colleagues
    async with Proxy(jean) as proxy:
        page = await open_page(proxy.camp, **PHONE)
        await disable_timeouts(page)
        await open_room(page, "operations")
        amina.send_message("operations", "awake")
        await expect(page.locator("#timeline .body")).to_have_text(["awake"])

        # A phone need not announce its sleep with `freeze`.
        proxy.silence_event_streams()
        amina.send_message("operations", "screen off")
        await page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
        await expect(page.locator("#timeline .body").last).to_have_text("screen off")

        unanswered = await DelayedResponse.install(page, ARRIVALS)
        amina.send_message("operations", "falling asleep")
        await unanswered.wait_until_fetched()
        async with freeze_page(page):
            proxy.silence_event_streams()
            amina.send_message("operations", "frozen")
        await expect(page.locator("#timeline .body").last).to_have_text("frozen")

        proxy.silence_event_streams()
        await page.context.set_offline(True)
        amina.send_message("operations", "roaming")
        await page.context.set_offline(False)
        await expect(page.locator("#timeline .body").last).to_have_text("roaming")
        await expect(page.locator("#timeline .body")).to_have_count(5)


async def test_page_replaces_a_silent_event_stream_without_a_sign_from_the_browser(colleagues, open_page):
    amina, jean = colleagues
    message_id = amina.send_message("operations", "patient Okoro")
    async with Proxy(jean) as proxy:
        page = await open_page(proxy.camp)
        await open_room(page, "operations")
        amina.send_message("operations", "connected")
        await expect(page.locator("#timeline .body").last).to_have_text("connected")
        await search_messages(page, "patient")
        await expect(page.locator("#search-results .body")).to_have_text(["patient Okoro"])
        proxy.silence_event_streams()
        post_relation(amina, message_id, "withdrawal")
        amina.send_message("operations", "silent")
        await expect(page.locator("#timeline .body").last).to_have_text("silent")
        await expect(page.locator("#search-results .body")).to_have_count(0)


async def test_late_page_of_history_gets_the_changes_that_overtook_it(colleagues, open_page):
    amina, _jean = colleagues
    count_id, name_id = [amina.send_message("operations", body) for body in ["12 injured", "patient Okoro"]]
    send_filler_messages(amina, 55)
    page = await open_page(amina, **PHONE)
    await open_room(page, "operations")
    delayed = await DelayedResponse.install(page, OLDER_MESSAGES)
    await click_button(page, "Earlier messages")
    await delayed.wait_until_fetched()
    post_relation(amina, name_id, "withdrawal")
    correction_id = post_relation(amina, count_id, "corrections", body="25 injured")
    await expect(find_row_by_id(page, correction_id)).to_contain_text("Correction of: 12 injured")
    await delayed.release()
    await expect(find_row_by_id(page, count_id).locator(".body")).to_have_text("25 injured")
    await expect(page.locator("#timeline")).not_to_contain_text("Okoro")


async def test_late_room_list_does_not_replace_a_newer_one(colleagues, open_page):
    amina, jean = colleagues
    page = await open_page(jean)
    await open_room(page, "medical")
    await click_button(page, "Details")
    await page.evaluate(DELAY_RESPONSE_AFTER_LEAVE)
    await click_button(page, "Leave room")
    await page.wait_for_function("() => 'releaseResponse' in window")
    amina.send_message("operations", "evacuate", "urgent")
    await expect(page.locator("#urgent-alert")).to_be_attached()
    await page.evaluate("releaseResponse()")
    await expect(page.locator("dialog")).to_have_count(0)
    await expect(page.locator("#urgent-alert")).to_be_visible()


async def test_rooms_and_urgent_messages_open_while_read_marks_cannot_be_stored(colleagues, open_page):
    amina, jean = colleagues
    amina.send_message("medical", "12 injured")
    for order in ["north", "south", "east"]:
        amina.send_message("operations", f"order {order}", "urgent")
        send_filler_messages(amina, 30)
    page = await open_page(jean)
    await page.route("**/read", lambda route: route.fulfill(**UNAVAILABLE_REPLY))
    await open_room(page, "medical")
    await expect(find_row(page, "12 injured")).not_to_contain_class("unread")
    await open_room(page, "operations")
    await expect(find_row(page, "order north")).not_to_contain_class("unread")
    for order in ["south", "east"]:
        await page.locator("#next-urgent").click()
        await expect(find_row(page, f"order {order}")).not_to_contain_class("unread")
    await page.unroute("**/read")
    await expect(page.locator("#next-urgent")).to_have_count(0)


async def test_failed_tap_on_unread_affects_neither_scrolling_nor_another_room(colleagues, open_page):
    amina, jean = colleagues
    send_filler_messages(amina, 40)
    page = await open_page(jean)
    await open_room(page, "operations")
    await expect(page.locator("#load-later")).to_be_attached()
    await page.route("**/unread", lambda route: route.abort(), times=1)
    await page.locator("#next-unread").click()
    await expect(page.locator("#room .error")).to_contain_text("did not answer")
    await page.locator("#scroller").evaluate("element => element.scrollTo(0, element.scrollHeight)")
    await expect(page.locator("#timeline .body")).to_have_count(40)
    await open_room(page, "medical")
    await expect(page.get_by_text("No messages yet")).to_be_visible()
    await expect(page.locator("#room .error")).to_have_count(0)


async def test_mark_all_read_asks_about_an_urgent_message_that_the_room_list_lacks(colleagues, open_page):
    amina, jean = colleagues
    send_filler_messages(amina, 40)
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await expect(page.locator("#mark-read")).to_be_visible()
    await page.route("**/v1/rooms", lambda route: route.abort())
    async with page.expect_response(ARRIVALS):
        amina.send_message("operations", "evacuate", "urgent")
    questions = []
    page.on("dialog", lambda dialog: questions.append(dialog.message) or dialog.dismiss())
    async with page.expect_event("dialog"):
        await click_button(page, "Mark all read")
    assert questions == ["Some urgent messages are unread. Mark them as read too?"]
    assert jean.count_unread("operations")[1] == 1
