"""The network, which maps tokens of shape (batch, time) to next-token logits of shape (batch, time, vocabulary)."""

import torch
from torch import Tensor, nn
from torch.nn import functional

# Activations are clamped to this magnitude, so that they fit the codec's 16-bit fixed-point format.
ACTIVATION_LIMIT = 16.0
PAIR_HASH_MULTIPLIER = 0x9E3779B1


class Network(nn.Module):
    """Token and token-pair embeddings, one LSTM layer and a feed-forward head. Mirrors `src/network.rs`."""

    def __init__(
        self,
        vocabulary_size: int,
        token_width: int = 128,
        pair_width: int = 64,
        pair_count: int = 32768,
        state_width: int = 448,
        hidden_width: int = 640,
        output_width: int = 192,
        dropout: float = 0.0,
        pair_dropout: float = 0.0,
    ) -> None:
        super().__init__()
        self.dropout = nn.Dropout(dropout)
        self.pair_dropout = nn.Dropout1d(pair_dropout)
        self.token_embedding = nn.Embedding(vocabulary_size, token_width)
        self.pair_embedding = nn.Embedding(pair_count, pair_width)
        self.lstm = nn.LSTM(token_width + pair_width, state_width, batch_first=True)
        self.hidden = nn.Linear(token_width + pair_width + state_width, hidden_width)
        self.projection = nn.Linear(hidden_width, output_width)
        self.output = nn.Linear(output_width, vocabulary_size)
        nn.init.normal_(self.token_embedding.weight, std=0.5)
        nn.init.normal_(self.pair_embedding.weight, std=0.02)

    def drop_features(self, features: Tensor) -> Tensor:
        """Applies one dropout mask to all positions of a row. On a CPU, a mask for each position is too slow."""
        mask: Tensor = self.dropout(torch.ones_like(features[:, :1]))
        return features * mask

    def forward(self, tokens: Tensor) -> Tensor:
        previous_tokens = torch.cat([tokens[:, :1], tokens[:, :-1]], dim=1)
        pair_hashes = ((previous_tokens * self.output.out_features + tokens) * PAIR_HASH_MULTIPLIER) & 0xFFFFFFFF
        pair_indexes = (pair_hashes * self.pair_embedding.num_embeddings) >> 32
        inputs = torch.cat([self.token_embedding(tokens), self.pair_dropout(self.pair_embedding(pair_indexes))], dim=-1)
        inputs = self.drop_features(inputs.clamp(-ACTIVATION_LIMIT, ACTIVATION_LIMIT))
        states = self.drop_features(self.lstm(inputs)[0])
        hidden = functional.hardtanh(self.hidden(torch.cat([inputs.to(states.dtype), states], -1)), 0, ACTIVATION_LIMIT)
        logits: Tensor = self.output(functional.hardtanh(self.projection(hidden), -ACTIVATION_LIMIT, ACTIVATION_LIMIT))
        return logits
