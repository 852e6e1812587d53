"""Starts Dire Wolf or Mercury modems on a channel."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import IO

import numpy as np
from channel import AudioFormat, Channel

PROFILES = ("direwolf-300", "direwolf-1200", "mercury-datac1", "mercury-datac3")
MERCURY_MODES = {"datac1": 0, "datac3": 1}
DIREWOLF_AUDIO, MERCURY_AUDIO = AudioFormat(16_000, "<i2", 16_384), AudioFormat(8000, "<i4", 65_536)
FIRST_KISS_PORT, FIRST_CONTROL_PORT = 8100, 8300
START_TIMEOUT_S = 120


def wait_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def is_listening(port: int) -> bool:
    """Does not connect, because Mercury serves one client at a time."""
    sockets = (line.split() for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:])
    return any(fields[1].endswith(f":{port:04X}") and fields[3] == "0A" for fields in sockets)


class Rig(ExitStack):
    """The modems and their channel. Leaving the context kills every process that the rig started."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        if any(name != "lo" and is_interface_up(name) for _, name in socket.if_nameindex()):
            raise SystemExit("Dire Wolf listens on every interface, so start the rig with scripts/test-modems")
        self.directory = directory.absolute()
        signal.signal(signal.SIGTERM, signal.default_int_handler)

    def start_process(
        self, name: str, command: list[str], stdin: IO[bytes] | None = None, home: Path | None = None
    ) -> subprocess.Popen[bytes]:
        environment = os.environ | {"HOME": str(home or self.directory)}
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                command, stdin=stdin, stdout=log, stderr=log, cwd=self.directory, env=environment
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_modems(self, profile: str, hears: np.ndarray) -> Channel:
        program, mode = profile.split("-")
        channel = Channel(self.directory, DIREWOLF_AUDIO if program == "direwolf" else MERCURY_AUDIO, hears)
        for index in range(len(hears)):
            (self.start_direwolf if program == "direwolf" else self.start_mercury)(index, mode)
        if not wait_until(lambda: all(is_listening(FIRST_KISS_PORT + i) for i in range(len(hears))), START_TIMEOUT_S):
            raise SystemExit(f"a modem did not open its KISS port; see {self.directory}/modem*.log")
        return channel

    def start_direwolf(self, index: int, baud: str) -> None:
        # Dire Wolf reads samples from its standard input, and writes them only to ALSA, which can write to a file.
        home = self.directory / f"modem{index}"
        home.mkdir()
        (home / ".asoundrc").write_text(f'pcm.radio {{ type file; slave.pcm null; file "tx{index}"; format raw }}\n')
        settings = ["ADEVICE stdin radio", f"ARATE {DIREWOLF_AUDIO.sample_rate}", "CHANNEL 0", f"MYCALL CAMP{index:02}"]
        settings += [f"MODEM {baud}", "AGWPORT 0", f"KISSPORT {FIRST_KISS_PORT + index}"]
        (home / "direwolf.conf").write_text("".join(f"{line}\n" for line in settings))
        with (self.directory / f"rx{index}").open("rb") as samples:
            command = ["direwolf", "-t", "0", "-q", "hd", "-c", str(home / "direwolf.conf")]
            self.start_process(f"modem{index}", command, samples, home)

    def start_mercury(self, index: int, mode: str) -> None:
        command = ["mercury", "-x", "fifo", "-i", f"rx{index}", "-o", f"tx{index}", "-m", str(MERCURY_MODES[mode])]
        ports = ["-b", str(FIRST_KISS_PORT + index), "-p", str(FIRST_CONTROL_PORT + 2 * index)]
        self.start_process(f"modem{index}", command + ports)


def is_interface_up(name: str) -> bool:
    """A new namespace also has tunnel interfaces, which are down."""
    return bool(subprocess.check_output(["ip", "link", "show", "dev", name, "up"]))
