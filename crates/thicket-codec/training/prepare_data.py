"""Step 2: trains the vocabulary, and writes the archive for the counts and the text that the grammars generate."""

import argparse
import re
from pathlib import Path

from corpus import ENGLISH_SOURCES, Sources, read_corpus, write_lines
from generate_variants import VariantGenerator
from parallel import RANK
from tokenization import join_messages, normalize_text, train_vocabulary


def generate_shard(seed: int, corpus: Sources) -> list[str]:
    town_names = set(re.findall(r"\b(?:in|of|near|from) ([A-Z][a-z]{3,})\b", " ".join(corpus["disaster-news"])))
    generator = VariantGenerator(seed, sorted(town_names), corpus)
    line_counts = {
        generator.generate_operational: 8_000,
        lambda: generator.rewrite_as_texting(generator.generate_sentence("conversation")): 5_000,
        generator.generate_phrases: 2_000,
        generator.generate_variant: 2_000,
        generator.generate_unknown_script: 2_500,
    }
    return [generate_line() for generate_line, line_count in line_counts.items() for _ in range(line_count)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path, help="one SOURCE.txt for each source, one message a line")
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--shard-count", type=int, default=1, help="for this machine")
    arguments = parser.parse_args()

    directory = arguments.work_directory
    directory.mkdir(parents=True, exist_ok=True)
    training, held_out = read_corpus(arguments.corpus_directory)
    generated = generate_shard(0, training)
    if not (directory / "vocabulary.txt").exists():
        # Each source has the weight in the vocabulary that it has in the network's training.
        strides = {"ubuntu-irc": 2} | {source: 2 for source in training if source not in ENGLISH_SOURCES}
        sample = [line for source, lines in training.items() for line in lines[:: strides.get(source, 1)]]
        sample += training["disaster-sms-orig"] + training["everyday"] * 2 + generated[:17_000]
        vocabulary = train_vocabulary([normalize_text(line) for line in sample])
        write_lines(directory / "vocabulary.txt", [token.hex() for token in vocabulary])
    human_sources = [source for source in training if source not in ("everyday", "field")]
    archive = [line for source in human_sources for line in training[source]]
    write_lines(directory / "archive.txt", archive + generated[:15_000])
    write_lines(directory / "held-out.txt", [line for source in human_sources for line in held_out[source]])
    seeds = (1 + RANK * arguments.shard_count + index for index in range(arguments.shard_count))
    lines = [normalize_text(line) for seed in seeds for line in generate_shard(seed, training)]
    (directory / "generated.messages").write_bytes(join_messages(lines))


if __name__ == "__main__":
    main()
