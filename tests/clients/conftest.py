"""Fixtures: a demo federation, and Matrix clients and browser pages that are signed in to its camps."""

import json
import shutil
import subprocess
import time
from contextlib import AsyncExitStack

import pytest
from playwright.async_api import async_playwright, expect
from support import THICKET, TIMEOUT_S, Camp, MatrixClient, check_response, click_button

CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"]

expect.set_options(timeout=TIMEOUT_S * 1000)


def run_demo(directory):
    manifest_path = directory / "demo.json"
    with subprocess.Popen([THICKET, "demo", "--dir", directory], stdout=subprocess.DEVNULL) as demo:
        try:
            deadline = time.monotonic() + TIMEOUT_S
            while not manifest_path.exists():
                assert demo.poll() is None and time.monotonic() < deadline, "the demo did not start"
                time.sleep(0.2)
            camps = [Camp(**node) for node in json.loads(manifest_path.read_text())["nodes"]]
            # A server that has just started holds even its own messages until its neighbours have answered.
            while any(camp.call_api("status")["catching_up"] for camp in camps):
                assert time.monotonic() < deadline, "a camp is still catching up"
                time.sleep(0.5)
            yield camps
        finally:
            demo.terminate()


@pytest.fixture(scope="session")
def camps(tmp_path_factory):
    yield from run_demo(tmp_path_factory.mktemp("demo"))


@pytest.fixture
def isolated_camps(tmp_path):
    """A federation for a test that kills servers."""
    yield from run_demo(tmp_path)


@pytest.fixture
async def open_matrix_client():
    async with AsyncExitStack() as stack:

        async def open_client(camp):
            client = MatrixClient(camp)
            stack.push_async_callback(client.close)
            check_response(await client.login(camp.password))
            check_response(await client.sync())
            return client

        yield open_client


@pytest.fixture
async def open_page():
    executable_path = shutil.which("chromium") or shutil.which("google-chrome")
    assert executable_path, "neither chromium nor google-chrome is on PATH"
    script_errors = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable_path, args=CHROMIUM_ARGUMENTS)

        async def open_signed_in_page(camp, **page_options):
            page = await browser.new_page(**page_options)
            page.set_default_timeout(TIMEOUT_S * 1000)
            page.on("pageerror", lambda error: script_errors.append(error))
            await page.goto(camp.url)
            await page.locator("#login").get_by_label("User name").fill(camp.user)
            await page.get_by_label("Password").fill(camp.password)
            await click_button(page, "Sign in")
            return page

        yield open_signed_in_page
    assert script_errors == []
