"""Imported staff search, export, manage their accounts and view all camps, on the page and in Matrix clients."""

import asyncio
import csv
import io
import json
from dataclasses import asdict, replace

from federation import run_thicket
from playwright.async_api import expect
from support import PHONE, REPOSITORY, TIMEOUT_S, check_response, click_button, open_room, sign_in, wait_until


async def test_imported_user_changes_password_and_signs_a_lost_phone_out(start_federation, open_page, tmp_path):
    federation = start_federation(["hq", "field"])
    (tmp_path / "staff.csv").write_text("User;Name;Rooms\r\nyusuf;يوسف حداد;operations\r\n", encoding="utf-8-sig")
    output = run_thicket("user", "import", tmp_path / "staff.csv", "--config", federation.get_config_path("hq"))
    [row] = csv.DictReader(io.StringIO(output.removeprefix("\ufeff")))
    yusuf = replace(federation.add_user("hq", "amina"), user=row["user"], password=row["password"])
    phone = await open_page(yusuf, user_agent="Mozilla/5.0 (Android 14; Mobile) Firefox/133.0", **PHONE)
    laptop = await open_page(yusuf)

    await click_button(laptop, "My account")
    await expect(laptop.locator("#dialog-title")).to_have_text("يوسف حداد")
    await laptop.locator(".device", has_text="Firefox, Android").get_by_role("button", name="Sign out").click()
    await expect(laptop.locator(".device")).to_have_count(1)
    await expect(phone.locator("#login")).to_be_visible()

    await click_button(laptop, "Change display name")
    await laptop.locator("[name=name]").fill("<b>Dr Haddad</b>")
    await click_button(laptop, "Save")
    await expect(laptop.locator("#dialog-title")).to_have_text("<b>Dr Haddad</b>")
    await click_button(laptop, "Change password")
    for field in ["current_password", "new_password", "repeated_password"]:
        await laptop.locator(f"[name={field}]").fill("a new password")
    await click_button(laptop, "Save")
    await expect(laptop.locator("dialog .error")).to_contain_text("password is wrong")
    await laptop.locator("[name=current_password]").fill(yusuf.password)
    await click_button(laptop, "Save")
    await expect(laptop.locator("dialog")).to_contain_text("Your password has been changed")
    await sign_in(phone, replace(yusuf, password="a new password"))


async def test_page_finds_a_message_shows_it_in_its_room_and_exports_it(start_federation, open_page):
    amina = start_federation(["hq", "field"]).add_user("hq", "amina")
    bodies = ["北桥需要帐篷", *[f"=crate {index}" for index in range(120)]]
    message_ids = [amina.send_message("medical", body) for body in bodies]
    page = await open_page(amina, **PHONE)
    await click_button(page, "Search")
    for query, expected_count in [("cholera", 0), ("CRATE", 50)]:
        await page.locator("[name=query]").fill(query)
        await page.keyboard.press("Enter")
        await expect(page.locator("#search-outcome")).to_contain_text("Earlier" if expected_count else "No message")
        await expect(page.locator("#search-results .body")).to_have_count(expected_count)
    await page.locator("#more-results").click()
    await expect(page.locator("#search-results .body")).to_have_text(bodies[:20:-1])
    amina.call_api(f"rooms/medical/messages/{message_ids[-1]}/corrections", {"body": "no crates left"})
    bodies.append("no crates left")
    await page.locator("[name=query]").fill("crate 119")
    await page.keyboard.press("Enter")
    await expect(page.locator("#search-results .body")).to_have_text("no crates left")
    await expect(page.locator("#search-results del")).to_have_text("=crate 119")
    await click_button(page, "Show in room")
    await expect(page.locator(f"#timeline [data-id='{message_ids[-1]}']")).to_be_in_viewport()

    await page.get_by_label("Back to rooms").click()
    await click_button(page, "Search")
    await click_button(page, "Export as CSV")
    await page.locator("[name=since]").fill("2001-01-01")
    await page.locator("[name=until]").fill("2999-01-01")
    # An export during the catch-up after the start has an additional row for each room.
    wait_until(lambda: not amina.call_api("status")["catching_up"])
    async with page.expect_download() as download:
        await click_button(page, "Download")
    text = (await (await download.value).path()).read_text(encoding="utf-8-sig")
    assert [row["text"].removeprefix("'") for row in csv.DictReader(io.StringIO(text))] == bodies


async def test_headquarters_sees_a_distant_camp_and_then_its_loss(start_federation, open_page):
    federation = start_federation(["hq", "relay", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    jean.send_message("operations", "arrived")
    page = await open_page(amina)
    await open_room(page, "operations")
    await expect(page.locator("#timeline .body")).to_have_text("arrived")
    await click_button(page, "All camps")
    await expect(page.locator("#camp-summary")).to_have_text("Up to date: 3 of 3")
    federation.stop_server("field")
    amina.send_message("operations", "anybody there?")
    await expect(page.locator("#camps-dialog tbody tr").first).to_contain_text("field cannot be reached")
    first_row = run_thicket("camps", "--no-wait", "--config", amina.config).splitlines()[1]
    assert first_row.startswith("field") and first_row.endswith("unreachable")


async def test_matrix_clients_search_and_manage_the_account(start_federation, open_matrix_client):
    amina = start_federation(["hq", "field"]).add_user("hq", "amina")
    amina.send_message("operations", "وصلنا إلى المستشفى")
    client = await open_matrix_client(amina)
    assert client.device_id in [device.id for device in check_response(await client.devices()).devices]
    script_path = REPOSITORY / "tests/clients/js_sdk_account.js"
    process = await asyncio.create_subprocess_exec("node", script_path, json.dumps(asdict(amina)))
    try:
        assert await asyncio.wait_for(process.wait(), TIMEOUT_S) == 0
    finally:
        if process.returncode is None:
            process.kill()
    assert (await client.whoami()).status_code == "M_UNKNOWN_TOKEN"
    check_response(await client.login("a new password"))
