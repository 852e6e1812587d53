"""Alerts are set up on the page and on the command line, and reach ntfy's own client."""

import asyncio
import io
import json
import os
import shutil
import subprocess
from contextlib import asynccontextmanager

import aiohttp
import pytest
import zxingcpp
from federation import run_thicket
from page_support import UNAVAILABLE_REPLY, DelayedResponse, find_row
from PIL import Image
from playwright.async_api import expect
from support import PHONE, REPOSITORY, TIMEOUT_S, click_button, wait_until

STRINGS_DIRECTORY = REPOSITORY / "crates/thicket-server/src/web/assets/strings"


def run_alert_command(camp, *arguments):
    return run_thicket("alert", *arguments, env={**os.environ, "THICKET_URL": camp.url, "THICKET_TOKEN": camp.token})


@asynccontextmanager
async def run_ntfy(camp, topic_url, directory):
    """Yield a function that returns the next alert that is no repeat. The client knows no server but `camp`."""
    (directory / "client.yml").write_text(f"default-host: {camp.url}\n")
    arguments = ["subscribe", "--config", directory / "client.yml", topic_url]
    process = await asyncio.create_subprocess_exec("ntfy", *arguments, stdout=asyncio.subprocess.PIPE)

    async def read_alert():
        while True:
            alert = json.loads(await asyncio.wait_for(process.stdout.readline(), TIMEOUT_S))
            if not alert["title"].startswith("Still unread"):
                return alert

    try:
        yield read_alert
    finally:
        process.kill()
        await process.wait()


@pytest.mark.skipif(not shutil.which("ntfy"), reason="needs ntfy, which scripts/test-clients installs with micromamba")
async def test_ntfy_gets_every_order_of_another_camp_across_a_crash(start_federation, tmp_path):
    federation = start_federation(["hq", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    topic = json.loads(run_alert_command(jean, "on", "--json"))
    async with run_ntfy(jean, topic["url"], tmp_path) as read_alert:
        wait_until(lambda: jean.call_api("me/alerts")["connected"])
        run_alert_command(jean, "test")
        assert (await read_alert())["title"] == "Test alert"
        amina.send_message("operations", "evacuate", "urgent")
        alert = await read_alert()
        assert (alert["message"], alert["priority"]) == ("evacuate", 5)

        # The client returns only after 10 s, and does not say what it has had.
        federation.stop_server("field")
        missing = {"return", "@jean call me"}
        amina.send_message("operations", "return", "urgent")
        amina.send_message("operations", "@jean call me")
        federation.start_server("field")
        while missing:
            missing.discard((await read_alert())["message"])


def test_command_line_shows_tests_and_revokes_a_topic(colleagues):
    amina, _jean = colleagues
    output = run_alert_command(amina, "on", "--phone-url", "http://hq.example:8008", "--language", "es")
    topic = amina.call_api("me/alerts")["topic"]
    assert f"ntfy://hq.example:8008/{topic}?secure=false" in output and "█" in output
    assert run_alert_command(amina, "show") == output
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_alert_command(amina, "test")
    assert "no phone is connected" in failure.value.stderr
    run_alert_command(amina, "off")
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_alert_command(amina, "show")
    assert "alerts are off" in failure.value.stderr


@pytest.mark.parametrize("language", ["en", "fr", "es", "ar"])
async def test_phone_is_set_up_by_qr_code_and_alerted_until_sign_out(language, colleagues, open_page):
    amina, jean = colleagues
    strings = json.loads((STRINGS_DIRECTORY / f"{language}.json").read_text())
    page = await open_page(jean, locale=language, color_scheme="dark", **PHONE)
    await click_button(page, strings["alert.title"])
    await click_button(page, strings["alert.enable"])
    await expect(page.locator("#alert-state")).to_have_text(strings["alert.disconnected"])
    await page.get_by_text(strings["alert.other_ways"]).click()
    [code] = zxingcpp.read_barcodes(Image.open(io.BytesIO(await page.locator("#alert-code").screenshot())))
    await expect(page.locator("#alert-link")).to_have_attribute("href", code.text)
    assert await page.locator("dialog").evaluate("element => element.scrollWidth <= element.clientWidth")

    # This is the request of the Android app when it is set to WebSockets.
    url = code.text.replace("ntfy://", "ws://").replace("?secure=false", "/ws?since=all")
    async with aiohttp.ClientSession() as session, session.ws_connect(url) as socket:
        assert (await socket.receive_json(timeout=TIMEOUT_S))["event"] == "open"
        await expect(page.locator("#alert-state")).to_have_text(strings["alert.connected"])
        await click_button(page, strings["alert.test"])
        assert (await socket.receive_json(timeout=TIMEOUT_S))["message"] == strings["alert.test_text"]
        await expect(page.locator("#alert-state")).to_contain_text(strings["alert.test_sent"])
        await click_button(page, strings["close"])

        amina.send_message("medical", "need blood", "urgent")
        alert = await socket.receive_json(timeout=TIMEOUT_S)
        assert alert["title"].startswith(strings["alert.urgent_title"].removesuffix("{room}"))
        await page.goto(alert["click"])
        await expect(find_row(page, "need blood")).not_to_contain_class("unread")
        await page.locator("#back").click()
        await page.locator("#logout").click()
        await expect(page.locator("#login")).to_be_visible()
        async with asyncio.timeout(TIMEOUT_S):
            assert {frame.json()["message"] async for frame in socket} <= {"need blood"}


async def test_alert_dialog_survives_slow_and_failed_requests(colleagues, open_page):
    page = await open_page(colleagues[0], **PHONE)
    await page.route("**/me/alerts", lambda route: route.abort(), times=1)
    await click_button(page, "Alerts")
    await expect(page.locator("dialog .error")).to_contain_text("did not answer")
    await expect(page.locator("#enable-alerts")).to_be_visible()

    # This poll says that alerts are off, and is answered after they were turned on.
    delayed = await DelayedResponse.install(page, "**/me/alerts")
    await delayed.wait_until_fetched()
    await click_button(page, "Turn on alerts")
    await expect(page.locator("#alert-link")).to_be_visible()
    next_poll = await DelayedResponse.install(page, "**/me/alerts")
    await delayed.release()
    await next_poll.wait_until_fetched()
    assert await page.locator("#alert-link").count() == 1
    await next_poll.release()

    await page.route("**/me/alerts/test", lambda route: route.fulfill(**UNAVAILABLE_REPLY), times=1)
    await click_button(page, "Test alert")
    await expect(page.get_by_text("cannot do that now")).to_be_visible()
    await expect(page.locator("#alert-state")).not_to_contain_text("test")
    await click_button(page, "Test alert")
    await expect(page.locator("#alert-state")).to_contain_text("The test waits until it connects")
    await click_button(page, "Turn off")
    await expect(page.locator("#enable-alerts")).to_be_visible()
