"""The codec's network, a transformer with 4-bit weights. Mirrors `src/network/transformer.rs`."""

import torch
from torch import Tensor, nn
from torch.nn import functional

from corpus import build_attention_mask, compute_rotary_angles, rotate_heads
from tokenization import START_TOKEN, VOCABULARY_SIZE

HEAD_WIDTH, KEY_HEADS = 64, 2
# Activations are clamped to this magnitude, so that they fit the codec's 16-bit fixed-point format.
ACTIVATION_LIMIT = 16.0
# Base-2 attention logits are a quarter of the product of a normalized query and key.
ATTENTION_SCALE = 0.25 * 0.6931471805599453
PAIR_HASH_MULTIPLIERS = (0x9E3779B1, 0x85EBCA6B)
# The spacing of the 16 levels relative to a row's root mean square; near the optimum for a normal distribution.
LEVEL_SPACING = 0.36


def quantize_to_levels(matrix: Tensor) -> tuple[Tensor, Tensor]:
    """Returns levels from 0 to 15 and a scale for each row. A weight is about `(2 * level - 15) * scale`."""
    spacings = (matrix.square().mean(dim=-1, keepdim=True).sqrt() * LEVEL_SPACING).clamp(min=1e-12)
    return (matrix / spacings + 8).floor().clamp(0, 15), spacings / 2


def round_weights(matrix: Tensor) -> Tensor:
    levels, scales = quantize_to_levels(matrix)
    return levels.mul_(2).sub_(15).mul_(scales)


def normalize_vectors(vectors: Tensor) -> Tensor:
    return functional.rms_norm(vectors, vectors.shape[-1:], eps=1e-6)


def create_matrix(row_count: int, column_count: int, deviation: float) -> nn.Parameter:
    return nn.Parameter(torch.randn(row_count, column_count) * deviation)


class Block(nn.Module):
    def __init__(self, width: int, hidden_width: int) -> None:
        super().__init__()
        self.heads = create_matrix(width + 2 * KEY_HEADS * HEAD_WIDTH, width, width**-0.5)
        self.attention_output = create_matrix(width, width, 0.005)
        self.hidden = create_matrix(hidden_width, width, width**-0.5)
        self.hidden_output = create_matrix(width, hidden_width, 0.005)

    def forward(self, states: Tensor, angles: Tensor, mask: Tensor) -> Tensor:
        heads = functional.linear(normalize_vectors(states), self.heads).unflatten(-1, (-1, HEAD_WIDTH))
        rotated = rotate_heads(normalize_vectors(heads[:, :, :-KEY_HEADS]), angles[:, None]).to(heads.dtype)
        values = heads[:, :, -KEY_HEADS:].clamp(-ACTIVATION_LIMIT, ACTIVATION_LIMIT)
        queries, keys = rotated[:, :, :-KEY_HEADS], rotated[:, :, -KEY_HEADS:]
        # Query head `i` uses key head `i % KEY_HEADS`.
        keys, values = (part.repeat(1, 1, queries.shape[2] // KEY_HEADS, 1) for part in (keys, values))
        parts = (part.transpose(1, 2) for part in (queries, keys, values))
        attended = functional.scaled_dot_product_attention(*parts, mask, scale=ATTENTION_SCALE).transpose(1, 2)
        states = states + functional.linear(attended.flatten(2), self.attention_output)
        hidden = functional.linear(normalize_vectors(states), self.hidden).clamp(0, 8)
        return states + functional.linear(hidden * hidden / 4, self.hidden_output)


class Network(nn.Module):
    def __init__(
        self, width: int = 256, hidden_width: int = 768, block_count: int = 8, pair_count: int = 32_768
    ) -> None:
        super().__init__()
        self.token_embedding = create_matrix(VOCABULARY_SIZE, width, 1.0)
        self.pair_embedding = create_matrix(pair_count, width // 2, 0.02)
        self.pair_dropout = nn.Dropout(0.3)
        self.blocks = nn.ModuleList(Block(width, hidden_width) for _ in range(block_count))
        self.output = create_matrix(VOCABULARY_SIZE, width, 0.01)
        self.output_bias = nn.Parameter(torch.zeros(VOCABULARY_SIZE))
        self.angles = compute_rotary_angles(HEAD_WIDTH, 1000)

    def embed_tokens(self, tokens: Tensor) -> Tensor:
        previous = functional.pad(tokens[:, :-1], (1, 0), value=START_TOKEN)
        pairs = torch.where(tokens == START_TOKEN, START_TOKEN, previous) * VOCABULARY_SIZE + tokens
        hashes = torch.stack([pairs * multiplier & 0xFFFFFFFF for multiplier in PAIR_HASH_MULTIPLIERS], dim=-1)
        halves = functional.embedding(hashes * len(self.pair_embedding) >> 32, self.pair_embedding)
        kept: Tensor = self.pair_dropout(torch.ones_like(halves[:, :, :1, 0]))
        return functional.embedding(tokens, self.token_embedding).float() + halves.flatten(2) * kept

    def compute_loss(self, states: Tensor, targets: Tensor) -> Tensor:
        logits = functional.linear(normalize_vectors(states), self.output).float() + self.output_bias
        # The length of the code marks the end of a message, so the next start token is not predicted.
        losses = functional.cross_entropy(logits.flatten(0, 1), targets.flatten(), reduction="none")
        return (losses * (targets.flatten() != START_TOKEN)).sum()

    def forward(self, rows: Tensor) -> Tensor:
        """Returns the summed cross-entropy of the targets of `rows`, in nats."""
        tokens = rows[:, :-1].contiguous()
        states, mask = self.embed_tokens(tokens), build_attention_mask(tokens == START_TOKEN)
        for block in self.blocks:
            states = block(states, self.angles, mask)
        return self.compute_loss(states, rows[:, 1:].contiguous())
