"""Provisions and controls `thicket serve` processes."""

import argparse
import contextlib
import copy
import http.client
import itertools
import json
import random
import signal
import socket
import subprocess
import threading
import time
from dataclasses import dataclass

from links import JITTER, LOOPBACK, Link, LinkProxy, Net

USER = "amina"
SERVER_NAMES = "abcdef"
LINK_ENDS = ["ab", "bc", "cd", "de", "ea", "bd", "ef"]
# With --nets, only a, b and c have links. Station e does not hear b, and f is two nets away from any link.
BACKBONE_LINK_ENDS = ["ab", "bc", "ca"]
NETS = [("valley", "bcde", 4800, 700, True, ["be"]), ("ridge", "def", 2400, 700, False, [])]
CONFIGURED_ROOMS = {"operations": "abcdef", "medical": "acf"}
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)


@dataclass(frozen=True)
class Variant:
    """How a scripted case's federation differs from the default one."""

    extra_server_names: str = ""  # A chain from server c to server d.
    last_link_budget: tuple[int, int] | None = None  # Bytes and window in seconds.
    retention_days: float | None = None
    has_budgets: bool = True
    has_traces: bool = False


DEFAULT_VARIANT = Variant()


def wait_until(predicate, description, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not reached within timeout_s={timeout_s}")
        time.sleep(0.2)


def reserve_port():
    """Returns a bound TCP socket that does not listen, outside the range from which the kernel assigns ports."""
    while True:
        reservation = socket.socket()
        try:
            reservation.bind((LOOPBACK, random.SystemRandom().randrange(20000, 30000)))
        except OSError:
            reservation.close()
        else:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return reservation


class Server:
    def __init__(self, name, binary, directory):
        self.name, self.binary = name, binary
        self.directory = directory / "site" / "camps" / name
        self.fault_path = self.directory.absolute() / "faults.json"
        self.trace_path = self.directory.absolute() / "trace.jsonl"
        self.reservation = reserve_port()
        self.port = self.reservation.getsockname()[1]
        self.net_reservations = {net[0]: reserve_port() for net in NETS if name in net[1]}
        self.process, self.user, self.tokens = None, USER, {}
        self.request_timeout_s = 60  # Coding 8 kB of random text takes seconds.
        self.returning_users = [USER]  # After a wipe, the operator gives them the rooms of their lost accounts.
        self.command_lock = threading.Lock()  # Held while a fault would make a command fail.
        self.unexpected_exit_codes, self.start_times = [], []

    def build_command(self, *arguments):
        return [self.binary, *arguments, "--config", self.directory / "thicket.toml"]

    def run_command(self, *arguments):
        result = subprocess.run(self.build_command(*arguments), capture_output=True, text=True, timeout=60)
        if result.returncode:
            raise RuntimeError(f"{arguments} failed on server {self.name}: {result.stderr}")
        return result.stdout.strip()

    def create_account(self, user=USER):
        rooms = [room for room, members in CONFIGURED_ROOMS.items() if self.name in members and user == USER]
        self.run_command("user", "add", user, *(f"--room={room}" for room in rooms))
        self.tokens[user] = self.run_command("user", "token", user)

    def recreate_accounts(self):
        for user in list(self.tokens):
            self.create_account(user)
        for user in self.returning_users:
            self.run_command("user", "restore-rooms", user)

    def create_client(self, user):
        """Returns a copy that sends its requests as `user`."""
        client = copy.copy(self)
        client.user = user
        return client

    def create_backup(self):
        self.run_command("backup", path := self.directory / "backup.db")
        return path

    def start_process(self):
        self.start_times.append(time.time())
        with open(self.directory / "server.log", "a") as log:
            # The process inherits Python's ignored SIGXFSZ, so that a write beyond RLIMIT_FSIZE only fails.
            self.process = subprocess.Popen(self.build_command("serve"), stdout=log, stderr=log, restore_signals=False)

    def kill_process(self):
        if self.process:
            if self.process.poll() is not None:
                self.unexpected_exit_codes.append(self.process.returncode)
            self.process.kill()
            self.process.wait()
            self.process = None

    def open_request(self, method, path, body=None, headers=None, prefix="/v1"):
        connection = http.client.HTTPConnection(LOOPBACK, self.port, timeout=self.request_timeout_s)
        headers = {"Authorization": f"Bearer {self.tokens[self.user]}", "Connection": "close", **(headers or {})}
        connection.request(method, prefix + path, None if body is None else json.dumps(body), headers)
        return connection.getresponse()

    def send_request(self, *arguments, **options):
        """Returns the status, the JSON reply and Retry-After. Status 0 means that the outcome is unknown."""
        try:
            with self.open_request(*arguments, **options) as response:
                return response.status, json.loads(response.read() or "{}"), response.getheader("Retry-After")
        except TRANSPORT_ERRORS:
            return 0, {}, None


def format_adapter(medium, name):
    bind_port, remote_port = medium.server_ports[name], medium.sockets[name].getsockname()[1]
    return f'{{ bind = "{LOOPBACK}:{bind_port}", remote = "{LOOPBACK}:{remote_port}" }}'


def provision_federation(options, directory, record, variant):
    """Returns the servers by name, not yet started, and their links and pairs of stations."""
    generator = random.Random(options.seed)
    servers = {name: Server(name, options.thicket, directory) for name in SERVER_NAMES + variant.extra_server_names}
    ports = {name: server.port for name, server in servers.items()}
    links, nets = [], []
    for index, ends in enumerate(BACKBONE_LINK_ENDS if options.nets else LINK_ENDS):
        bps, budget_bytes = (2000, 9000) if index % 3 == 0 else (generator.choice([600, 1200, 2000]), None)
        latency_ms = generator.choice([700, 2000, 4000])
        links.append(Link(tuple(ends), bps, latency_ms, budget_bytes if variant.has_budgets else None, ports))
    if variant.extra_server_names:
        links[:0] = [
            Link(ends, 2000, 700, None, ports) for ends in itertools.pairwise(f"c{variant.extra_server_names}d")
        ]
    if variant.last_link_budget:
        links[-1].budget_bytes, links[-1].budget_window_s = variant.last_link_budget
    for name, stations, *settings in NETS if options.nets else []:
        net_ports = {station: servers[station].net_reservations[name].getsockname()[1] for station in stations}
        nets.append(Net(name, stations, *settings, net_ports))
    LinkProxy(links, nets, record, options.seed, options.time_scale).start()
    lines = []
    for name, port in ports.items():
        lines += ["[[camps]]", f'name = "{name}"', f'listen = "{LOOPBACK}:{port}"']
        lines += [f"testing.time_scale = {options.time_scale}", f'testing.fault_file = "{servers[name].fault_path}"']
        if variant.has_traces:
            lines += [f'testing.trace_file = "{servers[name].trace_path}"']
        if variant.retention_days:
            lines += [f"retention.days = {variant.retention_days}"]
    for link in links:
        lines += ["[[links]]", f"bps = {link.bps}", f"latency_ms = {link.latency_ms}", f"jitter = {JITTER}"]
        if link.budget_bytes:
            lines += [f"budget = {{ bytes = {link.budget_bytes}, window_s = {link.budget_window_s} }}"]
        for side, name in zip("ab", link.ends, strict=True):
            lines += [f'{side} = "{name}"', f"{side}_udp = {format_adapter(link, name)}"]
    for net in nets:
        lines += ["[[nets]]", f'name = "{net.name}"', f"stations = {json.dumps(list(net.stations))}"]
        lines += [f"bps = {net.bps}", f"latency_ms = {net.latency_ms}", f"jitter = {JITTER}"]
        lines += [f"carrier_sense = {json.dumps(net.has_carrier_sense)}"]
        lines += [f"radios.{name}.udp = {format_adapter(net, name)}" for name in net.stations]
    for room, members in CONFIGURED_ROOMS.items():
        lines += ["[[rooms]]", f'name = "{room}"', f"camps = {json.dumps(list(members))}"]
    (directory / "federation.toml").write_text("\n".join(lines))
    command = [options.thicket, "provision", directory / "federation.toml", "--out", directory / "site"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return servers, links + [link for net in nets for link in net.links]


@contextlib.contextmanager
def run_federation(options, directory, record, variant=DEFAULT_VARIANT):
    """Yields the running servers and their links. Kills the servers and saves `record` on exit or on a signal."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    servers, links = provision_federation(options, directory, record, variant)
    record["start_times"] = {name: server.start_times for name, server in servers.items()}
    try:
        for server in servers.values():
            server.create_account()
            server.start_process()
        wait_until(lambda: all(server.send_request("GET", "/me")[0] == 200 for server in servers.values()), "startup")
        yield servers, links
    finally:
        for server in servers.values():
            server.kill_process()
        (directory / "record.json").write_text(json.dumps(record))


def build_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--thicket", required=True, help="the binary to audit")
    parser.add_argument("--seed", type=int, default=1, help="selects links, traffic and faults, but not their timing")
    parser.add_argument("--time-scale", type=float, default=10.0, help="speed of the protocol's clock")
    parser.set_defaults(nets=False)
    return parser
