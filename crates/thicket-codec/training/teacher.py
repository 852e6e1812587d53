"""The teacher: SmolLM2-135M with low-rank adapters, and a start token for each source."""

from pathlib import Path

import torch
from safetensors.torch import load_file
from torch import Tensor, nn
from torch.nn import functional

from corpus import build_attention_mask, compute_rotary_angles, rotate_heads

HEAD_WIDTH, QUERY_HEADS, KEY_HEADS, LAYER_COUNT = 64, 9, 3, 30
ADAPTER_RANK = 48
NEWLINE_TOKEN = 198
# The pretrained vocabulary starts with this many special tokens. Here each starts a message of one source.
FIRST_TEXT_TOKEN = 17


class AdaptedLinear(nn.Module):
    """A frozen matrix plus the product of two thin ones, which are all that the machines exchange in training."""

    def __init__(self, weight: Tensor) -> None:
        super().__init__()
        self.weight = nn.Buffer(weight, persistent=False)
        self.down = nn.Parameter(torch.randn(ADAPTER_RANK, weight.shape[1]) * weight.shape[1] ** -0.5)
        self.up = nn.Parameter(torch.zeros(weight.shape[0], ADAPTER_RANK))
        self.is_merged = False

    def merge_adapter(self) -> None:
        self.weight.copy_(self.weight + (self.up @ self.down).detach())
        self.is_merged = True

    def forward(self, inputs: Tensor) -> Tensor:
        outputs = functional.linear(inputs, self.weight)
        return outputs if self.is_merged else outputs + functional.linear(functional.linear(inputs, self.down), self.up)


def create_norm(weight: Tensor) -> nn.RMSNorm:
    norm = nn.RMSNorm(len(weight), 1e-5)
    norm.weight.data = weight.float()
    return norm


class TeacherLayer(nn.Module):
    def __init__(self, weights: dict[str, Tensor], index: int) -> None:
        super().__init__()

        def join_weights(*names: str) -> Tensor:
            return torch.cat([weights[f"model.layers.{index}.{name}.weight"] for name in names])

        self.attention_norm = create_norm(join_weights("input_layernorm"))
        self.heads = AdaptedLinear(join_weights("self_attn.q_proj", "self_attn.k_proj", "self_attn.v_proj"))
        self.attention_output = AdaptedLinear(join_weights("self_attn.o_proj"))
        self.hidden_norm = create_norm(join_weights("post_attention_layernorm"))
        self.hidden = AdaptedLinear(join_weights("mlp.gate_proj", "mlp.up_proj"))
        self.hidden_output = AdaptedLinear(join_weights("mlp.down_proj"))

    def compute_heads(self, states: Tensor, angles: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        """Returns the queries, keys and values, each of shape (..., head, HEAD_WIDTH)."""
        heads = self.heads(self.attention_norm(states).bfloat16()).unflatten(-1, (-1, HEAD_WIDTH))
        queries, keys, values = heads.split([QUERY_HEADS, KEY_HEADS, KEY_HEADS], dim=-2)
        return rotate_heads(queries, angles[:, None]), rotate_heads(keys, angles[:, None]), values

    def update_states(self, states: Tensor, attended: Tensor) -> Tensor:
        states = states + self.attention_output(attended.flatten(-2))
        gates, values = self.hidden(self.hidden_norm(states).bfloat16()).chunk(2, dim=-1)
        updated: Tensor = states + self.hidden_output(functional.silu(gates) * values)
        return updated

    def forward(self, states: Tensor, angles: Tensor, mask: Tensor) -> Tensor:
        queries, keys, values = (heads.transpose(1, 2) for heads in self.compute_heads(states, angles))
        attended = functional.scaled_dot_product_attention(queries, keys, values, mask, enable_gqa=True)
        return self.update_states(states, attended.transpose(1, 2))


class Teacher(nn.Module):
    def __init__(self, pretrained_directory: Path) -> None:
        super().__init__()
        weights = load_file(pretrained_directory / "model.safetensors")
        self.embedding = nn.Buffer(weights["model.embed_tokens.weight"], persistent=False)
        self.start_embedding = nn.Parameter(self.embedding[NEWLINE_TOKEN].float().repeat(FIRST_TEXT_TOKEN, 1))
        self.layers = nn.ModuleList(TeacherLayer(weights, index) for index in range(LAYER_COUNT))
        self.output_norm = create_norm(weights["model.norm.weight"])
        self.angles = compute_rotary_angles(HEAD_WIDTH, 100_000)

    def embed_tokens(self, tokens: Tensor) -> Tensor:
        starts = self.start_embedding[tokens.clamp(max=FIRST_TEXT_TOKEN - 1)]
        return torch.where(tokens[..., None] < FIRST_TEXT_TOKEN, starts, self.embedding[tokens])

    def compute_logits(self, states: Tensor) -> Tensor:
        return functional.linear(self.output_norm(states).bfloat16(), self.embedding)

    def forward(self, rows: Tensor) -> Tensor:
        """Returns the summed cross-entropy of the targets of `rows`, in nats. A newline ends a message."""
        tokens, targets = rows[:, :-1], torch.where(rows[:, 1:] < FIRST_TEXT_TOKEN, NEWLINE_TOKEN, rows[:, 1:])
        states, mask = self.embed_tokens(tokens), build_attention_mask(tokens < FIRST_TEXT_TOKEN)
        for layer in self.layers:
            states = layer(states, self.angles, mask)
        return functional.cross_entropy(
            self.compute_logits(states).flatten(0, 1).float(), targets.flatten(), reduction="sum"
        )
