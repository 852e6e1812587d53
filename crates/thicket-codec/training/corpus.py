"""Reads the corpus, and packs token sequences into training rows."""

from collections.abc import Sequence
from itertools import chain
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

# Mirrors `CONTEXT_TOKENS` in `src/network/transformer.rs`.
ROW_TOKENS = 128
ENGLISH_SOURCES = ("cv-en", "disaster-news", "disaster-sms-en", "everyday", "field", "self-dialogue", "ubuntu-irc")
# One block of lines in 50 is held out. Contiguous blocks keep conversations together.
BLOCK_LINES, HELD_OUT_PERIOD = 25, 50

Sources = dict[str, list[str]]


def read_lines(path: Path) -> list[str]:
    return [line for line in path.read_text(encoding="utf-8-sig").split("\n") if line]


def write_lines(path: Path, lines: Sequence[str]) -> None:
    path.write_bytes("".join(f"{line}\n" for line in lines).encode())


def read_corpus(directory: Path) -> tuple[Sources, Sources]:
    """Returns the training lines and the held-out lines of each `SOURCE.txt` in `directory`."""
    training: Sources = {}
    held_out: Sources = {}
    for path in sorted(directory.glob("*.txt")):
        for index, line in enumerate(dict.fromkeys(read_lines(path))):
            is_held_out = index // BLOCK_LINES % HELD_OUT_PERIOD == 1
            (held_out if is_held_out else training).setdefault(path.stem, []).append(line)
    return training, held_out


def concatenate_sequences(sequences: Sequence[Sequence[int]]) -> Tensor:
    return torch.from_numpy(np.fromiter(chain.from_iterable(sequences), np.int64))


def cut_rows(stream: Tensor) -> Tensor:
    """Returns rows of `ROW_TOKENS` inputs and one further target. Drops the incomplete last row."""
    return stream.unfold(0, ROW_TOKENS + 1, ROW_TOKENS)


def build_attention_mask(is_start: Tensor) -> Tensor:
    """Lets each position of a row attend to itself and the earlier positions of its own message."""
    message_indexes = is_start.cumsum(dim=1)
    return (message_indexes[:, :, None] == message_indexes[:, None, :]).tril()[:, None]


def compute_rotary_angles(head_width: int, base: float) -> Tensor:
    """Returns the angles of rotary position embedding, of shape (ROW_TOKENS, head_width / 2)."""
    return torch.outer(torch.arange(ROW_TOKENS), base ** (-torch.arange(0, head_width, 2) / head_width))


def rotate_heads(heads: Tensor, angles: Tensor) -> Tensor:
    """Rotates component `i` of each head with component `i + head_width / 2`."""
    first, second = heads.chunk(2, dim=-1)
    cosines, sines = angles.cos(), angles.sin()
    return torch.cat([first * cosines - second * sines, second * cosines + first * sines], dim=-1).to(heads.dtype)
