"""Text normalization and tokenization. They mirror `src/normalization` and `src/vocabulary.rs`."""

import re
import unicodedata
from collections.abc import Sequence
from pathlib import Path

import regex
import torch
from tokenizers import Tokenizer, models, trainers
from torch import Tensor

from corpus import read_lines

VOCABULARY_SIZE = 8192
# The byte 0xff, which UTF-8 never uses, sorts last.
START_TOKEN = VOCABULARY_SIZE - 1
MAX_TOKEN_BYTES = 15
ENDING_CHARACTERS = '.?! ):"؟۔।።。？！'
# The first and last capital, the distance between capitals, and the distance to the small letter.
CASE_RANGES = [
    *[(0x41, 0x5A, 1, 32), (0xC0, 0xD6, 1, 32), (0xD8, 0xDE, 1, 32), (0x100, 0x12E, 2, 1), (0x139, 0x147, 2, 1)],
    *[(0x14A, 0x176, 2, 1), (0x179, 0x17D, 2, 1), (0x181, 0x181, 1, 210), (0x18A, 0x18A, 1, 205)],
    *[(0x198, 0x1A0, 8, 1), (0x1AF, 0x1B3, 4, 1), (0x218, 0x21A, 2, 1), (0x391, 0x3A1, 1, 32), (0x3A3, 0x3A9, 1, 32)],
    *[(0x400, 0x40F, 1, 80), (0x410, 0x42F, 1, 32), (0x48A, 0x4BE, 2, 1), (0x4D0, 0x4FE, 2, 1), (0x531, 0x556, 1, 48)],
    *[(0x1E00, 0x1E94, 2, 1), (0x1EA0, 0x1EFE, 2, 1)],
]
SMALL_LETTERS = {code: code + gap for first, last, step, gap in CASE_RANGES for code in range(first, last + 1, step)}
CAPITALS, SMALLS = ("".join(map(chr, codes)) for codes in (SMALL_LETTERS, SMALL_LETTERS.values()))
CAPITAL_PATTERN, SMALL_PATTERN = re.compile(f"[{CAPITALS}]"), re.compile(f"[{SMALLS}]")
CASE_PATTERN = re.compile(f"( ?)(?:([{CAPITALS}]{{2,}}+)(?![{SMALLS}])|([{CAPITALS}]))")
# The marker of each set of digits, and its zero.
DIGIT_ZEROS = dict(zip("FGHIJKLM", [0x660, 0x6F0, 0x966, 0x9E6, 0xE50, 0x1040, 0x17E0, 0xFF10], strict=True))
DIGIT_PATTERN = re.compile("|".join(f"(?P<{name}>[{chr(zero)}-{chr(zero + 9)}])" for name, zero in DIGIT_ZEROS.items()))
DECOMPOSABLE_PATTERN = re.compile("[\xc0-\u024f\u0400-\u04ff\u1e00-\u1eff]")
WINDOW_PATTERN = re.compile(
    "[\u0380-\u03ff\u0530-\u05ff\u0700-\u08ff\u0980-\u0b7f\u0c00-\u10ff\u1380-\u1cff\u2c00-\u2dff\u3040-\u30ff"
    "\ua000-\uabff\ue000-\ue07f\U00010000-\U0001efff]"
)
FIRST_OFFSET = 0xE000
# Tokens never span two of these chunks: the header, a word, a digit, a run of punctuation.
CHUNK_PATTERN = regex.compile(
    r"^[^EU]*[EU]C?|[CW]? ?(?:(?![A-Z])[\p{L}\p{M}])+(?:'[a-z]+)?|00| ?\d| ?[^\w \ue000-\ue07f]+C?|.", regex.DOTALL
)


def swap_digits(text: str, zero: int) -> str:
    pairs = [(ord("0") + digit, zero + digit) for digit in range(10)]
    return text.translate(dict(pairs) | {local: plain for plain, local in pairs})


def decompose_accents(text: str) -> str:
    return DECOMPOSABLE_PATTERN.sub(lambda match: unicodedata.normalize("NFD", match[0]), text)


def apply_windows(text: str) -> str:
    """Replaces each character of a script without tokens by its offset in a window, after a marker for a new window."""
    window = -1

    def replace_character(match: re.Match[str]) -> str:
        nonlocal window
        code, offsets = ord(match[0]), []
        if not 0 <= code - window < 128:
            window = 0x510 if 0x530 <= code < 0x590 else 0x3040 if 0x3040 <= code < 0x30A0 else code & ~127
            window = 0x30A0 if 0x30A0 <= code < 0x3100 else window
            offsets = [window >> 11, window >> 4 & 127]
        return "S" * bool(offsets) + "".join(chr(FIRST_OFFSET + offset) for offset in [*offsets, code - window])

    return WINDOW_PATTERN.sub(replace_character, text)


def normalize_text(text: str) -> str:
    flags = ""
    if not text.isascii():
        composed = unicodedata.normalize("NFC", text)
        if composed != text and decompose_accents(composed) == text:
            text, flags = composed, "D"
        if (match := DIGIT_PATTERN.search(text)) and match.lastgroup and not re.search("[0-9]", text):
            text, flags = swap_digits(text, DIGIT_ZEROS[match.lastgroup]), flags + match.lastgroup
    body = text.rstrip(ENDING_CHARACTERS)
    ending = text[len(body) :]
    if not body:
        return ending
    if not SMALL_PATTERN.search(body) and len(CAPITAL_PATTERN.findall(body)) >= 2:
        body = f"U {body.translate(SMALL_LETTERS)}"
    else:
        body = "E" + CASE_PATTERN.sub(lambda m: ("W" if m[2] else "C") + m[0].translate(SMALL_LETTERS), f" {body}")
    return ending + flags + apply_windows(body)


def train_vocabulary(normalized_lines: Sequence[str]) -> list[bytes]:
    """Returns the sorted tokens: all single bytes, all window offsets, and byte-pair-encoding tokens."""
    offsets = [chr(FIRST_OFFSET + offset).encode() for offset in range(128)]
    tokenizer = Tokenizer(models.BPE())
    trainer = trainers.BpeTrainer(
        vocab_size=VOCABULARY_SIZE - len(offsets),
        initial_alphabet=[chr(byte) for byte in range(256)],
        max_token_length=MAX_TOKEN_BYTES,
        show_progress=False,
    )
    lines = (re.sub("[\ue000-\ue07f]", "", line) for line in normalized_lines)
    chunks = ([chunk.encode().decode("latin-1") for chunk in CHUNK_PATTERN.findall(line)] for line in lines)
    tokenizer.train_from_iterator(chunks, trainer)
    return sorted([token.encode("latin-1") for token in tokenizer.get_vocab()] + offsets)


def join_messages(normalized_lines: Sequence[str]) -> bytes:
    """Returns the input of `GreedyTokenizer.tokenize_messages`."""
    return b"".join(b"\xff" + line.encode() for line in normalized_lines)


class GreedyTokenizer:
    """Longest-match tokenizer that processes all messages in parallel."""

    def __init__(self, vocabulary: Sequence[bytes]) -> None:
        prefixes = sorted({token[:length] for token in vocabulary for length in range(len(token) + 1)})
        # Node 0 is the dead state and node 1 is the root.
        nodes = {prefix: index + 1 for index, prefix in enumerate(prefixes)}
        transitions = torch.zeros(len(nodes) + 1, 256, dtype=torch.int32)
        node_tokens = torch.full((len(nodes) + 1,), -1, dtype=torch.int16)
        for prefix in prefixes[1:]:
            transitions[nodes[prefix[:-1]], prefix[-1]] = nodes[prefix]
        for index, token in enumerate(vocabulary):
            node_tokens[nodes[token]] = index
        self.transitions, self.node_tokens = transitions, node_tokens

    def tokenize_messages(self, messages: bytes, skip_rate: float = 0.0) -> Tensor:
        """Returns one stream of tokens, with `START_TOKEN` before each message. Skips long matches at `skip_rate`."""
        data = torch.frombuffer(bytearray(messages + b"\xff"), dtype=torch.uint8)
        nodes = torch.ones_like(data, dtype=torch.int32)
        tokens, lengths = torch.zeros_like(data, dtype=torch.int16), torch.zeros_like(data)
        for depth in range(MAX_TOKEN_BYTES):
            nodes = self.transitions[nodes, data.roll(-depth).int()]
            candidates = self.node_tokens[nodes]
            is_match = candidates >= 0
            if depth > 2 and skip_rate > 0:
                is_match &= torch.rand(len(data)) >= skip_rate
            tokens = torch.where(is_match, candidates, tokens)
            lengths.masked_fill_(is_match, depth + 1)
        is_boundary = torch.zeros_like(data, dtype=torch.bool)
        offsets = (data[:-1] == 0xFF).nonzero()[:, 0]
        while len(offsets):
            is_boundary[offsets] = True
            offsets = offsets + lengths[offsets]
            offsets = offsets[data[offsets] != 0xFF]
        return tokens[is_boundary]


def read_vocabulary(work_directory: Path) -> list[bytes]:
    return [bytes.fromhex(line) for line in read_lines(work_directory / "vocabulary.txt")]
