"""Provokes both reasons for `busy` and asserts on the replies. `checks.py` then checks what the servers show."""

import math
import string
import time

from clients import post_message
from federation import SERVER_NAMES, wait_until

MAX_RETRY_AFTER_S = 120  # On the protocol's clock. The header is in real seconds.
MAX_SEND_COUNT = 2000


class OverloadClient:
    """The only sender during a run, so the record's last attempt is its own."""

    def __init__(self, server, record, generator):
        self.server, self.record, self.random = server, record, generator
        self.room = next(room for room, members in record["rooms"].items() if members == SERVER_NAMES)

    def build_request(self, priority, body_bytes):
        """The text model cannot shorten the body, so servers store it as it is and need no time to decode it."""
        body = "".join(self.random.choices(string.ascii_letters + string.digits + string.punctuation, k=body_bytes))
        return {"key": self.random.randbytes(16).hex(), "room": self.room, "body": body, "priority": priority}

    def post_request(self, request):
        return post_message(self.server, self.record, request)

    def assert_busy(self, reason):
        attempt = self.record["attempts"][-1]
        actual = (attempt["status"], attempt["error"], attempt["reason"])
        assert actual == (429, "busy", reason), f"expected busy with reason={reason}, got {actual}"
        limit_s = math.ceil(MAX_RETRY_AFTER_S / self.record["time_scale"])
        assert 1 <= int(attempt["retry_after"]) <= limit_s, f"retry_after={attempt['retry_after']}"

    def send_until_busy(self, priority, body_bytes, interval_s, reason):
        """Returns the last accepted request and the first refused one. `interval_s` is on the protocol's clock."""
        accepted = []
        while self.post_request(request := self.build_request(priority, body_bytes)) == 201:
            accepted.append(request)
            assert len(accepted) < MAX_SEND_COUNT, f"no refusal in {MAX_SEND_COUNT} {priority} sends"
            time.sleep(interval_s / self.record["time_scale"])
        self.assert_busy(reason)
        assert accepted, f"the first {priority} send was refused with reason={reason}"
        assert is_shedding(self.server), f"shedding=false after reason={reason}"
        print(f"Refused with reason={reason} after {len(accepted)} {priority} sends.", flush=True)
        return accepted[-1], request

    def retry_until_accepted(self, request):
        wait_until(lambda: self.post_request(request) == 201, f"acceptance of key {request['key']}", 600)

    def reuse_refused_key(self, request):
        """Sends another body, which conflicts if the refusal stored the key. The refused body must never be shown."""
        self.retry_until_accepted(dict(self.build_request(request["priority"], 40), key=request["key"]))


def trigger_congestion(client):
    """Offers several times the line rate at a time scale of 2. Coding the text limits the offer to about 10 kbit/s."""
    _, refused = client.send_until_busy("normal", 400, 0.5, "congestion")
    assert client.post_request(client.build_request("urgent", 40)) == 201, "an urgent send within the quota was refused"
    client.reuse_refused_key(refused)


def trigger_origin_backlog(client, links):
    """Fills the backlog of a server whose `links` are cut, and restarts that server."""
    server = client.server
    for link in links:
        link.cut_count += 1
    wait_until(lambda: not server.send_request("GET", "/status")[1]["connected"], "connected=false")
    accepted, refused_normal = client.send_until_busy("normal", 4000, 0, "origin_backlog")
    _, refused_urgent = client.send_until_busy("urgent", 4000, 0, "origin_backlog")

    def retry_requests():
        for request in (refused_normal, refused_urgent):
            client.post_request(request)
            client.assert_busy("origin_backlog")
        assert client.post_request(accepted) == 201, "the retry of an accepted key was refused"

    retry_requests()
    server.kill_process()
    server.start_process()
    wait_until(lambda: server.send_request("GET", "/me")[0] == 200, "restart")
    retry_requests()
    for link in links:
        link.cut_count -= 1
    client.retry_until_accepted(refused_normal)
    client.reuse_refused_key(refused_urgent)


def is_shedding(server):
    return server.send_request("GET", "/status")[1]["shedding"]


def run_overload(reason, servers, links, record, generator):
    if reason == "congestion":
        trigger_congestion(OverloadClient(servers["a"], record, generator))
    else:
        client = OverloadClient(servers["b"], record, generator)
        trigger_origin_backlog(client, [link for link in links if "b" in link.ends])
    wait_until(lambda: not any(map(is_shedding, servers.values())), "shedding=false", 600)
