"""Staff pause the camp's radio from the web page."""

from federation import run_thicket
from playwright.async_api import expect
from support import click_button


async def test_pause_is_shown_until_it_is_ended(start_federation, open_page):
    federation = start_federation(["hq", "west"])
    path = federation.directory / "federation.toml"
    path.write_text(path.read_text() + "half_duplex = { turnaround_ms = 100 }\n")
    run_thicket("provision", path, "--out", federation.directory / "site")
    federation.stop_server("hq")
    federation.start_server("hq")
    amina = federation.add_user("hq", "amina")
    page = await open_page(amina)

    await click_button(page, "Pause the radio")
    await click_button(page, "60 min")
    await expect(page.locator("#status")).to_contain_text("The radio is paused for")
    assert "the radio is paused" in run_thicket("status", "--config", amina.config)
    await click_button(page, "Pause the radio")
    await click_button(page, "Resume now")
    await expect(page.locator("#status")).not_to_contain_text("The radio is paused")

    run_thicket("radio", "pause", "--minutes", "60", "--config", amina.config)
    await expect(page.locator("#status")).to_contain_text("The radio is paused for")
