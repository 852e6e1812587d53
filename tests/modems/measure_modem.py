"""Measures the figures of a modem profile: the time of a frame alone and within a burst, on an idle channel."""

import argparse
import json
import socket
import tempfile
import time
from pathlib import Path

import numpy as np
from modems import FIRST_KISS_PORT, KISS_PROFILES, Rig

FRAME_END = b"\xc0"
IMMEDIATE_ACCESS = b"\xc0\x02\xff\xc0\xc0\x03\x00\xc0"


def time_frames(sender: socket.socket, receiver: socket.socket, frame_bytes: int, frame_count: int) -> list[float]:
    """Offers the frames at once, and returns the time at which each arrives."""
    # These values need no KISS escape.
    frames = np.random.default_rng(frame_bytes).choice(
        np.setdiff1d(range(256), [0xC0, 0xDB]), (frame_count, frame_bytes)
    )
    start_s, received, arrivals_s = time.monotonic(), b"", list[float]()
    sender.sendall(b"".join(FRAME_END + bytes([0, *frame]) + FRAME_END for frame in frames))
    while len(arrivals_s) < frame_count:
        received += receiver.recv(4096)
        arrivals_s += [round(time.monotonic() - start_s, 2)] * (received.count(FRAME_END) // 2 - len(arrivals_s))
    return arrivals_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=KISS_PROFILES)
    parser.add_argument("--frame-bytes", type=int, default=123)
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory() as directory, Rig(Path(directory)) as rig:
        channel = rig.start_modems(arguments.profile, ~np.eye(2, dtype=bool))
        sender, receiver = (socket.create_connection(("127.0.0.1", FIRST_KISS_PORT + index), 60) for index in range(2))
        if arguments.profile.startswith("direwolf"):
            sender.sendall(IMMEDIATE_ACCESS)
        for frame_bytes, frame_count in [(20, 1), (arguments.frame_bytes, 1), (arguments.frame_bytes, 6)]:
            time.sleep(3)
            start_s = time.monotonic()
            arrivals_s = time_frames(sender, receiver, frame_bytes, frame_count)
            time.sleep(1)
            transmissions = (item for item in channel.transmissions if item.start_s > start_s - 1)
            keyed_s = [[round(item.start_s - start_s, 2), round(item.end_s - start_s, 2)] for item in transmissions]
            print(json.dumps({"frame_bytes": frame_bytes, "keyed_s": keyed_s, "arrivals_s": arrivals_s}), flush=True)


if __name__ == "__main__":
    main()
