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
    questions = []
    page.on("dialog", lambda dialog: questions.append(dialog.message) or dialog.dismiss())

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
    await expect_refusal("wendi")
    await page.locator("#user-dialog [name=user]").fill("")
    await click_button(page, "Ask west for its list")
    await expect(page.locator("#user-list strong")).to_have_text(["wendy"])
    for name in ["wen", "wendi"]:
        await expect_refusal(name)
    await submit_name("Wendy")
    await expect(page.locator("#user-dialog")).to_have_count(0)
    members = amina.call_api("rooms/market")["members"]
    assert [member["user"] for member in members if member["membership"] == "removed"] == ["wendy"]

    await click_button(page, "Direct message")
    await expect_refusal("wen")
    # Only the first name could not be checked against a complete list.
    assert [question.split()[0] for question in questions] == ["wendi@west"]
