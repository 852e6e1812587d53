"""Step 1: prompts a pretrained model for the kinds of message that the corpus lacks."""

import argparse
import random
import time
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from generate_text import read_data_sections

MODEL_NAME = "HuggingFaceTB/SmolLM2-360M"
BATCH_SIZE = 96
EXAMPLE_COUNT = 6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives one SOURCE.txt for each section of prompts.txt")
    parser.add_argument("--seconds", type=float, default=900)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()

    random.seed(arguments.seed)
    torch.manual_seed(arguments.seed)
    tokenizer = AutoTokenizer.from_pretrained(MODEL_NAME, padding_side="left", pad_token="<|endoftext|>")
    model = AutoModelForCausalLM.from_pretrained(MODEL_NAME, dtype=torch.bfloat16)
    sections = read_data_sections("prompts.txt")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    deadline = time.monotonic() + arguments.seconds
    while time.monotonic() < deadline:
        source = random.choice(["everyday", "everyday", "field"])
        heading, *examples = sections[source]
        prompts = ["\n".join([heading, *random.sample(examples, EXAMPLE_COUNT), ""]) for _ in range(BATCH_SIZE)]
        inputs = tokenizer(prompts, return_tensors="pt", padding=True)
        outputs = model.generate(**inputs, do_sample=True, temperature=0.9, top_k=300, max_new_tokens=64)
        with (arguments.output_directory / f"{source}.txt").open("a", encoding="utf-8") as file:
            for text in tokenizer.batch_decode(outputs[:, inputs["input_ids"].shape[1] :]):
                # An empty line ends the list, and the last line is incomplete.
                lines = (text.split("<|")[0].replace("\n\n", "\n\0").split("\0")[0]).split("\n")[:-1]
                file.writelines(f"{line.strip()}\n" for line in lines if line.strip())


if __name__ == "__main__":
    main()
