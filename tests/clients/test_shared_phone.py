"""One phone, several users, and several languages."""

import json
import re
from dataclasses import replace
from urllib.error import HTTPError

import pytest
from page_support import freeze_page
from playwright.async_api import expect
from support import PHONE, REPOSITORY, click_button, open_room, sign_in

STRINGS_DIRECTORY = REPOSITORY / "crates/thicket-server/src/web/assets/strings"
# A frozen page gets no `storage` event, whereas a paused one would get it afterwards.
RECORD_DRAFT_AT_RESUME = """
addEventListener("storage", (event) => event.stopImmediatePropagation(), true);
document.addEventListener("resume", () => (sessionStorage.hasDraft = document.getElementById("draft") !== null));
"""


async def test_sign_out_needs_no_network_and_revokes_the_token_once_it_returns(start_federation, open_page):
    amina = start_federation(["hq"]).add_user("hq", "amina")
    page = await open_page(amina, **PHONE)
    browser_session = replace(amina, token=await page.evaluate("localStorage.getItem('thicket.token')"))
    await page.route("**/*", lambda _route: None)
    # The form is there when the click returns, although no request is answered.
    await click_button(page, "Sign out")
    assert await page.locator("#login").is_visible()
    assert await page.evaluate("localStorage.getItem('thicket.token')") is None

    async with page.expect_response("**/logout"):
        await page.unroute_all()
    with pytest.raises(HTTPError, match="401"):
        browser_session.call_api("me")


async def test_suspended_tab_does_not_show_the_draft_of_the_previous_user(start_federation, open_page):
    federation = start_federation(["hq"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("hq", "jean")
    suspended_page = await open_page(amina, **PHONE)
    await suspended_page.add_init_script(RECORD_DRAFT_AT_RESUME)
    await suspended_page.reload()
    await open_room(suspended_page, "operations")
    await suspended_page.locator("#draft").fill("patient 12 is positive")
    page = await suspended_page.context.new_page()
    await page.goto(amina.url)
    async with freeze_page(suspended_page, active_page=page):
        await click_button(page, "Sign out")
        await sign_in(page, jean)

    await expect(suspended_page.locator("#own-user")).to_have_text("jean")
    assert await suspended_page.evaluate("sessionStorage.hasDraft") == "false"
    await open_room(suspended_page, "operations")
    await expect(suspended_page.locator("#draft")).to_have_value("")
    assert "patient" not in await page.evaluate("JSON.stringify(localStorage)")


async def test_enter_sends_only_on_a_keyboard_and_outside_an_input_method(start_federation, open_page):
    amina = start_federation(["hq"]).add_user("hq", "amina")
    phone, laptop = await open_page(amina, **PHONE), await open_page(amina)
    for page in [phone, laptop]:
        await open_room(page, "operations")
        await page.locator("#draft").fill("one")
    await phone.keyboard.press("Enter")
    await expect(phone.locator("#draft")).to_have_value("one\n")
    await laptop.locator("#draft").dispatch_event("keydown", {"key": "Enter", "keyCode": 229})
    await laptop.keyboard.type(" two")
    await laptop.keyboard.press("Enter")
    await expect(laptop.locator("#timeline .body")).to_have_text(["one two"])


@pytest.mark.parametrize("language", ["en", "fr", "es", "ar"])
async def test_page_and_its_errors_are_in_the_language_of_the_phone(language, start_federation, open_page):
    strings = json.loads((STRINGS_DIRECTORY / f"{language}.json").read_text())
    page = await open_page(start_federation(["hq"]).add_user("hq", "amina"), locale=language, **PHONE)
    await open_room(page, "operations")
    await page.locator("#draft").fill("word " * 2000)
    await click_button(page, strings["composer.send"])
    await expect(page.locator("#composer .error")).to_have_text(strings["error.body_too_long"])
    send_button, draft = await page.locator("#send").bounding_box(), await page.locator("#draft").bounding_box()
    assert (send_button["x"] < draft["x"]) == (language == "ar")
    assert await page.evaluate("document.documentElement.scrollWidth") <= PHONE["viewport"]["width"]


@pytest.mark.parametrize("language", ["fr", "es", "ar"])
def test_translation_has_every_string_with_the_same_parameters(language):
    def list_parameters(code):
        strings = json.loads((STRINGS_DIRECTORY / f"{code}.json").read_text())
        texts = {key: text if isinstance(text, str) else text["other"] for key, text in strings.items()}
        return {key: set(re.findall(r"\{\w+\}", text)) for key, text in texts.items()}

    assert list_parameters(language) == list_parameters("en")
