"""Each view of alerts, forms, files and bundles fits a small phone, in each language.

If `THICKET_SCREENSHOT_DIRECTORY` is set, a screenshot of each view is saved there.
"""

import json
import os
import re

import pytest
from page_support import BUSY_REPLY, UNAVAILABLE_REPLY
from playwright.async_api import expect
from support import PHONE, REPOSITORY, open_room, wait_until
from test_page_bundles import open_bundle_page
from test_page_files import FILE, UPLOAD, build_png, choose_file
from test_page_forms import COUNT_PATH, REQUESTS_PATH, create_reports_room, find_input, post_template

STRINGS_DIRECTORY = REPOSITORY / "crates/thicket-server/src/web/assets/strings"
SCREENSHOT_DIRECTORY = os.environ.get("THICKET_SCREENSHOT_DIRECTORY")
VIEWPORTS = [{"width": 390, "height": 844}, {"width": 320, "height": 568}]
# Returns the layout defects of the open dialog, or else of the page. A control's label is part of its touch target.
LIST_DEFECTS = """(viewportWidth) => {
  const [root, defects] = [document.querySelector("dialog") ?? document.body, []];
  const MIN_TARGET_SIZE = 40;
  for (const element of [root, ...root.querySelectorAll("*")]) {
    if (!element.checkVisibility() || element.matches("svg, svg *, select *")) continue;
    const report = (defect) => defects.push(`${defect}: ${element.localName}#${element.id} ${element.innerText}`);
    const { left, right } = element.getBoundingClientRect();
    const mayClip = getComputedStyle(element).textOverflow === "ellipsis" || element.matches("input, select, #draft");
    if (left < -1 || right > viewportWidth + 1) report("off screen");
    else if (!mayClip && element.clientWidth > 0 && element.scrollWidth > element.clientWidth + 1) report("overflow");
    if (element.matches("a[href], button, input, select, summary, textarea")) {
      const target = element.matches("[type=checkbox], [type=radio]") ? element.closest("label") : element;
      const { width, height } = target.getBoundingClientRect();
      if (Math.round(Math.min(width, height)) < MIN_TARGET_SIZE) report(`touch target of ${width} by ${height}`);
    }
  }
  return defects;
}"""


def list_english_phrases(language: str) -> set[str]:
    """Return the parts of the English strings that no string of `language` has."""
    english, translated = ((STRINGS_DIRECTORY / f"{code}.json").read_text() for code in ("en", language))
    texts = [text for text in json.loads(english).values() if isinstance(text, str)]
    phrases = {phrase.strip() for text in texts for phrase in re.split(r"\{\w+\}|\n", text)}
    return {phrase for phrase in phrases if len(phrase) > 12 and phrase not in translated}


class ViewChecker:
    def __init__(self, language: str) -> None:
        self.language, self.english_phrases, self.defects = language, list_english_phrases(language), set()

    async def check_view(self, page, name: str, ready_selector: str) -> None:
        await expect(page.locator(ready_selector).first).to_be_visible()
        if ready_selector.endswith(".error"):
            await expect(page.locator(ready_selector)).to_be_in_viewport(ratio=0.9)
        for viewport in VIEWPORTS:
            await page.set_viewport_size(viewport)
            self.defects |= {f"{name}: {defect}" for defect in await page.evaluate(LIST_DEFECTS, viewport["width"])}
            if SCREENSHOT_DIRECTORY:
                await page.screenshot(path=f"{SCREENSHOT_DIRECTORY}/{self.language}-{viewport['width']}-{name}.png")
        text = await page.locator("dialog" if await page.locator("dialog").count() else "body").inner_text()
        self.defects |= {f"{name}: untranslated: {phrase}" for phrase in self.english_phrases if phrase in text}


async def close_dialog(page) -> None:
    await page.locator("dialog [autofocus], dialog footer [type=button]").first.click()
    await expect(page.locator("dialog")).to_have_count(0)


async def check_alert_views(page, checker: ViewChecker) -> None:
    await checker.check_view(page, "rooms", ".room-link")
    await page.locator("#show-alerts").click()
    await checker.check_view(page, "alerts-off", "#enable-alerts")
    await page.locator("#enable-alerts").click()
    await page.locator("#alerts summary").click()
    await checker.check_view(page, "alerts-code", "#alert-code")
    await page.route("**/alerts/test", lambda route: route.fulfill(**UNAVAILABLE_REPLY), times=1)
    await page.locator("#test-alert").click()
    await checker.check_view(page, "alerts-error", "dialog .error")
    await close_dialog(page)


async def check_form_views(page, checker: ViewChecker) -> None:
    async def open_form(name: str, button_selector: str) -> None:
        await page.locator("#show-forms").click()
        await page.locator(f"[data-name={name}] {button_selector}").first.click()

    await page.locator("#show-forms").click()
    await checker.check_view(page, "forms", "#forms-dialog .record")
    await close_dialog(page)
    await open_form("daily-count", ".primary")
    await find_input(page, "people").fill("1.200")
    await checker.check_view(page, "answer", "#own-answer")
    await page.locator("#send-answer").click()
    await checker.check_view(page, "answer-error", "label .error")
    await close_dialog(page)
    await open_form("daily-count", ".buttons :not(.primary)")
    await expect(page.locator("#plot")).to_be_visible()
    await checker.check_view(page, "totals", "#coverage")
    await page.locator("#camp-answers summary").click()
    await page.locator("#remind").scroll_into_view_if_needed()
    await checker.check_view(page, "totals-end", "#camp-answers .values")
    await close_dialog(page)
    await open_form("supply-request", ".primary")
    await find_input(page, "item").fill("tents")
    await page.locator("#send-answer").click()
    await checker.check_view(page, "request", "label .error")
    await close_dialog(page)
    await open_form("supply-request", ".buttons :not(.primary)")
    await checker.check_view(page, "records", "#records .changes li")
    await page.locator("#records footer button").last.click()
    await page.route("**/states", lambda route: route.fulfill(**BUSY_REPLY), times=1)
    await page.locator("#state-dialog .primary").click()
    await checker.check_view(page, "state", "#state-dialog .error")
    await close_dialog(page)
    await open_form("supply-request", ".link")
    await checker.check_view(page, "editor", "#form-title")
    await page.locator("#form-fields > div > details:has(details) > summary").first.click()
    await page.locator("#form-fields details[open] summary").last.click()
    await checker.check_view(page, "editor-choice", "details[open] details[open]")
    await close_dialog(page)


async def check_file_views(page, checker: ViewChecker) -> None:
    await choose_file(page, "IMG_1.png", build_png())
    await page.locator("[name=caption]").fill("الجسر 2, km 14")
    await page.route(UPLOAD, lambda route: route.fulfill(**BUSY_REPLY), times=1)
    await page.locator("dialog .primary").click()
    await checker.check_view(page, "upload", "dialog .error")
    await page.locator("dialog .primary").click()
    await expect(page.locator("dialog")).to_have_count(0)
    await checker.check_view(page, "photo", ".attachment img")
    await page.locator(".attachment img").click()
    await checker.check_view(page, "photo-large", "#photo-dialog img")
    await close_dialog(page)

    status = {"state": "remote", "bytes": 3120, "received_bytes": 1000, "expected_wait_s": 400}
    await page.route(FILE, lambda route: route.fulfill(json=status))
    await choose_file(page, "2027-01-10 قائمة المخزون_northern_sector_final_v2.csv", b"rice,12")
    await page.locator("dialog .primary").click()
    await checker.check_view(page, "file-remote", "[data-state=remote]")
    status["state"] = "missing"
    await page.locator("[data-state=remote] button").click()
    await checker.check_view(page, "file-missing", "[data-state=missing]")


@pytest.mark.parametrize("language", ["en", "fr", "es", "ar"])
async def test_views_fit_a_phone_and_are_translated(language, start_federation, open_page):
    federation = start_federation(["hq", "north-east-2"])
    amina, omar = federation.add_user("hq", "amina"), federation.add_user("north-east-2", "omar")
    create_reports_room(amina, omar)
    for template in ["daily-count", "supply-request"]:
        post_template(amina, template)
    amina.call_api(f"{COUNT_PATH}/periods/current", {"values": {"people": 1_234_567, "deaths": 0}}, "PUT")
    values = {"item": "خيام 4x6 m", "quantity": 1200, "needed": "today"}
    record = amina.call_api(f"{REQUESTS_PATH}/records", {"values": values})["record"]
    amina.call_api(f"{REQUESTS_PATH}/records/{record}/states", {"state": "dispatched", "note": "Truck 4, 14:00"})
    wait_until(lambda: len(amina.list_bodies("reports")) == 2)
    for message in amina.call_api("rooms/reports/messages")["messages"]:
        amina.call_api(f"rooms/reports/messages/{message['message_id']}/withdrawal", {})

    page, checker = await open_page(amina, **PHONE, locale=language), ViewChecker(language)
    await check_alert_views(page, checker)
    await open_room(page, "reports")
    await check_form_views(page, checker)
    await check_file_views(page, checker)
    await open_bundle_page(page, amina)
    await page.locator("[name=bundle]").set_input_files({"name": "a.bundle", "mimeType": "text/plain", "buffer": b"a"})
    await page.locator("#import button").click()
    await checker.check_view(page, "bundles", "output:not(:empty)")
    assert not checker.defects, "\n".join(sorted(checker.defects))
    assert await page.locator("html").get_attribute("lang") == language
