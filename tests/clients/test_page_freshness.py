"""The page states the time as of which its camp is up to date."""

from playwright.async_api import expect
from support import click_button, open_room


async def test_page_shows_the_time_of_its_camp_once_that_is_old(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    page = await open_page(federation.add_user("hq", "amina"))
    await click_button(page, "All camps")
    await expect(page.locator("#camp-freshness")).to_contain_text("messages of all reachable camps as of")
    await expect(page.locator("#status")).not_to_contain_text("Up to date as of")

    async def age_status(route):
        status = await (await route.fetch()).json()
        await route.fulfill(json={**status, "up_to_date_at_ms": status["up_to_date_at_ms"] - 3_600_000})

    await page.route("**/v1/status", age_status)
    await page.reload()
    await expect(page.locator("#status")).to_contain_text("Up to date as of")
    await page.unroute_all(behavior="ignoreErrors")


async def test_room_with_a_rarely_heard_camp_shows_the_time_for_all_camps(start_federation, open_page):
    federation = start_federation(["hq", "field"])
    page = await open_page(federation.add_user("hq", "amina"))
    await open_room(page, "operations")
    await expect(page.locator("#room-freshness")).to_have_count(0)

    async def add_rarely_heard_camp(route):
        reply = await (await route.fetch()).json()
        await route.fulfill(json={"rooms": [{**room, "rarely_heard_server_count": 1} for room in reply["rooms"]]})

    await page.route("**/v1/rooms", add_rarely_heard_camp)
    await page.reload()
    await expect(page.locator("#room-freshness")).to_contain_text("rarely heard: 1. Their messages since")
    await page.unroute_all(behavior="ignoreErrors")
