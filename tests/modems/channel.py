"""One half-duplex audio channel that joins software modems through named pipes, in real time."""

import fcntl
import os
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np

TICK_S = 0.02
# Amplitudes, relative to full scale.
NOISE_LEVEL, SIGNAL_GAIN = 0.01, 0.4
# A transmission ends after this much silence.
RELEASE_S = 0.1


@dataclass(frozen=True)
class AudioFormat:
    sample_rate: int
    sample_type: str
    # A modem's writes block when this many bytes wait, as on a sound card.
    buffer_bytes: int


@dataclass
class Transmission:
    station: int
    start_s: float
    end_s: float
    # Whether some station heard it together with another one, or was itself transmitting.
    has_collided: bool = False


class Channel:
    """Station `i` reads `rx{i}` and writes `tx{i}` in `directory`. It hears station `j` if `hears[i, j]`."""

    def __init__(self, directory: Path, audio_format: AudioFormat, hears: np.ndarray) -> None:
        self.directory, self.audio_format, self.hears = directory, audio_format, hears
        self.transmit_pipes, self.receive_pipes = (
            [self.create_pipe(f"{direction}{index}") for index in range(len(hears))] for direction in ("tx", "rx")
        )
        for pipe in self.transmit_pipes:
            fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, audio_format.buffer_bytes)
        self.transmissions: list[Transmission] = []
        # How far the channel fell behind real time. Above a few tenths of a second, the machine is too busy.
        self.max_lag_s = 0.0
        threading.Thread(target=self.carry_audio, daemon=True).start()

    def create_pipe(self, name: str) -> int:
        os.mkfifo(self.directory / name)
        return os.open(self.directory / name, os.O_RDWR | os.O_NONBLOCK)

    def carry_audio(self) -> None:
        sample_type, generator = np.dtype(self.audio_format.sample_type), np.random.default_rng(0)
        full_scale, sample_count = np.iinfo(sample_type).max, round(self.audio_format.sample_rate * TICK_S)
        latest: dict[int, Transmission] = {}
        tick_s = time.monotonic()
        while True:
            sent = np.zeros((len(self.hears), sample_count))
            for samples, pipe in zip(sent, self.transmit_pipes, strict=True):
                with suppress(BlockingIOError):
                    values = np.frombuffer(os.read(pipe, sample_count * sample_type.itemsize), sample_type)
                    samples[: len(values)] = values / full_scale
            is_keyed: np.ndarray = np.count_nonzero(sent, axis=1) > 0
            signal_counts = self.hears.astype(int) @ is_keyed + is_keyed
            for station in map(int, np.flatnonzero(is_keyed)):
                if station not in latest or tick_s - latest[station].end_s > RELEASE_S:
                    latest[station] = Transmission(station, tick_s, tick_s)
                    self.transmissions.append(latest[station])
                latest[station].end_s = tick_s + TICK_S
                latest[station].has_collided |= bool((signal_counts[self.hears[:, station]] > 1).any())
            # A radio that transmits receives nothing.
            received = SIGNAL_GAIN * np.einsum("ij,jk", self.hears & ~is_keyed[:, None], sent)
            received += generator.normal(0, NOISE_LEVEL, received.shape)
            for samples, pipe in zip(received.clip(-1, 1) * full_scale, self.receive_pipes, strict=True):
                with suppress(BlockingIOError):
                    os.write(pipe, samples.astype(sample_type).tobytes())
            tick_s += TICK_S
            self.max_lag_s = max(self.max_lag_s, time.monotonic() - tick_s)
            time.sleep(max(0, tick_s - time.monotonic()))

    def summarize_interval(self, start_s: float, end_s: float) -> dict[str, float]:
        transmissions = [item for item in self.transmissions if item.end_s > start_s and item.start_s < end_s]
        busy_s, covered_s = 0.0, start_s
        for item in transmissions:
            busy_s += max(0, min(item.end_s, end_s) - max(item.start_s, covered_s))
            covered_s = max(covered_s, item.end_s)
        return {
            "duration_s": round(end_s - start_s),
            "busy_share": round(busy_s / (end_s - start_s), 3),
            "transmissions": len(transmissions),
            "collided": sum(item.has_collided for item in transmissions),
        }

    def find_busiest_station(self, start_s: float) -> int:
        airtimes_s = np.zeros(len(self.hears))
        for item in self.transmissions:
            airtimes_s[item.station] += (item.end_s - item.start_s) * (item.start_s >= start_s)
        return int(airtimes_s.argmax())
