"""Step 3: fine-tunes the pretrained model on the English sources, for a fixed time."""

import argparse
import math
import random
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import torch
from tokenizers import Tokenizer
from torch import Tensor

from corpus import ENGLISH_SOURCES, Sources, concatenate_sequences, cut_rows, read_corpus
from parallel import PROCESS_COUNT, RANK, WORKER_COUNT, iterate_steps
from teacher import FIRST_TEXT_TOKEN, Teacher


def tokenize_messages(tokenizer: Tokenizer, messages: list[tuple[str, str]]) -> Tensor:
    """Returns the rows for pairs of a source and a line."""
    encodings = tokenizer.encode_batch([line for _, line in messages])
    pairs = zip(messages, encodings, strict=True)
    return cut_rows(concatenate_sequences([[ENGLISH_SOURCES.index(source), *code.ids] for (source, _), code in pairs]))


def draw_batches(tokenizer: Tokenizer, corpus: Sources, worker: int) -> Iterator[Tensor]:
    """Yields one worker's share of each epoch. An epoch has only half of the largest source."""
    generator = random.Random(0)
    for epoch in range(1000):
        sources = corpus | {"ubuntu-irc": corpus["ubuntu-irc"][epoch % 2 :: 2]}
        messages = [(source, line) for source in ENGLISH_SOURCES for line in sources[source]]
        generator.shuffle(messages)
        yield from tokenize_messages(tokenizer, messages[RANK::PROCESS_COUNT][worker::WORKER_COUNT]).split(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("pretrained_directory", type=Path, help="a download of HuggingFaceTB/SmolLM2-135M")
    parser.add_argument("output", type=Path)
    parser.add_argument("--seconds", type=float, default=240)
    parser.add_argument("--learning-rate", type=float, default=0.0006)
    arguments = parser.parse_args()

    torch.manual_seed(0)
    teacher = Teacher(arguments.pretrained_directory)
    tokenizer = Tokenizer.from_file(str(arguments.pretrained_directory / "tokenizer.json"))
    training, held_out = read_corpus(arguments.corpus_directory)
    parameters = list(teacher.parameters())
    weights = [parameter.data for parameter in parameters]
    groups = [{"params": [weight for weight in weights if weight.ndim == count]} for count in (1, 2)]
    optimizer = torch.optim.AdamW(groups, betas=(0.8, 0.95), weight_decay=0, fused=True)
    batches = partial(draw_batches, tokenizer, training)
    for step, progress, gradients in iterate_steps(parameters, teacher, batches, arguments.seconds):
        learning_rate = arguments.learning_rate * min(step / 15, 1 - progress)
        optimizer.param_groups[0]["lr"], optimizer.param_groups[1]["lr"] = learning_rate / 4, learning_rate
        for weight, gradient in zip(weights, gradients, strict=True):
            weight.grad = gradient
        optimizer.step()
    torch.save(teacher.state_dict(), arguments.output)
    for source in ENGLISH_SOURCES[RANK::PROCESS_COUNT]:
        rows = tokenize_messages(tokenizer, [(source, line) for line in held_out[source]])
        with torch.no_grad(), torch.autocast("cpu", torch.bfloat16):
            bits = sum(float(teacher(batch)) for batch in rows.split(16)) / math.log(2)
        print(f"{source}: {bits / int((rows[:, 1:] < FIRST_TEXT_TOKEN).sum()):.1f} bits a message, with its end")


if __name__ == "__main__":
    main()
