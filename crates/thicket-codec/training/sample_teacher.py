"""Step 4: samples messages from the teacher for a fixed time. The network learns from far more of them than exist."""

import argparse
import random
import time
from collections.abc import Iterator
from pathlib import Path

import torch
from tokenizers import Tokenizer
from torch import Tensor
from torch.nn import functional

from corpus import ENGLISH_SOURCES, ROW_TOKENS
from generate_text import TextGenerator
from teacher import FIRST_TEXT_TOKEN, HEAD_WIDTH, KEY_HEADS, LAYER_COUNT, NEWLINE_TOKEN, AdaptedLinear, Teacher
from tokenization import join_messages, normalize_text

# Relative numbers of messages.
SOURCE_WEIGHTS = {
    **{"ubuntu-irc": 27, "self-dialogue": 19, "cv-en": 13, "disaster-news": 11, "disaster-sms-en": 9},
    **{"everyday": 17, "field": 4},
}
# The share of a source's messages that is also written in texting style.
TEXTING_SHARES = {"everyday": 1.0, "self-dialogue": 0.3, "cv-en": 0.2}
# Messages are grouped by length for attention, at these limits, since most are short.
LENGTH_LIMITS = (8, 16, 32, 64, ROW_TOKENS)


def draw_tokens(logits: Tensor) -> Tensor:
    """Samples a block of 256 tokens and then a token within it, which needs few random numbers."""
    probabilities = logits.float().softmax(dim=-1).unflatten(-1, (-1, 256))
    blocks = torch.multinomial(probabilities.sum(dim=-1), 1)[:, 0]
    return blocks * 256 + torch.multinomial(probabilities[torch.arange(len(blocks)), blocks], 1)[:, 0]


def predict_tokens(teacher: Teacher, tokens: Tensor, positions: Tensor, caches: Tensor) -> Tensor:
    """Stores the key and value of each slot's token at its position in `caches`, and returns the next logits."""
    slots, group_indexes = torch.arange(len(tokens)), torch.bucketize(positions + 1, torch.tensor(LENGTH_LIMITS))
    groups = [(limit, slots[group_indexes == index]) for index, limit in enumerate(LENGTH_LIMITS)]
    masks = [(torch.arange(limit) <= positions[members, None])[:, None, None] for limit, members in groups]
    states, angles = teacher.embed_tokens(tokens), teacher.angles[positions]
    for layer, cache in zip(teacher.layers, caches, strict=True):
        queries, keys, values = layer.compute_heads(states, angles)
        cache[slots, positions] = torch.stack([keys, values], dim=1)
        queries = queries.unflatten(1, (KEY_HEADS, -1))
        attended = torch.empty_like(queries)
        for (limit, members), mask in zip(groups, masks, strict=True):
            if len(members):
                keys, values = cache[:, :limit].index_select(0, members).permute(2, 0, 3, 1, 4)
                attended[members] = functional.scaled_dot_product_attention(queries[members], keys, values, mask)
        states = layer.update_states(states, attended.flatten(1, 2))
    return teacher.compute_logits(states)


@torch.no_grad()
def generate_messages(teacher: Teacher, slot_count: int) -> Iterator[list[int]]:
    """Yields messages, each with its start token. A slot whose message ends starts another."""
    weights = [SOURCE_WEIGHTS[source] for source in ENGLISH_SOURCES]
    caches = torch.zeros(LAYER_COUNT, slot_count, ROW_TOKENS, 2, KEY_HEADS, HEAD_WIDTH, dtype=torch.bfloat16)
    messages = [random.choices(range(len(weights)), weights) for _ in range(slot_count)]
    while True:
        tokens, positions = torch.tensor([(message[-1], len(message) - 1) for message in messages]).T
        for message, token in zip(
            messages, draw_tokens(predict_tokens(teacher, tokens, positions, caches)).tolist(), strict=True
        ):
            if token < FIRST_TEXT_TOKEN or token == NEWLINE_TOKEN or len(message) == ROW_TOKENS:
                yield message.copy()
                message[:] = random.choices(range(len(weights)), weights)
            else:
                message.append(token)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pretrained_directory", type=Path)
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("output", type=Path, help="a file named *.messages in the work directory, which is extended")
    parser.add_argument("--seconds", type=float, default=900)
    parser.add_argument("--slot-count", type=int, default=256)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()

    deadline = time.monotonic() + arguments.seconds
    torch.set_num_threads(1)
    teacher = Teacher(arguments.pretrained_directory)
    teacher.load_state_dict(torch.load(arguments.checkpoint))
    for module in teacher.modules():
        if isinstance(module, AdaptedLinear):
            module.merge_adapter()
    tokenizer = Tokenizer.from_file(str(arguments.pretrained_directory / "tokenizer.json"))
    random.seed(arguments.seed)
    torch.manual_seed(arguments.seed)
    generator = TextGenerator(arguments.seed, ["Goma", "Jacmel", "Sukkur", "Tacloban"])
    with arguments.output.open("ab", buffering=0) as file:
        for start_token, *tokens in generate_messages(teacher, arguments.slot_count):
            lines = [tokenizer.decode(tokens).strip()]
            if random.random() < TEXTING_SHARES.get(ENGLISH_SOURCES[start_token], 0):
                lines.append(generator.rewrite_as_texting(lines[0]))
            file.write(join_messages([normalize_text(line) for line in lines if line and "\ufffd" not in line]))
            if time.monotonic() > deadline:
                break


if __name__ == "__main__":
    main()
