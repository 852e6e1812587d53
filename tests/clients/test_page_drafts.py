"""Send saves the text in the box exactly once, whatever happened to earlier attempts."""

import pytest
from page_support import BUSY_REPLY, drop_response
from playwright.async_api import expect
from support import PHONE, click_button, open_room, send_from_page, sign_in, wait_until


@pytest.fixture
async def page(colleagues, open_page):
    page = await open_page(colleagues[0], **PHONE)
    await open_room(page, "operations")
    return page


async def send_with_lost_response(page, body):
    await page.route("**/messages", drop_response, times=1)
    await page.locator("#draft").fill(body)
    await click_button(page, "Send")
    await expect(page.locator("#composer .error")).to_contain_text("did not answer")


async def test_text_that_is_typed_again_after_a_lost_response_is_a_new_message(page, colleagues):
    for body, replacement in [("OK", ""), ("copy", "c")]:
        await send_with_lost_response(page, body)
        await page.locator("#draft").fill(replacement)
        await page.keyboard.type(body.removeprefix(replacement))
        await click_button(page, "Send")
        await expect(page.locator("#draft")).to_have_value("")
    assert colleagues[0].list_bodies("operations") == ["OK", "OK", "copy", "copy"]


async def test_edit_that_is_undone_after_a_lost_response_is_a_retry(page, colleagues):
    await send_with_lost_response(page, "OK")
    await page.locator("#draft").press("End")
    for key in ["x", "Backspace"]:
        await page.keyboard.press(key)
    await click_button(page, "Send")
    await expect(page.locator("#draft")).to_have_value("")
    assert colleagues[0].list_bodies("operations") == ["OK"]


async def test_refused_text_is_sent_as_it_was_edited(page, colleagues):
    await page.route("**/messages", lambda route: route.fulfill(**BUSY_REPLY), times=1)
    await page.locator("#draft").fill("rice 4 0 oil 2")
    await click_button(page, "Send")
    await expect(page.locator("#composer .error")).to_contain_text("Try again in 42 s")
    await send_from_page(page, "rice 4\n0 oil   2")
    assert colleagues[0].list_bodies("operations") == ["rice 4\n0 oil   2"]


async def test_change_of_priority_after_a_lost_response_sends_no_duplicate_unasked(page, colleagues):
    def list_priorities():
        return [message["priority"] for message in colleagues[0].call_api("rooms/operations/messages")["messages"]]

    await send_with_lost_response(page, "need fuel")
    await page.get_by_label("Urgent", exact=True).check()
    await click_button(page, "Send")
    await expect(page.locator("#composer .error")).to_contain_text("already sent")
    assert list_priorities() == ["normal"]
    await click_button(page, "Send")
    await expect(page.locator("#draft")).to_have_value("")
    assert list_priorities() == ["normal", "urgent"]


async def test_retry_at_a_cut_off_server_with_a_lost_disk_warns_before_it_sends_again(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    page = await open_page(amina, **PHONE)
    await open_room(page, "operations")
    await send_with_lost_response(page, "OK")
    wait_until(lambda: jean.list_bodies("operations") == ["OK"])
    for name in ["field", "hq"]:
        federation.stop_server(name)
    federation.wipe_server("hq")
    federation.start_server("hq")
    amina = federation.add_user("hq", "amina")
    await sign_in(page, amina)
    await open_room(page, "operations")
    await click_button(page, "Send")
    await expect(page.locator("#composer .error")).to_contain_text("may have been sent")
    assert amina.call_api("status")["unsent_count"] == 0
    await click_button(page, "Send")
    await expect(page.locator("#draft")).to_have_value("")
    federation.start_server("field")
    wait_until(lambda: amina.list_bodies("operations") == jean.list_bodies("operations") == ["OK", "OK"])


async def test_text_that_was_refused_for_a_revoked_token_is_sent_without_a_warning(page, colleagues):
    reply = {"error": "unauthorized", "message": "the token was revoked"}
    await page.route("**/messages", lambda route: route.fulfill(status=401, json=reply), times=1)
    await page.locator("#draft").fill("OK")
    await click_button(page, "Send")
    await sign_in(page, colleagues[0])
    await open_room(page, "operations")
    await click_button(page, "Send")
    await expect(page.locator("#draft")).to_have_value("")
    assert colleagues[0].list_bodies("operations") == ["OK"]


async def test_retry_that_is_refused_with_another_conflict_keeps_the_text(page, colleagues):
    reply = {"error": "conflict", "reason": "unreachable_user", "message": "the account is disabled"}
    await page.route("**/messages", lambda route: route.fulfill(status=409, json=reply), times=1)
    await page.route("**/messages", lambda route: route.abort(), times=1)
    await page.locator("#draft").fill("OK")
    await click_button(page, "Send")
    error = page.locator("#composer .error")
    await expect(error).to_contain_text("did not answer")
    await click_button(page, "Send")
    await expect(error).to_contain_text("cannot receive")
    await expect(page.locator("#draft")).to_have_value("OK")
    assert colleagues[0].list_bodies("operations") == []
