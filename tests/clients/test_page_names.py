"""Names that are typed on the web page reach the intended user."""

from playwright.async_api import expect
from support import click_button, open_room


async def test_login_accepts_greek_capitals(start_federation, open_page):
    federation = start_federation(["hq"])
    nikos = federation.add_user("hq", "ΝΙΚΟΣ")
    page = await open_page(federation.add_user("hq", "amina"))
    await click_button(page, "Sign out")
    await page.locator("#login [name=user]").fill(nikos.user)
    await page.locator("#login [name=password]").fill(nikos.password)
    await click_button(page, "Sign in")
    await expect(page.locator("#own-user")).to_have_text(nikos.call_api("me")["user"])


async def test_part_of_a_name_is_not_taken_for_a_user(start_federation, open_page):
    federation = start_federation(["hq", "west"])
    amina = federation.add_user("hq", "amina")
    federation.add_user("west", "wendy")
    amina.call_api("rooms", {"name": "market", "access": "open"})
    page = await open_page(amina)

    async def submit_name(name):
        await page.locator("#user-dialog [name=server]").select_option("west")
        await page.locator("#user-dialog [name=user]").fill(name)
        await click_button(page, "Continue")

    async def expect_refusal(name):
        await submit_name(name)
        await expect(page.locator("#user-dialog .error")).to_contain_text(f"{name}@west is not in that camp's list")

    await open_room(page, "market")
    await click_button(page, "Details")
    await click_button(page, "Remove someone")
    await page.locator("#user-dialog [name=server]").select_option("west")
    await click_button(page, "Ask west for its list")
    await expect(page.locator("#user-list strong")).to_have_text(["wendy"])
    await expect_refusal("wen")
    await submit_name("Wendy")
    await expect(page.locator("#details li", has_text="(removed")).to_have_text(["wendy west (removed) Invite"])
    await click_button(page, "Close")
    await click_button(page, "Direct message")
    await expect_refusal("wen")


async def test_removal_that_the_other_camp_cannot_confirm_says_so(start_federation, open_page):
    federation = start_federation(["hq", "west"])
    federation.stop_server("west")
    amina = federation.add_user("hq", "amina")
    amina.call_api("rooms", {"name": "market", "access": "open"})
    page = await open_page(amina)
    await open_room(page, "market")
    await click_button(page, "Details")
    await click_button(page, "Remove someone")
    await page.locator("#user-dialog [name=server]").select_option("west")
    await page.locator("#user-dialog [name=user]").fill("wendi")
    await click_button(page, "Continue")
    await expect(page.locator("#details li", has_text="wendi")).to_contain_text("no such user is known here")
