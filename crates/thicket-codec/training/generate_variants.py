"""Generates operational text in the other languages, and rewrites lines as people also type them."""

import re
import unicodedata
from collections.abc import Sequence

from corpus import Sources
from generate_text import TextGenerator, read_data_sections
from tokenization import DIGIT_ZEROS, decompose_accents, swap_digits

LOCAL_DIGITS = {"cv-ar": "F", "cv-ckb": "F", "cv-fa": "G", "cv-ur": "G", "cv-hi": "H", "cv-ne": "H"}
COMMAS = {"cv-ar": "، ", "cv-ckb": "، ", "cv-fa": "، ", "cv-ur": "، ", "cv-zh": "，", "cv-ti": "፣ "}
FULL_STOPS = {"cv-ur": "۔", "cv-hi": "।", "cv-ne": "।", "cv-zh": "。", "cv-ti": "።"}
EMOJI = [*"👍👍👍👍🙏🙏🙏✅✅😊😂🙂😢👌💪🚨❌🔥🚑🚚💧📍⛺🌧🏥🆘👏😭😅🤝🎉❗👋", "❤️", "⚠️", "👍🏽", "🙏🏾", "👍🏿"]
EMOJI_RANGES = [(0x1F600, 0x1F64F), (0x1F600, 0x1F637), (0x1F300, 0x1F6C5), (0x1F910, 0x1F9E6), (0x2600, 0x27BF)]
# The letters in common use of scripts that the corpus lacks.
ALPHABET_RANGES = [
    *[(0x3AC, 0x3CE), (0x561, 0x586), (0x5D0, 0x5EA), (0x710, 0x72C), (0x780, 0x7B0), (0x7CA, 0x7F3), (0xD82, 0xDDF)],
    *[(0xE01, 0xE4C), (0xE81, 0xECD), (0xF40, 0xFB7), (0x1000, 0x103E), (0x10D0, 0x10F0), (0x1780, 0x17D2)],
    *[(0x1820, 0x1842), (0x1C5A, 0x1C7D), (0x2D30, 0x2D67), (0x3041, 0x3093), (0x10D00, 0x10D27), (0x1E922, 0x1E943)],
]
# These blocks have the layout of Devanagari, so shifting a text into one keeps its sounds.
INDIC_BLOCKS = [0x980, 0x980, 0xA00, 0xA80, 0xB00, 0xC00, 0xC80, 0xD00]
ALPHABETS = [
    [chr(code) for code in range(first, last + 1) if unicodedata.category(chr(code))[0] in "LM"]
    for first, last in ALPHABET_RANGES
]
UNSPACED_SCRIPT_PATTERN = re.compile("[\u0e00-\u109f\u1780-\u17ff\u3040-\u30ff]")


class VariantGenerator(TextGenerator):
    def __init__(self, seed: int, town_names: Sequence[str], corpus: Sources) -> None:
        super().__init__(seed, town_names)
        self.corpus = corpus
        sections = read_data_sections("operational_phrases.txt")
        self.phrases = {source: [line.split("|") for line in lines] for source, lines in sections.items()}

    def choose_line(self, sources: Sequence[str] = ()) -> str:
        return self.random.choice(self.corpus[self.random.choice(sources or list(self.corpus))])

    def generate_phrases(self) -> str:
        """Joins operational phrases of one language, sometimes with a position, English or a line of the corpus."""
        choose, draw = self.random.choice, self.random.random
        source = choose(list(self.phrases))
        *nouns, sentences = self.phrases[source]
        words = {name: choose(options) for name, options in zip("abcd", nouns, strict=True)}
        words |= {"n": str(self.random.randint(2, choose([9, 30, 500]))), "t": self.expand_rule("clock")}
        parts = [re.sub("<(.)>", lambda match: words[match[1]], choose(sentences)) for _ in range(choose([1, 1, 2, 3]))]
        if draw() < 0.5:
            other = self.choose_line([source]) if draw() < 0.6 else self.expand_rule(choose(["coordinates", "tail"]))
            parts.insert(self.random.randint(0, len(parts)), other)
        full_stop = FULL_STOPS.get(source, ".")
        text = choose([COMMAS.get(source, ", "), full_stop + " ", " "]).join(parts) + choose(["", "", full_stop])
        if source in LOCAL_DIGITS and draw() < 0.5:
            text = swap_digits(text, DIGIT_ZEROS[LOCAL_DIGITS[source]])
        return text[0].upper() + text[1:] if draw() < 0.7 else text

    def generate_unknown_script(self) -> str:
        """Substitutes the letters of a line at random, which teaches the network to learn an alphabet as it reads."""
        draw = self.random.random()
        if draw < 0.15:
            distance = self.random.choice(INDIC_BLOCKS) - 0x900
            line = self.choose_line(["cv-hi", "cv-hi", "cv-ne"])
            return re.sub("[\u0900-\u0963\u0966-\u096f]", lambda match: chr(ord(match[0]) + distance), line)
        line = self.choose_line().lower()[:100]
        letters = sorted({character for character in line if unicodedata.category(character)[0] in "LM"})
        if draw < 0.3:
            # An unknown language in a known script.
            letters = sorted({letter for letter in letters if self.random.random() < 0.6})
            alphabet = letters
        else:
            alphabet = self.random.choice(ALPHABETS)
        substitutes = self.random.sample(alphabet, min(len(alphabet), len(letters)))
        text = line.translate({ord(old): substitutes[index % len(substitutes)] for index, old in enumerate(letters)})
        if UNSPACED_SCRIPT_PATTERN.search(text):
            text = re.sub(" ", lambda _: " " * (self.random.random() < 0.2), text)
        return text.capitalize() if self.random.random() < 0.5 else text

    def generate_variant(self) -> str:
        """Returns a line in capitals, with decomposed or dropped accents, with emoji, or in two languages."""
        choose, draw, line = self.random.choice, self.random.random(), self.choose_line()
        if draw < 0.25:
            return line.upper()
        if draw < 0.35:
            return decompose_accents(line)
        if draw < 0.45:
            return re.sub("[\u0300-\u036f]", "", decompose_accents(line))
        if draw < 0.7:
            emoji = choose(EMOJI) if self.random.random() < 0.7 else chr(self.random.randint(*choose(EMOJI_RANGES)))
            line = choose([line, self.expand_rule("reply"), self.choose_line(["everyday"])]).rstrip(".")
            return choose([f"{line} {emoji}", f"{line} {emoji}", line + emoji * 2, f"{emoji} {line}", emoji])
        words = line.split(" ")
        insertion = self.expand_rule(choose(["item", "site", "time", "coordinates", "reply", "clause", "load"]))
        words.insert(self.random.randint(0, len(words)), insertion if draw < 0.93 else self.choose_line())
        return " ".join(words)
