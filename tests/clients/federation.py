"""A provisioned federation whose servers a test can stop and start. Its clocks run faster than real time."""

import itertools
import random
import shutil
import socket
import subprocess

from support import THICKET, Camp, wait_until

TIME_SCALE = 10
PASSWORD = "correct horse"


def run_thicket(*arguments, **options):
    return subprocess.run([THICKET, *arguments], check=True, capture_output=True, text=True, **options).stdout


def allocate_address():
    """Return a free port on a random loopback address, where no other test can take it before it is bound."""
    host = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}.{random.randint(1, 254)}"
    with socket.socket() as probe:
        probe.bind((host, 0))
        return f"{host}:{probe.getsockname()[1]}"


class Federation:
    """A chain of camps, which are all in the rooms `operations` and `medical`."""

    def __init__(self, directory, names, bps):
        self.directory, self.processes = directory, {}
        self.addresses = {name: allocate_address() for name in names}
        text = '[[rooms]]\nname = "operations"\n[[rooms]]\nname = "medical"\n'
        for name, address in self.addresses.items():
            text += f'[[camps]]\nname = "{name}"\naddress = "{address}"\nlisten = "{address}"\n'
            text += f"testing = {{ time_scale = {TIME_SCALE} }}\n"
        for first, second in itertools.pairwise(names):
            text += f'[[links]]\na = "{first}"\nb = "{second}"\nbps = {bps}\nlatency_ms = 500\njitter = 1.0\n'
        (directory / "federation.toml").write_text(text)
        run_thicket("provision", directory / "federation.toml", "--out", directory / "site")

    def add_room(self, room, name):
        """Add a seeded room, and apply the update at the camp `name`."""
        with (self.directory / "federation.toml").open("a") as file:
            file.write(f'[[rooms]]\nname = "{room}"\n')
        run_thicket("provision", self.directory / "federation.toml", "--out", self.directory / "site")
        updates_path = self.directory / "site/roster-updates.txt"
        run_thicket("roster", "apply", updates_path, "--config", self.get_config_path(name))

    def get_config_path(self, name):
        return str(self.directory / "site/camps" / name / "thicket.toml")

    def add_user(self, name, user):
        config = self.get_config_path(name)
        rooms = ["--room", "operations", "--room", "medical"]
        run_thicket("user", "add", user, *rooms, "--password-stdin", "--config", config, input=PASSWORD)
        token = run_thicket("user", "token", user, "--config", config).strip()
        return Camp(name, f"http://{self.addresses[name]}", 0, config, user, PASSWORD, token)

    def start_server(self, name):
        command = [THICKET, "serve", "--config", self.get_config_path(name)]
        self.processes[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        host, port = self.addresses[name].split(":")

        def is_listening():
            assert self.processes[name].poll() is None, f"server {name} exited"
            with socket.socket() as probe:
                return probe.connect_ex((host, int(port))) == 0

        wait_until(is_listening)

    def wipe_server(self, name):
        shutil.rmtree(self.directory / "site/camps" / name / "data")

    def stop_server(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()
