"""Photos and files on the web page, at the size of a phone, while requests are slow or fail."""

import random
import re
import struct
import zlib
from pathlib import Path

import pytest
from page_support import BUSY_REPLY, DelayedResponse, drop_response
from playwright.async_api import expect
from support import PHONE, click_button, open_room

UPLOAD = re.compile(r"/files\?")
FILE = re.compile(r"/file$")
HAS_NO_OVERFLOW = """() => [...document.querySelectorAll(".attachment *, dialog *, #composer *")].every((element) => {
  const { left, right } = element.getBoundingClientRect();
  return left >= 0 && right <= innerWidth;
})"""


def build_png(width: int = 400, height: int = 300) -> bytes:
    """Return blocks of random grey, which shrink to a few kilobytes."""

    def build_chunk(kind: bytes, data: bytes) -> bytes:
        return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))

    rows = [
        b"\0" + bytes(random.Random(y // 22 * width + x // 22).randrange(256) for x in range(width))
        for y in range(0, height, 22)
    ]
    pixels = b"".join(rows[y // 22] for y in range(height))
    header = struct.pack(">IIBBBBB", width, height, 8, 0, 0, 0, 0)
    chunks = [build_chunk(b"IHDR", header), build_chunk(b"IDAT", zlib.compress(pixels)), build_chunk(b"IEND", b"")]
    return b"\x89PNG\r\n\x1a\n" + b"".join(chunks)


async def choose_file(page, name: str, content: bytes) -> None:
    async with page.expect_file_chooser() as chooser:
        await page.locator("#attach").click()
    await (await chooser.value).set_files({"name": name, "mimeType": "application/octet-stream", "buffer": content})


async def post_file(page, name: str, content: bytes, caption: str = "") -> None:
    await choose_file(page, name, content)
    await page.locator("[name=caption]").fill(caption)
    await page.locator("dialog .primary").click()
    await expect(page.locator("dialog")).to_be_hidden()


async def open_operations(open_page, camp, **options):
    page = await open_page(camp, **PHONE, **options)
    await open_room(page, "operations")
    return page


@pytest.mark.parametrize(("locale", "wait"), [("en", "about [1-5]0 seconds"), ("ar", "[1-5]0 ثان")])
async def test_photo_shows_its_wait_and_arrives_after_its_origin_returns(locale, wait, start_federation, open_page):
    federation = start_federation(["hq", "field"], bps=100)
    sender = await open_operations(open_page, federation.add_user("hq", "amina"), locale=locale)
    reader = await open_operations(open_page, federation.add_user("field", "jean"), locale=locale)
    await post_file(sender, "IMG_1.png", build_png(), "<b>The bridge</b>")
    await expect(sender.locator(".attachment img")).to_have_js_property("naturalWidth", 320)

    attachment = reader.locator(".attachment")
    await expect(reader.locator(".message .body")).to_have_text("<b>The bridge</b>")
    # The servers' clocks run ten times as fast as the page's.
    await expect(attachment.get_by_role("button")).to_contain_text(re.compile(wait))
    await attachment.get_by_role("button").click()
    await expect(attachment.locator("progress")).to_have_attribute("value", re.compile("^[1-9]"))
    federation.stop_server("hq")
    await expect(attachment).to_have_attribute("data-state", "unreachable")
    assert await reader.evaluate(HAS_NO_OVERFLOW)
    federation.start_server("hq")
    await expect(attachment.locator("img")).to_have_js_property("naturalWidth", 320)

    await attachment.locator("img").click()
    await expect(reader.locator("#photo-dialog img")).to_be_visible()
    assert await reader.evaluate(HAS_NO_OVERFLOW)
    sender.on("dialog", lambda dialog: dialog.accept())
    await sender.locator(".actions button").last.click()
    await expect(reader.locator(".attachment img, dialog img")).to_have_count(0)


async def test_upload_whose_reply_is_lost_is_saved_once(colleagues, open_page):
    amina, _ = colleagues
    page = await open_operations(open_page, amina)
    await choose_file(page, "stock.csv", b"item,count\nrice,12\n")
    await page.route(UPLOAD, lambda route: route.fulfill(**BUSY_REPLY), times=1)
    await page.locator("dialog .primary").click()
    await expect(page.locator("dialog .error")).to_contain_text("Try again in 42 s")

    async def save_and_drop(route):
        # The browser does not hand the bytes of a file to a route.
        await route.fetch(post_data=b"item,count\nrice,12\n")
        await route.abort()

    await page.route(UPLOAD, save_and_drop, times=1)
    await page.locator("dialog .primary").click()
    await expect(page.locator("dialog .error")).to_contain_text("did not answer")
    await page.locator("dialog .primary").click()
    await expect(page.locator("dialog")).to_be_hidden()
    assert amina.list_bodies("operations") == ["stock.csv"]
    async with page.expect_download() as download:
        await click_button(page, "Save")
    assert (await download.value).suggested_filename == "stock.csv"
    assert Path(await (await download.value).path()).read_bytes() == b"item,count\nrice,12\n"


async def test_unusable_files_are_refused_with_their_cause(colleagues, open_page):
    page = await open_operations(open_page, colleagues[0])
    await choose_file(page, "video.mp4", bytes(70_000))
    await expect(page.locator("#composer .error")).to_contain_text("The limit is 65 kB")
    await choose_file(page, "cut.png", build_png()[:200])
    await page.locator("dialog .primary").click()
    await expect(page.locator("dialog .error")).to_contain_text("damaged")
    assert colleagues[0].list_bodies("operations") == []


async def test_failed_and_late_replies_leave_the_true_state(start_federation, open_page):
    federation = start_federation(["hq", "field"], bps=100)
    sender = await open_operations(open_page, federation.add_user("hq", "amina"))
    reader = await open_operations(open_page, federation.add_user("field", "jean"))
    await reader.route(FILE, lambda route: route.abort())
    await post_file(sender, "map.bin", random.randbytes(60_000))
    attachment = reader.locator(".attachment")
    await expect(attachment.locator(".error")).to_contain_text("did not answer")
    await reader.unroute(FILE)
    await expect(attachment).to_have_attribute("data-state", "remote")

    await reader.route(FILE, lambda route: drop_response(route) if route.request.method == "POST" else route.fallback())
    await attachment.get_by_role("button").click()
    await expect(attachment).to_have_attribute("data-state", "fetching")
    await expect(attachment.locator(".error")).to_have_count(0)
    await reader.unroute(FILE)

    outdated_status = await DelayedResponse.install(reader, FILE)
    await outdated_status.wait_until_fetched()
    await click_button(reader, "Stop")
    await expect(attachment).to_have_attribute("data-state", "remote")
    next_status = await DelayedResponse.install(reader, FILE)
    await outdated_status.release()
    await next_status.wait_until_fetched()
    assert await attachment.get_attribute("data-state") == "remote"


async def test_cancel_ends_a_slow_upload(colleagues, open_page):
    page = await open_operations(open_page, colleagues[0])
    await choose_file(page, "IMG_1.png", build_png())
    await page.route(UPLOAD, lambda _route: None)
    async with page.expect_request(UPLOAD):
        await page.locator("dialog .primary").click()
    # The upload's own timeout is later.
    async with page.expect_event("requestfailed", lambda request: UPLOAD.search(request.url), timeout=120_000):
        await click_button(page, "Cancel")
