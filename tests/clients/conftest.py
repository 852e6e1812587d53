"""Fixtures: a demo federation, and Matrix clients and browser pages that are signed in to its camps."""

import json
import shutil
import subprocess
import time
from contextlib import AsyncExitStack

import pytest
from federation import Federation
from playwright.async_api import async_playwright, expect
from support import THICKET, TIMEOUT_S, Camp, MatrixClient, check_response, sign_in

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
            yield [Camp(**node) for node in json.loads(manifest_path.read_text())["nodes"]]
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
def start_federation(tmp_path):
    federations = []

    def start_servers(names, bps=2000):
        federations.append(federation := Federation(tmp_path, names, bps))
        for name in names:
            federation.start_server(name)
        return federation

    yield start_servers
    for federation in federations:
        for name in list(federation.processes):
            federation.stop_server(name)


@pytest.fixture
def colleagues(start_federation):
    """Two users of a federation with one camp."""
    federation = start_federation(["hq"])
    return federation.add_user("hq", "amina"), federation.add_user("hq", "jean")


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
            context = await browser.new_context(**page_options)
            context.set_default_timeout(TIMEOUT_S * 1000)
            context.on("weberror", lambda error: script_errors.append(error.error))
            page = await context.new_page()
            await page.goto(camp.url)
            await sign_in(page, camp)
            return page

        yield open_signed_in_page
    assert script_errors == []
