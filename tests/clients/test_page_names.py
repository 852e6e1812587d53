"""Names that are typed on the web page reach the intended user."""

from playwright.async_api import expect
from support import click_button, open_room, send_from_page, wait_until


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


async def test_part_of_a_name_needs_a_confirmation_while_the_list_is_incomplete(start_federation, open_page):
    federation = start_federation(["hq", "west"])
    amina = federation.add_user("hq", "amina")
    page = await open_page(amina)
    # A real list is truncated only with about 60 users.
    reply = {"state": "truncated", "users": [{"user": "wendy", "server": "west"}]}
    await page.route("**/servers/west/users*", lambda route: route.fulfill(json=reply))
    await click_button(page, "Direct message")
    await page.locator("#user-dialog [name=server]").select_option("west")
    await page.locator("#user-dialog [name=user]").fill("wen")
    page.once("dialog", lambda dialog: dialog.dismiss())
    await click_button(page, "Continue")
    await expect(page.locator("#user-dialog .error")).to_contain_text("wen@west is not in that camp's list")
    assert len(amina.call_api("rooms")["rooms"]) == 2
    page.once("dialog", lambda dialog: dialog.accept())
    await click_button(page, "Continue")
    await expect(page.locator(".room-link", has_text="wen")).to_be_visible()


async def test_urgent_message_to_a_misspelt_name_is_not_confirmed(start_federation, open_page):
    amina = start_federation(["hq", "west"]).add_user("hq", "amina")
    room = amina.call_api("rooms", {"access": "direct", "invite": ["wen@west"]})["room"]
    amina.send_message(room, "evacuate", "urgent")
    wait_until(lambda: amina.call_api(f"rooms/{room}")["peer_membership"] == "unknown")
    page = await open_page(amina)
    await open_room(page, "wen")
    await click_button(page, "Who has it?")
    await expect(page.locator("#delivery")).to_contain_text("Confirmed at 1 of 2 camps")


async def test_seeded_room_works_although_a_private_room_has_its_name(start_federation, open_page):
    federation = start_federation(["hq"])
    amina = federation.add_user("hq", "amina")
    private_room = amina.call_api("rooms", {"name": "ward"})["room"]
    federation.add_room("ward", "hq")
    wait_until(lambda: len(amina.call_api("rooms")["rooms"]) == 4)
    amina.call_api("rooms/ward/join", {})
    page = await open_page(amina)
    await page.locator(".room-link[href='#room=ward']").click()
    await send_from_page(page, "visiting hours")
    await expect(page.locator("#timeline .body")).to_have_text(["visiting hours"])
    assert amina.list_bodies(private_room) == []
    await click_button(page, "Search")
    await page.locator("#search-dialog [name=room]").select_option("ward")
    await page.locator("[name=query]").fill("visiting")
    await page.locator("[name=query]").press("Enter")
    await expect(page.locator("#search-results .body")).to_have_text(["visiting hours"])
