"""Generates the kinds of text that the corpus lacks: operational traffic, small talk and texting shorthand."""

import random
import re
from collections.abc import Sequence
from pathlib import Path

DATA_DIRECTORY = Path(__file__).parent
OPTION_PATTERN = re.compile(r"\{([^{}]*)\}")
RULE_PATTERN = re.compile(r"<(\w+)>")
RANGE_PATTERN = re.compile(r"\[(\d+)-(\d+)\]")
PAUSES = ["...", "..", "...", ".", "!", ",", "", "....", " haha", " lol", ". Haha", "!!"]
EMOTICONS = [" :)", ":)", " :-)", ":-)", " :D", " :P", " :p", " :(", " ;)", " =)", " ^^", " <3", " :/", " xD", "~"]
EMOJI = "👍👍👍🙏🙏✅❤😊😂🙂😢👌💪🚨⚠❌🔥🚑🚚💧"


def read_data_lines(name: str) -> list[str]:
    lines = (DATA_DIRECTORY / name).read_text(encoding="utf-8-sig").replace("\n  |", " |").splitlines()
    return [line for line in lines if line and not line.startswith("#")]


def read_data_sections(name: str) -> dict[str, list[str]]:
    """Returns the lines that follow each `[section]` line of a data file."""
    sections: dict[str, list[str]] = {}
    for line in read_data_lines(name):
        if re.fullmatch(r"\[[a-z-]+\]", line):
            lines = sections[line[1:-1]] = []
        else:
            lines.append(line)
    return sections


class TextGenerator:
    """A seeded generator. `town_names` supplies the grammar's `town` rule."""

    def __init__(self, seed: int, town_names: Sequence[str]) -> None:
        self.random = random.Random(seed)
        self.rules: dict[str, Sequence[str]] = {"town": town_names}
        grammar_lines = read_data_lines("operational.grammar") + read_data_lines("conversation.grammar")
        for line in grammar_lines:
            name, alternatives = line.split(" = ", 1)
            self.rules[name] = alternatives.split(" | ")
        self.words = re.findall(r"(?<![<\w])[a-z]{2,}\b", " ".join(grammar_lines))
        entries = (line.split(": ") for line in read_data_lines("shorthand.txt"))
        self.abbreviations = {phrase: replacements.split(", ") for phrase, replacements in entries}
        phrases = "|".join(sorted(self.abbreviations, key=len, reverse=True))
        self.phrase_pattern = re.compile(rf"\b(?:{phrases})(?![\w'])", re.IGNORECASE | re.ASCII)

    def expand_rule(self, name: str) -> str:
        text = self.random.choice(self.rules[name])
        while "{" in text:
            text = OPTION_PATTERN.sub(lambda match: self.random.choice(match[1].split("/")), text)
        text = RANGE_PATTERN.sub(
            lambda match: str(self.random.randint(int(match[1]), int(match[2]))).zfill(len(match[1])), text
        )
        return RULE_PATTERN.sub(lambda match: self.expand_rule(match[1]), text)

    def generate_sentence(self, rule_name: str) -> str:
        """Expands a rule, then drops and inserts words so that the model does not learn the grammar as certain."""
        words = []
        for word in self.expand_rule(rule_name).replace("_", " ").split():
            if self.random.random() < 0.05:
                words.append(self.random.choice(self.words))
            if self.random.random() > 0.05:
                words.append(word)
        text = re.sub(r"\?[,.!]+", "?", re.sub(r" ([,.:;?!])", r"\1", " ".join(words)))
        if self.random.random() < 0.85:
            text = re.sub(r"(?:[,;]| and| but| so) [A-Z][a-z]", lambda match: match[0].lower(), text)
        if self.random.random() < 0.8:
            text = re.sub(r"(?:^|[.?!] )[a-z]", lambda match: match[0].upper(), text)
        return text + "." if text[-1:].isalnum() and self.random.random() < 0.25 else text

    def abbreviate_phrases(self, text: str, rate: float) -> str:
        def replace_phrase(match: re.Match[str]) -> str:
            if self.random.random() > rate:
                return match[0]
            replacement = self.random.choice(self.abbreviations[match[0].lower()])
            return replacement.capitalize() if match[0][0].isupper() else replacement

        return self.phrase_pattern.sub(replace_phrase, text)

    def shorten_word(self, match: re.Match[str]) -> str:
        word, draw = match[0], self.random.random()
        if word.endswith("ing") and draw < 0.25:
            return word[:-1]
        if draw < 0.02:
            return word[0] + re.sub("[aeiou]", "", word[1:])
        if draw < 0.05:
            index = self.random.randrange(1, len(word))
            return word[:index] + word[index + 1 :]
        return word + word[-1] * self.random.randint(1, 3) if draw > 0.99 else word

    def generate_operational(self) -> str:
        text, draw = self.generate_sentence("message"), self.random.random()
        if draw < 0.15:
            return text.upper()
        return self.abbreviate_phrases(text.lower(), 0.2) if draw < 0.3 else text

    def rewrite_as_texting(self, text: str) -> str:
        """Applies a random subset of the habits of people who type on a phone."""
        draw, choose = self.random.random, self.random.choice
        if draw() < 0.15:
            text = self.expand_rule("interjection").strip() + choose([" ", ". ", ", ", "... ", ".. "]) + text
        if draw() < 0.35:
            text = re.sub(r"\b(?:the|a|an|is|are|am|do|to|it) ", lambda match: choose(["", match[0]]), text)
        if draw() < 0.65:
            text = self.abbreviate_phrases(text, draw())
            text = re.sub(r"\byou\b", choose(["u", "u", "you"]), re.sub(r"[a-z]{4,}", self.shorten_word, text))
        if draw() < 0.4:
            text = text.replace("'", "")
        if draw() < 0.5:
            text = re.sub(r"(?<![.?!]) [A-Z]", lambda match: match[0].lower(), text)
        if draw() < 0.5:
            pause = choose(PAUSES)
            text = re.sub(r"(?<=\w)(?:[.,](?= )|\.?$)", lambda _: pause if draw() < 0.7 else choose(PAUSES), text)
        if draw() < 0.15:
            text = re.sub(r"([.,?!]) ", r"\1", text)
        if draw() < 0.15:
            text = text.rstrip(".") + (choose(EMOTICONS) if draw() < 0.8 else " " + choose(EMOJI))
        return text.lower() if draw() < 0.12 else text
