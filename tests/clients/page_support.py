"""Rows of the web page, and faults of its requests."""

import asyncio
import secrets
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from urllib.parse import urlsplit

from support import TIMEOUT_S, click_button, wait_until

# At this rate, the message that `send_preview` overtakes needs over 10 s.
PREVIEW_BPS = 200
BUSY_REPLY = {"status": 429, "json": {"error": "busy", "message": "busy", "retry_after_s": 42}}
UNAVAILABLE_REPLY = {"status": 503, "json": {"error": "unavailable", "message": "the disk is full"}}
# The page looks for seen messages every 300 ms, and needs two samples. Timers of one page run in order.
WAIT_FOR_SAMPLES = "async () => { for (let i = 0; i < 4; i++) await new Promise((done) => setTimeout(done, 300)); }"


def find_row(page, body):
    return page.locator("#timeline .message").filter(has=page.locator(f'.body:text-is("{body}")')).first


def find_row_by_id(page, message_id):
    return page.locator(f"#room .message[data-id='{message_id}']")


def post_relation(camp, message_id, action, **fields):
    return camp.call_api(f"rooms/operations/messages/{message_id}/{action}", fields)["message_id"]


def send_filler_messages(camp, count):
    return [camp.send_message("operations", f"item {index}.") for index in range(count)]


def send_preview(federation, sender, receiver, body):
    """Leave the urgent message `body` held at `receiver`, by stopping `sender` before an earlier one is through."""
    sender.send_message("operations", secrets.token_hex(3000))
    message_id = sender.send_message("operations", body, "urgent")
    wait_until(lambda: receiver.call_api("held")["held"])
    federation.stop_server(sender.name)
    return message_id


async def search_messages(page, query):
    await click_button(page, "Search")
    await page.locator("[name=query]").fill(query)
    await page.keyboard.press("Enter")


async def drop_response(route):
    await route.fetch()
    await route.abort()


# A frozen page's copy of `localStorage` stays current, but a blocked page's does not. So the response updates it.
BLOCK_SCRIPTS = """() => void setTimeout(() => {
  document.dispatchEvent(new Event("freeze"));
  const request = new XMLHttpRequest();
  request.open("GET", "/frozen", false);
  request.send();
  const items = JSON.parse(request.responseText) ?? { ...localStorage };
  for (const key of Object.keys(localStorage)) if (!(key in items)) localStorage.removeItem(key);
  Object.assign(localStorage, items);
  document.dispatchEvent(new Event("resume"));
})"""


@asynccontextmanager
async def freeze_page(page, active_page=None):
    """Blocks the scripts of `page` with a synchronous request. `active_page` may change `localStorage` meanwhile.

    `Page.setWebLifecycleState` has no effect under Playwright, and a reload after a debugger's pause can crash the tab.
    """
    request_route = asyncio.get_running_loop().create_future()
    await page.route("**/frozen", lambda route: request_route.set_result(route), times=1)
    await page.evaluate(BLOCK_SCRIPTS)
    route = await asyncio.wait_for(request_route, TIMEOUT_S)
    yield
    await route.fulfill(body=await active_page.evaluate("JSON.stringify(localStorage)") if active_page else "null")


class DelayedResponse:
    """The server answers the next matching request at once, but the page gets the response only on `release`."""

    def __init__(self):
        self.fetched = asyncio.get_running_loop().create_future()

    @classmethod
    async def install(cls, page, pattern):
        delayed = cls()
        await page.route(pattern, delayed.fetch_response, times=1)
        return delayed

    async def fetch_response(self, route):
        self.fetched.set_result((route, await route.fetch()))

    async def wait_until_fetched(self):
        return await asyncio.wait_for(self.fetched, TIMEOUT_S)

    async def release(self):
        route, response = await self.wait_until_fetched()
        await route.fulfill(response=response)


class Proxy:
    """A TCP proxy to a camp, whose event streams can stop carrying data without being closed."""

    def __init__(self, camp):
        self.upstream, self.camp, self.writers, self.generation = urlsplit(camp.url), camp, [], 0

    async def __aenter__(self):
        self.server = await asyncio.start_server(self.handle_connection, self.upstream.hostname, 0)
        host, port = self.server.sockets[0].getsockname()
        self.camp = replace(self.camp, url=f"http://{host}:{port}")
        return self

    async def __aexit__(self, *_exception):
        self.server.close()
        for writer in self.writers:
            writer.close()

    def silence_event_streams(self):
        self.generation += 1

    async def handle_connection(self, client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(self.upstream.hostname, self.upstream.port)
        self.writers += [client_writer, server_writer]
        stream_generation = None

        async def copy_data(reader, writer):
            nonlocal stream_generation
            with suppress(ConnectionError):
                while data := await reader.read(65536):
                    if data.startswith(b"GET /v1/events"):
                        stream_generation = self.generation
                    if stream_generation in (None, self.generation):
                        writer.write(data)
            writer.close()

        await asyncio.gather(copy_data(client_reader, server_writer), copy_data(server_reader, client_writer))
