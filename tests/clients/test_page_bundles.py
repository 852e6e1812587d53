"""A driver carries a bundle with the operator's page."""

from pathlib import Path

from playwright.async_api import expect
from support import PHONE, click_button, wait_until


async def open_bundle_page(page, camp):
    address_path = Path(camp.config).parent / "data" / "operator.address"
    wait_until(lambda: address_path.exists() and address_path.read_text())
    await page.goto(f"http://{address_path.read_text()}/")
    await page.get_by_role("link", name="Export or import a bundle").click()
    await page.wait_for_url("**/bundles")


async def test_driver_reads_the_reports_in_arabic(start_federation, open_page):
    federation = start_federation(["hq", "west"])
    amina = federation.add_user("hq", "amina")
    amina.send_message("operations", "in the bundle")
    page = await open_page(amina, **PHONE, locale="ar-SD")
    await open_bundle_page(page, amina)
    await page.route("**/bundle?*", lambda route: route.abort(), times=1)
    await page.locator("#export button").click()
    await expect(page.locator("output")).to_contain_text("لم يردّ خادم المخيم")
    async with page.expect_download() as download:
        await page.locator("#export button").click()
    await expect(page.locator("output")).to_contain_text("الرسائل والسجلات")
    await page.locator("[name=bundle]").set_input_files(await (await download.value).path())
    await page.locator("#import button").click()
    await expect(page.locator("output")).to_contain_text("هذه الحزمة لمخيم \u2068west\u2069")


async def test_bundle_is_downloaded_and_uploaded(start_federation, open_page, tmp_path):
    federation = start_federation(["hq", "west"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("west", "jean")
    amina.send_message("operations", "over the link")
    wait_until(lambda: jean.list_bodies("operations") == ["over the link"])
    federation.stop_server("west")
    amina.send_message("operations", "in the bundle")
    page, path = await open_page(amina), tmp_path / "west.bundle"
    await open_bundle_page(page, amina)
    async with page.expect_download() as download:
        await click_button(page, "Download bundle")
    await (await download.value).save_as(path)
    await expect(page.locator("output")).to_contain_text("messages and records")
    await page.get_by_label("Bundle").set_input_files(path)
    await click_button(page, "Upload bundle")
    await expect(page.locator("output")).to_contain_text('the bundle is for "west", not for "hq"')

    federation.stop_server("hq")
    (Path(jean.config).parent / "data" / "operator.address").unlink()
    federation.start_server("west")
    await open_bundle_page(page, jean)
    await page.get_by_label("Bundle").set_input_files(path)
    await click_button(page, "Upload bundle")
    await expect(page.locator("output")).to_contain_text("new messages and records from hq")
    wait_until(lambda: jean.list_bodies("operations") == ["over the link", "in the bundle"])
