"""The web page and matrix-js-sdk reply to, correct, withdraw and acknowledge messages across a cut."""

import asyncio
import json
from dataclasses import asdict

import pytest
from page_support import find_row, post_relation
from playwright.async_api import expect
from support import PHONE, REPOSITORY, TIMEOUT_S, click_button, open_room, send_from_page


class SdkClient:
    """A process of js_sdk_relations.js."""

    def __init__(self, process):
        self.process = process

    async def send_request(self, *request):
        self.process.stdin.write(json.dumps(request).encode() + b"\n")
        return json.loads(await asyncio.wait_for(self.process.stdout.readline(), TIMEOUT_S))

    async def wait_for_messages(self, expected):
        """The order of messages from the two sides of a cut is not defined."""
        deadline = asyncio.get_running_loop().time() + TIMEOUT_S
        while sorted(actual := await self.send_request("list")) != sorted(expected):
            assert asyncio.get_running_loop().time() < deadline, actual
            await asyncio.sleep(0.2)


@pytest.fixture
async def open_sdk_client():
    processes = []

    async def open_client(camp):
        arguments = [REPOSITORY / "tests/clients/js_sdk_relations.js", json.dumps(asdict(camp))]
        pipe = asyncio.subprocess.PIPE
        processes.append(await asyncio.create_subprocess_exec("node", *arguments, stdin=pipe, stdout=pipe))
        return SdkClient(processes[-1])

    yield open_client
    for process in processes:
        process.stdin.close()
        await process.wait()


async def test_js_sdk_acknowledges_a_corrected_order_through_its_notice(colleagues, open_sdk_client):
    amina, jean = colleagues
    order_id, client = amina.send_message("operations", "go north", "urgent"), await open_sdk_client(jean)
    await client.wait_for_messages(["go north"])
    correction_id = post_relation(amina, order_id, "corrections", body="go south")
    notice = "[Correction: react here with ✅ to acknowledge it] go south"
    await client.wait_for_messages(["go south | edited from go north", notice])
    await client.send_request("react", notice, "✅")
    await client.wait_for_messages(["go south | edited from go north", f"{notice} | ✅ @jean:hq"])
    author_client = await open_sdk_client(amina)
    await author_client.wait_for_messages(["go south | edited from go north | ✅ @jean:hq", notice])
    assert amina.call_api(f"rooms/operations/messages/{correction_id}")["acknowledgements"]["local_users"] == ["jean"]
    assert await client.send_request("react", "go north", "👍") == 409
    post_relation(amina, order_id, "withdrawal")
    await author_client.wait_for_messages(["(redacted) | ✅ @jean:hq", "(redacted)", "(redacted)"])


async def test_page_and_js_sdk_exchange_relations_across_a_cut(start_federation, open_page, open_sdk_client):
    federation = start_federation(["hq", "relay", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    federation.add_user("hq", "omar")
    page, client = await open_page(amina, **PHONE), await open_sdk_client(jean)
    page.on("dialog", lambda dialog: dialog.accept())
    await open_room(page, "operations")
    for body in ["12 injured", "patient Okoro"]:
        await send_from_page(page, body)
    await page.get_by_label("Urgent", exact=True).check()
    await send_from_page(page, "evacuate")
    for body in ["3 trucks", "patient Diallo", "@room hold position"]:
        await client.send_request("send", body)
    await client.wait_for_messages(
        ["12 injured", "patient Okoro", "evacuate", "3 trucks", "patient Diallo", "@room hold position"]
    )
    await expect(page.locator("#timeline .body")).to_have_count(6)

    federation.stop_server("relay")
    await click_button(find_row(page, "3 trucks"), "Reply")
    await expect(page.locator("#reply-target")).to_contain_text("Reply to jean@field: 3 trucks")
    await send_from_page(page, "send them north")
    await click_button(find_row(page, "12 injured"), "Correct")
    await page.get_by_label("Correct text").fill("21 injured")
    await click_button(page, "Send correction")
    await click_button(find_row(page, "patient Okoro"), "Withdraw")
    await click_button(find_row(page, "@room hold position"), "Acknowledge")
    await expect(find_row(page, "@room hold position")).to_contain_text("You acknowledged this")
    await expect(find_row(page, "3 trucks").get_by_role("button")).to_have_text(["Reply"])
    await client.send_request("reply", "12 injured", "medics coming")
    await client.send_request("reply", "patient Okoro", "noted")
    await client.send_request("edit", "3 trucks", "4 trucks")
    await client.send_request("redact", "patient Diallo")
    await client.send_request("react", "evacuate", "👍")
    assert "12 injured" in await client.send_request("list")

    federation.start_server("relay")
    expected = [
        "21 injured | edited from 12 injured",
        "(redacted)",
        "evacuate | ✅ @jean:field",
        "4 trucks | edited from 3 trucks",
        "(redacted)",
        "@room hold position | ✅ @amina:hq",
        "send them north | reply to 4 trucks",
        "medics coming | reply to 21 injured",
        "noted | reply to (redacted)",
    ]
    await client.wait_for_messages(expected)
    await (await open_sdk_client(jean)).wait_for_messages(expected)
    for is_reloaded in [False, True]:
        if is_reloaded:
            await page.reload()
        await expect(find_row(page, "evacuate")).to_contain_text("1 camp acknowledged")
        await expect(find_row(page, "4 trucks").locator("del")).to_have_text("3 trucks")
        await expect(find_row(page, "21 injured").locator("del")).to_have_text("12 injured")
        quotation = find_row(page, "medics coming").locator(".quotation")
        await expect(quotation).to_have_text("Reply to amina@hq: 12 injured Corrected to: 21 injured")
        await expect(find_row(page, "noted")).to_contain_text("This message was withdrawn.")
        await expect(page.get_by_text("jean@field withdrew this message.")).to_have_count(1)
        await expect(page.locator("body")).not_to_contain_text("patient")

    # Of an open room, a camp knows only its own members.
    for body, expected_user, missing in [
        ("evacuate", "jean", ["hq", "relay"]),
        ("@room hold position", "amina", ["relay"]),
    ]:
        await click_button(find_row(page, body), "Who acknowledged?")
        await expect(page.locator("#dialog-title")).to_have_text(f"Acknowledged by 1 of {1 + len(missing)} camps")
        await expect(page.locator("#acknowledged")).to_contain_text(expected_user)
        await expect(page.locator("#unacknowledged p")).to_have_text(", ".join(missing))
        await click_button(page, "Close")
