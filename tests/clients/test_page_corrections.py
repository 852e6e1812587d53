"""What the web page shows beside a text belongs to that version of the text."""

from page_support import (
    BUSY_REPLY,
    PREVIEW_BPS,
    drop_response,
    find_row,
    find_row_by_id,
    post_relation,
    search_messages,
    send_filler_messages,
    send_preview,
)
from playwright.async_api import expect
from support import PHONE, click_button, open_room, send_from_page, wait_until


async def test_acknowledgements_and_delivery_belong_to_one_text(colleagues, open_page):
    amina, jean = colleagues
    order_id = amina.send_message("operations", "Evacuate NORTH", "urgent")
    sender, reader = await open_page(amina), await open_page(jean)
    for page in [sender, reader]:
        await open_room(page, "operations")
    sender_row, reader_row = find_row_by_id(sender, order_id), find_row_by_id(reader, order_id)
    await click_button(sender_row, "Who acknowledged?")
    await expect(sender.locator("#dialog-title")).to_have_text("Acknowledged by 0 of 1 camp")
    await click_button(reader_row, "Acknowledge")
    await expect(sender.locator("#dialog-title")).to_have_text("Acknowledged by 1 of 1 camp")
    await click_button(sender, "Close")
    await expect(sender_row).to_contain_text("1 camp acknowledged")
    await expect(reader_row).to_contain_text("You acknowledged this")

    correction_id = post_relation(amina, order_id, "corrections", body="Evacuate SOUTH")
    for row in [sender_row, reader_row]:
        await expect(row.locator(".body")).to_have_text("Evacuate SOUTH")
        await expect(row.locator(".acknowledged")).to_have_count(0)
    for name, count in [("Who acknowledged?", 0), ("Who acknowledged the earlier text?", 1)]:
        await click_button(sender_row, name)
        await expect(sender.locator("#dialog-title")).to_have_text(f"Acknowledged by {count} of 1 camp")
        await click_button(sender, "Close")
    async with sender.expect_request("**/delivery") as request:
        await click_button(sender_row, "Who has it?")
    assert correction_id in (await request.value).url

    await click_button(reader_row, "Acknowledge")
    await expect(reader.get_by_text("You acknowledged this")).to_have_count(2)
    assert jean.call_api(f"rooms/operations/messages/{correction_id}")["acknowledgements"]["local_users"] == ["jean"]


async def test_reply_quotes_the_text_that_its_author_saw(colleagues, open_page):
    amina, jean = colleagues
    count_id = amina.send_message("operations", "12 injured")
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await click_button(find_row_by_id(page, count_id), "Reply")
    await send_from_page(page, "Confirmed")
    post_relation(amina, count_id, "corrections", body="25 injured")
    quotation = find_row(page, "Confirmed").locator(".quotation")
    await expect(quotation).to_have_text("Reply to amina@hq: 12 injured Corrected to: 25 injured")
    await expect(quotation.locator("del")).to_have_text("12 injured")
    await click_button(find_row_by_id(page, count_id), "Reply")
    await send_from_page(page, "Counted again")
    await expect(find_row(page, "Counted again").locator(".quotation")).to_have_text("Reply to amina@hq: 25 injured")


async def test_withdrawal_from_a_correction_says_that_the_original_goes_too(colleagues, open_page):
    amina, _jean = colleagues
    correction_id = post_relation(amina, amina.send_message("operations", "12"), "corrections", body="21")
    page = await open_page(amina)
    await open_room(page, "operations")
    questions = []
    page.on("dialog", lambda dialog: questions.append(dialog.message) or dialog.accept())
    await click_button(find_row_by_id(page, correction_id), "Withdraw")
    await expect(page.locator("#timeline .message")).to_contain_text(["amina@hq withdrew this message"])
    assert "Withdraw the original message and all its corrections?" in questions[0]


async def test_correction_can_be_withdrawn_alone_if_the_camp_lacks_its_original(colleagues, open_page):
    amina, _jean = colleagues
    original_id = amina.send_message("operations", "bed 4")
    correction_id = post_relation(amina, original_id, "corrections", body="bed 4 is John Smith")
    page = await open_page(amina)
    await open_room(page, "operations")
    refusal = {"error": "not_found", "reason": "unknown_message", "message": "the message is not in the room"}
    await page.route(f"**/{original_id}/withdrawal", lambda route: route.fulfill(status=404, json=refusal))
    questions = []
    page.on("dialog", lambda dialog: questions.append(dialog.message) or dialog.accept())
    await click_button(find_row_by_id(page, correction_id), "Withdraw")
    await expect(page.locator("#timeline .body")).to_have_text(["bed 4"])
    assert "Withdraw only this correction?" in questions[1]


async def test_withdrawn_correction_is_removed_although_its_row_is_not_loaded(colleagues, open_page):
    amina, jean = colleagues
    dose_id = amina.send_message("operations", "Dose 5 mg")
    send_filler_messages(amina, 40)
    correction_id = post_relation(amina, dose_id, "corrections", body="Dose 50 mg")
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    await expect(find_row_by_id(page, dose_id).locator(".body")).to_have_text("Dose 50 mg")
    post_relation(amina, correction_id, "withdrawal")
    await expect(find_row_by_id(page, dose_id).locator(".body")).to_have_text("Dose 5 mg")


async def test_each_of_many_corrections_quotes_the_text_before_it(colleagues, open_page):
    amina, _jean = colleagues
    original_id = amina.send_message("operations", "count 0")
    for count in range(1, 25):
        post_relation(amina, original_id, "corrections", body=f"count {count}")
    page = await open_page(amina)
    await open_room(page, "operations")
    await expect(page.locator("#timeline .quotation bdi")).to_have_text([f"count {count}" for count in range(24)])


async def test_acknowledgement_of_a_preview_shows_its_refusal_and_its_success(start_federation, open_page):
    federation = start_federation(["hq", "field"], bps=PREVIEW_BPS)
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    order_id = send_preview(federation, amina, jean, "evacuate")
    page = await open_page(jean, **PHONE)
    await open_room(page, "operations")
    row = find_row_by_id(page, order_id)
    await page.route("**/acknowledgements", lambda route: route.fulfill(**BUSY_REPLY), times=1)
    await click_button(row, "Acknowledge")
    await expect(row.locator(".error")).to_contain_text("Try again in 42 s")
    refusal = await row.locator(".error").inner_text()
    await click_button(row, "Acknowledge")
    await expect(row).to_contain_text("You acknowledged this")
    assert "Your text" not in refusal


async def test_open_search_results_follow_withdrawals_and_corrections(colleagues, open_page):
    amina, jean = colleagues
    name_id, bed_id = [amina.send_message("operations", body) for body in ["patient Okoro", "patient in bed 4"]]
    page = await open_page(jean)
    await search_messages(page, "patient")
    await expect(page.locator("#search-results .body")).to_have_count(2)
    post_relation(amina, name_id, "withdrawal")
    post_relation(amina, bed_id, "corrections", body="patient in bed 5")
    await expect(page.locator("#search-results .body")).to_have_text(["patient in bed 5"])


async def test_correction_that_repeats_one_from_a_lost_disk_is_sent_once(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    message_id = amina.send_message("operations", "12")
    for body in ["21", "25"]:
        post_relation(amina, message_id, "corrections", body=body)
    wait_until(lambda: len(jean.list_bodies("operations")) == 3)
    federation.stop_server("hq")
    federation.wipe_server("hq")
    federation.start_server("hq")
    amina = federation.add_user("hq", "amina")
    wait_until(lambda: len(amina.list_bodies("operations")) == 3)
    page = await open_page(amina)
    await open_room(page, "operations")
    await click_button(find_row_by_id(page, message_id), "Correct")
    await page.locator("dialog [name=body]").fill("21")
    await page.route("**/corrections", drop_response, times=1)
    await click_button(page, "Send correction")
    await expect(page.locator("dialog .error")).to_contain_text("did not answer")
    await click_button(page, "Send correction")
    await expect(page.locator("dialog")).to_have_count(0)
    assert amina.list_bodies("operations") == ["12", "21", "25", "21"]


async def test_correction_that_is_a_possible_duplicate_can_be_sent_again(colleagues, open_page):
    """The reply is mocked, because the dialog gets it only after a repair has lost its key."""
    amina, _jean = colleagues
    message_id = amina.send_message("operations", "12")
    page = await open_page(amina)
    await open_room(page, "operations")
    await click_button(find_row_by_id(page, message_id), "Correct")
    await page.locator("dialog [name=body]").fill("21")
    keys = []
    page.on("request", lambda request: keys.append(request.headers.get("idempotency-key")))
    reply = {"error": "conflict", "reason": "possible_duplicate", "message": "the room has this text"}
    await page.route("**/corrections", lambda route: route.fulfill(status=409, json=reply), times=1)
    await click_button(page, "Send correction")
    await expect(page.locator("dialog .error")).to_contain_text("may have been sent")
    await click_button(page, "Send correction")
    await expect(page.locator("dialog")).to_have_count(0)
    assert len(set(keys) - {None}) == 2


async def test_direct_message_that_was_withdrawn_during_its_recipients_absence_is_gone(start_federation, open_page):
    federation = start_federation(["hq", "north", "south", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    room = amina.call_api("rooms", {"access": "direct", "invite": ["jean@field"]})["room"]
    message_id = amina.send_message(room, "patient Okoro")
    wait_until(lambda: any(summary["room"] == room for summary in jean.call_api("rooms")["rooms"]))
    wait_until(lambda: jean.list_bodies(room))
    jean.call_api(f"rooms/{room}/leave", {})
    wait_until(lambda: amina.call_api(f"rooms/{room}")["peer_membership"] == "left")
    amina.call_api(f"rooms/{room}/messages/{message_id}/withdrawal", {})
    amina.send_message("operations", "unrelated")
    wait_until(lambda: jean.list_bodies("operations"))
    amina.send_message(room, "welcome back")
    page = await open_page(jean)
    await open_room(page, "amina")
    await expect(page.locator("#timeline")).to_contain_text("welcome back")
    await expect(page.locator("#timeline")).not_to_contain_text("Okoro")


async def test_open_list_of_acknowledgements_drops_a_withdrawn_text(colleagues, open_page):
    amina, jean = colleagues
    order_id = amina.send_message("operations", "Convoy leaves at 06:00", "urgent")
    page = await open_page(jean)
    await open_room(page, "operations")
    await click_button(find_row_by_id(page, order_id), "Who acknowledged?")
    quotation = page.locator("#acknowledgements-dialog .quotation")
    await expect(quotation).to_have_text("Convoy leaves at 06:00")
    post_relation(amina, order_id, "withdrawal")
    await expect(quotation).to_contain_text("withdrawn")
