"""Step 2: trains the network for a fixed time."""

import argparse
import json
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.nn import functional

from dataset import DEVICE, Dataset, split_into_batches
from network import Network
from optimizer import Optimizer
from quantization import use_quantized_weights
from tokenization import PADDING

# Keeps half-precision gradients above the underflow threshold.
LOSS_SCALE = 4096.0


def enable_half_precision() -> torch.autocast:
    return torch.autocast(DEVICE, torch.float16 if DEVICE == "cuda" else torch.bfloat16)


def compute_loss(network: Network, batch: Tensor) -> Tensor:
    """Returns the summed cross-entropy of the tokens of `batch`, in nats."""
    with enable_half_precision():
        logits = network(batch[:, :-1].clamp(min=0)).flatten(0, 1)
        return functional.cross_entropy(logits, batch[:, 1:].flatten(), ignore_index=PADDING, reduction="sum")


@torch.no_grad()
def measure_validation_bits(network: Network, dataset: Dataset) -> dict[str, float]:
    """Returns the cross-entropy of each validation file in bits a line, without the end of the line."""
    results = {}
    for name in dataset.validation_names:
        total = sum(compute_loss(network, batch).item() for batch in split_into_batches(dataset.rows[name], 32_768))
        results[name] = round(total / math.log(2) / len(dataset.rows[name]), 2)
    return results


def accumulate_gradients(network: Network, batches: list[Tensor], executor: ThreadPoolExecutor) -> None:
    """Sets the gradient of each parameter. One thread for each batch tolerates a busy machine; OpenMP does not."""
    parameters, scale = list(network.parameters()), LOSS_SCALE / sum(batch.numel() for batch in batches)
    results = executor.map(lambda batch: torch.autograd.grad(compute_loss(network, batch) * scale, parameters), batches)
    network.zero_grad()
    for gradients in results:
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient.clone() if parameter.grad is None else parameter.grad.add_(gradient)


def train_network(network: Network, dataset: Dataset, arguments: argparse.Namespace) -> None:
    optimizer, executor = Optimizer(network, arguments.weight_decay), ThreadPoolExecutor(arguments.threads)
    start_time, step_count, progress = time.monotonic(), 0, 0.0
    while progress < 1:
        all_batches = split_into_batches(dataset.draw_epoch(arguments.noisy_share), arguments.batch_tokens)
        while progress < 1 and (batches := list(islice(all_batches, arguments.threads))):
            with use_quantized_weights(network, arguments.quantize):
                accumulate_gradients(network.train(), batches, executor)
            step_count += 1
            if nn.utils.clip_grad_norm_(network.parameters(), LOSS_SCALE).isfinite():
                optimizer.apply_gradients(arguments.learning_rate * min(step_count / 15, 1 - progress))
            progress = (time.monotonic() - start_time) / arguments.seconds
        torch.save(network.state_dict(), arguments.output)
        with use_quantized_weights(network, arguments.quantize):
            print(f"step {step_count}, {progress:.0%}: {measure_validation_bits(network.eval(), dataset)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--options", type=json.loads, default={}, help="constructor arguments, as a JSON object")
    parser.add_argument("--initial-weights", type=Path, help="a checkpoint to continue from")
    parser.add_argument("--quantize", action="store_true", help="train for 4-bit weights")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--learning-rate", type=float, default=0.002)
    parser.add_argument("--weight-decay", type=float, default=0.2)
    parser.add_argument("--noisy-share", type=float, default=0.0)
    parser.add_argument("--batch-tokens", type=int, default=4096, help="tokens for each thread and step")
    parser.add_argument("--threads", type=int, default=10)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()

    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    random.seed(arguments.seed)
    torch.manual_seed(arguments.seed)
    dataset = Dataset(arguments.work_directory)
    network = Network(len(dataset.vocabulary), **arguments.options).to(DEVICE)
    if arguments.initial_weights:
        network.load_state_dict(torch.load(arguments.initial_weights, map_location=DEVICE))
    train_network(network, dataset, arguments)


if __name__ == "__main__":
    main()
