"""Administrators, posting rights and misspelt names on the web page."""

from playwright.async_api import expect
from support import click_button, open_room, send_from_page


async def submit_user(page, name, camp):
    await page.locator("#user-dialog [name=user]").fill(name)
    await page.locator("#user-dialog [name=server]").select_option(camp)
    await click_button(page, "Continue")
    await expect(page.locator("#user-dialog")).to_have_count(0)


async def test_administrator_invites_restricts_and_removes(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    amina, jean = federation.add_user("hq", "amina"), federation.add_user("field", "jean")
    amina.call_api("rooms", {"name": "orders"})
    administrator, member = await open_page(amina), await open_page(jean)
    await open_room(administrator, "orders")
    await click_button(administrator, "Details")
    await click_button(administrator, "Invite")
    await submit_user(administrator, "Jean", "field")
    await member.locator(".room-link", has_text="orders").click()
    await click_button(member, "Join")
    await click_button(member, "Details")
    await expect(member.locator("#details")).to_contain_text("(administrator)")
    await expect(member.locator("#invite, #restricted, .member-controls")).to_have_count(0)
    await click_button(member, "Close")

    await click_button(administrator, "Details")
    await administrator.locator("#restricted").click()
    await expect(member.locator("#posting-notice")).to_be_visible()
    await administrator.get_by_label("May post", exact=True).click()
    await send_from_page(member, "acknowledged")
    await expect(administrator.locator("#timeline .body")).to_have_text(["acknowledged"])

    administrator.once("dialog", lambda dialog: dialog.accept())
    await click_button(administrator, "Remove")
    await expect(administrator.locator("#details")).to_contain_text("(removed)")
    await expect(member.locator(".room-link", has_text="orders")).to_have_count(0)


async def test_sender_is_told_of_a_misspelt_name(start_federation, open_page):
    amina = start_federation(["hq", "field"]).add_user("hq", "amina")
    amina.call_api("rooms", {"access": "direct", "invite": ["jaen@field"]})
    page = await open_page(amina)
    await open_room(page, "jaen@field")
    await expect(page.locator("#peer-warning")).to_contain_text("has no active account")


async def test_person_is_picked_from_another_camps_list(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    amina = federation.add_user("hq", "amina")
    for name in ("jean", "josé"):
        federation.add_user("field", name)
    page = await open_page(amina)
    await click_button(page, "Direct message")
    await expect(page.locator("#user-list button")).to_have_count(1)
    await page.locator("#user-dialog [name=server]").select_option("field")
    await click_button(page, "Ask field for its list")
    await expect(page.locator("#user-list strong")).to_have_text(["jean", "josé"])
    await page.locator("#user-dialog [name=user]").fill("OSE")
    await expect(page.locator("#user-list strong")).to_have_text(["josé"])
    await page.locator("#user-list button").click()
    await click_button(page, "Continue")
    await expect(page.locator("#room-name")).to_have_text("josé@field")


async def test_signed_room_is_created_and_marked(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    creator = await open_page(federation.add_user("hq", "amina"))
    member = await open_page(federation.add_user("field", "jean"))
    await click_button(creator, "New room")
    await creator.locator("#create-dialog [name=name]").fill("orders")
    await creator.locator("#create-dialog [value=open]").check()
    await creator.locator("#create-dialog [name=signed]").check()
    await click_button(creator, "Create")
    await expect(creator.locator("#room-summary")).to_contain_text("signed")
    await send_from_page(creator, "stay")
    await member.locator(".room-link", has_text="orders").click()
    await click_button(member, "Join")
    await expect(member.locator("#room-summary")).to_contain_text("signed")
    await expect(member.locator("#timeline .body")).to_have_text(["stay"])
