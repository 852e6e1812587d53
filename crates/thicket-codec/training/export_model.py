"""Step 3: quantizes the network and writes a model file with zero mixer weights and no counts."""

import argparse
import math
import struct
from pathlib import Path

import torch
from blake3 import blake3
from torch import Tensor

from quantization import quantize_to_levels

# These mirror the constants in `src/`.
SIGNATURE = b"THKTEXT1"
BLOCK_ROWS = 64
FRACTION_BITS = 10
SCALE_BITS = 24
MIXER_WEIGHT_COUNT = 1744


def pack_fixed_point(values: Tensor, fraction_bits: int) -> bytes:
    return struct.pack(f"<{len(values)}i", *(values * 2**fraction_bits).round().long().tolist())


def pack_embedding(matrix: Tensor) -> bytes:
    scales = (matrix.abs().amax(dim=1) / 127).clamp(min=2.0**-SCALE_BITS)
    return (matrix / scales[:, None]).round().to(torch.int8).numpy().tobytes() + pack_fixed_point(scales, SCALE_BITS)


def pack_layer(matrix: Tensor, biases: Tensor, gains: Tensor | float = 1.0) -> bytes:
    """Packs a layer in the block order of `src/kernel.rs`, with its outputs multiplied by `gains`."""
    levels, scales = quantize_to_levels(matrix)
    nibbles = levels.int().reshape(-1, 4, BLOCK_ROWS // 4, matrix.shape[1] // 2, 2).permute(0, 3, 2, 4, 1)
    lanes = (nibbles << torch.tensor([0, 4, 8, 12])).sum(dim=-1).numpy().astype("<u2").tobytes()
    return lanes + pack_fixed_point(scales[:, 0] * gains, SCALE_BITS) + pack_fixed_point(biases * gains, FRACTION_BITS)


def pack_network(weights: dict[str, Tensor]) -> bytes:
    token_width = weights["token_embedding.weight"].shape[1]
    pair_count, pair_width = weights["pair_embedding.weight"].shape
    state_width = weights["lstm.weight_hh_l0"].shape[1]
    output_width, hidden_width = weights["projection.weight"].shape
    header = struct.pack("<6I40x", pair_count, token_width, pair_width, state_width, hidden_width, output_width)
    # The codec works in base 2, and computes the tanh of the third gate as 2 * sigmoid(2 * x) - 1.
    log2_e = math.log2(math.e)
    gate_gains = torch.tensor([1.0, 1.0, 2.0, 1.0]).repeat_interleave(state_width) * log2_e
    gate_matrix = torch.cat([weights["lstm.weight_ih_l0"], weights["lstm.weight_hh_l0"]], dim=1)
    gate_biases = weights["lstm.bias_ih_l0"] + weights["lstm.bias_hh_l0"]
    parts = [
        header,
        pack_embedding(weights["token_embedding.weight"]),
        pack_embedding(weights["pair_embedding.weight"]),
        pack_layer(gate_matrix, gate_biases, gate_gains),
        pack_layer(weights["hidden.weight"], weights["hidden.bias"]),
        pack_layer(weights["projection.weight"], weights["projection.bias"]),
        pack_layer(weights["output.weight"], weights["output.bias"], log2_e),
    ]
    return b"".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("output", type=Path)
    arguments = parser.parse_args()

    tokens = [bytes.fromhex(line) for line in (arguments.work_directory / "vocabulary.txt").read_text().split()]
    sections = [
        b"".join(struct.pack("15sB", token, len(token)) for token in tokens),
        pack_network(torch.load(arguments.checkpoint, map_location="cpu")),
        bytes(4 * MIXER_WEIGHT_COUNT),
        b"",
    ]
    contents = struct.pack("<4I8x", *map(len, sections)) + b"".join(sections)
    arguments.output.write_bytes(SIGNATURE + blake3(contents).digest() + contents)


if __name__ == "__main__":
    main()
