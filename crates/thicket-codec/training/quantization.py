"""Rounds the network's layers to 4-bit weights, for training and for export."""

from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor, nn

# The matrices of each layer. Those of one layer are concatenated, and share one scale for each row.
LAYER_MATRICES = [
    ["lstm.weight_ih_l0", "lstm.weight_hh_l0"],
    ["hidden.weight"],
    ["projection.weight"],
    ["output.weight"],
]
# The spacing of the 16 levels relative to a row's root mean square; near the optimum for a normal distribution.
LEVEL_SPACING = 0.36


def quantize_to_levels(matrix: Tensor) -> tuple[Tensor, Tensor]:
    """Returns levels from 0 to 15 and a scale for each row. A weight is about `(2 * level - 15) * scale`."""
    spacings = (matrix.square().mean(dim=1, keepdim=True).sqrt() * LEVEL_SPACING).clamp(min=1e-12)
    return (matrix / spacings + 8).floor().clamp(0, 15), spacings / 2


@contextmanager
def use_quantized_weights(network: nn.Module, is_enabled: bool) -> Iterator[None]:
    """Rounds the weights within the block. Applying its gradients afterwards is the straight-through estimator."""
    layers = [[network.get_parameter(name).data for name in names] for names in LAYER_MATRICES if is_enabled]
    originals = [(matrix, matrix.clone()) for matrices in layers for matrix in matrices]
    for matrices in layers:
        levels, scales = quantize_to_levels(torch.cat(matrices, dim=1))
        parts = torch.split((2 * levels - 15) * scales, [matrix.shape[1] for matrix in matrices], dim=1)
        for matrix, part in zip(matrices, parts, strict=True):
            matrix.copy_(part)
    yield
    for matrix, original in originals:
        matrix.copy_(original)
