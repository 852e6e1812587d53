"""Forms on the web page: defining, answering and totalling them, on a phone and through failed requests."""

import csv
import re
from datetime import UTC, datetime

import pytest
from page_support import BUSY_REPLY, UNAVAILABLE_REPLY, DelayedResponse, drop_response
from playwright.async_api import expect
from support import PHONE, click_button, open_room, wait_until

COUNT_PATH = "rooms/reports/forms/daily-count"
REQUESTS_PATH = "rooms/reports/forms/supply-request"
HAS_OVERFLOW = (
    "[document.documentElement, document.querySelector('dialog')].some((e) => e?.scrollWidth > e?.clientWidth)"
)


def get_noon_offset():
    """Return an offset at which it is about noon, so that no test crosses the end of a period."""
    return f"{12 - datetime.now(UTC).hour:+}"


def create_reports_room(administrator, *members):
    room = administrator.call_api("rooms", {"name": "reports", "access": "open"})["room"]
    for member in members:
        wait_until(lambda member=member: any(other["room"] == room for other in member.call_api("rooms")["rooms"]))
        member.call_api("rooms/reports/join", {})
    server_count = len({camp.name for camp in (administrator, *members)})
    wait_until(lambda: administrator.call_api("rooms/reports")["server_count"] == server_count)


def post_template(administrator, name):
    [template] = [other for other in administrator.call_api("forms/templates")["templates"] if other["name"] == name]
    utc_offset = template["period_hours"] and get_noon_offset()
    administrator.call_api("rooms/reports/forms", {**template, "utc_offset": utc_offset})


def find_input(page, field):
    return page.locator(f"[name='field.{field}']")


async def open_forms(open_page, camp, **options):
    page = await open_page(camp, **PHONE, **options)
    await open_room(page, "reports")
    await page.locator("#show-forms").click()
    return page


async def open_answer(open_page, camp, **options):
    page = await open_forms(open_page, camp, **options)
    await page.locator("#forms-dialog .primary").click()
    return page


@pytest.fixture
def coordinator(colleagues):
    create_reports_room(*colleagues)
    return colleagues[0]


async def test_reminded_camp_answers_in_arabic_and_the_collector_sees_the_total(start_federation, open_page):
    federation = start_federation(["hq", "north"])
    amina, omar = federation.add_user("hq", "amina"), federation.add_user("north", "omar")
    create_reports_room(amina, omar)
    post_template(amina, "daily-count")
    amina.call_api(f"{COUNT_PATH}/periods/current", {"values": {"people": 300, "deaths": 0}}, "PUT")
    collector = await open_forms(open_page, amina)
    await click_button(collector, "Totals")
    await expect(collector.locator("#coverage")).to_have_text("Camps that answered: 1 of 2")
    await expect(collector.locator("#missing-camps")).to_contain_text("north")
    await click_button(collector, "Remind 1 camp")

    page = await open_page(omar, **PHONE, locale="ar")
    await page.locator(".reminder").click()
    await find_input(page, "people").fill("١.٢٠٠")  # noqa: RUF001
    await page.locator("#send-answer").click()
    await expect(page.locator("label", has=find_input(page, "people")).get_by_role("alert")).to_contain_text("1200")
    await expect(find_input(page, "people")).to_be_focused()
    assert not await page.evaluate(HAS_OVERFLOW)
    await find_input(page, "people").fill("١٢٠٠")
    await page.locator("#send-answer").click()
    await expect(page.locator("#forms-dialog .acknowledged")).to_be_visible()
    await expect(page.locator(".reminder")).to_have_count(0)

    await expect(collector.locator("#coverage")).to_have_text("Camps that answered: 2 of 2")
    await expect(collector.locator("[data-name=people] td")).to_have_text("1\u202f500")
    await expect(collector.locator("[data-name=deaths]")).to_have_text(re.compile(r"unknown at 1 camp\s+north\s+0"))
    await expect(collector.locator("[data-name=tents] td")).to_have_text("unknown")
    await expect(collector.locator("#plot .complete")).to_have_attribute("d", re.compile("v-100h"))
    assert not await collector.evaluate(HAS_OVERFLOW)
    async with collector.expect_download() as download:
        await collector.locator("#export-answers").click()
    rows = csv.DictReader((await (await download.value).path()).read_text("utf-8-sig").splitlines())
    assert [(row["camp"], row["people"], row["deaths"]) for row in rows if row["camp"]] == [
        ("hq", "300", "0"),
        ("north", "1200", ""),
    ]

    page.on("dialog", lambda dialog: dialog.accept())
    await page.locator("#forms-dialog .primary").click()
    await expect(find_input(page, "people")).to_have_value("1200")
    await page.locator("#answer-dialog .danger").click()
    await expect(collector.locator("[data-name=people] td")).to_have_text("300")


async def test_typed_values_outlast_a_refusal_and_a_reload(coordinator, open_page):
    post_template(coordinator, "daily-count")
    page = await open_answer(open_page, coordinator)
    await find_input(page, "injured").fill("12")
    await page.route("**/periods/2*", lambda route: route.fulfill(**BUSY_REPLY), times=1)
    await page.locator("#send-answer").click()
    await expect(page.locator("#answer-dialog .error")).to_contain_text("Try again in 42 s")
    await page.reload()
    await page.locator("#show-forms").click()
    await click_button(page, "Fill in")
    await expect(page.locator("#draft-notice")).to_contain_text("have not been sent")
    await page.locator("#send-answer").click()
    await expect(page.locator("#forms-dialog .acknowledged")).to_be_visible()
    assert coordinator.call_api(f"{COUNT_PATH}/periods/current")["answers"][0]["values"] == {"injured": 12}


async def test_request_whose_reply_is_lost_and_that_is_then_edited_is_one_record(coordinator, open_page):
    post_template(coordinator, "supply-request")
    page = await open_answer(open_page, coordinator)
    await find_input(page, "item").fill("<b>tents</b>")
    await page.locator("#send-answer").click()
    await expect(page.locator("#answer-dialog .error")).to_have_text("This field is required.")
    await find_input(page, "quantity").fill("40")
    await find_input(page, "needed").select_option(label="Today")
    await page.route("**/records", drop_response, times=1)
    await page.locator("#send-answer").click()
    await expect(page.locator("#answer-dialog .error")).to_contain_text("did not answer")
    await find_input(page, "quantity").fill("45")
    await page.locator("#send-answer").click()
    await expect(page.locator("#records .record")).to_contain_text(re.compile(r"<b>tents</b>\s*Quantity\s*45"))

    await click_button(page, "Change state")
    await page.locator("[name=state]").select_option(label="Refused")
    await page.locator("[name=note]").fill("None in stock")
    await page.route("**/states", drop_response, times=1)
    await page.locator("#state-dialog .primary").click()
    await expect(page.locator("#state-dialog .error")).to_be_visible()
    await page.locator("#state-dialog .primary").click()
    await expect(page.locator("#records .badge")).to_have_text("Refused")
    [record] = coordinator.call_api(f"{REQUESTS_PATH}/records")["records"]
    assert [change["note"] for change in record["changes"]] == ["None in stock"]


async def test_state_is_refused_if_the_record_was_corrected_while_it_was_chosen(coordinator, open_page):
    post_template(coordinator, "supply-request")
    values = {"item": "tents", "quantity": 10, "needed": "today"}
    record = coordinator.call_api(f"{REQUESTS_PATH}/records", {"values": values})["record"]
    path = f"{REQUESTS_PATH}/records/{record}"
    coordinator.call_api(f"{path}/states", {"state": "requested", "note": "How many?"})
    page = await open_forms(open_page, coordinator)
    await page.locator("#forms-dialog .buttons button:not(.primary)").click()
    await click_button(page, "Change state")
    await page.locator("[name=state]").select_option(label="Approved")
    coordinator.call_api(path, {"values": {**values, "quantity": 1000}}, "PUT")
    await page.locator("#state-dialog .primary").click()
    await expect(page.locator("#state-dialog .error")).to_contain_text("has been corrected")
    assert coordinator.call_api(path)["state"] == "requested"

    page = await open_forms(open_page, coordinator)
    await page.locator("#forms-dialog .buttons button:not(.primary)").click()
    await expect(page.locator("#records .changes .badge")).to_have_text("Before the correction")


async def test_totals_say_when_they_are_outdated_and_ignore_a_late_reply(coordinator, open_page):
    post_template(coordinator, "daily-count")
    coordinator.call_api(f"{COUNT_PATH}/periods/current", {"values": {"people": 300}}, "PUT")
    today = coordinator.call_api(f"{COUNT_PATH}/periods/current")
    coordinator.call_api(f"{COUNT_PATH}/periods/{today['previous']}", {"values": {"people": 200}}, "PUT")
    page = await open_forms(open_page, coordinator)
    await click_button(page, "Totals")
    total = page.locator("[data-name=people] td")
    await expect(total).to_have_text("300")

    delayed = await DelayedResponse.install(page, f"**/periods/{today['previous']}")
    await click_button(page, "Earlier")
    await delayed.wait_until_fetched()
    await expect(total).to_have_count(0)
    plot = page.locator("#plot svg")
    await plot.click(position={"x": (await plot.bounding_box())["width"] - 5, "y": 20})
    await expect(total).to_have_text("300")
    await delayed.release()

    await page.route(f"**/periods/{today['period']}", lambda route: route.fulfill(**UNAVAILABLE_REPLY))
    coordinator.call_api(f"{COUNT_PATH}/periods/current", {"values": {"people": 310}}, "PUT")
    await expect(page.locator("#totals-dialog .error")).to_contain_text("This may be out of date.")
    await expect(total).to_have_text("300")
    await page.unroute(f"**/periods/{today['period']}")
    await expect(total).to_have_text("310")
    await expect(page.locator("#totals-dialog .error")).to_have_count(0)


async def test_editor_translates_the_cause_of_a_refusal(coordinator, open_page):
    post_template(coordinator, "daily-count")
    page = await open_page(coordinator, **PHONE, locale="es")
    await open_room(page, "reports")
    for selector in ["#show-details", "#manage-forms", "#new-form", "#templates button >> nth=0"]:
        await page.locator(selector).click()
    count_field = {"name": "tents", "type": "count"}
    large_fields = [{"name": f"field_{index}", "type": "count", "label": "x" * 200} for index in range(50)]
    for change, expected in [
        ({"title": "ñ" * 101}, "ñ» debe ocupar de 1 a 200 bytes"),
        ({"title": "a\tb"}, "b» contiene una tabulación"),
        ({"fields": []}, "de 1 a 64 campos"),
        ({"fields": [count_field, {"name": "road", "type": "choice"}]}, "El campo 2 debe tener de 2 a 64 opciones"),
        ({"states": ["open"]}, "de 2 a 64 estados"),
        ({"collectors": [f"user{index}" for index in range(33)]}, "32 usuarios, de hasta 7 campamentos"),
        ({"collectors": ["@hq"]}, "«@hq» no es una dirección válida"),
        ({"period_hours": 24, "exempt_camps": ["sur"]}, "«sur» no está en esta sala"),
        ({"period_hours": 24, "utc_offset": "Lima"}, "«Lima» no es válida"),
        ({"period_hours": 24, "utc_offset": "+15"}, "«+15:00» no es válida"),
        ({"fields": large_fields}, "bytes, pero el límite es 8000"),
        ({"name": "daily-count"}, "daily-count ya tiene otro periodo"),
        # The editor cannot produce this definition, so the cause has no translation.
        ({"period_hours": 5}, "period_hours is 5"),
    ]:
        body = {"name": "stock", "fields": [count_field], **change}
        await page.route("**/v1/rooms/*/forms", lambda route, _, body=body: route.continue_(post_data=body), times=1)
        await page.locator("#post-form").click()
        await expect(page.locator("#refusal")).to_contain_text(expected)
        assert not await page.evaluate(HAS_OVERFLOW)


async def test_administrator_defines_changes_and_closes_a_form(coordinator, colleagues, open_page, open_matrix_client):
    page = await open_page(coordinator, **PHONE, locale="fr")
    await open_room(page, "reports")
    await page.locator("#show-details").click()
    await page.locator("#manage-forms").click()
    await page.locator("#new-form").click()
    await click_button(page, "Formulaire vide")
    await page.locator("#form-title input").fill("État des routes")
    await page.locator("[data-key=utcOffset]").fill(get_noon_offset())
    await page.locator("#post-form").click()
    await expect(page.locator("#editor-dialog .error")).to_contain_text("doit avoir un texte")
    await page.locator("#form-fields select").select_option("choice")
    for index, label in enumerate(["Route de l'est", "Ouverte", "Fermée"]):
        await page.locator("#form-fields [data-key=fr]").nth(index).fill(label)
    await page.locator("[data-key=collectors]").fill("amina@sud")
    await page.locator("#post-form").click()
    await expect(page.locator("#refusal")).to_have_text("Le camp « sud » ne fait pas partie de ce salon.")
    await page.locator("[data-key=collectors]").fill("amina@hq")
    assert not await page.evaluate(HAS_OVERFLOW)
    await page.route("**/v1/rooms/*/forms", drop_response, times=1)
    await page.locator("#post-form").click()
    await expect(page.locator("#editor-dialog .error")).to_contain_text("pas répondu")
    await page.locator("#post-form").click()
    await expect(page.locator("#forms-dialog .record")).to_have_count(1)

    await click_button(page, "Modifier le formulaire")
    await click_button(page, "Ajouter un champ")
    await page.locator("#form-fields [data-key=fr]").last.fill("Ponts détruits")
    await page.locator("#post-form").click()
    page.on("dialog", lambda dialog: dialog.accept())
    await click_button(page, "Clore le formulaire")
    await expect(page.locator("#forms-dialog .record")).to_contain_text(re.compile(r"routes\s+Clos\s"))
    [form] = coordinator.call_api("forms")["forms"]
    assert (form["name"], [column["name"] for column in form["columns"]]) == (
        "etat_des_routes",
        ["route_de_l_est", "ponts_detruits"],
    )
    client = await open_matrix_client(colleagues[1])
    bodies = await client.sync_until(lambda: len(client.received) == 3 and [event.body for _, event in client.received])
    assert bodies[0].startswith("Nouveau formulaire : État des routes\nRoute de l'est\n")


async def test_definition_and_note_outlast_a_closed_dialog_and_a_reload(coordinator, open_page):
    post_template(coordinator, "supply-request")
    coordinator.call_api(f"{REQUESTS_PATH}/records", {"values": {"item": "tents", "quantity": 10, "needed": "today"}})
    page = await open_forms(open_page, coordinator)

    async def reopen_forms():
        await page.keyboard.press("Escape")
        await page.reload()
        await page.locator("#show-forms").click()

    for is_restored in [False, True]:
        await click_button(page, "Answers")
        await click_button(page, "Change state")
        if not is_restored:
            await page.locator("[name=note]").fill("Truck 4")
        await expect(page.locator("[name=note]")).to_have_value("Truck 4")
        await reopen_forms()

    await page.locator("#new-form").click()
    await click_button(page, "Empty form")
    await page.locator("#form-title input").fill("Roads")
    await page.locator("#form-fields [data-key=en]").fill("Bridges")
    await page.locator("#form-fields select").select_option("text")
    await reopen_forms()
    await page.locator("#new-form").click()
    await expect(page.locator("#draft-notice")).to_contain_text("have not been published")
    await page.locator("#post-form").click()
    await expect(page.locator("#forms-dialog .record")).to_have_count(2)
    [field] = coordinator.call_api("rooms/reports/forms/roads")["fields"]
    assert (field["name"], field["type"]) == ("bridges", "text")

    await page.locator("#new-form").click()
    await click_button(page, "Empty form")
    await page.locator("#form-title input").fill("Wells")
    await reopen_forms()
    await page.locator("#new-form").click()
    await click_button(page, "Discard them")
    await reopen_forms()
    await page.locator("#new-form").click()
    await expect(page.locator("#templates")).to_be_visible()


async def test_request_that_is_withdrawn_during_its_dispatch_stays_with_a_notice(start_federation, open_page):
    federation = start_federation(["hq", "north"])
    amina, omar = federation.add_user("hq", "amina"), federation.add_user("north", "omar")
    create_reports_room(amina, omar)
    post_template(amina, "supply-request")
    wait_until(lambda: omar.call_api("forms")["forms"])
    values = {"item": "tents", "quantity": 10, "needed": "today"}
    path = f"{REQUESTS_PATH}/records/{omar.call_api(f'{REQUESTS_PATH}/records', {'values': values})['record']}"
    wait_until(lambda: amina.call_api(f"{REQUESTS_PATH}/records")["records"])
    federation.stop_server("north")
    amina.call_api(f"{path}/states", {"state": "dispatched"})
    federation.stop_server("hq")
    federation.start_server("north")
    omar.call_api(path, method="DELETE")
    federation.start_server("hq")
    page = await open_forms(open_page, omar)
    await click_button(page, "Answers")
    await expect(page.locator("#records .withdrawn")).to_contain_text("before it knew of the state")
    await expect(page.locator("#records .badge")).to_have_text("Dispatched")
    await expect(page.locator("#records footer button")).to_have_text(["Change state"])
