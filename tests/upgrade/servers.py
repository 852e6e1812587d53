"""Servers of either release, and a KISS channel that some of them share. Everything is on loopback."""

import contextlib
import json
import signal
import socket
import socketserver
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, ClassVar

LOOPBACK = "127.0.0.1"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
KISS_DELIMITER = b"\xc0"


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 300) -> None:
    deadline = time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(OSError):
            if predicate():
                return
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not reached within timeout_s={timeout_s}")
        time.sleep(0.2)


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=120)
    if result.returncode:
        raise RuntimeError(f"{arguments} failed: {result.stderr}")
    return result.stdout.strip()


class KissConnection(socketserver.BaseRequestHandler):
    """Passes each data frame to all other stations."""

    stations: ClassVar[set[socket.socket]] = set()

    def handle(self) -> None:
        self.stations.add(self.request)
        remainder = b""
        with contextlib.suppress(OSError):
            while data := self.request.recv(4096):
                *frames, remainder = (remainder + data).split(KISS_DELIMITER)
                for frame in frames:
                    for station in self.stations - {self.request} if frame.startswith(b"\0") else ():
                        with contextlib.suppress(OSError):
                            station.sendall(KISS_DELIMITER + frame + KISS_DELIMITER)
        self.stations.remove(self.request)


def start_kiss_channel() -> str:
    channel = socketserver.ThreadingTCPServer((LOOPBACK, 0), KissConnection)
    channel.daemon_threads = True
    threading.Thread(target=channel.serve_forever, daemon=True).start()
    return f"{LOOPBACK}:{channel.server_address[1]}"


class Server:
    def __init__(self, name: str, binary: Path, site_directory: Path) -> None:
        self.name, self.binary, self.directory = name, binary, site_directory / "camps" / name
        # The server binds with SO_REUSEADDR too, so this keeps the port while it is stopped.
        self.reservation = socket.socket()
        self.reservation.bind((LOOPBACK, 0))
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.address = f"{LOOPBACK}:{self.reservation.getsockname()[1]}"
        self.process: subprocess.Popen[bytes] | None = None

    def run_command(self, *arguments: str | Path) -> str:
        return run_command(self.binary, *arguments, "--config", self.directory / "thicket.toml")

    def start_process(self) -> None:
        with (self.directory / "server.log").open("a") as log:
            command: list[str | Path] = [self.binary, "serve", "--config", self.directory / "thicket.toml"]
            self.process = subprocess.Popen(command, stderr=log)
        wait_until(lambda: self.send_request("", "GET", "/v1/me"), f"{self.name} answers", 60)

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()

    def send_request(self, token: str, method: str, path: str, body: object = None, key: str = "") -> tuple[int, Any]:
        headers = {"Authorization": f"Bearer {token}"} | ({"Idempotency-Key": key} if key else {})
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://{self.address}{path}", data, headers, method=method)
        try:
            response = OPENER.open(request, timeout=30)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.loads(response.read() or "null")


class User:
    def __init__(self, server: Server, name: str, *rooms: str) -> None:
        self.server, self.name, self.address = server, name, f"{name}@{server.name}"
        self.password = server.run_command("user", "add", name, *(f"--room={room}" for room in rooms)).split()[-1]
        self.token = server.run_command("user", "token", name)

    def send_request(self, method: str, path: str, body: object = None, key: str = "") -> tuple[int, Any]:
        return self.server.send_request(self.token, method, path, body, key)

    def call_api(self, method: str, path: str, body: object = None, key: str = "") -> Any:
        """Returns the reply's body. Raises an error unless the request succeeds."""
        status, reply = self.send_request(method, path, body, key)
        assert status < 300, f"{method} {path} of {self.address} returned {status}: {reply}"
        return reply

    def read_page(self, room: str, cursor: str | None = None) -> Any:
        return self.call_api("GET", f"/v1/rooms/{room}/messages?limit=1000" + (f"&after={cursor}" if cursor else ""))

    def join_room(self, room: str) -> None:
        path = f"/v1/rooms/{room}/join"
        wait_until(lambda: self.send_request("POST", path)[0] == 204, f"{self.address} joins {room}")
