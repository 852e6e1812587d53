"""Step 5: trains the network for a fixed time, on the corpus and this machine's `*.messages` files."""

import argparse
import copy
import json
import math
import random
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import torch
from torch import Tensor
from torch.nn import functional

from corpus import ENGLISH_SOURCES, ROW_TOKENS, Sources, cut_rows, read_corpus
from network import Network, round_weights
from optimizer import Optimizer
from parallel import PROCESS_COUNT, RANK, WORKER_COUNT, iterate_steps, print_once, sum_scalars
from tokenization import START_TOKEN, GreedyTokenizer, join_messages, normalize_text, read_vocabulary

REPORT_COUNT = 10
# Each epoch has this many copies of a source. The teacher's samples stand in for more copies of the English ones.
ENGLISH_COPIES, OTHER_COPIES = 1, 3
# In these shares of the copies, tokens are split at random, which delays memorization.
SPLIT_SHARE, SPLIT_RATE = 0.5, 0.15


def tokenize_lines(tokenizer: GreedyTokenizer, lines: list[str], skip_rate: float = 0.0) -> Tensor:
    return tokenizer.tokenize_messages(join_messages([normalize_text(line) for line in lines]), skip_rate)


def draw_epoch(tokenizer: GreedyTokenizer, corpus: Sources, work_directory: Path, worker: int) -> Tensor:
    """Returns shuffled rows of one worker's share of the corpus and of the files, which may grow during training."""
    generated = b"".join(path.read_bytes() for path in work_directory.glob("*.messages")).split(b"\xff")
    generated = generated[1 + worker :: WORKER_COUNT]
    streams = [tokenizer.tokenize_messages(b"\xff" + b"\xff".join(random.sample(generated, len(generated))))]
    for source, lines in corpus.items():
        for _ in range(ENGLISH_COPIES if source in ENGLISH_SOURCES else OTHER_COPIES):
            share = lines[RANK::PROCESS_COUNT][worker::WORKER_COUNT]
            is_split = source not in ENGLISH_SOURCES and random.random() < SPLIT_SHARE
            streams.append(tokenize_lines(tokenizer, random.sample(share, len(share)), SPLIT_RATE * is_split))
    rows = cut_rows(torch.cat(streams))
    return rows[random.sample(range(len(rows)), len(rows))].long()


def draw_batches(
    tokenizer: GreedyTokenizer, corpus: Sources, work_directory: Path, row_count: int, worker: int
) -> Iterator[Tensor]:
    while True:
        rows = draw_epoch(tokenizer, corpus, work_directory, worker)
        if worker == 0:
            print_once(f"an epoch has {rows.numel() * PROCESS_COUNT * WORKER_COUNT} tokens")
        yield from rows.split(row_count)[:-1]


@torch.no_grad()
def measure_bits(network: Network, validation: dict[str, Tensor]) -> dict[str, float]:
    """Returns the cross-entropy of each source in bits a message, without its end."""
    totals = torch.zeros(len(validation))
    with torch.autocast("cpu", torch.bfloat16):
        for index, stream in enumerate(validation.values()):
            rows = cut_rows(functional.pad(stream.long(), (0, ROW_TOKENS), value=START_TOKEN))[RANK::PROCESS_COUNT]
            if len(rows):
                totals[index] = network(rows) / math.log(2) / (stream == START_TOKEN).sum()
    return {source: round(bits, 1) for source, bits in zip(validation, sum_scalars(totals).tolist(), strict=True)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--options", type=json.loads, default={}, help="constructor arguments, as a JSON object")
    parser.add_argument("--initial-weights", type=Path, help="a checkpoint to continue from")
    parser.add_argument("--seconds", type=float, default=1500)
    parser.add_argument("--learning-rate", type=float, default=0.003)
    parser.add_argument("--weight-decay", type=float, default=0.2)
    parser.add_argument("--batch-rows", type=int, default=8, help="for each worker")
    arguments = parser.parse_args()

    torch.set_num_threads(1)
    tokenizer = GreedyTokenizer(read_vocabulary(arguments.work_directory))
    training, held_out = read_corpus(arguments.corpus_directory)
    validation = {source: tokenize_lines(tokenizer, lines) for source, lines in held_out.items()}

    torch.manual_seed(0)
    network = Network(**arguments.options)
    if arguments.initial_weights:
        network.load_state_dict(torch.load(arguments.initial_weights))
    # Gradients are computed at the rounded weights and applied to the exact ones: the straight-through estimator.
    rounded = copy.deepcopy(network)
    for parameter in rounded.parameters():
        parameter.data = round_weights(parameter.data).bfloat16() if parameter.ndim == 2 else parameter.data
    evaluated = copy.deepcopy(rounded.share_memory()).eval()
    evaluated.load_state_dict(rounded.state_dict(), assign=True)
    for block in rounded.blocks:
        block.compile(dynamic=False)
    for name in ("embed_tokens", "compute_loss"):
        setattr(rounded, name, torch.compile(getattr(rounded, name), dynamic=False))

    optimizer, report_count = Optimizer(network, arguments.weight_decay), 0
    batches = partial(draw_batches, tokenizer, training, arguments.work_directory, arguments.batch_rows)
    pairs = list(zip(network.parameters(), rounded.parameters(), strict=True))
    for step, progress, gradients in iterate_steps(list(rounded.parameters()), rounded, batches, arguments.seconds):
        for (exact, _), gradient in zip(pairs, gradients, strict=True):
            exact.grad = gradient
        optimizer.apply_gradients(arguments.learning_rate * min(step / 40, 1, (1 - progress) / 0.8))
        for exact, parameter in pairs:
            parameter.data.copy_(round_weights(exact.data) if exact.ndim == 2 else exact.data)
        if progress * REPORT_COUNT >= report_count + 1:
            report_count += 1
            print_once(json.dumps(measure_bits(evaluated, validation), separators=(",", ":")))
            torch.save(network.state_dict(), arguments.output)
    print_once(json.dumps(measure_bits(evaluated, validation), separators=(",", ":")))
    torch.save(network.state_dict(), arguments.output)


if __name__ == "__main__":
    main()
