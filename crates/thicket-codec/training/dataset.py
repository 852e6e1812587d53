"""Loads the output of `prepare_data.py` and draws batches from it."""

import random
from collections.abc import Iterator
from pathlib import Path

import torch
from torch import Tensor

from tokenization import PADDING, GreedyTokenizer, TextPool

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
# Lines drawn from each generated pool in an epoch, as a fraction of the corpus's line count.
GENERATED_SHARES = {"operational": 0.07, "texting": 0.2}
# The first input of a row. Neither token can start a text, since UTF-8 never uses the bytes 0xfe and 0xff.
START_TOKEN, NOISY_START_TOKEN = b"\xff", b"\xfe"


class Dataset:
    """Produces rows that hold a start token, the tokens of one line, and padding."""

    def __init__(self, work_directory: Path) -> None:
        self.vocabulary = [bytes.fromhex(line) for line in (work_directory / "vocabulary.txt").read_text().split()]
        self.tokenizer = GreedyTokenizer(self.vocabulary, DEVICE)
        self.validation_names = sorted(path.stem for path in work_directory.glob("validation*.txt"))
        self.pools = {
            name: TextPool.from_bytes((work_directory / f"{name}.txt").read_bytes(), DEVICE)
            for name in ["general", "disaster", *GENERATED_SHARES, *self.validation_names]
        }
        self.rows = {name: self.tokenize_pool(name, skip_rate=0.0) for name in self.pools}

    def tokenize_pool(self, name: str, skip_rate: float) -> Tensor:
        pool = self.pools[name]
        start_token = self.vocabulary.index(NOISY_START_TOKEN if skip_rate > 0 else START_TOKEN)
        rows = self.tokenizer.tokenize_lines(pool.data, pool.starts, skip_rate)
        return torch.nn.functional.pad(rows, (1, 0), value=start_token)

    def draw_epoch(self, noisy_share: float) -> Tensor:
        """Returns the corpus, with the disaster lines twice, and a fresh sample of generated text.

        A share `noisy_share` of the corpus is split into shorter tokens at random, which teaches spelling. Those rows
        have their own start token, so the network wastes no probability on such splits in other rows.
        """
        parts = []
        for name in ["general", "disaster", "disaster"]:
            rows = self.rows[name]
            if noisy_share > 0:
                is_noisy = torch.rand(len(rows), 1, device=DEVICE) < noisy_share
                rows = torch.where(is_noisy, self.tokenize_pool(name, skip_rate=0.2), rows)
            parts.append(rows)
        line_count = len(parts[0]) + len(parts[1])
        for name, share in GENERATED_SHARES.items():
            rows = self.rows[name]
            parts.append(rows[torch.randint(len(rows), (int(line_count * share),), device=DEVICE)])
        return torch.cat(parts)


def split_into_batches(rows: Tensor, token_count: int) -> Iterator[Tensor]:
    """Yields batches of about `token_count` tokens in random order. The rows of a batch have similar lengths."""
    lengths = (rows != PADDING).sum(dim=1)
    order = (lengths * (1 + 0.2 * torch.rand(len(rows), device=rows.device))).argsort(descending=True)
    rows, sorted_lengths = rows[order], lengths[order].cpu().numpy()
    spans, start = [], 0
    while start < len(rows):
        end = start + max(2, token_count // max(8, int(sorted_lengths[start : start + 64].max())))
        spans.append((start, end, int(sorted_lengths[start:end].max())))
        start = end
    random.shuffle(spans)
    for start, end, width in spans:
        yield rows[start:end, :width].long()
