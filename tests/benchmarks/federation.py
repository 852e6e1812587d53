"""Real servers behind `thicket emulate`, for the benchmarks of fast links."""

import contextlib
import http.client
import json
import os
import random
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

SERVICE_TOKEN = "0123456789abcdef" * 4
FIRST_PORT = 20_000
EMULATOR_PORT = 24_000
# The properties that a link has in both the servers' configuration and the emulator's scenario.
LINK_FIELDS = ("bps", "latency_ms", "jitter", "mtu_bytes")

Json = dict[str, Any]


def wait_until(predicate: Callable[[], object], timeout_s: float, description: str, interval_s: float = 0.1) -> None:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if predicate():
                return
        time.sleep(interval_s)
    raise TimeoutError(f"{description}: false after timeout_s={timeout_s}")


def start_thread(target: Callable[..., None], *arguments: object) -> None:
    """Runs `target` until it returns or its server stops."""

    def run_target() -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            target(*arguments)

    threading.Thread(target=run_target, daemon=True).start()


def load_texts(corpus: Path | None) -> list[str]:
    """Returns the lines of `corpus`, or generated texts of about 70 bytes."""
    if corpus:
        return corpus.read_text().splitlines()
    generator = random.Random(1)
    items = ["water", "rice", "blankets", "tents", "diesel", "antibiotics", "tarpaulins", "chlorine tablets"]
    locations = ["the north bridge", "the clinic", "the school", "the airstrip", "sector 4", "the old market"]
    return [
        f"We need {generator.randrange(2, 300)} more {generator.choice(items)} at {generator.choice(locations)}"
        f" before {generator.randrange(24)}:00, please confirm"
        for _ in range(5000)
    ]


class Client:
    """One connection to a server's client APIs."""

    def __init__(self, port: int, token: str) -> None:
        self.connection = http.client.HTTPConnection("127.0.0.1", port, timeout=900)
        self.headers = {"Authorization": f"Bearer {token}"}

    def open_response(self, method: str, path: str, body: Json | None = None) -> http.client.HTTPResponse:
        self.connection.request(method, path, json.dumps(body).encode() if body else None, self.headers)
        return self.connection.getresponse()

    def fetch_json(self, path: str) -> Json:
        response = self.open_response("GET", path)
        if response.status == 503:
            raise ConnectionError(f"GET {path} returned 503, as a server does while it stops")
        if response.status != 200:
            raise RuntimeError(f"GET {path} returned {response.status}: {response.read()!r}")
        return json.load(response)

    def send_message(self, room: str, user: str, body: str, priority: str = "normal") -> None:
        """Retries while the server is busy."""
        path = f"/v1/rooms/{room}/messages?user={user}"
        while True:
            response = self.open_response("POST", path, {"body": body, "priority": priority})
            reply = response.read()
            if response.status == 201:
                return
            if response.status not in (429, 503):
                raise RuntimeError(f"POST {path} returned {response.status}, expected 201: {reply!r}")
            time.sleep(0.5)

    def read_events(self, query: str = "") -> Iterator[tuple[str, Json]]:
        event_name = ""
        for line in self.open_response("GET", f"/v1/events{query}"):
            if line.startswith(b"event:"):
                event_name = line[6:].strip().decode()
            elif line.startswith(b"data:"):
                yield event_name, json.loads(line[5:])


class Federation:
    """Servers on fixed loopback ports. Each link is a dictionary of scenario fields, and may have `configured` ones."""

    def __init__(self, binary: Path, directory: Path, names: list[str], links: list[Json]) -> None:
        self.binary, self.directory, self.names, self.links = binary.resolve(), directory, names, links
        self.ports = {name: FIRST_PORT + 2 * index for index, name in enumerate(names)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self.binary, *arguments], cwd=self.directory, text=True)

    def start_emulator(self) -> dict[tuple[str, str], str]:
        """Returns the address to which each end of each link sends, by the names of the link and of that end."""
        links = [{key: value for key, value in link.items() if key != "configured"} for link in self.links]
        scenario = {"version": 1, "name": "benchmark", "duration_s": 86_400, "drain_s": 0, "links": links}
        scenario["nodes"] = [{"name": name} for name in self.names]
        (self.directory / "scenario.json").write_text(json.dumps(scenario))
        command: list[str | Path] = [self.binary, "emulate", "scenario.json", "--socket=links.sock"]
        command += [f"--listen=127.0.0.1:{EMULATOR_PORT}"]
        command += [f"--endpoint={name}=127.0.0.1:{port}" for name, port in self.ports.items()]
        log_path = self.directory / "emulator.log"
        with log_path.open("w") as log_file:
            self.processes["emulator"] = subprocess.Popen(command, cwd=self.directory, stdout=log_file)
        wait_until(lambda: log_path.read_text().count("127.0.0.1:") >= 2 * len(links), 30, "the emulator has started")
        rows = [line.split() for line in log_path.read_text().splitlines() if "127.0.0.1:" in line]
        return {(row[0], row[1]): row[3] for row in rows if len(row) == 4}

    def provision_servers(self, rooms: dict[str, list[str]]) -> None:
        """Also starts the emulator."""
        addresses, token_path = self.start_emulator(), self.directory / "service.token"
        token_path.write_text(SERVICE_TOKEN)
        token_path.chmod(0o600)
        text = ""
        for name, port in self.ports.items():
            text += f'[[camps]]\nname = "{name}"\nlisten = "127.0.0.1:{port}"\n'
            text += f'operator.listen = "127.0.0.1:{port + 1}"\nclient.service_token_file = "{token_path}"\n'
        for link in self.links:
            fields = {key: link[key] for key in ("name", "a", "b", *LINK_FIELDS) if key in link}
            fields |= link.get("configured", {})
            text += "[[links]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items() if value)
            for end in "ab":
                text += f'{end}_udp.bind = "127.0.0.1:{self.ports[link[end]]}"\n'
                text += f'{end}_udp.remote = "{addresses[link["name"], link[end]]}"\n'
        for room, members in rooms.items():
            text += f'[[rooms]]\nname = "{room}"\ncamps = {json.dumps(members)}\n'
        (self.directory / "federation.toml").write_text(text)
        self.run_command("provision", "federation.toml", "--out", "site")

    def get_config_path(self, name: str) -> Path:
        return self.directory / "site" / "camps" / name / "thicket.toml"

    def change_link(self, *arguments: str) -> None:
        self.run_command("link", "--socket=links.sock", *arguments)

    def create_token(self, name: str, user: str, rooms: list[str]) -> str:
        config = f"--config={self.get_config_path(name)}"
        self.run_command("user", "add", user, config, *(f"--room={room}" for room in rooms))
        return self.run_command("user", "token", user, config).strip()

    def start_servers(self, *names: str, cores: str | None = None) -> None:
        """`cores` is a list for `taskset`."""
        for name in names:
            command: list[str | Path] = [self.binary, "serve", "--config", self.get_config_path(name)]
            with (self.directory / f"{name}.log").open("a") as log_file:
                prefix = ["taskset", "--cpu-list", cores] if cores else []
                self.processes[name] = subprocess.Popen([*prefix, *command], stderr=log_file)
            self.wait_for_status([name], lambda _: True, 120)

    def stop_processes(self, *names: str) -> None:
        processes = [self.processes.pop(name) for name in names or list(self.processes)]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def connect_client(self, name: str, token: str = SERVICE_TOKEN) -> Client:
        return Client(self.ports[name], token)

    def fetch_status(self, name: str) -> Json:
        return self.connect_client(name).fetch_json("/v1/status")

    def wait_for_status(self, names: list[str], predicate: Callable[[Json], object], timeout_s: float) -> None:
        for name in names:
            description = f"server {name!r} has the expected status"
            wait_until(lambda name=name: predicate(self.fetch_status(name)), timeout_s, description, 0.02)  # type: ignore[misc]

    def wait_for_catch_up(self, names: list[str], timeout_s: float) -> None:
        self.wait_for_status(names, lambda status: status["connected"] and not status["catching_up"], timeout_s)

    def sum_metric(self, name: str, pattern: str) -> float:
        """Adds the samples of server `name` whose series matches the regular expression `pattern`."""
        text = Client(self.ports[name] + 1, SERVICE_TOKEN).open_response("GET", "/metrics").read().decode()
        return sum(float(value) for value in re.findall(rf"(?m)^thicket_{pattern}\S* (\S+)$", text))

    def read_cpu_seconds(self, name: str) -> float:
        fields = Path(f"/proc/{self.processes[name].pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_process_field(self, name: str, file_name: str, field: str) -> int:
        text = Path(f"/proc/{self.processes[name].pid}/{file_name}").read_text()
        return int(re.findall(rf"(?m)^{field}:\s+(\d+)", text)[0])


@contextlib.contextmanager
def create_federation(binary: Path, names: list[str], links: list[Json]) -> Iterator[Federation]:
    with tempfile.TemporaryDirectory(prefix="thicket-benchmark-") as directory:
        federation = Federation(binary, Path(directory), names, links)
        try:
            yield federation
        finally:
            federation.stop_processes()


def print_result(result: Json) -> None:
    rounded = {key: round(value, 2) if isinstance(value, float) else value for key, value in result.items()}
    print(json.dumps(rounded | {"load_average": round(os.getloadavg()[0], 1)}))
