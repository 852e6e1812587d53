"""Step 1: splits the corpus, generates text, and trains the vocabulary."""

import argparse
import re
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from generate_text import TextGenerator
from tokenization import normalize_text, train_vocabulary

VOCABULARY_SIZE = 2048
SHARD_LINE_COUNT = 10_000
# Of every 5,000 lines of a source, the last 100 are held out. Contiguous blocks keep conversations together.
SPLIT_PERIOD, HELD_OUT_COUNT = 5_000, 100


def generate_shard(seed: int, town_names: list[str], chat_lines: list[str]) -> dict[str, list[str]]:
    generator = TextGenerator(seed, town_names)
    operational, texting = [], []
    for _ in range(SHARD_LINE_COUNT):
        operational.append(normalize_text(generator.generate_operational()))
        parts = [
            generator.generate_sentence("conversation")
            if generator.random.random() < 0.4
            else generator.random.choice(chat_lines)
            for _ in range(generator.random.choice([1, 1, 1, 2]))
        ]
        texting.append(normalize_text(generator.rewrite_as_texting(" ".join(parts))))
    return {"operational": operational, "texting": texting}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path, help="one SOURCE.txt for each source, one message a line")
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--shard-count", type=int, default=64)
    arguments = parser.parse_args()

    pools: dict[str, list[str]] = {"general": [], "disaster": [], "operational": [], "texting": []}
    held_out: list[str] = []
    archive: list[str] = []
    chat_lines: list[str] = []
    town_names: set[str] = set()
    for path in sorted(arguments.corpus_directory.glob("*.txt")):
        lines: list[str] = []
        for index, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines()):
            (held_out if index % SPLIT_PERIOD >= SPLIT_PERIOD - HELD_OUT_COUNT else lines).append(line)
        archive += lines
        pools["disaster" if path.stem.startswith("disaster") else "general"] += map(normalize_text, lines)
        if path.stem == "disaster-news":
            town_names.update(re.findall(r"\b(?:in|of|near|from) ([A-Z][a-z]{3,})\b", " ".join(lines)))
        stride = {"self-dialogue": 2, "ubuntu-irc": 4, "cv-en": 1, "disaster-sms-en": 2}.get(path.stem)
        if stride:
            sentences = (sentence for line in lines[::stride] for sentence in re.split(r"(?<=[.?!]) ", line))
            chat_lines += (re.sub(r'^\S+[:,] |"', "", sentence) for sentence in sentences if 8 < len(sentence) < 80)
    if not town_names or not chat_lines:
        parser.error(f"{arguments.corpus_directory} lacks disaster-news.txt or an English chat source")

    generate = partial(generate_shard, town_names=sorted(town_names), chat_lines=chat_lines)
    with ProcessPoolExecutor() as executor:
        for shard in executor.map(generate, range(arguments.shard_count)):
            for name, lines in shard.items():
                pools[name] += lines
    sample = pools["general"][::3] + pools["disaster"] + pools["operational"][:10_000] + pools["texting"][:20_000]
    vocabulary = train_vocabulary(sample, VOCABULARY_SIZE)

    generator = TextGenerator(arguments.shard_count, sorted(town_names))
    archive += (generator.generate_operational() for _ in range(15_000))
    archive += (generator.rewrite_as_texting(generator.generate_sentence("conversation")) for _ in range(15_000))

    outputs = pools | {
        "archive": archive,
        "validation": [normalize_text(line) for line in held_out],
        "held-out": held_out,
        "vocabulary": [token.hex() for token in vocabulary],
    }
    arguments.work_directory.mkdir(parents=True, exist_ok=True)
    for name, lines in outputs.items():
        (arguments.work_directory / f"{name}.txt").write_bytes("".join(f"{line}\n" for line in lines).encode())


if __name__ == "__main__":
    main()
