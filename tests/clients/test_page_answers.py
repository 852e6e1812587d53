"""The web page gives no wrong or silently incomplete answer."""

import re
from pathlib import Path

import pytest
from page_support import (
    DelayedResponse,
    drop_response,
    find_row,
    find_row_by_id,
    post_relation,
    search_messages,
)
from playwright.async_api import expect
from support import PHONE, click_button, open_room, wait_until

COUNT_VISIBLE_CHARACTERS = """element => {
  const text = [...element.childNodes].find((node) => node.nodeType === Node.TEXT_NODE && node.length > 0);
  const [box, range] = [element.getBoundingClientRect(), document.createRange()];
  return [...text.data].filter((_, index) => {
    range.setStart(text, index);
    range.setEnd(text, index + 1);
    const { right, bottom } = range.getBoundingClientRect();
    return right <= box.right + 1 && bottom <= box.bottom + 1;
  }).length;
}"""


async def test_search_and_export_say_that_a_camp_of_the_room_cannot_be_reached(start_federation, open_page):
    federation = start_federation(["hq", "relay", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    jean.send_message("operations", "100 cholera kits")
    wait_until(lambda: amina.list_bodies("operations"))
    federation.stop_server("field")
    wait_until(lambda: amina.call_api("status")["unreachable_servers"] == ["field"])
    page = await open_page(amina, **PHONE)
    await search_messages(page, "cholera")
    await expect(page.get_by_text("Some camps cannot be reached")).to_be_in_viewport()
    await click_button(page, "Export as CSV")
    async with page.expect_download() as download:
        await click_button(page, "Download")
    text = Path(await (await download.value).path()).read_text()
    assert "incomplete: some camps of this room cannot be reached" in text

    # The camp has no proof that `relay` still works, so the page counts only the camps that do not.
    await open_room(page, "operations")
    await expect(page.locator("#reachability")).to_contain_text("At least 1 of this room's 3 camps cannot be reached")


async def test_second_search_replaces_one_that_is_on_its_way(colleagues, open_page):
    amina, _jean = colleagues
    for body in ["tents arrived", "water is short"]:
        amina.send_message("operations", body)
    page = await open_page(amina, **PHONE)
    delayed = await DelayedResponse.install(page, re.compile("query=tents"))
    await search_messages(page, "tents")
    await delayed.wait_until_fetched()
    await page.locator("[name=query]").fill("water")
    await page.keyboard.press("Enter")
    await expect(page.locator("#search-results .body")).to_have_text(["water is short"])
    async with page.expect_response(re.compile("query=tents")):
        await delayed.release()
    await expect(page.locator("#search-results .body")).to_have_text(["water is short"])


async def test_search_labels_a_correction_and_passes_its_selection_to_the_export(colleagues, open_page):
    amina, _jean = colleagues
    message_id = amina.send_message("operations", "100 kits")
    for body in ["10 kits", "12 boxes"]:
        post_relation(amina, message_id, "corrections", body=body)
    page = await open_page(amina, **PHONE)
    await search_messages(page, "boxes")
    await expect(page.locator("#search-results .message")).to_contain_text("Correction of an earlier message")
    selection = {"since": "2020-01-02", "until": "2020-03-04"}
    await page.locator("[name=room]").select_option("medical")
    for name, value in selection.items():
        await page.locator(f"[name={name}]").fill(value)
    await click_button(page, "Export as CSV")
    for name, value in {**selection, "room": "medical"}.items():
        await expect(page.locator(f"#export-dialog [name={name}]")).to_have_value(value)


async def test_order_of_the_only_member_at_a_camp_needs_only_the_other_camps(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    order_id = amina.send_message("operations", "evacuate", "urgent")
    wait_until(lambda: jean.list_bodies("operations"))
    post_relation(jean, order_id, "acknowledgements")
    page = await open_page(amina, **PHONE)
    await open_room(page, "operations")
    await click_button(page, "Who acknowledged?")
    await expect(page.locator("#dialog-title")).to_have_text("Acknowledged by 1 of 1 camp")
    federation.add_user("hq", "omar")
    await expect(page.locator("#dialog-title")).to_have_text("Acknowledged by 1 of 2 camps")


async def test_list_of_acknowledgements_says_that_its_order_was_corrected(colleagues, open_page):
    amina, jean = colleagues
    order_id = amina.send_message("operations", "go north", "urgent")
    post_relation(jean, order_id, "acknowledgements")
    page = await open_page(amina, **PHONE)
    await open_room(page, "operations")
    await click_button(page, "Who acknowledged?")
    await expect(page.locator("#dialog-title")).to_have_text("Acknowledged by 1 of 1 camp")
    post_relation(amina, order_id, "corrections", body="go south")
    await expect(page.locator("#correction-notice")).to_contain_text("This text has been corrected")
    await click_button(page, "Who acknowledged the correction?")
    await expect(page.locator("dialog .quotation")).to_have_text("go south")
    await expect(page.locator("#dialog-title")).to_have_text("Acknowledged by 0 of 1 camp")


async def test_correction_without_a_change_sends_nothing(colleagues, open_page):
    amina, _jean = colleagues
    amina.send_message("operations", "go north\nat dawn", "urgent")
    page = await open_page(amina, **PHONE)
    await open_room(page, "operations")
    await click_button(page, "Correct")
    await click_button(page, "Send correction")
    await expect(page.locator("dialog")).to_have_count(0)
    assert amina.list_bodies("operations") == ["go north\nat dawn"]


async def test_acknowledgement_whose_reply_is_lost_shows_no_error(colleagues, open_page):
    amina, jean = colleagues
    order_id = amina.send_message("operations", "evacuate", "urgent")
    page = await open_page(jean, **PHONE)
    await page.route("**/acknowledgements", drop_response)
    await open_room(page, "operations")
    row = find_row_by_id(page, order_id)
    async with page.expect_event("requestfailed", lambda request: request.method == "POST"):
        await click_button(row, "Acknowledge")
    await expect(row).to_contain_text("You acknowledged this")
    await expect(row.get_by_role("button", name="Reply")).to_be_enabled()
    assert await row.locator(".error").count() == 0


@pytest.mark.parametrize("path", ["views/room.js", "strings/en.json", "style.css"])
async def test_page_loads_after_a_request_for_one_of_its_files_has_failed(path, colleagues, open_page):
    page = await open_page(colleagues[0], **PHONE)
    await page.route(f"**/{path}", lambda route: route.abort(), times=1)
    await page.reload()
    await expect(page.locator("#application")).to_have_css("position", "fixed")
    await expect(page.locator("#loading")).to_have_count(0)


async def test_page_without_its_first_script_offers_a_reload(colleagues, open_page):
    page = await open_page(colleagues[0], **PHONE)
    await page.route("**/loader.js", lambda route: route.abort(), times=1)
    await page.reload()
    await page.get_by_text("Tap to try again").click()
    await expect(page.locator("#own-user")).to_have_text("amina")


async def test_room_reports_a_misspelt_invitation_until_it_is_removed(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    amina, _jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    room = amina.call_api("rooms", {"name": "ward", "invite": ["jaen@field"]})["room"]
    page = await open_page(amina, **PHONE)
    await open_room(page, "ward")
    await expect(page.locator("#invitee-warning")).to_contain_text("No such account: jaen@field")
    amina.call_api(f"rooms/{room}/remove", {"user": "jaen@field"})
    await expect(page.locator("#invitee-warning")).to_have_count(0)


async def test_removed_user_is_told_why_the_room_has_closed(colleagues, open_page):
    amina, jean = colleagues
    room = amina.call_api("rooms", {"name": "ward", "invite": ["jean@hq"]})["room"]
    jean.call_api(f"rooms/{room}/join", {})
    amina.send_message(room, "bed 4")
    page = await open_page(jean, **PHONE)
    await open_room(page, "ward")
    await expect(find_row(page, "bed 4")).to_be_visible()
    amina.call_api(f"rooms/{room}/remove", {"user": "jean@hq"})
    await expect(page.get_by_text("You are no longer in this room")).to_be_in_viewport()
    await expect(page.locator("body")).not_to_contain_text("bed 4")
    await page.get_by_label("Back to rooms").click()
    await expect(page.locator(".room-link")).to_have_text(["medical", "operations"])


async def test_phone_shows_the_mark_signed_and_two_lines_of_a_quotation_in_french(colleagues, open_page):
    amina, _jean = colleagues
    room = amina.call_api("rooms", {"name": "ordres", "signed": True, "urgent": True})["room"]
    target_id = amina.send_message(room, "Le convoi part demain matin par la route du nord. " * 4)
    amina.call_api(f"rooms/{room}/messages", {"body": "ok", "reply_to": target_id})
    page = await open_page(amina, locale="fr", **PHONE)
    await open_room(page, "ordres")
    summary = page.locator("#room-summary")
    await expect(summary).to_contain_text("signé")
    assert await summary.evaluate(COUNT_VISIBLE_CHARACTERS) == len(await summary.inner_text())
    assert await find_row(page, "ok").locator(".quotation bdi").evaluate(COUNT_VISIBLE_CHARACTERS) >= 50


async def test_new_member_of_a_room_that_hides_its_history_is_told_so(colleagues, open_page):
    amina, jean = colleagues
    page = await open_page(amina, **PHONE)
    await click_button(page, "New room")
    await page.locator("[name=name]").fill("ward")
    await page.get_by_label("New members cannot read").check()
    await click_button(page, "Create")
    await expect(page.locator("#room-name")).to_have_text("ward")
    amina.send_message("ward", "patient Okoro")
    amina.call_api("rooms/ward/invite", {"user": "jean@hq"})
    amina.send_message("ward", "welcome")
    jean.call_api("rooms/ward/join", {})
    page = await open_page(jean, **PHONE)
    await open_room(page, "ward")
    await expect(page.locator("#timeline .body")).to_have_text(["welcome"])
    await expect(page.locator("#timeline-start")).to_contain_text("only the messages since their invitation")
