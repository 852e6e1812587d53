"""Step 6: packs the network into a model file with zero mixer weights and no counts."""

import argparse
import math
import struct
from pathlib import Path

import torch
from blake3 import blake3
from torch import Tensor

from network import Network, quantize_to_levels
from tokenization import read_vocabulary

# These mirror the constants in `src/`.
SIGNATURE = b"THKTEXT2"
BLOCK_ROWS = 64
FRACTION_BITS = 10
ROTATION_BITS = 14
SCALE_BITS = 24
MIXER_WEIGHT_COUNT = 1744


def pack_fixed_point(values: Tensor, fraction_bits: int, number_type: str = "<i4") -> bytes:
    packed: bytes = (values * 2**fraction_bits).round().cpu().numpy().astype(number_type).tobytes()
    return packed


def pack_embedding(matrix: Tensor) -> bytes:
    """Packs each row with its first half in the low nibbles and its second half in the high nibbles."""
    levels, scales = quantize_to_levels(matrix)
    low, high = levels.chunk(2, dim=1)
    return pack_fixed_point(low + 16 * high, 0, "u1") + pack_fixed_point(scales, SCALE_BITS)


def pack_layer(matrix: Tensor, biases: Tensor | None = None, gain: float = 1.0) -> bytes:
    """Packs a layer in the block order of `src/network/kernel.rs`, with its outputs multiplied by `gain`."""
    levels, scales = quantize_to_levels(matrix)
    nibbles = levels.int().reshape(-1, 4, BLOCK_ROWS // 4, matrix.shape[1] // 2, 2).permute(0, 3, 2, 4, 1)
    lanes = pack_fixed_point((nibbles << torch.tensor([0, 4, 8, 12])).sum(dim=-1), 0, "<u2")
    biases = torch.zeros(len(matrix)) if biases is None else biases
    return lanes + pack_fixed_point(scales * gain, SCALE_BITS) + pack_fixed_point(biases * gain, FRACTION_BITS)


def pack_network(weights: dict[str, Tensor]) -> bytes:
    hidden_width, width = weights["blocks.0.hidden"].shape
    block_count = sum(name.endswith(".hidden") for name in weights)
    angles = Network(block_count=0, pair_count=1).angles
    parts = [
        struct.pack("<4I48x", len(weights["pair_embedding"]), block_count, width, hidden_width),
        pack_fixed_point(torch.stack([angles.cos(), angles.sin()], dim=1), ROTATION_BITS, "<i2"),
        pack_embedding(weights["token_embedding"]),
        pack_embedding(weights["pair_embedding"]),
    ]
    for index in range(block_count):
        names = ("heads", "attention_output", "hidden", "hidden_output")
        parts += (pack_layer(weights[f"blocks.{index}.{name}"]) for name in names)
    # The codec works in base 2.
    return b"".join([*parts, pack_layer(weights["output"], weights["output_bias"], math.log2(math.e))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("output", type=Path)
    arguments = parser.parse_args()

    sections = [
        b"".join(struct.pack("15sB", token, len(token)) for token in read_vocabulary(arguments.work_directory)),
        pack_network(torch.load(arguments.checkpoint, map_location="cpu")),
        bytes(4 * MIXER_WEIGHT_COUNT),
        b"",
    ]
    contents = struct.pack("<4I8x", *map(len, sections)) + b"".join(sections)
    arguments.output.write_bytes(SIGNATURE + blake3(contents).digest() + contents)


if __name__ == "__main__":
    main()
