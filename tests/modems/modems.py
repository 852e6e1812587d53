"""Starts Dire Wolf, Mercury or ARDOP modems on a channel."""

import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import IO

import numpy as np
from channel import AudioFormat, Channel

KISS_PROFILES = ("direwolf-300", "direwolf-1200", "mercury-datac1", "mercury-datac3")
PROFILES = (*KISS_PROFILES, "ardop-500", "ardop-2000")
MERCURY_MODES = {"datac1": 0, "datac3": 1}
AUDIO_FORMATS = {
    "direwolf": AudioFormat(16_000, "<i2", 16_384),
    "mercury": AudioFormat(8000, "<i4", 65_536),
    "ardop": AudioFormat(12_000, "<i2", 16_384),
}
WAVE_HEADER_BYTES = 44
# ardopcf writes the last 170 ms of a recording only when it releases the transmitter.
RECORDING_DELAY_S = 0.22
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


def format_radio(profile: str, index: int) -> str:
    """Returns the setting of a federation file for the modem of station `index`."""
    return f"{'ardop' if profile.startswith('ardop') else 'kiss'}.tcp = '127.0.0.1:{get_port(profile, index)}'"


def get_port(profile: str, index: int) -> int:
    return FIRST_CONTROL_PORT + 2 * index if profile.startswith("ardop") else FIRST_KISS_PORT + index


def play_recordings(directory: Path, pipe_path: Path) -> None:
    """Copies the samples of each WAV file that appears in `directory` to the pipe, as the file grows."""
    recording: IO[bytes] | None = None
    with pipe_path.open("wb", buffering=0) as pipe:
        while True:
            if recording and (samples := recording.read()):
                pipe.write(samples)
            elif path := min(directory.glob("*.wav"), default=None):
                if recording:
                    recording.close()
                time.sleep(RECORDING_DELAY_S)
                recording = path.open("rb")
                recording.seek(WAVE_HEADER_BYTES)
                path.unlink()
            else:
                time.sleep(0.01)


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
        channel = Channel(self.directory, AUDIO_FORMATS[program], hears)
        start_modem = {"direwolf": self.start_direwolf, "mercury": self.start_mercury, "ardop": self.start_ardop}
        for index in range(len(hears)):
            start_modem[program](index, mode)
        if not wait_until(lambda: all(is_listening(get_port(profile, i)) for i in range(len(hears))), START_TIMEOUT_S):
            raise SystemExit(f"a modem did not open its port; see {self.directory}/modem*.log")
        return channel

    def start_direwolf(self, index: int, baud: str) -> None:
        # Dire Wolf reads samples from its standard input, and writes them only to ALSA, which can write to a file.
        home = self.directory / f"modem{index}"
        home.mkdir()
        (home / ".asoundrc").write_text(f'pcm.radio {{ type file; slave.pcm null; file "tx{index}"; format raw }}\n')
        sample_rate = AUDIO_FORMATS["direwolf"].sample_rate
        settings = ["ADEVICE stdin radio", f"ARATE {sample_rate}", "CHANNEL 0", f"MYCALL CAMP{index:02}"]
        settings += [f"MODEM {baud}", "AGWPORT 0", f"KISSPORT {FIRST_KISS_PORT + index}"]
        (home / "direwolf.conf").write_text("".join(f"{line}\n" for line in settings))
        with (self.directory / f"rx{index}").open("rb") as samples:
            command = ["direwolf", "-t", "0", "-q", "hd", "-c", str(home / "direwolf.conf")]
            self.start_process(f"modem{index}", command, samples, home)

    def start_mercury(self, index: int, mode: str) -> None:
        command = ["mercury", "-x", "fifo", "-i", f"rx{index}", "-o", f"tx{index}", "-m", str(MERCURY_MODES[mode])]
        ports = ["-b", str(FIRST_KISS_PORT + index), "-p", str(FIRST_CONTROL_PORT + 2 * index)]
        self.start_process(f"modem{index}", command + ports)

    def start_ardop(self, index: int, _bandwidth: str) -> None:
        # ALSA's file device would hold each frame back until its end, so the audio comes from the modem's recordings.
        home = self.directory / f"modem{index}"
        home.mkdir()
        device = f'type file; slave.pcm null; file "/dev/null"; infile "rx{index}"; format raw'
        (home / ".asoundrc").write_text(f"pcm.radio {{ {device} }}\n")
        threading.Thread(target=play_recordings, args=(home, self.directory / f"tx{index}"), daemon=True).start()
        command = [
            "ardopcf",
            "--writetxwav",
            "--logdir",
            str(home),
            "--hostcommands",
            f"MYCALL CAMP{index};CONSOLELOG 4",
        ]
        command += [str(get_port("ardop", index)), "radio", "null"]
        self.start_process(f"modem{index}", command, home=home)


def is_interface_up(name: str) -> bool:
    """A new namespace also has tunnel interfaces, which are down."""
    return bool(subprocess.check_output(["ip", "link", "show", "dev", name, "up"]))
