"""Text normalization and tokenization. Both mirror `src/normalization.rs` and `src/vocabulary.rs`."""

import re
from collections.abc import Sequence
from dataclasses import dataclass

import torch
from tokenizers import Tokenizer, models, trainers
from torch import Tensor

ENDING_CHARACTERS = '.?! ):"؟'
MAX_TOKEN_BYTES = 15
MAX_TOKEN_COUNT = 160
PADDING = -1
UPPERCASE_PATTERN = re.compile(r"( ?)(?:([A-Z]{2,}+)(?![a-z])|([A-Z]))")
# Tokens never span two of these chunks: the header, a word, a digit, a run of punctuation.
CHUNK_PATTERN = re.compile(r"^[^EU]*[EU]C?|[CW]? ?[^\W\dA-Z_]+(?:'[a-z]+)?|00| ?\d| ?[^\w ]+C?|.", re.DOTALL)


def normalize_text(text: str) -> str:
    """Moves the final punctuation to the front, and replaces ASCII capitals with markers and lowercase letters."""
    body = text.rstrip(ENDING_CHARACTERS)
    ending = text[len(body) :]
    if not body:
        return ending
    if not re.search("[a-z]", body) and len(re.findall("[A-Z]", body)) >= 2:
        return f"{ending}U {body.encode().lower().decode()}"
    return f"{ending}E" + UPPERCASE_PATTERN.sub(lambda match: ("W" if match[2] else "C") + match[0].lower(), f" {body}")


def train_vocabulary(normalized_lines: Sequence[str], size: int) -> list[bytes]:
    """Returns `size` sorted byte-pair-encoding tokens, all 256 single bytes among them."""
    tokenizer = Tokenizer(models.BPE())
    trainer = trainers.BpeTrainer(
        vocab_size=size,
        initial_alphabet=[chr(byte) for byte in range(256)],
        max_token_length=MAX_TOKEN_BYTES,
        show_progress=False,
    )
    chunks = ([chunk.encode().decode("latin-1") for chunk in CHUNK_PATTERN.findall(line)] for line in normalized_lines)
    tokenizer.train_from_iterator(chunks, trainer)
    return sorted(token.encode("latin-1") for token in tokenizer.get_vocab())


@dataclass
class TextPool:
    """Normalized lines on one device: their bytes, each line ending in a newline, and their offsets."""

    data: Tensor
    starts: Tensor

    @staticmethod
    def from_bytes(text: bytes, device: str) -> "TextPool":
        data = torch.frombuffer(bytearray(b"\n" + text), dtype=torch.uint8).to(device)
        return TextPool(data, (data == ord("\n")).nonzero()[:-1, 0] + 1)


class GreedyTokenizer:
    """Longest-match tokenizer that processes all lines in parallel."""

    def __init__(self, vocabulary: Sequence[bytes], device: str) -> None:
        prefixes = sorted({token[:length] for token in vocabulary for length in range(len(token) + 1)})
        # Node 0 is the dead state and node 1 is the root.
        nodes = {prefix: index + 1 for index, prefix in enumerate(prefixes)}
        transitions = torch.zeros(len(nodes) + 1, 256, dtype=torch.int32)
        node_tokens = torch.full((len(nodes) + 1,), PADDING, dtype=torch.int16)
        for prefix in prefixes[1:]:
            transitions[nodes[prefix[:-1]], prefix[-1]] = nodes[prefix]
        for index, token in enumerate(vocabulary):
            node_tokens[nodes[token]] = index
        transitions[:, ord("\n")] = 0
        self.transitions, self.node_tokens = transitions.to(device), node_tokens.to(device)

    def tokenize_lines(self, data: Tensor, starts: Tensor, skip_rate: float = 0.0) -> Tensor:
        """Returns one padded row for each offset in `starts`. Multi-byte matches are skipped at `skip_rate`."""
        nodes = torch.ones_like(data, dtype=torch.int32)
        tokens = torch.full_like(data, PADDING, dtype=torch.int16)
        lengths = torch.zeros_like(data)
        for depth in range(MAX_TOKEN_BYTES):
            nodes = self.transitions[nodes, data.roll(-depth).int()]
            candidates = self.node_tokens[nodes]
            is_match = candidates != PADDING
            if depth > 0 and skip_rate > 0:
                is_match &= torch.rand(len(data), device=data.device) >= skip_rate
            tokens = torch.where(is_match, candidates, tokens)
            lengths.masked_fill_(is_match, depth + 1)
        columns = []
        for _ in range(MAX_TOKEN_COUNT):
            columns.append(tokens[starts])
            starts = starts + lengths[starts]
        return torch.stack(columns, dim=1)
